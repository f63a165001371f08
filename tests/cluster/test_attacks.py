"""What a hostile user can send by going around the public API, and which once hurt a neighbour or a node."""

from __future__ import annotations

import os
import re
import signal
import socket
import ssl
import struct
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
from waiting import eventually

import stepwise as sw

MIB = 1 << 20
VERSIONS = Path(__file__).parents[2] / "crates/encoding/src/versions.rs"


@pytest.fixture(scope="module")
def cluster() -> Iterator[sw.LocalCluster]:
    with sw.local(1, 1, machines=1, tls=True, parameter_memory="256MiB") as cluster:
        yield cluster


def link_for(session: sw.Session, upload: int, size: int) -> Callable[[int], dict]:
    """Asks for an upload, and gives a function that sends so many bytes of it to an agent."""
    connection = session._connection
    link = connection.native.upload_link(connection.call({"Upload": [upload, size]})["addresses"][0], upload)
    return lambda count: link.send(range(count), np.zeros(count, bool))


def is_refused(send: Callable[[int], dict]) -> bool:
    try:
        send(1)
    except sw.Unavailable:
        return True
    return False


def from_parts(name: str, rows: int, parts: list[dict]) -> sw.Tensor:
    return sw.Graph().variable(name, (rows,), "bool", sw.init.Import(lambda _: {"Upload": parts}))[0]


def test_nobody_enters_a_workspace_unawares_so_no_step_copies_her_checkpoint_into_it(cluster):
    def first(init: object) -> sw.Tensor:
        return sw.Graph().variable("w", (2,), "int64", init)[0]

    with cluster.session("private", user="ada") as private, cluster.session("bait", user="bob") as bob:
        private.compile(first(777)).run()
        private.save()
        bob.compile(first(0)).run()
        bob.share(["ada"])
        with pytest.raises(sw.Denied, match="belongs to the user 'bob'"):
            cluster.session("bait", user="ada")


def test_initializers_nested_a_million_deep_only_lose_their_connection(cluster):
    context, folder = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), cluster.credentials_of("bob")
    context.check_hostname = False
    context.load_verify_locations(folder / "ca.pem")
    context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    host, _, port = cluster.address.rpartition(":")
    version = int(re.search(r"OURS: .* own: (\d+)", VERSIONS.read_text())[1])
    # A `Compile` of one variable, whose initializer is an import, whose `rest` is an import, and so on.
    body = b"\1\2\1\0\1\1v\0\0\1\0\1" + b"\3\2\0" * 1_000_000
    header, leader = struct.pack("<II", len(body), zlib.crc32(body)), cluster.leader().pid
    with context.wrap_socket(socket.create_connection((host, int(port)), timeout=60)) as connection:
        connection.sendall(b"STPWS" + struct.pack("<H", version) + b"\0")
        assert connection.recv(8)[-1] == 0
        connection.sendall(header + struct.pack("<I", zlib.crc32(header)) + body)
        assert not connection.recv(1)
    with cluster.session("alive", user="ada"):
        assert cluster.leader().pid == leader


def test_requests_behind_an_endless_step_are_bounded(cluster):
    session = cluster.session("endless", user="bob")
    endless = sw.while_loop(lambda i: i >= 0, lambda i: i, sw.Graph().input("i", (), "int64"))
    step = session.compile(endless)
    running = step.submit({"i": 0})
    calls = [session._connection.start({"DropVariable": "x" * (3 * MIB)}) for _ in range(3)]
    assert isinstance(calls[-1].exception(60), sw.Overloaded)
    assert running.cancel()
    assert isinstance(calls[0].exception(60), sw.InvalidRequest)
    with pytest.raises(sw.InvalidRequest, match="no variable"):
        session._connection.call({"DropVariable": "x" * (3 * MIB)})
    session.close(wait=False)


def test_a_loop_counts_once_for_each_replica_that_a_machine_gets(cluster):
    def tower(x: sw.Tensor) -> sw.Tensor:
        def body(y: sw.Tensor) -> sw.Tensor:
            for _ in range(500):
                y = sw.tanh(y) * y
            return y

        return sw.while_loop(lambda y: y.sum() > 9, body, x)

    with cluster.session("loops", user="bob") as session:
        session.compile(sw.replicate(tower, 4)(sw.Graph().input("x", (None, 4))).sum())
        with pytest.raises(sw.PlacementError, match="'operations'"):
            session.compile(sw.replicate(tower, 400)(sw.Graph().input("x", (None, 4))).sum())


def test_forged_parts_fill_neither_the_log_nor_a_task(cluster):
    cluster.allow(user="forger", limits={"record_bytes": MIB})
    with cluster.session("forged", user="forger") as session:
        folder = session._connection.call({"Upload": [1, 1000]})["folder"]

        def part(row: int, size: int = 1) -> dict:
            return {
                "path": folder + "x" * 900,
                "span": {"start": row, "end": row + 1},
                "bytes": size,
                "checksum": 0,
            }

        with pytest.raises(sw.LimitExceeded, match="record_bytes"):
            session.compile(from_parts("many", 1000, [part(row) for row in range(1000)]))
        with pytest.raises(sw.GraphError, match="too large"):
            session.compile(from_parts("large", 1, [part(0, 200 * MIB)]))


def test_an_upload_is_bounded_by_the_quota_however_it_is_sent(cluster):
    cluster.allow(user="filler", memory=MIB)
    with cluster.session("fill", user="filler") as session:
        with pytest.raises(sw.PlacementError, match="quota"):
            link_for(session, 2, 1 << 60)
        with pytest.raises(sw.Unavailable, match="more than the upload"):
            for _ in range(4):
                link_for(session, 2, 8 * MIB)(15 * MIB)
        with pytest.raises(sw.InvalidRequest, match="more than the upload"):
            for _ in range(4):
                session._connection.native.upload_piece(2, range(15 * MIB), np.zeros(15 * MIB, bool))
        with pytest.raises(sw.Overloaded):
            link_for(session, 3, 8 * MIB)


def test_other_users_grants_and_idle_links_do_not_stop_an_upload(cluster):
    with cluster.session("honest", user="ada") as ada:
        send, held = link_for(ada, 4, MIB), []
        for user in range(1, 6):
            session = cluster.session(f"flood-{user}", user=f"flooder-{user}")
            calls = [session._connection.start({"Upload": [1000 * user + at, 1]}) for at in range(257)]
            assert isinstance(calls[-1].exception(), sw.Overloaded)
            links = [link_for(session, 1000 * user, 1) for _ in range(8)]
            assert not any(map(is_refused, links))
            held.append((session, links))
        send(MIB)
        for session, _ in held:
            session.close()


@pytest.mark.parametrize("leader", ["same", "new"])
def test_a_revoked_user_stops_writing_to_the_store(leader):
    with sw.local(1, 1, machines=1, tls=True) as cluster:
        session = cluster.session("of-mallory", user="mallory")
        send = link_for(session, 5, 1 << 28)
        send(1)
        if leader == "new":
            master = cluster.leader()
            os.kill(master.pid, signal.SIGKILL)
            cluster.restart(master.name)
        cluster.revoke("mallory")
        # The first limit is shorter than a lease, and a new leader does not know where the grants are.
        eventually(lambda: is_refused(send), seconds=20 if leader == "same" else 55)
        session.close(wait=False)
