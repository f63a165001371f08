"""The launcher on a real Ray cluster of three nodes, all on loopback. Run by scripts/check-managers."""

import concurrent.futures
import contextlib
import os
import secrets
import signal
import subprocess
import tempfile
from pathlib import Path

import launches
import pytest
from launches import SIZE, eventually, nodes_of

import stepwise as sw

pytestmark = pytest.mark.managers

HEAD = "127.0.0.21:6379"


@contextlib.contextmanager
def ray_node(index, cpus):
    role = ["--head", "--include-dashboard=false"] if index == 1 else [f"--address={HEAD}"]
    command = ["ray", "start", "--block", "--disable-usage-stats", *role, f"--num-cpus={cpus}"]
    command += [f"--node-ip-address=127.0.0.2{index}", "--object-store-memory=80000000"]
    command += [f"--min-worker-port={32_000 + 100 * index}", f"--max-worker-port={32_099 + 100 * index}"]
    unbuffered = os.environ | {"PYTHONUNBUFFERED": "1"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=unbuffered) as node:
        try:
            assert any("Ray runtime started" in line for line in node.stdout)
            yield node
        finally:
            node.terminate()


@pytest.fixture(scope="module", autouse=True)
def ray_cluster():
    assert os.environ.get("STEPWISE_PRIVATE_NETWORK"), "run this through scripts/check-managers"
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        environment = stack.enter_context(pytest.MonkeyPatch.context())
        settings = {
            "ADDRESS": HEAD,
            "AUTH_MODE": "token",
            "AUTH_TOKEN": secrets.token_hex(32),
            "TMPDIR": folder,
        }
        for name, value in settings.items():
            environment.setenv(f"RAY_{name}", value)
        for index in (1, 2, 3):
            stack.enter_context(ray_node(index, cpus=4))
        yield


def kill_its_actor(pid):
    parent = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1]
    os.kill(int(parent), signal.SIGKILL)


def test_the_main_job(tmp_path):
    launches.runs_the_main_job("ray", tmp_path / "data")


def test_dead_actors_are_replaced_and_their_cpus_given_back(tmp_path):
    import ray

    with ray.init(HEAD):
        with sw.launch.ray(data=tmp_path, **SIZE) as cluster:
            assert len({address.partition(":")[0] for address in cluster.address.split(",")}) == 3
            eventually(lambda: ray.available_resources()["CPU"] == 12 - 9)
            launches.survives_losses(cluster, kill_its_actor)
        eventually(lambda: not nodes_of(tmp_path))
        eventually(lambda: ray.available_resources().get("CPU") == 12)


def test_a_machine_on_a_node_that_goes_down_moves_to_one_that_comes_up(tmp_path):
    with contextlib.ExitStack() as stack:
        # The master takes a small node before there is a large one, and the agent fits only on a large one.
        with concurrent.futures.ThreadPoolExecutor() as pool:
            arrival = pool.submit(
                lambda: eventually(lambda: nodes_of(tmp_path)) and stack.enter_context(ray_node(4, 6))
            )
            cluster = stack.enter_context(sw.launch.ray(data=tmp_path, cpus_per_machine=6))
        step = launches.counting(cluster.session())
        sw.fit(step, 3)
        stack.enter_context(ray_node(5, cpus=6))
        launches.lose_agent(cluster, "machine-0", lambda _: arrival.result().terminate())
        assert cluster.status()["machines"][-1]["address"].startswith("127.0.0.25:")
        sw.fit(step, 3)
        assert step.session.read("counts").tolist() == [6] * 8


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL], ids=lambda how: how.name)
def test_the_cluster_ends_with_its_launcher(tmp_path, how):
    launches.ends_with_its_launcher("ray", tmp_path, how)


def test_masters_do_not_share_a_node(tmp_path):
    with pytest.raises(sw.LaunchError, match="master-3 needs a Ray node of its own"):
        sw.launch.ray(data=tmp_path, masters=5)


def test_the_guide(tmp_path):
    launches.follows_the_guide("Ray", tmp_path)
