"""`stepwise bench dlrm` and `tables` in PyTorch, tuned by hand for one box.

    python tools/peers/pytorch_dlrm.py dlrm --seconds 20
    python tools/peers/pytorch_dlrm.py tables --tables 400 --compare 10

It needs PyTorch, FBGEMM and Stepwise, from which it takes the benchmark's first weights and batches. Those
are in memory before the clock starts. Each replica has a thread, and all threads then share the sum of the
dense gradients and its update. Try each choice of `--products` and `--lookups`, and take the fastest.
"""

from __future__ import annotations

import argparse
import ctypes
import itertools
import json
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.nn.functional as F
from fbgemm_gpu import split_table_batched_embeddings_ops_training as fbgemm

import stepwise as sw
from stepwise.bench import Options, dlrm, files
from stepwise.bench.job import Tasks

BATCHES = 16
WARM_UP_STEPS = 3
PIECE = 1 << 17
"""So many dense weights are summed and updated at once, within a core's cache."""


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
        return of_x, onednn_product(x.T, grad), grad.sum(0) if needs_bias else None


class Batch(NamedTuple):
    numbers: torch.Tensor
    labels: torch.Tensor
    bags: list[tuple[torch.Tensor, torch.Tensor]]
    """The ids and offsets of each group of tables."""


class Trainer:
    def __init__(self, ranker: dlrm.Ranker, shape: dlrm.Shape, products: str, lookups: str) -> None:
        self.shape, self.replicas = shape, ranker.towers
        self.linear: Callable[..., torch.Tensor] = OneDnnLinear.apply
        if products == "mkl":
            self.linear = lambda x, weight, bias: F.linear(x, weight.T, bias)
        self.threads = ThreadPoolExecutor(self.replicas, initializer=self.use_one_core)
        self.groups = self.group_tables(self.replicas if lookups == "grouped" else 1)
        self.for_groups: Callable[..., Any] = self.threads.map if lookups == "grouped" else map
        self.tables = [self.batched_tables(ranker, group) for group in self.groups]
        layers = [*ranker.bottom, *itertools.chain(*ranker.cross), *ranker.top]
        self.layers = [
            [None if it is None else first_value(it).requires_grad_() for it in (layer.weight, layer.bias)]
            for layer in layers
        ]
        self.weights = [it for layer in self.layers for it in layer if it is not None]
        self.totals = [torch.full_like(it, dlrm.INITIAL_ACCUMULATOR) for it in self.weights]

    @staticmethod
    def use_one_core() -> None:
        # A thread's first call would otherwise reset its count.
        torch.get_num_threads()
        torch.set_num_threads(1)

    def group_tables(self, count: int) -> list[list[int]]:
        """Divides the tables so that each group has about as much to look up."""
        work = [(it.bag + 1) * it.width for it in self.shape.tables]
        groups: list[list[int]] = [[] for _ in range(count)]
        for table in sorted(range(len(work)), key=work.__getitem__, reverse=True):
            min(groups, key=lambda group: sum(work[it] for it in group)).append(table)
        return [sorted(group) for group in groups if group]

    def batched_tables(self, ranker: dlrm.Ranker, group: list[int]) -> torch.nn.Module:
        place = fbgemm.EmbeddingLocation.HOST, fbgemm.ComputeDevice.CPU
        tables = fbgemm.SplitTableBatchedEmbeddingBagsCodegen(
            [(*self.shape.tables[at][:2], *place) for at in group],
            optimizer=fbgemm.OptimType.EXACT_ROWWISE_ADAGRAD,
            learning_rate=dlrm.RATE,
            eps=0.0,
        )
        for at, weight in zip(group, tables.split_embedding_weights(), strict=True):
            weight.copy_(first_value(ranker.tables[at].weight))
        for (totals,) in tables.split_optimizer_states():
            totals.fill_(dlrm.INITIAL_ACCUMULATOR)
        return tables

    def batch(self, columns: dict[str, np.ndarray]) -> Batch:
        def bags(group: list[int]) -> tuple[torch.Tensor, torch.Tensor]:
            ids = np.concatenate([columns[f"ids{at}"].ravel() for at in group])
            full = (np.full(len(columns["labels"]), self.shape.tables[at].bag) for at in group)
            lengths = [columns.get(f"ids{at} lengths", it) for at, it in zip(group, full, strict=True)]
            return torch.tensor(ids).long(), torch.tensor(np.concatenate([[0], *lengths]).cumsum())

        numbers, labels = (torch.tensor(columns[name]) for name in ("numbers", "labels"))
        return Batch(numbers, labels, [bags(group) for group in self.groups])

    def step(self, batch: Batch) -> float:
        pooled = list(self.for_groups(lambda tables, bags: tables(*bags), self.tables, batch.bags))
        of_pooled = [torch.empty_like(it) for it in pooled]

        def replica(index: int) -> tuple[float, list[torch.Tensor]]:
            count = len(batch.labels) // self.replicas
            own = slice(index * count, (index + 1) * count)
            parts = [it.detach()[own].requires_grad_() for it in pooled]
            loss = self.loss(batch.numbers[own], parts, batch.labels[own]) / self.replicas
            gradients = torch.autograd.grad(loss, parts + self.weights)
            for whole, part in zip(of_pooled, gradients, strict=False):
                whole[own] = part
            return loss.item(), [it.reshape(-1) for it in gradients[len(parts) :]]

        losses, gradients = zip(*self.threads.map(replica, range(self.replicas)), strict=True)

        def update(at: int, start: int) -> None:
            piece = slice(start, start + PIECE)
            summed = gradients[0][at][piece]
            for other in gradients[1:]:
                summed += other[at][piece]
            total = self.totals[at].view(-1)[piece].addcmul_(summed, summed)
            self.weights[at].data.view(-1)[piece].addcdiv_(summed, total.sqrt(), value=-dlrm.RATE)

        sparse = self.for_groups(torch.autograd.backward, pooled, of_pooled)
        pieces = [(at, start) for at, it in enumerate(self.weights) for start in range(0, it.numel(), PIECE)]
        list(self.threads.map(update, *zip(*pieces, strict=True)))
        list(sparse)
        return sum(losses)

    def loss(self, x: torch.Tensor, pooled: list[torch.Tensor], labels: torch.Tensor) -> torch.Tensor:
        layers = iter(self.layers)
        for _ in self.shape.bottom:
            x = self.linear(x, *next(layers)).relu_()
        if len(self.groups) > 1:
            by_table = {}
            for group, rows in zip(self.groups, pooled, strict=True):
                by_table.update(
                    zip(group, rows.split([self.shape.tables[at].width for at in group], 1), strict=True)
                )
            pooled = [by_table[at] for at in sorted(by_table)]
        x = first = torch.cat([x, *pooled], 1)
        for _ in self.shape.cross:
            x = torch.addcmul(x, first, self.linear(self.linear(x, *next(layers)), *next(layers)))
        for _ in self.shape.top[:-1]:
            x = self.linear(x, *next(layers)).relu_()
        return F.binary_cross_entropy_with_logits(self.linear(x, *next(layers)).ravel(), labels)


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
    theirs = [trainer.step(trainer.batch(it)) for it in first_batches(ranker, steps)]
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
    batches = itertools.cycle([trainer.batch(it) for it in first_batches(ranker, BATCHES)])
    first_losses = [trainer.step(next(batches)) for _ in range(WARM_UP_STEPS)]
    steps, began = 0, time.monotonic()
    while (elapsed := time.monotonic() - began) < seconds:
        trainer.step(next(batches))
        steps += 1
    return {"examples_per_second": round(steps * ranker.batch_size / elapsed), "first_losses": first_losses}


