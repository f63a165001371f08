"""Exports and deltas. The law is that a delta, applied to its base, gives the full export byte for byte."""

import functools
import itertools
import json
import os
import resource
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from safetensors import safe_open

import stepwise as sw
from harness.seaweed import Seaweed
from stepwise._local.command import executable

SMALL_FILES = 64 << 10


def files(folder):
    return {path.name: path.read_bytes() for path in Path(folder).iterdir()}


def bits(values):
    return {name: (it.dtype, it.shape, it.tobytes()) for name, it in values.items()}


def rounded(value, dtype):
    """To the nearest, and ties to even. NumPy has no bfloat16, so that is done on the bits."""
    if value.dtype != np.float32 or dtype != "bfloat16":
        return value.astype(dtype) if value.dtype == np.float32 else value
    raw = value.view(np.uint32).astype(np.uint64)
    return np.asarray((raw + 0x7FFF + (raw >> 16 & 1)) >> 16 << 16).astype(np.uint32).view(np.float32)


def differing(old, new):
    as_bytes = [np.ascontiguousarray(it).reshape(len(it), it[:1].size).view(np.uint8) for it in (old, new)]
    return np.flatnonzero((as_bytes[0] != as_bytes[1]).any(axis=1))


def train(session, seeds, rows=6000, shards=3):
    g = sw.Graph()
    table = g.variable("items", (rows, 8), "float32", sw.init.normal(seed=1), shards=shards)
    top = g.variable("top/weight", (8,), "float32", np.ones(8, "float32"))
    ids = g.input("ids", (None,), "int64")
    counts = g.variable("counts", (rows,), "int64")
    loss = ((table[ids] @ top) ** 2).mean()
    updates = [sw.optim.Adagrad(0.01).minimize(loss), counts.scatter_add(ids, 1), g.variable("n", ()).add(1)]
    step = session.compile(updates=updates)
    for seed in seeds:
        step.run({"ids": np.random.default_rng(seed).zipf(1.1, 300) * 7919 % rows})
        session.save()


@pytest.fixture(scope="module")
def week(tmp_path_factory):
    """A store whose cluster has stopped, and the values of each of its named checkpoints."""
    store, nights = tmp_path_factory.mktemp("store"), {}
    with sw.local(3, 1, store=store) as cluster, cluster.session("prod") as session:

        def keep(name, **how):
            session.save(keep=name, **how)
            nights[name] = {it.name: session.read(it.name) for it in session.variables()}

        def make(name, value):
            session.read(sw.Graph().variable(name, value.shape, value.dtype, value))

        random = np.random.default_rng(0)
        make("frozen", random.normal(size=(9000, 4)).astype("float32"))
        make("empty", np.zeros((0, 3), "float32"))
        train(session, [0])
        keep("first")
        train(session, range(1, 40))
        keep("trained")
        make("flags", random.random(11) < 0.5)
        make("new", random.normal(size=(3000, 3)))
        session.write("frozen", 7, rows=[5, 8999])
        train(session, [40])
        keep("added")
        session.restore("trained")
        session.reshard("items", 2)
        train(session, [41], shards=2)
        keep("branch")
        # One variable is dropped, one reshaped, and one made again with nearly the same values.
        again = session.read("frozen")
        again[17] = -0.0
        for name in ("flags", "new", "frozen"):
            session.drop(name)
        make("new", random.normal(size=(3100, 3)))
        make("frozen", again)
        keep("changed")
        train(session, [42], shards=2)
        keep("full", full=True)
    return store, nights


