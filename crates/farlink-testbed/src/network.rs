//! The emulated network: sites with a LAN each, joined pairwise by wide-area links.

mod delay_line;
mod emulator;
mod forwarder;
mod link;
mod moderation;
mod namespace;
mod netfilter;
mod netlink;
mod packet;
mod proxy;
mod topology;

use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fs, io};

use emulator::Emulator;
use farlink_scenario::LinkKind;
use link::Direction;
pub use link::{LinkSettings, LinkStatistics};
pub(crate) use namespace::run_on_thread;
use proxy::Proxy;
use topology::Topology;
pub use topology::WAN_SUBNET;

use crate::priority::request_relay_priority;
use crate::privileges::{HostUsers, Restrictions, forbid_congestion_control_changes};

/// Each pair of sites costs up to 16 threads.
const MAX_SITE_COUNT: usize = 16;
/// The kernel's neighbor table, which all namespaces share, holds 1024 entries by default.
const MAX_HOST_COUNT: usize = 256;

/// An emulated machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Host {
    /// The machine that runs a site's ranks, by site index.
    Site(usize),
    /// A relay's machine. Gateways are numbered across sites, in site order.
    Gateway(usize),
    /// A machine for ranks that can fail apart from their site, by index into [`NetworkOptions::node_sites`].
    Node(usize),
}

/// What carries the wide-area traffic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Backend {
    /// The packet-level emulator, between network namespaces.
    Emulator,
    /// The delay line, which is far cheaper than the emulator, but handles up to 512 KiB of packets as one.
    DelayLine,
    /// TCP proxies, which hide congestion control and packet loss.
    Proxy {
        /// Why the emulator is not in use.
        reason: String,
    },
}

impl Backend {
    /// Returns the backend's label in a report.
    pub fn get_link_kind(&self) -> LinkKind {
        match self {
            Self::Emulator => LinkKind::Emulator,
            Self::DelayLine => LinkKind::DelayLine,
            Self::Proxy { .. } => LinkKind::Proxy,
        }
    }
}

/// The topology of a [`Network`].
#[derive(Clone, Debug)]
pub struct NetworkOptions {
    /// The number of gateways of each site. Its length is the number of sites.
    pub gateway_counts: Vec<usize>,
    /// The site of each [`Host::Node`].
    pub node_sites: Vec<usize>,
    /// The MTU of the wide-area interfaces.
    pub mtu: u16,
    /// The initial settings of every link direction.
    pub link: LinkSettings,
    /// The hosts' default TCP congestion control, if not this machine's.
    pub congestion_control: Option<String>,
    /// Seeds loss and jitter.
    pub seed: u64,
    /// Uses the proxy even where the emulator is permitted.
    pub force_proxy: bool,
    /// Uses the delay line, or fails. It has no access links and no firewalls, and a loss takes a whole offloaded packet.
    pub uses_delay_line: bool,
    /// Applies to the processes that [`Network::spawn_process`] starts. The proxy supports none.
    pub restrictions: Restrictions,
}

impl Default for NetworkOptions {
    /// Two sites without gateways on the reference link.
    fn default() -> Self {
        Self {
            gateway_counts: vec![0, 0],
            node_sites: Vec::new(),
            mtu: 9000,
            link: LinkSettings::default(),
            congestion_control: None,
            seed: 0,
            force_proxy: false,
            uses_delay_line: false,
            restrictions: Restrictions::default(),
        }
    }
}

enum Transport {
    Emulator(Emulator),
    Proxy { proxy: Proxy, reason: String },
}

/// A running network. Methods panic if given a host or site that the options did not create.
pub struct Network {
    topology: Arc<Topology>,
    transport: Transport,
    restrictions: Restrictions,
    /// Present if root runs unprivileged processes.
    users: Option<HostUsers>,
}

impl Network {
    /// Starts the emulator, or the proxy if this process may not create network namespaces and TUN devices. A user
    /// other than root gains that permission, where the machine allows it, through [`isolate_process`](crate::isolate_process).
    pub fn start(options: &NetworkOptions) -> io::Result<Self> {
        let site_count = options.gateway_counts.len();
        let host_count = site_count + options.gateway_counts.iter().sum::<usize>() + options.node_sites.len();
        if site_count > MAX_SITE_COUNT || host_count > MAX_HOST_COUNT {
            return Err(io::Error::other(format!(
                "the testbed supports {MAX_SITE_COUNT} sites and {MAX_HOST_COUNT} hosts, not {site_count} and {host_count}"
            )));
        }
        let topology = Arc::new(Topology::new(options));
        let permission = match options {
            NetworkOptions { force_proxy: true, .. } => Err("the proxy was requested".to_owned()),
            NetworkOptions { uses_delay_line: true, .. } => Ok(()),
            _ => Emulator::check_permissions().map_err(|error| error.to_string()),
        };
        let restrictions = options.restrictions;
        let transport = match permission {
            Ok(()) => Transport::Emulator(Emulator::start(topology.clone(), options)?),
            Err(reason) if restrictions != Restrictions::default() => {
                return Err(io::Error::other(format!("restricting relays and ranks needs an emulator, but {reason}")));
            }
            Err(reason) => Transport::Proxy { proxy: Proxy::new(topology.clone()), reason },
        };
        let needs_users = restrictions.is_unprivileged && nix::unistd::geteuid().is_root();
        let users = needs_users.then(|| HostUsers::create_users(host_count)).transpose();
        let users = users.map_err(|error| emulator::add_context("switching to an unprivileged user", &error))?;
        Ok(Self { topology, transport, restrictions, users })
    }

