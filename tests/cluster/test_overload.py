"""Memory stays bounded whatever clients do, and a step that kills its task harms no other."""

from __future__ import annotations

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from probes import pids, send
from waiting import eventually

import stepwise as sw

MIB = 1 << 20


def memory(pid: int, field: str = "VmHWM") -> int:
    """By default, the most that it has ever had."""
    line = next(it for it in Path(f"/proc/{pid}/status").read_text().splitlines() if it.startswith(field))
    return int(line.split()[1]) * 1024


def peaks(cluster: sw.LocalCluster) -> dict[str, int]:
    return {name: memory(pid) // MIB for name, pid in pids(cluster).items()}


def pending(cluster: sw.LocalCluster) -> int:
    return sum(workspace["pending"] for workspace in cluster.status()["workspaces"])


def counter(session: sw.Session) -> sw.CompiledStep:
    g = sw.Graph()
    count = g.variable("count", (), "int64")
    return session.compile(count, count.add(1))


STALLED_CLIENT = """
import os, signal, sys
import stepwise as sw
g = sw.Graph()
large = g.variable("large", (1 << 20,), "int64")
step = sw.connect(sys.argv[1], "default").compile(large, large.add(1))
futures = [step.submit() for _ in range(200)]
os.kill(os.getpid(), signal.SIGSTOP)
for index, future in enumerate(futures):
    # A client that stalls for long loses its connection, and with it any large results on their way.
    assert isinstance(future.exception(), sw.ResultExpired) or future.result().value[0] == index
    futures[index] = None
"""


def test_a_stalled_client_is_held_back_and_holds_up_no_other():
    """It asks for 1,600 MiB of results, and reads none."""
    with sw.local(1, 1) as cluster, cluster.session() as session:
        step = counter(session)
        with subprocess.Popen([sys.executable, "-c", STALLED_CLIENT, cluster.address]) as client:
            try:
                os.waitid(os.P_PID, client.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
                # Sessions take turns, so this leaves time for all of the other's steps.
                assert [int(step.run().value) for _ in range(400)] == list(range(400))
                assert max(peaks(cluster).values()) < 800, peaks(cluster)
            finally:
                client.send_signal(signal.SIGCONT)
        assert client.returncode == 0
        assert session.read("large", rows=[0]) == 200


def test_a_slow_task_holds_back_those_that_feed_it():
    """Unchecked, the fast task would get 1,200 MiB ahead."""
    g = sw.Graph()
    total = g.variable("total", (), "float64")
    with g.place(task="compute-0"):
        large = g.input("fill", (), "float64") * sw.ones((MIB // 2,), "float64")
    with g.place(task="compute-1"):
        update = total.add(large.max())
    with sw.local(1, 2, machines=3, compute_speed=[1, 0.05]) as cluster, cluster.session() as session:
        step = session.compile(updates=update)
        for future in [step.submit({"fill": float(n)}) for n in range(300)]:
            future.result()
        assert session.read(total) == sum(range(300))
        assert max(peaks(cluster).values()) < 400, peaks(cluster)


def test_a_flood_of_steps_meets_overloaded_and_those_refused_are_not_applied():
    with sw.local(1, 1, shard_grace=600) as cluster:
        steps = [counter(cluster.session()) for _ in range(12)]
        send(cluster, "parameter-0", signal.SIGSTOP)
        futures = [step.submit() for step in steps for _ in range(500)]
        eventually(lambda: any(future.done() for future in futures))
        assert pending(cluster) <= 4096
        send(cluster, "parameter-0", signal.SIGCONT)
        errors = [future.exception() for future in futures]
        assert any(isinstance(error, sw.Overloaded) for error in errors)
        assert all(error is None or isinstance(error, sw.Overloaded | sw.Unavailable) for error in errors)
        assert steps[0].run().value == errors.count(None)


def test_one_client_that_floods_is_made_to_wait():
    g = sw.Graph()
    total = g.variable("total", (), "int64")
    update = total.add(g.input("large", (MIB // 8,), "int64").max())
    with sw.local(1, 1) as cluster, cluster.session() as session, ThreadPoolExecutor(1) as thread:
        step, feeds = session.compile(updates=update), {"large": np.ones(MIB // 8, "int64")}
        flood = thread.submit(lambda: [step.submit(feeds) for _ in range(1500)])
        most = 0
        while not flood.done():
            most = max(most, pending(cluster))
        assert all(future.result() for future in flood.result())
        assert most <= 129 and max(peaks(cluster).values()) < 600, (most, peaks(cluster))
        assert session.read(total) == 1500


@contextlib.contextmanager
def out_of_memory_killer(cluster: sw.LocalCluster, task: str, limit: int) -> Iterator[list[int]]:
    """Does as the kernel would on a small machine. Gives the processes killed so far."""
    killed, done = [], threading.Event()

    def watch() -> None:
        while not done.wait(0.005):
            with contextlib.suppress(OSError, StopIteration):
                if (pid := pids(cluster)[task]) not in (None, *killed) and memory(pid, "VmRSS") > limit:
                    os.kill(pid, signal.SIGKILL)
                    killed.append(pid)

    with ThreadPoolExecutor(1) as thread:
        watching = thread.submit(watch)
        try:
            yield killed
        finally:
            done.set()
            watching.result()


def test_the_step_that_kills_its_task_fails_alone():
    g = sw.Graph()
    count = g.variable("count", (), "int64")
    with g.place(task="compute-0"):
        side = g.input("side", (None,), "float32")
        square = sw.expand_dims(side, 0) * sw.expand_dims(side, 1)
        for _ in range(8):
            square = square @ square
        total = square.sum()
    with sw.local(1, 1, machines=2) as cluster, cluster.session() as session:
        step = session.compile(total, count.add(1))
        with out_of_memory_killer(cluster, "compute-0", 200 * MIB) as killed:
            sizes = [4] * 5 + [8192] + [4] * 10
            futures = [step.submit({"side": np.zeros(size, "float32")}) for size in sizes]
            errors = [future.exception() for future in futures]
        killer = errors.pop(5)
        assert isinstance(killer, sw.StepFailed) and "compute-0" in str(killer) and len(killed) > 1
        assert errors == [None] * 15
        assert session.read(count) == 15
