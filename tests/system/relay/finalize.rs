//! A relay that misses the end of a run.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use crate::fixture::{Deployment, FARLINK, wait_until};
use crate::site_process::{is_running, list_children};

const MODEL_SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/system/deployment/model.c");
/// Postpones the exit that `farlink exec` sees until the file `exit` exists.
const RANK_SCRIPT: &str = "./model stop && touch $0.finalized && until [ -e exit ]; do sleep 0.05; done";
/// After this silence, the ranks and the other relays have closed their connections to a relay.
const DISCONNECT_DELAY: Duration = Duration::from_secs(4);

/// Calls `end_ranks` with the directory and each `farlink exec`, after a finalize that the only remaining relay has missed.
fn expect_no_failure_after_finalize(end_ranks: fn(&Path, [Child; 2])) {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let (directory, mut relays) = (deployment.directory.path(), deployment.start_relays());
    let status = Command::new("mpicc.mpich").args([MODEL_SOURCE, "-o", "model"]).current_dir(directory).status();
    assert!(status.unwrap().success());
    let config = directory.join("job.toml");
    fs::write(&config, deployment.job.to_toml()).unwrap();
    let ranks = ["ocean", "atmosphere"].map(|site| {
        let mut command = Command::new(FARLINK);
        command.args(["exec", "--site", site, "-n", "1", "--config"]).arg(&config);
        command
            .args(["--", "sh", "-c", RANK_SCRIPT, site])
            .current_dir(directory)
            .stdout(Stdio::null())
            .spawn()
            .unwrap()
    });
    wait_until(|| deployment.get_status(1).runs.first().is_some_and(|run| run.heard.contains_all(&(0..2).into())));

    let paused_relay = relays.remove(1);
    kill_process(paused_relay.get_pid(), Signal::STOP).unwrap();
    std::thread::sleep(DISCONNECT_DELAY);
    fs::write(directory.join("stop"), "").unwrap();
    wait_until(|| ["ocean.finalized", "atmosphere.finalized"].iter().all(|name| directory.join(name).exists()));
    drop(relays);
    kill_process(paused_relay.get_pid(), Signal::CONT).unwrap();
    deployment.get_status(1);
    end_ranks(directory, ranks);
    assert_eq!(deployment.get_status(1).runs[0].run_log.failures, []);
}

#[test]
fn exit_after_finalize_is_no_failure_for_a_relay_that_has_missed_the_finalize() {
    expect_no_failure_after_finalize(|directory, ranks| {
        fs::write(directory.join("exit"), "").unwrap();
        assert!(ranks.into_iter().all(|mut rank| rank.wait().unwrap().success()));
    });
}

#[test]
fn kill_after_finalize_is_no_failure_for_a_relay_that_has_missed_the_finalize() {
    expect_no_failure_after_finalize(|_, ranks| {
        for mut rank in ranks {
            let children = list_children(&rank);
            rank.kill().unwrap();
            rank.wait().unwrap();
            wait_until(|| !children.iter().copied().any(is_running));
        }
    });
}
