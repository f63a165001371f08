//! Starts workers as forks of one process, so that they have their code at the same addresses.
//!
//! A core knows branches and decoded instructions by their addresses. Tasks take turns on it for a fraction of a millisecond each, and
//! with a layout of its own each would find nothing that it could use. Forks share one layout, which is still chosen at random, and they
//! share the pages that the loader has relocated.
//!
//! Only a process with one thread can fork safely. So the forks are made first of all, before any credentials are read, and each waits to be
//! told its command. A process that is started once they are used up, as a replacement is, executes the file afresh.
//! A parent that wants more has its last fork make them, and adopts them.
//!
//! The forks' main threads may draw the same keys for a `RandomState`, so whatever must be unique or secret there comes from the kernel.
#![allow(unsafe_code)]

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use rustix::process::{Pid, PrctlMmMap, WaitOptions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The most open files that are handed to a new process.
const MOST_FILES: usize = 3;

/// The executable's `main`, given its command line.
pub type Main = fn(Vec<OsString>) -> ExitCode;

/// One run of this executable. A local cluster may send one to a fork of the next release, so a change to it needs a new name for the
/// helper's command.
#[derive(Default, Serialize, Deserialize)]
pub struct Invocation {
    /// A path to the executable.
    pub path: OsString,
    /// The command line, beginning with the process's name.
    pub arguments: Vec<OsString>,
    /// The environment variables that it must not see.
    pub hidden_variables: Vec<String>,
    /// Whether it is to lead a process group of its own.
    pub leads_group: bool,
}

/// Children that have yet to be told what to run. They end when this is dropped.
#[derive(Default)]
pub struct Forks(Vec<(Pid, UnixStream)>);

impl Forks {
    /// Makes so many, each of which will run `main`. It makes none if the process has a second thread, as it may under a profiler.
    pub fn new(count: usize, main: Main) -> io::Result<Self> {
        super::code_pages::enlarge_code_pages();
        let is_alone = std::fs::read_dir("/proc/self/task")?.count() == 1;
        let mut forks = Self::default();
        while is_alone && forks.0.len() < count {
            let (ours, theirs) = UnixStream::pair()?;
            // SAFETY: there is no other thread, which could have held a lock or been in the middle of a change.
            match unsafe { libc::fork() } {
                ..0 => return Err(io::Error::last_os_error()),
                0 => {
                    drop((forks, ours));
                    // It must never unwind into its parent's frames.
                    let code = std::panic::catch_unwind(|| await_invocation(theirs).map(main));
                    std::process::exit(i32::from(!matches!(code, Ok(Ok(code)) if code == ExitCode::SUCCESS)));
                }
                pid => forks.0.push((Pid::from_raw(pid).expect("it is positive"), ours)),
            }
        }
        // They are used in the order of their ids, as if each had been started in its turn.
        forks.0.reverse();
        Ok(forks)
    }

    /// Unless it has a fork to spare, runs `helper`, which must make more and [hand them over](Self::hand_over). The helper is the last
    /// fork if there is one, so that the layout stays the same. The caller must adopt orphans, since that is how they become its children.
    pub fn replenish(&mut self, helper: &Invocation) -> io::Result<()> {
        if self.0.len() > 1 {
            return Ok(());
        }
        let ((ours, theirs), null) = (UnixStream::pair()?, File::options().write(true).open("/dev/null")?);
        let helper = self.start(helper, [theirs.as_fd(), null.as_fd(), null.as_fd()])?;
        drop(theirs);
        let receive_all = || {
            let (count, []): (usize, _) = receive(&ours)?;
            let receive_one = |_| {
                let (pid, [socket]) = receive(&ours)?;
                Ok((Pid::from_raw(pid).ok_or(io::ErrorKind::InvalidData)?, socket.into()))
            };
            (0..count).map(receive_one).collect::<io::Result<_>>()
        };
        let forks = receive_all();
        drop(ours);
        rustix::io::retry_on_intr(|| rustix::process::waitpid(Some(helper), WaitOptions::empty()))?;
        self.0 = forks?;
        Ok(())
    }

    /// Gives these to the parent, which is in [`Self::replenish`]. This process must then end.
    pub fn hand_over(self) -> io::Result<()> {
        let parent = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        send(&parent, &self.0.len(), &[])?;
        self.0.iter().try_for_each(|(pid, socket)| send(&parent, &pid.as_raw_pid(), &[socket.as_fd()]))
    }

    /// Starts a child with this standard input, output and error. The caller must reap it.
    pub fn start(&mut self, invocation: &Invocation, files: [BorrowedFd; 3]) -> io::Result<Pid> {
        let Some((pid, socket)) = self.0.pop() else { return execute(invocation, files) };
        if invocation.leads_group {
            rustix::process::setpgid(Some(pid), Some(pid))?;
        }
        send(&socket, invocation, &files).map(|()| pid)
    }
}

fn execute(invocation: &Invocation, files: [BorrowedFd; 3]) -> io::Result<Pid> {
    let mut command = Command::new(&invocation.path);
    let [input, output, error] = files.map(|file| file.try_clone_to_owned());
    command.arg0(&invocation.arguments[0]).args(&invocation.arguments[1..]);
    command.stdin(input?).stdout(output?).stderr(error?);
    invocation.hidden_variables.iter().for_each(|name| _ = command.env_remove(name));
    if invocation.leads_group {
        command.process_group(0);
    }
    Ok(Pid::from_child(&command.spawn()?))
}

/// Makes this fork what it would have been had it been executed, and gives its command line.
fn await_invocation(socket: UnixStream) -> io::Result<Vec<OsString>> {
    let (invocation, [input, output, error]): (Invocation, _) = receive(&socket)?;
    rustix::stdio::dup2_stdin(input)?;
    rustix::stdio::dup2_stdout(output)?;
    rustix::stdio::dup2_stderr(error)?;
    // SAFETY: there is still only one thread.
    invocation.hidden_variables.iter().for_each(|name| unsafe { std::env::remove_var(name) });
    // If the system refuses, `ps` shows the parent's.
    let _ = show_command_line(&invocation.arguments);
    Ok(invocation.arguments)
}

fn show_command_line(arguments: &[OsString]) -> Option<()> {
    let line = Vec::from_iter(arguments.iter().flat_map(|word| word.as_bytes().iter().copied().chain([0])));
    let line = line.leak().as_ptr_range();
    // All the process's bounds must be given together. These are numbered as in proc(5), where the state is the third.
    let status = std::fs::read_to_string("/proc/self/stat").ok()?;
    let field = |number: usize| status.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse().ok();
    let bounds = PrctlMmMap {
        start_code: field(26)?,
        end_code: field(27)?,
        start_stack: field(28)?,
        start_data: field(45)?,
        end_data: field(46)?,
        start_brk: field(47)?,
        // SAFETY: with no increment, this only reads.
        brk: unsafe { libc::sbrk(0) }.addr() as u64,
        arg_start: line.start.addr() as u64,
        arg_end: line.end.addr() as u64,
        env_start: field(50)?,
        env_end: field(51)?,
        auxv: std::ptr::null_mut(),
        auxv_size: 0,
        exe_fd: -1,
    };
    // SAFETY: only the command line moves, and its new place is never freed.
    unsafe { rustix::process::configure_virtual_memory_map(&bounds) }.ok()
}

/// Sends a new process the only message that it gets on this socket, and some open files.
pub(super) fn send(
    mut socket: &UnixStream,
    message: &impl Serialize,
    files: &[BorrowedFd],
) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
    let mut control = SendAncillaryBuffer::new(&mut room);
    assert!(control.push(SendAncillaryMessage::ScmRights(files)));
    let length = bytes.len().to_ne_bytes();
    rustix::net::sendmsg(socket.as_fd(), &[IoSlice::new(&length)], &mut control, SendFlags::NOSIGNAL)?;
    socket.write_all(&bytes)
}

/// The other end of [`send`].
pub(super) fn receive<M: DeserializeOwned, const N: usize>(
    mut socket: &UnixStream,
) -> io::Result<(M, [OwnedFd; N])> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
    let (mut control, mut length) = (RecvAncillaryBuffer::new(&mut room), [0; size_of::<usize>()]);
    let received = rustix::net::recvmsg(
        socket,
        &mut [IoSliceMut::new(&mut length)],
        &mut control,
        RecvFlags::CMSG_CLOEXEC,
    )?;
    let files = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(files)) => Vec::from_iter(files),
        _ if received.bytes == length.len() => Vec::new(),
        _ => return Err(io::ErrorKind::UnexpectedEof.into()),
    };
    let files = files.try_into().map_err(|_| io::Error::other("some open files did not arrive"))?;
    let mut bytes = vec![0; usize::from_ne_bytes(length)];
    socket.read_exact(&mut bytes)?;
    Ok((postcard::from_bytes(&bytes).map_err(io::Error::other)?, files))
}
