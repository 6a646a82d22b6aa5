//! The rules of `deploy/alerts.yml`, evaluated by Prometheus's `promtool` on the metrics of real relays.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::time::Duration;

use farlink_config::{Job, Secret, Sensor, SensorSource, Thresholds};
use farlink_net::OperatorClient;
use farlink_proto::{Network, OperatorRequest};
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::fixture::{Deployment, RelayProcess, TEST_TIMEOUT, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, join_ranks};

const METRICS_OPTIONS: [&str; 2] = ["--metrics", "0"];

/// Scrapes each relay once, and checks that exactly the `expected` instances of the alert `name` fire.
#[track_caller]
pub fn assert_alerts(relays: &[RelayProcess], name: &str, expected: &[Value]) {
    assert_alerts_of_scrapes(relays.iter().map(RelayProcess::fetch_metrics), name, expected);
}

#[track_caller]
pub fn assert_alerts_of_scrapes(scrapes: impl IntoIterator<Item = String>, name: &str, expected: &[Value]) {
    let series = scrapes.into_iter().enumerate().flat_map(|(index, scrape)| list_samples(index, &scrape));
    let series = series.map(|(selector, value)| json!({ "series": selector, "values": format!("{value} {value}") }));
    assert_alerts_of_series(series.collect(), "1m", name, expected);
}

/// Returns the selector and the value of each series in the `scrape` of the target `index`.
fn list_samples(index: usize, scrape: &str) -> Vec<(String, String)> {
    let parse_line = |line: &str| {
        let (selector, value) = line.rsplit_once(' ').unwrap();
        let (metric, labels) = selector.split_once('{').unwrap_or((selector, "}"));
        (format!("{metric}{{job=\"farlink\",instance=\"{index}\",{labels}"), value.to_owned())
    };
    scrape.lines().filter(|line| line.starts_with("farlink_") || line.starts_with("up ")).map(parse_line).collect()
}

#[track_caller]
fn assert_alerts_of_series(series: Vec<Value>, evaluation_time: &str, name: &str, expected: &[Value]) {
    let samples: Vec<_> = expected.iter().map(|labels| json!({ "labels": labels, "value": 1 })).collect();
    let query = format!("count without (alertstate, severity) (ALERTS{{alertname=\"{name}\", alertstate=\"firing\"}})");
    let test = json!({
        "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": series,
            "promql_expr_test": [{ "expr": query, "eval_time": evaluation_time, "exp_samples": samples }],
        }],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, test.to_string()).unwrap();
    let mut command = Command::new("promtool");
    command.args(["test", "rules"]).arg(file.path());
    assert_contains(&expect_output(command, 0), "SUCCESS");
}

#[test]
fn one_cut_link_among_three_sites_fires_the_alert_and_is_named() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.add_site("land");
    deployment.job.failure_timeout = Duration::from_secs(60);
    let closed_address = deployment.reserve_port();
    let start_relay = |relay: usize| {
        let mut job = deployment.job.clone();
        if relay < 2 {
            job.relays[1 - relay].wan_address = closed_address.into();
        }
        deployment.start_relay_with(&job, relay, &METRICS_OPTIONS)
    };
    let relays = [0, 1, 2].map(start_relay);
    wait_until(|| deployment.get_status(2).uptime > Duration::from_secs(4));

    let expected = [("ocean", "atmosphere"), ("atmosphere", "ocean")].map(|(local_site, site)| {
        json!(format!("{{alertname=\"FarlinkLinkStalled\", local_site=\"{local_site}\", site=\"{site}\"}}"))
    });
    assert_alerts(&relays, "FarlinkLinkStalled", &expected);
    let report = deployment.run_command(&["status"], 1);
    assert_contains(&report, "STALLED: the link from ocean to atmosphere has made no progress");
    assert_eq!(report.matches("has made no progress").count(), 2, "{report}");
    assert_contains(&deployment.run_command(&["status", "--site", "atmosphere"], 1), "link from atmosphere to ocean");
}

