//! Compression is exact for every bit pattern and byte order, and its decoder accepts any input.

use farlink_codec::compression::{
    ChunkFormat, DecodeError, Decoder, Encoder, MAX_SIZE_FRACTION, estimate_size_fraction,
};
use farlink_codec::{ByteOrder, Layout};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Zeros, denormals, infinity, a signaling NaN, and NaNs with payloads.
const SPECIAL_VALUES: [u64; 7] = [0, 1 << 63, 1, 0x7ff0 << 48, 0x7ff0 << 48 | 1, u64::MAX, u64::MAX >> 1];

fn create_format(layout: &Layout) -> ChunkFormat<'_> {
    ChunkFormat { layout, offset: 0, byte_order: ByteOrder::Little }
}

fn borrow_all(buffers: &[Vec<u8>]) -> Vec<&[u8]> {
    buffers.iter().map(Vec::as_slice).collect()
}

/// Returns four steps of a travelling wave, newest first.
fn create_steps<const SIZE: usize>(wave_number: f64, convert: impl Fn(f64) -> [u8; SIZE]) -> Vec<Vec<u8>> {
    let compute_value = |age, x| 280.0 + 20.0 * (wave_number * f64::from(x) - 0.001 * f64::from(age)).sin();
    (0..4).map(|age| (0..8000).flat_map(|x| convert(compute_value(age, x))).collect()).collect()
}

/// Returns the compression ratio of `steps[0]`, after checking the round trip.
fn measure_ratio(layout: &Layout, steps: &[Vec<u8>]) -> f64 {
    let (references, mut encoded, mut decoded) = (borrow_all(&steps[1..]), Vec::new(), vec![0; steps[0].len()]);
    assert!(Encoder::default().encode_chunk(create_format(layout), &steps[0], &references, &mut encoded));
    Decoder::default().decode_chunk(create_format(layout), &encoded, &references, &mut decoded).unwrap();
    assert!(decoded == steps[0]);
    decoded.len() as f64 / encoded.len() as f64
}

/// A little-endian chunk and its references, in which regions of every kind alternate.
struct Case {
    layout: Layout,
    offset: u64,
    /// The chunk, then the references.
    steps: Vec<Vec<u8>>,
}

impl Case {
    fn generate(random: &mut ChaCha8Rng) -> Self {
        let mut layouts = [1, 2, 4, 8, 16].map(Layout::primitive).to_vec();
        layouts.push(Layout::sequence([4, 8, 8].map(Layout::primitive)).unwrap());
        layouts.push(Layout::sequence([1, 4, 8, 2].map(Layout::primitive)).unwrap());
        let layout = layouts.choose(random).unwrap().clone();
        let word_size = layout.get_uniform_width().filter(|width| (2..=8).contains(width)).unwrap_or(8);
        let mut steps = vec![vec![0; if random.random() { 0 } else { 4 }]; random.random_range(1..=5)];
        for _ in 0..random.random_range(1..5) {
            let (shift, noise_shift) = (random.random_range(0..32), random.random_range(0..80));
            let (degree, special_rate) = (random.random_range(0..3), *[0.0, 0.0, 0.05, 1.0].choose(random).unwrap());
            let scale = *[0, 1, u64::MAX].choose(random).unwrap();
            for _ in 0..random.random_range(0..1200) {
                let base = random.next_u64() & scale;
                for (age, step) in steps.iter_mut().enumerate() {
                    let trend = base.wrapping_mul((age as u64 + 1).pow(degree));
                    let word = trend.wrapping_add(random.next_u64().unbounded_shr(noise_shift)) << shift;
                    let word =
                        if random.random_bool(special_rate) { *SPECIAL_VALUES.choose(random).unwrap() } else { word };
                    step.extend(&word.to_le_bytes()[..word_size]);
                }
            }
        }
        let offset = layout.align_down(random.random_range(0..1 << 40));
        for step in &mut steps {
            let size = if random.random_bool(0.2) { random.random_range(0..=step.len()) } else { step.len() };
            step.truncate((layout.align_down(offset + size as u64) - offset) as usize);
        }
        Self { layout, offset, steps }
    }

    fn convert_steps(&self, byte_order: ByteOrder) -> (ChunkFormat<'_>, Vec<Vec<u8>>) {
        let mut steps = self.steps.clone();
        if byte_order == ByteOrder::Big {
            steps.iter_mut().for_each(|step| self.layout.swap_bytes(self.offset, step));
        }
        (ChunkFormat { layout: &self.layout, offset: self.offset, byte_order }, steps)
    }
}

