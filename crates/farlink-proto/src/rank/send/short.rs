//! Short sends that complete within their posting call. They need no buffer object, no operation and no event.

use farlink_codec::Layout;

use crate::Time;
use crate::defect::Defect;
use crate::rank::RankEngine;
use crate::rank::api::{OperationId, SendMode, SendRequest};
use crate::rank::budgets::CopyCharge;
use crate::rank::send::inline_budget::ALWAYS_INLINE_LENGTH;
use crate::rank::send::outbound::Source;
use crate::wire::routed::{Channel, MessageClass};

/// The bytes of a short message, and unspecified ones behind them.
pub(crate) type ShortPayload = [u8; ALWAYS_INLINE_LENGTH as usize];

/// The parameters of a send without its data. They are those of a [`SendRequest`].
pub struct SendHeader {
    /// World rank.
    pub destination: u32,
    /// Id of the communicator.
    pub context: u64,
    /// The tag.
    pub tag: u32,
    /// The primitive widths of the packed message.
    pub layout: Layout,
    /// When the send completes.
    pub mode: SendMode,
    /// The packed size in bytes.
    pub length: u64,
}

/// A send with a copy of its data.
pub struct ShortSend {
    header: SendHeader,
    payload: ShortPayload,
}

impl ShortSend {
    /// Lets `fill` write the packed message. Returns `None` if `header` is that of a long or a synchronous send.
    #[inline]
    pub fn copy_message(header: SendHeader, fill: impl FnOnce(&mut [u8])) -> Option<Self> {
        let is_short = header.length <= ALWAYS_INLINE_LENGTH && header.mode != SendMode::Synchronous;
        is_short.then(|| {
            let mut send = Self { header, payload: [0; _] };
            fill(&mut send.payload[..send.header.length as usize]);
            send
        })
    }
}

/// A send that a pair has yet to number.
pub(crate) enum NewSend {
    Posted(OperationId, SendRequest),
    Copied(ShortSend, CopyCharge),
}

impl NewSend {
    /// Returns the destination, the channel and the length.
    pub fn describe_message(&self) -> (u32, Channel, u64) {
        match self {
            Self::Posted(_, send) => (send.destination, (send.context, send.tag), send.buffer.get_length()),
            Self::Copied(ShortSend { header, .. }, _) => {
                (header.destination, (header.context, header.tag), header.length)
            }
        }
    }

    /// Returns the class of a message that does not overtake, the mode, the data, and the charge for a copy.
    pub fn split_send(self) -> (MessageClass, SendMode, Source, Option<CopyCharge>) {
        let create_class = |context, layout: Layout, mode, is_buffered| {
            let is_synchronous = mode == SendMode::Synchronous && !Defect::CompleteSynchronousSendEarly.is_active();
            MessageClass { context, layout: layout.get_period().clone(), is_synchronous, is_buffered, overtaking: None }
        };
        match self {
            Self::Posted(operation, SendRequest { context, layout, mode, buffer, .. }) => {
                (create_class(context, layout, mode, buffer.is_buffered()), mode, Source::new(operation, buffer), None)
            }
            Self::Copied(ShortSend { header: SendHeader { context, layout, mode, .. }, payload }, charge) => {
                (create_class(context, layout, mode, false), mode, Source::Short(payload), Some(charge))
            }
        }
    }
}

impl RankEngine {
    /// Completes `send` at once if its copy fits `send_buffer`, and returns whether it has. Otherwise nothing has happened,
    /// and [`post_send`](Self::post_send) waits for room or reports the error.
    pub fn try_send(&mut self, now: Time, send: ShortSend) -> bool {
        let (SendHeader { destination, length, mode, .. }, budgets) = (&send.header, &self.pairs.resources.budgets);
        let may_send = self.check_send(*destination).is_ok();
        let charge = may_send.then(|| budgets.try_charge_copy(*length, *mode == SendMode::Blocking)).flatten();
        charge.map(|charge| self.add_short_send(now, send, charge)).is_some()
    }

    /// Posts a send whose completion the front end has reported before finalize, and whose copy it has charged with
    /// [`CopyReservation::try_charge_copy`](crate::CopyReservation::try_charge_copy). Finalize reports its failure.
    pub fn post_charged_send(&mut self, now: Time, send: ShortSend) {
        let charge = self.pairs.resources.budgets.adopt_charge(send.header.length);
        match self.run_state.check_peer(send.header.destination) {
            Ok(()) => self.add_short_send(now, send, charge),
            Err(error) => _ = self.pairs.resources.late_error.get_or_insert(error),
        }
    }

    #[inline]
    fn add_short_send(&mut self, now: Time, send: ShortSend, charge: CopyCharge) {
        self.transmitter.add_message(now, &mut self.pairs, &self.connections, NewSend::Copied(send, charge));
        self.batch_output(now);
    }
}
