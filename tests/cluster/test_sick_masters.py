"""Masters whose disks hang, or whose clocks are wrong."""

import contextlib
import http.client
import ssl
import subprocess

import pytest
from troubles import adder
from waiting import eventually

import stepwise as sw
from harness.cluster import PORT, USER, running
from stepwise._local.command import run_command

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
    if (clock == CLOCK_REALTIME && holds("CLOCK_IS_AHEAD")) time->tv_sec += 50LL * 365 * 86400;
    return status;
}
"""


@pytest.fixture
def cluster(tmp_path):
    with running(tmp_path / "cluster", [(2, 1)]) as cluster:
        yield cluster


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


def test_a_master_is_not_removed_if_the_quorum_would_need_a_hung_disk(cluster, tmp_path):
    leader = eventually(cluster.leader)
    sick, healthy = (it for it in cluster.masters if it is not leader)
    restart_with_fault(cluster, sick, "DISK_HANGS", tmp_path / "hangs")
    (tmp_path / "hangs").touch()
    session = cluster.session("w")
    step = adder(session)
    step.run()
    eventually(lambda: page_status(cluster, sick, "/readyz") == 503)
    flags = f"--connect={cluster.address}", f"--credentials={cluster.node_credentials}"
    assert "DISK HANGS" in run_command("masters", *flags)
    with pytest.raises(sw.LaunchError, match="too few masters"):
        run_command("masters", "remove", f"{healthy.host}:{PORT}", *flags)
    step.run()
    run_command("masters", "remove", f"{sick.host}:{PORT}", *flags)
    step.run()


def test_a_master_refuses_an_expired_certificate_once_its_clock_is_right(cluster, tmp_path):
    (late, punctual, _), flag = cluster.masters, tmp_path / "behind"
    flag.touch()
    restart_with_fault(cluster, late, "CLOCK_IS_BEHIND", flag)
    flag.unlink()
    run_command("credentials", cluster.node_credentials.parent, "--user=eve", f"--days={2 / 86400}")
    eventually(lambda: page_status(cluster, punctual, "/metrics", "eve") is None)
    eventually(lambda: page_status(cluster, late, "/metrics") == 200)
    assert page_status(cluster, late, "/metrics", "eve") is None, "the expired certificate was accepted"


def test_a_certificate_is_refused_from_the_moment_that_it_is_listed_as_expired(cluster):
    secrets, master = cluster.node_credentials.parent, cluster.masters[0]
    eventually(lambda: page_status(cluster, master, "/metrics") == 200)
    run_command("credentials", secrets, "--user=eve", f"--days={2 / 86400}")
    eventually(lambda: "eve: expired" in run_command("credentials", secrets, "--list"))
    assert {page_status(cluster, master, "/metrics", "eve") for _ in range(5)} == {None}


def test_a_jump_of_its_clock_past_every_certificate_shuts_no_user_out(cluster, tmp_path):
    restart_with_fault(cluster, cluster.masters[0], "CLOCK_IS_AHEAD", tmp_path / "ahead")
    (tmp_path / "ahead").touch()
    eventually(lambda: page_status(cluster, cluster.masters[0], "/metrics") == 200)
