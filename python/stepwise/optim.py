"""Optimizers, written on the public API alone. To make another, subclass `Optimizer` and write `update`.

Where a gradient is `SparseRows`, they read and write only those rows, of the variable and of its state alike.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, SupportsFloat

import stepwise as sw
from stepwise._graph import replicas
from stepwise._graph.origin import graph_error

__all__ = [
    "SGD", "Adagrad", "Adam", "AdamW", "Optimizer", "RowAdagrad", "Rows", "clip_by_global_norm",
    "global_norm",
]  # fmt: skip


@dataclass(frozen=True)
class Rows:
    """The rows that a gradient touches, or all if `ids` is None. One rule then serves sparse and dense."""

    ids: sw.Tensor | None

    def read(self, variable: sw.Variable) -> sw.Tensor:
        """These rows of `variable`."""
        return variable if self.ids is None else variable[self.ids]

    def assign(self, variable: sw.Variable, value: sw.Tensor) -> sw.Update:
        """Sets these rows of `variable`."""
        return variable.assign(value) if self.ids is None else variable.scatter_assign(self.ids, value)

    def add(self, variable: sw.Variable, value: sw.Tensor) -> sw.Update:
        """Adds to these rows of `variable`."""
        return variable.add(value) if self.ids is None else variable.scatter_add(self.ids, value)


def global_norm(gradients: Iterable[Any] | Mapping[Any, Any]) -> sw.Tensor:
    """The length of a list or a dict of gradients, dense or sparse, as if they were one vector."""
    listed = gradients.values() if isinstance(gradients, Mapping) else gradients
    values = [g.values if isinstance(g, sw.SparseRows) else g for g in listed if g is not None]
    # Row by row first, which for a sparse gradient happens where its rows live.
    return sw.sqrt(sum(sw.square(x).sum(range(1, x.ndim)).sum() for x in values))


def clip_by_global_norm(gradients: Iterable[Any] | Mapping[Any, Any], max_norm: float) -> Any:
    """The gradients, all scaled down alike if their `global_norm` is over `max_norm`. Sparse ones stay so."""
    if isinstance(gradients, Mapping):
        return dict(zip(gradients, clip_by_global_norm(gradients.values(), max_norm), strict=True))
    gradients = list(gradients)
    scale = max_norm / sw.maximum(global_norm(gradients), max_norm)
    return [None if g is None else g * scale.astype(getattr(g, "values", g).dtype) for g in gradients]


class Optimizer:
    """Turns gradients into updates. The rate may be a scalar tensor, such as a schedule or an input.

    `weight_decay` adds that multiple of a variable to its gradient. Only the rows that a step touches decay.
    """

    weight_decay = 0.0

    def __init__(self, learning_rate: float | sw.Tensor, *, weight_decay: float = 0.0) -> None:
        if not isinstance(learning_rate, sw.Tensor | SupportsFloat):
            raise TypeError(
                f"the learning rate comes first, not {learning_rate!r:.80}; variables go to minimize"
            )
        self.learning_rate, self.weight_decay = learning_rate, float(weight_decay)

    def __repr__(self) -> str:
        return (
            f"{type(self).__name__}({', '.join(f'{name}={value!r}' for name, value in vars(self).items())})"
        )

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        """The updates to one variable and its state, given the gradient of `rows`."""
        raise NotImplementedError

    def minimize(
        self,
        loss: sw.Tensor,
        variables: Iterable[sw.Variable] | None = None,
        *,
        clip_norm: float | None = None,
    ) -> sw.Update:
        """One step down the gradient of `loss`, by default for every trainable variable that it uses.

        With `clip_norm`, the gradients first go through `clip_by_global_norm`.
        """
        if not isinstance(loss, sw.Tensor) or loss.graph is None or loss.replicas is not None:
            raise graph_error(
                "minimize", f"it needs a graph's scalar from outside sw.replicate, not {loss!r}"
            )
        if variables is None:
            variables = [v for v in loss.graph.variables.values() if v.trainable and v.dtype.kind == "f"]
        variables = [variables] if isinstance(variables, sw.Variable) else list(dict.fromkeys(variables))
        gradients = sw.grad_or_none(loss, variables)
        if all(gradient is None for gradient in gradients):
            raise graph_error("minimize", "the loss has no gradient with respect to any of the variables")
        if clip_norm is not None:
            gradients = clip_by_global_norm(gradients, clip_norm)
        return self.apply_gradients(zip(gradients, variables, strict=True))

    def apply_gradients(
        self, pairs: Iterable[tuple[sw.Tensor | sw.SparseRows | None, sw.Variable]]
    ) -> sw.Update:
        """The step for (gradient, variable) pairs, for when the gradients need clipping or scaling first.

        A variable whose gradient is None is left alone.
        """
        if replicas.current.get() is not None:
            # There every replica would add the whole step, and count one for itself.
            raise graph_error(
                "optimizer", "it cannot update inside sw.replicate: return the loss, and minimize that"
            )
        updates = []
        for gradient, variable in pairs:
            if not isinstance(variable, sw.Variable):
                raise graph_error("apply_gradients", f"{variable!r} is not a variable")
            if gradient is None:
                continue
            sparse = isinstance(gradient, sw.SparseRows)
            rows, values = (Rows(gradient.ids), gradient.values) if sparse else (Rows(None), gradient)
            values = sw.asarray(values, variable.dtype)
            if self.weight_decay:
                values += self.weight_decay * rows.read(variable)
            updates += self.update(variable, rows, values)
        return sw.group(updates)

    def state(
        self,
        variable: sw.Variable,
        name: str,
        init: float = 0,
        shape: Sequence[int] | None = None,
        dtype: str | None = None,
    ) -> sw.Variable:
        """The variable called `<variable>/<name>`, whose rows live with those of `variable`."""
        shape = variable.shape if shape is None else shape
        with variable.graph.place(near=variable):
            return variable.graph.variable(
                f"{variable.name}/{name}",
                shape,
                dtype or variable.dtype,
                init,
                variable.shards if shape else 1,
                trainable=False,
                copies=variable.copies,
            )

    def rate(self, variable: sw.Variable) -> float | sw.Tensor:
        """The learning rate, in a form that does not widen the variable's type."""
        rate = self.learning_rate
        return rate.astype(variable.dtype) if isinstance(rate, sw.Tensor) else float(rate)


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
            return [rows.add(variable, -self.rate(variable) * gradient)]
        state = self.state(variable, "momentum")
        velocity = self.momentum * rows.read(state) + gradient
        step = gradient + self.momentum * velocity if self.nesterov else velocity
        return [rows.assign(state, velocity), rows.add(variable, -self.rate(variable) * step)]


