//! `farlink status`.

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;
use std::time::Duration;

use bytesize::ByteSize;
use farlink_config::{Job, RunLabel, format_duration};
use farlink_relay::health::{
    Answer, Condition, Finding, JobHealth, LinkHealth, NamedRunHealth, RelayHealth, RunIdentity, SiteTotals, Subject,
    list_run_names,
};

use super::wait_tables::{append_delays, append_functions, append_waits};
use super::{ConnectionArguments, escape_controls, format_rate};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

const EXAMPLES: &str = "\
Examples:
  farlink status --config job.toml
  farlink status --config job.toml --site ocean --watch
  farlink status --config job.toml --site ocean --label step-40
  farlink status --config job.toml --site ocean --ranks

Exit status: 0 if the job is healthy or degraded; 1 if it is stalled, is deadlocked or has failed, if no relay
answers, or if the relays know nothing with the given label or run name. Without --run, the named runs are listed;
a problem of one that is in progress makes the job degraded, and so does not affect the exit status.";

/// Show the health of a job's relays, links and ranks
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Report only on the latest run or submission with this label
    #[arg(long, value_name = "TEXT")]
    label: Option<RunLabel>,
    /// Also list the ranks that have waited longest, their unmatched messages, and the calls of each MPI function
    #[arg(long)]
    ranks: bool,
    /// Repeat every second
    #[arg(long)]
    watch: bool,
    /// Print one line of JSON for each report
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let file_surveyor = arguments.connection.create_surveyor()?;
    loop {
        let surveyor = file_surveyor.adopt_rank_counts();
        let mut health = JobHealth::survey_all_ranks(|is_retest| {
            let answers =
                if arguments.watch && !is_retest { surveyor.monitor_routes() } else { surveyor.test_routes() };
            let named_runs = surveyor.evaluate_named_runs(&answers);
            let unknown_run = find_unknown_run(&surveyor.job, &answers);
            let mut health = JobHealth::evaluate_label(&surveyor.job, answers, arguments.label.as_ref());
            unknown_run.into_iter().for_each(|finding| health.add_finding(finding));
            health.add_named_runs(named_runs);
            health
        });
        super::totals::complete_totals(&surveyor, &mut health);
        let report = if arguments.json {
            serde_json::to_string(&health)?
        } else {
            format_report(&surveyor.job, &health, arguments.ranks)
        };
        let prefix = if arguments.watch && !arguments.json && io::stdout().is_terminal() { CLEAR_SCREEN } else { "" };
        let is_closed = match writeln!(io::stdout(), "{prefix}{report}") {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => true,
            result => result.map(|()| false)?,
        };
        if !arguments.watch || is_closed {
            return Ok(ExitCode::from(u8::from(health.condition > Condition::Degraded)));
        }
        std::thread::sleep(WATCH_INTERVAL);
    }
}

/// Returns a finding if relays answer, and none knows the run name of `job`.
fn find_unknown_run(job: &Job, answers: &[Option<Answer>]) -> Option<Finding> {
    let (name, runs) = (job.run_name.as_ref()?, list_run_names(answers));
    (!runs.is_empty() && runs.iter().all(|run| run.name != job.run_name)).then(|| {
        let message = format!("the relays know no run named {name}; it has not started, or has ended some time ago");
        Finding { condition: Condition::Unknown, subject: Subject::Run, message }
    })
}

