"""Trains a model that was exported from PyTorch on a cluster, and compares each loss with PyTorch's.

python examples/dlrm/train.py [WEIGHTS.safetensors]
"""

import sys
from pathlib import Path

import clicks
import numpy as np

import stepwise as sw

HERE = Path(__file__).parent
TOLERANCE = 1e-4


def main(weights: str | None = None) -> None:
    g = sw.Graph()
    model = sw.onnx.load(HERE / "dlrm.onnx", g, shards=3, trainable=True)
    dense = g.input("dense", (None, clicks.DENSE_FEATURES))
    ids = g.input("ids", (None, len(clicks.TABLE_ROWS), clicks.BAG), "int64")
    labels = g.input("labels", (None,))

    loss = sw.nn.sigmoid_cross_entropy(sw.replicate(model, 4)(dense, ids), labels).mean()
    update = sw.optim.Adagrad(clicks.LEARNING_RATE, initial_accumulator=0.001).minimize(loss)

    losses = np.full(clicks.STEPS, np.nan)
    with (
        sw.local(parameter_tasks=3, compute_tasks=4, machines=2) as cluster,
        cluster.session("dlrm") as session,
    ):
        step = session.compile({"loss": loss}, update)
        sw.fit(step, clicks.batches(), on_result=lambda index, result: losses.put(index, result["loss"]))
        if weights is not None:
            model.save_weights(session, weights)

    gap = np.abs(losses - np.loadtxt(HERE / "losses.txt")).max()
    print(
        f"The loss went from {losses[0]:.4f} to {losses[-1]:.4f}, and stayed within {gap:.1e} of PyTorch's."
    )
    if not gap <= TOLERANCE:
        sys.exit(f"That is over {TOLERANCE}.")


if __name__ == "__main__":
    main(*sys.argv[1:])
