"""Everything that can be done to a cluster.

A fault is a generator: it strikes, yields the seconds that it wants to pass, and heals. Others strike
meanwhile, so it must expect to find any node dead or frozen. To add one, write it and mark it with `@fault`.
"""

from __future__ import annotations

import contextlib
import itertools
import os
import shutil
import signal
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, NamedTuple

from chaos.cluster import Node
from chaos.network import Impairment
from chaos.strike import Strike
from stepwise._session.connection import Connection
from stepwise.errors import Unavailable

Course = Iterator[float]


class Fault(NamedTuple):
    course: Callable[[Strike], Course]
    weight: float
    cuts: bool
    impairs: bool


FAULTS: dict[str, Fault] = {}


def fault(
    weight: float, cuts: bool = False, impairs: bool = False
) -> Callable[[Callable[[Strike], Course]], None]:
    """Adds a fault under its function's name. `weight` is how often it is drawn."""
    return lambda course: FAULTS.update({course.__name__: Fault(course, weight, cuts, impairs)})


def _kill(strike: Strike, nodes: Sequence[Node]) -> Course:
    masters = strike.cluster.masters
    strike.killed_masters = sum(node in masters for node in nodes) / len(masters)
    for node in nodes:
        node.kill()
    yield strike.seconds()
    for node in nodes:
        node.start()


def _freeze(strike: Strike, nodes: Sequence[Node]) -> Course:
    for node in nodes:
        node.signal(signal.SIGSTOP)
    yield strike.seconds()
    for node in nodes:
        node.signal(signal.SIGCONT)


def _spoil(strike: Strike, masters: Sequence[Node], rewind: bool) -> Course:
    strike.spoiled_disks = len(masters)
    strike.may_lose_steps = True
    for node in masters:
        node.kill()
    for node in masters:
        node.swap_disk(strike.rng.choice(node.old_disks) if rewind and node.old_disks else None)
    yield from _kill(strike, masters)


def _cut(strike: Strike, ours: Iterable[str], theirs: Iterable[str], one_way: bool) -> Course:
    links = [(a, b) for a, b in itertools.product(ours, theirs) if a != b]
    back = [(b, a) for a, b in links]
    links = strike.rng.choice((links, back)) if one_way else links + back
    strike.cluster.network.cut(links)
    yield strike.seconds()
    strike.cluster.network.mend(links)


def _isolate(strike: Strike, nodes: Sequence[Node], one_way: bool) -> Course:
    others = [node.host for node in strike.cluster.nodes if node not in nodes]
    return _cut(strike, _hosts(nodes), [*others, strike.cluster.client_host], one_way)


def _impair(strike: Strike, impairment: Impairment) -> Course:
    """Strikes the cable of one machine, of the leader, or of every node."""
    aims = (lambda: [strike.machine()], lambda: [strike.leader()], lambda: strike.aim(strike.cluster.nodes))
    hosts = _hosts(strike.rng.choices(aims, weights=(3, 1, 1))[0]())
    for host in hosts:
        strike.cluster.network.impair(host, impairment)
    yield strike.seconds()
    for host in hosts:
        strike.cluster.network.repair(host, impairment)


def _hosts(nodes: Iterable[Node]) -> list[str]:
    return [node.host for node in nodes]


@contextlib.contextmanager
def _task_of(strike: Strike, machine: Node) -> Iterator[Callable[[int], None]]:
    """Gives a way to signal one task, which cannot reach another process that later gets its id."""
    tasks, draw, handle = machine.tasks(), strike.rng.random(), None
    with contextlib.suppress(ProcessLookupError, IndexError):
        handle = os.pidfd_open(tasks[int(draw * len(tasks))])

    def send(number: int) -> None:
        if handle is not None:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(handle, number)

    yield send
    if handle is not None:
        os.close(handle)


@fault(4)
def kill_task(strike: Strike) -> Course:
    with _task_of(strike, strike.machine()) as send:
        send(signal.SIGKILL)
    yield 0


@fault(3)
def freeze_task(strike: Strike) -> Course:
    with _task_of(strike, strike.machine()) as send:
        send(signal.SIGSTOP)
        yield strike.seconds()
        send(signal.SIGCONT)


@fault(1)
def kill_agent(strike: Strike) -> Course:
    machine = strike.machine()
    machine.kill_agent()
    yield strike.seconds()
    machine.start()


