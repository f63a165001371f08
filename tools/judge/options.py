"""What a run is asked to do. Its first workload has defaults of its own for some of these."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any


def option(default: Any, text: str, kind: type | None = None) -> Any:
    return field(default=default, metadata={"help": text, "type": kind or type(default)})


@dataclass(frozen=True)
class Options:
    workloads: list[str]
    faults: str = option("volleys", "a schedule or a scenario")
    only: Sequence[str] | None = option(None, "just these kinds of fault, with commas between", list)
    seed: int = option(1, "chooses the faults and the work")
    seconds: float = option(180.0, "go on for at least this long")
    least_faults: int = option(0, "storms: go on for at least this many faults")
    longest_fault: float = option(40.0, "storms: the most seconds that a fault lasts")
    survivable: bool = option(False, "storms: 2 copies, one machine harmed at a time, and no step lost")
    hold: float = option(0.0, "volleys: the least seconds that a fault lasts")
    until_loss: bool = option(False, "damage: go on until mixed has lost a step")

    parameter_tasks: int = option(4, "also the shards, for accounts, tickets, clerks and lossless")
    compute_tasks: int = option(6, "also the replicas, for the same")
    machines: int = option(4, "how many to pose as, for the same")
    masters: int = option(3, "3 or 5")
    shard_grace: float | None = option(None, "the seconds before an unreachable shard is given up", float)
    links: bool = option(False, "give each node a network namespace, so that links can be cut")
    s3: bool = option(False, "use SeaweedFS as the store, and so cut no links")

    clients: int = option(6, "processes for each workspace of accounts and tickets")
    copies: int | None = option(None, "accounts, mixed and notices: 1 or 2; storms then move shards too", int)
    placer: str = option("cost", "for training; flat and nested give rows owners")
    cover: str | None = option(None, "accounts: none, pairs or backups, to repeat late replicas", str)
    hostile: bool = option(False, "meanwhile, other users attack the cluster in nine ways")
    workspaces: int = option(3, "accounts: each is narrower than the one before")
    width: int = option(4, "accounts: the floats in a row")
    hot: bool = option(False, "accounts: train on wide rows of one shard, so that it is cut and spread")
    shape: str = option("small", "mixed: one of those in its shapes.py")

    connect: str | None = option(None, "use this running cluster, whose faults are up to you", str)
    authority: str | None = option(None, "its folder of credentials, with node/ and users/", str)
    store: str | None = option(None, "its store, for the workloads that read checkpoints back", str)
    files: str | None = option(None, "lossless: where each of its machines has the Parquet files", str)
    drain_every: float = option(40.0, "lossless: the seconds between drains of its machines")
