//! `farlink sim`.

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use farlink_scenario::{Report, Scenario};
use farlink_sim::{Campaign, Serialization, generate_scenario, run_campaign, shrink_scenario, simulate_scenario};
use indicatif::{ProgressBar, ProgressStyle};

use crate::report::OutputArguments;

const EXAMPLES: &str = "\
Examples:
  farlink sim scenarios/relay-kill.toml          Replay a scenario in virtual time
  farlink sim --seed 7 --json                    Generate one; equal seeds give an equal trace_hash
  farlink sim --seeds 0..10000                   Run many seeds on all cores; RAYON_NUM_THREADS limits them
  farlink sim --seed 7 --print-scenario          Print the generated scenario instead of running it

The lowest generated seed that fails is shrunk, and written to seed-N.toml in --output-directory.";

/// How many failing seeds the text summary lists.
const MAX_LISTED_FAILURE_COUNT: usize = 20;

/// Run the protocol engines against faults in virtual time
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A scenario file; without it, each seed generates its topology, workload and faults
    scenario: Option<PathBuf>,
    /// The seed [default: the scenario's, or 1]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Run the seeds from A up to, but excluding, B
    #[arg(long, value_name = "A..B", value_parser = parse_seeds, conflicts_with_all = ["seed", "html", "print_scenario"])]
    seeds: Option<Range<u64>>,
    /// Pass intact frames by reference: twice as many seeds a second, with the same results
    // Off by default, because it leaves the wire format untested. Turn it on for long campaigns, beside a shorter one
    // without it. See `journal/simulator-findings.md`.
    #[arg(long, requires = "seeds")]
    no_serialize: bool,
    /// Print the scenario with every default, and exit
    #[arg(long)]
    print_scenario: bool,
    /// Where the shrunk scenario of a failing generated seed is written
    #[arg(long, value_name = "DIRECTORY", default_value = ".")]
    output_directory: PathBuf,
    /// Do not shrink a failing seed
    #[arg(long)]
    no_shrink: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let file = arguments.scenario.as_deref().map(Scenario::load).transpose()?;
    let create_scenario = |seed| file.clone().map_or_else(|| generate_scenario(seed), |file| Scenario { seed, ..file });
    let (exit_code, failure) = if let Some(seeds) = arguments.seeds.clone() {
        let serialization =
            if arguments.no_serialize { Serialization::CorruptedFrames } else { Serialization::EveryFrame };
        let campaign = run_seeds(seeds, serialization, create_scenario, arguments.output.json)?;
        let failure = campaign.failures.first().map(|failure| (failure.seed, failure.promise));
        (ExitCode::from(u8::from(failure.is_some())), failure)
    } else {
        let seed = arguments.seed.or(file.as_ref().map(|file| file.seed)).unwrap_or(1);
        if arguments.print_scenario {
            print!("{}", create_scenario(seed).to_toml()?);
            return Ok(ExitCode::SUCCESS);
        }
        let report = simulate_scenario(&create_scenario(seed))?;
        (
            arguments.output.print_report(&report)?,
            report.check.find_first_violation().map(|(promise, _)| (seed, promise)),
        )
    };
    if let Some((seed, promise)) = failure.filter(|_| file.is_none() && !arguments.no_shrink) {
        let path = arguments.output_directory.join(format!("seed-{seed}.toml"));
        eprintln!("Shrinking seed {seed}");
        let text = shrink_scenario(&create_scenario(seed), promise).to_toml()?;
        std::fs::create_dir_all(&arguments.output_directory)
            .and_then(|()| std::fs::write(&path, text))
            .with_context(|| format!("cannot write {}", path.display()))?;
        eprintln!("Replay it with: farlink sim {}", path.display());
    }
    Ok(exit_code)
}

fn run_seeds(
    seeds: Range<u64>,
    serialization: Serialization,
    create_scenario: impl Fn(u64) -> Scenario + Sync,
    is_json: bool,
) -> anyhow::Result<Campaign> {
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left")?;
    let progress = ProgressBar::new(seeds.end - seeds.start).with_style(style);
    let start = Instant::now();
    let campaign = run_campaign(seeds, serialization, create_scenario, |_: &Report| progress.inc(1))?;
    progress.finish_and_clear();
    if is_json {
        println!("{}", serde_json::to_string_pretty(&campaign)?);
        return Ok(campaign);
    }
    println!("Seeds in which each path ran:");
    for (name, seed_count) in &campaign.coverage {
        println!("  {name:<36}{seed_count:>9}");
    }
    for failure in campaign.failures.iter().take(MAX_LISTED_FAILURE_COUNT) {
        println!("Seed {} violates {:?}: {}", failure.seed, failure.promise.get_title(), failure.message);
    }
    let Campaign {
        seed_count, failure_count, verified_message_count, fault_count, hit_count, error_seed_count, ..
    } = campaign;
    let (elapsed, simulated) = (start.elapsed().as_secs_f64(), campaign.simulated_milliseconds / 1000);
    println!("{verified_message_count} messages verified; {hit_count} of {fault_count} faults hit traffic in flight");
    println!("{error_seed_count} seeds had operations that returned errors; {simulated} s of virtual time in all");
    println!(
        "{failure_count} of {seed_count} seeds violated a promise ({elapsed:.1} s, {:.0} seeds/s)",
        seed_count as f64 / elapsed
    );
    Ok(campaign)
}

fn parse_seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let range = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    range.filter(|range| !range.is_empty()).ok_or("expected two integers A..B with A < B, such as 0..1000")
}
