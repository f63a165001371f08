"""Open bugs in backups, copies, allowances, certificates and changes of masters."""

import contextlib
import http.client
import shutil
import ssl
import subprocess
import time

import pytest
from known_issues import expect_fixed, known_issue
from waiting import eventually

import stepwise as sw
from harness import folders, inject
from harness.cluster import PORT, USER, running
from stepwise._local.command import run_command

LARGE_ROWS = 100_000
"""A counter with so many rows takes 3.2 MB in each checkpoint."""
RECOUNT_SECONDS = 3
"""Enough for the leader to count a user's bytes in the store again."""

FAULTS = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int holds(const char *fault) { return getenv(fault) && !access(getenv(fault), F_OK); }

int fdatasync(int file) {
    while (holds("DISK_HANGS")) usleep(20000);
    return syscall(SYS_fdatasync, file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && holds("CLOCK_IS_BEHIND")) time->tv_sec -= 30 * 86400;
    return status;
}
"""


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


def page_status(cluster, master, path, user=USER):
    context, folder = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), cluster.credentials_of(user)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(folder / "cert.pem", folder / "key.pem")
    connection = http.client.HTTPSConnection(master.host, PORT, timeout=30, context=context)
    with contextlib.closing(connection), contextlib.suppress(OSError):
        connection.request("GET", path)
        return connection.getresponse().status


def restart_with_fault(cluster, master, fault, flag):
    """The master has the fault for as long as the file `flag` exists."""
    library = flag.with_suffix(".so")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=FAULTS, text=True, check=True)

    def all_vote():
        return all(page_status(cluster, it, "/readyz") == 200 for it in cluster.masters)

    eventually(all_vote)
    master.kill()
    master.command = ["env", f"LD_PRELOAD={library}", f"{fault}={flag}", *master.command]
    master.start()
    eventually(all_vote)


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


@known_issue("removing_a_master_beside_a_hung_disk_stops_the_cluster")
def test_a_master_is_not_removed_if_the_quorum_would_need_a_hung_disk(cluster, tmp_path):
    leader = eventually(cluster.leader)
    sick, healthy = (it for it in cluster.masters if it is not leader)
    restart_with_fault(cluster, sick, "DISK_HANGS", tmp_path / "hangs")
    (tmp_path / "hangs").touch()
    count_and_save(cluster, "w")
    eventually(lambda: page_status(cluster, sick, "/readyz") == 503)
    error = refusal("masters", "remove", f"{healthy.host}:{PORT}", *as_operator(cluster))
    expect_fixed(error, "the healthy master was removed")


@known_issue("master_that_started_with_a_slow_clock_accepts_expired_certificates")
def test_a_master_refuses_an_expired_certificate_once_its_clock_is_right(cluster, tmp_path):
    (late, punctual, _), flag = cluster.masters, tmp_path / "behind"
    flag.touch()
    restart_with_fault(cluster, late, "CLOCK_IS_BEHIND", flag)
    flag.unlink()
    run_command("credentials", cluster.node_credentials.parent, "--user=eve", f"--days={2 / 86400}")
    eventually(lambda: page_status(cluster, punctual, "/metrics", "eve") is None)
    eventually(lambda: page_status(cluster, late, "/metrics") == 200)
    expect_fixed(
        page_status(cluster, late, "/metrics", "eve") is None, "the expired certificate was accepted"
    )
