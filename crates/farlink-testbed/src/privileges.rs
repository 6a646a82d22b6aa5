//! The limits of an ordinary user, for the processes of an emulated host. They make measurements realistic, and are no
//! security boundary: the processes keep root's access to files.

use std::os::fd::OwnedFd;
use std::{fs, io};

use rustix::process::Uid;
use rustix::thread::{CapabilitiesSecureBits, CapabilitySet, CapabilitySets};

use crate::network::run_on_thread;

/// The first of a range of user ids that neither distributions nor systemd assign, and the number of blocks in it.
const FIRST_USER_ID: u32 = 0x7000_0000;
const USER_BLOCK_COUNT: u32 = 1 << 16;
const USER_BLOCK_SIZE: u32 = 1 << 10;
/// The kernel's default `fs.pipe-user-pages-soft`.
const DEFAULT_PIPE_PAGE_COUNT: usize = 16_384;
/// The kernel's default `fs.pipe-max-size`.
const DEFAULT_MAX_PIPE_SIZE: usize = 1 << 20;
/// The defaults of the kernels before 6.16, which enterprise distributions have.
const DEFAULT_TCP_BUFFERS: [(&str, &str); 2] =
    [("tcp_rmem", "4096 131072 6291456"), ("tcp_wmem", "4096 16384 4194304")];

/// What the relays and ranks of a [`Network`](crate::Network) may not do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restrictions {
    /// Processes have no privileges or raised priority, and the default limits on TCP buffers and pipes.
    pub is_unprivileged: bool,
    /// TCP uses CUBIC, and a request for another congestion control fails with `EPERM`.
    pub forbids_bbr: bool,
}

/// One user for each host, because the kernel counts pipes by user, and real hosts share no quota.
pub struct HostUsers {
    first_user_id: u32,
    /// Occupies the part of each user's pipe quota that exceeds the default. The setting is global, so it stays.
    _reserved_pipes: Vec<OwnedFd>,
}

impl HostUsers {
    /// Needs root. The ids are random, so that concurrent testbeds share no quota either.
    pub fn create_users(host_count: usize) -> io::Result<Self> {
        let first_user_id = FIRST_USER_ID + rand::random_range(0..USER_BLOCK_COUNT) * USER_BLOCK_SIZE;
        let quota = fs::read_to_string("/proc/sys/fs/pipe-user-pages-soft")?;
        let excess_count =
            quota.trim().parse::<usize>().map_err(io::Error::other)?.saturating_sub(DEFAULT_PIPE_PAGE_COUNT);
        let mut pipes = Vec::new();
        for user_id in (first_user_id..).take(host_count) {
            pipes.extend(run_on_thread(|| set_thread_user(user_id).and_then(|()| reserve_pipe_pages(excess_count)))?);
        }
        Ok(Self { first_user_id, _reserved_pipes: pipes })
    }

    /// Makes the calling thread, and what it starts, the user of `host_index`.
    pub fn switch_user(&self, host_index: usize) -> io::Result<()> {
        set_thread_user(self.first_user_id + host_index as u32)?;
        let file_access = CapabilitySet::DAC_OVERRIDE;
        let sets = CapabilitySets { effective: file_access, permitted: file_access, inheritable: file_access };
        rustix::thread::set_capabilities(None, sets)?;
        Ok(rustix::thread::configure_capability_in_ambient_set(file_access, true)?)
    }
}

/// Keeps the thread's capabilities, also within `access`.
fn set_thread_user(user_id: u32) -> io::Result<()> {
    rustix::thread::set_capabilities_secure_bits(CapabilitiesSecureBits::NO_SETUID_FIXUP)?;
    let user = Uid::from_raw(user_id);
    Ok(rustix::thread::set_thread_res_uid(user, user, user)?)
}

/// Returns empty pipes that are charged with `page_count` pages, rounded down to whole pipes.
fn reserve_pipe_pages(page_count: usize) -> io::Result<Vec<OwnedFd>> {
    let create_pipe = |_| {
        let (reader, _) = io::pipe()?;
        rustix::pipe::fcntl_setpipe_size(&reader, DEFAULT_MAX_PIPE_SIZE)?;
        Ok(reader.into())
    };
    (0..page_count * rustix::param::page_size() / DEFAULT_MAX_PIPE_SIZE).map(create_pipe).collect()
}

/// A new network namespace inherits the machine's limits on TCP buffers, which may be tuned.
pub fn set_default_tcp_buffers() -> io::Result<()> {
    DEFAULT_TCP_BUFFERS.iter().try_for_each(|(name, value)| fs::write(format!("/proc/sys/net/ipv4/{name}"), value))
}

/// Makes `setsockopt(TCP_CONGESTION)` fail for the calling thread and what it starts. The list of allowed algorithms is
/// a global setting, so a seccomp filter stands in for it.
#[allow(unsafe_code)]
pub fn forbid_congestion_control_changes() -> io::Result<()> {
    let create_instruction = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    // Offsets into `struct seccomp_data`: the call's number, and the low halves of its second and third argument.
    let low_half = if cfg!(target_endian = "big") { 4 } else { 0 };
    let conditions =
        [(0, libc::SYS_setsockopt as i32), (24 + low_half, libc::IPPROTO_TCP), (32 + low_half, libc::TCP_CONGESTION)];
    let mut filter = Vec::new();
    for ((offset, expected), distance_to_allow) in conditions.into_iter().zip([5, 3, 1]) {
        filter.push(create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, offset));
        filter.push(create_instruction(libc::BPF_JMP | libc::BPF_JEQ, distance_to_allow, expected as u32));
    }
    filter.push(create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32));
    filter.push(create_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW));
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    // Older kernels otherwise disable speculative store bypass, which would change the measured costs.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: `program` points to `len` instructions, which outlive the call, and the kernel copies them.
    let status = unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
