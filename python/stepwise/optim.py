"""Optimizers, written on the public API alone. To make another, subclass `Optimizer` and write `update`.

Where a gradient is `SparseRows`, they read and write only those rows, of the variable and of its state alike.

By default a step fails, and changes nothing, if its loss or a gradient is not finite.

An optimizer's state is named after its variable, so two optimizers of one kind share it. They may take turns,
but a step in which both would update it is refused: add the losses, and minimize that.
"""

from __future__ import annotations

import contextvars
import copy
import functools
import math
import numbers
import zlib
from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, SupportsFloat

import numpy as np

import stepwise as sw
from stepwise._graph import conditions, delays, replicas
from stepwise._graph.arguments import as_int
from stepwise._graph.habits import refuse_foreign_keywords
from stepwise._graph.lock import exclusive
from stepwise._graph.nodes import Scope, setting
from stepwise._graph.origin import graph_error

__all__ = [
    "SGD", "Adagrad", "Adam", "AdamW", "Optimizer", "RowAdagrad", "Rows", "clip_by_global_norm",
    "global_norm",
]  # fmt: skip

_MOST_NAMED = 8
_LARGE_UNIT = 2.0**544
"""In this unit, float64 holds the square of any number whose own square overflows either type of float."""
_FAINT = 2.0**-50
"""Below this a float32 norm may have lost squares, as may a float64 one below its tenth power."""


@dataclass
class Rows:
    """The rows that a gradient touches, or all if `ids` is None. One rule then serves sparse and dense."""

    ids: sw.Tensor | None
    _checks_finite: bool = False
    _is_checked: bool = False
    _put_off: dict[str, sw.Tensor] = field(default_factory=dict)
    """What goes with the next addition to a 16-bit variable, which can take only one."""

    def checked(self, variable: sw.Variable, value: sw.Tensor) -> sw.Tensor:
        """`value`, which is made from the gradient of `variable`, behind a check that it is finite.

        An optimizer that calls this spares the check of the gradient itself. So pass it a value that cannot
        be finite unless the gradient is, such as a sum of squares, and that also shows any overflow.
        """
        self._is_checked = True
        message = f"the gradient of {variable.name!r} is not finite, or is so large that its update overflows"
        return sw.check_finite(value, message) if self._checks_finite else value

    def _add_checked(self, variable: sw.Variable, change: sw.Tensor) -> sw.Update:
        return self.add(variable, self._checked_change(variable, change))

    def _checked_change(self, variable: sw.Variable, change: sw.Tensor) -> sw.Tensor:
        """`change`, behind a check of what a finite gradient does not vouch for."""
        message = f"the change to {variable.name!r} is not finite: look at the learning rate and the state"
        return sw.check_finite(change, message) if self._checks_finite else change

    def read(self, variable: sw.Variable) -> sw.Tensor:
        """These rows of `variable`."""
        return variable if self.ids is None else variable[self.ids]

    def assign(self, variable: sw.Variable, value: sw.Tensor) -> sw.Update:
        """Sets these rows of `variable`."""
        return variable.assign(value) if self.ids is None else variable.scatter_assign(self.ids, value)

    def add(self, variable: sw.Variable, value: sw.Tensor) -> sw.Update:
        """Adds to these rows of `variable`."""
        if variable.name in self._put_off:
            value = self._put_off.pop(variable.name) + value
        return variable.add(value) if self.ids is None else variable.scatter_add(self.ids, value)


@dataclass
class _DueRows(Rows):
    """Those of a delayed gradient, which some steps lack. These updates cost less than `sw.when` would."""

    _exists: Any = None
    _outer: sw.Tensor | None = None
    """The condition that the optimizer was called under."""
    _both: sw.Tensor | None = field(default_factory=conditions.current.get)

    def assign(self, variable: sw.Variable, value: sw.Tensor) -> sw.Update:
        if conditions.current.get() is not self._both:
            return super().assign(variable, value)
        if self.ids is None:
            value = sw.broadcast_to(sw.asarray(value, variable.computed_dtype), variable.shape)
            value = delays.choose(self._exists, value, variable.astype(value.dtype))
        with setting(conditions.current, self._outer):
            return super().assign(variable, value)

    def add(self, variable: sw.Variable, value: sw.Tensor) -> sw.Update:
        if self.ids is None or conditions.current.get() is not self._both:
            return super().add(variable, value)
        with setting(conditions.current, self._outer):
            return super().add(variable, value)


