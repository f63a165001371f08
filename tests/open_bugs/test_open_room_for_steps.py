"""Open bugs in which a step that has run loses its memory to a save, a repair or another user."""

import contextlib
import signal

import numpy as np
import pytest
import signals
from known_issues import expect_fixed, known_issue
from troubles import error_of
from waiting import eventually

import stepwise as sw
from harness.cluster import Cluster
from harness.network import Loopback

ROWS_A_MIB = 4096


def lookups(session, rows, batch=None, optimizer=sw.optim.SGD, delay=0, init=1):
    g = sw.Graph()
    found = g.variable("table", (rows, 64), init=init)[g.input("ids", (batch,), "int64")]
    return session.compile(updates=optimizer(0.1).minimize(sw.square(found).mean(), delay=delay))


def train(step, batch, times=1):
    for _ in range(times):
        step.run({"ids": np.arange(batch)})


@pytest.fixture
def shared():
    with sw.local(1, 1, 2, tls=True, parameter_memory="256MiB", compute_memory="1GiB") as cluster:
        yield cluster


@known_issue("mending_second_copies_stops_training")
def test_new_second_copies_leave_room_for_the_step():
    g, rows = sw.Graph(copies=2), 432_537
    x = g.input("x", (8, 1024))
    for layer in range(3):
        x = sw.tanh(x @ g.variable(f"layer{layer}", (1024, 1024), init=sw.init.normal(std=0.03)))
    found = g.variable("table", (rows, 64), shards=6)[g.input("ids", (512,), "int64")]
    loss = sw.square(x - 1).mean() + sw.square(found - 1).mean()
    feeds = {"x": np.ones((8, 1024), "float32"), "ids": np.random.default_rng(0).integers(0, rows, 512)}
    with sw.local(3, 1, machines=4, parameter_memory="128MiB", compute_memory="1GiB") as cluster:
        step = cluster.session().compile(loss, sw.optim.SGD(0.01).minimize(loss))
        sw.fit(step, lambda _: feeds, steps=20, final_save=False)
        machine = cluster.nodes("parameter")[0].machine
        signals.send(next(it.pid for it in cluster.nodes("agent") if it.name == machine), signal.SIGKILL)
        error = error_of(sw.fit, step, lambda _: feeds, seconds=20, final_save=False, patience=30)
    expect_fixed(not error, repr(error))


@known_issue("one_users_recovery_takes_the_memory_of_anothers_steps")
def test_a_recovery_leaves_room_for_another_users_steps(tmp_path):
    def add_machine(parameter_tasks, compute_tasks, memory):
        cluster.agent_flags = [f"--parameter-memory={memory}", f"--compute-memory={memory}"]
        machine = cluster.add_machine(parameter_tasks, compute_tasks)
        cluster.wait_until_up()
        return machine

    with contextlib.closing(Cluster(tmp_path, Loopback(), masters=1, shard_grace=12)) as cluster:
        add_machine(1, 0, "256MiB")
        add_machine(0, 1, "1GiB")
        with cluster.session("ada", user="ada") as ada, cluster.session("bob", user="bob") as bob:
            step = lookups(ada, 80_000, optimizer=sw.optim.Adagrad)
            train(step, 50_000, times=3)
            doomed = add_machine(1, 0, "512MiB")
            train(lookups(bob, 840_000, batch=1), 1)
            assert ada.variables()[0].homes != bob.variables()[0].homes
            train(step, 50_000)
            cluster.remove_machine(doomed)
            eventually(bob.losses)
            error_of(bob.read, "table", [0])  # It waits for the load, if there is room for one.
            error = error_of(train, step, 50_000, times=3)
    expect_fixed(not error, repr(error))


@known_issue("pending_gradients_are_taken_for_free_memory")
def test_a_new_table_is_not_given_the_memory_of_pending_gradients(shared):
    step = lookups(shared.session("ada", user="ada"), 48 * ROWS_A_MIB, 24_000, delay=16)
    train(step, 24_000, times=19)
    newcomer = shared.session("bob", user="bob")
    for mib in range(200, 0, -4):
        if not error_of(lookups, newcomer, mib * ROWS_A_MIB, 256):
            error_of(newcomer.read, "table", [0])
            break
    error = error_of(train, step, 24_000) or error_of(step.session.apply_pending, step)
    expect_fixed(not error, repr(error))


@known_issue("pending_gradients_escape_the_quota_and_task_memory")
def test_pending_gradients_count_against_a_quota(shared):
    def hold_280_mb():
        source, trial = shared.session("bob", user="bob"), shared.session("trial", user="bob")
        train(lookups(source, 32_000, delay=16), 32_000, times=16)
        source.save()
        source.close()
        lookups(trial, 32_000, delay=16, init=sw.init.from_checkpoint("bob"))
        trial.save()

    shared.allow(user="bob", memory=100_000_000)
    step = lookups(shared.session("ada", user="ada"), 10_000, optimizer=sw.optim.Adagrad)
    train(step, 8000)
    refusal, error = error_of(hold_280_mb), error_of(train, step, 8000)
    expect_fixed(refusal and not error, f"the user past his quota got {refusal!r}, and the other {error!r}")
