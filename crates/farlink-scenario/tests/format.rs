//! Scenario files and their fault schedules.

use std::time::Duration;

use farlink_scenario::{Fault, FaultSchedule, Phase, Scenario, Target};

fn convert_milliseconds(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns each remaining step whose reference point has occurred, with its time in milliseconds.
fn drain_steps(schedule: &mut FaultSchedule) -> Vec<(u128, Phase, Fault)> {
    let mut steps = Vec::new();
    while let Some(now) = schedule.get_next_deadline() {
        steps.extend(schedule.poll_step(now).map(|step| (now.as_millis(), step.phase, step.fault)));
    }
    steps
}

#[test]
fn each_mistake_is_reported_with_its_line_and_cause() {
    let cases = [
        ("seed = 1\nsede = 2", 2, "unknown field `sede`"),
        ("version = 2\nnew_key = 1", 1, "reads format version 1"),
        ("[link]\nmtu = 9000\nrate = \"10 GB\"", 3, "invalid rate"),
        ("[link]\n\nloss = 1.5", 3, "`loss` is 1.5; expected 0.0 to 1.0"),
        ("[link]\nloss = nan", 2, "`loss` is NaN"),
        ("[workload]\nexchanges = 1\npairs = 0", 3, "`pairs`"),
        ("[[site]]\nname = \"a\"\nranks = 1\n[[site]]\nname = \"a\"\nranks = 1", 5, "earlier site"),
        ("[[site]]\nname = \"a\"\nranks = 1\n[[site]]\nname = \"b\"\nranks = 0", 6, "`ranks` is 0"),
        ("[[fault]]\naction = \"explode\"", 2, "unknown variant `explode`"),
        ("[[fault]]\naction = \"cut\"\n[[fault]]\naction = \"kill\"\nrelay = \"ocean-3\"", 5, "ocean-1, ocean-2"),
        ("[[fault]]\naction = \"kill\"\nrank = 8", 3, "expected 0 to 7"),
        ("[[fault]]\naction = \"kill\"", 2, "requires one of"),
        ("\n[[fault]]\naction = \"slow\"", 2, "`rate` is required"),
        ("[[fault]]\naction = \"cut\"\nrelay = \"ocean-1\"", 3, "does not apply"),
        ("[[fault]]\naction = \"cut\"\nexchange = 4", 3, "3 exchanges"),
        ("[[fault]]\naction = \"cut\"\nprogress = 0.4", 3, "requires `exchange`"),
        ("[[fault]]\naction = \"cut\"\nat = \"5000y\"", 3, "`at` is"),
    ];
    for (text, line, cause) in cases {
        let error = Scenario::parse(text).expect_err(text);
        assert!(error.line == Some(line) && error.message.contains(cause), "{text:?} gave {error}");
    }
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = "seed = 9\n\n[[fault]]\naction = \"cut\"\nduration = \"1s\"\n";
    let saved_on_windows = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&saved_on_windows), Ok(Scenario::parse(text).unwrap()));
    assert_eq!(Scenario::parse(&format!("{saved_on_windows}rank = 1\r\n")).unwrap_err().line, Some(6));
}

#[test]
fn empty_file_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    assert!(Scenario::load(file.path()).unwrap_err().message.contains("the file is empty"));
}

#[test]
fn documented_example_is_valid() {
    let page = include_str!("../../../docs/scenarios.md");
    let example = page.split("```toml\n").nth(1).unwrap().split("```").next().unwrap();
    assert_eq!(Scenario::parse(example).unwrap().faults.len(), 2);
}

#[test]
fn link_floor_of_the_main_job_includes_packet_headers() {
    let mut scenario = Scenario::default();
    assert_eq!(scenario.get_link_floor().as_micros() / 100, 24_466);
    scenario.link.mtu = 1500;
    assert_eq!(scenario.get_link_floor().as_micros() / 100, 25_716);
}

#[test]
fn steps_follow_their_reference_points() {
    let text = r#"
        fault = [
            { action = "pause", relay = "ocean-2", exchange = 1, progress = 0.4, until_exchange = 3 },
            { action = "restart", gateway = "atmosphere-1", at = "100ms", repeat = 2, period = "1s" },
        ]"#;
    let mut schedule = FaultSchedule::new(&Scenario::parse(text).unwrap());
    assert_eq!(drain_steps(&mut schedule), []);

    schedule.handle_join(convert_milliseconds(500));
    let kill = Fault::Kill(Target::Gateway(2));
    let expected = [(600, Phase::Begin), (600, Phase::End), (1600, Phase::Begin), (1600, Phase::End)];
    assert_eq!(drain_steps(&mut schedule), expected.map(|(time, phase)| (time, phase, kill.clone())));

    schedule.handle_exchange_progress(0, 0.39, convert_milliseconds(2000));
    assert_eq!(schedule.list_pending_faults(), ["pause relay ocean-2"]);
    schedule.handle_exchange_progress(0, 0.41, convert_milliseconds(2100));
    schedule.handle_exchange_start(2, convert_milliseconds(9000));
    let pause = Fault::Pause(Target::Relay(1));
    assert_eq!(drain_steps(&mut schedule), [(2100, Phase::Begin, pause.clone()), (9000, Phase::End, pause)]);
}

#[test]
fn power_loss_follows_the_alarm() {
    let text = r#"fault = [{ action = "sensor", relay = "ocean-1", from_launch = true, rise_time = "1s", power_loss_after = "2s" }]"#;
    let steps = drain_steps(&mut FaultSchedule::new(&Scenario::parse(text).unwrap()));
    assert_eq!(steps[1..], [(3000, Phase::Begin, Fault::Kill(Target::Gateway(0)))]);
}

#[test]
fn seed_determines_random_times_and_targets() {
    let text = r#"fault = [{ action = "restart", relay = "any", from_launch = true, random_delay = "9s", repeat = 5, period = "10s" }]"#;
    let list_steps = |seed| drain_steps(&mut FaultSchedule::new(&Scenario { seed, ..Scenario::parse(text).unwrap() }));
    assert_eq!(list_steps(1), list_steps(1));
    assert_ne!(list_steps(1), list_steps(2));
}
