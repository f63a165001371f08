"""What a session is told of rollbacks and of its history is true, and is of its own workspace."""

import shutil

import pytest

import stepwise as sw
from stepwise._session import control


def counter(session):
    count = sw.Graph().variable("count", (), "int64")
    return session.compile(count, count.add(1))


def lose_a_step(session, operator):
    step, checkpoint = counter(session), operator.save()
    step.run()
    operator.restore(checkpoint)
    return step


def told(step):
    with pytest.raises(sw.StepsLost) as lost:
        step.run()
    return lost.value


def test_another_workspaces_loss_cannot_hide_a_sessions_own(cluster):
    with cluster.session("one") as one, cluster.session("other") as other:
        with cluster.session("one") as operator:
            foreign = told(lose_a_step(one, operator))
        with cluster.session("other") as operator:
            step = lose_a_step(other, operator)
        with pytest.raises(sw.InvalidRequest, match="another's: 'one'"):
            other.acknowledge(foreign)
        assert [loss.workspace for loss in told(step).losses] == ["other"]


def test_a_loss_that_has_not_happened_cannot_be_acknowledged(cluster):
    with cluster.session("early") as session, pytest.raises(sw.InvalidRequest, match="no such loss"):
        session.acknowledge(sw.Loss(1, 0, [], [], True, "made up"))


@pytest.mark.parametrize("run", ["unnamed-experiment", None])
def test_a_run_is_told_of_losses_between_its_sessions_whatever_its_name(cluster, run):
    workspace = f"between-{run}"
    with cluster.session(workspace, run=run) as first:
        step, checkpoint = counter(first), first.save()
        step.run(key="batch")
    with cluster.session(workspace) as operator:
        operator.restore(checkpoint)
    with cluster.session(workspace, run=first.run) as second:
        lost = told(counter(second))
        assert lost.keys == ["batch"]
        second.acknowledge(lost)
    with cluster.session(workspace, run=first.run) as third:
        assert counter(third).run(key="batch").value == 0


@pytest.mark.parametrize("last", [0, 1, 2])
def test_steps_that_a_restore_brought_back_are_not_said_to_be_undone(cluster, last):
    with cluster.session(f"back-{last}") as session, cluster.session(f"back-{last}") as operator:
        step, checkpoints = counter(session), []
        for _ in range(3):
            step.run(), step.run()
            checkpoints.append(session.save())
        operator.restore(checkpoints[0])
        operator.restore(checkpoints[last])
        lost, standing = told(step), [commit.step for commit in session.history()]
        assert lost.restored_step == standing[-1] and standing + lost.steps == [1, 2, 3, 4, 5, 6]


def test_losses_of_the_same_steps_share_their_keys(cluster):
    with cluster.session("shared-keys") as session:
        step, early = counter(session), session.save()
        step.run(key="first batch"), step.run(key="second batch")
        late = session.save()
        for checkpoint in (early, late, early):
            session.restore(checkpoint)
        step.run(key="first batch")
        one, _, other = session.losses()
        assert one.keys == ["first batch", "second batch"] and other.keys_to_redo == ["second batch"]
        assert one.keys[1] is other.keys[1] is other.keys_to_redo[0]


def test_the_history_is_of_one_timeline_even_if_a_rollback_comes_between_its_pages(cluster, monkeypatch):
    with cluster.session("pages") as session, cluster.session("pages") as trainer:
        step = counter(trainer)
        step.run(key="saved")
        checkpoints, ask = [trainer.save()], control.history
        step.run(key="again")

        def ask_and_roll_back(connection, after):
            page = ask(connection, after=after)[:2]
            if checkpoints:
                trainer.restore(checkpoints.pop())
                step.run(key="again")
            return page

        monkeypatch.setattr(sw._core, "HISTORY_PAGE", 2)
        monkeypatch.setattr(control, "history", ask_and_roll_back)
        assert session.history() == [(1, "saved"), (3, "again")]


def test_no_step_overtakes_one_whose_variant_could_not_be_compiled(cluster, monkeypatch):
    with cluster.session("variant") as session:
        g = sw.Graph()
        digits, digit = g.variable("digits", (), "int64"), g.input("x", (), "int64") + 0
        step = session.compile(updates=digits.assign(digits * 10 + digit))

        def unavailable(*_):
            raise sw.Unavailable("a shard is away")

        with monkeypatch.context() as outage:
            outage.setattr(session, "_compile", unavailable)
            futures = [step.submit({digit: 1}), step.submit({"x": 2})]
        assert all(isinstance(future.exception(), sw.Unavailable) for future in reversed(futures))
        step.run({digit: 1}), step.run({"x": 2})
        assert session.read(digits) == 12


