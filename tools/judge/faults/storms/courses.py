"""The faults that storms are made of.

A fault is a generator: it strikes, yields the seconds that it wants to pass, and heals. Others strike
meanwhile, so it must expect to find any node dead or frozen. To add one, write it and mark it with `@fault`.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from harness import folders, inject
from harness.cluster import Node
from harness.network import Impairment
from judge.checks.causes import HarmKind
from judge.faults.storms.strike import Strike
from judge.needs import Need
from stepwise._session.connection import Connection
from stepwise.errors import Unavailable

Course = Iterator[float]


class Fault(NamedTuple):
    course: Callable[[Strike], Course]
    weight: float
    needs: Need


FAULTS: dict[str, Fault] = {}


def fault(weight: float, needs: Need = Need.NOTHING) -> Callable[[Callable[[Strike], Course]], None]:
    """Adds a fault under its function's name. `weight` is how often it is drawn."""
    return lambda course: FAULTS.update({course.__name__: Fault(course, weight, needs)})


def _for_a_while(strike: Strike, heal: inject.Heal) -> Course:
    yield strike.seconds()
    heal()


def _harm_store(strike: Strike, heal: inject.Heal) -> Course:
    strike.harm = "store"
    return _for_a_while(strike, heal)


def _kill(strike: Strike, nodes: Sequence[Node], harm: HarmKind = "death") -> Course:
    strike.harm = harm
    return _for_a_while(strike, inject.kill(nodes))


def _freeze(strike: Strike, nodes: Sequence[Node]) -> Course:
    return _for_a_while(strike, inject.freeze(nodes))


def _spoil(strike: Strike, masters: Sequence[Node], rewind: bool) -> Course:
    strike.may_lose_steps = True
    inject.swap_disks(
        {node: strike.rng.choice(node.old_disks) if rewind and node.old_disks else None for node in masters}
    )
    return _kill(strike, masters, "disk")


def _cut(strike: Strike, ours: Iterable[str], theirs: Iterable[str], one_way: bool) -> Course:
    links = [(a, b) for a, b in itertools.product(ours, theirs) if a != b]
    back = [(b, a) for a, b in links]
    links = strike.rng.choice((links, back)) if one_way else links + back
    return _for_a_while(strike, inject.cut(strike.cluster.network, links))


def _isolate(strike: Strike, nodes: Sequence[Node], one_way: bool) -> Course:
    others = [node.host for node in strike.cluster.nodes if node not in nodes]
    return _cut(strike, _hosts(nodes), [*others, strike.cluster.client_host], one_way)


def _impair(strike: Strike, impairment: Impairment) -> Course:
    """Strikes the cable of one machine, of the leader, or of every node."""
    aims = (lambda: [strike.machine()], lambda: [strike.leader()], lambda: strike.aim(strike.cluster.nodes))
    hosts = _hosts(strike.rng.choices(aims, weights=(3, 1, 1))[0]())
    return _for_a_while(strike, inject.impair(strike.cluster.network, hosts, impairment))


def _hosts(nodes: Iterable[Node]) -> list[str]:
    return [node.host for node in nodes]


def _some_task(strike: Strike) -> tuple[Node, int | None]:
    machine = strike.machine()
    tasks, draw = machine.tasks(), strike.rng.random()
    return machine, tasks[int(draw * len(tasks))] if tasks else None


@fault(4)
def kill_task(strike: Strike) -> Course:
    strike.harm = "death"
    heal = inject.kill_task(*_some_task(strike))
    yield 0
    heal()


@fault(3)
def freeze_task(strike: Strike) -> Course:
    return _for_a_while(strike, inject.freeze_task(*_some_task(strike)))


@fault(1)
def kill_agent(strike: Strike) -> Course:
    strike.harm = "death"
    return _for_a_while(strike, inject.kill_agent(strike.machine()))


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
        thaw = inject.freeze([machine])
        yield 0.18
        thaw()
        yield 0.02


@fault(1)
def join_and_leave(strike: Strike) -> Course:
    machine, strike.harm = strike.aim([strike.cluster.add_machine(0, 2)])[0], "death"
    yield strike.seconds()
    strike.cluster.remove_machine(machine)


