//! The hosts and links that both backends share.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering};

use super::link::Direction;
use super::{Host, NetworkOptions};

/// The subnet of every host's wide-area interface under the emulator.
pub const WAN_SUBNET: &str = "100.64.0.0/16";
const WAN_BASE: u32 = Ipv4Addr::new(100, 64, 0, 0).to_bits();
/// The prefix length of the wide-area subnet and of each site's LAN.
pub const PREFIX_LENGTH: u8 = 16;

pub struct HostState {
    pub site: usize,
    /// False while the host is paused or powered off.
    pub is_running: AtomicBool,
    pub is_wan_cut: AtomicBool,
}

/// Hosts are indexed as all sites, then all gateways, then all nodes.
pub struct Topology {
    pub hosts: Vec<HostState>,
    pub site_count: usize,
    pub mtu: usize,
    gateway_count: usize,
    directions: Vec<Direction>,
}

impl Topology {
    pub fn new(options: &NetworkOptions) -> Self {
        let site_count = options.gateway_counts.len();
        let gateway_sites = options.gateway_counts.iter().enumerate().flat_map(|(site, &count)| vec![site; count]);
        let hosts = (0..site_count)
            .chain(gateway_sites)
            .chain(options.node_sites.iter().copied())
            .map(|site| HostState { site, is_running: true.into(), is_wan_cut: false.into() })
            .collect();
        let directions = (0..site_count * site_count)
            .map(|index| Direction::new(options.link.clone(), options.seed.wrapping_add(index as u64)))
            .collect();
        Self {
            hosts,
            site_count,
            mtu: options.mtu.into(),
            gateway_count: options.gateway_counts.iter().sum(),
            directions,
        }
    }

    pub fn get_host_index(&self, host: Host) -> usize {
        match host {
            Host::Site(index) => index,
            Host::Gateway(index) => self.site_count + index,
            Host::Node(index) => self.site_count + self.gateway_count + index,
        }
    }

    pub fn get_direction_index(&self, source_site: usize, destination_site: usize) -> usize {
        source_site * self.site_count + destination_site
    }

    pub fn get_directions(&self) -> &[Direction] {
        &self.directions
    }

    pub fn get_direction(&self, source_site: usize, destination_site: usize) -> &Direction {
        &self.directions[self.get_direction_index(source_site, destination_site)]
    }

    /// Returns whether the host sends and receives wide-area packets.
    pub fn is_connected(&self, host_index: usize) -> bool {
        let host = &self.hosts[host_index];
        host.is_running.load(Ordering::Relaxed) && !host.is_wan_cut.load(Ordering::Relaxed)
    }

    pub fn get_lan_address(&self, host_index: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits((10 << 24 | (self.hosts[host_index].site as u32) << 16) + host_index as u32 + 1)
    }

    pub fn get_wan_address(&self, host_index: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(WAN_BASE + host_index as u32 + 1)
    }

    pub fn find_host_index(&self, wan_address: Ipv4Addr) -> Option<usize> {
        Some(wan_address.to_bits().checked_sub(WAN_BASE + 1)? as usize).filter(|&index| index < self.hosts.len())
    }
}
