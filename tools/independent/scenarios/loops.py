"""Programs that pause, crash or end unsaved, and what their successors then train on."""

import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import stepwise as sw
from harness import inject

from .site import BOTH, Site

USER, ROWS, BATCH, PASSES = "grace", 240, 10, 3


class Crash(Exception):
    pass


def program(session: sw.Session, files: Path, tick: Callable[[], None]) -> None:
    """Counts each row in each pass. It calls `tick` after every batch and every restart."""
    g = sw.Graph()
    data = sw.data.parquet(g, "data", files, {"id": "int64"}, BATCH)
    step = session.compile(
        updates=g.variable("seen", (ROWS,), "int64", shards=2).scatter_add(data.batch()["id"], 1)
    )
    for turn in range(PASSES):
        if turn:
            data.restart(session)
            tick()
        sw.fit(step, data, 1, 5, on_result=lambda *_: tick(), progress=False)


def at(count: int, act: Callable[[], object]) -> Callable[[], None]:
    ticks = iter(range(1, 10**9))
    return lambda: (next(ticks) == count and act()) and None


def twins(site: Site, name: str, files: Path) -> None:
    """The first pauses. Its successor goes some way, often just to a restart, and crashes. A third ends."""
    batches = ROWS // BATCH

    def run(tick: Callable[[], None]) -> None:
        with contextlib.suppress(Crash), site.cluster.session(name, "night", USER) as session:
            program(session, files, tick)

    def crash() -> None:
        raise Crash

    def pause() -> None:
        # In the paused loop's own thread it would be refused, as a callback's change.
        with ThreadPoolExecutor(1) as pool:
            pool.submit(run, at(site.rng.choice([1, 1, 2, site.rng.randint(1, batches)]), crash)).result()
        if site.rng.random() < 0.3:
            site.elect()

    # The one that wakes may be refused.
    with contextlib.suppress(sw.InvalidRequest, sw.KeyConflict):
        run(at(site.rng.randint(1, PASSES * batches), pause))
    run(lambda: None)
    with site.cluster.session(name, user=USER) as session:
        counts = np.unique(session.read("seen"))
    site.expect("each_row_once", counts.tolist() == [PASSES], f"{name} saw rows {counts} times")


def unsaved_write(site: Site, name: str, fault: Callable[[], object]) -> None:
    """A later program must find an earlier one's write, or be told that it is lost."""

    def adding(session: sw.Session) -> sw.CompiledStep:
        return session.compile(updates=sw.Graph().variable("total", (), "int64").add(1))

    with site.cluster.session(name, "night", USER) as session:
        adding(session)
        session.write("total", 1000)
    with site.phase(name, may_lose=BOTH):
        fault()
    try:
        with site.cluster.session(name, "night", USER) as session:
            sw.fit(adding(session), 30, progress=False)
            found = int(session.read("total"))
    except sw.StepsLost:
        found = None
    site.expect("no_silent_loss", found in (1030, None), f"{name} ended with {found}")


def successor_of_a_variable(site: Site) -> None:
    """A step that is run again after a rollback gives what it first gave, or is refused."""
    with site.cluster.session("successor", "night", USER) as session:
        g = sw.Graph()
        session.read(total := g.variable("total", (), "int64"))
        session.save(progress=False)
        step = session.compile(updates=total.add(g.variable("amount", (), "int64", init=1)))
        step.run(key="first")
        session.drop("amount")
        session.read(sw.Graph().variable("amount", (), "int64", init=100))
        with site.phase("its shards are lost", may_lose=BOTH):
            inject.kill(site.cluster.machines)()
        try:
            session.read(total)
        except sw.StepsLost as lost:
            session.acknowledge(lost)
        with contextlib.suppress(sw.GraphError, sw.InvalidRequest):
            step.run(key="first")
        site.expect("replay", session.read(total) in (0, 1), f"the step added {session.read(total)}")


def loops(site: Site) -> None:
    (files := site.data / "rows").mkdir()
    pq.write_table(pa.table({"id": np.arange(ROWS)}), files / "0.parquet")
    with site.training() as cluster:
        for turn in range(24):
            twins(site, f"twins-{turn}", files)
        unsaved_write(site, "empty-disks", lambda: inject.swap_disks(dict.fromkeys(cluster.masters))())
        unsaved_write(site, "lost-shards", lambda: inject.kill(cluster.machines)())
        unsaved_write(site, "full-stop", lambda: inject.kill(cluster.nodes)())
        successor_of_a_variable(site)


SCENARIOS = [loops]
