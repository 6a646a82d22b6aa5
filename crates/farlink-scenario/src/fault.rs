//! Faults with their targets resolved to indexes.

use std::ops::Range;
use std::time::Duration;

use farlink_config::BitRate;
use serde::{Deserialize, Serialize};

/// The packets of the small TCP segments on which a path that drops larger ones continues, with their IPv4 headers.
pub(crate) const SMALL_SEGMENT_PACKET_BYTES: u32 = 1240;

/// A condition that begins at one time and may end at a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// The target dies. When the fault ends, a relay or gateway restarts; ranks stay dead.
    Kill(Target),
    /// The target stops executing. When the fault ends, it resumes.
    Pause(Target),
    /// The monotonic clock of a paused machine stands still, as that of a suspended virtual machine may.
    StopClock(Target),
    /// A gateway or node is off its site's LAN. Its processes run, and a gateway keeps its wide-area interface.
    Lan {
        /// The machine.
        target: Target,
        /// What happens to its interface.
        effect: LanEffect,
    },
    /// The LAN drops the packets to a gateway or node that exceed its MTU, without an ICMP error. Small segments pass.
    LanMtu {
        /// The machine.
        target: Target,
        /// The largest packet that it receives, in bytes.
        max_packet_size: u32,
    },
    /// Wide-area traffic in `scope` is impaired until the fault ends. Site-local traffic is not affected.
    Link {
        /// The affected traffic.
        scope: LinkScope,
        /// What happens to it.
        effect: LinkEffect,
    },
    /// The relay flips bits in frames that it forwards, where TLS cannot detect it.
    Corrupt {
        /// The relay index.
        relay: usize,
        /// The probability that a frame is corrupted.
        probability: f64,
    },
    /// A sensor reading rises from normal to the critical level. When the fault ends, it returns to normal.
    Sensor {
        /// The relay index.
        relay: usize,
        /// The sensor.
        sensor: SensorKind,
        /// The time from the beginning of the fault to the alarm.
        rise_time: Duration,
    },
    /// An operator drains the relay. When the fault ends, the relay returns to service.
    Drain {
        /// The relay index.
        relay: usize,
    },
    /// The relay receives SIGTERM, drains and exits. When the fault ends, it restarts.
    Terminate {
        /// The relay index.
        relay: usize,
    },
}

/// A process or a machine. The kernel of a dead or paused machine sends nothing, not even a reset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// The process of the relay with this index.
    Relay(usize),
    /// The machine of the relay with this index.
    Gateway(usize),
    /// The process of this world rank.
    Rank(u32),
    /// The machine of these world ranks, with their `farlink exec` processes.
    Node(Range<u32>),
}

/// A subset of the wide-area traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkScope {
    /// All of it.
    All,
    /// Both directions between two site indexes.
    Sites(usize, usize),
    /// One direction between two site indexes.
    Direction {
        /// The sending site.
        from: usize,
        /// The receiving site.
        to: usize,
    },
    /// Both directions of the wide-area interface of the relay with this index.
    Gateway(usize),
}

/// An impairment of the link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkEffect {
    /// Every packet is dropped.
    Cut,
    /// The rate is at most this.
    Slow(BitRate),
    /// This is added to the one-way delay.
    Delay(Duration),
    /// Up to this much is added to each packet's delay.
    Jitter(Duration),
    /// Each packet is lost with this probability.
    Loss(f64),
    /// Other users send at this rate through the same queue.
    CompetingTraffic(BitRate),
    /// Packets above this size in bytes are dropped, without an ICMP error.
    DropLargePackets(u32),
    /// Connections that exist when the fault begins lose every later packet. New connections work.
    ForgetConnections,
    /// Every UDP packet is dropped.
    DropUdp,
    /// Each UDP packet is dropped with this probability.
    UdpLoss(f64),
    /// A firewall removes the window scale option from each SYN, which limits a new TCP connection to 64 KiB in flight.
    RemoveWindowScaling,
    /// Each TCP or UDP flow loses the packets that exceed this rate.
    PoliceFlows(BitRate),
}

/// How a machine loses its LAN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LanEffect {
    /// The switch drops its packets. The machine notices nothing.
    Cut,
    /// Its interface has no carrier. The kernel also evicts its ARP entries, and repeats a lost request once a second.
    CarrierLoss,
}

/// An emulated hardware sensor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SensorKind {
    /// A temperature.
    #[default]
    Temperature,
    /// A fan speed.
    Fan,
    /// A power supply's state.
    PowerSupply,
    /// A count of corrected memory errors.
    MemoryErrors,
}

impl Target {
    /// Returns the relay index of a relay or gateway.
    pub fn get_relay(&self) -> Option<usize> {
        match self {
            Self::Relay(relay) | Self::Gateway(relay) => Some(*relay),
            Self::Rank(_) | Self::Node(_) => None,
        }
    }

    /// Returns the world ranks of a rank or node, and an empty range for other targets.
    pub fn get_ranks(&self) -> Range<u32> {
        match self {
            Self::Rank(rank) => *rank..rank + 1,
            Self::Node(ranks) => ranks.clone(),
            Self::Relay(_) | Self::Gateway(_) => 0..0,
        }
    }

    /// Returns whether the target is a whole machine.
    pub fn is_machine(&self) -> bool {
        matches!(self, Self::Gateway(_) | Self::Node(_))
    }
}

impl LinkScope {
    /// Returns whether the scope contains packets from relay `source` to relay `destination`. `relay_sites` is
    /// [`crate::Scenario::list_relay_sites`].
    pub fn contains_path(self, relay_sites: &[usize], source: usize, destination: usize) -> bool {
        let sites = (relay_sites[source], relay_sites[destination]);
        sites.0 != sites.1
            && match self {
                Self::All => true,
                Self::Sites(first, second) => sites == (first, second) || sites == (second, first),
                Self::Direction { from, to } => sites == (from, to),
                Self::Gateway(relay) => relay == source || relay == destination,
            }
    }
}

/// Returns the part of `link_rate` that traffic of `competing_rate` leaves: at least a tenth, as a shared queue does.
pub fn compute_available_rate(link_rate: u64, competing_rate: u64) -> u64 {
    link_rate.saturating_sub(competing_rate).max(link_rate.div_ceil(10))
}
