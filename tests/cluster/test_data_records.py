"""The record of the files that were read goes with the weights, and tells copied rows from new ones."""

import contextlib
import shutil
import uuid

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import expect_fixed, known_issue
from test_data_columns import write
from test_data_nights import MOST_FILES, ROWS, add, is_even, night, passes

import stepwise as sw
from stepwise.data.ledger import PAGE, Ledger, Status


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with sw.local(1, 2, read_roots=tmp_path_factory.getbasetemp()) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def workspace(request, cluster):
    """Opens a session on a new workspace."""
    opener, opened = sw.serial if request.param == "serial" else cluster.session, []

    def open_one(**options):
        opened.append(opener(uuid.uuid4().hex, **options))
        return opened[-1]

    yield open_one
    for session in opened:
        session.close()


def train(session, folder, *numbers, init=None):
    sw.fit(*night(session, add(folder, *numbers), init=init, only_new=True))
    assert is_even(session)
    return passes(session)


def make_weights(session, init):
    """From a graph that has no dataset."""
    session.read(sw.Graph().variable("seen", MOST_FILES * ROWS, "int64", init))


@pytest.mark.parametrize("link", ["a quiet night", "only the weights"])
def test_a_link_of_a_chain_that_trains_on_nothing_hands_the_record_on(workspace, tmp_path, link):
    train(last := workspace(), tmp_path, 0, 1)
    for _ in range(2):
        init, source, last = sw.init.warm(last.workspace), last, workspace()
        if link == "a quiet night":
            with pytest.raises(sw.InvalidRequest, match="no new files"):
                train(last, tmp_path, init=init)
        else:
            make_weights(last, init)
        last.save(keep="end")
        source.drop_workspace()
    assert train(workspace(), tmp_path, 2, init=sw.init.warm(last.workspace)) == [1, 1, 1]
    assert train(workspace(fork=(last.workspace, "end")), tmp_path) == train(last, tmp_path) == [1, 1, 1]


@pytest.mark.parametrize("dropped", ["the weights", "everything"])
def test_a_warm_start_in_a_used_workspace_brings_its_sources_record(workspace, tmp_path, dropped):
    train(session := workspace(), tmp_path, 0)
    init = sw.init.warm(session.workspace, session.save(keep="first"))
    train(session, tmp_path, 1)
    for number in (2, 3):
        for name in ["seen"] if dropped == "the weights" else [it.name for it in session.variables()]:
            session.drop(name)
        assert train(session, tmp_path, number, init=init) == [1] * (number + 1)


def test_and_a_restore_takes_that_back_too(workspace, tmp_path):
    train(session := workspace(), tmp_path, 0)
    init = sw.init.warm(session.workspace, session.save(keep="first"))
    train(session, tmp_path, 1)
    session.save(keep="second")
    session.drop("seen")
    make_weights(session, init)
    session.restore("second")
    assert train(session, tmp_path, 2) == [1, 1, 1]


@pytest.mark.parametrize("case", ["cold", "file", "renamed", "a night without only_new"])
def test_weights_whose_record_is_in_doubt_are_refused_until_the_program_speaks(workspace, tmp_path, case):
    logs, first, session = add(tmp_path / "logs", 0), workspace(), workspace()
    init = sw.init.warm(first.workspace)
    if case == "renamed":
        data = sw.data.parquet(g := sw.Graph(), "old", logs, {"id": "int64"}, 10)
        seen = g.variable("seen", MOST_FILES * ROWS, "int64")
        sw.fit(first.compile(updates=seen.scatter_add(data.batch()["id"], 1)), data)
    else:
        train(first, logs)
    if case == "cold":
        session, init = first, None
        session.drop("seen")
    elif case == "file":
        first.export(tmp_path / "model.safetensors", ["seen"])
        make_weights(session, init := sw.init.from_file(tmp_path / "model.safetensors"))
    elif case == "a night without only_new":
        sw.fit(*night(second := workspace(), add(logs, 1) / "1.parquet", init=init))
        init = sw.init.warm(second.workspace)
    data = sw.data.parquet(g := sw.Graph(), "train", add(logs, 1, 2), {"id": "int64"}, 10, only_new=True)
    seen = g.variable("seen", MOST_FILES * ROWS, "int64", init or 0)
    new = [g.variable("new", ()).add(1)] if case == "file" else []
    step = session.compile(updates=[seen.scatter_add(data.batch()["id"], 1), new])
    with pytest.raises(sw.StepFailed):
        step.run()
    with pytest.raises(sw.InvalidRequest, match="already_read"):
        sw.fit(step, data)
    session.save()
    with pytest.raises(sw.InvalidRequest, match="already_read"):
        train(workspace(), logs, init=sw.init.warm(session.workspace))
    data.resume(session, already_read="[01].parquet" if case == "a night without only_new" else "0.parquet")
    sw.fit(step, data)
    assert passes(session) == [case != "cold", 1, 1]


