//! The wording that the terminal report and the HTML page share.

use std::time::Duration;

use bytesize::ByteSize;
use farlink_scenario::{FaultRecord, LinkKind, Promise, PromiseResult, Report, Scenario};

use super::phases::Phases;
use super::summary::{LATE_FRACTION_LIMIT, Summary};

/// A longer run lists only its slowest exchanges; the JSON report has all.
const MAX_EXCHANGE_ROW_COUNT: usize = 100;

/// The report mentions the lateness of control sends only above this.
const SEND_LATENESS_LIMIT_MILLISECONDS: f64 = 5.0;

/// Replaces control characters, so that text from a scenario cannot act on a terminal.
pub fn escape_controls(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

pub fn format_bytes(bytes: u64) -> String {
    ByteSize::b(bytes).display().si().to_string()
}

pub fn format_seconds(time: Duration) -> String {
    format!("{:.3} s", time.as_secs_f64())
}

/// Calls [`describe_setup`]. A report without exchanges may be that of a user's program, so it omits the workload.
pub fn describe_run(report: &Report) -> [String; 2] {
    describe_setup(&report.scenario, report.link_kind, !report.measurements.exchanges.is_empty())
}

/// Describes the topology and the traffic in one line, and the link in another.
pub fn describe_setup(scenario: &Scenario, link_kind: LinkKind, has_exchanges: bool) -> [String; 2] {
    let join_sites = |get_count: fn(&farlink_scenario::Site) -> usize| {
        scenario.sites.iter().map(|site| get_count(site).to_string()).collect::<Vec<_>>().join(" + ")
    };
    let (workload, link) = (&scenario.workload, &scenario.link);
    let traffic = match &scenario.operations {
        Some(operations) => format!(", {} random messages", operations.messages),
        None if !has_exchanges => String::new(),
        None => {
            let payload = if workload.fields.is_empty() { "incompressible data" } else { "model fields" };
            let [bytes, return_bytes] = [workload.bytes.as_u64(), workload.get_return_bytes()];
            let directions = match bytes == return_bytes {
                true => "each way".to_owned(),
                false => format!("out and {} back", format_bytes(return_bytes)),
            };
            format!(", {} {directions} ({}, {payload})", format_bytes(bytes), workload.shape.get_name())
        }
    };
    let loss = if link.loss > 0.0 { format!(", {}% loss", (link.loss * 1e8).round() / 1e6) } else { String::new() };
    let round_trip = link.round_trip.as_micros() as f64 / 1e3;
    let carrier = match link_kind {
        LinkKind::Emulator => "packet emulator",
        LinkKind::DelayLine => "delay line, which hides the cost and the loss of single packets",
        LinkKind::Proxy => "TCP PROXY, which hides congestion control and loss",
        LinkKind::Real => "separate machines",
        LinkKind::Simulated => "SIMULATED in virtual time",
    };
    [
        format!("{} ranks, {} relays{traffic}", join_sites(|site| site.ranks as usize), join_sites(|site| site.relays)),
        format!("{}, {round_trip} ms round trip, MTU {}{loss}; {carrier}", link.rate, link.mtu),
    ]
}

pub struct ExchangeRow {
    /// Counted from 1.
    pub number: usize,
    pub time: String,
    pub floor_ratio: String,
    /// The faults that were active during the exchange.
    pub faults: String,
}

/// Returns the rows of the exchange table, and a note if some were left out.
pub fn list_exchange_rows(report: &Report) -> (Vec<ExchangeRow>, Option<String>) {
    let exchanges = &report.measurements.exchanges;
    let mut indexes: Vec<usize> = (0..exchanges.len()).collect();
    indexes.sort_by_key(|&index| std::cmp::Reverse(exchanges[index].duration.unwrap_or(Duration::MAX)));
    indexes.truncate(MAX_EXCHANGE_ROW_COUNT);
    indexes.sort_unstable();
    let create_row = |index: usize| {
        let exchange = &exchanges[index];
        let next_start = exchanges.get(index + 1).map_or(report.duration, |next| next.start);
        let interval = exchange.start..exchange.duration.map_or(next_start, |duration| exchange.start + duration);
        let describe_overlap = |record: &FaultRecord| match record.begin < interval.start {
            true => record.end.is_none_or(|end| end > interval.start).then(|| format!("{} (continued)", record.label)),
            false => interval.contains(&record.begin).then(|| record.label.clone()),
        };
        ExchangeRow {
            number: index + 1,
            time: exchange.duration.map_or("incomplete".into(), format_seconds),
            floor_ratio: (exchange.duration)
                .map_or(String::new(), |duration| format!("{:.3}", duration.div_duration_f64(exchange.floor))),
            faults: report.faults.iter().filter_map(describe_overlap).collect::<Vec<_>>().join(", "),
        }
    };
    let note = (exchanges.len() > indexes.len())
        .then(|| format!("Only the slowest {} of {} exchanges are listed.", indexes.len(), exchanges.len()));
    (indexes.into_iter().map(create_row).collect(), note)
}

/// A measured figure. `value` is short, and `detail` qualifies it.
pub struct Figure {
    pub label: &'static str,
    pub value: String,
    pub detail: String,
}

/// Lists the costs of the first exchange and of the later ones.
pub fn list_stage_figures(summary: &Summary) -> Vec<Figure> {
    let Some(costs) = &summary.costs_by_exchange else { return Vec::new() };
    let mut figures = Vec::new();
    for (label, part) in
        ["First exchange", "Later exchanges"].into_iter().zip([&costs.first].into_iter().chain(&costs.later))
    {
        let mut add_figure = |label, value, detail| figures.push(Figure { label, value, detail });
        let detail = format!("out; {:.0} messages/s in all", part.messages_per_second);
        add_figure(label, format!("{:.2} Gbps", part.gigabits_per_second), detail);
        add_figure("… CPU of all stages", format!("{:.2} s/GB", part.compute_total()), part.describe_stages());
        if let Some(computation) = part.computation {
            add_figure(
                "… computation lost",
                format!("{:.1}%", 100.0 * computation.lost_fraction),
                computation.describe_parts(),
            );
        }
        figures.extend(part.phases.iter().flat_map(Phases::list_figures));
    }
    figures
}

/// Lists the figures that the run measured.
pub fn list_figures(report: &Report, summary: &Summary) -> Vec<Figure> {
    let mut figures = Vec::new();
    let mut add_figure = |label, value, detail| figures.push(Figure { label, value, detail });
    if let (Some(seconds), Some(ratio), Some(floor_seconds)) =
        (summary.mean_exchange_seconds, summary.mean_floor_ratio, summary.link_floor_seconds)
    {
        let without_cuts =
            summary.mean_floor_ratio_without_cuts.map_or(String::new(), |ratio| format!("; {ratio:.3} × without cuts"));
        let later = summary.later_floor_ratio.map_or(String::new(), |ratio| format!("; {ratio:.3} × after the first"));
        let detail = format!("{ratio:.3} × the link floor of {floor_seconds:.3} s{without_cuts}{later}");
        add_figure("Mean exchange", format!("{seconds:.3} s"), detail);
    }
    if let Some(control) = summary.control {
        let on_bulk_pairs = (summary.control_on_bulk_pairs)
            .map_or(String::new(), |worst| format!("; p99 {:.1} ms on bulk pairs", worst.p99_milliseconds));
        let (p50, max) = (control.p50_milliseconds, control.max_milliseconds);
        let detail = format!("one way; p50 {p50:.1} ms, max {max:.1} ms{on_bulk_pairs}");
        add_figure("Control p99", format!("{:.1} ms", control.p99_milliseconds), detail);
    }
    let verified_bytes = report.check.verified_bytes;
    let describe_share = |bytes| match (bytes, verified_bytes) {
        (0, _) | (_, 0) => String::new(),
        _ => format!("{:.2}% of the verified bytes", 100.0 * bytes as f64 / verified_bytes as f64),
    };
    if let Some(bytes) = summary.resent_bytes {
        add_figure("Resent", format_bytes(bytes), describe_share(bytes));
    }
    if let Some(bytes) = summary.saved_bytes.filter(|&bytes| bytes > 0) {
        add_figure("Saved by compression", format_bytes(bytes), describe_share(bytes));
    }
    if let Some(cost) = report.measurements.relay_cpu_seconds_per_gigabyte {
        add_figure("Relay CPU", format!("{cost:.2} s/GB"), "for each GB that a relay forwarded".into());
    }
    if let Some(cost) = summary.cpu_seconds_per_gigabyte {
        let (calls, polls, sleeps) = (cost.main_threads, cost.idle_polls, cost.program_sleeps);
        let detail = format!(
            "sent or received, {calls:.2} of it in MPI calls ({polls:.2} in idle polls); the program's sleeps add {sleeps:.2}"
        );
        add_figure("Rank CPU", format!("{:.2} s/GB", cost.ranks), detail);
        add_figure("Emulator CPU", format!("{:.2} s/GB", cost.emulator), "sent to the other site".into());
    }
    if let Some(faults) = summary.page_faults {
        let later =
            faults.mean_of_later_exchanges.map_or(String::new(), |count| format!(", {count} in each later one"));
        add_figure("Rank page faults", faults.first_exchange.to_string(), format!("in the first exchange{later}"));
    }
    if let Some(rate) = report.measurements.competing_rate {
        add_figure("Competing traffic", format!("{:.0} Mbps", rate / 1e6), "each way, during the exchanges".into());
    }
    if let Some(bytes) = summary.peak_relay_memory_bytes {
        let detail = match report.scenario.relay_memory {
            Some(size) => format!("relay_memory is {}", ByteSize::b(size).display().iec()),
            None => "relay_memory follows the link".to_owned(),
        };
        add_figure("Peak relay memory", ByteSize::b(bytes).display().iec().to_string(), detail);
    }
    if let Some(count) = summary.verified_message_count.filter(|&count| count > 0 || summary.control.is_some()) {
        add_figure("Messages verified", count.to_string(), format!("{}, every byte", format_bytes(verified_bytes)));
    }
    if report.check.failed_operation_count > 0 {
        add_figure("Failed operations", report.check.failed_operation_count.to_string(), String::new());
    }
    if let Some(fraction) = summary.emulator_late_fraction {
        let warning = if fraction > LATE_FRACTION_LIMIT { ": this machine limited the run" } else { "" };
        let detail = format!("of packets more than 2 ms late{warning}");
        add_figure("Emulator lateness", format!("{:.2}%", 100.0 * fraction), detail);
    }
    if let Some(lateness) =
        summary.send_lateness_p99_milliseconds.filter(|&time| time > SEND_LATENESS_LIMIT_MILLISECONDS)
    {
        let detail = "p99 of control sends: a sign of ranks short of CPU".into();
        add_figure("Rank lateness", format!("{lateness:.1} ms"), detail);
    }
    figures.extend(list_stage_figures(summary));
    figures
}

/// Describes a fault's interval and whether it hit traffic.
pub fn describe_fault(record: &FaultRecord) -> String {
    let duration = record.end.map_or(String::new(), |end| format!(" for {}", format_seconds(end - record.begin)));
    let effect = match record.hit_traffic {
        Some(true) => ", hit traffic in flight",
        Some(false) => ", hit no traffic",
        None => "",
    };
    format!("at {}{duration}{effect}", format_seconds(record.begin))
}

/// The result for one promise.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Status {
    Kept,
    Violated,
    NotExercised,
}

