"""Long steps under a fault that repeats, and long histories."""

import contextlib
import functools
import multiprocessing
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from pathlib import Path

import numpy as np

import stepwise as sw
from harness import inject
from harness.cluster import Node
from judge.checks.rules import BOUND_SECONDS
from judge.waiting import hold, in_background

from .stage import BOTH, Stage, acknowledging, outcome, succeeded

USER = "grace"
FILLERS, STEPS_EACH, BURST = 3, 900_000, 2000
PADDING = "x" * 1000


class LongStep:
    """It spins beside its one shard for about as long as it is told, and then counts itself there."""

    def __init__(self, site: Stage, workspace: str) -> None:
        self.site, self.session, g = site, site.cluster.session(workspace, user=USER), sw.Graph()
        count, turns = g.variable("count", (), "int64"), g.input("turns", (), "int64")
        with g.place(near=count):
            first = (count * 0, np.ones(4096, "float32"))
            spun, values = sw.while_loop(
                lambda it: it[0] < turns, lambda it: (it[0] + 1, it[1] * 0.5 + 1), first
            )
        self.step = self.session.compile(values.sum(), count.add(spun - turns + 1))
        self.turns_a_second = 100_000 / min(self.step.run({"turns": 100_000}).seconds for _ in range(4))
        self.count, self.holder = 4, site.holder_of(self.session, "count")

    def submit(self, seconds: float) -> Future:
        return self.step.submit({"turns": int(seconds * self.turns_a_second)})

    def close(self, future: Future) -> None:
        """Sees that the step was applied as often as its outcome says."""
        future.cancel()
        error = future.exception(60)
        with contextlib.suppress(sw.StepsLost), self.session:
            applied = self.session.read("count") - self.count
            allowed = (0, 1) if isinstance(error, sw.OutcomeUnknown) else (int(error is None),)
            self.site.expect("once", applied in allowed, f"applied {applied} times after {error!r}")


@contextlib.contextmanager
def long_step(site: Stage, name: str, seconds: float, **phase: object) -> Iterator[tuple[LongStep, Future]]:
    with site.phase(name, **phase):
        step = LongStep(site, name)
        future = step.submit(seconds)
        yield step, future
        print(f"    {outcome(future)}", flush=True)
        site.settle()
        step.close(future)


def repeat(site: Stage, rule: str, future: Future, fault: Callable[[], object], seconds: float) -> None:
    """Repeats the fault until the step ends, which it must within `seconds`."""
    start, ends = time.monotonic(), []
    future.add_done_callback(lambda _: ends.append(time.monotonic()))
    while not ends and time.monotonic() < start + seconds:
        fault()
    site.expect(rule, ends and ends[0] <= start + seconds, outcome(future), start=start)


def crash_loop_during_a_rollback(site: Stage, may_excuse: bool) -> None:
    """Kills a shard's holder, and then a compute machine again and again.

    Freezes can drive second copies onto compute machines, and nothing is promised if both copies go at once.
    So it takes a machine that shares no shard with the holder. Only if none is left may it excuse a loss.
    """
    one, two = site.trainers
    holder, (chain,) = site.holder_of(one.session, "chain"), two.session.variables()
    shards = [[home, *standbys] for home, standbys in zip(chain.homes, chain.standbys, strict=True)]

    def takes_a_shard(machine: Node) -> bool:
        killed = (f"{holder.name}-", f"{machine.name}-")
        return any(all(task.startswith(killed) for task in tasks) for tasks in shards)

    victim = min((it for it in reversed(site.cluster.machines) if not it.parameter_tasks), key=takes_a_shard)
    may_lose = BOTH if may_excuse and takes_a_shard(victim) else [1]
    with site.phase("a crash loop during a rollback", may_lose=may_lose):
        inject.kill([holder])()
        since = time.monotonic()
        while one.committed_since < since and time.monotonic() < since + 60:
            inject.kill([victim])()
            time.sleep(0.7)
        site.expect("goes_on", one.committed_since > since, "a rollback ends", start=since)


