"""Kernels that borrow idle cores, and delayed steps beside a slow machine."""

import contextlib
import os
import random
import threading
import time
from functools import partial
from pathlib import Path

import numpy as np

import stepwise as sw
from harness import folders, inject
from harness.cluster import Node
from harness.threads import at_work
from judge.waiting import PATIENCE, hold, in_background, wait_until

from .slow_stores import insisting, state
from .stage import BOTH, Stage

USER, CORES, ROWS = "grace", 6, 20_000


def large_kernels(session: sw.Session, seed: str) -> sw.CompiledStep:
    """Bags, products and attention of drawn and mostly awkward sizes, each large enough to borrow."""
    rng, g, init = random.Random(seed), sw.Graph(copies=2), sw.init.normal(std=0.05)
    batch, length, width = rng.randint(9, 14), rng.randint(110, 150), rng.choice([64, 96, 101])
    heads, features, dtype = rng.randint(7, 9), rng.randint(50, 70), rng.choice(["float32"] * 2 + ["float64"])
    hidden, table = heads * features, g.variable("table", (ROWS, width), init=init)
    sizes = [(width, hidden), (hidden, hidden), (hidden, rng.randint(200, 1100))]
    first, second, third = (g.variable(f"dense-{at}", it, dtype, init) for at, it in enumerate(sizes))
    ids = g.input("ids", (None,), "int64")[: batch * length * 150].reshape(batch * length, 150)
    bags = sw.nn.embedding_bag(table, ids, mode=rng.choice(["sum", "mean"]))
    x = sw.nn.gelu(bags.astype(dtype) @ first) @ second
    x = sw.transpose(x.reshape(batch, length, heads, features), (0, 2, 1, 3))
    x = sw.transpose(sw.nn.attention(x, x * 0.5, x + 1, causal=rng.random() < 0.5), (0, 2, 1, 3))
    loss = sw.square(x.reshape(batch * length, hidden) @ third - 1).mean()
    return session.compile(loss, sw.optim.Adagrad(0.01).minimize(loss))


def feeds(key: str) -> dict[str, np.ndarray]:
    return {"ids": np.random.default_rng(int(key)).zipf(1.2, 14 * 150 * 150) % ROWS}


def helpers_ticks(machines: list[Node]) -> dict[Path, int]:
    """The processor time of each thread that works on borrowed cores."""
    ticks = {}
    for pid in (pid for machine in machines for pid in machine.tasks()):
        for stat in folders.entries(f"/proc/{pid}/task", "*/stat"):
            with contextlib.suppress(OSError):
                if (fields := stat.read_text().split())[1:2] == ["(helper)"]:
                    ticks[stat] = int(fields[13])
    return ticks


def borrow_under_faults(site: Stage, name: str) -> None:
    cluster, seed, losses, cancelled = site.cluster, f"{site.seed} {name}", {}, set()
    session, rng, ticks = cluster.session(name, "night", USER), random.Random(seed), {}
    step = large_kernels(session, seed)

    def work(_: None, stop: threading.Event) -> None:
        with site.life(name):
            while not stop.is_set():
                key = str(len(losses) + len(cancelled))
                with site.record.call("large_step", workspace=name, key=key) as entry:
                    future = step.submit(fed := feeds(key), key)
                    if rng.random() < 0.3 and not stop.wait(rng.uniform(0, 0.12)) and future.cancel():
                        entry["cancelled"] = True
                        cancelled.add(key)
                        continue
                    again = partial(insisting, session, partial(step.run, fed, key))
                    result = again() if future.exception() else future.result()
                    losses[key] = entry["loss"] = float(result.value)

    faults = {
        "a task is killed": lambda it: inject.kill_task(it, rng.choice(it.tasks()))(),
        "a task is frozen": lambda it: hold(
            inject.freeze_task(it, rng.choice(it.tasks())), rng.uniform(0, 3)
        ),
        "a machine is killed": lambda it: inject.kill([it])(),
        "a machine stutters": lambda it: [
            (hold(inject.freeze([it]), 0.01), time.sleep(0.02)) for _ in range(80)
        ],
    }
    with at_work([None], work, PATIENCE):
        for kind in rng.sample(list(faults), len(faults)):
            with site.phase(kind):
                wait_until(lambda least=len(losses) + 6: len(losses) >= least, 60, 0.03)  # noqa: B008
                ticks |= helpers_ticks(cluster.machines)
                faults[kind](rng.choice(cluster.machines))
    with session, sw.serial() as twin:
        keys, replay = [key for _, key in session.history()], large_kernels(twin, seed)
        site.expect("once", keys == list(losses), f"{name} has {keys}, and cancelled {cancelled}")
        for key in keys:
            site.expect("serial", float(replay.run(feeds(key)).value) == losses.get(key), f"{name} {key}")
        site.expect("serial", state(session) == state(twin), f"the variables of {name}")
    site.expect("case_was_met", sum(ticks.values()), f"helpers worked for {sum(ticks.values())} ticks")


