"""`stepwise bench dlrm` and `tables` in PyTorch, tuned by hand for one box.

    python tools/peers/pytorch_dlrm.py dlrm --seconds 20
    python tools/peers/pytorch_dlrm.py tables --tables 400 --compare 10

It needs PyTorch, FBGEMM and Stepwise, from which it takes the benchmark's first weights and batches. Those
are in memory, and divided among the workers, before the clock starts.

Each core has a process, which looks up one replica's bags and runs its network. The workers then share the
sum of the dense gradients and all updates, and a busy table is divided among several by its rows. Try each
choice of `--products`, and take the fastest.
"""

from __future__ import annotations

import argparse
import contextlib
import ctypes
import itertools
import json
import math
import mmap
import multiprocessing
import os
import time
from collections.abc import Callable
from typing import Any, NamedTuple

import fbgemm_gpu  # noqa: F401
import numpy as np
import torch
import torch.nn.functional as F

import stepwise as sw
from stepwise.bench import Options, dlrm, files
from stepwise.bench.job import Tasks

BATCHES = 16
"""The first pass over them is not timed, since each process maps its pages then."""
MOST_STEPS = 1 << 20
PIECE = 1 << 16
"""So many dense weights are summed and updated at once, within a core's cache."""
SHARES_A_WORKER = 3
"""No share of a table has more than a third of one worker's ids, unless a single row does."""
MADV_COLLAPSE = 25
SUM, ON_HOST = 0, torch.tensor([3], dtype=torch.int32)
"""FBGEMM's codes."""


def onednn_product(x: torch.Tensor, y: torch.Tensor, bias: torch.Tensor | None = None) -> torch.Tensor:
    return torch.ops.mkldnn._linear_pointwise(x, y.T, bias, "none", [], "")


