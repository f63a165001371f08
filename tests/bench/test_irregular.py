"""Small runs of the irregular families, under every placer."""

import pytest

import stepwise as sw
from stepwise.bench import Options, run
from stepwise.bench.irregular import FAMILIES, unequal_tasks
from stepwise.bench.irregular.kit import Kit
from stepwise.bench.job import Tasks


@pytest.fixture(scope="module")
def cluster():
    with sw.local(8, 8, machines=4, **unequal_tasks(Options(parameter_tasks=8, compute_tasks=8))) as cluster:
        yield cluster


@pytest.mark.parametrize("family", FAMILIES)
def test_every_placer_runs_the_same_graph_and_gets_the_serial_result(cluster, family):
    settings = {"family": family, "connect": cluster.address, "steps": 2}
    placers = ["cost", "hand", "greedy", "round_robin"]
    runs = [
        run(Options("irregular", placer=placer, verify=placer == "cost", **settings)) for placer in placers
    ]
    assert runs[0]["verified"]
    [(operations, _)] = {(found["operations_as_written"], str(found.get("last_losses"))) for found in runs}
    # About 3,000, and a check for each variable that an optimizer trains.
    assert 2900 < operations < 3550


def test_the_executors_benchmark_runs_every_operation():
    found = run(Options("executor", seconds=0.2))
    assert found["verified"] and found["operations"] > 10_000


def test_the_cost_placer_refuses_no_step_for_which_a_simple_one_finds_room():
    """The search's own choice for this graph needs more memory than a task has."""
    with sw.local(4, 4, machines=2, parameter_memory="40MiB", compute_memory="16MiB") as cluster:
        parameter, compute = ([f"{kind}-{n}" for n in range(4)] for kind in ("parameter", "compute"))
        tasks = Tasks(parameter, compute, dict.fromkeys(parameter + compute, 1.0))
        job = FAMILIES["encoder-decoder"](Kit(51, tasks))
        for placer in ("greedy", "cost"):
            with cluster.session(placer) as session:
                session.compile(job.fetch, job.updates, placer=placer)
                session.drop_workspace()
