//! How much memory this process may have.

use std::fs::read_to_string;
use std::path::Path;

/// The machine's memory, or the least limit of the control groups that this process is in, such as a container's or a job's.
pub fn memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    least_limit(&groups, Path::new("/sys/fs/cgroup")).min(system.totalram * u64::from(system.mem_unit))
}

/// A limit holds for all the groups below it. A container may see its own group as the root.
fn least_limit(groups: &str, mount: &Path) -> u64 {
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let file = match controllers {
            "" => "memory.max",
            _ if controllers.split(',').any(|it| it == "memory") => "memory.limit_in_bytes",
            _ => return None,
        };
        let limit =
            |group| read_to_string(mount.join(controllers).join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group).ancestors().filter_map(limit).min()
    });
    limits.min().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_above_a_process_holds_in_either_version() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("job/memory.max", "300"),
            ("job/step/memory.max", "max"),
            ("other/memory.max", "1"),
            ("memory/memory.limit_in_bytes", "500"),
            ("memory/job/memory.limit_in_bytes", "200"),
        ] {
            let path = mount.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, format!("{limit}\n")).unwrap();
        }
        let groups = ["0::/job/step", "4:memory:/job\n0::/", "4:memory:/docker/unseen", "3:cpu:/job\n0::/"];
        assert_eq!(groups.map(|it| least_limit(it, mount.path())), [300, 200, 500, u64::MAX]);
    }
}