def _rows_of(gradient: Any, variable: sw.Variable) -> tuple[sw.Tensor | None, Any]:
    """The distinct rows that a gradient touches, or None for all, and its values there."""
    if not isinstance(gradient, sw.SparseRows):
        return None, gradient
    if tuple(gradient.shape[1:]) != variable.shape[1:]:
        raise graph_error("optimizer", f"a gradient of shape {gradient.shape} is not one of {variable!r}")
    merged = gradient._merged()
    return merged.ids, merged.values


def _checked_gradient(gradient: Any, variable: sw.Variable) -> Any:
    """The gradient, dense or sparse, behind a check that runs wherever its rows are summed."""
    if isinstance(gradient, sw.SparseRows):
        return sw.SparseRows(gradient.ids, _checked_gradient(gradient.values, variable), gradient.shape)
    if gradient is None:
        return None
    return sw.check_finite(gradient, f"the gradient of {variable.name!r} is not finite")


def _checked_loss(loss: sw.Tensor, variables: Sequence[sw.Variable]) -> sw.Tensor:
    """No update waits for this check. They need not, since a step that fails is undone as a whole."""
    names = ", ".join(repr(variable.name) for variable in variables[:_MOST_NAMED])
    more = f" and {len(variables) - _MOST_NAMED} more" if len(variables) > _MOST_NAMED else ""
    assert loss.graph is not None, "a loss that has gradients is in a graph"
    with loss.graph.place(near=loss):
        return sw.check_finite(loss, f"the loss that trains {names}{more} is not finite")


def _divisor(root: sw.Tensor, epsilon: float) -> sw.Tensor:
    """`root + epsilon`, which is never 0: not even if the state is, and `epsilon` is 0 in its type."""
    least = np.finfo(root.dtype).smallest_subnormal
    # No root of a positive number is smaller than this bound, so it changes only zeroes.
    return root + epsilon if abs(epsilon) >= float(least) else sw.maximum(root, np.sqrt(least))


def _sum_of_squares(values: Iterable[sw.Tensor]) -> Any:
    # Row by row first, which for a sparse gradient happens where its rows live.
    return sum(sw.square(x).sum(range(1, x.ndim)).sum() for x in values)


def _norms(gradients: Iterable[Any], is_wide: Any = False) -> tuple[sw.Tensor, sw.Tensor, sw.Tensor, Any]:
    """The norm in the gradients' own type, whether a float64 one must replace it, that one, and its unit."""
    values = [g._merged().values if isinstance(g, sw.SparseRows) else g for g in gradients if g is not None]
    values = [x if x.dtype.kind == "f" else x.astype("float64") for x in map(sw.asarray, values)]
    norm, wide = sw.sqrt(_sum_of_squares(values)), [sw.astype(x, "float64") for x in values]
    unit: Any = 1.0
    if norm.dtype != "float32":
        large = sw.asarray(_LARGE_UNIT, "float64")
        unit = sw.where(sw.isinf(norm), large, sw.where(norm < _FAINT**10, 1 / large, 1))
        wide = [x * (1 / unit) for x in wide]
    is_wide = sw.isinf(norm) | (norm < _FAINT) | is_wide
    # The root that is not used must not make a gradient NaN.
    return norm, is_wide, sw.sqrt(sw.where(is_wide, sw.astype(_sum_of_squares(wide), "float64"), 1)), unit


def global_norm(gradients: Iterable[Any] | Mapping[Any, Any]) -> sw.Tensor:
    """The length of a list or a dict of gradients, dense or sparse, as if they were one vector."""
    norm, is_wide, wide, unit = _norms(gradients.values() if isinstance(gradients, Mapping) else gradients)
    return sw.where(is_wide, (wide * unit).astype(norm.dtype), norm)


def _scale(norm: sw.Tensor, limit: float | sw.Tensor) -> sw.Tensor:
    """What brings `norm` down to `limit`, which may be 0 or infinite."""
    is_within = norm <= limit
    return sw.where(is_within, 1, limit / sw.where(is_within, 1, norm))


