use std::time::Duration;

use farlink_scenario::*;

use super::summary::{Latencies, Summary};
use super::{html, terminal, text};

const HOSTILE_TEXT: &str = "<script>alert(1)</script>\x1b[2J";

fn create_cut(begin: u64, end: Option<u64>) -> FaultRecord {
    FaultRecord {
        fault: Fault::Link { scope: LinkScope::All, effect: LinkEffect::Cut },
        label: "cut the link".into(),
        begin: Duration::from_secs(begin),
        end: end.map(Duration::from_secs),
        hit_traffic: Some(true),
    }
}

/// A passed run of `exchange_count` exchanges of 8 s, one every 10 s, with ten samples of everything a second.
fn create_report(exchange_count: u32) -> Report {
    let scenario = Scenario::default();
    let (floor, duration) = (scenario.get_link_floor(), Some(Duration::from_secs(8)));
    let times = || (0..100 * exchange_count).map(|index| (u64::from(index), Duration::from_millis(100) * index));
    let samples = times().map(|(index, time)| RelaySample {
        time,
        forwarded_bytes: index * index,
        memory_bytes: index,
        ..RelaySample::default()
    });
    let measurements = Measurements {
        exchanges: (0..exchange_count)
            .map(|index| ExchangeRecord { start: Duration::from_secs(10) * index, duration, floor })
            .collect(),
        control_latencies: times()
            .map(|(index, time)| LatencySample {
                time,
                latency: Duration::from_millis(1 + index % 100),
                shares_bulk_pair: index % 100 < 10,
            })
            .collect(),
        relays: vec![RelayTimeline { name: "ocean-1".into(), samples: samples.collect() }],
        resends: times().map(|(resent_bytes, time)| ResendSample { time, resent_bytes }).collect(),
        ..Measurements::default()
    };
    let create_promise_result =
        |promise| PromiseResult { promise, checked_count: 5, violation_count: 0, violations: Vec::new() };
    Report {
        scenario,
        link_kind: LinkKind::Emulator,
        duration: Duration::from_secs(10) * exchange_count,
        check: CheckResult {
            promise_results: Promise::ALL.map(create_promise_result).into(),
            ..CheckResult::default()
        },
        faults: Vec::new(),
        pending_faults: Vec::new(),
        pair_exchanges: Vec::new(),
        measurements,
        trace_hash: None,
    }
}

fn render_both(report: &Report) -> [String; 2] {
    let summary = Summary::from_report(report);
    let text = console::strip_ansi_codes(&terminal::render_report(report, &summary)).into_owned();
    [text, html::render_page(report, &summary).unwrap()]
}

#[test]
fn percentiles_use_the_nearest_rank_of_the_messages_sent_during_exchanges() {
    let summary = Summary::from_report(&create_report(2));
    let expected = Latencies { count: 162, p50_milliseconds: 41.0, p99_milliseconds: 81.0, max_milliseconds: 81.0 };
    assert_eq!(summary.control, Some(expected));
    assert_eq!(summary.control_on_bulk_pairs.unwrap().max_milliseconds, 10.0);
    assert_eq!(Latencies::from_samples([]), None);
}

#[test]
fn overlapping_cuts_count_once_and_only_during_exchanges() {
    let mut report = create_report(2);
    report.faults = vec![create_cut(1, Some(4)), create_cut(2, Some(3)), create_cut(3, Some(5)), create_cut(16, None)];
    let summary = Summary::from_report(&report);
    assert_eq!(summary.mean_exchange_seconds, Some(8.0));
    assert_eq!(summary.mean_floor_ratio_without_cuts, Some(5.0 / summary.link_floor_seconds.unwrap()));
}

#[test]
fn violations_incomplete_exchanges_and_limits_of_the_testbed_are_shown() {
    let mut report = create_report(2);
    assert!(render_both(&report).iter().all(|output| output.contains("PASSED") && !output.contains("PROXY")));
    report.link_kind = LinkKind::Proxy;
    report.measurements.emulator_late_fraction = Some(0.02);
    report.measurements.send_lateness_p99 = Some(Duration::from_millis(6));
    report.measurements.exchanges[1].duration = None;
    report.pending_faults = vec!["kill relay ocean-1".into()];
    report.check.promise_results[1].checked_count = 0;
    report.check.promise_results[0].violation_count = 1;
    report.check.promise_results[0].violations =
        vec![Violation { time: Duration::ZERO, message: "rank 3 hangs".into() }];
    for output in render_both(&report) {
        for expected in [
            "FAILED",
            "rank 3 hangs",
            "incomplete",
            "PROXY",
            "limited the run",
            "short of CPU",
            "never occurred",
            "not exercised",
        ] {
            assert!(output.contains(expected), "{expected:?} is missing from {output}");
        }
    }
}

#[test]
fn exchange_is_labelled_with_every_fault_that_overlaps_it() {
    let mut report = create_report(4);
    report.faults = vec![create_cut(9, Some(12)), create_cut(19, Some(20)), create_cut(30, Some(30))];
    let labels: Vec<_> = text::list_exchange_rows(&report).0.into_iter().map(|row| row.faults).collect();
    assert_eq!(labels, ["", "cut the link (continued)", "", "cut the link"]);
}

#[test]
fn simultaneous_faults_share_one_label_in_the_charts() {
    let mut report = create_report(30);
    report.faults = [10, 100, 100, 101, 200].map(|begin| create_cut(begin, Some(begin + 1))).into();
    let [_, page] = render_both(&report);
    let texts = page.split("</svg>").next().unwrap().split("<text").filter(|text| text.contains("fill=\"#C81E28\">"));
    let labels: Vec<_> = texts.map(|text| text.split(['>', '<']).nth(1).unwrap().trim()).collect();
    assert_eq!(labels, ["1", "2–4", "5"]);
}

#[test]
fn text_from_the_scenario_stays_text() {
    let mut report = create_report(1);
    report.scenario.name = HOSTILE_TEXT.into();
    report.scenario.description = HOSTILE_TEXT.into();
    report.measurements.relays[0].name = HOSTILE_TEXT.into();
    report.faults = vec![FaultRecord { label: HOSTILE_TEXT.into(), ..create_cut(1, None) }];
    report.check.first_error = Some(HOSTILE_TEXT.into());
    let summary = Summary::from_report(&report);
    assert!(!terminal::render_report(&report, &summary).contains("\x1b[2J"));
    let page = html::render_page(&report, &summary).unwrap();
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script"));
}

#[test]
fn the_size_of_a_report_is_bounded_and_an_empty_run_renders() {
    let [text, page] = render_both(&create_report(3000));
    assert!(text.contains("slowest 100 of 3000") && text.lines().count() < 150);
    assert!(page.matches("<svg").count() == 4 && page.len() < 300_000, "the page has {} bytes", page.len());
    assert!(render_both(&create_report(0)).iter().all(|output| output.contains("PASSED") && !output.contains("<svg")));
}
