"""Sessions on a cluster."""

from __future__ import annotations

import contextlib
import functools
import json
import math
import os
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import Any

import numpy as np

from stepwise import _core
from stepwise._graph.variable import Variable
from stepwise._session import control, forks, write
from stepwise._session.arguments import name_of
from stepwise._session.backend import T
from stepwise._session.base import Session
from stepwise._session.budgets import note_change, staged
from stepwise._session.built import BuiltStep
from stepwise._session.cancellable import ends_within
from stepwise._session.connection import Addresses, Call, Connection, Folder, StepCall
from stepwise._session.growth import Growth, stands_in_for
from stepwise._session.outline import Numbers, Outline
from stepwise._session.placers import Placer, encode
from stepwise._session.progress import bytes_bar
from stepwise._session.records import (
    BegunLoop,
    Checkpoint,
    Commit,
    DamagedPart,
    Explanation,
    KnownLoops,
    LoopState,
    Result,
    SavedVariable,
    Terms,
    VariableInfo,
)
from stepwise._session.slow_steps import SlowStep
from stepwise._session.snapshot import Rows, Scope, Snapshot, row_cost, shaped
from stepwise._session.step import Committed
from stepwise._session.trace import Trace
from stepwise._session.uploads import Assignment, Upload
from stepwise.errors import (
    CheckpointError,
    Denied,
    Error,
    InvalidRequest,
    LimitExceeded,
    Loss,
    OutcomeUnknown,
    Overloaded,
    PlacementError,
    StepsLost,
    Unavailable,
)

CHUNKS_IN_FLIGHT = 32
PEEKED_BYTES = 64 << 10
"""A read of no more than this is first tried without a snapshot."""
FED_BYTES = 1 << 20
"""A write of no more than this goes as a feed, which needs no store."""
MOST_MOVES = 3
"""A move whose answer is lost is made again, and one that names no place may then go back."""
LOADING_POLL_SECONDS = 0.1
SAVING_POLL_SECONDS = 0.5
FAREWELL_SECONDS = 2.0
"""A loop that raises waits this long for the leader to hear of it, since its program may exit next."""


def connect(
    addresses: Addresses,
    workspace: str,
    run: str | None = None,
    *,
    owner: str | None = None,
    credentials: Folder | None = None,
    fork: forks.Fork | None = None,
) -> RemoteSession:
    """Opens a session on a running cluster, creating the workspace if it is new.

    `addresses` are one or more of its masters, as a list or with commas between. Keys and acknowledged losses
    belong to the `run`, so name it to resume after a crash. A cluster under TLS needs `credentials`, a user's
    folder as `stepwise credentials` makes it; the default is `$STEPWISE_CREDENTIALS`.

    To use a workspace that another user has shared, name its `owner`, who can read and change all of it.
    Otherwise opening it raises `Denied`.

    With `fork=(source, checkpoint)`, a new workspace begins with every variable of that checkpoint, and no
    history. A third item names the source's owner, if that is another user. A workspace that is that fork
    already is only opened, and any other that is not empty raises `InvalidRequest`.
    """
    return RemoteSession(addresses, workspace, run, credentials, owner, forks.source_of(fork, workspace))


