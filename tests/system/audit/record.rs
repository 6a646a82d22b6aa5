//! What a rank called and got back. Each rank writes `RANK.record`, with these lines:
//!
//! ```text
//! TIME join START_TIME END_TIME                    the call that joined the job
//! TIME post ID KIND LANE PEER TAG LENGTH DIGEST    before the call; -1 is a wildcard
//! TIME done ID SOURCE TAG LENGTH DIGEST
//! TIME fail ID TEXT
//! TIME tick RUN_DELAY SEND_BYTES RECEIVE_BYTES     from a thread of its own, with the library's buffered bytes
//! ```
//!
//! `TIME` is `CLOCK_MONOTONIC` in nanoseconds, and ranks are world ranks. `RUN_DELAY` is the total time
//! for which the main thread was runnable without a processor, in nanoseconds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::client::TICK_INTERVAL;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Send { is_synchronous: bool },
    Receive,
    Sum,
    Finalize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    pub length: u64,
    pub digest: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Pending,
    Done { source: u32, tag: u32, content: Content },
    Failed(String),
}

/// Times are seconds since the launch.
#[derive(Clone, Debug)]
pub struct Operation {
    pub rank: u32,
    pub id: u64,
    pub kind: Kind,
    pub lane: String,
    pub peer: Option<u32>,
    pub tag: Option<u32>,
    pub content: Content,
    pub post_time: f64,
    /// Infinite while the operation is pending.
    pub end_time: f64,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug)]
pub struct Tick {
    pub time: f64,
    run_delay: f64,
}

#[derive(Clone, Debug, Default)]
pub struct RankRecord {
    /// When the rank was in the call that joins the job, in seconds since the launch.
    pub join_interval: Range<f64>,
    /// In the order of posting.
    pub operations: Vec<Operation>,
    pub ticks: Vec<Tick>,
    pub peak_buffered_bytes: [u64; 2],
}

impl Operation {
    pub fn is_send(&self) -> bool {
        matches!(self.kind, Kind::Send { .. })
    }

    pub fn is_done(&self) -> bool {
        matches!(self.outcome, Outcome::Done { .. })
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.outcome, Outcome::Failed(_))
    }
}

impl RankRecord {
    pub fn parse(rank: u32, text: &str, launch: Duration) -> Self {
        let (mut record, mut operations) = (Self::default(), BTreeMap::new());
        // SIGKILL can interrupt a write between two pages.
        for line in text.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
            let words: Vec<_> = line.split(' ').collect();
            let parse_number = |index: usize| words[index].parse::<u64>().unwrap();
            let parse_pattern = |index: usize| (words[index] != "-1").then(|| parse_number(index) as u32);
            let parse_content = |index| Content { length: parse_number(index), digest: parse_number(index + 1) };
            let parse_time = |index| (Duration::from_nanos(parse_number(index)) - launch).as_secs_f64();
            let (time, id) = (parse_time(0), parse_number(2));
            match words[1] {
                "join" => record.join_interval = parse_time(2)..parse_time(3),
                "tick" => {
                    record.ticks.push(Tick { time, run_delay: parse_number(2) as f64 / 1e9 });
                    record.peak_buffered_bytes =
                        [0, 1].map(|index| record.peak_buffered_bytes[index].max(parse_number(index + 3)));
                }
                "post" => {
                    let kind = match words[3] {
                        "send" | "synchronous_send" => Kind::Send { is_synchronous: words[3] != "send" },
                        "receive" => Kind::Receive,
                        "sum" => Kind::Sum,
                        "finalize" => Kind::Finalize,
                        _ => panic!("unknown kind: {line}"),
                    };
                    let (lane, peer, tag) = (words[4].to_owned(), parse_pattern(5), parse_pattern(6));
                    let (content, end_time, outcome) = (parse_content(7), f64::INFINITY, Outcome::Pending);
                    let operation =
                        Operation { rank, id, kind, lane, peer, tag, content, post_time: time, end_time, outcome };
                    operations.insert(id, operation);
                }
                event => {
                    let operation = operations.get_mut(&id).unwrap();
                    assert_eq!(operation.outcome, Outcome::Pending, "second result: {line}");
                    operation.end_time = time;
                    operation.outcome = match event {
                        "done" => {
                            let [source, tag] = [3, 4].map(|index| parse_number(index) as u32);
                            Outcome::Done { source, tag, content: parse_content(5) }
                        }
                        "fail" => Outcome::Failed(words[3..].join(" ")),
                        _ => panic!("unknown event: {line}"),
                    };
                }
            }
        }
        record.operations = operations.into_values().collect();
        record
    }

    /// Returns how long the process was paused or got no processor between `from` and `to`.
    pub fn measure_stall(&self, from: f64, to: f64) -> f64 {
        let first = self.ticks.partition_point(|tick| tick.time < from).saturating_sub(1);
        let gaps = self.ticks[first..].array_windows().take_while(|[earlier, _]| earlier.time < to);
        let (mut tick_delay, mut run_delay) = (0.0, 0.0);
        for [earlier, later] in gaps {
            let due_time = earlier.time + 2.0 * TICK_INTERVAL.as_secs_f64();
            tick_delay += (later.time.min(to) - due_time.max(from)).max(0.0);
            run_delay += later.run_delay - earlier.run_delay;
        }
        f64::max(tick_delay, run_delay)
    }
}
