"""The session API of the documentation, on a cluster and in the serial interpreter."""

import concurrent.futures

import numpy as np
import pytest

import stepwise as sw


def adder(session):
    """A step that fetches a total, and then adds its feed to it."""
    g = sw.Graph()
    total = g.variable("total", (), "int64", init=0)
    x = g.input("x", (), "int64")
    return session.compile(fetch={"before": total}, updates=[total.add(x)])


def test_fetches_come_back_in_the_form_they_were_asked_for(session):
    g = sw.Graph()
    x = g.input("x", (None,), "float32")
    feeds = {"x": [1, 2]}
    named = session.compile({"sum": x.sum(), "twice": x * 2}).run(feeds)
    assert named["sum"] == 3 and list(dict(named)) == ["sum", "twice"]
    total, twice = session.compile([x.sum(), x * 2]).run({x: [1, 2]})
    assert total == 3 and twice.tolist() == [2, 4] and twice.dtype == np.float32
    assert session.compile(x.sum()).run(feeds).value == 3


def test_submitted_steps_commit_in_order_even_past_the_point_of_backpressure(session):
    step = adder(session)
    futures = [step.submit({"x": 1}) for _ in range(2000)]
    assert all(isinstance(future, concurrent.futures.Future) for future in futures)
    results = [future.result() for future in futures]
    assert [int(result["before"]) for result in results] == list(range(2000))
    assert session.history() == [(result.step, result.key) for result in results]


def test_a_key_applies_once_and_is_bound_to_its_work(session):
    step = adder(session)
    first, again = step.run({"x": 5}, key="k"), step.run({"x": 5}, key="k")
    assert (again.step, again["before"]) == (first.step, 0)
    with pytest.raises(sw.KeyConflict) as conflict:
        step.run({"x": 6}, key="k")
    assert conflict.value.key == "k"
    assert session.read("total") == 5


@pytest.mark.parametrize("feeds", [{}, {"x": 1.5}, {"x": [1, 2]}, {"x": "seven"}, {"x": 1, "y": 2}])
def test_a_bad_feed_fails_alone_and_through_its_future(session, feeds):
    step = adder(session)
    start = session.read("total")
    before, bad, after = step.submit({"x": 1}), step.submit(feeds), step.submit({"x": 1})
    assert isinstance(bad.exception(), sw.StepFailed)
    assert ("'y'" if "y" in feeds else f"input 'x' at {__file__}") in str(bad.exception())
    assert (before.result()["before"], after.result()["before"]) == (start, start + 1)


def test_feeds_are_copied_when_submitted(session):
    step, x = adder(session), np.zeros((), np.int64)
    for x[()] in range(100):
        step.submit({"x": x})
    assert session.read("total") == sum(range(100))


def test_feeding_an_intermediate_tensor_prunes_what_made_it(session):
    g = sw.Graph()
    x = g.input("x", (), "float32")
    middle = sw.check(x > 0, "x must be positive", x * 2)
    step = session.compile(middle + 1)
    assert step.run({middle: 10}).value == 11
    assert step.run({"x": 1}).value == 3


def test_reading_creates_a_declared_variable_and_checks_its_rows(session):
    values = np.arange(30, dtype="float32").reshape(10, 3)
    g = sw.Graph()
    table = g.variable("table", values.shape, "float32", init=values, shards=2)
    with pytest.raises(sw.InvalidRequest, match="no variable 'table'"):
        session.read("table")
    for rows in ([9, 0, 9], [[1], [7]], slice(3, 8), 4, []):
        np.testing.assert_array_equal(session.read(table, rows=rows), values[rows], strict=True)
    np.testing.assert_array_equal(session.read("table"), values, strict=True)
    assert session.read(g.variable("scalar", (), "int32", init=7)).shape == ()
    with pytest.raises(sw.InvalidRequest, match="row 10 is out of range"):
        session.read(table, rows=[10])
    with pytest.raises(sw.GraphError, match="float32"):
        session.read(sw.Graph().variable("table", (10, 3), "int64", init=0))


def test_a_read_of_many_chunks_sees_one_step(session):
    g = sw.Graph()
    big = g.variable("big", (3_000_000, 4), "int32", init=0, shards=2)
    step = session.compile(
        updates=big.scatter_add(np.arange(0, 3_000_000, 1000), np.ones((3000, 4), "int32"))
    )
    with concurrent.futures.ThreadPoolExecutor(1) as threads:
        reading = threads.submit(session.read, big)
        while not reading.done():
            step.run()
    assert len(np.unique(reading.result()[::1000])) == 1


def test_restoring_undoes_later_steps_and_frees_their_keys(session):
    step = adder(session)
    kept = step.run({"x": 1}, key="kept")
    checkpoint = session.save()
    undone = step.run({"x": 10}, key="undone")
    assert checkpoint.step == kept.step and session.checkpoints() == [checkpoint]
    loss = session.restore(checkpoint)
    assert (loss.steps, loss.keys, loss.restored_step) == ([undone.step], ["undone"], kept.step)
    assert session.losses() == [loss] and session.history() == [(kept.step, "kept")]
    assert step.run({"x": 100}, key="undone").step > undone.step
    assert session.read("total") == 101


def test_a_dropped_variable_is_gone(session):
    adder(session).run({"x": 1})
    assert [(info.name, info.dtype, info.shape) for info in session.variables()] == [("total", np.int64, ())]
    session.drop("total")
    assert session.variables() == []
    assert adder(session).run({"x": 1})["before"] == 0


def test_closing_waits_for_steps_and_then_refuses_more(session):
    step = adder(session)
    futures = [step.submit({"x": 1}) for _ in range(50)]
    session.close()
    assert all(future.done() and future.exception() is None for future in futures)
    assert isinstance(step.submit({"x": 1}).exception(), sw.InvalidRequest)
    with pytest.raises(sw.InvalidRequest, match="closed"):
        session.history()


def test_another_session_is_told_of_a_restore(cluster):
    with cluster.session("told") as restorer, cluster.session("told") as other:
        step = adder(other)
        checkpoint = restorer.save()
        lost = step.run({"x": 1}, key="lost")
        restorer.restore(checkpoint)
        with pytest.raises(sw.StepsLost) as told:
            step.run({"x": 1})
        assert (told.value.steps, told.value.keys) == ([lost.step], ["lost"])
        other.acknowledge(told.value)
        assert step.run({"x": 1})["before"] == 0


def test_a_run_is_told_only_of_its_own_keys_that_do_not_stand(cluster):
    first, second = cluster.session("keys", run="a"), cluster.session("keys", run="a")
    with first, second, cluster.session("keys", run="b") as other:
        mine, theirs = adder(first), adder(other)
        mine.run({"x": 1}, key="both")
        checkpoint = first.save()
        undone = [
            step.run({"x": 1}, key=key).step for step, key in [(theirs, "both"), (mine, "x"), (mine, "y")]
        ]
        assert other.restore(checkpoint).keys_to_redo == ["both"]
        with pytest.raises(sw.StepsLost) as told:
            first.read("total")
        assert (told.value.steps, told.value.keys) == (undone, ["x", "y"])
        first.acknowledge(told.value)
        mine.run({"x": 1}, key="x")
        with pytest.raises(sw.StepsLost) as told:
            second.read("total")
        assert (told.value.steps, told.value.keys) == (undone, ["y"])
