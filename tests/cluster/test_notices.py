"""Machines that come and go in good order: they are used when they join, and SIGTERM drains them."""

import contextlib
import os
import signal
import subprocess

from test_copies import is_protected, training
from trainer import Trainer
from waiting import eventually

import stepwise as sw
from stepwise._local import executable


@contextlib.contextmanager
def agent(address, *flags):
    command = [executable(), "agent", f"--join={address}", "--name=guest", "--parameter-tasks=1", *flags]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            yield process
        finally:
            process.kill()


def homes_on_guest(session):
    return [home for info in session.variables() for home in info.homes if home.startswith("guest")]


def test_sigterm_to_all_of_a_machines_processes_moves_its_only_copies_off_first(tmp_path):
    ready = tmp_path / "ready"
    with sw.local(1, 1, machines=2) as cluster, cluster.session() as session, training(session):
        for _ in range(2):
            with agent(cluster.address, "--notice=600", f"--ready-file={ready}") as guest:
                eventually(lambda: ready.exists() and homes_on_guest(session))
                os.killpg(guest.pid, signal.SIGTERM)
                assert guest.wait(120) == 0
            assert not ready.exists() and not homes_on_guest(session)


def test_a_new_agent_is_not_ready_while_a_copy_is_missing(tmp_path):
    ready = tmp_path / "ready"
    ready.touch()
    with sw.local(2, 1, machines=2) as cluster, cluster.session() as session, training(session, copies=2):
        os.kill(cluster.nodes("agent")[1].pid, signal.SIGKILL)
        eventually(lambda: not is_protected(cluster, session))
        with agent(cluster.address, f"--ready-file={ready}"):
            eventually(lambda: any(machine["name"] == "guest" for machine in cluster.status()["machines"]))
            eventually(ready.exists)
            assert is_protected(cluster, session)


def test_an_agent_that_cannot_be_drained_stops_when_its_notice_is_over(capfd):
    with (
        sw.local(1, 1) as cluster,
        cluster.session() as session,
        agent(cluster.address, "--notice=1") as guest,
    ):
        sw.drain(cluster.address, cluster.nodes("agent")[0].name)
        Trainer(session).run(0, 2)
        assert homes_on_guest(session)
        guest.terminate()
        assert guest.wait(120) == 0
        assert "may not be drained" in capfd.readouterr().err
