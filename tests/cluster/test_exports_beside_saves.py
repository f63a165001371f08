"""Exports that read the store while a cluster changes its checkpoints."""

import threading

import pytest
from scripted_bucket import ScriptedBucket
from store_commands import only_value, outcome, save, start
from troubles import in_background
from waiting import eventually

import stepwise as sw


@pytest.fixture
def running():
    with ScriptedBucket() as bucket, sw.local(1, 1, store=bucket.url("store")) as cluster:
        yield bucket, cluster


def has_new_name(request):
    return request.method == "PUT" and "/manifests/" in request.key and b'"tuesday"' in request.body


def test_a_checkpoint_that_is_listed_can_be_exported(running, tmp_path):
    bucket, cluster = running
    is_sent, may_land = threading.Event(), threading.Event()

    def hold_the_manifest(request):
        if has_new_name(request):
            is_sent.set()
            may_land.wait(3)
            may_land.set()
        return bucket.perform(request)

    writer, reader, bucket.script = cluster.session("w"), cluster.session("w"), hold_the_manifest
    saving = in_background(save, writer, 2, "tuesday")
    is_sent.wait()
    (listed,) = reader.checkpoints()
    sw.serving.export(bucket.url("store"), "w", tmp_path, listed.id)
    assert only_value(sw.serving.load(tmp_path)["t"]) == 2 and saving.result() == listed


def test_checkpoints_are_listed_while_the_store_refuses_their_manifest(running):
    bucket, cluster = running
    refused = []

    def refuse_the_manifest(request):
        if has_new_name(request):
            refused.append(request)
            return 403, b"", {}
        return bucket.perform(request)

    writer, reader, bucket.script = cluster.session("w"), cluster.session("w"), refuse_the_manifest
    saving = in_background(save, writer, 2, "tuesday")
    eventually(lambda: refused)
    assert [list(it.names) for it in reader.checkpoints()] == [["tuesday"]]
    bucket.script = bucket.perform
    assert isinstance(saving.exception(), sw.SaveUnfinished | None)


@pytest.mark.parametrize("destination", ["out/", "out.safetensors"])
def test_a_checkpoint_that_is_released_during_its_export_is_not_called_damaged(
    running, tmp_path, destination
):
    bucket, cluster = running
    session, struck = cluster.session("w"), []
    save(session, 1, "old")
    for value in range(2, 8):
        save(session, value)

    def release_first(request):
        if request.client == "exporter" and "/parts/" in request.key:
            struck.append(request.key)
            is_swept.wait()
        return bucket.perform(request)

    is_swept, bucket.script = threading.Event(), release_first
    store = bucket.url("store", "exporter")
    with start("export", "w", f"{tmp_path}/{destination}", "--checkpoint", "old", "--store", store) as export:
        try:
            eventually(lambda: struck)
            session.release("old")
            eventually(lambda: struck[0] not in bucket.objects)
        finally:
            is_swept.set()
        has_succeeded, said = outcome(export)
    assert not has_succeeded and "was retired or released" in said
