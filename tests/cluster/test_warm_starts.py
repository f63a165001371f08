"""Variables that start from a checkpoint or a file."""

import json
import signal
import struct
import warnings
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from probes import bits, send
from waiting import eventually

import stepwise as sw
from harness import folders
from harness.seaweed import Seaweed

RANDOM = sw.init.uniform(-1, 1, seed=3)


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def cluster(files):
    with sw.local(3, 1, machines=3, tls=True, read_roots=files) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def connect(request):
    """Opens sessions on workspaces of this test's own."""
    sessions = []

    def open_session(name):
        opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
        sessions.append(opener(f"{request.node.name}-{name}"))
        return sessions[-1]

    yield open_session
    for session in sessions:
        session.close()


def write_file(path, **tensors):
    names = {"bool": "BOOL", "int64": "I64", "float16": "F16", "float32": "F32"}
    header, end = {"__metadata__": {"by": "a test"}}, 0
    for name, array in tensors.items():
        start, end = end, end + array.nbytes
        header[name] = {"dtype": names[array.dtype.name], "shape": array.shape, "data_offsets": [start, end]}
    text = json.dumps(header).encode()
    path.write_bytes(
        b"".join([struct.pack("<Q", len(text)), text, *(it.tobytes() for it in tensors.values())])
    )
    return path


def over(source, shape, rest):
    """What a variable of this shape should be: `rest`, as it would be alone, with `source` in its corner."""
    with sw.serial("reference") as session:
        value = session.read(sw.Graph().variable("v", shape, source.dtype, rest))
    value[tuple(map(slice, source.shape))] = source
    return value


def last_night(session, shape=(1000, 8), shards=3):
    """Trains some rows of a table over two saves and then some more. Gives each checkpoint with its table."""
    graph = sw.Graph()
    table = graph.variable("table", shape, init=RANDOM, shards=shards)
    count = graph.variable("count", (), "int64")
    ids = graph.input("ids", (None,), "int64")
    step, saved = session.compile(updates=[table.scatter_add(ids, 1.5), count.add(1)]), []
    for stride in (7, 11):
        step.run({"ids": np.arange(0, shape[0], stride)})
        saved.append((session.save(), session.read(table)))
    step.run({"ids": np.arange(5)})
    return saved


def first_value_bytes(cluster, workspace):
    return sum(folders.files(cluster.store, f"workspaces/{workspace}-*/initializers/*/*").values())


@pytest.mark.parametrize(
    ("source_shape", "shape", "rest"),
    [
        ((1000, 8), (1000, 8), 0),
        ((1000, 8), (1700, 8), RANDOM),
        ((1000, 8), (1000, 13), 0.5),
        ((1000, 8), (9000, 9), sw.init.normal(seed=9)),
        ((100, 3, 2), (120, 4, 5), RANDOM),
        ((1000,), (1001,), 2),
    ],
)
def test_a_variable_starts_from_the_last_checkpoint_in_any_larger_shape(connect, source_shape, shape, rest):
    source, session = connect("source"), connect("tonight")
    _, saved = last_night(source, source_shape)[-1]
    graph = sw.Graph()
    table = graph.variable(
        "table", shape, init=sw.init.from_checkpoint(source.workspace, rest=rest), shards=4
    )
    steps = graph.variable("steps", (), "int64", init=sw.init.from_checkpoint(source.workspace, "count"))
    result = session.compile([table, steps]).run()
    assert bits(result[0]) == bits(over(saved, shape, rest)) and result[1] == 2


def test_an_older_checkpoint_can_be_named_even_in_the_same_workspace(connect):
    session = connect("night")
    checkpoint, saved = last_night(session)[0]
    for name, named in [("by_object", checkpoint), ("by_id", checkpoint.id)]:
        init = sw.init.from_checkpoint(session.workspace, "table", named)
        assert bits(session.read(sw.Graph().variable(name, (1000, 8), init=init))) == bits(saved)


