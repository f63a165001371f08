"""Recurrent layers, as scans."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import stepwise as sw
from stepwise.onnx._rules.table import Tensor, fixed_length, rule
from stepwise.onnx._values import Lacking

Cell = Callable[[list[Tensor], Tensor, Tensor, Tensor, int], list[Tensor]]
"""The next state, from the state, the input's share of the gates, the weights, the bias and the direction."""


def _recur(
    cell: Cell,
    x: Tensor,
    weights: tuple[Tensor, Tensor, Tensor | None],
    lengths: Tensor | None,
    initial: list[Tensor | None],
    direction: str,
    layout: int,
) -> list[Tensor]:
    """Every step's output, and then each part of the last state."""
    (w, r, b), outputs, states = weights, [], []
    x, gates = x.swapaxes(0, 1) if layout else x, fixed_length(w, 1)
    zeros = sw.zeros((sw.size(x, 1), fixed_length(r, 2)), x.dtype)
    for side in range(2 if direction == "bidirectional" else 1):
        bias = sw.zeros(2 * gates, x.dtype) if b is None else b[side]

        def advance(state: list[Tensor], step: Any, side: int = side, bias: Tensor = bias) -> Any:
            new = cell(state, step[1], r[side].T, bias[gates:], side)
            if lengths is None:
                return new, new[0]
            live = (step[0] < lengths)[:, None]
            return [sw.where(live, *pair) for pair in zip(new, state, strict=True)], sw.where(live, new[0], 0)

        first = [zeros if part is None else part[:, side] if layout else part[side] for part in initial]
        steps = (sw.arange(sw.size(x, 0)), x @ w[side].T + bias[:gates])
        state, ys = sw.scan(advance, first, steps, reverse=direction == "reverse" or side == 1)
        outputs.append(ys)
        states.append(state)
    y = sw.stack(outputs, 1)
    return [
        y.transpose(2, 0, 1, 3) if layout else y,
        *(sw.stack(parts, layout) for parts in zip(*states, strict=True)),
    ]


@rule("RNN")
def rnn(
    x: Tensor,
    w: Tensor,
    r: Tensor,
    b: Tensor | None = None,
    lengths: Tensor | None = None,
    h: Tensor | None = None,
    *,
    direction: str = "forward",
    layout: int = 0,
    hidden_size: int = 0,
    activations: Any = ("Tanh", "Tanh"),
) -> list[Tensor]:
    if not set(activations) <= {"Tanh", "Relu"}:
        raise Lacking(f"the activations {activations}")

    def cell(state: list[Tensor], given: Tensor, r: Tensor, bias: Tensor, side: int) -> list[Tensor]:
        return [(sw.tanh if activations[side] == "Tanh" else sw.relu)(given + state[0] @ r + bias)]

    return _recur(cell, x, (w, r, b), lengths, [h], direction, layout)


@rule("GRU")
def gru(
    x: Tensor,
    w: Tensor,
    r: Tensor,
    b: Tensor | None = None,
    lengths: Tensor | None = None,
    h: Tensor | None = None,
    *,
    direction: str = "forward",
    layout: int = 0,
    hidden_size: int = 0,
    linear_before_reset: int = 0,
) -> list[Tensor]:
    def cell(state: list[Tensor], given: Tensor, r: Tensor, bias: Tensor, side: int) -> list[Tensor]:
        (h,), cut = state, 2 * len(r)
        keep, reset = sw.split(sw.sigmoid(given[:, :cut] + h @ r[:, :cut] + bias[:cut]), 2, axis=1)
        own = (
            reset * (h @ r[:, cut:] + bias[cut:])
            if linear_before_reset
            else (reset * h) @ r[:, cut:] + bias[cut:]
        )
        return [keep * h + (1 - keep) * sw.tanh(given[:, cut:] + own)]

    return _recur(cell, x, (w, r, b), lengths, [h], direction, layout)


@rule("LSTM")
def lstm(
    x: Tensor,
    w: Tensor,
    r: Tensor,
    b: Tensor | None = None,
    lengths: Tensor | None = None,
    h: Tensor | None = None,
    c: Tensor | None = None,
    peepholes: Tensor | None = None,
    *,
    direction: str = "forward",
    layout: int = 0,
    hidden_size: int = 0,
    input_forget: int = 0,
) -> list[Tensor]:
    if input_forget:
        raise Lacking("coupled input and forget gates")

    def cell(state: list[Tensor], given: Tensor, r: Tensor, bias: Tensor, side: int) -> list[Tensor]:
        def gate(logits: Tensor, number: int, c: Tensor) -> Tensor:
            return sw.sigmoid(
                logits if peepholes is None else logits + sw.split(peepholes[side], 3)[number] * c
            )

        (h, c) = state
        admit, emit, forget, candidate = sw.split(given + h @ r + bias, 4, axis=1)
        c = gate(forget, 2, c) * c + gate(admit, 0, c) * sw.tanh(candidate)
        return [gate(emit, 1, c) * sw.tanh(c), c]

    return _recur(cell, x, (w, r, b), lengths, [h, c], direction, layout)