def clip_by_global_norm(gradients: Iterable[Any] | Mapping[Any, Any], max_norm: float) -> Any:
    """The gradients, all scaled down alike if their `global_norm` is over `max_norm`. Sparse ones stay so."""
    if isinstance(gradients, Mapping):
        return dict(zip(gradients, clip_by_global_norm(gradients.values(), max_norm), strict=True))
    gradients = list(gradients)
    norm, is_wide, wide, unit = _norms(gradients, (max_norm > 0) & (max_norm < _FAINT))
    # The scale may then be too small for its type, so its root is applied twice.
    root = _scale(sw.sqrt(wide), sw.sqrt(sw.asarray(max_norm, "float64")) / unit**0.5)
    first = sw.where(is_wide, root, _scale(norm, max_norm))
    second = sw.where(is_wide, root, 1)

    def scaled(gradient: Any) -> Any:
        dtype = getattr(gradient, "values", gradient).dtype
        dtype = dtype if np.dtype(dtype).kind == "f" else "float64"
        return gradient * first.astype(dtype) * second.astype(dtype)

    return [None if g is None else scaled(g) for g in gradients]


class Optimizer:
    """Turns gradients into updates. The rate may be a scalar tensor, such as a schedule or an input.

    `weight_decay` adds that multiple of a variable to its gradient. Only the rows that a step touches decay.
    """

    weight_decay = 0.0

    def __new__(cls, *args: Any, **kwargs: Any) -> Optimizer:
        refuse_foreign_keywords(cls.__name__, cls.__init__, kwargs)
        return super().__new__(cls)

    def __init__(self, learning_rate: float | sw.Tensor, *, weight_decay: float = 0.0) -> None:
        if not isinstance(learning_rate, sw.Tensor | SupportsFloat):
            raise TypeError(
                f"the learning rate comes first, not {learning_rate!r:.80}; variables go to minimize"
            )
        if not isinstance(learning_rate, sw.Tensor) and not math.isfinite(learning_rate):
            raise ValueError(f"the learning rate must be finite, not {learning_rate!r}")
        self.learning_rate, self.weight_decay = learning_rate, float(weight_decay)

    def __repr__(self) -> str:
        return (
            f"{type(self).__name__}({', '.join(f'{name}={value!r}' for name, value in vars(self).items())})"
        )

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        """The updates to one variable and its state, given the gradient of `rows`."""
        raise NotImplementedError

    @exclusive
    def minimize(
        self,
        loss: sw.Tensor,
        variables: Iterable[sw.Variable] | None = None,
        *,
        clip_norm: float | None = None,
        check_finite: bool = True,
        delay: int = 0,
        after: int = 0,
    ) -> sw.Update:
        """One step down the gradient of `loss`, by default for every trainable variable that it uses.

        With `clip_norm`, the gradients first go through `clip_by_global_norm`. With `check_finite`, a step
        whose loss or gradient is NaN or infinite raises `StepFailed`, which names the variable.

        With a `delay`, up to 16, a step's gradient is applied that many steps later, so that steps overlap on
        a cluster. The first `after` steps still apply theirs at once. `sw.fit` applies those that are pending
        when it ends, and so does `session.apply_pending`.
        """
        if not isinstance(loss, sw.Tensor) or loss.graph is None or loss.replicas is not None:
            raise graph_error(
                "minimize", f"it needs a graph's scalar from outside sw.replicate, not {loss!r}"
            )
        loss.graph._losses.add(loss)
        if is_default := variables is None:
            floats = [v for v in loss.graph.variables.values() if v.computed_dtype.kind == "f"]
            variables = [v for v in floats if v.trainable or v._disputed_at]
        assert variables is not None
        variables = [variables] if isinstance(variables, sw.Variable) else list(dict.fromkeys(variables))
        found = zip(variables, sw.grad_or_none(loss, variables), strict=True)
        gradients = {variable: gradient for variable, gradient in found if gradient is not None}
        gradients = {v: gradient for v, gradient in gradients.items() if not v._is_frozen()}
        if is_default:
            gradients = {v: gradient for v, gradient in gradients.items() if v._is_to_train()}
        if not gradients:
            raise graph_error("minimize", "the loss has no gradient with respect to any of the variables")
        if clip_norm is not None:
            if check_finite:
                # Clipping spreads one NaN over every gradient, which would hide the variable that had it.
                gradients = {v: _checked_gradient(gradient, v) for v, gradient in gradients.items()}
            gradients = clip_by_global_norm(gradients, clip_norm)
        late = {"delay": delay, "after": after} if delay or after else {}
        update = self.apply_gradients(
            [(g, v) for v, g in gradients.items()], check_finite=check_finite, **late
        )
        return sw.group(update, _checked_loss(loss, list(gradients))) if check_finite else update

    @exclusive
    def apply_gradients(
        self,
        pairs: Iterable[tuple[sw.Tensor | sw.SparseRows | None, sw.Variable]],
        *,
        check_finite: bool = True,
        delay: int = 0,
        after: int = 0,
    ) -> sw.Update:
        """The step for (gradient, variable) pairs, for when the gradients need clipping or scaling first.

        A variable whose gradient is None is left alone, as is one that is frozen in its PyTorch module. The
        other arguments are as for `minimize`.
        """
        delay = as_int(delay, "optimizer", "the delay", range(delays.MOST_DELAY + 1))
        after = as_int(after, "optimizer", "after", range(2**53))
        if replicas.current.get() is not None:
            # There every replica would add the whole step, and count one for itself.
            raise graph_error(
                "optimizer", "it cannot update inside sw.replicate: return the loss, and minimize that"
            )
        updates: list[sw.Update | sw.Tensor | None] = []
        call, mentions = object(), Counter[sw.Variable]()
        for gradient, variable in pairs:
            if not isinstance(variable, sw.Variable):
                raise graph_error("apply_gradients", f"{variable!r} is not a variable")
            if gradient is None or variable._is_frozen():
                continue
            if variable._refusal:
                raise graph_error("optimizer", f"it will not train {variable.name!r}: {variable._refusal}")
            variable._used_as("Weight")
            ids, values = _rows_of(gradient, variable)
            mentions[variable] += 1
            fresh = delays.Gradient(ids, sw.asarray(values, variable.computed_dtype))
            writer, tag = (call, mentions[variable]), self._tag() * (1 if ids is None else -1)
            if delay and math.prod(variable.shape):
                own = self._delayed(variable, fresh, writer, check_finite, (delay, after, tag))
            else:
                own = self._applied(variable, Rows(ids, check_finite), fresh.values, writer)
            nodes = tuple(node for it in own if isinstance(it, sw.Update) for node in it._members)
            drain = functools.partial(copy.copy(self)._drain, variable, tag, check_finite)
            stages = delay if math.prod(variable.shape) else 0
            variable.graph._trainings.append(
                delays.Training(variable, nodes, stages, tag, functools.cache(drain))
            )
            updates += own
        if check_finite and updates and isinstance(rate := getattr(self, "learning_rate", None), sw.Tensor):
            updates.append(sw.check_finite(rate, "the learning rate is not finite"))
            if delay:
                updates.append(delays.check_can_wait(rate.astype("float32"), "the learning rate"))
        return sw.group(updates)

    def _applied(self, variable: sw.Variable, rows: Rows, values: sw.Tensor, writer: Hashable) -> list[Any]:
        """The updates and checks for a gradient that is applied in this step."""
        if self.weight_decay:
            values += self.weight_decay * rows.read(variable)
        effects: list[Any] = list(self.update(variable, rows, values))
        variable.graph._state_writers.note(writer, effects)
        if rows._checks_finite and not rows._is_checked:
            effects.append(_checked_gradient(values, variable))
        return effects

    def _delayed(
        self,
        variable: sw.Variable,
        fresh: delays.Gradient,
        writer: Hashable,
        checks: bool,
        terms: tuple[int, int, int],
    ) -> list[Any]:
        """The updates and checks that hold a gradient back, and apply the one that is due."""
        (delay, after, tag), rate = terms, getattr(self, "learning_rate", 0.0)
        stages = delays.Stages(variable, delay, tag < 0)
        fresh = stages.distinct(fresh)
        due = stages.advance(fresh, rate, tag, after)
        effects = self._applied_when_due(variable, due, writer, checks, isinstance(rate, sw.Tensor))
        delays.attribute_to_rows(variable.graph, effects, fresh.ids)
        return (
            [*effects, delays.check_can_wait(fresh.values, f"the gradient of {variable.name!r}")]
            if checks
            else effects
        )

    @exclusive
    def _drain(self, variable: sw.Variable, tag: int, checks: bool, backlog: delays.Backlog) -> sw.Update:
        def make() -> sw.Update:
            due = delays.Stages(variable, backlog.stages, min(backlog.tags) < 0).drain()
            varies = backlog.tags != {tag} or isinstance(getattr(self, "learning_rate", None), sw.Tensor)
            effects = self._applied_when_due(variable, due, object(), checks, varies)
            delays.attribute_to_rows(variable.graph, effects, due.gradient.ids)
            return sw.group(effects)

        with variable._nodes.scoped(**Scope()._asdict()):
            return contextvars.Context().run(make)

    def _applied_when_due(
        self, variable: sw.Variable, due: delays.Due, writer: Hashable, checks: bool, rate_varies: bool
    ) -> list[Any]:
        optimizer, outer = copy.copy(self), conditions.current.get()
        if rate_varies:
            rate = getattr(self, "learning_rate", None)
            optimizer.learning_rate = due.rate.astype(getattr(rate, "dtype", variable.computed_dtype))
        # Whatever the condition, two optimizers in one step cannot share a variable's stages.
        with setting(conditions.current, None):
            variable.graph._state_writers.note(writer, due.effects)
        with setting(conditions.current, due.exists if outer is None else due.exists & outer):
            rows = _DueRows(due.gradient.ids, checks, _exists=due.exists, _outer=outer)
            return [*due.effects, *optimizer._applied(variable, rows, due.gradient.values, writer)]

    def _tag(self) -> int:
        """A positive number that stands for its kind and its settings."""
        settings = {name: float(it) for name, it in vars(self).items() if isinstance(it, numbers.Real)}
        return 1 + zlib.crc32(repr((type(self).__name__, sorted(settings.items()))).encode())

    def state(
        self,
        variable: sw.Variable,
        name: str,
        init: float = 0,
        shape: Sequence[int] | None = None,
        dtype: str | None = None,
    ) -> sw.Variable:
        """The variable called `<variable>/<name>`, whose rows live with those of `variable`.

        An export of weights leaves it out.
        """
        shape = variable.shape if shape is None else shape
        with variable.graph.place(near=variable):
            return variable.graph.variable(
                f"{variable.name}/{name}",
                shape,
                dtype or variable.computed_dtype,
                init,
                variable.shards if shape else 1,
                trainable=False,
                copies=variable.copies,
            )._used_as("State")

    def rate(self, variable: sw.Variable) -> float | sw.Tensor:
        """The learning rate, in a form that does not widen the variable's type."""
        rate = self.learning_rate
        return rate.astype(variable.computed_dtype) if isinstance(rate, sw.Tensor) else float(rate)


