"""An open bug in which the silent first values of some workspaces fail another's warm start."""

import numpy as np
from known_issues import expect_fixed, known_issue
from safetensors.numpy import save_file
from troubles import bucket_in, error_of, in_background
from waiting import eventually

import stepwise as sw

SHAPE = (16384, 1024)


@known_issue("silent_first_values_fail_another_workspaces_warm_start")
def test_a_warm_start_does_not_fail_for_the_silence_of_others(tmp_path):
    def ignore_some_workspaces(request):
        if request.command == "PUT" and "workspaces/silent" in request.path and "/init" in request.path:
            held.append(request.path)
            bucket.ended.wait()

    def start(session):
        init = sw.init.from_file(tmp_path / "t.safetensors")
        return session.read(sw.Graph().variable("t", SHAPE, init=init, shards=1), rows=[0])

    save_file({"t": np.ones(SHAPE, "float32")}, tmp_path / "t.safetensors")
    with (
        bucket_in(tmp_path) as bucket,
        sw.local(1, 1, store=bucket.url, parameter_memory="512MiB", read_roots=tmp_path) as cluster,
    ):
        bucket.before, held = ignore_some_workspaces, []
        for session in [cluster.session(f"silent{number}") for number in range(3)]:
            in_background(start, session)
        eventually(lambda: held)
        error = error_of(start, cluster.session("sound"))
        bucket.ended.set()
    expect_fixed(not error, repr(error))
