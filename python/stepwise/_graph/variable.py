"""Variables: named, persistent tensors, and their updates."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Literal, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import by_key, conditions, dtypes, replicas, rounding
from stepwise._graph.arguments import as_int
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import Described, Nodes, encode
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit, emit_all, widened
from stepwise._graph.update import Update
from stepwise._ops.base import constant, spec

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph


class Change(NamedTuple):
    """An update of a variable."""

    node: int
    ids: Tensor | None
    """Its rows, unless it is of all."""
    adds: bool
    condition: Tensor | None
    """What must hold for it to apply."""


class Variable(Tensor):
    """A tensor that lives in a workspace. Make one with `Graph.variable`.

    Used as a tensor, it is its value from before the step. `v[ids]` reads only those rows, where they live.

    Inside `sw.replicate`, `add` and `scatter_add` gain the sum of what the replicas give, and
    `scatter_assign` takes the replicas in order. `assign` needs one value for all of them.

    An update that is made under `sw.when` applies only if its condition holds.

    A float16 or bfloat16 variable is read as float32, and its updates are rounded stochastically.
    """

    __slots__ = (
        "_changes", "_disputed_at", "_frozen_uses", "_index", "_original", "_refusal", "_role", "_trainable",
        "_was_declared_trainable", "copies", "name", "origin", "shards",
    )  # fmt: skip

    shape: tuple[int, ...]
    """The length of each axis. A variable's never vary."""

    if TYPE_CHECKING:

        @property
        def graph(self) -> Graph:
            """Its graph. Unlike other tensors, a variable always has one."""

    def __new__(cls, *args: Any, **kwargs: Any) -> Variable:
        if not args or not isinstance(args[0], Nodes):
            raise TypeError("a variable belongs to a graph: make it with sw.Graph().variable(name, shape)")
        return super().__new__(cls)

    def __init__(
        self,
        nodes: Nodes,
        read: Described,
        index: int,
        name: str,
        shards: int,
        copies: int,
        trainable: bool,
        origin: str,
    ) -> None:
        super().__init__(nodes, read)
        self._index, self.name, self.shards, self.copies = index, name, shards, copies
        self._trainable, self.origin = trainable, origin
        self._was_declared_trainable = bool(trainable)
        self._original: Any = None
        """The PyTorch parameter whose `requires_grad` stands for `trainable`, until that is set."""
        self._frozen_uses: list[tuple[int, int]] = []
        """The nodes of each call of its module during which that was frozen."""
        self._disputed_at: str | None = None
        """Where it was declared again with another `trainable`."""
        self._changes: list[Change] = []
        self._refusal: str | None = None
        """Why optimizers must refuse to train it, if an importer knows that its gradient may be wrong."""
        self._role: str | None = None

    @property
    def trainable(self) -> bool:
        """Whether an optimizer takes it on when it is not told which variables to train. It can be set."""
        return self._trainable if self._original is None else self._original.requires_grad

    @trainable.setter
    def trainable(self, trainable: bool) -> None:
        self._trainable, self._original, self._disputed_at = trainable, None, None

    def _is_frozen(self) -> bool:
        """Whether PyTorch gives it no gradient, so that an optimizer leaves it alone even if it is listed."""
        return self._original is not None and not self._original.requires_grad

    def _note_use(self, first: int, end: int) -> None:
        if self._is_frozen():
            self._frozen_uses.append((first, end))

    def _refuse_if_thawed(self, y: Tensor) -> None:
        """PyTorch would give it no gradient through those calls, and here nothing stops one."""
        is_thawed = self._frozen_uses and self._original is not None and not self._is_frozen()
        if is_thawed and any(self._nodes.native.uses([], [self._nodes.value(y)[0]], self._frozen_uses)):
            raise graph_error(
                f"gradient of {self.name!r}",
                "it was frozen during a call that the loss uses, and has been thawed since. Call the model "
                "again. To leave it out, list the variables to train, or minimize while it is frozen",
            )

    def _is_to_train(self) -> bool:
        """`trainable`, unless its declarations disagree."""
        if self._disputed_at is not None and self._role in (None, "Weight"):
            raise graph_error(
                f"variable {self.name!r}",
                f"it was declared with trainable={self._was_declared_trainable}, and at {self._disputed_at} "
                "with the opposite. Set its `trainable` to the one you mean, or begin with a new sw.Graph()",
            )
        return self.trainable

    def _used_as(self, role: Literal["Weight", "State", "Sparse", "Unknown"]) -> Variable:
        """Records what the package uses it for. An export of weights leaves out state, and a variable of an
        unknown role takes that of the one that it is copied from. If nothing is said, it is a weight.
        A sparse variable is state, of which only the rows that are not all -0.0 are stored."""
        if self._role not in (None, role):
            raise graph_error(
                f"variable {self.name!r}",
                "it is trained as a weight, and is also the state of an optimizer or another part of the "
                "package. Give the weight another name",
            )
        self._role = role
        self.graph._nodes.native.set_role(self._index, role, self.origin)
        if role != "Weight":
            self.graph._make_elastic_if_by_row(self)
        return self

    def __repr__(self) -> str:
        return f"Variable({self.name!r}, {self.dtype}, shape={self.shape}, shards={self.shards})"

    @property
    def computed_dtype(self) -> np.dtype:
        """The type of its gradient, and of what is computed from it: float32, if its own has 16 bits."""
        return dtypes.WIDENED[self.dtype]

    def gather(self, rows: Any) -> Tensor:
        """Those rows, shaped as `rows` and then a row. An id outside `0 <= id < len(v)` fails the step."""
        return self._lookup(rows)

    def top_k(self, queries: Any, k: int) -> tuple[Tensor, Tensor]:
        """The `k` greatest inner products of each query with the rows, and those rows' ids, the best first.

        It gives what `sw.top_k(queries @ table.T, k)` does. But each shard goes through its rows in slices,
        so there is never a score for every row, and the table may be on disk.
        """
        by_key.refuse_ranked_rows("top_k", self, 0)
        return self._best_rows(queries, k)

    @exclusive
    def _best_rows(
        self, queries: Any, k: int, keys: Variable | None = None, padding: int | None = None
    ) -> tuple[Tensor, Tensor]:
        """With the `keys` of a table by key, an id is -1 where those have run out."""
        k = as_int(k, "top_k", "k", range(2**63))
        if not isinstance(queries, Tensor):
            queries = self._constant(queries, self.computed_dtype, "search")
        if self.ndim != 2 or not queries.ndim:
            raise graph_error("top_k", f"it needs a matrix and queries, not {self!r} and {queries!r}")
        queries, nodes = widened(queries), self._nodes
        flat = queries if queries.ndim == 2 else queries.reshape(-1, queries.shape[-1] or self.shape[1])
        inputs = [nodes.value(it) for it in (self, flat, keys) if it is not None]
        ids = Tensor(nodes, nodes.add(spec("best_rows", k=k, padding=padding), inputs))
        # Looking the rows up gives the scores a gradient.
        scores = (flat[:, None] @ self._lookup(sw.maximum(ids, 0)).transpose(0, 2, 1))[:, 0]
        if queries.ndim == 2:
            return scores, ids
        shape = (*sw.shape(queries)[:-1], k)
        return scores.reshape(shape), ids.reshape(shape)

    def _lookup(self, rows: Any) -> Tensor:
        return widened(emit(encode({"Lookup": self._index}), [self._ids(rows, "gather from")], self._nodes))

    @exclusive
    def assign(self, value: Any) -> Update:
        """Makes it `value`, which is broadcast to its shape."""
        value = self._whole(value, "assign to")
        if (condition := conditions.current.get()) is None:
            return self._update("Assign", value)
        # To assign the old value instead would undo the step's earlier updates.
        operands = (sw.arange(len(self)) if self.ndim else sw.asarray(0), sw.broadcast_to(value, self.shape))
        update = self._update("ScatterAssign", *(conditions.once_if(condition, x) for x in operands))
        self._changes[-1] = self._changes[-1]._replace(ids=None)
        return update

    def add(self, value: Any) -> Update:
        """Adds `value`, which is broadcast to its shape."""
        value = self._value(value, "add to")
        if (condition := conditions.current.get()) is not None:
            # Adding +0.0 would change -0.0.
            value = sw.where(condition, value, np.array(-0.0).astype(self.dtype))
        value = replicas.lift(value, replicas.current.get())
        return self._update("Add", self._whole(replicas.sum_of_replicas(value), "add to"))

    def subtract(self, value: Any) -> Update:
        """Subtracts `value`, which is broadcast to its shape."""
        return self.add(-self._value(value, "subtract from"))

    def scatter_assign(self, rows: Any, values: Any) -> Update:
        """Replaces those rows by `values`, which is broadcast. Of duplicate ids, the last wins."""
        ids, values = self._scattered(rows, values, "scatter_assign to")
        if ids.replicas is not None:
            ids, values = (
                replicas.join(ids.ravel()),
                replicas.join(values.reshape(ids.size, *self.shape[1:])),
            )
        return self._update("ScatterAssign", ids, values)

    def scatter_add(self, rows: Any, values: Any) -> Update:
        """Adds `values`, which is broadcast, to those rows. Duplicate ids all count."""
        ids, values = self._scattered(rows, values, "scatter_add to")
        if ids.replicas is not None:
            ids, values = emit_all(encode({"SumRows": {"variable": self._index}}), [ids, values], self._nodes)
            self._nodes.distinct_ids.add(self._nodes.value(ids))
        return self._update("ScatterAdd", ids, values)

    @exclusive
    def _update(self, kind: str, *operands: Tensor) -> Update:
        if conditions.in_loop.get():
            raise graph_error(f"update of {self.name!r}", "a loop cannot update: carry the value out of it")
        for guard in self.graph._update_guards:
            operands = guard(self, kind, operands)
        native, adds, counting = kind, kind.endswith("Add"), None
        if self.dtype in dtypes.HALVES and operands and (adds or operands[-1].dtype != self.dtype):
            native, operands, counting = rounding.as_assignment(self, kind, operands)
        inputs = [self._nodes.value(operand) for operand in operands]
        node, _, _ = self._nodes.add(encode({"Update": [self._index, native]}), inputs)
        ids = operands[0] if kind.startswith("Scatter") else None
        self._changes.append(Change(node, ids, adds, conditions.current.get()))
        update = Update(
            self._nodes, [node, *(counting._members if counting else ())], f"{kind} to {self.name!r}"
        )
        update._changes[node] = (self.name, kind in ("Assign", "ScatterAssign"))
        if self.name in self.graph._tallies:
            self.graph._tally_edits[node] = self.name
        return update

    def _ids(self, rows: Any, verb: str) -> Tensor:
        if isinstance(rows, Tensor):
            return rows
        ids = self._constant(rows, dtypes.int64, verb)
        if dtypes.to_array(rows).dtype == dtypes.bool_:
            raise graph_error(
                f"{verb} {self.name!r}", "row ids must be integers, not booleans: use np.flatnonzero(mask)"
            )
        return ids

    def _constant(self, value: Any, dtype: np.dtype, verb: str) -> Tensor:
        return constant(value, dtype, f"{verb} {self.name!r}", self._nodes, may_overflow=False)

    def _value(self, value: Any, verb: str) -> Tensor:
        """Converts as NumPy's `+=` does: to another precision, but not from floats to integers.

        An integer that does not fit fails the step.
        """
        dtype = self.computed_dtype
        if not isinstance(value, Tensor):
            return self._constant(value, dtype, verb)
        if not np.can_cast(dtypes.WIDENED[value.dtype], dtype, "same_kind"):
            raise graph_error(
                f"{verb} {self.name!r}", f"{value!r} does not convert to {self.dtype} without a cast"
            )
        if (value.dtype, dtype) == (dtypes.int64, dtypes.int32):
            fits, condition = value.astype(dtype) == value, conditions.current.get()
            message = f"a value for {self.name!r} does not fit in int32"
            value = sw.check(fits if condition is None else fits | ~condition, message, value)
        return value if value.dtype == self.dtype else value.astype(dtype)

    def _whole(self, value: Any, verb: str) -> Tensor:
        value = self._value(value, verb)
        return self._broadcast(value) if value.ndim else value

    def _scattered(self, rows: Any, values: Any, verb: str) -> tuple[Tensor, Tensor]:
        if not self.ndim:
            raise graph_error(f"{verb} {self.name!r}", "a scalar has no rows")
        ids, values = self._ids(rows, verb), self._value(values, verb)
        values = self._broadcast(values, ids)
        if (condition := conditions.current.get()) is not None:
            ids, values = conditions.once_if(condition, ids), conditions.once_if(condition, values)
        count = ids.replicas or values.replicas or replicas.current.get()
        return replicas.lift(ids, count), replicas.lift(values, count)

    def _broadcast(self, value: Tensor, ids: Tensor | None = None) -> Tensor:
        """Leaves a value that fits already, or that cannot fit, for the update itself to judge."""
        shape = self.shape if ids is None else (*ids.shape, *self.shape[1:])
        pairs = list(zip(reversed(value.shape), reversed(shape), strict=False))
        fits = value.ndim <= len(shape) and all(
            have in (1, None, want) or want is None for have, want in pairs
        )
        if not fits or (value.ndim == len(shape) and not any(have == 1 != want for have, want in pairs)):
            return value
        return sw.broadcast_to(value, self.shape if ids is None else (*sw.shape(ids), *self.shape[1:]))
