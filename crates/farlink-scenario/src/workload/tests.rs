use std::collections::{HashMap, HashSet};
use std::path::Path;

use proptest::prelude::*;

use super::*;

const LINK_FLOOR: Duration = Duration::from_millis(2447);

fn create_plan(workload: &Workload, seed: u64) -> Result<Plan, WorkloadError> {
    Plan::new(workload, &[0..480, 480..960], seed, LINK_FLOOR)
}

fn generate_payload(plan: &Plan, exchange: u32, message: &Message) -> Vec<u64> {
    let mut values = vec![0; message.get_value_count()];
    plan.fill_payload(exchange, message, &mut values);
    values
}

/// Returns the bulk bytes of each pair that starts at the first site, largest first.
fn compute_pair_bytes(shape: Shape) -> Vec<u64> {
    let plan = create_plan(&Workload { shape, ..Workload::default() }, 1).unwrap();
    let mut bytes_by_pair = HashMap::<_, u64>::new();
    for message in plan.get_messages().iter().filter(|m| m.kind == MessageKind::Bulk && m.source_site == 0) {
        *bytes_by_pair.entry((message.source, message.destination)).or_default() += message.length;
    }
    let mut pair_bytes: Vec<u64> = bytes_by_pair.into_values().collect();
    pair_bytes.sort_unstable_by(|left, right| right.cmp(left));
    pair_bytes
}

/// Writes 3 steps of 2 fields of 4 x 5 values, all distinct, and returns a workload that sends 6 tiles each way.
fn create_field_workload(directory: &Path, suffix: &str) -> Workload {
    let path = directory.join("model:output.f64");
    let contents: Vec<u8> = (1..=120).flat_map(|value| f64::from(value).to_le_bytes()).collect();
    std::fs::write(&path, contents).unwrap();
    let fields = vec![format!("{}:{suffix}", path.display())];
    Workload { bytes: ByteSize::b(960), shape: Shape::OnePair, messages_per_pair: 1, fields, ..Workload::default() }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn plans_are_repeatable_complete_and_ordered(
        rank_counts in prop::collection::vec(1..9_u32, 1..4),
        shape in prop::sample::select(&Shape::ALL[..]),
        bytes in prop_oneof![0..100_u64, 0..1_000_000_u64],
        pairs in 1..100_u32,
        seed: u64,
    ) {
        let mut sites: Vec<std::ops::Range<u32>> = Vec::new();
        for rank_count in rank_counts {
            let start = sites.last().map_or(0, |site| site.end);
            sites.push(start..start + rank_count);
        }
        let workload = Workload {
            shape, pairs, bytes: ByteSize::b(bytes), control_messages: 20, local_messages: 10, ..Workload::default()
        };
        let plan = Plan::new(&workload, &sites, seed, LINK_FLOOR).unwrap();
        let repeated_plan = Plan::new(&workload, &sites, seed, LINK_FLOOR).unwrap();
        prop_assert_eq!(plan.get_messages(), repeated_plan.get_messages());

        let find_site = |rank| sites.iter().position(|site| site.contains(&rank)).unwrap();
        let mut bulk_bytes = HashMap::<_, u64>::new();
        let mut last_by_channel = HashMap::new();
        for message in plan.get_messages() {
            let direction = (find_site(message.source), find_site(message.destination));
            prop_assert_eq!(message.kind == MessageKind::Local, direction.0 == direction.1);
            prop_assert_ne!(message.source, message.destination);
            prop_assert!(message.length > 0 && message.length % VALUE_BYTES == 0 && message.send_offset <= LINK_FLOOR);
            if message.kind == MessageKind::Bulk {
                *bulk_bytes.entry(direction).or_default() += message.length;
            }
            if let Some(last) = last_by_channel.insert((message.source, message.destination, message.tag), message) {
                prop_assert_eq!(last.kind, message.kind);
                prop_assert!(last.send_offset <= message.send_offset && last.receive_offset <= message.receive_offset);
            }
        }
        for source in 0..sites.len() {
            for destination in (0..sites.len()).filter(|&site| site != source) {
                let divisor = if shape == Shape::Asymmetric && source > destination { 10 } else { 1 };
                prop_assert_eq!(bulk_bytes.get(&(source, destination)).copied().unwrap_or(0), bytes / 8 / divisor * 8);
            }
        }
    }
}

#[test]
fn shapes_distribute_bytes_as_documented() {
    let uneven = compute_pair_bytes(Shape::Uneven);
    assert_eq!(uneven.len(), 400);
    assert!(uneven[7] > 10 * uneven[200] && uneven[8] < 2 * uneven[200]);
    assert_eq!(compute_pair_bytes(Shape::Equal), [7_500_000; 400]);
    assert_eq!(compute_pair_bytes(Shape::OnePair), [3_000_000_000]);
    let zipf = compute_pair_bytes(Shape::Zipf);
    assert!((zipf[0] / 10).abs_diff(zipf[9]) <= 16);
}

#[test]
fn shapes_delay_and_split_messages_as_documented() {
    let list_bulk_messages = |shape| -> Vec<Message> {
        let plan = create_plan(&Workload { shape, ..Workload::default() }, 2).unwrap();
        plan.get_messages().iter().filter(|m| m.kind == MessageKind::Bulk && m.source_site == 0).copied().collect()
    };
    let small = list_bulk_messages(Shape::SmallFields);
    assert!(small.len() > 300_000 && small.iter().all(|message| message.length <= 15 * 1024));
    let funneled = list_bulk_messages(Shape::ManyToOne);
    assert!(funneled.iter().all(|message| message.destination == funneled[0].destination));
    assert!(funneled.last().unwrap().receive_offset > LINK_FLOOR);
    let late_count = list_bulk_messages(Shape::LateReceivers).iter().filter(|m| !m.receive_offset.is_zero()).count();
    assert!((200..400).contains(&late_count), "{late_count} of 1200 receives are late");
}

