"""A program that is run again passes over what it has done, and is told the truth about the rest."""

import contextlib
import os
import signal

import pytest
from fit_programs import ROWS, Crash, adding, counting, crash, once, write
from waiting import eventually

import stepwise as sw


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with sw.local(1, 1, read_roots=tmp_path_factory.getbasetemp()) as cluster:
        yield cluster


@pytest.mark.parametrize("has_callback", [False, True])
@pytest.mark.parametrize("is_named", [False, True])
def test_a_call_with_fewer_steps_leaves_later_batches_to_the_call_that_asks_for_them(
    cluster, has_callback, is_named
):
    early, late, workspace = [], [], f"stages-{has_callback}-{is_named}"

    def program(session, fails_at):
        def note(index, _):
            late.append(index)
            if index == fails_at:
                crash()

        step, first = adding(session), (lambda index, _: early.append(index)) if has_callback else None
        sw.fit(step, 20, steps=8, name="stages", on_result=first)
        sw.fit(step, 20, name="stages", on_result=note)

    with cluster.session(workspace, "night" if is_named else None) as session:
        with pytest.raises(Crash):
            program(session, 10)
        assert session.read("total") == 20
        with cluster.session(workspace, "night") if is_named else session as again:
            program(again, None)
    assert (early, late) == (list(range(8)) * has_callback, list(range(8, 20)))


def test_a_finished_loop_does_not_return_a_final_save_that_the_store_has_lost(tmp_path):
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w", "night") as session:
        step = adding(session)
        lost = sw.fit(step, 3, name="first").checkpoint
        parts = list(tmp_path.glob("workspaces/*/parts/*/*"))
        step.run()
        session.save(full=True)
        assert parts and sw.fit(step, 3, name="first").checkpoint == lost
        for part in parts:
            part.unlink()
        with pytest.warns(RuntimeWarning, match="is damaged"):
            whole = sw.fit(step, 3, name="first").checkpoint
        session.restore(whole)
        assert whole.ends_loop and session.read("total") == 4


def lose_shards(cluster, session):
    known = len(session.losses())
    homes = {home for info in session.variables() for home in info.homes}
    for task in cluster.nodes("parameter"):
        if task.name in homes:
            os.kill(task.pid, signal.SIGKILL)
    eventually(lambda: len(session.losses()) > known)


@pytest.mark.parametrize("reserve", [0, 2])
def test_a_growth_that_stands_leaves_a_later_loss_to_the_loop(reserve):
    def program(session, on_result=None):
        old, g = sw.Graph().variable("table", (4,), "int64"), sw.Graph()
        session.grow(old, 2, reserve=reserve)
        step = session.compile(updates=g.variable("table", (8 - reserve,), "int64").add(1))
        sw.fit(step, 10, 1, save_every=None, on_result=on_result)

    with sw.local(1, 1) as cluster:
        with cluster.session("w", "night") as session:
            session.read(sw.Graph().variable("table", (4,), "int64"))
            with pytest.raises(Crash):
                program(session, lambda index, _: index == 5 and crash())
            lose_shards(cluster, session)
        with cluster.session("w", "night") as session:
            with pytest.raises(sw.StepsLost):
                session.grow("table", 2)
            program(session)
            assert session.read("table").tolist() == [10] * (8 - reserve)


def test_a_loss_lets_no_other_growth_pass_for_the_one_that_stands(cluster):
    def hashed(rows):
        table = sw.Graph().variable("table", (rows,))
        ids = sw.hash(table.graph.input("x", (None,), "int64")) % rows
        return table, sw.optim.SGD(0.1).minimize(table[ids].sum())

    with cluster.session("other growths") as session, cluster.session(session.workspace) as other:
        table, update = hashed(100)
        session.compile(updates=update).run({"x": [7]})
        session.grow(table, 2)
        assert "table/hashed" in [it.name for it in session.variables()]
        grown = session.save()
        session.compile(updates=hashed(200)[1]).run({"x": [7]})
        other.restore(grown)
        session.grow(table, 2)
        # Another reserve would take these to its size too.
        for factor, reserve in [(3, None), (5, None), (3, 50)]:
            with pytest.raises((sw.StepsLost, sw.GraphError)):
                session.grow(table, factor, reserve=reserve)
        with pytest.raises(sw.StepsLost):
            session.read("table")


