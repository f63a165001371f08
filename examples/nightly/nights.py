"""A model's whole working life: one night, a second with new items, and the weights back in PyTorch.

python examples/nightly/nights.py FOLDER
"""

import sys
from pathlib import Path

import clicks
import numpy as np
import torch
from ranker import Ranker

import stepwise as sw

HISTORY, REPLICAS = 20, 4
COLUMNS = {
    "item": "int64",
    "seen.item": sw.data.padded(HISTORY, "int64"),
    "price": "float32",
    "clicked": "float32",
}
EXAMPLE = (torch.ones(2, dtype=torch.long), torch.ones(2, HISTORY, dtype=torch.long), torch.ones(2))


def night(session: sw.Session, folder: Path, module: Ranker, init=None) -> tuple[float, float]:
    """Trains on one day's files, and puts the weights in `module`. Gives the AUC before and after."""
    g = sw.Graph()
    model = sw.torch.load(module, EXAMPLE, g, shards=2, init=init)
    train = sw.data.parquet(g, "train", folder / "train", COLUMNS, batch_size=256, seed=1, epochs=2)
    held_out = sw.data.parquet(g, "held_out", folder / "held_out", COLUMNS, batch_size=1024)

    def tower(data: sw.data.Dataset) -> dict[str, sw.Tensor]:
        batch = data.batch()
        return batch | {"score": model(batch["item"], batch["seen.item"], batch["price"])}

    scored = sw.replicate(lambda: tower(train), REPLICAS)()
    loss = sw.nn.sigmoid_cross_entropy(scored["score"], scored["clicked"]).mean()
    step = session.compile({"loss": loss}, sw.optim.Adagrad(0.1, initial_accumulator=1e-4).minimize(loss))
    model.eval()
    evaluation = session.compile(sw.replicate(lambda: tower(held_out), REPLICAS)())

    def evaluate() -> dict[str, np.ndarray]:
        held_out.restart(session)
        results = [future.result() for future in [evaluation.submit() for _ in range(held_out.steps)]]
        return {name: np.concatenate([result[name] for result in results]) for name in results[0]}

    before = evaluate()
    sw.fit(step, train, skip_nonfinite=True)
    after = evaluate()

    module.load_state_dict(model.state_dict(session))
    in_pytorch = module.eval()(*(torch.from_numpy(after[name]) for name in ("item", "seen.item", "price")))
    np.testing.assert_allclose(in_pytorch.detach(), after["score"], atol=1e-4)
    return tuple(sw.metrics.auc(each["clicked"], each["score"]) for each in (before, after))


def main(root: Path) -> None:
    torch.manual_seed(0)
    # The rows of items that Monday had not seen begin at random.
    from_monday = sw.init.warm("monday", moved={"*items*": sw.init.normal(std=0.1)})
    days = {"monday": (400, None), "tuesday": (480, from_monday)}
    for seed, (day, (items, _)) in enumerate(days.items()):
        clicks.write(root / day / "train", items, 40_000, 2 * seed)
        clicks.write(root / day / "held_out", items, 4_096, 2 * seed + 1)
    with sw.local(parameter_tasks=2, compute_tasks=REPLICAS, read_roots=root) as cluster:
        for day, (items, init) in days.items():
            module = Ranker(items)
            with cluster.session(day) as session:
                before, after = night(session, root / day, module, init)
            print(f"{day}: {items} items, and the held-out AUC went from {before:.3f} to {after:.3f}")
            assert after > 0.8 and (before > 0.7) == (init is not None)
    torch.save(module.state_dict(), root / "ranker.pt")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
