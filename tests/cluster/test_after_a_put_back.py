"""What a running cluster does in the new life of its store."""

import shutil
import threading

import numpy as np
from safetensors.numpy import save_file
from scripted_bucket import ScriptedBucket
from store_commands import save, save_alone, settled, stepwise

import stepwise as sw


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
