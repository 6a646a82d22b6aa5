//! The state that all pairs of a rank share: budgets, scratch memory and output.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use farlink_codec::ByteOrder;
use farlink_codec::compression::Decoder;
use farlink_config::Job;

use super::api::{Error, RankEvent, RankStatistics};
use super::budgets::MessageBudgets;
use super::compression::{BlockPool, EncoderSchedule, StepPool};
use super::membership::site_progress::SiteProgress;
use super::send::control_window::ControlWindow;
use super::send::outbound::EndedSend;
use super::task::Task;

/// A non-blocking send is copied at once up to this length, unless it waits behind a backlog. It also has priority over longer messages.
pub(crate) const SMALL_MESSAGE_LENGTH: u64 = 64 << 10;

/// One part in this many of each budget is reserved for control messages.
pub(crate) const RESERVE_DIVISOR: u64 = 8;

pub(crate) struct PairResources {
    pub byte_order: ByteOrder,
    pub budgets: Arc<MessageBudgets>,
    pub receive_budget: u64,
    pub failure_timeout: Duration,
    pub outstanding_send_count: usize,
    /// The destination and the sequence number of each blocking send whose copy has not fitted `send_buffer`.
    pub uncopied_sends: BTreeSet<(u32, u64)>,
    /// The use of the base `send_buffer` when a copy last failed to fit.
    pub failed_copy_bytes: u64,
    /// Whether the sends that are being posted belong to a long burst, which counts as a backlog of every pair.
    pub is_in_long_burst: bool,
    /// Whether the rank posts no further send.
    pub is_finalizing: bool,
    /// Indexed by site, like `site_progress`.
    pub control_windows: Vec<ControlWindow>,
    pub site_progress: Vec<SiteProgress>,
    /// The first failure of a send that had already completed.
    pub late_error: Option<Error>,
    pub events: VecDeque<RankEvent>,
    pub tasks: VecDeque<Task>,
    /// Sends whose buffers a task still reads.
    ended_sends: Vec<EndedSend>,
    pub statistics: RankStatistics,
    pub encoder: EncoderSchedule,
    /// Those that no task uses.
    pub decoders: Vec<Decoder>,
    pub step_pool: StepPool,
    pub sent_history: BlockPool,
    pub received_history: BlockPool,
}

impl PairResources {
    pub fn new(job: &Job, rank: u32, byte_order: ByteOrder) -> Self {
        let history_budget = job.get_compression_history(job.find_site_of_rank(rank)) / 2;
        Self {
            byte_order,
            budgets: MessageBudgets::for_site(job, job.find_site_of_rank(rank)),
            receive_budget: job.receive_buffer,
            failure_timeout: job.failure_timeout,
            outstanding_send_count: 0,
            uncopied_sends: BTreeSet::new(),
            failed_copy_bytes: 0,
            is_in_long_burst: false,
            is_finalizing: false,
            control_windows: (0..job.sites.len()).map(|site| ControlWindow::new(job, rank, site)).collect(),
            site_progress: vec![SiteProgress::default(); job.sites.len()],
            late_error: None,
            events: VecDeque::new(),
            tasks: VecDeque::new(),
            ended_sends: Vec::new(),
            statistics: RankStatistics::default(),
            encoder: EncoderSchedule::new(job.compression, job.sites.len()),
            decoders: Vec::new(),
            step_pool: StepPool::default(),
            sent_history: BlockPool::new(history_budget),
            received_history: BlockPool::new(history_budget),
        }
    }

    /// Completes `send` now, or in `complete_ended_sends` if a task reads its buffer.
    pub fn end_send(&mut self, send: EndedSend) {
        match send.try_complete() {
            Ok(event) => self.events.push_back(event),
            Err(send) => self.ended_sends.push(send),
        }
    }

    pub fn complete_ended_sends(&mut self) {
        std::mem::take(&mut self.ended_sends).into_iter().for_each(|send| self.end_send(send));
    }

    pub fn compute_statistics(&self) -> RankStatistics {
        RankStatistics {
            history_bytes: self.sent_history.get_used_bytes() + self.received_history.get_used_bytes(),
            buffered_send_bytes: self.budgets.get_copied_bytes(),
            buffered_receive_bytes: self.statistics.buffered_receive_bytes
                + self.budgets.receive_budget.get_cached_bytes(),
            ..self.statistics.clone()
        }
    }
}

/// Returns whether `length` more bytes fit a budget.
pub(crate) fn fits_budget(budget: u64, used: u64, length: u64, may_use_reserve: bool) -> bool {
    used.saturating_add(length) <= if may_use_reserve { budget } else { budget - budget / RESERVE_DIVISOR }
}