fn format_report(job: &Job, health: &JobHealth, lists_ranks: bool) -> String {
    let mut lines = vec![format_condition(health.condition, &health.summary)];
    lines.extend(health.findings.iter().skip(1).map(|finding| format!("  - {}", finding.message)));

    let ranks = &health.ranks;
    if health.condition != Condition::Unknown {
        let counts = format!("{} of {} connected", ranks.connected.count_ranks(), job.get_world_size());
        let age = ranks.idle_seconds.map(|seconds| format!(" {} ago", format_duration(Duration::from_secs(seconds))));
        lines.extend([String::new(), format!("Ranks: {}{}, {counts}", ranks.phase, age.unwrap_or_default())]);
    }
    if let Some(seconds) = health.waits.message_age_seconds {
        lines.push(format!("  last message between sites: {} ago", format_duration(Duration::from_secs(seconds))));
    }
    for (label, set) in [
        ("missing", &ranks.missing),
        ("in the site's own MPI_Init", &ranks.initializing),
        ("silent", &ranks.silent),
        ("in finalize", &ranks.finalizing),
    ] {
        if !set.is_empty() && ranks.phase != "finished" {
            lines.push(format!("  {label}: {}", set.describe_by_site(job)));
        }
    }
    if !ranks.missing.is_empty() {
        let advice = match ranks.initializing.is_empty() {
            true => {
                "Missing ranks are still queued, have failed in MPI_Init, or reach no relay: see their site's queue and output."
            }
            false => "Missing ranks of a site in MPI_Init have not called it: see their nodes and output.",
        };
        lines.push(format!("  {advice}"));
        let delay = farlink_proto::find_long_report_delay(job, &ranks.missing).map(format_duration);
        lines.extend(delay.map(|delay| {
            format!("  At a site of this size, a rank is also missing for up to {delay} after that call.")
        }));
    }
    if lists_ranks && health.waits.message_age_seconds.is_some() {
        append_waits(&mut lines, job, &health.waits);
    }
    append_table(&mut lines, ["Run", "Label", "Started", "State"], health.runs.iter().map(format_run).collect());
    let titles = ["Site", "Run time", "Waiting", "Messages", "Sent", "Saved", "Resent", "Disruptions", "Unreceived"];
    append_table(&mut lines, titles, health.totals.iter().map(format_totals).collect());
    append_delays(&mut lines, &health.waits);
    if lists_ranks || ranks.idle_seconds.is_some() {
        append_functions(&mut lines, &health.waits);
    }
    append_table(&mut lines, ["Named run", "Ranks", "State"], health.named_runs.iter().map(format_named_run).collect());
    let titles = ["Relay", "State", "Uptime", "Sent", "Delivered", "Held", "Dropped frames"];
    append_table(&mut lines, titles, health.relays.iter().map(format_relay).collect());
    let titles = ["Link", "Round trip", "Rate", "Capacity", "Backlog", "Last progress"];
    append_table(&mut lines, titles, health.links.iter().map(format_link).collect());
    let format_transport = |link: &LinkHealth| [link.sites.join(" -> "), link.transport.description.clone()];
    append_table(&mut lines, ["Direction", "Transport"], health.links.iter().map(format_transport).collect());
    let limits = health.links.iter().filter_map(|link| link.limit.as_ref());
    lines.extend(limits.map(|limit| format!("  - {}", limit.message)));

    let annotations = health.relays.iter().flat_map(|relay| {
        relay.status.iter().flat_map(|status| &status.annotations).map(|line| format!("{} {line}", relay.name))
    });
    let annotations: Vec<_> = annotations.collect();
    lines.extend((!annotations.is_empty()).then(String::new).into_iter().chain(annotations));
    lines.iter().map(|line| escape_controls(line)).collect::<Vec<_>>().join("\n")
}

fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

fn format_run(RunIdentity { site, label, start_time, state }: &RunIdentity) -> [String; 4] {
    let sites = site.as_ref().map_or("all sites".to_owned(), |site| format!("only {site}"));
    [sites, label.as_ref().map_or("none".to_owned(), RunLabel::to_string), start_time.clone(), (*state).to_owned()]
}

fn format_named_run(NamedRunHealth { name, rank_counts, condition, summary, .. }: &NamedRunHealth) -> [String; 3] {
    let rank_counts = Vec::from_iter(rank_counts.iter().map(u32::to_string)).join(" + ");
    [name.to_string(), rank_counts, format_condition(*condition, summary)]
}

fn format_condition(condition: Condition, summary: &str) -> String {
    format!("{}: {summary}", format!("{condition:?}").to_uppercase())
}

fn format_totals(SiteTotals { site, totals, .. }: &SiteTotals) -> [String; 9] {
    let waiting_percentage = 100.0 * totals.waiting_milliseconds as f64 / totals.elapsed_milliseconds.max(1) as f64;
    let format_seconds = |milliseconds| format_duration(Duration::from_secs(milliseconds / 1000));
    [
        site.clone(),
        format_seconds(totals.elapsed_milliseconds),
        format!("{} ({waiting_percentage:.0}%)", format_seconds(totals.waiting_milliseconds)),
        totals.sent_messages.to_string(),
        format_bytes(totals.sent_bytes),
        format_bytes(totals.saved_bytes),
        format_bytes(totals.resent_bytes),
        totals.disruption_count.to_string(),
        totals.unreceived_messages.to_string(),
    ]
}

fn format_relay(relay: &RelayHealth) -> [String; 7] {
    let [uptime, sent, delivered, held, dropped] = relay.status.as_ref().map_or_else(Default::default, |status| {
        let statistics = &status.statistics;
        [
            format_duration(Duration::from_secs(status.uptime.as_secs())),
            format_bytes(statistics.outbound_bytes),
            format_bytes(statistics.inbound_bytes),
            format_bytes(statistics.held_bytes),
            statistics.dropped_frames.to_string(),
        ]
    });
    [relay.name.clone(), relay.state.to_owned(), uptime, sent, delivered, held, dropped]
}

fn format_link(link: &LinkHealth) -> [String; 6] {
    [
        link.sites.join(" -> "),
        link.round_trip_seconds.map_or_else(String::new, |seconds| format!("{:.1} ms", seconds * 1e3)),
        format_rate(link.bits_per_second),
        link.progress_age_seconds.map_or_else(String::new, |_| format_rate(link.capacity_bits_per_second)),
        format_bytes(link.backlog_bytes),
        link.progress_age_seconds.map_or("never".to_owned(), |seconds| format!("{seconds:.1} s ago")),
    ]
}

pub(super) fn append_table<const N: usize>(lines: &mut Vec<String>, titles: [&str; N], mut rows: Vec<[String; N]>) {
    if rows.is_empty() {
        return;
    }
    rows.insert(0, titles.map(String::from));
    let widths: [_; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    lines.push(String::new());
    for row in rows {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        lines.push(cells.collect::<String>().trim_end().to_owned());
    }
}