@pytest.fixture
def export(week, tmp_path):
    def export(folder, *arguments, **how):
        sw.serving.export(
            week[0], "prod", tmp_path / folder, *arguments, **{"file_bytes": SMALL_FILES, **how}
        )
        return tmp_path / folder

    return export


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16"])
def test_a_delta_between_any_two_checkpoints_gives_the_full_export(week, export, tmp_path, dtype):
    nights = {
        night: {name: rounded(it, dtype) for name, it in saved.items()} for night, saved in week[1].items()
    }
    for night, values in nights.items():
        assert bits(sw.serving.load(export(night, night, dtype=dtype))) == bits(values)
    for old, new in itertools.product(nights, repeat=2):
        delta = export(f"{old}-{new}", new, since=old, dtype=dtype)
        served = shutil.copytree(tmp_path / old, tmp_path / f"{old}+{new}")
        assert sw.serving.apply(served, delta) == (old != new)
        assert not sw.serving.apply(served, delta)
        assert files(served) == files(tmp_path / new)
        assert set(sw.serving.describe(delta).dropped) == set(nights[old]) - set(nights[new])
        lots = list(sw.serving.read(delta, onto=tmp_path / old))
        for other in (None, *(tmp_path / it for it in nights if bits(nights[it]) != bits(nights[old]))):
            with pytest.raises(sw.InvalidRequest, match=r"pass onto=|that you hold"):
                sw.serving.read(delta, onto=other)
        for name, value in nights[new].items():
            before, own = nights[old].get(name), [it for it in lots if it.name == name]
            assert all(value[it.ids].tobytes() == it.rows.tobytes() for it in own)
            if value.ndim:
                is_new = before is None or before.shape != value.shape
                expected = np.arange(len(value)) if is_new else differing(before, value)
                assert [row for it in own for row in it.ids] == expected.tolist()


def test_the_files_are_plain_safetensors(week, export):
    base = export("base", "added")
    index, slices = json.loads((base / "index.json").read_text())["export"], []
    for file in index["files"]:
        assert (base / file["name"]).stat().st_size < SMALL_FILES + 1024
        with safe_open(base / file["name"], "np") as opened:
            slices += [opened.get_tensor("items")] if "items" in opened.offset_keys() else []
    assert len(slices) == 3 and (np.concatenate(slices) == week[1]["added"]["items"]).all()
    delta = export("delta", "added", since="trained")
    with safe_open(next(delta.glob("frozen-00000*")), "np") as opened:
        assert (
            opened.get_tensor("frozen.ids").tolist() == [5] and (opened.get_tensor("frozen.rows") == 7).all()
        )
        assert opened.metadata()["checkpoint"] == index["checkpoint"]


def test_variables_are_chosen(export):
    def chosen(folder, **how):
        return set(sw.serving.describe(export(folder, "first", **how)).shapes)

    assert chosen("a", weights_only=True) == {"items", "top/weight", "counts", "n", "frozen", "empty"}
    assert chosen("b", variables=["items*", "n"]) == {"items", "items/adagrad", "n"}
    with pytest.raises(sw.InvalidRequest, match="no weight 'items/adagrad'"):
        chosen("c", variables="items/adagrad", weights_only=True)


@pytest.mark.parametrize("names", [("w", "w/momentum"), ("w/momentum", "w")])
def test_a_variable_cannot_be_both_trained_and_state(names):
    g = sw.Graph()
    loss = sum(g.variable(name, (4, 2)).sum() for name in names)
    with pytest.raises(sw.GraphError, match=r"'w/momentum'.*another name"):
        sw.optim.SGD(0.1, 0.9).minimize(loss)


def test_state_may_be_declared_ahead_and_a_weight_that_is_unlike_it_may_be_trained():
    g = sw.Graph()
    g.variable("w/momentum", (4, 2))
    weights = [g.variable("w", (4, 2)), g.variable("w/adagrad", 3), g.variable("norm/momentum", 4)]
    with sw.serial() as session:
        session.compile(updates=sw.optim.SGD(1, 0.9).minimize(sum(it.sum() for it in weights))).run()
        assert all((session.read(it) == -1).all() for it in weights)


