//! A rank and its job, which never change.

use std::sync::Arc;

use farlink_config::{Job, Site};

use super::membership::failure_detector::FailureDetector;
use crate::wire::routed::RunKey;
use crate::{RankSet, Time};

#[derive(Clone)]
pub(crate) struct Identity {
    pub job: Arc<Job>,
    pub run_key: RunKey,
    pub rank: u32,
    pub site: usize,
}

impl Identity {
    pub fn new(job: Arc<Job>, rank: u32) -> Self {
        assert!(rank < job.get_world_size(), "rank {rank} is outside the job");
        Self { run_key: RunKey::new(job.get_named_run().as_ref()), site: job.find_site_of_rank(rank), job, rank }
    }

    pub fn get_own_site(&self) -> &Site {
        &self.job.sites[self.site]
    }

    pub fn get_own_ranks(&self) -> RankSet {
        self.get_own_site().ranks.clone().into()
    }

    pub fn get_world(&self) -> RankSet {
        (0..self.job.get_world_size()).into()
    }

    /// Returns whether this is the site's first rank, which gathers its table during the join.
    pub fn is_leader(&self) -> bool {
        self.rank == self.get_own_site().ranks.start
    }

    /// Returns the ranks to which this rank sends until it commits.
    pub fn list_join_recipients(&self) -> RankSet {
        crate::wire::routed::list_join_recipients(&self.job, self.rank)
    }

    /// Returns the names of this rank's site and of `site`.
    pub fn list_link_sites(&self, site: usize) -> [String; 2] {
        [self.site, site].map(|site| self.job.sites[site].name.clone())
    }

    pub fn create_detector(&self, now: Time) -> FailureDetector {
        let site_ranks = self.job.sites.iter().map(|site| site.ranks.clone()).collect();
        FailureDetector::new(now, self.job.failure_timeout, site_ranks, self.site)
    }

    /// Returns a rank of a job with two sites of two ranks and two relays.
    #[cfg(test)]
    pub fn for_test(rank: u32) -> Self {
        let mut job = Job::new("test", "unused");
        for site in ["ocean", "atmosphere"] {
            job.add_site(site, 2);
            for index in 0..2 {
                let [lan_address, wan_address] = ["192.0.2.1:1", "192.0.2.1:2"].map(|text| text.parse().unwrap());
                job.add_relay(format!("{site}-{index}"), lan_address, wan_address);
            }
        }
        Self::new(Arc::new(job), rank)
    }
}