def test_a_loss_of_a_namesake_on_another_cluster_cannot_be_acknowledged():
    with sw.local(1, 1) as first, sw.local(1, 1) as second:
        here, there, operator = first.session(), second.session(), second.session()
        loss = here.restore(here.save())
        operator.restore(operator.save())
        with pytest.raises(sw.InvalidRequest, match="not this workspace's"):
            there.acknowledge(loss)
        with pytest.raises(sw.StepsLost):
            there.save()


def test_nor_can_that_of_a_cluster_on_a_copy_of_the_store(tmp_path):
    with sw.local(1, 1, store=tmp_path / "first") as cluster:
        saved = cluster.session().save()
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    with (
        sw.local(1, 1, store=tmp_path / "first") as first,
        sw.local(1, 1, store=tmp_path / "second") as second,
    ):
        here, there = first.session(), second.session()
        loss, step = here.restore(saved), lose_a_step(there, second.session())
        with pytest.raises(sw.InvalidRequest, match="not this workspace's"):
            there.acknowledge(loss)
        assert told(step).generation == loss.generation


def test_a_retry_whose_variant_cannot_be_compiled_is_not_told_that_it_was_not_applied(cluster, monkeypatch):
    g = sw.Graph()
    amount = g.input("x", (), "int64") + 0
    update = g.variable("total", (), "int64").add(amount)

    def unavailable(*_):
        raise sw.Unavailable("a shard is away")

    with cluster.session("retry", run="night") as session:
        session.compile(updates=update).run({amount: 1}, "first")
    with cluster.session("retry", run="night") as session:
        step = session.compile(updates=update)
        with monkeypatch.context() as outage:
            outage.setattr(session, "_compile", unavailable)
            for attempt in (step.run, lambda *arguments: step.submit(*arguments).result()):
                with pytest.raises(sw.OutcomeUnknown) as unknown:
                    attempt({amount: 1}, "first")
        step.run({amount: 1}, unknown.value.key)
        assert session.read("total") == 1


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_compile_is_told_of_a_loss_that_undid_the_drop_of_its_variable(cluster, is_saved):
    with cluster.session(f"unheard-{is_saved}") as session, cluster.session(session.workspace) as operator:
        early, step, late = session.save(), counter(session), session.save()
        step.run()
        session.drop("count")
        operator.restore(late if is_saved else early)
        with pytest.raises(sw.StepsLost) as lost:
            session.compile(sw.Graph().variable("count", (2,), init=100))
        session.acknowledge(lost.value)
        assert step.run().value == 0


def test_a_restore_keeps_a_variable_that_its_checkpoint_lacks_at_its_first_value(session):
    checkpoint = session.save()
    session.compile(updates=sw.Graph().variable("late", (), "int64", init=100).add(1)).run()
    reader = session.compile(sw.Graph().variable("late", (), "int64"))
    assert session.restore(checkpoint).undone_drops == []
    assert reader.run().value == 100


def test_a_restored_variable_does_not_take_the_shards_of_its_successor(session):
    first = sw.Graph().variable("table", (6,), init=1, shards=2)
    step, checkpoint = session.compile(first.sum()), session.save()
    session.drop("table")
    session.read(sw.Graph().variable("table", (6,), shards=3))
    session.restore(checkpoint)
    assert step.run().value == 6


@pytest.mark.parametrize("kind", ["serial", "cluster"])
def test_a_step_that_is_run_again_does_not_use_a_variable_that_was_made_after_it(cluster, kind):
    with sw.serial() if kind == "serial" else cluster.session("successor") as session:
        g = sw.Graph()
        session.read(total := g.variable("total", (), "int64"))
        checkpoint = session.save()
        step = session.compile(updates=total.add(g.variable("amount", (), "int64", init=1)))
        step.run(key="first")
        session.drop("amount")
        session.read(sw.Graph().variable("amount", (), "int64", init=100))
        loss = session.restore(checkpoint)
        assert (loss.keys_to_redo, loss.undone_drops) == (["first"], ["amount"])
        step.run(key="first")
        assert session.read(total) == 1


def test_a_restore_lists_no_earlier_loss(cluster, monkeypatch):
    with cluster.session("restored") as session:
        sw.nn.KeyedEmbedding(g := sw.Graph(), "items", 64, 4)
        session.compile([it[[0]] for it in g.variables.values() if it.ndim])
        lose_a_step(session, session)
        monkeypatch.setattr(session, "losses", lambda: pytest.fail("it listed every loss"))
        lose_a_step(session, session)
        assert session.read("count") == 0
