"""Keeps two modules in one graph from sharing variables only because their weights have the same names.

A notebook's cell that is run again also loads another module under those names. But it is then done with the
earlier one, so only a use of that is refused: a later call, or a step that has calls of both.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any, NoReturn

import stepwise as sw
from stepwise._graph.graph import Implied
from stepwise._graph.origin import graph_error


class Claims(Implied):
    """The tensors for which one loaded module's variables stand."""

    def __init__(self, graph: sw.Graph, tensors: Mapping[sw.Variable, Any], calls: Implied) -> None:
        self._tensors, self._calls = tensors, calls
        self._successors: list[tuple[Claims, str]] = []
        """The later modules that have other tensors for some of its variables, each with one's name."""
        for earlier in graph._torch_claims:
            earlier._yield_to(self)
        graph._torch_claims.append(self)
        self._graph = graph

    def _yield_to(self, later: Claims) -> None:
        loaded_again = {id(it) for it in later._tensors.values()}
        for variable, tensor in self._tensors.items():
            if variable._original is tensor and id(tensor) in loaded_again and variable not in later._tensors:
                # It may have been frozen only for the later load, as a teacher is.
                variable.trainable = variable._trainable
        if taken := [it.name for it, x in self._tensors.items() if later._tensors.get(it, x) is not x]:
            if not self._successors:
                self._graph._implied.append(self)
            self._successors.append((later, taken[0]))

    def check_call(self) -> None:
        if self._successors:
            _refuse(self._successors[0][1])

    def spans(self) -> list[range]:
        return [*self._calls.spans(), *(span for it, _ in self._successors for span in it._calls.spans())]

    def effects(self, used: Sequence[int]) -> list[Any]:
        if used[0] < len(self._calls.spans()) <= used[-1]:
            _refuse(self._successors[0][1])
        return []


def _refuse(name: str) -> NoReturn:
    raise graph_error(
        "PyTorch module",
        f"two modules in one graph each have a weight {name!r}, and would share it. Give them different "
        "prefixes in sw.torch.load. To share the weights, load one module and call it twice",
    )
