"""From a user's fetches and updates to the step that a session compiles, and from feeds to its arrays."""

from __future__ import annotations

import functools
import json
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np

from stepwise import _core
from stepwise._graph import dtypes, rounding
from stepwise._graph.delays import Training, trainings_in
from stepwise._graph.gradients import SparseRows
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import PARAMETER, Nodes, Value, host
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Shape, Tensor
from stepwise._graph.update import Update, effect_nodes, flatten_effects
from stepwise.errors import StepFailed

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph


@dataclass(frozen=True, eq=False)
class Feed:
    """One tensor that a step must be fed, under its `name` if it is an input, or under the tensor itself."""

    tensor: Tensor
    name: str
    origin: str
    is_distinct: bool = False
    """Whether it is the ids of a gradient from `sw.grad`, whose rows no optimizer adds up."""

    @property
    def key(self) -> str | Tensor:
        """The usual key: an input's name, or else the tensor."""
        graph = self.tensor.graph
        return self.name if graph is not None and graph.inputs.get(self.name) is self.tensor else self.tensor

    @property
    def dtype(self) -> np.dtype:
        return self.tensor.dtype

    @property
    def shape(self) -> Shape:
        return self.tensor.shape

    def pick(self, feeds: Mapping[Any, Any]) -> np.ndarray:
        """Its value among `feeds`, as an array of its type. The shape is for the native step to check."""
        if self.name not in feeds and self.tensor not in feeds:
            raise self._failure("it was not fed")
        try:
            array = dtypes.to_array(feeds[self.name if self.name in feeds else self.tensor], self.dtype)
        except ValueError as error:
            raise self._failure(f"it takes {self.dtype}, but {error}") from None
        if self.is_distinct and np.unique(array).size < array.size:
            raise self._failure("the ids that sw.grad gives must be distinct: make sw.SparseRows of inputs")
        return array

    def _failure(self, message: str) -> StepFailed:
        return StepFailed.of(f"input '{self.name}'", message, self.origin)


@dataclass(frozen=True, eq=False)
class BuiltStep:
    """A native step, and the Python names of what goes in and what comes out."""

    native: _core.Step
    graph: Graph | None
    feeds: tuple[Feed, ...]
    """In the native step's order."""
    fetch_keys: tuple[Hashable, ...]
    """In the native step's order: a mapping's keys, or else 0, 1, 2 and so on."""
    resets: frozenset[str]
    """The variables of the metrics that it resets whenever it runs."""
    trainings: Sequence[Training] = ()
    """What its optimizers do to each variable."""

    @functools.cached_property
    def declared(self) -> list[str]:
        """The names of its variables."""
        return [name for name, _ in self.native.outline()[0]]

    @property
    def held_arrays(self) -> dict[str, np.ndarray]:
        """The initial values of its variables that the native step does not carry."""
        held = {} if self.graph is None else self.graph._held_arrays
        imports = self.native.imports() if held else []
        return {
            name: held[name] for name, _, source in imports if name in held and "Upload" in json.loads(source)
        }

    def fed_intermediates(self, feeds: Mapping[Any, Any]) -> tuple[Tensor, ...]:
        """The keys of `feeds` that are tensors but not inputs. Each set of them needs a step of its own."""
        tensors = [key for key in feeds if isinstance(key, Tensor)]
        inputs = set(self.graph.inputs.values()) if tensors and self.graph is not None else ()
        return tuple(
            sorted((tensor for tensor in tensors if tensor not in inputs), key=lambda x: (x._node, x._output))
        )

    def order_feeds(self, feeds: Mapping[Any, Any]) -> list[np.ndarray]:
        """The arrays for the native step. Inputs of the graph that this step does not need are ignored."""
        inputs = {} if self.graph is None else self.graph.inputs
        for key in feeds:
            if not isinstance(key, Tensor) and key not in inputs:
                raise StepFailed(f"the graph has no input {key!r}, only {list(inputs)}", f"input {key!r}")
        return [feed.pick(feeds) for feed in self.feeds]


