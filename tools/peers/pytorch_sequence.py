"""`stepwise bench sequence` and `long_sequence` in PyTorch, with a replica in a process for each core.

The processes share the weights and their gradients in memory. Threads would wait for each other in Python.
Its batches are made beforehand. Try each option, and compare with the fastest.
"""

from __future__ import annotations

import argparse
import ctypes
import json
import math
import multiprocessing
import os
import time
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from stepwise.bench.sequence import INITIAL_ACCUMULATOR, ITEMS, RATE, SIZES, Size


class OneDnnProduct(torch.autograd.Function):
    """A linear layer by oneDNN. PyTorch's own uses MKL, which is slow on some processors."""

    @staticmethod
    def forward(context: Any, x: Tensor, weight: Tensor, bias: Tensor) -> Tensor:
        context.save_for_backward(x, weight)
        return times_transposed(x, weight, bias)

    @staticmethod
    def backward(context: Any, grad: Tensor) -> tuple[Tensor, Tensor, Tensor]:
        x, weight = context.saved_tensors
        flat = grad.flatten(0, -2)
        return times_transposed(grad, weight.T), times_transposed(flat.T, x.flatten(0, -2).T), flat.sum(0)


def times_transposed(a: Tensor, b: Tensor, bias: Tensor | None = None) -> Tensor:
    # Only the left factor has to be copied if it is not dense, so that had better be the smaller.
    if not a.is_contiguous() and a.ndim == 2 and a.numel() > b.numel():
        return times_transposed(b, a).T
    return torch.ops.mkldnn._linear_pointwise(a, b, bias, "none", [], "")


class OneDnnLinear(nn.Linear):
    @torch.compiler.disable
    def forward(self, x: Tensor) -> Tensor:
        return OneDnnProduct.apply(x, self.weight, self.bias)


class Block(nn.Module):
    def __init__(self, size: Size, linear: type[nn.Linear]) -> None:
        super().__init__()
        width, self.heads = size.width, size.heads
        self.first_norm, self.second_norm = nn.LayerNorm(width), nn.LayerNorm(width)
        self.projections, self.output = linear(width, 3 * width), linear(width, width)
        self.up, self.down = linear(width, 4 * width), linear(4 * width, width)

    def forward(self, x: Tensor, mask: Tensor) -> Tensor:
        projected = self.projections(self.first_norm(x)).unflatten(-1, (3, self.heads, -1))
        query, key, value = (it.transpose(1, 2) for it in projected.unbind(2))
        attended = functional.scaled_dot_product_attention(query, key, value, mask)
        x = x + self.output(attended.transpose(1, 2).flatten(2))
        return x + self.down(functional.gelu(self.up(self.second_norm(x))))


class Tower(nn.Module):
    def __init__(self, size: Size, linear: type[nn.Linear]) -> None:
        super().__init__()
        self.places = nn.Parameter(0.02 * torch.randn(size.positions, size.width))
        self.blocks = nn.ModuleList(Block(size, linear) for _ in range(size.layers))
        self.head = nn.Linear(size.width, 1)

    def forward(self, rows: Tensor, is_present: Tensor) -> Tensor:
        x = rows + self.places
        for block in self.blocks:
            x = block(x, is_present[:, None, None, :])
        return self.head(x[:, 0] + x.mean(1))[:, 0]


def batch(size: Size) -> tuple[Tensor, Tensor, Tensor]:
    """One replica's ids, which of them are present, and its labels."""
    draws = torch.rand(size.examples, size.positions + 1)
    ranks = torch.exp(draws[:, 1:] * math.log(ITEMS)).long()
    is_present = torch.arange(size.positions) <= (1 + draws[:, :1]) * (size.positions / 2)
    return ranks * 7919 % ITEMS, is_present, (ranks[:, 0] % 2).float()


def shared(*shape: int, value: float = 0.0) -> Tensor:
    return torch.full(shape, value).share_memory_()


