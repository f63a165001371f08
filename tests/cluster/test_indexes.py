"""A workspace with so many parts that its manifests refer to indexes."""

import shutil
import subprocess

import numpy as np
from safetensors.numpy import load_file

import stepwise as sw
from stepwise._local import executable

SHARDS = 900
SAVES = 5


def command(*words):
    return subprocess.run([executable(), *map(str, words)], capture_output=True, text=True)


def test_it_is_exported_checked_put_back_copied_and_recovered(tmp_path):
    store, other, file = tmp_path / "store", tmp_path / "other", tmp_path / "model.safetensors"
    with sw.local(2, 1, store=str(store)) as cluster, cluster.session("model") as session:
        table = sw.Graph().variable("table", (SHARDS, 2), "int64", 0, shards=SHARDS)
        step = session.compile([], [table.add(1)])
        for _ in range(SAVES):
            step.run()
            session.save()
    expected = np.full((SHARDS, 2), SAVES)
    assert command("export", "model", file, "--store", store).returncode == 0
    assert np.array_equal(load_file(file)["table"], expected)
    assert command("store", "put-back", store, "--store", other).returncode == 0
    with sw.local(2, 1, store=str(other)) as cluster, cluster.session("model") as session:
        assert np.array_equal(session.read("table"), expected)
        assert len(session.checkpoints()) == SAVES and not session.scrub()

    shutil.rmtree(other)
    with sw.local(2, 1, store=str(other)) as cluster, cluster.session("first"):
        assert command("store", "copy", "model", "--from", store, "--store", other).returncode == 0
        with cluster.session("model") as session:
            assert np.array_equal(session.read("table"), expected)

    (index,) = store.glob("workspaces/*/history/*.index")
    index.write_bytes(index.read_bytes()[:-2])
    for refusal in command("store", "check", store), command("export", "model", file, "--store", store):
        assert refusal.returncode != 0 and "checksum is wrong" in refusal.stdout + refusal.stderr
