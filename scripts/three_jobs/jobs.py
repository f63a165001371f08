"""Three jobs that are not ranking models, each written plainly, by hand for speed, and in NumPy.

A job is a function from a variant's name to a `Job`. The variant `plain` is what a user writes first.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np

import stepwise as sw

PARAMETER_TASKS, COMPUTE_TASKS, MACHINES = 4, 8, 6
COMPUTE = [f"compute-{index}" for index in range(COMPUTE_TASKS)]
PARAMETER = [f"parameter-{index}" for index in range(PARAMETER_TASKS)]


@dataclass
class Job:
    """A step to compile, and the same step in NumPy."""

    fetch: dict[str, Any]
    updates: list[Any]
    # The variables that hold the answer, when joined along their first axis.
    answer: list[sw.Variable]
    # Runs step number `index` in NumPy, and returns the answer so far.
    numpy_step: Callable[[int], np.ndarray]
    feeds: Callable[[int], dict[str, np.ndarray]] = lambda index: {}


def kmeans(variant):
    """Lloyd's algorithm: 200,000 points of 32 numbers, and 64 centres."""
    count, width, k = 200_000, 32, 64
    random = np.random.default_rng(0)
    data = (random.normal(size=(k, width))[random.integers(k, size=count)] * 3).astype("float32")
    data += random.normal(size=data.shape).astype("float32")
    g = sw.Graph()
    centres = g.variable("centres", (k, width), init=data[:k])

    def sums_and_sizes(points):
        nearest = sw.argmin(sw.square(centres).sum(axis=1) - 2 * (points @ centres.T), axis=1)
        return sw.segment_sum(points, nearest, k), sw.segment_sum(sw.ones(points.shape[0]), nearest, k)

    if variant == "plain":
        sums, sizes = sums_and_sizes(g.variable("points", data.shape, init=data, shards=4))
    else:
        tasks, sums, sizes = PARAMETER + COMPUTE if variant == "hand" else PARAMETER, 0, 0
        for task, rows in zip(tasks, np.array_split(data, len(tasks)), strict=True):
            with g.place(task=task if variant == "hand" else None):
                block = sums_and_sizes(g.variable(f"points-{task}", rows.shape, init=rows))
            sums, sizes = sums + block[0], sizes + block[1]
    moved = sw.where(sizes[:, None] > 0, sums / sw.maximum(sizes, 1)[:, None], centres)

    state = data[:k].copy()

    def numpy_step(_index):
        nearest = np.argmin(np.square(state).sum(axis=1) - 2 * (data @ state.T), axis=1)
        members = np.zeros((count, k), "float32")
        members[np.arange(count), nearest] = 1
        sizes = np.bincount(nearest, minlength=k)[:, None]
        state[:] = np.where(sizes > 0, members.T @ data / np.maximum(sizes, 1), state)
        return state

    return Job({"largest": sizes.max()}, [centres.assign(moved)], [centres], numpy_step)


def heat(variant):
    """The heat equation on a grid of 2,048 by 1,024, with a five-point stencil and a cold edge."""
    start = np.random.default_rng(0).random((2048, 1024), "float32")
    g = sw.Graph()

    def advance(padded):
        middle = padded[1:-1, 1:-1]
        around = padded[:-2, 1:-1] + padded[2:, 1:-1] + padded[1:-1, :-2] + padded[1:-1, 2:]
        return middle + 0.2 * (around - 4 * middle)

    if variant == "plain":
        blocks = [g.variable("grid", start.shape, init=start, shards=4)]
        advanced = [advance(sw.pad(blocks[0], 1))]
    else:
        blocks, advanced = [], []
        tasks = PARAMETER if variant == "hand" else [None] * 4
        for index, rows in enumerate(np.split(start, 4)):
            with g.place(task=tasks[index]):
                blocks.append(g.variable(f"block-{index}", rows.shape, init=rows))
        edge = np.zeros((1, 1024), "float32")
        for index, block in enumerate(blocks):
            above = blocks[index - 1][np.array([511])] if index > 0 else edge
            below = blocks[index + 1][np.array([0])] if index < 3 else edge
            with g.place(task=tasks[index]):
                advanced.append(advance(sw.pad(sw.concatenate([above, block, below]), [(0, 0), (1, 1)])))

    state = start.copy()

    def numpy_step(_index):
        state[:] = advance(np.pad(state, 1))
        return state

    updates = [block.assign(value) for block, value in zip(blocks, advanced, strict=True)]
    return Job({"heat": sum(value.sum() for value in advanced)}, updates, blocks, numpy_step)


def experts(variant):
    """A mixture of 8 experts, of 128 by 512 by 128, in training. Each example goes to one expert."""
    count, width, hidden, rate = 2048, 128, 512, 0.05
    random = np.random.default_rng(0)
    batches = random.normal(size=(8, count, width)).astype("float32")
    gate_start = random.normal(size=(width, 8)).astype("float32") / 10
    ups = random.normal(size=(8, width, hidden)).astype("float32") / 11
    downs = random.normal(size=(8, hidden, width)).astype("float32") / 22
    g = sw.Graph()
    x = g.input("x", (count, width))
    gate = g.variable("gate", gate_start.shape, init=gate_start)
    shares = sw.nn.softmax(x @ gate)
    chosen, share = sw.argmax(shares, axis=1), shares.max(axis=1)
    loss, answer = 0, []
    for index in range(8):
        rows = sw.flatnonzero(chosen == index)
        inputs, weight = x[rows], share[rows][:, None]
        with g.place(task=COMPUTE[index] if variant == "hand" else None):
            up = g.variable(f"up-{index}", ups[index].shape, init=ups[index])
            down = g.variable(f"down-{index}", downs[index].shape, init=downs[index])
            error = sw.square(weight * (sw.relu(inputs @ up) @ down) - sw.sin(inputs)).sum()
        loss = loss + error / count
        answer.append(up)

    def numpy_step(index):
        x = batches[index % 8]
        logits = x @ gate_start
        shares = np.exp(logits - logits.max(axis=1, keepdims=True))
        shares /= shares.sum(axis=1, keepdims=True)
        chosen, d_shares = shares.argmax(axis=1), np.zeros_like(shares)
        for expert in range(8):
            rows = np.flatnonzero(chosen == expert)
            inputs, weight = x[rows], shares[rows, expert][:, None]
            inner = np.maximum(inputs @ ups[expert], 0)
            outer = inner @ downs[expert]
            d_error = (weight * outer - np.sin(inputs)) * (2 / count)
            d_shares[rows, expert] = (d_error * outer).sum(axis=1)
            d_outer = d_error * weight
            ups[expert] -= rate * (inputs.T @ (d_outer @ downs[expert].T * (inner > 0)))
            downs[expert] -= rate * (inner.T @ d_outer)
        gate_start[:] -= rate * (x.T @ (shares * (d_shares - (d_shares * shares).sum(axis=1, keepdims=True))))
        return ups.reshape(-1, hidden)

    updates = [sw.optim.SGD(rate).minimize(loss)]
    return Job({"loss": loss}, updates, answer, numpy_step, lambda index: {"x": batches[index % 8]})


JOBS = {
    "kmeans": (kmeans, ["plain", "blocks", "hand"]),
    "heat": (heat, ["plain", "blocks", "hand"]),
    "experts": (experts, ["plain", "hand"]),
}
