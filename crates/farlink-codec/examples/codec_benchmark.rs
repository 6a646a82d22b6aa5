//! Prints the ratio and the speed of the codec on one core, for files of consecutive steps of little-endian `f64`.
//!
//! `cargo run --release --example codec_benchmark STEP_COUNT FILE...`

use std::time::{Duration, Instant};

use farlink_codec::compression::{ChunkFormat, Decoder, Encoder, MAX_REFERENCE_COUNT};
use farlink_codec::{ByteOrder, Layout};

const CHUNK_SIZE: usize = 120 << 10;
/// The steps are copied until they have this size, so that they come from memory and not from a cache.
const WORKING_SET_SIZE: usize = 256 << 20;
const REPETITION_COUNT: usize = 5;

/// Returns the ratio, and the time to encode and to decode `steps[0]` from the other steps.
fn measure_step(steps: &[Vec<u8>]) -> (f64, Duration, Duration) {
    let format = ChunkFormat { layout: &Layout::primitive(8), offset: 0, byte_order: ByteOrder::Little };
    let select_references =
        |index| steps[1..].iter().filter_map(|step| step.chunks(CHUNK_SIZE).nth(index)).collect::<Vec<_>>();
    let (mut encoder, mut decoder, mut output) = (Encoder::default(), Decoder::default(), Vec::new());
    let (mut encode_time, mut decode_time, mut chunks) = (Duration::ZERO, Duration::ZERO, Vec::new());
    for (index, values) in steps[0].chunks(CHUNK_SIZE).enumerate() {
        let start = Instant::now();
        output.clear();
        let is_encoded = encoder.encode_chunk(format, values, &select_references(index), &mut output);
        encode_time += start.elapsed();
        chunks.push(is_encoded.then(|| output.clone()));
    }
    let mut encoded_size = 0;
    for (index, (values, chunk)) in steps[0].chunks(CHUNK_SIZE).zip(chunks).enumerate() {
        encoded_size += chunk.as_ref().map_or(values.len(), Vec::len);
        if let Some(chunk) = chunk {
            output.resize(values.len(), 0);
            let start = Instant::now();
            decoder.decode_chunk(format, &chunk, &select_references(index), &mut output).expect("the chunk is intact");
            decode_time += start.elapsed();
            assert!(output == values);
        }
    }
    (steps[0].len() as f64 / encoded_size as f64, encode_time, decode_time)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let step_count: usize = arguments.next().ok_or("usage: codec_benchmark STEP_COUNT FILE...")?.parse()?;
    for path in arguments {
        let contents = std::fs::read(&path)?;
        let step_size = contents.len() / step_count;
        let copy_count = (WORKING_SET_SIZE / 4).div_ceil(step_size);
        let steps: Vec<_> = contents
            .chunks(step_size)
            .rev()
            .take(1 + MAX_REFERENCE_COUNT)
            .map(|step| step.repeat(copy_count))
            .collect();
        let ratios: Vec<_> = (1..=steps.len()).map(|count| measure_step(&steps[..count]).0).collect();
        let runs: Vec<_> = (0..REPETITION_COUNT).map(|_| measure_step(&steps)).collect();
        let compute_speed =
            |time: Option<Duration>| steps[0].len() as f64 / time.unwrap_or_default().as_secs_f64() / 1e9;
        let encode_speed = compute_speed(runs.iter().map(|run| run.1).min());
        let decode_speed = compute_speed(runs.iter().map(|run| run.2).min());
        println!(
            "{path}: ratios {ratios:.2?} with 0 to 3 references; encodes {encode_speed:.2} GB/s, decodes {decode_speed:.2} GB/s"
        );
    }
    Ok(())
}
