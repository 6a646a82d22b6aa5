//! When a rank encodes: a little ahead of its grants, and only while the relays report that the link is the bottleneck.

use farlink_config::Job;

use super::job::EncodingJob;
use crate::Time;
use crate::rank::pair_table::PairTable;
use crate::wire::frame::MAX_PIECE_LENGTH;
use crate::wire::hop::Grant;

/// A chunk and its references fit the L2 cache.
pub(super) const MAX_BLOCK_LENGTH: u64 = 120 << 10;
const MIN_BLOCK_LENGTH: u64 = MAX_BLOCK_LENGTH / 16;
/// The encoder fills one frame for each grant that the rank holds and this many more, up to the following limit.
const LOOKAHEAD_FRAME_COUNT: u64 = 1;
const MAX_READY_FRAME_COUNT: u64 = 8;
const MAX_OUTPUT_BUFFER_COUNT: usize = 32;

/// How the next bulk frame for a site treats compressible data.
#[derive(Clone, Copy, Default)]
pub(crate) struct FramePolicy {
    /// Whether data that is not yet encoded is left for the encoder, if the frame has anything else.
    pub is_encoding: bool,
    /// Whether a block may keep more steps than its reference. New memory costs page faults, and the first step gives most of the gain.
    pub may_add_step: bool,
    /// The length of a full grant.
    pub frame_length: u64,
}

impl FramePolicy {
    /// Returns the spacing of the chunk grid. It has few values, so that consecutive steps have the same one.
    pub fn get_block_length(self) -> u64 {
        MIN_BLOCK_LENGTH << (self.frame_length.clamp(MIN_BLOCK_LENGTH, MAX_BLOCK_LENGTH) / MIN_BLOCK_LENGTH).ilog2()
    }
}

pub(crate) struct EncoderSchedule {
    /// Whether the job allows compression.
    pub is_enabled: bool,
    /// By site.
    pub policies: Vec<FramePolicy>,
    /// Whether something has changed since `find_job` last returned `None`.
    may_have_job: bool,
    is_job_running: bool,
    /// Whether a grant waits for the encoder.
    is_awaited: bool,
    output_buffers: Vec<Vec<u8>>,
}

impl EncoderSchedule {
    pub fn new(is_enabled: bool, site_count: usize) -> Self {
        Self {
            is_enabled,
            policies: vec![FramePolicy::default(); site_count],
            may_have_job: false,
            is_job_running: false,
            is_awaited: false,
            output_buffers: Vec::new(),
        }
    }

    pub fn handle_grant(&mut self, grant: &Grant) {
        if let Some(policy) = self.policies.get_mut(grant.site) {
            let is_encoding = self.is_enabled && !grant.slack.is_zero();
            *policy = FramePolicy {
                is_encoding,
                may_add_step: grant.may_add_step,
                frame_length: u64::from(grant.full_length).clamp(1, MAX_PIECE_LENGTH),
            };
        }
    }

    /// Stops encoding until the next grant. Otherwise all ranks of a host would fill a frame at the start of a step.
    pub fn handle_empty_backlog(&mut self) {
        self.policies.iter_mut().for_each(|policy| policy.is_encoding = false);
    }

    /// Makes the engine look for a job for `site`.
    pub fn request_job(&mut self, site: usize) {
        self.may_have_job |= self.policies[site].is_encoding;
    }

    /// Records that a grant for `site` waits for the encoder.
    pub fn await_job(&mut self, site: usize) {
        self.is_awaited = true;
        self.request_job(site);
    }

    /// Returns whether a grant has waited for the encoder since the last call.
    pub fn take_awaited(&mut self) -> bool {
        std::mem::take(&mut self.is_awaited)
    }

    pub(super) fn take_output_buffer(&mut self) -> Vec<u8> {
        self.output_buffers.pop().unwrap_or_default()
    }

    pub fn recycle_output_buffer(&mut self, buffer: Vec<u8>) {
        if self.output_buffers.len() < MAX_OUTPUT_BUFFER_COUNT {
            self.output_buffers.push(buffer);
        }
    }
}

/// Returns the peer and the message with the next chunk to compress, for a rank that holds `grant_count` grants.
pub(crate) fn find_job(job: &Job, pairs: &mut PairTable, grant_count: usize) -> Option<(u32, u64, FramePolicy)> {
    if !pairs.resources.encoder.may_have_job || pairs.resources.encoder.is_job_running {
        return None;
    }
    let next = select_message(job, pairs, grant_count);
    pairs.resources.encoder.may_have_job = next.is_some();
    next
}

pub(crate) fn take_job(job: &Job, pairs: &mut PairTable, grant_count: usize) -> Option<EncodingJob> {
    let (peer, sequence, policy) = find_job(job, pairs, grant_count)?;
    pairs.resources.encoder.is_job_running = true;
    pairs.update_encoding(peer, |outbound, resources| outbound.create_encoding_job(resources, sequence, policy))
}

/// Visits the pairs in the order in which grants serve them.
fn select_message(job: &Job, pairs: &PairTable, grant_count: usize) -> Option<(u32, u64, FramePolicy)> {
    let target_count = (grant_count as u64 + LOOKAHEAD_FRAME_COUNT).min(MAX_READY_FRAME_COUNT);
    let frame_count = (target_count / pairs.get_bulk_pair_count().max(1) as u64).max(1);
    let mut ready_frame_count = 0.0;
    for (peer, pair) in pairs.iter_bulk_pairs(0..u32::MAX) {
        let policy = pairs.resources.encoder.policies[job.find_site_of_rank(peer)];
        if !policy.is_encoding {
            continue;
        }
        match pair.outbound.find_unencoded_message(frame_count * policy.frame_length) {
            Ok(sequence) => return Some((peer, sequence, policy)),
            Err(ready_length) => ready_frame_count += ready_length as f32 / policy.frame_length as f32,
        }
        // A grant may wait for a pair further on, if those before it have no route through its relay.
        if ready_frame_count >= target_count as f32 && !pairs.resources.encoder.is_awaited {
            break;
        }
    }
    None
}

pub(crate) fn finish_job(now: Time, job: &Job, pairs: &mut PairTable, encoding_job: EncodingJob) {
    let peer = encoding_job.peer;
    pairs.resources.encoder.is_job_running = false;
    pairs.update_encoding(peer, |outbound, resources| outbound.finish_encoding_job(now, resources, encoding_job));
    let policy = pairs.resources.encoder.policies[job.find_site_of_rank(peer)];
    if pairs.get_pair(peer).is_none_or(|pair| pair.outbound.can_fill_frame(policy.frame_length)) {
        pairs.resume_grants();
    }
}