@pytest.mark.parametrize("order", ["between", "shallow first", "deep first"])
def test_a_loop_blames_the_rollback_that_undid_the_steps_before_it(cluster, monkeypatch, order):
    with cluster.session(f"blame {order}") as session, cluster.session(session.workspace) as other:
        step = adding(session)
        step.run()
        deep = session.save(keep="deep")
        step.run()
        shallow = session.save(keep="shallow")
        history = session._outline

        def late_history():
            monkeypatch.undo()
            other.restore(deep)
            return history()

        def roll_back(index, _):
            if index == 2 and not other.losses():
                other.restore(deep if order == "deep first" else shallow)
                if order == "between":
                    monkeypatch.setattr(session, "_outline", late_history)
                elif order == "shallow first":
                    other.restore(deep)
                else:
                    other.compile(updates=sw.Graph().variable("more", ()).add(1)).run()
                    other.restore(other.save())

        with pytest.raises(
            sw.StepsLost, match=f"a rollback to step {deep.step} undid steps from before"
        ) as it:
            sw.fit(step, 10, 1, on_result=roll_back)
        assert [loss.generation for loss in it.value.losses] == [loss.generation for loss in other.losses()]


def crash_and_lose_batches(cluster, workspace, program):
    with pytest.raises(Crash), cluster.session(workspace, "night") as session:
        program(session, once(3, crash))
    with cluster.session(workspace) as operator:
        operator.restore(operator.checkpoints()[-1])


@pytest.mark.filterwarnings("ignore:a rollback also undid", "ignore:the run has already")
@pytest.mark.parametrize("source", ["pass", "new files", "function", "iterator"])
@pytest.mark.parametrize("goes_on", [False, True])
def test_only_a_loop_with_no_batch_left_leaves_the_loss_to_its_programs_later_one(
    cluster, tmp_path, source, goes_on
):
    workspace, folder = f"later {source} {goes_on}", write(tmp_path / "logs" / "1", id=range(ROWS)).parent
    if source == "new files":
        with cluster.session(workspace) as session:
            sw.fit(*counting(session, folder, rows=2 * ROWS, only_new=True))
        write(folder / "2", id=range(ROWS, 2 * ROWS))

    def program(session, on_result=None):
        new = {"rows": 2 * ROWS, "only_new": True} if source == "new files" else {}
        step, data = counting(session, folder, **new)
        others = {"function": lambda index: {} if index < 20 else None, "iterator": ({} for _ in range(20))}
        sw.fit(step, others.get(source, data), steps=5 if goes_on and on_result else None)
        if source == "pass":
            data.restart(session)
            sw.fit(step, data, on_result=on_result)
        else:
            sw.fit(adding(session), 10, on_result=on_result)

    crash_and_lose_batches(cluster, workspace, program)
    outcome = pytest.raises(sw.StepsLost, match="not this loop's") if goes_on else contextlib.nullcontext()
    with cluster.session(workspace, "night") as session, outcome:
        program(session)
        assert set(session.read("seen").tolist()) == {2 if source == "pass" else 1}
        assert source == "pass" or session.read("total") == 10


class Loader:
    """Like PyTorch's with several workers, each of which ends with a short batch."""

    def __init__(self, batches):
        self.batches = batches

    def __len__(self):
        return 7

    def __iter__(self):
        return ({} for _ in range(self.batches))


@pytest.mark.parametrize("is_rerun", [False, True])
def test_a_loader_that_gives_more_batches_than_its_length_has_them_all_replayed(cluster, is_rerun):
    with cluster.session(f"loader {is_rerun}") as session, cluster.session(session.workspace) as operator:
        step, empty = adding(session), operator.save()
        if is_rerun:
            sw.fit(step, Loader(9), name="loop", final_save=False)
            operator.restore(empty)
            with pytest.raises(sw.StepsLost, match="past the end of this call"):
                sw.fit(step, Loader(8), name="loop")
        roll_back = None if is_rerun else once(8, lambda: operator.restore(empty))
        assert sw.fit(step, Loader(9), name="loop", on_result=roll_back).lost_steps == 9
        assert session.read("total") == 9
