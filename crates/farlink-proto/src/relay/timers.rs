//! The timers of a relay.

use crate::Time;

/// In the order in which timers that are due together run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    /// An accepted connection must have sent its hello.
    Handshakes,
    /// A grant expires.
    Grants,
    /// A liveness probe is due, or expires.
    Probes,
    /// A heartbeat to a peer, a connection attempt or the timeout of a wide-area connection is due.
    Links,
    /// A connection to another relay of this site must be dialed or replaced.
    Siblings,
    /// The reports and the ranks' views must be recomputed.
    Refresh,
    /// The next batch of statuses may be pushed.
    StatusPush,
    /// A pacer permits its next frame, or a batch of control frames is due.
    Pacer,
    /// A route test begins, or checks its evidence.
    Routes,
}

impl Timer {
    pub const ALL: [Self; 9] = [
        Self::Handshakes,
        Self::Grants,
        Self::Probes,
        Self::Links,
        Self::Siblings,
        Self::Refresh,
        Self::StatusPush,
        Self::Pacer,
        Self::Routes,
    ];
}

const NEVER: Time = Time(u64::MAX);

/// One deadline for each [`Timer`]. The work of a timer schedules it again.
pub(crate) struct Timers([Time; Timer::ALL.len()]);

impl Timers {
    /// Every timer is due at `now`.
    pub fn new(now: Time) -> Self {
        Self([now; Timer::ALL.len()])
    }

    /// Makes `timer` due at `time`, unless it is due earlier.
    pub fn schedule_timer(&mut self, timer: Timer, time: impl Into<Option<Time>>) {
        self.0[timer as usize] = self.0[timer as usize].min(time.into().unwrap_or(NEVER));
    }

    /// Stops `timer` if it is due, and returns its deadline.
    pub fn take_due_time(&mut self, timer: Timer, now: Time) -> Option<Time> {
        (self.0[timer as usize] <= now).then(|| std::mem::replace(&mut self.0[timer as usize], NEVER))
    }

    pub fn get_next_time(&self) -> Time {
        self.0.into_iter().fold(NEVER, Time::min)
    }
}
