//! The communication of a blocking constructor, which crosses the link once.
//!
//! The members of each site first exchange their arguments, which suffice to create the site's native communicator, as
//! `native_creation` describes. One allgather across the sites then carries the arguments together with the outcomes.
//! A site's library can fail alone, as when it has no context id left, and the members' next calls would then differ.

use crate::abi::error::{Error, Result};
use crate::abi::{Comm, ErrorClass, get_abi};
use crate::objects::communicator::{Communicator, free_handle};
use crate::state::session::get_session;
use crate::transfer::collective;

/// The context id, the color and the key of a [`Proposal`], and a byte that is 1 if the member's native call has failed.
type Record = [u8; 17];

/// One member's arguments.
#[derive(Clone, Copy)]
pub struct Proposal {
    pub member: u32,
    pub color: i32,
    pub key: i32,
    /// The id that the member offers for its new communicator.
    pub context: u64,
}

impl Proposal {
    fn encode_record(self, has_failed: bool) -> Vec<u8> {
        [&self.context.to_le_bytes()[..], &self.color.to_le_bytes(), &self.key.to_le_bytes(), &[has_failed.into()]]
            .concat()
    }

    fn decode_record(record: &Record, member: u32) -> Result<Self> {
        if record[16] != 0 {
            return Err(Error::new(ErrorClass::Other, format!("world rank {member} cannot create the communicator")));
        }
        let [color, key] = [2, 3].map(|index| i32::from_le_bytes(record.as_chunks().0[index]));
        Ok(Self { member, color, key, context: read_context(record) })
    }
}

pub fn read_context(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a context id has 8 bytes"))
}

fn decode_records(bytes: &[u8], members: &[u32]) -> Result<Vec<Proposal>> {
    bytes.as_chunks().0.iter().zip(members).map(|(record, member)| Proposal::decode_record(record, *member)).collect()
}

/// A constructor that every member at this site has entered.
pub struct Agreement<'a> {
    parent: &'a Communicator,
    own_proposal: Proposal,
    /// The proposals of this site's part of `parent.all_members`.
    pub site_proposals: Vec<Proposal>,
}

impl<'a> Agreement<'a> {
    /// Waits for the members of `parent` at this site. It succeeds at all of them or at none.
    pub fn enter_constructor(parent: &'a Communicator, color: i32, key: i32) -> Result<Self> {
        let session = get_session();
        let own_proposal = Proposal { member: session.rank, color, key, context: session.contexts.allocate_context() };
        let records = collective::gather_within_site(parent, &own_proposal.encode_record(false))?;
        let site_proposals = decode_records(&records, parent.all_members.get_site_members(session.site))?;
        Ok(Self { parent, own_proposal, site_proposals })
    }

    /// Returns the proposals of `parent.all_members`, or fails if `created` is an error at any of them.
    pub fn exchange_outcomes(&self, created: &Result<Comm>) -> Result<Vec<Proposal>> {
        let record = self.own_proposal.encode_record(created.is_err());
        let records = collective::start_allgather_bytes(self.parent, &record).wait_for_bytes();
        decode_records(&collective::confirm_within_site(self.parent, records)?, self.parent.all_members.get_members())
    }

    /// Like `exchange_outcomes`, but it also returns the handle in `created`, or frees it after an error.
    pub fn confirm_creation(&self, created: Result<Comm>) -> Result<(Comm, Vec<Proposal>)> {
        let proposals = self.exchange_outcomes(&created);
        free_unconfirmed_handle(created?, proposals)
    }
}

/// Frees `handle`, which may be null, if `proposals` is an error.
pub fn free_unconfirmed_handle(handle: Comm, proposals: Result<Vec<Proposal>>) -> Result<(Comm, Vec<Proposal>)> {
    if proposals.is_err() && handle != get_abi().comm_null {
        free_handle(handle)?;
    }
    Ok((handle, proposals?))
}
