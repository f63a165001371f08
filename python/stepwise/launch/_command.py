"""Runs a launch's command, so that an interrupt reaches its processes once and they have time to save.

The command stays in the launcher's process group, so that it keeps the terminal. A signal may therefore have
reached it already, and a witness in the same group shows whether it has.
"""

import contextlib
import logging
import os
import select
import signal
import subprocess
import time
import uuid
from pathlib import Path
from typing import NamedTuple

ECHO_SECONDS = 0.5
"""Signals this close together are one, sent both to the launcher and to its group."""
POLL_SECONDS = 0.05
SURVEY_SECONDS = 1
"""How often it is noted which signals the running command's processes ignore."""
SHELLS = frozenset({"sh", "bash", "dash", "ksh", "zsh"})
FILTERS = frozenset({"tee", "cat", "grep", "sed", "awk", "gawk", "mawk"})
"""These only pass output on. Any other reader may be training, and must not see its data end early."""
MARK = "STEPWISE_LAUNCH"
"""By this variable the command's processes are known, even once their parents have gone."""


class Member(NamedTuple):
    parent: int
    group: int
    ignored: int
    """A bit for each signal that it ignores."""
    program: str
    reads: str
    writes: str
    """What its standard input and output are."""

    @property
    def is_shell(self) -> bool:
        return self.program in SHELLS

    def ignores(self, number: int) -> bool:
        return bool(self.ignored >> (number - 1) & 1)

    def is_filter_of(self, other: "Member") -> bool:
        return self.program in FILTERS and self.reads.startswith("pipe:") and self.reads == other.writes

    def is_in_background(self) -> bool:
        """A shell has its background jobs ignore these, and may ignore SIGQUIT itself."""
        return self.ignores(signal.SIGINT if self.is_shell else signal.SIGQUIT)


def run(command: list[str], environment: dict[str, str]) -> int:
    """Gives its status. After a first signal it waits for all its processes, and a second kills them."""
    heard: list[tuple[float, int]] = []
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda number, _: heard.append((time.monotonic(), number)))
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)  # Or a launcher in the background would hand that on.
    mark = uuid.uuid4().hex
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as witness,
        subprocess.Popen(command, env=environment | {MARK: mark}) as process,
    ):
        before: dict[int, Member] = {}
        has_ended, survey_at = False, 0.0
        while not heard and not has_ended:
            has_ended = process.poll() is not None
            if time.monotonic() >= survey_at:
                family, survey_at = family_of(process, mark), time.monotonic() + SURVEY_SECONDS
                before = before if heard else family
            time.sleep(POLL_SECONDS)
        if heard:
            logging.warning("waiting for the command to end. Interrupt again to kill it")
            with contextlib.suppress(subprocess.TimeoutExpired):
                witness.wait(ECHO_SECONDS)
            # However late it runs, a signal that has reached it ends it before the end of its input can.
            witness.communicate()
            see_out(process, mark, heard, before, has_reached_group=witness.returncode != 0)
        return process.wait()


def see_out(
    process: subprocess.Popen[bytes],
    mark: str,
    heard: list[tuple[float, int]],
    before: dict[int, Member],
    has_reached_group: bool,
) -> None:
    """Passes the first signal on to those that lack it, and waits until none is left.

    `before` is the command's processes as they were shortly before that signal.
    """
    (first_at, number), family = heard[0], family_of(process, mark)
    untold, is_script = set(family), process.pid in family and family[process.pid].is_shell
    # One that has heard the signal may ignore it from then on, while it saves.
    hearing = {
        pid
        for pid, member in family.items()
        if not member.ignores(number)
        or not (before[pid].ignores(number) if pid in before else member.is_in_background())
    }

    def listeners() -> list[Member]:
        return [member for pid, member in family.items() if pid in hearing or not member.ignores(number)]

    filters = still_fed(set(family), family, listeners())
    # A shell takes no notice of SIGINT until its child ends, so that goes to all at once, as from a terminal.
    if has_reached_group or number == signal.SIGINT:
        group = {pid for pid, member in family.items() if member.group == os.getpgrp()}
        group -= still_fed(group, family, listeners())
        untold -= group
        send(set() if has_reached_group else group, number)
    while family:
        # A script that the signal did not kill has trapped it, and sees to its background jobs itself.
        if is_script and (status := process.poll()) is not None and status >= 0:
            untold &= {pid for pid, member in family.items() if member.program in FILTERS}
        due = {pid for pid in untold & family.keys() if is_due(family[pid], family, untold)}
        due -= still_fed(due, family, listeners()) | {pid for pid in due & filters if is_behind(pid)}
        send(due, number)
        untold -= due
        if heard[-1][0] - first_at > ECHO_SECONDS:
            send(set(family), signal.SIGKILL)
        time.sleep(POLL_SECONDS)
        family = family_of(process, mark)
        # A shell's background jobs never hear of Ctrl-C.
        if number == signal.SIGINT and not listeners() and process.poll() is not None:
            return


def is_due(member: Member, family: dict[int, Member], untold: set[int]) -> bool:
    """Whether no parent is left to pass a signal on. One that is may also need its workers while it saves."""
    if (parent := family.get(member.parent)) is None:
        return True
    # A shell runs no trap until its foreground job has ended.
    return parent.is_shell and member.parent not in untold and not member.is_in_background()


def still_fed(pids: set[int], family: dict[int, Member], writers: list[Member]) -> set[int]:
    """Those whose deaths would break the output of a program that is still saving."""
    return {pid for pid in pids if any(map(family[pid].is_filter_of, writers))}


def is_behind(pid: int) -> bool:
    """Whether a filter may have more to pass on. At the end of its input it exits by itself."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/fd/0", "rb") as pipe:
        has_input = bool(select.select([pipe], [], [], 0)[0])
        return has_input or Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[0] != b"S"
    return True


def family_of(process: subprocess.Popen[bytes], mark: str) -> dict[int, Member]:
    """The command and what it has started, but for daemons, which have sessions of their own."""
    family, is_running = {}, process.poll() is None
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        is_command, folder = is_running and pid == process.pid, Path(f"/proc/{pid}")
        with contextlib.suppress(OSError):
            if is_command or (
                os.getsid(pid) == os.getsid(0) and mark.encode() in (folder / "environ").read_bytes()
            ):
                fields = (folder / "stat").read_bytes().rpartition(b")")[2].split()
                parent, group, ignored = (int(fields[at]) for at in (1, 2, 30))
                program, reads, writes = ((folder / it).resolve().name for it in ("exe", "fd/0", "fd/1"))
                family[pid] = Member(parent, group, ignored, program, reads, writes)
    return family


def send(pids: set[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.kill(pid, number)
