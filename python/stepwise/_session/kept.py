"""A serial session's checkpoints. Those that stay are the ones that a cluster would keep by default."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable
from typing import Generic, TypeVar

from stepwise._session.records import Checkpoint
from stepwise.errors import CheckpointError

CHECKPOINTS_KEPT = 5
LOOPS_KEPT = 7
CHECKPOINT_NAMES = 100

V = TypeVar("V")


class Kept(Generic[V]):
    """Checkpoints by id, oldest first, each with its values."""

    def __init__(self) -> None:
        self._saved: dict[str, tuple[Checkpoint, V]] = {}
        self._names: dict[str, str] = {}
        self._loop_ends: list[str] = []
        self.base: str | None = None
        """The id of the one that was last saved or restored."""

    def get(self, id_or_name: str | None) -> V | None:
        """The values of that checkpoint, or with none of the base."""
        found = self._saved.get(self._names.get(id_or_name, id_or_name) if id_or_name else self.base or "")
        return None if found is None else found[1]

    def find(self, id_or_name: str) -> V:
        return self._saved[self._id(id_or_name)][1]

    def summary(self, checkpoint_id: str) -> Checkpoint:
        names = tuple(sorted(name for name, named in self._names.items() if named == checkpoint_id))
        checkpoint = self._saved[checkpoint_id][0]
        return dataclasses.replace(checkpoint, names=names, ends_loop=checkpoint_id in self._loop_ends)

    def summaries(self) -> list[Checkpoint]:
        return [self.summary(it) for it in self._saved]

    def add(
        self,
        checkpoint: Checkpoint,
        values: V,
        name: str | None,
        ends_loop: bool,
        is_same: Callable[[V], bool],
    ) -> Checkpoint:
        """Keeps it, unless its name is that of a checkpoint whose values are the same."""
        if name is not None:
            if name in self._names and is_same(self.find(name)):
                return self.summary(self._names[name])
            self._check_free(name, replace=False)
            self._names[name] = checkpoint.id
        self._saved[checkpoint.id], self.base = (checkpoint, values), checkpoint.id
        if ends_loop:
            # A loop that ran no step pushes no other's end out.
            earlier = [it for it in self._loop_ends if self._saved[it][0].step != checkpoint.step]
            self._loop_ends = [*earlier, checkpoint.id][-LOOPS_KEPT:]
        self._retire()
        return self.summary(checkpoint.id)

    def name(self, id_or_name: str, name: str, replace: bool) -> Checkpoint:
        checkpoint_id = self._id(id_or_name)
        self._check_free(name, replace or self._names.get(name) == checkpoint_id)
        self._names[name] = checkpoint_id
        self._retire()
        return self.summary(checkpoint_id)

    def release(self, id_or_name: str) -> None:
        if self._names.pop(id_or_name, None) is None:
            checkpoint_id = self._id(id_or_name)
            self._names = {name: named for name, named in self._names.items() if named != checkpoint_id}
            self._loop_ends = [it for it in self._loop_ends if it != checkpoint_id]
        self._retire()

    def _id(self, id_or_name: str) -> str:
        if (checkpoint_id := self._names.get(id_or_name, id_or_name)) not in self._saved:
            raise CheckpointError(f"there is no checkpoint {id_or_name!r}, or it is no longer kept")
        return checkpoint_id

    def _check_free(self, name: str, replace: bool) -> None:
        if name not in self._names and len(self._names) >= CHECKPOINT_NAMES:
            raise CheckpointError(
                f"the workspace's checkpoints have {CHECKPOINT_NAMES} names, which is the most: release one"
            )
        if name in self._names and not replace:
            other = self.summary(self._names[name])
            raise CheckpointError(
                f"the name {name!r} is taken by the checkpoint {other.id!r}, of step {other.step}: "
                "release it, or choose another"
            )

    def _retire(self) -> None:
        named = set(self._names.values())
        newest = [it for it in self._saved if it not in named][-CHECKPOINTS_KEPT:]
        staying = {*named, *newest, *self._loop_ends, self.base}
        self._saved = {it: saved for it, saved in self._saved.items() if it in staying}