@exclusive
def build_step(fetch: Any = None, updates: Any = (), feed: Iterable[Tensor | str] = ()) -> BuiltStep:
    """Prunes a graph to one step, or raises `GraphError`.

    `fetch` is a mapping of tensors, a sequence of them, one tensor or None. `updates` is any nesting of
    updates, and of tensors that must be computed although they are not fetched, such as checks. `feed` names
    intermediate tensors that will be fed; the inputs that the step needs are found without it.
    """
    fetches = _by_key(fetch)
    effects = flatten_effects(updates, "compile")
    if not fetches and not effects:
        raise graph_error("compile", "a step needs something to fetch or to update")
    nodes = host([*fetches.values(), *effects])
    fed = list(dict.fromkeys(_fed_tensor(nodes, key) for key in feed))
    fed_values, fetched = ([nodes.value(tensor) for tensor in it] for it in (fed, fetches.values()))
    roots = [node for effect in effects for node in effect_nodes(nodes, effect)]
    computed = [value[0] for value in fetched if value not in fed_values]
    roots += _implied_nodes(nodes, fed_values, roots + computed)
    for tensor in fed:
        nodes.refuse_if_outlined(tensor, roots + computed, "feed")
    if nodes.graph is not None:
        _refuse_fed_variables(nodes.graph, fed_values)
        _match_copies(nodes.graph)
        rounding.refuse_additions_that_undo(nodes, fed_values, roots + computed)
        roots += nodes.graph._state_writers.checks(fed_values, roots + computed)
    plotted = _plotted(nodes, fetches, bool(effects))
    native = nodes.native.prune(fed_values, fetched, roots, plotted)
    if indexes := _lacking_indexes(nodes, native):
        native = nodes.native.prune(fed_values, fetched, roots + indexes, plotted)
    trainings = trainings_in(nodes.graph, roots + computed)
    native = native if nodes.graph is None else nodes.graph._warm_starts.apply(native, bool(trainings))
    for check in () if nodes.graph is None else nodes.graph._write_checks:
        check(dict.fromkeys(native.updated_variables()))
    _refuse_if_idle(nodes, [effect for effect in effects if isinstance(effect, Tensor)])
    for name, origin in native.inputs():
        if name.startswith(PARAMETER):
            raise graph_error("compile", f"a tensor from inside the loop at {origin} is used outside it")
    inputs = {} if nodes.graph is None else nodes.graph.inputs
    feeds = tuple(
        Feed(fed[position], name, origin, fed_values[position] in nodes.distinct_ids)
        if position < len(fed)
        else Feed(inputs[name], name, origin)
        for position, (name, origin) in enumerate(native.inputs())
    )
    resets = _resets(nodes, fed_values, roots + computed)
    return BuiltStep(native, nodes.graph, feeds, tuple(fetches), resets, trainings)


def _refuse_fed_variables(graph: Graph, fed: list[Value]) -> None:
    """But for a dataset's position beside the index of its batch, which `sw.evaluate` feeds alike."""
    nodes = {node for node, _ in fed}
    allowed = {it.position.name for it in graph._datasets if it._batch and it._taken._node in nodes}
    for name, variable in [*graph.variables.items()] if fed else ():
        if variable._node in nodes and name not in allowed:
            raise graph_error(f"read of '{name}'", "a variable cannot be fed: assign to it")


def _match_copies(graph: Graph) -> None:
    """The loss of a dataset's position or a metric would roll back weights that all have two copies."""
    if min((it.copies for it in [*graph.variables.values()] if it.trainable), default=1) > graph.copies:
        for name in graph._side_effects | graph._tallies:
            if (variable := graph.variables.get(name)) is not None:
                variable.copies = 2
                graph._nodes.native.raise_copies(variable._index, 2)


def _lacking_indexes(nodes: Nodes, step: _core.Step) -> list[int]:
    """A table by key is known by its index, so neither is made alone. These reads move no data."""
    tables = [] if nodes.graph is None else [it.table for it in nodes.graph._upkeeps.values()]
    names = {name for name, _ in step.outline()[0]} if tables else set()
    halved = [it for it in tables if (it.name in names) != (it.keys.name in names)]
    return [(it.keys if it.name in names else it.weight)._node for it in halved]


