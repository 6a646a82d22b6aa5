//! The rules of `deploy/alerts.yml`, evaluated by Prometheus's `promtool` on the metrics of real relays.

use std::fs;
use std::process::Command;
use std::time::Duration;

use farlink_config::{Job, Secret};
use farlink_net::OperatorClient;
use farlink_proto::{Network, OperatorRequest};
use rustix::process::Signal;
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
    let mut series = Vec::new();
    for (index, scrape) in scrapes.into_iter().enumerate() {
        for line in scrape.lines().filter(|line| line.starts_with("farlink_")) {
            let (selector, value) = line.rsplit_once(' ').unwrap();
            let (metric, labels) = selector.split_once('{').unwrap_or((selector, "}"));
            let selector = format!("{metric}{{job=\"farlink\",instance=\"{index}\",{labels}");
            series.push(json!({ "series": selector, "values": format!("{value} {value}") }));
        }
    }
    let samples: Vec<_> = expected.iter().map(|labels| json!({ "labels": labels, "value": 1 })).collect();
    let query = format!("count without (alertstate, severity) (ALERTS{{alertname=\"{name}\", alertstate=\"firing\"}})");
    let test = json!({
        "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml")],
        "tests": [{
            "interval": "1m",
            "input_series": series,
            "promql_expr_test": [{ "expr": query, "eval_time": "1m", "exp_samples": samples }],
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
    let (_deployment, relays, _ranks) = crate::operator::start_job_without_common_route();
    wait_until(|| relays.iter().all(|relay| relay.fetch_metric("farlink_unrouted_ranks") == 2.0));
    for name in ["FarlinkRanksUnrouted", "FarlinkPathFaulty"] {
        assert_alerts(&relays, name, &[json!(format!("{{alertname=\"{name}\"}}"))]);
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