class SGD(Optimizer):
    """`variable -= rate * velocity`, where `velocity = momentum * velocity + gradient`.

    With `nesterov`, the step is `gradient + momentum * velocity` instead.
    """

    def __init__(
        self,
        learning_rate: float | sw.Tensor = 0.01,
        momentum: float = 0.0,
        *,
        nesterov: bool = False,
        weight_decay: float = 0.0,
    ) -> None:
        super().__init__(learning_rate, weight_decay=weight_decay)
        self.momentum, self.nesterov = float(momentum), nesterov

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        if not self.momentum:
            return [rows.add(variable, rows.checked(variable, -self.rate(variable) * gradient))]
        state = self.state(variable, "momentum")
        velocity = self.momentum * rows.read(state) + gradient
        step = gradient + self.momentum * velocity if self.nesterov else velocity
        change = rows.checked(variable, -self.rate(variable) * step)
        return [rows.assign(state, velocity), rows.add(variable, change)]


class Adagrad(Optimizer):
    """`total += gradient ** 2`, and then `variable -= rate * gradient / sqrt(total)`, for each element.

    A total that starts at 0 needs an `epsilon`, which is added to the root. An element whose total and
    gradient are both 0, as in a new row after a warm start, stays as it is.
    """

    def __init__(
        self,
        learning_rate: float | sw.Tensor = 0.01,
        initial_accumulator: float = 0.1,
        epsilon: float | None = None,
        *,
        weight_decay: float = 0.0,
    ) -> None:
        super().__init__(learning_rate, weight_decay=weight_decay)
        self.initial_accumulator = initial_accumulator
        self.epsilon = float(epsilon if epsilon is not None else 0 if initial_accumulator else 1e-10)
        if initial_accumulator < 0 or (not initial_accumulator and self.epsilon <= 0):
            raise ValueError(
                "initial_accumulator or epsilon must be positive, or a gradient of 0 would give NaN"
            )

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        state = self.state(variable, "adagrad", self.initial_accumulator)
        total = rows.checked(variable, rows.read(state) + sw.square(gradient))
        change = self._change(variable, gradient, total)
        return [rows.assign(state, total), rows._add_checked(variable, change)]

    def _change(self, variable: sw.Variable, gradient: sw.Tensor, total: sw.Tensor) -> sw.Tensor:
        return -self.rate(variable) * gradient / _divisor(sw.sqrt(total), self.epsilon)


