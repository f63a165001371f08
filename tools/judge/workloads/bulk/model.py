"""What a step means, in NumPy alone.

The chain names a state, and the trail has the tokens of the steps that led to it. So each result tells
where it stands, even among steps that nobody heard of and that a rollback has undone.
"""

import zlib

import numpy as np

ROWS, WIDTH, SHARDS, TRAIL = 48_000, 32, 4, 24
FACTOR, PRIME = 31, 2**55 - 55
COPIES = {"one": 1, "two": 2}
IDS_IN_A_STEP = (6, 240, 260, 2_000, 2_000, 20_000)
"""The second and the third lie on either side of the size at which tensors go around the leader."""


def feeds_of(token: int) -> dict:
    """A third of the steps stay within one shard."""
    random = np.random.default_rng(token)
    count, span = random.choice(IDS_IN_A_STEP), random.choice([ROWS, ROWS, ROWS // SHARDS])
    ids = random.integers(ROWS // span) * span + random.zipf(1.05, count) % span
    return {"ids": ids, "values": random.integers(1000, size=(count, WIDTH)), "token": token}


def after(chain: int, token: int) -> int:
    return (chain * FACTOR + token) % PRIME


def before(chain: int, token: int) -> int:
    return (chain - token) * pow(FACTOR, -1, PRIME) % PRIME


def rows_of(seed: int) -> np.ndarray | slice:
    """What a read asks for: everything, a range, or a list of any length within a range."""
    random = np.random.default_rng(seed)
    first, last = sorted(random.choice(ROWS, 2, replace=False).tolist())
    listed = random.integers(first, last, size=random.choice([3, 200, 300, 9_000]))
    return [slice(0, ROWS), slice(first, last), listed, listed][random.integers(4)]


def mark(rows: np.ndarray) -> list[int]:
    return [int(rows.sum()), zlib.crc32(np.ascontiguousarray(rows).data)]
