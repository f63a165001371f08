"""Calls that wait for a store that is away, and others that fail after they have made something."""

import contextlib

import numpy as np
import pytest

import stepwise as sw
from harness import inject


def names(session):
    return {it.name for it in session.variables()}


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_compile_that_has_made_a_variable_raises_outcome_unknown(tmp_path, is_saved):
    """The leader gives up if the workspace has witnesses, and otherwise the client does."""
    with sw.local(1, 1, store=tmp_path / "store") as cluster, cluster.session("model") as session:
        session.compile(updates=sw.Graph().variable("old", ()).add(1)).run()
        if is_saved:
            session.save()
        heal = inject.unmount_store(tmp_path / "store")
        with pytest.raises(sw.OutcomeUnknown) as raised:
            session.compile(sw.Graph().variable("new", ()))
        heal()
        assert raised.value.key is None
        assert session.compile(sw.Graph().variable("new", ())).run().value == 0


def test_connecting_raises_outcome_unknown_once_it_has_begun_a_run(tmp_path):
    with sw.local(1, 1, store=tmp_path / "store") as cluster, cluster.session("model") as session:
        session.compile(updates=sw.Graph().variable("count", ()).add(1)).run()
        heal = inject.unmount_store(tmp_path / "store")
        with pytest.raises(sw.OutcomeUnknown, match="the checkpoint store failed"):
            cluster.session("model", "new")
        heal()
        with cluster.session("model", "new") as later:
            assert later.read("count") == 1


def fail_with(error):
    def fail(*_, **__):
        raise error

    return fail


def test_a_step_whose_variant_is_unconfirmed_is_not_applied(monkeypatch):
    with sw.local(1, 1) as cluster, cluster.session("model") as session:
        g = sw.Graph()
        double = g.input("x", ()) * 2
        step = session.compile(updates=g.variable("count", ()).add(double))
        with monkeypatch.context() as patch:
            patch.setattr(session, "_compile", fail_with(sw.OutcomeUnknown("no leader answered")))
            assert type(step.submit({double: 1}).exception()) is sw.Unavailable
        step.run({double: 1})
        assert session.read("count") == 1


@pytest.mark.parametrize("call", ["read", "write", "compile"])
def test_trouble_after_a_call_has_made_its_variable_is_an_unknown_outcome(monkeypatch, call):
    with sw.local(1, 1) as cluster, cluster.session("model") as session:
        g, trouble = sw.Graph(), fail_with(sw.Unavailable("a shard is away"))
        variable, create = g.variable("new", ()), session._create

        def create_and_meet_trouble(variable):
            create(variable)
            monkeypatch.setattr(session, "_with_snapshot", trouble)
            monkeypatch.setattr(session, "_run", trouble)

        monkeypatch.setattr(session, "_create", create_and_meet_trouble)
        g._compile_checks += [trouble] if call == "compile" else []
        with pytest.raises(sw.OutcomeUnknown):
            getattr(session, call)(variable, *([1] if call == "write" else []))
        assert names(session) == {"new"}


def test_a_read_or_a_write_with_bad_arguments_makes_no_variable():
    with sw.local(1, 1) as cluster, cluster.session("model") as session:
        table = sw.Graph().variable("table", (4,))
        with pytest.raises(sw.InvalidRequest, match="out of range"):
            session.read(table, [4])
        with pytest.raises(sw.InvalidRequest, match="the values have shape"):
            session.write(table, np.ones(5, "float32"))
        ids = sw.Graph().variable("ids", (2,), "int32")
        for values, message in (np.ones(2), "do not convert"), (np.array([0, 2**40]), "do not fit"):
            with pytest.raises(sw.InvalidRequest, match=message):
                session.write(ids, values)
        assert not names(session)


def test_a_write_that_hears_of_a_loss_makes_no_variable():
    with sw.local(1, 1) as cluster, cluster.session("model") as session:
        step = session.compile(updates=sw.Graph().variable("count", ()).add(1))
        checkpoint = session.save()
        step.run()
        with cluster.session("model") as other:
            other.restore(checkpoint)
        with pytest.raises(sw.StepsLost):
            session.write(sw.Graph().variable("new", ()), 1)
        assert names(session) == {"count"}


@pytest.mark.parametrize("call", ["read", "write"])
@pytest.mark.parametrize("kind", [sw.StepsLost, sw.CheckpointError, sw.StepFailed, sw.PlacementError])
def test_a_read_or_a_write_is_refused_outright_only_if_it_has_made_no_variable(monkeypatch, call, kind):
    with sw.local(1, 1) as cluster, cluster.session("model") as session:
        variable, create = sw.Graph().variable("new", ()), session._create

        def create_and_be_refused(variable):
            create(variable)
            monkeypatch.setattr(session, "_with_snapshot", fail_with(kind("the reason")))
            monkeypatch.setattr(session, "_run", fail_with(kind("the reason")))

        monkeypatch.setattr(session, "_create", create_and_be_refused)
        for expected in sw.OutcomeUnknown, kind:
            with pytest.raises(expected, match="the reason"):
                getattr(session, call)(variable, *([1] if call == "write" else []))


@pytest.fixture(params=["serial", "cluster"])
def any_session(request):
    if request.param == "serial":
        with sw.serial() as session:
            yield session
    else:
        with sw.local(1, 1) as cluster, cluster.session("model") as session:
            yield session


@pytest.mark.parametrize("source", ["a small array", "a large array"])
def test_a_step_that_fails_does_not_make_a_dropped_variable_again(any_session, source):
    session, g = any_session, sw.Graph()
    rows = 4 if source == "a small array" else 100_000
    table = g.variable("table", (rows,), init=np.arange(rows, dtype="float32"))
    step = session.compile(table[g.input("ids", (1,), "int64")], g.variable("count", ()).add(1))
    session.drop("table")
    for _ in range(2):
        with pytest.raises(sw.StepFailed):
            step.run({"ids": [rows]})
        assert names(session) == {"count"}
    assert step.run({"ids": [3]}).value == 3
    with pytest.raises(sw.StepFailed):
        step.run({"ids": [rows]})
    assert names(session) == {"count", "table"}


@pytest.mark.parametrize("kind", [sw.GraphError, sw.CheckpointError, sw.StepsLost])
def test_a_check_that_refuses_a_compile_which_has_made_variables_refuses_its_steps_instead(any_session, kind):
    session, g, is_mended = any_session, sw.Graph(), False
    g._compile_checks.append(lambda *_: is_mended or fail_with(kind("the reason"))())
    step = session.compile(updates=g.variable("count", ()).add(1))
    for run in step.run, lambda: step.submit().result():
        with pytest.raises(kind, match="the reason"):
            run()
    is_mended = True
    assert step.run().step == 1


def test_such_a_check_shares_its_steps_time(monkeypatch):
    with sw.serial() as session:
        g, budgets = sw.Graph(), []
        g._compile_checks.append(lambda *_: budgets or fail_with(sw.GraphError("it has no budget"))())
        step = session.compile(g.variable("count", ()))
        monkeypatch.setattr(session, "_budget", lambda: contextlib.nullcontext(budgets.append(1)))
        step.run()
