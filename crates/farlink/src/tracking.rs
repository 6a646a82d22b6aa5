//! Records the blocking calls in the rank's [tracker](farlink_runtime::calls), from which operators see who waits for whom.

use farlink_runtime::Endpoint;
use farlink_runtime::calls::{CallArguments, CommunicatorId, Function, Peer, Tag, WaitTarget};

use crate::{Communicator, Source};

/// The `peer` or the `tag` of a wildcard.
const WILDCARD: u32 = u32::MAX;

fn describe_collective(arguments: CallArguments) -> WaitTarget {
    WaitTarget { communicator: Some(CommunicatorId::Context(arguments.communicator)), ..WaitTarget::default() }
}

fn describe_message(arguments: CallArguments) -> WaitTarget {
    WaitTarget {
        peer: Some(if arguments.peer == WILDCARD { Peer::Any } else { Peer::WorldRank(arguments.peer) }),
        tag: Some(if arguments.tag == WILDCARD { Tag::Any } else { Tag::Value(arguments.tag.into()) }),
        ..describe_collective(arguments)
    }
}

/// These functions have no totals, so they need no distinct indexes.
const fn define_function(name: &'static str, describe_wait: fn(CallArguments) -> WaitTarget) -> Function {
    Function { name, index: 0, describe_wait }
}

pub(crate) static SEND: Function = define_function("send_message", describe_message);
pub(crate) static RECEIVE: Function = define_function("receive_message", describe_message);
pub(crate) static PROBE: Function = define_function("probe_message", describe_message);
pub(crate) static COLLECTIVE: Function = define_function("collective", describe_collective);
pub(crate) static WAIT: Function = define_function("wait_completion", |_| WaitTarget::default());
pub(crate) static FINALIZE: Function = define_function("finalize_job", |_| WaitTarget::default());

/// Runs a wait that has no single communicator.
#[inline]
pub(crate) fn track_wait<T>(endpoint: &Endpoint, function: &'static Function, wait: impl FnOnce() -> T) -> T {
    endpoint.get_call_tracker().get_thread_record().track_call(function, CallArguments::default(), wait)
}

impl Communicator {
    /// Runs a wait on this communicator. A collective ignores `peer` and `tag`.
    #[inline]
    pub(crate) fn track_wait<T>(
        &self,
        function: &'static Function,
        peer: Source,
        tag: crate::Tag,
        wait: impl FnOnce() -> T,
    ) -> T {
        let peer = if let Source::Rank(rank) = peer { self.get_group().get_member(rank as usize) } else { None };
        let tag = if let crate::Tag::Value(tag) = tag { tag } else { WILDCARD };
        let arguments = CallArguments { communicator: self.0.context, peer: peer.unwrap_or(WILDCARD), tag };
        self.get_endpoint().get_call_tracker().get_thread_record().track_call(function, arguments, wait)
    }
}