def repeated_faults(site: Stage) -> None:
    """A long step may finish or fail, but it may not start again for ever."""
    with site.training():
        crash_loop_during_a_rollback(site, may_excuse=False)
        with long_step(site, "elections", 60) as (_, future):
            elect = lambda: (wait([future], 13), inject.kill([site.leader()])())  # noqa: E731
            repeat(site, "long_step_ends", future, elect, 200)
        with long_step(site, "freezes", 4, may_lose=BOTH) as (step, future):
            freeze = lambda: (hold(inject.freeze([step.holder]), 0.9), time.sleep(0.005))  # noqa: E731
            repeat(site, "bounded", future, freeze, BOUND_SECONDS)
        with long_step(site, "long-freezes", 10, may_lose=BOTH) as (step, future):
            freeze = lambda: (hold(inject.freeze([step.holder]), site.rng.choice([1, 4])), time.sleep(0.02))  # noqa: E731
            repeat(site, "bounded", future, freeze, BOUND_SECONDS)
        crash_loop_during_a_rollback(site, may_excuse=True)


def long_steps(site: Stage) -> None:
    """A long step that lacks nothing succeeds, and holds up no error that another step is due."""
    with site.training() as cluster:
        with long_step(site, "calm", 45, errors=()) as (_, future):
            wait([future], 300)
            site.expect("long_step_succeeds", succeeded(future), outcome(future))
        with (
            long_step(site, "drops", 15, errors=()) as (_, future),
            cluster.session("drops", user=USER) as other,
        ):

            def drop() -> None:
                other.compile(sw.Graph().variable("scratch", (4,)))
                other.drop("scratch")
                time.sleep(2)

            repeat(site, "long_step_ends", future, drop, 200)
            site.expect("long_step_succeeds", succeeded(future), outcome(future))
        beside_a_dead_shard(site)


def beside_a_dead_shard(site: Stage) -> None:
    with site.phase("a dead shard beside a long step", may_lose=[1]):
        step, other = LongStep(site, "beside"), site.cluster.session("beside", user=USER)
        victim = next(it for it in site.cluster.machines if it.parameter_tasks and it is not step.holder)
        needy = other.compile(updates=sw.Graph().variable("far", (), "int64").add(1))
        other.move("far", to=f"{victim.name}-parameter-0")
        needy.run()
        future = step.submit(20)
        time.sleep(1)
        wake, start, waiting = inject.freeze([victim]), time.monotonic(), needy.submit()
        wait([waiting], BOUND_SECONDS)
        site.expect("bounded", waiting.done(), outcome(waiting), start=start)
        wait([future], max(0, start + 36 - time.monotonic()))
        wake()
        wait([future], 200)
        site.expect("long_step_succeeds", succeeded(future), outcome(future), start=start)


def large_calls(site: Stage, name: str, victim: Node) -> dict[str, Callable[[], object]]:
    """A call of each kind that moves many rows, each in a workspace whose one shard is on the victim."""
    shape, elsewhere = (24 * 1024, 256), next(it for it in site.cluster.machines if it is not victim)

    def inherit(session: sw.Session) -> object:
        return session.compile(
            sw.Graph().variable("heir", shape, init=sw.init.from_checkpoint(session.workspace, "v"))[0]
        )

    calls: dict[str, Callable] = {
        "read": lambda session: session.read("v").shape,
        "export": lambda session: session.export(site.folder / "export.safetensors", progress=False),
        "write": lambda session: session.write("v", np.ones(shape, "float32"), progress=False),
        "save": lambda session: session.save(full=True, progress=False),
        "restore": lambda session: session.restore(session.checkpoints()[0], progress=False),
        "reshard": lambda session: session.reshard("v", 3, progress=False),
        "move": lambda session: session.move("v", to=f"{elsewhere.name}-parameter-0"),
        "scrub": lambda session: session.scrub(),
        "inherit": inherit,
    }
    for kind, call in calls.items():
        session = site.cluster.session(f"{name}-{kind}", user=USER)
        step = session.compile(updates=sw.Graph().variable("v", shape).add(1))
        session.move("v", to=f"{victim.name}-parameter-0")
        for _ in range(2):
            step.run()
            session.save(progress=False)
        calls[kind] = functools.partial(call, session)
    return calls


