//! Divides the grants toward one site equally among the runs that have a backlog, whatever their rank counts.

use crate::Time;
use crate::relay::context::Context;
use crate::relay::run::ranks::GrantPlan;
use crate::relay::run::slot::RunSlot;

/// A slot that had no demand gets at most this many grants ahead of the others, and each may hold that many.
const BURST_GRANT_COUNT: u64 = 2;

/// Issues the grants that `plan` permits, each to the slot that has got the fewest bytes.
///
/// A slot holds at most an equal part of the target, so one whose ranks are paused delays no other.
pub(crate) fn share_grants<'a>(
    now: Time,
    context: &mut Context,
    slots: impl Iterator<Item = &'a mut RunSlot>,
    (site, plan): (usize, GrantPlan),
) {
    let (mut granted_bytes, mut limit, mut max_total, mut candidates) = (0, plan.limit, 0, Vec::new());
    for slot in slots {
        let [own_granted_bytes, expired_bytes] = slot.attachments.grants.get_open_bytes(site);
        granted_bytes += own_granted_bytes;
        (limit, max_total) = (limit.saturating_sub(expired_bytes), max_total.max(slot.granted_totals[site]));
        candidates.extend(slot.attachments.grants.has_demand(site).then_some(slot));
    }
    let burst_length = BURST_GRANT_COUNT * plan.chunk_length;
    let max_held_bytes = (plan.target / candidates.len().max(1) as u64).max(burst_length);
    for slot in &mut candidates {
        slot.granted_totals[site] = slot.granted_totals[site].max(max_total.saturating_sub(burst_length));
    }
    while plan.queued_bytes + granted_bytes < plan.target.min(limit)
        && let Some(index) = (0..candidates.len()).min_by_key(|index| candidates[*index].granted_totals[site])
    {
        let grants = &mut candidates[index].attachments.grants;
        let [held_bytes, expired_bytes] = grants.get_open_bytes(site);
        if held_bytes < max_held_bytes {
            let single_grant_limit = plan.queued_bytes + held_bytes + expired_bytes + 1;
            grants.issue_grants(now, context, site, GrantPlan { limit: single_grant_limit, ..plan });
        }
        let length = grants.get_open_bytes(site)[0] - held_bytes;
        granted_bytes += length;
        candidates[index].granted_totals[site] += length;
        if length == 0 {
            candidates.swap_remove(index);
        }
    }
}