def _resets(nodes: Nodes, fed: list[Any], roots: list[int]) -> frozenset[str]:
    """The metrics that a step resets. An update by hand that follows may put the old counts back."""
    if nodes.graph is None or not nodes.graph._resets:
        return frozenset()
    changes = sorted((nodes.graph._resets | nodes.graph._tally_edits).items())
    uses = nodes.native.uses(fed, roots, [(node, node + 1) for node, _ in changes])
    last = {name: node for (node, name), is_used in zip(changes, uses, strict=True) if is_used}
    return frozenset(name for name, node in last.items() if node in nodes.graph._resets)


def _plotted(nodes: Nodes, fetches: Mapping[Hashable, Tensor], updates: bool) -> list[tuple[int, str]]:
    """The position and the name of each scalar that the dashboard plots: those with names, and any loss."""
    losses, plotted = () if nodes.graph is None else nodes.graph._losses, []
    for position, (key, tensor) in enumerate(fetches.items()):
        if not tensor.ndim and (isinstance(key, str) or tensor in losses):
            name = key if isinstance(key, str) else "loss"
            plotted.append((position, name if updates else f"{name} (evaluation)"))
    return plotted


def _implied_nodes(nodes: Nodes, fed: list[Value], roots: list[int]) -> list[int]:
    """The updates and checks that come with the parts of the graph that these nodes need."""
    effects, known = [], dict[range, bool]()

    def are_used(spans: Sequence[range]) -> list[bool]:
        if new := [it for it in spans if it not in known]:
            known.update(
                zip(new, nodes.native.uses(fed, roots, [(it.start, it.stop) for it in new]), strict=True)
            )
        return [known[it] for it in spans]

    every = [] if nodes.graph is None else nodes.graph._implied
    # Each question goes through the whole graph, so all are asked together. Effects may add spans, though.
    are_used([span for implied in every for span in implied.spans()])
    for implied in every:
        if any(uses := are_used(implied.spans())):
            effects += implied.effects([position for position, is_used in enumerate(uses) if is_used])
    return [node for effect in effects for node in effect_nodes(nodes, effect)]


def _refuse_if_idle(nodes: Nodes, effects: list[Tensor]) -> None:
    """`v += 1` makes a tensor, and a step with that for its update would run and change nothing."""
    if not effects:
        return
    operations = nodes.native.prune([], [], [nodes.value(x)[0] for x in effects]).operations()
    may_act = ("check", "check_finite", "cond", "scan", "while_loop")
    if not any(name in may_act or " to '" in name for name, _ in operations):
        advice = "A variable is changed by v.assign(x) or v.add(x), and not by `v += x`"
        raise graph_error("compile", f"{effects[0]!r} is in updates=, but updates nothing. {advice}")


def _by_key(fetch: Any) -> dict[Hashable, Tensor]:
    if isinstance(fetch, Mapping):
        fetches = dict(fetch)
    elif isinstance(fetch, Sequence) and not isinstance(fetch, str):
        fetches = dict(enumerate(fetch))
    else:
        fetches = {} if fetch is None else {0: fetch}
    for key, tensor in fetches.items():
        if isinstance(tensor, Update):
            raise graph_error("compile", f"fetch {key!r} is an update, not a tensor: pass it in updates=")
        if isinstance(tensor, SparseRows):
            raise graph_error(
                "compile", f"fetch {key!r} is sparse: fetch its .ids and .values, or .to_dense()"
            )
        if not isinstance(tensor, Tensor):
            raise graph_error("compile", f"fetch {key!r} is {tensor!r:.80}, which is not a tensor")
    return fetches


def _fed_tensor(nodes: Nodes, key: Tensor | str) -> Tensor:
    if isinstance(key, Tensor):
        return key
    if nodes.graph is None or key not in nodes.graph.inputs:
        raise graph_error("compile", f"the graph has no input {key!r}")
    return nodes.graph.inputs[key]
