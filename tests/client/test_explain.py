"""What a step says of its plan."""

import json
import re

import numpy as np
import pytest

import stepwise as sw


def test_placement_names_each_variables_and_operations_tasks(session):
    g = sw.Graph()
    table = g.variable("table", (10, 2), shards=2)
    rows = sw.replicate(lambda ids: sw.tanh(table[ids]), 2)(g.input("ids", (None,), "int64"))
    with g.place(task="compute-1"):
        total = rows.sum()
    placement = session.compile(total).placement()
    assert json.loads(json.dumps(placement)) == placement
    tasks = {operation["operation"]: operation["tasks"] for operation in placement["operations"]}
    assert all("test_explain.py" in operation["line"] for operation in placement["operations"])
    if isinstance(session, sw.RemoteSession):
        assert (
            sorted(placement["variables"]["table"])
            == sorted(tasks["gather from 'table'"])
            == ["parameter-0", "parameter-1"]
        )
        assert (sorted(tasks["tanh"]), tasks["sum"]) == (["compute-0", "compute-1"], ["compute-1"])
    else:
        assert (placement["variables"], tasks["sum"]) == ({"table": ["serial"] * 2}, ["serial"])


def test_guessed_sizes_are_marked_until_they_have_been_measured(cluster):
    g = sw.Graph()
    table, ids = g.variable("table", (1 << 16, 64), shards=2), g.input("ids", (None,), "int64")
    with g.place(task="compute-0"):
        total = table[ids].sum()
    with cluster.session("guesses") as session:
        step = session.compile(total)

        def transfers():
            return re.search("Transfers: .*", step.explain())[0]

        assert "a guess" in transfers()
        # There are 1,000 distinct rows of 256 bytes, which no estimate could know.
        fed = {"ids": np.arange(20_000) % 1000 * 64}
        for _ in range(2000):
            for future in [step.submit(fed) for _ in range(8)]:
                future.result()
            if "(measured)" in transfers():
                break
        inside = re.search(r"([0-9.]+) MB inside them \(measured\)", transfers())
        assert float(inside[1]) == pytest.approx((20_000 + 1000) * 256 / 1e6, abs=0.3)


def test_a_trace_says_that_its_step_failed(cluster):
    g = sw.Graph()
    rows = g.variable("table", (10,))[g.input("ids", (1,), "int64")]
    with cluster.session("failed-trace") as session:
        step = session.compile(rows)
        coming = session.trace(1)
        with pytest.raises(sw.StepFailed):
            step.run({"ids": [10]})
        step.run({"ids": [1]})
        trace = coming.result()
        assert re.match("Step 1 failed: gather from 'table'", str(trace))
        assert "failed: gather" in trace.perfetto
        coming = session.trace(1)
        step.run({"ids": [1]})
        assert str(coming.result()).startswith("A traced step took")
