//! Which connections a relay dials to one peer, and how often.

use std::time::Duration;

use crate::connection::Dialer;
use crate::relay::context::{Context, PeerRole, Role};
use crate::wire::hop::StreamCounts;
use crate::{ConnectError, Lane, Network, Time};

const URGENT_INTERVAL: Duration = Duration::from_millis(100);
/// The interval between attempts that are not urgent, such as those that a firewall blocks while the peer can dial.
pub(super) const RELAXED_INTERVAL: Duration = Duration::from_secs(1);
const CONTROL_CONNECTION_COUNT: usize = 2;
/// After optional QUIC streams have failed to connect for this long, one of them is dialed at `UDP_RETRY_INTERVAL`.
const UDP_TRIAL_DURATION: Duration = Duration::from_secs(3);
const UDP_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The indexes into `Dialers::groups`.
const CONTROL_GROUP: usize = 0;
const TCP_GROUP: usize = 1;
const UDP_GROUP: usize = 2;
const UDP_CONTROL_GROUP: usize = 3;
const GROUP_COUNT: usize = 4;

/// The connections of a link in the fast state.
#[derive(Clone, Copy)]
pub(super) struct DialPlan {
    pub stream_counts: StreamCounts,
    /// Whether QUIC replaces TCP, instead of being optional.
    pub requires_udp: bool,
    /// Whether the peer cannot dial its half.
    pub is_sole_dialer: bool,
    /// Whether the peer is silent, or has only just been heard.
    pub is_urgent: bool,
    pub has_control_connection: bool,
    /// Whether a stream is needed as soon as possible.
    pub needs_stream: bool,
    /// For each lane, whether to dial a replacement beside the first connection.
    pub is_silent: [bool; 2],
}

pub(super) struct Dialers {
    relay: usize,
    /// The slot of a dialer is its index in its group times `GROUP_COUNT`, plus the index of the group.
    groups: [Vec<Dialer>; GROUP_COUNT],
    /// Since when QUIC streams have been dialed, of which none is established.
    pub udp_dial_start: Option<Time>,
}

fn create_dialer(relay: usize, group: usize) -> Dialer {
    let mut dialer = Dialer::new(relay, Network::Wan, get_lane(group));
    dialer.uses_udp = is_udp_group(group);
    dialer
}

fn is_udp_group(group: usize) -> bool {
    matches!(group, UDP_GROUP | UDP_CONTROL_GROUP)
}

fn get_lane(group: usize) -> Lane {
    if matches!(group, CONTROL_GROUP | UDP_CONTROL_GROUP) { Lane::Control } else { Lane::Bulk }
}

fn create_role(relay: usize, group: usize, index: usize) -> Role {
    Role::Peer(PeerRole { relay, lane: get_lane(group), slot: Some(index * GROUP_COUNT + group) })
}

impl Dialers {
    pub fn new(relay: usize) -> Self {
        Self { relay, groups: std::array::from_fn(|group| vec![create_dialer(relay, group)]), udp_dial_start: None }
    }

    pub fn get_dialer(&mut self, slot: usize) -> &mut Dialer {
        &mut self.groups[slot % GROUP_COUNT][slot / GROUP_COUNT]
    }

    pub fn get_error(&self) -> Option<&ConnectError> {
        self.groups[CONTROL_GROUP][0].last_error.as_ref()
    }

    pub fn is_in_handshake(&self, context: &Context) -> bool {
        self.groups.iter().flatten().any(|dialer| dialer.established.is_none() && dialer.is_reached(&context.table))
    }

    pub fn abandon_attempts(&mut self, context: &mut Context) {
        self.groups.iter_mut().flatten().for_each(|dialer| dialer.abandon_attempts(&mut context.table));
    }