class OneDnnLinear(torch.autograd.Function):
    """PyTorch's own choice is MKL, which may be half as fast."""

    @staticmethod
    def forward(
        context: Any, x: torch.Tensor, weight: torch.Tensor, bias: torch.Tensor | None
    ) -> torch.Tensor:
        context.save_for_backward(x, weight)
        return onednn_product(x, weight, bias)

    @staticmethod
    def backward(context: Any, grad: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        (x, weight), (needs_x, _, needs_bias) = context.saved_tensors, context.needs_input_grad
        of_x = onednn_product(grad, weight.T) if needs_x else None
        of_weight = onednn_product(x.T, grad) if weight.is_contiguous() else onednn_product(grad.T, x).T
        return of_x, of_weight, grad.sum(0) if needs_bias else None


def shared(*shape: int) -> torch.Tensor:
    """Zeroes that all workers see, on huge pages if the system has them."""
    memory = mmap.mmap(-1, 4 * math.prod(shape))
    memory.madvise(mmap.MADV_HUGEPAGE)
    zeroes = torch.frombuffer(memory, dtype=torch.float32).zero_()
    with contextlib.suppress(OSError):
        memory.madvise(MADV_COLLAPSE)
    return zeroes.view(shape)


def as_stored(x: torch.Tensor) -> torch.Tensor:
    """A weight or its gradient, with the shorter axis first. oneDNN then transposes the smaller factor."""
    return x.T if x.ndim == 2 and x.shape[0] > x.shape[1] else x


class Bags(NamedTuple):
    ids: torch.Tensor
    offsets: torch.Tensor

    @staticmethod
    def of(ids: np.ndarray, lengths: np.ndarray) -> Bags:
        return Bags(torch.tensor(ids).long(), torch.tensor(np.append(0, lengths.cumsum())))


class Work(NamedTuple):
    """One worker's part of a batch."""

    numbers: torch.Tensor
    labels: torch.Tensor
    lookups: Bags
    """Its own examples' bags, for each table in turn."""
    updates: list[tuple[int, Bags]]
    """Tables, and for each the bags of all examples, with only the rows that this worker updates."""


class Tables:
    """All the tables, end to end, behind FBGEMM's kernels. Its module cannot divide one table's update."""

    def __init__(self, ranker: dlrm.Ranker, shape: dlrm.Shape) -> None:
        rows, widths = np.array([it[:2] for it in shape.tables]).T
        self.starts, self.rows, columns = (
            torch.tensor(np.append(0, it.cumsum())) for it in (rows * widths, rows, widths)
        )
        self.columns, self.width = columns.int(), int(widths.sum())
        self.weights = shared(int(self.starts[-1]))
        self.totals = shared(int(rows.sum())).fill_(dlrm.INITIAL_ACCUMULATOR)
        for table, weights in zip(ranker.tables, self.weights.split((rows * widths).tolist()), strict=True):
            weights.copy_(first_value(table.weight).ravel())
        self.layouts = [
            (
                ON_HOST,
                self.starts[at : at + 1],
                self.columns[at : at + 2],
                it.width,
                torch.tensor([0, it.rows]),
                it.rows.bit_length(),
            )
            for at, it in enumerate(shape.tables)
        ]
        self.states = [(self.totals, ON_HOST, first, torch.tensor(dlrm.RATE)) for first in self.rows.split(1)]

    def look_up(self, bags: Bags) -> torch.Tensor:
        return torch.ops.fbgemm.split_embedding_codegen_forward_cpu(
            self.weights, self.starts[:-1], self.columns, self.width, self.rows, *bags, SUM, None, 0
        )

    def update(self, table: int, bags: Bags, gradient: torch.Tensor) -> None:
        torch.ops.fbgemm.split_embedding_backward_codegen_rowwise_adagrad_cpu(
            gradient, self.weights, *self.layouts[table], *bags, SUM, None, False, *self.states[table]
        )


class Trainer:
    def __init__(self, ranker: dlrm.Ranker, shape: dlrm.Shape, products: str) -> None:
        self.shape, self.replicas = shape, ranker.towers
        self.linear: Callable[..., torch.Tensor] = OneDnnLinear.apply
        if products == "mkl":
            self.linear = lambda x, weight, bias: F.linear(x, weight.T, bias)
        self.tables = Tables(ranker, shape)
        layers = [*ranker.bottom, *itertools.chain(*ranker.cross), *ranker.top]
        self.layers = [
            [None if it is None else self.weight(it) for it in (layer.weight, layer.bias)] for layer in layers
        ]
        self.weights = [it for layer in self.layers for it in layer if it is not None]
        self.values = [as_stored(it.detach()).view(-1) for it in self.weights]
        self.totals = [shared(len(it)).fill_(dlrm.INITIAL_ACCUMULATOR) for it in self.values]
        self.gradients = [shared(self.replicas, len(it)) for it in self.values]
        self.of_pooled, self.losses = (
            shared(ranker.batch_size, self.tables.width),
            shared(self.replicas),
        )
        piece = min(PIECE, sum(map(len, self.values)) // self.replicas)
        self.pieces = [
            (at, slice(start, start + piece))
            for at, it in enumerate(self.values)
            for start in range(0, len(it), piece)
        ]
        self.barrier = multiprocessing.Barrier(self.replicas)

    def weight(self, variable: sw.Variable) -> torch.Tensor:
        first = as_stored(first_value(variable))
        stored = shared(*first.shape).copy_(first)
        return (stored if stored.shape == variable.shape else stored.T).requires_grad_()

    def divide(self, columns: dict[str, np.ndarray]) -> list[Work]:
        examples, tables = len(columns["labels"]), list(enumerate(self.shape.tables))
        ids = [columns[f"ids{at}"].ravel() for at, _ in tables]
        lengths = np.stack([columns.get(f"ids{at} lengths", np.full(examples, it.bag)) for at, it in tables])
        ends = lengths.cumsum(1)[:, examples // self.replicas - 1 :: examples // self.replicas]
        own_ids = list(zip(*map(np.split, ids, ends), strict=True))
        numbers, labels = (torch.tensor(columns[name]).chunk(self.replicas) for name in ("numbers", "labels"))
        works = [
            Work(numbers[at], labels[at], Bags.of(np.concatenate(own_ids[at]), own.ravel()), [])
            for at, own in enumerate(np.split(lengths, self.replicas, 1))
        ]
        shares, loads = [], np.zeros(self.replicas)
        for at, table in tables:
            count = math.ceil(SHARES_A_WORKER * self.replicas * len(ids[at]) / lengths.sum())
            owners, bags = ids[at] % max(count, 1), np.repeat(np.arange(examples), lengths[at])
            for is_own in (owners == owner for owner in range(count)):
                own = ids[at][is_own]
                # An id is sorted and summed, and a distinct row is also fetched and updated.
                cost = (len(own) + 2 * len(np.unique(own))) * (64 + table.width)
                shares.append((cost, at, Bags.of(own, np.bincount(bags[is_own], minlength=examples))))
        for cost, at, share in sorted(shares, key=lambda it: -it[0]):
            works[loads.argmin()].updates.append((at, share))
            loads[loads.argmin()] += cost
        return works

    def step(self, worker: int, work: Work) -> float:
        """One worker's part of a step. It gives the whole step's loss."""
        pooled = self.tables.look_up(work.lookups).requires_grad_()
        loss = self.loss(work.numbers, pooled, work.labels) / self.replicas
        of_pooled, *gradients = torch.autograd.grad(loss, [pooled, *self.weights])
        self.of_pooled[worker * len(pooled) :][: len(pooled)] = of_pooled
        self.losses[worker] = loss.detach()
        torch._foreach_copy_(
            [it[worker] for it in self.gradients], [as_stored(it).ravel() for it in gradients]
        )
        self.barrier.wait()
        for at, piece in self.pieces[worker :: self.replicas]:
            summed = self.gradients[at][:, piece].sum(0)
            total = self.totals[at][piece].addcmul_(summed, summed)
            self.values[at][piece].addcdiv_(summed, total.sqrt(), value=-dlrm.RATE)
        for table, bags in work.updates:
            self.tables.update(table, bags, self.of_pooled)
        whole_loss = float(self.losses.sum())
        self.barrier.wait()
        return whole_loss

    def loss(self, x: torch.Tensor, pooled: torch.Tensor, labels: torch.Tensor) -> torch.Tensor:
        layers = iter(self.layers)
        for _ in self.shape.bottom:
            x = self.linear(x, *next(layers)).relu_()
        x = first = torch.cat([x, pooled], 1)
        for _ in self.shape.cross:
            x = torch.addcmul(x, first, self.linear(self.linear(x, *next(layers)), *next(layers)))
        for _ in self.shape.top[:-1]:
            x = self.linear(x, *next(layers)).relu_()
        return F.binary_cross_entropy_with_logits(self.linear(x, *next(layers)).ravel(), labels)

    def train(self, batches: list[list[Work]], steps: int, seconds: float = math.inf) -> list[list[float]]:
        """Each step's loss, and when it ended. It stops early, so many `seconds` after the first pass."""
        end = shared(1).fill_(steps).numpy()
        found, began = shared(2, steps).numpy(), time.monotonic()

        def run(worker: int, core: int) -> None:
            os.sched_setaffinity(0, {core})
            try:
                for step, works in enumerate(itertools.cycle(batches)):
                    if step >= end[0]:
                        break
                    loss = self.step(worker, works[worker])
                    if worker == 0:
                        found[:, step] = loss, time.monotonic() - began
                        if step > BATCHES and found[1, step] - found[1, BATCHES] > seconds:
                            # The others may have begun the next step.
                            end[0] = min(end[0], step + 2)
            except BaseException:
                self.barrier.abort()
                raise

        cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
        workers = [
            multiprocessing.get_context("fork").Process(target=run, args=it)
            for it in zip(range(self.replicas), cores, strict=False)
        ]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        assert not self.barrier.broken, "a worker has failed"
        return found[:, : int(end[0])].tolist()


def first_value(variable: sw.Variable) -> torch.Tensor:
    with sw.serial() as session:
        session.compile(variable)
        return torch.tensor(session.read(variable))


def first_batches(ranker: dlrm.Ranker, count: int) -> list[dict[str, np.ndarray]]:
    """What the benchmark's first steps read."""

    def columns() -> dict[str, Any]:
        batch = ranker.data.batch()
        bags = {name: it for name, it in batch.items() if isinstance(it, sw.data.Bag)}
        ids = {name: it[0] for name, it in bags.items()}
        return batch | ids | {f"{name} lengths": it[1] for name, it in bags.items()}

    with sw.serial() as session:
        step = session.compile(sw.replicate(columns, ranker.towers)())
        return [dict(step.run()) for _ in range(count)]


def compare(ranker: dlrm.Ranker, trainer: Trainer, steps: int) -> dict[str, Any]:
    """The first losses, here and in Stepwise's serial interpreter, to which a cluster's are equal."""
    theirs = trainer.train([trainer.divide(it) for it in first_batches(ranker, steps)], steps)[0]
    with sw.serial() as session:
        client = ranker.client()
        step = session.compile(client.fetch, client.updates)
        ours = [float(step.run()["loss"]) for _ in range(steps)]
    return {
        "pytorch": theirs,
        "stepwise": ours,
        "largest_difference": np.abs(np.subtract(theirs, ours)).max(),
    }


def measure(ranker: dlrm.Ranker, trainer: Trainer, seconds: float) -> dict[str, Any]:
    batches = [trainer.divide(it) for it in first_batches(ranker, BATCHES)]
    losses, times = trainer.train(batches, MOST_STEPS, seconds)
    rate = ranker.batch_size / np.diff(times[BATCHES:]).mean()
    return {"examples_per_second": round(rate), "first_losses": losses[:3]}


def main(arguments: list[str] | None = None) -> dict[str, Any]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("name", choices=["dlrm", "tables"])
    for flag in ("most_rows", "tables", "examples"):
        parser.add_argument(f"--{flag.replace('_', '-')}", type=int, default=getattr(Options, flag))
    parser.add_argument("--replicas", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--products", choices=["onednn", "mkl"], default="onednn")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument(
        "--compare", type=int, metavar="STEPS", help="compare so many losses, and time nothing"
    )
    given = parser.parse_args(arguments)
    torch.set_num_threads(1)
    wanted = Options(given.name, most_rows=given.most_rows, tables=given.tables, examples=given.examples)
    with files.with_folder(wanted) as options:
        shape = dlrm.SHAPES[given.name](options)
        ranker = dlrm.Ranker(shape, options, Tasks(["parameter"], ["compute"] * given.replicas))
        trainer = Trainer(ranker, shape, given.products)
        return (
            compare(ranker, trainer, given.compare)
            if given.compare
            else measure(ranker, trainer, given.seconds)
        )


if __name__ == "__main__":
    # glibc would map each large tensor anew, at a page fault for every 4 KiB.
    M_TRIM_THRESHOLD, M_MMAP_MAX = -1, -4
    for setting in [(M_TRIM_THRESHOLD, -1), (M_MMAP_MAX, 0)]:
        ctypes.CDLL(None).mallopt(*setting)
    print(json.dumps(main()))
