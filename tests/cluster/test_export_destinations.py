"""What an export or a delta makes of the files that it finds in its place."""

import fcntl
import os
import shutil
import subprocess
import threading
from pathlib import Path

import numpy as np
import pytest
from scripted_bucket import ScriptedBucket
from store_commands import odd_system, only_value, outcome, save, save_alone, start, stepwise
from test_serving import files
from waiting import eventually

import stepwise as sw
from harness import folders


def test_models_that_differ_only_in_first_values_are_told_apart(tmp_path):
    def pack(layer, out):
        with sw.local(1, 1, store=out) as cluster, cluster.session("w") as session:
            session.read(sw.Graph().variable("layer", (4,), init=np.full(4, layer, "float32")))
            save(session, 1, "a")
            save(session, 2, "b")

    pack(1, tmp_path / "one")
    pack(2, tmp_path / "two")
    base = sw.serving.export(tmp_path / "one", "w", tmp_path / "base", "a")
    delta = sw.serving.export(tmp_path / "two", "w", tmp_path / "delta", "b", since="a")
    other = sw.serving.export(tmp_path / "two", "w", tmp_path / "other", "a")
    with pytest.raises(sw.InvalidRequest, match="another export"):
        sw.serving.export(tmp_path / "two", "w", tmp_path / "base", "a")
    with pytest.raises(sw.InvalidRequest, match="the delta applies to"):
        sw.serving.apply(tmp_path / "base", tmp_path / "delta")
    assert base.digest != delta.since_digest == other.digest


def test_a_repair_that_has_a_new_variable_does_not_hide_it_from_the_next_delta(tmp_path):
    with sw.local(1, 1) as cluster, cluster.session("w") as session:
        save(session, 1, "monday")
        sw.serving.export(cluster.store, "w", tmp_path / "base", "monday")
        step = session.compile(updates=sw.Graph().variable("new", (64, 4), init=5).scatter_add([3], 1.0))
        min(folders.parts(Path(cluster.store))).unlink()
        assert session.scrub()
        sw.serving.export(cluster.store, "w", tmp_path / "repair", session.save())
        assert sw.serving.load(tmp_path / "repair").keys() == {"t", "new"}
        step.run()
        session.save(keep="tuesday")
        sw.serving.export(cluster.store, "w", tmp_path / "delta", "tuesday", since="monday")
        assert sw.serving.apply(tmp_path / "base", tmp_path / "delta")
        assert np.array_equal(sw.serving.load(tmp_path / "base")["new"], session.read("new"))


def test_seeded_variables_of_two_shapes_have_two_digests(tmp_path):
    def digest(rows):
        with sw.local(1, 1) as cluster, cluster.session("w") as session:
            session.read(sw.Graph().variable("t", (rows, 4), init=sw.init.normal(seed=1)))
            return sw.serving.export(cluster.store, "w", tmp_path / str(rows), session.save()).digest

    assert digest(8) != digest(9)


def test_exports_and_deltas_need_no_lock_daemon(tmp_path):
    save_alone(store := tmp_path / "store", "w", a=1, b=2)
    with odd_system("NO_LOCKS"):
        stepwise("export", "w", f"{tmp_path}/base/", "--store", store, "--checkpoint", "a")
        stepwise("export", "w", f"{tmp_path}/delta/", "--store", store, "--since", "a")
        stepwise("apply", tmp_path / "base", tmp_path / "delta")
    sw.serving.export(store, "w", tmp_path / "whole")
    assert files(tmp_path / "base") == files(tmp_path / "whole")


def test_a_delta_applies_to_a_base_that_was_copied_back_over_later_ones(tmp_path):
    with sw.local(1, 1) as cluster, cluster.session("w") as session:
        save(session, 1, "a")
        session.write(sw.Graph().variable("added", (4,)), 1)
        session.save(keep="b")
        save(session, 666, "c")
        for name, since in [("a", None), ("b", None), ("ab", "a"), ("bc", "b")]:
            sw.serving.export(cluster.store, "w", tmp_path / name, name[-1], since=since)
    for deltas in (["ab", "bc"], ["ab"]):
        served = shutil.copytree(tmp_path / "a", tmp_path / "served", dirs_exist_ok=True)
        assert all(sw.serving.apply(served, tmp_path / delta) for delta in deltas)
    assert files(served) == files(tmp_path / "b")


