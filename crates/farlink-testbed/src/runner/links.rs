//! Faults of the wide-area links and of the LANs.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use farlink_scenario::{Fault, FaultStep, LanEffect, Link, LinkEffect, LinkScope, Phase, Scenario};

use super::deployment::Deployment;
use crate::network::Backend;
use crate::{CompetingTraffic, Host, LinkSettings, NetworkOptions};

/// Returns the sites, gateways and fault-free link of `scenario`.
pub fn create_network_options(scenario: &Scenario) -> NetworkOptions {
    NetworkOptions {
        gateway_counts: scenario.sites.iter().map(|site| site.relays).collect(),
        mtu: u16::try_from(scenario.link.mtu).unwrap_or(u16::MAX),
        link: convert_link(&scenario.link),
        seed: scenario.seed,
        ..NetworkOptions::default()
    }
}

fn convert_link(link: &Link) -> LinkSettings {
    LinkSettings {
        rate: link.rate.get_bits_per_second(),
        delay: link.round_trip / 2,
        jitter: link.jitter,
        queue: link.queue,
        loss: link.loss,
        ..LinkSettings::default()
    }
}

pub struct Links<'a> {
    deployment: &'a Deployment<'a>,
    /// The flows of each active `competing_traffic` fault, by fault index.
    competing_traffic: HashMap<usize, Vec<CompetingTraffic>>,
}

impl<'a> Links<'a> {
    /// Gives each pair of sites its own link.
    pub fn new(deployment: &'a Deployment<'a>) -> Self {
        let links = Self { deployment, competing_traffic: HashMap::new() };
        links.update_settings(std::iter::empty());
        links
    }

    /// Returns the bytes of competing traffic since the last call, as a mean of its directions, if there is any.
    pub fn take_competing_bytes(&self) -> Option<u64> {
        let directions = self.competing_traffic.values().flatten();
        directions
            .clone()
            .map(CompetingTraffic::take_received_bytes)
            .sum::<u64>()
            .checked_div(directions.count() as u64)
    }

