//! Pipes that hold the pages of one ciphertext between two sockets, so that the relay never copies it.
//!
//! A pipe has one slot for each page of its size, and a slot holds one fragment of a packet. The kernel charges the
//! slots, used or not, to the user's quota, `fs.pipe-user-pages-soft`. So a pipe grows only when it is full. At the
//! default of `fs.pipe-max-size`, the ciphertext continues in another pipe.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::pipe::{PipeFlags, SpliceFlags};
use rustix::process::{Resource, getrlimit};

/// The total size of a process's pipes: three quarters of the default quota.
const MAX_TOTAL_SIZE: usize = 48 << 20;
/// The part of `MAX_TOTAL_SIZE` that empty pipes may keep.
const MAX_IDLE_SIZE: usize = MAX_TOTAL_SIZE / 2;
const IDLE_TIMEOUT: Duration = Duration::from_millis(500);
/// The kernel's default size, with pages of 4 KiB.
const INITIAL_SIZE: usize = 64 << 10;
/// The default of `fs.pipe-max-size`.
const MAX_PIPE_SIZE: usize = 1 << 20;
/// The pipes grow to this multiple of the ciphertext's length. They are then full only if the fragments use less than half
/// of the pages that they keep allocated.
const SIZE_FACTOR: usize = 2;
/// A process has at most one pipe for this many descriptors of its limit, which leaves the others to its connections.
const DESCRIPTORS_PER_PIPE: u64 = 16;

static MAX_PIPE_COUNT: LazyLock<usize> =
    LazyLock::new(|| (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTORS_PER_PIPE) as usize);
static PIPE_COUNT: AtomicUsize = AtomicUsize::new(0);
static TOTAL_SIZE: AtomicUsize = AtomicUsize::new(0);
/// Each with the time of its release, the oldest first.
static IDLE_PIPES: Mutex<Vec<(Instant, KernelPipe)>> = Mutex::new(Vec::new());
static PIPED_BYTES: AtomicUsize = AtomicUsize::new(0);
static SPLICED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Returns the bytes that this process holds in pipes, which are neither resident memory nor in a socket.
pub fn get_piped_bytes() -> u64 {
    PIPED_BYTES.load(Ordering::Relaxed) as u64
}

/// Returns the total bytes that this process has moved from pipes to sockets.
pub fn get_spliced_bytes() -> u64 {
    SPLICED_BYTES.load(Ordering::Relaxed)
}

/// Closes the pipes that have been unused for `IDLE_TIMEOUT`, so that an idle process holds none.
pub(crate) fn close_idle_pipes() {
    let mut idle_pipes = IDLE_PIPES.lock();
    let expired_count = idle_pipes.iter().take_while(|(time, _)| time.elapsed() >= IDLE_TIMEOUT).count();
    idle_pipes.drain(..expired_count);
}

/// An `amount` that is added to `counter` until the reservation is dropped.
#[derive(Debug)]
struct Reservation {
    counter: &'static AtomicUsize,
    amount: usize,
}

impl Reservation {
    /// Fails if `counter` would exceed `limit`.
    fn reserve_amount(counter: &'static AtomicUsize, amount: usize, limit: usize) -> Option<Self> {
        let add_amount = |total| Some(total + amount).filter(|total| *total <= limit);
        counter.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_amount).ok().map(|_| Self { counter, amount })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.counter.fetch_sub(self.amount, Ordering::Relaxed);
    }
}

#[derive(Debug)]
struct KernelPipe {
    read_end: OwnedFd,
    write_end: OwnedFd,
    size: Reservation,
    _count: Reservation,
    /// The bytes that it holds.
    length: usize,
}

impl KernelPipe {
    fn create_pipe() -> Option<Self> {
        let count = Reservation::reserve_amount(&PIPE_COUNT, 1, *MAX_PIPE_COUNT)?;
        let size = Reservation::reserve_amount(&TOTAL_SIZE, INITIAL_SIZE, MAX_TOTAL_SIZE)?;
        let (read_end, write_end) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
        Some(Self { read_end, write_end, size, _count: count, length: 0 })
    }

    /// Returns an empty pipe of at most `max_size`, unless a limit on descriptors or pipe sizes is reached.
    fn acquire_pipe(max_size: usize) -> Option<Self> {
        let idle_pipe = IDLE_PIPES.lock().pop().map(|(_, pipe)| pipe);
        let mut pipe = idle_pipe.or_else(Self::create_pipe)?;
        if pipe.size.amount > max_size {
            pipe.set_size(max_size)?;
        }
        Some(pipe)
    }

