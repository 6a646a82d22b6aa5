//! The cap that the ranks of a node share for the default buffers that can grow.

use std::env;

use crate::Job;
use crate::machine_memory::{read_control_group_limit, read_physical_memory};

/// Those buffers take at most one part in this many of the node's memory, or of the limit of the control group.
const NODE_MEMORY_DIVISOR: u64 = 4;
/// The variables in which Open MPI, Hydra, MVAPICH, PALS, PyTorch and Slurm count the ranks of a node. Slurm's is last,
/// because it describes the launcher's own daemons if another launcher runs within an allocation.
const RANK_COUNT_VARIABLES: [&str; 6] = [
    "OMPI_COMM_WORLD_LOCAL_SIZE",
    "MPI_LOCALNRANKS",
    "MV2_COMM_WORLD_LOCAL_SIZE",
    "PALS_LOCAL_SIZE",
    "LOCAL_WORLD_SIZE",
    "SLURM_STEP_TASKS_PER_NODE",
];

/// Lowers the defaults of `compression_history` and of the growth of `send_buffer` to the share of a rank of `site`.
pub(crate) fn apply_node_cap(job: &mut Job, site: usize) {
    let memory = read_physical_memory().min(read_control_group_limit().unwrap_or(u64::MAX));
    let launcher_count = RANK_COUNT_VARIABLES.iter().find_map(|name| parse_rank_count(&env::var(name).ok()?));
    let rank_count = launcher_count.unwrap_or_else(|| (job.sites[site].ranks.len() as u64).min(count_processors()));
    limit_default_buffers(job, site, memory / NODE_MEMORY_DIVISOR / rank_count.max(1));
}

/// Returns the processors of the whole node. This process may be bound to one of them.
fn count_processors() -> u64 {
    let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
    text.lines().skip(1).take_while(|line| line.starts_with("cpu")).count() as u64
}

/// Returns the greatest count in `text`, which is a number, or a list such as `32(x479),4`.
fn parse_rank_count(text: &str) -> Option<u64> {
    text.split(',').filter_map(|entry| entry.split('(').next()?.parse().ok()).max()
}

/// The base `send_buffer` and `receive_buffer` stay as they are, because they decide which programs can complete.
fn limit_default_buffers(job: &mut Job, site: usize, share: u64) {
    job.max_default_send_buffer = job.max_default_send_buffer.min(Job::BASE_SEND_BUFFER + share / 4);
    let default_history = job.get_compression_history(site).min(share - share / 4);
    job.compression_history.get_or_insert(default_history);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_limits_defaults_and_no_given_value() {
        let list_sizes = |given_size, share| {
            let mut job = Job { send_buffer: given_size, compression_history: given_size, ..Job::new("test", "") };
            job.add_site("ocean", 128);
            limit_default_buffers(&mut job, 0, share);
            [job.get_base_send_buffer(), job.get_max_send_buffer(0), job.get_compression_history(0)]
                .map(|size| size >> 20)
        };
        assert_eq!(list_sizes(None, 16 << 30), [64, 1024, 1024]);
        assert_eq!(list_sizes(None, 512 << 20), [64, 64 + 128, 384]);
        assert_eq!(list_sizes(Some(2 << 30), 512 << 20), [2048; 3]);
    }

    #[test]
    fn fullest_node_of_a_list_counts() {
        assert_eq!(["8", "4,32(x479)", "", "many"].map(parse_rank_count), [Some(8), Some(32), None, None]);
        assert!(count_processors() > 0);
    }
}
