//! A `[[fault]]` table, and its resolution to [`Fault`] values.

use std::time::Duration;

use farlink_config::BitRate;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::fault::{Fault, LanEffect, LinkEffect, LinkScope, SMALL_SEGMENT_PACKET_BYTES, SensorKind, Target};
use crate::parse::{KeyError, check_probability};
use crate::scenario::Scenario;

/// The limit of `repeat`.
const MAX_REPEAT_COUNT: u32 = 10_000;

/// The `action` of a `[[fault]]` table. [`Fault`] and [`LinkEffect`] describe each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum Action {
    #[default]
    Kill,
    /// A kill whose `duration` defaults to zero.
    Restart,
    Pause,
    /// A pause of a machine, whose monotonic clock stops too.
    Suspend,
    CutLan,
    CarrierLoss,
    LanMtu,
    Cut,
    Slow,
    Delay,
    Jitter,
    Loss,
    CompetingTraffic,
    DropLargePackets,
    ForgetConnections,
    DropUdp,
    RemoveWindowScaling,
    PoliceFlows,
    Corrupt,
    Sensor,
    Drain,
    Terminate,
}

/// One `[[fault]]` table: an action, its target, its parameters and its times.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultEntry {
    /// What happens.
    pub action: Action,

    /// A relay's name, `"any"` for a seeded choice, a site's name for all of its relays, or `"all"`.
    pub relay: Option<String>,
    /// The machine of a relay, named as in `relay`.
    pub gateway: Option<String>,
    /// A world rank.
    pub rank: Option<u32>,
    /// A node index.
    pub node: Option<usize>,
    /// Limits a link fault to the traffic between two sites.
    pub sites: Option<[String; 2]>,
    /// With `to`, limits a link fault to one direction.
    pub from: Option<String>,
    /// See `from`.
    pub to: Option<String>,

    /// The rate of `slow`, `competing_traffic` and `police_flows`.
    pub rate: Option<BitRate>,
    /// The one-way time that `delay` and `jitter` add.
    #[serde(default, with = "humantime_serde")]
    pub delay: Option<Duration>,
    /// The probability of `loss` for a packet, or of `corrupt` for a frame.
    pub probability: Option<f64>,
    /// The largest packet, in bytes, that `drop_large_packets` or `lan_mtu` passes.
    pub max_packet_size: Option<u32>,
    /// The sensor of `sensor`; the default is the temperature.
    pub sensor: Option<SensorKind>,
    /// The time that `sensor` takes to reach the alarm; the default is zero.
    #[serde(default, with = "humantime_serde")]
    pub rise_time: Option<Duration>,
    /// The gateway loses power this long after the alarm of `sensor`, and stays off until the fault ends.
    #[serde(default, with = "humantime_serde")]
    pub power_loss_after: Option<Duration>,

    /// The time from the reference point, which by default is the moment when every rank has joined.
    #[serde(default, with = "humantime_serde")]
    pub at: Option<Duration>,
    /// Makes the start of the processes the reference point, for faults during the join.
    pub from_launch: Option<bool>,
    /// Makes the start of this exchange, counted from 1, the reference point.
    pub exchange: Option<u32>,
    /// Moves the reference point to when this fraction of the bytes of `exchange` has been transferred.
    pub progress: Option<f64>,
    /// Adds a seeded random time of up to this much to `at`.
    #[serde(default, with = "humantime_serde")]
    pub random_delay: Option<Duration>,
    /// The fault ends after this time. Without `duration` or `until_exchange` it is permanent.
    #[serde(default, with = "humantime_serde")]
    pub duration: Option<Duration>,
    /// The fault ends when this exchange starts.
    pub until_exchange: Option<u32>,
    /// How many times the fault occurs.
    pub repeat: Option<u32>,
    /// The time between the beginnings of repetitions.
    #[serde(default, with = "humantime_serde")]
    pub period: Option<Duration>,
}

