"""A warm start on a task whose memory is taken by others, whose writes the store leaves unanswered."""

import numpy as np
import pytest
from safetensors.numpy import save_file
from troubles import bucket_in, in_background
from waiting import eventually

import stepwise as sw

SHAPE = (16384, 1024)


@pytest.mark.parametrize("source", ["file", "checkpoint"])
def test_a_warm_start_does_not_fail_for_the_silence_of_others(tmp_path, source):
    def ignore_some_workspaces(request):
        if request.command == "PUT" and "workspaces/silent" in request.path and "/init" in request.path:
            held.append(request.path)
            bucket.ended.wait()

    def start(session, init, shape=SHAPE):
        return session.read(sw.Graph().variable("t", shape, init=init, shards=1))

    values = np.arange(np.prod(SHAPE), dtype="float32").reshape(SHAPE)
    save_file({"t": values}, tmp_path / "t.safetensors")
    from_file = sw.init.from_file(tmp_path / "t.safetensors")
    with (
        bucket_in(tmp_path) as bucket,
        sw.local(1, 1, store=bucket.url, parameter_memory="512MiB", read_roots=tmp_path) as cluster,
    ):
        init, shape = from_file, SHAPE
        if source == "checkpoint":
            with cluster.session("source") as session:
                start(session, from_file)
                session.save()
            # With one more row it is copied, and not linked.
            init, shape = sw.init.from_checkpoint("source", rest=0), (SHAPE[0] + 1, SHAPE[1])
        bucket.before, held = ignore_some_workspaces, []
        for session in [cluster.session(f"silent{number}") for number in range(3)]:
            in_background(start, session, from_file)
        eventually(lambda: held)
        try:
            assert np.array_equal(start(cluster.session("sound"), init, shape)[: SHAPE[0]], values)
        finally:
            bucket.ended.set()
