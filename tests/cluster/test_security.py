"""Revocation, certificates that expire and are renewed, the audit log, and what strangers can read."""

from __future__ import annotations

import http.client
import os
import shutil
import signal
import ssl
import stat
from pathlib import Path

import pytest
import signals
from waiting import eventually

import stepwise as sw
from harness import folders
from stepwise._local import run_command


def counter(session: sw.Session) -> sw.CompiledStep:
    count = sw.Graph().variable("count", (4,), "int64", shards=2)
    return session.compile(count[0], count.add(1))


def is_denied(cluster: sw.LocalCluster, credentials: Path, why: str) -> bool:
    try:
        sw.connect(cluster.address, f"of-{credentials.name}", credentials=credentials).close()
    except sw.Denied as error:
        assert why in str(error)
        return True
    return False


@pytest.mark.parametrize("disks", ["old", "empty"])
def test_a_revocation_is_immediate_and_outlasts_the_masters_disks(tmp_path, disks):
    data, backup = tmp_path / "data", tmp_path / "backup"
    with sw.local(2, 1, machines=2, tls=True, data=data) as cluster:
        session = cluster.session("of-mallory", user="mallory")
        step = counter(session)
        step.run()
        session.save()
        disk = next(data.glob("master*"))
        folders.copy(disk, backup)
        endless = session.compile(
            sw.while_loop(lambda i: i >= 0, lambda i: i, sw.Graph().input("i", (), "int64"))
        )
        running = endless.submit({"i": 0})
        with pytest.raises(sw.Denied):
            sw.revoke(cluster.address, "mallory", credentials=cluster.credentials_of("ada"))
        run_command("revoke", "mallory", "--data", data)
        assert isinstance(running.exception(), sw.OutcomeUnknown | sw.Denied)
        for call in (step.run, session.status):
            with pytest.raises((sw.Denied, sw.OutcomeUnknown)):
                call()
        cluster.allow(user="mallory", memory=1 << 30)
        assert is_denied(cluster, cluster.credentials_of("mallory"), "revoked")

        os.kill(master := cluster.leader().pid, signal.SIGKILL)
        signals.await_end(master)
        shutil.rmtree(disk)
        if disks == "old":
            shutil.copytree(backup, disk)
        cluster.restart(disk.name)
        assert is_denied(cluster, cluster.credentials_of("mallory"), "revoked")
        assert counter(cluster.session("of-ada", user="ada")).run().value == 0


def test_a_certificate_warns_expires_and_is_renewed_under_a_session(tmp_path):
    with sw.local(2, 1, tls=True, data=tmp_path) as cluster:
        secrets, users = tmp_path / "credentials", tmp_path / "credentials" / "users"
        run_command("credentials", secrets, "--user=ada", "--user=bob", f"--days={8 / 86_400}")
        with pytest.warns(sw.SecurityWarning, match="expire in 0.0 days"):
            renewed, lapsed = (counter(cluster.session(f"of-{user}", user=user)) for user in ("ada", "bob"))
        run_command("credentials", secrets, "--renew", "--user=ada")

        def has_lapsed() -> bool:
            renewed.run()
            return lapsed.submit().exception() is not None

        eventually(has_lapsed)
        with pytest.raises(sw.Denied, match="expired"):
            lapsed.session.history()
        assert is_denied(cluster, users / "bob", "expired")
        assert "bob: expired" in run_command("credentials", secrets, "--list")
        renewed.run()


def test_the_authority_is_replaced_while_steps_run_and_nodes_restart(tmp_path):
    with sw.local(2, 2, machines=4, masters=3, tls=True, data=tmp_path) as cluster:
        secrets, step = tmp_path / "credentials", counter(cluster.session("night", user="ada"))
        stolen = shutil.copytree(cluster.credentials_of("eve"), tmp_path / "eve")
        counts = [step.run().value]
        for stage in ("--new-authority", "--renew", "--retire-authority"):
            run_command("credentials", secrets, stage)
            if stage == "--new-authority":
                with pytest.raises(sw.LaunchError, match="renew it first"):
                    run_command("credentials", secrets, "--retire-authority")
                assert not is_denied(cluster, stolen, "")
            # Processes that have run from the start must shake hands with one that has the new files.
            cluster.restart(cluster.nodes("compute")[0].machine, wait=True)
            counts.append(step.run().value)
        leader = cluster.leader()
        os.kill(leader.pid, signal.SIGKILL)
        assert [*counts, step.run().value] == [0, 1, 2, 3, 4]
        shutil.copy(secrets / "ca.pem", stolen / "ca.pem")
        cluster.restart(leader)
        assert is_denied(cluster, stolen, "refused these credentials")