    /// Applies `step`. `active_faults` are those after it.
    pub fn apply_step<'f>(
        &mut self,
        step: &FaultStep,
        active_faults: impl Iterator<Item = &'f Fault> + Clone,
    ) -> io::Result<()> {
        let network = &self.deployment.network;
        if let Fault::LanMtu { .. } = step.fault {
            return Err(io::Error::other("the action `lan_mtu` needs the simulator: use `farlink sim`"));
        }
        if let Fault::Lan { target, .. } = &step.fault {
            let get_node = || self.deployment.list_rank_hosts()[target.get_ranks().start as usize];
            let is_active =
                |effect| active_faults.clone().any(|fault| *fault == Fault::Lan { target: target.clone(), effect });
            let host = target.get_relay().map_or_else(get_node, Host::Gateway);
            return network.set_lan_faults(host, is_active(LanEffect::Cut), is_active(LanEffect::CarrierLoss));
        }
        let Fault::Link { scope, effect } = step.fault else { return Ok(()) };
        let is_middlebox =
            matches!(effect, LinkEffect::RemoveWindowScaling | LinkEffect::PoliceFlows(_) | LinkEffect::UdpLoss(_))
                || (effect == LinkEffect::DropUdp && network.get_backend() == Backend::DelayLine);
        if is_middlebox && network.get_backend() != Backend::Emulator {
            let actions = "`drop_udp`, `remove_window_scaling` and `police_flows`";
            return Err(io::Error::other(format!("the actions {actions} need the packet emulator")));
        }
        match (effect, step.phase) {
            (LinkEffect::ForgetConnections, Phase::Begin) => match scope {
                LinkScope::Gateway(relay) => network.forget_host_connections(Host::Gateway(relay)),
                _ => self.list_directions(scope).for_each(|(from, to)| network.forget_connections(from, to)),
            },
            (LinkEffect::CompetingTraffic(rate), Phase::Begin) => {
                let start_flows =
                    |(from, to)| CompetingTraffic::start(network.clone(), from, to, rate.get_bits_per_second());
                self.competing_traffic
                    .insert(step.index, self.list_host_pairs(scope).into_iter().map(start_flows).collect());
            }
            (LinkEffect::CompetingTraffic(_), Phase::End) => _ = self.competing_traffic.remove(&step.index),
            _ => self.update_settings(active_faults),
        }
        Ok(())
    }

    fn update_settings<'f>(&self, faults: impl Iterator<Item = &'f Fault> + Clone) {
        let (network, scenario) = (&self.deployment.network, self.deployment.scenario);
        let effects = faults.filter_map(|fault| match *fault {
            Fault::Link { scope, effect } => Some((scope, effect)),
            _ => None,
        });
        for (from, to) in self.list_directions(LinkScope::All) {
            let effects = effects.clone().filter(|(scope, _)| contains_direction(*scope, from, to));
            let link = scenario.find_link(from, to);
            let settings = effects.fold(convert_link(&link), |settings, (_, effect)| add_effect(settings, effect));
            network.set_link(from, to, LinkSettings { queue: link.compute_queue_duration(settings.rate), ..settings });
        }
        let fastest = scenario.list_links().max_by_key(|link| link.rate.get_bits_per_second());
        let link = fastest.as_ref().unwrap_or(&scenario.link);
        let base = convert_link(link);
        let neutral = LinkSettings { delay: Duration::ZERO, jitter: Duration::ZERO, loss: 0.0, ..base };
        for relay in 0..self.deployment.job.relays.len() {
            let effects = effects.clone().filter(|(scope, _)| *scope == LinkScope::Gateway(relay));
            let settings = effects.fold(neutral.clone(), |settings, (_, effect)| add_effect(settings, effect));
            let settings = LinkSettings { queue: link.compute_queue_duration(settings.rate), ..settings };
            network.set_access_link(Host::Gateway(relay), Some(&settings).filter(|settings| **settings != neutral));
        }
    }

    fn list_directions(&self, scope: LinkScope) -> impl Iterator<Item = (usize, usize)> + use<> {
        let site_count = self.deployment.job.sites.len();
        let directions = (0..site_count).flat_map(move |from| (0..site_count).map(move |to| (from, to)));
        directions.filter(move |&(from, to)| contains_direction(scope, from, to))
    }

    /// Returns a sending and a receiving host for each link direction in `scope`.
    fn list_host_pairs(&self, scope: LinkScope) -> Vec<(Host, Host)> {
        let LinkScope::Gateway(relay) = scope else {
            return self.list_directions(scope).map(|(from, to)| (Host::Site(from), Host::Site(to))).collect();
        };
        let site = self.deployment.job.relays[relay].site;
        let get_host = |index| if index == site { Host::Gateway(relay) } else { Host::Site(index) };
        let directions = self.list_directions(LinkScope::All).filter(|&(from, to)| from == site || to == site);
        directions.map(|(from, to)| (get_host(from), get_host(to))).collect()
    }
}

/// Returns whether `scope` covers all traffic from site `from` to site `to`.
fn contains_direction(scope: LinkScope, from: usize, to: usize) -> bool {
    !matches!(scope, LinkScope::Gateway(_)) && scope.contains_path(&[from, to], 0, 1)
}

fn add_effect(mut settings: LinkSettings, effect: LinkEffect) -> LinkSettings {
    match effect {
        LinkEffect::Cut => settings.is_cut = true,
        LinkEffect::Slow(rate) => settings.rate = settings.rate.min(rate.get_bits_per_second()),
        LinkEffect::Delay(delay) => settings.delay += delay,
        LinkEffect::Jitter(jitter) => settings.jitter += jitter,
        LinkEffect::Loss(probability) => settings.loss = 1.0 - (1.0 - settings.loss) * (1.0 - probability),
        LinkEffect::DropLargePackets(size) => {
            settings.max_packet_size = Some(settings.max_packet_size.unwrap_or(usize::MAX).min(size as usize));
        }
        LinkEffect::DropUdp => settings.drops_udp = true,
        LinkEffect::UdpLoss(probability) => settings.udp_loss = settings.udp_loss.max(probability),
        LinkEffect::RemoveWindowScaling => settings.removes_window_scaling = true,
        LinkEffect::PoliceFlows(rate) => {
            settings.flow_rate = Some(settings.flow_rate.unwrap_or(u64::MAX).min(rate.get_bits_per_second()));
        }
        LinkEffect::CompetingTraffic(_) | LinkEffect::ForgetConnections => {}
    }
    settings
}
