"""The control calls: a typed function for each request to the leader that is not a step or a read.

Only this module knows how the protocol's `Request` and its replies are written in JSON. A function whose name
begins with `start_` returns at once, and the others wait for the reply.
"""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

import numpy as np

from stepwise._session.connection import Connection
from stepwise._session.outline import Remade, Series, split
from stepwise._session.records import (
    BegunLoop,
    Checkpoint,
    Commit,
    DamagedPart,
    Explanation,
    KnownLoops,
    LoopState,
    SavedVariable,
    VariableInfo,
)
from stepwise._session.slow_steps import SlowStep
from stepwise._session.trace import Trace
from stepwise.errors import Loss

Priority = Literal["low", "normal", "high"]
Status = dict[str, Any]
"""What `stepwise status --json` prints."""


@dataclass(frozen=True)
class Allowance:
    """What a user or a workspace may have. `sw.allow` describes the fields."""

    memory_bytes: int | None
    priority: Priority | None
    limits: dict[str, int]
    owner: str | None


class UploadTargets(NamedTuple):
    """The store's folder for an upload, and the addresses of the agents that take its pieces."""

    folder: str
    addresses: list[str]


class Pin(NamedTuple):
    """A snapshot that the leader keeps until it is unpinned, and the variables in it."""

    snapshot: int
    variables: list[VariableInfo]


def status(connection: Connection) -> Status:
    return connection.call("Status")


def start_status(connection: Connection) -> Future[Status]:
    return connection.start("Status")


def set_draining(connection: Connection, machine: str, is_draining: bool) -> None:
    connection.call({"Drain": [machine, is_draining]})


def allow(connection: Connection, allowance: Allowance, *, user: str | None, workspace: str | None) -> None:
    """Sets it for the user or for the workspace, or with neither for each user."""
    named = {kind: name for kind, name in [("user", user), ("workspace", workspace)] if name is not None}
    connection.call({"Allow": [named or "each_user", vars(allowance)]})


def revoke(connection: Connection, user: str) -> None:
    connection.call({"Revoke": user})


def greet(connection: Connection) -> None:
    """Waits until the session is open."""
    connection.call("Greet")


def share(connection: Connection, users: Iterable[str]) -> None:
    connection.call({"Share": list(users)})


def end_run(connection: Connection) -> None:
    connection.call("EndRun")


def drop_workspace(connection: Connection) -> None:
    connection.call("DropWorkspace")


def variables(connection: Connection) -> list[VariableInfo]:
    return [VariableInfo.from_wire(fields) for fields in connection.call("Variables")]


def catalog(connection: Connection) -> list[VariableInfo]:
    return [VariableInfo.from_wire(fields) for fields in connection.call("Catalog")]


def drop_variable(connection: Connection, name: str) -> None:
    connection.call({"DropVariable": name})


def replace(connection: Connection, checkpoint_id: str, stand_ins: Mapping[str, str]) -> None:
    connection.call({"Replace": [checkpoint_id, list(stand_ins.items())]})


def move(connection: Connection, shards: list[tuple[str, int]], to: str | None) -> None:
    """Each shard is given as its variable's name and its index."""
    connection.call({"Move": {"shards": shards, "to": to}})


def start_reshard(connection: Connection, counts: Mapping[str, int]) -> Future[object]:
    return connection.start({"Reshard": list(counts.items())})


def start_pin(connection: Connection, scope: Mapping[str, range] | None) -> Future[Pin]:
    wanted = [(name, {"start": rows.start, "end": rows.stop}) for name, rows in (scope or {}).items()]
    return connection.start(
        "Pin" if scope is None else {"PinRows": wanted},
        lambda reply: Pin(reply[0], list(map(VariableInfo.from_wire, reply[1]))),
    )


def begin_upload(connection: Connection, upload: int, nbytes: int) -> UploadTargets:
    """It may be repeated, to learn the targets again."""
    fields = connection.call({"Upload": [upload, nbytes]})
    return UploadTargets(fields["folder"], fields["addresses"])


def start_end_upload(connection: Connection, upload: int) -> Future[object]:
    return connection.start({"EndUpload": upload})


def start_save(
    connection: Connection, *, full: bool, name: str | None, ends_loop: bool
) -> Future[Checkpoint]:
    keep = {"Name": name} if name is not None else "LoopEnd" if ends_loop else None
    request = {"SaveKept": {"keep": keep, "full": full}} if keep else "SaveFull" if full else "Save"
    return connection.start(request, Checkpoint.from_wire)


