"""What a client needs to know of its run, in a form that can be handed to another process."""

import hashlib
import uuid
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from judge.options import Options
from judge.workload import Workload


@dataclass(frozen=True)
class Size:
    shards: int
    replicas: int
    clients: int

    @classmethod
    def of(cls, options: Options) -> "Size":
        return cls(options.parameter_tasks, options.compute_tasks, options.clients)

    @property
    def rows(self) -> int:
        return 16 * self.shards + 3

    @property
    def batch(self) -> int:
        return self.replicas + 3


@dataclass(frozen=True)
class Job:
    folder: Path
    addresses: str
    workspace: str
    credentials: Path
    size: Size
    seed: int

    @property
    def owner(self) -> str:
        """Whose credentials it has. An intruder names them, so that only the list of users stops her."""
        return self.credentials.name


def new_job(workload: Workload, user: str = "ada") -> Job:
    """Its workspace has a new name, so that a cluster can be used again."""
    cluster, options, name = workload.site.cluster, workload.options, f"audit-{uuid.uuid4().hex[:8]}"
    credentials = cluster.credentials_of(user)
    return Job(workload.folder, cluster.address, name, credentials, Size.of(options), options.seed)


def digest(*arrays: np.ndarray) -> str:
    """Stands for these bits in a record."""
    return hashlib.blake2b(b"".join(array.tobytes() for array in arrays), digest_size=8).hexdigest()


def write_parquet(path: Path, columns: dict, **options: int) -> None:
    # A machine that only records may have no pyarrow.
    import pyarrow as pa
    import pyarrow.parquet as pq

    pq.write_table(pa.table(columns), path, **options)
