"""Open bugs in calls that are made while an earlier save's parts are being written."""

from concurrent.futures import wait

import pytest
from known_issues import expect_fixed, known_issue
from troubles import adder, bucket_in, in_background
from waiting import eventually

import stepwise as sw


@pytest.fixture
def bucket(tmp_path):
    with bucket_in(tmp_path) as bucket:
        yield bucket


@pytest.fixture
def cluster(bucket):
    with sw.local(3, 1, machines=4, store=bucket.url) as cluster:
        yield cluster


@known_issue("move_blames_room_while_a_save_is_written")
def test_a_shard_with_two_copies_moves_twice_during_a_save(bucket, cluster):
    session, writes = cluster.session(), []
    step = adder(session, "w", (1000,), copies=2)
    step.run()
    bucket.before, bucket.holds_parts_until = lambda it: writes.append(it.writes_part), bucket.ended
    session.start_save()
    eventually(lambda: any(writes))
    step.run()
    moves = in_background(lambda: [session.move("w") for _ in range(2)])
    wait([moves], 5)
    bucket.ended.set()
    expect_fixed(not moves.exception(), repr(moves.exception()))
