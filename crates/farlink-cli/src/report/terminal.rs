//! The report for a terminal.

use console::style;
use farlink_scenario::Report;

use super::summary::Summary;
use super::text::{self, Status, escape_controls};

/// Returns the report. It has colors only if standard output is a terminal.
pub fn render_report(report: &Report, summary: &Summary) -> String {
    let title = format!("{} (seed {})", escape_controls(&report.scenario.name), report.scenario.seed);
    let mut heading = vec![style(title).bold().to_string()];
    heading.extend(text::describe_run(report).map(|line| format!("  {line}")));
    heading.extend(report.trace_hash.iter().map(|hash| format!("  trace_hash {hash}")));
    let describe_figure = |figure: text::Figure| {
        format!("  {:<21}{:>10}  {}", figure.label, figure.value, escape_controls(&figure.detail))
    };
    let result = style(text::escape_controls(&text::describe_result(report))).bold();
    let sections = [
        heading,
        render_exchanges(report),
        list_faults(report).iter().map(|fault| format!("  Fault: {fault}")).collect(),
        text::list_figures(report, summary).into_iter().map(describe_figure).collect(),
        report.check.first_error.iter().map(|error| format!("  First error: {}", escape_controls(error))).collect(),
        render_promise_results(report),
        vec![if summary.has_passed { result.green() } else { result.red() }.to_string()],
    ];
    let join_lines = |lines: &Vec<String>| lines.iter().map(|line| line.trim_end()).collect::<Vec<_>>().join("\n");
    sections.iter().filter(|lines| !lines.is_empty()).map(join_lines).collect::<Vec<_>>().join("\n\n")
}

fn render_exchanges(report: &Report) -> Vec<String> {
    let (rows, note) = text::list_exchange_rows(report);
    let header = (!rows.is_empty()).then(|| format!("  {:>8}  {:>10}  {:>7}", "Exchange", "Time", "× floor"));
    let lines = rows.iter().map(|row| {
        format!("  {:>8}  {:>10}  {:>7}  {}", row.number, row.time, row.floor_ratio, escape_controls(&row.faults))
    });
    header.into_iter().chain(lines).chain(note.map(|note| format!("  {note}"))).collect()
}

/// Describes each fault of the scenario in one line.
pub fn list_faults(report: &Report) -> Vec<String> {
    let begun = report.faults.iter().map(|record| (&record.label, text::describe_fault(record)));
    let pending = report.pending_faults.iter().map(|label| (label, "never occurred".to_owned()));
    begun.chain(pending).map(|(label, detail)| format!("{} {detail}", escape_controls(label))).collect()
}

fn render_promise_results(report: &Report) -> Vec<String> {
    let mut lines = Vec::new();
    for promise_result in &report.check.promise_results {
        let (status, detail) = text::describe_promise_result(promise_result);
        let symbol = match status {
            Status::Kept => style(status.get_symbol()).green(),
            Status::Violated => style(status.get_symbol()).red().bold(),
            Status::NotExercised => style(status.get_symbol()).dim(),
        };
        lines.push(format!("  {symbol} {:<31}{detail}", promise_result.promise.get_title()));
        for violation in &promise_result.violations {
            lines.push(format!(
                "      at {}: {}",
                text::format_seconds(violation.time),
                escape_controls(&violation.message)
            ));
        }
    }
    lines
}
