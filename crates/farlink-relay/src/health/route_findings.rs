//! The findings that follow from the route table.

use std::time::Duration;

use farlink_proto::{PathState, PeerStatus, RankSet, RouteRow, RunLog, RunStatus, Stall, StallSubject};

use super::routes::Separation;
use super::{
    Condition, Evaluator, RankHealth, STALL_THRESHOLD, Subject, describe_link_stall, format_seconds, is_udp_blocked,
};

pub(super) const PAYLOAD_LOSS: &str = "small packets pass but large packets are lost";
const SMALL_SEGMENTS: &str = "large packets are lost, so the connections use small segments";
const LAN_ADVICE: &str = "give the site's nodes, switches and gateways one MTU";
const WAN_ADVICE: &str = "lower the MTU of the gateways to that of the path";
pub(super) const LOSS_ADVICE: &str = "lower the MTU of the gateways to that of the path, or exempt their ports from a \
                                      firewall that validates TLS records";
/// `status` reports a corrupt frame for this long.
const CORRUPTION_REPORT_DURATION: Duration = Duration::from_mins(1);

impl Evaluator<'_> {
    /// Returns whether the table shows a path from the site `source` to the site `destination` that passes only heartbeats.
    pub(super) fn has_lost_path(&self, source: usize, destination: usize) -> bool {
        let mut paths = self.table.iter_site_rows(source).flat_map(|row| &row.peers);
        paths.any(|(peer, state)| *state == PathState::Lost && self.job.relays[*peer].site == destination)
    }

    /// Adds the findings, and returns the ranks that lack a route to some other rank.
    pub(super) fn evaluate_routes(&mut self, health: &RankHealth) -> RankSet {
        if self.table.iter_rows().next().is_none() {
            return RankSet::default();
        }
        for relay in self.table.missing_relays.clone() {
            let message = format!("relay {} has reported no test of its routes", self.job.relays[relay].name);
            self.add_finding(Condition::Degraded, Subject::Path, message);
        }
        let members = self.find_members();
        let mut ranks = self.table.collect_tested_ranks().intersect_with(&health.connected);
        ranks.insert_all(&members);
        // These ranks exit at any time.
        self.find_run().filter(|run| !run.heard.is_empty()).inspect(|run| ranks.remove_all(&run.run_log.settled));
        let unrouted_ranks = self.evaluate_separations(&ranks);
        for row in Vec::from_iter(self.table.iter_rows()) {
            self.evaluate_wan_paths(row);
            self.evaluate_lan_paths(row);
            self.evaluate_corruption(row);
        }
        (0..self.job.sites.len()).for_each(|site| self.evaluate_redundancy(site, &members));
        self.evaluate_local_stalls(health);
        unrouted_ranks
    }

    /// Returns the heard and the tested ranks of a run which began before every test, and has neither failed nor begun
    /// to end.
    fn find_members(&self) -> RankSet {
        let oldest_age = self.table.iter_rows().map(|row| row.age).max().unwrap_or_default();
        let is_steady = |run: &&RunStatus| {
            run.age > oldest_age.saturating_add(STALL_THRESHOLD)
                && !run.heard.is_empty()
                && run.run_log == RunLog::default()
        };
        let Some(run) = self.find_run().filter(is_steady) else { return RankSet::default() };
        let mut members = self.table.collect_tested_ranks();
        let views = self.statuses.iter().flat_map(|status| &status.runs).filter(|view| view.run_id == run.run_id);
        views.for_each(|view| members.insert_all(&view.heard));
        members
    }

    fn evaluate_separations(&mut self, ranks: &RankSet) -> RankSet {
        let (job, mut unrouted_ranks, mut ranks) = (self.job, ranks.clone(), ranks.clone());
        self.table.iter_rows().for_each(|row| unrouted_ranks.remove_all(&row.passed_ranks));
        ranks.remove_all(&unrouted_ranks);
        // A site without rows is behind a stalled link, which has its own finding. Nothing is known of its routes.
        let (sites, hidden_sites): (Vec<_>, _) =
            (0..job.sites.len()).partition(|site| self.table.iter_site_rows(*site).next().is_some());
        hidden_sites.iter().for_each(|site| unrouted_ranks.remove_all(&job.sites[*site].ranks.clone().into()));
        if !unrouted_ranks.is_empty() {
            let message = format!("no payload passes between any relay and {}", unrouted_ranks.describe_by_site(job));
            self.add_finding(Condition::Stalled, Subject::Path, message);
        }
        let site_pairs = sites.iter().flat_map(|source| (0..job.sites.len()).map(|other| (*source, other)));
        for (source, destination) in site_pairs.filter(|(source, destination)| source != destination) {
            let separations = self.table.find_separations(&ranks, [source, destination], RouteRow::has_path);
            if sites.contains(&destination) {
                separations.iter().for_each(|separation| unrouted_ranks.insert_all(&separation.sources));
            }
            if self.stalled_links.contains(&(source, destination)) {
                continue;
            }
            if self.table.is_link_blocked(source, destination) {
                let mut message = describe_link_stall(job, source, destination);
                if self.has_lost_path(source, destination) {
                    message += &format!("; {PAYLOAD_LOSS} ({LOSS_ADVICE})");
                }
                self.add_finding(Condition::Stalled, Subject::Link, message);
                continue;
            }
            for Separation { sources, destinations, has_link } in separations {
                let [sources, destinations] = [sources, destinations].map(|ranks| ranks.describe_by_site(job));
                let site = &job.sites[destination].name;
                let message = match has_link {
                    true => format!("the relays of {sources} have no link to those of {destinations}"),
                    false => format!("some ranks reach only relays without a link to site {site}: {sources}"),
                };
                self.add_finding(Condition::Stalled, Subject::Link, message);
            }
        }
        unrouted_ranks
    }

    /// Returns what the statuses of the two `relays` say about each other.
    fn list_views(&self, relays: [usize; 2]) -> Vec<&PeerStatus> {
        let statuses = self.statuses.iter().filter(|status| relays.contains(&status.relay));
        statuses.flat_map(|status| &status.peers).filter(|view| relays.contains(&view.relay)).collect()
    }

    fn evaluate_wan_paths(&mut self, row: &RouteRow) {
        let job = self.job;
        for &(peer, state) in &row.peers {
            match state {
                // Blocked UDP has its own finding.
                PathState::Lost if !self.list_views([row.relay, peer]).iter().any(|view| is_udp_blocked(job, view)) => {
                    let [source, destination] = [row.relay, peer].map(|relay| &job.relays[relay].name);
                    let message = format!("from relay {source} to relay {destination}, {PAYLOAD_LOSS} ({LOSS_ADVICE})");
                    self.add_finding(Condition::Degraded, Subject::Path, message);
                }
                PathState::SmallSegments => self.report_small_segments([row.relay, peer], WAN_ADVICE),
                PathState::Lost | PathState::Passed => {}
            }
        }
        // The status of either relay describes a silent peer better, with the cause.
        let has_silent_view = |peer| self.list_views([row.relay, peer]).iter().any(|view| !view.is_live);
        let is_untested = |peer: &usize| {
            job.relays[*peer].site != job.relays[row.relay].site
                && row.get_path_state(*peer).is_none()
                && !has_silent_view(*peer)
        };
        for peer in Vec::from_iter((0..job.relays.len()).filter(is_untested)) {
            let [source, destination] = [row.relay, peer].map(|relay| &job.relays[relay].name);
            let message =
                format!("relay {source} had no connection to relay {destination} during the test of its routes");
            self.add_finding(Condition::Degraded, Subject::Relay, message);
        }
    }

    fn evaluate_corruption(&mut self, row: &RouteRow) {
        if row.corruption_age.is_some_and(|age| age.saturating_add(row.age) < CORRUPTION_REPORT_DURATION) {
            let message = format!(
                "ranks got corrupt frames from relay {} within the last minute (test the memory of its gateway, and of \
                 the other sites' gateways)",
                self.job.relays[row.relay].name
            );
            self.add_finding(Condition::Degraded, Subject::Path, message);
        }
    }

    fn report_small_segments(&mut self, mut relays: [usize; 2], advice: &str) {
        relays.sort_unstable();
        let [first, second] = relays.map(|relay| &self.job.relays[relay].name);
        let message = format!("between relay {first} and relay {second}, {SMALL_SEGMENTS} ({advice})");
        self.add_finding(Condition::Degraded, Subject::Path, message);
    }

    fn evaluate_lan_paths(&mut self, row: &RouteRow) {
        let (job, name) = (self.job, &self.job.relays[row.relay].name);
        for (ranks, fault) in [(&row.lost_ranks, PAYLOAD_LOSS), (&row.small_segment_ranks, SMALL_SEGMENTS)] {
            if !ranks.is_empty() {
                let message =
                    format!("between {} and relay {name}, {fault} ({LAN_ADVICE})", ranks.describe_by_site(job));
                self.add_finding(Condition::Degraded, Subject::Path, message);
            }
        }
        row.small_segment_siblings
            .iter()
            .for_each(|sibling| self.report_small_segments([row.relay, *sibling], LAN_ADVICE));
        if let Some((rank, peers)) = &row.small_segment_pairs {
            let [rank, peers] = [&RankSet::from(*rank), peers].map(|ranks| ranks.describe_by_site(job));
            let message = format!("between {rank} and {peers}, {SMALL_SEGMENTS} ({LAN_ADVICE})");
            self.add_finding(Condition::Degraded, Subject::Path, message);
        }
    }

    /// Reports the `members` at `site` that lack a connection to one of their relays.
    fn evaluate_redundancy(&mut self, site: usize, members: &RankSet) {
        let (job, rows) = (self.job, Vec::from_iter(self.table.iter_site_rows(site)));
        let members = members.intersect_with(&job.sites[site].ranks.clone().into());
        let (mut with_one_relay, mut with_two_relays) = (RankSet::default(), RankSet::default());
        for row in &rows {
            let (mut connected, mut unconnected) = (row.passed_ranks.clone(), members.clone());
            connected.insert_all(&row.lost_ranks);
            unconnected.remove_all(&connected);
            with_two_relays.insert_all(&with_one_relay.intersect_with(&connected));
            with_one_relay.insert_all(&connected);
            if !job.has_relay_subsets(site) && !unconnected.is_empty() {
                let (name, address) = (&job.relays[row.relay].name, &job.relays[row.relay].lan_address);
                let message = match connected.is_empty() {
                    true => format!("no rank reaches relay {name} at {address}; check its gateway's LAN"),
                    false => {
                        format!("relay {name} at {address} is unreachable from {}", unconnected.describe_by_site(job))
                    }
                };
                self.add_finding(Condition::Degraded, Subject::Path, message);
            }
        }
        // A rank with a subset replaces a relay that it does not reach, as long as the site has another.
        with_one_relay.remove_all(&with_two_relays);
        let ranks = with_one_relay.intersect_with(&members);
        if job.has_relay_subsets(site) && rows.len() > 1 && !ranks.is_empty() {
            let message = format!("only one relay is reachable from {}", ranks.describe_by_site(job));
            self.add_finding(Condition::Degraded, Subject::Path, message);
        }
    }

    /// Each rank of a node has the same stall, so only the longest is shown. Silent ranks have their own finding.
    fn evaluate_local_stalls(&mut self, health: &RankHealth) {
        let rows = self.table.iter_rows().filter(|row| !matches!(self.answers[row.relay], Some(Ok(_))));
        let stalls =
            self.statuses.iter().flat_map(|status| &status.stalls).chain(rows.flat_map(|row| &row.local_stall));
        let is_relevant = matches!(health.phase, "running" | "finalizing") && health.silent.is_empty();
        if let Some(&Stall { subject: StallSubject::Pair { source, destination }, duration, .. }) =
            stalls.max_by_key(|stall| stall.duration).filter(|_| is_relevant)
        {
            let [source, destination] =
                [source, destination].map(|rank| RankSet::from(rank).describe_by_site(self.job));
            let (time, advice) = (format_seconds(duration.as_secs()), "check the network between their nodes");
            let message = format!("messages between {source} and {destination} have waited for {time}; {advice}");
            self.add_finding(Condition::Stalled, Subject::Pair, message);
        }
    }
}
