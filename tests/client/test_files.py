"""The files that a user is left with: what is exported, and what a local cluster remembers."""

import contextlib
import json
import resource
import shutil
import subprocess

import pytest
from safetensors.numpy import load_file

import stepwise as sw
from stepwise._local import executable


@contextlib.contextmanager
def room_for(size):
    """No file of this process can grow beyond this size, as if the disk were full."""
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


@pytest.mark.parametrize("missing_bytes", [1, 1500])
def test_an_export_that_finds_no_room_fails_and_leaves_the_last_one(tmp_path, missing_bytes):
    session, g, path = sw.serial(), sw.Graph(), tmp_path / "model.safetensors"
    for name, shape in {"scalar": (), "empty": (0, 3), "first": (256,), "second": (16, 16)}.items():
        session.read(g.variable(name, shape, init=1))
    session.export(path)
    whole = path.read_bytes()
    with room_for(len(whole) - missing_bytes), pytest.raises(OSError, match="too large"):
        session.export(path)
    assert path.read_bytes() == whole and list(tmp_path.iterdir()) == [path]
    assert load_file(path)["second"].sum() == 256


def train_once(**options):
    with sw.local(1, 1, **options) as cluster, cluster.session("night") as session:
        session.compile(updates=sw.Graph().variable("count", (), "int64").add(1)).run()
        session.save()
        return cluster.store


def test_a_local_cluster_remembers_where_its_store_has_gone(tmp_path):
    data, elsewhere, path = tmp_path / "data", tmp_path / "elsewhere", tmp_path / "model.safetensors"

    def exported_count():
        subprocess.run([executable(), "export", "night", path, f"--data={data}"], check=True)
        return load_file(path)["count"]

    shutil.copytree(train_once(data=data), elsewhere)
    train_once(data=data, store=elsewhere)
    assert exported_count() == 2
    assert train_once(data=data) == str(elsewhere)
    assert exported_count() == 3


def test_a_data_folder_that_is_moved_takes_its_own_store_along(tmp_path):
    train_once(data=tmp_path / "old")
    (tmp_path / "old").rename(tmp_path / "new")
    assert train_once(data=tmp_path / "new") == str(tmp_path / "new" / "store")


def test_a_copy_of_a_data_folder_has_its_own_store_even_if_that_was_named(tmp_path):
    train_once(data=tmp_path / "old", store=tmp_path / "old" / "store")
    shutil.copytree(tmp_path / "old", tmp_path / "new")
    assert train_once(data=tmp_path / "new") == str(tmp_path / "new" / "store")


def test_a_local_cluster_that_had_tls_keeps_it(tmp_path):
    train_once(data=tmp_path, tls=True)
    with sw.local(1, 1, data=tmp_path) as cluster:
        assert cluster.credentials is not None
        assert cluster.session("night").read("count") == 1
    assert json.loads((tmp_path / "cluster.json").read_text())["tls"]