@fault(3)
def kill_machine(strike: Strike) -> Course:
    return _kill(strike, [strike.machine()])


@fault(3)
def freeze_machine(strike: Strike) -> Course:
    return _freeze(strike, [strike.machine()])


@fault(2)
def slow_machine(strike: Strike) -> Course:
    """It runs for a tenth of the time."""
    machine = strike.machine()
    for _ in range(1 + int(strike.seconds() / 0.2)):
        machine.signal(signal.SIGSTOP)
        yield 0.18
        machine.signal(signal.SIGCONT)
        yield 0.02


@fault(1)
def join_and_leave(strike: Strike) -> Course:
    machine = strike.aim([strike.cluster.add_machine(0, 2)])[0]
    yield strike.seconds()
    strike.cluster.remove_machine(machine)


@fault(1)
def replace_machine(strike: Strike) -> Course:
    """One leaves for good, and a new one like it joins."""
    machine = strike.machine()
    machine.kill()
    machine.gone = True
    yield strike.seconds()
    strike.cluster.remove_machine(machine)
    strike.cluster.add_machine(machine.parameter_tasks, machine.compute_tasks)


@fault(2)
def kill_master(strike: Strike) -> Course:
    return _kill(strike, [strike.master()])


@fault(1)
def freeze_master(strike: Strike) -> Course:
    return _freeze(strike, [strike.master()])


@fault(3)
def kill_leader(strike: Strike) -> Course:
    return _kill(strike, [strike.leader()])


@fault(2)
def freeze_leader(strike: Strike) -> Course:
    return _freeze(strike, [strike.leader()])


@fault(1)
def kill_most_masters(strike: Strike) -> Course:
    return _kill(strike, strike.most_masters())


@fault(1)
def freeze_most_masters(strike: Strike) -> Course:
    return _freeze(strike, strike.most_masters())


@fault(1.5)
def wipe_master(strike: Strike) -> Course:
    return _spoil(strike, [strike.master()], rewind=False)


@fault(1.5)
def rewind_master(strike: Strike) -> Course:
    return _spoil(strike, [strike.master()], rewind=True)


@fault(0.5)
def wipe_most_masters(strike: Strike) -> Course:
    return _spoil(strike, strike.most_masters(), rewind=False)


@fault(0.5)
def rewind_most_masters(strike: Strike) -> Course:
    return _spoil(strike, strike.most_masters(), rewind=True)


@fault(0.5)
def kill_everything(strike: Strike) -> Course:
    return _kill(strike, strike.aim(strike.cluster.nodes))


@fault(3, cuts=True)
def cut_machine(strike: Strike) -> Course:
    return _isolate(strike, [strike.machine()], one_way=strike.rng.random() < 0.5)


@fault(2, cuts=True)
def cut_leader(strike: Strike) -> Course:
    return _isolate(strike, [strike.leader()], one_way=strike.rng.random() < 0.5)


@fault(1, cuts=True)
def cut_leader_from_masters(strike: Strike) -> Course:
    """Clients and machines still reach it."""
    return _cut(strike, [strike.leader().host], _hosts(strike.cluster.masters), strike.rng.random() < 0.5)


@fault(1, cuts=True)
def cut_machine_from_leader(strike: Strike) -> Course:
    return _cut(strike, [strike.machine().host], [strike.leader().host], strike.rng.random() < 0.5)


