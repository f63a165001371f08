"""Open bugs of backups that lack history, and of copied workspaces."""

import shutil
import subprocess

from known_issues import expect_fixed, known_issue
from troubles import error_of
from waiting import eventually

import stepwise as sw
from harness import folders
from stepwise._local import executable


def stepwise(*arguments):
    subprocess.run([executable(), *map(str, arguments)], check=True, capture_output=True)


def save(session, value, name=None):
    session.write(sw.Graph().variable("t", (256, 4)), value)
    session.save(keep=name)


@known_issue("one_file_of_history_costs_every_checkpoint")
def test_an_incomplete_backup_falls_back_from_a_missing_file_of_history(tmp_path):
    backup, store = tmp_path / "backup", tmp_path / "store"
    with sw.local(1, 1, store=backup) as cluster, cluster.session("w") as session:
        save(session, 1, "good")
        save(session, 2)
    _, later = folders.files(backup, "workspaces/*/history/*")
    later.unlink()
    stepwise("store", "put-back", backup, "--store", store, "--incomplete")
    with sw.local(1, 1, store=store) as cluster:
        error = error_of(cluster.session, "w")
    assert isinstance(error, sw.CheckpointError | None)
    expect_fixed(not error, repr(error))


@known_issue("erased_workspace_cannot_be_copied_in_once_the_cluster_has_started")
def test_a_workspace_that_a_put_back_erased_can_be_copied_in_after_a_start(tmp_path):
    store, data = tmp_path / "store", tmp_path / "data"
    for name in "neighbour", "w":
        with sw.local(1, 1, store=store, data=data) as cluster, cluster.session(name) as session:
            save(session, 1)
        shutil.copytree(store, tmp_path / f"with-{name}")
    stepwise("store", "put-back", tmp_path / "with-neighbour", "--store", store)
    stepwise("store", "clean", "--store", store)
    with sw.local(1, 1, store=store, data=data):
        eventually(lambda: folders.files(store, "manifests/w-*/*"))
    copy = ("store", "copy", "w", "--from", tmp_path / "with-w", "--store", store)
    try:
        stepwise(*copy)
    except subprocess.CalledProcessError as error:
        assert b"has or has had" in error.stderr
        expect_fixed(False, error.stderr)


@known_issue("backup_without_its_allowances_passes_the_check")
def test_a_backup_that_lacks_its_allowances_is_not_whole(tmp_path):
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w") as session:
        stepwise("allow", "--each-user", "--memory=6000", "--connect", cluster.address)
        save(session, 1)
    stepwise("store", "check", tmp_path)
    (allowances,) = tmp_path.glob("manifests/allowances")
    shutil.rmtree(allowances)
    check = subprocess.run([executable(), "store", "check", tmp_path], capture_output=True)
    expect_fixed(check.returncode, check.stdout)
