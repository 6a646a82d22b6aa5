//! Receives and probes from `MPI_ANY_SOURCE`. The endpoint looks at this site first, so the other sites get their turns here.

use farlink_proto::{Envelope, Error, Pattern};
use farlink_runtime::ClaimedMessage;

use super::create_pattern;
use super::transfer::Receive;
use crate::call::Spanning;
use crate::datatype::Buffer;
use crate::session::get_session;

/// Returns the envelope of a message that has arrived. Unless `is_local_first`, it prefers one from another site.
pub fn probe_message(
    communicator: &Spanning,
    pattern: &Pattern,
    is_local_first: bool,
) -> Result<Option<Envelope>, Error> {
    let (endpoint, group) = (&get_session().endpoint, Some(&*communicator.member_set));
    // After an error of the wide area, a site-local message still matches.
    if !is_local_first && let Ok(Some(envelope)) = endpoint.get_wide_area().probe_message(pattern, group) {
        return Ok(Some(envelope));
    }
    endpoint.probe_message(pattern, group)
}

/// Like `probe_message`, but removes the message from matching.
pub fn claim_message(
    communicator: &Spanning,
    pattern: &Pattern,
    is_local_first: bool,
) -> Result<Option<ClaimedMessage>, Error> {
    let (endpoint, group) = (&get_session().endpoint, Some(&*communicator.member_set));
    if !is_local_first && let Ok(Some(message)) = endpoint.get_wide_area().claim_message(pattern, group) {
        return Ok(Some(message.into()));
    }
    endpoint.claim_message(pattern, group)
}

pub fn post_receive(buffer: Buffer, tag: i32, communicator: &Spanning) -> Receive {
    let pattern = create_pattern(communicator, None, tag);
    match claim_message(communicator, &pattern, communicator.wildcard_turn.is_receive_local()) {
        Ok(Some(message)) => Receive::post_claimed(buffer, &message, communicator),
        // The posted receive reports the error.
        Ok(None) | Err(_) => Receive::post_receive(buffer, None, tag, communicator),
    }
}
