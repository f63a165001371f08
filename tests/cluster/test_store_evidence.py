"""Nothing is called whole, deleted or opened empty without evidence."""

import itertools
import shutil
import signal
import tarfile
import threading
from pathlib import Path

import numpy as np
import pytest
import signals
from scripted_bucket import ScriptedBucket
from store_commands import odd_system, only_value, outcome, save, save_alone, start, stepwise
from test_backups import contents, start_stuck
from waiting import eventually

import stepwise as sw
from harness import folders


def value_in(store, workspace="w"):
    with sw.local(1, 1, store=store) as cluster, cluster.session(workspace) as session:
        return only_value(session.read("t"))


@pytest.mark.parametrize("kind", ["initializers", "parts"])
def test_any_file_shows_that_a_manifest_is_missing(tmp_path, kind):
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        first = np.arange(40_000) if kind == "initializers" else 1
        session.read(sw.Graph().variable("t", (40_000,), "int64", first))
        session.save(keep="first", full=kind == "parts")
    assert [it.name for it in tmp_path.glob("workspaces/*/*")] == [kind]
    shutil.rmtree(tmp_path / "manifests")
    assert "has no manifest" in stepwise("store", "check", tmp_path, succeeds=False)
    with pytest.raises(sw.CheckpointError, match="no manifest"):
        value_in(tmp_path)


@pytest.mark.parametrize("ends_loop", [True, False])
def test_a_backup_that_lacks_an_older_checkpoint_is_not_called_whole(tmp_path, ends_loop):
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        step = session.compile(updates=sw.Graph().variable("t", (4,)).add(1))
        older = sw.fit(step, 1).checkpoint if ends_loop else (step.run(), session.save())[1]
        parts = folders.parts(tmp_path)
        step.run()
        session.save(full=True)
    for part in parts:
        part.unlink(missing_ok=True)
    said = stepwise("store", "check", tmp_path, succeeds=not ends_loop)
    assert older.id in said and "is whole" not in said


@pytest.mark.parametrize("flaw", ["has been replaced", "has no fence"])
def test_an_identity_that_the_backups_files_contradict_is_not_believed(tmp_path, flaw):
    save_alone(store := tmp_path / "store", "w", a=1)
    (backup := tmp_path / "backup").mkdir()
    old = (store / "identity").read_text()
    if flaw == "has been replaced":
        stepwise("store", "put-back", store, "--store", store)
        save_alone(store, "w", b=2)
        shutil.copytree(store, backup, dirs_exist_ok=True)
    (backup / "identity").write_text(old)
    before = contents(store).keys()
    assert flaw in stepwise("store", "check", backup, succeeds=False)
    assert flaw in stepwise("store", "put-back", backup, "--store", store, succeeds=False)
    assert contents(store).keys() == before


def test_cleaning_spares_what_is_not_the_stores(tmp_path):
    for store in (tmp_path / "workspaces/ads/store", tmp_path):
        save_alone(store, "w", a=1)
    for name in ("workspaces/ads/notes.txt", "manifests/list.txt", "replaced-parts.csv", "fences/map"):
        (tmp_path / name).write_text("not the store's")
    life = (tmp_path / "identity").read_text().split()[1]
    others = {it for it in contents(tmp_path) if life not in it.name}
    stepwise("store", "put-back", tmp_path, "--store", tmp_path)
    stepwise("store", "clean", "--store", tmp_path)
    assert others < set(contents(tmp_path)) and not any(life in it.name for it in contents(tmp_path))


def test_cleaning_frees_a_life_that_had_lost_its_identity_and_its_fences(tmp_path):
    save_alone(store := tmp_path / "store", "w", a=1)
    backup, life = shutil.copytree(store, tmp_path / "backup"), (store / "identity").read_text().split()[1]
    shutil.rmtree(store / "fences")
    (store / "identity").unlink()
    stepwise("store", "put-back", backup, "--store", store)
    stepwise("store", "clean", "--store", store)
    assert not any(life in it.name for it in contents(store)) and value_in(store) == 1


