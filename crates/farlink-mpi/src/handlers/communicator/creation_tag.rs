//! Tags that separate concurrent native creations, which all have `Session::creation_world` as their parent.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::abi::error::Result;
use crate::state::session::get_session;
use crate::transfer::collective::SiteVote;

/// A prime. Every MPI supports tags up to 32767.
const TAG_COUNT: u64 = 32749;

static RESERVED_TAGS: Mutex<BTreeSet<i32>> = Mutex::new(BTreeSet::new());

/// A tag that no other creation of this process uses.
pub struct CreationTag(pub i32);

impl CreationTag {
    /// Reserves the same tag at each of the world ranks `members`, which are at this site and all pass `context`.
    pub fn reserve_tag(members: &[u32], context: u64) -> Result<Self> {
        let vote = get_session().get_agreement().has_threaded_rank.then(|| SiteVote::new(context, members));
        let mut tag = (context % TAG_COUNT) as i32;
        for attempt in 0u64.. {
            let is_free = RESERVED_TAGS.lock().insert(tag);
            let reserved = is_free.then(|| Self(tag));
            let is_accepted = vote.as_ref().map_or(Ok(true), |vote| vote.is_unanimous(is_free))?;
            if let Some(reserved) = reserved.filter(|_| is_accepted) {
                return Ok(reserved);
            }
            // Two creations that have refused each other's tag continue with different sequences.
            let checksum = farlink_codec::compute_crc([context, attempt].map(u64::to_le_bytes).as_flattened());
            tag = (u64::from(checksum) % TAG_COUNT) as i32;
        }
        unreachable!("a process has fewer threads than tags")
    }
}

impl Drop for CreationTag {
    fn drop(&mut self) {
        RESERVED_TAGS.lock().remove(&self.0);
    }
}