@pytest.mark.parametrize("is_set_back", [False, True])
def test_one_weight_may_start_again_only_from_where_the_others_are(workspace, tmp_path, is_set_back):
    def train_both(number, init=None):
        g = sw.Graph(init=init)
        data = sw.data.parquet(g, "train", add(tmp_path, number), {"id": "int64"}, 10, only_new=True)
        weights = [g.variable(name, MOST_FILES * ROWS, "int64", init or 0) for name in ("seen", "other")]
        sw.fit(session.compile(updates=[it.scatter_add(data.batch()["id"], 1) for it in weights]), data)

    session = source = workspace()
    train_both(0)
    session = workspace()
    train_both(1, sw.init.warm(source.workspace))
    session.drop("seen")
    if is_set_back:
        with pytest.raises(sw.InvalidRequest, match=r"less of 1\.parquet"):
            train_both(2, sw.init.warm(source.workspace))
    else:
        train_both(2, sw.init.warm(session.workspace))
        assert passes(session) == [1, 1, 1]


@pytest.mark.parametrize("is_warm", [False, True])
def test_a_copy_of_the_sources_weights_beside_the_model_does_not_set_its_record_back(
    workspace, tmp_path, is_warm
):
    source, session = workspace(), workspace()
    source.read(sw.Graph().variable("teacher", ()))
    train(source, tmp_path, 0)
    train(session, tmp_path, 1, init=sw.init.warm(source.workspace))
    init = (sw.init.warm if is_warm else sw.init.from_checkpoint)(source.workspace)
    session.read(sw.Graph().variable("teacher", (), init=init))
    step, data = night(session, add(tmp_path, 2), only_new=True)
    data.resume(session)
    sw.fit(step, data)
    assert passes(session) == [1, 1, 1]


def as_release_0_3_wrote(session, source, target):
    """Copies a dataset's variables, with the ledger in format 2."""
    pages = {it.name[6:]: source.read(it.name) for it in source.variables() if "train/files" in it.name}
    ledger, g = Ledger.decode(pages), sw.Graph()
    entries = [it for it in ledger.entries if it.status != Status.FOREIGN]
    rows = (*ledger.meanings.items(), range(16), *((*it[:6], *range(16)) for it in entries))
    body = [word for row in rows for word in row]
    words = [2, 8 + len(body), *ledger[:4], len(ledger.meanings), 1, *body]
    values = {
        f"files{at}": it for at, it in enumerate(np.pad(words, (0, -len(words) % PAGE)).reshape(-1, PAGE))
    }
    values |= {it: source.read(f"train/{it}") for it in ("position", "order")}
    for name, value in values.items():
        session.write(g.variable(f"{target}/{name}", value.shape, "int64", trainable=False), value)
    session.write(g.variable("seen", MOST_FILES * ROWS, "int64"), source.read("seen"))
    assert len(values) > 3


@pytest.mark.parametrize("target", ["train", "train/inherited"])
def test_the_records_of_release_0_3_open(workspace, tmp_path, target):
    for row in range(ROWS):
        write(tmp_path / f"row-{row}.parquet", {"id": [row]})
    train(source := workspace(), tmp_path)
    as_release_0_3_wrote(old := workspace(), source, target)
    night(old, tmp_path, only_new=True)
    old.save()
    assert train(workspace(), tmp_path, 1, init=sw.init.warm(old.workspace)) == train(old, tmp_path) == [1, 1]


