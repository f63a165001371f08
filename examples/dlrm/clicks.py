"""Made-up clicks, the same for PyTorch and for Stepwise."""

from collections.abc import Iterator

import numpy as np

DENSE_FEATURES = 13
TABLE_ROWS = (1000, 400, 200, 50)
BAG = 3
STEPS, BATCH = 100, 128
LEARNING_RATE = 0.02


def batches() -> Iterator[dict[str, np.ndarray]]:
    """Each example has dense features, a bag of ids for each table, and a label that depends on both."""
    # Unlike NumPy's newer generators, this one promises the same numbers in every version.
    random = np.random.RandomState(0)
    appeal = [random.normal(size=rows) for rows in TABLE_ROWS]
    for _ in range(STEPS):
        dense = random.normal(size=(BATCH, DENSE_FEATURES)).astype("float32")
        ids = np.stack([rows * random.uniform(size=(BATCH, BAG)) ** 3 for rows in TABLE_ROWS], 1).astype(
            "int64"
        )
        logits = dense[:, 0] - dense[:, 1] + sum(table[ids[:, at]].mean(1) for at, table in enumerate(appeal))
        labels = (random.logistic(size=BATCH) < 2 * logits).astype("float32")
        yield {"dense": dense, "ids": ids, "labels": labels}