def test_a_delta_applies_to_the_export_of_a_checkpoint_that_has_been_repaired_since(tmp_path):
    with sw.local(1, 1, store=(store := tmp_path / "store")) as cluster, cluster.session("w") as session:
        session.write(sw.Graph().variable("t", (1000, 4)), 1, rows=[3, 900])
        base = sw.serving.export(store, "w", tmp_path / "base", session.save(keep="a"))
        for part in folders.parts(store):
            part.unlink()
        session.save()
        session.write("t", 2, rows=[5])
        delta = sw.serving.export(store, "w", tmp_path / "delta", session.save(keep="b"), since="a")
    assert delta.since != base.checkpoint and sw.serving.apply(tmp_path / "base", tmp_path / "delta")
    sw.serving.export(store, "w", tmp_path / "whole", "b")
    assert files(tmp_path / "base") == files(tmp_path / "whole") and delta.since_digest == base.digest


@pytest.fixture
def bucket():
    with ScriptedBucket() as bucket:
        save_alone(bucket.url("store"), "w", a=1, b=2)
        yield bucket


def hold(bucket, is_struck):
    """Gives the requests that are held, and the event that lets them go."""
    held, release = [], threading.Event()

    def script(request):
        if is_struck(request, held):
            held.append(request)
            release.wait()
        return bucket.perform(request)

    bucket.script = script
    return held, release


def test_a_second_export_to_a_folder_is_refused_while_the_first_runs(bucket, tmp_path):
    held, release = hold(bucket, lambda request, _: request.client == "first" and "/parts/" in request.key)
    export = ["export", "w", tmp_path, "--checkpoint"]
    with start(*export, "a", "--store", bucket.url("store", "first")) as first:
        eventually(lambda: held)
        second = outcome(start(*export, "b", "--store", bucket.url("store")))
        release.set()
        assert outcome(first)[0] and not second[0] and "another export is being written" in second[1]
    assert only_value(sw.serving.load(tmp_path)["t"]) == 1


def test_an_export_that_has_lost_a_file_is_not_said_to_be_written(bucket, tmp_path):
    sw.serving.export(bucket.url("store"), "w", tmp_path)
    next(tmp_path.glob("*.safetensors")).unlink()
    with pytest.raises(sw.CheckpointError, match="is missing"):
        sw.serving.export(bucket.url("store"), "w", tmp_path)


def test_a_range_that_gets_no_answer_is_asked_for_again(bucket, tmp_path):
    with sw.local(1, 1, store=bucket.url("large")) as cluster, cluster.session("w") as session:
        session.write(sw.Graph().variable("t", (100_000, 16)), 1)
        session.save(keep="a")
        session.write("t", 2, rows=[5])
        session.save(keep="b")
    held, release = hold(bucket, lambda request, held: request.headers["Range"] and not held)
    assert sw.serving.export(bucket.url("large"), "w", tmp_path, "b", since="a").rows == 1 and held
    release.set()


def test_exports_need_no_hard_links_and_no_process_id_of_their_own(bucket, tmp_path):
    held, release = hold(bucket, lambda request, _: request.client == "first" and "/parts/" in request.key)
    with odd_system("NO_LINKS", "ONE_PROCESS_ID"):
        stepwise("export", "w", f"{tmp_path}/out/", "--store", bucket.url("store"))
        export = ["export", "w", tmp_path / "model.safetensors", "--store"]
        with start(*export, bucket.url("store", "first")) as killed:
            eventually(lambda: held)
            killed.kill()
        release.set()
        assert list(tmp_path.glob("*.unfinished"))
        stepwise(*export, bucket.url("store"))
    assert only_value(sw.serving.load(tmp_path / "out")["t"]) == 2


def test_apply_waits_for_the_lock_of_an_earlier_release(bucket, tmp_path):
    sw.serving.export(bucket.url("store"), "w", base := tmp_path / "base", "a")
    sw.serving.export(bucket.url("store"), "w", tmp_path / "delta", "b", since="a")
    fcntl.flock(folder := os.open(base, os.O_RDONLY), fcntl.LOCK_EX)
    with start("apply", base, tmp_path / "delta") as applying:
        try:
            eventually(lambda: (base / "index.json.lock").exists() or applying.poll() is not None)
            with pytest.raises(subprocess.TimeoutExpired):
                applying.wait(1)
            assert only_value(sw.serving.load(base)["t"]) == 1
        finally:
            os.close(folder)
        assert outcome(applying)[0] and only_value(sw.serving.load(base)["t"]) == 2