    /// Expires attempts, and starts only one, with TCP: on `lane`, if that is given.
    pub fn dial_single(&mut self, now: Time, context: &mut Context, dialed_lane: Option<Lane>) {
        self.udp_dial_start = None;
        for (group, dialers) in self.groups.iter_mut().enumerate() {
            for (index, dialer) in dialers.iter_mut().enumerate() {
                if dialer.uses_udp {
                    dialer.abandon_attempts(&mut context.table);
                }
                let is_due = index == 0 && !dialer.uses_udp && dialed_lane == Some(get_lane(group));
                dialer.next_attempt_time = if is_due { now } else { now + URGENT_INTERVAL };
                dialer.set_suspected(&mut context.table, false);
                dialer.run_timers(now, &mut context.table, create_role(self.relay, group, index), URGENT_INTERVAL);
                // A link that becomes fast dials at once.
                dialer.next_attempt_time = now;
            }
        }
    }

    /// Dials this relay's half of the connections, or all of them if the peer cannot dial. Returns when to call again.
    pub fn dial_all(&mut self, now: Time, context: &mut Context, plan: DialPlan) -> Option<Time> {
        let control_dialers = &self.groups[CONTROL_GROUP];
        let can_dial = control_dialers.iter().any(Dialer::is_authenticated);
        let control_interval = if can_dial || plan.is_urgent { URGENT_INTERVAL } else { RELAXED_INTERVAL };
        // After an outage one stream is dialed together with the control connection, which saves two round trips. QUIC
        // starts with full-size packets, so it waits until the peer is reached.
        let can_reach = !plan.requires_udp || control_dialers.iter().any(|dialer| dialer.is_reached(&context.table));
        let is_misconfigured = self.get_error().is_some_and(ConnectError::is_misconfiguration);
        let is_stream_urgent =
            plan.needs_stream && (can_dial || (can_reach && !plan.has_control_connection && !is_misconfigured));
        let divisor = if plan.is_sole_dialer { 1 } else { 2 };
        let StreamCounts { tcp, udp, needs_udp_control } = plan.stream_counts;
        let [tcp_count, udp_count, udp_control_count] =
            [tcp, udp, usize::from(needs_udp_control) * CONTROL_CONNECTION_COUNT]
                .map(|count| if can_dial { count / divisor } else { 0 });
        let lacks_udp_stream =
            udp_count > 0 && self.groups[UDP_GROUP].iter().all(|dialer| dialer.established.is_none());
        self.udp_dial_start = lacks_udp_stream.then(|| self.udp_dial_start.unwrap_or(now));
        let has_udp_failed =
            !plan.requires_udp && self.udp_dial_start.is_some_and(|time| now - time > UDP_TRIAL_DURATION);
        let plans = [
            (CONTROL_CONNECTION_COUNT / divisor, control_interval),
            (tcp_count, RELAXED_INTERVAL),
            if has_udp_failed { (1, UDP_RETRY_INTERVAL) } else { (udp_count, RELAXED_INTERVAL) },
            (udp_control_count, RELAXED_INTERVAL),
        ];
        let optional_group = if plan.requires_udp { TCP_GROUP } else { UDP_GROUP };

        let mut next_time = None;
        for (group, (dialers, (count, interval))) in self.groups.iter_mut().zip(plans).enumerate() {
            dialers.resize_with(count.max(dialers.len()), || create_dialer(self.relay, group));
            for (index, dialer) in dialers.iter_mut().enumerate() {
                let is_first = index == 0 && is_stream_urgent && ![optional_group, UDP_CONTROL_GROUP].contains(&group);
                dialer.set_suspected(&mut context.table, is_first && plan.is_silent[get_lane(group) as usize]);
                if index < count || is_first {
                    let role = create_role(self.relay, group, index);
                    let interval = if is_first { control_interval } else { interval };
                    next_time =
                        next_time.into_iter().chain(dialer.run_timers(now, &mut context.table, role, interval)).min();
                } else if dialer.established.is_none() {
                    dialer.reset_dialer(&mut context.table);
                }
            }
        }
        next_time
    }
}