def calls_under_repeated_faults(site: Stage) -> None:
    """Not only steps must end under a fault that never stops."""
    with site.training() as cluster:
        victim, everyone = cluster.machines[0], [cluster.client_host, *(it.host for it in cluster.nodes)]
        links = [(victim.host, host) for host in everyone if host != victim.host]
        faults = {
            "elections": lambda: (inject.kill([site.leader()])(), site.cluster.leader(5), time.sleep(0.05)),
            "freezes": lambda: (hold(inject.freeze([victim]), 0.9), time.sleep(0.002)),
            "long-freezes": lambda: (hold(inject.freeze([victim]), 4), time.sleep(0.02)),
            "crashes": lambda: (inject.kill([victim])(), time.sleep(0.3)),
        }
        if site.network.can_cut:
            faults["cuts"] = lambda: (hold(inject.cut(site.network, links), 3.5), time.sleep(0.05))
        for name, fault in faults.items():
            with site.phase(name, may_lose=BOTH):
                calls, start = large_calls(site, name, victim), time.monotonic()
                futures = {kind: in_background(call) for kind, call in calls.items()}
                ends: dict[Future, float] = {}
                for future in futures.values():
                    future.add_done_callback(lambda it, ends=ends: ends.update({it: time.monotonic()}))
                while not all(it.done() for it in futures.values()) and time.monotonic() < start + 100:
                    fault()
                for kind, future in futures.items():
                    times = {"start": start, "end": ends.get(future, time.monotonic())}
                    site.expect("calls_end", future.done(), f"{kind}: {outcome(future)}", **times)
            for kind in calls:
                site.ask(cluster.session(f"{name}-{kind}", user=USER).drop_workspace)


def many_variables(site: Stage) -> None:
    """Many users' saved models lose a machine together, and then everything but the store."""
    with site.training() as cluster:
        sessions = [cluster.session(f"model-{index}", user=f"user-{index}") for index in range(40)]
        with site.phase("making them", errors=()):
            for session in sessions:
                g = sw.Graph()
                session.compile(
                    updates=[g.variable(f"v{index}", (4,)).add(index) for index in range(300)]
                ).run()
                session.save(progress=False)

        def look() -> None:
            for session in sessions:
                index = site.rng.randrange(300)
                value = acknowledging(session, functools.partial(session.read, f"v{index}"))
                site.expect("saved", (value == index).all(), f"v{index} of {session.workspace} is {value}")

        with site.phase("a machine is lost", may_lose=[1]):
            inject.kill(cluster.machines[:1])()
        look()
        site.elect()
        site.start_from_store()
        look()


def counter(session: sw.Session, name: str) -> sw.CompiledStep:
    return session.compile(updates=sw.Graph().variable(name, (), "int64").add(1))


def fill(address: str, credentials: Path, name: str) -> None:
    with sw.connect(address, "long", name, credentials=credentials) as session:
        step = counter(session, name)
        for first in range(0, STEPS_EACH, BURST):
            futures = [step.submit(key=f"batch-{index}{PADDING}") for index in range(first, first + BURST)]
            futures[-1].result()


def long_history(site: Stage) -> None:
    """Millions of steps under long keys, and then everything that makes a leader look at them all."""
    with site.training() as cluster:
        names = [f"filler-{index}" for index in range(FILLERS)]
        with site.phase("filling", errors=()), multiprocessing.get_context("spawn").Pool(FILLERS) as pool:
            pool.starmap(fill, [(cluster.address, cluster.credentials_of(USER), name) for name in names])
        session = cluster.session("long", names[0], USER)
        step, checkpoint = counter(session, names[0]), session.save(progress=False)

        def repeat_a_key() -> None:
            with contextlib.suppress(sw.ResultExpired):
                acknowledging(
                    session, lambda: step.run(key=f"batch-{site.rng.randrange(STEPS_EACH)}{PADDING}")
                )
            counts = [int(session.read(name)) for name in names]
            site.expect("once", counts == [STEPS_EACH] * FILLERS, f"the counts are {counts}")

        for _ in range(3):
            site.elect()
            repeat_a_key()
        with site.phase("a restore", errors=()):
            step.run(key="undone")
            session.restore(checkpoint, progress=False)
            repeat_a_key()
        site.start_from_store()
        repeat_a_key()


SCENARIOS = [repeated_faults, long_steps, calls_under_repeated_faults, many_variables, long_history]