class Adagrad(Optimizer):
    """`total += gradient ** 2`, and then `variable -= rate * gradient / sqrt(total)`, for each element.

    A total that starts at 0 needs an `epsilon`, which is added to the root.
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

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        state = self.state(variable, "adagrad", self.initial_accumulator)
        total = rows.read(state) + sw.square(gradient)
        return [rows.assign(state, total), rows.add(variable, self._change(variable, gradient, total))]

    def _change(self, variable: sw.Variable, gradient: sw.Tensor, total: sw.Tensor) -> sw.Tensor:
        root = sw.sqrt(total) + self.epsilon if self.epsilon else sw.sqrt(total)
        return -self.rate(variable) * gradient / root


class RowAdagrad(Adagrad):
    """Adagrad with one total for each row, which gains the mean of the row's squared gradients."""

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        state = self.state(variable, "row_adagrad", self.initial_accumulator, variable.shape[:1])
        within_row = range(1, variable.ndim)
        total = rows.read(state) + sw.square(gradient).mean(within_row)
        change = self._change(variable, gradient, sw.expand_dims(total, within_row))
        return [rows.assign(state, total), rows.add(variable, change)]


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

    def update(self, variable: sw.Variable, rows: Rows, gradient: sw.Tensor) -> list[sw.Update]:
        first, second = self.state(variable, "adam_m"), self.state(variable, "adam_v")
        steps = self.state(variable, "adam_steps", shape=(), dtype="int64")
        mean = self.beta1 * rows.read(first) + (1 - self.beta1) * gradient
        power = self.beta2 * rows.read(second) + (1 - self.beta2) * sw.square(gradient)
        bias1, bias2 = ((1 - beta ** (steps + 1)).astype(variable.dtype) for beta in (self.beta1, self.beta2))
        change = (-self.rate(variable) / bias1) * mean / (sw.sqrt(power / bias2) + self.epsilon)
        return [
            rows.assign(first, mean),
            rows.assign(second, power),
            steps.add(1),
            rows.add(variable, change),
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
        decay = rows.add(variable, -self.rate(variable) * self.decoupled_decay * rows.read(variable))
        return [decay, *super().update(variable, rows, gradient)]