    /// Keeps the empty pipe for reuse, within `MAX_IDLE_SIZE`.
    fn release_pipe(self) {
        let mut idle_pipes = IDLE_PIPES.lock();
        if idle_pipes.iter().map(|(_, pipe)| pipe.size.amount).sum::<usize>() + self.size.amount <= MAX_IDLE_SIZE {
            idle_pipes.push((Instant::now(), self));
        }
    }

    /// Fails if `size` exceeds a limit of this module or of the kernel.
    fn set_size(&mut self, size: usize) -> Option<()> {
        let reservation = Reservation::reserve_amount(&TOTAL_SIZE, size, MAX_TOTAL_SIZE + self.size.amount)?;
        rustix::pipe::fcntl_setpipe_size(&self.write_end, size).ok()?;
        self.size = reservation;
        Some(())
    }
}

/// A queue of bytes, in one or more pipes of the kernel. It is filled before any bytes are removed.
#[derive(Debug)]
pub(super) struct Pipe {
    /// Only the last one can be empty.
    parts: VecDeque<KernelPipe>,
    max_size: usize,
}

impl Pipe {
    /// Returns a pipe for `length` bytes, unless a limit on descriptors or pipe sizes is reached.
    pub fn acquire_pipe(length: usize) -> Option<Self> {
        let max_size = (SIZE_FACTOR * length).next_power_of_two();
        Some(Self { parts: [KernelPipe::acquire_pipe(max_size)?].into(), max_size })
    }

    fn get_last_part(&mut self) -> &mut KernelPipe {
        self.parts.back_mut().expect("no bytes have been removed")
    }

    /// Adds slots, and returns whether that was permitted.
    pub fn increase_size(&mut self) -> bool {
        if self.parts.iter().map(|part| part.size.amount).sum::<usize>() >= self.max_size {
            return false;
        }
        match self.get_last_part() {
            part if part.size.amount < MAX_PIPE_SIZE => part.set_size(2 * part.size.amount),
            _ => KernelPipe::acquire_pipe(MAX_PIPE_SIZE).map(|part| self.parts.push_back(part)),
        }
        .is_some()
    }

    pub fn get_length(&self) -> usize {
        self.parts.iter().map(|part| part.length).sum()
    }

    pub fn is_full(&mut self) -> bool {
        let mut descriptors = [PollFd::new(&self.get_last_part().write_end, PollFlags::OUT)];
        rustix::event::poll(&mut descriptors, Some(&Timespec::default())) != Ok(1)
    }

    /// Moves at most `limit` bytes from `socket`. It fails with `WouldBlock` also if the pipe is full.
    pub fn splice_from_socket(&mut self, socket: impl AsFd, limit: usize) -> io::Result<usize> {
        let part = self.get_last_part();
        let size = rustix::pipe::splice(socket, None, &part.write_end, None, limit, SpliceFlags::NONBLOCK)?;
        part.length += size;
        PIPED_BYTES.fetch_add(size, Ordering::Relaxed);
        Ok(size)
    }

    /// The pipe must not be empty. A closed socket raises `SIGPIPE`.
    pub fn splice_to_socket(&mut self, socket: impl AsFd) -> io::Result<()> {
        let (part, flags) = (&self.parts[0], SpliceFlags::NONBLOCK | SpliceFlags::MORE);
        let size = rustix::pipe::splice(&part.read_end, None, socket, None, part.length, flags)?;
        self.record_removal(size);
        SPLICED_BYTES.fetch_add(size as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Moves bytes to the start of `destination` until it is full or the pipe is empty.
    pub fn read_content(&mut self, mut destination: &mut [u8]) {
        while !destination.is_empty() && self.get_length() > 0 {
            let size = rustix::io::read(&self.parts[0].read_end, &mut *destination).expect("the pipe is not empty");
            destination = &mut destination[size..];
            self.record_removal(size);
        }
    }

    fn record_removal(&mut self, size: usize) {
        self.parts[0].length -= size;
        PIPED_BYTES.fetch_sub(size, Ordering::Relaxed);
        self.parts.pop_front_if(|part| part.length == 0).into_iter().for_each(KernelPipe::release_pipe);
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        PIPED_BYTES.fetch_sub(self.get_length(), Ordering::Relaxed);
        // The bytes of an abandoned ciphertext must not precede the next one.
        self.parts.drain(..).filter(|part| part.length == 0).for_each(KernelPipe::release_pipe);
    }
}
