//! Layouts and checksums against a model that lists every primitive.

use farlink_codec::{ByteOrder, Layout, LayoutError, compute_canonical_crc, compute_crc};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// Generates a layout with the width of each of its primitives.
fn generate_layout() -> impl Strategy<Value = (Layout, Vec<usize>)> {
    let primitive =
        prop::sample::select(&[1_usize, 2, 4, 8, 16]).prop_map(|width| (Layout::primitive(width), vec![width]));
    primitive.prop_recursive(4, 24, 4, |inner| {
        prop_oneof![
            (inner.clone(), 0..5_usize)
                .prop_map(|((layout, widths), count)| (layout.repeat(count as u64).unwrap(), widths.repeat(count))),
            vec(inner, 0..5).prop_map(|fields| {
                let (layouts, widths): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
                (Layout::sequence(layouts).unwrap(), widths.concat())
            }),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 1000, ..ProptestConfig::default() })]

    #[test]
    fn conversion_matches_the_model((layout, widths) in generate_layout(), offset in 0..5000_usize, size in 0..20_000_usize) {
        let original: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
        let mut expected = original.clone();
        let (mut start, mut expected_boundary) = (0, offset);
        for width in widths.iter().cycle() {
            if start <= offset {
                expected_boundary = start;
            }
            if start + width > offset + size {
                break;
            }
            if start >= offset {
                expected[start - offset..][..*width].reverse();
            }
            start += width;
        }
        let mut converted = original.clone();
        layout.swap_bytes(offset as u64, &mut converted);
        prop_assert_eq!(&converted, &expected);
        prop_assert_eq!(layout.align_down(offset as u64), expected_boundary as u64);
        prop_assert_eq!(layout.get_size(), widths.iter().sum::<usize>() as u64);
        prop_assert_eq!(compute_canonical_crc(&layout, offset as u64, &original, ByteOrder::Big), compute_crc(&expected));
    }

    #[test]
    fn serialization_round_trips((layout, _) in generate_layout()) {
        prop_assert_eq!(postcard::from_bytes::<Layout>(&postcard::to_stdvec(&layout).unwrap()).unwrap(), layout);
    }

    #[test]
    fn a_damaged_layout_is_refused_or_usable(
        (layout, _) in generate_layout(),
        damage in vec((any::<prop::sample::Index>(), prop_oneof![0..4_u8, any::<u8>()]), 1..3),
        offset in prop_oneof![any::<u64>(), Just(u64::MAX)],
    ) {
        let mut serialized = postcard::to_stdvec(&layout).unwrap();
        damage.iter().for_each(|(index, byte)| *index.get_mut(&mut serialized) = *byte);
        if let Ok(layout) = postcard::from_bytes::<Layout>(&serialized) {
            let mut data: Vec<u8> = (0..=255).collect();
            let crc = compute_canonical_crc(&layout, offset, &data, ByteOrder::Big);
            layout.swap_bytes(offset, &mut data);
            prop_assert_eq!(compute_crc(&data), crc);
            prop_assert!(offset - layout.align_down(offset) < 16);
        }
    }
}

#[test]
fn the_checksum_is_crc32c() {
    assert_eq!(compute_crc(b"123456789"), 0xe306_9283);
}

#[test]
fn limits_are_exact() {
    let alternate_widths = |count| Layout::sequence((0..count).map(|index| Layout::primitive(4 << (index % 2))));
    let largest = alternate_widths(Layout::MAX_RUN_COUNT).unwrap();
    assert_eq!(postcard::from_bytes::<Layout>(&postcard::to_stdvec(&largest).unwrap()).unwrap(), largest);
    assert_eq!(alternate_widths(Layout::MAX_RUN_COUNT + 1), Err(LayoutError::TooManyRuns));
    assert_eq!(Layout::BYTES.repeat(Layout::MAX_SIZE).unwrap().get_size(), Layout::MAX_SIZE);
    assert_eq!(Layout::BYTES.repeat(Layout::MAX_SIZE + 1), Err(LayoutError::SizeOverflow));
    assert_eq!(Layout::primitive(8).repeat(u64::MAX), Err(LayoutError::SizeOverflow));
}

#[test]
fn fields_of_one_width_form_one_run() {
    let layout = Layout::sequence(vec![Layout::primitive(8); 100_000]).unwrap();
    assert_eq!(layout.get_period(), &Layout::primitive(8));
    assert_eq!(layout.get_uniform_width(), Some(8));
}