@fault(3, cuts=True)
def cut_between_workers(strike: Strike) -> Course:
    """Both sides still reach the masters. Plans use few of the pairs, so one machine loses several."""
    machines = strike.cluster.machines
    others = strike.aim(strike.rng.sample(machines, strike.rng.randint(1, (len(machines) + 1) // 2)))
    return _cut(strike, [strike.machine().host], _hosts(others), strike.rng.random() < 0.5)


@fault(1, cuts=True)
def cut_clients(strike: Strike) -> Course:
    masters = strike.most_masters()
    return _cut(strike, [strike.cluster.client_host], _hosts(masters), strike.rng.random() < 0.5)


@fault(1.5, cuts=True)
def partition(strike: Strike) -> Course:
    nodes = strike.cluster.nodes
    strike.may_lose_steps = True
    side = strike.aim(strike.rng.sample(nodes, strike.rng.randint(1, len(nodes) // 2)))
    return _isolate(strike, side, one_way=strike.rng.random() < 0.3)


@fault(3, impairs=True)
def slow_link(strike: Strike) -> Course:
    """Queues build up, so messages come late and in bursts."""
    return _impair(strike, Impairment(rate_kbit=strike.rng.choice((100, 1_000, 20_000))))


@fault(3, impairs=True)
def lossy_link(strike: Strike) -> Course:
    """Some connections stall while others go on, so messages pass each other."""
    return _impair(strike, Impairment(loss=strike.rng.choice((0.005, 0.05, 0.25))))


@fault(6)
def move_shard(strike: Strike) -> Course:
    """Other faults strike while it is on its way. Whether it arrives does not matter."""
    status, to = strike.cluster.status(0.3), strike.rng.choice(strike.cluster.machines).name
    if not status or not status["workspaces"]:
        yield 0
        return
    workspace = strike.rng.choice(status["workspaces"])["name"]
    names = strike.rng.sample(["table", "table/adagrad", "weights", "stamps", "accounts"], 3)
    strike.targets += [*names, to]
    connection = Connection(
        strike.cluster.address, (workspace, "unnamed-mover", None), strike.cluster.credentials
    )
    connection.start({"Move": {"shards": [(name, 0) for name in names], "to": to}})
    yield strike.seconds()
    connection.close(wait=False)


@fault(4)
def drain_machine(strike: Strike) -> Course:
    name = strike.rng.choice(strike.cluster.machines).name
    strike.targets.append(name)
    connection = Connection(strike.cluster.address, None, strike.cluster.node_credentials)
    connection.start({"Drain": [name, True]})
    yield strike.seconds()
    while True:
        undone = connection.start({"Drain": [name, False]})
        while not undone.done():
            yield 0.1
        if not isinstance(undone.exception(), Unavailable):
            return connection.close(wait=False)


@contextlib.contextmanager
def _store_replaced(strike: Strike) -> Iterator[Path | None]:
    """Puts the store aside, and gives the empty folder that takes its place, unless it is aside already."""
    store = strike.cluster.store
    aside = store.with_name("real-store")
    if aside.exists() or not (store / "identity").is_file():
        yield None
        return
    store.rename(aside)
    store.mkdir(exist_ok=True)
    yield store
    # A write that had already begun may make the folder again.
    while aside.exists():
        shutil.rmtree(store, ignore_errors=True)
        with contextlib.suppress(OSError):
            aside.rename(store)


@fault(1.5)
def unmount_store(strike: Strike) -> Course:
    """The mount drops, and leaves an empty folder."""
    with _store_replaced(strike):
        yield strike.seconds()


@fault(1)
def swap_store(strike: Strike) -> Course:
    """Another cluster's store is mounted in its place."""
    with _store_replaced(strike) as folder:
        if folder:
            (folder / "identity").write_text("0123456789abcdef\n")
        yield strike.seconds()


@fault(1)
def hang_store(strike: Strike) -> Course:
    """Every call opens the store's identity, and opening a pipe hangs until it has a writer."""
    with _store_replaced(strike) as folder:
        if folder:
            os.mkfifo(folder / "identity")
        yield strike.seconds()
        writer = folder and os.open(folder / "identity", os.O_RDWR)
    if writer:
        os.close(writer)


@fault(1)
def flip_bits(strike: Strike) -> Course:
    """Some parts read back wrongly for a while."""
    parts = sorted(
        Path(folder, name)
        for folder, _, names in os.walk(strike.cluster.store)
        for name in names
        if name.endswith(".safetensors")
    )
    with contextlib.ExitStack() as flipped:
        for part in strike.rng.sample(parts, min(3, len(parts))):
            with contextlib.suppress(FileNotFoundError):
                file = flipped.enter_context(part.open("r+b", buffering=0))
                _flip_last_bit(file)
                flipped.callback(_flip_last_bit, file)
                strike.targets.append(part.name)
        yield strike.seconds()


def _flip_last_bit(file: BinaryIO) -> None:
    file.seek(-1, os.SEEK_END)
    byte = file.read(1)[0]
    file.seek(-1, os.SEEK_END)
    file.write(bytes([byte ^ 1]))


MOVES = ("move_shard", "drain_machine")
ON_ONE_MACHINE = (
    *("kill_task", "freeze_task", "kill_agent", "kill_machine", "freeze_machine", "slow_machine"),
    *("replace_machine", "cut_machine", "cut_machine_from_leader"),
)
ON_NO_MACHINE = (*MOVES, "kill_master", "kill_leader", "freeze_leader", "cut_clients")
