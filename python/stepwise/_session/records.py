"""What a session hands back."""

from __future__ import annotations

from collections.abc import Hashable, ItemsView, Iterator, KeysView, Mapping, Sequence, ValuesView
from dataclasses import dataclass, field
from typing import Any, Literal, NamedTuple

import numpy as np

Form = Literal["mapping", "sequence", "single"]


class Result:
    """A committed step. Index it by a fetch's name or position, or take `value`."""

    __slots__ = ("_fetches", "_form", "key", "seconds", "step")

    def __init__(
        self, step: int, key: str, seconds: float, fetches: dict[Hashable, np.ndarray], form: Form
    ) -> None:
        self.step = step
        """Its place in the workspace's order."""
        self.key = key
        """The key that it ran under."""
        self.seconds = seconds
        """The time from submitting it to having this result."""
        self._fetches = fetches
        self._form = form

    @property
    def value(self) -> Any:
        """The fetches in the form that they were asked for: a dict, a list or one array."""
        if self._form == "single":
            return self._fetches[0]
        return dict(self._fetches) if self._form == "mapping" else list(self._fetches.values())

    def __getitem__(self, name: Hashable) -> np.ndarray:
        if self._form != "mapping" and isinstance(name, int):
            return list(self._fetches.values())[name]
        if name not in self._fetches:
            raise KeyError(f"{name!r} was not fetched, only {list(self._fetches)}")
        return self._fetches[name]

    def __iter__(self) -> Iterator[Any]:
        """Like `value`: the names if there are any, and otherwise the arrays."""
        return iter(self._fetches if self._form == "mapping" else self._fetches.values())

    def __len__(self) -> int:
        return len(self._fetches)

    def __bool__(self) -> bool:
        return True

    def keys(self) -> KeysView[Hashable]:
        """The fetches' names, or else their positions."""
        return self._fetches.keys()

    def values(self) -> ValuesView[np.ndarray]:
        """The fetched arrays, in order."""
        return self._fetches.values()

    def items(self) -> ItemsView[Hashable, np.ndarray]:
        """Each fetch's name and array."""
        return self._fetches.items()

    def __repr__(self) -> str:
        return f"Result(step={self.step}, value={self.value!r})"


class KnownLoops(NamedTuple):
    """How the keys of a workspace's loops begin."""

    unended: list[str]
    forgotten: list[str]
    """Beside these, the leader may not have recorded other sessions' writes."""
    interrupted: Sequence[str] = ()
    """These have raised, and may never be resumed."""
    orphaned: Sequence[str] = ()
    """Nobody can tell these of a loss, since their runs have no name and no open session."""
    orphaned_keys: Sequence[str] = ()
    """The last key of each series that such a run has lost, in the losses that are yet to be acknowledged."""
    reported: Mapping[str, int] = {}
    """How many batches each loop has given to its callback."""


LoopState = str | dict[str, int]
"""The protocol's: `"Running"`, `"Interrupted"` or `{"Ended": step}`."""


class BegunLoop(NamedTuple):
    """What the store keeps of the last loop that a named run began."""

    prefix: int
    """A hash of how its keys begin."""
    after: int
    """The last step before it, or 0."""
    end: int | None
    """How many batches it will have run when it stops, if that is known."""


StepKind = Literal["Evaluation", "Restart", "Claim", "Other"]
"""The protocol's."""


class Terms(NamedTuple):
    """What the leader is told of a step, beside its key and its feeds."""

    unless: list[str]
    """The keys that rule it out, if its session shares its run."""
    kind: StepKind


class Commit(NamedTuple):
    """One entry of `session.history()`."""

    step: int
    key: str


@dataclass(frozen=True)
class Checkpoint:
    """A saved state of a workspace."""

    id: str
    """What tells it from the workspace's others, for good."""
    step: int
    """The last step in it."""
    bytes: int
    """What was written for it, not counting the earlier checkpoints that it builds on."""
    names: tuple[str, ...] = field(default=(), compare=False)
    """The names that it had when it was listed. It stays for as long as it has any."""
    ends_loop: bool = field(default=False, compare=False)
    """Whether it was then kept as the final save of a recent `sw.fit`."""

    @classmethod
    def from_wire(cls, fields: dict[str, Any]) -> Checkpoint:
        """Makes one from the leader's reply."""
        return cls(fields["id"], fields["step"], fields["bytes"], tuple(fields["names"]), fields["ends_loop"])


