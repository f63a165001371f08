"""Workspaces that load and save on one small task, while the store is silent for some."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from waiting import eventually

import stepwise as sw
from harness.seaweed import Seaweed
from harness.slow_relay import SlowRelay

SILENT = 10
"""So many workspaces' parts take more than all that the task allows for reads, or for saves."""
SHAPE, PART_BYTES = (1 << 10, 1 << 10), 4 << 20


@pytest.fixture
def crowd(tmp_path):
    """A relay, a cluster, and sessions that have each made a step. The last is not called silent."""
    with contextlib.ExitStack() as stack:
        server = Seaweed(tmp_path / "s3")
        stack.callback(server.stop)
        server.start()
        relay = stack.enter_context(contextlib.closing(SlowRelay(server.ports["s3.port"], seed=0)))
        store = server.url("store").replace(f":{relay.target}", f":{relay.port}")
        cluster = stack.enter_context(sw.local(1, 1, store=store, parameter_memory="256MiB"))
        sessions = [cluster.session(name) for name in [*(f"silent{at}" for at in range(SILENT)), "sound"]]
        for number, session in enumerate(sessions, 1):
            session.compile(updates=sw.Graph().variable("v", SHAPE, shards=1).add(number)).run()
        yield relay, cluster, sessions


def save_all(sessions):
    for save in [session.start_save() for session in sessions]:
        save.result()


def lose_the_task(cluster):
    (task,) = cluster.nodes("parameter")
    os.kill(task.pid, signal.SIGKILL)
    eventually(lambda: cluster.nodes("parameter")[0].pid not in (None, 0, task.pid))


def test_parts_that_are_silent_in_their_middles_hold_up_no_other_workspaces(crowd):
    relay, cluster, sessions = crowd
    save_all(sessions)
    relay.silences = "/silent"
    relay.read_bytes.clear()
    lose_the_task(cluster)
    with ThreadPoolExecutor(len(sessions)) as pool:
        reads = [pool.submit(session.read, "v") for session in sessions]
        reads[-1].result()
        eventually(lambda: sum(relay.read_bytes.copy().values()) >= len(sessions) * PART_BYTES)
        relay.silence_ends.set()
    assert all(np.all(read.result() == number) for number, read in enumerate(reads, 1))
    times_read = [count // PART_BYTES for count in relay.read_bytes.values()]
    assert times_read == [1] * len(sessions), "no read had to be given up before another could begin"


def test_silent_writes_do_not_fail_another_workspaces_save(crowd):
    relay, cluster, (*silent, sound) = crowd
    relay.silences = "/silent"
    saves = [session.start_save() for session in silent]
    sound.save()
    assert all(isinstance(save.exception(), sw.Error) for save in saves)
    lose_the_task(cluster)
    assert np.all(sound.read("v") == SILENT + 1)
