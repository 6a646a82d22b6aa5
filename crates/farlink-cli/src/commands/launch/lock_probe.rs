//! Tests that this node sees the lock of each rank of an attempt. It does not if the nodes share neither the secret file
//! nor the directory of the record, or if their locks are local.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use farlink_campaign::Attempt;

use crate::commands::attempt_lock::is_attempt_locked;

/// The interval between two tests for a rank that has not started yet.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// A thread, because each of thousands of tests takes a round trip to the file server.
pub struct LockProbe {
    /// The thread waits for a missing lock while this is present.
    retry_sender: Option<Sender<()>>,
    results: Receiver<Result<(), u32>>,
}

impl LockProbe {
    pub fn start_thread(paths: [PathBuf; 2], mut ranks: Range<u32>, attempt: Attempt) -> io::Result<Self> {
        let ((retry_sender, retries), (result_sender, results)) = (mpsc::channel(), mpsc::channel());
        let wait_for_lock = move |rank: u32| {
            let has_lock = || is_attempt_locked(&paths, rank..rank + 1, attempt).unwrap_or(false);
            while !has_lock() {
                if retries.recv_timeout(RETRY_INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                    return has_lock();
                }
            }
            true
        };
        farlink_net::spawn_thread("farlink-locks".into(), move || {
            let _ = result_sender.send(ranks.find(|rank| !wait_for_lock(*rank)).map_or(Ok(()), Err));
        })?;
        Ok(Self { retry_sender: Some(retry_sender), results })
    }

    /// Returns the result once: an error has the first world rank without a visible lock. Ranks that `have_joined` all hold theirs.
    pub fn poll_result(&mut self, have_joined: bool) -> Option<Result<(), u32>> {
        self.retry_sender.take_if(|_| have_joined);
        self.results.try_recv().ok()
    }
}
