"""A deep, wide network that is sparse by blocks, in training."""

from __future__ import annotations

import stepwise as sw
from stepwise.bench.irregular.kit import BATCH, Kit
from stepwise.bench.job import Client

REACH = 2


def layered(kit: Kit, layers: int = 10, columns: int = 14, widths: tuple[int, int] = (64, 512)) -> Client:
    """Each block reads the one below it and one of that one's neighbours.

    By hand, each column has a seat: all work at once, and only the side links leave a task.
    """
    below = []
    for column in range(columns):
        with kit.on(column, columns):
            below.append(kit.data(BATCH, kit.width(*widths)))
    for _ in range(layers):
        layer = []
        for column in range(columns):
            near = [other for other in range(columns) if 0 < abs(other - column) <= REACH]
            with kit.on(column, columns):
                x = sw.concatenate([below[column], below[kit.rng.choice(near)]], axis=1)
                layer.append(kit.dense(x, kit.width(*widths)))
        below = layer
    losses = []
    for column, x in enumerate(below):
        with kit.on(column, columns):
            losses.append(kit.loss(x, 16))
    return kit.trained(losses)
