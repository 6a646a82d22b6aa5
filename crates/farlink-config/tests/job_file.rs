//! Job files and secret files as people type them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use farlink_config::{BitRate, Job, Secret, format_duration, format_size, parse_duration, parse_size};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;

const JOB_TEXT: &str = include_str!("job.toml");

#[track_caller]
fn parse_job(text: &str) -> Job {
    Job::parse(text, "/run").unwrap()
}

#[track_caller]
fn edit_text(original: &str, replacement: &str) -> String {
    assert!(JOB_TEXT.contains(original));
    JOB_TEXT.replace(original, replacement)
}

#[test]
fn rank_timeout_defaults_to_failure_timeout_and_cannot_exceed_it() {
    let add_key = |value: &str| format!("rank_timeout = {value:?}\n{JOB_TEXT}");
    assert_eq!(parse_job(JOB_TEXT).get_rank_timeout(), Duration::from_secs(90));
    let job = parse_job(&add_key("30s"));
    assert_eq!((job.get_rank_timeout(), parse_job(&job.to_toml())), (Duration::from_secs(30), job.clone()));
    // Each site may choose its own.
    assert_eq!(job.compute_digest(), parse_job(JOB_TEXT).compute_digest());
    let message = Job::parse(&add_key("91s"), "/run").unwrap_err().to_string();
    assert_eq!(message, "line 1: rank_timeout (at most failure_timeout) = 1m 31s is out of range 1s to 1m 30s");
}

#[test]
fn numbers_ranks_and_relays_in_file_order() {
    let job = parse_job(JOB_TEXT);
    assert_eq!((job.sites[1].ranks.clone(), job.sites[1].relays.clone()), (480..576, 2..3));
    assert_eq!([0, 479, 480, 575].map(|rank| job.find_site_of_rank(rank)), [0, 0, 1, 1]);
    assert_eq!(job.secret_file, Path::new("/run/job.secret"));
    assert_eq!((job.failure_timeout, job.join_timeout), (Duration::from_secs(90), Duration::from_hours(12)));
    assert_eq!(job.get_max_rate(1, 0), Some(BitRate::from_bits_per_second(10_000_000_000)));
    assert_eq!(job.relays[1].get_lan_listen_address().to_string(), "[2001:db8::2]:7400");
    assert_eq!(job.relays[1].get_wan_listen_address().to_string(), "0.0.0.0:7401");
    assert_eq!(parse_job(&job.to_toml()), job);
}

#[test]
fn equivalent_spellings_give_the_same_job() {
    let rates = [
        "10Gbps",
        "10 Gbit/s",
        "10000 Mbps",
        "1.25 GB/s",
        "10 gbps",
        "10 Gb/s",
        "10gbit",
        "1e10 bps",
        " 10\u{a0}Gbps ",
    ];
    let texts = (rates.iter().map(|rate| edit_text("10 Gbps", rate)))
        .chain(["1m 30s", "1m30s", "1.5m", "90 seconds", "90000ms"].map(|timeout| edit_text("90s", timeout)))
        .chain(["\"512MiB\"", "\"0.5 GiB\"", "536870912"].map(|size| edit_text("\"512 MiB\"", size)))
        .chain([edit_text("\n", "\r\n"), format!("\u{feff}{JOB_TEXT}"), edit_text("gateway", "Gateway")]);
    for text in texts {
        assert_eq!(parse_job(&text), parse_job(JOB_TEXT), "{text}");
    }
}

#[test]
fn the_abort_signal_is_named_with_or_without_its_prefix() {
    for name in ["SIGUSR1", "usr1"] {
        let job = parse_job(&format!("abort_signal = {name:?}\nabort_grace_period = '5m'\n{JOB_TEXT}"));
        assert_eq!((job.abort_signal, job.abort_grace_period), (Some(libc::SIGUSR1), Duration::from_mins(5)));
        assert_eq!(parse_job(&job.to_toml()), job);
    }
}

#[test]
fn unsupported_calls_abort_unless_the_file_says_otherwise() {
    assert_eq!(parse_job(JOB_TEXT).unsupported_calls, farlink_config::UnsupportedCalls::Abort);
    let job = parse_job(&format!("unsupported_calls = 'return'\n{JOB_TEXT}"));
    assert_eq!(job.unsupported_calls, farlink_config::UnsupportedCalls::Return);
    assert_eq!(parse_job(&job.to_toml()), job);
}