def test_a_mirror_brings_back_nothing_of_a_workspace_that_was_dropped_long_ago(tmp_path):
    store, mirror, new = (tmp_path / name for name in ("store", "mirror", "new"))
    save_alone(store, "w", a=1)
    shutil.copytree(store, mirror)
    with sw.local(1, 1, store=store) as cluster:
        cluster.session("w").drop_workspace()
        numbers = itertools.count()
        while folders.files(store, "manifests/w-*/*"):
            cluster.session(str(next(numbers))).drop_workspace()
    stepwise("store", "put-back", shutil.copytree(store, mirror, dirs_exist_ok=True), "--store", new)
    assert "is whole" in stepwise("store", "check", new) and not folders.files(new, "workspaces/**/*")


def test_a_put_back_that_wakes_after_another_leaves_a_folder_as_it_is(tmp_path):
    save_alone(store := tmp_path / "store", "w", a=1)
    paused = start_stuck(backup := shutil.copytree(store, tmp_path / "backup"), store)
    try:
        stepwise("store", "put-back", backup, "--store", store)
        save_alone(store, "w", b=2)
    finally:
        signals.send(paused.pid, signal.SIGCONT)
    assert paused.wait() != 0 and value_in(store) == 2


@pytest.mark.parametrize("oddity", ['FILLS_AT="/fences/"', 'FILLS_AT="/identity."'])
def test_a_put_back_that_fills_the_disk_leaves_the_store_in_use(tmp_path, oddity):
    save_alone(tmp_path, "w", a=1)
    before = contents(tmp_path).keys()
    with odd_system(oddity):
        assert "No space" in stepwise("store", "put-back", tmp_path, "--store", tmp_path, succeeds=False)
    assert contents(tmp_path).keys() == before and value_in(tmp_path) == 1


@pytest.mark.parametrize("has_counted", [False, True])
def test_a_second_run_deletes_the_firsts_life_only_if_no_cluster_has_used_it(tmp_path, has_counted):
    save_alone(tmp_path, "w", a=1)
    old, put_back = (tmp_path / "identity").read_text(), ("store", "put-back", tmp_path, "--store", tmp_path)
    stepwise(*put_back)
    life = (tmp_path / "identity").read_text().split()[1]
    if has_counted:
        save_alone(tmp_path, "w", b=2)
    (tmp_path / "identity").write_text(f"unfinished {old}")
    assert (life in stepwise(*put_back, succeeds=not has_counted)) == has_counted
    assert any(life in it.name for it in contents(tmp_path)) == has_counted


def old_objects():
    """Those of a store that release 0.2 wrote."""
    with tarfile.open(Path(__file__).with_name("old_stores") / "format-4.tar.gz") as archive:
        return {str("store" / Path(it.name)): archive.extractfile(it).read() for it in archive if it.isfile()}


def serve(bucket, request, conditional_deletion):
    if request.method == "DELETE" and request.headers["If-Match"]:
        if conditional_deletion == "refused":
            return 400, b"", {}
        if conditional_deletion == "ignored":
            del request.headers["If-Match"]
    return bucket.perform(request)


@pytest.mark.parametrize("conditional_deletion", ["honoured", "ignored"])
@pytest.mark.parametrize("difference", [b"theirs", b""])
def test_cleaning_spares_another_bucket_that_takes_the_stores_address(difference, conditional_deletion):
    """The address moves at each request in turn that could change one of 0.2's files."""
    with ScriptedBucket() as bucket:
        bucket.objects, store = old_objects(), bucket.url("store")
        other = {key: it + difference for key, it in old_objects().items()} | {"store/identity": b"8"}
        stepwise("store", "put-back", store, "--store", store)
        ours, lock = bucket.objects, threading.Lock()
        for turn in itertools.count():
            bucket.objects, theirs, changes = dict(ours), dict(other), itertools.count()

            def move(request, turn=turn, theirs=theirs, changes=changes):
                with lock:
                    if request.method in ("PUT", "DELETE") and request.key in other and next(changes) == turn:
                        bucket.objects = theirs
                    return serve(bucket, request, conditional_deletion)

            bucket.script = move
            has_succeeded, said = outcome(start("store", "clean", "--store", store))
            assert other.items() <= theirs.items()
            assert has_succeeded == (bucket.objects is not theirs), said
            if has_succeeded:
                break
        assert turn > 10


