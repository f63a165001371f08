//! What the system says of a stage's process and of all that it has started.

use std::fs;

use rustix::process::Pid;

/// Counts for a whole family of processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The memory of the largest, apart from the pages of files.
    pub bytes: usize,
    /// That of the others, and of the files in a sandbox. A child that has yet to execute its program seems as large as its parent.
    pub other_bytes: usize,
    /// Whether a signal has stopped any.
    pub is_stopped: bool,
    /// Whether the first has ended. A child of its own may still hold its socket open.
    pub has_ended: bool,
}

impl Usage {
    pub(crate) fn of(first: Pid, is_sandbox: bool) -> Self {
        let (mut family, mut sizes, mut usage) = (vec![first.to_string()], Vec::new(), Self::default());
        while let Some(id) = family.get(sizes.len()).cloned() {
            let status = read(&id, "status");
            usage.is_stopped |= field(&status, "State:") == Some("T");
            usage.has_ended |= sizes.is_empty() && field(&status, "State:") == Some("Z");
            sizes.push(bytes(&status, ["RssAnon:", "RssShmem:"]).unwrap_or(0));
            for thread in fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten() {
                let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
                family.extend(children.split_whitespace().map(String::from));
            }
        }
        let scratch =
            family.get(2).filter(|_| is_sandbox).map(|id| rustix::fs::statvfs(format!("/proc/{id}/root")));
        usage.other_bytes =
            scratch.and_then(Result::ok).map_or(0, |it| (it.f_blocks - it.f_bfree) * it.f_frsize) as usize;
        let mut members = Vec::from_iter(sizes.into_iter().zip(family));
        members.sort_unstable();
        usage.bytes = members.pop().map_or(0, |(size, _)| size);
        // Forks share most of their pages. To find out how many takes milliseconds a gigabyte.
        let share = |(size, id): &(usize, String)| {
            bytes(&read(id, "smaps_rollup"), ["Pss_Anon:", "Pss_Shmem:"]).unwrap_or(*size)
        };
        usage.other_bytes += members.iter().map(share).sum::<usize>();
        usage
    }
}

fn read(id: &str, file: &str) -> String {
    // A process chooses its own name, which need not be text.
    String::from_utf8_lossy(&fs::read(format!("/proc/{id}/{file}")).unwrap_or_default()).into()
}

fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next())
}

fn bytes(text: &str, names: [&str; 2]) -> Option<usize> {
    names.iter().map(|name| Some(field(text, name)?.parse::<usize>().ok()? << 10)).sum()
}
