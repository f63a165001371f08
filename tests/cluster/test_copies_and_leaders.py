"""`stepwise store copy` beside a leader's writes, changes of leader, and later drops."""

import itertools
import os
import shutil
import signal
import tarfile
import threading
from pathlib import Path

import pytest
from scripted_bucket import ScriptedBucket
from store_commands import only_value, outcome, save, save_alone, settled, start, stepwise
from troubles import in_background
from waiting import eventually

import stepwise as sw
from harness import folders


def hold_first_manifest(bucket, client):
    """Gives the events that say that this client's manifest of `w` is held, and that let it go."""
    is_held, may_go = threading.Event(), threading.Event()

    def script(request):
        is_manifest = request.method == "PUT" and "manifests/w-" in request.key and request.body
        if is_manifest and request.client == client:
            is_held.set()
            may_go.wait()
        return bucket.perform(request)

    bucket.script = script
    return is_held, may_go


def compact(cluster, has_ended):
    """Drops workspaces until a range tombstone has done what is wanted."""
    for number in itertools.takewhile(lambda _: not has_ended(), itertools.count()):
        cluster.session(str(number)).drop_workspace()


@pytest.mark.parametrize("source_starts", [1, 4])
def test_a_copy_is_not_hidden_by_a_first_manifest_that_is_on_its_way(tmp_path, source_starts):
    """Each start raises the source's serial number, until it is above the store's."""
    for value in range(source_starts):
        save_alone(tmp_path, "w", **{f"v{value}": 7})
    with ScriptedBucket() as bucket, sw.local(1, 1, store=bucket.url("store", "node")) as cluster:
        cluster.session("neighbour")
        is_held, may_go = hold_first_manifest(bucket, "node")
        opening = in_background(cluster.session, "w")
        is_held.wait()
        try:
            stepwise("store", "copy", "w", "--from", tmp_path, "--store", bucket.url("store"))
        finally:
            may_go.set()
        # On a busy machine it may have given up by now.
        session = cluster.session("w") if opening.exception() else opening.result()
        assert only_value(session.read("t")) == 7
        save(session, 8)


def test_a_copy_outlasts_a_range_tombstone_of_a_leader_that_began_while_it_was_written(tmp_path):
    save_alone(tmp_path, "w", a=7)
    with ScriptedBucket() as bucket:
        save_alone(store := bucket.url("store"), "neighbour", a=1)
        is_held, may_go = hold_first_manifest(bucket, "operator")
        with start(
            "store", "copy", "w", "--from", tmp_path, "--store", bucket.url("store", "operator")
        ) as copy:
            is_held.wait()
            os.kill(copy.pid, signal.SIGSTOP)
            try:
                with sw.local(1, 1, store=store) as cluster:
                    compact(cluster, lambda: bucket.under("store/manifests/tombstones/"))
            finally:
                may_go.set()
                eventually(lambda: any(bucket.under("store/manifests/w-").values()))
                os.kill(copy.pid, signal.SIGCONT)
            assert outcome(copy)[0]
        assert "Workspaces: 2" in stepwise("store", "check", store)
        with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
            assert only_value(settled(session, lambda: session.read("t"))) == 7


@pytest.mark.parametrize("is_put_back", [True, False])
def test_a_mirror_that_saw_a_copy_unopened_does_not_undo_its_drop(tmp_path, is_put_back):
    source, store, mirror, new = (tmp_path / name for name in ("source", "store", "mirror", "new"))
    save_alone(source, "w", a=1)
    save_alone(store, "neighbour", a=1)
    stepwise("store", "copy", "w", "--from", source, "--store", store)
    shutil.copytree(store, mirror)
    with sw.local(1, 1, store=store) as cluster:
        cluster.session("w").drop_workspace()
        compact(cluster, lambda: not folders.files(store, "manifests/w-*/*"))
    shutil.copytree(store, mirror, dirs_exist_ok=True)
    if is_put_back:
        stepwise("store", "put-back", mirror, "--store", new)
    with sw.local(1, 1, store=new if is_put_back else mirror) as cluster:
        assert not cluster.session("w").variables()


def test_a_drop_that_met_a_lost_store_spares_a_later_copy(tmp_path):
    source, store, data = (tmp_path / name for name in ("source", "store", "data"))
    save_alone(source, "w", a=7)
    save_alone(store, "neighbour", data, a=1)
    backup = shutil.copytree(store, tmp_path / "backup")
    with sw.local(1, 1, store=store, data=data) as cluster:
        save(session := cluster.session("w"), 5)
        store.rename(tmp_path / "lost")
        with pytest.raises(sw.OutcomeUnknown):
            session.drop_workspace()
    stepwise("store", "put-back", backup, "--store", store)
    stepwise("store", "copy", "w", "--from", source, "--store", store)
    with sw.local(1, 1, store=store, data=data) as cluster, cluster.session("w") as session:
        assert only_value(session.read("t")) == 7


