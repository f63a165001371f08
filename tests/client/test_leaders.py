"""A session against real masters that freeze, vanish or refuse it."""

import signal
import subprocess

import pytest
import signals

import stepwise as sw
from stepwise._local import executable


def counter(session):
    count = sw.Graph().variable("count", (), "int64", init=0)
    return session.compile(fetch=count, updates=count.add(1))


def test_a_frozen_leader_is_only_a_pause():
    with sw.local(1, 1, masters=3) as cluster, cluster.session() as session:
        step, leader = counter(session), cluster.leader()
        futures = [step.submit() for _ in range(300)]
        signals.send(leader.pid, signal.SIGSTOP)
        futures += [step.submit() for _ in range(100)]
        assert [future.result().value for future in futures] == list(range(400))
        signals.send(leader.pid, signal.SIGCONT)
        assert session.read("count") == 400


def test_with_no_leader_a_step_is_unknown_and_its_key_settles_it():
    with sw.local(1, 1) as cluster, cluster.session() as session:
        step, master = counter(session), cluster.leader()
        signals.send(master.pid, signal.SIGSTOP)
        pending, saving = step.submit(), session.start_save()
        assert isinstance(pending.exception(), sw.OutcomeUnknown)
        assert isinstance(saving.exception(), sw.OutcomeUnknown)
        signals.send(master.pid, signal.SIGCONT)
        assert step.run(key=pending.exception().key).value == 0
        assert session.read("count") == 1


def test_strangers_are_denied_and_a_workspace_opens_once_shared(tmp_path):
    with sw.local(1, 1, tls=True) as cluster, cluster.session("private") as owner:
        for folder in (tmp_path, cluster.data / "credentials"):
            subprocess.run([executable(), "credentials", folder, "--user", "ada"], check=True)
        ada = cluster.data / "credentials/users/ada"
        for credentials in (None, tmp_path / "users/ada", ada):
            with pytest.raises(sw.Denied):
                sw.connect(cluster.address, "private", owner="local", credentials=credentials)
        owner.share("ada")
        sw.connect(cluster.address, "private", owner="local", credentials=ada).close()
