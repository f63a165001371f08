"""`stepwise bench sequence` and `long_sequence` in PyTorch, with a replica on a thread for each core.

Its batches are made beforehand. Try each option, and compare with the fastest.
"""

from __future__ import annotations

import argparse
import itertools
import json
import math
import os
import time
from concurrent.futures import ThreadPoolExecutor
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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=SIZES)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--replicas", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--mkl", action="store_true", help="use PyTorch's own linear layers")
    parser.add_argument("--compile", action="store_true", help="use torch.compile")
    options = parser.parse_args()
    size, replicas = SIZES[options.name], options.replicas
    torch.set_num_threads(1)
    cores = itertools.cycle(os.sched_getaffinity(0))

    def take_a_core() -> None:
        torch.set_num_threads(1)
        os.sched_setaffinity(0, [next(cores)])

    pool = ThreadPoolExecutor(replicas, initializer=take_a_core)
    tower = Tower(size, nn.Linear if options.mkl else OneDnnLinear)
    forward, weights = torch.compile(tower) if options.compile else tower, list(tower.parameters())
    table = torch.randn(ITEMS, size.width) / math.sqrt(size.width)
    table_squares, *squares = (torch.full_like(it, INITIAL_ACCUMULATOR) for it in (table, *weights))
    batches = [[batch(size) for _ in range(replicas)] for _ in range(16)]

    def replica(examples: tuple[Tensor, Tensor, Tensor]) -> tuple[Tensor, ...]:
        ids, is_present, labels = examples
        rows = functional.embedding(ids, table).requires_grad_()
        loss = functional.binary_cross_entropy_with_logits(forward(rows, is_present), labels) / replicas
        of_rows, *of_weights = torch.autograd.grad(loss, [rows, *weights])
        return loss.detach(), ids.flatten(), of_rows.flatten(0, 1), *of_weights

    def step(number: int) -> float:
        losses, ids, of_rows, *of_weights = zip(*pool.map(replica, batches[number % 16]), strict=True)

        @torch.no_grad()
        def update(share: int) -> None:
            picks = [(it % replicas == share).nonzero()[:, 0] for it in ids]
            own, terms = (
                torch.cat([it.index_select(0, at) for it, at in zip(parts, picks, strict=True)])
                for parts in (ids, of_rows)
            )
            rows, inverse = own.unique(return_inverse=True)
            grad = torch.zeros(len(rows), size.width).index_add_(0, inverse, terms)
            summed = table_squares.index_select(0, rows).addcmul_(grad, grad)
            table_squares.index_copy_(0, rows, summed)
            table.index_add_(0, rows, grad.div_(summed.sqrt_()).mul_(-RATE))
            for at in range(share, len(weights), replicas):
                grad = sum(of_weights[at][1:], of_weights[at][0])
                weights[at].addcdiv_(grad, squares[at].addcmul_(grad, grad).sqrt(), value=-RATE)

        list(pool.map(update, range(replicas)))
        return float(sum(losses))

    replica(batches[0][0])
    first_loss, _ = step(0), step(1)
    began, processor, losses = time.perf_counter(), time.process_time(), list[float]()
    while (elapsed := time.perf_counter() - began) < options.seconds:
        losses.append(step(2 + len(losses)))
    figures = {
        "examples_per_second": round(len(losses) * replicas * size.examples / elapsed, 1),
        "core_ms_per_step": round(1000 * (time.process_time() - processor) / len(losses), 1),
        "first_loss": first_loss,
        "last_loss": losses[-1],
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
