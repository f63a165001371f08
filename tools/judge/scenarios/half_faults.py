"""Faults that never quite make a machine unreachable, and faults of what a step does not use."""

import contextlib
import fcntl
import signal
import time
from collections.abc import Callable
from concurrent.futures import wait

import numpy as np

import stepwise as sw
from harness import inject
from harness.cluster import Node
from harness.network import Impairment
from judge.checks.rules import BOUND_SECONDS
from judge.waiting import hold, in_background
from judge.workloads.job import write_parquet

from .long_work import USER, LongStep, counter, long_step, repeat
from .stage import BOTH, Stage, outcome, succeeded

SESSIONS = 100


def stutter(node: Node, seconds: float) -> Callable[[], object]:
    return lambda: (hold(inject.freeze([node]), seconds), time.sleep(0.002))


def stutters(site: Stage) -> None:
    """A step that would take 4 s ends within the bound, and so does a large write."""
    with site.training() as cluster:
        for length in (0.3, 0.1):
            with long_step(site, f"freezes-of-{length}", 4, may_lose=BOTH) as (step, future):
                repeat(site, "bounded", future, stutter(step.holder, length), BOUND_SECONDS)
        for length in (0.9, 4):
            with site.phase(f"a large write, and freezes of {length} s", may_lose=BOTH):
                session = cluster.session(f"write-{length}", user=USER)
                session.read(sw.Graph().variable("v", (24 * 1024, 256)), [0])
                holder, rows = site.holder_of(session, "v"), np.ones((24 * 1024, 256), "float32")
                write = in_background(lambda it=session, rows=rows: it.write("v", rows, progress=False))
                repeat(site, "bounded", write, stutter(holder, length), BOUND_SECONDS)


def lossy_links(site: Stage) -> None:
    """The honest user's calls are held to the bound, as always."""
    with site.training():
        for rate_kbit, loss in [(200, 0.05), (1000, 0.15), (200, 0.3)] * site.network.can_impair:
            with site.phase(f"{loss:.0%} lost at {rate_kbit} kbit/s", may_lose=BOTH):
                holder = site.holder_of(site.trainers[0].session, "chain")
                hold(inject.impair(site.network, [holder.host], Impairment(rate_kbit, loss)), 45)


def bystanders(site: Stage) -> None:
    """A long step succeeds while a machine that it does not use keeps losing its connection."""
    with site.training() as cluster, long_step(site, "flapping", 25, may_lose=BOTH) as (step, future):
        victim = next(it for it in cluster.machines if it.parameter_tasks and it is not step.holder)
        with cluster.session("flapping", user=USER) as other:
            g = sw.Graph()
            with g.place(task=f"{victim.name}-parameter-0"):
                other.read(g.variable("far", (), "int64"))
        repeat(
            site, "long_step_ends", future, lambda: (wait([future], 8), hold(inject.freeze([victim]), 5)), 200
        )
        site.expect("long_step_succeeds", succeeded(future), outcome(future))


def own_variable_is_dropped(site: Stage) -> None:
    """Another session keeps dropping the variable that a long step updates."""
    with site.training() as cluster, site.phase("drops", errors=()):
        future, other = LongStep(site, "dropped").submit(25), cluster.session("dropped", user=USER)

        def drop() -> None:
            wait([future], 4)
            with contextlib.suppress(sw.Error):
                other.drop("count")

        repeat(site, "long_step_ends", future, drop, 200)
        site.expect("long_step_succeeds", succeeded(future), outcome(future))


def slow_standby(site: Stage) -> None:
    """With two parameter machines, nothing can replace the one that runs for a fortieth of the time."""
    with site.training(machines=[(1, 0), (1, 0)]) as cluster, site.phase("a slow machine"):
        session, start = cluster.session("copied", user=USER), time.monotonic()
        step = session.compile(updates=sw.Graph(copies=2).variable("count", (), "int64").add(1))

        def last_steps() -> float:
            while time.monotonic() < start + 40:
                step.run()
            return float(np.median([step.run().seconds for _ in range(21)]))

        future = in_background(last_steps)
        repeat(
            site,
            "calls_end",
            future,
            lambda: (hold(inject.freeze(cluster.machines[1:]), 0.4), time.sleep(0.01)),
            120,
        )
        site.expect(
            "goes_on", succeeded(future) and future.result() < 0.2, f"a step takes {outcome(future)} s"
        )


def silent_files(site: Stage) -> None:
    """Opening a file blocks while another process has a lease on it, for 45 s at most."""
    with site.training(machines=[(1, 0), (1, 0), (0, 1)]) as cluster, site.phase("silent files", errors=()):
        steps = []
        for index in range(SESSIONS):
            (folder := site.data / str(index)).mkdir()
            write_parquet(folder / "0.parquet", {"id": np.arange(8)})
            data = sw.data.parquet(sw.Graph(), f"data-{index}", folder, {"id": "int64"}, 4)
            steps.append(cluster.session("files", user=USER).compile(data.batch()["id"]))
        for path in site.data.glob("*/0.parquet"):
            leased = site.stack.enter_context(path.open("rb"))
            fcntl.fcntl(leased, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        start, futures = time.monotonic(), [step.submit() for step in steps]
        wait(futures, BOUND_SECONDS)
        for future in futures:
            site.expect("bounded", future.done(), outcome(future), start=start)
        other = in_background(counter(cluster.session("other", user=USER), "count").run)
        wait([other], BOUND_SECONDS)
        site.expect("goes_on", succeeded(other), outcome(other))


SCENARIOS = [stutters, lossy_links, bystanders, own_variable_is_dropped, slow_standby, silent_files]
