"""What every session offers, on a cluster or in this process."""

from __future__ import annotations

import collections
import contextlib
import itertools
import operator
import os
import secrets
from abc import abstractmethod
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future
from typing import Any, NoReturn, TypeVar

import numpy as np

from stepwise._graph import hashed_tables
from stepwise._graph.origin import graph_error
from stepwise._graph.tables import KEYS, is_by_key
from stepwise._graph.variable import Variable
from stepwise._session import claims, export, growth, kinds, pending, running, write
from stepwise._session.arguments import (
    NoSuchVariable,
    checked_name,
    checked_rows,
    declared,
    find,
    id_of,
    name_of,
)
from stepwise._session.backend import Backend
from stepwise._session.budgets import note_change, staged
from stepwise._session.notes import Notes
from stepwise._session.outline import Outline, Remade
from stepwise._session.placers import PLACERS, Exchange, Placer
from stepwise._session.records import (
    Checkpoint,
    Commit,
    DamagedPart,
    Result,
    SavedVariable,
    VariableInfo,
)
from stepwise._session.snapshot import ALL_ROWS, Rows, Snapshot, span_of
from stepwise._session.step import CompiledStep
from stepwise._session.uploads import Assignment
from stepwise.errors import Error, InvalidRequest, Loss, OutcomeUnknown, StepsLost
from stepwise.keyed import KeyedEmbedding

S = TypeVar("S", bound="Session")


