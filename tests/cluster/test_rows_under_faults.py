"""Tables by key, bags and repeated scatters keep a serial run's bits through failures, moves and losses."""

import contextlib
import time

import numpy as np
import pytest
from probes import bits, reload_from_store, state

import stepwise as sw

ROWS = 6000


def compiled(session, copies, placer="cost", width=32, dtype="float32"):
    """`check` goes only to a late lookup, so that a step can fail after its scatters are staged."""
    g = sw.Graph(copies=copies)
    keyed = sw.nn.KeyedEmbedding(
        g, "items", 200, width, shards=3, admit_after=2, evict_idle=2, padding=1, dtype=dtype
    )
    plain = g.variable("plain", (ROWS, width), dtype, sw.init.normal(), shards=3)
    tally = g.variable("tally", (ROWS, width), shards=2, trainable=False)
    dense = g.variable("dense", (width, 96), init=sw.init.normal())
    ids, weights = g.input("ids", (None, 3), "int64"), g.input("weights", (None,))
    history, lengths = g.input("history", (None,), "int64"), g.input("lengths", (None,), "int64")

    def tower(ids, history, weights):
        sums = sw.nn.embedding_bag(keyed, ids, mode="mean") + sw.nn.embedding_bag(keyed, *history)
        sums += sw.nn.embedding_bag(plain, *history, mode="mean", weights=weights.values)
        return sw.tanh(sums @ dense).sum(1)

    losses = sw.replicate(tower, 4)(ids, sw.Ragged(history, lengths), sw.Ragged(weights, lengths))
    loss, terms = losses.sum(), weights[:, None]
    late = tally[g.input("check", (), "int64") + (loss != loss).astype("int64")]
    scatters = tally.scatter_add(history, terms), tally.scatter_assign(history // 2 + 3, terms)
    updates = [sw.optim.Adagrad(0.1).minimize(loss), *scatters, tally.scatter_add(history // 3, terms)]
    return session.compile([losses, late], updates, placer=placer)


def batch(number):
    random = np.random.default_rng(number)
    lengths = random.poisson(random.choice([0, 1, 9]), random.choice([0, 2, 50, 70]))
    ids, history = (random.zipf(1.3, size) % ROWS for size in ((len(lengths), 3), lengths.sum()))
    history[:1] = ROWS if number % 11 == 5 else 0
    feeds = {"ids": ids + number // 4, "history": history, "lengths": lengths}
    weights = random.standard_normal(len(history), "float32")
    return feeds | {"weights": weights, "check": ROWS if number % 7 == 3 else 4}


def outcomes(step, numbers):
    def outcome(future):
        with contextlib.suppress(sw.StepFailed):
            return [bits(it) for it in future.result().value]

    return [outcome(it) for it in [step.submit(batch(number)) for number in numbers]]


class Twins:
    def __init__(self, session, serial, *options):
        self.sessions, self.steps = (session, serial), [compiled(it, *options) for it in (session, serial)]

    def compare(self, start, end):
        got, expected = (outcomes(it, range(start, end)) for it in self.steps)
        assert got == expected and None in got and any(got)
        assert state(self.sessions[0]) == state(self.sessions[1])


CASES = [("cost", 32, "float32"), ("striped", 128, "float32"), ("flat", 5, "bfloat16")]


@pytest.mark.parametrize("options", CASES, ids=lambda it: it[0])
def test_rollbacks(options):
    with sw.local(3, 4, machines=5) as cluster, cluster.session() as session, sw.serial() as serial:
        twins = Twins(session, serial, 1, *options)
        twins.compare(0, 30)
        saved = [it.save() for it in twins.sessions]
        twins.compare(30, 45)
        for each, checkpoint in zip(twins.sessions, saved, strict=True):
            each.restore(checkpoint)
        twins.compare(45, 60)
        saved = [it.save() for it in twins.sessions]
        twins.compare(60, 75)
        cluster.restart("machine-0")
        with pytest.raises(sw.StepsLost) as lost:
            state(session)
        session.acknowledge(lost.value)
        serial.restore(saved[1])
        twins.compare(75, 100)
        assert session.read("items/evicted") > 50
        session.save()
        reload_from_store(cluster)
        assert state(session) == state(serial)


@pytest.mark.parametrize("options", CASES, ids=lambda it: it[0])
def test_moves_and_failovers(options):
    with sw.local(3, 4, machines=5) as cluster, cluster.session() as session, sw.serial() as serial:
        twins = Twins(session, serial, 2, *options)
        twins.compare(0, 20)
        cluster.add_machine(1, 1)
        cluster.drain("machine-0", wait=0)
        twins.compare(20, 80)
        assert cluster.drain("machine-0")
        for at, machine in enumerate(["machine-1", "machine-0"]):
            cluster.restart(machine)
            twins.compare(80 + 30 * at, 110 + 30 * at)
        assert session.losses() == []


def test_a_hot_shard_of_a_table_by_key_is_cut():
    buckets, candidates = 20_000, np.arange(600_000)
    homes = sw.serial().compile(sw.hash(sw.Graph().constant(candidates)) % buckets).run().value
    hot = candidates[(homes >= 6000) & (homes < 7000)]

    def training(session):
        table = sw.nn.KeyedEmbedding(
            g := sw.Graph(), "items", 8 * buckets, 32, shards=4, admit_after=2, evict_idle=4
        )
        loss = sw.replicate(lambda keys: sw.tanh(table(keys)).sum(1), 3)(
            g.input("keys", (None,), "int64")
        ).mean()
        return session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss))

    def train(step, first):
        drawn = (np.random.default_rng(first + at).random(8000) ** 4 * len(hot) for at in range(32))
        return [it.result().value for it in [step.submit({"keys": hot[it.astype(int)]}) for it in drawn]]

    with sw.local(4, 4, machines=8) as cluster, cluster.session() as session, sw.serial() as serial:
        step, twin = training(session), training(serial)
        first, rounds_since_cut, deadline = 0, 0, time.monotonic() + 120
        while rounds_since_cut < 3:
            assert train(step, first) == train(twin, first) and time.monotonic() < deadline
            first += 32
            rounds_since_cut += any(len(it.homes) > 4 for it in session.variables())
        assert state(session) == state(serial) and session.read("items/evicted")
        for each in session, serial:
            each.grow("items", 2)
        assert state(session) == state(serial)


@pytest.mark.parametrize("trains", [False, True])
@pytest.mark.parametrize("victims", [["machine-0"], ["master-0", "machine-0", "machine-1"]], ids=len)
def test_a_growth_that_is_cut_short_before_its_second_save_leaves_one_whole_table(
    monkeypatch, victims, trains
):
    def train(session, capacity):
        table = sw.nn.KeyedEmbedding(sw.Graph(), "items", capacity, 2, shards=2, evict_idle=1)
        step = session.compile(updates=sw.optim.Adam(0.1).minimize(sw.sin(table(np.arange(capacity))).sum()))
        step.run()
        step.run()
        return table

    with sw.local(2, 1, machines=2) as cluster, cluster.session() as session, sw.serial() as serial:
        table, _ = train(session, 48), train(serial, 48)
        small = state(serial)
        serial.grow(table, 2)
        with monkeypatch.context() as patch:
            saves = iter([session.save, lambda: None])
            patch.setattr(session, "save", lambda: next(saves)())
            session.grow(table, 2)
        if trains:
            train(session, 96)
        for victim in victims:
            cluster.restart(victim)
        found = None
        while found is None:
            try:
                found = state(session)
            except sw.StepsLost as lost:
                session.acknowledge(lost)
        copies = {name: found.pop(name) for name in list(found) if name.endswith(".replaced-1")}
        assert found in (small, state(serial))
        session.grow(table, 2)
        train(session, 96)
        for name in copies:
            session.drop(name)
        train(serial, 96)
        assert state(session) == state(serial)
