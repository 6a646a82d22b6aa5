//! The allocator's settings, the part of `relay_memory` that is left for data, and measurements of this process's memory as the kernel accounts it.
#![allow(unsafe_code)]

use std::os::fd::RawFd;
use std::{fs, io};

use farlink_config::{Job, limits, machine_memory};

/// The resident memory of a busy relay that no budget counts, with a margin. Most of it is the pages of the executable.
const PROCESS_BYTES: u64 = 26 << 20;
/// From this `relay_memory` on, the part that the engine's budgets leave free covers `PROCESS_BYTES`.
const AMPLE_RELAY_MEMORY: u64 = 256 << 20;
/// With less, the engine could not grant one frame of the greatest length.
const MIN_ENGINE_MEMORY: u64 = 4 << 20;
/// The `relay_memory` for each bulk thread, beyond the default number of them. No budget counts a thread's stack and its arena.
const MEMORY_PER_WORKER: u64 = 16 << 20;
/// Idle frame buffers may take one part in this many of the engine's memory.
pub(crate) const IDLE_BUFFER_DIVISOR: u64 = 16;

/// Returns the most bytes that a relay without a `relay_memory` uses on this machine.
pub(crate) fn find_default_cap() -> u64 {
    let process_limits = [machine_memory::read_control_group_limit(), limits::measure_available_memory()];
    compute_default_cap(machine_memory::read_physical_memory(), process_limits.into_iter().flatten().min())
}

/// A gateway may have other users, and a control group other processes, such as a second relay or ranks.
fn compute_default_cap(physical_memory: u64, process_limit: Option<u64>) -> u64 {
    Job::MAX_DEFAULT_RELAY_MEMORY.min(physical_memory / 4).min(process_limit.unwrap_or(u64::MAX) / 2)
}

/// Returns the bytes that the engine divides among its budgets. They are proportional to what the process itself leaves
/// of `relay_memory`.
pub(crate) fn compute_engine_memory(relay_memory: u64) -> u64 {
    if relay_memory >= AMPLE_RELAY_MEMORY {
        return relay_memory;
    }
    let free_bytes = relay_memory.saturating_sub(PROCESS_BYTES);
    (free_bytes * AMPLE_RELAY_MEMORY / (AMPLE_RELAY_MEMORY - PROCESS_BYTES)).max(MIN_ENGINE_MEMORY)
}

/// Returns the most threads for bulk connections that `relay_memory` covers.
pub(crate) fn compute_max_worker_count(relay_memory: u64) -> usize {
    (relay_memory / MEMORY_PER_WORKER) as usize
}

/// Makes resident memory follow the frames that the relay holds (journal/relay-memory.md).
///
/// By default glibc raises its `mmap` threshold after the first large `free`. Each thread's arena then keeps its own peak
/// of frame buffers resident, while socket buffers take the same part of `relay_memory` again.
pub(crate) fn configure_allocator() {
    #[cfg(target_env = "gnu")]
    {
        /// Buffers of this length are recycled by `farlink-proto`, so few of them cost a system call.
        const MMAP_THRESHOLD: libc::c_int = 128 << 10;
        /// It exceeds the TLS records of one write, which would otherwise grow and trim the arena every time.
        const TRIM_THRESHOLD: libc::c_int = 2 << 20;
        // SAFETY: `mallopt` only stores the values, under the allocator's lock.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD);
            libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD);
        }
    }
}

/// Returns the resident set size in bytes.
pub(crate) fn measure_resident_bytes() -> io::Result<u64> {
    let text = fs::read_to_string("/proc/self/statm")?;
    let page_count = text.split_whitespace().nth(1).and_then(|field| field.parse::<u64>().ok());
    Ok(page_count.ok_or(io::ErrorKind::InvalidData)? * rustix::param::page_size() as u64)
}

/// Returns the bytes in the send and receive queues of all of this process's sockets, with their overhead, and those
/// in the pipes between them.
pub(crate) fn measure_socket_bytes() -> io::Result<u64> {
    let descriptors = fs::read_dir("/proc/self/fd")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    Ok(descriptors.filter_map(read_socket_bytes).sum::<u64>() + farlink_net::get_piped_bytes())
}

/// Returns `None` if `descriptor` is not a socket, or has just been closed.
fn read_socket_bytes(descriptor: RawFd) -> Option<u64> {
    let mut values = [0u32; libc::SK_MEMINFO_BACKLOG as usize + 1];
    let mut size = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes to `values`, and reading an option changes no descriptor.
    let result = unsafe {
        libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, values.as_mut_ptr().cast(), &mut size)
    };
    let indexes = [libc::SK_MEMINFO_RMEM_ALLOC, libc::SK_MEMINFO_WMEM_QUEUED, libc::SK_MEMINFO_BACKLOG];
    (result == 0).then(|| indexes.iter().map(|index| u64::from(values[*index as usize])).sum())
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn default_cap_leaves_room_on_the_machine_and_in_the_control_group() {
        assert_eq!(compute_default_cap(256 << 30, None), Job::MAX_DEFAULT_RELAY_MEMORY);
        assert_eq!(compute_default_cap(8 << 30, Some(16 << 30)), 2 << 30);
        assert_eq!(compute_default_cap(256 << 30, Some(256 << 20)), 128 << 20);
    }

    #[test]
    fn unread_bytes_count_as_socket_memory() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let _receiver = listener.accept().unwrap();
        sender.set_nonblocking(true).unwrap();
        let written_size = sender.write(&vec![0; 1 << 20]).unwrap();
        assert!(measure_socket_bytes().unwrap() >= written_size as u64);
    }

    #[test]
    #[cfg(target_env = "gnu")]
    fn freed_frame_buffers_return_to_the_kernel() {
        const FRAME_LENGTH: usize = 512 << 10;
        const FRAME_COUNT: usize = 64;
        let allocate_buffer = |length| std::hint::black_box(vec![1u8; length]);
        // This raises glibc's default threshold.
        drop(allocate_buffer(2 * FRAME_LENGTH));
        configure_allocator();
        // The short buffers outlive the frames between them, so the arena cannot shrink.
        let (frames, _short_buffers): (Vec<_>, Vec<_>) =
            (0..FRAME_COUNT).map(|_| (allocate_buffer(FRAME_LENGTH), allocate_buffer(16 << 10))).unzip();
        drop(frames);
        // SAFETY: `mallinfo2` only reads the allocator's counters, under its lock.
        let retained_bytes = unsafe { libc::mallinfo2() }.fordblks;
        assert!(retained_bytes < FRAME_COUNT * FRAME_LENGTH / 4, "the allocator retains {retained_bytes} free bytes");
    }

    #[test]
    fn touched_pages_count_as_resident() {
        let buffer = std::hint::black_box(vec![1u8; 64 << 20]);
        assert!((buffer.len()..8 * buffer.len()).contains(&(measure_resident_bytes().unwrap() as usize)));
    }
}
