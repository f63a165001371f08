"""The launcher on a real Slurm of three nodes, all on loopback. Run by scripts/check-managers."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import launches
import pytest
from launches import SIZE, eventually, nodes_of

import stepwise as sw

pytestmark = pytest.mark.managers

NODES = ("n1", "n2", "n3")
CONFIGURATION = """
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmUser=root
AuthInfo=socket={folder}/munge.socket
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/slurmctld.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdSpoolDir={folder}/%n
SlurmdPidFile={folder}/%n.pid
SlurmdLogFile={folder}/%n.log
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
DefMemPerCPU=1000
MessageTimeout=60
NodeName=n1 NodeHostname={host} NodeAddr=127.0.0.11 Port=17001 CPUs=6 RealMemory=8000
NodeName=n2 NodeHostname={host} NodeAddr=127.0.0.12 Port=17002 CPUs=6 RealMemory=8000
NodeName=n3 NodeHostname={host} NodeAddr=127.0.0.13 Port=17003 CPUs=6 RealMemory=8000
PartitionName=all Nodes=ALL Default=YES State=UP
"""


def say(*command):
    return subprocess.run(command, capture_output=True, text=True).stdout.split()


@pytest.fixture(scope="module", autouse=True)
def slurm():
    assert os.environ.get("STEPWISE_PRIVATE_NETWORK"), "run this through scripts/check-managers"
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        stack.enter_context(pytest.MonkeyPatch.context()).setenv("SLURM_CONF", f"{folder}/slurm.conf")
        host = socket.gethostname().partition(".")[0]
        (folder / "slurm.conf").write_text(CONFIGURATION.format(folder=folder, host=host))

        def daemon(*command):
            stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)

        subprocess.run(["mungekey", f"--keyfile={folder}/munge.key"], check=True)
        files = [f"--{kind}-file={folder}/munge.{kind}" for kind in ("key", "pid", "seed")]
        daemon("munged", "--foreground", "--force", f"--socket={folder}/munge.socket", *files)
        eventually((folder / "munge.socket").exists)
        daemon("slurmctld", "-D")
        for node in NODES:
            daemon("slurmd", "-D", "-N", node)
        eventually(lambda: say("sinfo", "--noheader", "--Node", "--format=%t") == ["idle"] * 3)
        yield


@pytest.fixture(autouse=True)
def no_job_is_left():
    yield
    eventually(lambda: not say("squeue", "--noheader"))


def test_the_main_job(tmp_path):
    launches.runs_the_main_job("slurm", tmp_path / "data")


def test_the_main_job_inside_an_allocation(tmp_path):
    launches.runs_the_main_job("slurm", tmp_path / "data", "salloc", "--nodes=3", "--exclusive", "--no-kill")


def test_a_batch_job_replaces_its_own_steps(tmp_path):
    (script := tmp_path / "job.py").write_text(
        f"#!{sys.executable}\n"
        "import os, pathlib, launches, stepwise as sw\n"
        "with sw.launch.slurm(data=pathlib.Path('data').absolute(), **launches.SIZE) as cluster:\n"
        "    launches.survives_losses(cluster, lambda pid: os.kill(pid, 9))\n"
    )
    options = "--wait", "--nodes=3", "--exclusive", "--no-kill", "--output=job.log"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(["sbatch", *options, script], cwd=tmp_path, env=environment)
    assert done.returncode == 0, (tmp_path / "job.log").read_text()


def test_cancelled_jobs_are_replaced(tmp_path):
    with sw.launch.slurm(data=tmp_path, **SIZE) as cluster:
        assert len({address.partition(":")[0] for address in cluster.address.split(",")}) == 3
        launches.survives_losses(cluster, lambda _: say("scancel", "--name=stepwise-machine-2"))
    eventually(lambda: not nodes_of(tmp_path))


def test_a_machine_on_a_node_that_goes_down_moves_to_another(tmp_path):
    # With one CPU left on the master's node, the agent has to go elsewhere.
    with sw.launch.slurm(data=tmp_path, cpus_per_machine=6) as cluster:
        where = lambda: say("squeue", "--noheader", "--name=stepwise-machine-0", "--format=%N")  # noqa: E731
        (node,) = where()
        step = launches.counting(cluster.session())
        sw.fit(step, 3)
        try:
            down = "scontrol", "update", f"NodeName={node}", "State=DOWN", "Reason=test"
            launches.lose_agent(cluster, "machine-0", lambda _: say(*down))
            assert node not in where()
            sw.fit(step, 3)
            assert step.session.read("counts").tolist() == [6] * 8
        finally:
            say("scontrol", "update", f"NodeName={node}", "State=RESUME")
    eventually(lambda: say("sinfo", "--noheader", "--Node", "--format=%t") == ["idle"] * 3)


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=lambda how: how.name)
def test_the_cluster_ends_with_its_launcher(tmp_path, how):
    launches.ends_with_its_launcher("slurm", tmp_path, how)


def test_what_slurm_refuses_is_passed_on(tmp_path):
    with pytest.raises(sw.LaunchError, match="invalid partition specified: nowhere"):
        sw.launch.slurm(data=tmp_path, srun_option=["--partition=nowhere"])


def test_queued_jobs_are_withdrawn_when_patience_runs_out(tmp_path):
    with pytest.raises(sw.LaunchError, match="still waiting for room"):
        sw.launch.slurm(data=tmp_path, machines=4, cpus_per_machine=6, patience=10)


def test_the_guide(tmp_path):
    launches.follows_the_guide("Slurm", tmp_path)
