//! The parts of `farlink status` that say who waits for whom.

use std::time::Duration;

use farlink_config::{Job, format_duration};
use farlink_proto::waits::{MessageDescription, RankWait};
use farlink_relay::health::{FunctionHealth, WaitHealth};

use super::status::append_table;

/// Appends the longest current waits, each beside the unmatched messages of its rank.
pub(super) fn append_waits(lines: &mut Vec<String>, job: &Job, waits: &WaitHealth) {
    if waits.ranks.is_empty() {
        return lines.extend([String::new(), "No rank is known to have been in a call for a second.".to_owned()]);
    }
    let titles = ["Rank", "Site", "Waited", "Call", "Waits for", "Unmatched messages from"];
    append_table(lines, titles, waits.ranks.iter().flat_map(|entry| format_wait(job, entry)).collect());
}

/// Returns a row for each operation or unmatched message. Only the first names the rank.
fn format_wait(job: &Job, RankWait { rank, wait }: &RankWait) -> Vec<[String; 6]> {
    let format_messages = |messages: &[MessageDescription]| Vec::from_iter(messages.iter().map(ToString::to_string));
    let (operations, mut unmatched) = (format_messages(&wait.operations), format_messages(&wait.unmatched_messages));
    if let omitted_count @ 1.. = wait.unmatched_count.saturating_sub(unmatched.len() as u64) {
        unmatched.push(format!("and {omitted_count} more"));
    }
    let site = job.sites.get(job.find_site_of_rank(*rank)).map_or_else(String::new, |site| site.name.clone());
    let duration = format_duration(Duration::from_secs(wait.milliseconds / 1000));
    let mut first_cells = [rank.to_string(), site, duration, wait.function.clone()];
    let format_row = |index: usize| {
        let [rank, site, duration, function] = std::mem::take(&mut first_cells);
        let [operation, message] = [&operations, &unmatched].map(|cells| cells.get(index).cloned().unwrap_or_default());
        [rank, site, duration, function, operation, message]
    };
    (0..operations.len().max(unmatched.len()).max(1)).map(format_row).collect()
}

pub(super) fn append_delays(lines: &mut Vec<String>, waits: &WaitHealth) {
    if !waits.delays.is_empty() {
        lines.extend([String::new(), "Why ranks have waited:".to_owned()]);
        lines.extend(waits.delays.iter().map(|delay| format!("  - {}", delay.message)));
    }
}

pub(super) fn append_functions(lines: &mut Vec<String>, waits: &WaitHealth) {
    let format_row = |FunctionHealth { site, function, total }: &FunctionHealth| {
        let seconds = format!("{:.3} s", total.microseconds as f64 / 1e6);
        [function.clone(), site.clone(), total.call_count.to_string(), seconds, total.rank.to_string()]
    };
    let titles = ["Function", "Site", "Most calls", "Most waiting time", "At rank"];
    append_table(lines, titles, waits.functions.iter().map(format_row).collect());
}
