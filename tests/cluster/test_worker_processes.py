"""How a machine's processes start, and that none can hold up its neighbours."""

import signal
from pathlib import Path

import pytest
import signals
from probes import pids, state, task_status
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw


def code_address(pid):
    return next(
        line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if " r-xp " in line
    ).split()[0]


def test_the_first_workers_share_one_random_layout_and_no_other_process_has_it():
    with sw.local(2, 2, machines=2) as cluster:
        (shared,) = {code_address(node.pid) for node in cluster.nodes() if node.role != "master"}
        before = pids(cluster)["compute-1"]
        signals.send(before, signal.SIGKILL)
        eventually(lambda: task_status(cluster, "compute-1")["pid"] not in (0, before))
        others = [cluster.nodes("master")[0].pid, task_status(cluster, "compute-1")["pid"]]
        assert len({shared, *map(code_address, others)}) == 3


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_steps_go_on_when_one_of_the_tasks_that_wake_together_is_struck(harm):
    with sw.local(3, 3, machines=1) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        for turn, task in enumerate(["compute-0", "compute-1", "compute-2"]):
            pid = pids(cluster)[task]
            futures = trainer.submit(300 * turn, 300 * turn + 200)
            futures[20].result()
            signals.send(pid, harm)
            futures += trainer.submit(300 * turn + 200, 300 * turn + 300)
            assert futures[-1].result().step == 300 * turn + 300
        assert session.losses() == []
        assert state(session) == state_after(900)
