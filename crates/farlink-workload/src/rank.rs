//! What every rank process does, and the main function of one that a coordinator directs.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{process, thread};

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

pub(crate) struct Rank {
    rank: u32,
    assignment: Assignment,
    pub clock: Clock,
    recorder: Mutex<Recorder>,
    /// Receives the [`Update`]s.
    output: Mutex<Box<dyn Write + Send>>,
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
    let process = Rank::new(rank, read_value(&stream)?, stream.try_clone()?)?;
    let (sender, commands) = mpsc::channel();
    let reader = process.clone();
    thread::Builder::new().name("commands".into()).spawn(move || reader.forward_commands(&stream, &sender))?;
    Ok(process.run_session(&job, |session| process.run_commands(session, &commands))?)
}

impl Rank {
    pub(crate) fn new(
        rank: u32,
        assignment: Assignment,
        output: impl Write + Send + 'static,
    ) -> Result<Arc<Self>, Error> {
        let payloads = PayloadGenerator::new(&assignment.workload, assignment.seed)?;
        let recorder = Mutex::new(Recorder::new(rank, assignment.messages.clone(), payloads));
        let clock = Clock::from_monotonic_launch(assignment.monotonic_launch);
        Ok(Arc::new(Self { rank, assignment, clock, recorder, output: Mutex::new(Box::new(output)) }))
    }

    /// Joins, calls `run_exchanges` if that succeeded, and finalizes.
    pub(crate) fn run_session(
        &self,
        job: &Job,
        run_exchanges: impl FnOnce(&Session) -> io::Result<()>,
    ) -> io::Result<()> {
        self.recorder.lock().prepare_buffers(0);
        let join = || Session::join_job().map_err(|error| describe_join_failure(&error));
        if let Some(session) = self.record_call(JOIN_ID, Operation::Join, join) {
            self.send_log()?;
            run_exchanges(&session)?;
            let finalize = || session.finalize_job().map_err(|error| describe_failure(&error, job, self.rank, None));
            self.record_call(FINALIZE_ID, Operation::Finalize, finalize);
        }
        self.send_log()
    }

    /// Runs the exchange `index` from the time `start`.
    pub(crate) fn run_exchange(&self, session: &Session, index: u32, start: Duration) -> io::Result<()> {
        let exchange = Exchange {
            session,
            world: session.get_world(),
            recorder: &self.recorder,
            messages: &self.assignment.messages,
            compute_time: self.assignment.compute_time,
            clock: self.clock,
            index,
            start,
        };
        let (success_count, end) = exchange.run_operations();
        self.send_update(&Update::BulkFinished { index, success_count, start, end })
    }

    /// Verifies the last exchange's payloads, sends the log, and generates the payloads of `next_index`.
    pub(crate) fn verify_exchange(&self, session: &Session, next_index: Option<u32>) -> io::Result<()> {
        let statistics = session.get_statistics();
        self.recorder.lock().record_statistics(self.clock.read_time(), &statistics);
        self.send_log()?;
        next_index.into_iter().for_each(|index| self.recorder.lock().prepare_buffers(index));
        Ok(())
    }

    /// Sends the log, with the operations that are still pending, and exits with status 1.
    pub(crate) fn stop_process(&self) -> ! {
        // The process exits whether or not the output still accepts the log.
        let _ = self.send_log();
        process::exit(1)
    }

    pub(crate) fn record_call<T>(
        &self,
        id: u64,
        operation: Operation,
        call: impl FnOnce() -> Result<T, Outcome>,
    ) -> Option<T> {
        self.recorder.lock().record_event(self.clock.read_time(), id, EventKind::Post(operation));
        let result = call();
        let outcome = result.as_ref().err().cloned().unwrap_or(Outcome::Done);
        self.recorder.lock().record_event(self.clock.read_time(), id, EventKind::Complete(outcome));
        result.ok()
    }

    fn send_update(&self, update: &Update) -> io::Result<()> {
        write_value(&mut *self.output.lock(), update)
    }

    fn send_log(&self) -> io::Result<()> {
        // The lock is held during the write, so that logs arrive in order.
        let mut recorder = self.recorder.lock();
        self.send_update(&Update::Log(recorder.take_log()))
    }

    fn forward_commands(&self, stream: &UnixStream, sender: &mpsc::Sender<Command>) {
        while let Some(command) = read_value(stream).ok().filter(|command| *command != Command::Stop) {
            if sender.send(command).is_err() {
                return;
            }
        }
        self.stop_process()
    }

    /// Runs commands until the coordinator asks for finalization.
    fn run_commands(&self, session: &Session, commands: &mpsc::Receiver<Command>) -> io::Result<()> {
        loop {
            self.send_update(&Update::Waiting)?;
            match commands.recv().map_err(io::Error::other)? {
                Command::RunExchange { index, start } => self.run_exchange(session, index, start)?,
                Command::Verify { next_index } => self.verify_exchange(session, next_index)?,
                Command::Finalize | Command::Stop => return Ok(()),
            }
        }
    }
}
