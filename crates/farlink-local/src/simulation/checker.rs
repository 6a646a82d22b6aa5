//! Compares the results of a simulated site with the promises.

use std::collections::BTreeMap;

use farlink_proto::{Cause, Error};

use super::program::{Operation, Program, create_payload};
use super::scenario::{ERROR_MARGIN, Message, Scenario};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Rule {
    /// A receive returns the bytes of a message of its channel.
    Delivery,
    /// Receives get their channel's messages, and complete, in send order.
    Order,
    NoSpuriousError,
    ErrorInTime,
    /// If a timeout fails the receive of a message that was sent, the sender's finalize does not succeed.
    LossIsReported,
    /// Every rank that runs completes its operations and its finalize.
    NoHang,
}

/// Returns the first violation. `programs` has each rank's results, and whether it was still running at the end.
pub(super) fn check_results(scenario: &Scenario, programs: &[(Program, bool)]) -> Result<(), (Rule, String)> {
    let first_exclusion_time = scenario.exclusion_times.values().min().copied().unwrap_or(u64::MAX);
    for (rank, (program, is_running)) in programs.iter().enumerate() {
        let mut channel_times = BTreeMap::new();
        for operation in &program.operations[..program.posted_count] {
            let message = &scenario.messages[operation.message_index];
            let require = |rule, holds: bool| {
                let outcome = operation.outcome.as_ref().map(|(time, result)| (time, result.as_ref().err()));
                holds
                    .then_some(())
                    .ok_or_else(|| (rule, format!("at rank {rank}, {message:?} has the outcome {outcome:?}")))
            };
            if !scenario.loss_times.contains_key(&rank) {
                let time = operation.outcome.as_ref().map_or(u64::MAX, |(time, _)| *time);
                require(
                    Rule::ErrorInTime,
                    find_deadline(scenario, operation, message).is_none_or(|deadline| time <= deadline),
                )?;
            }
            match &operation.outcome {
                None => require(Rule::NoHang, program.report.is_none())?,
                Some((time, Err(error))) => {
                    let is_timeout =
                        matches!(error, Error::Failed(cause) if matches!(**cause, Cause::Unreachable { .. }));
                    let is_loss = is_timeout && !operation.is_send && !message.has_wildcard_receive;
                    let sender_report = programs[message.source].0.report.as_ref();
                    require(
                        Rule::LossIsReported,
                        !is_loss || sender_report.is_none_or(|report| report.error.is_some()),
                    )?;
                    // Any failure in the site fails a wildcard receive, and so leaves its message unreceived.
                    let ranks = [message.source, message.destination];
                    let is_excluded = |rank| scenario.exclusion_times.get(rank).is_some_and(|start| time >= start);
                    let fails_wildcard = message.has_wildcard_receive && *time >= first_exclusion_time;
                    require(Rule::NoSpuriousError, fails_wildcard || ranks.iter().any(is_excluded))?;
                }
                Some((time, Ok(payload))) if !operation.is_send => {
                    let is_payload_of = |index: usize| {
                        let other = &scenario.messages[index];
                        other.get_channel() == message.get_channel()
                            && other.length == payload.len()
                            && *payload == create_payload(index, other.length)
                    };
                    let is_expected = is_payload_of(operation.message_index);
                    require(Rule::Delivery, is_expected || (0..scenario.messages.len()).any(is_payload_of))?;
                    // A wildcard receive that has failed leaves its message to the next one.
                    let may_shift = message.has_wildcard_receive && *time >= first_exclusion_time;
                    require(
                        Rule::Order,
                        (is_expected || may_shift) && channel_times.insert(message.get_channel(), time) <= Some(time),
                    )?;
                }
                Some(_) => {}
            }
        }
        if *is_running {
            return Err((Rule::NoHang, format!("rank {rank} has not finalized")));
        }
        if let Some(report) = program.report.as_ref().filter(|_| scenario.exclusion_times.is_empty())
            && (report.error.is_some() || report.unreceived_message_count > 0)
        {
            return Err((Rule::NoSpuriousError, format!("rank {rank} has finalized with {report:?}")));
        }
    }
    Ok(())
}

/// Returns the time by which an operation with a lost or unreachable peer must have ended.
fn find_deadline(scenario: &Scenario, operation: &Operation, message: &Message) -> Option<u64> {
    let timeout = scenario.failure_timeout + ERROR_MARGIN + scenario.stall_allowance;
    let peer = if operation.is_send { message.destination } else { message.source };
    let loss_deadline = scenario.loss_times.get(&peer).map(|time| operation.post_time.max(time + timeout));
    // Nothing shows a cut between two ranks before one of them needs the other. A wildcard receive names no rank.
    let hosts = [message.source, message.destination].map(|rank| scenario.hosts[rank]);
    let is_cut = |(pair, _): &([usize; 2], u64)| hosts[0] != hosts[1] && hosts.iter().all(|host| pair.contains(host));
    let start =
        if message.has_wildcard_receive { operation.post_time.max(message.send_time) } else { operation.post_time };
    loss_deadline.or(scenario.pair_cut.filter(is_cut).map(|(_, time)| time.max(start) + timeout))
}
