"""Everything that can be done to a cluster.

Each function strikes at once, and returns the function that heals. Faults may overlap, so both must expect to
find any node dead or frozen. Which faults strike, where and for how long, is up to a schedule.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

from harness.cluster import Cluster, Node
from harness.gate import Gate
from harness.network import Impairment, Link, Routed
from stepwise._local import executable

Heal = Callable[[], object]
OTHER_IDENTITY = "0123456789abcdef"


def nothing() -> None:
    """Heals a fault that found nothing to strike, or that the cluster must mend by itself."""


def together(heals: Iterable[Heal]) -> Heal:
    heals = list(heals)
    return lambda: [heal() for heal in heals]


def kill(nodes: Sequence[Node]) -> Heal:
    """Kills masters, or whole machines, all at the same moment."""
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        node.kill()
    return together(node.start for node in nodes)


def kill_agent(machine: Node) -> Heal:
    """Leaves its tasks to notice."""
    machine.kill_agent()
    return machine.start


def freeze(nodes: Sequence[Node]) -> Heal:
    for node in nodes:
        node.signal(signal.SIGSTOP)
    return lambda: [node.signal(signal.SIGCONT) for node in nodes]


def kill_task(machine: Node, pid: int | None) -> Heal:
    """Its agent starts it again."""
    return _signal_task(machine, pid, signal.SIGKILL)


def freeze_task(machine: Node, pid: int | None) -> Heal:
    return _signal_task(machine, pid, signal.SIGSTOP)


def _signal_task(machine: Node, pid: int | None, number: int) -> Heal:
    """A listed task may be long dead, and its id someone else's. So it is held by a handle, and checked."""
    try:
        handle = os.pidfd_open(pid) if pid else None
    except ProcessLookupError:
        handle = None
    if handle is None:
        return nothing
    is_ours = pid in machine.tasks()

    def send(number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            if is_ours:
                signal.pidfd_send_signal(handle, number)

    def heal() -> None:
        send(signal.SIGCONT)
        os.close(handle)

    send(number)
    return heal


def swap_disks(backups: Mapping[Node, Path | None]) -> Heal:
    """Kills some masters together. Each comes back with its backup for a disk, or else with an empty one."""
    heal = kill(list(backups))
    for master, backup in backups.items():
        shutil.rmtree(master.data, ignore_errors=True)
        if backup:
            shutil.copytree(backup, master.data)
    return heal


def stop_and_lose_log(cluster: Cluster) -> Heal:
    """Kills every node. They come back with nothing but the store."""
    heal = kill(cluster.nodes)
    swap_disks(dict.fromkeys(cluster.masters))
    return heal


def cut(network: Routed, links: Sequence[Link]) -> Heal:
    network.cut(links)
    return lambda: network.mend(links)


def cut_from_here(network: Routed, node: Node) -> Heal:
    """Drops what a node sends to clients in this process, which is its router."""

    def route(verb: str) -> None:
        command = ["ip", "route", verb, "blackhole", node.host[:-1] + "1"]
        subprocess.run(network.wrap(node.host, command), check=True)

    route("add")
    return lambda: route("del")


def impair(network: Routed, hosts: Sequence[str], impairment: Impairment) -> Heal:
    for host in hosts:
        network.impair(host, impairment)
    return lambda: [network.repair(host, impairment) for host in hosts]


def freeze_server(server: subprocess.Popen) -> Heal:
    server.send_signal(signal.SIGSTOP)
    return lambda: server.send_signal(signal.SIGCONT)


def close_gate(gate: Gate, state: Literal["shut", "mute"]) -> Heal:
    gate.state = state
    return lambda: setattr(gate, "state", "open")


def unmount_store(store: Path) -> Heal:
    """The mount drops, and leaves an empty folder."""
    return _replace_store(store, lambda _: None)


def swap_store(store: Path, files: Path | None = None) -> Heal:
    """Another cluster's store is mounted in its place. It has a copy of the `files`, if any are given."""

    def fill(folder: Path) -> None:
        if files:
            shutil.copytree(files, folder, dirs_exist_ok=True)
        # It keeps the life, so that its files have the very same names.
        life = (store / "identity").read_text().split()[1:]
        (folder / "identity").write_text(" ".join([OTHER_IDENTITY, *life]))

    return _replace_store(store, fill)


def hang_store(store: Path) -> Heal:
    """Every call opens the store's identity, and opening a pipe hangs until it has a writer."""
    pipe = store.with_name("pipe")

    def fill(folder: Path) -> None:
        os.mkfifo(pipe)
        os.link(pipe, folder / "identity")

    def release() -> None:
        os.close(os.open(pipe, os.O_RDWR))
        pipe.unlink()

    put_back = _replace_store(store, fill)
    return nothing if put_back is nothing else together([put_back, release])


def _replace_store(store: Path, fill: Callable[[Path], object]) -> Heal:
    """Does nothing if the store is aside already, or has yet to be made."""
    other = store.with_name("other-store")
    if other.exists() or not (store / "identity").is_file():
        return nothing
    other.mkdir()
    fill(other)
    exchange(store, other)

    def put_back() -> None:
        exchange(store, other)
        # A write that had already begun may add to the folder meanwhile.
        while other.exists():
            shutil.rmtree(other, ignore_errors=True)

    return put_back


def exchange(first: Path, second: Path) -> None:
    """Swaps two paths in one step, as a mount does."""
    working_folder, rename_exchange = -100, 2
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(working_folder, bytes(first), working_folder, bytes(second), rename_exchange):
        raise OSError(ctypes.get_errno(), "renameat2")


def put_back(store: Path, backup: Path) -> None:
    """Loses a store, and puts a backup back as an operator would. The backup may be a careless one."""
    for action in (["put-back", backup, "--incomplete"], ["clean"]):
        subprocess.run([executable(), "store", *action, f"--store={store}"], check=True, capture_output=True)


def flip_bit(path: Path, choose: Callable[[int], int]) -> Heal:
    """Flips a bit of the byte that `choose` picks, given the file's size. The file may have been deleted."""
    try:
        file = path.open("r+b", buffering=0)
    except FileNotFoundError:
        return nothing
    position = choose(os.fstat(file.fileno()).st_size)

    def flip() -> None:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 1]), position)

    flip()
    return together([flip, file.close])
