"""Sums of bags that travel in waves, which they do only between hosts."""

import json
import random
import threading
from collections import Counter
from functools import partial

import numpy as np

import stepwise as sw
from harness import inject
from harness.threads import at_work
from judge.waiting import PATIENCE, hold, wait_until

from .slow_stores import insisting, state
from .stage import Stage

USER, ROWS, WIDTH, BAGS, IN_FLIGHT = "grace", 24_000, 128, 256, 8
MACHINES = [(2, 0)] * 3 + [(0, 4), (0, 4), (0, 3)]
HOLDERS = [f"machine-{at}" for at in range(3)]
TABLES = [(ROWS, 1, 1, 12), (ROWS, 2, 1, 20), (ROWS, 4, 2, 24), (ROWS, 6, 1, 3), (50, 1, 1, 2)]
"""The rows, shards and parts of each, and the ids in a bag. The last two send rows, and not sums."""


class Ranker:
    def __init__(self, session: sw.Session, replicas: int, dtype: str) -> None:
        g, init, self.examples = sw.Graph(copies=2), sw.init.normal(std=0.05), replicas * BAGS
        tables = [
            g.variable(f"table-{at}", (it[0], WIDTH), init=init, shards=it[1]) for at, it in enumerate(TABLES)
        ]
        dense = g.variable("dense", (WIDTH, 8), init=init)

        def tower(*ids: sw.Tensor) -> sw.Tensor:
            each = zip(tables, ids, TABLES, strict=True)
            sums = [sw.nn.embedding_bag(table, own, mode="sum", parts=it[2]) for table, own, it in each]
            return sw.square(sum(sums[1:], sw.tanh(sums[0])) @ dense - 0.5).mean(1)

        ids = [g.input(f"ids-{at}", (self.examples, it[3]), "int64") for at, it in enumerate(TABLES)]
        loss = sw.replicate(tower, replicas, transfer_dtype=dtype)(*ids).mean()
        self.step = session.compile(loss, sw.optim.Adagrad(0.05).minimize(loss), placer="flat")

    def feeds(self, key: str) -> dict[str, np.ndarray]:
        rng = np.random.default_rng(int(key))
        return {f"ids-{at}": rng.integers(it[0], size=(self.examples, it[3])) for at, it in enumerate(TABLES)}


def equal_sends(trace: str) -> int:
    """The most messages of sums that a holder sent with one size. A link's first wave may have rows too."""
    sends = [it["args"] for it in json.loads(trace)["traceEvents"] if it["name"] == "send" and it["pid"]]
    sizes = Counter((it["on"], it["step"], it["bytes"]) for it in sends if it["on"] in HOLDERS)
    return max((n for (*_, size), n in sizes.items() if size and size % (2 * BAGS * WIDTH) == 0), default=0)


def train_under_faults(site: Stage, name: str, replicas: int, dtype: str) -> None:
    cluster, rng, losses = site.cluster, random.Random(f"{site.seed} {name}"), {}
    session = cluster.session(name, "night", USER)
    model = Ranker(session, replicas, dtype)

    def work(_: None, stop: threading.Event) -> None:
        with site.life(name):
            while not stop.is_set():
                keys = [str(len(losses) + at) for at in range(IN_FLIGHT)]
                for key, future in [(it, model.step.submit(model.feeds(it), it)) for it in keys]:
                    with site.record.call("large_step", workspace=name, key=key) as entry:
                        again = partial(insisting, session, partial(model.step.run, model.feeds(key), key))
                        result = again() if future.exception() else future.result()
                        losses[key] = entry["loss"] = float(result.value)

    faults = {
        "a task is killed": lambda it: inject.kill_task(it, rng.choice(it.tasks()))(),
        "a machine is frozen": lambda it: hold(inject.freeze([it]), rng.uniform(0, 3)),
        "a holder is killed": lambda _: hold(inject.kill([rng.choice(cluster.machines[:3])]), 3),
        "a compute machine is killed": lambda _: hold(inject.kill([rng.choice(cluster.machines[3:])]), 3),
    }
    with at_work([None], work, PATIENCE):
        sends = equal_sends(session.trace(1).result().perfetto)
        site.expect("case_was_met", sends >= replicas - 3, f"{sends} waves for {replicas} replicas")
        for kind in rng.sample(list(faults), len(faults)):
            with site.phase(kind):
                least = len(losses) + IN_FLIGHT + 2
                site.expect("work_resumes", wait_until(lambda n=least: len(losses) >= n, 60, 0.03), kind)
                faults[kind](rng.choice(cluster.machines))
    with session, sw.serial() as twin:
        keys, replay = [key for _, key in session.history()], Ranker(twin, replicas, dtype)
        site.expect("once", keys == list(losses), f"{name} has {len(keys)} steps")
        for key in keys:
            loss = float(replay.step.run(replay.feeds(key)).value)
            site.expect("serial", loss == losses.get(key), f"{name} {key}")
        site.expect("serial", state(session) == state(twin), f"the variables of {name}")


def waves(site: Stage) -> None:
    """Each node has a host name of its own, so the planner takes the links for real ones."""
    wrap, named = site.network.wrap, ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"']
    site.network.wrap = lambda host, command: wrap(host, [*named, f"host-{host}", *command])
    site.cluster = site.launch("cluster", MACHINES)
    for replicas, dtype in ((11, "float32"), (site.rng.randint(11, 17), "bfloat16")):
        train_under_faults(site, f"model-{dtype}", replicas, dtype)


SCENARIOS = [waves]