class Trainer:
    """What the processes share. Each runs one replica, and then updates its share of every variable."""

    def __init__(self, size: Size, replicas: int, linear: type[nn.Linear]) -> None:
        self.replicas, self.tower = replicas, Tower(size, linear)
        self.flat = nn.utils.parameters_to_vector(self.tower.parameters()).detach().share_memory_()
        nn.utils.vector_to_parameters(self.flat, self.tower.parameters())
        self.table = (torch.randn(ITEMS, size.width) / math.sqrt(size.width)).share_memory_()
        self.squares = shared(*self.flat.shape, value=INITIAL_ACCUMULATOR)
        self.table_squares = shared(*self.table.shape, value=INITIAL_ACCUMULATOR)
        self.of_flat, self.losses = shared(replicas, len(self.flat)), shared(replicas)
        self.of_rows = shared(replicas, size.examples, size.positions, size.width)
        self.is_over, self.barrier = shared(), multiprocessing.Barrier(replicas)
        self.batches = [[batch(size) for _ in range(replicas)] for _ in range(16)]

    def step(self, number: int, rank: int, is_last: bool = False) -> float:
        batches = self.batches[number % len(self.batches)]
        ids, is_present, labels = batches[rank]
        rows = functional.embedding(ids, self.table).requires_grad_()
        loss = functional.binary_cross_entropy_with_logits(self.tower(rows, is_present), labels)
        of_rows, *of_weights = torch.autograd.grad(loss / self.replicas, [rows, *self.tower.parameters()])
        self.of_rows[rank], self.losses[rank] = of_rows, loss.detach()
        torch.cat([it.flatten() for it in of_weights], out=self.of_flat[rank])
        self.barrier.wait()
        mean = float(self.losses.mean())
        self.update_table(torch.cat([it[0].flatten() for it in batches]), rank)
        weights, squares, terms = (
            it.tensor_split(self.replicas, -1)[rank] for it in (self.flat, self.squares, self.of_flat)
        )
        grad = terms.sum(0)
        weights.addcdiv_(grad, squares.addcmul_(grad, grad).sqrt(), value=-RATE)
        if is_last:
            self.is_over.fill_(1)
        self.barrier.wait()
        return mean

    def update_table(self, ids: Tensor, rank: int) -> None:
        own = (ids % self.replicas == rank).nonzero()[:, 0]
        rows, inverse = ids[own].unique(return_inverse=True)
        terms = self.of_rows.flatten(0, 2).index_select(0, own)
        grad = torch.zeros(len(rows), terms.shape[1]).index_add_(0, inverse, terms)
        summed = self.table_squares.index_select(0, rows).addcmul_(grad, grad)
        self.table_squares.index_copy_(0, rows, summed)
        self.table.index_add_(0, rows, grad.div_(summed.sqrt_()).mul_(-RATE))


def train(trainer: Trainer, rank: int, options: argparse.Namespace) -> None:
    # A fork must make its pool of threads again, and autograd's own threads would race to do that.
    torch.set_num_threads(1)
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, [cores[rank % len(cores)]])
    if options.compile:
        trainer.tower.compile()
    first_loss, _ = trainer.step(0, rank), trainer.step(1, rank)
    began, losses = time.perf_counter(), list[float]()
    while not trainer.is_over:
        losses.append(trainer.step(2 + len(losses), rank, time.perf_counter() - began >= options.seconds))
    examples = len(losses) * trainer.replicas * SIZES[options.name].examples
    if rank == 0:
        rate = round(examples / (time.perf_counter() - began), 1)
        print(json.dumps({"examples_per_second": rate, "first_loss": first_loss, "last_loss": losses[-1]}))


def keep_freed_memory() -> None:
    """Stops glibc from giving each step's tensors back to the system, only to fault them in again."""
    trim_threshold, mmap_max, mallopt = -1, -4, ctypes.CDLL(None).mallopt
    mallopt(trim_threshold, 2**31 - 1)
    mallopt(mmap_max, 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=SIZES)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--replicas", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--mkl", action="store_true", help="use PyTorch's own linear layers")
    parser.add_argument("--compile", action="store_true", help="use torch.compile")
    options = parser.parse_args()
    torch.set_num_threads(1)
    keep_freed_memory()
    trainer = Trainer(SIZES[options.name], options.replicas, nn.Linear if options.mkl else OneDnnLinear)
    torch.multiprocessing.start_processes(
        lambda rank: train(trainer, rank, options), nprocs=options.replicas, start_method="fork"
    )


if __name__ == "__main__":
    main()
