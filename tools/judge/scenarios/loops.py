"""Programs that pause, crash or end unsaved, and what their successors then train on."""

import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import stepwise as sw
from harness import inject
from judge.waiting import in_background
from judge.workloads.chains.meaning import FOR_A_FAULT
from judge.workloads.job import write_parquet

from .stage import BOTH, Stage, outcome

USER, ROWS, BATCH, PASSES = "grace", 240, 10, 3


class Crash(Exception):
    pass


def crash() -> None:
    raise Crash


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


def twins(site: Stage, name: str, files: Path) -> None:
    """The first pauses. Its successor goes some way, often just to a restart, and crashes. A third ends."""
    batches = ROWS // BATCH

    def run(tick: Callable[[], None]) -> None:
        with contextlib.suppress(Crash), site.cluster.session(name, "night", USER) as session:
            program(session, files, tick)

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


def unsaved_write(site: Stage, name: str, fault: Callable[[], object]) -> None:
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


def successor_of_a_variable(site: Stage) -> None:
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


def forgotten_loop(site: Stage) -> None:
    """Its twin ends it, another session writes, and the log is lost. It must have the write, or raise."""

    def count(steps: int, tick: Callable[[], None]) -> int:
        with site.cluster.session("forgotten", "night", USER) as session:
            step = session.compile(updates=sw.Graph().variable("total", (), "int64").add(1))
            sw.fit(step, steps, 1, None, on_result=lambda *_: tick(), progress=False)
            return int(session.read("total"))

    def meddle() -> None:
        count(6, lambda: None)
        with site.cluster.session("forgotten", user=USER) as other:
            other.compile(updates=sw.Graph().variable("total", (), "int64").add(1000)).run()

    def pause() -> None:
        in_background(meddle).result()
        site.start_from_store()

    try:
        found = count(30, at(5, pause))
    except sw.StepsLost:
        found = None
    site.expect("no_silent_loss", found in (1030, None), f"a forgotten loop ended with {found}")


def loops_that_raise(site: Stage) -> None:
    """A loop raises if a rollback undoes the batches of one that has raised, or if it can no longer save."""
    with site.cluster.session("raised", "night", USER) as session:
        step = session.compile(updates=sw.Graph().variable("total", (), "int64").add(1))

        def count(
            steps: int, tick: Callable[[], None], save_every: float | None = None, **more: float
        ) -> None:
            sw.fit(
                step,
                steps,
                1,
                save_every,
                on_result=lambda *_: tick(),
                progress=False,
                name=str(steps),
                **more,
            )

        with contextlib.suppress(Crash):
            count(10, at(5, crash))
        try:
            count(20, at(3, site.start_from_store))
            site.expect("no_silent_loss", False, "the second loop went on without the first one's batches")
        except sw.StepsLost as lost:
            session.acknowledge(lost)
        with (
            site.phase("the store is away", errors=(*FOR_A_FAULT, "CheckpointError")),
            contextlib.ExitStack() as heals,
        ):
            take_store = at(3, lambda: heals.callback(inject.unmount_store(site.cluster.store)))
            unsaved = site.ask(lambda: count(10**9, take_store, 1.0, patience=10.0), 100)
            site.expect("patience", isinstance(unsaved.exception(0), sw.Error), outcome(unsaved))


def loops(site: Stage) -> None:
    (files := site.data / "rows").mkdir()
    write_parquet(files / "0.parquet", {"id": np.arange(ROWS)})
    with site.training() as cluster:
        for turn in range(24):
            twins(site, f"twins-{turn}", files)
        unsaved_write(site, "empty-disks", lambda: inject.swap_disks(dict.fromkeys(cluster.masters))())
        unsaved_write(site, "lost-shards", lambda: inject.kill(cluster.machines)())
        unsaved_write(site, "full-stop", lambda: inject.kill(cluster.nodes)())
        successor_of_a_variable(site)
        forgotten_loop(site)
        loops_that_raise(site)


SCENARIOS = [loops]
