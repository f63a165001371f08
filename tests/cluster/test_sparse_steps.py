"""A sparse step runs on, and needs, only the shards that its fed ids lie in."""

import json
import signal

import numpy as np
import pytest
from probes import reload_from_store, send, state

import stepwise as sw

ROWS, SHARDS = 400, 4


@pytest.fixture
def cluster():
    with sw.local(SHARDS, 2, machines=SHARDS + 1) as cluster:
        yield cluster


def training(session):
    g = sw.Graph()
    table = g.variable("table", (ROWS, 3), init=sw.init.normal(seed=1), shards=SHARDS)
    ids = g.input("ids", (None,), "int64") % ROWS
    loss = sw.replicate(lambda ids: (table[ids] ** 2).sum(), 2)(ids).sum()
    return session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss))


def run_both(steps, batches):
    futures = [[step.submit({"ids": ids}) for ids in batches] for step in steps]
    got, expected = ([future.result().value for future in some] for some in futures)
    assert got == expected


def test_shards_that_were_written_at_different_steps_are_read_saved_and_restored_as_one(cluster):
    rng = np.random.default_rng(0)
    with cluster.session("mixed") as session, sw.serial() as serial:
        steps = training(session), training(serial)

        def train():
            run_both(
                steps,
                [rng.integers(0, 2 * ROWS, rng.choice([0, 1, 1, 2, 20])) for _ in range(60)] + [[7]] * 2,
            )

        for _ in range(3):
            train()
            assert state(session) == state(serial)
            checkpoints = session.save(), serial.save()
        train()
        session.restore(checkpoints[0]), serial.restore(checkpoints[1])
        train()
        session.save()
        reload_from_store(cluster)
        train()
        session.reshard("table", SHARDS)
        train()
        assert state(session) == state(serial)


def test_steps_go_on_while_a_shard_that_they_do_not_touch_is_frozen(cluster):
    with cluster.session("frozen") as session, sw.serial() as serial:
        steps = training(session), training(serial)
        run_both(steps, [np.arange(ROWS)])
        last = steps[0].placement()["variables"]["table"][-1]
        send(cluster, last, signal.SIGSTOP)
        try:
            # The second batch leaves out only that shard, so it begins on the plan for all of them.
            run_both(steps, [[3], [5, 105, 205], [205], [3, 104]])
            blocked = steps[0].submit({"ids": [ROWS - 1]})
            assert not blocked.done()
        finally:
            send(cluster, last, signal.SIGCONT)
        assert blocked.result().value == steps[1].run({"ids": [ROWS - 1]}).value
        assert state(session) == state(serial)


def test_a_step_of_one_row_involves_one_shard(cluster):
    with cluster.session("traced") as session:
        step = training(session)
        step.run({"ids": [0]})
        coming = session.trace(1)
        step.run({"ids": [250]})
        homes = step.placement()["variables"]["table"]
        events = json.loads(coming.result().perfetto)["traceEvents"]
        assert {it["args"]["on"] for it in events if it["name"] in ("read rows", "write")} == {homes[2]}
