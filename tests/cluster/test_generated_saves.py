"""Two sessions save, name, drop, restore, reshard, grow and fork, while connections and leaders break.

Each confirmed checkpoint is loaded from the store alone, and held to a plain model.
`STEPWISE_SAVE_SEEDS` runs more seeds.
"""

import contextlib
import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import stepwise as sw
from harness.gate import Gate, hang_up

ACTIONS = 40


class Line(Gate):
    def __init__(self, address):
        self.callers = []
        super().__init__(int(address.rpartition(":")[2]))

    def relay(self, caller):
        self.callers.append(caller)
        super().relay(caller)

    def reset(self):
        while self.callers:
            hang_up(self.callers.pop())
        self.state = "open"


class Story:
    """The model has each variable's values and shards. A first value is zero, or what a growth made."""

    def __init__(self, cluster, line, sessions, folder, seed):
        self.cluster, self.line, self.sessions, self.folder = cluster, line, sessions, folder
        self.random, self.numbers = random.Random(seed), itertools.count(1)
        self.model, self.confirmed, self.names, self.grown = {}, {}, {}, set()
        self.firsts, self.saved_firsts = {}, {}

    def create(self, session):
        name = f"v{next(self.numbers)}"
        session.read(sw.Graph().variable(name, (4,), "int64", shards=1))
        self.model[name], self.firsts[name] = ([0] * 4, 1), [0] * 4

    def write(self, session):
        values, shards = self.model[name := self.random.choice(list(self.model))]
        self.model[name] = [next(self.numbers) for _ in values], shards
        session.write(name, np.array(self.model[name][0]))

    def drop(self, session):
        if len(self.model) > 1:
            session.drop(name := self.random.choice(list(self.model)))
            del self.model[name]

    def reshard(self, session):
        values, shards = self.model[name := self.random.choice(list(self.model))]
        session.reshard(name, shards % 3 + 1)
        self.model[name] = values, shards % 3 + 1

    def grow(self, session):
        session.grow(name := self.random.choice(list(self.model)), 2, reserve=0)
        self.grown.add(name)
        self.model[name] = self.model[name][0] * 2, self.shards(session)[name]
        self.firsts[name] = self.model[name][0]

    def shards(self, session):
        return {it.name: it.shards for it in session.variables()}

    def restore(self, session):
        for checkpoint in self.some_kept(session):
            loss = session.restore(checkpoint)
            for other in self.sessions:
                other.acknowledge(loss)
            self.firsts |= self.saved_firsts[checkpoint]
            blank = {name: (self.firsts[name], 0) for name in self.model}
            # To undo a growth is to undo a drop, which frees a name that the checkpoint lacks.
            blank = {name: blank[name] for name in blank if name not in self.grown & {*loss.undone_drops}}
            shards = self.shards(session)
            self.model = {
                name: (it[0], shards[name]) for name, it in (blank | self.confirmed[checkpoint]).items()
            }

    def fork(self, session):
        for checkpoint in self.some_kept(session):
            with self.cluster.session(f"fork-{next(self.numbers)}", fork=("w", checkpoint)) as fork:
                assert {
                    it.name: (fork.read(it.name).tolist(), it.shards) for it in fork.variables()
                } == self.confirmed[checkpoint]

    def name(self, session):
        for checkpoint in self.some_kept(session):
            session.keep(checkpoint, name := f"name-{next(self.numbers)}")
            self.names[name] = self.confirmed[checkpoint]

    def some_kept(self, session):
        kept = [it.id for it in session.checkpoints() if it.id in self.confirmed]
        return self.random.sample(kept, min(1, len(kept)))

    def save(self, _):
        """A change follows the save's place, and a fault may come at any time after that."""
        (keeper, other), draw = self.sessions, self.random.choice
        before, name = dict(self.model), draw([None, f"name-{next(self.numbers)}"])
        fault, pause = draw([None, "line", "line", "leader"]), draw([0, 0.002, 0.02, 0.2])
        change, changer = draw([self.drop, self.write]), keeper if fault == "line" else draw([keeper, other])
        self.line.state = "mute" if fault == "line" else "open"
        saved = keeper.start_save(full=draw([False, True]), keep=name)
        if changer is other:
            keeper.variables()
        with ThreadPoolExecutor() as pool:
            changed = pool.submit(change, changer)
            time.sleep(pause)
            if fault == "leader":
                self.cluster.restart(self.cluster.leader())
            if fault:
                self.line.reset()
            changed.result()
        if fault and isinstance(saved.exception(), sw.OutcomeUnknown):
            return
        found = self.confirmed[saved.result().id] = self.load(saved.result().id)
        self.saved_firsts[saved.result().id] = {it: self.firsts[it] for it in found}
        may_take_in_the_write = fault and name is None and change == self.write
        assert found == before or (may_take_in_the_write and found == self.model)
        self.names |= {name: before} if name else {}

    def load(self, checkpoint):
        sw.serving.export(
            self.cluster.store, "w", export := self.folder / str(next(self.numbers)), checkpoint
        )
        values = sw.serving.load(export)
        return {
            it.name: (values[it.name].tolist(), it.shards)
            for it in self.sessions[1].saved_variables(checkpoint)
        }


@pytest.mark.parametrize("seed", range(int(os.environ.get("STEPWISE_SAVE_SEEDS", "2"))))
def test_every_confirmed_checkpoint_is_the_model_at_its_place(tmp_path, seed):
    with (
        sw.local(2, 1, store=tmp_path / "store") as cluster,
        contextlib.closing(Line(cluster.address)) as line,
        sw.connect(f"127.0.0.1:{line.port}", "w") as keeper,
        cluster.session("w") as other,
    ):
        it = Story(cluster, line, (keeper, other), tmp_path, seed)
        kinds = [
            it.create,
            it.create,
            it.write,
            it.reshard,
            it.reshard,
            it.grow,
            it.restore,
            it.fork,
            it.name,
            *[it.save] * 5,
        ]
        for action in (it.create, it.create, *it.random.choices(kinds, k=ACTIONS)):
            action(it.random.choice(it.sessions))
        assert it.confirmed and {name: it.load(name) for name in it.names} == it.names
