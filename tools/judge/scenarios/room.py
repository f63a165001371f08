"""What takes a task's memory without being a step's tensor, and recoveries on tasks that are nearly full."""

import time
from concurrent.futures import wait

import numpy as np

import stepwise as sw
from harness import inject
from harness.memory import LOADS_AND_SAVES_MIB, TASK_MIB, peaks
from judge.waiting import in_background
from judge.workloads.chains.clients import USER
from judge.workloads.job import write_parquet

from .stage import MIB, Stage, acknowledging, outcome, succeeded

ROOM_MIB = TASK_MIB + LOADS_AND_SAVES_MIB + TASK_MIB // 8
"""A task's limit, and what SECURITY.md asks to be left beside it for parts and first values in transit."""


def many_reads(site: Stage, session: sw.Session) -> None:
    table = sw.Graph().variable("table", (400, MIB // 4), init=1.0)
    for row in range(400):  # A row takes no memory until it is written.
        session.write(table, 2.0, rows=[row])
    wait([in_background(lambda: len(session.read(table, [0] * 30))) for _ in range(120)])


def narrow_rows(site: Stage, session: sw.Session) -> None:
    g, rows = sw.Graph(), 455_000_000
    flags, ids = g.variable("flags", (rows,), "bool", init=True), g.input("ids", (20_000,), "int64")
    step = session.compile(updates=flags.scatter_assign(ids, ids < 0))
    for turn in range(7):
        step.run({"ids": np.arange(turn, rows, rows // 20_000)})
        session.save(progress=False)


def reads_ahead_of_a_write(site: Stage, session: sw.Session) -> None:
    g = sw.Graph()
    table, count = g.variable("table", (120, MIB // 4), init=1.0), g.variable("count", (), "int64")
    spun = sw.while_loop(lambda it: it < 300_000, lambda it: it + 1, count * 0)
    slow, large = session.compile(updates=count.add(spun)), session.compile(updates=table.add(1))
    futures = [slow.submit() for _ in range(12)] + [large.submit()]
    readers, reads = [site.cluster.session(session.workspace, user=USER) for _ in futures], []
    for reader, future in zip(readers, futures, strict=True):
        wait([future])
        reads.append(
            in_background(lambda it=reader: it.export(site.folder / f"{id(it)}.safetensors", progress=False))
        )
    wait(reads)


def one_long_row(site: Stage, session: sw.Session) -> None:
    (folder := site.data / "long").mkdir()
    count = 120_000_000
    write_parquet(folder / "0.parquet", {"x": [np.zeros(count, "int64")]})
    data = sw.data.parquet(sw.Graph(), "data", folder, {"x": sw.data.padded(1, "int64")}, 1)
    session.compile(data.batch()["x"]).run()


def task_memory(site: Stage) -> None:
    """Each use may be refused. Each has new tasks, so that their peaks are its own."""
    site.cluster = cluster = site.launch("cluster", [(1, 0), (0, 1)])
    for use in (many_reads, narrow_rows, reads_ahead_of_a_write, one_long_row):
        session = cluster.session(use.__name__, user=USER)
        future = site.ask(lambda use=use, it=session: use(site, it), 150)
        if future.done() and not isinstance(future.exception(), sw.Error | None):
            raise future.exception()
        most = max((mib for _, role, mib in peaks(cluster.machines) if role == "task"), default=0)
        print(f"{use.__name__}: {most} MiB, {outcome(future)}", flush=True)
        site.expect("memory", most <= ROOM_MIB, f"{use.__name__} took a task to {most} MiB")
        inject.kill(cluster.machines)()
        cluster.wait_until_up()
        site.ask(cluster.session(use.__name__, user=USER).drop_workspace)


def fill(session: sw.Session, name: str, mib: int) -> None:
    """A row takes no memory until it is written."""
    g = sw.Graph()
    rows = g.input("rows", (None,), "int64")
    step = session.compile(updates=g.variable(name, (mib, MIB // 4)).scatter_add(rows, 1))
    for first in range(0, mib, 10):
        step.run({"rows": np.arange(first, min(first + 10, mib))})


def expect_saved(site: Stage, workspace: str, name: str) -> None:
    with site.cluster.session(workspace, user=USER) as session:
        future = site.ask(lambda: acknowledging(session, lambda: (session.read(name, [0, 139]) == 1).all()))
        site.expect(
            "saved", succeeded(future) and future.result(), f"{name} of {workspace}: {outcome(future)}"
        )


def tight_recoveries(site: Stage) -> None:
    """What was saved from some tasks can be read on them again."""
    site.cluster = cluster = site.launch("cluster", [(1, 0)])
    with cluster.session("dropped", user=USER) as session:
        fill(session, "saved", 300)
        session.save(progress=False)
        fill(session, "small", 1)
        session.drop("saved")
        fill(session, "later", 300)
    most = max(mib for _, role, mib in peaks(cluster.machines) if role == "task")
    site.expect("case_was_met", most >= 300, f"its task took only {most} MiB")
    inject.kill(cluster.machines)()
    cluster.wait_until_up()
    expect_saved(site, "dropped", "saved")
    cluster.session("dropped", user=USER).drop_workspace()

    sizes = [140, 280, 210, 210]
    cluster.add_machine(1, 0)
    cluster.wait_until_up()
    sessions = [cluster.session(f"model-{index}", user=USER) for index in range(len(sizes))]
    # Each goes to the emptier task, so they fit only if the largest comes first.
    for mib, session in sorted(zip(sizes, sessions, strict=True), key=lambda it: -it[0]):
        with session:
            fill(session, "table", mib)
            session.save(progress=False)
    inject.kill(cluster.machines)
    inject.swap_disks(dict.fromkeys(cluster.masters))()
    cluster.machines[0].start()
    time.sleep(15)
    cluster.machines[1].start()
    cluster.wait_until_up()
    for index in range(len(sizes)):
        expect_saved(site, f"model-{index}", "table")


def uneven_tasks(site: Stage) -> None:
    """A step whose size is fed runs if any task that it may use has room."""
    site.cluster = cluster = site.launch("cluster", [(1, 0)])
    for limit in ("32MiB", f"{TASK_MIB}MiB"):
        cluster.agent_flags = [f"--compute-memory={limit}"]
        cluster.add_machine(0, 1)
    cluster.wait_until_up()
    g = sw.Graph()
    with g.place(task=["machine-1-compute-0", "machine-2-compute-0"]):
        last = sw.cumsum(sw.arange(g.input("n", (), "int64")))[-1]
    step = cluster.session("uneven", user=USER).compile(last)
    for count in (1000, 8_000_000, 1000, 12_000_000):
        future = site.ask(lambda count=count: step.run({"n": count}).value)
        site.expect(
            "room", succeeded(future) and future.result() == count * (count - 1) // 2, outcome(future)
        )


SCENARIOS = [task_memory, uneven_tasks, tight_recoveries]
