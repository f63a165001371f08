"""Recurrent layers, each as a scan. The inputs' share of the gates is computed before it, all at once."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import stepwise as sw
from stepwise.torch._translate.rules.networks import linear
from stepwise.torch._translate.rules.random import dropped
from stepwise.torch._translate.rules.table import Call, Tensor, rule

State = list[Tensor]
"""The hidden state, and for an LSTM its cell too."""
Cell = Callable[[Tensor, Tensor, State], State]
"""From the input's and the hidden state's shares of the gates, and the state, to the next state."""


def _lstm_cell(from_input: Tensor, from_hidden: Tensor, state: State) -> State:
    admit, keep, candidate, emit = sw.split(from_input + from_hidden, 4, -1)
    cell = sw.sigmoid(keep) * state[1] + sw.sigmoid(admit) * sw.tanh(candidate)
    return [sw.sigmoid(emit) * sw.tanh(cell), cell]


def _gru_cell(from_input: Tensor, from_hidden: Tensor, state: State) -> State:
    gates = 2 * sw.size(from_input, -1) // 3
    reset, keep = sw.split(sw.sigmoid(from_input[:, :gates] + from_hidden[:, :gates]), 2, -1)
    candidate = sw.tanh(from_input[:, gates:] + reset * from_hidden[:, gates:])
    return [candidate + keep * (state[0] - candidate)]


def _direction(
    cell: Cell, x: Tensor, first: State, weights: list[Tensor], has_biases: bool, reverse: bool
) -> tuple[State, Tensor]:
    """The last state and every hidden state of one direction of one layer."""
    to_input, to_hidden, *rest = weights
    input_bias, hidden_bias, *projection = rest if has_biases else [None, None, *rest]

    def advance(state: State, from_input: Tensor) -> tuple[State, Tensor]:
        hidden, *others = cell(from_input, linear(state[0], to_hidden, hidden_bias), state)
        hidden = linear(hidden, *projection) if projection else hidden
        return [hidden, *others], hidden

    return sw.scan(advance, first, linear(x, to_input, input_bias), reverse=reverse)


def _register(name: str, cell: Cell) -> None:
    @rule(f"{name}.input")
    def layers(
        x: Tensor, first: Any, weights: list[Tensor], has_biases: bool, depth: int, dropout: float,
        is_training: bool, is_bidirectional: bool, is_batch_first: bool, *, call: Call,
    ) -> list[Tensor]:  # fmt: skip
        first, directions = first if isinstance(first, list) else [first], 1 + is_bidirectional
        each, last = len(weights) // (depth * directions), []
        x = x.swapaxes(0, 1) if is_batch_first else x
        for layer in range(depth):
            x, outputs = dropped(x, dropout if layer and is_training else 0, call, layer)[0], []
            for at in range(layer * directions, (layer + 1) * directions):
                state = [part[at : at + 1].squeeze(0) for part in first]
                own = weights[at * each : (at + 1) * each]
                state, output = _direction(cell, x, state, own, has_biases, reverse=bool(at % directions))
                last.append(state)
                outputs.append(output)
            x = sw.concatenate(outputs, -1) if is_bidirectional else outputs[0]
        return [x.swapaxes(0, 1) if is_batch_first else x, *map(sw.stack, zip(*last, strict=True))]


_register("lstm", _lstm_cell)
_register("gru", _gru_cell)
_register("rnn_tanh", lambda from_input, from_hidden, _: [sw.tanh(from_input + from_hidden)])
_register("rnn_relu", lambda from_input, from_hidden, _: [sw.relu(from_input + from_hidden)])
