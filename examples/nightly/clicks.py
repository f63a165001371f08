"""Made-up logs, as Parquet files. A user clicks on cheap items, and on those of a genre that they like."""

from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

GENRES = 4


def write(folder: Path, items: int, rows: int, seed: int) -> Path:
    """Item ids run from 1 to `items - 1`, and an item's genre is its id modulo `GENRES`."""
    random = np.random.default_rng(seed)
    item, liked = random.integers(1, items, rows), random.integers(GENRES, size=rows)
    cents = random.integers(100, 10_000, rows)
    seen = [GENRES * random.integers(1, items // GENRES, random.integers(1, 30)) + genre for genre in liked]
    odds = np.where(item % GENRES == liked, 2, -2) - 0.5 * np.log(cents / 3000)
    columns = {
        "item": item,
        "seen": [[{"item": each, "seconds": 5} for each in history.tolist()] for history in seen],
        "price": pa.array([Decimal(each) / 100 for each in cents.tolist()], pa.decimal128(7, 2)),
        "clicked": random.logistic(size=rows) < odds,
    }
    folder.mkdir(parents=True)
    pq.write_table(pa.table(columns), folder / "part-0.parquet")
    return folder
