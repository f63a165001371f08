"""The status and the metrics do not say that all is well while work is at risk, or lost."""

import re
import subprocess

import pytest
from waiting import eventually
from watched import compile_training, fetch

import stepwise as sw
from stepwise._local import executable


def metric(cluster: sw.LocalCluster, name: str) -> float:
    samples = re.findall(rf"^stepwise_{name}\b.* (\S+)$", fetch(f"http://{cluster.address}/metrics")[1], re.M)
    return sum(map(float, samples))


def command(cluster: sw.LocalCluster, name: str) -> subprocess.CompletedProcess:
    return subprocess.run([executable(), name, "--connect", cluster.address], capture_output=True, text=True)


def test_a_store_that_takes_manifests_and_no_parts_is_shown_as_failing(tmp_path):
    with sw.local(2, 2, store=tmp_path) as cluster, cluster.session("night") as session:
        compile_training(session).run()
        session.save()
        compile_training(session).run()
        (parts,) = tmp_path.glob("workspaces/night-*/parts")
        parts.rename(tmp_path / "aside")
        parts.write_text("not a folder")
        with pytest.raises(sw.CheckpointError):
            session.save()
        assert "The checkpoint store is failing" in command(cluster, "status").stdout
        eventually(lambda: metric(cluster, "store_failing"))


def test_a_workspace_that_cannot_be_recovered_is_shown(tmp_path):
    with sw.local(2, 2, store=tmp_path / "store") as cluster, cluster.session("night") as session:
        compile_training(session).run()
        session.save()
    for manifest in tmp_path.glob("store/manifests/night-*/*"):
        manifest.write_bytes(manifest.read_bytes()[:-10])
    with sw.local(2, 2, store=tmp_path / "store") as cluster:
        with pytest.raises(sw.CheckpointError, match="cannot be recovered"):
            cluster.session("night")
        assert re.search("cannot be recovered: .*night", command(cluster, "status").stdout)
        listing = command(cluster, "checkpoints")
        assert listing.returncode != 0 and "cannot be recovered" in listing.stderr
        eventually(lambda: metric(cluster, "workspaces_unrecoverable") == 1)


def test_a_workspace_whose_manifest_is_missing_is_shown(tmp_path):
    with sw.local(2, 2, store=tmp_path) as cluster, cluster.session("night") as session:
        compile_training(session).run()
        session.save()
    for manifest in tmp_path.glob("manifests/night-*/*"):
        manifest.unlink()
    with sw.local(2, 2, store=tmp_path) as cluster:
        cluster.session("other").close()
        assert re.search("cannot be recovered: .*night", command(cluster, "status").stdout)
        eventually(lambda: metric(cluster, "workspaces_unrecoverable") == 1)
        with pytest.raises(sw.CheckpointError):
            cluster.session("night")
