//! Relays with real notice tables, and a network that loses, delays, reorders and repeats messages.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_proto::{CampaignRequest, CampaignView, Notice, NoticeTable, Time};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

pub const RELAYS_PER_SITE: usize = 2;

#[derive(Clone)]
pub enum Message {
    Request { relay: usize, process: usize, request: CampaignRequest },
    Answer { process: usize, view: Box<CampaignView> },
    Forward { sender: usize, relay: usize, notice: Notice },
}

pub struct Network {
    pub tables: Vec<NoticeTable>,
    /// By site, when its link works again.
    pub cut_ends: Vec<Time>,
    /// By a pair of sites in ascending order, when the link between only those works again.
    pub pair_cut_ends: BTreeMap<(usize, usize), Time>,
    /// By relay, when it runs again.
    pub restart_times: Vec<Time>,
    /// The probability of a loss, of a repetition and of a delay of many seconds.
    pub fault_probability: f64,
    messages: BTreeMap<(Time, u64), Message>,
}

impl Network {
    pub fn new(site_count: usize) -> Self {
        Self {
            tables: (0..site_count * RELAYS_PER_SITE).map(|_| NoticeTable::default()).collect(),
            cut_ends: vec![Time(0); site_count],
            pair_cut_ends: BTreeMap::new(),
            restart_times: vec![Time(0); site_count * RELAYS_PER_SITE],
            fault_probability: 0.0,
            messages: BTreeMap::new(),
        }
    }

    pub fn is_linked(&self, now: Time, first_site: usize, second_site: usize) -> bool {
        let pair = (first_site.min(second_site), first_site.max(second_site));
        let cut_end = self.cut_ends[first_site].max(self.cut_ends[second_site]);
        first_site == second_site || (cut_end <= now && self.pair_cut_ends.get(&pair).is_none_or(|time| *time <= now))
    }

    pub fn send_message(&mut self, now: Time, random: &mut ChaCha8Rng, message: Message) {
        let copy_count = if random.random_bool(self.fault_probability) { random.random_range(0..3) } else { 1 };
        for _ in 0..copy_count {
            let max_milliseconds = if random.random_bool(self.fault_probability) { 20_000 } else { 25 };
            let delay = Duration::from_millis(random.random_range(1..max_milliseconds));
            self.messages.insert((now + delay, random.random()), message.clone());
        }
    }

    pub fn receive_message(&mut self, now: Time) -> Option<Message> {
        self.messages.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }

    /// Stores `notice` from the relay `sender` at `relay`, and passes it on as a `RelayEngine` does.
    pub fn handle_notice(&mut self, now: Time, random: &mut ChaCha8Rng, sender: usize, relay: usize, notice: &Notice) {
        let site = relay / RELAYS_PER_SITE;
        if self.restart_times[relay] > now
            || !self.is_linked(now, sender / RELAYS_PER_SITE, site)
            || !self.tables[relay].store_notice(now, notice)
        {
            return;
        }
        for other in (0..self.tables.len()).filter(|other| ![relay, sender].contains(other)) {
            let is_sibling = other / RELAYS_PER_SITE == site;
            if (notice.site == site && (sender == relay || !is_sibling))
                || (is_sibling && sender / RELAYS_PER_SITE != site)
            {
                self.send_message(
                    now,
                    random,
                    Message::Forward { sender: relay, relay: other, notice: notice.clone() },
                );
            }
        }
    }
}