/// The deployment case `metrics_count_stalls_of_payload_and_between_nodes` shows that real stalls raise these gauges.
#[test]
fn stall_gauge_of_one_relay_fires_its_alert_after_a_twentieth_of_the_timeout() {
    let mut deployment = Deployment::new([1, 1], [2, 1]);
    deployment.job.failure_timeout = Duration::from_secs(6000);
    let relays = [0, 1, 2].map(|relay| deployment.start_relay_with(&deployment.job, relay, &METRICS_OPTIONS));
    for (metric, name, labels) in [
        ("farlink_link_payload_stall_seconds", "FarlinkLinkStalled", r#", local_site="ocean", site="atmosphere""#),
        ("farlink_local_stall_seconds", "FarlinkLocalStall", ""),
    ] {
        for (seconds, expected) in [(299, None), (301, Some(json!(format!("{{alertname=\"{name}\"{labels}}}"))))] {
            let mut scrapes = relays.each_ref().map(RelayProcess::fetch_metrics);
            let line = scrapes[0].lines().find(|line| line.starts_with(metric)).expect(metric);
            scrapes[0] = scrapes[0].replace(line, &format!("{} {seconds}", line.rsplit_once(' ').unwrap().0));
            assert_alerts_of_scrapes(scrapes, name, expected.as_slice());
        }
    }
}

#[test]
fn failed_start_fires_its_alert() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let relays = [0, 1].map(|relay| deployment.start_relay_with(&deployment.job, relay, &METRICS_OPTIONS));
    assert_alerts(&relays, "FarlinkStartFailed", &[]);
    deployment.report_early_exit(0, "exit status: 3");
    wait_until(|| relays.iter().all(|relay| relay.fetch_metric("farlink_start_failed") == 1.0));
    assert_alerts(&relays, "FarlinkStartFailed", &[json!("{alertname=\"FarlinkStartFailed\"}")]);
}

#[test]
fn start_alert_outlasts_the_restart_of_one_relay() {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let start_relay = |relay| deployment.start_relay_with(&deployment.job, relay, &METRICS_OPTIONS);
    let mut relays = [0, 1, 2].map(start_relay);
    let client = OperatorClient::new(&deployment.job, &deployment.secret, TEST_TIMEOUT);
    let request =
        OperatorRequest::ReportEarlyExit { rank: 0, status: "exit status: 3".into(), launch: Default::default() };
    for relay in [0, 1] {
        client.send_request(relay, Network::Lan, request.clone()).unwrap();
    }
    wait_until(|| relays.iter().all(|relay| relay.fetch_metric("farlink_start_failed") == 1.0));

    relays[0].stop_with_signal(Signal::KILL);
    relays[0] = start_relay(0);
    wait_until(|| deployment.get_status(0).peers[0].is_live && deployment.get_status(0).uptime.as_secs() >= 3);
    deployment.wait_for_report("FAILED: rank 0 of site ocean ended (exit status: 3) before it joined");
    assert_alerts(&relays, "FarlinkStartFailed", &[json!("{alertname=\"FarlinkStartFailed\"}")]);
}

#[test]
fn relay_that_has_lost_the_waiting_ranks_fires_no_start_alert() {
    let mut deployment = Deployment::new([1, 1], [2, 1]);
    let closed_address = deployment.reserve_port();
    let jobs = [0, 1].map(|relay| {
        let mut job = deployment.job.clone();
        job.relays[1 - relay].lan_address = closed_address.into();
        job
    });
    let relays = [0, 1, 2].map(|relay| deployment.start_relay_with(&jobs[relay.min(1)], relay, &METRICS_OPTIONS));
    let start_rank = |deployment: &mut Deployment, relay: usize| {
        deployment.job = jobs[relay].clone();
        let rank = Rank::start(deployment, 0);
        wait_until(|| relays[relay].fetch_metric("farlink_reachable_ranks") == 1.0);
        wait_until(|| deployment.get_status(relay).join_wait_time > Some(Duration::from_secs(1)));
        rank
    };
    drop(start_rank(&mut deployment, 0));
    let _rank = start_rank(&mut deployment, 1);
    wait_until(|| relays[0].fetch_metric("farlink_start_failed") == 1.0);
    assert_alerts(&relays, "FarlinkStartFailed", &[]);
}

