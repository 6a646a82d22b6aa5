//! Exactly once, intact, in order, and without delay inside a site.

use std::collections::BTreeMap;

use super::{Rule, Run, Transfer, Violations};
use crate::cases::Client;
use crate::record::{Content, Kind, Operation, Outcome};

/// The longest that a message inside a site may take while both ranks run, in seconds. Every timeout is longer.
const MAX_LOCAL_DELAY: f64 = 2.0;

/// Pairs the nth successful receive of each channel with its nth send.
pub(super) fn match_messages<'a>(run: &'a Run, violations: &mut Violations) -> Vec<Transfer<'a>> {
    let mut channels = BTreeMap::<_, (Vec<&Operation>, Vec<(&Operation, Content)>)>::new();
    for operation in run.list_operations() {
        let Operation { rank, ref lane, peer, .. } = *operation;
        if operation.is_send() {
            channels.entry((lane, rank, peer.unwrap(), operation.tag.unwrap())).or_default().0.push(operation);
        } else if let (Kind::Receive, &Outcome::Done { source, tag, content }) = (operation.kind, &operation.outcome) {
            let fits_pattern = peer.unwrap_or(source) == source && operation.tag.unwrap_or(tag) == tag;
            violations.check_rule(Rule::Intact, fits_pattern, || format!("wrong source or tag: {operation:?}"));
            channels.entry((lane, source, rank, tag)).or_default().1.push((operation, content));
        }
    }
    let mut transfers = Vec::new();
    for ((_, source, destination, _), (mut sends, receives)) in channels {
        // A native MPI keeps the order of matching only, so a death can leave an earlier receive incomplete.
        let is_native = run.case.client == Client::Mpi && run.get_site(source) == run.get_site(destination);
        if is_native && run.is_killed(source) {
            let mut contents = receives.iter().map(|(_, content)| *content).peekable();
            sends.retain(|send| contents.next_if_eq(&send.content).is_some());
        }
        for (index, &(receive, content)) in receives.iter().enumerate() {
            let expected = sends.get(index);
            let rule = match sends.iter().position(|send| send.content == content) {
                None => Rule::Intact,
                Some(_) if receives[..index].iter().any(|(_, earlier)| *earlier == content) => Rule::NoDuplicate,
                Some(_) => Rule::Order,
            };
            let is_expected = expected.is_some_and(|send| send.content == content && send.post_time < receive.end_time);
            violations.check_rule(rule, is_expected, || format!("{receive:?}, but expected {expected:?}"));
        }
        for [(earlier, _), (later, _)] in receives.array_windows().filter(|_| !is_native) {
            let is_ordered = earlier.end_time <= later.end_time;
            violations.check_rule(Rule::Order, is_ordered, || format!("{later:?} completed before {earlier:?}"));
        }
        let mut receives = receives.into_iter().map(|(receive, _)| receive);
        transfers.extend(sends.into_iter().map(|send| Transfer { send, receive: receives.next() }));
    }
    transfers.sort_by_key(|transfer| (transfer.send.rank, transfer.send.id));
    transfers
}

pub(super) fn check_transfers(run: &Run, transfers: &[Transfer<'_>], violations: &mut Violations) {
    let mut latest_wildcard_ids = BTreeMap::new();
    for &Transfer { send, receive } in transfers {
        let destination = send.peer.unwrap();
        let is_separated = run.is_separated(send.rank, destination);
        violations.check_rule(Rule::NoLoss, receive.is_some() || is_separated, || format!("never received: {send:?}"));
        let Some(receive) = receive else { continue };
        if receive.tag.is_none() {
            let earlier_id = latest_wildcard_ids.insert((&send.lane, send.rank, destination), receive.id);
            violations
                .check_rule(Rule::Order, earlier_id < Some(receive.id), || format!("{send:?} overtook a message"));
        }
        if send.kind == (Kind::Send { is_synchronous: true }) && send.is_done() {
            let is_matched = receive.post_time < send.end_time;
            violations.check_rule(Rule::SynchronousSend, is_matched, || format!("{send:?} ended before {receive:?}"));
        }
        if !run.is_cross_site(send) && !is_separated {
            let (from, to) = (send.post_time.max(receive.post_time), receive.end_time);
            let stalls = [send.rank, destination].map(|rank| run.ranks[rank as usize].measure_stall(from, to));
            let is_timely = to - from <= MAX_LOCAL_DELAY + stalls[0] + stalls[1];
            violations.check_rule(Rule::LocalTraffic, is_timely, || format!("{send:?} was delayed until {receive:?}"));
        }
    }
}

/// The nth result on a communicator is the sum of every member's nth operand.
pub(super) fn check_sums(run: &Run, violations: &mut Violations) {
    let mut sums = BTreeMap::<_, Vec<&Operation>>::new();
    for operation in run.list_operations().filter(|operation| operation.kind == Kind::Sum) {
        sums.entry((&operation.lane, operation.rank)).or_default().push(operation);
    }
    for (index, operation) in sums.values().flat_map(|operations| operations.iter().enumerate()) {
        let Outcome::Done { content, .. } = operation.outcome else { continue };
        let digest = run.get_members(operation).try_fold(0u64, |digest, member| {
            Some(digest.wrapping_add(sums.get(&(&operation.lane, member))?.get(index)?.content.digest))
        });
        let expected = digest.map(|digest| Content { digest, ..operation.content });
        violations
            .check_rule(Rule::CollectiveResult, expected == Some(content), || format!("{operation:?}: {expected:?}"));
    }
}
