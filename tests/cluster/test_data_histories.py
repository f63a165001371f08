"""Generated runs of nights with `only_new` or `follow`. The weights count each row's trainings.

Every count must be one. A night may raise only if files were merged, copied or bad, and then the guide's
remedy must work.
"""

import contextlib
import itertools
import random
import shutil
import warnings

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw
from stepwise.data import landings

MOST_ROWS, NIGHTS = 8000, 12


class History:
    opening = staticmethod(sw.data.parquet)

    def __init__(self, seed, folder, opener, stack):
        self.random, self.folder, self.names = random.Random(seed), folder, map(str, itertools.count())
        self.open = lambda **how: stack.enter_context(opener(f"history-{seed}-{next(self.names)}", **how))
        self.session, self.init, self.saves, self.rows = self.open(), None, [], 0
        self.unfinished, self.options = set(), {"only_new": True}
        self.add_file()
        self.add_file()

    def files(self):
        return sorted(self.folder.rglob("*.parquet"))

    def new_path(self):
        path = self.folder / f"day-{self.random.randrange(5)}" / f"{next(self.names)}.parquet"
        path.parent.mkdir(exist_ok=True)
        return path

    def add_file(self):
        first, self.rows = self.rows, self.rows + self.random.randrange(30, 90)
        pq.write_table(pa.table({"id": np.arange(first, self.rows)}), self.new_path())

    def model(self):
        g = sw.Graph(init=self.init)
        data = self.opening(g, "logs", self.folder, {"id": "int64"}, 16, seed=1, window=16, **self.options)
        ids = sw.replicate(data.batch, 2)()["id"]
        return self.session.compile(updates=g.variable("seen", MOST_ROWS, "int64").scatter_add(ids, 1)), data

    def train(self, steps=None):
        try:
            sw.fit(*self.model(), steps=steps)
        except sw.InvalidRequest as error:
            if "nothing to train on" not in str(error):
                raise
            steps = None
        counts = set(self.session.read("seen")[: self.rows].tolist())
        assert counts <= ({0, 1} if steps else {1})

    def save(self):
        self.saves.append((self.session, self.session.save(keep=f"save-{next(self.names)}"), self.init))

    def pick_save(self):
        return self.random.choice([self.saves[-1], self.random.choice(self.saves)])

    def move_file(self):
        # A pass that is under way needs its files in their order.
        self.train()
        self.random.choice(self.files()).rename(self.new_path())
        self.saves = [it for it in self.saves if it[1].id not in self.unfinished]
        self.save()

    def merge_files(self):
        self.add_file()
        self.train()
        parts, merged = self.random.sample(self.files(), 2), self.new_path()
        pq.write_table(pq.read_table(parts).sort_by([("id", "descending")]), merged)
        for part in parts if self.random.random() < 0.5 else ():
            part.unlink()
        with pytest.raises(sw.InvalidRequest, match="already_read"):
            self.train()
        self.model()[1].resume(self.session, already_read=f"*/{merged.name}")
        # Earlier checkpoints would have to be told of it too.
        self.saves.clear()
        self.save()

    def copy_file(self):
        shutil.copy2(self.random.choice(self.files()), copy := self.new_path())
        with pytest.raises(sw.InvalidRequest):
            self.train()
        copy.unlink()

    def bad_file(self):
        self.train()
        self.save()
        self.add_file()
        pq.write_table(pa.table({"id": [MOST_ROWS - 1] * 40 + [None]}), bad := self.new_path())
        with pytest.raises(sw.StepFailed, match=bad.name):
            self.train()
        with contextlib.suppress(sw.InvalidRequest):
            self.model()[1].resume(self.session, already_read=f"*/{bad.name}")
            self.train()
        bad.unlink()
        self.session.restore(self.saves[-1][1])

    def restore(self):
        self.session, checkpoint, self.init = self.pick_save()
        self.session.restore(checkpoint)

    def fork(self):
        source, checkpoint, _ = self.pick_save()
        self.session, self.init = self.open(fork=(source.workspace, checkpoint)), None

    def warm_start(self):
        source, checkpoint, _ = self.pick_save()
        self.init, where = sw.init.warm(source.workspace, checkpoint), self.random.randrange(3)
        for name in [[], ["seen"], [it.name for it in self.session.variables()]][where]:
            self.session.drop(name)
        self.session = self.session if where else self.open()
        if self.random.random() < 0.5:
            self.session.read(sw.Graph(init=self.init).variable("seen", MOST_ROWS, "int64"))
        else:
            self.model()

    def own_events(self):
        return []

    def run(self):
        events = [self.move_file, self.merge_files, self.copy_file, self.bad_file]
        events += self.own_events()
        events += [self.restore, self.fork, self.warm_start, self.warm_start] * 2
        self.train()
        self.save()
        for _ in range(NIGHTS):
            for event in self.random.choices(events, k=self.random.randrange(3)):
                print(event.__name__)
                event()
                if self.random.random() < 0.3:
                    self.save()
                    self.unfinished.add(self.saves[-1][1].id)
            for _ in range(self.random.randrange(3)):
                self.add_file()
            self.train(steps := self.random.choice([None, None, 1, 3]))
            self.save()
            self.unfinished.update([self.saves[-1][1].id] if steps else [])
        self.train()


