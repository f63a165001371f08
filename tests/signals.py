"""Signals that have taken effect by the time that they have been sent.

SIGSTOP only marks one thread of a process, which stops the others when it next runs. If that thread is
waiting for a core or a disk, the others go on answering requests meanwhile.
"""

import contextlib
import os
import signal
from pathlib import Path

from waiting import eventually

PROBE_SECONDS = 0.001


def send(pid: int, number: int) -> None:
    """A frozen process may have been ended by its agent, and then needs no waking."""
    with contextlib.suppress(ProcessLookupError) if number == signal.SIGCONT else contextlib.nullcontext():
        os.kill(pid, number)
    if number == signal.SIGSTOP:
        await_stop(pid)


def send_to_group(leader: int, number: int) -> None:
    os.killpg(leader, number)
    for name in os.listdir("/proc") if number == signal.SIGSTOP else ():
        with contextlib.suppress(ProcessLookupError):
            if name.isdigit() and os.getpgid(int(name)) == leader:
                await_stop(int(name))


def await_stop(pid: int) -> None:
    """Once one thread has stopped, no other runs any more of the program."""
    eventually(lambda: "T" in (found := states(pid)) or found <= {"Z"}, interval=PROBE_SECONDS)


def await_end(pid: int) -> None:
    """A killed process may finish the writes that it had begun, so wait for this before touching its disk."""
    eventually(lambda: states(pid) <= {"Z"}, interval=PROBE_SECONDS)


def states(pid: int) -> set[str]:
    """The letters by which the kernel shows what its threads are doing."""
    found = set()
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                found.add((thread / "stat").read_text().rpartition(")")[2].split()[0])
    return found
