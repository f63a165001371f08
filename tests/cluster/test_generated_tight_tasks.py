"""On nearly full tasks, a step that has run goes on running through saves, reads, drains and repairs.

Each seed draws a model, makes its table as large as will run, and then trains while those go on.
With a disk, the table takes three times the tasks' memory, and one task's disk fills, stalls or fails.
The result is held to a serial run. `STEPWISE_TIGHT_SEEDS` runs more seeds.
"""

import contextlib
import math
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import signals
from faulty_disks import faulty_disks
from waiting import eventually

import stepwise as sw

TASK_MIB, MACHINES, WIDTH = 48, 3, 64
SEEDS = range(int(os.environ.get("STEPWISE_TIGHT_SEEDS", "3")))
ONCE_FAILED = [33, 92, 126]


class Model:
    def __init__(self, seed):
        draw = random.Random(seed)
        self.layers, self.shards = draw.choice([0, 1, 2, 4]), draw.choice([3, 6, 60])
        self.batch, self.delay = draw.choice([256, 4096]), draw.choice([0, 0, 2])
        self.optimizer, self.state = draw.choice([(sw.optim.SGD, 1), (sw.optim.Adagrad, 2)])

    def compile(self, session, share):
        """Its table and that table's state take a `share` of the parameter tasks, with their two copies."""
        self.rows = int(share * MACHINES * (TASK_MIB << 20) / (2 * self.state * 4 * WIDTH))
        g = sw.Graph(copies=2)
        table = g.variable("table", (self.rows, WIDTH), init=0.5, shards=self.shards)
        loss, x = (
            sw.square(table[g.input("ids", (self.batch,), "int64")] - 1).mean(),
            np.ones((4, 768), "float32"),
        )
        for layer in range(self.layers):
            x = sw.tanh(
                x @ g.variable(f"layer-{layer}", (768, 768), init=sw.init.normal(std=0.03, seed=layer))
            )
        loss = loss + sw.square(x - 1).mean() if self.layers else loss
        return session.compile(loss, self.optimizer(0.01).minimize(loss, delay=self.delay))

    def feeds(self, index):
        return {"ids": np.random.default_rng(index).integers(0, self.rows, self.batch)}


def largest_that_runs(cluster, model, has_disk):
    for share in [3] if has_disk else np.arange(0.9, 0.05, -0.1):
        session = cluster.session(f"model-{share:.1f}")
        with contextlib.suppress(sw.PlacementError, sw.StepFailed):
            step = model.compile(session, share)
            return step, share, [step.run(model.feeds(index)).value for index in range(6)]
        session.drop_workspace()
    assert (model.layers, model.delay, model.state) == (4, 2, 2), "it runs at no size"
    pytest.skip("its layers alone are too large, with their state and pending gradients")


def disturb(cluster, workspace, draw, spoil, full):
    first, *others = draw.sample([node.machine for node in cluster.nodes("parameter")], MACHINES)

    def drain():
        cluster.drain(machine := draw.choice(others), wait=2)
        cluster.drain(machine, undo=True)

    def is_whole():
        return all(it for variable in session.variables() for it in variable.standbys)

    def repair():
        pid = next(it.pid for it in cluster.nodes("agent") if it.name == first)
        # Had it the only copy of a shard, the workspace would go back to a checkpoint.
        # A machine that stalls for half a second is no standby until it has caught up.
        eventually(is_whole)
        signals.send(pid, signal.SIGKILL)
        time.sleep(4)

    def fail_a_disk():
        eventually(is_whole)
        pid = next(it.pid for it in cluster.nodes("parameter") if it.machine == first)
        full["from"] = time.monotonic()
        with spoil(pid, "full"):
            time.sleep(2)
        full["until"] = time.monotonic()
        with spoil(pid, draw.choice(["broken", "stalled", "corrupt"])):
            time.sleep(5)
        # It may have misplaced a write, and not have found that out yet.
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
        eventually(lambda: pid not in [it.pid for it in cluster.nodes("parameter")])

    with cluster.session(workspace) as session:
        calm = [lambda: session.save(progress=False), lambda: session.read("table")] * 2
        failures = [fail_a_disk, repair] if spoil else [repair]
        for action in [*draw.sample([*calm, drain], 5), *failures, *draw.sample(calm, 3)]:
            action()


def loss_of(future, submitted, full):
    """None if a full disk has refused the step, which must then have changed nothing."""
    try:
        return future.result().value
    except sw.StepFailed as error:
        assert "No space left" in str(error)
        assert full["from"] <= time.monotonic() and submitted <= full["until"], "the disk had room"
        return None


@pytest.mark.parametrize(
    ("seed", "has_disk"),
    [*((it, False) for it in sorted({*SEEDS, *ONCE_FAILED})), *((it, True) for it in sorted({*SEEDS, 4}))],
)
def test_a_step_that_has_run_goes_on_running(seed, has_disk, tmp_path):
    model, memory = Model(seed), {"parameter_memory": f"{TASK_MIB}MiB", "compute_memory": "128MiB"}
    memory |= {"disk": tmp_path} if has_disk else {}
    with (
        faulty_disks(tmp_path) if has_disk else contextlib.nullcontext() as spoil,
        sw.local(MACHINES, 1, machines=MACHINES + 1, **memory) as cluster,
        ThreadPoolExecutor(1) as pool,
    ):
        step, share, losses = largest_that_runs(cluster, model, has_disk)
        print(vars(model), share)
        full = {"from": math.inf, "until": math.inf}
        disturbing = pool.submit(disturb, cluster, step.session.workspace, random.Random(seed), spoil, full)
        while not disturbing.done():
            submitted = time.monotonic()
            futures = [step.submit(model.feeds(len(losses) + index)) for index in range(4)]
            losses += [loss_of(future, submitted, full) for future in futures]
            time.sleep(0.05)
        disturbing.result()
    with sw.serial() as serial:
        oracle = model.compile(serial, share)
        ran = {index: loss for index, loss in enumerate(losses) if loss is not None}
        assert ran == {index: oracle.run(model.feeds(index)).value for index in ran}
        assert losses[-1] is not None
