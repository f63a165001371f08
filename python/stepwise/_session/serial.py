"""The reference session: one step at a time in this process, with no planning and no protocol."""

from __future__ import annotations

import dataclasses
import functools
import itertools
import json
import math
import os
import threading
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import Any, NamedTuple

import numpy as np

from stepwise import _core
from stepwise._graph.graph import Graph
from stepwise._session import forks
from stepwise._session.arguments import NoSuchVariable
from stepwise._session.backend import T
from stepwise._session.base import Session
from stepwise._session.built import BuiltStep, build_step
from stepwise._session.cancellable import Background, abandon, ends_within, wait_or_cancel
from stepwise._session.growth import Growth
from stepwise._session.kept import Kept
from stepwise._session.outline import Remade
from stepwise._session.placers import Placer
from stepwise._session.records import (
    Checkpoint,
    Commit,
    DamagedPart,
    Explanation,
    NamedSource,
    Provenance,
    SavedVariable,
    Terms,
    VariableInfo,
)
from stepwise._session.serial_checkpoints import (
    Done,
    Saved,
    provenance_of,
    saved_in,
    saved_value,
    sessions,
    source_initializers,
    variables_of,
)
from stepwise._session.snapshot import Rows, Scope, Snapshot
from stepwise._session.sources import named_sources
from stepwise._session.step import Committed, failed
from stepwise.errors import (
    CheckpointError,
    Error,
    InvalidRequest,
    KeyConflict,
    Loss,
    ResultExpired,
)
from stepwise.init import from_checkpoint

# These keep memory bounded, as on a cluster.
KEPT_BYTES_A_STEP = 64 << 10
KEPT_BYTES = 16 << 20
BACKGROUND_STEPS = 512


class _Drop(NamedTuple):
    """Of a variable that a step had used."""

    name: str
    id: int
    after: int
    """The last step that stood then."""
    was_grown: bool = False


@dataclasses.dataclass
class _Compiled:
    step: _core.Step
    held_arrays: dict[str, np.ndarray]
    used: frozenset[str]
    """The variables that it reads or updates."""
    named: dict[str, NamedSource]
    """What its graph calls their sources. The step may have ids in place of checkpoints' names."""
    removals: int = -1
    """How often the session had dropped or restored when the step's variables were last known to exist."""


_all_sessions: weakref.WeakSet[SerialSession] = weakref.WeakSet()
_inherited: list[object] = []


def _close_all_in_fork() -> None:
    for session in list(_all_sessions):
        session._close_in_fork()


os.register_at_fork(after_in_child=_close_all_in_fork)


def serial(
    workspace: str = "serial", run: str | None = None, *, fork: forks.Fork | None = None
) -> SerialSession:
    """A session on a new workspace in this process. It defines what every graph means.

    The workspace is empty, or else a `fork` of a checkpoint of another serial session, as in `sw.connect`.
    """
    source = forks.source_of(fork, workspace)
    saved = None if source is None else saved_in(sessions.get(source.workspace), *source[:2])
    session = SerialSession(workspace, run)
    if source is not None and saved is not None:
        session._begin_as(source.workspace, saved)
    return session


