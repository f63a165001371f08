"""Large feeds, fetches and reads go between clients and agents, under the same limits and promises."""

import contextlib
import os
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file
from test_thin_links import started

import stepwise as sw
from harness.cluster import PORT
from harness.network import Loopback

VALUES = np.random.default_rng(0).integers(1 << 40, size=(300_001, 3))


@pytest.fixture(scope="module")
def cluster():
    with sw.local(3, 2, machines=5, tls=True) as cluster:
        yield cluster


def adding(session, copies=1):
    g = sw.Graph(copies=copies)
    table = g.variable("table", VALUES.shape, "int64", shards=3)
    x, scale = g.input("x", VALUES.shape, "int64"), g.input("scale", (), "int64")
    return session.compile([x * scale, scale, x > 1 << 39], table.add(x * scale))


def check_round_trips(session):
    step, ids = adding(session), np.random.default_rng(1).integers(len(VALUES), size=(2, 40_000))
    for scale, future in enumerate([step.submit({"x": VALUES, "scale": scale}) for scale in range(5)]):
        scaled, small, flags = future.result()
        assert np.array_equal(scaled, scale * VALUES) and small == scale
        assert np.array_equal(flags, VALUES > 1 << 39)
    for rows in None, ids, slice(99_990, 200_010), ids[0, :64], slice(-3, None):
        read = session.read("table", rows)
        assert np.array_equal(read, 10 * (VALUES if rows is None else VALUES[rows])) and read.flags.writeable


def test_they_arrive_whole_and_the_leader_handles_none_of_their_bytes(cluster):
    def written():
        return int(Path(f"/proc/{cluster.leader().pid}/io").read_text().split("wchar:")[1].split()[0])

    before = written()
    with cluster.session("direct") as session:
        check_round_trips(session)
    assert written() - before < VALUES.nbytes


def test_a_large_fetch_can_be_changed_and_shares_its_memory_with_no_other(cluster):
    x = sw.Graph().input("x", VALUES.shape, "int64")
    with cluster.session("own") as session:
        step = session.compile([x, x])
        changed, twin = step.run({"x": VALUES})
        changed += 1
        tail = twin[1:]
        del twin
        for scale in range(4):
            assert np.array_equal(step.run({"x": scale * VALUES})[0], scale * VALUES)
    assert np.array_equal(changed, VALUES + 1) and np.array_equal(tail, VALUES[1:])


def test_a_client_whose_agent_never_answers_goes_by_way_of_the_leader(tmp_path):
    network = Loopback()
    master, deaf = f"{network.add_host()}:{PORT}", network.add_host()
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(socket.create_server((deaf, 0))).getsockname()[1]
        folders = [f"--data={tmp_path / 'data'}", f"--store={tmp_path / 'store'}"]
        stack.enter_context(started(tmp_path, "master", f"--listen={master}", *folders))
        addresses = [f"--listen={network.add_host()}:0", f"--advertise={deaf}", f"--upload-port={port}"]
        tasks = ["--parameter-tasks=3", "--compute-tasks=1"]
        stack.enter_context(started(tmp_path, "agent", f"--join={master}", *addresses, *tasks))
        check_round_trips(stack.enter_context(sw.connect(master, "w")))


def test_a_key_is_bound_to_feeds_that_the_leader_never_sees(cluster):
    changed = VALUES.copy()
    changed[123_456, 1] += 1
    with cluster.session("keys") as session:
        step = adding(session)
        step.run({"x": VALUES, "scale": 1}, key="once")
        with pytest.raises(sw.ResultExpired):
            step.run({"x": VALUES, "scale": 1}, key="once")
        with pytest.raises(sw.KeyConflict):
            step.run({"x": changed, "scale": 1}, key="once")
        assert np.array_equal(session.read("table"), VALUES)


def test_a_users_limit_on_a_message_holds_for_feeds(cluster):
    with cluster.session("limited", user="alice") as session:
        step = session.compile(sw.Graph().input("x", (None,), "int64").sum())
        with pytest.raises(sw.LimitExceeded, match="message_bytes"):
            step.run({"x": np.ones(9 << 20, "int64")})
        assert step.run({"x": np.ones(8 << 20, "int64")}).value == 8 << 20