def main(arguments: list[str] | None = None) -> dict[str, Any]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("name", choices=["dlrm", "tables"])
    for flag in ("most_rows", "tables", "examples"):
        parser.add_argument(f"--{flag.replace('_', '-')}", type=int, default=getattr(Options, flag))
    parser.add_argument("--replicas", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--products", choices=["onednn", "mkl"], default="onednn")
    parser.add_argument(
        "--lookups",
        choices=["batched", "grouped"],
        default="batched",
        help="one FBGEMM module on all cores, or one for each thread",
    )
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument(
        "--compare", type=int, metavar="STEPS", help="compare so many losses, and time nothing"
    )
    given = parser.parse_args(arguments)
    wanted = Options(given.name, most_rows=given.most_rows, tables=given.tables, examples=given.examples)
    with files.with_folder(wanted) as options:
        shape = {"dlrm": dlrm.dlrm_shape, "tables": dlrm.tables_shape}[given.name](options)
        ranker = dlrm.Ranker(shape, options, Tasks(["parameter"], ["compute"] * given.replicas))
        trainer = Trainer(ranker, shape, given.products, given.lookups)
        return (
            compare(ranker, trainer, given.compare)
            if given.compare
            else measure(ranker, trainer, given.seconds)
        )


if __name__ == "__main__":
    # glibc would map each large tensor anew, at a page fault for every 4 KiB.
    M_TRIM_THRESHOLD, M_MMAP_MAX, M_ARENA_MAX = -1, -4, -8
    for setting in [(M_TRIM_THRESHOLD, -1), (M_MMAP_MAX, 0), (M_ARENA_MAX, 1)]:
        ctypes.CDLL(None).mallopt(*setting)
    print(json.dumps(main()))
