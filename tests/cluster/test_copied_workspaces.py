"""A workspace that `stepwise store copy` has brought opens whole, and costs the others nothing."""

import itertools
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from scripted_bucket import ScriptedBucket
from store_commands import only_value, save, save_alone, settled, stepwise
from waiting import eventually

import stepwise as sw
from harness import folders


def copy(source, store):
    stepwise("store", "copy", "w", "--from", source, "--store", store)


@pytest.mark.parametrize("tombstone_goes_by", ["compaction", "put-back"])
def test_a_dropped_workspace_can_be_copied_back(tmp_path, tombstone_goes_by):
    store, names = tmp_path / "store", map(str, itertools.count())
    save_alone(store, "neighbour", a=1)
    without = shutil.copytree(store, tmp_path / "without")
    save_alone(store, "w", a=7)
    having = shutil.copytree(store, tmp_path / "having")
    with sw.local(1, 1, store=store) as cluster, cluster.session("neighbour") as neighbour:

        def put_back(backup):
            stepwise("store", "put-back", backup, "--store", store)
            settled(neighbour, lambda: save(neighbour, 2))

        def drop_others_until(is_done):
            while not is_done():
                cluster.session(next(names)).drop_workspace()

        cluster.session("w").drop_workspace()
        if tombstone_goes_by == "put-back":
            put_back(without)
            copy(having, store)
        else:
            drop_others_until(lambda: not folders.files(store, "manifests/w-*/*"))
            copy(having, store)
            ranges = folders.files(store, "manifests/tombstones/*")
            drop_others_until(lambda: not any(it.exists() for it in ranges))
        put_back(store)
        assert only_value(cluster.session("w").read("t")) == 7


def test_a_log_that_knows_the_workspace_falls_back_on_the_copy(tmp_path):
    store, data = tmp_path / "store", tmp_path / "data"
    days = [("neighbour", [1], "without"), ("w", [7], "having"), ("w", range(8, 14), "lost")]
    for name, values, backup in days:
        with sw.local(1, 1, store=store, data=data) as cluster, cluster.session(name) as session:
            for value in values:
                save(session, value)
        shutil.copytree(store, tmp_path / backup)
    shutil.rmtree(store)
    stepwise("store", "put-back", tmp_path / "without", "--store", store)
    copy(tmp_path / "having", store)
    with sw.local(1, 1, store=store, data=data) as cluster, cluster.session("w") as session:
        assert only_value(settled(session, lambda: session.read("t"))) == 7
        assert "backup" in session.losses()[-1].reason


def test_an_election_while_a_copy_is_taken_in_loses_no_step(tmp_path):
    save_alone(tmp_path, "w", **{f"n{it}": it for it in range(20)})
    with ScriptedBucket() as bucket, ThreadPoolExecutor() as pool:
        save_alone(store := bucket.url("store"), "earlier")
        with sw.local(1, 1, masters=3, store=store) as cluster, cluster.session("other") as other:
            save(other, 1)
            other.write("t", 2)
            copy(tmp_path, store)
            refused = []

            def refuse_its_manifest(request):
                if request.method == "PUT" and request.key.startswith("store/manifests/w-"):
                    refused.append(request)
                    return 503, b"", {}
                return bucket.perform(request)

            bucket.script = refuse_its_manifest
            opening = pool.submit(cluster.session, "w")
            eventually(lambda: refused)
            cluster.restart(cluster.leader())
            bucket.script = bucket.perform
            opening.exception()
            assert only_value(cluster.session("w").read("t")) == 19
            assert only_value(other.read("t")) == 2 and not other.losses()
