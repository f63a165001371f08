"""A launch goes on from the folder of an earlier one, whatever has become of its masters."""

import json
import shutil

import pytest
from launches import counting, eventually, stepwise
from test_launcher import launch

import stepwise as sw


def roles(cluster):
    flags = "--connect", cluster.address, "--credentials", cluster.data / "credentials/node"
    done = stepwise("masters", "--json", *flags)
    return sorted(it["role"] for it in json.loads(done.stdout or "{}").get("masters", []))


@pytest.mark.parametrize(("first", "later", "emptied"), [(3, 3, ["master-1"]), (3, 1, []), (1, 3, [])])
def test_every_master_of_the_later_launch_votes(tmp_path, first, later, emptied):
    with launch(tmp_path, masters=first) as cluster:
        sw.fit(counting(cluster.session()), 3)
    for name in emptied:
        shutil.rmtree(tmp_path / name)
    with launch(tmp_path, masters=later, patience=120) as cluster:
        eventually(lambda: roles(cluster) == ["follower"] * (later - 1) + ["leader"])
        session = cluster.session()
        sw.fit(counting(session), 3)
        assert session.read("counts").tolist() == [6] * 8


def test_a_launch_that_was_killed_while_it_made_credentials_blocks_no_later_one(tmp_path, monkeypatch):
    def make_only_the_authority(_, folder, *flags):
        stepwise("credentials", folder)
        shutil.rmtree(folder / "node")
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("stepwise.launch._cluster.run_command", make_only_the_authority)
        launch(tmp_path)
    with launch(tmp_path) as cluster:
        assert cluster.session().variables() == []


def count(data, **settings):
    with launch(data, patience=120, **settings) as cluster:
        sw.fit(counting(session := cluster.session()), 1)
        return session.read("counts")[0]


def test_the_folder_remembers_its_store_and_takes_no_other(tmp_path):
    data, store, moved = tmp_path / "data", tmp_path / "store", tmp_path / "moved"
    assert [count(data, masters=3, store=store), count(data, masters=3)] == [1, 2]
    store.rename(moved)
    for wrong in (None, tmp_path / "slip"):
        with pytest.raises(sw.LaunchError, match="name it with --store"):
            launch(data, store=wrong)
    assert [count(data, store=moved), count(data)] == [3, 4]
    assert (data / "logs").stat().st_mode & 0o077 == 0

    # As an earlier release leaves the folder.
    (data / "launch.json").unlink()
    with pytest.raises(sw.LaunchError, match="name it with --store"):
        launch(data)
    assert [count(data, store=moved), count(data)] == [5, 6]


@pytest.mark.parametrize("missing", ["master-*", "launch.json"])
def test_a_launch_that_begins_a_new_log_begins_no_store_in_a_bare_mount_point(tmp_path, missing):
    data, store = tmp_path / "data", tmp_path / "mount"
    assert count(data, masters=3, store=store) == 1
    for path in list(data.glob(missing)):
        path.rename(tmp_path / path.name)
    store.rename(tmp_path / "away")
    store.mkdir()
    with pytest.raises(sw.LaunchError, match="Mount it"):
        launch(data, store=store)
    (tmp_path / "away").rename(store)
    assert count(data, store=store) == 2


def test_nor_does_a_local_cluster(tmp_path):
    data, store = tmp_path / "data", tmp_path / "mount"
    sw.local(data=data, store=store).close()
    shutil.rmtree(data / "master-0")
    store.rename(tmp_path / "away")
    store.mkdir()
    with pytest.raises(sw.LaunchError, match="Mount it"):
        sw.local(data=data)


def test_a_launch_with_fewer_masters_takes_no_stale_copy_of_its_store(tmp_path):
    data, old, new = tmp_path / "data", tmp_path / "old", tmp_path / "new"
    assert count(data, masters=3, store=old) == 1
    shutil.copytree(old, new)
    assert count(data, masters=3, store=new) == 2
    with pytest.raises(sw.LaunchError, match="a copy is at"):
        launch(data, store=old)
    assert count(data, store=new) == 3


def test_a_launch_leaves_the_folder_of_a_running_local_cluster_alone(tmp_path):
    with sw.local(masters=3, data=tmp_path):
        with pytest.raises(sw.LaunchError, match="already running"):
            launch(tmp_path)
        assert len(list(tmp_path.glob("master-*"))) == 3


def test_the_logs_of_former_masters_do_not_come_back(tmp_path):
    assert [count(tmp_path, masters=3), count(tmp_path, masters=1)] == [1, 2]
    shutil.rmtree(tmp_path / "master-0")
    assert count(tmp_path, masters=3) == 3


def test_a_launch_whose_store_another_cluster_has_taken_says_so(tmp_path, monkeypatch):
    assert [count(tmp_path / name, store=tmp_path / "store") for name in ("first", "second")] == [1, 2]
    monkeypatch.setattr("stepwise.launch._cluster.STORE_FAILING_SECONDS", 1)
    with pytest.raises(sw.LaunchError, match=r"cannot use the checkpoint store.*another cluster"):
        launch(tmp_path / "first", patience=120)
