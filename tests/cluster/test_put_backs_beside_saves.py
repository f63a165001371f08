"""A store is put back onto itself while it has parts that no manifest names."""

import shutil
import threading

from scripted_bucket import ScriptedBucket
from store_commands import only_value, save, save_alone, settled, stepwise
from troubles import in_background

import stepwise as sw
from harness import folders


def test_a_named_save_whose_manifest_is_on_its_way_keeps_its_parts():
    is_held, may_go = threading.Event(), threading.Event()

    def hold_manifest(request):
        is_manifest = request.method == "PUT" and "/manifests/w-" in request.key
        if is_manifest and request.client == "node" and b'"night"' in request.body:
            is_held.set()
            may_go.wait()
        return bucket.perform(request)

    def parts():
        return {body for key, body in bucket.under("store/workspaces/").items() if "/parts/" in key}

    with ScriptedBucket() as bucket, sw.local(1, 1, store=bucket.url("store", "node")) as cluster:
        save(session := cluster.session("w"), 1)
        bucket.script, store = hold_manifest, bucket.url("store")
        saving = in_background(save, session, 2, "night")
        is_held.wait()
        try:
            before = parts()
            stepwise("store", "put-back", store, "--store", store)
            life = bucket.objects["store/identity"].split()[1].decode()
            assert before <= {body for key, body in bucket.under("store/").items() if life in key}
        finally:
            may_go.set()
        saving.exception()
        settled(session, lambda: session.save(keep="night"))
        settled(session, lambda: session.restore("night"))
        assert only_value(settled(session, lambda: session.read("t"))) == 2


def test_one_that_is_cut_short_is_left_out(tmp_path):
    save_alone(store := tmp_path / "store", "w", a=1)
    copy = shutil.copytree(store, tmp_path / "copy")
    save_alone(store, "w", b=2)
    shutil.copytree(store / "workspaces", copy / "workspaces", dirs_exist_ok=True)
    later = max(folders.parts(copy))
    later.write_bytes(later.read_bytes()[:-1])
    stepwise("store", "put-back", copy, "--store", copy)
    stepwise("store", "clean", "--store", copy)
    assert not any(it.parent == later.parent for it in folders.parts(copy))
