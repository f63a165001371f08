"""The steps, and what they mean in plain NumPy.

`book` is a sharded table that every *write* changes, at rows taken from Parquet files. A *look* sums it, long
after it was launched. An *aside* is a slow step that writes a variable of its own, so writes overtake it.
"""

from pathlib import Path

import numpy as np

import stepwise as sw
from judge.workloads.job import Size, write_parquet

PRIME = 1_000_003
FOR_EVER = 2**62
WRITERS = 2
LONGEST_BURST = 12
EPOCH_STEPS = 12


def examples(size: Size, from_files: bool = True) -> int:
    """In files, not a whole number of batches, so that some are short."""
    batch = 2 * size.replicas
    return batch * 11 + 5 if from_files else batch * EPOCH_STEPS


def write_files(folder: Path, size: Size) -> None:
    folder.mkdir(parents=True)
    for index, ids in enumerate(np.array_split(np.arange(examples(size)), 3)):
        write_parquet(folder / f"{index}.parquet", {"id": ids}, row_group_size=37)


def spin(turns: sw.Tensor) -> sw.Tensor:
    """Zero, after a while."""
    return sw.while_loop(lambda left: left > 0, lambda left: left - 1, turns)


class Counted:
    """Stands in for the dataset where there are no files: each epoch is another permutation of the ids."""

    def __init__(self, g: sw.Graph, size: Size) -> None:
        self.position, self.size = g.variable("position", (), "int64", 0), size

    def batch(self) -> dict[str, sw.Tensor]:
        places = (self.position * self.size.replicas + sw.replica_index()) * 2 + np.arange(2)
        return {"id": (places * PRIME + self.position // EPOCH_STEPS) % examples(self.size, False)}


def build(kind: str, size: Size, files: Path | str | None) -> tuple[dict[str, sw.Tensor], list[sw.Update]]:
    g = sw.Graph(copies=2)
    book = g.variable("book", (size.rows,), "int64", 1, shards=size.shards)
    count = g.variable("count", (), "int64", 0)
    late, salt = spin(g.input("turns", (), "int64")), g.input("salt", (), "int64")
    if kind == "look":
        rows = np.arange(size.rows)
        return {"count": count + late, "sum": (book[late + rows] * (rows + 1)).sum()}, []
    if kind == "aside":
        aside = g.variable("aside", (), "int64", 0)
        return {"aside": aside + 0}, [aside.assign((aside * 31 + salt + late) % PRIME)]
    if files:
        # Each machine of a real cluster may have its own copy of the files.
        order = {"seed": 1, "epochs": None, "window": 8, "compare_times": isinstance(files, Path)}
        data = sw.data.parquet(g, "data", files, {"id": "int64"}, 2 * size.replicas, **order)
    else:
        data = Counted(g, size)

    def tower() -> tuple[sw.Tensor, sw.Tensor]:
        ids = data.batch()["id"]
        return ids, book[ids % size.rows]

    ids, got = sw.replicate(tower, size.replicas)()
    # The table does not wait for the loop, so a step that is cancelled has often staged it already.
    updates = [book.scatter_add(ids % size.rows, (got.sum() * salt + got) % PRIME), count.add(late + 1)]
    updates += [] if files else [data.position.add(1)]
    return {"count": count + 0, "position": data.position + 0, "ids": ids, "sum": got.sum()}, updates


def diary_rows(size: Size) -> int:
    """So many that a save after the first is an increment."""
    return 1024 * size.shards


def diary_entry(size: Size, number: int) -> np.ndarray:
    """The rows, one in each shard, that the keeper's step of this number sets to its number."""
    return np.arange(size.shards) * 1024 + number * 37 % 1024


class Oracle:
    """Each method gives a step's fetches, and applies its updates."""

    def __init__(self, size: Size) -> None:
        self.book, self.count, self.side = np.ones(size.rows, np.int64), 0, 0

    def look(self, call: dict) -> dict:
        return {"count": self.count, "sum": int(self.book @ np.arange(1, len(self.book) + 1))}

    def aside(self, call: dict) -> dict:
        before, self.side = self.side, (self.side * 31 + call["salt"]) % PRIME
        return {"aside": before}

    def write(self, call: dict) -> dict:
        """The ids are taken on trust here. Another rule holds them to the files."""
        ids, before = call["fetched"]["ids"], self.count
        rows = np.array(ids) % len(self.book)
        got = self.book[rows]
        np.add.at(self.book, rows, (got.sum() * call["salt"] + got) % PRIME)
        self.count += 1
        return {"count": before, "position": before, "ids": ids, "sum": int(got.sum())}
