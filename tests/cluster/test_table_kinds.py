"""A table keeps its kind and its hash, and a model one source, through warm starts, restores and exports."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw

IDS = {"ids": np.arange(8)}


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def cluster(files):
    with sw.local(2, 1, read_roots=files) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def nights(request):
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    with opener(f"{request.node.name}-old") as old, opener(f"{request.node.name}-new") as new:
        yield old, new


def train(session, is_keyed, init=0):
    g = sw.Graph()
    table = (
        sw.nn.KeyedEmbedding(g, "t", 16, 2, init=init) if is_keyed else g.variable("t", (16, 2), init=init)
    )
    session.compile(updates=sw.optim.SGD().minimize(table[g.input("ids", 8, "int64")].sum())).run(IDS)


@pytest.mark.parametrize("is_keyed", [False, True])
def test_a_table_keeps_its_kind_in_its_workspace(nights, is_keyed):
    train(session := nights[0], is_keyed)
    before = session.variables()
    with pytest.raises(sw.GraphError, match="the workspace has it as a"):
        train(session, not is_keyed)
    assert session.variables() == before


def test_a_file_has_a_tables_keys_and_is_no_source_for_a_plain_one(nights, files):
    old, new = nights
    train(old, True)
    old.export(path := files / old.workspace, {"renamed": "t"})
    with pytest.raises(sw.GraphError, match="starts from a table by key"):
        train(new, False, sw.init.from_file(path, "renamed"))
    assert new.variables() == []
    train(new, True, sw.init.from_file(path, "renamed"))


def test_rows_do_not_start_warm_beside_other_keys(nights):
    train(session := nights[0], True)
    session.save()
    session.drop("t")
    with pytest.raises(sw.GraphError, match="but not its keys"):
        train(session, True, sw.init.from_checkpoint(session.workspace))


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_restore_of_a_plain_table_leaves_it_no_index(nights, is_repeated):
    train(session := nights[0], False)
    session.save(keep="plain")
    session.drop("t")
    train(session, True)
    if is_repeated:
        # All that a client does before it is killed.
        session.acknowledge(session._restore("plain", None))
    session.restore("plain")
    assert "t/keys" not in [it.name for it in session.variables()]
    train(session, False)


def test_an_export_by_pattern_has_a_tables_keys(cluster, tmp_path):
    with cluster.session("exported") as session:
        train(session, True)
        session.save()
    assert set(sw.serving.export(cluster.store, "exported", tmp_path, variables="t").shapes) == {
        "t",
        "t/keys",
    }


def look_up(session, count, init=None, shape=(20, 2), trainable=True, ids=sw.hash, table=lambda it: it):
    g = sw.Graph(init=init)
    variable = g.variable("t", shape, trainable=trainable)
    session.compile(table(variable)[ids(g.input("ids", 8, "int64")) % count]).run(IDS)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("how", ["frozen", "widened", "remainder", "normalized"])
def test_no_use_of_a_table_hides_a_change_of_hash(nights, how):
    old, new = nights
    options = {
        "frozen": {"trainable": False},
        "remainder": {"ids": lambda it: it},
        "normalized": {"table": lambda it: it / (1 + sw.square(it).sum(1, keepdims=True))},
    }.get(how, {})
    look_up(old, 20, **options)
    old.save()
    moved = {"t": sw.init.columns([1, 2])} if how == "widened" else None
    options |= {"init": sw.init.warm(old.workspace, moved=moved), "shape": (20, 3 if moved else 2)}
    with pytest.raises(sw.GraphError, match="its rows are for"):
        look_up(new, 19, **options)
    look_up(new, 20, **options)


@pytest.mark.parametrize(("rest", "message"), [(0, "ids are hashed"), ("repeat", "reserved rows")])
def test_nor_does_a_read_before_its_lookups_are_in_the_graph(nights, files, rest, message):
    (old, new), g = nights, sw.Graph()
    pq.write_table(pa.table(IDS), path := files / f"{abs(hash(old.workspace))}.parquet")
    ids = sw.data.parquet(g, "data", path, {"ids": sw.data.hashed(20, reserve=1)}, 8).batch()["ids"]
    old.compile(g.variable("t", (20, 2))[ids]).run()
    old.save()
    with pytest.raises(sw.GraphError, match=message):
        new.read(sw.Graph().variable("t", (40, 2), init=sw.init.from_checkpoint(old.workspace, rest=rest)))
    assert "t" not in [it.name for it in new.variables()]


LOOKUPS = {
    "hash": (lambda table, ids, n: table[sw.hash(ids) % n], "t/hashed"),
    "remainder": (lambda table, ids, n: table[ids % n], "t/hashed"),
    "mask": (lambda table, ids, n: table[ids & (n - 1)], "t/hashed"),
    "floats": (lambda table, ids, n: table[(ids.astype("float64") % n).astype("int64")], "t/hashed"),
    "one_hot": (lambda table, ids, n: sw.one_hot(ids % n, 20) @ table, "t/hashed"),
    "earlier hash": (lambda table, ids, n: table[sw.hash(sw.hash(ids) % n) % 20], "t/hashed/earlier"),
    "offset": (lambda table, ids, n: table[n + sw.hash(ids) % 3], "t/hashed/offsets-0"),
}


def night(session, how, count, init=None, trainable=True, says=False):
    g = sw.Graph(init=init)
    g.hashes_unchanged, table = says, g.variable("t", (20, 2), trainable=trainable)
    rows = LOOKUPS[how][0](table, g.input("ids", 8, "int64"), count)
    session.compile(rows, sw.optim.SGD().minimize(rows.sum()) if trainable else []).run(IDS)


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize(("how", "trainable"), [*((it, True) for it in LOOKUPS), ("hash", False)])
def test_a_table_with_no_record_is_hashed_to_only_on_the_programs_word(cluster, how, trainable, is_warm):
    name = f"unrecorded-{how}-{trainable}-{is_warm}"
    with cluster.session(name) as old, cluster.session(name + "-warm" * is_warm) as new:
        night(old, how, 16, trainable=trainable)
        # Earlier releases kept no such record.
        for info in old.variables():
            if info.name.startswith(LOOKUPS[how][1]):
                old._drop(info.name)
        old.save()
        options = {"init": sw.init.warm(name) if is_warm else None, "trainable": trainable}
        for count in 8, 8, 16:
            with pytest.raises(sw.GraphError, match=r"nothing records.*hashes_unchanged"):
                night(new, how, count, **options)
        night(new, how, 16, says=True, **options), night(new, how, 16, **options)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            night(new, how, 8, says=True, **options)


@pytest.mark.parametrize("is_saved", [False, True])
@pytest.mark.parametrize("count", [16, 15])
def test_a_table_takes_a_remainder_that_leaves_its_plain_ids_as_they_are(cluster, count, is_saved):
    name, ids = f"plain-{count}-{is_saved}", np.array([3, 19])
    with cluster.session(name) as plain, cluster.session(name) as other:
        plain.compile(updates=sw.Graph().variable("t", (16, 2)).scatter_add([3], 1.0)).run()
        if is_saved:
            plain.save()
        g = sw.Graph()
        rows = g.variable("t", (16, 2))[g.input("ids", (2,), "int64") % count]
        if count == 16:
            assert other.compile(rows).run({"ids": ids}).value.tolist() == [[1, 1], [1, 1]]
        else:
            with pytest.raises(sw.GraphError, match="nothing records how ids were hashed"):
                other.compile(rows).run({"ids": ids})


def test_nor_is_one_that_was_trained_on_plain_ids(cluster):
    with cluster.session("older") as old, cluster.session("older") as new:
        train(old, False)
        with pytest.raises(sw.GraphError, match="nothing records how ids were hashed"):
            look_up(new, 16, shape=(16, 2))


@pytest.mark.parametrize("first", ["written", "assigned", "made by another session"])
def test_a_new_table_needs_no_word_whatever_comes_before_its_first_lookup(cluster, first):
    with cluster.session(f"new-{first}") as session, cluster.session(f"new-{first}") as other:
        table = sw.Graph().variable("t", (20, 2))
        if first == "written":
            session.write(table, 3)
        elif first == "assigned":
            session.compile(updates=table.assign(3)).run()
        else:
            other.compile(table)
        night(session, "offset", 16)


@pytest.mark.parametrize("name", [None, "latest"])
@pytest.mark.parametrize("trainable", [False, True])
def test_a_model_starts_from_one_checkpoint_whichever_part_comes_first(nights, name, trainable):
    (old, new), g = nights, sw.Graph()
    (step := old.compile(updates=[g.variable(it, 2).add(1) for it in "ab"])).run()
    old.keep(old.save(keep="first"), "latest")
    g = sw.Graph(init=sw.init.warm(old.workspace, name))
    new.read(g.variable("a", 2, trainable=trainable))
    step.run()
    old.keep(old.save(), "latest", replace=True)
    assert new.read(g.variable("b", 2)).tolist() == [1, 1]


def test_the_rest_of_a_model_is_not_taken_from_another_name(nights):
    (old, new), g = nights, sw.Graph()
    step = old.compile(updates=[g.variable(it, 2).add(1) for it in "ab"])
    for name in "monday", "tuesday":
        step.run()
        old.save(keep=name)
    new.read(sw.Graph(init=sw.init.warm(old.workspace, "monday")).variable("a", 2))
    g = sw.Graph(init=sw.init.warm(old.workspace, "tuesday"))
    with pytest.raises(sw.GraphError, match="same checkpoint as the rest"):
        new.compile([g.variable(it, 2) for it in "ab"])


def test_a_variable_that_was_made_anew_has_not_gone_on_from_its_save(nights):
    session, cold = nights[0], sw.Graph().variable("w", 2)
    session.write(cold, 5)
    session.save()
    session.drop("w")
    session.read(cold)
    warm = sw.Graph(init=sw.init.warm(session.workspace)).variable("w", 2)
    with pytest.raises(sw.GraphError, match="began cold"):
        session.compile(warm).run()
    session.drop("w")
    assert [session.compile(warm).run().value[0] for _ in range(2)] == [5, 5]


def test_new_may_name_state_and_must_name_something(nights):
    def compiled(session, init):
        w = sw.Graph(init=init).variable("w", ())
        return session.compile(updates=sw.optim.SGD(1, 0.5).minimize(-w))

    old, new = nights
    compiled(old, None).run()
    old.save()
    with pytest.warns(UserWarning, match=r"new= has \['v'\]"):
        compiled(new, sw.init.warm(old.workspace, new=["v", "*/momentum"]))
    assert (new.read("w"), new.read("w/momentum")) == (1, 0)
    assert sw.init.warm("any", new="prefix/w")("w", 7, "prefix/w") == 7


def test_a_table_with_no_count_of_resets_goes_on_though_its_source_has_gone(nights):
    old, new = nights
    train(old, True)
    old.save()
    train(new, True, warm := sw.init.from_checkpoint(old.workspace))
    new.drop("t/taken")
    old.drop_workspace()
    train(new, True, warm)
    assert new.read("t/step") == 3


def test_one_variable_that_starts_again_from_a_name_takes_what_that_is_now(nights):
    def pair():
        g, init = sw.Graph(), sw.init.from_checkpoint(old.workspace, "w", "best")
        return new.compile([g.variable(name, (), init=init) for name in ("student", "teacher")]).run().value

    old, new = nights
    for value in 1, 2:
        old.write(sw.Graph().variable("w", ()), value)
        old.keep(old.save(keep=f"after-{value}"), "best", replace=True)
        assert pair() == [1, value]
        new.drop("teacher")


def test_remainders_for_some_rows_do_not_keep_a_table_from_growing(nights):
    old, new = nights
    look_up(old, 7, ids=abs)
    old.save()
    look_up(new, 7, sw.init.warm(old.workspace, moved={"t": "append"}), shape=(25, 2), ids=abs)
    new.grow("t", 2)
    look_up(new, 7, shape=(50, 2), ids=abs)
    with pytest.raises(sw.GraphError, match="its rows are for x % 7"):
        look_up(new, 8, shape=(50, 2), ids=abs)


def test_a_table_by_key_is_no_source_for_one_that_is_scaled_before_its_lookup(nights):
    train(old := nights[0], True)
    old.save()
    with pytest.raises(sw.GraphError, match="starts from a table by key"):
        look_up(nights[1], 16, sw.init.warm(old.workspace), (16, 2), table=lambda it: it * 2)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("how", ["grow", "grow with reserve", "repeat"])
def test_a_table_with_a_padding_row_takes_the_remainder_that_it_has_grown_to(nights, how):
    def rows(session, count, length=None, init=None):
        g = sw.Graph(init=init)
        table = g.variable("t", (length or 1 + count, 4), init=sw.init.normal(std=1))
        found = table[1 + (g.input("ids", (None,), "int64") % count).astype("int32")[:, None]]
        return session.compile(found).run({"ids": [5, 1700, 99999]}).value.tolist()

    (old, new), warm = nights, None
    before = rows(old, 1000)
    if how == "repeat":
        old.save()
        warm = sw.init.warm(old.workspace, moved={"t": "repeat"})
    else:
        (new := old).grow("t", 2, reserve=1 if "reserve" in how else None)
    assert rows(new, 2000, init=warm) == before
    with pytest.raises(sw.GraphError, match=r"its rows are for 1 \+ x % 2000"):
        rows(new, 1999, 2001, warm)


@pytest.mark.parametrize("is_keyed", [False, True])
def test_a_weight_that_is_named_after_a_table_does_not_grow_with_it(nights, is_keyed):
    def train_both(rows):
        g = sw.Graph()
        table = sw.nn.KeyedEmbedding(g, "t", rows, 2) if is_keyed else g.variable("t", (rows, 2))
        ids, fallback = g.input("ids", 8, "int64"), sw.nn.Embedding(g, "t/fallback", 16, 2)
        own = ids if is_keyed else sw.hash(ids) % rows
        loss = (table[own] + fallback(sw.hash(-ids) % 15)).sum()
        loss += 0 if is_keyed else g.variable("t/bias", rows)[own].sum()
        nights[0].compile(updates=sw.optim.Adagrad().minimize(loss)).run(IDS)
        return table

    table = train_both(16)
    for alone in "t", sw.Graph().variable("t", (16, 2)):
        with pytest.raises(sw.GraphError, match="a weight of its own"):
            nights[0].grow(alone, 2)
    nights[0].grow(table, 2)
    train_both(32)


def test_a_warm_table_by_key_may_be_looked_up_before_it_is_trained(nights):
    def night(session, init=None):
        table = sw.nn.KeyedEmbedding(g := sw.Graph(init=init), "t", 8, 2, evict_idle=1)
        loss = table(g.input("ids", 8, "int64")).sum()
        session.compile(loss).run(IDS)
        step = session.compile(updates=sw.optim.Adagrad().minimize(loss))
        for at in range(6):
            step.run({"ids": IDS["ids"] + 8 * at})
        return table.counts(session).evicted

    old, new = nights
    assert (evicted := night(old))
    old.save()
    assert night(new, sw.init.warm(old.workspace)) > evicted


def test_the_advice_on_stale_state_helps_after_a_warm_start(nights):
    def night(session, optimizer, first, init=None):
        table = sw.nn.KeyedEmbedding(g := sw.Graph(init=init), "t", 8, 2, evict_idle=1)
        step = session.compile(updates=optimizer.minimize(table(g.input("ids", 8, "int64")).sum()))
        for at in range(first, first + 6):
            step.run({"ids": IDS["ids"] + 8 * at})

    old, new = nights
    night(old, sw.optim.Adagrad(), 0)
    old.save()
    night(new, sw.optim.SGD(), 10, sw.init.warm(old.workspace))
    with pytest.raises(sw.StepFailed, match=r"Drop that and 't/adagrad/resets'.*in new="):
        night(new, sw.optim.Adagrad(), 20, sw.init.warm(old.workspace))
    new.drop("t/adagrad"), new.drop("t/adagrad/resets")
    night(new, sw.optim.Adagrad(), 20, sw.init.warm(old.workspace, new=["t/adagrad"]))


def test_a_model_does_not_start_from_two_versions_of_a_file(nights, files):
    (old, new), path = nights, files / f"{abs(hash(nights[0].workspace))}.safetensors"

    def publish(day):
        for name in "ab":
            old.write(sw.Graph().variable(name, 2), day)
        old.export(path)
        os.utime(path, (day, day))

    def start(names):
        g = sw.Graph()
        model = {it: g.variable(it, 2, init=sw.init.from_file(path)) for it in "ab"}
        return [it[0] for it in new.compile([model[it] for it in names]).run().value]

    publish(1)
    assert start("a") == [1]
    publish(2)
    for names in "b", "ab":
        with pytest.raises(sw.GraphError, match="has changed since 'a' began"):
            start(names)
    new.drop("a")
    assert start("b") + start("a") == [2, 2]


@pytest.mark.parametrize("is_keyed", [False, True])
def test_a_table_with_only_the_packages_state_grows_by_name_whatever_it_has_been_through(nights, is_keyed):
    def train(session, rows, init=None):
        g = sw.Graph(init=init)
        table = sw.nn.KeyedEmbedding(g, "t", rows, 2) if is_keyed else g.variable("t", (rows, 2))
        loss = table[g.input("ids", 8, "int64")].sum()
        session.compile(updates=sw.optim.Adam().minimize(loss, delay=2)).run(IDS)

    old, new = nights
    train(old, 16)
    old.grow("t", 2), old.reshard("t", 2), old.grow("t", 2), old.reshard("t", 1)
    old.save(keep="64")
    old.grow("t", 2), old.restore("64"), old.grow("t", 2)
    train(new, 128, sw.init.warm(old.workspace))
    new.grow("t", 2), new.grow("t", 2)
    train(new, 512)