    /// Returns what carries the traffic. Every result should name it.
    pub fn get_backend(&self) -> Backend {
        match &self.transport {
            Transport::Emulator(emulator) if emulator.has_delay_line() => Backend::DelayLine,
            Transport::Emulator(_) => Backend::Emulator,
            Transport::Proxy { reason, .. } => Backend::Proxy { reason: reason.clone() },
        }
    }

    /// Returns the address at which the hosts of the same site reach `host`.
    pub fn get_lan_address(&self, host: Host) -> Ipv4Addr {
        self.get_address(host, Topology::get_lan_address)
    }

    /// Returns the address on which `host` listens for other sites. Clients dial [`Self::create_route`]'s result.
    pub fn get_wan_address(&self, host: Host) -> Ipv4Addr {
        self.get_address(host, Topology::get_wan_address)
    }

    fn get_address(&self, host: Host, get_emulated_address: fn(&Topology, usize) -> Ipv4Addr) -> Ipv4Addr {
        let host_index = self.topology.get_host_index(host);
        match &self.transport {
            Transport::Emulator(_) => get_emulated_address(&self.topology, host_index),
            Transport::Proxy { proxy, .. } => proxy.get_address(host_index),
        }
    }

    /// Returns the address that `client` dials to reach `server_address` on `server` through the link. Under the
    /// emulator that is `server_address` itself.
    pub fn create_route(&self, client: Host, server: Host, server_address: SocketAddr) -> io::Result<SocketAddr> {
        match &self.transport {
            Transport::Emulator(_) => Ok(server_address),
            Transport::Proxy { proxy, .. } => {
                let [client, server] = [client, server].map(|host| self.topology.get_host_index(host));
                proxy.create_route(client, server, server_address)
            }
        }
    }

    /// Runs `action` on a thread of `host`. Sockets, threads and processes that it creates belong to that host.
    pub fn run_on_host<T: Send>(&self, host: Host, action: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        match &self.transport {
            Transport::Emulator(emulator) => emulator.run_on_host(self.topology.get_host_index(host), action),
            Transport::Proxy { .. } => run_on_thread(action),
        }
    }

    /// Starts `command` on `host`. On a gateway it gets a raised scheduling priority, where that is permitted.
    pub fn spawn_process(&self, host: Host, command: &mut Command) -> io::Result<Child> {
        self.run_on_host(host, || self.restrict_thread(host).and_then(|()| command.spawn()))
    }

    /// Gives a thread of [`Self::run_on_host`] the priority and the restrictions of the processes of `host`.
    pub fn restrict_thread(&self, host: Host) -> io::Result<()> {
        if matches!(host, Host::Gateway(_)) && !self.restrictions.is_unprivileged {
            request_relay_priority();
        }
        if self.restrictions.forbids_bbr {
            forbid_congestion_control_changes()?;
        }
        self.users.iter().try_for_each(|users| users.switch_user(self.topology.get_host_index(host)))
    }

