"""The settings of an exchange that a client may fix."""

import numpy as np
import pytest

import stepwise as sw


def model():
    g = sw.Graph()
    table = g.variable("table", (1000, 8), init=sw.init.normal(seed=1), shards=2)
    weights = g.variable("weights", (8, 512), init=sw.init.normal(seed=2))
    losses = sw.replicate(lambda ids: sw.square(table[ids] @ weights), 8)(g.input("ids", (32,), "int64"))
    loss = losses.mean()
    return loss, sw.optim.Adagrad().minimize(loss)


def losses(step):
    steps = [step.submit({"ids": np.arange(32) * (1 + at % 3)}) for at in range(24)]
    return [float(it.result().value) for it in steps]


def test_each_setting_gives_the_serial_result():
    expected = losses(sw.serial().compile(*model()))
    placers = [
        sw.Exchange(),
        sw.Exchange(form="flat", owners=2, machines="all"),
        sw.Exchange(form="flat", owners=2, cover="pairs"),
        sw.Exchange(form="flat", owners=2, owners_on="idle", cover="backups"),
        sw.Exchange(form="striped", machines=4, cover="backups"),
    ]
    with sw.local(2, 8, machines=10) as cluster:
        for at, placer in enumerate(placers):
            with cluster.session(f"w{at}") as session:
                assert losses(session.compile(*model(), placer=placer)) == expected, placer


@pytest.mark.parametrize("setting", [{"form": "round"}, {"cover": True}, {"owners": 1}, {"machines": 2.0}])
def test_a_bad_setting_is_named(setting):
    with pytest.raises(sw.InvalidRequest, match=f"exchange's {next(iter(setting))}"):
        sw.Exchange(**setting)
