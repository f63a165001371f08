"""A pass is planned alike, whatever came before or into the compile of its step."""

import contextlib

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue
from test_data_columns import write
from waiting import eventually

import stepwise as sw

ROWS = 20


def model(folder, init=None, name="logs"):
    g = sw.Graph(init=init)
    times, users = g.variable("times", 3 * ROWS), sw.nn.Embedding(g, "users", 50, 1)
    columns = {"id": "int64", "user": sw.data.hashed(50)}
    batch = (data := sw.data.parquet(g, name, folder, columns, 10, only_new=True)).batch()
    return sw.optim.SGD(1).minimize(users(batch["user"]).sum() - times[batch["id"]].sum()), data


def add(folder, *days):
    for day in days:
        ids = np.arange(ROWS) + ROWS * day
        write(folder / f"{day}.parquet", {"id": ids, "user": ids})
    return folder


def train(session, update, data):
    sw.fit(session.compile(updates=update), data)
    return session.read("times").reshape(3, ROWS).mean(1).tolist()


def test_a_warm_start_that_is_run_again_after_a_loss_still_passes_over_its_sources_files(tmp_path):
    def crash(*_):
        raise KeyboardInterrupt

    logs, options = tmp_path / "logs", {"data": tmp_path / "cluster", "read_roots": tmp_path}
    with sw.local(1, 1, **options) as cluster:
        train(cluster.session("monday"), *model(add(logs, 0)))
        update, data = model(add(logs, 1), sw.init.warm("monday"))
        with pytest.raises(KeyboardInterrupt):
            sw.fit(cluster.session("tuesday", "night").compile(updates=update), data, on_result=crash)
        cluster.restart(next(it.machine for it in cluster.nodes() if it.name == "parameter-0"))
        session = cluster.session("tuesday", "night")
        eventually(session.losses)
        assert train(session, *model(logs, sw.init.warm("monday"))) == [1, 1, 0]


@pytest.mark.parametrize("name", ["logs", "renamed"])
def test_files_may_be_called_read_before_a_warm_start_is_compiled(tmp_path, name):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        train(monday, *model(add(tmp_path, 0)))
        update, data = model(add(tmp_path, 1, 2), sw.init.warm("monday"), name)
        data.resume(tuesday, already_read=["0.parquet", "1.parquet"])
        tuesday.compile(data._graph.variables["times"][data.batch()["id"]])
        assert train(tuesday, update, data) == [1, 0, 1]


@pytest.mark.parametrize("has_weights", [False, True])
def test_but_that_never_costs_a_model_with_a_new_layer_its_sources_record(tmp_path, has_weights):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        train(monday, *model(add(tmp_path, 0)))
        update, data = model(add(tmp_path, 1, 2), sw.init.warm("monday", new=["extra"]))
        updates = [update, data._graph.variable("extra", ()).add(1)]
        if has_weights:
            tuesday.read(data._graph.variables["times"])
        data.resume(tuesday, already_read="1.parquet")
        with pytest.raises(sw.InvalidRequest, match=r"after the compile|no whole record"):
            train(tuesday, updates, data)


def test_a_feature_may_be_added_beside_a_dataset_that_nothing_reads_yet(tmp_path):
    def night(session, table):
        g, columns = sw.Graph(), {"user": sw.data.hashed(50, reserve=1)}
        held_out, logs = (sw.data.parquet(g, it, tmp_path, columns, 10) for it in ("held out", "logs"))
        users = sw.nn.Embedding(g, table, 50, 1)
        return [session.compile(users(it.batch()["user"])).run().value.shape for it in (logs, held_out)]

    add(tmp_path, 0)
    with sw.serial() as session:
        assert night(session, "users") == night(session, "new") == [(10, 1)] * 2


