//! The main function of a rank process.

use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::{io, process, thread};

use farlink::Session;
use farlink_config::{Job, RankEnvironment};
use farlink_scenario::workload::PayloadGenerator;
use farlink_scenario::{EventKind, Operation, Outcome};
use parking_lot::Mutex;

use crate::Error;
use crate::clock::Clock;
use crate::exchange::Exchange;
use crate::failure::{describe_failure, describe_join_failure};
use crate::protocol::{Assignment, Command, SOCKET_VARIABLE, Update, read_value, write_value};
use crate::recorder::{FINALIZE_ID, JOIN_ID, Recorder};

struct Rank {
    clock: Clock,
    stream: UnixStream,
    /// Its lock also serializes the writes to `stream`.
    recorder: Mutex<Recorder>,
}

/// Runs the rank that the environment describes, as its [`Coordinator`](crate::Coordinator) directs.
///
/// Errors of Farlink operations go into the history and do not fail this call. If the coordinator stops the run or
/// disappears, the process exits with status 1, because its threads may be blocked.
pub fn run_rank() -> Result<(), Error> {
    let socket_path = std::env::var_os(SOCKET_VARIABLE).ok_or(Error::MissingCoordinator)?;
    let environment = RankEnvironment::read_variables()?;
    let job = Job::load(&environment.config)?;
    let rank = environment.find_world_rank(&job)?;
    let stream = UnixStream::connect(socket_path)?;
    write_value(&stream, &rank)?;
    let assignment: Assignment = read_value(&stream)?;

    let payloads = PayloadGenerator::new(&assignment.workload, assignment.seed)?;
    let recorder = Mutex::new(Recorder::new(rank, assignment.messages.clone(), payloads));
    let clock = Clock::from_monotonic_launch(assignment.monotonic_launch);
    let process = Arc::new(Rank { clock, stream, recorder });
    let (sender, commands) = mpsc::channel();
    let reader = process.clone();
    thread::Builder::new().name("commands".into()).spawn(move || reader.forward_commands(&sender))?;

    process.recorder.lock().prepare_buffers(0);
    let join = || Session::join_job().map_err(|error| describe_join_failure(&error));
    if let Some(session) = process.record_call(JOIN_ID, Operation::Join, join) {
        process.send_log()?;
        process.run_commands(&session, &assignment, &commands)?;
        let finalize = || session.finalize_job().map_err(|error| describe_failure(&error, &job, rank, None));
        process.record_call(FINALIZE_ID, Operation::Finalize, finalize);
    }
    Ok(process.send_log()?)
}

impl Rank {
    fn forward_commands(&self, sender: &mpsc::Sender<Command>) {
        while let Ok(command) = read_value(&self.stream) {
            if command == Command::Stop {
                // The process exits next, whether or not the coordinator still listens.
                let _ = self.send_log();
                break;
            }
            if sender.send(command).is_err() {
                return;
            }
        }
        process::exit(1);
    }

    fn send_update(&self, update: &Update) -> io::Result<()> {
        let _recorder = self.recorder.lock();
        write_value(&self.stream, update)
    }

    fn send_log(&self) -> io::Result<()> {
        let mut recorder = self.recorder.lock();
        write_value(&self.stream, &Update::Log(recorder.take_log()))
    }

    fn record_call<T>(&self, id: u64, operation: Operation, call: impl FnOnce() -> Result<T, Outcome>) -> Option<T> {
        self.recorder.lock().record_event(self.clock.read_time(), id, EventKind::Post(operation));
        let result = call();
        let outcome = result.as_ref().err().cloned().unwrap_or(Outcome::Done);
        self.recorder.lock().record_event(self.clock.read_time(), id, EventKind::Complete(outcome));
        result.ok()
    }

    /// Runs commands until the coordinator asks for finalization.
    fn run_commands(
        &self,
        session: &Session,
        assignment: &Assignment,
        commands: &mpsc::Receiver<Command>,
    ) -> io::Result<()> {
        loop {
            self.send_update(&Update::Waiting)?;
            match commands.recv().map_err(io::Error::other)? {
                Command::RunExchange { index, start } => {
                    let exchange = Exchange {
                        session,
                        world: session.get_world(),
                        recorder: &self.recorder,
                        messages: &assignment.messages,
                        compute_time: assignment.compute_time,
                        clock: self.clock,
                        index,
                        start,
                    };
                    let (success_count, end) = exchange.run_operations();
                    self.send_update(&Update::BulkFinished { index, success_count, end })?;
                }
                Command::Verify { next_index } => {
                    let statistics = session.get_statistics();
                    self.recorder.lock().record_statistics(self.clock.read_time(), &statistics);
                    self.send_log()?;
                    if let Some(index) = next_index {
                        self.recorder.lock().prepare_buffers(index);
                    }
                }
                Command::Finalize | Command::Stop => return Ok(()),
            }
        }
    }
}