impl FaultEntry {
    /// Checks the keys that say when the fault begins and ends.
    pub(crate) fn validate_times(&self, scenario: &Scenario) -> Result<(), KeyError> {
        let exchange_count = if scenario.operations.is_some() { 0 } else { scenario.workload.exchanges };
        for (key, number) in [("exchange", self.exchange), ("until_exchange", self.until_exchange)] {
            if let Some(number) = number.filter(|number| !(1..=exchange_count).contains(number)) {
                let message = format!("is {number}, but the workload has {exchange_count} exchanges, counted from 1");
                return Err(KeyError::new(key, message));
            }
        }
        check_probability("progress", self.progress.unwrap_or(0.0))?;
        let repeat_count = self.repeat.unwrap_or(1);
        if !(1..=MAX_REPEAT_COUNT).contains(&repeat_count) {
            return Err(KeyError::new("repeat", format!("is {repeat_count}; expected 1 to {MAX_REPEAT_COUNT}")));
        }
        let has_end = self.duration.is_some() || self.until_exchange.is_some();
        let kills_ranks = self.action == Action::Kill && (self.rank.is_some() || self.node.is_some());
        let conflicts = [
            ("progress", self.progress.is_some() && self.exchange.is_none(), "requires `exchange`"),
            ("from_launch", self.from_launch == Some(true) && self.exchange.is_some(), "conflicts with `exchange`"),
            ("until_exchange", self.duration.is_some() && self.until_exchange.is_some(), "conflicts with `duration`"),
            (
                "until_exchange",
                self.until_exchange.is_some() && self.until_exchange <= self.exchange,
                "must be greater than `exchange`",
            ),
            ("repeat", repeat_count > 1 && self.period.is_none(), "requires `period`"),
            ("period", self.period.is_some() && self.repeat.is_none(), "requires `repeat`"),
            (
                "duration",
                self.action == Action::ForgetConnections && has_end,
                "does not apply: the fault is instantaneous",
            ),
            ("duration", kills_ranks && has_end, "does not apply: use the action `restart`"),
        ];
        match conflicts.into_iter().find(|(_, is_violated, _)| *is_violated) {
            Some((key, _, message)) => Err(KeyError::new(key, message)),
            None => Ok(()),
        }
    }

    /// Returns the faults of one repetition, each with its label. `random` chooses the targets named `"any"`.
    pub(crate) fn resolve_faults(
        &self,
        scenario: &Scenario,
        random: &mut impl Rng,
    ) -> Result<Vec<(Fault, String)>, KeyError> {
        // Each arm takes the keys that it uses, so the remaining keys do not apply to the action.
        let mut keys = Resolver { entry: self.clone(), scenario, random };
        let faults = match self.action {
            Action::Kill => label_all(keys.take_targets()?, "kill", Fault::Kill),
            Action::Restart => label_all(keys.take_targets()?, "restart", Fault::Kill),
            Action::Pause => label_all(keys.take_targets()?, "pause", Fault::Pause),
            Action::Suspend => {
                let machines = keys.take_machines()?;
                let clocks = label_all(machines.clone(), "stop the clock of", Fault::StopClock);
                [label_all(machines, "pause", Fault::Pause), clocks].concat()
            }
            Action::CutLan => keys.take_lan_faults("cut the LAN of", LanEffect::Cut)?,
            Action::CarrierLoss => keys.take_lan_faults("carrier loss on", LanEffect::CarrierLoss)?,
            Action::LanMtu => {
                let max_packet_size = require_key("max_packet_size", keys.entry.max_packet_size.take())?;
                if max_packet_size < SMALL_SEGMENT_PACKET_BYTES {
                    let message = format!("is {max_packet_size}; expected at least {SMALL_SEGMENT_PACKET_BYTES}");
                    return Err(KeyError::new("max_packet_size", message));
                }
                let prefix = format!("drop LAN packets above {max_packet_size} B to");
                label_all(keys.take_machines()?, &prefix, |target| Fault::LanMtu { target, max_packet_size })
            }
            Action::Drain => label_all(keys.take_relays()?, "drain", |relay| Fault::Drain { relay }),
            Action::Terminate => label_all(keys.take_relays()?, "terminate", |relay| Fault::Terminate { relay }),
            Action::Corrupt => {
                let probability = keys.take_probability()?;
                label_all(keys.take_relays()?, "corrupt frames in", |relay| Fault::Corrupt { relay, probability })
            }
            Action::Sensor => {
                let sensor = keys.entry.sensor.take().unwrap_or_default();
                let rise_time = keys.entry.rise_time.take().unwrap_or_default();
                keys.entry.power_loss_after = None;
                label_all(keys.take_relays()?, "sensor alarm on", |relay| Fault::Sensor { relay, sensor, rise_time })
            }
            Action::Cut => keys.take_link_faults("cut", LinkEffect::Cut)?,
            Action::ForgetConnections => {
                keys.take_link_faults("forget connections on", LinkEffect::ForgetConnections)?
            }
            Action::DropUdp if keys.entry.probability.is_some() => {
                let probability = keys.take_probability()?;
                let prefix = format!("{:.2}% loss of UDP on", probability * 100.0);
                keys.take_link_faults(&prefix, LinkEffect::UdpLoss(probability))?
            }
            Action::DropUdp => keys.take_link_faults("drop UDP on", LinkEffect::DropUdp)?,
            Action::RemoveWindowScaling => {
                keys.take_link_faults("remove window scaling on", LinkEffect::RemoveWindowScaling)?
            }
            Action::PoliceFlows => {
                let rate = require_key("rate", keys.entry.rate.take())?;
                keys.take_link_faults(&format!("{rate} limit for each flow on"), LinkEffect::PoliceFlows(rate))?
            }
            Action::Slow => {
                let rate = require_key("rate", keys.entry.rate.take())?;
                keys.take_link_faults(&format!("{rate} limit on"), LinkEffect::Slow(rate))?
            }
            Action::CompetingTraffic => {
                let rate = require_key("rate", keys.entry.rate.take())?;
                keys.take_link_faults(&format!("{rate} of competing traffic on"), LinkEffect::CompetingTraffic(rate))?
            }
            Action::Delay => {
                let delay = require_key("delay", keys.entry.delay.take())?;
                keys.take_link_faults(&format!("{delay:?} of delay on"), LinkEffect::Delay(delay))?
            }
            Action::Jitter => {
                let delay = require_key("delay", keys.entry.delay.take())?;
                keys.take_link_faults(&format!("{delay:?} of jitter on"), LinkEffect::Jitter(delay))?
            }
            Action::Loss => {
                let probability = keys.take_probability()?;
                keys.take_link_faults(&format!("{:.2}% loss on", probability * 100.0), LinkEffect::Loss(probability))?
            }
            Action::DropLargePackets => {
                let size = require_key("max_packet_size", keys.entry.max_packet_size.take())?;
                keys.take_link_faults(&format!("drop packets above {size} B on"), LinkEffect::DropLargePackets(size))?
            }
        };
        keys.reject_remaining_keys()?;
        Ok(faults)
    }
}

