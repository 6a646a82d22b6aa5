//! The records that two ranks of a site exchange. Their order on a connection is the order of processing.

use std::io;
use std::ops::Range;

use farlink_proto::{Envelope, RankSet, Selector};
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// The bytes before a record's payload.
pub(crate) const HEADER_LENGTH: usize = size_of::<Header>();

const KIND_PUSHED: u32 = 1;
const KIND_ANNOUNCED: u32 = 2;
const KIND_SYNCHRONOUS: u32 = 3;
const KIND_FRAGMENT: u32 = 4;
const KIND_CONTROL: u32 = 5;
const KIND_CONTACTS: u32 = 6;
/// The [`SendFlags`] in the kind of an envelope.
const BUFFERED_FLAG: u32 = 1 << 8;
const DIRECT_FLAG: u32 = 1 << 9;

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Header {
    kind: U32,
    tag: U32,
    /// The context of an envelope, or the sequence number of a fragment.
    identifier: U64,
    length: U64,
}

/// Determines when a message's payload follows its envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transfer {
    /// At once, charged to the sender's credit.
    Pushed,
    /// After a [`Control::Request`], which the receiver sends once it has a matching receive or room to store it.
    Announced,
    /// After a [`Control::Request`], which the receiver sends once it has a matching receive.
    Synchronous,
}

/// The properties of a send that its receiver needs.
#[derive(Clone, Copy, Default)]
pub(crate) struct SendFlags {
    pub is_buffered: bool,
    /// Whether a [`Control::DirectRequest`] may replace the [`Control::Request`].
    pub is_direct: bool,
}

/// A decoded record. Sequence numbers are implicit: they count the envelopes from one sender.
pub(crate) enum Record<'a> {
    /// A new message, and the first bytes of its payload.
    Envelope {
        envelope: Envelope,
        transfer: Transfer,
        flags: SendFlags,
        payload: &'a [u8],
    },
    /// The next bytes of a message's payload.
    Fragment {
        sequence: u64,
        payload: &'a [u8],
    },
    Control(Control),
    /// The next entries of the sender's [`ContactLog`](super::contact_log::ContactLog).
    Contacts(&'a [u8]),
}

impl Record<'_> {
    /// Returns whether the record concerns messages. The native channel carries only these, and numbers them.
    #[inline]
    pub(crate) fn is_ordered(&self) -> bool {
        match self {
            Self::Envelope { .. } | Self::Fragment { .. } => true,
            Self::Control(control) => control.is_ordered(),
            Self::Contacts(_) => false,
        }
    }
}

/// A record without payload.
#[derive(Serialize, Deserialize)]
pub(crate) enum Control {
    /// Asks for the payload of a message that was not pushed.
    Request {
        sequence: u64,
    },
    /// The receiver is finalizing, and discards the message.
    Reject {
        sequence: u64,
    },
    /// Precedes the first envelope, which waits for the `Credit` that answers it.
    RequestCredit,
    /// Adds credit for pushed messages.
    Credit {
        byte_count: u64,
    },
    /// Asks for a `ReturnCredit`.
    RecallCredit,
    /// Gives up all unused credit for pushed messages.
    ReturnCredit {
        byte_count: u64,
    },
    /// Envelopes below this sequence number may be sent.
    EnvelopeCredit {
        sequence_end: u64,
    },
    /// The envelope credit is exhausted, and a receive or a probe matches none of the envelopes below `received_end`.
    Demand {
        selector: Selector,
        received_end: u64,
    },
    /// Asks for a `FlushAcknowledgment`, which proves that all earlier records were processed.
    Flush {
        record_count: u64,
    },
    FlushAcknowledgment {
        record_count: u64,
    },
    /// Subscribes both ranks to each other's notices and summaries.
    Subscribe,
    /// Asks for every present and future entry of the peer's contact log.
    RequestContacts,
    /// Asks for a `ProbeAnswer`.
    Probe,
    ProbeAnswer,
    /// Follows `Padding`, and asks for the same and a `PayloadProbeAnswer`.
    PayloadProbe,
    PayloadProbeAnswer,
    Padding(Box<[u8]>),
    /// Asks the peer to probe and time `rank` too, and the ranks behind it. The sender's search for them `is_delayed`.
    Suspect {
        rank: u32,
        is_delayed: bool,
    },
    Notice(Notice),
    Summary(Box<Summary>),
    /// A front end's token, which circulates also among ranks that are finalizing.
    Token(Box<[u8]>),
    /// Like `Request`, after the start of a native receive with `tag`.
    DirectRequest {
        sequence: u64,
        tag: u16,
    },
    /// The native send of a direct message has completed.
    DirectConfirmation {
        sequence: u64,
    },
    Channel(ChannelControl),
}

