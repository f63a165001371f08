"""A step that fits its tasks runs, however many are in flight, and one that cannot fit is refused."""

from __future__ import annotations

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw


def errors_of(steps: list[sw.CompiledStep], feeds: dict) -> list[BaseException]:
    futures = [step.submit(feeds) for step in steps]
    return [error for future in futures if (error := future.exception())]


def needing_most_of_a_task(function=sw.tanh) -> sw.Tensor:
    """It holds 40 MiB on a compute task for as long as a product takes."""
    g = sw.Graph()
    weight = g.variable("weight", (32, 4096), init=1)
    with g.place(kind="compute"):
        return function(g.input("x", (2560, 32)) @ weight).max()


def transposed(side: int, **where) -> sw.Tensor:
    """The planner counts one tensor, and the kernel needs two."""
    g = sw.Graph()
    with g.place(**where):
        return sw.random.uniform((side, side), seed=1, counter=g.input("count", (), "int64")).T.max()


def test_steps_that_replace_a_large_weight_all_run_when_submitted_together():
    g, rows = sw.Graph(), 76 * 256
    loss = (g.input("x", (2, rows)) @ g.variable("weight", (rows, 1024), init=1)).mean()
    with sw.local(1, 1, parameter_memory="256MiB") as cluster, cluster.session() as session:
        step = session.compile(updates=sw.optim.SGD(0.01).minimize(loss))
        assert errors_of([step] * 16, {"x": np.ones((2, rows), "float32")}) == []


@pytest.mark.parametrize("workspaces", [1, 2])
def test_two_steps_that_each_fit_all_run_when_they_alternate(workspaces):
    with sw.local(1, 1, compute_memory="64MiB") as cluster:
        sessions = [cluster.session(f"w{number}") for number in range(workspaces)]
        one = sessions[0].compile(needing_most_of_a_task(sw.tanh))
        other = sessions[-1].compile(needing_most_of_a_task(sw.sigmoid))
        assert errors_of([one, other] * 8, {"x": np.ones((2560, 32), "float32")}) == []


def test_a_step_that_needs_more_than_was_counted_moves_to_a_larger_task_or_is_refused():
    memory = {"parameter_memory": "32MiB", "compute_memory": ["32MiB", "32MiB", "32MiB", "256MiB"]}
    with sw.local(1, 4, **memory) as cluster, cluster.session() as session, sw.serial() as serial:
        expected = serial.compile(transposed(2400)).run({"count": 1}).value
        for where in [["compute-0", "compute-3"], [f"compute-{number}" for number in range(4)]]:
            assert session.compile(transposed(2400, task=where)).run({"count": 1}).value == expected
        pinned = session.compile(transposed(2400, task="compute-0"))
        for _ in range(2):
            with pytest.raises(sw.PlacementError, match="task_memory"):
                pinned.run({"count": 1})


def test_a_step_that_a_datasets_windows_crowd_out_is_not_called_unplaceable(tmp_path):
    pq.write_table(pa.table({"x": np.zeros(3_000_000)}), tmp_path / "part.parquet", row_group_size=100_000)
    g = sw.Graph()
    data = sw.data.parquet(g, "data", tmp_path, {"x": "float64"}, batch_size=64, seed=1, window=3_000_000)
    with g.place(kind="compute"):
        total = data.batch()["x"].sum()
    with (
        sw.local(1, 1, compute_memory="128MiB", read_roots=tmp_path) as cluster,
        cluster.session() as session,
    ):
        large = session.compile(transposed(4000, kind="compute"))
        large.run({"count": 1})
        reading = session.compile(total)
        reading.run()
        error = large.submit({"count": 1}).exception()
        assert error is None or (isinstance(error, sw.StepFailed) and "task_memory" in str(error)), error


def test_a_step_with_an_open_batch_moves_too_if_its_fixed_tensors_are_large():
    large = transposed(2400, task=["compute-0", "compute-1"])
    total = large + large.graph.input("x", (None,)).sum()
    with sw.local(1, 2, compute_memory=["32MiB", "256MiB"]) as cluster, cluster.session() as session:
        assert session.compile(total).run({"count": 1, "x": [5.0]}).value > 5


def test_a_step_whose_large_tensors_vary_moves_to_a_task_that_has_room():
    g = sw.Graph()
    with g.place(task=["compute-0", "compute-1"]):
        last = sw.cumsum(sw.arange(g.input("n", (), "int64")))[-1]
    with sw.local(1, 2, compute_memory=["32MiB", "256MiB"]) as cluster, cluster.session() as session:
        assert session.compile(last).run({"n": 6_000_000}).value == 6_000_000 * 5_999_999 // 2


def test_an_oversized_batch_moves_as_far_as_it_must_and_leaves_the_others_their_plan():
    g = sw.Graph()
    total = g.variable("total", (), "int64")
    with g.place(kind="compute"):
        last = sw.cumsum(sw.arange(g.input("n", (), "int64")))[-1]
    memory = {"parameter_memory": "32MiB", "compute_memory": ["32MiB", "64MiB", "256MiB"]}
    with sw.local(1, 3, **memory) as cluster, cluster.session() as session:
        step = session.compile(last, total.add(last))
        lengths = [10, 10_000_000, 20, 40_000_000, 30, 6_000_000, 40]
        futures = [step.submit({"n": length}) for length in lengths]
        assert isinstance(futures.pop(3).exception(), sw.StepFailed)
        sums = [length * (length - 1) // 2 for length in lengths if length < 40_000_000]
        assert [future.result().value for future in futures] == sums
        assert session.read(total) == sum(sums)
        assert "compute-2" not in str(step.explain())


def test_no_step_is_refused_on_a_guess_at_its_batch():
    g = sw.Graph()
    table, ids = g.variable("table", (50, 512), shards=2), g.input("ids", (None, None), "int64")
    looked_up = sw.replicate(lambda part: table[part].sum(), 64)(ids)
    with sw.local(2, 1, parameter_memory="32MiB") as cluster, cluster.session() as session:
        session.compile(looked_up, table.scatter_add(ids, 1.0)).run({"ids": [[3]]})
        assert session.read(table).sum() == 512


def test_a_batch_that_failed_does_not_shape_later_plans():
    g = sw.Graph()
    table, ids = g.variable("table", (50, 1024), shards=2), g.input("ids", (None,), "int64")
    looked_up = sw.replicate(lambda part: table[part].sum(), 2)(ids)
    memory = {"parameter_memory": "64MiB", "compute_memory": "64MiB"}
    with sw.local(2, 2, machines=4, **memory) as cluster, cluster.session() as session:
        step = session.compile(looked_up, table.scatter_add(ids, 1.0))
        with pytest.raises(sw.StepFailed, match="task_memory"):
            step.run({"ids": np.zeros(60_000, "int64")})
        assert cluster.drain(cluster.nodes("compute")[0].machine, wait=60)
        step.run({"ids": np.arange(10)})


@pytest.mark.parametrize("is_among_updates", [False, True])
def test_a_new_variable_that_the_step_does_not_read_is_placed(is_among_updates):
    g = sw.Graph()
    unread, x = g.variable("unread", (5,), init=2), g.input("x", (320, 320))
    product = x @ x
    with g.after(*([] if is_among_updates else [unread])):
        total = product + 1
    with sw.local(2, 2) as cluster, cluster.session() as session:
        step = session.compile(
            total, [unread, sw.check_finite(total, "it is not finite")] if is_among_updates else []
        )
        assert (step.run({"x": np.ones((320, 320), "float32")}).value == 321).all()
