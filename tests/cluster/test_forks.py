"""Forks, and what becomes of named checkpoints when the cluster is in trouble."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from waiting import eventually

import stepwise as sw
from stepwise._session import forks


@pytest.fixture(scope="module")
def cluster():
    with sw.local(parameter_tasks=3, compute_tasks=1, machines=2) as cluster:
        yield cluster


def trainer(session):
    g = sw.Graph()
    table = g.variable("items", (500, 8), "float32", sw.init.normal(seed=1), shards=3)
    w = g.variable("top/weight", (8,), "float32", np.ones(8, "float32"))
    ids = g.input("ids", (None,), "int64")
    step = session.compile(updates=sw.optim.Adam(0.1).minimize(((table[ids] @ w) ** 2).mean()))
    return lambda *seeds: [
        step.run({"ids": np.random.default_rng(it).integers(500, size=32)}) for it in seeds
    ]


def values(session):
    return {it.name: session.read(it.name).tobytes() for it in session.variables()}


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("kind", ["serial", "cluster"])
def test_a_fork_takes_the_same_steps_to_the_same_bits(cluster, kind):
    connect = sw.serial if kind == "serial" else cluster.session
    with connect("prod") as prod:
        train = trainer(prod)
        train(1, 2)
        prod.save(keep="monday")
        monday = values(prod)
        train(3, 4)
        with connect("trial", fork=("prod", "monday")) as trial:
            assert values(trial) == monday and "items/adam_v" in monday
            assert trial.history() == [] and trial.checkpoints() == []
            homes = {it.name: it.homes for it in trial.variables()}
            assert homes["items"] == homes["items/adam_m"] and len(homes["items"]) == 3
            trainer(trial)(3, 4)
            assert values(trial) == values(prod) != monday


def test_a_fork_is_made_once_and_outlasts_its_source(cluster):
    with cluster.session("source") as source:
        train = trainer(source)
        train(1)
        first = source.save(keep="served")
        with cluster.session("once", fork=("source", "served")) as fork:
            trainer(fork)(2)
            trained = values(fork)
        for checkpoint in ("served", first, first.id):
            with cluster.session("once", fork=("source", checkpoint)) as fork:
                assert values(fork) == trained
        train(3)
        source.keep(source.save(), "served", replace=True)
        with pytest.raises(sw.InvalidRequest, match=f"is a fork of '{first.id}'"):
            cluster.session("once", fork=("source", "served"))
        source.drop_workspace()
    with cluster.session("once", fork=("source", "served")) as fork:
        assert values(fork) == trained
    with pytest.raises(sw.InvalidRequest, match="is a fork of"):
        cluster.session("once", fork=("other", "served"))


def test_a_fork_that_is_refused_changes_nothing(cluster):
    with cluster.session("a") as a, cluster.session("b") as b:
        trainer(a)(1)
        a.save(keep="n")
        trainer(b)(2)
        before = values(b)
        with pytest.raises(sw.InvalidRequest, match="exists, and is not a fork"):
            cluster.session("b", fork=("a", "n"))
        assert values(b) == before
        for fork, words in [(("a", "m"), r"no checkpoint 'm', only \[.n."), (("z", "n"), "no workspace 'z'")]:
            with pytest.raises(sw.CheckpointError, match=words):
                cluster.session("c", fork=fork)
        with pytest.raises(sw.InvalidRequest, match="of itself"):
            cluster.session("a", fork=("a", "n"))
        with pytest.raises(TypeError, match="fork takes"):
            cluster.session("c", fork="an")
        with cluster.session("c", fork=("a", "n")) as c:
            assert values(c) == values(a)


@pytest.mark.parametrize("first", ["fork", "program", "same fork"])
def test_a_fork_that_loses_a_race_adds_nothing(cluster, monkeypatch, first):
    left, right, target = (f"{it} {first}".replace(" ", "-") for it in ("left", "right", "target"))
    for source in (left, right):
        with cluster.session(source) as session:
            session.write(sw.Graph().variable(f"of-{source}", (2,)), 1)
            session.save(keep="n")

    def overtaken(*arguments):
        monkeypatch.undo()
        fork = {"fork": (left, "n"), "same fork": (right, "n")}.get(first)
        with cluster.session(target, fork=fork) as winner:
            winner.read(sw.Graph().variable("own", ()))
            won.update(values(winner))
        return forks._create(*arguments)

    won = {}
    monkeypatch.setattr(forks, "_create", overtaken)
    if first == "same fork":
        cluster.session(target, fork=(right, "n")).close()
    else:
        with pytest.raises(sw.InvalidRequest, match=f"not a fork of .* in '{right}'"):
            cluster.session(target, fork=(right, "n"))
    with cluster.session(target) as session:
        assert values(session) == won != {}


def test_a_fork_of_a_damaged_checkpoint_makes_no_variable(cluster):
    with cluster.session("rotten") as source:
        trainer(source)(1)
        source.save(keep="n")
        part = max(Path(cluster.store).glob("**/rotten-*/parts/**/*.safetensors"), key=os.path.getsize)
        sound = part.read_bytes()
        part.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
        with pytest.raises(sw.CheckpointError, match="damaged"):
            cluster.session("heir", fork=("rotten", "n"))
        with cluster.session("heir") as heir:
            assert heir.variables() == []
        part.write_bytes(sound)
        with cluster.session("heir", fork=("rotten", "n")) as heir:
            assert values(heir) == values(source)


def test_a_name_follows_the_repair_of_its_checkpoint(cluster):
    with cluster.session("mended") as session:
        trainer(session)(1)
        damaged, saved = session.save(keep="n"), values(session)
        max(Path(cluster.store).glob("**/mended-*/parts/**/*.safetensors"), key=os.path.getsize).unlink()
        assert session.scrub()
        assert session.save() != damaged
        trainer(session)(2)
        session.restore("n")
        assert values(session) == saved


def test_only_those_who_may_read_a_workspace_may_fork_it():
    with sw.local(1, 1, tls=True) as cluster, cluster.session("prod", user="ada") as prod:
        trainer(prod)(1)
        prod.save(keep="secret")
        for checkpoint in ("secret", "wrong"):
            with pytest.raises(sw.Denied, match=r"not shared with you$"):
                cluster.session("trial", user="bob", fork=("prod", checkpoint, "ada"))
        prod.share("bob")
        with pytest.raises(sw.Denied, match="belongs to the user 'ada'"):
            cluster.session("trial", user="bob", fork=("prod", "secret"))
        with cluster.session("trial", user="bob", fork=("prod", "secret", "ada")) as trial:
            assert values(trial) == values(prod)


def test_names_and_forks_outlast_a_lost_shard_and_the_masters_log(tmp_path):
    store = tmp_path / "store"
    with sw.local(3, 1, data=tmp_path / "first", store=store) as cluster, cluster.session("prod") as prod:
        train = trainer(prod)
        train(1)
        prod.save(keep="gone")
        train(2)
        prod.save(keep="monday")
        monday = values(prod)
        cluster.session("trial", fork=("prod", "monday")).close()
        for seed in range(8):
            train(seed)
            prod.save(full=seed == 1)
        prod.release("gone")
        train(9)
        os.kill(cluster.nodes("parameter")[0].pid, signal.SIGKILL)
        eventually(prod.losses)
        command = [shutil.which("stepwise"), "checkpoints", "prod", "--json", "--data", tmp_path / "first"]
        listed = json.loads(subprocess.check_output(command))["checkpoints"]
        assert [it["names"] for it in listed] == [["monday"], *[[]] * 5]
    with sw.local(3, 1, data=tmp_path / "second", store=store) as cluster:
        with cluster.session("prod") as prod:
            assert [it.names for it in prod.checkpoints()] == [("monday",), *[()] * 5]
            prod.restore("monday")
            assert values(prod) == monday and prod.scrub() == []
        with cluster.session("trial", fork=("prod", "monday")) as trial:
            assert values(trial) == monday


def test_the_ends_of_loops_make_way_for_saves_within_a_quota():
    with sw.local(1, 1, tls=True) as cluster, cluster.session("prod", user="ada") as session:
        w = sw.Graph().variable("w", (1 << 10, 256), "float32")
        step = session.compile(updates=w.add(1))
        cluster.allow(user="ada", limits={"store_bytes": 9 << 20})
        ends = [sw.fit(step, 1).checkpoint for _ in range(7)]

        def saves_with_room_made():
            step.run()
            session.save()
            return ends[0] not in session.checkpoints()

        eventually(saves_with_room_made)
        assert ends[-1] in session.checkpoints()


def test_the_ends_of_loops_make_way_for_uploads_and_for_other_workspaces():
    with sw.local(1, 1, tls=True) as cluster, cluster.session("old", user="ada") as old:
        step = old.compile(updates=sw.Graph().variable("w", (1 << 10, 256), "float32").add(1))
        ends = [sw.fit(step, 1).checkpoint for _ in range(7)]
        for _ in range(5):
            step.run()
            old.save()
        # The five newest take 5 MiB, and the ends of loops 7 more.
        cluster.allow(user="ada", limits={"store_bytes": 11 << 20})
        eventually(lambda: ends[0] not in old.checkpoints())
        with cluster.session("new", user="ada") as new:
            w = sw.Graph().variable("w", (1 << 11, 256), "float32")
            new.write(w, np.ones(w.shape, "float32"))
            new.save()
            eventually(lambda: ends[2] not in old.checkpoints())
            new.save()
        assert ends[-1] in old.checkpoints()