/// Relay 1 has another secret, so it knows no run.
#[test]
fn alert_on_silent_ranks_fires_beside_a_relay_without_a_run() {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let [first, last] = [0, 2].map(|relay| deployment.start_relay_with(&deployment.job, relay, &METRICS_OPTIONS));
    let mut ranks = join_ranks(&deployment);
    let job = Job { secret_file: deployment.directory.path().join("other.secret"), ..deployment.job.clone() };
    Secret::generate().save(&job.secret_file).unwrap();
    let relays = [first, last, deployment.start_relay_with(&job, 1, &METRICS_OPTIONS)];
    drop(ranks.pop());
    wait_until(|| relays[..2].iter().all(|relay| relay.fetch_metric("farlink_silent_ranks") > 0.0));
    let expected = [json!("{alertname=\"FarlinkRanksSilent\"}")];
    assert_alerts(&relays, "FarlinkRanksSilent", &expected);

    // The same if that relay has been cut off since an earlier run.
    let mut scrapes = relays.each_ref().map(RelayProcess::fetch_metrics);
    assert_contains(&scrapes[2], "farlink_run_known 0");
    scrapes[2] = scrapes[2].replace("farlink_run_known 0", "farlink_run_known 1");
    assert_alerts_of_scrapes(scrapes, "FarlinkRanksSilent", &expected);
}

