"""What a workspace records of its tables refuses wrong programs, and no right one."""

import numpy as np
import pytest

import stepwise as sw


@pytest.fixture
def nights():
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        yield monday, tuesday


def error_of(function, *args):
    try:
        function(*args)
    except (sw.GraphError, sw.StepFailed) as error:
        return str(error)
    return ""


def train_by_key(session, init=None):
    table = sw.nn.KeyedEmbedding(sw.Graph(init=init), "items", 64, 2)
    loss = table(np.arange(8)).sum() + sw.square(table.weight).sum()
    session.compile(updates=sw.optim.Adagrad().minimize(loss)).run()
    session.save()


def test_an_upgraded_table_outlives_its_source(nights):
    monday, tuesday = nights
    train_by_key(monday)
    train_by_key(tuesday, sw.init.warm("monday"))
    # The last release made neither.
    for name in "items/taken", "items/adagrad/resets":
        tuesday.drop(name)
    monday.drop_workspace()
    assert not error_of(train_by_key, tuesday, sw.init.warm("monday"))


def test_state_is_not_stale_because_a_count_began_afresh(nights):
    train_by_key(nights[0])
    error = error_of(train_by_key, nights[1], sw.init.warm("monday", new="*/admitted"))
    assert not error, error


def test_a_scaled_plain_table_cannot_start_from_one_by_key(nights):
    train_by_key(nights[0])
    table = sw.Graph(init=sw.init.warm("monday")).variable("items", (64, 2))
    assert error_of(nights[1].compile, (table * 2)[np.arange(8)]), "it was accepted"


def test_a_dropped_variable_does_not_start_from_what_a_name_was(nights):
    source, session = nights

    def teacher():
        g, best = sw.Graph(), sw.init.from_checkpoint("monday", "w", "best")
        return (
            session.compile([g.variable(it, (), init=best) for it in ("student", "teacher")]).run().value[1]
        )

    source.write(w := sw.Graph().variable("w", ()), 1)
    source.save(keep="best")
    assert teacher() == 1
    source.write(w, 2)
    source.keep(source.save(), "best", replace=True)
    session.drop("teacher")
    assert error_of(teacher) or teacher() == 2, "it has the old values"


def test_one_fields_table_grows_beside_another(nights):
    def train(session, sizes, init=None):
        ids = (g := sw.Graph(init=init)).input("ids", (None, 2), "int64") % np.array(sizes)
        loss = sum(g.variable(f"field{at}", (n, 2))[ids[:, at]].sum() for at, n in enumerate(sizes))
        session.compile(updates=sw.optim.SGD().minimize(loss)).run({"ids": [[1, 2]]})
        session.save()

    train(nights[0], [100, 30])
    error = error_of(train, nights[1], [100, 60], sw.init.warm("monday", moved={"field1": "repeat"}))
    assert not error, error


def test_a_body_trains_before_its_new_head_is_declared(nights):
    def train():
        w = (g := sw.Graph(init=sw.init.warm("monday", new="head"))).variable("w", ())
        nights[1].compile(updates=sw.optim.SGD().minimize(w * w)).run()
        nights[1].compile(updates=sw.optim.SGD().minimize(w * g.variable("head", ()))).run()

    nights[0].write(sw.Graph().variable("w", ()), 1)
    nights[0].save()
    assert not error_of(train)


def test_a_metric_begins_afresh_though_it_is_named_after_a_variable(nights):
    def count(session, init=None):
        weight = (g := sw.Graph(init=init)).variable("ctr", ())
        auc = sw.metrics.StreamingAUC(g, "ctr/auc", 16)
        session.compile(weight, auc.update([0, 1], [0.2, 0.7])).run()
        session.save()
        return session.read(auc.counts).sum()

    assert count(nights[0]) == count(nights[1], sw.init.warm("monday")) == 2