    /// Opens `count` TCP connections through the link, and returns the client's and the server's end of each.
    pub fn connect_hosts(&self, client: Host, server: Host, count: usize) -> io::Result<Vec<[TcpStream; 2]>> {
        let connect = || {
            let listener = self.run_on_host(server, || TcpListener::bind((self.get_wan_address(server), 0)))?;
            let address = self.create_route(client, server, listener.local_addr()?)?;
            Ok([self.run_on_host(client, || TcpStream::connect(address))?, listener.accept()?.0])
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..count).map(|_| scope.spawn(connect)).collect();
            threads.into_iter().map(|thread| thread.join().expect("connecting does not panic")).collect()
        })
    }

    /// Replaces the settings of the link direction from `source_site` to `destination_site`. Packets that it has
    /// already accepted keep their delivery times.
    pub fn set_link(&self, source_site: usize, destination_site: usize, settings: LinkSettings) {
        self.topology.get_site_direction(source_site, destination_site).bottleneck.lock().settings = settings;
    }

    /// Inserts a link of its own, in both directions, between `host` and the links of its site; `None` removes it.
    pub fn set_access_link(&self, host: Host, settings: Option<&LinkSettings>) {
        let host_index = self.topology.get_host_index(host);
        if let Some(settings) = settings {
            assert_ne!(self.get_backend(), Backend::DelayLine, "the delay line has no access links");
            for direction in self.topology.get_access_directions(host_index) {
                direction.bottleneck.lock().settings = settings.clone();
            }
        }
        self.topology.hosts[host_index].has_access_link.store(settings.is_some(), Ordering::Relaxed);
    }

    /// Silently drops all later packets of the existing TCP connections in one link direction, as a restarted firewall
    /// does. New connections work.
    pub fn forget_connections(&self, source_site: usize, destination_site: usize) {
        self.restart_firewall(self.topology.get_site_direction(source_site, destination_site));
    }

    /// Like [`Self::forget_connections`], for both directions of the wide-area connections of `host`.
    pub fn forget_host_connections(&self, host: Host) {
        for direction in self.topology.get_access_directions(self.topology.get_host_index(host)) {
            self.restart_firewall(direction);
        }
    }

    fn restart_firewall(&self, direction: &Direction) {
        assert_ne!(self.get_backend(), Backend::DelayLine, "the delay line has no firewalls");
        direction.firewall_epoch.fetch_add(1, Ordering::Relaxed);
    }

    /// Drops all packets to and from a gateway or node while it is paused. Its connections stay open.
    pub fn set_paused(&self, host: Host, is_paused: bool) -> io::Result<()> {
        let host_index = self.set_running(host, !is_paused);
        match &self.transport {
            Transport::Emulator(emulator) => emulator.update_lan_port(host_index),
            Transport::Proxy { .. } => Ok(()),
        }
    }

    /// Sets whether the switch drops the LAN packets of a gateway or node, and whether its LAN interface has lost the
    /// carrier. The proxy has no LAN, and returns an error.
    pub fn set_lan_faults(&self, host: Host, is_cut: bool, has_lost_carrier: bool) -> io::Result<()> {
        let Transport::Emulator(emulator) = &self.transport else {
            return Err(io::Error::other("the actions `cut_lan` and `carrier_loss` need the emulator, not the proxy"));
        };
        let host_index = self.topology.get_host_index(host);
        self.topology.hosts[host_index].is_lan_cut.store(is_cut, Ordering::Relaxed);
        self.topology.hosts[host_index].has_lost_carrier.store(has_lost_carrier, Ordering::Relaxed);
        if emulator.is_powered_on(host_index) { emulator.update_lan_port(host_index) } else { Ok(()) }
    }

    /// Makes a gateway or node disappear without closing its connections. Kill its processes afterwards. Under the
    /// proxy, peers on its LAN then see the connections close.
    pub fn power_off(&self, host: Host) -> io::Result<()> {
        let host_index = self.set_running(host, false);
        match &self.transport {
            Transport::Emulator(emulator) => emulator.power_off(host_index)?,
            Transport::Proxy { proxy, .. } => proxy.power_off(host_index),
        }
        Ok(())
    }

    /// Brings back a host after [`Self::power_off`], with the same addresses and no connections.
    pub fn power_on(&self, host: Host) -> io::Result<()> {
        let host_index = self.set_running(host, true);
        match &self.transport {
            Transport::Emulator(emulator) => emulator.power_on(host_index),
            Transport::Proxy { .. } => Ok(()),
        }
    }

    fn set_running(&self, host: Host, is_running: bool) -> usize {
        let host_index = self.topology.get_host_index(host);
        self.topology.hosts[host_index].is_running.store(is_running, Ordering::Relaxed);
        host_index
    }

    /// Returns the bytes that the wide area has delivered to `host`.
    pub fn get_received_bytes(&self, host: Host) -> u64 {
        self.topology.hosts[self.topology.get_host_index(host)].received_bytes.load(Ordering::Relaxed)
    }

    /// Returns the processor time of this process's running emulator threads, in steps of a clock tick.
    pub fn read_cpu_time() -> io::Result<Duration> {
        let mut tick_count = 0;
        for status in
            fs::read_dir("/proc/self/task")?.flatten().flat_map(|task| fs::read_to_string(task.path().join("stat")))
        {
            // The fields from index 13 are the user and the system time.
            let times = status.split(' ').skip(13).take(2).flat_map(str::parse::<u32>);
            tick_count += if status.contains(" (link-") { times.sum() } else { 0 };
        }
        Ok(Duration::from_secs(tick_count.into()) / rustix::param::clock_ticks_per_second() as u32)
    }

    /// Returns the counters of all links between sites together.
    pub fn get_statistics(&self) -> LinkStatistics {
        let statistics = self.topology.get_site_directions().iter().map(Direction::get_statistics);
        statistics.fold(LinkStatistics::default(), LinkStatistics::merge_counts)
    }
}
