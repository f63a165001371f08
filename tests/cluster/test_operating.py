"""What an operator does to a cluster, or limits it to, loses no step and says what is wrong."""

import resource
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
import signals
from test_masters import Counter
from test_notices import agent
from test_replacing_masters import newcomer_to  # noqa: F401
from waiting import eventually

import stepwise as sw
from harness.network import reserved_port
from stepwise._local import run_command


def test_a_first_master_on_an_empty_disk_waits_for_those_that_were_added(newcomer_to, tmp_path):  # noqa: F811
    first, second = (newcomer_to(SimpleNamespace(store=tmp_path / "store")) for _ in range(2))
    first.start()
    second.start(f"--peers={first.address}")
    with agent(first.address, "--compute-tasks=1"), sw.connect(first.address, "job") as session:
        counter = Counter(session)
        counter.run(1)
        run_command("masters", f"--connect={first.address}", "add", second.address)
        eventually(lambda: second.get("/readyz")[0] == 200)
        session.save()
        counter.run(5)
        first.stop()
        second.stop()
        shutil.rmtree(tmp_path / first.address.partition(":")[2])
        first.start()
        eventually(lambda: "was the last to use this store" in first.log())
        second.start(f"--peers={first.address}")
        counter.run(5)
        assert session.losses() == []


def test_a_master_is_not_added_under_another_spelling_of_its_address(newcomer_to):  # noqa: F811
    with sw.local(1, 1) as cluster:
        new = newcomer_to(cluster)
        new.start(f"--peers={cluster.address}")
        alias = new.address.replace(":", ":0")
        with pytest.raises(sw.LaunchError, match=f"advertises itself as {new.address}"):
            run_command("masters", f"--connect={cluster.address}", "replace", cluster.address, alias)
        assert cluster.status()["masters"] == [cluster.address]


def test_a_stray_file_among_the_users_does_not_stop_a_renewal(tmp_path):
    run_command("credentials", tmp_path / "secrets", "--user=ada")
    (tmp_path / "secrets/users/.DS_Store").touch()
    before = [it.read_bytes() for it in sorted((tmp_path / "secrets/users/ada").iterdir()) if it.is_file()]
    run_command("credentials", tmp_path / "secrets", "--renew")
    assert before != [
        it.read_bytes() for it in sorted((tmp_path / "secrets/users/ada").iterdir()) if it.is_file()
    ]


def test_an_agent_that_has_not_joined_never_creates_its_ready_file(tmp_path):
    # Whatever created the file would leave the link's target behind.
    (ready := tmp_path / "ready").symlink_to(tmp_path / "target")
    with reserved_port("127.0.0.2") as port, agent(f"127.0.0.2:{port}", f"--ready-file={ready}"):
        eventually(lambda: not ready.is_symlink())
    assert not (tmp_path / "target").exists()


@pytest.mark.parametrize(("flag", "limit"), [("-f", resource.RLIMIT_FSIZE), ("-v", resource.RLIMIT_AS)])
def test_a_cluster_fits_itself_to_ulimit_or_names_the_limit(flag, limit):
    def start(gib):
        program = f"""
import resource, stepwise as sw
resource.setrlimit({limit}, [{gib << 30}] * 2)
with sw.local(1, 1) as cluster:
    cluster.session().write(sw.Graph().variable("w", (4,)), 1.0)
"""
        return subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)

    assert (done := start(512)).returncode == 0, done.stderr
    assert f"ulimit {flag}" in start(20).stderr


def test_a_fork_has_the_copies_that_a_later_graph_asked_for():
    with sw.local(2, 1, machines=3) as cluster:
        source = cluster.session("source")
        for copies in (1, 2):
            source.compile(updates=sw.Graph(copies=copies).variable("v", (4,)).add(1)).run()
        source.save(keep="monday")
        assert all(cluster.session("fork", fork=("source", "monday")).variables()[0].standbys or [()])


def test_a_checkpoint_keeps_a_raise_of_copies_though_its_variable_is_dropped():
    with sw.local(2, 1, machines=3) as cluster:
        source = cluster.session("source")
        source.compile(updates=sw.Graph().variable("v", (4,)).add(1)).run()
        before = source.save(keep="sunday")
        step = source.compile(updates=sw.Graph(copies=2).variable("v", (4,)).add(1))
        assert source.save(keep="sunday").id == before.id
        step.run()
        checkpoint = source.save(keep="monday")
        source.drop("v")
        assert all(cluster.session("fork", fork=("source", "monday")).variables()[0].standbys or [()])
        source.restore(checkpoint)
        source.read("v")
        assert all(source.variables()[0].standbys or [()])


def test_any_call_that_a_fault_holds_up_counts_as_pending():
    with sw.local(1, 1, machines=2, shard_grace=600) as cluster, ThreadPoolExecutor() as threads:
        session = cluster.session()
        session.compile(updates=sw.Graph().variable("v", ()).add(1)).run()
        (task,) = cluster.nodes("parameter")
        signals.send(task.pid, signal.SIGSTOP)
        threads.submit(session.read, "v")
        eventually(lambda: cluster.status()["workspaces"][0]["pending"])
        signals.send(task.pid, signal.SIGCONT)


def test_a_plan_that_fills_a_compute_task_reserves_little_of_a_parameter_task():
    with sw.local(1, 1, machines=2, tls=True, parameter_memory="256MiB", compute_memory="64MiB") as cluster:
        g, rows = sw.Graph(), 40_000
        weights = g.variable("w", (64, 64))[g.input("ids", (8,), "int64")]
        with g.place(kind="compute"):
            hidden = sw.tanh(sw.reshape(sw.arange(rows * 8).astype("float32"), (rows, 8)) @ weights)
            loss = (hidden * hidden).mean()
        step = cluster.session("ada").compile(updates=sw.optim.SGD(0.1).minimize(loss))
        step.run({"ids": np.arange(8)})
        assert "the busiest task, compute" in step.explain()
        run_command("credentials", cluster.data / "credentials", "--user=bob")
        with sw.connect(cluster.address, "bob", credentials=cluster.data / "credentials/users/bob") as bob:
            with (g := sw.Graph()).place(kind="parameter"):
                table = g.variable("table", (600_000, 64), shards=1)
            bob.compile(updates=table.scatter_add([0], 1)).run()
            step.run({"ids": np.arange(8)})