@pytest.mark.parametrize("trainable", [False, True])
def test_weights_only_goes_by_roles_through_a_fork_a_growth_and_a_resharding(tmp_path, trainable):
    class Trace(sw.optim.SGD):
        def minimize(self, loss):
            return [super().minimize(loss), self.state(w, "trace").add(w)]

    g = sw.Graph()
    w = g.variable("w", (4, 2), init=1)
    alike = {"w/momentum": (4, 2), "w/adagrad": (4,), "w/adam_steps": ()}
    loss = sum(g.variable(it, alike[it], init=2, trainable=trainable).sum() for it in alike) * w.sum()
    counter = g.variable("random_counter", (), "int64")
    with sw.local(1, 1) as cluster:

        def check(session, folder):
            session.save()
            exported = sw.serving.export(
                cluster.store, session.workspace, tmp_path / folder, weights_only=True
            )
            assert set(exported.shapes) == {"w", "random_counter", *alike}
            assert "w/trace" in {it.name for it in session.variables()}

        with cluster.session("prod") as session:
            session.compile(counter, Trace(0.1).minimize(loss)).run()
            check(session, "first")
            saved = session.save()
        with cluster.session("trial", fork=("prod", saved.id)) as session:
            check(session, "forked")
            untrained = sw.Graph()
            for name, shape in alike.items():
                untrained.variable(name, shape, trainable=False)
            session.grow(untrained.variable("w", (4, 2)), 2)
            session.reshard("w", 2)
            check(session, "grown")


def test_weights_only_leaves_out_just_what_the_package_keeps_for_training(tmp_path):
    pq.write_table(pa.table({"id": np.arange(64)}), tmp_path / "log.parquet")
    g = sw.Graph()
    ids = sw.data.parquet(g, "log", tmp_path / "log.parquet", {"id": "int64"}, batch_size=8).batch()["id"]
    keyed = sw.nn.KeyedEmbedding(g, "keyed", 64, 2, admit_after=2)
    names = [
        "user",
        "user/bias",
        "user/step",
        "keyed/scale",
        "block/weight",
        "log/weight",
        "my_random_counter",
    ]
    own = [g.variable(name, (64, 2), init=1) for name in names]
    others = [g.variable("block/position", (), "int64"), g.variable("user/momentum", (3,))]
    loss = (sum(it[ids] for it in [keyed, *own[:-1]]) + own[-1][sw.hash(ids) % 64]).sum()
    optimizers = [sw.optim.Adam(), sw.optim.SGD(0.1, 0.9), sw.optim.Adagrad(0.1), sw.optim.RowAdagrad(0.1)]
    trained = [keyed.weight, *own[1:]]
    with sw.local(1, 1, read_roots=tmp_path) as cluster, cluster.session("prod") as session:
        updates = [it.minimize(loss, trained[at::4]) for at, it in enumerate(optimizers)]
        sw.fit(session.compile(others, updates), 2)
        exported = sw.serving.export(cluster.store, "prod", tmp_path / "out", weights_only=True)
        assert set(exported.shapes) == {"keyed", "keyed/keys", *names, *(it.name for it in others)}
        assert {"log/files0", "keyed/used", "keyed/adam_m", f"{names[-1]}/hashed"} < {
            it.name for it in session.variables()
        }


@pytest.mark.parametrize(
    ("how", "words"),
    [
        ({"checkpoint": "first"}, "is of 'step-1"),
        ({"dtype": "bfloat16"}, "other variables, types"),
        ({"weights_only": True}, "other variables, types"),
        ({"file_bytes": 1 << 20}, "sizes of files"),
        ({"since": "first"}, "is a delta itself"),
    ],
)
def test_any_other_base_is_refused(export, how, words):
    delta, other = (
        export("delta", "added", since="trained"),
        export("other", **{"checkpoint": "trained", **how}),
    )
    before = files(other)
    with pytest.raises(sw.InvalidRequest, match=words):
        sw.serving.apply(other, delta)
    assert files(other) == before


def test_so_is_the_same_id_in_another_store(tmp_path):
    for value in (1, 2):
        with sw.local(1, 1) as cluster, cluster.session("prod") as session:
            step = session.compile(updates=sw.Graph().variable("w", (4,)).add(value))
            first, second = [sw.fit(step, 1).checkpoint for _ in range(2)]
            sw.serving.export(cluster.store, "prod", tmp_path / f"base{value}", first)
            sw.serving.export(cluster.store, "prod", tmp_path / f"delta{value}", second, since=first)
    with pytest.raises(sw.InvalidRequest, match="the delta applies to"):
        sw.serving.apply(tmp_path / "base1", tmp_path / "delta2")


