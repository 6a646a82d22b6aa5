//! The summary of a run in `farlink status` and in the log of a relay.

use farlink_config::Attachment;
use serde_json::Value;

use crate::fixture::{Deployment, assert_contains, wait_until};
use crate::ranks::{finalize_ranks, join_ranks};

#[test]
fn summary_has_the_bytes_of_all_ranks_with_relay_subsets() {
    for attachment in [Attachment::Direct, Attachment::Subset] {
        let mut deployment = Deployment::new([8, 1], [4, 1]);
        deployment.job.attachment = Some(attachment);
        let relays = deployment.start_relays();
        let ranks = join_ranks(&deployment);
        ranks[..8].iter().for_each(|rank| rank.transfer_message(&ranks[8]));
        finalize_ranks(ranks);
        deployment.wait_for_report("Ranks: finished");
        let report: Value = serde_json::from_str(&deployment.run_command(&["status", "--json"], 0)).unwrap();
        assert_eq!(report["totals"][0]["sent_bytes"], 8_000_000, "{report}");
        wait_until(|| relays[0].read_log().contains("the run ended"));
        assert_contains(&relays[0].read_log(), "sent_bytes=8000000 ");
    }
}
