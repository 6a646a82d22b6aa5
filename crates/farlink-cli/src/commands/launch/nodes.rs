//! Notices that the Slurm job has lost too many nodes. `srun` does not fail then: it waits for them without an end.

use farlink_config::{ConfigError, parse_variable};

use super::periodic_query::PeriodicQuery;
use crate::commands::allocation::count_nodes;

pub struct NodeMonitor {
    /// Absent outside Slurm.
    min_node_count: Option<u32>,
    query: PeriodicQuery<u32>,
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
        Ok(Self { min_node_count, query: PeriodicQuery::new(count_nodes) })
    }

    /// Makes the next query start at once.
    pub fn request_query(&mut self) {
        self.query.request_query();
    }

    /// Starts a query if one is due. Returns a description if the last one has found too few nodes.
    pub fn poll_shortage(&mut self) -> Option<String> {
        let min_count = self.min_node_count?;
        let count = self.query.poll_result()?;
        (count < min_count).then(|| format!("has {count} of the {min_count} nodes that it needs (--min-nodes)"))
    }
}
