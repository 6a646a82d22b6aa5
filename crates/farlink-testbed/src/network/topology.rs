//! The hosts and links that all backends share.

use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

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
    /// Whether the switch drops the host's LAN packets, and whether its LAN interface has lost the carrier.
    pub is_lan_cut: AtomicBool,
    pub has_lost_carrier: AtomicBool,
    /// Whether traffic passes through the host's access link, or bypasses it.
    pub has_access_link: AtomicBool,
    pub received_bytes: AtomicU64,
}

/// Hosts are indexed as all sites, then all gateways, then all nodes. Link directions are indexed as all ordered pairs
/// of sites, then each host's outbound and inbound access link.
pub struct Topology {
    pub hosts: Vec<HostState>,
    pub directions: Vec<Direction>,
    pub mtu: usize,
    pub site_count: usize,
    gateway_count: usize,
}

impl Topology {
    pub fn new(options: &NetworkOptions) -> Self {
        let site_count = options.gateway_counts.len();
        let gateway_sites = options.gateway_counts.iter().enumerate().flat_map(|(site, &count)| vec![site; count]);
        let hosts: Vec<_> = (0..site_count)
            .chain(gateway_sites)
            .chain(options.node_sites.iter().copied())
            .map(|site| HostState {
                site,
                is_running: true.into(),
                is_lan_cut: false.into(),
                has_lost_carrier: false.into(),
                has_access_link: false.into(),
                received_bytes: 0.into(),
            })
            .collect();
        let directions = (0..site_count * site_count + 2 * hosts.len())
            .map(|index| Direction::new(options.link.clone(), options.seed.wrapping_add(index as u64)))
            .collect();
        Self {
            hosts,
            directions,
            mtu: options.mtu.into(),
            site_count,
            gateway_count: options.gateway_counts.iter().sum(),
        }
    }

    pub fn get_host_index(&self, host: Host) -> usize {
        match host {
            Host::Site(index) => index,
            Host::Gateway(index) => self.site_count + index,
            Host::Node(index) => self.site_count + self.gateway_count + index,
        }
    }

    pub fn get_site_directions(&self) -> &[Direction] {
        &self.directions[..self.site_count * self.site_count]
    }

    pub fn get_site_direction(&self, source_site: usize, destination_site: usize) -> &Direction {
        &self.directions[source_site * self.site_count + destination_site]
    }

    pub fn get_access_directions(&self, host_index: usize) -> &[Direction] {
        &self.directions[self.site_count * self.site_count + 2 * host_index..][..2]
    }

    /// Returns the indexes of the three directions between two hosts, each with whether traffic passes through it.
    pub fn get_path(&self, source: usize, destination: usize) -> [(usize, bool); 3] {
        let first_access = self.site_count * self.site_count;
        let (source_host, destination_host) = (&self.hosts[source], &self.hosts[destination]);
        [
            (first_access + 2 * source, source_host.has_access_link.load(Ordering::Relaxed)),
            (source_host.site * self.site_count + destination_host.site, true),
            (first_access + 2 * destination + 1, destination_host.has_access_link.load(Ordering::Relaxed)),
        ]
    }

    /// Returns how often a firewall between two hosts has lost its connection table.
    pub fn get_firewall_epoch(&self, source: usize, destination: usize) -> u64 {
        let path = self.get_path(source, destination);
        path.iter().map(|&(index, _)| self.directions[index].firewall_epoch.load(Ordering::Relaxed)).sum()
    }

    pub fn is_running(&self, host_index: usize) -> bool {
        self.hosts[host_index].is_running.load(Ordering::Relaxed)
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
