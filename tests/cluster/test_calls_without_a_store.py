"""Calls that wait for a store that is away, and others that fail after they have made something."""

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue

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
        assert not names(session)


@known_issue("refused_call_keeps_the_variables_that_it_made")
def test_a_step_that_fails_does_not_make_a_dropped_variable_again():
    with sw.local(1, 1) as cluster, cluster.session("model") as session:
        g = sw.Graph()
        step = session.compile(g.variable("table", (4,))[g.input("ids", (1,), "int64")])
        session.drop("table")
        with pytest.raises(sw.StepFailed):
            step.run({"ids": [4]})
        expect_fixed(not names(session), "the variable is there again")


@known_issue("training_stops_if_the_store_goes_just_after_a_save")
def test_training_goes_on_though_the_store_goes_just_after_a_save(tmp_path):
    with sw.local(2, 2, machines=4, store=tmp_path / "store") as cluster, cluster.session("model") as session:
        step = session.compile(updates=sw.Graph().variable("count", ()).add(1))
        step.run()
        session.save()
        heal = inject.unmount_store(tmp_path / "store")
        error = step.submit().exception()
        heal()
    expect_fixed(error is None, f"the next step got {error!r}")
