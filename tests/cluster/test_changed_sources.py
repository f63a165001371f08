"""A warm start whose source has changed is refused, and a program that is only run again goes on."""

import uuid

import numpy as np
import pytest

import stepwise as sw

REFUSAL = r"the warm start of \['w'\] cannot be made.*began from another source"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with sw.local(1, 1, read_roots=tmp_path_factory.getbasetemp()) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def workspace(request, cluster):
    opener, opened = sw.serial if request.param == "serial" else cluster.session, []

    def open_one(**options):
        opened.append(opener(uuid.uuid4().hex, **options))
        return opened[-1]

    yield open_one
    for session in opened:
        session.close()


def save(session, value, name=None):
    g = sw.Graph()
    session.write(g.variable("w", (4,)), value)
    session.write(g.variable("v", (4,)), -value)
    return session.save(keep=name)


def train(session, init):
    session.compile(updates=sw.Graph().variable("w", (4,), init=init).add(1)).run()
    return session.read("w")[0]


@pytest.fixture
def sources(workspace, tmp_path):
    """Each with its value."""
    one, other = workspace(), workspace()
    for day, value in ("monday", 100), ("tuesday", 200):
        save(one, value, day)
        one.export(tmp_path / day)
    save(other, 300)
    return {
        "monday": (sw.init.warm(one.workspace, checkpoint="monday"), 100),
        "tuesday": (sw.init.warm(one.workspace, checkpoint="tuesday"), 200),
        "the last save": (sw.init.warm(one.workspace), 200),
        "another variable": (sw.init.from_checkpoint(one.workspace, "v", "monday"), -100),
        "another workspace": (sw.init.warm(other.workspace), 300),
        "a file": (sw.init.from_file(tmp_path / "monday", "w"), 100),
        "another file": (sw.init.from_file(tmp_path / "tuesday", "w"), 200),
        "another tensor": (sw.init.from_file(tmp_path / "monday", "v"), -100),
    }


@pytest.mark.parametrize("first", ["monday", "a file"])
def test_any_other_source_is_refused_until_the_variable_is_dropped(workspace, sources, first):
    (init, value), trial = sources.pop(first), workspace()
    assert [train(trial, init), train(trial, init)] == [value + 1, value + 2]
    for other, _ in sources.values():
        with pytest.raises(sw.GraphError, match=REFUSAL):
            train(trial, other)
    assert train(trial, 0) == value + 3
    trial.drop("w")
    assert train(trial, sources["tuesday"][0]) == 201


def test_another_name_for_the_same_checkpoint_is_no_change(workspace, sources):
    trial = workspace()
    assert [train(trial, sources[it][0]) for it in ("tuesday", "the last save")] == [201, 202]


@pytest.mark.parametrize("checkpoint", [None, "best"])
def test_a_job_goes_on_whatever_has_become_of_its_source(workspace, checkpoint):
    source, trial = workspace(), workspace()
    save(source, 100, "best")
    init = sw.init.warm(source.workspace, checkpoint=checkpoint)
    train(trial, init)
    source.keep(save(source, 200), "best", replace=True)
    assert train(trial, init) == 102
    source.drop_workspace()
    assert train(trial, init) == 103


def test_so_does_one_that_has_written_over_its_file(workspace, sources, tmp_path):
    trial = workspace()
    train(trial, sources["a file"][0])
    trial.export(tmp_path / "monday")
    assert train(trial, sources["a file"][0]) == 102


def test_a_fork_runs_its_sources_program_and_a_workspace_may_go_on_from_itself(workspace, sources):
    trial = workspace()
    train(trial, sources["monday"][0])
    trial.save(keep="end")
    assert train(workspace(fork=(trial.workspace, "end")), sources["monday"][0]) == 102
    assert train(trial, sw.init.warm(trial.workspace)) == 102


def fork_of(workspace, session):
    return workspace(fork=(session.workspace, session.save(keep="end").id))


@pytest.mark.parametrize("forks", [1, 3])
@pytest.mark.parametrize("first", ["monday", "a file", "cold"])
def test_a_fork_refuses_every_source_but_that_of_its_program(workspace, sources, first, forks):
    init, value = sources.pop(first, (0, 0))
    train(trial := workspace(), init)
    for _ in range(forks):
        trial = fork_of(workspace, trial)
    for other, _ in sources.values():
        with pytest.raises(sw.GraphError, match=REFUSAL):
            train(trial, other)
    assert train(trial, init) == value + 2


def test_a_fork_takes_a_warm_start_from_any_checkpoint_that_it_comes_from(workspace):
    prod = workspace()
    save(prod, 100, "monday"), save(prod, 200, "tuesday")
    trial = workspace(fork=(prod.workspace, "monday"))
    for session in trial, fork_of(workspace, trial):
        with pytest.raises(sw.GraphError, match=REFUSAL):
            train(session, sw.init.warm(prod.workspace, checkpoint="tuesday"))
        assert train(session, sw.init.warm(prod.workspace, checkpoint="monday")) == 101
        assert train(session, sw.init.warm(prod.workspace)) == 102


def test_a_fork_runs_a_program_that_once_reshaped_its_own_last_save(workspace):
    def reshaped(session):
        return sw.init.warm(session.workspace, moved={"w": sw.init.columns(range(4))})

    save(prod := workspace(), 100)
    prod.drop("w")
    assert train(prod, reshaped(prod)) == 101
    trial = fork_of(workspace, prod)
    assert train(trial, reshaped(trial)) == 102
    again = fork_of(workspace, trial)
    assert train(again, reshaped(again)) == 103


def test_the_record_is_in_the_store(tmp_path):
    with sw.local(1, 1, store=tmp_path) as cluster:
        source, trial = cluster.session("prod"), cluster.session("trial")
        save(source, 100, "monday"), save(source, 200, "tuesday")
        train(trial, sw.init.warm("prod", checkpoint="monday"))
        trial.save()
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("trial") as trial:
        with pytest.raises(sw.GraphError, match=REFUSAL):
            train(trial, sw.init.warm("prod", checkpoint="tuesday"))
        assert np.equal(train(trial, sw.init.warm("prod", checkpoint="monday")), 102)
