# Ctrl-Z and `fg` left the rank stopped

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a suspension of `farlink exec` for more than 0.5 s, the rank ran for a moment and stopped again. The job failed after `failure_timeout`.

**Cause.** The supervisor had queued the SIGTSTP, and was stopped before it asked the [witness](signal-delivery.md). SIGCONT discarded the witness's copy.
The resumed supervisor emptied its queue before it read its own SIGCONT, took the SIGTSTP for one that only it had received, and forwarded it.

**Fix.** A queued stop signal is dropped if a SIGCONT is pending. That is tested after the witness's answer, so it also covers a suspension during the question.

**Cost.** None.

**Test.** `rank_is_not_stopped_again_after_a_suspension` in `tests/exec/terminal.rs`, on a pseudoterminal.
