"""Keeps two modules in one graph from sharing weights only by their names, or from ceasing to share one."""

from __future__ import annotations

import functools
from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any

import stepwise as sw
from stepwise._graph.origin import graph_error


def refuse_taken(graph: sw.Graph, tensors: Mapping[str, Any]) -> None:
    """Given a module's tensors by their variables' names, none may be that of another tensor."""
    for claimed in graph._torch_claims:
        for variable, tensor in claimed.items():
            if tensors.get(variable.name, tensor) is not tensor:
                raise graph_error(
                    "torch.load",
                    f"the module that was loaded at {variable.origin} also has a weight {variable.name!r}, "
                    "and the two would share it. Give them different prefixes. To replace that module, begin "
                    "again with a new sw.Graph(). To share the weights, load one module and call it twice",
                )
    claimed_names = {it.name for claimed in graph._torch_claims for it in claimed}
    for name in sorted(tensors.keys() & graph.variables.keys() - claimed_names):
        # A load that failed part of the way may have left it.
        if (variable := graph.variables[name])._original is not tensors[name]:
            raise graph_error(
                "torch.load",
                f"the variable {name!r} was declared at {variable.origin}, and would take the place of the "
                "module's weight. Give the module a prefix, or pass init= to start that weight otherwise",
            )


def claim(graph: sw.Graph, tensors: Mapping[sw.Variable, Any]) -> None:
    """Records the tensors for which a loaded module's variables stand."""
    again = {id(tensor): variable for variable, tensor in tensors.items()}
    for claimed in graph._torch_claims:
        # One module that is loaded twice is meant to be two copies.
        is_copy = again.keys() == set(map(id, claimed.values()))
        for variable, tensor in claimed.items():
            if (twin := again.get(id(tensor), variable)) is variable:
                continue
            if variable._original is tensor:
                # It may have been frozen only for the later load, as a teacher is.
                variable._original = SimpleNamespace(requires_grad=variable._trainable)
            if not is_copy:
                graph._update_guards.append(functools.partial(_refuse_untied, variable, twin))
    graph._torch_claims.append(tensors)


def _refuse_untied(one: sw.Variable, twin: sw.Variable, updated: sw.Variable, _: str, operands: Any) -> Any:
    if (updated is one or updated is twin) and one._role == twin._role == "Weight":
        raise graph_error(
            "PyTorch module",
            f"two modules share one parameter, which would be trained apart as {one.name!r} and "
            f"{twin.name!r}. Load one module that holds them both, or give each a copy of its own",
        )
    return operands