class RowAdagrad(Adagrad):
    """Adagrad with one total for each row, which gains the mean of the row's squared gradients."""

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        state = self.state(variable, "row_adagrad", self.initial_accumulator, variable.shape[:1])
        within_row = range(1, variable.ndim)
        total = rows.checked(variable, rows.read(state) + sw.square(gradient).mean(within_row))
        change = self._change(variable, gradient, sw.expand_dims(total, within_row))
        return [rows.assign(state, total), rows._add_checked(variable, change)]


class Adam(Optimizer):
    """Adam, as Kingma and Ba give it. A row that a step does not touch keeps its moments as they are.

    The correction for bias counts the steps that updated the variable, and not those that touched a row.
    """

    def __init__(
        self,
        learning_rate: float | sw.Tensor = 0.001,
        beta1: float = 0.9,
        beta2: float = 0.999,
        epsilon: float = 1e-8,
        *,
        weight_decay: float = 0.0,
    ) -> None:
        super().__init__(learning_rate, weight_decay=weight_decay)
        self.beta1, self.beta2, self.epsilon = float(beta1), float(beta2), float(epsilon)
        if not (0 <= self.beta1 < 1 and 0 <= self.beta2 < 1 and self.epsilon > 0):
            raise ValueError("each beta must be at least 0 and under 1, and epsilon must be positive")

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        first, second = self.state(variable, "adam_m"), self.state(variable, "adam_v")
        steps = self.state(variable, "adam_steps", shape=(), dtype="int64")
        mean = self.beta1 * rows.read(first) + (1 - self.beta1) * gradient
        power = self.beta2 * rows.read(second) + (1 - self.beta2) * sw.square(gradient)
        power = rows.checked(variable, power)
        bias1, bias2 = (
            (1 - beta ** (steps + 1)).astype(variable.computed_dtype) for beta in (self.beta1, self.beta2)
        )
        change = (-self.rate(variable) / bias1) * mean / _divisor(sw.sqrt(power / bias2), self.epsilon)
        return [
            rows.assign(first, mean),
            rows.assign(second, power),
            steps.add(1),
            rows._add_checked(variable, change),
        ]


class AdamW(Adam):
    """Adam, with a decay that bypasses the moments: `variable -= rate * weight_decay * variable`."""

    def __init__(
        self,
        learning_rate: float | sw.Tensor = 0.001,
        beta1: float = 0.9,
        beta2: float = 0.999,
        epsilon: float = 1e-8,
        *,
        weight_decay: float = 0.01,
    ) -> None:
        super().__init__(learning_rate, beta1, beta2, epsilon)
        self.decoupled_decay = float(weight_decay)

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        decay = -self.rate(variable) * self.decoupled_decay * rows.read(variable)
        if variable.dtype != variable.computed_dtype:
            rows._put_off[variable.name] = rows._checked_change(variable, decay)
            return super().update(variable, rows, gradient)
        return [rows._add_checked(variable, decay), *super().update(variable, rows, gradient)]