#[test]
fn ranks_without_a_common_route_fire_a_critical_alert() {
    for (run_name, label) in [(None, ""), (Some("member"), r#"run="member""#)] {
        let (_deployment, relays, _ranks) = crate::operator::start_job_without_common_route(run_name);
        let metric = format!("farlink_unrouted_ranks{{{label}}}").replace("{}", "");
        wait_until(|| relays.iter().all(|relay| relay.fetch_metrics().contains(&format!("{metric} 2.0"))));
        for (name, label) in [("FarlinkRanksUnrouted", label), ("FarlinkPathFaulty", "")] {
            assert_alerts(&relays, name, &[json!(format!("{{alertname=\"{name}\",{label}}}"))]);
        }
    }
}

#[test]
fn healthy_job_fires_no_alert_on_its_routes() {
    let deployment = Deployment::new([2, 2], [2, 2]);
    let relays = [0, 1, 2, 3].map(|relay| deployment.start_relay_with(&deployment.job, relay, &METRICS_OPTIONS));
    let _ranks = join_ranks(&deployment);
    deployment.wait_for_report("HEALTHY: running");
    wait_until(|| relays.iter().all(|relay| relay.fetch_metric("farlink_route_table_complete") == 1.0));
    for name in ["FarlinkRanksUnrouted", "FarlinkPathFaulty", "FarlinkRanksSilent"] {
        assert_alerts(&relays, name, &[]);
    }
}

/// Each series has its value before the faults, and then for six minutes its value after them.
#[test]
fn faults_of_relays_fire_their_alerts_with_and_without_a_run_name() {
    for run_name in [None, Some("member".parse().unwrap())] {
        let mut deployment = Deployment::new([1, 1], [2, 1]);
        let paths = ["hot", "missing"].map(|name| deployment.directory.path().join(name));
        for path in &paths {
            fs::write(path, "50").unwrap();
            let (name, source) = (path.file_name().unwrap().display().to_string(), SensorSource::File(path.clone()));
            let sensor = Sensor::new(name, source, Thresholds { clear: 75.0, warning: 85.0, critical: 95.0 });
            deployment.job.sensors.push(Sensor { relays: vec!["ocean-1".into()], ..sensor });
        }
        let options = ["--metrics", "0", "--corrupt-on-sigusr1"];
        let mut relays = [0, 1, 2].map(|relay| deployment.start_relay_with(&deployment.job, relay, &options));
        deployment.job.run_name = run_name;
        let ranks = join_ranks(&deployment);
        // Prometheus adds `up` to each scrape.
        let scrape_relay = |relay: &RelayProcess| relay.fetch_metrics() + "up 1";
        let first_scrapes = relays.each_ref().map(scrape_relay);

        relays[1].stop_with_signal(Signal::KILL);
        fs::write(&paths[0], "99").unwrap();
        fs::remove_file(&paths[1]).unwrap();
        let job = Job { secret_file: deployment.directory.path().join("other.secret"), ..deployment.job.clone() };
        Secret::generate().save(&job.secret_file).unwrap();
        expect_output(deployment.create_command(&[], &job, &["status", "--site", "ocean"]), 1);
        kill_process(relays[2].get_pid(), Signal::USR1).unwrap();
        wait_until(|| {
            ranks[0].transfer_message(&ranks[1]);
            relays[2].fetch_metric("farlink_corrupt_frames_total") > 0.0
        });
        let mut last_scrapes = <[String; 3]>::default();
        wait_until(|| {
            last_scrapes = [scrape_relay(&relays[0]), "up 0".to_owned(), scrape_relay(&relays[2])];
            let expected_lines = [
                (0, r#"farlink_sensor_alarm{sensor="hot"} 2"#),
                (0, r#"farlink_sensor_up{sensor="hot"} 1"#),
                (0, r#"farlink_sensor_up{sensor="missing"} 0"#),
                (0, r#"farlink_peer_up{peer="atmosphere-1"} 1"#),
                (2, r#"farlink_peer_up{peer="ocean-1"} 1"#),
                (2, r#"farlink_peer_up{peer="ocean-2"} 0"#),
            ];
            expected_lines.iter().all(|(index, line)| last_scrapes[*index].contains(line))
        });
        let create_series = |index: usize, last_scrape: &str| {
            let first_values = BTreeMap::from_iter(list_samples(index, &first_scrapes[index]));
            Vec::from_iter(list_samples(index, last_scrape).into_iter().map(|(selector, value)| {
                let values = format!("{} {value}x6", first_values.get(&selector).map_or("_", String::as_str));
                json!({ "series": selector, "values": values })
            }))
        };
        for (name, index, labels) in [
            ("FarlinkRelayDown", 1, ""),
            ("FarlinkPeerSilent", 2, r#",peer="ocean-2""#),
            ("FarlinkSensorAlarm", 0, r#",sensor="hot""#),
            ("FarlinkSensorUnreadable", 0, r#",sensor="missing""#),
            ("FarlinkCorruptFrames", 2, ""),
            ("FarlinkAuthenticationFailures", 0, ""),
        ] {
            // The peers of a relay that damages its output count corrupt frames too.
            let indexes = if name == "FarlinkCorruptFrames" { 2..3 } else { 0..3 };
            let series = Vec::from_iter(indexes.flat_map(|index| create_series(index, &last_scrapes[index])));
            let expected = json!(format!(r#"{{alertname="{name}",job="farlink",instance="{index}"{labels}}}"#));
            assert_alerts_of_series(series, "7m", name, &[expected]);
        }
    }
}

#[test]
fn failure_of_a_run_without_a_name_fires_its_alert() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let relays = [0, 1].map(|relay| deployment.start_relay_with(&deployment.job, relay, &METRICS_OPTIONS));
    let ranks = join_ranks(&deployment);
    assert_alerts(&relays, "FarlinkRunFailed", &[]);
    ranks[0].abort_job(7);
    wait_until(|| relays.iter().all(|relay| relay.fetch_metric("farlink_verdicts") == 1.0));
    assert_alerts(&relays, "FarlinkRunFailed", &[json!(r#"{alertname="FarlinkRunFailed"}"#)]);
}
