"""The three ways in which engines of this kind usually go wrong."""

import signal

import numpy as np
import pytest
from probes import send, task_status
from traffic import settled_traffic
from waiting import eventually

import stepwise as sw


def test_a_receive_gets_only_its_own_steps_send_and_never_waits_for_one_not_made():
    g = sw.Graph()
    total = g.variable("total", (), "int64")
    tag, delay, allowed = (
        g.input("tag", (), "int64"),
        g.input("delay", (), "int64"),
        g.input("allowed", (), bool),
    )
    # The early send races many steps ahead of the late one, which a failing step never makes.
    with g.place(task="compute-0"):
        early = tag * 3
    with g.place(task="compute-1"):
        busy = sw.random.normal([delay], seed=1, counter=total).sum() < np.inf
        late = sw.check(busy & allowed, "not allowed", tag * 5)
    with g.place(task="compute-2"):
        pair = sw.stack([early, late])

    with sw.local(1, 3, machines=4) as cluster, cluster.session() as session:
        step = session.compile([pair, total], total.add(pair.sum()))
        futures = []
        for n in range(300):
            feeds = {"tag": n, "delay": 400_000 * (n % 4 == 0), "allowed": n % 7 != 3}
            # Feeding it prunes its sender away.
            futures.append(step.submit(feeds | ({early: -n} if n % 5 == 0 else {})))
        expected_total = 0
        for n, future in enumerate(futures):
            if n % 7 == 3:
                assert isinstance(future.exception(), sw.StepFailed)
                continue
            expected = [-n if n % 5 == 0 else 3 * n, 5 * n]
            assert [fetch.tolist() for fetch in future.result()] == [expected, expected_total]
            expected_total += sum(expected)
        assert session.read(total) == expected_total


def test_a_variable_read_by_400_tasks_crosses_to_each_machine_once():
    length, steps = 65_536, 10
    g = sw.Graph()
    weights = g.variable("weights", (length,), init=sw.init.uniform(seed=1))

    def tower():
        own = sw.random.uniform((length,), seed=2)
        return (weights * own).sum() + sw.maximum(weights, own).sum()

    with g.place(task=[f"compute-{n}" for n in range(400)]):
        results = sw.replicate(tower, 400)()

    with sw.local(1, 400, machines=9) as cluster, cluster.session() as session, sw.serial() as serial:
        step, reference = (side.compile(results, weights.add(1)) for side in (session, serial))
        assert step.tasks == 401
        before = settled_traffic(cluster)
        for _ in range(steps):
            np.testing.assert_array_equal(step.run().value, reference.run().value)
        after = settled_traffic(cluster)
        copies = {name: (after[name] - before[name]) / (4 * length * steps) for name in after}
        readers = {node.machine for node in cluster.nodes("compute")}
        assert len(readers) == 8
        assert all(1 <= copies[name][1] < 1.1 for name in readers), copies
        assert sum(sent for sent, _ in copies.values()) < 1.1 * len(readers), copies


@pytest.mark.parametrize("victim", ["compute-0", "parameter-1"])
def test_a_task_killed_between_two_shards_updates_leaves_them_agreeing(victim):
    g = sw.Graph()
    with g.place(task=["parameter-0", "parameter-1"]):
        pair = g.variable("pair", (2, 100_000), "int64", shards=2)
    with g.place(task="parameter-0"):
        first = g.variable("first", (100_000,), "int64")
        first_update = first.add(1)
    with g.place(task="compute-0"):
        gain = sw.abs(g.input("gain", (), "int64"))

    def values(session):
        return {*np.unique(session.read(first)), *np.unique(session.read(pair))}

    with sw.local(2, 1, machines=3) as cluster, cluster.session() as session:
        step = session.compile(updates=[first_update, pair.add(gain)])
        step.run({"gain": 1}, "saved")
        checkpoint = session.save()
        step.run({"gain": 1}, "unsaved")
        settled_traffic(cluster)
        idle = task_status(cluster, "parameter-0")["busy_seconds"]

        # With the victim stopped, parameter-0 applies its part of the step and parameter-1 cannot.
        send(cluster, victim, signal.SIGSTOP)
        torn = step.submit({"gain": 1}, "torn")
        eventually(lambda: task_status(cluster, "parameter-0")["busy_seconds"] > idle)
        assert not torn.done()
        send(cluster, victim, signal.SIGKILL)

        if victim == "parameter-1":
            assert isinstance(torn.exception(), sw.StepsLost | sw.Unavailable)
            eventually(session.losses)
            with pytest.raises(sw.StepsLost) as lost:
                session.read(first)
            assert (lost.value.keys, lost.value.restored_step) == (["unsaved"], checkpoint.step)
            session.acknowledge(lost.value)
            assert values(session) == {1}
            step.run({"gain": 1}, "unsaved")
        else:
            torn.result()
        step.run({"gain": 1}, "torn")
        assert values(session) == {3}
        assert [key for _, key in session.history()] == ["saved", "unsaved", "torn"]
