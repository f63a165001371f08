"""Training data that the tasks read for themselves, from Parquet files.

A batch is a function of the dataset's position, and that is a variable. So it commits, saves and rolls back
with the step, and through any failure each example is trained on exactly once an epoch.
"""

from __future__ import annotations

import contextvars
import dataclasses
import hashlib
import json
import os
import re
import secrets
import warnings
from collections.abc import Callable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

import numpy as np

from stepwise import _core
from stepwise._graph import dtypes, replicas
from stepwise._graph.arguments import as_int, as_seed
from stepwise._graph.graph import Graph
from stepwise._graph.origin import graph_error
from stepwise._graph.replicas import Ragged
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.update import Update
from stepwise._graph.variable import Variable
from stepwise._ops.base import pure, spec
from stepwise._ops.elementwise import where
from stepwise._session import claims
from stepwise.errors import InvalidRequest, KeyConflict, StepFailed

if TYPE_CHECKING:
    from stepwise._session.base import Session

__all__ = ["Bag", "Column", "Dataset", "bag", "column", "hash_ids", "hashed", "padded", "parquet", "vector"]


@dataclasses.dataclass(frozen=True)
class Column:
    """How to read one column. Make one with `column`, `hashed`, `vector`, `padded` or `bag`."""

    dtype: np.dtype
    length: int | Literal["any"] | None = None
    """How many values a row holds, if it holds a list."""
    buckets: int | None = None
    default: float | None = None
    padding: tuple[float, bool, bool] | None = None
    """The fill, whether a long list keeps its last values, and whether the fill goes in front."""

    def _encode(self, name: str) -> dict[str, Any]:
        named: dict[int | str | None, str] = {None: "scalar", "any": "bag"}
        cell: str | dict[str, Any] = named.get(self.length, {"vector": self.length})
        if self.padding is not None:
            fill, keeps_last, fills_front = self.padding
            sides = {"keeps_last": keeps_last, "fills_front": fills_front}
            cell = {"padded": {"length": self.length, "fill": self._bits(fill), **sides}}
        return {
            "name": name,
            "dtype": self.dtype.name,
            "cell": cell,
            "buckets": self.buckets,
            "default": None if self.default is None else self._bits(self.default),
        }

    def _bits(self, value: float) -> int:
        return int.from_bytes(np.array(value, self.dtype).tobytes(), "little")


Bag = Ragged
"""What a column of lists is read as."""


def column(dtype: Any, *, default: float | None = None) -> Column:
    """Numbers or booleans, converted to `dtype`. A null becomes `default`, or else fails the step."""
    dtype = dtypes.as_dtype(dtype, "column")
    try:
        return Column(dtype, default=None if default is None else dtypes.to_array(default, dtype).item())
    except ValueError as error:
        raise graph_error("column", f"bad default: {error}") from None


def hashed(buckets: int, *, default: int | None = None) -> Column:
    """Strings or integers, each hashed to an int64 id below `buckets`. A null becomes the id `default`."""
    buckets = as_int(buckets, "hashed", "buckets", range(1, 2**63))
    return dataclasses.replace(column("int64", default=default), buckets=buckets)


def vector(length: int, of: Column | Any) -> Column:
    """Lists that all have this length, as the rows of a matrix. `of` is a dtype, a `column` or a `hashed`."""
    return _listed(as_int(length, "vector", "the length", range(2**32)), of)


def padded(
    length: int,
    of: Column | Any,
    *,
    fill: float = 0,
    keep: Literal["first", "last"] = "last",
    side: Literal["left", "right"] = "right",
) -> Column:
    """Lists of any length, such as histories, cut or padded to be the rows of a matrix. A null list is empty.

    A long list keeps its `"last"` or `"first"` values. A short one gets `fill` on that `side`.
    """
    if keep not in ("first", "last") or side not in ("left", "right"):
        raise graph_error(
            "padded", f"keep is 'first' or 'last' and side is 'left' or 'right', not {keep!r} and {side!r}"
        )
    listed = _listed(as_int(length, "padded", "the length", range(2**32)), of)
    try:
        fill = dtypes.to_array(fill, listed.dtype).item()
    except ValueError as error:
        raise graph_error("padded", f"bad fill: {error}") from None
    return dataclasses.replace(listed, padding=(fill, keep == "last", side == "left"))


