"""A machine or a client that is taking much from the leader over a thin link is not out of reach."""

import contextlib
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from waiting import eventually

import stepwise as sw
from harness.cluster import PORT, Node
from harness.gate import hang_up
from harness.network import Loopback
from stepwise._local import executable

CONSTANT_BYTES = 5_000_000
THIN_BYTES = range(300_000, 3_300_000)
"""The part of a connection's bytes that trickles. Only a plan gets so far, and it then takes 20 s."""
THIN_BYTES_A_SECOND = 150_000


class ThinLink:
    """A relay in front of a master. While a plan trickles to an agent, it holds what that agent sends.

    So does TCP, when the acknowledgements of the agent's heartbeats wait in a queue behind the plan.
    """

    def __init__(self, master):
        self.master, self.listener = master, socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.plan_began, self.plan_passed = threading.Event(), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def close(self):
        hang_up(self.listener)
        self.listener.close()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.relay, args=self.listener.accept()[:1], daemon=True).start()

    def relay(self, caller):
        with contextlib.suppress(OSError), caller, socket.socket() as master:
            # A small buffer lets the master see how fast its bytes are taken.
            master.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            master.connect(self.master)
            is_clear = threading.Event()
            is_clear.set()
            reports = threading.Thread(target=self.to_master, args=(caller, master, is_clear), daemon=True)
            reports.start()
            self.from_master(master, caller, is_clear)
            reports.join()

    def to_master(self, caller, master, is_clear):
        with contextlib.suppress(OSError):
            while data := caller.recv(1 << 16):
                is_clear.wait()
                master.sendall(data)
        is_clear.wait()
        hang_up(master)

    def from_master(self, master, caller, is_clear):
        passed = 0
        with contextlib.suppress(OSError):
            while data := master.recv(1 << 14):
                caller.sendall(data)
                passed += len(data)
                if passed in THIN_BYTES:
                    is_clear.clear()
                    self.plan_began.set()
                    time.sleep(len(data) / THIN_BYTES_A_SECOND)
                elif passed >= THIN_BYTES.stop:
                    is_clear.set()
                    self.plan_passed.set()
        is_clear.set()
        hang_up(caller)


@contextlib.contextmanager
def started(folder, role, *flags):
    command = [str(executable()), role, *flags, f"--die-with={os.getpid()}"]
    node = Node(role, "127.0.0.1", command, folder / f"{role}.log")
    node.start()
    try:
        yield node
    finally:
        node.kill()


def test_the_leader_keeps_a_machine_that_is_taking_a_large_plan(tmp_path, monkeypatch):
    monkeypatch.setenv("STEPWISE_LOG", "info")
    host = Loopback().add_host()
    with contextlib.ExitStack() as stack:
        link = stack.enter_context(contextlib.closing(ThinLink((host, PORT))))
        # The master goes by the link's address, so an agent that joins again cannot go round it.
        addresses = [f"--listen={host}:{PORT}", f"--advertise={link.address}"]
        folders = [f"--data={tmp_path / 'data'}", f"--store={tmp_path / 'store'}"]
        master = stack.enter_context(started(tmp_path, "master", *addresses, *folders))
        tasks = ["--parameter-tasks=1", "--compute-tasks=1"]
        stack.enter_context(started(tmp_path, "agent", f"--join={link.address}", *tasks))
        eventually(lambda: b"a machine joined" in master.log.read_bytes())

        total = sw.Graph().input("x", (), "float64") * np.random.default_rng(0).random(CONSTANT_BYTES // 8)
        session = stack.enter_context(sw.connect(link.address, "w"))
        stack.enter_context(ThreadPoolExecutor(1)).submit(lambda: session.compile(total.sum()).run({"x": 1}))

        def losses():
            return master.log.read_bytes().count(b"lost a machine")

        eventually(link.plan_began.is_set)
        before = losses()
        eventually(lambda: losses() > before or link.plan_passed.is_set())
        was_kept = losses() == before
    assert was_kept, "the leader gave the machine up while its plan was still arriving"


def test_a_call_outlasts_the_answers_that_are_ahead_of_it_on_its_clients_link(monkeypatch):
    steps, fetched_bytes = 80, 60_000
    monkeypatch.setitem(globals(), "THIN_BYTES", range(100_000, steps * fetched_bytes))
    with sw.local(1, 1) as cluster:
        host, port = cluster.address.split(":")
        with (
            contextlib.closing(ThinLink((host, int(port)))) as link,
            sw.connect(link.address, "w") as session,
        ):
            counts = sw.Graph().variable("counts", (fetched_bytes // 8,), "int64", init=0)
            step = session.compile(fetch=counts, updates=counts.add(1))
            pending = [step.submit() for _ in range(steps)]
            assert session.save().step == steps
            assert [it.result().value[0] for it in pending] == list(range(steps))
            # The relay notes the last bytes only after it has passed them on.
            assert link.plan_passed.wait(30), "the answers went round the link"
