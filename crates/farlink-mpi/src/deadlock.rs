//! Finds a site that waits forever for ranks that have called `MPI_Finalize` after a verdict.
//!
//! A rank that gets an error may finalize without its part in a site-local collective, and the native library cannot fail
//! that call at the other ranks. But they may also be writing a checkpoint, which takes any time. So the site is deadlocked
//! only if one rank has finalized, and *every* other has been blocked for `failure_timeout`: its main thread has stayed in one
//! MPI call, and the rest of the program has been idle, and no rank of another site can still send to it.
//! Without that evidence, the site keeps waiting.
//!
//! A blocked rank whose successor has finalized sends a token around the site. Blocked ranks pass it on, and others drop it.
//! A token skips a finalized rank only with its consent, because another thread of that rank may still work.

use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_codec::Layout;
use farlink_proto::{Error, Pattern, ReceiveRequest, SendMode, SendRequest};
use farlink_runtime::Request;

use crate::call_activity::sample_is_blocked;
use crate::session::Session;
use crate::thread_activity::is_program_idle;

/// No communicator has this context. A token is an empty message, whose tag is the rank that has created it.
const TOKEN_CONTEXT: u64 = u64::MAX - 1;
/// A finalized rank cannot send, so its consent is a posted receive in this context, which a synchronous send finds.
const CONSENT_CONTEXT: u64 = u64::MAX - 2;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the reason why `rank` can send nothing further to this one.
fn find_source_error(session: &Session, rank: u32) -> Option<Error> {
    let pattern = Pattern { source: Some(rank), context: TOKEN_CONTEXT, tag: Some(u32::MAX) };
    session.endpoint.probe_message(&pattern, None).err()
}

/// A verdict need not concern every rank, and the blocked call may be waiting for one that still computes.
fn has_open_remote_rank(session: &Session) -> bool {
    let mut remote_ranks =
        (0..session.site_ranks.start).chain(session.site_ranks.end..session.endpoint.get_job().get_world_size());
    remote_ranks.any(|rank| find_source_error(session, rank).is_none())
}

/// Returns the first rank after this one, around the site, that is not known to have finalized.
fn find_open_successor(session: &Session) -> u32 {
    let has_finalized = |rank: &u32| matches!(find_source_error(session, *rank), Some(Error::PeerFinalized { .. }));
    iter_successors(session).find(|rank| !has_finalized(rank)).unwrap_or(session.rank)
}

/// Iterates around the site, and ends with this rank.
fn iter_successors(session: &Session) -> impl Iterator<Item = u32> {
    (session.rank + 1..session.site_ranks.end).chain(session.site_ranks.start..=session.rank)
}

fn post_send(session: &Session, destination: u32, context: u64, tag: u32, mode: SendMode) -> Request {
    let (layout, buffer) = (Layout::BYTES, Box::new(Vec::new()));
    session.endpoint.post_send(SendRequest { destination, context, tag, layout, mode, buffer })
}

fn post_receive(session: &Session, context: u64) -> Request {
    session.endpoint.post_receive(ReceiveRequest {
        pattern: Pattern { source: None, context, tag: None },
        group: Some(Arc::new(session.site_ranks.clone().into())),
        gate: None,
        buffer: Box::new(Vec::new()),
    })
}

fn send_token(session: &Session, destination: u32, creator: u32) {
    post_send(session, destination, TOKEN_CONTEXT, creator, SendMode::Standard);
}

/// Lets tokens skip this rank, which is about to finalize, if it knows a verdict and has no other work.
pub fn consent_to_site_end(session: &Session) {
    if session.has_verdict() && is_program_idle() {
        // Each other rank asks at most once.
        (1..session.site_ranks.len()).for_each(|_| drop(post_receive(session, CONSENT_CONTEXT)));
    }
}

fn request_consent(session: &Session, finalized_rank: u32) -> bool {
    let mut send = post_send(session, finalized_rank, CONSENT_CONTEXT, 0, SendMode::Synchronous);
    session.endpoint.wait_request(&mut send).result.is_ok()
}

/// Returns once the site is deadlocked, with the rank after this one, which has finalized. Each rank that has not must have
/// been blocked for `timeout`.
///
/// Returns `None` if this rank has finalized, a finalized rank does not consent, or the site has lost a rank.
pub fn wait_for_deadlock(session: &Session, timeout: Duration) -> Option<u32> {
    let (endpoint, mut active_time, mut consent_count) = (&session.endpoint, Instant::now(), 0);
    let (mut receive, mut sample_time) = (post_receive(session, TOKEN_CONTEXT), active_time);
    let successor = iter_successors(session).next().expect("a site has a rank");
    let iter_skipped_ranks = |destination: u32| iter_successors(session).take_while(move |rank| *rank != destination);
    loop {
        let has_token = endpoint.sleep_until(Some(sample_time), || receive.is_complete());
        let now = Instant::now();
        if !(sample_is_blocked() && is_program_idle()) {
            active_time = now;
        }
        let destination =
            (now - active_time >= timeout && !has_open_remote_rank(session)).then(|| find_open_successor(session));
        for rank in destination.into_iter().flat_map(iter_skipped_ranks).skip(consent_count) {
            request_consent(session, rank).then_some(())?;
            consent_count += 1;
        }
        if !has_token {
            sample_time = now + SAMPLE_INTERVAL;
            if let Some(destination) = destination.filter(|rank| *rank != successor) {
                send_token(session, destination, session.rank);
            }
            continue;
        }
        let creator = receive.take_completion().expect("the receive is complete").result.ok()?.tag;
        receive = post_receive(session, TOKEN_CONTEXT);
        match destination {
            Some(_) if creator == session.rank => return Some(successor),
            // The token of a rank that has finalized meanwhile would circulate forever.
            Some(destination) if !iter_skipped_ranks(destination).any(|rank| rank == creator) => {
                send_token(session, destination, creator);
            }
            _ => {}
        }
    }
}
