"""Gradients that are applied some steps late, and the ordinary variables in which they wait.

A variable `NAME` has a *stage* for each step of its delay: `NAME/pending_1` and so on, or
`NAME/pending_rows_1` for a sparse gradient. Each step moves every gradient on by one stage, and applies the
one that leaves the last. The stages are separate variables, so that what a step applies does not wait for
the gradients of the steps in between.

`NAME/delay` is the *record*: a count of steps, and then a tag and a learning rate for each stage. The tag is
0 if the stage is empty. Otherwise it stands for the optimizer's settings, and is negative for sparse rows.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise._graph import conditions
from stepwise._graph.nodes import encode, setting
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.update import Update
from stepwise._ops.base import pure

if TYPE_CHECKING:
    from stepwise._graph.variable import Variable

MOST_DELAY = 16
"""No more steps of a session than this are ever under way at once."""
RECORD = "/delay"
RECORD_SHAPE = (1 + 2 * MOST_DELAY,)
_BLANK = -0.0
"""A sparse variable stores no row that has only this."""
_HEADROOM = {"float32": 2.0**80, "float64": 2.0**544}
"""If a gradient stays finite times this, then 2**32 of its squares have a finite sum."""


class Gradient(NamedTuple):
    """The values of some distinct rows, or of all if `ids` is None."""

    ids: Tensor | None
    values: Tensor


class Due(NamedTuple):
    """What a step has to apply."""

    gradient: Gradient
    exists: Tensor
    rate: Tensor
    """The learning rate of the step that computed it, as float64."""
    effects: list[Any]
    """The updates and checks that move the stages on."""


class Backlog(NamedTuple):
    """What a variable's record says is pending."""

    stages: int
    """The last stage that is not empty."""
    tags: frozenset[int]

    @classmethod
    def of(cls, record: np.ndarray) -> Backlog:
        tags = record[1::2]
        return cls(len(np.trim_zeros(tags, "b")), frozenset(map(int, tags[tags != 0])))


class Training(NamedTuple):
    """One optimizer's update of one variable."""

    variable: Variable
    nodes: tuple[int, ...]
    delay: int
    tag: int
    drain: Callable[[Backlog], Update]
    """Makes the update that moves so many stages on, and takes no new gradient."""

    def continues(self, backlog: Backlog) -> bool:
        """Whether its own steps would apply these gradients."""
        return backlog.stages <= self.delay and backlog.tags <= {self.tag}


def trainings_in(graph: sw.Graph | None, roots: Iterable[int]) -> list[Training]:
    """Those that some nodes are or need, one for each variable. A delayed one comes before any other."""
    if graph is None:
        return []
    made = [(it, node) for it in sorted(graph._trainings, key=lambda it: it.delay) for node in it.nodes[:1]]
    uses = graph._nodes.native.uses([], list(roots), [(node, node + 1) for _, node in made])
    return list(
        {it.variable.name: it for (it, _), is_used in zip(made, uses, strict=True) if is_used}.values()
    )


def choose(flag: Tensor, a: Tensor, b: Tensor) -> Tensor:
    """As `sw.where` for whole tensors, but it does not wait for `a` unless that is chosen."""
    return pure("choose", flag, a, b)


def check_can_wait(values: Tensor, what: str) -> Tensor:
    """A gradient whose update overflowed when it fell due would fail every later step, and not its own."""
    message = f"{what} is not finite, or is so large that a delayed update may overflow"
    return sw.check_finite(values * _HEADROOM[values.dtype.name], message)


def attribute_to_rows(graph: sw.Graph, effects: list[Any], ids: Tensor | None) -> None:
    """Has a table by key take these updates to train these rows, whichever ones they clear or apply.

    They do so under the present condition, whether or not a gradient is due.
    """
    condition = conditions.current.get()
    ids = ids if ids is None or condition is None else conditions.once_if(condition, ids)
    for update in effects:
        for node, (name, _) in update._changes.items() if isinstance(update, Update) else ():
            variable = graph.variables[name]
            for position, it in enumerate(variable._changes):
                if it.node == node:
                    rows = ids if variable._role == "Sparse" or it.ids is not None else None
                    variable._changes[position] = it._replace(ids=rows, condition=condition)


def is_empty_stage(variable: Variable) -> Tensor | bool:
    """Whether it is a stage of a variable for which no gradient is pending."""
    owner, _, part = variable.name.rpartition("/")
    record = variable.graph.variables.get(owner + RECORD)
    is_stage = variable._role is not None and part.startswith("pending_")
    return record is not None and is_stage and (sw.identity(record)[1::2] == 0).all()


def _at(vector: Tensor, position: int) -> Tensor:
    """One element, as a view and not by a gather."""
    return vector[position : position + 1].reshape(())