def test_the_late_manifest_of_a_killed_copy_outranks_no_save(tmp_path):
    save_alone(source := tmp_path / "source", "w", a=7)
    with ScriptedBucket() as bucket, sw.local(1, 1, store=bucket.url("store", "node")) as cluster:
        cluster.session("neighbour")
        held, may_go, late = {}, threading.Event(), []

        def hold_manifests(request):
            if request.method == "PUT" and "manifests/w-" in request.key and request.body:
                held[request.client] = request
                may_go.wait()
                if request.client == "operator":
                    late.append(request)
                    return 403, b"", {}
            return bucket.perform(request)

        bucket.script = hold_manifests
        opening = in_background(cluster.session, "w")
        eventually(lambda: held)
        with start(
            "store", "copy", "w", "--from", source, "--store", bucket.url("store", "operator")
        ) as copy:
            eventually(lambda: "operator" in held)
            copy.kill()
        may_go.set()
        session = cluster.session("w") if opening.exception() else opening.result()
        save(session, 100)
        bucket.perform(eventually(lambda: late)[0])
        sw.serving.export(bucket.url("store"), "w", tmp_path / "export")
        assert only_value(sw.serving.load(tmp_path / "export")["t"]) == 100


def test_nothing_is_copied_to_a_store_until_its_masters_are_upgraded(tmp_path):
    """Those of an earlier release know no marks. They could hide the copy, or give their log up for it."""
    source, store = tmp_path / "source", tmp_path / "store"
    save_alone(source, "w", a=7)
    with tarfile.open(Path(__file__).with_name("old_stores") / "format-4.tar.gz") as archive:
        archive.extractall(store, filter="data")
    copy, before = ("store", "copy", "w", "--from", source, "--store", store), folders.files(store, "**/*")
    assert "upgraded" in stepwise(*copy, succeeds=False)
    assert folders.files(store, "**/*") == before
    with sw.local(1, 1, store=store) as cluster:
        eventually(lambda: outcome(start(*copy))[0])
        assert only_value(cluster.session("w").read("t")) == 7


def test_a_copy_follows_a_put_back_from_before_the_upgrade_with_no_start(tmp_path):
    """The log has the workspace, so a start would shut the copy out."""
    store, data = tmp_path / "store", tmp_path / "data"
    with tarfile.open(Path(__file__).with_name("old_stores") / "format-4.tar.gz") as archive:
        archive.extractall(store, filter="data")
    backup = shutil.copytree(store, tmp_path / "backup")
    save_alone(store, "w", data, a=7)
    source = store.rename(tmp_path / "source")
    stepwise("store", "put-back", backup, "--store", store)
    stepwise("store", "copy", "w", "--from", source, "--store", store)
    (mark,) = folders.files(store, "manifests/w-*/*.copying")
    assert int(mark.name.split("-")[1][:10]) < 100, "masters of an earlier release would give their log up"
    with sw.local(1, 1, store=store, data=data) as cluster, cluster.session("w") as session:
        assert only_value(settled(session, lambda: session.read("t"))) == 7


def test_a_copy_that_has_lost_its_mark_costs_no_log(tmp_path):
    """The `put-back` of an earlier release leaves the mark out."""
    source, store, data = (tmp_path / name for name in ("source", "store", "data"))
    save_alone(source, "w", a=7)
    save_alone(store, "neighbour", data, a=1)
    stepwise("store", "copy", "w", "--from", source, "--store", store)
    stepwise("store", "put-back", store, "--store", store)
    for mark in folders.files(store, "manifests/w-*/*.copying"):
        mark.unlink()
    with sw.local(1, 1, store=store, data=data) as cluster:
        assert only_value(cluster.session("w").read("t")) == 7
        assert not any("log was lost" in it.reason for it in cluster.session("neighbour").losses())


@pytest.mark.parametrize("has_term_ended", [False, True])
def test_a_copy_that_is_killed_after_its_manifest_can_be_run_again(tmp_path, has_term_ended):
    """If its term has ended, the manifest does not count yet, and a range tombstone could drop it."""
    save_alone(source := tmp_path / "source", "w", a=7)
    save_alone(other := tmp_path / "other", "w", a=8)
    with ScriptedBucket() as bucket:
        save_alone(store := bucket.url("store"), "neighbour", a=1)
        is_held, may_go = hold_first_manifest(bucket, "operator")
        with start(
            "store", "copy", "w", "--from", source, "--store", bucket.url("store", "operator")
        ) as copy:
            is_held.wait()
            copy.kill()
        try:
            if has_term_ended:
                with sw.local(1, 1, store=store) as cluster:
                    compact(cluster, lambda: bucket.under("store/manifests/tombstones/"))
        finally:
            may_go.set()
        eventually(lambda: any(bucket.under("store/manifests/w-").values()))
        assert "has had" in stepwise("store", "copy", "w", "--from", other, "--store", store, succeeds=False)
        stepwise("store", "copy", "w", "--from", source, "--store", store)
        with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
            assert only_value(session.read("t")) == 7