def test_a_tempting_name_gets_nobodys_variables_and_no_allowance():
    with sw.local(2, 1, tls=True) as cluster:
        cluster.allow(workspace="nightly", owner="ada", priority="high")
        with pytest.raises(sw.Denied, match="reserved"):
            cluster.session("nightly", user="mallory")
        bait = cluster.session("ranker", user="mallory")
        bait.share(["ada"])
        with pytest.raises(sw.Denied, match=r"belongs to the user 'mallory'.*owner='mallory'"):
            cluster.session("ranker", user="ada")
        assert bait.variables() == []
        for workspace, owner in [("ranker", "bob"), ("ranker", "ada"), ("absent", "mallory")]:
            with pytest.raises(sw.Denied):
                cluster.session(workspace, user="ada", owner=owner)
        assert counter(cluster.session("ranker", user="ada", owner="mallory")).run().value == 0


def test_the_dashboard_hangs_up_when_a_certificate_expires(tmp_path):
    with sw.local(1, 1, tls=True, data=tmp_path) as cluster:
        secrets = tmp_path / "credentials"
        run_command("credentials", secrets, "--user=ada", f"--days={10 / 86_400}")
        tls, ada = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), secrets / "users" / "ada"
        tls.check_hostname = False
        tls.load_verify_locations(ada / "ca.pem")
        tls.load_cert_chain(ada / "cert.pem", ada / "key.pem")
        browser = http.client.HTTPSConnection(cluster.address, context=tls)

        def is_served() -> bool:
            try:
                browser.request("GET", "/")
                return bool(browser.getresponse().read())
            except (OSError, http.client.HTTPException):
                return False

        assert is_served()
        eventually(lambda: not is_served())


def test_the_message_of_a_failed_step_is_no_line_of_the_log():
    with sw.local(1, 1, tls=True) as cluster:
        check = sw.check(sw.Graph().input("x", (), "bool"), "no\nforged\rforged\u2028forged")
        with pytest.raises(sw.StepFailed):
            cluster.session("forge", user="mallory").compile(check).run({"x": False})
        lines = [line for line in cluster.leader().log.read_text().splitlines() if "forged" in line]
    assert lines and not any(line.startswith("forged") for line in lines)


def test_changes_are_logged_by_user_and_no_file_is_open_to_others(tmp_path):
    data, umask = tmp_path / "data", os.umask(0o022)
    try:
        cluster = sw.local(2, 1, tls=True, data=data)
    finally:
        os.umask(umask)
    with cluster:
        session = cluster.session("ranker", user="ada")
        counter(session).run()
        session.restore(session.save())
        session.share(["bob\nforged line"])
        paths = folders.entries(data)
        assert any(path.suffix == ".safetensors" for path in paths)
        assert not [path for path, status in paths.items() if stat.S_IMODE(status.st_mode) & 0o077]
        session.drop("count")
        with pytest.raises(sw.Denied):
            cluster.session("ranker", user="eve", owner="ada")
        session.drop_workspace()
        log = cluster.leader().log.read_text().splitlines()

    def is_logged(user: str, action: str, outcome: str) -> bool:
        words = [f'user="{user}"', f'action="{action}"', 'workspace="ranker"', f'outcome="{outcome}']
        return any(all(word in line for word in words) for line in log)

    for action in ("open", "restore", "share", "drop variable", "drop workspace"):
        assert is_logged("ada", action, "done"), action
    assert is_logged("eve", "open", "refused")
    assert not any(line.startswith("forged") for line in log)