def name_checkpoint(connection: Connection, checkpoint: str, name: str, *, replace: bool) -> Checkpoint:
    request = {"NameCheckpoint": {"checkpoint": checkpoint, "name": name, "replace": replace}}
    return Checkpoint.from_wire(connection.call(request))


def check_checkpoint(connection: Connection, checkpoint: str) -> None:
    connection.call({"CheckCheckpoint": checkpoint})


def release_checkpoint(connection: Connection, checkpoint: str) -> None:
    connection.call({"ReleaseCheckpoint": checkpoint})


def contents(
    connection: Connection, workspace: str, checkpoint: str | None, owner: str | None
) -> tuple[Checkpoint, list[SavedVariable]]:
    fields = connection.call({"Contents": {"workspace": workspace, "checkpoint": checkpoint, "owner": owner}})
    return Checkpoint.from_wire(fields["checkpoint"]), [
        SavedVariable(
            it["name"],
            np.dtype(it["dtype"]),
            tuple(it["shape"]),
            it["shards"],
            it["copies"],
            it["role"] == "Unknown",
        )
        for it in fields["variables"]
    ]


def store(connection: Connection) -> str:
    return connection.call("Store")


def beginning(connection: Connection) -> str | dict[str, Any]:
    return connection.call("Beginning")


def checkpoints(connection: Connection) -> list[Checkpoint]:
    return [Checkpoint.from_wire(fields) for fields in connection.call("Checkpoints")]


def scrub(connection: Connection) -> list[DamagedPart]:
    return [DamagedPart.from_wire(fields) for fields in connection.call("Scrub")]


def restore(connection: Connection, checkpoint_id: str, counts: Mapping[str, int] | None) -> Loss:
    """`counts` gives some variables a new number of shards."""
    onto = {"RestoreOnto": [checkpoint_id, list(counts.items())]} if counts else None
    return Loss.from_wire(connection.call(onto or {"Restore": checkpoint_id})[-1])


def history(connection: Connection, *, after: int) -> list[Commit]:
    """One page of the commits that follow a step. It is empty if there are no more."""
    return list(map(Commit._make, connection.call({"History": after})))


class OutlinePage(NamedTuple):
    """The protocol's `Outline`."""

    head: int
    more_after: int | None
    steps: list[range]
    series: list[Series]
    single: list[Commit]
    last_loss: int
    remade: list[Remade]


def outline(connection: Connection, *, after: int, head: int | None) -> OutlinePage:
    fields = connection.call({"Outline": {"after": after, "head": head}})
    fields["steps"] = list(map(_range_of, fields["steps"]))
    fields["series"] = [
        Series(*split(it["stem"])[0], _range_of(it["numbers"]), it["first_step"], it["last_step"])
        for it in fields["series"]
    ]
    fields["single"] = list(map(Commit._make, fields["single"]))
    fields["remade"] = [Remade(**it) for it in fields["remade"]]
    return OutlinePage(**fields)


def _range_of(fields: Mapping[str, int]) -> range:
    return range(fields["start"], fields["end"])


def losses(connection: Connection, *, since: int | None = None) -> list[Loss]:
    request = "Losses" if since is None else {"LossesSince": since}
    return [Loss.from_wire(fields) for fields in connection.call(request)]


def acknowledge(connection: Connection, generation: int) -> None:
    connection.call({"Acknowledge": generation})


def start_begin_loop(connection: Connection, begun: BegunLoop) -> Future[object]:
    return connection.start({"BeginLoop": begun._asdict()})


def last_loop(connection: Connection) -> BegunLoop | None:
    fields = connection.call("LastLoop")
    return None if fields is None else BegunLoop(**fields)


def start_set_loop(connection: Connection, prefix: str, state: LoopState) -> Future[object]:
    return connection.start({"Loop": [prefix, state]})


def start_set_reported(connection: Connection, prefix: str, batches: int | None, step: int) -> Future[object]:
    return connection.start({"Reported": [prefix, batches, step]})


def known_loops(connection: Connection) -> KnownLoops:
    return KnownLoops(**connection.call("Loops"))


def explain(connection: Connection, compiled: int) -> Explanation:
    return Explanation(**connection.call({"Explain": compiled}))


def placement(connection: Connection, compiled: int) -> dict[str, Any]:
    return connection.call({"Placement": compiled})


def start_trace(connection: Connection, steps: int) -> Future[Trace]:
    return connection.start({"Trace": steps}, lambda texts: Trace(*texts))


def slow_steps(connection: Connection, workspace: str, *, count: int, seconds: int) -> list[SlowStep]:
    question = {"SlowSteps": {"workspace": workspace, "count": count, "seconds": seconds}}
    return [SlowStep.from_wire(fields) for fields in connection.call({"Watch": [question, None]})]