def borrowed_cores(site: Stage) -> None:
    """Steps that borrow cores are cancelled, frozen and killed. A serial run, which borrows none, agrees."""
    cores = os.sched_getaffinity(0)
    # A machine lends cores only if it has half as many tasks. Nodes inherit this thread's.
    os.sched_setaffinity(0, sorted(cores)[-CORES:])
    site.stack.callback(os.sched_setaffinity, 0, cores)
    site.cluster = site.launch("cluster", [(1, 2), (1, 2)])
    for number in range(5):
        borrow_under_faults(site, f"model-{number}")


def train_in_parts(session: sw.Session, replicas: int, delay: int) -> None:
    """A table in parts and a chain of small layers, whose weights and state the planner places."""
    g, init = sw.Graph(), sw.init.normal(std=0.2)
    table, ids = g.variable("table", (ROWS, 32), init=init, shards=4), g.input("ids", (96, 40), "int64")
    layers = [g.variable(f"dense-{at}", (32, 32), init=init) for at in range(1 if replicas > 1 else 12)]

    def tower(ids: sw.Tensor) -> sw.Tensor:
        x = sw.nn.embedding_bag(table, ids, mode="mean", parts=4)
        for layer in layers:
            x = sw.tanh(x @ layer)
        return sw.square(x - 0.5).mean(1)

    loss = (sw.replicate(tower, replicas) if replicas > 1 else tower)(ids).mean()
    step = session.compile(loss, sw.optim.Adagrad(0.05).minimize(loss, delay=delay))
    batches = ({ids: np.random.default_rng(it).zipf(1.1, ids.shape) % ROWS} for it in range(120))
    pause = 0.04 * isinstance(session, sw.RemoteSession)
    sw.fit(step, batches, save_every=25, on_result=lambda *_: time.sleep(pause), progress=False)


def slow_holder(site: Stage) -> None:
    """New models are placed while a parameter machine is marked as slow, and then lose a machine."""

    def stutter(machine: Node, stop: threading.Event) -> None:
        while not stop.wait(0.05):
            hold(inject.freeze([machine]), 0.35)

    def is_marked(machine: Node) -> bool:
        return any(machine.name in it and "SLOW" in it for it in site.command("status").stdout.splitlines())

    with site.training(machines=[(1, 0)] * 4 + [(0, 2)] * 2) as cluster:
        for replicas, delay in ((1, 0), (1, 2), (4, 0), (4, 3)):
            name, slow = f"model-{replicas}-{delay}", site.rng.choice(cluster.machines[:4])
            with cluster.session(name, "night", USER) as session, sw.serial() as twin:
                with site.phase("a holder is slow, and then a machine is lost", may_lose=BOTH):
                    with at_work([slow], stutter):
                        site.expect("case_was_met", wait_until(partial(is_marked, slow), 30), "it is marked")
                        loop = in_background(partial(train_in_parts, session, replicas, delay))
                        time.sleep(site.rng.uniform(3, 5))
                    inject.kill([site.rng.choice(cluster.machines), site.leader()])()
                    loop.result(PATIENCE)
                train_in_parts(twin, replicas, delay)
                site.expect("serial", state(session) == state(twin), name)


SCENARIOS = [borrowed_cores, slow_holder]