#[test]
fn every_chunk_round_trips_between_any_byte_orders() {
    let (mut encoder, mut decoder, mut compressed_count) = (Encoder::default(), Decoder::default(), 0);
    for seed in 0..3000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let case = Case::generate(&mut random);
        let (format, steps) = case.convert_steps(*[ByteOrder::Little, ByteOrder::Big].choose(&mut random).unwrap());
        let mut output = b"prefix".to_vec();
        let is_compressed = encoder.encode_chunk(format, &steps[0], &borrow_all(&steps[1..]), &mut output);
        let encoded = output.strip_prefix(b"prefix").unwrap();
        assert_eq!(encoded.is_empty(), !is_compressed, "seed {seed}");
        if is_compressed {
            compressed_count += 1;
            assert!(encoded.len() as f32 <= steps[0].len() as f32 * MAX_SIZE_FRACTION, "seed {seed}");
            for (format, steps) in [ByteOrder::Little, ByteOrder::Big].map(|order| case.convert_steps(order)) {
                let mut decoded = vec![0xa5; steps[0].len()];
                decoder.decode_chunk(format, encoded, &borrow_all(&steps[1..]), &mut decoded).unwrap();
                assert!(decoded == steps[0], "seed {seed}");
            }
        }
    }
    assert!(compressed_count > 2000, "{compressed_count}");
}

#[test]
fn damaged_input_never_panics_and_truncation_is_an_error() {
    let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
    let (mut error_count, mut success_count) = (0, 0);
    for seed in 0..1000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let case = Case::generate(&mut random);
        let (format, steps) = case.convert_steps(ByteOrder::Big);
        let (references, mut encoded, mut decoded) = (borrow_all(&steps[1..]), Vec::new(), steps[0].clone());
        if !encoder.encode_chunk(format, &steps[0], &references, &mut encoded) {
            continue;
        }
        let truncated = &encoded[..random.random_range(0..encoded.len())];
        assert_eq!(decoder.decode_chunk(format, truncated, &references, &mut decoded), Err(DecodeError), "seed {seed}");
        for _ in 0..50 {
            let mut damaged = encoded.clone();
            let end = if random.random_bool(0.2) { 6 } else { damaged.len() };
            let index = random.random_range(0..end);
            damaged[index] = random.random();
            let size = if random.random_bool(0.1) { random.random_range(0..=decoded.len()) } else { decoded.len() };
            let references = &references[..random.random_range(0..=references.len())];
            match decoder.decode_chunk(format, &damaged, references, &mut decoded[..size]) {
                Ok(()) => success_count += 1,
                Err(DecodeError) => error_count += 1,
            }
        }
    }
    assert!(error_count > 1000 && success_count > 1000, "{error_count} errors, {success_count} successes");
}

#[test]
fn random_data_is_rejected_by_sampling() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut steps = vec![vec![0; 4096]; 4];
    for width in [1, 2, 4, 8, 16].repeat(200) {
        steps.iter_mut().for_each(|step| random.fill_bytes(step));
        let fraction =
            estimate_size_fraction(create_format(&Layout::primitive(width)), &steps[0], &borrow_all(&steps[1..]));
        assert!(fraction > MAX_SIZE_FRACTION, "width {width}: {fraction}");
    }
}

#[test]
fn each_reference_improves_a_smooth_field() {
    let steps = create_steps(0.7, f64::to_le_bytes);
    let ratios = [1, 2, 3, 4].map(|step_count| measure_ratio(&Layout::primitive(8), &steps[..step_count]));
    assert!(ratios.windows(2).all(|pair| pair[1] > pair[0] * 1.15), "{ratios:?}");
}

#[test]
fn other_representations_compress() {
    let double_ratio = measure_ratio(&Layout::primitive(8), &create_steps(0.7, f64::to_le_bytes));
    let single_ratio = measure_ratio(&Layout::primitive(4), &create_steps(0.7, |value| (value as f32).to_le_bytes()));
    assert!(single_ratio > double_ratio);
    let widened = create_steps(0.7, |value| f64::from(value as f32).to_le_bytes());
    assert!(measure_ratio(&Layout::primitive(8), &widened) > 1.9 * single_ratio);
    let mut packed = create_steps(0.7, f64::to_le_bytes);
    packed.iter_mut().for_each(|step| *step = [&7_u32.to_le_bytes()[..], step].concat());
    assert!(measure_ratio(&Layout::BYTES, &packed) > 0.99 * double_ratio);
    assert!(measure_ratio(&Layout::primitive(4), &[(0..8000_i32).flat_map(i32::to_le_bytes).collect()]) > 20.0);
}

#[test]
fn the_estimate_identifies_the_previous_step_of_the_same_field() {
    let layout = Layout::primitive(8);
    let fields = [0.7, 0.71, 0.3].map(|wave_number| create_steps(wave_number, f64::to_le_bytes));
    let score = |candidate: &[u8]| estimate_size_fraction(create_format(&layout), &fields[0][0], &[candidate]);
    assert!([&fields[0][3], &fields[1][1], &fields[2][1]].iter().all(|other| score(&fields[0][1]) < score(other)));
}

#[test]
fn a_missing_reference_is_an_error() {
    let (layout, mut steps, mut encoded) = (Layout::primitive(8), create_steps(0.7, f64::to_le_bytes), Vec::new());
    assert!(Encoder::default().encode_chunk(create_format(&layout), &steps[0], &[&steps[1]], &mut encoded));
    assert_eq!(Decoder::default().decode_chunk(create_format(&layout), &encoded, &[], &mut steps[0]), Err(DecodeError));
}
