"""A small model for tests of checkpoints, with variables of every kind."""

from __future__ import annotations

from typing import Any

import numpy as np
import pytest
from probes import state

import stepwise as sw


class Trainer:
    """Runs batch n under the key `str(n)`."""

    def __init__(self, session: sw.Session, rows: int = 20_000, shards: int = 3, copies: int = 1) -> None:
        g = sw.Graph(copies=copies)
        table = g.variable("table", (rows, 16), init=sw.init.uniform(-1, 1), shards=shards)
        weights = g.variable("dense/weights", (16,), "float64", init=np.linspace(-1, 1, 16))
        seen = g.variable("seen", (rows,), bool, init=False, shards=2)
        counter = g.variable("counter", (), "int64")
        ids = sw.random.integers((64,), 0, rows, seed=1, counter=counter)
        loss = sw.replicate(lambda ids: sw.square(table[ids] @ weights - 1), 3)(ids).mean()
        updates = [sw.optim.Adagrad(0.1).minimize(loss), seen.scatter_assign(ids, True), counter.add(1)]
        self.step = session.compile({"loss": loss}, updates)

    def submit(self, start: int, stop: int) -> list:
        return [self.step.submit(key=str(batch)) for batch in range(start, stop)]

    def run(self, start: int, stop: int) -> list[sw.Result]:
        return [future.result() for future in self.submit(start, stop)]

    def replays_lost_batches(self, checkpoint: sw.Checkpoint, lost: range) -> None:
        """The next batch must be told that just these were undone, and running them again must mend it."""
        session = self.step.session
        with pytest.raises(sw.StepsLost) as told:
            self.run(lost.stop, lost.stop + 1)
        assert (told.value.restored_step, told.value.keys) == (checkpoint.step, list(map(str, lost)))
        session.acknowledge(told.value)
        self.run(lost.start, 30)
        assert state(session) == state_after(30)


def state_after(batches: int, **model: int) -> dict[str, Any]:
    """What the serial run has by then."""
    with sw.serial() as serial:
        Trainer(serial, **model).run(0, batches)
        return state(serial)
