"""A record from outside has to be carried home, and nearly all of it is the ids in each batch.

No rule looks at their order in a batch, so they are kept sorted, as the gaps between them.
"""

import bz2
import itertools
import json
from pathlib import Path

import numpy as np

from .. import record
from ..workload import Size


def pack(folder: Path) -> None:
    for path in folder.glob("*.jsonl"):
        partial = path.with_suffix(".partial")
        with path.open() as lines, bz2.open(partial, "wt") as packed:
            for fields in (json.loads(line) for line in lines if line.endswith("\n")):
                if "ids" in (fetched := fields.get("fetched", {})):
                    fetched["gaps"] = np.diff(np.sort(fetched.pop("ids")), prepend=0).tolist()
                packed.write(json.dumps(fields, separators=(",", ":")) + "\n")
        partial.rename(path.with_suffix(".jsonl.bz2"))
        path.unlink()


def load(folder: Path) -> tuple[Size, list[dict]]:
    """A record, packed or not."""
    size, calls = record.load(folder)
    for call in calls:
        if "gaps" in (fetched := call.get("fetched", {})):
            fetched["ids"] = list(itertools.accumulate(fetched.pop("gaps")))
    return size, calls