#[test]
fn errors_name_the_line_and_the_cause() {
    for (original, replacement, expected_line, expected_cause) in [
        ("failure_timeout", "failure_timout", 3, "unknown field `failure_timout`"),
        ("failure_timeout", "abort_signal", 3, "unknown signal"),
        ("failure_timeout", "abort_grace_period", 3, "no effect without abort_signal"),
        ("failure_timeout ", "failure_timeout\u{a0}", 3, "replace U+00A0"),
        ("\"90s\"", "\u{201c}90s\u{201d}", 3, "replace U+201C"),
        ("wan_listen", "listen", 19, "unknown field `listen`"),
        ("ranks = 96\n", "", 21, "missing field `ranks`"),
        ("\"90s\"", "90", 3, "time unit needed"),
        ("\"90s\"", "90s", 3, "must be quoted"),
        ("90s", "10M", 3, "out of range 1s to 30days"),
        ("90s", "0s", 3, "failure_timeout = 0s is out of range"),
        ("\"512 MiB\"", "512", 4, "relay_memory = 512 B is out of range"),
        ("480", "0", 8, "ranks = 0 is out of range"),
        ("480", "4294967297", 8, "ranks = 4294967297 is out of range"),
        ("480", "1048576", 23, "more than 1048576 ranks"),
        ("name = \"atmosphere\"", "name = \"ocean\"", 22, "duplicate site name \"ocean\""),
        ("atmosphere-1", "ocean-1", 26, "duplicate relay name \"ocean-1\""),
        ("ocean-2", "../ocean", 16, "invalid name"),
        ("198.51.100.1:7401", "198.51.100.1", 13, "expected host:port"),
        ("198.51.100.1", "198.51.100.256", 13, "expected host:port"),
        ("198.51.100.1:7401", "198.51.100.1:74010", 13, "up to 65535"),
        ("198.51.100.1", "0.0.0.0", 13, "belongs in wan_listen"),
        ("[2001:db8::2]", "2001:db8::2", 17, "[2001:db8::1]:7400"),
        ("[2001:db8::2]", "192.0.2.1", 17, "already used by relay \"ocean-1\""),
        ("\"atmosphere\"]", "\"land\"]", 31, "unknown site \"land\"; the job has ocean, atmosphere"),
        ("\"atmosphere\"]", "\"ocean\"]", 31, "two different sites"),
        ("max_rate", "[[link]]\nsites = [\"atmosphere\", \"ocean\"]\nmax_rate", 33, "duplicate link"),
        ("[[link]]", "[[site]]\nname = \"land\"\nranks = 1\n[[link]]", 31, "has no [[site.relay]]"),
        ("[[site]]", "[site]", 6, "invalid table header [site]: expected [[site]]"),
        ("[[site.relay]]", "[[relay]] # gateway", 10, "expected [[site.relay]]"),
        ("[[link]]", "[link]", 30, "expected [[link]]"),
        ("max_rate", "join_timeout", 32, "`join_timeout` is a top-level key"),
        ("sites =", "site =", 31, "unknown field `site`"),
        ("480", "\"480\"", 8, "expected an integer"),
        ("job.secret", "~/job.secret", 2, "not expanded"),
        ("198.51.100.1:7401", "192.0.2.1:7400", 13, "need different ports"),
        ("10 Gbps", "10", 32, "no unit"),
        ("\"10 Gbps\"", "10000", 32, "no unit"),
        ("10 Gbps", "10 GB", 32, "unknown unit"),
        ("10 Gbps", "10 GBPS", 32, "ambiguous"),
        ("10 Gbps", "1,25 GB/s", 32, "expected a number"),
        ("10 Gbps", "0 Gbps", 32, "out of range"),
    ] {
        let text = edit_text(original, replacement);
        for text in [format!("\u{feff}{}", text.replace('\n', "\r\n")), text] {
            let error = Job::parse(&text, "").unwrap_err();
            assert!(
                error.line == Some(expected_line) && error.message.contains(expected_cause),
                "{replacement}: {error}"
            );
        }
    }
}

