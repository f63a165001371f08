"""Open bugs of backups that lack history, and of copied workspaces."""

import subprocess

from known_issues import expect_fixed, known_issue
from troubles import error_of

import stepwise as sw
from harness import folders
from stepwise._local import executable


def stepwise(*arguments):
    subprocess.run([executable(), *map(str, arguments)], check=True, capture_output=True)


def save(session, value, name=None):
    """The variable takes 4096 bytes."""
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


@known_issue("unopened_copy_is_not_counted_against_a_quota")
def test_a_copy_that_nobody_has_opened_counts_against_the_quota(tmp_path):
    source, store = tmp_path / "source", tmp_path / "store"
    with sw.local(1, 1, store=source) as cluster, cluster.session("w") as session:
        save(session, 1)
    with sw.local(1, 1, store=store) as cluster, cluster.session("second") as session:
        stepwise("allow", "--each-user", "--memory=6000", "--connect", cluster.address)
        stepwise("store", "copy", "w", "--from", source, "--store", store)
        error = error_of(save, session, 1)
    assert isinstance(error, sw.PlacementError | None)
    expect_fixed(error, "the owner has 8192 bytes")
