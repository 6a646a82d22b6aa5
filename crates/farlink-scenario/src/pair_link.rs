//! Links that differ between pairs of sites, and the exchange time of each pair.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::BitRate;
use serde::{Deserialize, Serialize};

use crate::history::{EventKind, History, Outcome};
use crate::parse::KeyError;
use crate::report::ExchangeRecord;
use crate::scenario::{Link, Scenario};
use crate::workload::FIRST_BULK_TAG;

/// The link between two sites. An absent value is that of [`Scenario::link`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PairLink {
    /// The names of the two sites, in either order.
    pub sites: [String; 2],
    /// The rate, packet headers included.
    pub rate: Option<BitRate>,
    /// The propagation delay of both directions together.
    #[serde(default, with = "humantime_serde")]
    pub round_trip: Option<Duration>,
    /// The probability that a packet is lost.
    pub loss: Option<f64>,
}

/// The bulk traffic from one site to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairExchanges {
    /// The names of the sending and the receiving site.
    pub sites: [String; 2],
    /// The floor of their link.
    pub floor: Duration,
    /// For each exchange, the time until the last bulk message of this direction was received.
    pub durations: Vec<Duration>,
}

impl PairLink {
    fn connects_sites(&self, first: &str, second: &str) -> bool {
        self.sites == [first, second] || self.sites == [second, first]
    }

    pub(crate) fn apply_to(&self, link: &Link) -> Link {
        Link {
            rate: self.rate.unwrap_or(link.rate),
            round_trip: self.round_trip.unwrap_or(link.round_trip),
            loss: self.loss.unwrap_or(link.loss),
            ..link.clone()
        }
    }

    /// `index` is that of this entry in `scenario.pair_links`.
    pub(crate) fn validate_sites(&self, scenario: &Scenario, index: usize) -> Result<(), KeyError> {
        let [first, second] = &self.sites;
        let is_known = |name: &String| scenario.sites.iter().any(|site| site.name == *name);
        if first == second || !self.sites.iter().all(is_known) {
            Err(KeyError::new("sites", format!("is {:?}; expected the names of two different sites", self.sites)))
        } else if scenario.pair_links[..index].iter().any(|earlier| earlier.connects_sites(first, second)) {
            Err(KeyError::new("sites", format!("is {:?}, the sites of an earlier pair_link", self.sites)))
        } else {
            Ok(())
        }
    }
}

impl Scenario {
    /// Returns the link between the sites with these indexes.
    pub fn find_link(&self, first: usize, second: usize) -> Link {
        let [first, second] = [first, second].map(|site| &self.sites[site].name);
        let pair = self.pair_links.iter().find(|pair| pair.connects_sites(first, second));
        pair.map_or_else(|| self.link.clone(), |pair| pair.apply_to(&self.link))
    }

    /// Iterates over the link of each pair of sites.
    pub fn list_links(&self) -> impl Iterator<Item = Link> + '_ {
        (0..self.sites.len()).flat_map(move |first| (0..first).map(move |second| self.find_link(first, second)))
    }
}

pub(crate) fn measure_pair_exchanges(
    scenario: &Scenario,
    history: &History,
    exchanges: &[ExchangeRecord],
) -> Vec<PairExchanges> {
    let rank_sites = scenario.list_rank_sites();
    let mut durations = BTreeMap::new();
    for (events, site) in history.ranks.iter().zip(&rank_sites).filter(|_| scenario.sites.len() > 2) {
        for event in events {
            if let EventKind::Complete(Outcome::Received { source, tag: FIRST_BULK_TAG.., .. }) = event.kind
                && let Some(source_site) = rank_sites.get(source as usize)
                && let Some(index) = exchanges.partition_point(|exchange| exchange.start < event.time).checked_sub(1)
            {
                let times = durations.entry([*source_site, *site]).or_insert(vec![Duration::ZERO; exchanges.len()]);
                times[index] = times[index].max(event.time - exchanges[index].start);
            }
        }
    }
    let describe_pair = |(sites, durations): ([usize; 2], _)| PairExchanges {
        sites: sites.map(|site| scenario.sites[site].name.clone()),
        floor: scenario.find_link(sites[0], sites[1]).compute_floor(scenario.workload.bytes.as_u64()),
        durations,
    };
    durations.into_iter().map(describe_pair).collect()
}
