//! Deliberate protocol defects, with which the simulator's tests show that the history checker can fail.
//!
//! Only the `seeded-defects` feature, which only those tests enable, can activate one. In every other build
//! [`Defect::is_active`] is the constant `false`, and the compiler removes the defective code.

/// A deliberate mistake in an engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// The source's relay acknowledges a chunk, instead of the destination rank.
    AcknowledgeAtRelay,
    /// A sender frees data when it transmits it.
    FreeEarly,
    /// A sender does not resend what has timed out.
    SkipResend,
    /// A receiver writes a range again when it arrives again.
    SkipDeduplication,
    /// A receiver does not verify the CRC of a chunk.
    SkipChecksum,
    /// A relay converts a chunk's byte order twice, and the receiver does not verify the CRC that would reveal it.
    ConvertTwice,
    /// A receive completes before its predecessor on the channel.
    CompleteOutOfOrder,
    /// A receive matches the newest waiting message instead of the oldest.
    MatchOutOfOrder,
    /// A receive with a wildcard tag matches a message that has overtaken another of its context.
    OvertakeAtWildcard,
    /// A synchronous send completes before it has matched.
    CompleteSynchronousSendEarly,
    /// Declared failures come when an outage has lasted slightly less than `failure_timeout`.
    JudgeEarly,
    /// Declared failures come slightly later than `failure_timeout` + 3 s.
    JudgeLate,
    /// A rank keeps its declared failures from the other ranks.
    WithholdFailures,
    /// A finalize reports no error.
    HideFinalizeError,
    /// A receiver stores unmatched payload beyond its budget.
    IgnoreReceiveBudget,
}

#[cfg(feature = "seeded-defects")]
thread_local! {
    static ACTIVE_DEFECT: std::cell::Cell<Option<Defect>> = const { std::cell::Cell::new(None) };
}

/// Sets the defect of all engines that run on this thread.
#[cfg(feature = "seeded-defects")]
pub fn set_defect(defect: Option<Defect>) {
    ACTIVE_DEFECT.set(defect);
}

impl Defect {
    #[cfg(feature = "seeded-defects")]
    pub(crate) fn is_active(self) -> bool {
        ACTIVE_DEFECT.get() == Some(self)
    }

    #[cfg(not(feature = "seeded-defects"))]
    pub(crate) const fn is_active(self) -> bool {
        false
    }
}