def test_a_damaged_delta_or_an_altered_base_changes_nothing(export):
    base, delta = export("base", "trained"), export("delta", "added", since="trained")
    stale = next(export("stale", "first").glob("items-00002*"))
    last = delta / json.loads((delta / "index.json").read_text())["delta"]["files"][-1]["name"]
    for path, contents, error in [
        (last, last.read_bytes()[:-1] + b"!", sw.CheckpointError),
        (base / stale.name, stale.read_bytes(), sw.InvalidRequest),
        (base / stale.name, stale.read_bytes()[:-4], sw.CheckpointError),
        (
            delta / "index.json",
            (delta / "index.json").read_bytes().replace(b'"small', b'"../small'),
            sw.CheckpointError,
        ),
    ]:
        sound = path.read_bytes()
        path.write_bytes(contents)
        before = files(base)
        with pytest.raises(error):
            sw.serving.apply(base, delta)
        assert files(base) == before
        path.write_bytes(sound)
    assert sw.serving.apply(base, delta)


@pytest.mark.parametrize("how", [{"dtype": "bfloat16"}, {"variables": "frozen"}])
def test_a_delta_is_not_read_onto_an_export_that_was_made_with_other_options(export, how):
    delta = export("delta", "added", since="trained", **how)
    sw.serving.read(delta, onto=sw.serving.describe(export("alike", "trained", **how)))
    with pytest.raises(sw.InvalidRequest, match="other variables or types"):
        sw.serving.read(delta, onto=export("base", "trained"))


def test_damage_to_an_export_is_found_by_its_reader_even_after_a_delta(export):
    base, delta = export("base", "trained"), export("delta", "added", since="trained")
    path = next(base.glob("frozen-00001*"))
    sound = path.read_bytes()
    flipped, swapped = sound[:-1] + bytes([sound[-1] ^ 1]), sound[:-32] + sound[-16:] + sound[-32:-16]
    for contents in (flipped, swapped):
        path.write_bytes(contents)
        sw.serving.apply(base, delta)
        for read in (sw.serving.load, lambda it: list(sw.serving.read(it)), sw.serving.check):
            with pytest.raises(sw.CheckpointError, match=r"frozen-00001.* is not what was written"):
                read(base)
    path.write_bytes(sound)
    sw.serving.check(base)
    index = base / "index.json"
    index.write_text(index.read_text().replace('"step":42', '"step":43'))
    with pytest.raises(sw.CheckpointError, match="not what was written"):
        sw.serving.describe(base)


def test_damage_to_the_older_checkpoint_hides_no_change(tmp_path):
    with sw.local(1, 1) as cluster, cluster.session("prod") as session:
        table = sw.Graph().variable("items", (1 << 19, 64), "float32", init=1)
        session.write(table, 2, rows=[0])
        session.save(full=True, keep="a")
        parts = Path(cluster.store).glob("**/parts/**/*.safetensors")
        last = max(parts, key=lambda it: int(safe_open(it, "np").metadata()["first_row"]))
        session.write(table, 0, rows=[len(table) - 1])
        session.save(keep="b")
        # Both checkpoints have this part, and the damage gives its last row the new value.
        last.write_bytes(last.read_bytes()[:-256] + bytes(256))
        with pytest.raises(sw.CheckpointError, match="damaged"):
            sw.serving.export(cluster.store, "prod", tmp_path / "delta", "b", since="a")


