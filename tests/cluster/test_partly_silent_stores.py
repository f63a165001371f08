"""A store that is silent for one workspace or one agent fails no other's calls."""

import contextlib
import os
from pathlib import Path

import numpy as np
from troubles import adder, bucket_in, error_of
from waiting import eventually

import stepwise as sw
from harness.cluster import running


def is_from(request, pid):
    lines = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    sockets = {f"socket:[{it[9]}]" for it in lines if it[1].endswith(f":{request.client_address[1]:04X}")}
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if os.readlink(link) in sockets:
                return True
    return False


def test_a_large_write_goes_by_another_agent_if_the_first_cannot_reach_the_store(tmp_path):
    def ignore_first_agent(request):
        for pid in cut or [it.process.pid for it in cluster.machines if it.process]:
            if request.command != "GET" and is_from(request, pid):
                cut[:] = [pid]
                bucket.ended.wait()

    cut, values = [], np.arange(1_000_000, dtype="float32")
    with (
        bucket_in(tmp_path) as bucket,
        running(tmp_path, [(1, 1)] * 4, store=bucket.url) as cluster,
        cluster.session("w") as session,
    ):
        adder(session, "table", values.shape).run()
        bucket.before = ignore_first_agent
        error = error_of(session.write, "table", values)
        assert not error, repr(error)
        assert np.array_equal(session.read("table"), values)


def test_a_save_does_not_fail_for_the_silence_of_its_users_other_workspace(tmp_path):
    def ignore_one_workspace(request):
        if request.writes_part and "workspaces/silent" in request.path:
            held.append(request.path)
            bucket.ended.wait()

    with bucket_in(tmp_path) as bucket, sw.local(1, 1, store=bucket.url, tls=True) as cluster:
        silent, sound, held = cluster.session("silent"), cluster.session("sound"), []
        for session in silent, sound:
            adder(session, "v", (4096, 1024), shards=1).run()
        bucket.before = ignore_one_workspace
        silent.start_save()
        eventually(lambda: held)
        error = error_of(sound.save)
    assert not error, repr(error)