@pytest.mark.parametrize(("already_read", "times"), [([], [1, 1, 0]), (["0.parquet"], [0, 1, 0])])
def test_new_weights_beside_a_frozen_source_must_be_told_which_files_are_theirs(
    tmp_path, already_read, times
):
    with sw.serial("teacher") as teacher, sw.serial("student") as student:
        train(teacher, *model(add(tmp_path, 0)))
        g, columns = sw.Graph(), {"id": "int64", "user": sw.data.hashed(50)}
        batch = (data := sw.data.parquet(g, "logs", add(tmp_path, 1), columns, 10, only_new=True)).batch()
        taught = sw.nn.Embedding(g, "users", 50, 1, init=sw.init.warm("teacher"))(batch["user"])
        loss = sw.stop_gradient(taught).sum() - g.variable("times", 3 * ROWS)[batch["id"]].sum()
        update = sw.optim.SGD(1).minimize(loss)
        student.compile(loss)
        with pytest.raises(sw.InvalidRequest, match="until the step that trains"):
            data.resume(student, already_read=already_read)
        with pytest.raises(sw.InvalidRequest, match="made apart from its record"):
            train(student, update, data)
        data.resume(student, already_read=already_read)
        assert train(student, update, data) == times


def night_with_scores(session, folder, day, init, steps=None, scorer=None):
    """Its scores have a weight that training does not use. Another session may be the one to ask for them."""
    update, data = model(add(folder, day), init)
    sw.fit(session.compile(updates=update), data, steps=steps)
    (scorer or session).compile(sw.Graph(init=init).variable("temperature", ()) + 0).run()
    session.save()
    return session.read("times").reshape(3, ROWS).mean(1).tolist()


@pytest.mark.parametrize("then", ["the same workspace", "a fork", "a warm start", "a rerun"])
def test_a_weight_that_only_scoring_uses_leaves_the_record_whole(tmp_path, then):
    warm = sw.init.warm("monday")
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        night_with_scores(monday, tmp_path, 0, None)
        if then == "a rerun":
            assert night_with_scores(tuesday, tmp_path, 1, warm, steps=1) == [1, 0.5, 0]
        night_with_scores(tuesday, tmp_path, 1, warm)
        fork = ("tuesday", tuesday.save(keep="end")) if then == "a fork" else None
        with sw.serial("wednesday", fork=fork) as wednesday:
            session = wednesday if then in ("a fork", "a warm start") else tuesday
            init = sw.init.warm("tuesday") if then == "a warm start" else warm
            assert night_with_scores(session, tmp_path, 2, init) == [1, 1, 1]


@known_issue("weight_of_a_scoring_program_spoils_the_record_of_files")
def test_and_so_does_one_of_another_program(tmp_path):
    warm, times = sw.init.warm("monday"), None
    with sw.local(1, 1, read_roots=tmp_path) as cluster:
        night_with_scores(cluster.session("monday"), tmp_path, 0, None)
        night_with_scores(cluster.session("tuesday"), tmp_path, 1, warm, scorer=cluster.session("tuesday"))
        with contextlib.suppress(sw.InvalidRequest):
            times = night_with_scores(cluster.session("tuesday"), tmp_path, 2, warm)
    expect_fixed(times == [1, 1, 1], "the next night was refused")


@pytest.mark.parametrize("is_compiled_first", [False, True])
def test_but_a_trained_weight_that_scoring_sets_back_is_refused(tmp_path, is_compiled_first):
    warm = sw.init.warm("monday")
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        night_with_scores(monday, tmp_path, 0, None)
        night_with_scores(tuesday, tmp_path, 1, warm)
        update, data = model(add(tmp_path, 2), warm)
        if is_compiled_first:
            tuesday.compile(updates=update)
        tuesday.drop("times")
        tuesday.compile(data._graph.variables["times"].sum())
        with pytest.raises(sw.InvalidRequest, match=r"less of 1\.parquet"):
            train(tuesday, update, data)


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize(("first", "own", "other"), [(None, "integer", "text"), ("text", "text", "integer")])
def test_ids_cannot_overrule_the_form_that_a_model_was_trained_with(tmp_path, is_warm, first, own, other):
    def night(session, day, ids, name="logs"):
        write(file := tmp_path / f"{day}.parquet", {"user": [42], "day": [day]})
        g = sw.Graph(init=sw.init.warm("monday") if is_warm and day else None)
        data = sw.data.parquet(g, name, file, {"user": sw.data.hashed(999, ids=ids)}, 1)
        sw.fit(session.compile(updates=g.variable("seen", 999).scatter_add(data.batch()["user"], 1)), data)
        return sorted(session.read("seen"))[-2:]

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        night(monday, 0, first)
        session = tuesday if is_warm else monday
        with pytest.raises(sw.InvalidRequest, match=f"Pass ids='{own}'"):
            night(session, 1, other)
        assert night(session, 1, own) == [0, 2]
        assert night(session, 2, other, "on purpose") == [1, 2]
