"""Traces of real steps."""

import itertools
import json
import time

import numpy as np
import pytest

import stepwise as sw


def test_a_trace_follows_the_critical_path_across_machines(tmp_path):
    g = sw.Graph()
    table = g.variable("table", (1000, 8), init=1.0, shards=2)
    ids = g.input("ids", (8,), "int64")
    loss = sw.replicate(lambda ids: table[ids].sum(axis=1), 4)(ids).mean()
    with sw.local(2, 4, machines=3) as cluster, cluster.session("traced") as session:
        train = session.compile(fetch=loss, updates=[sw.optim.SGD(0.1).minimize(loss)])
        with pytest.raises(sw.InvalidRequest):
            session.trace(0).result()
        coming = session.trace(2)
        steps = [train.run({"ids": np.arange(8) * 125}).step for _ in range(3)]
        trace = coming.result()
    trace.save(tmp_path / "trace.json")
    events = [e for e in json.loads((tmp_path / "trace.json").read_text())["traceEvents"] if e["ph"] == "X"]

    assert {event["args"]["step"] for event in events} == set(steps[:2])
    assert sum(event["name"] == "write" and event["pid"] > 0 for event in events) == 2 * 2
    path = [event for event in events if event["pid"] == 0]
    assert len({event["args"]["on"] for event in path}) >= 3
    assert all(a["ts"] + a["dur"] <= b["ts"] + 0.01 for a, b in itertools.pairwise(path))
    assert f"critical path of step {steps[1]}" in str(trace)
    assert "test_trace.py" in str(trace)
    for phase in ("ids are routed", "values from shards have come", "replicas end", "shards have written"):
        assert phase in str(trace)


def test_a_function_of_the_users_is_traced_as_work():
    g = sw.Graph()
    x = g.input("x", (2,), "float32")
    y = sw.op(lambda x: time.sleep(0.05) or x, x, like=x)
    with sw.local(1, 1) as cluster, cluster.session("traced") as session:
        step = session.compile(fetch=y)
        coming = session.trace(1)
        step.run({"x": np.ones(2, np.float32)})
        events = json.loads(coming.result().perfetto)["traceEvents"]
    assert max(event["dur"] for event in events if event["ph"] == "X" and event["pid"]) >= 50_000