class Stages:
    """Those of one variable."""

    def __init__(self, variable: Variable, count: int, is_sparse: bool) -> None:
        self._variable, self._is_sparse = variable, is_sparse
        graph, stem = variable.graph, f"{variable.name}/pending{'_rows' if is_sparse else ''}"

        def declare(name: str, *form: Any) -> Variable:
            with graph.place(near=variable):
                return graph.variable(name, *form, trainable=False, copies=variable.copies)  # type: ignore[misc]

        self._record = declare(variable.name + RECORD, RECORD_SHAPE, "float64")._used_as("State")
        with graph.place(near=self._record):
            # An index into the variable itself would be a lookup, and its flags could not run ahead.
            self._entries = sw.identity(self._record)
        form = variable.shape, variable.computed_dtype, _BLANK, variable.shards
        self._stages = [
            declare(f"{stem}_{number + 1}", *form)._used_as("Sparse" if is_sparse else "State")
            for number in range(count)
        ]

    def advance(self, fresh: Gradient, rate: Any, tag: int, after: int) -> Due:
        """Takes in a new gradient, made `distinct`. For the first `after` steps it is due at once."""
        record, count, outer = self._entries, len(self._stages), conditions.current.get()
        with self._record.graph.place(near=self._record):
            is_empty = record[1::2] == 0
            is_early = (_at(record, 0) < after) & is_empty.all()
            entry = sw.where(is_early, 0, sw.stack([sw.asarray(it, "float64") for it in (tag, rate)]))
            moved = self._moved_record(record[:1] + 1, entry)
            is_known = (is_empty | (record[1::2] == self._for_stages(tag))).all()
            known = self._check(is_known if outer is None else is_known | ~outer)
            moved = moved if outer is None else choose(outer, moved, record)
            holds = ~is_early if outer is None else ~is_early & outer
            exists, rate = (
                is_early | ~_at(is_empty, count - 1),
                sw.where(is_early, rate, _at(record, 2 * count)),
            )
        # Adding zero leaves no row blank.
        held = fresh._replace(values=fresh.values + 0.0) if self._is_sparse else fresh
        contents = [self._contents(self._stages[0], holds, held)]
        for earlier, stage in zip(self._stages, self._stages[1:], strict=False):
            given = self._contents(earlier)
            contents.append(given if outer is None else self._contents(stage, outer, given))
        due = self._contents(self._stages[-1], *((is_early, fresh) if after else ()))
        return Due(due, exists, rate, [*self._store(moved, contents), known])

    def drain(self) -> Due:
        """Takes nothing in."""
        record, count = self._entries, len(self._stages)
        with self._record.graph.place(near=self._record):
            signs, moved = sw.sign(record[1::2]), self._moved_record(record[:1], np.zeros(2))
            known = self._check(((signs == 0) | (signs == self._for_stages(1 - 2 * self._is_sparse))).all())
            exists, rate = _at(signs, count - 1) != 0, _at(record, 2 * count)
        *contents, due = map(self._contents, self._stages)
        return Due(due, exists, rate, [*self._store(moved, [None, *contents]), known])

    def _for_stages(self, value: int) -> np.ndarray:
        return np.where(np.arange(MOST_DELAY) < len(self._stages), float(value), 0.0)

    def _moved_record(self, steps: Tensor, entry: Any) -> Tensor:
        count = len(self._stages)
        return sw.concatenate(
            [steps, entry, self._entries[1 : 2 * count - 1], np.zeros(2 * (MOST_DELAY - count))]
        )

    def _check(self, is_known: Tensor) -> Tensor:
        return sw.check(is_known, refusal(self._variable.name))

    def distinct(self, gradient: Gradient) -> Gradient:
        """With its ids from a sum of rows, which brings each to its shard."""
        nodes = self._variable._nodes
        if gradient.ids is None or nodes.value(gradient.ids) in nodes.distinct_ids:
            return gradient
        summed = encode({"SumRows": {"variable": self._variable._index}})
        return Gradient(*emit_all(summed, [gradient.ids, gradient.values], nodes))

    def _contents(self, stage: Variable, flag: Any = None, instead: Gradient | None = None) -> Gradient:
        """What a stage holds, unless the flag asks for another gradient `instead`."""
        if not self._is_sparse:
            return Gradient(None, stage if instead is None else choose(flag, instead.values, stage))
        nodes = stage._nodes
        operands: list[Any] = [] if instead is None else [*instead, flag]
        ids, values = emit_all(encode({"ListRows": stage._index}), operands, nodes)
        nodes.distinct_ids.add(nodes.value(ids))
        return Gradient(ids, values)

    def _store(self, record: Tensor, contents: list[Any]) -> list[Update]:
        with setting(conditions.current, None):
            updates = [self._record.assign(record)]
            for stage, content in zip(self._stages, contents, strict=True):
                updates.append(stage.assign(_BLANK if content is None or self._is_sparse else content.values))
                if content is not None and self._is_sparse:
                    updates.append(stage.scatter_assign(*content))
        return updates


def refusal(name: str) -> str:
    """Why a step cannot go on from a variable's pending gradients."""
    return (
        f"{name!r:.200} has pending gradients from a longer delay or from other settings of the optimizer. "
        "Call session.apply_pending(step) first, which applies them with this step's optimizer"
    )
