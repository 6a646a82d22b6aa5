//! Notices that the Slurm job has lost too many nodes. `srun` does not fail then: it waits for them without an end.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farlink_config::{ConfigError, parse_variable};

use crate::commands::allocation::count_nodes;

/// Each query loads Slurm's controller.
const QUERY_INTERVAL: Duration = Duration::from_secs(30);

pub struct NodeMonitor {
    /// Absent outside Slurm.
    min_node_count: Option<u32>,
    next_query_time: Instant,
    query: Option<JoinHandle<Option<u32>>>,
}

impl NodeMonitor {
    /// Without `min_nodes`, the command needs all nodes of the job.
    pub fn new(min_nodes: Option<u32>) -> Result<Self, ConfigError> {
        let min_node_count = match (min_nodes, parse_variable::<u32>("SLURM_JOB_NUM_NODES")?) {
            (Some(min_count), Some(count)) if min_count > count => {
                return Err(ConfigError::new(format!(
                    "--min-nodes is {min_count}, but the Slurm job has {count} nodes"
                )));
            }
            (_, count) => count.map(|count| min_nodes.unwrap_or(count)),
        };
        Ok(Self { min_node_count, next_query_time: Instant::now() + QUERY_INTERVAL, query: None })
    }

    /// Makes the next query start at once.
    pub fn request_query(&mut self) {
        self.next_query_time = Instant::now();
    }

    /// Starts a query if one is due. Returns a description if the last one has found too few nodes.
    pub fn poll_shortage(&mut self) -> Option<String> {
        let min_count = self.min_node_count?;
        if self.query.is_none() && Instant::now() >= self.next_query_time {
            self.next_query_time = Instant::now() + QUERY_INTERVAL;
            self.query = thread::Builder::new().spawn(count_nodes).ok();
        }
        let count = self.query.take_if(|query| query.is_finished())?.join().expect("a query does not panic")?;
        (count < min_count).then(|| format!("has {count} of the {min_count} nodes that it needs (--min-nodes)"))
    }
}
