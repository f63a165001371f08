"""Reads that would go by way of a task's disk, if that had room."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import stepwise as sw
from harness.seaweed import Seaweed
from harness.slow_relay import SlowRelay


def test_reads_that_cannot_spill_wait_for_memory(tmp_path, monkeypatch):
    with contextlib.ExitStack() as stack:
        server = Seaweed(tmp_path / "s3")
        stack.callback(server.stop)
        server.start()
        relay = stack.enter_context(contextlib.closing(SlowRelay(server.ports["s3.port"], seed=0)))
        store = server.url("store").replace(f":{relay.target}", f":{relay.port}")
        (spills := tmp_path / "spills").mkdir()
        monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
        monkeypatch.setenv("TMPDIR", str(spills))
        cluster = stack.enter_context(sw.local(1, 1, store=store, parameter_memory="256MiB"))
        sessions = [cluster.session(f"w{at}") for at in range(18)]
        for session in sessions:
            session.compile(updates=sw.Graph().variable("v", (2048, 1024), shards=1).add(1)).run()
            session.save()
        spills.rmdir()
        # Each part pauses for 5 s in its middle.
        monkeypatch.setattr(relay.silence_ends, "wait", lambda: time.sleep(5))
        relay.silences = ".safetensors"
        os.kill(cluster.nodes("parameter")[0].pid, signal.SIGKILL)
        with ThreadPoolExecutor(len(sessions)) as pool:
            reads = [pool.submit(session.read, "v") for session in sessions]
    assert all((read.result() == 1).all() for read in reads)