def test_a_record_of_that_release_is_in_doubt_if_its_source_had_another_name(tmp_path):
    for row in range(ROWS):
        write(tmp_path / f"later/{row}.parquet", {"id": [ROWS + row]})
    with sw.serial("source") as source, sw.serial() as night_1, sw.serial() as old:
        data = sw.data.parquet(g := sw.Graph(), "old", add(tmp_path, 0) / "0.parquet", {"id": "int64"}, 10)
        seen = g.variable("seen", MOST_FILES * ROWS, "int64")
        sw.fit(source.compile(updates=seen.scatter_add(data.batch()["id"], 1)), data)
        sw.fit(*night(night_1, tmp_path / "later", init=sw.init.warm("source"), only_new=True), steps=2)
        make_weights(old, sw.init.warm("source"))
        for name in [it.name for it in old.variables() if it.name != "seen"]:
            old.drop(name)
        as_release_0_3_wrote(old, night_1, "train")
        assert sw.fit(*night(old, tmp_path / "later", only_new=True)).steps
        step, data = night(old, tmp_path, only_new=True)
        with pytest.raises(sw.InvalidRequest, match="kept no record"):
            sw.fit(step, data)
        data.resume(old, already_read="0.parquet")
        assert train(old, tmp_path, 2) == [1, 1, 1]


def test_a_merge_is_not_missed_for_want_of_that_releases_samples(tmp_path):
    parts = [tmp_path / f"row-{row}.parquet" for row in range(ROWS)]
    for row, part in enumerate(parts):
        write(part, {"id": [row]})
    with sw.serial() as source, sw.serial() as old:
        train(source, tmp_path)
        # That release reads these words as a ledger of one word, and fails.
        assert source.read("train/files0")[:2].tolist() == [1, 9]
        as_release_0_3_wrote(old, source, "train")
        write(tmp_path / "all.parquet", {"id": range(ROWS + 1)})
        with pytest.raises(sw.InvalidRequest, match="an earlier release read"):
            sw.fit(*night(old, tmp_path / "all.parquet", only_new=True, files_expire=True))


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("is_handed_on", [False, True])
def test_a_renamed_dataset_knows_its_sources_files_on_a_later_night(
    workspace, tmp_path, is_handed_on, is_rewritten
):
    source, session, init = workspace(), workspace(), None
    data = sw.data.parquet(g := sw.Graph(), "old", add(tmp_path, 0), {"id": "int64"}, 10)
    seen = g.variable("seen", MOST_FILES * ROWS, "int64")
    sw.fit(source.compile(updates=seen.scatter_add(data.batch()["id"], 1)), data)
    sw.fit(
        *night(session, add(tmp_path, 1) / "1.parquet", init=sw.init.warm(source.workspace), only_new=True)
    )
    if is_handed_on:
        session, init = workspace(), sw.init.warm(session.workspace)
    if is_rewritten:
        pq.write_table(pq.read_table(tmp_path / "0.parquet"), tmp_path / "0.parquet", compression="gzip")
    step, data = night(session, add(tmp_path, 2), init=init, only_new=True)
    with pytest.raises(sw.InvalidRequest, match=r"0\.parquet.*another dataset's name"):
        sw.fit(step, data)
    data.resume(session, already_read="0.parquet")
    sw.fit(step, data)
    assert train(session, tmp_path, 3, init=init) == [1, 1, 1, 1]


def test_weights_from_a_checkpoint_with_no_record_have_an_unknown_one(workspace, tmp_path):
    """Release 0.3 left the record behind if a warm start made only the weights."""
    train(first := workspace(), tmp_path, 0)
    (link := workspace()).write(sw.Graph().variable("seen", MOST_FILES * ROWS, "int64"), first.read("seen"))
    link.save()
    step, data = night(
        session := workspace(), add(tmp_path, 1), init=sw.init.warm(link.workspace), only_new=True
    )
    with pytest.raises(sw.InvalidRequest, match="no whole record"):
        sw.fit(step, data)
    data.resume(session, already_read="0.parquet")
    sw.fit(step, data)
    assert passes(session) == [1, 1]