def test_a_read_goes_by_the_shape_that_its_variable_has_now(cluster):
    with cluster.session("shapes") as session, cluster.session("shapes") as other:
        for rows in 5, 100_000, 30_000, 3:
            other.write(sw.Graph().variable("v", (rows,), "int64"), np.arange(rows))
            assert np.array_equal(session.read("v", slice(-20_000, None)), np.arange(rows)[-20_000:])
            assert session.read("v", [rows - 1]) == rows - 1
            other.drop("v")
        with pytest.raises(sw.InvalidRequest, match="no variable"):
            session.read("v", [0])


@pytest.mark.parametrize("role", ["agent", "master"])
def test_each_step_is_applied_once_while_nodes_die_under_its_feeds(role):
    with sw.local(3, 3, machines=6, masters=3) as cluster, cluster.session("w") as session:
        step = adding(session, copies=2)
        victims = [
            it["pid"] for it in session.status()["machines"] if it["tasks"][0]["kind"].lower() == "compute"
        ]
        victims = victims[:2] if role == "agent" else [cluster.leader().pid]

        def batch(index):
            if index % 10 == 9 and victims:
                os.kill(victims.pop(0), signal.SIGKILL)
            return {"x": VALUES, "scale": index}

        sw.fit(step, batch, 4, None, steps=30)
        assert not victims and np.array_equal(session.read("table"), sum(range(30)) * VALUES)


def test_a_shard_that_moves_in_many_pieces_keeps_every_step(cluster):
    with cluster.session("moving") as session, ThreadPoolExecutor(1) as pool:
        g, rng = sw.Graph(), np.random.default_rng(2)
        table = g.variable("table", (3_000_001, 3), init=sw.init.uniform(seed=1))
        step = session.compile(
            updates=table.scatter_add(g.input("ids", (5000,), "int64"), np.ones((5000, 3), "f"))
        )
        expected = session.read(table)
        moves = pool.submit(lambda: {session.move(table) for _ in range(4)})
        while not moves.done():
            step.run({"ids": (ids := rng.choice(len(expected), 5000, replace=False))})
            expected[ids] += 1
        assert len(moves.result()) > 1 and np.array_equal(session.read(table), expected)


def test_a_read_and_an_export_keep_within_a_small_limit_on_what_waits(cluster, tmp_path):
    cluster.allow(user="bob", limits={"queued_bytes": 3 << 20})
    with cluster.session("bobs", user="bob") as session:
        session.write(sw.Graph().variable("table", VALUES.shape, "int64", shards=3), VALUES)
        session.write(sw.Graph().variable("bias", (3,)), [1, 2, 3])
        assert np.array_equal(session.read("table"), VALUES)
        session.export(tmp_path / "model")
    exported = load_file(tmp_path / "model")
    assert np.array_equal(exported["table"], VALUES) and exported["bias"].tolist() == [1, 2, 3]


def test_a_revocation_ends_a_users_large_reads_and_fetches_and_harms_nobody_else(cluster):
    def repeat(call):
        assert np.array_equal(call(), VALUES)
        have_begun.wait(60)
        while True:
            assert np.array_equal(call(), VALUES)

    have_begun, nodes = threading.Barrier(3), [node.pid for node in cluster.nodes()]
    with ThreadPoolExecutor(2) as pool, cluster.session("of-mallory", user="mallory") as session:
        table = sw.Graph().variable("table", VALUES.shape, "int64", shards=3)
        session.write(table, VALUES)
        step = session.compile(table + 0)
        loops = [
            pool.submit(repeat, call) for call in (lambda: session.read(table), lambda: step.run().value)
        ]
        have_begun.wait(60)
        cluster.revoke("mallory")
        assert all(isinstance(loop.exception(60), sw.Denied | sw.OutcomeUnknown) for loop in loops)
    with cluster.session("after-mallory") as session:
        check_round_trips(session)
    assert [node.pid for node in cluster.nodes()] == nodes
