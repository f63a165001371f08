"""Changes of a variable's shards wait out what passes, and fail no call that has nothing to do with them."""

from concurrent.futures import wait

import pytest
from troubles import FOR_EVER, adder, bucket_in, counting_step, error_of, frozen, in_background
from waiting import eventually

import stepwise as sw
from stepwise._session.remote import _Pinned


@pytest.fixture
def cluster():
    with sw.local(3, 2, machines=5) as cluster:
        yield cluster


def test_a_long_step_outlasts_another_sessions_new_copies(cluster):
    other, long = cluster.session("w"), counting_step(cluster.session("w")).submit(FOR_EVER)
    for index in range(20):
        for copies in 1, 2:
            error_of(adder(other, f"v{index}", (8,), copies=copies).run)
        assert wait([long], 2).not_done, repr(long.done() and long.exception())


def test_a_read_outlasts_the_reshard_of_another_variable(cluster, monkeypatch):
    other, fetch, pins = cluster.session("w"), _Pinned._fetch, []
    other.read(sw.Graph().variable("big", (1_000_000, 32), init=7, shards=2), [0])
    step = adder(other, "small", (100,))

    def reshard_and_fetch(pinned, *arguments):
        if not pins:
            pins.append(pinned)
            step.run()
            other.reshard("small", 2)
        assert pinned is pins[0], "the read began again"
        return fetch(pinned, *arguments)

    monkeypatch.setattr(_Pinned, "_fetch", reshard_and_fetch)
    read = in_background(cluster.session("w").read, "big")
    assert not read.exception(), repr(read.exception())
    assert pins and (read.result() == 7).all()


def test_a_reshard_waits_for_the_machines_to_join_a_new_leader():
    with sw.local(2, 1, machines=2, masters=3) as cluster:
        session = cluster.session()
        session.write(sw.Graph().variable("w", (3000,), shards=3), 1.0)
        leader, holder = cluster.leader(), cluster.nodes("parameter")[0].machine
        with frozen(it for it in cluster.nodes("agent") if it.name == holder):
            cluster.restart(leader)
            reshard = in_background(session.reshard, "w", 4)
            cluster.status()
            wait([reshard], 2)
        assert not reshard.exception(), repr(reshard.exception())


@pytest.fixture
def bucket(tmp_path):
    with bucket_in(tmp_path) as bucket:
        yield bucket


@pytest.fixture
def on_bucket(bucket):
    with sw.local(3, 1, machines=4, store=bucket.url) as cluster:
        yield cluster


def test_a_shard_with_two_copies_moves_twice_during_a_save(bucket, on_bucket):
    session, writes = on_bucket.session(), []
    step = adder(session, "w", (1000,), copies=2)
    step.run()
    bucket.before, bucket.holds_parts_until = lambda it: writes.append(it.writes_part), bucket.ended
    session.start_save()
    eventually(lambda: any(writes))
    step.run()
    moves = in_background(lambda: [session.move("w") for _ in range(2)])
    wait([moves], 5)
    bucket.ended.set()
    assert not moves.exception(), repr(moves.exception())
