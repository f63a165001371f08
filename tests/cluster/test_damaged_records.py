"""A store's files of history and its tombstones decay, or all its records are lost."""

import itertools
import os
import re
import signal
import threading

import pytest
import signals
from scripted_bucket import ScriptedBucket
from store_commands import only_value, outcome, save, save_alone, settled, start, stepwise
from waiting import eventually

import stepwise as sw
from harness import folders


def test_a_full_save_needs_no_older_file_of_history(tmp_path):
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        save(session, 1)
        min(folders.files(tmp_path, "workspaces/*/history/*")).write_bytes(b"decayed")
        session.write("t", 2)
        session.save(full=True)
        history = session.history()
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        assert only_value(session.read("t")) == 2 and session.history() == history


def kept(cluster):
    """The checkpoints that the log has."""
    return set(re.findall(r"step-\d+\.\d+\.\d+", stepwise("checkpoints", "--connect", cluster.address)))


def test_nor_does_one_whose_leader_changes_before_its_history_is_written():
    def hold_history(request):
        if request.method == "PUT" and "/history/" in request.key and not may_go.is_set():
            held.append(request)
            may_go.wait()
            return 403, b"", {}
        return bucket.perform(request)

    with ScriptedBucket() as bucket:
        with sw.local(1, 1, masters=3, store=bucket.url("store")) as cluster, cluster.session("w") as session:
            save(session, 1)
            (old,) = [key for key in bucket.under("") if "/history/" in key]
            bucket.objects[old], held, may_go, bucket.script = b"decayed", [], threading.Event(), hold_history
            saving = session.start_save(full=True)
            eventually(lambda: held and len(kept(cluster)) == 2)
            os.kill(leader := cluster.leader().pid, signal.SIGKILL)
            signals.await_end(leader)
            may_go.set()
            saving.result()
        with sw.local(1, 1, store=bucket.url("store")) as cluster, cluster.session("w") as session:
            assert only_value(session.read("t")) == 1


def test_a_damaged_range_tombstone_is_replaced(tmp_path):
    save_alone(tmp_path, "w", a=1)
    with sw.local(1, 1, store=tmp_path) as cluster:
        numbers = itertools.count()
        while not (found := folders.files(tmp_path, "manifests/tombstones/*[0-9a-f]")):
            cluster.session(str(next(numbers))).drop_workspace()
        eventually(lambda: len(folders.files(tmp_path, "manifests/*/*.dropped")) < 100)
    max(found).write_bytes(b"decayed")
    assert "is damaged" in stepwise("store", "check", tmp_path, succeeds=False)
    with sw.local(1, 1, store=tmp_path):
        eventually(lambda: outcome(start("store", "check", tmp_path))[0])
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        assert only_value(session.read("t")) == 1


def test_a_lost_store_is_filled_again_though_a_waiting_save_has_written_to_it(tmp_path):
    store, new = tmp_path / "store", tmp_path / "new"
    with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
        save(session, 1)
        part = min(folders.parts(store))
        (late := new / part.relative_to(store)).parent.mkdir(parents=True)
        late.write_bytes(part.read_bytes())
        (new / "identity").write_bytes((store / "identity").read_bytes())
        store.rename(tmp_path / "lost")
        new.rename(store)
        stepwise("store", "put-back", store, "--store", store)
        settled(session, lambda: save(session, 2))
    with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
        assert only_value(session.read("t")) == 2


def test_a_store_with_no_room_for_the_history_fails_only_the_full_save():
    def is_history(request):
        return request.method == "PUT" and "/history/" in request.key

    with ScriptedBucket() as bucket, sw.local(1, 1, store=bucket.url("store")) as cluster:
        save(session := cluster.session("w"), 1, "old")
        save(session, 2)
        bucket.script = lambda request: (403, b"", {}) if is_history(request) else bucket.perform(request)
        with pytest.raises(sw.SaveUnfinished):
            session.save(full=True)
        session.release("old")
        cluster.session("w", "another run").write("t", 3)
        bucket.script, old = bucket.perform, {key for key in bucket.under("") if "/history/" in key}
        session.save(full=True)
        eventually(lambda: not old & bucket.under("").keys())
