"""The files that a user is left with: what is exported, and what a local cluster remembers."""

import contextlib
import errno
import json
import os
import resource
import shutil
import stat
import struct
import subprocess
import zlib

import pytest
from safetensors.numpy import load_file

import stepwise as sw
from stepwise._local import executable

ACCESS_LIST, DEFAULT_LIST = "system.posix_acl_access", "system.posix_acl_default"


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


def test_an_export_keeps_the_mode_of_the_file_that_it_replaces(tmp_path):
    (path := tmp_path / "model.safetensors").touch(0o600)
    sw.serial().export(path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_an_export_succeeds_where_folders_cannot_be_synced(tmp_path, monkeypatch):
    def sync_files_only(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(errno.EINVAL, "Invalid argument")

    monkeypatch.setattr(os, "fsync", sync_files_only)
    sw.serial().export(tmp_path / "model.safetensors")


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


def test_a_local_cluster_does_not_go_back_to_its_old_store_while_the_new_one_is_away(tmp_path):
    data, elsewhere, away = tmp_path / "data", tmp_path / "elsewhere", tmp_path / "away"
    shutil.copytree(train_once(data=data), elsewhere)
    train_once(data=data, store=elsewhere)
    elsewhere.rename(away)
    with contextlib.suppress(sw.LaunchError):
        sw.local(1, 1, data=data).close()
    shutil.rmtree(elsewhere, ignore_errors=True)
    away.rename(elsewhere)
    assert train_once(data=data) == str(elsewhere)


def test_the_command_keeps_the_mode_of_the_file_that_it_exports_over(tmp_path):
    train_once(data=tmp_path / "data")
    (path := tmp_path / "model.safetensors").touch(0o600)
    subprocess.run([executable(), "export", "night", path, f"--data={tmp_path / 'data'}"], check=True)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600


def test_an_export_keeps_the_group_of_the_file_that_it_replaces(tmp_path):
    (path := tmp_path / "model.safetensors").touch(0o640)
    others = set(os.getgroups() if os.geteuid() else [0, 1]) - {path.stat().st_gid}
    try:
        os.chown(path, -1, group := min(others))
    except (ValueError, OSError):
        pytest.skip("this user has no second group")
    sw.serial().export(path)
    assert path.stat().st_gid == group
    train_once(data=tmp_path / "data")
    subprocess.run([executable(), "export", "night", path, f"--data={tmp_path / 'data'}"], check=True)
    assert (path.stat().st_gid, stat.S_IMODE(path.stat().st_mode)) == (group, 0o640)


def access_list(path):
    return os.getxattr(path, ACCESS_LIST) if ACCESS_LIST in os.listxattr(path) else None


@pytest.mark.parametrize("holder", ["file", "folder"])
@pytest.mark.parametrize("by", ["session", "command"])
def test_an_export_keeps_the_access_list_of_the_file_that_it_replaces(tmp_path, holder, by):
    train_once(data=tmp_path / "data")
    (path := tmp_path / "model.safetensors").touch()
    path.chmod(0o640)
    # The owner may read and write, one named user may read, and the group and the rest may do nothing.
    entries = [(1, 6, -1), (2, 4, os.getuid()), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    packed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(*((path, ACCESS_LIST) if holder == "file" else (tmp_path, DEFAULT_LIST)), packed)
    except OSError:
        pytest.skip("this file system has no access lists")
    before = access_list(path)
    if by == "session":
        sw.serial().export(path)
    else:
        subprocess.run([executable(), "export", "night", path, f"--data={tmp_path / 'data'}"], check=True)
    assert (access_list(path), stat.S_IMODE(path.stat().st_mode)) == (before, 0o640)


def test_an_exports_draft_is_never_open_to_more_users_than_the_file_that_it_replaces(tmp_path, monkeypatch):
    (path := tmp_path / "model.safetensors").touch(0o600)
    modes = []
    monkeypatch.setattr(os, "fchown", lambda descriptor, *_: modes.append(os.fstat(descriptor).st_mode))
    sw.serial().export(path)
    assert list(map(stat.S_IMODE, modes)) == [0o600]


@pytest.mark.parametrize("slip", ["nowhere", "another cluster's"])
def test_a_local_cluster_does_not_remember_a_store_that_is_not_its_own(tmp_path, slip):
    data, store = tmp_path / "data", tmp_path / "store"
    train_once(data=data, store=store)
    if slip != "nowhere":
        train_once(data=tmp_path / "other", store=tmp_path / slip)
    with contextlib.suppress(sw.LaunchError):
        sw.local(1, 1, data=data, store=tmp_path / slip).close()
    assert train_once(data=data) == str(store)


def test_a_local_cluster_does_not_take_anothers_store_while_its_own_is_away(tmp_path):
    data, store, other, away = (tmp_path / name for name in ("data", "store", "other", "away"))
    train_once(data=data, store=store)
    train_once(data=tmp_path / "other data", store=other)
    store.rename(away)
    for given in (other, None):
        with contextlib.suppress(sw.LaunchError):
            sw.local(1, 1, data=data, store=given).close()
    shutil.rmtree(store, ignore_errors=True)
    away.rename(store)
    with sw.local(1, 1, data=data) as cluster:
        assert cluster.store == str(store)


def frame(message):
    head = struct.pack("<II", len(message), zlib.crc32(message))
    return head + struct.pack("<I", zlib.crc32(head)) + message


@pytest.mark.parametrize("differs_in", ["version", "state"])
def test_a_local_cluster_says_what_to_do_about_another_releases_log(tmp_path, differs_in):
    train_once(data=tmp_path)
    (snapshot,) = tmp_path.glob("master-0/*/snapshot")
    rest, messages = snapshot.read_bytes(), []
    while rest:
        end = 12 + struct.unpack_from("<I", rest)[0]
        rest, messages = rest[end:], [*messages, rest[12:end]]
    if differs_in == "version":
        messages[0] = bytes([8])
    else:
        messages[-1] = messages[-1][:4] + b"\xff" * (len(messages[-1]) - 4)
    snapshot.write_bytes(b"".join(map(frame, messages)))
    with pytest.raises(sw.LaunchError, match="Move every master's data folder aside"):
        sw.local(1, 1, data=tmp_path)
    (tmp_path / "master-0").rename(tmp_path / "aside")
    with sw.local(1, 1, data=tmp_path) as cluster, cluster.session("night") as session:
        assert session.read("count") == 1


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


def test_an_export_to_a_bucket_is_refused_by_name():
    with sw.serial() as session, pytest.raises(sw.InvalidRequest, match="only local files"):
        session.export("s3://models/night.safetensors")
