"""The graph: where inputs and variables are declared, and where placement and order are asked for."""

from __future__ import annotations

import collections
import itertools
import warnings
import zlib
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING, Any

import numpy as np

from stepwise._graph import dtypes
from stepwise._graph.arguments import as_int, as_lengths
from stepwise._graph.delays import Training
from stepwise._graph.hashed_tables import refuse_other_hashes
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import Nodes, Scope, ambient, encode, native_type, setting, watchers
from stepwise._graph.optimizer_state import StateWriters
from stepwise._graph.origin import graph_error, user_line
from stepwise._graph.tensor import Tensor, emit
from stepwise._graph.update import effect_nodes, flatten_effects, require_conditions
from stepwise._graph.variable import Variable
from stepwise._graph.warm_starts import WarmStarts
from stepwise._ops.base import constant, pure
from stepwise.init import Import, Initializer, Warm

CARRIED_BYTES = 16 << 20
"""Steps carry this much of a graph's initial arrays to the leader. The rest go around it."""
SMALL_BYTES = 4 << 10

if TYPE_CHECKING:
    from stepwise._graph.upkeep import Upkeep
    from stepwise.data import Dataset


_AFRESH = "To change it, begin again with a new sw.Graph()"
IN_WORKSPACE = (
    "the workspace has it already. To start afresh, use another workspace, or session.drop(name) for it and "
    "for its state, which is named NAME/..."
)


class Implied(ABC):
    """Updates and checks that a step gets, without asking, by using certain parts of a graph.

    A control edge would bring them in too, but would make those parts wait for them.
    """

    @abstractmethod
    def spans(self) -> list[range]:
        """The nodes of each part."""

    @abstractmethod
    def effects(self, used: Sequence[int]) -> list[Any]:
        """What a step gets if it uses just the parts at these positions, of which there is at least one."""


