"""Open bugs where a copy or a backup meets another record of the same name."""

import shutil

import pytest
from known_issues import expect_fixed, known_issue

import stepwise as sw
from stepwise._local.command import run_command


def save_alone(store, workspace, data=None, **values):
    """Saves each value under its name, on a cluster that then stops."""
    with sw.local(1, 1, store=store, data=data) as cluster, cluster.session(workspace) as session:
        for name, value in values.items():
            session.write(sw.Graph().variable("t", (256, 4)), value)
            session.save(keep=name)


@pytest.mark.parametrize(
    "is_same_workspace",
    [True, pytest.param(False, marks=known_issue("copy_loses_its_checkpoints_to_a_stopped_log"))],
)
def test_a_copy_keeps_its_checkpoints_though_a_stopped_log_knows_the_name(tmp_path, is_same_workspace):
    store, data, other = (tmp_path / it for it in ("store", "data", "other"))
    save_alone(store, "neighbour", data, a=1)
    without = shutil.copytree(store, tmp_path / "without")
    if is_same_workspace:
        save_alone(store, "w", data, a=1)
        shutil.copytree(store, other)
    else:
        save_alone(store, "w", data)
    save_alone(other, "w", b=2, c=3)
    run_command("store", "put-back", without, "--store", store)
    run_command("store", "copy", "w", "--from", other, "--store", store)
    with sw.local(1, 1, store=store, data=data) as cluster, cluster.session("w") as session:
        names = [name for it in session.checkpoints() for name in it.names]
        expect_fixed("c" in names, f"the workspace has only {names}")


@known_issue("workspace_without_its_manifest_opens_empty_behind_an_older_tombstone")
def test_a_tombstone_does_not_excuse_a_later_workspace_that_lacks_its_manifest(tmp_path):
    store, backup, new = (tmp_path / it for it in ("store", "backup", "new"))
    with sw.local(1, 1, store=store) as cluster:
        cluster.session("w").drop_workspace()
    shutil.copytree(store, backup)
    save_alone(store, "w", kept=7)
    shutil.copytree(store / "workspaces", backup / "workspaces", dirs_exist_ok=True)
    assert "has no manifest" in run_command("store", "put-back", backup, "--store", new, "--incomplete")
    with sw.local(1, 1, store=new) as cluster, pytest.raises(sw.CheckpointError, match="no manifest"):
        expect_fixed(cluster.session("w").checkpoints(), "it opened empty")