def test_a_record_that_release_0_3_kept_without_only_new_may_lack_the_files_of_0_2(tmp_path):
    with sw.serial() as source, sw.serial() as old:
        add(tmp_path, 0)
        for row in range(ROWS):
            write(tmp_path / f"later/{row}.parquet", {"id": [ROWS + row]})
        sw.fit(*night(source, tmp_path / "later"))
        as_release_0_3_wrote(old, source, "train")
        step, data = night(old, tmp_path, only_new=True)
        with pytest.raises(sw.InvalidRequest, match="kept no record"):
            sw.fit(step, data)
        data.resume(old, already_read="0.parquet")
        assert train(old, tmp_path, 2) == [0, 1, 1]


def test_no_file_leaves_a_pass_that_goes_on(workspace, tmp_path):
    step, data = night(session := workspace(), add(tmp_path, 0, 1, 2), only_new=True)
    sw.fit(step, data, steps=9)
    with pytest.raises(sw.InvalidRequest, match=r"cannot count 1\.parquet as read"):
        data.resume(session, already_read="1.parquet")
    assert train(session, tmp_path) == [1, 1, 1]


def test_a_file_is_remembered_after_another_has_been_read_at_its_path(workspace, tmp_path):
    session = workspace()
    for number in (0, 1):
        landed = (add(tmp_path, number) / f"{number}.parquet").rename(tmp_path / "incoming.parquet")
        sw.fit(*night(session, landed))
        landed.rename(tmp_path / f"{number}.parquet")
    with pytest.raises(sw.InvalidRequest, match="already read"):
        sw.fit(*night(session, (tmp_path / "0.parquet").rename(landed)))
    assert train(session, tmp_path, 2) == [1, 1, 1]


@pytest.mark.parametrize("rows", [3, 20_000])
@pytest.mark.parametrize("is_read", [False, True])
def test_an_exact_copy_is_refused_on_the_first_night_with_only_new(tmp_path, rows, is_read):
    write(tmp_path / "0.parquet", {"id": np.arange(rows) % 3}, use_dictionary=False, compression="none")
    with sw.serial() as session:
        if is_read:
            sw.fit(*night(session, tmp_path, 10_000))
        shutil.copy(tmp_path / "0.parquet", tmp_path / "retry.parquet")
        with pytest.raises(sw.InvalidRequest, match=r"retry\.parquet"):
            sw.fit(*night(session, tmp_path, 10_000, only_new=True))


def clicks(random):
    return pa.table({"user": random.zipf(1.3, 20_000) % 10**6, "item": random.zipf(1.2, 20_000) % 10**5})


def train_on_tables(session, folder, tables, **options):
    for name, table in tables.items():
        write(folder / f"{name}.parquet", table)
    columns = {
        it: sw.data.vector(16, "float32") if it == "features" else "int64" for it in table.column_names
    }
    data = sw.data.parquet(g := sw.Graph(), "train", folder, columns, 20_000, only_new=True, **options)
    return sw.fit(
        session.compile(updates=g.variable("sum", (), "int64").add(data.batch()["user"].sum())), data
    )


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("case", ["merged", "merged beside", "beside", "beside, and repetitive", "both new"])
def test_one_file_is_recognized_once_it_is_sorted(tmp_path, case, seed):
    random = np.random.default_rng(seed)
    old = pa.table({"user": random.integers(400, size=20_000)}) if "repetitive" in case else clicks(random)
    packed = pa.concat_tables([old, clicks(random)]) if "merged" in case else old
    with sw.serial() as session:
        write(tmp_path / "old.parquet", old)
        if case != "both new":
            train_on_tables(session, tmp_path, {"old": old})
        if case == "merged":
            (tmp_path / "old.parquet").unlink()
        with pytest.raises(sw.InvalidRequest, match=r"packed\.parquet.*compaction"):
            train_on_tables(session, tmp_path, {"packed": packed.sort_by("user")}, files_expire=True)


