//! The timers of a rank.

use crate::Time;

/// Timers that are due together run in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    /// Heartbeats, dials and the replacement of silent connections. It is due at least once a heartbeat interval.
    Connections,
    /// The repetition of join messages, and the timeouts of the join.
    Join,
    /// The earliest resend deadline. It also advances the pairs' stall watchdogs.
    Resend,
    /// The rate limit permits the next resend on the control lane.
    ControlWindow,
    /// Output that has waited for more is due.
    Batch,
    /// Credit and demands for the peers that have used all their credit.
    Credit,
    /// The eviction of compression history that no message has used.
    History,
    /// A grant stops waiting for the encoder.
    Encoder,
    /// A declared failure of a link or on ranks may be due.
    Failure,
    /// A finalizing rank stops lingering.
    Finalize,
}

impl Timer {
    pub const ALL: [Self; 10] = [
        Self::Connections,
        Self::Join,
        Self::Resend,
        Self::ControlWindow,
        Self::Batch,
        Self::Credit,
        Self::History,
        Self::Encoder,
        Self::Failure,
        Self::Finalize,
    ];
}

/// A timer may expire early: its handler checks what is due, and schedules it again.
#[derive(Default)]
pub(crate) struct Timers([Option<Time>; Timer::ALL.len()]);

impl Timers {
    /// Makes `timer` expire at `deadline` or earlier.
    pub fn schedule_timer(&mut self, timer: Timer, deadline: impl Into<Option<Time>>) {
        let entry = &mut self.0[timer as usize];
        *entry = entry.iter().copied().chain(deadline.into()).min();
    }

    /// Stops `timer` if it has expired, and returns whether it has.
    pub fn take_expired(&mut self, timer: Timer, now: Time) -> bool {
        self.0[timer as usize].take_if(|deadline| *deadline <= now).is_some()
    }

    pub fn get_next_deadline(&self) -> Option<Time> {
        self.0.iter().flatten().copied().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_timer_keeps_its_earliest_deadline_until_it_expires() {
        let mut timers = Timers::default();
        [Some(Time(5)), None, Some(Time(9))].into_iter().for_each(|time| timers.schedule_timer(Timer::Join, time));
        timers.schedule_timer(Timer::Finalize, Time(7));
        assert!(!timers.take_expired(Timer::Join, Time(4)) && timers.take_expired(Timer::Join, Time(5)));
        assert_eq!(timers.get_next_deadline(), Some(Time(7)));
    }
}
