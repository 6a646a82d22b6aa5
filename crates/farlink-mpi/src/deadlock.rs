//! Finds a site that waits forever for ranks that have called `MPI_Finalize` after a verdict.
//!
//! A rank that gets an error may finalize without its part in a site-local collective, and the native library cannot fail
//! that call at the other ranks. But they may also be writing a checkpoint, which takes any time. So the site is deadlocked
//! only if one rank has finalized, and *every* other has stayed in one MPI call for `failure_timeout`.
//!
//! A blocked rank whose successor has finalized sends a token around the site. Blocked ranks pass it on, and others drop it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_codec::Layout;
use farlink_proto::{Error, Pattern, ReceiveRequest, SendMode, SendRequest};

use crate::call_activity::sample_is_blocked;
use crate::session::Session;

/// No communicator has this context. A token is an empty message, whose tag is the rank that has created it.
const TOKEN_CONTEXT: u64 = u64::MAX - 1;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the first rank after this one, around the site, that is not known to have finalized.
fn find_open_successor(session: &Session) -> u32 {
    let has_finalized = |rank: &u32| {
        let pattern = Pattern { source: Some(*rank), context: TOKEN_CONTEXT, tag: Some(u32::MAX) };
        matches!(session.endpoint.probe_message(&pattern, None), Err(Error::PeerFinalized { .. }))
    };
    iter_successors(session).find(|rank| !has_finalized(rank)).unwrap_or(session.rank)
}

/// Iterates around the site, and ends with this rank.
fn iter_successors(session: &Session) -> impl Iterator<Item = u32> {
    (session.rank + 1..session.site_ranks.end).chain(session.site_ranks.start..=session.rank)
}

fn send_token(session: &Session, destination: u32, creator: u32) {
    let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(Vec::new()));
    session.endpoint.post_send(SendRequest { destination, context: TOKEN_CONTEXT, tag: creator, layout, mode, buffer });
}

/// Returns once the site is deadlocked, with the rank after this one, which has finalized. `main_thread` must have stayed
/// in one call for `timeout` at each other rank.
///
/// # Errors
///
/// This rank has finalized, or the site has lost a rank, which ends it anyway.
pub fn wait_for_deadlock(session: &Session, main_thread: usize, timeout: Duration) -> Result<u32, Error> {
    let (endpoint, mut active_time) = (&session.endpoint, Instant::now());
    let post_receive = || {
        endpoint.post_receive(ReceiveRequest {
            pattern: Pattern { source: None, context: TOKEN_CONTEXT, tag: None },
            group: Some(Arc::new(session.site_ranks.clone().into())),
            gate: None,
            buffer: Box::new(Vec::new()),
        })
    };
    let (mut receive, mut sample_time) = (post_receive(), active_time);
    let successor = iter_successors(session).next().expect("a site has a rank");
    loop {
        let has_token = endpoint.sleep_until(Some(sample_time), || receive.is_complete());
        let now = Instant::now();
        if !sample_is_blocked(main_thread) {
            active_time = now;
        }
        let destination = (now - active_time >= timeout).then(|| find_open_successor(session));
        if !has_token {
            sample_time = now + SAMPLE_INTERVAL;
            if let Some(destination) = destination.filter(|rank| *rank != successor) {
                send_token(session, destination, session.rank);
            }
            continue;
        }
        let creator = receive.take_completion().expect("the receive is complete").result?.tag;
        receive = post_receive();
        match destination {
            Some(_) if creator == session.rank => return Ok(successor),
            // The token of a rank that has finalized meanwhile would circulate forever.
            Some(destination)
                if !iter_successors(session).take_while(|rank| *rank != destination).any(|rank| rank == creator) =>
            {
                send_token(session, destination, creator);
            }
            _ => {}
        }
    }
}
