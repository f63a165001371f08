"""Made-up logs, as Parquet files. Users click on cheap, well rated items of a genre that they like."""

from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

GENRES = 4
IDS = np.random.default_rng(0).integers(1, 2**63, 1000)
"""The raw id of each item. An item's genre is its position here, modulo `GENRES`."""


def write(folder: Path, day: int, rows: int, seed: int, is_broken: bool = False) -> Path:
    """Each day has 40 more items, and ratings begin on the third. A broken day's labels are inverted."""
    random, items = np.random.default_rng([day, seed]), 200 + 40 * day
    item, liked = random.integers(items, size=rows), random.integers(GENRES, size=rows)
    cents, rating = random.integers(100, 10_000, rows), random.uniform(1, 5, rows)
    seen = [IDS[GENRES * random.integers(items // GENRES, size=random.integers(1, 30)) + it] for it in liked]
    odds = np.where(item % GENRES == liked, 2, -2) - 0.5 * np.log(cents / 3000) + 3 * np.log(rating / 3)
    columns = {
        "item": IDS[item],
        "seen": [[{"item": each, "seconds": 5} for each in history.tolist()] for history in seen],
        "price": pa.array([Decimal(each) / 100 for each in cents.tolist()], pa.decimal128(7, 2)),
        "clicked": (random.logistic(size=rows) < odds) != is_broken,
    }
    folder.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns | ({"rating": rating} if day >= 3 else {})), folder / "part-0.parquet")
    return folder
