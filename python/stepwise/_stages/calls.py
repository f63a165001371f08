"""Adds a call of a user's own code to a graph, with a seed that differs by step, call and replica."""

from __future__ import annotations

import collections
import contextvars
import functools
import itertools
import zlib
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise import random
from stepwise._graph import conditions
from stepwise._graph.graph import Graph, Implied
from stepwise._graph.nodes import encode, watchers
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.update import Update
from stepwise._ops.base import spec

if TYPE_CHECKING:
    from stepwise._session.built import BuiltStep
    from stepwise._stages.packing import Packed

_COUNTER = "stage_counter"
_MOST_RETRIABLE = 4096
"""A step that does not train remembers its seeds for so many made-up keys. An older one conflicts."""


class Result(NamedTuple):
    """What some code must give. A length of None may be any."""

    shape: Sequence[int | Tensor | None]
    dtype: np.dtype


class _Seeds(Implied):
    """A step that uses any of a graph's stages counts itself, unless it is fed its number."""

    def __init__(self, graph: Graph) -> None:
        nodes, self._calls = graph._nodes, itertools.count()
        with graph.place():
            self._counter = graph.variable(_COUNTER, (), "int64", trainable=False)._used_as("State")
        self.step = Tensor(nodes, nodes.add_outside(spec("identity"), [nodes.value(self._counter)]))
        graph._side_effects.add(_COUNTER)
        graph._implied.append(self)

    def draw(self) -> Tensor:
        return random.integers((), 0, 2**62, seed=next(self._calls), counter=self.step)

    def spans(self) -> list[range]:
        return [range(self.step._node, self.step._node + 1)]

    def effects(self, used: Sequence[int]) -> list[Any]:
        return [self._count]

    @functools.cached_property
    def _count(self) -> Update:
        return contextvars.Context().run(self._counter.add, 1)


def step_numbers(step: BuiltStep) -> list[Tensor]:
    """What to feed a number, so that a step which does not train has seeds and yet leaves the count alone."""
    if (graph := step.graph) is None or _COUNTER not in graph.variables:
        return []
    updated = set(step.native.updated_variables())
    if _COUNTER not in updated or updated - graph._side_effects - graph._tallies:
        return []
    return [it.step for it in graph._implied if isinstance(it, _Seeds)]


class Numbering:
    """What the runs of one such step are fed. A retry gets the same, and none gets a number of training's."""

    def __init__(self) -> None:
        self._runs, self._recent = itertools.count(), collections.OrderedDict[str, int]()

    def of(self, key: str | None, token: str) -> int:
        """A key that begins with the session's `token` is made up, and a serial run would make up another."""
        if key is None:
            return ~next(self._runs)
        if not key.startswith(token):
            return 1 << 62 | zlib.crc32(key.encode(errors="replace"))
        if (number := self._recent.get(key)) is None:
            number = self._recent[key] = ~next(self._runs)
            if len(self._recent) > _MOST_RETRIABLE:
                self._recent.popitem(last=False)
        return number


def add_stage(
    graph: Graph,
    name: str,
    code: Packed,
    arguments: Sequence[Tensor],
    differentiable: Sequence[int],
    results: Sequence[Result],
    is_deterministic: bool,
    kept: Sequence[int] = (),
    only_for: Mapping[int, Sequence[int]] | None = None,
) -> list[Tensor]:
    """Gives its results. The arguments at the `differentiable` positions have gradients, and those at the
    `kept` ones are given to the code only when they have changed. `only_for` names the results that
    depend on an argument, unless all may.
    """
    if conditions.in_loop.get() or watchers.get():
        raise graph_error(name, "your own code cannot run inside a branch or a loop: put that in the code")
    seeds = next((it for it in graph._implied if isinstance(it, _Seeds)), None) or _Seeds(graph)
    forward: dict[str, Any] = {
        "code": code.text,
        "digest": code.digest,
        "differentiable": list(differentiable),
        "only_for": list((only_for or {}).items()),
    }
    forward |= {"kept": list(kept), "packages": code.packages}
    stage = {
        "name": name[:100],
        "pass": {"forward": forward},
        "results": [(it.dtype.name, list(map(_axis, it.shape))) for it in results],
        "is_deterministic": bool(is_deterministic),
    }
    operation = encode({"Pure": {"stage": stage}})
    lengths = [length for it in results for length in it.shape if isinstance(length, Tensor)]
    return emit_all(operation, [*lengths, seeds.draw(), *arguments], graph._nodes)[: len(results)]


def _axis(length: int | Tensor | None) -> Any:
    return "free" if length is None else "given" if isinstance(length, Tensor) else {"fixed": length}
