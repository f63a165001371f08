"""A week in the life of a PyTorch ranker, on a cluster of three machines on this one. See docs/a-week.md.

python examples/nightly/nights.py FOLDER
"""

import sys
from pathlib import Path

import clicks
import numpy as np
import torch
from ranker import Ranker

import stepwise as sw

REPLICAS = 4
COLUMNS = {
    "item": sw.data.key(),
    "seen.item": sw.data.padded(20, sw.data.key()),
    "price": "float32",
    "rating": sw.data.column("float32", default=3, optional=True),
    "clicked": "float32",
}


class Night:
    """One night's graph. It is built afresh each time, as by a program that starts each night."""

    def __init__(self, session: sw.Session, root: Path, day: int, rate: float = 0.1) -> None:
        self.session, self.curve, g = session, root / "curves" / session.workspace, sw.Graph()
        self.features = ["item", "seen.item", "price", *(["rating"] if day >= 3 else [])]
        numbers = [torch.ones(2) for _ in self.features[2:]]
        example = (torch.ones(2, dtype=torch.long), torch.ones(2, 20, dtype=torch.long), *numbers)
        keyed = {"items.weight": sw.Keyed(admit_after=2)}
        init = add_rating(session) if day >= 3 else None
        torch.manual_seed(0)
        model = sw.torch.load(Ranker(len(numbers)), example, g, shards=2, keyed=keyed, init=init)
        self.logs = sw.data.parquet(g, "logs", root / "logs", COLUMNS, batch_size=256, seed=1, only_new=True)
        self.held_out = sw.data.parquet(g, "held_out", root / "held_out" / str(day), COLUMNS, batch_size=4096)

        def tower(data: sw.data.Dataset) -> dict[str, sw.Tensor]:
            batch = data.batch()
            return batch | {"labels": batch["clicked"], "logits": model(*(batch[it] for it in self.features))}

        scored = sw.replicate(lambda: tower(self.logs), REPLICAS)()
        loss = sw.nn.sigmoid_cross_entropy(scored["logits"], scored["labels"]).mean()
        optimizer = sw.optim.Adagrad(rate, initial_accumulator=1e-4)
        self.step = session.compile({"loss": loss}, optimizer.minimize(loss))
        model.eval()
        self.score = session.compile(sw.replicate(lambda: tower(self.held_out), REPLICAS)())

    def train(self, name: str, on_result=None) -> float:
        """Reads the files that are new, names the last checkpoint, and gives the held-out AUC."""
        report = sw.fit(self.step, self.logs, keep=name, logdir=self.curve, on_result=on_result)
        auc = sw.evaluate(self.score, self.held_out, [sw.metrics.AUC()], logdir=self.curve)["auc"]
        steps = f"{report.steps} steps, {report.lost_steps} run again"
        print(f"{self.session.workspace}, {name}: {steps}, held-out AUC {auc:.3f}")
        return auc

    def check(self, served: Path) -> None:
        """A server has only PyTorch and the exported files, and must predict as the cluster does."""
        server = sw.torch.load_weights(Ranker(len(self.features) - 2), sw.serving.load(served)).eval()
        self.held_out.restart(self.session)
        batch = self.score.run().value
        with torch.no_grad():
            logits = server(*(torch.tensor(batch[it]) for it in self.features))
        np.testing.assert_allclose(logits, batch["logits"], atol=1e-4)


def ship(store: str, root: Path, name: str, since: str | None) -> None:
    """Brings the server's files up to this checkpoint. With `since`, only the changed rows are sent."""
    folder = root / "deltas" / f"{since}-to-{name}" if since else root / "served"
    sent = sw.serving.export(store, "prod", folder, name, since=since, weights_only=True)
    if since:
        sw.serving.apply(root / "served", folder)
    print(f"prod, {name}: shipped {sent.rows} rows")


def add_rating(session: sw.Session) -> sw.init.Warm:
    """The first layer gains an input whose weights are 0. On later nights this changes nothing."""
    for old in session.variables():
        if old.name.startswith("head.0.weight") and old.shape == (64, 49):  # with its optimizer state
            session.drop(old.name)
    return sw.init.warm(session.workspace, moved={"head.0.weight": sw.init.columns(range(49))})


def main(root: Path) -> None:
    root.mkdir(parents=True, exist_ok=True)
    with sw.local(3, REPLICAS, machines=3, read_roots=root) as cluster, cluster.session("prod") as prod:

        def kill_a_machine(index: int, _: sw.Result) -> None:
            """It comes back without its shards, and `sw.fit` runs the lost steps again."""
            if index == 40 and not killed:
                table = next(it for it in prod.variables() if it.name == "items.weight")
                killed.append(next(it.machine for it in cluster.nodes() if it.name == table.homes[0]))
                cluster.restart(killed[0])

        killed: list[str] = []
        last, aucs = None, {}
        for day in range(1, 8):
            name = f"day-{day}"
            clicks.write(root / "logs" / f"day={day}", day, 30_000, seed=0, is_broken=day == 4)
            clicks.write(root / "held_out" / str(day), day, 4096, seed=1)
            night = Night(prod, root, day)
            aucs[day] = night.train(name, on_result=kill_a_machine if day == 6 else None)
            ship(cluster.store, root, name, since=last)

            if day == 4:  # The labels were wrong. Go back, and train again on the mended log.
                prod.restore(last)
                ship(cluster.store, root, last, since=name)
                prod.release(name)
                clicks.write(root / "logs" / f"day={day}", day, 30_000, seed=0)
                night, name, bad_auc = Night(prod, root, day), "day-4-mended", aucs[day]
                aucs[day] = night.train(name)
                ship(cluster.store, root, name, since=last)

            if day == 5:  # Would a lower rate have done better tonight?
                with cluster.session("trial", fork=("prod", last)) as trial:
                    Night(trial, root, day, rate=0.03).train(name)
                    trial.drop_workspace()

            night.check(root / "served")
            last = name
        assert bad_auc < 0.5 and aucs[2] + 0.03 < min(aucs[day] for day in range(3, 8))


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
