"""A deep, wide network that is sparse by blocks, in training."""

from __future__ import annotations

import stepwise as sw
from stepwise.bench.irregular.kit import BATCH, Kit
from stepwise.bench.job import Client

LAYERS, COLUMNS, REACH = 10, 14, 2


def layered(kit: Kit) -> Client:
    """Each block reads the one below it and one of that one's neighbours.

    By hand, each column has a seat: all work at once, and only the side links leave a task.
    """
    below = []
    for column in range(COLUMNS):
        with kit.on(column, COLUMNS):
            below.append(kit.data(BATCH, kit.width(64, 512)))
    for _ in range(LAYERS):
        layer = []
        for column in range(COLUMNS):
            near = [other for other in range(COLUMNS) if 0 < abs(other - column) <= REACH]
            with kit.on(column, COLUMNS):
                x = sw.concatenate([below[column], below[kit.dice.choice(near)]], axis=1)
                layer.append(kit.dense(x, kit.width(64, 512)))
        below = layer
    losses = []
    for column, x in enumerate(below):
        with kit.on(column, COLUMNS):
            losses.append(kit.loss(x, 16))
    return kit.trained(losses)
