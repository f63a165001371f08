"""Open bugs in who may see what, in the store's limit, and in what an operator is told."""

import contextlib
import http.client
import re
import ssl
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue
from troubles import adder, error_of, frozen
from waiting import eventually

import stepwise as sw
from harness import folders, inject
from harness.cluster import PORT, USER, Cluster
from harness.network import Loopback
from stepwise._local.command import run_command

DROPPER = "import sys, stepwise as sw; sw.connect(sys.argv[1], 'w', credentials=sys.argv[2]).drop_workspace()"


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path, Loopback(), masters=1, shard_grace=None)) as cluster:
        cluster.add_machine(1, 1)
        cluster.wait_until_up()
        yield cluster


def metrics(master, credentials):
    """The page, whatever its status, or nothing if the connection is refused."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
    connection = http.client.HTTPSConnection(master.host, PORT, timeout=30, context=context)
    with contextlib.closing(connection), contextlib.suppress(OSError):
        connection.request("GET", "/metrics")
        return connection.getresponse().read().decode()
    return ""


@known_issue("audit_log_has_no_outcome_if_the_client_has_gone")
def test_the_audit_log_has_the_outcome_of_a_drop_whose_client_has_gone(cluster):
    def outcomes():
        return re.findall(r'action="drop workspace".*outcome="([^"]*)"', cluster.masters[0].log.read_text())

    with cluster.session("w") as session:
        adder(session).run()
        session.save()
    mount = inject.unmount_store(cluster.store)
    with subprocess.Popen([sys.executable, "-c", DROPPER, cluster.address, cluster.credentials]) as client:
        try:
            eventually(outcomes)
        finally:
            client.kill()
    time.sleep(1)  # The leader sees the connection close, which nothing shows.
    mount()
    eventually(lambda: not cluster.ask_status()["workspaces"] or len(outcomes()) > 1)
    time.sleep(3)
    expect_fixed(len(outcomes()) > 1, f"the outcomes are {outcomes()}")


@known_issue("dashboard_lets_a_revoked_user_in_after_an_old_disk")
def test_a_master_with_an_old_disk_and_no_store_shows_a_revoked_user_nothing(cluster):
    [master], bob = cluster.masters, cluster.credentials_of("bob")
    with cluster.session("ranker") as session:
        adder(session).run()
        session.share(["bob"])
        session.save()
    with frozen([master.process]):
        master.copy_disk()
    cluster.revoke("bob")
    start = inject.swap_disks({master: master.old_disks[0]})
    inject.unmount_store(cluster.store)
    start()
    eventually(lambda: "stepwise_has_leader 1" in metrics(master, cluster.node_credentials))
    expect_fixed('workspace="ranker"' not in metrics(master, bob), "he was shown the workspace's figures")


@known_issue("forks_and_warm_starts_escape_the_store_limit")
@pytest.mark.parametrize("way", ["fork", "warm start", "array"])
def test_first_values_are_held_to_the_stores_limit(cluster, way):
    values = np.random.default_rng(0).random((10_000, 64), "float32")

    def make(workspace):
        fork = ("prod", "night", USER) if way == "fork" else None
        init = values if way == "array" else sw.init.from_checkpoint("prod", owner=USER)
        with cluster.session(workspace, user="bob", fork=fork) as session:
            session.read("w" if fork else sw.Graph().variable("w", values.shape, init=init), [0])

    with cluster.session("prod") as session:
        adder(session, "w", values.shape, init=sw.init.normal()).run()
        session.save(keep="night")
        session.share(["bob"])
    cluster.allow(user="bob", limits={"store_bytes": 3 * values.nbytes // 2})
    for index in range(4):
        if error := error_of(make, f"bob-{index}"):
            break
        time.sleep(1.2)  # The leader counts the store's bytes every second.
    held = sum(folders.files(cluster.store, "workspaces/bob*/**/*").values())
    expect_fixed(error, f"he holds {held / values.nbytes:.1f} models, with a limit of 1.5")
    assert error.limit == "store_bytes"


@known_issue("store_under_a_read_root_shows_a_user_anothers_weights")
def test_a_store_under_a_read_root_cannot_be_read_as_files(tmp_path):
    values = np.random.default_rng(1).random((100, 8), "float32")
    try:
        cluster = sw.local(1, 1, tls=True, store=tmp_path / "store", read_roots=tmp_path)
    except sw.LaunchError as error:
        assert "root" in str(error).replace(str(tmp_path), "")
        return
    with cluster:
        ada, bob = cluster.session("private", user="ada"), cluster.session("own", user="bob")
        ada.write(sw.Graph().variable("w", values.shape), values)
        ada.save(full=True)
        part = folders.largest(folders.parts(tmp_path / "store"))
        with contextlib.suppress(sw.Error):
            seen = bob.read(sw.Graph().variable("w", values.shape, init=sw.init.from_file(part, "values")))
            expect_fixed(not np.array_equal(seen, values), "he read her weights")


@known_issue("workspace_name_forges_lines_in_the_operators_commands")
def test_the_commands_print_no_control_character_of_a_workspaces_name(cluster):
    name = "job\x1b[2J\nmachine-7  DOWN"
    with contextlib.suppress(sw.InvalidRequest, ValueError), cluster.session(name) as session:
        adder(session).run()
        session.save()
    flags = f"--connect={cluster.address}", f"--credentials={cluster.node_credentials}"
    said = {command: run_command(command, *flags) for command in ("status", "workspaces", "checkpoints")}
    raw = [command for command, text in said.items() if "\x1b[2J" in text or "\nmachine-7" in text]
    expect_fixed(not raw, f"{raw} printed it raw")


@known_issue("safetensors_header_takes_a_task_past_its_memory")
def test_a_files_long_header_does_not_take_a_task_past_its_memory(tmp_path):
    def peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{task.pid}/status").read_text())[1]) >> 10

    entry = b'"%070d":{"dtype":"F32","shape":[0],"data_offsets":[4,4]},'
    empty = b"".join(entry % index for index in range(260_000))
    header = b'{%s"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}' % empty
    (file := tmp_path / "w.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + bytes(4))
    with sw.local(1, 0, parameter_memory="64MiB", read_roots=tmp_path) as cluster:
        [task] = cluster.nodes("parameter")
        before = peak_mib()
        error = error_of(
            cluster.session().read, sw.Graph().variable("w", (1,), init=sw.init.from_file(file, "w"))
        )
        grown = peak_mib() - before
    file.unlink()
    expect_fixed(grown <= 64, f"the task grew by {grown} MiB, and the call gave {error!r:.200}")
