//! The backends with real packets: one network namespace for each host.
//!
//! Every host has the interfaces `wan` and `lan`. In a site's own namespace `lan` is a bridge, and the
//! site's gateways and nodes are attached to it by veth pairs.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use parking_lot::RwLock;

use super::delay_line::DelayLine;
use super::forwarder::Forwarder;
use super::namespace::Namespace;
use super::topology::Topology;
use super::{NetworkOptions, netlink};
use crate::privileges::{Restrictions, set_default_tcp_buffers};

const LAN_INTERFACE: &str = "lan";
const WAN_INTERFACE: &str = "wan";
const DELAY_LINE_START: &str = "starting the delay line, which needs root, nftables and the NFQUEUE target,";
/// The kernel's maximum, so that only the emulated queue drops packets.
const TUN_QUEUE_LENGTH: u32 = 32_767;

/// What connects the hosts' `wan` interfaces.
enum WideArea {
    Forwarder(Arc<Forwarder>),
    DelayLine(DelayLine),
}

pub struct Emulator {
    topology: Arc<Topology>,
    wide_area: WideArea,
    /// `None` while the host is powered off.
    namespaces: Vec<RwLock<Option<Namespace>>>,
    congestion_control: Option<String>,
    restrictions: Restrictions,
}

impl Emulator {
    /// Fails if this process may not create network namespaces and TUN devices.
    pub fn check_permissions() -> io::Result<()> {
        let namespace = Namespace::new().map_err(|error| add_context("creating a network namespace", &error))?;
        namespace
            .run_action(|| create_tun_device(1500))
            .map(drop)
            .map_err(|error| add_context("opening /dev/net/tun", &error))
    }

    pub fn start(topology: Arc<Topology>, options: &NetworkOptions) -> io::Result<Self> {
        let namespaces = topology.hosts.iter().map(|_| RwLock::new(None)).collect();
        let wide_area = if options.uses_delay_line {
            let delay_line = DelayLine::start(topology.clone());
            WideArea::DelayLine(delay_line.map_err(|error| add_context(DELAY_LINE_START, &error))?)
        } else {
            WideArea::Forwarder(Forwarder::new(topology.clone()))
        };
        let (congestion_control, restrictions) = (options.congestion_control.clone(), options.restrictions);
        let emulator = Self { topology, wide_area, namespaces, congestion_control, restrictions };
        (0..emulator.namespaces.len()).try_for_each(|host_index| emulator.power_on(host_index))?;
        Ok(emulator)
    }

    pub fn has_delay_line(&self) -> bool {
        matches!(self.wide_area, WideArea::DelayLine(_))
    }

    pub fn run_on_host<T: Send>(
        &self,
        host_index: usize,
        action: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<T> {
        match &*self.namespaces[host_index].read() {
            Some(namespace) => namespace.run_action(action),
            None => Err(io::Error::other(format!("host {host_index} is powered off"))),
        }
    }

    /// Gives the host a new network stack, which knows none of its earlier connections.
    pub fn power_on(&self, host_index: usize) -> io::Result<()> {
        let namespace = Namespace::new()?;
        let site = self.topology.hosts[host_index].site;
        let lan_address = self.topology.get_lan_address(host_index);
        if host_index == site {
            namespace.run_action(|| netlink::create_bridge(LAN_INTERFACE, lan_address))?;
        } else {
            let (port_name, descriptor) = (get_port_name(host_index), namespace.get_descriptor());
            self.run_on_host(site, || netlink::create_bridge_port(LAN_INTERFACE, &port_name, descriptor, lan_address))?;
            self.update_lan_port(host_index)?;
        }
        match &self.wide_area {
            WideArea::Forwarder(forwarder) => {
                forwarder.attach_device(host_index, namespace.run_action(|| create_tun_device(self.topology.mtu))?)?;
            }
            WideArea::DelayLine(delay_line) => delay_line.attach_host(host_index, &namespace, WAN_INTERFACE)?,
        }
        namespace.run_action(|| {
            if self.restrictions.is_unprivileged {
                set_default_tcp_buffers()?;
            }
            if let Some(name) = &self.congestion_control {
                fs::write("/proc/sys/net/ipv4/tcp_congestion_control", name)
                    .map_err(|error| add_context(&format!("selecting the congestion control {name:?}"), &error))?;
            }
            // Announces the host to peers whose ARP entries failed during its absence.
            fs::write(format!("/proc/sys/net/ipv4/conf/{LAN_INTERFACE}/arp_notify"), "1")?;
            netlink::set_link_up("lo", true)?;
            let wan_address = self.topology.get_wan_address(host_index);
            for (name, address) in [(LAN_INTERFACE, lan_address), (WAN_INTERFACE, wan_address)] {
                netlink::enable_interface(name, address)?;
                if self.restrictions.forbids_bbr {
                    netlink::set_route_congestion_control(name, address, "cubic")
                        .map_err(|error| add_context("selecting CUBIC", &error))?;
                }
            }
            Ok(())
        })?;
        *self.namespaces[host_index].write() = Some(namespace);
        Ok(())
    }

    /// Deletes the host's interfaces, so that it sends nothing more: no FIN and no reset.
    pub fn power_off(&self, host_index: usize) -> io::Result<()> {
        let Some(namespace) = self.namespaces[host_index].write().take() else { return Ok(()) };
        namespace.run_action(|| [LAN_INTERFACE, WAN_INTERFACE].into_iter().try_for_each(netlink::delete_link))
    }

    /// Brings the switch port of a gateway or node into the state that the topology has for it.
    pub fn update_lan_port(&self, host_index: usize) -> io::Result<()> {
        let (host, port_name) = (&self.topology.hosts[host_index], get_port_name(host_index));
        self.run_on_host(host.site, || {
            netlink::set_bridge(&port_name, (!host.is_lan_cut.load(Relaxed)).then_some(LAN_INTERFACE))?;
            netlink::set_link_up(&port_name, host.is_running.load(Relaxed) && !host.has_lost_carrier.load(Relaxed))
        })
    }

    pub fn is_powered_on(&self, host_index: usize) -> bool {
        self.namespaces[host_index].read().is_some()
    }
}

impl Drop for Emulator {
    /// Deleting the TUN devices ends the forwarder's threads.
    fn drop(&mut self) {
        for namespace in self.namespaces.iter_mut().filter_map(|namespace| namespace.get_mut().take()) {
            let _ = namespace.run_action(|| netlink::delete_link(WAN_INTERFACE));
        }
    }
}

fn get_port_name(host_index: usize) -> String {
    format!("port{host_index}")
}

fn create_tun_device(mtu: usize) -> io::Result<tun_rs::SyncDevice> {
    let device = tun_rs::DeviceBuilder::new().name(WAN_INTERFACE).mtu(mtu as u16).offload(true).build_sync()?;
    netlink::set_queue_length(WAN_INTERFACE, TUN_QUEUE_LENGTH)?;
    Ok(device)
}

pub fn add_context(action: &str, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{action} failed: {error}"))
}
