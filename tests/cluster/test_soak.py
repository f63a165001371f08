"""Many users' evaluations, names and forks leave every master small, and never fail a nightly job.

`STEPWISE_SOAK_WORKSPACES=1000` runs it in full, which takes some minutes.
"""

import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import signals
from waiting import eventually

import stepwise as sw

USERS, WORKSPACES = 60, int(os.environ.get("STEPWISE_SOAK_WORKSPACES", "120"))
BATCHES, EXAMPLES = 32, 8000
MASTER_MIB = 1024


def peak_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1]) >> 10


def try_a_model(cluster, number):
    """Trains, names and evaluates a model. Every other one of a user's is a fork of the one before."""
    g, is_fork = sw.Graph(), number // USERS % 2
    table = g.variable("table", (EXAMPLES,), shards=4)
    fork = (f"trial-{number - USERS}", "best") if is_fork else None
    with cluster.session(f"trial-{number}", user=f"user-{number % USERS}", fork=fork) as session:
        train = session.compile(updates=table.add(1))
        for name in ["first", "second", "best"]:
            train.run()
            session.save(keep=name, progress=False)
        step = session.compile({"logits": table * g.input("scale", ()), "labels": sw.sigmoid(table)})
        batches = [{"scale": index / BATCHES} for index in range(BATCHES)]
        sw.evaluate(step, batches, [sw.metrics.LogLoss()], progress=False)
        assert session.read(table, [0]).tolist() == [6 if is_fork else 3]


def test_sixty_users_exhaust_no_master_and_fail_no_nightly_job():
    is_over, steps, peaks = threading.Event(), [], []

    def train_nightly(session):
        count = sw.Graph(copies=2).variable("count", (8,), "int64", shards=2)
        step = session.compile(updates=count.add(1))
        while not is_over.wait(0.02):
            steps.append(step.run().step)
            if len(steps) % 200 == 0:
                session.save(progress=False)
        assert np.array_equal(session.read(count), [len(steps)] * 8) and not session.losses()

    def try_models(user, numbers):
        for number in numbers[user::USERS]:
            try_a_model(cluster, number)

    with sw.local(2, 1, machines=3, masters=3, tls=True) as cluster, ThreadPoolExecutor(5) as pool:
        nightly = pool.submit(train_nightly, cluster.session("ranker", user="nightly"))
        try:
            half = WORKSPACES // 2 // USERS * USERS
            for numbers in [range(half), range(half, WORKSPACES)]:
                list(pool.map(try_models, range(USERS), [numbers] * USERS))
                peaks += map(peak_mib, cluster.nodes("master"))
                signals.send((leader := cluster.leader()).pid, signal.SIGKILL)
                before = len(steps)
                eventually(lambda before=before: nightly.done() or len(steps) > before + 10)
                cluster.restart(leader)
            with cluster.session("trial-0", user="user-0") as session:
                assert session.read("table", [0]).tolist() == [3]
            peaks += map(peak_mib, cluster.nodes("master"))
        finally:
            is_over.set()
        nightly.result()
    print(f"the masters' peaks were {peaks} MiB, and the nightly job ran {len(steps)} steps")
    assert max(peaks) < MASTER_MIB
