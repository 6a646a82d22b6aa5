//! The memory of this machine, and the limit of this process's control group.

use std::fs;
use std::path::Path;

/// Returns the bytes of physical memory.
#[allow(clippy::useless_conversion, reason = "the fields have 32 bits on some targets")]
pub fn read_physical_memory() -> u64 {
    let information = rustix::system::sysinfo();
    u64::from(information.totalram) * u64::from(information.mem_unit)
}

/// Returns the lowest memory limit of this process's control group and its ancestors, if any has one.
///
/// The crate `sysinfo` reads only the root group, and so misses the limit of a Slurm job or a systemd service.
pub fn read_control_group_limit() -> Option<u64> {
    find_lowest_limit(Path::new("/sys/fs/cgroup"), &fs::read_to_string("/proc/self/cgroup").ok()?)
}

/// `membership` has the lines of `/proc/self/cgroup`, of version 1 or 2.
fn find_lowest_limit(mount_point: &Path, membership: &str) -> Option<u64> {
    let find_limit = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (hierarchy, file_names) = match controllers {
            "" => (mount_point.to_owned(), ["memory.max", "memory.high"].as_slice()),
            // A hierarchy with several controllers has a symbolic link for each.
            _ if controllers.split(',').any(|name| name == "memory") => {
                (mount_point.join("memory"), ["memory.limit_in_bytes"].as_slice())
            }
            _ => return None,
        };
        let directories = Path::new(group).ancestors().map(|ancestor| hierarchy.join(ancestor));
        let paths = directories.flat_map(|directory| file_names.iter().map(move |name| directory.join(name)));
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse::<u64>().ok()).min()
    };
    membership.lines().filter_map(find_limit).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_a_group_and_its_ancestors_applies() {
        let mount_point = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("slurm/job/memory.max", "3000\n"),
            ("slurm/job/step/memory.max", "max\n"),
            ("service/memory.max", "3000\n"),
            ("service/memory.high", "2000\n"),
            ("memory/memory.limit_in_bytes", "1000\n"),
        ] {
            let path = mount_point.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        for (membership, expected_limit) in [
            ("0::/slurm/job/step\n", Some(3000)),
            ("0::/service\n", Some(2000)),
            ("0::/slurm\n", None),
            ("4:memory,hugetlb:/job\n", Some(1000)),
            ("5:cpu,cpuacct:/service\n4:memory:/docker/container\n0::/\n", Some(1000)),
        ] {
            assert_eq!(find_lowest_limit(mount_point.path(), membership), expected_limit, "{membership}");
        }
    }
}