def test_an_application_that_dies_is_finished_by_the_same_delta_alone(export):
    base, delta = export("base", "trained"), export("delta", "added", since="trained")
    # No write may pass this offset, so it dies with some rows written.
    limit = functools.partial(resource.setrlimit, resource.RLIMIT_FSIZE, (SMALL_FILES // 2,) * 2)
    assert (
        subprocess.run([executable(), "apply", base, delta], preexec_fn=limit, cwd=base.parent).returncode
        != 0
    )
    with pytest.raises(sw.InvalidRequest, match="unfinished"):
        sw.serving.load(base)
    with pytest.raises(sw.InvalidRequest, match="interrupted"):
        sw.serving.apply(base, export("other", "branch", since="trained"))
    assert sw.serving.apply(base, delta) and files(base) == files(export("whole", "added"))


def test_an_export_replaces_only_an_unfinished_one(export, tmp_path):
    whole = files(export("base", "first"))
    assert files(export("base", "first")) == whole
    with pytest.raises(sw.InvalidRequest, match="another export already"):
        export("base", "added")
    (export("unfinished", "added") / "index.json").unlink()
    assert files(export("unfinished", "first")) == whole
    (tmp_path / "own").mkdir()
    (tmp_path / "own" / "model.safetensors").write_text("mine")
    with pytest.raises(sw.InvalidRequest, match="not empty"):
        export("own", "first")
    assert files(tmp_path / "own") == {"model.safetensors": b"mine"}


@pytest.mark.parametrize(
    ("how", "words"),
    [
        ({"since": "monday"}, "no checkpoint 'monday'"),
        ({"dtype": "int8"}, "int8"),
        ({"file_bytes": 0}, "size"),
    ],
)
def test_bad_arguments_leave_no_folder(export, tmp_path, how, words):
    with pytest.raises(sw.InvalidRequest, match=words):
        export("out", **how)
    assert not (tmp_path / "out").exists()


def test_float16_refuses_a_value_that_it_would_make_infinite(tmp_path):
    with sw.local(1, 1) as cluster, cluster.session("prod") as session:
        session.write(sw.Graph().variable("mask", (2,)), np.array([-np.inf, 65504], "float32"))
        sw.serving.export(cluster.store, "prod", tmp_path / "base", session.save(keep="a"), dtype=np.float16)
        assert sw.serving.load(tmp_path / "base")["mask"].tolist() == [-np.inf, 65504]
        session.write("mask", 1e5, rows=[1])
        with pytest.raises(sw.InvalidRequest, match="'mask' has the value 100000"):
            sw.serving.export(
                cluster.store, "prod", tmp_path / "delta", session.save(), since="a", dtype="float16"
            )


def test_a_delta_reads_little_of_a_large_table_and_ships_nothing_damaged(tmp_path):
    def bytes_read():
        return int(Path("/proc/self/io").read_text().split()[1])

    with sw.local(2, 1) as cluster, cluster.session("prod") as session:
        table = sw.Graph().variable("items", (1 << 19, 64), "float32", sw.init.normal(seed=1), shards=2)
        session.write(table, 1, rows=[0])
        session.save(full=True, keep="a")
        parts = set(Path(cluster.store).glob("**/parts/**/*.safetensors"))
        session.write(table, 2, rows=np.arange(0, 1 << 19, 1 << 12))
        session.save(keep="b")
        before = bytes_read()
        delta = sw.serving.export(cluster.store, "prod", tmp_path / "delta", "b", since="a")
        # Of the 128 MiB, it must check the part of each shard whose rows compaction has rewritten.
        assert delta.rows == 128 and delta.bytes < 40 << 10 and bytes_read() - before < 12 << 20
        part = max(set(Path(cluster.store).glob("**/parts/**/*.safetensors")) - parts, key=os.path.getsize)
        part.write_bytes(part.read_bytes()[:-1] + b"!")
        with pytest.raises(sw.CheckpointError, match="damaged"):
            sw.serving.export(cluster.store, "prod", tmp_path / "bad", "b", since="a")
        assert not (tmp_path / "bad" / "index.json").exists()


def test_the_command_line_writes_the_same_files(week, export, tmp_path):
    def run(*arguments):
        return subprocess.run(
            [executable(), *map(str, arguments)], capture_output=True, text=True, cwd=tmp_path
        )

    how = ["--store", week[0], "--weights-only", "--dtype", "bfloat16", "--file-bytes", "64KiB"]
    assert "Wrote step-40" in run("export", "prod", "base", "--checkpoint", "trained", *how).stdout
    told = run("export", "prod", "delta/", "--checkpoint", "added", "--since", "trained", "--json", *how)
    assert json.loads(told.stdout)["bytes"] == sum(
        it.stat().st_size for it in tmp_path.glob("delta/*.safetensors")
    )
    assert run("apply", "base", "delta").returncode == 0
    assert files(tmp_path / "base") == files(export("whole", "added", weights_only=True, dtype="bfloat16"))
    for arguments, is_file in [(["a"], True), (["b/"], False), (["c", "--checkpoint", "first"], False)]:
        assert run("export", "prod", *arguments, *how[:2]).returncode == 0
        assert (tmp_path / arguments[0]).is_file() == is_file
    assert "one file" in run("export", "prod", "model.safetensors", *how).stderr
    assert run("export", "prod", "model.safetensors", "--checkpoint", "first", *how[:3]).returncode == 0
    with safe_open(tmp_path / "model.safetensors", "np") as opened:
        assert "items/adagrad" not in opened.offset_keys() and opened.get_tensor("n") == 1


@pytest.fixture
def server(tmp_path):
    server = Seaweed(tmp_path / "seaweed")
    try:
        server.start()
        yield server
    finally:
        server.stop()


def test_a_store_and_its_exports_may_be_in_buckets(server, tmp_path):
    with sw.local(3, 1, store=server.url("store")) as cluster, cluster.session("prod") as session:
        for name, seeds in [("a", [0, 1]), ("b", [2])]:
            train(session, seeds)
            session.save(keep=name)
        values = {it.name: session.read(it.name) for it in session.variables()}
    export = functools.partial(sw.serving.export, server.url("store"), "prod", file_bytes=SMALL_FILES)
    export(tmp_path / "base", "a")
    export(server.url("delta"), "b", since="a")
    export(server.url("whole"), "b")
    sw.serving.apply(tmp_path / "base", server.url("delta"))
    assert (
        bits(sw.serving.load(tmp_path / "base")) == bits(sw.serving.load(server.url("whole"))) == bits(values)
    )
    with pytest.raises(sw.InvalidRequest, match="must be in a folder"):
        sw.serving.apply(server.url("whole"), server.url("delta"))


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
def test_a_series_changes_no_delta_whatever_it_was_last_given(week, export, tmp_path, dtype):
    series, random, last = sw.serving.Series(), np.random.default_rng(0), "first"
    export("whole", last, dtype=dtype, series=series)
    for at, (night, other) in enumerate(random.choice(list(week[1]), (40, 2))):
        how = {"since": other if at % 7 == 6 else last, "dtype": "float16" if at % 11 == 10 else dtype}
        if at % 5 == 4:
            (tmp_path / "taken").mkdir(exist_ok=True)
            (tmp_path / "taken" / "other").touch()
            with pytest.raises(sw.InvalidRequest):
                export("taken", other, series=series, **how)
        assert files(export(f"a{at}", night, series=series, **how)) == files(export(f"b{at}", night, **how))
        last = night


@pytest.mark.parametrize("begins_whole", [True, False])
def test_a_delta_of_a_series_reads_only_the_newer_saves(tmp_path, begins_whole):
    def bytes_read():
        return int(Path("/proc/self/io").read_text().split()[1])

    def parts():
        return set(Path(cluster.store).glob("**/parts/**/*.safetensors"))

    series, random = sw.serving.Series(), np.random.default_rng(0)
    with sw.local(2, 1) as cluster, cluster.session("prod") as session:
        table = sw.Graph().variable("items", (1 << 17, 32), "float32", sw.init.normal(seed=1), shards=2)
        session.write(table, 1, rows=[0])
        session.save(full=True, keep="0")
        sw.serving.export(cluster.store, "prod", tmp_path / "0", "0", series=series if begins_whole else None)
        for at in range(1, 25):
            older = parts()
            session.write(table, at + 1, rows=random.choice(1 << 17, 8000, replace=False))
            session.save(keep=str(at))
            saved, before = sum(map(os.path.getsize, parts() - older)), bytes_read()
            delta = tmp_path / str(at)
            sw.serving.export(cluster.store, "prod", delta, str(at), since=str(at - 1), series=series)
            assert bytes_read() - before < saved + (256 << 10) or (at == 1 and not begins_whole)
            assert sw.serving.describe(delta).rows == 8000 and sw.serving.apply(tmp_path / "0", delta)
        assert (sw.serving.load(tmp_path / "0")["items"] == session.read(table)).all()
