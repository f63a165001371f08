//! Runs a command where it sees only the system's programs, its interpreter's folders and the GPUs, and no network or other process.
//!
//! There are three processes. The first makes the namespaces, and passes on what the others print, so that they never hold the
//! agent's log. The second is the first of its namespace, so all that is left there ends with it. The third is the command.
//! Under the machine's root they take a user id of their own, and otherwise a user namespace. Neither needs anything set up on the machine.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode};
use rustix::mount::{self, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags};
use rustix::process::{self, DumpableBehavior, Gid, Pid, Resource, Rlimit, Signal, Uid, WaitOptions};
use rustix::thread::{self, CapabilitySet, CapabilitySets, UnshareFlags};
use seccompiler::{
    SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};
use serde::{Deserialize, Serialize};

/// The first argument with which the executable must call [`run_sandbox`].
pub const SANDBOX_COMMAND: &str = "sandbox";
/// A sandbox whose command is ended by a signal exits with this more than the signal's number, as a shell does.
pub(crate) const SIGNALLED: i32 = 128;

/// Libraries, the compilers that `torch.compile` calls, and the description of the hardware.
const SYSTEM: &str = "/usr /bin /sbin /lib /lib64 /sys /etc/ld.so.cache /etc/alternatives /etc/localtime";
/// So are all whose names begin with `nvidia`.
const DEVICES: [&str; 7] = ["null", "zero", "full", "random", "urandom", "kfd", "dri"];
/// The agent's other variables may be the store's keys.
const INHERITED: &str = "PATH PYTHONPATH PYTHONHOME PYTHONUSERBASE LD_LIBRARY_PATH LANG LC_ALL TZ CUDA_VISIBLE_DEVICES ROCR_VISIBLE_DEVICES";
/// Under root, a sandbox's user id is this plus its process id. systemd leaves the range unused.
const FIRST_USER_ID: u32 = 0x7800_0000;
/// What the agent's user id is called in a user namespace.
const NOBODY: u32 = 65_534;
/// The most processes and threads that a stage's sandbox may have.
const MOST_SANDBOXED_THREADS: u64 = 1024;
/// The most files that a stage may have in its sandbox's `/tmp`.
const MOST_SCRATCH_FILES: u64 = 65_536;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sandbox {
    /// None is inside another. They are read-only.
    shown: Vec<PathBuf>,
    /// The size of its `/tmp`, which is in memory.
    scratch_bytes: u64,
}

impl Sandbox {
    pub fn showing(folders: Vec<PathBuf>, scratch_bytes: u64) -> Self {
        let named = SYSTEM.split(' ').map(PathBuf::from).chain(folders);
        let paths: BTreeSet<_> =
            named.filter_map(|it| Some([it.canonicalize().ok()?, it])).flatten().collect();
        let mut shown = Vec::from_iter(paths);
        shown.dedup_by(|inner, outer| inner.starts_with(outer));
        Self { shown, scratch_bytes }
    }

    pub fn check_hidden(&self, secret: &Path) -> io::Result<()> {
        // It may not exist yet.
        let secret = std::path::absolute(secret)?;
        let real = |it: &Path| Some(it.canonicalize().ok()?.join(secret.strip_prefix(it).ok()?));
        let real = secret.ancestors().find_map(real).unwrap_or_default();
        let Some(folder) = self.shown.iter().find(|it| real.starts_with(it)) else { return Ok(()) };
        let (secret, folder) = (secret.display(), folder.display());
        Err(io::Error::other(format!(
            "users' code must read {folder}, and so could read {secret}: move that"
        )))
    }

    pub fn command(&self, program: &Path) -> Command {
        let mut command = Command::new("/proc/self/exe");
        let inherited = INHERITED.split(' ').filter_map(|name| Some((name, std::env::var_os(name)?)));
        command.env_clear().envs(std::env::home_dir().map(|home| ("PYTHONUSERBASE", home.join(".local"))));
        command.envs(inherited).envs([("HOME", "/tmp"), ("USER", "stage")]);
        let this = serde_json::to_string(&(self, std::process::id())).expect("its paths came from JSON");
        command.args([SANDBOX_COMMAND, &this]).arg(program);
        command
    }

