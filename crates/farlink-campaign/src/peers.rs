//! What a launcher knows of the other launchers, also of earlier and duplicate submissions.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_proto::{Notice, Time};

use crate::status::{NoticeBody, Status};

/// A launcher without a new notice for this long may have been killed. That only affects which launcher is preferred.
pub(crate) const SILENCE_THRESHOLD: Duration = Duration::from_secs(5);

pub(crate) struct Peer {
    pub id: u64,
    pub site: usize,
    pub status: Status,
    pub deadline: Option<Time>,
    /// When the first known notice, and the last one, reached the relays.
    pub first_heard_time: Time,
    pub heard_time: Time,
    sequence: u64,
}

impl Peer {
    pub fn is_live(&self, now: Time) -> bool {
        self.status.stop.is_none() && now - self.heard_time < SILENCE_THRESHOLD
    }
}

/// By launcher id.
#[derive(Default)]
pub(crate) struct Peers(BTreeMap<u64, Peer>);

impl Peers {
    /// Stores `notice`, which reached a relay at `time`, unless it is outdated or malformed.
    pub fn record_notice(&mut self, time: Time, notice: &Notice) {
        let previous = self.0.get(&notice.author);
        if previous.is_none_or(|peer| peer.sequence < notice.sequence)
            && let Ok((status, time_left)) = postcard::from_bytes::<NoticeBody>(&notice.body)
        {
            // A delay only makes an estimate later.
            let estimates = [previous.and_then(|peer| peer.deadline), time_left.map(|time_left| time + time_left)];
            let (deadline, &Notice { author: id, site, sequence, .. }) =
                (estimates.into_iter().flatten().min(), notice);
            let first_heard_time = previous.map_or(time, |peer| peer.first_heard_time);
            self.0.insert(id, Peer { id, site, status, deadline, first_heard_time, heard_time: time, sequence });
        }
    }

    pub fn iter_site(&self, site: usize) -> impl DoubleEndedIterator<Item = &Peer> {
        self.0.values().filter(move |peer| peer.site == site)
    }

    pub fn iter_selected(&self, ids: &[u64]) -> impl Iterator<Item = &Peer> + Clone {
        ids.iter().filter_map(|id| self.0.get(id))
    }

    /// Returns the live launcher of `site` that started last.
    pub fn find_current(&self, now: Time, site: usize) -> Option<&Peer> {
        self.iter_site(site).rfind(|peer| peer.is_live(now))
    }

    /// Returns the value of [`Status::known_launchers`]. Only recent launchers may still read it.
    pub fn list_known_launchers(&self, now: Time) -> Vec<(u64, bool)> {
        let recent = self.0.values().filter(|peer| now - peer.heard_time < 12 * SILENCE_THRESHOLD);
        recent.map(|peer| (peer.id, peer.status.stop.is_some())).collect()
    }
}
