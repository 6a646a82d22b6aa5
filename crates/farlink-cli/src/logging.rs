//! The log on standard error.

use std::io::{self, IsTerminal};

use clap::ValueEnum;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

/// The lines that wait while standard error blocks. Further ones are dropped.
const QUEUED_LINE_COUNT: usize = 16_384;

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

/// With `is_non_blocking`, a thread writes the lines, and dropping the result waits up to 1 s for it.
pub fn start_logging(format: LogFormat, is_non_blocking: bool) -> Option<WorkerGuard> {
    let (writer, guard) = if is_non_blocking {
        let builder =
            NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINE_COUNT).thread_name("farlink-stderr");
        let (writer, guard) = builder.finish(io::stderr());
        (BoxMakeWriter::new(writer), Some(guard))
    } else {
        (BoxMakeWriter::new(io::stderr), None)
    };
    let filter = EnvFilter::builder()
        .with_env_var("FARLINK_LOG")
        .with_default_directive(LevelFilter::INFO.into())
        .from_env_lossy();
    // The subscriber would report a failed write with `eprintln!`, which then panics.
    let subscriber = tracing_subscriber::fmt().log_internal_errors(false);
    let subscriber = subscriber.with_env_filter(filter).with_writer(writer).with_target(false);
    let rate_limiter = farlink_relay::LogRateLimiter::default();
    match format {
        LogFormat::Text => subscriber.with_ansi(io::stderr().is_terminal()).finish().with(rate_limiter).init(),
        LogFormat::Json => subscriber.json().flatten_event(true).finish().with(rate_limiter).init(),
    }
    guard
}
