"""Backups and copies beside drops, damage and allowances."""

import contextlib
import shutil
import time

import pytest
from waiting import eventually

import stepwise as sw
from harness import folders, inject
from harness.cluster import USER, running
from stepwise._local.command import run_command

LARGE_ROWS = 100_000
"""A counter with so many rows takes 3.2 MB in each checkpoint."""
RECOUNT_SECONDS = 3
"""Enough for the leader to count a user's bytes in the store again."""


@pytest.fixture
def cluster(tmp_path):
    with running(tmp_path / "cluster", [(2, 1)]) as cluster:
        yield cluster


def counter(session, rows=64, name="v"):
    return session.compile(updates=sw.Graph().variable(name, (rows, 4), "int64", shards=2).add(1))


def count_and_save(cluster, workspace, rows=64, keep=None, name="v"):
    with cluster.session(workspace) as session:
        counter(session, rows, name).run()
        session.save(keep=keep)


def error_of(call, *expected):
    try:
        call()
    except expected as error:
        return error
    return None


def refusal(*arguments):
    return error_of(lambda: run_command(*arguments), sw.LaunchError)


def back_up(cluster, backup, workspaces=1):
    def is_whole():
        shutil.rmtree(backup, ignore_errors=True)
        with contextlib.suppress(sw.LaunchError):
            said = run_command("store", "check", folders.copy(cluster.store, backup))
            return said == f"The backup is whole. Workspaces: {workspaces}\n"

    eventually(is_whole)
    return backup


def put_back_and_follow(cluster, backup, workspace):
    run_command("store", "put-back", backup, "--store", cluster.store)
    eventually(lambda: not folders.files(cluster.store, f"manifests/{workspace}-*/*.backup"))


def test_a_name_that_is_dropped_after_a_put_back_can_be_used_again(cluster):
    count_and_save(cluster, "w")
    put_back_and_follow(cluster, cluster.store, "w")
    for name in "w", *(f"scratch-{index}" for index in range(135)):
        with cluster.session(name) as session:
            session.drop_workspace()
    eventually(lambda: not folders.files(cluster.store, "manifests/w-*/*.dropped"))
    error = error_of(lambda: cluster.session("w").close(), sw.CheckpointError)
    assert not error, error


def test_a_put_back_undoes_no_drop_that_is_older_than_the_log(cluster, tmp_path):
    count_and_save(cluster, "kept")
    count_and_save(cluster, "gone")
    backup = back_up(cluster, tmp_path / "backup", workspaces=2)
    with cluster.session("gone") as session:
        session.drop_workspace()
    eventually(lambda: len(folders.files(cluster.store, "manifests/gone-*/*")) == 1)
    inject.stop_and_lose_log(cluster)()
    cluster.wait_until_up()
    count_and_save(cluster, "kept")
    assert [it["name"] for it in cluster.ask_status()["workspaces"]] == ["kept"]
    put_back_and_follow(cluster, backup, "kept")
    with cluster.session("gone") as session:
        assert not session.checkpoints(), "the dropped workspace is back"


def test_an_incomplete_backup_falls_back_from_history_that_is_cut_short(cluster, tmp_path):
    count_and_save(cluster, "w")
    mirror = back_up(cluster, tmp_path / "mirror")
    count_and_save(cluster, "w")
    start = inject.stop_and_lose_log(cluster)
    shutil.copytree(cluster.store, mirror, dirs_exist_ok=True)
    max(folders.files(mirror, "**/history/*[0-9]")).write_bytes(b"")
    assert "history" in run_command("store", "put-back", mirror, "--store", cluster.store, "--incomplete")
    start()
    cluster.wait_until_up()
    error = error_of(lambda: cluster.session("w").close(), sw.CheckpointError)
    assert not error, error


@pytest.fixture
def other_store(tmp_path):
    """That of a stopped cluster, in which the default user has saved the workspace `w`."""
    with running(tmp_path / "other", [(2, 1)]) as other:
        count_and_save(other, "w")
    return other.store


def test_a_refused_copy_leaves_the_store_whole(other_store, cluster):
    count_and_save(cluster, "own")
    cluster.close()
    max(folders.parts(other_store)).write_bytes(b"")
    assert not refusal("store", "check", cluster.store)
    assert refusal("store", "copy", "w", "--from", other_store, "--store", cluster.store)
    error = refusal("store", "check", cluster.store)
    assert not error, error


def test_a_copy_does_not_take_a_name_that_is_reserved_for_another_user(other_store, cluster):
    cluster.allow(workspace="w", owner="ada")
    refusal("store", "copy", "w", "--from", other_store, "--store", cluster.store)
    error = error_of(lambda: cluster.session("w", user="ada").close(), sw.Denied)
    assert not error, error


def test_a_copy_counts_against_its_owners_quota(other_store, cluster):
    count_and_save(cluster, "own")
    copy = ("store", "copy", "w", "--from", other_store, "--store", cluster.store)
    cluster.allow(user=USER, memory=4000)
    assert "2048 of 4000 are in use" in str(refusal(*copy))
    cluster.allow(user=USER, memory=5000)
    assert not refusal(*copy)


def test_checkpoints_that_a_put_back_erased_take_no_room_from_a_loops_final_save(cluster, tmp_path):
    cluster.allow(user=USER, limits={"store_bytes": 24_000_000})
    with cluster.session("model") as session:
        sw.fit(counter(session, LARGE_ROWS), 2)
    count_and_save(cluster, "model", LARGE_ROWS)
    for _ in range(5):
        count_and_save(cluster, "model", name="small")
    backup = back_up(cluster, tmp_path / "backup")
    for day in range(5):
        count_and_save(cluster, "other", LARGE_ROWS, keep=f"day-{day}")

    def has_final_save():
        count_and_save(cluster, "model", name="small")
        with cluster.session("model") as session:
            return any(it.ends_loop for it in session.checkpoints())

    assert has_final_save()
    put_back_and_follow(cluster, backup, "model")
    with cluster.session("other") as session:
        eventually(lambda: len(session.checkpoints()) == 6)
    time.sleep(RECOUNT_SECONDS)
    assert has_final_save(), "the final save was retired"


def test_a_whole_backup_serves_though_a_later_part_in_it_is_cut_short(cluster, tmp_path):
    count_and_save(cluster, "w")
    backup = back_up(cluster, tmp_path / "backup")
    count_and_save(cluster, "w")
    start = inject.kill(cluster.nodes)
    shutil.copytree(cluster.store / "workspaces", backup / "workspaces", dirs_exist_ok=True)
    max(folders.parts(backup)).write_bytes(b"")
    run_command("store", "put-back", backup, "--store", cluster.store)
    start()
    cluster.wait_until_up()

    def read():
        with cluster.session("w") as session:
            assert session.read("v").max() == 1

    def outcome():
        with contextlib.suppress(sw.Unavailable, sw.OutcomeUnknown, sw.StepsLost):
            return [error_of(read, sw.CheckpointError)]

    [error] = eventually(outcome)
    assert not error, error