/// Resolves names, and removes each key that it has used from `entry`.
struct Resolver<'a, R> {
    entry: FaultEntry,
    scenario: &'a Scenario,
    random: &'a mut R,
}

impl<R: Rng> Resolver<'_, R> {
    fn take_targets(&mut self) -> Result<Vec<(Target, String)>, KeyError> {
        if self.entry.relay.is_some() {
            return Ok(label_all(self.take_relays()?, "relay", Target::Relay));
        }
        if let Some(name) = self.entry.gateway.take() {
            return Ok(label_all(self.find_relays("gateway", &name)?, "gateway", Target::Gateway));
        }
        if let Some(rank) = self.entry.rank.take() {
            let world_size = self.scenario.get_world_size();
            if rank >= world_size {
                return Err(KeyError::new("rank", format!("is {rank}; expected 0 to {}", world_size - 1)));
            }
            return Ok(vec![(Target::Rank(rank), format!("rank {rank}"))]);
        }
        let missing = || KeyError::new("action", "requires one of `relay`, `gateway`, `rank` and `node`");
        let node = self.entry.node.take().ok_or_else(missing)?;
        let nodes = self.scenario.list_node_ranks();
        let unknown = || KeyError::new("node", format!("is {node}; expected 0 to {}", nodes.len() - 1));
        Ok(vec![(Target::Node(nodes.get(node).ok_or_else(unknown)?.clone()), format!("node {node}"))])
    }

    fn take_machines(&mut self) -> Result<Vec<(Target, String)>, KeyError> {
        if self.entry.relay.is_some()
            || self.entry.rank.is_some()
            || self.entry.gateway.is_some() == self.entry.node.is_some()
        {
            return Err(KeyError::new("action", "requires one of `gateway` and `node`"));
        }
        self.take_targets()
    }

    fn take_lan_faults(&mut self, prefix: &str, effect: LanEffect) -> Result<Vec<(Fault, String)>, KeyError> {
        Ok(label_all(self.take_machines()?, prefix, |target| Fault::Lan { target, effect }))
    }

    fn take_relays(&mut self) -> Result<Vec<(usize, String)>, KeyError> {
        let name = require_key("relay", self.entry.relay.take())?;
        self.find_relays("relay", &name)
    }

    fn take_probability(&mut self) -> Result<f64, KeyError> {
        let probability = require_key("probability", self.entry.probability.take())?;
        check_probability("probability", probability).map(|()| probability)
    }

    fn take_link_faults(&mut self, prefix: &str, effect: LinkEffect) -> Result<Vec<(Fault, String)>, KeyError> {
        let scopes = if let Some(name) = self.entry.gateway.take() {
            label_all(self.find_relays("gateway", &name)?, "the link of", LinkScope::Gateway)
        } else if let Some([first, second]) = self.entry.sites.take() {
            let sites = self.find_site_pair(("sites", &first), ("sites", &second))?;
            vec![(LinkScope::Sites(sites.0, sites.1), format!("{first} <-> {second}"))]
        } else if self.entry.from.is_some() || self.entry.to.is_some() {
            let source = require_key("from", self.entry.from.take())?;
            let destination = require_key("to", self.entry.to.take())?;
            let (from, to) = self.find_site_pair(("from", &source), ("to", &destination))?;
            vec![(LinkScope::Direction { from, to }, format!("{source} -> {destination}"))]
        } else {
            vec![(LinkScope::All, "the link".to_owned())]
        };
        Ok(label_all(scopes, prefix, |scope| Fault::Link { scope, effect }))
    }

    fn find_site_pair(&self, first: (&str, &str), second: (&str, &str)) -> Result<(usize, usize), KeyError> {
        let find_site = |(key, name): (&str, &str)| {
            let index = self.scenario.sites.iter().position(|site| site.name == name);
            index.ok_or_else(|| KeyError::new(key, format!("names {name:?}, which is not a site")))
        };
        if first.1 == second.1 {
            return Err(KeyError::new(second.0, format!("names {:?} as both ends of the link", second.1)));
        }
        Ok((find_site(first)?, find_site(second)?))
    }

    fn find_relays(&mut self, key: &str, name: &str) -> Result<Vec<(usize, String)>, KeyError> {
        let names = self.scenario.list_relay_names();
        let sites = self.scenario.list_relay_sites();
        let chosen = (name == "any").then(|| self.random.random_range(0..names.len()));
        let is_named = |index: &usize| {
            name == "all"
                || chosen == Some(*index)
                || names[*index] == name
                || self.scenario.sites[sites[*index]].name == name
        };
        let relays: Vec<_> = (0..names.len()).filter(is_named).map(|index| (index, names[index].clone())).collect();
        if relays.is_empty() {
            let message = format!("is {name:?}; expected \"any\", \"all\", a site, or one of {}", names.join(", "));
            return Err(KeyError::new(key, message));
        }
        Ok(relays)
    }

    fn reject_remaining_keys(&self) -> Result<(), KeyError> {
        let entry = &self.entry;
        let keys = [
            ("relay", entry.relay.is_some()),
            ("gateway", entry.gateway.is_some()),
            ("rank", entry.rank.is_some()),
            ("node", entry.node.is_some()),
            ("sites", entry.sites.is_some()),
            ("from", entry.from.is_some()),
            ("to", entry.to.is_some()),
            ("rate", entry.rate.is_some()),
            ("delay", entry.delay.is_some()),
            ("probability", entry.probability.is_some()),
            ("max_packet_size", entry.max_packet_size.is_some()),
            ("sensor", entry.sensor.is_some()),
            ("rise_time", entry.rise_time.is_some()),
            ("power_loss_after", entry.power_loss_after.is_some()),
        ];
        match keys.into_iter().find(|(_, is_present)| *is_present) {
            Some((key, _)) => {
                Err(KeyError::new(key, "does not apply to this action, or conflicts with another target"))
            }
            None => Ok(()),
        }
    }
}

fn require_key<T>(key: &str, value: Option<T>) -> Result<T, KeyError> {
    value.ok_or_else(|| KeyError::new(key, "is required by this action"))
}

/// Converts each value, and adds `prefix` to its label.
fn label_all<T, U>(values: Vec<(T, String)>, prefix: &str, convert: impl Fn(T) -> U) -> Vec<(U, String)> {
    values.into_iter().map(|(value, label)| (convert(value), format!("{prefix} {label}"))).collect()
}
