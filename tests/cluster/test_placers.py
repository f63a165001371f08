"""The settings of an exchange that a client may fix."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from probes import stalling, state
from waiting import eventually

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


def backups_came_first(session):
    return sum(it["from_backups"] for it in session.status()["workspaces"][0]["backups"])


@pytest.mark.parametrize("cover", ["pairs", "backups"])
def test_backups_read_the_same_rows_of_the_files(tmp_path, cover):
    pq.write_table(pa.table({"id": np.arange(6000) * 7 % 1000}), tmp_path / "part-0.parquet")

    def compile_reader(session, placer="cost"):
        g = sw.Graph()
        data = sw.data.parquet(
            g, "ids", tmp_path, {"id": "int64"}, batch_size=48, seed=1, epochs=999, window=64
        )
        table = g.variable("table", (1000, 8), init=sw.init.normal(seed=1), shards=2)
        weights = g.variable("weights", (8, 64), init=sw.init.normal(seed=2))
        loss = sw.replicate(lambda: sw.square(table[data.batch()["id"]] @ weights - 1), 12)().mean()
        return session.compile(loss, sw.optim.Adagrad().minimize(loss), placer=placer)

    with (
        sw.local(2, 6, machines=8, read_roots=[tmp_path]) as cluster,
        cluster.session() as session,
        sw.serial() as serial,
    ):
        step, found = compile_reader(session, sw.Exchange(form="striped", machines="all", cover=cover)), []

        def backups_have_won_often():
            found.extend([it.result().value for it in [step.submit() for _ in range(64)]])
            return backups_came_first(session) >= 100

        with stalling(cluster):
            eventually(backups_have_won_often, interval=0)
        replay = compile_reader(serial)
        assert found == [replay.run().value for _ in found]
        assert state(session) == state(serial)


@pytest.mark.parametrize("cover", ["pairs", "backups"])
def test_a_towers_check_that_feeds_no_write_fails_its_step_though_no_commit_waits_for_that_machine(cover):
    g = sw.Graph()
    count, bad, checks = g.variable("count", (), "int64"), g.input("bad", (), "int64"), []

    def tower():
        checks.append(sw.check(sw.replica_index() != bad, "this tower objects"))
        return sw.replica_index()[None] + count

    total = sw.replicate(tower, 12)().sum()
    with sw.local(2, 6, machines=8) as cluster, cluster.session() as session:
        placer = sw.Exchange(machines="all", cover=cover)
        step = session.compile(total, [count.add(1), *checks], placer=placer)
        assert "Backups" in step.explain()
        with stalling(cluster):
            for at in range(60):
                with pytest.raises(sw.StepFailed, match="this tower objects"):
                    step.run({"bad": at % 12})
                assert step.run({"bad": -1}).value == 66 + 12 * at
