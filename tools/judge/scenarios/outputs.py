"""What is taken out of a workspace: forks, copies and deltas."""

import shutil
import time

import numpy as np

import stepwise as sw
from harness import folders, inject
from judge.site import command

from .stage import Stage, acknowledging, outcome

USER, SHAPE = "grace", (40_000, 64)


def adding(session: sw.Session, values: np.ndarray, rng: np.random.Generator, rows: int) -> None:
    """Adds the same to some rows of the table and of its model, and saves."""
    ids, table = rng.choice(SHAPE[0], rows, replace=False), sw.Graph().variable("table", SHAPE, shards=3)
    amounts = table.graph.input("amounts", (rows, SHAPE[1]))
    step = session.compile(updates=table.scatter_add(ids, amounts))
    step.run({amounts: (drawn := rng.random(amounts.shape, "float32"))})
    values[ids] += drawn
    session.save(progress=False)


def expect_table(site: Stage, workspace: str, values: np.ndarray) -> None:
    with site.cluster.session(workspace, user=USER) as session:
        found = acknowledging(session, lambda: session.read("table"))
        site.expect("saved", np.array_equal(found, values) and not session.scrub(), workspace)


def linked_forks(site: Stage) -> None:
    """Each workspace is a fork of the last, which has layers of changes and is then dropped."""
    rng, values, source = np.random.default_rng(site.seed), np.zeros(SHAPE, "float32"), None
    with site.training() as cluster:
        for number in range(5):
            with cluster.session(name := f"fork-{number}", user=USER, fork=source) as session:
                for rows in [SHAPE[0]] * (number == 0) + [9_000, 40, 300][: number * 2 % 4 + (number == 0)]:
                    adding(session, values, rng, rows)
                session.save(keep="last", progress=False)
            if source:
                cluster.session(source[0], user=USER).drop_workspace()
                time.sleep(3)
            source = name, "last"
            with site.phase("every machine is lost", may_lose=[1, 2]):
                inject.kill(cluster.machines)()
            if number % 2:
                site.start_from_store()
            expect_table(site, name, values)
        with cluster.session("other", user=USER) as other:
            adding(other, values.copy(), rng, 1)
        refusal = site.ask(lambda: cluster.session("other", user=USER, fork=source))
        site.expect("refusals", isinstance(refusal.exception(0), sw.Error), outcome(refusal))


def backups_and_deltas(site: Stage) -> None:
    """A damaged backup or delta changes nothing, and `store copy` brings a workspace with its names."""
    rng, values, folder = np.random.default_rng(site.seed), np.zeros(SHAPE, "float32"), site.folder
    with (
        sw.local(1, 1, tls=True, store=(other := folder / "other")) as elsewhere,
        elsewhere.session("far") as session,
    ):
        for name, rows in (("first", SHAPE[0]), ("second", 500), ("third", 500)):
            adding(session, values, rng, rows)
            session.save(keep=name, progress=False)
            sw.serving.export(other, "far", folder / name, name)
    sw.serving.export(other, "far", delta := folder / "delta", "third", since="second")

    def expect_refusal(base: str, error: type[sw.Error]) -> None:
        before = sw.serving.load(folder / base)["table"].copy()
        refusal = site.ask(lambda: sw.serving.apply(folder / base, delta))
        is_unchanged = np.array_equal(before, sw.serving.load(folder / base)["table"])
        site.expect("deltas", isinstance(refusal.exception(0), error) and is_unchanged, outcome(refusal))

    expect_refusal("first", sw.InvalidRequest)
    mend = inject.flip_bit(folders.largest(folders.files(delta)), lambda size: size - 1)
    expect_refusal("second", sw.CheckpointError)
    mend()
    sw.serving.apply(folder / "second", delta)
    site.expect("deltas", np.array_equal(sw.serving.load(folder / "second")["table"], values), "a sound one")

    with site.training() as cluster:
        store = f"--store={cluster.store}"
        site.expect(
            "procedures", not command("store", "copy", "far", "--from", other, store).returncode, "copy"
        )
        site.elect()
        with cluster.session("far", user="local") as session:
            names = sorted(name for it in session.checkpoints() for name in it.names)
            is_whole = np.array_equal(session.read("table"), values) and names == ["first", "second", "third"]
            site.expect("saved", is_whole, f"the copy has {names}")
        backup = folders.copy(cluster.store, folder / "backup")
        folders.largest(folders.parts(backup)).unlink()
        with site.phase("a backup lacks a part", errors=()):
            identity = (cluster.store / "identity").read_bytes()
            codes = [
                command("store", *it).returncode for it in (["check", backup], ["put-back", backup, store])
            ]
            is_unchanged = identity == (cluster.store / "identity").read_bytes()
            site.expect("refusals", all(codes) and is_unchanged, f"the commands gave {codes}")
        shutil.rmtree(backup)


SCENARIOS = [linked_forks, backups_and_deltas]