USERS = np.random.default_rng(0).integers(2**60, size=20_000)
DAYS = {
    "features": lambda random: {"user": USERS, "features": list(random.random((20_000, 16), "float32"))},
    "a rare label": lambda random: {"user": USERS, "label": random.random(20_000) < 0.05},
    "a very rare label": lambda random: {
        "user": random.permutation(USERS),
        "label": np.arange(20_000) < 2,
    },
    "a common label": lambda random: {"user": USERS, "label": random.random(20_000) < 0.5},
    "sorted clicks": lambda random: clicks(random).sort_by([("user", "ascending"), ("item", "ascending")]),
}


@pytest.mark.parametrize("kind", DAYS)
def test_days_of_the_same_users_are_no_copies(tmp_path, kind):
    random = np.random.default_rng(1)
    with sw.serial() as session:
        for day in range(10):
            assert train_on_tables(session, tmp_path, {day: pa.table(DAYS[kind](random))}).steps == 1


def test_a_plain_merge_is_recognized_though_all_its_rows_are_common(tmp_path):
    random = np.random.default_rng(0)
    hours = {
        at: pa.table({it: random.integers(10, size=5000) for it in ("user", "a", "b")}) for at in range(3)
    }
    with sw.serial() as session:
        train_on_tables(session, tmp_path, {2: hours[2]})
        with pytest.raises(sw.InvalidRequest, match=r"all\.parquet.*compaction"):
            train_on_tables(session, tmp_path, {"all": pa.concat_tables(hours.values())})


@known_issue("common_rows_sorted_among_new_ones_are_trained_on_again")
def test_and_so_is_a_sorted_one(tmp_path):
    random, report = np.random.default_rng(0), None
    old, new = (pa.table({"user": random.integers(400, size=20_000)}) for _ in range(2))
    with sw.serial() as session:
        train_on_tables(session, tmp_path, {"old": old})
        with contextlib.suppress(sw.InvalidRequest):
            report = train_on_tables(session, tmp_path, {"all": pa.concat_tables([old, new]).sort_by("user")})
    expect_fixed(report is None, "the old rows were trained on again")


def test_a_day_that_differs_from_the_last_in_two_rows_may_be_a_mended_copy(tmp_path):
    days = [pa.table({"user": USERS, "label": np.arange(20_000) == it}) for it in (7000, 9000)]
    with sw.serial() as session:
        train_on_tables(session, tmp_path, {0: days[0]})
        with pytest.raises(
            sw.InvalidRequest, match=r"1\.parquet with rows of a file.*a column that has the day"
        ):
            train_on_tables(session, tmp_path, {1: days[1]})
    dated = [it.append_column("day", [[day] * len(it)]) for day, it in enumerate(days)]
    with sw.serial() as session:
        assert [train_on_tables(session, tmp_path / "dated", {day: dated[day]}).steps for day in (0, 1)] == [
            1,
            1,
        ]


def test_fit_waits_out_an_outage_while_it_samples_files(tmp_path):
    class Failing:
        def __getattr__(self, call):
            if call not in failed:
                failed.append(call)
                raise TimeoutError("the server does not answer")
            return getattr(data._survey.reader, call)

    with sw.serial() as session:
        (step, data), failed = night(session, add(tmp_path, 0), only_new=True), []
        data._sampler._survey = data._survey._replace(reader=Failing())
        assert sw.fit(step, data).retries == len(failed) > 0 and passes(session) == [1]


def test_the_record_of_many_files_takes_few_variables(tmp_path):
    for number in range(1500):
        pq.write_table(pa.table({"id": [0], "other": [number]}), tmp_path / f"{number}.parquet")
    with sw.serial() as session:
        sw.fit(*night(session, tmp_path, 1500, only_new=True))
        assert len(session.variables()) < 12


