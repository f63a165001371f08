"""Drawn models with their users' own code in them train as a serial run does, while processes are struck."""

import contextlib
import os
import random
import signal
from pathlib import Path

import numpy as np
import pytest

import stepwise as sw

STEPS, WIDTH = 60, 4


def noisy_tanh(x, w):
    return np.tanh(x * w * (np.random.random(x.shape) < 0.8))


def noisy_tanh_gradient(dy, x, w):
    kept = np.random.random(x.shape) < 0.8
    slope = dy * kept * (1 - np.tanh(x * w * kept) ** 2)
    return slope * w, (slope * x).sum(0)


def model(seed):
    draw = random.Random(seed)
    g = sw.Graph(copies=2)
    table = g.variable("table", (30, WIDTH), init=sw.init.normal(seed=1), shards=draw.choice([1, 2]))
    weights = [g.variable(f"w{at}", WIDTH, init=sw.init.normal(seed=at)) for at in range(2)]

    def layers(x):
        for _ in range(draw.choice([1, 2])):
            x = x + sw.op(noisy_tanh, x, draw.choice(weights), like=x, gradient=noisy_tanh_gradient)
        return x

    x = sw.replicate(lambda ids: layers(table[ids]), draw.choice([1, 3, 8]))(g.input("ids", (None,), "int64"))
    loss = sw.square((layers(x) if draw.random() < 0.5 else x) - 1).mean()
    update = sw.optim.Adagrad(0.05).minimize(loss, delay=draw.choice([0, 0, 2]))
    return {"fetch": loss, "updates": update, "placer": draw.choice(["cost", "greedy", "round_robin"])}


def batch(index):
    return {"ids": np.random.default_rng(index).integers(30, size=5 + index % 9)}


def stage_processes(cluster):
    found = []
    for node in cluster.nodes("compute"):
        with contextlib.suppress(OSError):
            found += map(int, Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split())
    return found


def strike(cluster, draw, kind):
    """Says whether there was anything to strike."""
    pids = (
        [it.pid for it in cluster.nodes("compute") if it.pid] if kind == "task" else stage_processes(cluster)
    )
    with contextlib.suppress(IndexError, ProcessLookupError):
        os.kill(draw.choice(pids), signal.SIGSTOP if kind == "freeze" else signal.SIGKILL)
        return True
    return False


@pytest.mark.parametrize("seed", range(8))
def test_each_step_is_applied_once_or_not_at_all_and_gives_the_serial_bits(seed):
    draw, losses, failures = random.Random(seed), {}, 0
    faults = draw.sample(["kill", "kill", "freeze", "task"], 4)
    with sw.local(2, 3, machines=5) as cluster, cluster.session() as session:
        step = session.compile(**model(seed))
        while left := [at for at in range(STEPS) if at not in losses][:10]:
            futures = {at: step.submit(batch(at), key=str(at)) for at in left}
            if losses and faults and strike(cluster, draw, faults[-1]):
                faults.pop()
            for at, future in futures.items():
                try:
                    losses[at] = future.result().value
                except (sw.StepFailed, sw.Unavailable) as error:
                    assert "its Python process" in str(error)
                    failures += 1
            assert failures <= 40, "a fault can cost only the steps that were in flight"
        order = [int(key) for _, key in session.history() if key.isdecimal()]
        trained = {it.name: session.read(it.name) for it in session.variables()}
    assert not faults and sorted(order) == list(range(STEPS))
    with sw.serial() as session:
        step = session.compile(**model(seed))
        assert {at: step.run(batch(at)).value for at in order} == losses
        np.testing.assert_equal(trained, {it.name: session.read(it.name) for it in session.variables()})