class Graph:
    """Operations on tensors. Building one computes nothing: a session compiles part of it into a step.

    `copies` is the default for its variables. With `init=sw.init.warm(...)` they all start from a checkpoint.
    """

    def __init__(self, *, copies: int = 1, init: Warm | None = None) -> None:
        if not isinstance(init, Warm | None):
            raise graph_error("Graph", f"init must be made by sw.init.warm, and is {init!r:.80}")
        self.copies = as_int(copies, "Graph", "copies", range(1, 3))
        self.hashes_unchanged = False
        """Set it to say that tables with no record of their hash are hashed as their rows were trained."""
        self._nodes = Nodes(self)
        self._warm_starts = WarmStarts(self, init)
        self._carried_bytes = 0
        # The initial arrays that steps do not carry, by their variables' names.
        self._held_arrays: dict[str, np.ndarray] = {}
        self.inputs: dict[str, Tensor] = {}
        """The inputs, by name."""
        self.variables: dict[str, Variable] = {}
        """The variables, by name, optimizers' state among them."""
        self._named_after: dict[str, dict[str, Variable]] = collections.defaultdict(dict)
        """For any name, the variables that are called `NAME/...`."""
        self._elastic_rows: dict[str, tuple[int, ...]] = {}
        """For a table that has room only for its written rows, the lengths of the `NAME/...` that do too."""
        self._datasets: list[Dataset] = []
        self._initializers: dict[str, Any] = {}
        """A digest of what each variable was declared to start as."""
        self._older_initializers: dict[str, Callable[..., bool]] = {}
        """For some variables, whether a session has them as an older release declared them, given a step."""
        self._compile_checks: list[Callable[..., None]] = [
            self._warm_starts.refuse_cold,
            refuse_other_hashes,
            self._warn_of_held_arrays,
        ]
        """Each may refuse a step, given the session that has compiled it, the step and its explanation."""
        self._write_checks: list[Callable[[Mapping[str, Any]], None]] = []
        """Each may refuse a change of variables, given the values written to each, or None for a step."""
        self._update_guards: list[Callable[..., tuple[Tensor, ...]]] = []
        """Each may add checks to an update's operands, given its variable, its kind and those."""
        self._losses: set[Tensor] = set()
        """What optimizers have been asked to minimize."""
        self._gradient_nodes: dict[Tensor, list[int]] = {}
        """For each table by key, the node of each gradient that has been taken of its rows."""
        self._upkeeps: dict[str, Upkeep] = {}
        """That of each table by key."""
        self._state_writers = StateWriters(self._nodes)
        self._onnx_calls = itertools.count()
        """Numbers the calls of ONNX models that may drop elements."""
        self._torch_claims: list[Mapping[Variable, Any]] = []
        """For each PyTorch module that has been loaded, the tensor of each of its variables."""
        self._other_names: dict[str, list[str]] = {}
        """What each tied weight would be called if its module had made its layers in another order."""
        self._onnx_claims: dict[str, int] = {}
        """A checksum of the first value of each variable that an ONNX model has declared."""
        self._trainings: list[Training] = []
        self._implied: list[Implied] = []
        self._side_effects: set[str] = set()
        """The variables that a step updates without being asked to, such as a dataset's position."""
        self._tallies: set[str] = set()
        """The variables in which metrics count."""
        self._resets: dict[int, str] = {}
        """By node, the variable that each reset of a metric clears, unless it has a condition."""
        self._tally_edits: dict[int, str] = {}
        """By node, the metric's variable that each update by hand changes."""

    def __repr__(self) -> str:
        return f"Graph({len(self._nodes.native)} operations, {len(self.variables)} variables)"

    @exclusive
    def input(self, name: str, shape: int | Sequence[int | None], dtype: Any = "float32") -> Tensor:
        """A tensor that is fed to each step under `name`. A length of None may differ from step to step.

        Declaring it again in the same way gives the same tensor, so a notebook's cell can be run twice.
        """
        operation = f"input {name!r}"
        if not isinstance(name, str):
            raise graph_error(operation, "a name is a string")
        shape, dtype = as_lengths(shape, operation, free=True), dtypes.as_dtype(dtype, operation, stored=True)
        if (existing := self.inputs.get(name)) is not None:
            if (existing.shape, existing.dtype) != (shape, dtype):
                raise graph_error(
                    operation, f"each input needs a name of its own, and this one is {existing!r}. {_AFRESH}"
                )
            return existing
        ty = native_type(dtype, shape)
        # Every later use shares the input, so it must not bring in what an enclosing block waits for.
        with self._nodes.scoped(after=()):
            self.inputs[name] = emit(encode({"Input": {"name": name, "ty": ty}}), nodes=self._nodes)
        return self.inputs[name]

    def constant(self, value: Any, dtype: Any = None) -> Tensor:
        """A fixed tensor. Arrays and numbers become constants by themselves wherever they meet a tensor."""
        dtype = None if dtype is None else dtypes.as_dtype(dtype, "constant", stored=True)
        return constant(value, dtype, "constant", self._nodes)

    @exclusive
    def variable(
        self,
        name: str,
        shape: int | Sequence[int],
        dtype: Any = "float32",
        init: Initializer | Import | Any = 0,
        shards: int = 1,
        trainable: bool = True,
        copies: int | None = None,
    ) -> Variable:
        """A named tensor that lives in the workspace, divided by row into `shards` ranges.

        The first step to use the name creates it from `init`: a number, an array, or one of `sw.init`. Other
        graphs share it by declaring the same name, shape, type and shards, and their `init` is then unused:
        if it is another than the first, and not the default, there is a warning.
        A large array is copied now, unless it is read-only or a `numpy.memmap`: those are read at `compile`.
        `trainable` says whether an optimizer takes it on when it is not told which variables to train.
        If two declarations in one graph differ in that, such an optimizer raises.

        With `copies=2` each shard is kept on two machines, so that losing either loses no step. A variable
        has the most copies that any graph has asked for.
        """
        operation = f"variable {name!r}"
        if not isinstance(name, str):
            raise graph_error(operation, "a name is a string")
        shape, dtype = as_lengths(shape, operation), dtypes.as_dtype(dtype, operation, stored=True)
        shards = as_int(shards, operation, "shards", range(1, 2**32))
        copies = self.copies if copies is None else as_int(copies, operation, "copies", range(1, 3))
        existing = self.variables.get(name)
        if existing is not None and (existing.shape, existing.dtype, existing.shards) != (
            shape,
            dtype,
            shards,
        ):
            wanted = f"{dtype}, shape={shape}, shards={shards}"
            raise graph_error(operation, f"({wanted}) is not the {existing!r} from {existing.origin}")
        init = self._warm_starts.choose(name, init, trainable)
        try:
            first, held = self._first_value(name, shape, dtype, init)
        except ValueError as error:
            raise graph_error(operation, f"bad initial value: {error}") from None
        origin = user_line()
        self._warm_starts.note(name, init, trainable)
        digest = _digest(held if held is not None else first[1] or first[0])
        if existing is not None:
            # An optimizer declares its state afresh, after the user has declared a warm start for it.
            is_fallback = name in self._warm_starts and not isinstance(init, Import)
            if digest not in (None, self._initializers[name]) and not is_fallback:
                warn_of_unused_initializers([name], f"it was declared at {existing.origin}. {_AFRESH}")
            if bool(trainable) != existing._was_declared_trainable:
                existing._disputed_at = origin
            existing.copies = max(existing.copies, copies)
            self._nodes.native.raise_copies(existing._index, copies)
            return existing
        self._initializers[name] = digest
        index = self._nodes.native.declare(
            name, (dtype.name, shape), (shards, copies), first, self._nodes.scope, origin
        )
        if held is not None:
            self._held_arrays[name] = held
        # The read is shared by every use of the variable, so no enclosing block applies to it.
        read = self._nodes.native.add(encode({"Read": index}), [], None, origin)
        self.variables[name] = Variable(self._nodes, read, index, name, shards, copies, trainable, origin)
        for end in (at for at, letter in enumerate(name) if letter == "/"):
            self._named_after[name[:end]][name] = self.variables[name]
        # An export has only an elastic variable's written rows, and one number for all the others.
        if not isinstance(first[0], str) and not first[0].ndim and held is None:
            self._make_elastic_if_by_row(self.variables[name])
        return self.variables[name]

    def _make_elastic_if_by_row(self, variable: Variable) -> None:
        """That is, if it is named after an elastic table by key, and has a row for each row or bucket."""
        name, shape = variable.name, variable.shape
        tables = (name[:at] for at, letter in enumerate(name) if letter == "/")
        if shape and 0 not in shape and any(shape[0] in self._elastic_rows.get(it, ()) for it in tables):
            self._nodes.native.make_elastic(variable._index)

    def _first_value(
        self, name: str, shape: tuple[int, ...], dtype: np.dtype, init: Any
    ) -> tuple[tuple[str | np.ndarray, str | None], np.ndarray | None]:
        """The native initializer and source, and the array if it is too large for a step to carry."""
        source, rest = (encode(init.source(name)), init.fill) if isinstance(init, Import) else (None, init)
        if isinstance(rest, Import):
            raise ValueError("`rest` is a number or a random initializer")
        if isinstance(rest, Initializer):
            return (rest.encode(name, shape), source), None
        array = dtypes.to_array(rest, dtype)
        is_small = array.nbytes <= max(SMALL_BYTES, CARRIED_BYTES - self._carried_bytes)
        if is_small or source is not None:
            self._carried_bytes += array.nbytes
            return (array, source), None
        if array.shape != shape:
            raise ValueError(f"it has shape {list(array.shape)}, not {list(shape)}")
        # The user may go on to change an array in memory. A mapped one may be too large to copy.
        may_change = array.flags.writeable and not isinstance(rest, np.memmap)
        return (np.zeros((), dtype), encode({"Upload": []})), array.copy() if may_change else array

    def _warn_of_held_arrays(self, _: object, step: Any, explanation: Any) -> None:
        """The leader never sees these arrays, but it says which of their variables began at random."""
        if names := sorted(step.held_arrays.keys() & explanation.source_initializers.keys()):
            warn_of_unused_initializers(names, IN_WORKSPACE)

    @contextmanager
    def place(
        self, task: str | Sequence[str] | None = None, kind: str | None = None, near: Tensor | None = None
    ) -> Iterator[None]:
        """Constrains where the operations and variables made in the block go. It never changes a result.

        `task` is a task's name, or several over which replicas and shards spread. `kind` is "parameter" or
        "compute". `near` is a tensor or variable to share a task with; a variable can be near only another
        variable. The innermost block alone applies, so `g.place()` lifts all constraints.
        """
        tasks = () if task is None else tuple(task) if isinstance(task, list | tuple) else (task,)
        if not all(isinstance(name, str) for name in tasks) or (task is not None and not tasks):
            raise graph_error("place", f"task must be a task's name or a list of them, not {task!r}")
        if kind not in (None, "parameter", "compute"):
            raise graph_error("place", f"kind must be 'parameter' or 'compute', not {kind!r}")
        if near is not None and not isinstance(near, Tensor):
            raise graph_error("place", f"near must be a tensor or a variable, not {near!r}")
        anchor = None if near is None else self._nodes.value(near)[0]
        with self._scoped(tasks=tasks, kind=kind, near=anchor):
            yield

    @contextmanager
    def after(self, *sources: Any) -> Iterator[None]:
        """Makes the operations in the block wait for these tensors or updates, in all of their replicas.

        A step that needs one of those operations then needs the sources too: a check among them is made, and
        an update among them is applied. Reads still see the values from before the step. In a branch of
        `sw.cond`, the updates must have been made in that branch.
        """
        effects = flatten_effects(sources, "after")
        if watchers.get():
            require_conditions(effects, "after")
            # A branch guards the results of replicas only where one of its operations takes them as inputs.
            with self._scoped():
                effects = [pure("identity", x) if isinstance(x, Tensor) else x for x in effects]
        waits = tuple(node for effect in effects for node in effect_nodes(self._nodes, effect))
        with self._scoped(after=(self._nodes.scope or Scope()).after + waits):
            yield

    @contextmanager
    def _scoped(self, **changes: Any) -> Iterator[None]:
        with self._nodes.scoped(**changes), setting(ambient, self._nodes):
            yield


def _digest(first: str | np.ndarray) -> Any:
    """Tells initializers apart. None for plain zero, the default, which asks for nothing in particular."""
    if not isinstance(first, np.ndarray):
        return first
    # A sample is enough for a warning, and a table may be many gigabytes.
    sample = first[:: max(1, first.size >> 20)] if first.ndim else first
    return zlib.crc32(sample.tobytes()) if first.ndim or first else None


def warn_of_unused_initializers(names: Sequence[str], reason: str) -> None:
    """Warns that variables exist already, and did not start as they are now declared to."""
    listed = ", ".join(map(repr, names[:5])) + (f" and {len(names) - 5} more" if len(names) > 5 else "")
    warnings.warn(
        f"at {user_line()}: the initializer of {listed} has changed, and is not used, because {reason}",
        stacklevel=1,
    )
