"""Training data that the tasks read for themselves, from Parquet files.

A batch is a function of the dataset's position, and that is a variable. So it commits, saves and rolls back
with the step, and through any failure each example is trained on exactly once an epoch.
"""

from stepwise.data.columns import (
    Bag,
    Column,
    bag,
    column,
    hash_ids,
    hashed,
    key,
    key_ids,
    padded,
    partition,
    time,
    vector,
)
from stepwise.data.dataset import Dataset
from stepwise.data.dataset import _label_of as _label_of
from stepwise.data.followed import Followed
from stepwise.data.opening import delta, parquet

__all__ = [
    "Bag",
    "Column",
    "Dataset",
    "Followed",
    "bag",
    "column",
    "delta",
    "hash_ids",
    "hashed",
    "key",
    "key_ids",
    "padded",
    "parquet",
    "partition",
    "time",
    "vector",
]
