"""Trains a generative ranker that PyTorch runs as it is, over a sharded table, and takes its weights back.

Usage: python examples/generative/train.py [--device cuda] [--towers 2] [--steps 50]
"""

import argparse

import stepwise as sw
from stepwise.bench.generative import ITEMS, NEGATIVES, WIDTH, batch
from stepwise.bench.generative_model import Ranker

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--device", default="cpu")
parser.add_argument("--towers", type=int, default=2)
parser.add_argument("--steps", type=int, default=50)
options = parser.parse_args()

g, module = sw.Graph(), Ranker(WIDTH, seed=0)
items = g.variable("items", (ITEMS, WIDTH), init=sw.init.uniform(-0.05, 0.05), shards=2)
ranker = sw.torch.stage(module, module.example(), g, options.device)
ids, lengths, negatives = (g.input(name, (None,), "int64") for name in ("ids", "lengths", "negatives"))


def tower(histories: sw.Ragged) -> sw.Tensor:
    """Stepwise looks the rows up, and PyTorch does the rest."""
    return ranker(items[sw.concatenate([histories.values, negatives[:NEGATIVES]])], histories.lengths)[None]


# A step waits for its slowest tower, so histories are dealt out by their lengths.
loss = sw.replicate(tower, options.towers, balance=lengths)(sw.Ragged(ids, lengths)).mean()
with sw.local(2, options.towers) as cluster, cluster.session("generative") as session:
    step, losses = session.compile(loss, sw.optim.Adagrad(0.01, 0, 1e-4).minimize(loss)), []
    sw.fit(
        step,
        lambda index: batch(0, options.towers, index),
        steps=options.steps,
        on_result=lambda _, result: losses.append(result.value),
    )
    module.load_state_dict(ranker.state_dict(session))
print(f"the loss fell from {losses[0]:.3f} to {losses[-1]:.3f}")
