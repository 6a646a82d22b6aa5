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
use crate::{Action, ConnectError, ConnectionId, Frame, Launch, Network, Time, WireError};

/// A refused peer dials again within this time.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Listener {
    deadlines: VecDeque<(Time, ConnectionId)>,
    last_refusal: Option<(Time, String)>,
    last_mismatch: Option<(Time, String)>,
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
            Role::Rank { lane, .. } => {
                self.last_mismatch = None;
                context.table.push_action(Action::Classify { connection: id, lane });
            }
            Role::Peer(role) => context.table.push_action(Action::Classify { connection: id, lane: role.lane }),
            _ => {}
        }
        context.table.send_frame(id, answer);
    }

    pub fn record_refusal(&mut self, now: Time, description: String) {
        self.last_refusal = Some((now, description));
    }

    /// Records the `refusal` of the LAN client that sent `hello`, if that may be a rank with another release or job file.
    /// Returns its rank and its launch if it is known to be one.
    pub fn record_mismatch(&mut self, now: Time, hello: &Frame, refusal: &Refusal) -> Option<(u32, Launch)> {
        let (client, rank) = match (refusal, hello.decode_message()) {
            (Refusal::VersionMismatch { .. }, _) => ("a rank or a command", None),
            (Refusal::JobMismatch { .. }, Ok(Hello { client: Client::Rank { identity, launch, .. }, .. })) => {
                ("a rank", Some((identity.rank, launch)))
            }
            _ => return None,
        };
        self.last_mismatch = Some((now, format!("{client} of its site, because {refusal}")));
        rank
    }

    pub fn get_last_mismatch(&self, now: Time) -> Option<(String, Duration)> {
        self.last_mismatch.as_ref().map(|(time, description)| (description.clone(), now - *time))
    }

    /// Returns the last failure to dial `peer`, or the recent refusal of a client if that says more about its silence.
    pub fn explain_peer_error(&self, now: Time, peer: &Peer) -> Option<ConnectError> {
        let is_unexplained = !peer.is_live() && !peer.get_error().is_some_and(ConnectError::is_misconfiguration);
        let refusal = self.last_refusal.as_ref().filter(|(time, _)| is_unexplained && now - *time < REFUSAL_LIFETIME);
        refusal.map(|(_, text)| ConnectError::InboundRefused(text.clone())).or_else(|| peer.get_error().cloned())
    }
}

/// Returns the client of a hello on `network`, if this relay serves it there.
pub(crate) fn check_hello(
    context: &Context,
    siblings: &Siblings,
    network: Network,
    frame: &Frame,
) -> Result<Result<Client, Refusal>, WireError> {
    let (job, version) = (&context.job, frame.decode_message()?);
    if version != PROTOCOL_VERSION {
        return Ok(Err(Refusal::VersionMismatch { relay: PROTOCOL_VERSION, client: version }));
    }
    let hello: Hello = frame.decode_message()?;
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
    Ok(if hello.job_digest != context.job_digest {
        Err(Refusal::JobMismatch { settings: job.list_shared_settings() })
    } else if hello.relay != context.relay || !is_expected {
        Err(Refusal::WrongListener { relay: job.relays[context.relay].name.clone() })
    } else {
        Ok(hello.client)
    })
}
