"""Keeps two modules in one graph from sharing weights only by their names, or from ceasing to share one.

A notebook's cell that is run again also loads another module under those names. But it is then done with the
earlier one, so only a use of that is refused: a later call, or a step that has calls of both.
"""

from __future__ import annotations

import functools
from collections.abc import Mapping, Sequence
from types import SimpleNamespace
from typing import Any, NoReturn

import stepwise as sw
from stepwise._graph.graph import Implied
from stepwise._graph.origin import graph_error


class Claims(Implied):
    """The tensors for which one loaded module's variables stand."""

    def __init__(self, graph: sw.Graph, tensors: Mapping[sw.Variable, Any], calls: Implied) -> None:
        self._graph, self._tensors, self._calls = graph, tensors, calls
        self._successors: list[tuple[Claims, str]] = []
        """The later modules that have other tensors for some of its variables, each with one's name."""
        for earlier in graph._torch_claims:
            earlier._yield_to(self)
        graph._torch_claims.append(self)

    def _yield_to(self, later: Claims) -> None:
        again = {id(tensor): variable for variable, tensor in later._tensors.items()}
        # One module that is loaded twice is meant to be two copies.
        is_copy = again.keys() == set(map(id, self._tensors.values()))
        for variable, tensor in self._tensors.items():
            if (twin := again.get(id(tensor), variable)) is variable:
                continue
            if variable._original is tensor:
                # It may have been frozen only for the later load, as a teacher is.
                variable._original = SimpleNamespace(requires_grad=variable._trainable)
            if not is_copy:
                self._graph._update_guards.append(functools.partial(_refuse_untied, variable, twin))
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


def _refuse_untied(one: sw.Variable, twin: sw.Variable, updated: sw.Variable, _: str, operands: Any) -> Any:
    if (updated is one or updated is twin) and one._role == twin._role == "Weight":
        raise graph_error(
            "PyTorch module",
            f"two modules share one parameter, which would be trained apart as {one.name!r} and "
            f"{twin.name!r}. Load one module that holds them both, or give each a copy of its own",
        )
    return operands


def _refuse(name: str) -> NoReturn:
    raise graph_error(
        "PyTorch module",
        f"two modules in one graph each have a weight {name!r}, and would share it. Give them different "
        "prefixes in sw.torch.load. To share the weights, load one module and call it twice",
    )
