"""A copy or a backup meets another record of the same name."""

import contextlib
import os
import shutil
import signal
import threading

import pytest
from scripted_bucket import ScriptedBucket
from store_commands import SHAPE, only_value, outcome, save, save_alone, start, stepwise
from waiting import eventually

import stepwise as sw
from harness import folders


def names_in(session):
    return {name for it in session.checkpoints() for name in it.names}


@pytest.mark.parametrize("is_same_workspace", [True, False])
@pytest.mark.parametrize("later_starts", [0, 3])
def test_a_copy_keeps_its_checkpoints_though_a_stopped_log_knows_the_name(
    tmp_path, is_same_workspace, later_starts
):
    """Each start raises the log's serial number, until it is above the copy's."""
    store, data, other = (tmp_path / it for it in ("store", "data", "other"))
    save_alone(store, "neighbour", data, a=1)
    without = shutil.copytree(store, tmp_path / "without")
    save_alone(store, "w", data, a=1)
    if is_same_workspace:
        shutil.copytree(store, other)
    for _ in range(later_starts):
        save_alone(store, "w", data)
    save_alone(other, "w", b=2, c=3)
    stepwise("store", "put-back", without, "--store", store)
    stepwise("store", "copy", "w", "--from", other, "--store", store)
    for _ in range(2):
        with sw.local(1, 1, store=store, data=data) as cluster, cluster.session("w") as session:
            assert names_in(session) == ({"a", "b", "c"} if is_same_workspace else {"b", "c"})
            assert only_value(session.read("t")) == 3


@pytest.mark.parametrize("held_until_copied", ["fences/", "workspaces/w-"])
def test_a_copy_replaces_only_its_own_workspace_in_a_running_cluster(tmp_path, held_until_copied):
    """The copy lands before the leader lists the new life's manifests, or before it writes its own."""
    save_alone(other := tmp_path / "other", "w", b=2)
    with ScriptedBucket() as bucket, sw.local(1, 1, store=bucket.url("store", "node")) as cluster:
        store, neighbour = bucket.url("store"), cluster.session("neighbour")
        save(neighbour, 1)
        stepwise("store", "put-back", store, "--store", tmp_path / "without")
        save(neighbour, 5)
        save(old := cluster.session("w"), 7, "old")
        life, held, is_copied = bucket.objects["store/identity"].split()[1].decode(), [], False

        def hold(request):
            is_new = request.client == "node" and request.method == "PUT" and life not in request.key
            if is_new and request.key.startswith(f"store/{held_until_copied}") and not is_copied:
                held.append(request)
                eventually(lambda: is_copied)
            return bucket.perform(request)

        bucket.script = hold
        stepwise("store", "put-back", tmp_path / "without", "--store", store)
        eventually(lambda: held)
        stepwise("store", "copy", "w", "--from", other, "--store", store)
        is_copied = True

        def names():
            with contextlib.suppress(sw.Error), cluster.session("w") as session:
                return names_in(session)

        eventually(lambda: names() == {"b"})
        assert only_value(cluster.session("w").read("t")) == 2
        with pytest.raises(sw.Error):
            old.read("t")
        assert only_value(neighbour.read("t")) == 5


def test_a_tombstone_does_not_excuse_a_later_workspace_that_lacks_its_manifest(tmp_path):
    store, backup, new = (tmp_path / it for it in ("store", "backup", "new"))
    with sw.local(1, 1, store=store) as cluster:
        cluster.session("w").drop_workspace()
        eventually(lambda: len(folders.files(store, "manifests/w-*/*")) == 1)
    shutil.copytree(store, backup)
    save_alone(store, "w", kept=7)
    shutil.copytree(store / "workspaces", backup / "workspaces", dirs_exist_ok=True)
    assert "has no manifest" in stepwise("store", "put-back", backup, "--store", new, "--incomplete")
    with sw.local(1, 1, store=new) as cluster, pytest.raises(sw.CheckpointError, match="no manifest"):
        cluster.session("w")


def test_a_refused_copy_leaves_nothing(tmp_path):
    save_alone(other := tmp_path / "other", "w", a=1, b=2)
    save_alone(store := tmp_path / "store", "own", a=1)
    max(folders.parts(other)).write_bytes(b"")
    before = folders.files(store, "**/*")
    assert "checksum" in stepwise("store", "copy", "w", "--from", other, "--store", store, succeeds=False)
    assert folders.files(store, "**/*") == before


def test_a_copy_that_was_cut_short_spoils_no_backup(tmp_path):
    save_alone(other := tmp_path / "other", "w", a=1)
    save_alone(store := tmp_path / "store", "own", a=1)
    stepwise("store", "copy", "w", "--from", other, "--store", store)
    (manifest,) = (it for it in folders.files(store, "manifests/w-*/*") if not it.suffix)
    manifest.unlink()
    said = stepwise("store", "check", store)
    assert "a copy that has not ended" in said and "is whole. Workspaces: 1" in said
    stepwise("store", "put-back", store, "--store", new := tmp_path / "new")
    assert "has not ended" not in stepwise("store", "check", new)


def test_a_copy_that_was_overtaken_does_not_excuse_its_namesakes_missing_manifest(tmp_path):
    """A job makes the workspace after the command's first look, and before its mark."""
    save_alone(other := tmp_path / "other", "w", a=1)
    is_held, may_go = threading.Event(), threading.Event()

    def hold_mark(request):
        if request.method == "PUT" and request.key.endswith(".copying"):
            is_held.set()
            may_go.wait()
        return bucket.perform(request)

    with ScriptedBucket() as bucket:
        with sw.local(1, 1, store=(store := bucket.url("store"))) as cluster:
            cluster.session("own")
            bucket.script = hold_mark
            with start("store", "copy", "w", "--from", other, "--store", store) as copy:
                is_held.wait()
                os.kill(copy.pid, signal.SIGSTOP)
                try:
                    save(cluster.session("w"), 7, "kept")
                finally:
                    may_go.set()
                    os.kill(copy.pid, signal.SIGCONT)
                assert not outcome(copy)[0]
        assert "is whole" in stepwise("store", "check", store)
        for key, body in bucket.under("store/manifests/w-").items():
            if body:
                del bucket.objects[key]
        assert "has no manifest" in stepwise("store", "check", store, succeeds=False)


@pytest.mark.parametrize("use", ["fork", "warm start"])
def test_a_copy_can_be_used_before_anyone_has_opened_it(tmp_path, use):
    save_alone(other := tmp_path / "other", "w", monday=3)
    with sw.local(1, 1, store=tmp_path / "store") as cluster, cluster.session("own") as session:
        stepwise("store", "copy", "w", "--from", other, "--store", cluster.store)
        if use == "fork":
            assert only_value(cluster.session("trial", fork=("w", "monday")).read("t")) == 3
        else:
            variable = sw.Graph().variable("t", SHAPE, init=sw.init.from_checkpoint("w", "t"))
            assert only_value(session.read(variable)) == 3


def test_a_copy_that_nobody_uses_disturbs_no_leader(tmp_path):
    save_alone(other := tmp_path / "other", "w", monday=3)
    with ScriptedBucket() as bucket, sw.local(1, 1, store=bucket.url("store", "node")) as cluster:
        save(cluster.session("own"), 1)
        fences, audits = bucket.under("store/fences/"), []
        stepwise("store", "copy", "w", "--from", other, "--store", bucket.url("store"))

        def count(request):
            audits.extend([request] * (request.method == "LIST" and request.key == "store/manifests/"))
            return bucket.perform(request)

        bucket.script = count
        eventually(lambda: len(audits) >= 3)
        assert bucket.under("store/fences/") == fences
