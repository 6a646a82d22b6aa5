//! A rank's encoder thread, which finishes each job after a random time.

use std::time::Duration;

use farlink_codec::compression::Encoder;
use farlink_proto::{EncodingJob, RankEngine};
use rand::Rng;

use crate::link::Host;
use crate::process::{Environment, Process};

const MAX_JOB_DURATION: Duration = Duration::from_micros(200);
/// A thread that is descheduled for this long outlasts the slack of any grant, and often its chunk's message.
const MAX_STALL_DURATION: Duration = Duration::from_millis(300);
const STALL_PROBABILITY: f64 = 0.01;

#[derive(Default)]
pub struct EncoderThread {
    encoder: Encoder,
    /// The running job and the time at which it finishes.
    job: Option<(EncodingJob, Duration)>,
}

impl EncoderThread {
    /// Finishes the job that is due, or else starts one. Returns whether it finished one.
    pub fn run_jobs(&mut self, environment: &mut Environment, rank: u32, process: &mut Process<RankEngine>) -> bool {
        if let Some((mut job, _)) = self.job.take_if(|(_, end)| *end <= environment.now) {
            job.encode_chunk(&mut self.encoder);
            let now = process.read_clock(environment);
            process.engine.finish_encoding_job(now, job);
            return true;
        }
        if let Some(mut job) = process.engine.take_encoding_job() {
            job.read_chunk();
            process.engine.select_reference(&mut job);
            let limit =
                if environment.random.random_bool(STALL_PROBABILITY) { MAX_STALL_DURATION } else { MAX_JOB_DURATION };
            let end = environment.now + environment.random.random_range(Duration::from_micros(1)..limit);
            environment.timers.push_event(end, Host::Rank(rank));
            self.job = Some((job, end));
        }
        false
    }
}
