"""Each kind of node, met by a peer from another release, refuses it and says why.

The peer is played by hand, which also pins the layout of the greetings: releases rely on it never changing.
"""

import contextlib
import socket
import struct
import threading
import zlib

import pytest
from launches import eventually, stepwise

import stepwise as sw

VERSION = 99
COMPLAINT = f"the peer speaks protocol version {VERSION}, and this process speaks"
GREETING = b"STPWS" + struct.pack("<H", VERSION)


@pytest.fixture(scope="module")
def cluster():
    with sw.local(1, 1) as cluster:
        yield cluster


@pytest.fixture
def future_master():
    def serve():
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as caller:
                    caller.recv(8, socket.MSG_WAITALL)
                    caller.sendall(GREETING + b"\1")

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def greet(node, greeting):
    """All that the node says before it hangs up."""
    host, _, port = node.address.rpartition(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        connection.sendall(greeting)
        return connection.makefile("rb").read()


@pytest.mark.parametrize("service", range(4), ids=["client", "agent", "master", "operator"])
def test_a_master_refuses_another_release(cluster, service):
    (master,) = cluster.nodes("master")
    before = master.log.read_text().count(COMPLAINT)
    answer = greet(master, GREETING + bytes([service]))
    assert (answer[:5], answer[7:]) == (b"STPWS", b"\1")
    eventually(lambda: master.log.read_text().count(COMPLAINT) > before)


@pytest.mark.parametrize("ballast", [0, 1 << 20], ids=["small", "large"])
def test_a_later_client_is_refused_only_the_request_that_the_cluster_lacks(cluster, ballast):
    def ask(body):
        header = struct.pack("<II", len(body), zlib.crc32(body))
        connection.sendall(header + struct.pack("<I", zlib.crc32(header)) + body)
        while True:
            answer = answers.read(struct.unpack("<I8x", answers.read(12))[0])
            if answer[:2] == body[:2]:
                return answer

    host, _, port = cluster.leader().address.rpartition(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        # It goes back to version 11. Its requests are CBOR: a call's number, and a variant's name.
        connection.sendall(b"STPWS" + bytes([VERSION, VERSION - 11, 0]))
        answers = connection.makefile("rb")
        assert answers.read(8)[-1] == 0
        unknown = b"\x82\x07\xa1\x65Later\x5a" + struct.pack(">I", ballast) + bytes(ballast)
        assert b"cannot read the request" in ask(unknown)
        assert b"machines" in ask(b"\x82\x08\x66Status")


def test_an_agent_refuses_an_agent_of_another_release(cluster):
    (agent,) = cluster.nodes("agent")
    head = bytes([0, VERSION, 7, 1, 0, 0])  # Hello: the version, the cluster, from, to; and no tensors.
    assert greet(agent, struct.pack("<III", len(head), zlib.crc32(head), 0) + head) == b""
    eventually(lambda: COMPLAINT in agent.log.read_text())
    assert cluster.status()["machines"][0]["up"]


def test_an_agent_stops_when_its_masters_are_of_another_release(future_master):
    done = stepwise("agent", "--join", future_master, "--compute-tasks=1", timeout=120)
    assert done.returncode == 1
    assert COMPLAINT in done.stderr


def test_a_client_is_told(future_master):
    with pytest.raises(sw.Error, match=COMPLAINT):
        sw.connect(future_master, "any")
    assert COMPLAINT in stepwise("status", "--connect", future_master).stderr