@pytest.mark.filterwarnings("error")
def test_an_optimizers_state_can_start_from_the_checkpoint_too(connect):
    def night(session, init):
        graph = sw.Graph()
        table = graph.variable("table", (50, 4), init=init(RANDOM), shards=2)
        graph.variable("table/adagrad", (50, 4), init=init(0.1), shards=2, trainable=False)
        loss = (table[np.arange(0, 50, 3)] ** 2).sum()
        return session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss))

    source, session = connect("source"), connect("tonight")
    step = night(source, lambda fresh: fresh)
    step.run()
    source.save()
    warm = night(session, lambda _: sw.init.from_checkpoint(source.workspace))
    assert [warm.run().value for _ in range(3)] == [step.run().value for _ in range(3)]


@pytest.mark.parametrize(
    ("source", "shape", "dtype", "message"),
    [
        ({"workspace": "nowhere"}, (1000, 8), "float32", "no workspace 'nowhere'"),
        ({"name": "tabel"}, (1000, 8), "float32", "no variable 'tabel'"),
        ({"checkpoint": "step-9.9.9"}, (1000, 8), "float32", "no checkpoint 'step-9.9.9'"),
        ({}, (999, 8), "float32", r"float32\[1000, 8\], which does not fit in float32\[999, 8\]"),
        ({}, (1000, 7), "float32", "does not fit"),
        ({}, (1000, 8, 1), "float32", "does not fit"),
        ({}, (1000, 8), "float64", "does not fit"),
    ],
)
def test_a_missing_or_misshapen_checkpoint_changes_nothing(connect, source, shape, dtype, message):
    saved, session = connect("source"), connect("tonight")
    last_night(saved)
    graph = sw.Graph()
    sound = graph.variable("count", (), "int64", init=sw.init.from_checkpoint(saved.workspace))
    init = sw.init.from_checkpoint(**{"workspace": saved.workspace, **source})
    with pytest.raises(sw.GraphError, match=f"variable 'table' at .*test_warm_starts.py.*{message}"):
        session.compile([sound, graph.variable("table", shape, dtype, init)])
    assert session.variables() == []


def test_a_workspace_that_was_never_saved_is_no_source(connect):
    source, session = connect("source"), connect("tonight")
    source.read(sw.Graph().variable("v", 3))
    with pytest.raises(sw.GraphError, match="never been saved"):
        session.read(sw.Graph().variable("v", 3, init=sw.init.from_checkpoint(source.workspace)))


def test_a_variable_starts_from_a_file(connect, files):
    table = np.random.default_rng(0).normal(size=(600_000, 16)).astype("float32")
    tensors = {"mask": np.array([True, False, True]), "embedding.weight": table, "count": np.array(7)}
    path, session, graph = write_file(files / "model.safetensors", **tensors), connect("tonight"), sw.Graph()
    wider = sw.init.from_file(path, "embedding.weight", RANDOM)
    variables = [
        graph.variable("same", table.shape, init=sw.init.from_file(path, "embedding.weight")),
        graph.variable("wider", (2_000_000, 17), init=wider, shards=4),
        graph.variable("mask", 5, "bool", init=sw.init.from_file(str(path), rest=True)),
        graph.variable("count", (), "int64", init=sw.init.from_file(path)),
    ]
    session.compile(updates=[variable.scatter_assign(np.zeros(0, int), 0) for variable in variables[:2]])
    expected = [table, over(table, (2_000_000, 17), RANDOM), np.array([1, 0, 1, 1, 1], bool), np.array(7)]
    assert [bits(session.read(it)) for it in variables] == [bits(it) for it in expected]


def test_a_missing_or_misshapen_file_changes_nothing(connect, files):
    path = write_file(files / "small.safetensors", w=np.ones((4, 4), "float32"), half=np.ones(2, "float16"))
    (files / "text").write_text("This is not a safetensors file.")
    (files / "short").write_bytes(path.read_bytes()[:-20])
    session = connect("tonight")
    for file, name, shape, message in [
        ("absent", "w", (4, 4), "No such file"),
        ("text", "w", (4, 4), "not a safetensors file"),
        ("short", "w", (4, 4), "cut short"),
        (path.name, "x", (4, 4), r"no tensor 'x'.*\"half\", \"w\""),
        (path.name, "w", (3, 4), "does not fit"),
        (path.name, "half", (3,), "does not fit"),
    ]:
        graph = sw.Graph()
        sound = graph.variable("sound", (4, 4), init=sw.init.from_file(path, "w"))
        with pytest.raises(sw.GraphError, match=f"variable 'v' at .*{message}"):
            session.compile([sound, graph.variable("v", shape, init=sw.init.from_file(files / file, name))])
        assert session.variables() == []