def bag(of: Column | Any) -> Column:
    """Lists of any length, as a `Bag`. A null list is empty. `of` is a dtype, a `column` or a `hashed`."""
    return _listed("any", of)


def _listed(length: int | Literal["any"], of: Column | Any) -> Column:
    element = of if isinstance(of, Column) else column(of)
    if element.length is not None:
        raise graph_error("column", "lists of lists cannot be read")
    return dataclasses.replace(element, length=length)


def hash_ids(values: Any, buckets: int) -> np.ndarray:
    """The ids that `hashed` gives these strings or integers, for feeding or serving the trained model.

    An id is the XXH3-64 hash of a string's UTF-8, or of an integer's 8 little-endian bytes, modulo `buckets`.
    """

    def encoded(value: Any) -> bytes:
        if isinstance(value, str | bytes):
            return value.encode() if isinstance(value, str) else value
        return (as_int(value, "hash_ids", "a value", range(-(2**63), 2**64)) % 2**64).to_bytes(8, "little")

    values = np.asarray(values, object)
    buckets = as_int(buckets, "hash_ids", "buckets", range(1, 2**63))
    ids = _core.buckets_of(list(map(encoded, values.flat)), buckets)
    return np.array(ids, np.int64).reshape(values.shape)


def parquet(
    graph: Graph,
    name: str,
    location: str | os.PathLike[str],
    columns: Mapping[str, Column | Any],
    batch_size: int,
    *,
    seed: int | None = None,
    epochs: int | None = 1,
    drop_remainder: bool = False,
    window: int = 32_768,
    compare_times: bool = True,
    compare_data: bool = True,
) -> Dataset:
    """The examples in some Parquet files. Only their footers should be read here; the tasks read the rest.

    It is one of the known issues that the files are also hashed here. See `compare_data`.

    Args:
        graph: The graph whose steps will read it.
        name: Its variables are `NAME/position` and `NAME/order`.
        location: A file, a folder or an `s3://bucket/prefix`, which this process and every compute task can
            read, under one of the cluster's read roots. The files that are there now are the dataset.
        columns: For each column to read, a dtype or a `column`, `hashed`, `vector`, `padded` or `bag`.
        batch_size: The examples in a step, over all its replicas. If the rows do not fill a whole number of
            batches, some batches are a little smaller, and the length of their first axis is None.
        seed: Shuffles each epoch differently. With None, each replica reads its stretch in order.
        epochs: How many times to go through it, or None for ever. A step past the end fails.
        drop_remainder: Gives every batch the full size, by leaving out under one batch's worth an epoch.
        window: How many consecutive rows a replica shuffles together. It holds two or three such windows.
        compare_times: Whether a file counts as changed when only its time of modification has. Turn it off
            if each machine has its own copy. Sizes and footers are always compared.
        compare_data: Whether all of the files are hashed here, to tell new ones from copies. Without it only
            footers and a sample are read, so call `restart` when new files may differ in nothing else.
    """
    operation = f"dataset {name!r}"
    if not isinstance(columns, Mapping) or not columns:
        raise graph_error(operation, "columns must be a dict from each column's name to its dtype")
    location = os.fspath(location)
    try:
        folder, listing, sample, digests = _core.survey(
            location if location.startswith("s3://") else os.path.abspath(location), bool(compare_data)
        )
    except OSError as error:
        raise graph_error(operation, str(error)) from None
    files = [file if compare_times else file | {"stamp": None} for file in json.loads(listing)]
    order = _Order(
        as_int(batch_size, operation, "batch_size", range(1, 2**32)),
        bool(drop_remainder),
        as_int(window, operation, "the window", range(1, 2**32)),
        None if seed is None else as_seed(seed, operation),
    )
    epochs = None if epochs is None else as_int(epochs, operation, "epochs", range(1, 2**32))
    wanted = {key: kind if isinstance(kind, Column) else column(kind) for key, kind in columns.items()}
    for same in (data for data in graph._datasets if data.name == name):
        # A notebook's cell may be run twice.
        has_same_files = (same._folder, same._files, same._sample, same._digests) == (
            folder,
            files,
            sample,
            digests,
        )
        if has_same_files and (same.columns, same._order, same.epochs) == (wanted, order, epochs):
            return same
    return Dataset(graph, name, folder, files, wanted, order, epochs, sample, digests)


