"""A session against real masters that freeze, vanish or refuse it."""

import signal
import subprocess
import sys
import time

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


PAUSES_ITSELF = """
import os, signal, sys
import stepwise as sw

with sw.connect(sys.argv[1], "paused") as session:
    step = session.compile(updates=sw.Graph().variable("count", (), "int64", init=0).add(1))
    input("compiled\\n")
    pending, saving = step.submit(), session.start_save()
    os.kill(os.getpid(), signal.SIGSTOP)
    assert pending.result().step == saving.result().step == 1
"""


def test_a_client_that_is_paused_for_longer_than_its_patience_goes_on():
    with sw.local(1, 1) as cluster:
        command, master = [sys.executable, "-c", PAUSES_ITSELF, cluster.address], cluster.leader()
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as client:
            assert client.stdout.readline() == b"compiled\n"
            # No answer is waiting for the client when it wakes.
            signals.send(master.pid, signal.SIGSTOP)
            client.stdin.write(b"\n")
            signals.await_stop(client.pid)
            time.sleep(26)
            for pid in (client.pid, master.pid):
                signals.send(pid, signal.SIGCONT)
        assert client.returncode == 0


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
