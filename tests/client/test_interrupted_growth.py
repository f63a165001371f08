"""A growth does what it was asked or nothing, says which, and touches nothing else."""

import pytest
from safetensors.numpy import load_file

import stepwise as sw
from stepwise._session import control


@pytest.fixture(scope="module")
def cluster():
    with sw.local(1, 1) as cluster:
        yield cluster


@pytest.fixture
def session(cluster, request):
    with cluster.session(request.node.name[:40]) as session:
        session.write(sw.Graph().variable("table", (4, 2)), 1.0)
        yield session


def rows(session):
    return {it.name: it.shape[0] for it in session.variables()}


def interrupt(*_):
    raise KeyboardInterrupt


def leave_a_copy(session, factor):
    """As a program does that is killed just before its copy would replace the table."""
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(
            control, "replace", lambda *_: interrupt(patch.setattr(control, "drop_variable", interrupt))
        )
        session.grow("table", factor)
    assert sorted(rows(session).values()) == [4, 4 * factor]


def test_a_variable_with_a_tilde_stays(session):
    session.write(sw.Graph().variable("~table", (4, 2)), 7.0)
    session.grow("table", 2)
    assert rows(session) == {"table": 8, "~table": 4}


def test_an_interrupt_leaves_no_copy(session, monkeypatch):
    monkeypatch.setattr(control, "replace", interrupt)
    with pytest.raises(KeyboardInterrupt):
        session.grow("table", 2)
    assert rows(session) == {"table": 4}


def test_a_copy_that_is_left_is_not_exported_and_the_next_growth_drops_it(cluster, session, tmp_path):
    leave_a_copy(session, 3)
    session.save(keep="night")
    sw.serving.export(cluster.store, session.workspace, tmp_path / "export", "night")
    session.export(tmp_path / "file")
    assert list(sw.serving.load(tmp_path / "export")) == list(load_file(tmp_path / "file")) == ["table"]
    session.grow("table", 2)
    assert rows(session) == {"table": 8}


def test_another_sessions_copy_is_not_installed(cluster, session, monkeypatch):
    def replace(*arguments, replace=control.replace):
        with cluster.session(session.workspace) as other:
            leave_a_copy(other, 3)
        replace(*arguments)

    monkeypatch.setattr(control, "replace", replace)
    with pytest.raises((sw.InvalidRequest, sw.CheckpointError)):
        session.grow("table", 2)
    assert rows(session) == {"table": 4}


def test_a_failure_of_the_last_save_does_not_deny_the_growth(session, monkeypatch):
    def save(self, save=session.save):
        if rows(self)["table"] > 4:
            raise sw.Unavailable("a shard is out of reach")
        return save()

    monkeypatch.setattr(type(session), "save", save)
    with pytest.raises(sw.OutcomeUnknown, match="has grown"):
        session.grow("table", 2)