    /// Makes the new root, in the second process.
    fn mount(&self) -> io::Result<()> {
        mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
        let is_shown = |name: &str| DEVICES.contains(&name) || name.starts_with("nvidia");
        let devices =
            fs::read_dir("/dev")?.flatten().filter(|it| it.file_name().to_str().is_some_and(is_shown));
        let paths = Vec::from_iter(self.shown.iter().cloned().chain(devices.map(|it| it.path())));
        let trees = paths.iter().map(|path| Ok((path, path.is_dir(), read_only_copy(path)?)));
        let trees = trees.collect::<io::Result<Vec<_>>>()?;

        let options = format!("mode=755,size={},nr_inodes={MOST_SCRATCH_FILES}", self.scratch_bytes.max(1));
        let plain = MountFlags::NOSUID | MountFlags::NODEV;
        mount::mount("stage", "/tmp", "tmpfs", plain, &*std::ffi::CString::new(options)?)?;
        std::env::set_current_dir("/tmp")?;
        process::umask(Mode::from_raw_mode(0o022));
        for folder in ["tmp", "dev/shm", "proc"] {
            fs::create_dir_all(folder)?;
            fs::set_permissions(folder, Permissions::from_mode(0o1777))?;
        }
        for (name, target) in [("fd", ""), ("stdin", "/0"), ("stdout", "/1"), ("stderr", "/2")] {
            symlink(format!("/proc/self/fd{target}"), format!("dev/{name}"))?;
        }
        for (path, is_folder, tree) in trees {
            let place = path.strip_prefix("/").map_err(io::Error::other)?;
            fs::create_dir_all(if is_folder { place } else { place.parent().unwrap_or(place) })?;
            if !is_folder {
                File::create(place)?;
            }
            attach(tree, place)?;
        }
        mount::mount("proc", "proc", "proc", plain | MountFlags::NOEXEC, None)?;
        // The kernel's settings go by user id alone, and the agent's may stand for the machine's root.
        for entry in fs::read_dir("proc")?.collect::<io::Result<Vec<_>>>()? {
            if entry.file_name() != "1" && !entry.file_type()?.is_symlink() {
                attach(read_only_copy(&entry.path())?, &entry.path())?;
            }
        }
        process::pivot_root(".", ".")?;
        mount::unmount(".", UnmountFlags::DETACH)?;
        std::env::set_current_dir("/tmp")
    }

    fn run_inside(&self, account: Option<u32>, log: PipeWriter, command: &[OsString]) -> io::Result<i32> {
        // It leaves the agent's terminal, and the group that holds the first process.
        process::setsid()?;
        rustix::stdio::dup2_stderr(&log)?;
        self.mount()?;
        give_up_rights(account)?;
        forbid_calls().map_err(io::Error::other)?;
        // A change of user cancels this, and the first process may have ended before it.
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if poll(&mut [PollFd::new(&log, PollFlags::ERR)], Some(&Timespec::default()))? > 0 {
            return Ok(1);
        }
        wait_for(Pid::from_child(&Command::new(&command[0]).args(&command[1..]).spawn()?))
    }
}

/// Does what a sandbox's command line says after [`SANDBOX_COMMAND`], and gives its exit status. The process must have one thread.
pub fn run_sandbox(arguments: &[OsString]) -> io::Result<i32> {
    let [this, command @ ..] = arguments else { return Err(io::ErrorKind::InvalidInput.into()) };
    let (sandbox, parent): (Sandbox, u32) = serde_json::from_slice(this.as_encoded_bytes())?;
    let explain = |error: io::Error| io::Error::other(format!("this machine makes no sandbox: {error}"));
    let account = unshare().map_err(explain)?;
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() != parent {
        return Ok(1);
    }
    let (mut printed, log) = io::pipe()?;
    // SAFETY: there is one thread, or the namespaces could not have been made.
    let child = match unsafe { libc::fork() } {
        ..0 => return Err(io::Error::last_os_error()),
        child => Pid::from_raw(child),
    };
    let Some(child) = child else {
        drop(printed);
        return sandbox.run_inside(account, log, command).map_err(explain);
    };
    drop(log);
    // systemd and Slurm signal every process, and the task needs this one until it is drained.
    // SAFETY: it installs no handler.
    unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) };
    io::copy(&mut printed, &mut io::stderr()).or_else(|_| io::copy(&mut printed, &mut io::sink()))?;
    wait_for(child)
}