class RemoteSession(Session):
    """A session on a cluster. It outlasts any leader: when one dies, calls only pause."""

    def __init__(
        self,
        addresses: Addresses,
        workspace: str,
        run: str | None,
        credentials: Folder | None,
        owner: str | None = None,
        fork_of: forks.Source | None = None,
    ) -> None:
        super().__init__(workspace, run)
        self._shares_run, self._owner = self._is_named, owner
        self._connection = Connection(addresses, (workspace, self.run, owner), credentials, run is not None)
        self._native = self._connection.native
        self._addresses, self._credentials, self._owner = self._connection.masters, credentials, owner
        self._cluster: object = None
        """The local cluster that opened it, if one did, which it keeps alive."""
        try:
            with self._budget():
                control.greet(self._connection)
                if fork_of is not None:
                    note_change(f"the workspace {workspace!r} has been opened")
                    forks.make(self, self._connection, fork_of)
        except BaseException:
            self.close(wait=False)
            raise

    def status(self) -> dict[str, Any]:
        """The cluster's masters, machines, tasks and workspaces, as `stepwise status --json` gives them."""
        return control.status(self._connection)

    def trace(self, steps: int = 3) -> Future[Trace]:
        """Traces the workspace's next steps, whoever submits them, unless none comes in 10 s."""
        return control.start_trace(self._connection, steps)

    def slow_steps(self, count: int = 10, seconds: float = 3600) -> list[SlowStep]:
        """The workspace's slowest steps of the last `seconds`, each with the machine, link or queue at fault.

        The leader keeps the 20 slowest of each minute for an hour, and a new leader starts afresh.
        """
        if count < 0 or not seconds >= 0:
            raise ValueError(f"count and seconds cannot be negative, and are {count} and {seconds}")
        return control.slow_steps(
            self._connection,
            self.workspace,
            count=int(min(count, 2**31)),
            seconds=math.ceil(min(seconds, 2**31)),
        )

    @staged
    def move(self, variable: Variable | str, shard: int = 0, to: str | None = None) -> str:
        """Gives a shard a new home while steps go on, and returns that task's name once it is there.

        `to` is a task or a machine; by default, the emptiest task on a machine that has no copy.
        Shards count as `variables()` lists them, so each part of one that was cut for being hot is a shard.
        Variables named `<variable>/...`, as an optimizer's state is, go too if they share the shard's home.
        """
        name = name_of(variable)

        def homes() -> dict[str, str]:
            return {info.name: info.homes[shard] for info in self.variables() if 0 <= shard < len(info.homes)}

        if name not in (before := homes()):
            raise InvalidRequest(f"the workspace has no shard {shard} of {name!r}")
        state = [it for it, home in before.items() if it.startswith(f"{name}/") and home == before[name]]
        for _ in range(MOST_MOVES):
            control.move(self._connection, [(it, int(shard)) for it in (name, *state)], to)
            note_change("the move was accepted", covers_refusals=True)
            if name not in (after := homes()):
                raise InvalidRequest(f"the workspace no longer has a shard {shard} of {name!r}")
            if to is not None or after[name] != before[name]:
                return after[name]
        raise Unavailable(f"the shard was moved back to {before[name]} each time")

    def _start_save(self, full: bool, name: str | None, ends_loop: bool) -> Future[Checkpoint]:
        return control.start_save(self._connection, full=full, name=name, ends_loop=ends_loop)

    def _open_other(self, workspace: str) -> Session:
        return connect(self._addresses, workspace, credentials=self._credentials)

    def _open_onlooker(self) -> Session:
        return connect(self._addresses, self.workspace, owner=self._owner, credentials=self._credentials)

    def _fork_into(self, other: Session, checkpoint: Checkpoint) -> None:
        assert isinstance(other, RemoteSession), "this session has opened it"
        source, like = forks.Source(self.workspace, checkpoint.id, self._owner), self.variables()
        with other._budget():
            forks.make(other, other._connection, source, like)

    def _keep_checkpoint(self, checkpoint: str, name: str, replace: bool) -> Checkpoint:
        return control.name_checkpoint(self._connection, checkpoint, name, replace=replace)

    def _check_checkpoint(self, checkpoint: str) -> None:
        # A leader from before protocol 13 does not know that request.
        with contextlib.suppress(InvalidRequest):
            control.check_checkpoint(self._connection, checkpoint)

    def _release_checkpoint(self, checkpoint: str) -> None:
        control.release_checkpoint(self._connection, checkpoint)

    def _contents(
        self, workspace: str, checkpoint: str | None, owner: str | None
    ) -> tuple[Checkpoint, list[SavedVariable]]:
        return control.contents(self._connection, workspace, checkpoint, owner)

    def scrub(self) -> list[DamagedPart]:
        return control.scrub(self._connection)

    @staged
    def history(self) -> list[Commit]:
        pages: list[list[Commit]] = []
        while True:
            # Each page is asked to begin with the last step so far. If that stands, so do all before it.
            last = pages[-1][-1:] if pages else []
            page = control.history(self._connection, after=last[0].step - 1 if last else 0)
            if page[: len(last)] != last:
                pages.pop()
                continue
            pages.append(page[len(last) :])
            if len(page) < _core.HISTORY_PAGE:
                return [commit for page in pages for commit in page]

    def _history_after(self, step: int) -> list[Commit]:
        return control.history(self._connection, after=step)

    @staged
    def _outline(self) -> Outline:
        try:
            return self._outline_of(0, None)
        except InvalidRequest:
            # A leader from before protocol 14 does not know that request.
            return super()._outline()

    def _outline_of(self, after: int, head: int | None) -> Outline:
        pages = [control.outline(self._connection, after=after, head=head)]
        while (more := pages[-1].more_after) is not None:
            pages.append(control.outline(self._connection, after=more, head=pages[0].head))
        if pages[-1].head != (head or pages[0].head):
            raise Unavailable("the masters' log was lost while the history was being read")
        series = [it for page in pages for it in page.series]
        single = [it for page in pages for it in page.single]
        steps = Numbers(it for page in pages for it in page.steps)
        return Outline(series, single, steps, self._outline_of, pages[0].last_loss, pages[-1].remade)

    def _last_loss(self) -> int:
        try:
            return control.outline(self._connection, after=0, head=0).last_loss
        except InvalidRequest:
            # A leader from before protocol 14 does not know that request.
            return super()._last_loss()

    def _losses_since(self, generation: int) -> list[Loss]:
        try:
            return control.losses(self._connection, since=generation)
        except InvalidRequest:
            # A leader from before protocol 14 does not know that request.
            return super()._losses_since(generation)

    def losses(self) -> list[Loss]:
        return control.losses(self._connection)

    def checkpoints(self) -> list[Checkpoint]:
        return control.checkpoints(self._connection)

    def variables(self) -> list[VariableInfo]:
        return control.variables(self._connection)

    def _catalog(self) -> list[VariableInfo]:
        try:
            return control.catalog(self._connection)
        except InvalidRequest:
            # A leader from before protocol 13 does not know that request.
            return self.variables()

    def drop_workspace(self) -> None:
        control.drop_workspace(self._connection)
        self.close()

    def end_run(self) -> None:
        control.end_run(self._connection)
        self.close()

    def share(self, users: Iterable[str] | str) -> None:
        control.share(self._connection, [users] if isinstance(users, str) else users)

    def close(self, wait: bool = True) -> None:
        self._connection.close(wait)

    def _budget(self) -> contextlib.AbstractContextManager[None]:
        return self._connection.budget()

    @staged
    def _compile(self, built: BuiltStep, placer: Placer) -> tuple[int, Explanation]:
        step, arrays = built.native, built.held_arrays
        for info in self.variables() if arrays else ():
            arrays.pop(info.name, None)
        with contextlib.ExitStack() as stack:
            if arrays:
                whole = [Assignment(name, it.dtype, it, range(len(it))) for name, it in arrays.items()]
                sent = stack.enter_context(Upload(self._connection)).send(whole)
                sources = (json.dumps({"Upload": parts}) for parts in sent)
                step = step.with_sources(dict(zip(arrays, sources, strict=True)))
            handle, fields = self._native.compile(step, encode(placer))
        return handle, Explanation(**fields)

    def _write(self, info: VariableInfo, what: Assignment, progress: bool | None) -> Result:
        if what.nbytes <= FED_BYTES:
            return super()._write(info, what, progress)
        with Upload(self._connection) as upload:
            (parts,) = upload.send([what], progress)
            update = write.uploaded_update(info, parts, is_whole=len(what.rows) == info.shape[0])
            return self.compile(updates=update).run()

    def _explain(self, handle: int) -> Explanation | None:
        with contextlib.suppress(Error):
            return control.explain(self._connection, handle)
        return None

    def _placement(self, handle: int) -> dict[str, Any]:
        return control.placement(self._connection, handle)

    def _release(self, handle: int) -> None:
        self._native.release(handle)

    def _run(self, handle: int, key: str, feeds: _core.Feeds, terms: Terms) -> Committed:
        return self._native.run(handle, key, feeds, terms)

    def _submit(
        self,
        handle: int,
        key: str,
        feeds: _core.Feeds,
        terms: Terms,
        finish: Callable[[Committed], Result],
    ) -> Future[Result]:
        call = StepCall(self._connection, finish, key)
        number = self._native.submit(call, handle, key, feeds, terms)
        call._ask_to_stop = functools.partial(self._native.cancel, number)
        return call

    def _refuse(self, key: str, error: Error) -> Future[Result]:
        if not _is_contagious(error):
            return super()._refuse(key, error)
        call = StepCall(self._connection, key=key)
        call._settle(self._native.fail_step(), None, error)
        return call

    def _folder(self) -> str | None:
        return self._native.folder()

    def _acknowledge(self, generation: int) -> None:
        control.acknowledge(self._connection, generation)

    def _begin_loop(self, begun: BegunLoop) -> Future[object] | None:
        return control.start_begin_loop(self._connection, begun) if self._shares_run else None

    def _store(self, given: str | os.PathLike[str] | None) -> str:
        if given is not None:
            return os.fspath(given)
        try:
            return control.store(self._connection)
        except (Denied, InvalidRequest) as error:
            raise InvalidRequest(f"pass publish=sw.Publication(folder, store=...): {error}") from None

    def _may_be_fork(self) -> bool:
        return isinstance(control.beginning(self._connection), dict)

    def _last_loop(self) -> BegunLoop | None:
        return control.last_loop(self._connection) if self._shares_run else None

    def _set_loop(self, prefix: str, state: LoopState) -> None:
        control.start_set_loop(self._connection, prefix, state).result()

    def _interrupt_loop(self, prefix: str) -> None:
        with contextlib.suppress(Error):
            ends_within(control.start_set_loop(self._connection, prefix, "Interrupted"), FAREWELL_SECONDS)

    def _set_reported(self, prefix: str, batches: int | None, step: int) -> None:
        if self._shares_run:
            with contextlib.suppress(Error):
                told = control.start_set_reported(self._connection, prefix, batches, step)
                if batches is None:
                    told.result()

    def _known_loops(self) -> KnownLoops:
        return control.known_loops(self._connection)

    def _streak(self) -> int:
        return self._native.streak()

    def _restore(self, checkpoint_id: str, counts: dict[str, int] | None = None) -> Loss:
        return control.restore(self._connection, checkpoint_id, counts)

    def _drop(self, name: str) -> None:
        control.drop_variable(self._connection, name)

    def _grow(self, wanted: Growth) -> None:
        stand_ins = {info.name: wanted.stand_in(info.name) for info in wanted.variables}

        def drop_stand_ins() -> None:
            for info in self.variables():
                if stands_in_for(info.name) in stand_ins:
                    self._drop(info.name)

        # A growth that was cut short may have left some.
        drop_stand_ins()
        checkpoint = self.save()
        try:
            made = wanted.declare_stand_ins(self.workspace, checkpoint.id, self._owner)
            self.compile([variable[np.zeros(0, np.int64)] for variable in made])
            control.replace(self._connection, checkpoint.id, stand_ins)
        except BaseException:
            with contextlib.suppress(Error):
                drop_stand_ins()
            raise

    def _reshard(self, counts: dict[str, int], progress: bool | None) -> None:
        call = control.start_reshard(self._connection, counts)
        while not ends_within(call, LOADING_POLL_SECONDS):
            self._await_loads(progress, until=call.done)
        call.result()

    def _await_loads(self, progress: bool | None, until: Callable[[], bool] = bool) -> None:
        pause, (total, left) = 0.005, self._loading()
        if not left:
            return
        with bytes_bar("Loading", total, progress) as bar:
            while left and not until():
                bar.update(max(0, total - left - bar.n))
                time.sleep(pause := min(1.5 * pause, LOADING_POLL_SECONDS))
                total, left = self._loading()

    def _await_save(self, saved: Future[Checkpoint], progress: bool | None) -> None:
        if ends_within(saved, SAVING_POLL_SECONDS):
            return
        with bytes_bar("Saving", None, progress) as bar:
            while not bar.disable and not ends_within(saved, SAVING_POLL_SECONDS):
                if saving := self._own_status().get("saving"):
                    bar.total = saving["written_bytes"] + saving["left_bytes"]
                    bar.update(saving["written_bytes"] - bar.n)

    def _loading(self) -> tuple[int, int]:
        """The size of the variables, and how much is left to load."""
        status = self._own_status()
        return status.get("bytes", 0), status.get("loading_bytes", 0)

    def _own_status(self) -> dict[str, Any]:
        """What the leader says of this workspace, or nothing. Trouble is for the next call to report."""
        with contextlib.suppress(Error):
            for workspace in self.status()["workspaces"]:
                if workspace["name"] == self.workspace:
                    return workspace
        return {}

    def _peek(self, info: VariableInfo, rows: Rows) -> np.ndarray | None:
        ids = rows if isinstance(rows, range) else rows.ravel()
        if not 0 < len(ids) * row_cost(info) <= PEEKED_BYTES:
            return None
        values = self._native.peek(info.name, info.dtype.name, info.shape, ids)
        return None if values is None else shaped(values, info, rows)

    def _with_snapshot(self, use: Callable[[Snapshot], T], scope: Scope | None = None) -> T:
        while True:
            pinned = control.start_pin(self._connection, scope)
            try:
                snapshot = _Pinned(self._connection, pinned.result())
                # A snapshot can go, as with its leader. Chunks of two must not mix, so the read starts again.
                with contextlib.suppress(ConnectionResetError):
                    return use(snapshot)
            finally:
                pinned.add_done_callback(self._unpin)

    def _unpin(self, pinned: Future[control.Pin]) -> None:
        if pinned.exception() is None:
            self._native.unpin(pinned.result().snapshot)


