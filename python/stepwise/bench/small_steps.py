"""`stepwise bench jobs`, `sparse` and `subsets`: steps whose cost is mostly the engine's own."""

from __future__ import annotations

import contextlib
import itertools
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench.options import Options
from stepwise.bench.site import open_site

ROUNDS = 3
"""How often a step and its rival take turns."""


def _recurrent_step(session: sw.Session, task: str | None, seed: int) -> sw.CompiledStep:
    """A small recurrent model in training, with its operations on `task` or wherever the placer likes."""
    graph, rng = sw.Graph(), np.random.default_rng(seed)
    width, length = int(rng.choice([64, 96, 128])), int(rng.integers(16, 48))
    counter = graph.variable("batches", (), "int64")
    weights = graph.variable("weights", (width, width), init=sw.init.glorot_uniform(seed))
    with graph.place(task=task):
        inputs = sw.random.uniform((length, 32, width), seed=seed, counter=counter)
        state: sw.Tensor | int = 0
        for position in range(length):
            state = sw.tanh((inputs[position] + state) @ weights)
        loss = sw.square(state).mean()
        (gradient,) = sw.grad(loss, [weights])
    return session.compile(loss, [weights.add(-0.01 * gradient), counter.add(1)])


def _steps_per_second(steps: list[sw.CompiledStep], seconds: float) -> float:
    def drive(step: sw.CompiledStep) -> int:
        end, count = time.monotonic() + seconds, 0
        while time.monotonic() < end:
            count += len([future.result() for future in [step.submit() for _ in range(4)]])
        return count

    with ThreadPoolExecutor(len(steps)) as pool:
        began = time.monotonic()
        return sum(pool.map(drive, steps)) / (time.monotonic() - began)


def jobs(options: Options) -> dict[str, Any]:
    """60 small independent jobs with no hints, in turns with the same jobs pinned by hand."""
    options, most = options.with_size(8, 48, 7), []
    rates: dict[str, list[float]] = {"placed": [], "pinned": []}
    with open_site(options) as site:
        compute = site.tasks().compute
        for turn, how in enumerate(["placed", "pinned"] * ROUNDS):
            with contextlib.ExitStack() as stack:

                def start(job: int, turn: int = turn, how: str = how) -> sw.CompiledStep:
                    session = sw.connect(
                        site.address, f"{site.workspace}-{turn}-{job}", credentials=site.credentials
                    )
                    task = compute[job % len(compute)] if how == "pinned" else None
                    return _recurrent_step(session, task, options.seed + job)

                with ThreadPoolExecutor(options.users) as pool:
                    steps = list(pool.map(start, range(options.users)))
                for step in steps:
                    stack.enter_context(step.session)
                    stack.callback(step.session.drop_workspace)
                rates[how].append(round(_steps_per_second(steps, options.seconds or 10)))
                if how == "placed":
                    tasks = [_main_task(step) for step in steps]
                    most.append(max(map(tasks.count, tasks)))
    share = statistics.median(rates["placed"]) / statistics.median(rates["pinned"])
    return {
        "benchmark": "jobs",
        "steps_per_second": rates,
        "share_of_pinned": round(share, 2),
        "most_jobs_on_a_task": most,
        "verified": None,
    }


def _main_task(step: sw.CompiledStep) -> str:
    operations = step.placement()["operations"]
    return statistics.mode(task for it in operations if it["operation"] == "matmul" for task in it["tasks"])


def sparse(options: Options) -> dict[str, Any]:
    """A step that reads and updates random rows, at 80 shards in turns with one."""
    options, rng, rows = options.with_size(80, 1, 11), np.random.default_rng(options.seed), 1 << 20
    found: dict[str, Any] = {"benchmark": "sparse"}
    with open_site(options) as site:
        steps = {}
        for shards in (1, len(site.tasks().parameter)):
            graph = sw.Graph()
            table = graph.variable(f"table{shards}", (rows, 16), "int64", shards=shards)
            ids = graph.input("ids", (None,), "int64")
            steps[shards] = site.session.compile(table[ids], table.scatter_add(ids, 1))
        for count, _, (shards, step) in itertools.product((1, 4), range(ROUNDS), steps.items()):
            seconds = [step.run({"ids": rng.integers(0, rows, count)}).seconds for _ in range(500)]
            found.setdefault(f"mean_ms_of_{count}_rows_at_{shards}_shards", []).append(
                round(1e3 * float(np.mean(seconds)), 2)
            )
    return found | {"verified": None}


def subsets(options: Options) -> dict[str, Any]:
    """The time to compile and run 181 steps, each for another subset of one model's heads."""
    graph, rng = sw.Graph(), np.random.default_rng(options.seed)

    def layers(x: sw.Tensor, name: str, count: int) -> sw.Tensor:
        for layer in range(count):
            x = sw.tanh(x @ graph.variable(f"{name}/{layer}", (128, 128), init=sw.init.glorot_uniform(layer)))
        return x

    trunk = layers(graph.input("x", (64, 128)), "trunk", 4)
    losses = [sw.square(layers(trunk, f"head{head}", 3)).mean() for head in range(10)]
    updates = [sw.optim.SGD(0.01).minimize(loss) for loss in losses]
    with open_site(options.with_size(8, 24, 4)) as site:
        site.session.compile(losses, updates)
        began = time.monotonic()
        for subset in rng.choice(np.arange(1, 1 << len(losses)), 181, replace=False):
            heads = [head for head in range(len(losses)) if subset >> head & 1]
            step = site.session.compile(
                [losses[head] for head in heads], [updates[head] for head in heads[::2]]
            )
            step.run({"x": np.ones((64, 128), "float32")})
        return {"benchmark": "subsets", "seconds": round(time.monotonic() - began, 2), "verified": None}