@pytest.mark.parametrize("conditional_deletion", ["honoured", "ignored", "refused"])
@pytest.mark.parametrize("is_put_back", [True, False])
def test_cleaning_frees_the_room_of_0_2s_files_on_any_server(conditional_deletion, is_put_back):
    with ScriptedBucket() as bucket:
        bucket.objects, store = old_objects(), bucket.url("store")
        bucket.script = lambda request: serve(bucket, request, conditional_deletion)
        if is_put_back:
            stepwise("store", "put-back", store, "--store", store)
        with sw.local(2, 1, store=store) as cluster:
            cluster.session("night").drop_workspace()
            eventually(lambda: len(bucket.under("store/manifests/night")) == (3 if is_put_back else 5))
        stepwise("store", "clean", "--store", store)
        left = [bucket.objects[key] for key in old_objects() if "night" in key and key in bucket.objects]
        assert not any(left) and bool(left) == (conditional_deletion != "honoured")
        assert "Deleted 0" in stepwise("store", "clean", "--store", store)
        assert "is whole. Workspaces: 0" in stepwise("store", "check", store)
        with sw.local(2, 1, store=store) as cluster:
            assert not cluster.session("night").history()


def test_a_fence_is_seen_by_a_client_that_remembers_its_absence(tmp_path):
    with odd_system("REMEMBERS_ABSENCE"):
        first = sw.local(1, 1, store=tmp_path)
    with first, first.session("w") as session:
        save(session, 1)
        (fence,) = folders.files(tmp_path, "fences/*")
        fence.with_name(fence.name.replace("1_", "2_")).touch()
        with pytest.raises((sw.CheckpointError, sw.Unavailable), match="taken it over"):
            save(session, 2)


def test_a_server_without_conditional_replacement_is_told_of_with_the_way_out():
    with ScriptedBucket() as bucket:
        bucket.objects = old_objects()
        bucket.script = lambda it: (400, b"", {}) if it.headers["If-Match"] else bucket.perform(it)
        line = bucket.objects["store/identity"].decode().strip() + " upgraded"
        with sw.local(2, 1, store=bucket.url("store")) as cluster:

            def is_refused():
                said = outcome(start("status", "--connect", cluster.address))[1]
                return "If-Match" in said and line in said

            eventually(is_refused)
            bucket.objects["store/identity"] = line.encode()
            eventually(lambda: not is_refused())
            assert len(cluster.session("night").history()) == 3


@pytest.mark.parametrize("destination", ["out/", "out.safetensors"])
def test_no_export_is_made_from_a_life_that_has_been_replaced(tmp_path, destination):
    save_alone(store := tmp_path / "store", "w", a=1)
    identity = (store / "identity").read_text()
    stepwise("store", "put-back", store, "--store", store)
    save_alone(store, "w", b=2)
    (store / "identity").write_text(identity)
    said = stepwise("export", "w", f"{tmp_path}/{destination}", "--store", store, succeeds=False)
    assert "a life that has been replaced" in said


def test_a_tombstone_that_is_alone_needs_nothing_but_its_name(tmp_path):
    save_alone(tmp_path, "w", a=1)
    with sw.local(1, 1, store=tmp_path) as cluster:
        cluster.session("w").drop_workspace()
        eventually(lambda: len(folders.files(tmp_path, "manifests/w-*/*")) == 1)
    min(folders.files(tmp_path, "manifests/w-*/*")).write_bytes(b"step")
    stepwise("store", "put-back", tmp_path, "--store", tmp_path)
    assert "is whole" in stepwise("store", "check", tmp_path)
    with sw.local(1, 1, store=tmp_path) as cluster:
        assert not cluster.session("w").variables()


def test_two_cleanings_at_once_both_succeed():
    with ScriptedBucket() as bucket:
        bucket.objects, store, once, other = old_objects(), bucket.url("store"), threading.Lock(), []
        stepwise("store", "put-back", store, "--store", store)

        def overwrite_first(request):
            """As another cleaning does, before it deletes the file."""
            if request.method == "DELETE" and request.key in old_objects() and once.acquire(False):
                other.append(request.key)
                bucket.objects[request.key] = b"another command's scrap"
            return bucket.perform(request)

        bucket.script = overwrite_first
        stepwise("store", "clean", "--store", store)
        assert other and other[0] not in bucket.objects