/// Gives the user id that is to be taken, unless a user namespace stands for that.
fn unshare() -> io::Result<Option<u32>> {
    let (user, group) = (process::geteuid(), process::getegid());
    let mut flags = UnshareFlags::NEWNS | UnshareFlags::NEWPID | UnshareFlags::NEWNET | UnshareFlags::NEWIPC;
    // The root of a container may have only a few ids to give.
    let has_all_ids =
        fs::read_to_string("/proc/self/uid_map")?.split_whitespace().eq(["0", "0", "4294967295"]);
    let account = (user.is_root() && has_all_ids).then(|| FIRST_USER_ID + std::process::id());
    flags.set(UnshareFlags::NEWUSER, account.is_none());
    // The kernel refuses this to a process that has other threads.
    flags |= UnshareFlags::from_bits_retain(libc::CLONE_THREAD as u32);
    // SAFETY: the table of open files stays shared.
    unsafe { thread::unshare_unsafe(flags) }?;
    if account.is_none() {
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{NOBODY} {} 1", user.as_raw()))?;
        fs::write("/proc/self/gid_map", format!("{NOBODY} {} 1", group.as_raw()))?;
    }
    Ok(account)
}

/// The path with all that is mounted under it, not yet attached anywhere.
fn read_only_copy(path: &Path) -> io::Result<OwnedFd> {
    let flags =
        OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
    let tree = mount::open_tree(CWD, path, flags)?;
    let attributes: [u64; 4] = [libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID, 0, 0, 0];
    let (flags, size) = (libc::AT_EMPTY_PATH | libc::AT_RECURSIVE, size_of_val(&attributes));
    // SAFETY: the array is a `struct mount_attr`, which the call only reads.
    let status = unsafe {
        libc::syscall(
            libc::SYS_mount_setattr,
            tree.as_raw_fd(),
            c"".as_ptr(),
            flags,
            attributes.as_ptr(),
            size,
        )
    };
    if status == 0 { Ok(tree) } else { Err(io::Error::last_os_error()) }
}

fn attach(tree: OwnedFd, place: &Path) -> io::Result<()> {
    Ok(mount::move_mount(tree, "", CWD, place, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}

fn give_up_rights(account: Option<u32>) -> io::Result<()> {
    for (resource, most) in [(Resource::Nproc, MOST_SANDBOXED_THREADS), (Resource::Core, 0)] {
        let most = Some(process::getrlimit(resource).maximum.map_or(most, |it| it.min(most)));
        process::setrlimit(resource, Rlimit { current: most, maximum: most })?;
    }
    if let Some((user, group)) = account.map(|id| (Uid::from_raw(id), Gid::from_raw(id))) {
        thread::set_thread_groups(&[])?;
        thread::set_thread_res_gid(group, group, group)?;
        thread::set_thread_res_uid(user, user, user)?;
    }
    let none = CapabilitySet::empty();
    thread::set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })?;
    thread::set_no_new_privs(true)?;
    Ok(process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

/// These reach what no namespace hides, such as the agent's keyring and the hypervisor, or would give it rights again.
fn forbid_calls() -> Result<(), seccompiler::Error> {
    use libc::{
        SYS_add_key, SYS_clone3, SYS_io_uring_setup, SYS_keyctl, SYS_request_key, SYS_syslog, SYS_unshare,
    };
    /// Each call has a second number on x86-64.
    const X32: i64 = 1 << 30;
    let first_is =
        |test, value| SeccompRule::new(vec![SeccompCondition::new(0, SeccompCmpArgLen::Dword, test, value)?]);
    let new_user = libc::CLONE_NEWUSER as u64;
    let always =
        [SYS_add_key, SYS_keyctl, SYS_request_key, SYS_syslog, SYS_io_uring_setup, SYS_unshare, SYS_clone3];
    let rules = always.map(|call| (call, vec![])).into_iter().chain([
        (libc::SYS_clone, vec![first_is(SeccompCmpOp::MaskedEq(new_user), new_user)?]),
        (libc::SYS_socket, vec![first_is(SeccompCmpOp::Eq, libc::AF_VSOCK as u64)?]),
    ]);
    let rules = rules.flat_map(|(call, rules)| [(call | X32, rules.clone()), (call, rules)]).collect();
    // A library that is told there is no such call falls back on an older one.
    let absent = SeccompAction::Errno(libc::ENOSYS as u32);
    let filter = SeccompFilter::new(rules, SeccompAction::Allow, absent, std::env::consts::ARCH.try_into()?)?;
    seccompiler::apply_filter(&seccompiler::BpfProgram::try_from(filter)?)
}

/// It buries any orphans meanwhile.
fn wait_for(child: Pid) -> io::Result<i32> {
    loop {
        let ended = rustix::io::retry_on_intr(|| process::wait(WaitOptions::empty()))?;
        if let Some((_, status)) = ended.filter(|(pid, _)| *pid == child) {
            return Ok(status
                .exit_status()
                .or(status.terminating_signal().map(|it| SIGNALLED + it))
                .unwrap_or(1));
        }
    }
}
