//! Rank engines inside the test process.

use std::any::Any;
use std::sync::{Arc, mpsc};

use farlink_codec::{ByteOrder, Layout};
use farlink_net::{Driver, DriverOptions};
use farlink_proto::{Pattern, RankEngine, RankEvent, RankLaunch, RankOptions, ReceiveRequest, SendMode, SendRequest};

use crate::fixture::{Deployment, TEST_TIMEOUT};

pub struct Rank {
    index: u32,
    driver: Driver<RankEngine>,
    events: mpsc::Receiver<RankEvent>,
}

impl Rank {
    pub fn start(deployment: &Deployment, index: u32) -> Self {
        Self::start_with_byte_order(deployment, index, ByteOrder::NATIVE)
    }

    pub fn start_with_byte_order(deployment: &Deployment, index: u32, byte_order: ByteOrder) -> Self {
        Self::start_engine(deployment, index, byte_order, RankLaunch::default())
    }

    pub fn start_with_label(deployment: &Deployment, index: u32, label: &str) -> Self {
        Self::start_engine(
            deployment,
            index,
            ByteOrder::NATIVE,
            RankLaunch { label: label.parse().ok(), start_time: None },
        )
    }

    fn start_engine(deployment: &Deployment, index: u32, byte_order: ByteOrder, launch: RankLaunch) -> Self {
        let (job, incarnation) = (Arc::new(deployment.job.clone()), rand::random());
        let options = RankOptions {
            rank: index,
            incarnation,
            submission: 0,
            supervisor: None,
            byte_order,
            contact: Vec::new(),
            launch,
        };
        let engine = RankEngine::new(farlink_net::read_clock(), job.clone(), options);
        let (sender, events) = mpsc::channel();
        let forward_events = move |engine: &mut RankEngine, _| {
            std::iter::from_fn(|| engine.poll_event()).for_each(|event| sender.send(event).unwrap());
        };
        let driver = Driver::start(engine, DriverOptions::new(job, &deployment.secret), forward_events).unwrap();
        Self { index, driver, events }
    }

    fn wait_for_event<T>(&self, select: impl Fn(RankEvent) -> Option<T>) -> T {
        loop {
            match self.events.recv_timeout(TEST_TIMEOUT).unwrap() {
                RankEvent::JoinFailed(error) => panic!("rank {}: {error}", self.index),
                RankEvent::Failure(failure) => panic!("rank {}: {}", self.index, failure.cause),
                event => {
                    if let Some(value) = select(event) {
                        return value;
                    }
                }
            }
        }
    }

    pub fn wait_for_join(&self) {
        self.wait_for_event(|event| matches!(event, RankEvent::Joined { .. }).then_some(()));
    }

    pub fn wait_for_join_error(&self) -> String {
        loop {
            match self.events.recv_timeout(TEST_TIMEOUT).unwrap() {
                RankEvent::JoinFailed(error) => return error.to_string(),
                event => assert!(matches!(event, RankEvent::JoinWaiting { .. }), "rank {} has joined", self.index),
            }
        }
    }

    /// Sends 1 MB to `destination`, and verifies it there.
    pub fn transfer_message(&self, destination: &Rank) {
        assert!(self.transfer_values(destination, Layout::BYTES) == create_payload());
    }

    /// Sends those bytes as values of `layout`, and returns what `destination` receives.
    pub fn transfer_values(&self, destination: &Rank, layout: Layout) -> Vec<u8> {
        let request = SendRequest {
            destination: destination.index,
            context: 0,
            tag: 0,
            layout,
            mode: SendMode::Standard,
            buffer: Box::new(create_payload()),
        };
        self.driver.with_engine(|engine, now| engine.post_send(now, request));
        let pattern = Pattern { source: Some(self.index), context: 0, tag: None };
        let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
        destination.driver.with_engine(|engine, now| engine.post_receive(now, request));
        let buffer: Box<dyn Any> = destination.wait_for_event(|event| match event {
            RankEvent::ReceiveCompleted { result, buffer, .. } => Some(result.map(|_| buffer).unwrap()),
            _ => None,
        });
        *buffer.downcast().unwrap()
    }

    pub fn abort_job(&self, code: i32) {
        self.driver.with_engine(|engine, now| engine.abort_job(now, code));
    }

    pub fn count_corrupt_frames(&self) -> u64 {
        self.driver.with_engine(|engine, _| engine.get_statistics().corrupt_frames)
    }
}

pub fn create_payload() -> Vec<u8> {
    (0..1_000_000).map(|index| (index * 7 % 251) as u8).collect()
}

/// Starts every rank of the job, and waits until they have joined.
pub fn join_ranks(deployment: &Deployment) -> Vec<Rank> {
    let ranks: Vec<_> = (0..deployment.job.get_world_size()).map(|index| Rank::start(deployment, index)).collect();
    ranks.iter().for_each(Rank::wait_for_join);
    ranks
}

fn wait_for_finalize(rank: &Rank) {
    rank.wait_for_event(|event| matches!(event, RankEvent::Finalized(_)).then_some(()));
}

/// Finalizes the ranks, and leaves them connected, like processes that have yet to exit.
pub fn complete_finalize(ranks: &[Rank]) {
    ranks.iter().for_each(|rank| rank.driver.with_engine(RankEngine::begin_finalize));
    ranks.iter().for_each(wait_for_finalize);
}

/// Each rank disconnects without waiting for the later ones.
pub fn finalize_ranks(ranks: Vec<Rank>) {
    ranks.iter().for_each(|rank| rank.driver.with_engine(RankEngine::begin_finalize));
    for rank in ranks {
        wait_for_finalize(&rank);
        rank.driver.shut_down(TEST_TIMEOUT);
    }
}