#[test]
fn surface_fields_are_a_quarter_million_messages_of_4_kib_to_4_mib() {
    let (bytes, return_bytes) = (ByteSize::gb(30), Some(ByteSize::gb(13)));
    let workload = Workload { shape: Shape::SurfaceFields, bytes, return_bytes, ..Workload::default() };
    let plan = create_plan(&workload, 1).unwrap();
    let bulk: Vec<_> = plan.get_messages().iter().filter(|message| message.kind == MessageKind::Bulk).collect();
    assert!((245_000..255_000).contains(&bulk.len()), "{} messages", bulk.len());
    assert!(bulk.iter().all(|message| (4 << 10..=4 << 20).contains(&message.length)));
    let sum_bytes = |site| bulk.iter().filter(|m| m.source_site == site).map(|message| message.length).sum::<u64>();
    assert_eq!([0, 1].map(sum_bytes), [30_000_000_000, 13_000_000_000]);
}

#[test]
fn about_half_of_the_control_messages_share_a_pair_with_bulk_data() {
    let plan = create_plan(&Workload::default(), 3).unwrap();
    let control: Vec<_> = plan.get_messages().iter().filter(|message| message.kind == MessageKind::Control).collect();
    assert_eq!(control.len(), 4000);
    assert!((2000..2100).contains(&control.iter().filter(|message| message.shares_bulk_pair).count()));
}

#[test]
fn no_value_repeats_across_messages_exchanges_or_seeds() {
    let workload = Workload { bytes: ByteSize::kb(100), control_messages: 50, ..Workload::default() };
    let mut values = HashSet::new();
    for plan in [create_plan(&workload, 0).unwrap(), create_plan(&workload, 1).unwrap()] {
        for exchange in 0..3 {
            for message in plan.get_messages() {
                assert!(generate_payload(&plan, exchange, message).into_iter().all(|value| values.insert(value)));
            }
        }
    }
}

#[test]
fn verification_rejects_any_changed_bit_a_short_payload_and_another_exchange() {
    let workload = Workload { bytes: ByteSize::kb(60), shape: Shape::OnePair, ..Workload::default() };
    let plan = create_plan(&workload, 4).unwrap();
    let message = &plan.get_messages()[1];
    let mut values = generate_payload(&plan, 1, message);
    assert!(plan.verify_payload(1, message, &values));
    assert!(!plan.verify_payload(2, message, &values));
    assert!(!plan.verify_payload(1, message, &values[..values.len() - 1]));
    for index in 0..values.len() {
        values[index] ^= 1 << (index % 64);
        assert!(!plan.verify_payload(1, message, &values));
        values[index] ^= 1 << (index % 64);
    }
}

#[test]
fn each_tile_has_its_own_scale_and_each_exchange_its_own_step() {
    let directory = tempfile::tempdir().unwrap();
    for (suffix, fields) in [("2x4x5", [0, 1]), ("2x4x5:1", [1, 1])] {
        let plan = create_plan(&create_field_workload(directory.path(), suffix), 5).unwrap();
        let message = &plan.get_messages()[0];
        let first_payload = generate_payload(&plan, 0, message);
        let mut scales = HashSet::new();
        for tile in 0..6 {
            let first_original = fields[tile % 2] * 20 + 1;
            let scale = f64::from_bits(first_payload[tile * 20]) / first_original as f64;
            assert!((1.0..2.0).contains(&scale) && scales.insert((scale * 1e6) as u64));
            for step in 0..3 {
                let payload = generate_payload(&plan, step as u32, message);
                for index in 0..20 {
                    let expected = (first_original + step * 40 + index) as f64 * scale;
                    assert!((f64::from_bits(payload[tile * 20 + index]) / expected - 1.0).abs() < 1e-12);
                }
            }
        }
    }
}

#[test]
fn invalid_workloads_are_refused_with_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let describe = |suffix| create_field_workload(directory.path(), suffix);
    let cases = [
        (Workload { exchanges: 4, ..describe("2x4x5") }, "has 3 steps, but exchanges is 4"),
        (describe("2x4x7"), "not a whole number of steps of 448 bytes"),
        (describe("2x4x5:2"), "indexes below FIELDS"),
        (describe("2x0x5"), "positive dimensions"),
        (Workload { fields: vec![directory.path().display().to_string()], ..Workload::default() }, "neither"),
        (Workload { fields: vec!["absent.f64:1x1x1".into()], ..Workload::default() }, "cannot read field file"),
        (Workload { return_bytes: Some(ByteSize::gb(4)), ..Workload::default() }, "`return_bytes` must be at most"),
        (Workload { pairs: 0, ..Workload::default() }, "`pairs` must be at least 1"),
        (Workload { control_bytes: ByteSize::b(7), ..Workload::default() }, "`control_bytes` must be"),
        (Workload { control_messages: u32::MAX, ..Workload::default() }, "the limit is 4000000"),
    ];
    for (workload, expected) in cases {
        let message = create_plan(&workload, 0).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
    }
}

#[test]
fn settings_survive_serialization_exactly() {
    for shape in Shape::ALL {
        let (bytes, return_bytes) = (ByteSize::b(1_234_567_891), Some(ByteSize::b(123_456_789)));
        let workload = Workload { shape, bytes, return_bytes, ..Workload::default() };
        let text = toml::to_string(&workload).unwrap();
        assert!(text.contains(&format!("shape = \"{}\"", shape.get_name())));
        assert_eq!(toml::from_str::<Workload>(&text).unwrap(), workload);
    }
}
