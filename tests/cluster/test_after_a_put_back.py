"""What a running cluster does in the new life of its store."""

import shutil
import threading

import numpy as np
from known_issues import expect_fixed, known_issue
from safetensors.numpy import save_file
from scripted_bucket import ScriptedBucket
from store_commands import only_value, outcome, save, save_alone, settled, start, stepwise
from waiting import eventually

import stepwise as sw
from harness import folders


def test_a_warm_start_that_lands_in_the_replaced_life_is_made_again(tmp_path):
    values, once, is_put_back = np.arange(40_000), threading.Lock(), threading.Event()
    save_file({"items": values}, file := tmp_path / "items.safetensors")
    items = sw.Graph().variable("items", values.shape, "int64", sw.init.from_file(file))
    with ScriptedBucket() as bucket:
        store, operators, struck = bucket.url("store"), bucket.url("store", "operator"), []

        def put_back_first(request):
            if request.client != "operator" and struck:
                is_put_back.wait()
            elif request.method == "PUT" and "/initializers/" in request.key and once.acquire(False):
                struck.append(request)
                stepwise("store", "put-back", operators, "--store", operators)
                is_put_back.set()
            return bucket.perform(request)

        bucket.script = put_back_first
        with sw.local(1, 1, store=store, read_roots=tmp_path) as cluster, cluster.session("w") as session:
            settled(session, lambda: session.compile(items.sum()))
        assert struck and "is whole" in stepwise("store", "check", store)


def test_a_checkpoint_that_went_with_the_store_is_listed_as_damaged(tmp_path):
    save_alone(store := tmp_path / "store", "w", kept=1)
    backup = shutil.copytree(store, tmp_path / "backup")
    with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
        save(session, 2, "gone")
        save(session, 3)
        stepwise("store", "put-back", backup, "--store", store)
        settled(session, lambda: save(session, 4))
        lines = stepwise("checkpoints", "--connect", cluster.address).splitlines()
        assert ["damaged" in it for it in lines if "kept" in it or "gone" in it] == [False, True]


def put_back(backup, store):
    """Waits until a leader has found a manifest of its own whole there."""
    stepwise("store", "put-back", backup, "--store", store)
    life = (store / "identity").read_text().split()[1]
    eventually(lambda: not folders.files(store, f"manifests/*/*{life}.backup"))


def test_a_large_write_is_read_from_the_new_life(tmp_path):
    values = np.ones((100_000, 8), "float32")
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        session.read(table := sw.Graph().variable("t", values.shape), rows=[0])
        put_back(tmp_path, tmp_path)
        session.write(table, values)
        assert only_value(session.read(table)) == 1


def test_a_name_returns_to_the_checkpoint_that_the_right_backup_has(tmp_path):
    save_alone(store := tmp_path / "store", "w", sunday=1)
    wrong, right = shutil.copytree(store, tmp_path / "wrong"), (store / "identity").read_text()
    with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
        monday = save(session, 2, "monday")
        put_back(wrong, store)
        for value in range(3, 9):
            save(session, value)
        assert monday.id not in [it.id for it in session.checkpoints()]
        (store / "identity").write_text(right)
        put_back(store, store)
        session.restore("monday")
        assert only_value(session.read("t")) == 2


def test_a_repair_leaves_the_right_backups_last_save(tmp_path):
    store, data = tmp_path / "store", tmp_path / "data"
    for value, backup in [(1, "wrong"), (50, "right")]:
        with sw.local(1, 1, store=store, data=data) as cluster, cluster.session("w") as session:
            trained = save(session, value)
        shutil.copytree(store, tmp_path / backup)
    stepwise("store", "put-back", tmp_path / "wrong", "--store", store)
    with sw.local(1, 1, store=store, data=data) as cluster, cluster.session("w") as session:
        assert only_value(settled(session, lambda: session.read("t"))) == 1
        for value in range(2, 7):
            save(session, value)
        put_back(tmp_path / "right", store)
        session.restore(trained)
        assert only_value(session.read("t")) == 50


def test_a_backup_that_was_tried_out_shuts_a_cluster_out_only_until_the_next(tmp_path):
    with sw.local(1, 1, store=(store := tmp_path / "store")) as cluster, cluster.session("w") as session:
        save(session, 1)
        for backup in ("tried", "untouched"):
            eventually(
                lambda at=tmp_path / backup: outcome(start("store", "put-back", store, "--store", at))[0]
            )
        save_alone(tmp_path / "tried", "w")
        session.write("t", 2)
        stepwise("store", "put-back", tmp_path / "tried", "--store", store)
        eventually(lambda: "taken it over" in outcome(start("status", "--connect", cluster.address))[1])
        put_back(tmp_path / "untouched", store)
        session.save()
    with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
        assert only_value(session.read("t")) == 2


@known_issue("copy_by_hand_is_spoilt_by_requests_under_way")
def test_a_deletion_that_is_under_way_spares_a_backup_that_is_copied_in_by_hand():
    with ScriptedBucket() as bucket:
        save_alone(store := bucket.url("store"), "w", a=1)
        backup, landed = bucket.under(""), []
        manifest = max(bucket.under("store/manifests/w-"))

        def copy_first(request):
            if (request.method, request.key) != ("DELETE", manifest):
                return bucket.perform(request)
            bucket.objects = dict(backup)
            landed.append(bucket.perform(request))
            return landed[-1]

        bucket.script = copy_first
        with sw.local(1, 1, store=store):
            eventually(lambda: landed)
        expect_fixed(manifest in bucket.objects, "the copy has lost its manifest")