def test_rest_is_a_number_or_a_random_initializer():
    for rest in [np.ones((2, 2)), sw.init.from_checkpoint("other")]:
        with pytest.raises(sw.GraphError, match="`rest`"):
            sw.Graph().variable("v", (2, 2), init=sw.init.from_checkpoint("night", rest=rest))


def test_only_what_the_user_may_read_can_be_a_source(cluster, tmp_path):
    def read_as_eve(name, init):
        return eve.read(sw.Graph().variable(name, (1000, 8), init=init))

    with cluster.session("private", user="ada") as ada, cluster.session("spy", user="eve") as eve:
        _, saved = last_night(ada)[-1]
        for name in ("table", "absent"):
            with pytest.raises(sw.Denied, match="not shared with you"):
                read_as_eve(name, sw.init.from_checkpoint("private"))
        with pytest.raises(sw.GraphError, match="not under a root"):
            read_as_eve("table", sw.init.from_file(write_file(tmp_path / "secret", table=saved)))

        ada.share("eve")
        with pytest.raises(sw.Denied, match="owner='ada'"):
            read_as_eve("table", sw.init.from_checkpoint("private"))
        with pytest.raises(sw.Denied, match="does not belong to the user 'grace'"):
            read_as_eve("table", sw.init.from_checkpoint("private", owner="grace"))
        table = sw.Graph().variable("table", (1000, 8), init=sw.init.from_checkpoint("private", owner="ada"))
        step = eve.compile(table)
        ada.share([])
        assert bits(step.run().value) == bits(saved)
        eve.drop(table)
        with pytest.raises(sw.Denied, match="not shared with you"):
            step.run()


def test_a_cold_variable_is_refused_an_earlier_checkpoint_of_its_own_and_a_resumed_one_goes_on(cluster):
    def warm(name, checkpoint=None):
        init = sw.init.from_checkpoint("resumed", "table", checkpoint)
        return sw.Graph().variable(name, (1000, 8), init=init, shards=3)

    with cluster.session("resumed") as session:
        last_night(session)
        with pytest.raises(sw.GraphError, match="began cold"):
            session.compile(warm("table", session.checkpoints()[0])).run()
        with warnings.catch_warnings():
            warnings.simplefilter("error")
            for name in "table", "copy", "copy":
                session.compile(warm(name)).run()


def test_rows_that_are_still_their_initializers_are_not_copied(cluster):
    with cluster.session("sparse_source") as source, cluster.session("sparse") as session:
        _, saved = last_night(source, (100_000, 32))[-1]
        init = sw.init.from_checkpoint(source.workspace, rest=RANDOM)
        table = sw.Graph().variable("table", (150_000, 32), init=init, shards=2)
        assert bits(session.read(table)) == bits(over(saved, table.shape, RANDOM))
        # The steps wrote one row in 7 and one in 11.
        assert 0.2 * saved.nbytes < first_value_bytes(cluster, "sparse") < 0.25 * saved.nbytes
        session.drop(table)
        eventually(lambda: not folders.entries(cluster.store, "workspaces/sparse-*/initializers/*/*"))


