"""Corners of the promises that random faults seldom reach, each in the fewest calls."""

import contextlib
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import signals

import stepwise as sw
from harness import folders


def send(node: sw.Node, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        if node.pid:
            signals.send(node.pid, number)


def counting(session: sw.Session) -> sw.CompiledStep:
    count = sw.Graph().variable("count", (), "int64", 0)
    return session.compile({"count": count + 1}, [count.add(1)])


def wipe_master(cluster: sw.LocalCluster) -> None:
    (master,) = cluster.nodes("master")
    send(master, signal.SIGKILL)
    signals.await_end(master.pid)
    shutil.rmtree(master.data)
    cluster.restart(master)


def guest(cluster: sw.LocalCluster) -> sw.Session:
    secrets = cluster.data / "credentials"
    if not (secrets / "users/guest").exists():
        command = [Path(sys.executable).with_name("stepwise"), "credentials", secrets, "--user", "guest"]
        subprocess.run(command, check=True, capture_output=True)
    return sw.connect(cluster.address, "w", owner="local", credentials=secrets / "users/guest")


@pytest.mark.parametrize("saved", [False, True])
def test_a_run_younger_than_the_last_save_is_told_when_the_log_is_lost(saved):
    with sw.local(1, 1) as cluster:
        with cluster.session("w", "old") as session:
            counting(session).run()
            if saved:
                session.save()
        with cluster.session("w", "young") as session:
            counting(session).run(key="a")
        wipe_master(cluster)
        with pytest.raises(sw.StepsLost), cluster.session("w", "young") as session:
            counting(session).run(key="b")


@pytest.fixture(params=[0, 1], ids=["copied at the checkpoint", "copied a step later"])
def after_an_old_disk(request, tmp_path):
    """The last step before a full stop, and what its run meets when the disk comes back slightly old."""
    data = tmp_path / "data"
    with sw.local(1, 1, data=data) as cluster, cluster.session("w", "run") as session:
        step = counting(session)
        step.run()
        session.save()
        for _ in range(request.param):
            step.run()
        (master,) = cluster.nodes("master")
        send(master, signal.SIGSTOP)
        folders.copy(master.data, tmp_path / "old")
        send(master, signal.SIGCONT)
        last = [step.run() for _ in range(5)][-1]
        for node in cluster.nodes():
            send(node, signal.SIGKILL)
    shutil.rmtree(master.data)
    shutil.copytree(tmp_path / "old", master.data)
    with sw.local(1, 1, data=data) as cluster, cluster.session("w", "run") as session:
        lost = None
        try:
            session.read("count")
        except sw.StepsLost as error:
            session.acknowledge(lost := error)
        yield last, lost, session


def test_an_old_disk_hides_no_lost_step(after_an_old_disk):
    last, lost, _ = after_an_old_disk
    assert lost and (last.step in lost.steps or not lost.exact)


def test_an_old_disk_reuses_no_step_number(after_an_old_disk):
    last, _, session = after_an_old_disk
    assert counting(session).run().step > last.step


@pytest.mark.parametrize("then", ["nothing", "restore", "wipe"])
def test_a_user_who_was_shut_out_stays_out(then):
    with sw.local(1, 1, tls=True) as cluster, cluster.session("w") as owner:
        counting(owner).run()
        owner.share("guest")
        checkpoint = owner.save()
        with guest(cluster) as inside:
            step = counting(inside)
            step.run()
            owner.share([])
            if then == "nothing":
                for call in (step.run, lambda: inside.read("count"), inside.history):
                    with pytest.raises(sw.Denied):
                        call()
        if then == "restore":
            owner.restore(checkpoint)
        if then == "wipe":
            wipe_master(cluster)
        with pytest.raises(sw.Denied), guest(cluster) as outside:
            outside.history()


def test_a_workspace_that_was_never_saved_keeps_its_owner_when_the_log_is_lost():
    with sw.local(1, 1, tls=True) as cluster:
        with cluster.session("w") as owner:
            counting(owner).run()
        wipe_master(cluster)
        with pytest.raises(sw.Denied), guest(cluster) as outside:
            outside.history()


def test_an_ended_run_cannot_apply_its_keys_again():
    with sw.local(1, 1) as cluster:
        session = cluster.session("w", "run")
        counting(session).run(key="a")
        session.end_run()
        with pytest.raises(sw.Error), cluster.session("w", "run") as again:
            counting(again).run(key="a")


def test_a_checkpoint_from_before_a_restore_can_be_gone_back_to_or_is_refused():
    with sw.local(1, 1) as cluster, cluster.session("w", "run") as session:
        step = counting(session)
        step.run(key="a")
        first = session.save()
        step.run(key="b")
        second = session.save()
        session.restore(first)
        step.run(key="c")
        try:
            session.restore(second)
            expected = ["a", "b"]
        except sw.InvalidRequest:
            expected = ["a", "c"]
        assert [key for _, key in session.history()] == expected
        assert session.read("count") == 2


def test_a_retry_of_a_committed_step_is_not_refused_while_its_shard_is_away():
    with sw.local(1, 1, shard_grace=300) as cluster, cluster.session("w", "run") as session:
        step = counting(session)
        first = step.run(key="a")
        (task,) = cluster.nodes("parameter")
        send(task, signal.SIGSTOP)
        with pytest.raises(sw.Unavailable):
            step.run(key="b")
        assert step.run(key="a").step == first.step
        send(task, signal.SIGCONT)


def test_a_retry_of_an_unknown_step_is_not_called_unapplied_while_there_is_no_master():
    with sw.local(1, 1) as cluster, cluster.session("w", "run") as session:
        step = counting(session)
        step.run(key="a")
        (master,) = cluster.nodes("master")
        send(master, signal.SIGKILL)
        with pytest.raises(sw.OutcomeUnknown):
            step.run(key="a")
