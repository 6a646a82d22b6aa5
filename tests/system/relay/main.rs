//! Real relay processes on loopback, with the commands that operate them.

mod alerts;
mod connections;
mod drain;
mod finalize;
mod fixture;
mod idle_traffic;
#[path = "../common/imitated_run.rs"]
mod imitated_run;
mod known_issues_operator;
mod labels;
mod missed_runs;
mod named_runs;
mod operator;
mod probes;
mod ranks;
mod scripts;
mod security;
mod site_process;
mod stalls;
mod startup;
mod submissions;
mod totals;
mod unusual_conditions;
mod unwritable_log;
mod verify;
mod waits;