@pytest.mark.parametrize("kind", ["folder", "s3"])
def test_a_warm_start_outlives_its_sources_a_rollback_and_the_whole_cluster(tmp_path, kind, request):
    store = tmp_path / "store"
    if kind == "s3":
        server = Seaweed(tmp_path / "seaweed")
        request.addfinalizer(server.stop)
        server.start()
        store = server.url("warm")
    bias = np.arange(5, dtype="float32")
    path, graph = write_file(tmp_path / "model", bias=bias), sw.Graph()
    table = graph.variable("table", (1500, 9), init=sw.init.from_checkpoint("old", rest=RANDOM), shards=2)
    biases = graph.variable("bias", 5, init=sw.init.from_file(path))
    with sw.local(2, 1, store=store, read_roots=tmp_path) as cluster, cluster.session("new") as session:
        source = cluster.session("old")
        expected = over(last_night(source)[-1][1], table.shape, RANDOM)
        step = session.compile(updates=[table.scatter_add([3, 1400], 1), biases.add(1)])
        source.drop_workspace()
        path.unlink()

        step.run()
        send(cluster, "parameter-0", signal.SIGKILL)
        with pytest.raises(sw.StepsLost) as lost:
            while True:
                step.run()
        session.acknowledge(lost.value)
        assert (bits(session.read(table)), bits(session.read(biases))) == (bits(expected), bits(bias))
        step.run()
        session.save()
        expected[[3, 1400]] += 1

    with sw.local(3, 1, store=store) as cluster, cluster.session("new") as session:
        assert bits(session.compile(table).run().value) == bits(expected)
        with cluster.session("third") as third:
            again = sw.Graph().variable("table", (1500, 9), init=sw.init.from_checkpoint("new"))
            assert bits(third.read(again)) == bits(expected)


def test_a_damaged_source_is_named_and_changes_nothing(tmp_path):
    with sw.local(2, 1, store=tmp_path) as cluster, cluster.session("new") as session:
        last_night(cluster.session("old"))
        for part in folders.parts(tmp_path):
            contents = part.read_bytes()
            part.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
        with pytest.raises(sw.CheckpointError, match=r"variable 'table'.*safetensors"):
            session.read(sw.Graph().variable("table", (1000, 8), init=sw.init.from_checkpoint("old")))
        assert session.variables() == []


@pytest.mark.parametrize("fault", ["task", "machine", "leader", "drop"])
def test_a_copy_goes_on_through_a_fault(tmp_path, fault):
    with sw.local(2, 1, machines=3, masters=3, store=tmp_path) as cluster, cluster.session("new") as session:
        source = cluster.session("old")
        _, saved = last_night(source, (2_000_000, 32), shards=2)[-1]
        table = sw.Graph().variable(
            "table", (2_000_000, 33), init=sw.init.from_checkpoint("old", rest=0), shards=2
        )
        with ThreadPoolExecutor(1) as pool:
            compiled = pool.submit(session.compile, table[0])
            while not folders.entries(tmp_path, "workspaces/new-*/initializers/*/*"):
                assert not compiled.done()
            nodes = cluster.nodes()
            machine = next(node.machine for node in nodes if node.name == "parameter-0")
            if fault == "drop":
                source.drop_workspace()
            else:
                victim = {
                    "task": lambda node: node.name == "parameter-0",
                    "machine": lambda node: node.role == "agent" and node.machine == machine,
                    "leader": lambda node: node.name == cluster.leader().name,
                }[fault]
                send(cluster, next(filter(victim, nodes)).name, signal.SIGKILL)
            compiled.result()
        assert bits(session.read(table)) == bits(over(saved, table.shape, 0))
        if fault == "drop":
            eventually(lambda: not folders.entries(tmp_path, "workspaces/old-*"))


def test_tonight_starts_on_tasks_that_have_room_for_only_one_nights_model():
    shape = (2_000_000, 32)
    with sw.local(2, 1, parameter_memory=200_000_000) as cluster, cluster.session("old") as source:
        table = sw.Graph().variable("table", shape, init=RANDOM, shards=2)
        source.compile(updates=[table.scatter_add([7, 1_999_999], 1)]).run()
        source.save()
        learnt = source.read(table, [7, 8, 1_999_999])
        table = sw.Graph().variable("table", shape, init=sw.init.from_checkpoint("old"), shards=2)
        with cluster.session("new") as session:
            with pytest.raises(sw.PlacementError):
                session.read(table, [7])
            source.drop("table")
            assert bits(session.read(table, [7, 8, 1_999_999])) == bits(learnt)
