"""Variables of 16 bits on a cluster equal the serial run, through every way that their bytes move."""

import numpy as np
import pytest
from safetensors.numpy import load_file

import stepwise as sw

pytestmark = pytest.mark.parametrize("half", ["bfloat16", "float16"])


@pytest.fixture(scope="module")
def cluster():
    with sw.local(4, 8, machines=6) as cluster:
        yield cluster


def train(session, half, width=5, is_keyed=False, steps=range(12), **options):
    g, init = sw.Graph(), sw.init.normal(std=0.1)
    if is_keyed:
        look_up = sw.nn.KeyedEmbedding(g, "table", 1024, width, shards=4, init=init, dtype=half)
    else:
        look_up = g.variable("table", (301, width), half, init, shards=4, copies=2).gather
    weights, bias = g.variable("weights", (width, 1), half, init), g.variable("bias", (), half)
    ids = g.input("ids", (64, 9), "int64")
    loss = sw.replicate(lambda ids: sw.square(look_up(ids).sum(1) @ weights + bias - 1), 8)(ids).mean()
    step = session.compile(loss, sw.optim.Adagrad(0.05).minimize(loss), **options)
    pending = [step.submit({ids: np.random.default_rng(at).zipf(1.3, (64, 9)) % 301}) for at in steps]
    return [it.result().value for it in pending]


def state(session):
    return {it.name: (it.dtype, session.read(it.name).tobytes()) for it in session.variables()}


@pytest.mark.parametrize(("width", "is_keyed"), [(5, False), (32, False), (128, False), (5, True)])
@pytest.mark.parametrize("placer", ["cost", "flat", "nested"])
def test_training_equals_the_serial_run(cluster, half, width, is_keyed, placer):
    with cluster.session(f"{half}-{width}-{is_keyed}-{placer}") as session, sw.serial() as serial:
        losses = train(session, half, width, is_keyed, placer=placer)
        assert losses == train(serial, half, width, is_keyed) and losses[-1] < losses[0]
        assert state(session) == state(serial)


def test_and_goes_on_alike_after_a_restore_and_in_a_fork(cluster, half):
    with cluster.session(half) as session, sw.serial() as serial:
        train(serial, half, steps=range(24))
        train(session, half)
        session.save(keep="half-way")
        train(session, half, steps=range(50, 55))
        session.restore("half-way")
        with cluster.session(f"{half}-fork", fork=(half, "half-way")) as fork:
            for each in session, fork:
                train(each, half, steps=range(12, 24))
                assert state(each) == state(serial)


@pytest.mark.parametrize("rows", [7, 300_001])
def test_writes_decays_and_exports_keep_the_type(cluster, half, rows, tmp_path):
    values = np.random.default_rng(0).normal(size=(rows, 3)).astype("float32")
    table = sw.Graph().variable("table", values.shape, half, shards=3)
    with cluster.session(f"{half}-{rows}") as session, sw.serial() as serial:
        for each in session, serial:
            decay = each.compile(updates=table.assign(table * 0.999))
            each.write(table, values)
            assert each.read(table).tobytes() == values.astype(half).tobytes()
            decay.run()
        assert state(session) == state(serial)
        session.export(tmp_path / "all.safetensors")
        exported = load_file(tmp_path / "all.safetensors")["table"]
        assert (exported.dtype, exported.tobytes()) == state(serial)["table"]
