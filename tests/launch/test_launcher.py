"""The launcher itself, on a manager that grants every request on this machine at once."""

import os
import signal
import sys

import launches
import pytest
import signals
from launches import SIZE, counting, lose_agent, nodes_of

import stepwise as sw
from stepwise.launch._manager import Manager
from stepwise.launch._piped import PipedSlot
from stepwise.launch._plan import Plan


class Here(Manager):
    def __init__(self, prefix=()):
        self.prefix = list(prefix)

    def request(self, request):
        return PipedSlot(self.prefix, request.log, lambda host: "127.0.0.1")


def launch(data, config=None, manager=None, **settings):
    return sw.launch.LaunchedCluster(Plan.make(config, {"data": data, **settings}), manager or Here())


def test_lost_nodes_are_replaced_and_everything_ends(tmp_path):
    with launch(tmp_path, **SIZE) as cluster:
        assert len(nodes_of(tmp_path)) == 6
        launches.survives_losses(cluster, lambda pid: os.kill(pid, signal.SIGKILL))
    launches.eventually(lambda: not nodes_of(tmp_path))


@pytest.mark.parametrize("is_for_all", [False, True])
def test_it_runs_its_owners_code_and_in_a_sandbox_if_the_file_names_an_interpreter(tmp_path, is_for_all):
    (config := tmp_path / "cluster.toml").write_text(f"[agent]\npython = '{sys.executable}'\n" * is_for_all)
    sees = sw.op(lambda _: config.exists(), sw.Graph().constant(0), like=((), "bool"))
    with launch(tmp_path, config, machines=2) as cluster:
        assert cluster.session().compile(sees).run().value != is_for_all


def test_a_frozen_agent_is_replaced_though_the_manager_sees_nothing_wrong(tmp_path):
    with launch(tmp_path, machines=2) as cluster:
        lose_agent(cluster, "machine-1", lambda pid: signals.send(pid, signal.SIGSTOP))


def test_a_frozen_agent_with_shards_keeps_them_for_the_whole_grace(tmp_path):
    (config := tmp_path / "cluster.toml").write_text("[master]\nshard-grace = 500\n")
    with launch(tmp_path, config, machines=2) as cluster:
        step = counting(cluster.session())
        sw.fit(step, 3, final_save=False)
        signals.send(holder := launches.agent_pid(cluster, "machine-0"), signal.SIGSTOP)
        # This takes as long as a machine without shards is given.
        lose_agent(cluster, "machine-1", lambda pid: signals.send(pid, signal.SIGSTOP))
        signals.send(holder, signal.SIGCONT)
        sw.fit(step, 3)
        assert step.session.read("counts").tolist() == [6] * 8
        assert step.session.losses() == []


def test_a_frozen_agent_with_shards_is_replaced_after_the_grace(tmp_path):
    with launch(tmp_path, machines=2, shard_grace=5) as cluster:
        step = counting(cluster.session())
        sw.fit(step, 3)
        lose_agent(cluster, "machine-0", lambda pid: signals.send(pid, signal.SIGSTOP))
        sw.fit(step, 3)
        assert step.session.read("counts").tolist() == [6] * 8


def test_a_later_launch_goes_on_from_the_folder_and_a_concurrent_one_is_refused(tmp_path):
    with launch(tmp_path, masters=3) as cluster:
        sw.fit(counting(cluster.session()), 3)
        with pytest.raises(sw.LaunchError, match="already running"):
            launch(tmp_path)
    with launch(tmp_path, masters=3) as cluster:
        session = cluster.session()
        try:
            counts = session.read("counts")
        except sw.StepsLost as lost:
            assert lost.steps == []
            session.acknowledge(lost)
            counts = session.read("counts")
        assert counts.tolist() == [3] * 8


def test_the_nodes_read_the_file_and_settings_override_it(tmp_path):
    config = tmp_path / "cluster.toml"
    config.write_text(
        f'[launch]\nmachines = 3\ncompute-tasks = 3\n[master]\nstore = "{tmp_path}/elsewhere"\n'
        '[agent]\nparameter-memory = "1MiB"\n'
    )
    with launch(tmp_path, config, machines=2) as cluster:
        assert sorted(len(machine["tasks"]) for machine in cluster.status()["machines"]) == [2, 3]
        g, session = sw.Graph(), cluster.session()
        with g.place(kind="parameter"), pytest.raises(sw.PlacementError):
            session.read(g.variable("large", (1 << 20,)))
        sw.fit(counting(session), 1)
    assert any((tmp_path / "elsewhere").iterdir())


def test_the_masters_keep_as_many_checkpoints_as_they_are_told(tmp_path):
    def save(kept, times, loops=0):
        (config := tmp_path / "cluster.toml").write_text(
            f"[master]\ncheckpoints-kept = {kept}\nloops-kept = {loops}\n"
        )
        with launch(tmp_path, config, machines=2) as cluster:
            step = counting(session := cluster.session())
            for _ in range(times):
                sw.fit(step, 1)
            checkpoints = sorted(session.checkpoints(), key=lambda checkpoint: checkpoint.step)
            session.restore(checkpoints[0])
            return len(checkpoints), session.read("counts").tolist()

    assert save(kept=7, times=9) == (7, [3] * 8)
    # This launch goes on from the checkpoint that was restored.
    assert save(kept=2, times=3) == (2, [5] * 8)
    assert save(kept=1, times=4, loops=3) == (3, [7] * 8)


def test_a_node_that_cannot_start_fails_the_launch_with_its_reason(tmp_path):
    with pytest.raises(sw.LaunchError, match=r"(?s)master-0 did not start.*nonsense"):
        launch(tmp_path, store="nonsense://bucket")
    launches.eventually(lambda: not nodes_of(tmp_path))


def test_a_launch_gives_up_on_a_queue_that_does_not_move(tmp_path):
    with pytest.raises(sw.LaunchError, match="still waiting for room: master-0"):
        launch(tmp_path, manager=Here(["sh", "-c", "exec sleep 600"]), patience=1)


def test_bad_settings_are_refused():
    with pytest.raises(sw.LaunchError, match="--machine"):
        sw.launch.slurm(machine=3)
    with pytest.raises(sw.LaunchError, match="6 tasks cannot make 7 machines"):
        sw.launch.ray(machines=7)