class Following(History):
    """It may begin as a nightly job. Files also land, and the workspace rolls back, while its loops run."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        if self.random.random() < 0.3:
            self.train()
        self.options = {"follow": True, "idle_seconds": 0}

    def own_events(self):
        return [self.land_during_a_loop, self.land_during_a_loop, self.half_written_file]

    def save(self):
        # Until a loop has begun, a warm start beside an older record has no one record to hand on.
        held = {it.name for it in self.session.variables()}
        if self.init is not None and "logs/position" in held and self.session.read("logs/position"):
            sw.fit(*self.model(), steps=0)
        super().save()

    def land_during_a_loop(self):
        step, data = self.model()
        sw.fit(step, data, steps=1)
        self.add_file()
        start, left = self.session.save(keep=f"save-{next(self.names)}"), self.random.randrange(1, 5)

        def disturb(*_):
            nonlocal left
            if left and self.random.random() < 0.5:
                left -= 1
                self.add_file() if self.random.random() < 0.7 else self.session.restore(start)

        sw.fit(step, data, self.random.choice([1, 16]), on_result=disturb)

    def half_written_file(self):
        before = set(self.files())
        self.add_file()
        (path,) = set(self.files()) - before
        path.write_bytes((whole := path.read_bytes())[: self.random.randrange(len(whole))])
        self.add_file()
        with pytest.warns(RuntimeWarning, match=path.name):
            sw.fit(*self.model())
        path.write_bytes(whole)

    def bad_file(self):
        """It needs no checkpoint: the file is deleted, or is half read and is given up first."""
        self.train()
        self.add_file()
        # One with the bytes of an earlier one would be that file, moved.
        pq.write_table(
            pa.table({"id": [MOST_ROWS - 1] * 40 + [None], "n": [self.rows] * 41}), bad := self.new_path()
        )
        with pytest.raises(sw.StepFailed, match=bad.name):
            self.train()
        self.model()[1].resume(self.session, already_read=f"*/{bad.name}")
        self.train()
        bad.unlink()
        with warnings.catch_warnings(action="error"):
            self.model()[1].resume(self.session)
        self.saves.clear()
        self.save()


class InDelta(Following):
    """The folder is a Delta table, so no merge and no stray file may raise."""

    opening = staticmethod(sw.data.delta)

    def __init__(self, *arguments):
        History.__init__(self, *arguments)
        self.options = {"follow": True, "idle_seconds": 0}

    def add_file(self):
        first, self.rows = self.rows, self.rows + self.random.randrange(30, 90)
        ids = np.arange(first, self.rows)
        rows = pa.table({"id": ids, "day": ids % self.random.choice([1, 1, 3])})
        deltalake.write_deltalake(self.folder, rows, mode="append", partition_by=["day"])

    def own_events(self):
        return [self.land_during_a_loop, self.land_during_a_loop, self.merge_files]

    def move_file(self):
        deltalake.DeltaTable(self.folder).create_checkpoint()

    def merge_files(self):
        self.add_file()
        optimize = deltalake.DeltaTable(self.folder).optimize
        optimize.compact() if self.random.random() < 0.5 else optimize.z_order(["id"])

    def copy_file(self):
        """As a write that never committed."""
        shutil.copy2(
            self.random.choice([*self.folder.glob("day=*/*")]), self.folder / "day=0" / next(self.names)
        )

    def bad_file(self):
        """A commit that rewrites rows."""
        self.train()
        table = deltalake.DeltaTable(self.folder)
        before = set(table.file_uris())
        table.update({"id": "id"}, predicate=f"id = {self.random.randrange(self.rows)}")
        rewritten = [f"*/{it.rpartition('/')[2]}" for it in set(table.file_uris()) - before]
        self.add_file()
        with pytest.raises(sw.InvalidRequest, match="changes rows"):
            self.train()
        self.model()[1].resume(self.session, already_read=rewritten)
        self.saves.clear()
        self.save()


@pytest.fixture(autouse=True)
def short_grace(monkeypatch):
    monkeypatch.setattr(landings, "GRACE_SECONDS", 0.1)


@pytest.mark.parametrize("seed", range(30))
def test_a_followed_folder_has_each_row_trained_on_once(tmp_path, seed):
    with contextlib.ExitStack() as stack:
        Following(seed, tmp_path, sw.serial, stack).run()


@pytest.mark.parametrize("seed", range(30, 33))
def test_and_so_it_has_on_a_cluster(tmp_path, seed):
    with sw.local(1, 2, read_roots=tmp_path) as cluster, contextlib.ExitStack() as stack:
        Following(seed, tmp_path, cluster.session, stack).run()


@pytest.mark.parametrize("seed", range(22))
def test_and_so_has_a_delta_table(tmp_path, seed):
    with contextlib.ExitStack() as stack:
        opener = sw.serial if seed < 20 else stack.enter_context(sw.local(1, 2, read_roots=tmp_path)).session
        InDelta(seed, tmp_path, opener, stack).run()


@pytest.mark.parametrize("seed", range(60))
def test_each_row_is_in_the_weights_once(tmp_path, seed):
    with contextlib.ExitStack() as stack:
        History(seed, tmp_path, sw.serial, stack).run()


@pytest.mark.parametrize("seed", range(60, 63))
def test_and_so_it_is_on_a_cluster(tmp_path, seed):
    with sw.local(1, 2, read_roots=tmp_path) as cluster, contextlib.ExitStack() as stack:
        History(seed, tmp_path, cluster.session, stack).run()
