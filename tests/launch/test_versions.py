"""Each kind of node, met by a peer from another release, refuses it and says why.

The peer is played by hand, which also pins the layout of the greetings: releases rely on it never changing.
"""

import contextlib
import re
import resource
import socket
import struct
import subprocess
import threading
import zlib
from pathlib import Path

import pytest
from launches import eventually, stepwise

import stepwise as sw
from harness.network import reserved_port
from stepwise._local import executable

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


@contextlib.contextmanager
def later_client(cluster):
    """Gives a function that sends a request's body, and returns the answer's, if one comes."""

    def ask(body):
        header = struct.pack("<II", len(body), zlib.crc32(body))
        connection.sendall(header + struct.pack("<I", zlib.crc32(header)) + body)
        while header := answers.read(12):
            answer = answers.read(struct.unpack("<I8x", header)[0])
            if answer[:2] == body[:2]:
                return answer
        return None

    host, _, port = cluster.leader().address.rpartition(":")
    with socket.create_connection((host, int(port)), timeout=60) as connection:
        # It goes back to version 11. Its requests are CBOR: a call's number, and a variant's name.
        connection.sendall(b"STPWS" + bytes([VERSION, VERSION - 11, 0]))
        answers = connection.makefile("rb")
        assert answers.read(8)[-1] == 0
        yield ask


@pytest.mark.parametrize("ballast", [0, 1 << 20], ids=["small", "large"])
def test_a_later_client_is_refused_only_the_request_that_the_cluster_lacks(cluster, ballast):
    with later_client(cluster) as ask:
        unknown = b"\x82\x07\xa1\x65Later\x5a" + struct.pack(">I", ballast) + bytes(ballast)
        assert b"cannot read the request" in ask(unknown)
        assert b"machines" in ask(b"\x82\x08\x66Status")


def text(word):
    return bytes([0x60 + len(word)]) + word.encode()


def field(name):
    """The start of a map whose one entry has this name. A variant is written so too."""
    return b"\xa1" + text(name)


COMPILE = field("Compile") + b"\x83\x01"
HUGE = b"\xff" * 8
SWELLING = 8 << 20
UNREADABLE = {
    "lists in a skipped field": COMPILE + field("later") + b"\x81" * SWELLING,
    "endless lists in a skipped field": COMPILE + field("later") + b"\x9f" * SWELLING,
    "maps in a skipped field": COMPILE + field("later") + b"\xa1" * SWELLING,
    "tags in a skipped field": COMPILE + field("later") + b"\xc2" * SWELLING,
    "initializers within initializers": COMPILE
    + (field("graph") + field("variables") + b"\x81" + field("init"))
    + (field("Import") + field("rest")) * 100_000,
    "a list that claims to be huge": field("Share") + b"\x9b" + HUGE,
    "text that claims to be huge": field("Restore") + b"\x7b" + HUGE,
    "text within text": field("Restore") + b"\x7f" * SWELLING,
    "bytes within bytes": COMPILE + field("later") + b"\x5f" * SWELLING,
    "bytes for a list": COMPILE + field("feeds") + b"\x5a" + struct.pack(">I", SWELLING) + bytes(SWELLING),
    "a long name of a variant": b"\x7a" + struct.pack(">I", SWELLING) + b"x" * SWELLING,
}


@pytest.mark.parametrize("size", [1 << 16, None], ids=["small", "large"])
@pytest.mark.parametrize("case", UNREADABLE)
def test_a_later_clients_nonsense_costs_only_its_request(cluster, case, size):
    def peak_bytes():
        return 1024 * int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{leader}/status").read_text())[1])

    leader = cluster.leader().pid
    resource.prlimit(leader, resource.RLIMIT_DATA, (8 << 30, 8 << 30))
    before = peak_bytes()
    with later_client(cluster) as ask:
        answer = ask(b"\x82\x07" + UNREADABLE[case][:size])
        assert b"cannot read the request" in answer and len(answer) < 1000
        assert b"machines" in ask(b"\x82\x08\x66Status")
    assert peak_bytes() - before < 8 * SWELLING


def test_the_operators_word_is_refused_while_a_master_of_another_release_runs(future_master, tmp_path):
    with reserved_port() as port:
        address = f"127.0.0.1:{port}"
        flags = [f"--listen={address}", f"--peers={address},{future_master}", f"--store={tmp_path}/store"]
        master = subprocess.Popen([executable(), "master", f"--data={tmp_path}/data", *flags])
        try:
            eventually(lambda: "waiting" in stepwise("masters", "--connect", address).stdout)
            shown = stepwise("masters", "--connect", f"{address},{future_master}").stdout
            assert "OTHER RELEASE" in shown and "resume" not in shown
            done = stepwise("masters", "--connect", address, "resume", "--others-are-stopped", timeout=120)
            assert done.returncode == 1 and f"{future_master} is not stopped" in done.stderr
        finally:
            master.kill()
            master.wait()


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