@fault(1)
def replace_machine(strike: Strike) -> Course:
    """One leaves for good, and a new one like it joins."""
    machine, strike.harm = strike.machine(), "death"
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


@fault(3, Need.CUTS)
def cut_machine(strike: Strike) -> Course:
    return _isolate(strike, [strike.machine()], one_way=strike.rng.random() < 0.5)


@fault(2, Need.CUTS)
def cut_leader(strike: Strike) -> Course:
    return _isolate(strike, [strike.leader()], one_way=strike.rng.random() < 0.5)


@fault(1, Need.CUTS)
def cut_leader_from_masters(strike: Strike) -> Course:
    """Clients and machines still reach it."""
    return _cut(strike, [strike.leader().host], _hosts(strike.cluster.masters), strike.rng.random() < 0.5)


@fault(1, Need.CUTS)
def cut_machine_from_leader(strike: Strike) -> Course:
    return _cut(strike, [strike.machine().host], [strike.leader().host], strike.rng.random() < 0.5)


@fault(3, Need.CUTS)
def cut_between_workers(strike: Strike) -> Course:
    """Both sides still reach the masters. Plans use few of the pairs, so one machine loses several."""
    machines = strike.cluster.machines
    others = strike.aim(strike.rng.sample(machines, strike.rng.randint(1, (len(machines) + 1) // 2)))
    return _cut(strike, [strike.machine().host], _hosts(others), strike.rng.random() < 0.5)


@fault(1, Need.CUTS)
def cut_clients(strike: Strike) -> Course:
    masters = strike.most_masters()
    return _cut(strike, [strike.cluster.client_host], _hosts(masters), strike.rng.random() < 0.5)


@fault(1.5, Need.CUTS)
def partition(strike: Strike) -> Course:
    nodes = strike.cluster.nodes
    strike.may_lose_steps = True
    side = strike.aim(strike.rng.sample(nodes, strike.rng.randint(1, len(nodes) // 2)))
    return _isolate(strike, side, one_way=strike.rng.random() < 0.3)


@fault(3, Need.IMPAIRMENTS)
def slow_link(strike: Strike) -> Course:
    """Queues build up, so messages come late and in bursts."""
    return _impair(strike, Impairment(rate_kbit=strike.rng.choice((100, 1_000, 20_000))))


@fault(3, Need.IMPAIRMENTS)
def lossy_link(strike: Strike) -> Course:
    """Some connections stall while others go on, so messages pass each other."""
    return _impair(strike, Impairment(loss=strike.rng.choice((0.005, 0.05, 0.25))))


@fault(6)
def move_shard(strike: Strike) -> Course:
    """Other faults strike while it is on its way. Whether it arrives does not matter."""
    strike.harm = None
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
    name, strike.harm = strike.rng.choice(strike.cluster.machines).name, None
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


@fault(1.5, Need.FOLDER | Need.OUTAGES)
def unmount_store(strike: Strike) -> Course:
    return _harm_store(strike, inject.unmount_store(strike.cluster.store))


@fault(1, Need.FOLDER | Need.OUTAGES)
def swap_store(strike: Strike) -> Course:
    return _harm_store(strike, inject.swap_store(strike.cluster.store))


@fault(1, Need.FOLDER | Need.OUTAGES)
def hang_store(strike: Strike) -> Course:
    return _harm_store(strike, inject.hang_store(strike.cluster.store))


@fault(1, Need.FOLDER | Need.FLIPPED_BITS)
def flip_bits(strike: Strike) -> Course:
    """Some parts read back wrongly for a while."""
    parts = list(folders.parts(strike.cluster.store))
    parts = strike.rng.sample(parts, min(3, len(parts)))
    strike.targets += [part.name for part in parts]
    return _harm_store(
        strike, inject.together(inject.flip_bit(part, lambda size: size - 1) for part in parts)
    )


MOVES = ("move_shard", "drain_machine")
ON_ONE_MACHINE = (
    *("kill_task", "freeze_task", "kill_agent", "kill_machine", "freeze_machine", "slow_machine"),
    *("replace_machine", "cut_machine", "cut_machine_from_leader"),
)
ON_NO_MACHINE = (*MOVES, "kill_master", "kill_leader", "freeze_leader", "cut_clients")
