"""Bad input gets a typed error that names the operation and the user's line, and harms nothing else.

Each case marks the line at fault. A cycle is missing because Python cannot write one: an operation can name
only those made before it. The graph crate tests the cycles that could come off the wire.
"""

import inspect
from pathlib import Path

import numpy as np
import pytest
from probes import pids

import stepwise as sw

ROWS = 12
IN_FLIGHT = 16
CASES = []


def case(error: type[sw.Error], operation: str):
    def register(build):
        CASES.append(pytest.param(build, error, operation, id=build.__name__))
        return build

    return register


@case(sw.GraphError, "matmul")
def shapes_that_do_not_fit(g, table):
    return table @ g.input("x", (5, 5)), {}  # at fault


@case(sw.GraphError, "table")
def ids_that_are_floats(g, table):
    return table[g.input("x", (2,), "float32")], {}  # at fault


@case(sw.StepFailed, "add")
def lengths_that_differ_only_when_fed(g, table):
    x, y = g.input("x", (None,)), g.input("y", (None,))
    return x + y, {"x": np.ones(2), "y": np.ones(3)}  # at fault


@case(sw.StepFailed, "x")
def a_feed_of_the_wrong_shape(g, table):
    return -g.input("x", (None, 3)), {"x": np.ones((2, 4))}  # at fault


@case(sw.StepFailed, "x")
def a_feed_of_the_wrong_type(g, table):
    return -g.input("x", (2,), "int64"), {"x": np.array([0.5, 1.5])}  # at fault


@case(sw.StepFailed, "x")
def a_missing_feed(g, table):
    return -g.input("x", (2,)), {}  # at fault


@case(sw.StepFailed, "table")
def an_id_past_the_end(g, table):
    return table[g.input("x", (2,), "int64")], {"x": [0, ROWS]}  # at fault


@case(sw.StepFailed, "table")
def a_negative_id_in_one_replica(g, table):
    def tower(ids):
        return table[ids]  # at fault

    return sw.replicate(tower, 4)(g.input("x", (4,), "int64")), {"x": [0, 1, -1, 2]}


@case(sw.StepFailed, "table")
def an_update_with_one_id_out_of_range(g, table):
    return table.scatter_add(g.input("x", (3,), "int64"), 5), {"x": [0, ROWS - 1, 2**40]}  # at fault


@case(sw.StepFailed, "check")
def a_check_that_fails_on_the_variables(g, table):
    return sw.check(table.sum() < 0, "never", table), {}  # at fault


@case(sw.StepFailed, "random")
def a_tensor_too_large_to_make(g, table):
    return sw.random.uniform([g.input("n", (), "int64")], seed=0).sum(), {"n": 2**50}  # at fault


@case(sw.PlacementError, "exp")
def a_task_that_does_not_exist(g, table):
    with g.place(task="compute-99"):
        return sw.exp(table), {}  # at fault


@case(sw.PlacementError, "exp")
def a_task_of_the_wrong_kind(g, table):
    with g.place(task="compute-0", kind="parameter"):
        return sw.exp(table), {}  # at fault


@case(sw.GraphError, "steps")
def a_variable_with_another_shape(g, table):
    return g.variable("steps", (2,), "int64").add(1), {}  # at fault


@case(sw.GraphError, "steps")
def a_variable_with_another_type(g, table):
    return g.variable("steps", (), "float32").add(1), {}  # at fault


@case(sw.PlacementError, "vast")
def a_variable_too_large_to_fit(g, table):
    return g.variable("vast", (10**12, 32), shards=3)[np.array([0])], {}  # at fault


@case(sw.GraphError, "hollow")
def a_variable_with_no_bytes_and_endless_rows(g, table):
    return g.variable("hollow", (10**17, 0), shards=2)[np.array([0])], {}  # at fault


@pytest.fixture(scope="module")
def cluster():
    with sw.local(3, 4, machines=3) as cluster:
        yield cluster


def declare(g: sw.Graph) -> sw.Variable:
    return g.variable("table", (ROWS, 2), shards=3)


def line_at_fault(build) -> int:
    lines, first = inspect.getsourcelines(build)
    return first + next(offset for offset, line in enumerate(lines) if "# at fault" in line)


@pytest.mark.parametrize(("build", "error_type", "operation"), CASES)
def test_bad_input_harms_nothing(cluster, build, error_type, operation):
    processes = pids(cluster)
    g = sw.Graph()
    table, steps = declare(g), g.variable("steps", (), "int64")
    with cluster.session(build.__name__) as session:
        good = session.compile(table, [table.add(1), steps.add(1)])
        futures = []

        def attempt():
            bad_graph = sw.Graph()
            shared = declare(bad_graph)
            wrong, feeds = build(bad_graph, shared)
            fetch, more = (wrong, []) if isinstance(wrong, sw.Tensor) else (None, wrong)
            bad = session.compile(fetch, [shared.add(1000), more])
            futures.extend(good.submit() for _ in range(IN_FLIGHT))
            future = bad.submit(feeds)
            futures.extend(good.submit() for _ in range(IN_FLIGHT))
            future.result()

        futures.extend(good.submit() for _ in range(IN_FLIGHT))
        with pytest.raises(error_type) as caught:
            attempt()
        futures.extend(good.submit() for _ in range(IN_FLIGHT))

        error = caught.value
        assert operation in error.operation and error.operation in str(error)
        assert str(error).endswith(f"{error.origin}: {error.reason}")
        assert error.origin.endswith(f"{Path(__file__).name}:{line_at_fault(build)}") and error.origin in str(
            error
        )
        assert [np.unique(future.result().value).tolist() for future in futures] == [
            [n] for n in range(len(futures))
        ]
        assert (session.read(table) == len(futures)).all()
        assert len(session.history()) == session.read(steps) == len(futures)
        assert {variable.name for variable in session.variables()} == {"table", "steps"}
    assert pids(cluster) == processes
