"""Trains a module in PyTorch and on Stepwise, on the same batches, and gives both sides' results.

As a program, it prints the table of docs/pytorch.md: python comparison.py [--cores N] [MODEL ...]
"""

from __future__ import annotations

import argparse
import copy
import os
import time
from typing import NamedTuple

import numpy as np
import torch
from zoo import ZOO, Entry, to_torch

import stepwise as sw
from stepwise._graph import trees

STEPS, RATE, ACCUMULATOR = 20, 0.02, 0.1


class Outcome(NamedTuple):
    losses: np.ndarray
    predictions: np.ndarray
    """For a further batch, in evaluation mode."""
    state: dict[str, torch.Tensor]


def batches(entry: Entry, count: int) -> list[dict]:
    random = np.random.default_rng(0)
    labels = lambda: random.integers(2, size=entry.batch).astype("float32")  # noqa: E731
    return [{"inputs": entry.inputs(random, entry.batch), "labels": labels()} for _ in range(count)]


def losses_of(predictions, labels):
    """Each example's mean squared error. It is written to suit both libraries."""
    return (
        ((predictions - labels[(slice(None),) + (None,) * (predictions.ndim - 1)]) ** 2).mean(
            tuple(range(1, predictions.ndim))
        )
        if predictions.ndim > 1
        else (predictions - labels) ** 2
    )


def share(value, replica: int, replicas: int):
    """One replica's part of some inputs."""
    if isinstance(value, sw.Ragged):
        lengths = np.array_split(value.lengths, replicas)
        ends = np.cumsum([part.sum() for part in lengths])
        return sw.Ragged(np.split(value.values, ends[:-1])[replica], lengths[replica])
    if isinstance(value, dict):
        return {key: share(item, replica, replicas) for key, item in value.items()}
    return np.array_split(value, replicas)[replica]


def pytorch_step(entry: Entry, module, optimizer, parts: list[dict]) -> float:
    """A step as `DistributedDataParallel` would take it: the first replica's buffers become everyone's."""
    optimizer.zero_grad()
    total, kept = 0.0, None
    for part in parts:
        loss = losses_of(entry.pick(module(**part["inputs"])), part["labels"]).sum() / entry.batch
        loss.backward()
        total += loss.item()
        kept = kept or [buffer.clone() for buffer in module.buffers() if len(parts) > 1]
    for buffer, value in zip(module.buffers(), kept, strict=False):
        buffer.copy_(value)
    optimizer.step()
    return total


def adagrad(module):
    return torch.optim.Adagrad(module.parameters(), RATE, initial_accumulator_value=ACCUMULATOR, eps=0)


def in_pytorch(entry: Entry, module, data: list[dict], replicas: int) -> Outcome:
    module = copy.deepcopy(module)
    optimizer = adagrad(module)
    parts = [[to_torch(share(batch, at, replicas)) for at in range(replicas)] for batch in data[:-1]]
    losses = [pytorch_step(entry, module, optimizer, each) for each in parts]
    predictions = entry.pick(module.eval()(**to_torch(data[-1]["inputs"]))).detach().numpy()
    return Outcome(np.array(losses), predictions, module.state_dict())


class OnStepwise:
    """A module's training and evaluation steps."""

    def __init__(
        self, entry: Entry, module, example: dict, session: sw.Session, replicas: int, shards: int = 2
    ) -> None:
        g, self.session = sw.Graph(), session
        self.model = sw.torch.load(module, to_torch(example["inputs"]), g, shards)
        self.inputs = [
            g.input(str(at), (None, *x.shape[1:]), x.dtype) for at, x in enumerate(trees.leaves(example))
        ]
        batch = trees.rebuild(example, self.inputs)

        def predict(inputs):
            return entry.pick(self.model(**inputs))

        loss = sw.replicate(lambda inputs, labels: losses_of(predict(inputs), labels), replicas)(
            **batch
        ).mean()
        self.train = session.compile(loss, sw.optim.Adagrad(RATE, ACCUMULATOR).minimize(loss))
        self._predict = lambda: sw.replicate(predict, replicas)(batch["inputs"])

    def feeds(self, batch: dict) -> dict:
        return dict(zip(self.inputs, trees.leaves(batch), strict=True))

    def outcome(self, data: list[dict]) -> Outcome:
        futures = [self.train.submit(self.feeds(batch)) for batch in data[:-1]]
        losses = np.array([future.result().value for future in futures])
        self.model.eval()
        predictions = self.session.compile(self._predict()).run(self.feeds(data[-1])).value
        return Outcome(losses, predictions, self.model.state_dict(self.session))


def fresh(entry: Entry):
    torch.manual_seed(0)
    return entry.make().train()


def milliseconds(entry: Entry, module, ours: OnStepwise, data: list[dict]) -> tuple[list[float], list[float]]:
    """The time of a step in each of three rounds, taken in turn, after one round to warm up."""
    module, rounds = copy.deepcopy(module), []
    optimizer, theirs, feeds = adagrad(module), list(map(to_torch, data)), list(map(ours.feeds, data))
    for _ in range(4):
        began = time.perf_counter()
        for batch in theirs:
            pytorch_step(entry, module, optimizer, [batch])
        middle = time.perf_counter()
        sw.fit(ours.train, feeds, save_every=None, final_save=False, progress=False)
        rounds.append(
            [1e3 * seconds / len(data) for seconds in (middle - began, time.perf_counter() - middle)]
        )
    return tuple(sorted(times) for times in zip(*rounds[1:], strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="*", default=list(ZOO))
    parser.add_argument("--cores", type=int, default=4, help="for each side; Stepwise has a replica on each")
    parser.add_argument("--first-core", type=int, default=0)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[options.first_core :][: options.cores])
    torch.set_num_threads(options.cores)
    print(
        "| Library | Model | Batch | Losses differ by | Predictions | PyTorch, ms | Stepwise, ms |"
        "\n|---|---|--:|--:|--:|--:|--:|"
    )
    with sw.local(2, options.cores) as cluster:
        for name in options.models:
            entry = ZOO[name]
            module, data = fresh(entry), batches(entry, STEPS + 1)
            with cluster.session(name) as session:
                ours = OnStepwise(entry, module, data[0], session, options.cores)
                actual, expected = ours.outcome(data), in_pytorch(entry, module, data, options.cores)
                gaps = [f"{np.abs(a - b).max():.0e}" for a, b in zip(actual[:2], expected[:2], strict=True)]
                times = [
                    f"{mid:.1f} ({low:.1f} to {high:.1f})"
                    for low, mid, high in milliseconds(entry, module, ours, data)
                ]
                print(
                    "|", " | ".join([entry.library, name, str(entry.batch), *gaps, *times]), "|", flush=True
                )
                session.drop_workspace()


if __name__ == "__main__":
    main()
