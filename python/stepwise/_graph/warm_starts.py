"""Decides, as a step is built, which of its variables start from a checkpoint or a file, and how they fit.

Only then is it known what state an optimizer has added, and which tables are looked up by hashed ids.
"""

from __future__ import annotations

import dataclasses
import warnings
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise import _core
from stepwise._graph import delays, dtypes
from stepwise._graph.hashed_tables import RECORD, hashes_of
from stepwise._graph.nodes import encode
from stepwise._graph.origin import graph_error, user_line
from stepwise.init import REPEAT, Columns, Import, Initializer, Warm

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._graph.variable import Variable

_VARIED = object()
"""Stands for the fill of an array whose elements differ, as those of a mask do."""


class _Plan(NamedTuple):
    start: Import
    source: dict[str, Any]
    fit: Any
    """As the native `Fit`."""
    rest: Any


class WarmStarts:
    """What a graph's variables were declared to start as. `default` is for those that name no source."""

    def __init__(self, graph: Graph, default: Warm | None) -> None:
        self._graph, self._default = graph, default
        self._imports: dict[str, Import] = {}
        self._bookkeeping: set[str] = set()
        """The variables that were declared not to be trainable, as state and counters are."""
        self.own: dict[str, Any] = {}
        """The number or the random initializer that each variable has apart from a source, if it has one."""
        self._fills: dict[str, Any] = {}
        """What new elements would be, for those that are not trainable and start as arrays."""
        self.attached: dict[str, bool] = {}
        """The variables that follow another even if state does not, and whether its source must have them."""
        self.counts_for: dict[str, str] = {}
        """For each count of resets, its variable. It has a meaning only if they began together."""
        self.meanings: dict[tuple[str, str | None], set[str]] = {}
        """By a workspace and a name, the checkpoints that the name has stood for in this graph's compiles."""
        self.unsteady: set[str] = set()
        """The variables whose first values may differ in each process. They never come from a source."""

    def __contains__(self, name: str) -> bool:
        return name in self._imports

    def source_of(self, name: str) -> dict[str, Any]:
        """The native source that a variable was declared with."""
        return self._imports[name].source(name)

    def checkpoints(self, names: list[str]) -> list[tuple[dict[str, Any], bool]]:
        """Each checkpoint that these variables start from, and whether as part of a whole model."""
        found: dict[str, tuple[dict[str, Any], bool]] = {}
        for name in sorted(name for name in names if name in self._imports):
            saved = self.source_of(name).get("Checkpoint")
            if saved and self._graph.variables[name].trainable:
                saved, is_whole = saved | {"variable": None}, self._imports[name].warm is not None
                if is_whole or encode(saved) not in found:
                    found[encode(saved)] = saved, is_whole
        return list(found.values())

    def is_of_whole_model(self, name: str) -> bool:
        """Whether a variable that was declared with a source has it from `sw.init.warm`."""
        return self._imports[name].warm is not None

    def fit_of(self, name: str) -> Any:
        """The native fit of a variable's warm start, if it has one."""
        return None if (plan := self._plan(name)) is None else plan.fit

    def planned_source(self, name: str) -> dict[str, Any]:
        """The native source of a variable's warm start, which is empty if it has none."""
        return {} if (plan := self._plan(name, fits=False)) is None else plan.source

    def own_checkpoint(self, name: str) -> dict[str, Any] | None:
        """The checkpoint that a variable is to start from, unless it only follows another variable."""
        plan = (
            self._plan(name, fits=False)
            if name in self._graph.variables and not self.leader_of(name)
            else None
        )
        return plan.source.get("Checkpoint") if plan else None

    def leader_of(self, name: str) -> str | None:
        """The variable whose warm start this one follows, as its state."""
        leader = self._leader(name) if name in self._bookkeeping and name not in self._imports else None
        return None if leader is None else self.leader_of(leader.name) or leader.name

    def goes_on(self, name: str, workspace: str) -> bool:
        """Whether a variable is to start from itself as last saved, so that keeping it does as well."""
        plan = self._plan(name)
        saved = plan.source.get("Checkpoint") if plan and not isinstance(plan.start.rest, Columns) else None
        if not saved:
            return False
        return (saved["workspace"], saved["variable"], saved["checkpoint"]) == (workspace, name, None)

    def choose(self, name: str, init: Any, trainable: bool) -> Any:
        """What to declare a variable with."""
        if isinstance(init, Warm):
            return init(name, 0)
        is_open = self._default is not None and trainable and name not in self._graph.variables
        return (
            self._default(name, init) if self._default and is_open and not isinstance(init, Import) else init
        )

    def note(self, name: str, init: Any, trainable: bool) -> None:
        """Records a declaration. An optimizer declares its state again, after a user's warm start for it."""
        if name not in self._graph.variables:
            if isinstance(init, Import):
                self._imports[name] = init
            if not trainable:
                self._bookkeeping.add(name)
        if isinstance(init, Initializer) or (not isinstance(init, Import) and not np.ndim(init)):
            self.own.setdefault(name, init)
        elif not (trainable or isinstance(init, Import)) and (self._default or "/" in name):
            self._fills.setdefault(name, _fill_of(init))

    def apply(self, step: _core.Step, trains: bool) -> _core.Step:
        """The step, with a source and a fit for each of its variables that has a warm start."""
        if not self._imports and self._default is None:
            return step
        plans = {name: plan for name, _ in step.outline()[0] if (plan := self._plan(name)) is not None}
        for warm in {plan.start.warm for plan in plans.values()}:
            if warm is not None and (unused := warm.unused_moves()):
                raise graph_error("warm", f"moved= has {unused}, which no variable of the model matches")
            if warm is not None and trains and warm.unused_new():
                # State is matched as it is planned, and some may be of another step.
                for name in self._bookkeeping:
                    self._plan(name, fits=False)
                    warm.is_new(name)
                if unused := warm.unused_new():
                    # The program may have yet to declare them.
                    warnings.warn(
                        f"at {user_line()}: new= has {unused}, which no variable matches", stacklevel=1
                    )
        imports = {
            name: (
                encode([plan.source, plan.fit, plan.start.is_optional, plan.start.is_fork]),
                self._native(name, plan.rest),
            )
            for name, plan in plans.items()
        }
        return step.with_imports(imports) if imports else step

    def refuse_cold(self, session: Any, _: object, explanation: Any) -> None:
        """Refuses a step whose warm start would be ignored, because its variables exist and began cold."""
        warm = (name for name in explanation.unused_initializers if self._plan(name) is not None)
        if cold := [name for name in warm if not self.goes_on(name, session.workspace)]:
            raise graph_error(
                "compile",
                f"the warm start of {cold!r:.400} cannot be made: the workspace has them already, and "
                "they began cold. Use another workspace or session.drop(name), or remove the warm start",
            )

    def _native(self, name: str, rest: Any) -> str | np.ndarray:
        variable = self._graph.variables[name]
        if isinstance(rest, Initializer):
            return rest.encode(name, variable.shape)
        return dtypes.to_array(rest, variable.dtype)

    def _plan(self, name: str, fits: bool = True) -> _Plan | None:
        variable, start = self._graph.variables[name], self._imports.get(name)
        is_afresh = name in self.unsteady or name in self._graph._tallies
        if start is None and name in self._bookkeeping and not is_afresh:
            if (leader := self._leader(name)) is not None:
                return self._following(variable, leader)
            if self._default is not None and not self._counts_one_run(name):
                own = self.own.get(name)
                if isinstance(found := self._default(name, self._fills.get(name, own or 0)), Import):
                    given = None if found.rest is _VARIED else found.rest
                    start = dataclasses.replace(found, rest=given, is_optional=own is not None)
        if start is None:
            return None
        rest = self.own.get(name, 0) if start.is_optional and start.rest is None else start.fill
        return _Plan(start, start.source(name), self._fit(variable, start) if fits else None, rest)

    def _counts_one_run(self, name: str) -> bool:
        """A dataset's position is no part of a model."""
        graph = self._graph
        is_of_dataset = any(name.startswith(f"{data.name}/") for data in graph._datasets)
        is_of_dataset = is_of_dataset and graph.variables[name]._role == "State"
        return is_of_dataset or name in graph._side_effects

    def _leader(self, name: str) -> Variable | None:
        """The variable `NAME`, for one that is called `NAME/...`."""
        while name := name.rpartition("/")[0]:
            if name in self._graph.variables:
                return self._graph.variables[name]
        return None

    def _following(self, state: Variable, leader: Variable) -> _Plan | None:
        plan, is_needed = self._plan(leader.name), self.attached.get(state.name, False)
        if plan is None or "Upload" in plan.source:
            return None
        warm, part, rest = plan.start.warm, state.name.removeprefix(leader.name), plan.start.rest
        is_new = warm is not None and warm.is_new(state.name, *(it + part for it in plan.start.names))
        if state.name not in self.attached and (is_new or not plan.start.state):
            return None
        if part == RECORD and isinstance(rest, Columns) and rest.axis % leader.ndim == 0:
            # Rows that are moved by hand may be moved to suit another hash.
            return None
        ((kind, fields),), fit = plan.source.items(), plan.fit
        key = "variable" if kind == "Checkpoint" else "tensor"
        source = {kind: fields | {key: fields[key] + part}}
        if not state.shape or part in (RECORD, delays.RECORD):
            fit = "Exact"
        elif isinstance(fit, dict) and "Moved" in fit:
            axes = fit["Moved"]["axis"] + 1
            fit = fit if state.shape[:axes] == leader.shape[:axes] else "Exact"
        start = dataclasses.replace(plan.start, is_optional=not is_needed and state.name in self.own)
        own = self.own.get(state.name, 0)
        if fit != "Exact" and "Repeat" not in fit and state.name in self._fills.keys() - self.attached.keys():
            fill = self._fills[state.name]
            fit, own = (_without_new_elements(state, fit), 0) if fill is _VARIED else (fit, fill)
        return _Plan(start, source, fit, own)

    def _fit(self, variable: Variable, start: Import) -> Any:
        rest = start.rest
        if rest is None:
            return "Exact"
        if isinstance(rest, Columns):
            return {"Moved": rest.encode(variable.name, variable.shape)}
        is_hashed, columns = hashes_of(variable)
        if not isinstance(rest, str):
            return "SameRows" if is_hashed else "Corner"
        assert rest == REPEAT
        # A hash of more ids than there are rows is reduced further, in a way that is not known here.
        columns = {it for it in columns if it.is_column or it.buckets <= len(variable)}
        columns = {it for it in columns if not it.is_fixed(len(variable))}
        if len(columns) > 1 or any(it.buckets != len(variable) for it in columns):
            raise graph_error(
                f"variable {variable.name!r}",
                f"repeating its rows keeps ids' values only if all are hashed alike to its {len(variable)} "
                f"rows, and its columns are hashed to {sorted(it.buckets for it in columns)}",
            )
        return {"Repeat": {"reserved": max((it.reserve for it in columns), default=start.reserved)}}


def _fill_of(init: Any) -> Any:
    """The number that all of an array is, if there is one."""
    values = np.asarray(init)
    # A sample spares reading a large mapped one.
    is_even = values.size and all(it.min() == it.max() for it in (values.flat[:4096], values))
    return values.item(0) if is_even else _VARIED


def _without_new_elements(state: Variable, fit: Any) -> Any:
    """The fit of state whose array gives no new elements. The compile refuses a shape that needs any."""
    if "Moved" not in fit:
        return "Exact"
    filled = sum(it["to"]["end"] - it["to"]["start"] for it in fit["Moved"]["runs"])
    if filled < state.shape[fit["Moved"]["axis"]]:
        raise graph_error(
            f"variable {state.name!r}",
            "its array cannot give its new elements: give it a warm start of its own",
        )
    return fit