pub fn describe_promise_result(promise_result: &PromiseResult) -> (Status, String) {
    match (promise_result.violation_count, promise_result.checked_count) {
        (0, 0) => (Status::NotExercised, "not exercised".into()),
        (0, checked_count) => (Status::Kept, format!("{checked_count} checked")),
        _ if promise_result.promise == Promise::ExpectedOutcome => (Status::Violated, "NOT MET".into()),
        (violation_count, checked_count) => {
            (Status::Violated, format!("VIOLATED in {violation_count} of {checked_count} cases"))
        }
    }
}

impl Status {
    pub fn get_symbol(self) -> char {
        match self {
            Self::Kept => '✓',
            Self::Violated => '✗',
            Self::NotExercised => '–',
        }
    }
}

/// A user's program records no history, so nothing shows that its failure or its hang violates a promise.
pub fn describe_result(report: &Report) -> String {
    let Some((_, violation)) = report.check.find_first_violation() else {
        return "PASSED: no promise was violated".to_owned();
    };
    let has_history = !report.measurements.exchanges.is_empty() || report.scenario.operations.is_some();
    let is_broken_promise = |promise_result: &PromiseResult| {
        let is_program_result = matches!(promise_result.promise, Promise::ExpectedOutcome | Promise::ErrorsNeverHangs);
        promise_result.violation_count > 0 && (has_history || !is_program_result)
    };
    let is_violated = report.check.promise_results.iter().any(is_broken_promise);
    format!("FAILED: {}", if is_violated { "a promise was violated" } else { &violation.message })
}
