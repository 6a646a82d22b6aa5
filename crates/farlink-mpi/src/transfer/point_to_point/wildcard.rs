//! Receives and probes from `MPI_ANY_SOURCE`. The endpoint looks at this site first, so the other sites get their turns here.

use std::task::Poll;

use farlink_proto::{Envelope, Pattern, ReceiveRequest};
use farlink_runtime::{ClaimedMessage, ProbeResult, ProbeScope};

use super::create_pattern;
use super::operations::Receive;
use crate::objects::communicator::Spanning;
use crate::objects::datatype::Buffer;
use crate::state::session::get_session;

/// Returns the envelope of a message that has arrived. Unless `is_local_first`, it prefers one from another site
/// whose payload has arrived too.
pub fn probe_message(
    communicator: &Spanning,
    pattern: &Pattern,
    is_local_first: bool,
    scope: ProbeScope,
) -> ProbeResult<Envelope> {
    let (endpoint, group) = (&get_session().endpoint, Some(&*communicator.member_set));
    // After an error of the wide area, a site-local message still matches.
    if !is_local_first
        && let Ok(Poll::Ready(Some(envelope))) =
            endpoint.get_wide_area().probe_message(pattern, group, ProbeScope::Payload)
    {
        return Ok(Poll::Ready(Some(envelope)));
    }
    endpoint.poll_probe(pattern, group, scope)
}

/// Like `probe_message`, but removes the message from matching.
pub fn claim_message(
    communicator: &Spanning,
    pattern: &Pattern,
    is_local_first: bool,
    scope: ProbeScope,
) -> ProbeResult<ClaimedMessage> {
    let (endpoint, group) = (&get_session().endpoint, Some(&*communicator.member_set));
    if !is_local_first
        && let Ok(Poll::Ready(Some(message))) =
            endpoint.get_wide_area().claim_message(pattern, group, ProbeScope::Payload)
    {
        return Ok(Poll::Ready(Some(message.into())));
    }
    endpoint.poll_claim(pattern, group, scope)
}

pub fn post_receive(buffer: Buffer, tag: i32, communicator: &Spanning) -> Receive {
    if communicator.wildcard_turn.is_receive_local() {
        return Receive::post_receive(buffer, None, tag, communicator);
    }
    let (pattern, group) = (create_pattern(communicator, None, tag), Some(communicator.member_set.clone()));
    Receive::start_request(buffer, communicator, |buffer| {
        get_session().endpoint.post_remote_first_receive(ReceiveRequest { pattern, group, gate: None, buffer })
    })
}