#[test]
fn another_encoding_is_refused_with_its_line() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("job.toml");
    fs::write(&path, b"name = 'run'\n# M\xe9t\xe9o\n").unwrap();
    let error = Job::load(&path).unwrap_err();
    assert!(error.line == Some(2) && error.message.contains("UTF-8 encoding"), "{error}");
}

#[test]
fn the_digest_covers_only_what_sites_must_agree_on() {
    let keeps_digest = |(original, replacement)| {
        parse_job(&edit_text(original, replacement)).compute_digest() == parse_job(JOB_TEXT).compute_digest()
    };
    assert_eq!([("job.secret", "key"), ("7401", "7402"), ("512", "256")].map(keeps_digest), [true; 3]);
    let changes =
        [("coupled", "other"), ("90s", "91s"), ("96", "97"), ("ocean-2", "ocean-3"), ("\"ocean\"", "\"sea\"")];
    assert_eq!(changes.map(keeps_digest), [false; 5]);
}

#[test]
fn a_secret_file_is_private_and_never_quoted() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("job.secret");
    Secret::from_bytes([0xab; 32]).save(&path).unwrap();
    assert!(Secret::generate().save(&path).is_err());
    assert!(!Job::load(&path).unwrap_err().message.contains("abab"));
    for text in ["ab".repeat(32), format!("\u{feff}{}\r\n", "AB".repeat(32))] {
        fs::write(&path, text).unwrap();
        let secret = Secret::load(&path).unwrap();
        assert_eq!((secret.as_bytes(), format!("{secret:?}")), (&[0xab; 32], "Secret(..)".to_owned()));
    }
    fs::write(&path, "ab".repeat(31)).unwrap();
    assert_eq!(Secret::load(&path).unwrap_err().message, "the secret file must contain exactly 64 hexadecimal digits");
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(Secret::load(&path).unwrap_err().message.contains("mode 0640"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 5000, ..ProptestConfig::default() })]

    #[test]
    fn formatted_values_round_trip(value in 1..=1_000_000_000_000_000_u64, shift in 0..40_u32) {
        let value = (value >> shift).max(1);
        prop_assert_eq!(BitRate::from_bits_per_second(value).to_string().parse(), Ok(BitRate::from_bits_per_second(value)));
        prop_assert_eq!(parse_size(&format_size(value)), Ok(value));
        prop_assert_eq!(parse_duration(&format_duration(Duration::from_nanos(value))), Ok(Duration::from_nanos(value)));
    }

    #[test]
    fn an_edited_file_is_refused_or_normalizes(
        start in 0..JOB_TEXT.len(),
        size in 0..4_usize,
        insertion in "[0-9]{1,22}|[ -~\n]{0,2}|\\PC",
    ) {
        let mut text = JOB_TEXT.to_owned();
        text.replace_range(start..JOB_TEXT.len().min(start + size), &insertion);
        match Job::parse(&text, "/run") {
            Ok(job) => prop_assert_eq!(parse_job(&job.to_toml()), job),
            Err(error) => prop_assert!(error.line.is_some(), "{}", error),
        }
    }
}

#[test]
fn default_attachment_depends_on_the_counts_of_ranks_and_relays() {
    use farlink_config::Attachment::{Direct, Shared};
    let address = parse_job(JOB_TEXT).relays[0].lan_address.clone();
    for (rank_count, relay_count, expected, relays_per_rank) in [
        (4096, 2, Direct, 2),
        (4097, 1, Shared, 1),
        (2048, 4, Direct, 4),
        (2049, 4, Shared, 2),
        (512, 16, Direct, 16),
        (513, 16, Shared, 3),
        (2049, 7, Shared, 2),
        (10_922, 8, Shared, 3),
        (10_923, 8, Shared, 2),
    ] {
        let mut job = Job::new("test", "job.secret");
        job.add_site("ocean", rank_count);
        (0..relay_count)
            .for_each(|index| _ = job.add_relay(format!("ocean-{index}"), address.clone(), address.clone()));
        assert_eq!(job.get_attachment(0), expected, "{rank_count} ranks, {relay_count} relays");
        assert_eq!(job.count_relays_per_rank(0), relays_per_rank, "{rank_count} ranks, {relay_count} relays");
    }
}