impl Control {
    /// See [`Record::is_ordered`].
    pub(crate) fn is_ordered(&self) -> bool {
        matches!(
            self,
            Self::Request { .. }
                | Self::DirectRequest { .. }
                | Self::DirectConfirmation { .. }
                | Self::Reject { .. }
                | Self::RequestCredit
                | Self::Credit { .. }
                | Self::RecallCredit
                | Self::ReturnCredit { .. }
                | Self::EnvelopeCredit { .. }
                | Self::Demand { .. }
                | Self::Flush { .. }
                | Self::FlushAcknowledgment { .. }
        )
    }
}

/// A record on TCP about the numbered records of the native channel.
#[derive(Serialize, Deserialize)]
pub(crate) enum ChannelControl {
    /// The next ordered record on TCP has this index.
    Seek {
        index: u64,
    },
    /// Records below `end_index` are in packets, and have had no acknowledgment for a while.
    Unacknowledged {
        end_index: u64,
        need: Need,
    },
    /// The records below `end_index` have been processed.
    Acknowledgment {
        end_index: u64,
    },
    /// Acknowledges too, and asks for all other records on TCP until a `Resume`. That answers the empty packet which
    /// follows the peer's earlier ones, so a library that delivers nothing gets no more.
    Pause {
        end_index: u64,
    },
    Resume,
    Pairing(PairingControl),
    /// A native receive has completed without a `DirectConfirmation`. The `Confirmation` that answers this replaces it.
    RequestConfirmation {
        sequence: u64,
    },
    Confirmation {
        sequence: u64,
    },
    /// A second has passed in which no direct transfer of the pair has completed.
    TransferQuery,
    /// The sender's direct transfers with all ranks have `byte_count` bytes. `library_byte_count` is its last
    /// result of `count_library_bytes`.
    TransferAnswer {
        is_polling: bool,
        byte_count: u64,
        library_byte_count: Option<u64>,
    },
}

/// A step toward the first packets of a pair.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum PairingControl {
    /// The sender stays in the library until it has an `Acceptance` and a packet, or a `Refusal`.
    Invitation,
    /// Asks for a `Refusal`, unless the invitation has been accepted.
    Withdrawal,
    Acceptance,
    Refusal,
}

/// How a rank depends on the delivery of its records.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Need {
    None,
    /// It has an incomplete operation with the peer.
    Eventual,
    /// It waits for something that should not depend on a call of the peer.
    Prompt,
}

/// A failure, which is forwarded to the whole site.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Notice {
    pub ranks: Range<u32>,
    /// The rank that got no answer within `failure_timeout`, or `None` if `ranks` have exited.
    pub observer: Option<u32>,
}

/// A part of what the sender knows about the progress of finalize.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    /// Ranks that are finalizing, and all of whose envelopes have arrived.
    pub closed: RankSet,
    /// Ranks that have failed, or that are settled: closed, with all of their messages arrived or rejected.
    pub settled: RankSet,
    /// Ranks that have failed, or that are settled and whose front end needs no other rank any longer.
    pub released: RankSet,
    /// Ranks that have failed, or that are released and take the exit of another rank for a regular one.
    pub finished: RankSet,
}

impl Summary {
    /// The most ranges in each set.
    pub(crate) const MAX_RANGE_COUNT: usize = 16;
}

