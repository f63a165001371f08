"""Many saves of the same few rows, which merge, among rollbacks, restores and steps that change every row."""

import shutil
from functools import partial

import numpy as np

import stepwise as sw
from harness import inject
from judge.workloads.job import digest

from .slow_stores import insisting
from .stage import Stage

USER, WORKSPACE, SHAPE = "grace", "busy", (60_000, 16)
NIGHTS, SAVES = 8, 40


class Trainer:
    """What the table must hold follows from the history, since each key has its own rows and amount."""

    def __init__(self, site: Stage, session: sw.Session) -> None:
        self.site, self.session, self.insist, g = site, session, partial(insisting, session), sw.Graph()
        table, ids = g.variable("table", SHAPE, "int64", shards=3), g.input("ids", (None,), "int64")
        self.step = session.compile(
            updates=table.scatter_add(ids, table[ids] % 7 + g.input("by", (), "int64"))
        )
        self.sent: list[np.ndarray] = []
        self.saved: set[sw.Commit] = set()

    def change(self, ids: np.ndarray) -> None:
        self.sent.append(ids)
        self.insist(partial(self.step.run, {"ids": ids, "by": len(self.sent)}, str(len(self.sent))))

    def save(self, name: str | None = None) -> None:
        self.insist(partial(self.session.save, keep=name, progress=False))
        self.saved |= set(self.insist(self.session.history))

    def look(self) -> str:
        found, wanted = self.insist(partial(self.session.read, "table")), np.zeros(SHAPE, "int64")
        for _, key in (history := self.insist(self.session.history)):
            ids = self.sent[int(key) - 1]
            np.add.at(wanted, ids, wanted[ids] % 7 + int(key))
        self.site.expect("serial", np.array_equal(found, wanted), f"after {len(history)} steps")
        self.site.expect("saved", self.saved <= set(history), f"{self.saved - set(history)} are gone")
        return digest(wanted)


def busy_rows(site: Stage) -> None:
    """Every rollback, restore, export and delta has the bits of its steps."""
    rng, nights = np.random.default_rng(site.seed), {}
    with site.training() as cluster, cluster.session(WORKSPACE, "trainer", USER) as session:
        trainer = Trainer(site, session)
        trainer.change(np.arange(SHAPE[0]))
        for night in range(NIGHTS):
            busy = rng.choice(SHAPE[0], rng.choice([50, 300, 300, 3000]))
            for _ in range(SAVES):
                trainer.change(rng.choice(busy, 100))
                trainer.save()
            trainer.save(name := f"night-{night}")
            nights[name] = trainer.look()
            # A shard may forget its old rows once an eighth of them change, or will soon.
            for _ in range(rng.choice([1, 5, 20])):
                trainer.change(rng.choice(SHAPE[0], 1000))
            with site.phase("a holder is killed", may_lose=[1]):
                inject.kill([site.holder_of(session, "table"), *[site.leader()] * (night % 2)])()
            trainer.look()
            if night % 3 == 2:
                trainer.insist(partial(session.restore, old := site.rng.choice([*nights]), progress=False))
                trainer.saved.clear()
                site.expect("saved", trainer.look() == nights[old], f"{old} is restored")
        site.start_from_store()
        trainer.look()
        export = partial(sw.serving.export, site.store.direct_url, WORKSPACE, progress=False)
        export(base := site.folder / "base", since := "night-0")
        for name in [*nights, *site.rng.sample([*nights], NIGHTS)]:
            export(delta := site.folder / "delta", name, since=since)
            sw.serving.apply(base, delta, progress=False)
            site.expect("deltas", digest(sw.serving.load(base)["table"]) == nights[name], f"{since}, {name}")
            shutil.rmtree(delta)
            since = name


SCENARIOS = [busy_rows]