USER, MOMENT = uuid.UUID(int=7), pa.array([1_800_000_000_000], pa.timestamp("ms"))
UUIDS = [[str(USER)], pa.array([USER.bytes], pa.uuid())]
CHANGES = {
    "read twice": (
        {"day": sw.data.time("D", source="x"), "x": "int64"},
        [MOMENT, MOMENT.cast(pa.timestamp("us"))],
    ),
    "uuid": ({"x": sw.data.hashed(99)}, UUIDS),
    "uuid as text": ({"x": sw.data.hashed(99, ids="text")}, UUIDS),
    "time": ({"x": "int64"}, [[1_800_000_000], MOMENT]),
    "span": ({"x": "int64"}, [pa.array([1], pa.duration(unit)) for unit in ("ms", "ns")]),
    "folder": ({"x": sw.data.key(source="shop")}, [[1], [2]]),
}


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_no_column_changes_its_meaning_overnight(tmp_path, change, is_warm):
    def read_day(session, day, init=None):
        columns, values = CHANGES[change]
        write(path := tmp_path / f"shop={['10', '10.0'][day]}/a.parquet", {"x": values[day]})
        data = sw.data.parquet(g := sw.Graph(init=init), "train", path, columns, 1)
        sw.fit(session.compile(updates=g.variable("last", 1, "int64").assign(data.batch()["x"])), data)

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        read_day(monday, 0)
        with pytest.raises(sw.InvalidRequest, match=r"column '(x|shop)' holds .* in the files before"):
            read_day(tuesday, 1, sw.init.warm("monday")) if is_warm else read_day(monday, 1)


@pytest.mark.parametrize("name", ["train", "held out"])
@pytest.mark.parametrize("is_warm", [False, True])
def test_nor_in_an_evaluation(tmp_path, name, is_warm):
    def model(name, users, init=None, **stated):
        write(path := tmp_path / f"{uuid.uuid4()}.parquet", {"user": users, "label": [0, 1]})
        columns = {"user": sw.data.hashed(99, **stated), "label": "float32"}
        batch = (data := sw.data.parquet(g := sw.Graph(init=init), name, path, columns, 2)).batch()
        return data, {
            "logits": g.variable("bias", 99, init=init or 0)[batch["user"]],
            "labels": batch["label"],
        }

    def score(*arguments, **stated):
        data, fetch = model(name, *arguments, sw.init.warm("monday") if is_warm else None, **stated)
        return sw.evaluate((tuesday if is_warm else monday).compile(fetch), data, [sw.metrics.AUC()])["auc"]

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        data, fetch = model("train", [1, 2])
        loss = sw.nn.sigmoid_cross_entropy(fetch["logits"], fetch["labels"]).mean()
        sw.fit(monday.compile(updates=sw.optim.SGD(1).minimize(loss)), data)
        with pytest.raises(sw.InvalidRequest, match=r"column 'user' holds .* in the files before"):
            score(["1", "2"])
        assert score([1, 2]) == score(["1", "2"], ids="integer") == 1
        other, fetch = model("another model's", ["1", "2"])
        sw.fit(
            monday.compile(updates=fetch["labels"].graph.variable("sum", ()).add(fetch["logits"].sum())),
            other,
        )
        assert score([1, 2], **({} if name == "train" or is_warm else {"ids": "integer"})) == 1
        with pytest.raises(sw.InvalidRequest, match="column 'user' holds"):
            score(["1", "2"])


def test_a_checkpoint_is_evaluated_by_its_own_record_of_columns(tmp_path):
    def model(users):
        write(path := tmp_path / f"{uuid.uuid4()}.parquet", {"user": users, "label": [0, 1]})
        columns = {"user": sw.data.hashed(99), "label": "float32"}
        batch = (data := sw.data.parquet(g := sw.Graph(), "logs", path, columns, 2)).batch()
        return data, {"logits": g.variable("bias", 99)[batch["user"]], "labels": batch["label"]}

    def train(users):
        data, fetch = model(users)
        loss = sw.nn.sigmoid_cross_entropy(fetch["logits"], fetch["labels"]).mean()
        sw.fit(session.compile(updates=sw.optim.SGD(1).minimize(loss)), data)

    def score(users):
        data, fetch = model(users)
        return sw.evaluate(session.compile(fetch), data, [sw.metrics.AUC()], checkpoint="integers")["auc"]

    with sw.serial("model") as session:
        train([1, 2])
        session.save(keep="integers")
        for variable in session.variables():
            session.drop(variable.name)
        train(["1", "2"])
        with pytest.raises(sw.InvalidRequest, match=r"column 'user' holds .* in the files before"):
            score(["1", "2"])
        assert score([1, 2]) == 1
