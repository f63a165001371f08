"""A shard that gets most of the ids is cut and spread while training goes on, and nothing else can tell."""

import os
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from probes import reload_from_store

import stepwise as sw

ROWS, WIDTH, SHARDS = 160_000, 32, 4
HOT = range(50_000, 58_000)
"""A fifth of the second shard."""
PATIENCE_SECONDS = 120


class Job:
    """Trains a table, always declared with the same shards, on ids that are mostly hot."""

    def __init__(self, session, copies=1, optimizer=sw.optim.Adagrad, spacing=1, delay=0):
        self.session, self.steps, self.graph = session, 0, sw.Graph(copies=copies)
        self.spacing = spacing
        init = sw.init.uniform(-1, 1, seed=1)
        self.table = self.graph.variable("table", (ROWS, WIDTH), init=init, shards=SHARDS)
        ids = self.graph.input("ids", (None,), "int64")
        loss = sw.replicate(lambda ids: sw.tanh(self.table[ids]).sum(axis=1), 3)(ids).mean()
        self.step = session.compile({"loss": loss}, [optimizer(0.1).minimize(loss, delay=delay)])

    def train(self, count):
        batches = (batch(self.steps + index, self.spacing) for index in range(count))
        pending = [self.step.submit({"ids": ids}) for ids in batches]
        self.steps += count
        return [future.result()["loss"] for future in pending]

    def train_until(self, condition):
        deadline, losses = time.monotonic() + PATIENCE_SECONDS, []
        while not condition(table_of(self.session)):
            assert time.monotonic() < deadline, table_of(self.session)
            losses += self.train(32)
        return losses


def batch(number, spacing=1):
    """Its cold ids are multiples of `spacing`."""
    rng = np.random.default_rng(number)
    hot = rng.integers(HOT.start, HOT.stop, 5400)
    return np.concatenate([hot, spacing * rng.integers(ROWS // spacing, size=600)])


def table_of(session):
    return next(info for info in session.variables() if info.name == "table")


def is_even(info, holders):
    shards = np.searchsorted(info.first_rows, batch(0), side="right") - 1
    return max(Counter(holders[shard] for shard in shards).values()) < 0.55 * len(shards)


def is_spread(info):
    if any(len(tasks) != len(info.standbys[0]) for tasks in info.standbys):
        return False
    return is_even(info, info.homes) and (not info.standbys[0] or is_even(info, info.standbys))


def state(session):
    return {info.name: session.read(info.name).tobytes() for info in session.variables()}


@pytest.fixture
def cluster():
    with sw.local(SHARDS, 4, machines=8) as cluster:
        yield cluster


def test_a_hot_range_is_spread_and_no_bit_changes(cluster):
    with cluster.session() as session, sw.serial() as serial:
        job, reference = Job(session), Job(serial)
        losses = job.train(1)
        early, early_state = session.save(), state(session)
        losses += job.train_until(is_spread) + job.train(8)
        assert losses == reference.train(job.steps) and state(session) == state(serial)
        assert session.losses() == [] and table_of(session).shards == SHARDS
        assert len({(info.first_rows, info.homes) for info in session.variables()}) == 1

        late, late_state = session.save(), state(session)

        # Other graphs: one with new state of its own, and one that reads and writes the whole table.
        for each in (session, serial):
            other = Job(each, optimizer=sw.optim.RowAdagrad)
            other.train(3)
            each.compile([], [other.table.add(other.table * 0.5)]).run()
        assert state(session) == state(serial)
        assert len({(info.first_rows, info.homes) for info in session.variables()}) == 1

        session.restore(late)
        reload_from_store(cluster)
        assert state(session).items() >= late_state.items()
        session.restore(early)
        assert state(session).items() >= early_state.items()
        session.reshard("table", SHARDS)
        assert {len(info.homes) for info in session.variables()} == {SHARDS}
        assert state(session).items() >= early_state.items()


def test_pending_gradients_are_cut_and_spread_with_their_table(cluster):
    with cluster.session() as session, sw.serial() as serial:
        job = Job(session, delay=2)
        losses = job.train_until(is_spread) + job.train(8)
        assert losses == Job(serial, delay=2).train(job.steps) and state(session) == state(serial)
        sharded = [info for info in session.variables() if info.shape[0] == ROWS]
        assert len(sharded) == 4 and len({(info.first_rows, info.homes) for info in sharded}) == 1
        assert session.losses() == []


def test_the_shards_that_were_not_cut_are_still_saved_by_increments(cluster):
    with cluster.session() as session:
        # However long the cut takes to come, few of the cold rows change.
        job = Job(session, spacing=10)
        job.train(1)
        early = session.save(full=True)
        job.train_until(is_spread)
        job.train(8)
        late, late_state = session.save(), state(session)
        assert late.bytes < 0.5 * early.bytes
        job.train(1)
        session.restore(late)
        assert state(session) == late_state
        reload_from_store(cluster)
        assert state(session) == late_state


def test_a_pinned_snapshot_is_not_taken_away_by_a_cut(cluster):
    with cluster.session() as session, cluster.session() as reader:
        job = Job(session)
        job.train(1)
        before = session.read("table")

        def read_late(snapshot):
            job.train_until(lambda _: job.steps > 1500)
            return snapshot.read(next(it for it in snapshot.variables if it.name == "table"), range(ROWS))

        # No public call holds a pin for as long as a test likes.
        assert np.array_equal(reader._with_snapshot(read_late), before)
        job.train_until(is_spread)


def test_reads_and_saves_that_go_on_while_a_shard_is_cut_are_each_of_one_step(cluster):
    with cluster.session() as session, cluster.session() as reader, sw.serial() as serial:
        job, reference = Job(session), Job(serial)
        job.train(1)
        rows, reads = range(0, ROWS, 50), []
        with ThreadPoolExecutor() as pool:
            training = pool.submit(job.train_until, is_spread)
            while not training.done():
                reads.append(reader.read("table", rows).tobytes())
                reader.save()
            training.result()

        kept = {checkpoint.step: checkpoint for checkpoint in session.checkpoints()}
        versions, states = set(), {}
        while reference.steps < job.steps:
            reference.train(1)
            versions.add(serial.read("table", rows).tobytes())
            if reference.steps in kept:
                states[reference.steps] = state(serial)
        assert reads and set(reads) <= versions
        for step in sorted(kept, reverse=True):
            session.restore(kept[step])
            reload_from_store(cluster)
            assert state(session) == states[step]


@pytest.mark.parametrize("copies", [1, 2])
def test_the_loss_of_an_split_range_is_like_that_of_any_shard(cluster, copies):
    with cluster.session() as session, sw.serial() as serial:
        job, reference = Job(session, copies), Job(serial)
        job.train(1)
        job.train_until(is_spread)
        saved = session.save()
        job.train(4)
        info = table_of(session)
        home = info.homes[np.searchsorted(info.first_rows, HOT[len(HOT) // 2], side="right") - 1]
        os.kill(next(node.pid for node in cluster.nodes() if node.name == home), signal.SIGKILL)
        if copies == 1:
            with pytest.raises(sw.StepsLost) as lost:
                job.train(1)
            session.acknowledge(lost.value)
            job.steps = saved.step
        job.train(4)
        reference.train(job.steps)
        assert state(session) == state(serial)