/// The sending side of a connection.
pub(crate) trait RecordWriter {
    /// Returns the largest payload of one record.
    fn get_fragment_length(&self) -> usize;

    /// Appends a record of `length` bytes that `fill` writes. Returns false, without calling `fill`, if there is no room.
    fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool;

    /// Appends an envelope with `length` bytes of payload, like `write_record`.
    fn write_envelope(
        &mut self,
        envelope: &Envelope,
        transfer: Transfer,
        flags: SendFlags,
        length: usize,
        fill: impl FnOnce(&mut [u8]),
    ) -> bool {
        let kind = match transfer {
            Transfer::Pushed => KIND_PUSHED,
            Transfer::Announced => KIND_ANNOUNCED,
            Transfer::Synchronous => KIND_SYNCHRONOUS,
        } | (BUFFERED_FLAG * u32::from(flags.is_buffered))
            | (DIRECT_FLAG * u32::from(flags.is_direct));
        self.write_record(HEADER_LENGTH + length, |record| {
            fill(encode_header(record, kind, envelope.tag, envelope.context, envelope.length));
        })
    }

    /// Appends a fragment with `length` bytes of payload, like `write_record`.
    fn write_fragment(&mut self, sequence: u64, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        self.write_record(HEADER_LENGTH + length, |record| fill(encode_header(record, KIND_FRAGMENT, 0, sequence, 0)))
    }

    /// Appends entries of the contact log, like `write_record`.
    fn write_contacts(&mut self, entries: &[u8]) -> bool {
        self.write_record(HEADER_LENGTH + entries.len(), |record| {
            encode_header(record, KIND_CONTACTS, 0, 0, 0).copy_from_slice(entries);
        })
    }

    /// Appends a control record, like `write_record`.
    fn write_control(&mut self, control: &Control) -> bool {
        let mut bytes = [0; 16 + 40 * Summary::MAX_RANGE_COUNT];
        let bytes = postcard::to_slice(control, &mut bytes).expect("a range has at most 10 bytes");
        self.write_record(HEADER_LENGTH + bytes.len(), |record| {
            encode_header(record, KIND_CONTROL, 0, 0, 0).copy_from_slice(bytes);
        })
    }
}

/// Writes the header, and returns the rest of `record`.
#[inline]
fn encode_header(record: &mut [u8], kind: u32, tag: u32, identifier: u64, length: u64) -> &mut [u8] {
    let header = Header { kind: kind.into(), tag: tag.into(), identifier: identifier.into(), length: length.into() };
    let (header_bytes, payload) = record.split_at_mut(HEADER_LENGTH);
    header_bytes.copy_from_slice(header.as_bytes());
    payload
}

/// Decodes a record that world rank `source` sent.
#[inline]
pub(crate) fn decode_record(source: u32, bytes: &[u8]) -> io::Result<Record<'_>> {
    let (header, payload) = Header::read_from_prefix(bytes).map_err(|_| io::Error::other("record has no header"))?;
    let transfer = match header.kind.get() & !(BUFFERED_FLAG | DIRECT_FLAG) {
        KIND_PUSHED => Transfer::Pushed,
        KIND_ANNOUNCED => Transfer::Announced,
        KIND_SYNCHRONOUS => Transfer::Synchronous,
        KIND_FRAGMENT => return Ok(Record::Fragment { sequence: header.identifier.get(), payload }),
        KIND_CONTROL => return postcard::from_bytes(payload).map(Record::Control).map_err(io::Error::other),
        KIND_CONTACTS => return Ok(Record::Contacts(payload)),
        kind => return Err(io::Error::other(format!("record has the unknown kind {kind}"))),
    };
    let (context, tag, length) = (header.identifier.get(), header.tag.get(), header.length.get());
    let [is_buffered, is_direct] = [BUFFERED_FLAG, DIRECT_FLAG].map(|flag| header.kind.get() & flag != 0);
    let flags = SendFlags { is_buffered, is_direct };
    Ok(Record::Envelope { envelope: Envelope { source, context, tag, length }, transfer, flags, payload })
}