class SerialSession(Session):
    """A session run by the one-process interpreter. Its checkpoints are kept in memory."""

    def __init__(self, workspace: str, run: str | None) -> None:
        super().__init__(workspace, run)
        self._lock = threading.RLock()
        # Steps with loops run on threads of their own, so that they can be cancelled. These have not ended.
        self._background: list[Background] = []
        self._interpreter: _core.Interpreter | None = _core.Interpreter()
        self._keys: dict[str, Done] = {}
        self._fetches: OrderedDict[int, list[np.ndarray]] = OrderedDict()
        self._fetch_bytes = 0
        # Step numbers are not used again after a restore.
        self._highest_undone = 0
        self._saves = itertools.count(1)
        self._saved: Kept[Saved] = Kept()
        self._losses: list[Loss] = []
        # A later variable of a name has a higher id. `_identified` gives them out.
        self._ids: dict[str, int] = {}
        self._new_ids = itertools.count()
        self._used: set[str] = set()
        self._drops: list[_Drop] = []
        self._copied: dict[str, Provenance | None] = {}
        """The variables that are copies, and so have no initializer to differ from. None if it began cold."""
        self._named: dict[tuple[str, Provenance | None], NamedSource | None] = {}
        self._before_fork: dict[tuple[str, Provenance | None], tuple[Provenance | None, ...]] = {}
        """What its graph called the source of each of those."""
        self._removals = 0
        self._why_closed = "the session is closed"
        sessions[workspace] = self
        _all_sessions.add(self)

    def _start_save(self, full: bool, name: str | None, ends_loop: bool) -> Future[Checkpoint]:
        infos = self.variables()
        size = sum(math.prod(info.shape) * info.dtype.itemsize for info in infos)
        with self._turn():
            checkpoint = Checkpoint(f"serial-{next(self._saves)}", self._head(), size)
            records = dict(self._keys), dict(self._identified()), dict(self._copied)
            saved = Saved(checkpoint, self._open.copy(), *records, infos)
            try:
                return _resolved(self._saved.add(checkpoint, saved, name, ends_loop, saved.is_same))
            except CheckpointError as error:
                return failed(error)

    def _open_other(self, workspace: str) -> Session:
        return SerialSession(workspace, None)

    def _fork_into(self, other: Session, checkpoint: Checkpoint) -> None:
        assert isinstance(other, SerialSession), "this session has opened it"
        # Another session may have taken this one's name since.
        other._begin_as(self.workspace, saved_in(self, self.workspace, checkpoint.id))
        shapes = {it.name: it.shape for it in other.variables()}
        other._reshard(
            {it.name: it.shards for it in self.variables() if shapes.get(it.name) == it.shape}, False
        )

    def _begin_as(self, workspace: str, saved: Saved) -> None:
        self._interpreter = saved.variables.copy()
        self._copied = dict.fromkeys(saved.ids, Provenance(workspace, saved.checkpoint.id))
        for it in saved.infos:
            key = it.name, self._copied.get(it.name)
            self._named[key], self._before_fork[key] = it._named_source, (*it._before_fork, it.provenance)

    def _keep_checkpoint(self, checkpoint: str, name: str, replace: bool) -> Checkpoint:
        with self._turn():
            self._check_open()
            return self._saved.name(checkpoint, name, replace)

    def _release_checkpoint(self, checkpoint: str) -> None:
        with self._turn(changes=True):
            self._check_open()
            self._saved.release(checkpoint)

    def _contents(
        self, workspace: str, checkpoint: str | None, owner: str | None
    ) -> tuple[Checkpoint, list[SavedVariable]]:
        source = self if workspace == self.workspace else sessions.get(workspace)
        saved = saved_in(source, workspace, checkpoint)
        variables = [
            SavedVariable(it.name, it.dtype, it.shape, it.shards) for it in variables_of(saved.variables)
        ]
        return saved.checkpoint, variables

    def scrub(self) -> list[DamagedPart]:
        """Finds nothing: checkpoints here are copies in memory."""
        return []

    def history(self) -> list[Commit]:
        with self._turn():
            self._check_open()
            return [Commit(done.step, key) for key, done in self._keys.items()]

    def _remade(self) -> list[Remade]:
        with self._turn():
            ids, last_of_each = self._identified(), {it.id: it for it in self._drops}.values()
            drops = (it for it in last_of_each if not it.was_grown and ids.get(it.name, it.id) > it.id)
            return [Remade(it.name, it.after, it.name not in self._used) for it in drops]

    def losses(self) -> list[Loss]:
        standing = {done.step for done in list(self._keys.values())}
        return [
            dataclasses.replace(
                loss,
                keys_to_redo=[key for key in loss.keys if key not in self._keys],
                brought_back=len(standing.intersection(loss.steps)),
            )
            for loss in self._losses
        ]

    def checkpoints(self) -> list[Checkpoint]:
        with self._turn():
            self._check_open()
            return self._saved.summaries()

    def variables(self) -> list[VariableInfo]:
        with self._turn():
            infos = variables_of(self._open)
            saved = self._saved.get(None)
            later = {name for name, it in saved.ids.items() if self._ids.get(name) != it} if saved else ()
            ids = self._identified()
            return [
                dataclasses.replace(
                    it,
                    _id=ids[it.name],
                    provenance=self._copied.get(it.name),
                    _replaces_saved=it.name in later,
                    _named_source=self._named.get((it.name, self._copied.get(it.name))),
                    _before_fork=self._before_fork.get((it.name, self._copied.get(it.name)), ()),
                )
                for it in infos
            ]

    def drop_workspace(self) -> None:
        self.close()

    def end_run(self) -> None:
        self.close()

    def share(self, users: Iterable[str] | str) -> None:
        """Does nothing: no one else can reach the workspace."""

    def close(self, wait: bool = True) -> None:
        try:
            if wait:
                self._catch_up()
        finally:
            for future in self._background[::-1]:
                abandon(future)
        with self._lock:
            self._interpreter, self._saved = None, Kept()

    def _close_in_fork(self) -> None:
        """A forked process has neither the interpreter's threads nor those of the calls under way."""
        if self._interpreter is not None:
            self._why_closed = "the session was made before this process was forked: make another"
        # To drop an interpreter takes its threads' locks, which they may have been holding.
        _inherited.append((self._interpreter, self._saved))
        self._lock, self._background, self._interpreter, self._saved = threading.RLock(), [], None, Kept()

    def _catch_up(self, but_for: int = 0) -> None:
        """Waits for the steps that were submitted earlier, but for so many of the last."""
        # Those need the lock, so a signal's handler that has interrupted its holder cannot wait for them.
        earlier = [] if self._is_nested() else list(self._background)
        for future in earlier[: max(0, len(earlier) - but_for)]:
            ends_within(future, None)

    def _is_nested(self) -> bool:
        """Whether this thread is in the middle of another call, as it may be in a signal's handler."""
        return self._lock._is_owned()  # type: ignore[attr-defined]

    def _turn(self, changes: bool = False) -> threading.RLock:
        """The lock to take for a call. The lock itself is used, so that Ctrl-C cannot leave it held."""
        if changes:
            self._check_may_change()
        self._catch_up()
        return self._lock

    def _check_may_change(self) -> None:
        if self._is_nested():
            raise InvalidRequest(
                "a signal's handler has interrupted another call of this serial session. It may read and "
                "save, but must leave steps and other changes to the program"
            )

    def _check_open(self) -> None:
        if self._interpreter is None:
            raise InvalidRequest(self._why_closed)

    @property
    def _open(self) -> _core.Interpreter:
        self._check_open()
        assert self._interpreter is not None
        return self._interpreter

    def _head(self) -> int:
        """The last step that stands."""
        return next(reversed(self._keys.values())).step if self._keys else 0

    def _compile(self, built: BuiltStep, placer: Placer) -> tuple[_Compiled, Explanation]:
        used = frozenset([*built.native.read_variables(), *built.native.updated_variables()])
        named = {name: NamedSource.of(it) for name, it in named_sources(built).items()}
        handle, count = _Compiled(built.native, built.held_arrays, used, named), len(built.native)
        with self._turn():
            unused = self._declare(self._open, handle)
        text = f"{count} operations, run one by one in this process"
        return handle, Explanation(text, count, 1, 1, 0.0, 0.0, unused, source_initializers(built.native))

    def _placement(self, handle: _Compiled) -> dict[str, Any]:
        variables, operations = handle.step.outline()
        return {
            "variables": [(name, ["serial"] * shards) for name, shards in variables],
            "sites": [["serial"]],
            "operations": [(name, line, 0) for name, line in operations],
        }

    def _declare(self, interpreter: _core.Interpreter, handle: _Compiled) -> list[str]:
        """Creates the step's new variables, reading any sources. Names the initializers left unused."""
        if handle.removals == self._removals:
            return []
        sources = {name: json.loads(source) for name, _, source in handle.step.imports()}
        optional, cold = set(handle.step.optional_imports()), []
        for name in (info.name for info in (variables_of(interpreter) if sources else ())):
            is_warm = "Upload" not in sources.pop(name, ["Upload"]) and name not in optional
            cold += [name] if is_warm and self._copied.get(name) is None else []
        arrays = {
            name: saved_value(name in optional, **source["Checkpoint"])
            if "Checkpoint" in source
            else handle.held_arrays.get(name)
            for name, source in sources.items()
        }
        unused = interpreter.declare(handle.step.with_values(arrays) if arrays else handle.step)
        handle.removals = self._removals
        for name in (name for name in arrays if name not in handle.held_arrays):
            is_lacking = "Checkpoint" in sources[name] and arrays[name] is None
            self._copied[name] = None if is_lacking else provenance_of(sources[name])
            if name in handle.named:
                self._named[name, self._copied[name]] = handle.named[name]
                self._before_fork.pop((name, self._copied[name]), None)
        return [*cold, *(name for name in unused if name not in self._copied)]

    def _release(self, handle: _Compiled) -> None:
        pass

    def _run(self, handle: _Compiled, key: str, feeds: _core.Feeds, terms: Terms) -> Committed:
        if handle.step.loops():
            return wait_or_cancel(self._submit(handle, key, feeds, terms, lambda committed: committed), None)
        self._catch_up()
        return self._commit(handle, key, feeds, None)

    def _commit(self, handle: _Compiled, key: str, feeds: _core.Feeds, stop: _core.Stop | None) -> Committed:
        fingerprint = _core.Interpreter.fingerprint(handle.step, feeds)
        self._check_may_change()
        with self._lock:
            interpreter = self._open
            if key in self._keys:
                return self._recall(key, fingerprint)
            before = None if handle.removals == self._removals else set(self._identified())
            done = Done(max(self._head(), self._highest_undone) + 1, fingerprint)
            # The updates and the key are one action, which Ctrl-C cannot divide.
            record = functools.partial(self._keys.__setitem__, key, done)
            fetches: list[np.ndarray] = []
            try:
                self._declare(interpreter, handle)
                interpreter.run(handle.step, feeds, stop, record, fetches)
            finally:
                if key in self._keys:
                    self._used |= handle.used
                    self._keep(done.step, fetches)
                elif before is not None:
                    self._unmake(set(self._identified()) - before)
            return done.step, fetches

    def _unmake(self, names: set[str]) -> None:
        """Removes the variables that a step has made again, since it was not applied."""
        for name in names:
            self._removals += 1
            del self._ids[name]
            self._copied.pop(name, None)
            self._open.drop_variable(name)

    def _keep(self, step: int, fetches: list[np.ndarray]) -> None:
        if _size(fetches) <= KEPT_BYTES_A_STEP:
            self._fetches[step] = [array.copy() for array in fetches]
            self._fetch_bytes += _size(fetches)
        while self._fetch_bytes > KEPT_BYTES:
            self._fetch_bytes -= _size(self._fetches.popitem(last=False)[1])

    def _recall(self, key: str, fingerprint: int) -> Committed:
        step, first = self._keys[key]
        if first != fingerprint:
            raise KeyConflict(f"the key '{key}' was used for a different graph or different feeds", key)
        if step not in self._fetches:
            raise ResultExpired(
                f"the request committed as step {step}, but its fetches are no longer kept", step
            )
        return step, [array.copy() for array in self._fetches[step]]

    def _submit(
        self,
        handle: _Compiled,
        key: str,
        feeds: _core.Feeds,
        terms: Terms,
        finish: Callable[[Committed], T],
    ) -> Future[T]:
        if not self._background and not handle.step.loops():
            try:
                return _resolved(finish(self._run(handle, key, feeds, terms)))
            except Error as error:
                return failed(error)
        self._check_may_change()
        if len(self._background) >= BACKGROUND_STEPS:
            self._catch_up(but_for=BACKGROUND_STEPS - 1)
        future = Background(
            lambda stop: finish(self._commit(handle, key, feeds, stop)), list(self._background)
        )
        self._background.append(future)
        future.add_done_callback(lambda _: self._background.remove(future))
        return future

    def _with_snapshot(self, use: Callable[[Snapshot], T], scope: Scope | None = None) -> T:
        with self._turn():
            return use(_Held(self._open))

    def _folder(self) -> str:
        return self._token

    def _acknowledge(self, generation: int) -> None:
        """Does nothing: the only losses here are the session's own restores."""

    def _reshard(self, counts: dict[str, int], progress: bool | None) -> None:
        with self._turn(changes=True):
            self._interpreter = _resharded(self._open, counts)

    def _grow(self, wanted: Growth) -> None:
        self.save()
        with self._turn(changes=True):
            graph, grown, arrays = Graph(), self._open.copy(), {}
            for info in wanted.variables:
                shape, shards = wanted.shape(info), wanted.shards(info)
                graph.variable(info.name, shape, info.dtype, from_checkpoint(""), shards)._used_as(info._role)
                arrays[info.name] = wanted.repeat(grown.read(info.name, None))
                grown.drop_variable(info.name)
            grown.declare(build_step(list(graph.variables.values())).native.with_values(dict(arrays)))
            self._copied = dict.fromkeys(arrays) | self._copied
            ids = self._identified()
            self._drops += [_Drop(it, ids[it], self._head(), True) for it in arrays if it in self._used]
            self._ids = {name: number for name, number in ids.items() if name not in arrays}
            self._interpreter, self._used, self._removals = (
                grown,
                self._used - set(arrays),
                self._removals + 1,
            )

    def _await_loads(self, progress: bool | None, until: Callable[[], bool] = bool) -> None:
        pass

    def _restore(self, checkpoint_id: str, counts: dict[str, int] | None = None) -> Loss:
        with self._turn(changes=True):
            interpreter = self._open
            checkpoint, variables, keys, ids, copied, _ = self._saved.find(checkpoint_id)
            resharded = _resharded(interpreter, counts or {})
            now, present = {info.name: info for info in variables_of(resharded)}, self._identified()
            undone = {key: done.step for key, done in self._keys.items() if keys.get(key) is not done}
            reason = f"checkpoint {checkpoint.id} was restored"
            steps, to_redo = list(undone.values()), [key for key in undone if key not in keys]
            loss = Loss(len(self._losses) + 1, checkpoint.step, steps, list(undone), True, reason, to_redo)
            loss = dataclasses.replace(loss, workspace=self.workspace, folder=self._folder())
            returning = [name for name in sorted(ids) if present.get(name) != ids[name]]
            freed = self._freed_names(set(steps), present) - set(ids)
            loss.undone_drops.extend([*returning, *sorted(freed)])
            kept, restored = set(present) - set(ids) - freed, variables.copy()
            restored.declare_as_in(resharded, kept)
            self._losses.append(loss)
            self._highest_undone = max(self._highest_undone, self._head())
            for info in variables_of(restored):
                is_resharded = info.name not in returning or info.name in (counts or {})
                if is_resharded and now[info.name].shape == info.shape:
                    restored.reshard(info.name, len(now[info.name].homes))
            self._interpreter, self._keys = restored, dict(keys)
            self._ids, self._used = ids | {name: present[name] for name in kept}, self._used - freed
            self._used.update(returning)
            self._copied = copied | {name: it for name, it in self._copied.items() if name in kept}
            self._saved.base, self._removals = checkpoint.id, self._removals + 1
            return loss

    def _freed_names(self, undone: set[int], present: dict[str, int]) -> set[str]:
        """The names under which these steps may have used a variable that has since been dropped."""
        return {
            it.name for it in self._drops if it.after in undone and present.get(it.name, math.inf) > it.id
        }

    def _identified(self) -> dict[str, int]:
        """The id of each variable that exists."""
        names = (info.name for info in variables_of(self._open))
        self._ids = {name: self._ids[name] if name in self._ids else next(self._new_ids) for name in names}
        return self._ids

    def _drop(self, name: str) -> None:
        with self._turn(changes=True):
            self._removals += 1
            if name not in self._identified():
                raise NoSuchVariable(f"the workspace has no variable {name!r}")
            drop = _Drop(name, self._ids.pop(name), self._head())
            self._open.drop_variable(name)
            self._copied.pop(name, None)
            if name in self._used:
                self._used.remove(name)
                self._drops.append(drop)


def _resharded(interpreter: _core.Interpreter, counts: dict[str, int]) -> _core.Interpreter:
    changed = interpreter.copy()
    for name, shards in counts.items():
        changed.reshard(name, shards)
    return changed


class _Held(Snapshot):
    def __init__(self, interpreter: _core.Interpreter) -> None:
        self._interpreter, self.variables = interpreter, variables_of(interpreter)

    def _fetch(
        self, info: VariableInfo, chunks: Iterator[tuple[int, Rows]]
    ) -> Iterator[tuple[int, np.ndarray]]:
        for start, rows in chunks:
            ids = np.arange(rows.start, rows.stop, dtype=np.int64) if isinstance(rows, range) else rows
            yield start, np.atleast_1d(self._interpreter.read(info.name, ids if info.shape else None))


def _size(arrays: list[np.ndarray]) -> int:
    return sum(array.nbytes for array in arrays)


def _resolved(value: object) -> Future:
    future: Future = Future()
    future.set_result(value)
    return future
