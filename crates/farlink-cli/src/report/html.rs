//! The self-contained HTML page. `maud` escapes all text.

use farlink_scenario::Report;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::{Chart, draw_chart, list_charts};
use super::summary::Summary;
use super::text::{self, Status};

pub fn render_page(report: &Report, summary: &Summary) -> anyhow::Result<String> {
    let scenario = &report.scenario;
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Farlink: " (scenario.name) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header {
                    h1 { (scenario.name) " " small { "seed " (scenario.seed) } }
                    span.result.violated[!summary.has_passed] { (text::describe_result(report)) }
                }
                @if !scenario.description.is_empty() { p { (scenario.description) } }
                p.detail { (text::describe_run(report).join(" · ")) }
                section.figures {
                    @for figure in text::list_figures(report, summary) {
                        div { div.detail { (figure.label) } strong { (figure.value) } div.detail { (figure.detail) } }
                    }
                }
                @if let Some(error) = &report.check.first_error { p { strong { "First error: " } (error) } }
                @for chart in list_charts(report) { (render_chart(report, &chart)?) }
                p.detail { "Time is measured from the launch. Gray bands are exchanges; red lines are the numbered faults." }
                section.tables {
                    div { (render_promise_results(report)) }
                    div { (render_faults(report)) }
                    div { (render_exchanges(report)) }
                }
                details { summary { "Scenario file" } pre { (scenario.to_toml()?) } }
                @if let Some(hash) = &report.trace_hash { p.detail { "trace_hash " (hash) } }
            }
        }
    };
    Ok(page.into_string())
}

fn render_chart(report: &Report, chart: &Chart) -> anyhow::Result<Markup> {
    Ok(html! {
        figure {
            figcaption {
                h2 { (chart.title) }
                @for series in &chart.series {
                    @let color = series.color;
                    span { i style={ "background: rgb(" (color.0) "," (color.1) "," (color.2) ")" } {} (series.name) }
                }
            }
            (PreEscaped(draw_chart(report, chart)?))
        }
    })
}

fn render_promise_results(report: &Report) -> Markup {
    html! {
        h2 { "Promises" }
        table {
            @for promise_result in &report.check.promise_results {
                @let (status, detail) = text::describe_promise_result(promise_result);
                tr {
                    td.kept[status == Status::Kept].violated[status == Status::Violated] { (status.get_symbol()) }
                    td { (promise_result.promise.get_title()) }
                    td.detail { (detail) }
                }
                @for violation in &promise_result.violations {
                    tr { td {} td.violated colspan="2" { "at " (text::format_seconds(violation.time)) ": " (violation.message) } }
                }
            }
        }
    }
}

fn render_faults(report: &Report) -> Markup {
    html! {
        h2 { "Faults" }
        table {
            @for (index, record) in report.faults.iter().enumerate() {
                tr { td.violated { (index + 1) } td { (record.label) div.detail { (text::describe_fault(record)) } } }
            }
            @for label in &report.pending_faults { tr { td {} td { (label) div.detail { "never occurred" } } } }
            @if report.faults.is_empty() && report.pending_faults.is_empty() { tr { td.detail { "None" } } }
        }
    }
}

fn render_exchanges(report: &Report) -> Markup {
    let (rows, note) = text::list_exchange_rows(report);
    html! {
        @if !rows.is_empty() {
            h2 { "Exchanges" }
            table {
                tr { th {} th { "Time" } th { "× floor" } th {} }
                @for row in rows {
                    tr { td { (row.number) } td.number { (row.time) } td.number { (row.floor_ratio) } td.detail { (row.faults) } }
                }
            }
        }
        @if let Some(note) = note { p.detail { (note) } }
    }
}