class _RunName(str):
    """A run's name. Whoever comes from TensorFlow will try to call `session.run`."""

    def __call__(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise TypeError("session.run is a name. To run a step: session.compile(fetch, updates).run(feeds)")


class Session(Backend):
    """One client's ordered calls on one workspace. Any thread may use it.

    Make one with `sw.connect`, `cluster.session` or `sw.serial`.
    """

    def __new__(cls, *args: Any, **kwargs: Any) -> Session:
        if cls is Session:
            raise TypeError("make a session with sw.serial(), sw.local().session() or sw.connect(...)")
        return super().__new__(cls)

    _owner: str | None = None
    """The workspace's owner, if the program named one."""

    def __init__(self, workspace: str, run: str | None) -> None:
        self._token = secrets.token_hex(5)
        self._made_up_keys: dict[str, Iterator[int]] = {}
        self._last_read: dict[str, VariableInfo] = {}
        self._notes = Notes()
        self._is_named = run is not None
        self._insertions = collections.Counter[str]()
        """How often each set of keys has been put in each table by key."""
        self._shares_run = False
        """Whether other sessions may have its run."""
        self.workspace = workspace
        """The name of its workspace."""
        self.run: str = _RunName(f"unnamed-{self._token}" if run is None else run)
        """The name of the run that its keys and acknowledged losses belong to."""

    @staged
    def compile(
        self, fetch: Any = None, updates: Any = (), *, feed: Iterable[Any] = (), placer: Placer = "cost"
    ) -> CompiledStep:
        """Plans a step, and creates any of its variables that the workspace lacks.

        `fetch` is a dict of tensors, a list of them or just one. `feed` lists intermediate tensors that will
        always be fed. With `placer="wide"`, replicas and new shards are spread over all the machines, even if
        fewer would be quicker. `"direct"`, `"striped"`, `"flat"` and `"nested"` do that too, and fix the form
        of exchange. They are kept for comparison, as are `"greedy"` and `"round_robin"`. An `Exchange` fixes
        other settings.

        After `OutcomeUnknown` the variables may have been made, so compile it again.
        """
        if placer not in PLACERS and not isinstance(placer, Exchange):
            raise graph_error("compile", f"the placer must be one of {PLACERS}, not {placer!r}")
        return CompiledStep(self, fetch, updates, feed, placer)

    @staged
    def apply_pending(self, step: CompiledStep) -> int:
        """Applies the gradients that a delay has left pending, for the variables that `step` trains.

        It uses the step's optimizers, and the learning rates from when the gradients were computed. It
        returns how many steps that took, and can be repeated after any error. `sw.fit` needs no such call.
        """
        if not isinstance(step, CompiledStep) or step.session is not self:
            raise TypeError(f"apply_pending takes a training step that this session compiled, not {step!r}")
        return pending.apply(step)

    @staged
    def read(self, variable: Variable | str, rows: Any = None) -> np.ndarray:
        """A variable's value after the session's earlier steps: all of it, or `rows` (ids or a slice)."""
        try:
            return self._read(variable, rows)
        except NoSuchVariable:
            if isinstance(variable, str):
                raise
        checked_rows(declared(variable), rows)
        self._create(variable)
        return self._read(variable, rows)

    def _read(self, variable: Variable | str, rows: Any) -> np.ndarray:
        """Which rows are meant depends on the variable's shape, so it goes by the shape that it last saw."""
        self._notes.check_trained([name := name_of(variable)])

        def meant(info: VariableInfo) -> Rows:
            if not isinstance(variable, str) and (info.dtype, info.shape) != (variable.dtype, variable.shape):
                found = f"the workspace has it as {info.dtype}{list(info.shape)}"
                raise graph_error(f"read of '{name}'", found)
            return checked_rows(info, rows)

        def read(snapshot: Snapshot) -> np.ndarray | None:
            info = self._last_read[name] = find(snapshot.variables, name)
            return snapshot.read(info, meant(info)) if seen is None or seen.shape == info.shape else None

        if (seen := self._last_read.get(name)) is not None:
            try:
                wanted = meant(seen)
            except Error:
                pass
            else:
                if (values := self._peek(seen, wanted)) is not None:
                    return values
                if (values := self._with_snapshot(read, {name: span_of(wanted)})) is not None:
                    return values
        seen = None
        values = self._with_snapshot(read, {name: ALL_ROWS})
        assert values is not None, "a snapshot of all its rows has those that are meant"
        return values

    @staged
    def write(
        self, variable: Variable | str, values: Any, rows: Any = None, *, progress: bool | None = None
    ) -> Result:
        """Sets a variable, or its `rows` (ids or a slice), in one step after the session's earlier ones.

        `values` is an array of any size with a row for each, or one number for all. It is read a few
        megabytes at a time, so it may be a `numpy.memmap`. Of duplicate ids the last wins. The shards need
        room for the new rows beside the old until the step commits. After `OutcomeUnknown`, write again.
        """
        name, graph = name_of(variable), None if isinstance(variable, str) else variable.graph
        running.check_change(self, name, "written")
        for check in () if graph is None else graph._write_checks:
            check({name: values})

        def assignment(info: VariableInfo) -> Assignment:
            if not isinstance(variable, str) and (info.dtype, info.shape) != (variable.dtype, variable.shape):
                found = f"the workspace has it as {info.dtype}{list(info.shape)}"
                raise graph_error(f"write to '{name}'", found)
            return write.assignment(info, values, checked_rows(info, rows, "write to"))

        held = self.variables()
        known = {it.name: it for it in held} | ({} if graph is None else graph.variables)
        kinds.refuse_write_by_row(name, known, rows is None and np.isscalar(values))
        try:
            info = find(held, name)
        except NoSuchVariable:
            if isinstance(variable, str):
                raise
            assignment(declared(variable)).check_values()
            # A snapshot is refused for a loss, as the write's step would be, but a compile is not.
            self._with_snapshot(lambda _: None, {})
            self._create(variable)
            info = find(self.variables(), name)
        result = self._write(info, assignment(info), progress)
        self._notes.writes[name] = result.step
        self._notes.untrained.pop(name, None)
        return result

    def save(
        self, *, full: bool = False, keep: str | None = None, progress: bool | None = None
    ) -> Checkpoint:
        """Saves the workspace as of the session's earlier steps, and returns once that is durable.

        It writes the rows that have changed since the last checkpoint, and a few others to keep restores
        short. A `full` save writes every row, so that its checkpoint needs no initializer and nothing from
        before it began. A large one goes in stages, with other saves between them, and its checkpoint is of
        the workspace at the last stage. There is a `progress` bar by default on a terminal.

        After a fault, or a long wait for other saves, the checkpoint may hold later steps too.

        With `keep`, the checkpoint has that name, and stays until it is released. It holds no later step:
        the save raises `CheckpointError` instead. If the name is taken it raises that too, unless by a
        checkpoint of this very step, which it then returns.

        If the store is away, this raises `SaveUnfinished`, and the save may still finish when it is back.
        """
        running.check_call(self)
        saved = self.start_save(full=full, keep=keep)
        self._await_save(saved, progress)
        return saved.result()

    def start_save(self, *, full: bool = False, keep: str | None = None) -> Future[Checkpoint]:
        """Like `save`, but returns at once. Later steps run while the checkpoint is written."""
        return self._start_save(full, None if keep is None else checked_name(keep), ends_loop=False)

    def _save_loop_end(self) -> Checkpoint:
        """The final save of a loop, which stays until seven more loops have ended."""
        saved = self._start_save(False, None, ends_loop=True)
        self._await_save(saved, None)
        return saved.result()

    def keep(self, checkpoint: Checkpoint | str, name: str, *, replace: bool = False) -> Checkpoint:
        """Gives a checkpoint a name, so that it stays until that is released. It may have several.

        If another checkpoint has the name, this raises `CheckpointError`, or with `replace` takes it away.
        """
        return self._keep_checkpoint(id_of(checkpoint, "keep"), checked_name(name), replace)

    def release(self, checkpoint: Checkpoint | str) -> None:
        """Takes a name away. Its checkpoint then goes as any other does, at once if it is old.

        Given a checkpoint or its id, it takes away all its names, and its place among the ends of loops.
        """
        self._release_checkpoint(id_of(checkpoint, "release"))

    def saved_variables(
        self,
        checkpoint: Checkpoint | str | None = None,
        *,
        workspace: str | None = None,
        owner: str | None = None,
    ) -> list[SavedVariable]:
        """The variables in a checkpoint, by default the one last saved or restored.

        It may be of another `workspace`, whose `owner` must be named if that is another user.
        """
        wanted = None if checkpoint is None else id_of(checkpoint, "saved_variables")
        return self._contents(self.workspace if workspace is None else workspace, wanted, owner)[1]

    @abstractmethod
    def _open_other(self, workspace: str) -> Session:
        """A session of the same user, on another workspace."""

    def _open_onlooker(self) -> contextlib.AbstractContextManager[Session]:
        """A session on this workspace that can read it now, whatever losses this one has to hear of."""
        return contextlib.nullcontext(self)

    @abstractmethod
    def _fork_into(self, other: Session, checkpoint: Checkpoint) -> None:
        """Makes the empty workspace of such a session a fork of a checkpoint, with this one's shards."""

    @abstractmethod
    def scrub(self) -> list[DamagedPart]:
        """Reads back all that the kept checkpoints need, and returns the parts that are damaged.

        The next save writes their rows afresh from the shards. The cluster also scrubs slowly by itself.
        """

    @staged
    def restore(
        self,
        checkpoint: Checkpoint | str,
        *,
        shards: Mapping[str, int] | None = None,
        progress: bool | None = None,
    ) -> Loss:
        """Takes the workspace back to a checkpoint. Other sessions get `StepsLost`; this one goes on.

        It waits while the shards load, all at once, with a `progress` bar by default on a terminal. A shard
        that cannot be loaded fails the next call that needs it. `shards` is as for `reshard`, by name.
        After `OutcomeUnknown` it may have happened, and if so a later call gets `StepsLost`.
        A variable that the checkpoint lacks is kept, and goes back to its first value.
        """
        wanted = id_of(checkpoint, "restore")
        counts = self._shard_counts(shards) if shards else None
        # A serial session refuses no step after a restore, so a loop must hear of it before its next.
        with self._notes.acknowledging:
            loss = self._restore(wanted, counts)
            self._notes.tell_listeners([loss])
        try:
            self._accept([loss], is_asked_for=True)
            kinds.drop_left_indexes(self)
        except Error:
            # It has happened, so this must not raise. The next call is told of the loss instead.
            return loss
        self._await_loads(progress)
        return loss

    @staged
    def reshard(self, variable: Variable | str, shards: int, *, progress: bool | None = None) -> None:
        """Divides a variable into this many shards, keeping its value. Graphs must then declare it so.

        Its optimizer state goes with it: the variables named `NAME/...` that have the same rows and shards.
        The workspace is saved in full, and the new shards are loaded from that before the old ones go, so
        there must be room for both. If they cannot be loaded, or another session writes the variable
        meanwhile, it raises `CheckpointError` and nothing has changed.
        """
        self._reshard(self._shard_counts({name_of(variable): shards}), progress)

    @staged
    def grow(
        self, table: Variable | KeyedEmbedding | str, factor: int, *, reserve: int | None = None
    ) -> None:
        """Gives a keyed or hashed table `factor` times its rows, by repeating them, which changes no lookup.

        Its optimizer state goes with it, and graphs must then declare the new size. A table of
        `sw.data.hashed(n, reserve=r)` gets `r + factor * (n - r)` rows. If you feed such ids, give `reserve`.
        A variable of your own that is named `NAME/...`, and has as many rows, must be in the table's graph,
        which tells whether it goes with the table. So a name alone is then refused.

        The workspace is saved before and after. The old table stands until the new one is in the store, so
        there must be room for both. If another session writes it or saves meanwhile, this raises
        `CheckpointError` and nothing has changed. A table that has already grown from the size that it is
        declared with is left so. So unless you give only its name, the call can be repeated after any error.
        """
        table = table.weight if isinstance(table, KeyedEmbedding) else table
        running.check_change(self, name_of(table), "grown")
        variables = growth.without_other_weights(self.variables(), table)
        info = find(variables, name_of(table))

        def plan(reader: Session) -> growth.Growth:
            record = info.name + hashed_tables.RECORD
            hashes = reader.read(record) if any(it.name == record for it in variables) else None
            return growth.plan(info, variables, factor, growth.reserve_of(info, hashes, reserve))

        try:
            self._grow_and_save(table, info, plan(self))
        except StepsLost:
            if isinstance(table, str) or table.shape == info.shape:
                raise
            with self._open_onlooker() as onlooker:
                grown = plan(onlooker).shape(declared(table))
            saved = {it.name: it.shape for it in self.saved_variables()} if self.checkpoints() else {}
            # If this very growth is saved, the loss is left to the loop that can run its steps again.
            if not grown == info.shape == saved.get(info.name):
                raise

    def _grow_and_save(self, table: Variable | str, info: VariableInfo, wanted: growth.Growth) -> None:
        if isinstance(table, Variable) and table.shape != info.shape:
            if wanted.shape(declared(table)) != info.shape:
                raise graph_error(f"growth of {info.name!r}", f"the workspace has it as {list(info.shape)}")
        elif wanted.factor > 1:
            growth.refuse_doubtful(wanted, table)
            self._grow(wanted)
        if wanted.factor > 1:
            try:
                self.save()
            except StepsLost:
                raise
            except Error as error:
                raise OutcomeUnknown(f"{info.name!r} has grown, but that is not saved: {error}") from error

    @staged
    def export(
        self,
        path: str | os.PathLike[str],
        variables: Iterable[Variable | str] | Mapping[str, Variable | str] | None = None,
        *,
        progress: bool | None = None,
    ) -> None:
        """Writes variables as one plain safetensors file, all as of one step, and in bounded memory.

        `variables` are by default all of them, optimizer state too; a dict renames them in the file.
        The values pass through this process. `stepwise export` takes them from a checkpoint instead.
        """
        if isinstance(variables, str | Variable):
            variables = [variables]
        if variables is not None and not isinstance(variables, Mapping):
            variables = {name_of(variable): variable for variable in variables}

        def export_from(snapshot: Snapshot) -> None:
            names = [it.name for it in snapshot.variables if not growth.stands_in_for(it.name)]
            wanted = {name: name for name in names} if variables is None else variables
            chosen = {key: find(snapshot.variables, name_of(variable)) for key, variable in wanted.items()}
            self._notes.check_trained(it.name for it in chosen.values())
            held = {info.name: info for info in snapshot.variables}
            indexes = {
                key + KEYS: held[it.name + KEYS] for key, it in chosen.items() if is_by_key(it.name, held)
            }
            export.write(path, chosen | indexes | chosen, snapshot, progress)

        names = [name_of(it) + part for it in (variables or {}).values() for part in ("", KEYS)]
        scope = None if variables is None else dict.fromkeys(names, ALL_ROWS)
        self._with_snapshot(export_from, scope)

    @staged
    def acknowledge(self, error: StepsLost | Loss) -> None:
        """Accepts the losses that `error` tells of, so that the session and its run can go on.

        It raises `InvalidRequest` if they are another workspace's. Each `Loss` names its `workspace`.
        """
        losses = [error] if isinstance(error, Loss) else error.losses
        # A cluster on a copy of the store has the same folders, and losses of its own.
        news = [it for it in losses if it.folder is not None and it.generation > self._notes.acknowledged]
        since = min((it.generation for it in news), default=1) - 1
        own = self._losses_since(since) if news and all(map(self._owns, news)) else []
        for loss in losses:
            if not self._owns(loss) or (loss in news and loss not in own):
                raise InvalidRequest(f"the loss is not this workspace's, but another's: {loss.workspace!r}")
        self._accept(losses, is_asked_for=False)

    def _accept(self, losses: list[Loss], is_asked_for: bool) -> None:
        notes, generation = self._notes, max((loss.generation for loss in losses), default=0)
        notes.tell_listeners(losses)
        self._acknowledge(generation)
        notes.waived = {label: loss for label, loss in notes.waived.items() if loss not in losses}
        news = [loss for loss in losses if loss.generation > notes.acknowledged]
        for name in (name for loss in news for name in loss.undone_drops):
            notes.drops.discard(name)
            notes.untrained.pop(name, None)
        notes.acknowledged = max(notes.acknowledged, generation)
        if news and notes.claims:
            # The loss has been accepted, so this must not raise.
            with contextlib.suppress(Error):
                self._review_claims(is_asked_for)

    def _review_claims(self, is_asked_for: bool) -> None:
        """Goes by the claims that a rollback has left, but for any that has overtaken the session."""
        notes, history = self._notes, self._outline().ends
        for name, known in list(notes.claims.items()):
            newest = notes.newest_claims[name] = max(notes.newest_claims.get(name, 0), known.step)
            last = claims.last_in(history, self.run, name)
            if notes.claims[name] == known and (is_asked_for or last.step <= newest):
                notes.claims[name] = last

    @abstractmethod
    def history(self) -> list[Commit]:
        """The workspace's committed steps, as (step, key) pairs in order."""

    def _history_after(self, step: int) -> list[Commit]:
        """The first of the steps that follow this one. There are some, if any does."""
        return [commit for commit in self.history() if commit.step > step]

    def _outline(self) -> Outline:
        """What a loop needs of the history, at a cost that does not grow with the steps."""
        history = self.history()
        # The losses are read after the history, which so shows all that any later loss can undo.
        return Outline.of(history, self._last_loss(), self._remade())

    def _last_loss(self) -> int:
        """The generation that it began, or 0."""
        return max((it.generation for it in self.losses()), default=0)

    def _remade(self) -> list[Remade]:
        return []

    def _losses_since(self, generation: int) -> list[Loss]:
        return [loss for loss in self.losses() if loss.generation > generation]

    @abstractmethod
    def losses(self) -> list[Loss]:
        """Every rollback that the workspace has had, oldest first."""

    @abstractmethod
    def checkpoints(self) -> list[Checkpoint]:
        """The checkpoints that are kept, oldest first."""

    @abstractmethod
    def variables(self) -> list[VariableInfo]:
        """The variables that exist in the workspace."""

    def _catalog(self) -> list[VariableInfo]:
        """The same for a compile's checks, which must not wait for the session's running steps."""
        return self.variables()

    def drop(self, variable: Variable | str) -> None:
        """Removes a variable from the workspace, after the session's earlier steps.

        Its optimizer state and pending gradients, `NAME/...`, are variables of their own. Drop those too, or
        a later variable of its name gets them.

        A rollback that undoes one of those steps undoes the drop too, as `Loss.undone_drops` explains.
        """
        running.check_change(self, name := name_of(variable), "dropped")
        self._drop(name)
        self._notes.drops.add(name)
        self._notes.untrained.pop(name, None)

    @abstractmethod
    def drop_workspace(self) -> None:
        """Removes the workspace with its variables, runs and checkpoints, and closes the session."""

    @abstractmethod
    def end_run(self) -> None:
        """Forgets the run and its keys for good, and closes the session."""

    @abstractmethod
    def share(self, users: Iterable[str] | str) -> None:
        """Sets the users, besides its owner, who may open the workspace.

        Once it returns, nothing that any other user has asked for runs or is answered.
        """

    @abstractmethod
    def close(self, wait: bool = True) -> None:
        """Ends the session. Its steps finish first; or, without `wait`, they get `OutcomeUnknown`.

        A step that is still running when its session ends, or its program dies, is stopped.
        """

    def __enter__(self: S) -> S:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self.close(wait=error_type is None)

    def __repr__(self) -> str:
        return f"<Session on {self.workspace!r}, run {self.run!r}>"

    def _key(self, key: str | None, kind: str) -> str:
        if key is None:
            # Each kind is counted by itself, since the history keeps consecutive numbers in less room.
            return f"{self._token}-{kind}{next(self._made_up_keys.setdefault(kind, itertools.count()))}"
        if not isinstance(key, str):
            raise TypeError(f"a key must be a str, not {type(key).__name__}")
        return key

    def _create(self, variable: Variable) -> None:
        # Compiling anything that uses a variable creates it. This fetches none of its rows.
        self.compile(variable[np.zeros(0, np.int64)] if variable.shape else variable)
        note_change(f"the call has made the variable '{variable.name}'", covers_refusals=True)

    def _write(self, info: VariableInfo, what: Assignment, progress: bool | None) -> Result:
        update, feeds = write.fed_update(info, what)
        return self.compile(updates=update).run(feeds)

    def _shard_counts(self, wanted: Mapping[str, int]) -> dict[str, int]:
        variables, counts = self.variables(), {}
        for name, shards in wanted.items():
            if not 0 < operator.index(shards) < 2**32:
                raise graph_error(f"variable '{name}'", f"it cannot have {shards} shards")
            info = find(variables, name)
            by_row, by_bucket = growth.followers(info, variables)
            for other in (info, *(it for it in by_row if it.shards == info.shards)):
                counts[other.name] = int(wanted.get(other.name, shards))
            counts |= {it.name: int(wanted.get(it.name, min(shards, it.shape[0]))) for it in by_bucket}
        return counts
