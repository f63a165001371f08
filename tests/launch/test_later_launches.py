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