class _Order(NamedTuple):
    batch_size: int
    drop_remainder: bool
    window: int
    seed: int | None


_DIGEST_BITS = 32


class _Pass(NamedTuple):
    """What a position was counted in. The variable `NAME/order` holds these three numbers."""

    order: int
    """A hash of all that decides which examples a position stands for. The files may move, or be copied."""
    contents: int
    """A hash of the files' names, sizes and footers, and of a sample of their data.

    Its low `_DIGEST_BITS` are mixed with a hash of all their data, if that was read.
    Once a file has failed a step, it is that file's mark instead. See `Dataset._marks`.
    """
    steps: int
    """The batches in all epochs, or -1 if they never end."""


def _hash(value: Any) -> int:
    return int.from_bytes(hashlib.sha256(json.dumps(value).encode()).digest()[:8], "little", signed=True)


def _digest_of(hashes: int) -> int:
    """Of files whose hashes have this sum. It is never 0, which would say that the data was not read."""
    return 1 + hashes % (2**_DIGEST_BITS - 1)


def _label_of(name: str) -> str:
    """What stands for a dataset or a metric in keys."""
    return f"{_hash(name) % 2**48:012x}"


class Dataset:
    """Examples, and how far a workspace has come through them. Make one with `sw.data.parquet`."""

    def __init__(
        self,
        graph: Graph,
        name: str,
        folder: str,
        files: list[dict[str, Any]],
        columns: dict[str, Column],
        order: _Order,
        epochs: int | None,
        sample: int = 0,
        digests: Sequence[int] = (),
    ) -> None:
        self.name, self.columns, self.epochs = name, columns, epochs
        self._graph, self._folder, self._files, self._order = graph, folder, files, order
        self._sample, self._digests = sample, digests
        self._accepted_mark: int | None = None
        self._batch: dict[str, Tensor | Bag] | None = None
        self._lanes: int | None = None
        self.rows: int = sum(file["rows"] for file in files)
        """The examples in all the files."""
        whole, rest = divmod(self.rows, order.batch_size)
        self.steps_per_epoch = whole + bool(rest and not order.drop_remainder)
        """The batches in an epoch."""
        self.steps = None if epochs is None else epochs * self.steps_per_epoch
        """The batches in all its epochs."""
        if not self.steps_per_epoch:
            raise self._error(f"{folder} has {self.rows} rows, which make no batch")
        if f"{name}/position" in graph.variables:
            raise self._error(
                "each dataset needs a name of its own. To change one, begin again with a new sw.Graph()"
            )
        self.position: Variable = graph.variable(f"{name}/position", (), "int64", trainable=False)
        """How many batches have been taken. It suits a schedule, or a random operation's counter."""
        self._advance = self._outside_blocks(lambda: self.position.add(1))
        graph._side_effects.update([self.position.name, f"{name}/order"])
        graph._datasets.append(self)

    def __repr__(self) -> str:
        return f"<Dataset {self.name!r}: {self.rows:,} rows in {len(self._files)} files of {self._folder}>"

    def batch(self) -> dict[str, Tensor | Bag]:
        """The step's batch, by column; or inside `sw.replicate`, the share that the replica reads for itself.

        A step that uses it moves the position on by one.
        """
        lanes = replicas.current.get()
        if self._batch is None:
            self._lanes = lanes
            # Every later use shares the batch, so it must not bring in what an enclosing block waits for.
            with self._graph._nodes.scoped(after=()):
                self._batch = self._read()
        elif lanes != self._lanes:
            raise self._error("it is already read by another number of replicas; make a second dataset")
        return dict(self._batch)

    def restart(self, session: Session) -> None:
        """Goes back to the start of the first epoch, as before a second evaluation.

        `sw.fit` does this by itself when the files are new. If the program crashes and is run again, each
        of its loops still carries on from where that loop stopped, so no pass is made twice.

        If another session of the run is reading the dataset, its steps raise `InvalidRequest` from then on.
        """
        if self._batch is None:
            raise self._error("nothing reads it yet: call batch() first")
        with session._budget():
            self._take_to_start(session)
        session._notes.restarts[self.name] += 1

    def _take_to_start(self, session: Session) -> None:
        """Moves it whichever session of the run has claimed it."""
        while True:
            try:
                return self._move(session, 0, f"{session.run}/")
            except (InvalidRequest, KeyConflict):
                last = claims.last_in(session.history(), session.run, self.name)
                if last.step <= session._notes.claims.get(self.name, claims.Claim()).step:
                    raise
                session._notes.claims[self.name] = last

    def _move(
        self, session: Session, position: int, prefix: str, is_due: Callable[[], bool] | None = None
    ) -> None:
        """Sets the position. The step's key says where it was, for a loop that is resumed later.

        `is_due` is asked once the run's other sessions can take no more rows, in case they just have.
        """
        self._claim(session, moves=True)
        if session._shares_run and is_due is not None and not is_due():
            return
        found = f"{int(session.read(self.position))}-{self._last_pass(session).order % 2**64:x}"
        self._record(session, position, f"{prefix}{self._move_label()}-{found}-{secrets.token_hex(4)}")

    def _claim(self, session: Session, moves: bool) -> None:
        """Stops the run's other sessions from using it. It is refused if one of them has done so first."""
        if not session._shares_run:
            return
        known = session._notes.claims
        number = known.setdefault(self.name, claims.Claim()).next_number(moves)
        # Another session's claim of this number must not pass for the same work.
        token = secrets.randbits(63)
        update = self._outside_blocks(lambda: self.position.add(self._graph.constant(token, "int64") * 0))
        variant, feeds = session.compile(updates=update)._prepare({})
        key = claims.key_of(session.run, self.name, number)
        known[self.name] = claims.Claim(
            session._run(variant.handle, key, feeds, variant.unless(session))[0], number
        )

    def _moved_from(self, key: str) -> tuple[int, bool] | None:
        """If a key is that of a `_move`, the position that it found, and whether that was in this order."""
        found = "/restart-" in key and re.search(rf"/{self._move_label()}-(\d+)-(\w+)-\w+$", key)
        return (int(found[1]), int(found[2], 16) == self._pass().order % 2**64) if found else None

    def _move_label(self) -> str:
        return f"restart-{_label_of(self.name)}"

    def _begin(self, session: Session, prefix: str, has_moved: bool, is_due: Callable[[], bool]) -> None:
        """Restarts if the position was counted in other files. A step for that has its key in `prefix`."""
        position, last, this = int(session.read(self.position)), self._last_pass(session), self._pass()
        has_ended = 0 <= last.steps <= position
        # Files that have moved count as the same only while there is still some of them to read.
        if not self._is_alike(last) or (has_ended and has_moved):
            # Endless files are always left unfinished. That is news only if they may have been mended.
            if position > 0 and (position < last.steps or (last.steps < 0 and last.order == this.order)):
                total = "" if last.steps < 0 else f" of {last.steps}"
                warnings.warn(
                    f"dataset {self.name!r} has new files, and begins at their first batch. The files before "
                    f"were left at batch {position}{total}; any that are still there are read again",
                    RuntimeWarning,
                    stacklevel=1,
                )
            self._move(session, 0, prefix, is_due)
            return
        if has_moved and position:
            warnings.warn(
                f"the files of dataset {self.name!r} have moved but look the same, so they are read on from "
                f"batch {position}. If they are new, call its restart(session) first",
                RuntimeWarning,
                stacklevel=1,
            )
        if last.order == this.order and last != this:
            self._record(session, None, f"{prefix}begin-{secrets.token_hex(4)}")

    def _is_alike(self, last: _Pass) -> bool:
        """Whether the files agree in all that is known of both."""
        if not self._digests and last.contents >> _DIGEST_BITS == self._sampled() >> _DIGEST_BITS:
            return True
        # Release 0.2 took no sample.
        known = (self._pass().contents, self._sampled(), _hash(self._footers()), self._accepted_mark)
        return last.contents in known or self._accept_mark(last.contents)

    def _marks(self) -> dict[str, int]:
        """For each file, a hash of the folder and of all but that file's data, which mending it changes."""
        rest, hashes = _hash([self._folder, self._footers()]), self._file_hashes()
        total = sum(hashes.values())
        return {
            name: _hash([rest, name]) >> _DIGEST_BITS << _DIGEST_BITS
            | (_digest_of(total - hashes[name]) if hashes else 0)
            for name, _, _ in self._footers()
        }

    def _accept_mark(self, contents: int) -> bool:
        """Whether it is the mark of one of the files. That one may also be new, so this warns."""
        unknown_bits = 0 if self._digests and contents % 2**_DIGEST_BITS else _DIGEST_BITS
        for name, mark in self._marks().items():
            if mark >> unknown_bits == contents >> unknown_bits:
                warnings.warn(
                    f"a step could not read {self._folder}/{name}. It is taken to be that file still, or a "
                    f"mended copy, so dataset {self.name!r} is read on. If it is new, call restart(session)",
                    RuntimeWarning,
                    stacklevel=1,
                )
                self._accepted_mark = contents
                return True
        return False

    def _mark_damage(self, session: Session, error: StepFailed, prefix: str) -> int | None:
        """If the error is of a column in one of the files, lets that be mended. Returns the step that did."""
        for name in (
            it["name"] for it in self._files if f"{self._folder}/{it['name']}, column " in str(error)
        ):
            last = self._last_pass(session)
            if session.read(self.position) and last.order == self._pass().order and self._is_alike(last):
                self._accepted_mark = self._marks()[name]
                return self._swap_contents(session, last, self._accepted_mark, prefix)
        return None

    def _clear_mark(self, session: Session, prefix: str) -> None:
        """Goes by all of the files' data again."""
        if (
            self._accepted_mark is not None
            and (last := self._last_pass(session)).contents == self._accepted_mark
        ):
            self._swap_contents(session, last, self._pass().contents, prefix)

    def _swap_contents(self, session: Session, last: _Pass, contents: int, prefix: str) -> int:
        """It changes nothing if another session has recorded other files since `last` was read."""
        order = self._graph.variables[f"{self.name}/order"]
        old, new = np.array(last), np.array(last._replace(contents=contents))
        update = self._outside_blocks(lambda: order.assign(where(order == old, new, order)))
        return session.compile(updates=update).run(key=f"{prefix}begin-{secrets.token_hex(4)}").step

    def _is_lookalike(self, session: Session) -> bool:
        """Whether the position was counted in files that only their data tells from these."""
        last = self._last_pass(session)
        return last.order == self._pass().order and not self._is_alike(last)

    def _remaining(self, session: Session) -> int | None:
        """How many of its batches are left, or None if the position is another order's or they never end."""
        if self.steps is None or self._last_pass(session).order != self._pass().order:
            return None
        return max(0, self.steps - int(session.read(self.position)))

    def _last_pass(self, session: Session) -> _Pass:
        return _Pass(*session.read(self._graph.variables[f"{self.name}/order"]).tolist())

    def _record(self, session: Session, position: int | None, key: str) -> None:
        """Makes this the pass that the position is counted in, and sets the position if one is given."""
        order = self._graph.variables[f"{self.name}/order"]
        updates = [self._outside_blocks(lambda: order.assign(np.array(self._pass())))]
        updates += [] if position is None else [self._outside_blocks(lambda: self.position.assign(position))]
        try:
            session.compile(updates=updates).run(key=key)
        finally:
            session._notes.passes_recorded += 1

    def _outside_blocks(self, make: Callable[[], Update]) -> Update:
        """An update to which no enclosing `sw.replicate`, `sw.when` or `g.after` applies."""
        with self._graph._nodes.scoped(after=()):
            return contextvars.Context().run(make)

    def _read(self) -> dict[str, Tensor | Bag]:
        (batch_size, drop_remainder, window, seed), lanes = self._order, self._lanes or 1
        if batch_size % lanes:
            raise self._error(f"a batch of {batch_size} cannot be shared equally by {lanes} replicas")
        dataset = {
            "folder": self._folder,
            "files": self._files,
            "columns": [kind._encode(name) for name, kind in self.columns.items()],
            "lanes": lanes,
            "batch_rows": batch_size // lanes,
            "drop_remainder": drop_remainder,
            "window_rows": max(window, batch_size // lanes),
            "seed": seed,
        }
        position = self._checked_position()
        with self._graph.after(self._advance):
            lane = self._graph.constant(0, "int64") if self._lanes is None else replicas.replica_index()
            outputs = iter(emit_all(spec("read_batch", dataset=dataset), [position, lane]))
        return {
            name: Bag(next(outputs), next(outputs)) if kind.length == "any" else next(outputs)
            for name, kind in self.columns.items()
        }

    def _checked_position(self) -> Tensor:
        """A position means nothing in another order: examples would be repeated and missed in silence."""
        with self._graph.place(near=self.position):
            order = self._graph.variable(
                f"{self.name}/order", len(_Pass._fields), "int64", np.array(self._pass()), trainable=False
            )
        changed = self._changed()
        with self._graph.place():
            position = pure("check", order[:1] == self._pass().order, self.position, message=changed)
            if self.steps is not None:
                ended = f"the dataset {self.name!r} has ended, after {self.epochs} epoch(s)"
                position = pure("check", position < self.steps, position, message=ended)
        return position

    def _changed(self) -> str:
        return (
            f"the files, batch size, replicas, window or seed of dataset {self.name!r} are not those that "
            "its position was counted in; `restart(session)` begins it afresh, as `sw.fit` does for new files"
        )

    def _pass(self) -> _Pass:
        digest = _digest_of(sum(self._file_hashes().values())) if self._digests else 0
        return _Pass(
            order=_hash([self._footers(), self._order, self._lanes or 1]),
            contents=self._sampled() ^ digest,
            steps=-1 if self.steps is None else self.steps,
        )

    def _file_hashes(self) -> dict[str, int]:
        """Of each file's name and data. There are none if the data was not read."""
        return {
            it["name"]: _hash([it["name"], digest])
            for it, digest in zip(self._files, self._digests, strict=False)
        }

    def _sampled(self) -> int:
        return _hash([self._footers(), self._sample])

    def _footers(self) -> list[tuple[str, int, int]]:
        return [(file["name"], file["rows"], file["footer"]) for file in self._files]

    def _location(self) -> str:
        """A hash of the files together with their folder and times of modification."""
        return f"{_hash([self._folder, self._files]) % 2**48:012x}"

    def _error(self, message: str) -> Exception:
        return graph_error(f"dataset {self.name!r}", message)
