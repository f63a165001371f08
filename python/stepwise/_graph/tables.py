"""What a table is, and which variables are its parts, in a graph, a workspace or a checkpoint alike.

A table is by key if it has an index, `NAME/keys`, and hashed if it has a record, `NAME/hashed`.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import Protocol, TypeVar

import numpy as np

KEYS = "/keys"
WAYS = 8
"""The rows in a bucket, any of which a key of that bucket may take."""
NO_KEY = -0x6B1D_53C7_90AE_24F9
"""What a row's key is until it is first taken, as in the kernels."""


class Declared(Protocol):
    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> np.dtype: ...


D = TypeVar("D", bound=Declared)


def is_by_key(name: str, variables: Mapping[str, Declared]) -> bool:
    """Whether these variables have a table of this name, and an index that fits it."""
    table, keys = variables.get(name), variables.get(name + KEYS)
    if table is None or keys is None or len(table.shape) != 2 or keys.dtype != np.int64:
        return False
    return keys.shape[1:] == (WAYS,) and keys.shape[0] * WAYS == table.shape[0]


def parts_of(table: str, variables: Mapping[str, D]) -> dict[str, D]:
    """The variables `NAME/...` by the rest of their names, but for other tables by key and their parts."""
    under = {name: it for name, it in variables.items() if name.startswith(f"{table}/")}
    others = tuple(f"{name}/" for name in under if is_by_key(name, under))
    return {name.removeprefix(table): it for name, it in under.items() if not f"{name}/".startswith(others)}


def homes_of(keys: np.ndarray, buckets: int) -> np.ndarray:
    """The bucket of each key, in a vector."""
    x = keys.ravel().view("uint64") + np.uint64(0x9E37_79B9_7F4A_7C15)
    for shift, factor in ((30, 0xBF58_476D_1CE4_E5B9), (27, 0x94D0_49BB_1331_11EB)):
        x = (x ^ x >> np.uint64(shift)) * np.uint64(factor)
    return (x ^ x >> np.uint64(31)).view("int64") % buckets
