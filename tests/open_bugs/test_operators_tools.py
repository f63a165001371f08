"""Open bugs in backups, copies, allowances, certificates and changes of masters."""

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


def as_operator(cluster):
    return f"--connect={cluster.address}", f"--credentials={cluster.node_credentials}"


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
