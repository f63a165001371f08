"""A loop does not count batches whose work has gone with a dropped variable."""

import pytest

import stepwise as sw
from harness import folders


def train(session, steps=3, name="night", variables=("t",), **options):
    g = sw.Graph()
    updates = [g.variable(it, (256, 4), **options).add(1) for it in variables]
    return sw.fit(session.compile(updates=updates), steps, name=name)


def value(session, name="t"):
    return session.read(name).max()


def test_a_finished_loop_is_refused_until_its_variable_is_back(session):
    checkpoint = train(session).checkpoint
    session.drop("t")
    for _ in range(2):
        with pytest.raises(
            sw.InvalidRequest, match=r"\['t'\] had been trained by the loop .* and then dropped"
        ):
            train(session)
    session.restore(checkpoint)
    assert (train(session).resumed_from, value(session)) == (3, 3)


def test_so_is_one_that_counts_and_under_a_new_name_it_does_so_afresh(session):
    train(session, trainable=False)
    session.drop("t")
    with pytest.raises(sw.InvalidRequest, match="and then dropped"):
        train(session, trainable=False)
    train(session, name="again", trainable=False)
    assert value(session) == 3


@pytest.mark.parametrize("is_remade_first", [False, True])
def test_so_is_one_whose_drop_has_been_forgotten(tmp_path, is_remade_first):
    def remake():
        session.compile(sw.Graph().variable("t", (256, 4)).sum()).run()

    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w", "run") as session:
        train(session), train(session, name="other", variables="u")
        session.drop("t")
        if is_remade_first:
            remake()
        # The ledger remembers 256 KiB of names.
        names, g = [f"{it:0250}" for it in range(1200)], sw.Graph()
        session.compile(updates=[g.variable(it, ()).add(1) for it in names]).run()
        for name in names:
            session.drop(name)
        remake()
        session.save()
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("w", "run") as session:
        assert train(session, name="other", variables="u").resumed_from == 3
        with pytest.raises(sw.InvalidRequest, match="and then dropped"):
            train(session, 5)


def test_a_program_may_drop_a_variable_between_two_calls_of_a_loop(session):
    train(session, variables="tu")
    session.drop("t")
    train(session, 5, variables="tu")
    train(session, 5, variables="tu")
    assert (value(session), value(session, "u")) == (2, 5)


@pytest.mark.parametrize("steps", [3, 5])
@pytest.mark.parametrize("then", ["nothing", "a save", "a new leader"])
def test_a_later_program_of_the_run_is_refused(tmp_path, steps, then):
    with sw.local(1, 1, masters=3 if then == "a new leader" else 1) as cluster:
        with cluster.session("w", "run") as session:
            train(session, variables="tu")
        with cluster.session("w") as operator:
            operator.drop("t")
            if then == "a save":
                operator.write(sw.Graph().variable("t", (256, 4)), 0)
                operator.save()
            elif then == "a new leader":
                cluster.restart(cluster.leader())
        with cluster.session("w", "run") as session:
            with pytest.raises(sw.InvalidRequest, match="and then dropped"):
                train(session, steps, variables="tu")
            assert value(session, "u") == 3


def test_first_values_do_not_stand_in_for_a_final_save_that_is_lost(tmp_path):
    with sw.local(1, 1, store=tmp_path) as cluster:
        with cluster.session("w", "run") as session:
            train(session)
            for part in folders.parts(tmp_path):
                part.unlink()
            session.write(sw.Graph().variable("rate", ()), 0.1)
            session.drop("t")
        with cluster.session("w", "run") as session:
            saved = session.checkpoints()
            with pytest.raises(sw.InvalidRequest, match="and then dropped"):
                train(session)
            assert [it for it in session.checkpoints() if it.ends_loop and it not in saved] == []


def test_an_optimizers_state_may_be_dropped(cluster):
    def program(steps):
        with cluster.session("dropped state", "run") as session:
            w = sw.Graph().variable("w", (4,), init=1)
            sw.fit(session.compile(updates=sw.optim.Adagrad(0.1).minimize(w.sum())), steps)
            for state in (it.name for it in session.variables() if it.name.startswith("w/")):
                session.drop(state)
            return value(session, "w")

    first = program(3)
    assert program(3) == first
    assert program(4) == pytest.approx(first - (1 - program_of_one_step()))


def program_of_one_step():
    with sw.serial() as session:
        w = sw.Graph().variable("w", (4,), init=1)
        session.compile(updates=sw.optim.Adagrad(0.1).minimize(w.sum())).run()
        return value(session, "w")


def test_a_program_that_drops_a_head_between_two_loops_can_be_run_again(cluster, tmp_path):
    with cluster.session("two loops", "run") as session:
        train(session, name="first", variables=("t", "head"))
        session.drop("head")
        train(session, 2, name="second")
    with cluster.session("two loops", "run") as session:
        train(session, name="first", variables=("t", "head"))
        score = session.compile(sw.Graph().variable("head", (256, 4)).sum())
        for use in (lambda: session.read("head"), lambda: session.export(tmp_path / "model"), score.run):
            with pytest.raises(sw.InvalidRequest, match="'head' was dropped after the loop 'run/first/'"):
                use()
        session.drop("head")
        train(session, 4, name="second")
        assert value(session) == 7


def test_a_table_that_has_grown_was_not_dropped(cluster):
    def night(rows):
        with cluster.session("grown", "run") as session:
            table = sw.Graph().variable("table", (rows, 2))
            ids = sw.hash(table.graph.constant([7], "int64")) % rows
            sw.fit(session.compile(updates=table.scatter_add(ids, 1.0)), 3, name=f"{rows}")
            session.grow(table, 2)
            return session._outline().remade, value(session, "table")

    assert [night(8), night(16)] == [([], 3), ([], 6)]
