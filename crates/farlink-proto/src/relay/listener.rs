//! Accepted connections until their hello, and the refusal of clients.

use std::collections::VecDeque;
use std::time::Duration;

use super::api::{Refusal, RelayEvent};
use super::context::{Context, Role};
use super::link::Peer;
use super::siblings::Siblings;
use super::timers::Timer;
use crate::connection::HANDSHAKE_TIMEOUT;
use crate::wire::handshake::{Client, Hello, PROTOCOL_VERSION, encode_answer};
use crate::{Action, ConnectError, ConnectionId, Frame, Network, Time, WireError};

/// A refused peer dials again within this time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Listener {
    deadlines: VecDeque<(Time, ConnectionId)>,
    last_refusal: Option<(Time, String)>,
}

impl Listener {
    pub fn accept_connection(&mut self, now: Time, context: &mut Context, network: Network) -> ConnectionId {
        let connection = context.table.add_connection(Role::Accepted(network));
        context.table.record_handshake_start(now, connection);
        self.deadlines.push_back((now + HANDSHAKE_TIMEOUT, connection));
        context.timers.schedule_timer(Timer::Handshakes, now + HANDSHAKE_TIMEOUT);
        connection
    }

    pub fn expire_handshakes(&mut self, now: Time, context: &mut Context) {
        while let Some((_, id)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if context
                .table
                .get_connection(id)
                .is_some_and(|connection| matches!(connection.role, Role::Accepted(_) | Role::Answered))
            {
                context.table.close_connection(id);
            }
        }
        context.timers.schedule_timer(Timer::Handshakes, self.deadlines.front().map(|(deadline, _)| *deadline));
    }

    /// Gives the connection its role and sends the answer, or sends the refusal.
    pub fn answer_client(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        network: Network,
        result: Result<(Role, Frame), Refusal>,
    ) {
        let (role, answer) = result.unwrap_or_else(|refusal| {
            let answer = encode_answer::<()>(Err(&refusal));
            if network == Network::Wan {
                self.record_refusal(now, format!("from another site, because {refusal}"));
            }
            context.push_event(RelayEvent::Refused(refusal));
            (Role::Answered, answer)
        });
        context.table.get_connection_mut(id).into_iter().for_each(|connection| connection.role = role);
        match role {
            Role::Rank { lane, .. } => context.table.push_action(Action::Classify { connection: id, lane }),
            Role::Peer(role) => context.table.push_action(Action::Classify { connection: id, lane: role.lane }),
            _ => {}
        }
        context.table.send_frame(id, answer);
    }

    pub fn record_refusal(&mut self, now: Time, description: String) {
        self.last_refusal = Some((now, description));
    }

    /// Returns the last failure to dial `peer`, or the recent refusal of a client if that says more about its silence.
    pub fn explain_peer_error(&self, now: Time, peer: &Peer) -> Option<ConnectError> {
        let is_unexplained = !peer.is_live() && !peer.get_error().is_some_and(ConnectError::is_misconfiguration);
        let refusal = self.last_refusal.as_ref().filter(|(time, _)| is_unexplained && now - *time < REFUSAL_LIFETIME);
        refusal.map(|(_, text)| ConnectError::InboundRefused(text.clone())).or_else(|| peer.get_error().cloned())
    }
}

/// Returns the hello in `frame`, unless it has another protocol version.
pub(crate) fn decode_hello(frame: &Frame) -> Result<Result<Hello, Refusal>, WireError> {
    match frame.decode_message()? {
        PROTOCOL_VERSION => frame.decode_message().map(Ok),
        version => Ok(Err(Refusal::VersionMismatch { relay: PROTOCOL_VERSION, client: version })),
    }
}

/// Refuses a `hello` on `network`, unless this relay serves its client there. `job_digest` is that of `context.job`.
pub(crate) fn check_hello(
    (context, job_digest): (&Context, u64),
    siblings: &Siblings,
    network: Network,
    hello: &Hello,
) -> Result<(), Refusal> {
    let job = &context.job;
    let is_expected = match &hello.client {
        Client::Rank { identity, .. } => {
            network == Network::Lan && job.sites[context.site].ranks.contains(&identity.rank)
        }
        Client::Relay { relay, .. } => {
            network == Network::Wan && job.relays.get(*relay).is_some_and(|relay| relay.site != context.site)
        }
        Client::Sibling { relay, .. } => network == Network::Lan && siblings.expects_relay(*relay),
        Client::Operator(_) => true,
    };
    if hello.job_digest != job_digest {
        Err(Refusal::JobMismatch { settings: job.list_shared_settings() })
    } else if hello.relay != context.relay || !is_expected {
        Err(Refusal::WrongListener { relay: job.relays[context.relay].name.clone() })
    } else {
        Ok(())
    }
}
