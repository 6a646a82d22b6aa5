//! What only the ranks of one launch share, under each launcher. An MPI program takes it from its native world instead.

use std::os::unix::process::parent_id;
use std::{env, fs};

/// Returns the id of the launch whose launcher has set `rank_variable`, or else `FARLINK_SUBMISSION`.
///
/// The variables of an outer launcher, such as the `srun` that starts an MPI's daemons, may differ between nodes.
pub fn find_submission(rank_variable: &str) -> Option<String> {
    let read_first = |names: &[&str]| names.iter().find_map(|name| env::var(name).ok().filter(|text| !text.is_empty()));
    // A requeued Slurm job keeps its id, and numbers its steps from 0 again.
    let add_restart_count = |id: String| match read_first(&["SLURM_RESTART_COUNT"]) {
        Some(restart_count) => format!("{id}.{restart_count}"),
        None => id,
    };
    let launcher_id = match rank_variable {
        "FARLINK_RANK" => None,
        // The namespace of Open MPI 4 has only 16 bits that differ between launches.
        "OMPI_COMM_WORLD_RANK" => read_first(&["OMPI_MCA_orte_precondition_transports", "PMIX_NAMESPACE"]),
        // A container hides the proxy, perhaps from only some ranks, so the user's id replaces its address.
        "PMI_RANK" => find_hydra_address()
            .filter(|_| !has_port_range())
            .map(|address| read_first(&["FARLINK_SUBMISSION"]).unwrap_or(address))
            .or_else(|| read_first(&["I_MPI_HYDRA_UUID"]))
            .or_else(|| read_first(&["PALS_APID", "PMI_JOBID"]).map(add_restart_count)),
        "PALS_RANKID" => read_first(&["PALS_APID"]).map(add_restart_count),
        // All components of a heterogeneous step have the job id of the first.
        "SLURM_PROCID" => read_first(&["SLURM_JOB_ID"])
            .zip(read_first(&["SLURM_STEP_ID"]))
            .map(|(job, step)| format!("{job}.{step}"))
            .map(add_restart_count),
        "PMIX_RANK" => read_first(&["PMIX_NAMESPACE"]).map(add_restart_count),
        _ => unreachable!("{rank_variable} is not in LAUNCHER_VARIABLES"),
    };
    launcher_id.or_else(|| read_first(&["FARLINK_SUBMISSION"]))
}

/// Returns whether one of Hydra's variables, such as `MPIEXEC_PORT_RANGE`, limits the ports of `mpiexec`. Hydra then
/// takes the first free port, so consecutive launches have the same address.
fn has_port_range() -> bool {
    env::vars_os().any(|(name, value)| {
        let name = name.to_string_lossy();
        name.starts_with("MPI") && (name.ends_with("_PORT_RANGE") || name.ends_with("_PORTRANGE")) && value != "0:0"
    })
}

fn read_process_file(pid: u32, name: &str) -> Option<String> {
    Some(String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{name}")).ok()?).into_owned())
}

/// Returns the id of the ancestor that is a proxy of MPICH's `mpiexec`.
///
/// The crate `sysinfo` would raise the limit on open files, which the program inherits.
pub fn find_hydra_proxy() -> Option<u32> {
    let find_parent = |pid: &u32| {
        read_process_file(*pid, "status")?.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
    };
    let mut ancestors = std::iter::successors(Some(parent_id()), find_parent);
    ancestors.find(|pid| read_process_file(*pid, "comm").is_some_and(|name| name == "hydra_pmi_proxy\n"))
}

/// Returns the host and port of MPICH's `mpiexec`. It sets no variable for a launch, but passes that to every proxy.
fn find_hydra_address() -> Option<String> {
    let arguments = read_process_file(find_hydra_proxy()?, "cmdline")?;
    arguments.split('\0').skip_while(|word| *word != "--control-port").nth(1).map(str::to_owned)
}