def _is_contagious(error: Error) -> bool:
    """Whether a step failed for the cluster's reasons, and so takes the steps after it along."""
    if isinstance(error, LimitExceeded):
        return error.limit != "message_bytes"
    return isinstance(
        error, Unavailable | CheckpointError | PlacementError | Overloaded | OutcomeUnknown | StepsLost
    )


class _Pinned(Snapshot):
    def __init__(self, connection: Connection, pin: control.Pin) -> None:
        self._connection, self._number = connection, pin.snapshot
        self.variables = pin.variables

    def _fetch(
        self, info: VariableInfo, chunks: Iterator[tuple[int, Rows]]
    ) -> Iterator[tuple[int, np.ndarray]]:
        arriving: deque[tuple[int, Rows, Call]] = deque()
        refused: list[tuple[int, Rows]] = []
        most = CHUNKS_IN_FLIGHT
        while True:
            is_alone = most == 1 and not arriving
            while len(arriving) < most and (chunk := refused.pop() if refused else next(chunks, None)):
                arriving.append((*chunk, call := Call(self._connection)))
                self._connection.native.start_read(call, self._number, info.name, chunk[1])
            if not arriving:
                return
            start, rows, call = arriving.popleft()
            if isinstance(call.exception(), Overloaded) and not is_alone:
                # It may be the read's own chunks that have used up its user's limit.
                refused.append((start, rows))
                most = max(1, most // 2)
            else:
                yield start, call.result()
