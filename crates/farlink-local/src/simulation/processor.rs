//! Models the limited processor time of each host. Durations are in microseconds.

/// The costs on a host with a twentieth of a processor. Its twelve ranks so stand for 240 on a whole one.
pub(super) const WAKE_COST: u64 = 1500;
pub(super) const RECORD_COST: u64 = 300;
pub(super) const ATTEMPT_COST: u64 = 600;
/// For each of the two ranks.
pub(super) const HANDSHAKE_COST: u64 = 5000;

/// One processor for each host. Its ranks run in the order in which they have become ready.
#[derive(Default)]
pub(super) struct Processors {
    /// The time at which each host has finished its work. Without entries, work takes no time.
    end_times: Vec<u64>,
    pub load: Load,
}

/// The load of the whole site in each second.
#[derive(Default)]
pub(super) struct Load {
    pub busy_durations: Vec<u64>,
    /// The ends of TCP connections. Those within a host stay open.
    pub socket_counts: Vec<usize>,
}

impl Processors {
    pub(super) fn new(host_count: usize) -> Self {
        Self { end_times: vec![0; host_count], load: Load::default() }
    }

    pub(super) fn is_limited(&self) -> bool {
        !self.end_times.is_empty()
    }

    /// Returns the first millisecond in which `host` can run a rank.
    pub(super) fn get_ready_time(&self, host: usize) -> u64 {
        self.end_times.get(host).map_or(0, |time| time / 1000)
    }

    /// Adds work of `duration` in the millisecond `now`.
    pub(super) fn add_work(&mut self, host: usize, now: u64, duration: u64) {
        if let Some(end_time) = self.end_times.get_mut(host) {
            *end_time = duration + (1000 * now).max(*end_time);
            *self.load.busy_durations.last_mut().expect("the second has begun") += duration;
        }
    }

    /// Begins the seconds up to the one of the millisecond `now`.
    pub(super) fn sample_load(&mut self, now: u64, count_sockets: impl Fn() -> usize) {
        while self.is_limited() && self.load.busy_durations.len() as u64 <= now / 1000 {
            self.load.busy_durations.push(0);
            self.load.socket_counts.push(count_sockets());
        }
    }
}
