//! Keeps a failure from stranding members in the native creation of a communicator, which nothing can interrupt.
//!
//! The members of a site enter that call only after `collective::confirm_within_site`, so all of them do or none. If
//! one of them then dies before the call ends, the others cannot return, and exit instead.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::Duration;

use farlink_proto::RankSet;
use parking_lot::Mutex;

use crate::objects::group::create_rank_set;
use crate::state::session::get_session;

/// A creation that has lost a member for this long will not end.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The members of each creation in progress.
static CREATIONS: Mutex<Vec<Weak<RankSet>>> = Mutex::new(Vec::new());

/// Runs `create`, a blocking native call among the world ranks `members`.
pub fn run_creation<T>(members: &[u32], create: impl FnOnce() -> T) -> T {
    let members = Arc::new(create_rank_set(members));
    let mut creations = CREATIONS.lock();
    creations.retain(|creation| creation.strong_count() > 0);
    creations.push(Arc::downgrade(&members));
    drop(creations);
    create()
}

/// Blocks until a creation is stranded, and returns the failure of its member. It polls, so call it after a declared failure.
pub fn wait_for_stranded_creation() -> farlink_proto::Error {
    let find_failure = |creation: &Weak<RankSet>| get_session().endpoint.check_group(&*creation.upgrade()?).err();
    loop {
        let mut failed = CREATIONS.lock().clone();
        failed.retain(|creation| find_failure(creation).is_some());
        thread::sleep(CHECK_INTERVAL);
        if let Some(error) = failed.iter().find_map(find_failure) {
            return error;
        }
    }
}
