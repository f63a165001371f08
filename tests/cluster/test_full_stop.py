"""Every process is killed at once, and the masters come back on the disks that they had."""

import contextlib
import os
import signal

import pytest

import stepwise as sw


def counter(session: sw.Session) -> sw.CompiledStep:
    count = sw.Graph().variable("count", (), "int64", 0)
    return session.compile({"count": count + 1}, [count.add(1)])


def kill_everything(cluster: sw.LocalCluster) -> None:
    for node in cluster.nodes():
        with contextlib.suppress(ProcessLookupError):  # A task dies with its agent.
            os.kill(node.pid, signal.SIGKILL)


@pytest.mark.parametrize("masters", [1, 3])
def test_nothing_is_lost_just_after_a_save(tmp_path, masters):
    with sw.local(1, 1, masters=masters, data=tmp_path) as cluster, cluster.session("w", "run") as session:
        last = counter(session).run()
        session.save()
        kill_everything(cluster)
    with sw.local(1, 1, masters=masters, data=tmp_path) as cluster, cluster.session("w", "run") as session:
        result = counter(session).run()
        assert (result.step, result["count"], session.losses()) == (last.step + 1, 2, [])


def test_a_loss_lists_what_the_log_knows(tmp_path):
    with sw.local(1, 1, data=tmp_path) as cluster, cluster.session("w", "run") as session:
        step = counter(session)
        step.run()
        checkpoint = session.save()
        unsaved = [step.run().step for _ in range(3)]
        kill_everything(cluster)
    with sw.local(1, 1, data=tmp_path) as cluster, cluster.session("w", "run") as session:
        with pytest.raises(sw.StepsLost) as lost:
            session.read("count")
        assert (lost.value.restored_step, list(lost.value.steps)) == (checkpoint.step, unsaved)
