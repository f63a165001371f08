"""A model with many tasks to learn, in training: towers, a shared trunk, and a tree of heads."""

from __future__ import annotations

import itertools

import stepwise as sw
from stepwise.bench.irregular.kit import BATCH, Kit
from stepwise.bench.job import Client

TOWERS, GROUPS, HEADS = 4, 6, 28


def branching(kit: Kit) -> Client:
    """Towers read the inputs, and the trunk joins them. Each group of heads shares two layers above that.

    By hand, every head has a seat, and a group's heads sit together. Stages that run one after another share
    seats: the towers and the trunk take the first few, and a group's own layers its first head's.
    """
    towers = []
    for seat in range(TOWERS):
        with kit.on(seat, HEADS):
            x = kit.data(BATCH, kit.width(128, 1024))
            towers.append(kit.dense(kit.dense(x, kit.width(128, 384)), kit.width(64, 192)))
    with kit.on(0, HEADS):
        trunk = kit.dense(sw.concatenate(towers, axis=1), 512)
    firsts = [0, *sorted(kit.rng.choice(range(2, HEADS - 1, 2), GROUPS - 1, replace=False)), HEADS]
    losses = []
    for first, end in itertools.pairwise(firsts):
        with kit.on(first, HEADS):
            shared = kit.dense(kit.dense(trunk, kit.width(128, 512)), kit.width(128, 512))
        for seat in range(first, end):
            with kit.on(seat, HEADS):
                x = shared
                for _ in range(kit.rng.integers(2, 7)):
                    x = kit.dense(x, kit.width(64, 640))
                losses.append(kit.loss(x, kit.width(16, 128)))
    return kit.trained(losses)
