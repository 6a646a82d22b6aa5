//! Tells a blocking wildcard probe that no message can arrive any longer.

use std::sync::Arc;

use farlink_proto::{Error, Pattern, RankSet, ReceiveRequest};

use crate::{Endpoint, Request};

/// No rank sends in this context.
const UNUSED_CONTEXT: u64 = u64::MAX;

/// A wildcard receive that never matches. Both paths follow the finalization of a group only for posted receives.
pub struct SourceWatch<'a> {
    endpoint: &'a Endpoint,
    request: Request,
}

impl<'a> SourceWatch<'a> {
    /// Starts to watch the members of `group`.
    pub fn start_watch(endpoint: &'a Endpoint, group: Arc<RankSet>) -> Self {
        let (pattern, buffer) = (Pattern { source: None, context: UNUSED_CONTEXT, tag: None }, Box::new(Vec::new()));
        let request = endpoint.post_receive(ReceiveRequest { pattern, group: Some(group), gate: None, buffer });
        Self { endpoint, request }
    }

    /// Returns an error if the other members have all finalized, and every message of the group has arrived. A probe
    /// that finds nothing *after* this call would wait forever.
    pub fn find_stall(&self) -> Option<Error> {
        self.request.find_error().or_else(|| self.endpoint.find_stall(&self.request))
    }
}

impl Drop for SourceWatch<'_> {
    fn drop(&mut self) {
        self.endpoint.cancel_receive(&self.request);
    }
}
