"""`masters add` and `remove` may be repeated, or arrive late."""

import contextlib
import json
import socket

import pytest
from test_thin_links import started
from waiting import eventually

import stepwise as sw
from harness.gate import Gate, hang_up
from harness.network import reserved_port
from stepwise._local import run_command


class Relay(Gate):
    """Keeps what each caller has sent, and hangs up on one that sends more than `most_bytes`."""

    def __init__(self, port):
        self.sent, self.most_bytes = [], float("inf")
        super().__init__(port)

    def pump(self, source, sink, passing):
        if "mute" not in passing:
            return super().pump(source, sink, passing)
        self.sent.append(sent := bytearray())
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sent += data
                if len(sent) > self.most_bytes:
                    break
                sink.sendall(data)
        hang_up(source)
        hang_up(sink)


@pytest.fixture
def master(tmp_path):
    """Starts a master behind a relay, and gives that."""
    with contextlib.ExitStack() as stack:

        def start(*flags):
            port = stack.enter_context(reserved_port())
            relay = stack.enter_context(contextlib.closing(Relay(port)))
            relay.address, folder = f"127.0.0.1:{relay.port}", tmp_path / str(port)
            folder.mkdir()
            where = [f"--listen=127.0.0.1:{port}", f"--advertise={relay.address}", f"--data={folder / 'log'}"]
            relay.node = stack.enter_context(
                started(folder, "master", *where, f"--store={tmp_path}/s", *flags)
            )
            return relay

        yield start


def masters(at, *change):
    listed = json.loads(run_command("masters", f"--connect={at.address}", "--json", *change))
    return {it["address"]: it for it in listed["masters"]}


def role(at, address):
    with contextlib.suppress(sw.LaunchError):
        return masters(at).get(address, {}).get("role")


@pytest.mark.parametrize(("late", "later"), [("add", "remove"), ("remove", "add")])
def test_a_late_copy_of_a_change_undoes_no_later_one(master, late, later):
    leader = master()
    eventually(lambda: role(leader, leader.address) == "leader")
    with reserved_port() as port:
        other = f"127.0.0.1:{port}"
        if late == "remove":
            masters(leader, "add", other)
        leader.sent.clear()
        masters(leader, late, other)
        (request,) = (it for it in leader.sent if other.encode() in it)
        wanted = masters(leader, later, other).keys()
        with socket.create_connection(("127.0.0.1", leader.target)) as copy:
            copy.sendall(request)
            copy.shutdown(socket.SHUT_WR)
            answer = copy.makefile("rb").read()
        assert masters(leader).keys() == wanted and b"changed meanwhile" in answer


def test_a_master_that_is_catching_up_on_the_days_of_other_masters_is_not_taken_for_another_clusters(master):
    first = master()
    for index in range(60):
        sw.connect(first.address, f"workspace-{index}").close()
    second = master(f"--peers={first.address}")
    masters(first, "replace", first.address, second.address)
    first.node.kill()
    third = master(f"--peers={second.address}")
    third.most_bytes = 2000
    masters(second, "add", third.address)
    # Its first state gets through, whose only member is the first master. The entries after that do not.
    eventually(lambda: any(len(it) > third.most_bytes for it in third.sent))
    assert masters(second, "add", third.address)[third.address]["role"] == "catching_up"
