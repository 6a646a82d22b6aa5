//! Keeps sockets out of the application's forked children, so that they close when the rank's process ends.
//!
//! Close-on-exec does not cover a child that never executes a program, such as a worker of Python's `multiprocessing`.
#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Once;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

/// Linux's default for `fs.nr_open`. A child inherits a socket with a higher descriptor.
const DESCRIPTOR_LIMIT: usize = 1 << 20;
const WORD_BITS: usize = u64::BITS as usize;

/// One bit for each descriptor. It has no lock, because a signal handler may fork.
static DESCRIPTOR_BITS: [AtomicU64; DESCRIPTOR_LIMIT / WORD_BITS] =
    [const { AtomicU64::new(0) }; DESCRIPTOR_LIMIT / WORD_BITS];
/// The number of words of `DESCRIPTOR_BITS` up to the last one that has been used.
static USED_WORD_COUNT: AtomicUsize = AtomicUsize::new(0);

/// A socket that the child of a `fork` does not keep.
#[derive(Debug)]
pub struct UninheritedSocket<S: AsRawFd>(S);

fn find_bit(descriptor: RawFd) -> Option<(usize, u64)> {
    let index = descriptor as usize;
    (index < DESCRIPTOR_LIMIT).then_some((index / WORD_BITS, 1 << (index % WORD_BITS)))
}

/// Returns whether `descriptor` belongs to an [`UninheritedSocket`], as each of Farlink's TCP connections in a rank does.
pub fn is_uninherited_socket(descriptor: RawFd) -> bool {
    find_bit(descriptor)
        .is_some_and(|(word_index, mask)| DESCRIPTOR_BITS[word_index].load(Ordering::SeqCst) & mask != 0)
}

impl<S: AsRawFd> From<S> for UninheritedSocket<S> {
    fn from(socket: S) -> Self {
        static REGISTRATION: Once = Once::new();
        // SAFETY: the handler is async-signal-safe. The call fails only without memory, and children then keep the sockets.
        REGISTRATION.call_once(|| _ = unsafe { libc::pthread_atfork(None, None, Some(replace_sockets)) });
        if let Some((word_index, mask)) = find_bit(socket.as_raw_fd()) {
            USED_WORD_COUNT.fetch_max(word_index + 1, Ordering::SeqCst);
            DESCRIPTOR_BITS[word_index].fetch_or(mask, Ordering::SeqCst);
        }
        Self(socket)
    }
}

impl<S: AsRawFd> Drop for UninheritedSocket<S> {
    /// Runs before the socket closes, and so before the application can get its descriptor.
    fn drop(&mut self) {
        if let Some((word_index, mask)) = find_bit(self.0.as_raw_fd()) {
            DESCRIPTOR_BITS[word_index].fetch_and(!mask, Ordering::SeqCst);
        }
    }
}

impl<S: AsRawFd> Deref for UninheritedSocket<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.0
    }
}

impl<S: AsRawFd> DerefMut for UninheritedSocket<S> {
    fn deref_mut(&mut self) -> &mut S {
        &mut self.0
    }
}

/// Runs in the child, and replaces each socket with an unconnected one: the child's copies of the owners still have the
/// descriptors. It clears the bits, because the child may close and reuse descriptors before it forks in turn.
extern "C" fn replace_sockets() {
    // SAFETY: the call takes no pointer. If it fails, so do the calls with its result.
    let placeholder = unsafe { libc::socket(libc::AF_UNIX, libc::SOCK_STREAM | libc::SOCK_CLOEXEC, 0) };
    for (word_index, word) in DESCRIPTOR_BITS[..USED_WORD_COUNT.load(Ordering::SeqCst)].iter().enumerate() {
        let bits = word.swap(0, Ordering::SeqCst);
        for bit_index in (0..WORD_BITS).filter(|bit_index| bits & (1 << bit_index) != 0) {
            // SAFETY: the descriptor belongs to an `UninheritedSocket`, and stays open.
            unsafe { libc::dup3(placeholder, (word_index * WORD_BITS + bit_index) as RawFd, libc::O_CLOEXEC) };
        }
    }
    // SAFETY: this function owns `placeholder`.
    unsafe { libc::close(placeholder) };
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::BorrowedFd;
    use std::os::unix::net::UnixStream;
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use super::*;
    use crate::sealed::SectionSocket;

    /// Returns whether a forked child can write on `descriptor`.
    fn can_child_write(descriptor: RawFd) -> bool {
        let mut command = Command::new("true");
        // SAFETY: the caller keeps `descriptor` open, and the closure makes one system call.
        unsafe {
            command.pre_exec(move || Ok(rustix::io::write(BorrowedFd::borrow_raw(descriptor), &[1]).map(drop)?));
        }
        command.status().is_ok()
    }

    #[test]
    fn child_loses_the_socket_and_keeps_a_later_one_with_its_descriptor() {
        let (socket, mut peer) = UnixStream::pair().unwrap();
        let descriptor = socket.as_raw_fd();
        let uninherited = UninheritedSocket::from(descriptor);
        assert!(!can_child_write(descriptor));
        (&socket).write_all(&[2]).unwrap();
        drop(uninherited);
        assert!(can_child_write(descriptor));
        let mut bytes = [0; 2];
        peer.read_exact(&mut bytes).unwrap();
        assert_eq!(bytes, [2, 1]);
    }

    #[test]
    fn child_loses_a_connection_to_a_relay() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let descriptor = stream.as_raw_fd();
        assert!(can_child_write(descriptor));
        let mut connection = SectionSocket::new(mio::net::TcpStream::from_std(stream));
        assert!(!can_child_write(descriptor));
        connection.write_all(&[2]).unwrap();
        let mut bytes = [0; 2];
        listener.accept().unwrap().0.read_exact(&mut bytes).unwrap();
        assert_eq!(bytes, [1, 2]);
    }
}
