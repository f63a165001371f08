"""An unrolled translation model, in training. Every weight is read at every position."""

from __future__ import annotations

from collections.abc import Sequence

import stepwise as sw
from stepwise.bench.irregular.kit import BATCH, Kit, width_of
from stepwise.bench.job import Client

LAYERS, SOURCE, TARGET, VOCABULARY = 3, 9, 8, 1024
SEATS = LAYERS + 2


def encoder_decoder(kit: Kit) -> Client:
    """Two stacks of GRUs, attention over the first one's outputs, and a softmax over the vocabulary.

    By hand it is the usual wavefront: a seat for each layer, one for attention and one for the softmax. The
    decoder starts only when the encoder has ended, so the two share seats.
    """
    widths = [kit.width(128, 384) for _ in range(LAYERS)]
    with kit.on(0, SEATS):
        source, target = ([kit.data(BATCH, 128) for _ in range(length)] for length in (SOURCE, TARGET))
    states: list[sw.Tensor | None] = [None] * LAYERS
    encoded = _stack(kit, source, widths, states)
    decoded = _stack(kit, target, widths, states)
    with kit.on(LAYERS, SEATS):
        memory, mix = sw.stack(encoded, axis=1), kit.weight(2 * widths[-1], 256)
    with kit.on(LAYERS + 1, SEATS):
        words = kit.weight(256, VOCABULARY)
    losses = []
    for position, query in enumerate(decoded):
        with kit.on(LAYERS, SEATS):
            attention = sw.nn.softmax((memory * query[:, None, :]).sum(axis=2))
            context = (memory * attention[:, :, None]).sum(axis=1)
            x = sw.tanh(sw.concatenate([query, context], axis=1) @ mix)
        with kit.on(LAYERS + 1, SEATS):
            labels = sw.random.integers((BATCH,), 0, 64, seed=position, counter=kit.counter)
            losses.append(sw.nn.sparse_softmax_cross_entropy(x @ words, labels).mean())
    return kit.trained(losses)


def _stack(
    kit: Kit, inputs: Sequence[sw.Tensor], widths: Sequence[int], states: list[sw.Tensor | None]
) -> Sequence[sw.Tensor]:
    """The top layer's outputs. It starts from `states`, and leaves its own last ones there."""
    for layer, width in enumerate(widths):
        with kit.on(layer, SEATS):
            both = width_of(inputs[0]) + width
            gates, bias, proposal = (
                kit.weight(both, 2 * width),
                kit.weight(2 * width),
                kit.weight(both, width),
            )
            state, outputs = kit.data(BATCH, width) if states[layer] is None else states[layer], []
            for x in inputs:
                opened = sw.nn.sigmoid(sw.concatenate([x, state], axis=1) @ gates + bias)
                reset, update = sw.split(opened, 2, axis=1)
                proposed = sw.tanh(sw.concatenate([x, reset * state], axis=1) @ proposal)
                outputs.append(state := state + update * (proposed - state))
        inputs, states[layer] = outputs, state
    return inputs
