"""Who may see what, the store's limit, and what an operator is told."""

import contextlib
import http.client
import json
import re
import shutil
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from troubles import adder, error_of, frozen
from waiting import eventually

import stepwise as sw
from harness import folders, inject
from harness.cluster import PORT, USER, Cluster
from harness.network import Loopback
from stepwise._local.command import run_command

RECOUNT_SECONDS = 3
"""Enough for the leader to count a user's bytes in the store again."""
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
    eventually(lambda: len(outcomes()) > 1)
    mount()
    assert outcomes()[0] == "asked" and outcomes()[1].startswith("unknown: the client has gone")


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
    mount = inject.unmount_store(cluster.store)
    start()
    eventually(lambda: "stepwise_has_leader 1" in metrics(master, cluster.node_credentials))
    assert "stepwise_" not in metrics(master, bob)
    mount()
    eventually(lambda: "has been revoked" in metrics(master, bob))
    assert 'workspace="ranker"' in metrics(master, cluster.credentials)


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
    cluster.credentials_of("bob")
    with ThreadPoolExecutor(4) as pool:
        errors = list(pool.map(lambda index: error_of(lambda: make(f"bob-{index}")), range(4)))
    errors.append(error_of(lambda: make("bob-last")))
    assert errors.count(None) == 1, errors
    assert {it.limit for it in errors if it} == {"store_bytes"}
    assert sum(folders.files(cluster.store, "workspaces/bob*/**/*").values()) < 1.5 * values.nbytes


def test_a_copy_takes_no_room_for_rows_that_its_source_never_stored(cluster):
    shape = (100_000, 64)
    with cluster.session("prod") as session:
        table = sw.Graph().variable("w", shape, init=sw.init.normal())
        session.compile(updates=table.scatter_add([3], np.ones((1, 64), "float32"))).run()
        session.save()
        trained = session.read("w", [3, 4])
    cluster.allow(user=USER, limits={"store_bytes": 1 << 20})
    with cluster.session("next") as session:
        table = sw.Graph().variable("w", shape, init=sw.init.from_checkpoint("prod"))
        np.testing.assert_array_equal(session.read(table, [3, 4]), trained)


def test_a_user_past_the_stores_limit_can_save_after_releasing_checkpoints(cluster):
    cluster.allow(user=USER, limits={"store_bytes": 8_000_000})
    with cluster.session("w") as session:
        step = adder(session, "w", (100_000, 8))
        for day in range(3):
            step.run()
            session.save(keep=f"day-{day}")
        time.sleep(RECOUNT_SECONDS)
        with pytest.raises(sw.LimitExceeded, match="store_bytes"):
            session.save()
        session.release("day-2")
        session.release("day-0")
        assert [it.step for it in session.checkpoints()] == [2, 3]
        step.run()
        eventually(lambda: not error_of(session.save))
        session.restore("day-1")
        assert session.read("w", [0]).min() == 2


@pytest.mark.parametrize("way", ["itself", "a link", "a backup"])
def test_a_store_under_a_read_root_cannot_be_read_as_files(tmp_path, way):
    with sw.local(1, 1, tls=True, store=tmp_path / "store", read_roots=tmp_path) as cluster:
        ada, bob = cluster.session("private", user="ada"), cluster.session("own", user="bob")
        ada.write(sw.Graph().variable("w", (100, 8)), np.ones((100, 8), "float32"))
        ada.save(full=True)
        part = folders.largest(folders.parts(tmp_path / "store"))
        if way == "a link":
            (link := tmp_path / "model.safetensors").symlink_to(part)
            part = link
        elif way == "a backup":
            (copy := tmp_path / "backup" / part.relative_to(tmp_path / "store")).parent.mkdir(parents=True)
            part = shutil.copy(part, copy)
        with pytest.raises(sw.Error, match="in a checkpoint store"):
            bob.read(sw.Graph().variable("w", (100, 8), init=sw.init.from_file(part, "values")))


def test_the_commands_print_no_control_character_of_a_workspaces_name(cluster):
    name = "job\x1b[2J\nmachine-7  DOWN"
    with cluster.session(name) as session:
        adder(session).run()
        session.save()
    flags = f"--connect={cluster.address}", f"--credentials={cluster.node_credentials}"
    for command in ("status", "workspaces", "checkpoints"):
        assert r"job\u001b[2J\u000amachine-7" in (said := run_command(command, *flags))
        assert "\x1b" not in said and "\nmachine-7" not in said
    assert json.loads(run_command("workspaces", "--json", *flags))["workspaces"][0]["name"] == name