@dataclass(frozen=True)
class SavedVariable:
    """A variable in a checkpoint."""

    name: str
    dtype: np.dtype
    shape: tuple[int, ...]
    shards: int
    copies: int = 1
    _is_of_0_2: bool = field(default=False, compare=False, repr=False)


@dataclass(frozen=True)
class DamagedPart:
    """A file that a kept checkpoint needs, and that is missing or is not what was written."""

    path: str
    """Its name in the checkpoint store."""
    variable: str
    """The variable that it is of."""
    rows: range
    """A range that covers its rows."""
    reason: str
    """What is wrong with it."""

    @classmethod
    def from_wire(cls, fields: dict[str, Any]) -> DamagedPart:
        """Makes one from the leader's reply."""
        rows = range(fields["rows"]["start"], fields["rows"]["end"])
        return cls(fields["path"], fields["variable"], rows, fields["reason"])


class Provenance(NamedTuple):
    """A checkpoint or a file that a variable was copied from."""

    workspace: str | None
    """None for a file."""
    version: str
    """The checkpoint's id, or what tells the file from another at its path."""

    @classmethod
    def from_wire(cls, wire: Any) -> Provenance | None:
        """Makes one from the leader's reply."""
        match wire:
            case {"Checkpoint": saved}:
                return cls(saved["workspace"], saved["id"])
            case {"File": stamp}:
                return cls(None, str(stamp))
        return None


class NamedSource(NamedTuple):
    """What a graph called the source of a warm start."""

    location: str | None
    """A file's path, or a checkpoint's name or id. None stands for a workspace's last save."""
    name: str

    @classmethod
    def of(cls, source: dict[str, Any]) -> NamedSource:
        """That of a native source in a checkpoint or a file."""
        if saved := source.get("Checkpoint"):
            return cls(saved["checkpoint"], saved["variable"])
        return cls(source["File"]["path"], source["File"]["tensor"])


@dataclass(frozen=True)
class VariableInfo:
    """A variable that exists in a workspace."""

    name: str
    dtype: np.dtype
    shape: tuple[int, ...]
    homes: tuple[str, ...]
    """The name of the task that holds each shard."""
    standbys: tuple[tuple[str, ...], ...] = ()
    """For each shard, the names of the tasks that have further copies of it."""
    shards: int = 1
    """How many shards a graph must declare it with. It has more `homes` if a hot shard has been cut."""
    first_rows: tuple[int, ...] = (0,)
    """Where each shard begins."""
    provenance: Provenance | None = field(default=None, compare=False)
    """What a warm start copied it from, if that is recorded."""
    _replaces_saved: bool = field(default=False, compare=False, repr=False)
    _id: int | None = field(default=None, compare=False, repr=False)
    _role: Literal["Weight", "State", "Sparse", "Unknown"] = field(
        default="Unknown", compare=False, repr=False
    )
    _is_of_0_2: bool = field(default=False, compare=False, repr=False)
    """Whether the leader says that it has no role. Every later release gives one."""
    _named_source: NamedSource | None = field(default=None, compare=False, repr=False)
    _before_fork: tuple[Provenance | None, ...] = field(default=(), compare=False, repr=False)
    """If it is a fork's, how it first began and then the earlier forks that it has been through."""
    _is_of_earlier_release: bool = field(default=False, compare=False, repr=False)

    @classmethod
    def from_wire(cls, fields: dict[str, Any]) -> VariableInfo:
        """Makes one from the leader's reply."""
        declared = fields["name"], np.dtype(fields["dtype"]), tuple(fields["shape"])
        held = tuple(fields["homes"]), tuple(map(tuple, fields["standbys"]))
        divided = fields["shards"], tuple(fields["first_rows"])
        began, replaces = Provenance.from_wire(fields["provenance"]), fields["replaces_saved"]
        role: Any = fields["role"] or "Unknown"
        named = fields["named_source"] and NamedSource(**fields["named_source"])
        return cls(
            *declared,
            *held,
            *divided,
            began,
            replaces,
            fields["id"],
            role,
            fields["role"] == "Unknown",
            named,
            tuple(map(Provenance.from_wire, fields["before_fork"])),
            fields["made_after"] is None,
        )


@dataclass(frozen=True)
class Explanation:
    """What the planner made of a step."""

    text: str
    operations: int
    tasks: int
    machines: int
    predicted_seconds: float
    modelled_seconds: float = 0.0
    unused_initializers: Sequence[str] = ()
    source_initializers: Mapping[str, Any] = field(default_factory=dict, hash=False)
    """For each variable that starts from a checkpoint, the random initializer that the saved one had."""
