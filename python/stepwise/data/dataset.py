"""A dataset in a graph, and its position in a workspace."""

from __future__ import annotations

import contextlib
import contextvars
import fnmatch
import re
import secrets
import warnings
import weakref
from collections.abc import Callable, Collection, Iterable
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar

import numpy as np

from stepwise._graph import replicas
from stepwise._graph.graph import Graph
from stepwise._graph.origin import graph_error
from stepwise._graph.tensor import Tensor, emit_all
from stepwise._graph.variable import Variable
from stepwise._ops.base import pure, spec
from stepwise._ops.elementwise import where
from stepwise._session import claims
from stepwise._session.records import Terms
from stepwise.data import heritage, passes
from stepwise.data.columns import Bag, Column
from stepwise.data.ledger import hash_of
from stepwise.data.origins import Origin, is_weight
from stepwise.data.passes import Plan, Refusal
from stepwise.data.samples import Sampler
from stepwise.data.state import Pass, State
from stepwise.data.survey import Survey
from stepwise.errors import InvalidRequest, KeyConflict, StepFailed

if TYPE_CHECKING:
    from stepwise._session.base import Session
    from stepwise._session.built import BuiltStep

_T = TypeVar("_T")


class Order(NamedTuple):
    batch_size: int
    drop_remainder: bool
    window: int
    seed: int | None
    is_by_time: bool


class Options(NamedTuple):
    epochs: int | None
    only_new: bool
    compare_times: bool
    compare_data: bool
    files_expire: bool = False
    balance: str | None = None
    follows: bool = False


def _label_of(name: str) -> str:
    """What stands for a dataset or a metric in keys."""
    return f"{hash_of(name) % 2**48:012x}"


class Dataset:
    """Examples, and how far a workspace has come through them. Make one with `sw.data.parquet`."""

    def __init__(
        self,
        graph: Graph,
        name: str,
        survey: Survey,
        columns: dict[str, Column],
        order: Order,
        options: Options,
    ) -> None:
        self.name, self.columns, self.epochs = name, columns, options.epochs
        self._graph, self._survey, self._order, self._options = graph, survey, order, options
        self._folder, self._sampler = survey.folder, Sampler(survey, columns)
        self._files = [
            {
                "name": it.name,
                "rows": it.rows,
                "footer": it.footer,
                "stamp": it.stamp if options.compare_times else None,
            }
            for it in survey.files
        ]
        self._batch: dict[str, Tensor | Bag] | None = None
        self._lanes: int | None = None
        self._first_pages: list[Variable] = []
        self._model = heritage.Model(set(), set())
        self._vouched = weakref.WeakKeyDictionary["Session", list[int]]()
        self.rows: int = sum(file.rows for file in survey.files)
        """The examples in all the files."""
        self.steps_per_epoch = self._batches_in(self.rows)
        """The batches in an epoch of all the files."""
        self.steps = None if self.epochs is None else self.epochs * self.steps_per_epoch
        """The batches in all its epochs. With `only_new`, fewer may be left to read."""
        if not self.steps_per_epoch and not options.follows:
            raise self._error(f"{self._folder} has {self.rows} rows, which make no batch")
        if f"{name}/position" in graph.variables:
            raise self._error(
                "each dataset needs a name of its own. To change one, begin again with a new sw.Graph()"
            )
        self.position: Variable = graph.variable(f"{name}/position", (), "int64", trainable=False)._used_as(
            "State"
        )
        """How many batches have been taken. It suits a schedule, or a random operation's counter."""
        self._advance = self._outside_blocks(lambda: self.position.add(1))
        graph._side_effects.update([self.position.name, f"{name}/order"])
        graph._datasets.append(self)
        graph._compile_checks.append(self._create_ledger)

    def __repr__(self) -> str:
        return f"<Dataset {self.name!r}: {self.rows:,} rows in {len(self._files)} files of {self._folder}>"

    def batch(self) -> dict[str, Tensor | Bag]:
        """The step's batch, by column; or inside `sw.replicate`, the share that the replica reads for itself.

        A step has one batch, however often it asks, even in `sw.scan`. It moves the position on by one.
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
        """Goes back to the start of the first epoch, to read all the files even if they have been read.

        `sw.fit` does this by itself when all the files are new. If the program crashes and is run again, each
        of its loops still carries on from where that loop stopped, so no pass is made twice.

        If another session of the run is reading the dataset, its steps raise `InvalidRequest` from then on.
        """
        self._check_is_read()
        if self._options.only_new:
            raise self._error("with only_new or follow no file is read again; leave that out to restart it")
        with session._budget():
            self._plan(session, lambda wanted, state: passes.afresh(wanted, state, 0))
            self._take_to_start(session)
        session._notes.restarts[self.name] += 1

    def resume(self, session: Session, already_read: Iterable[str] | str = ()) -> None:
        """Says that files with the footers of earlier ones are copies of those, or have only been mended.

        With `only_new`, `already_read` has the names or patterns, from the files' common folder, of others
        whose rows have been trained on, as a compaction's have. They count as finished, and the rest as new.
        It also says that no later file will hold the rows of those that are missing now.

        The dataset is then put where `sw.fit` would begin, so plain steps can follow too.
        """
        self._check_is_read()
        names, read = [file.name for file in self._survey.files], set[str]()
        for pattern in [already_read] if isinstance(already_read, str) else already_read:
            if not self._options.only_new:
                raise self._error("already_read needs only_new=True; or else leave those files out")
            if not (matched := [pattern] if pattern in names else fnmatch.filter(names, pattern)):
                raise self._error(f"{pattern!r} matches none of its files, whose names are like {names[0]!r}")
            read.update(matched)
        vouched = [at for at, it in enumerate(names) if it in read]
        with session._budget():
            if self._options.only_new:
                self._check_knows_model(session)
            self._begin(session, f"{session.run}/", False, None, vouched)
        self._vouched[session] = vouched

    def _check_is_read(self) -> None:
        if self._batch is None:
            raise self._error("nothing reads it yet: call batch() first")

    def _take_to_start(self, session: Session) -> None:
        """Moves it whichever session of the run has claimed it."""
        while True:
            try:
                return self._move(session, 0, f"{session.run}/")
            except (InvalidRequest, KeyConflict):
                last = claims.last_in(session._outline().ends, session.run, self.name)
                if last.step <= session._notes.claims.get(self.name, claims.Claim()).step:
                    raise
                session._notes.claims[self.name] = last

    def _move(
        self, session: Session, position: int, prefix: str, is_due: Callable[[], bool] | None = None
    ) -> None:
        """Sets the position in a pass over all the files. With `only_new` that would read some again."""
        if not self._options.only_new:
            self._follow(
                session, lambda wanted, state: passes.afresh(wanted, state, position), prefix, is_due
            )

    def _follow(
        self, session: Session, planner: passes.Planner, prefix: str, is_due: Callable[[], bool] | None
    ) -> None:
        """Moves as planned. The step's key says where it was, for a loop that is resumed later.

        `is_due` is asked once the run's other sessions can take no more rows, in case they just have.
        """
        self._claim(session, moves=True)
        if session._shares_run and is_due is not None and not is_due():
            return
        plan, state = self._plan(session, planner)
        found = f"{state.position}-{state.last.order % 2**64:x}"
        self._record(session, plan, state, f"{prefix}{self._move_label()}-{found}-{secrets.token_hex(4)}")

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
        terms = Terms(variant.unless(session), "Claim")
        known[self.name] = claims.Claim(session._run(variant.handle, key, feeds, terms)[0], number)

    def _moved_from(self, key: str) -> tuple[int, bool] | None:
        """If a key is that of a `_move`, the position that it found, and whether that was in this order."""
        found = "/restart-" in key and re.search(rf"/{self._move_label()}-(\d+)-(\w+)-\w+$", key)
        return (int(found[1]), int(found[2], 16) == self._pass().order % 2**64) if found else None

    def _move_label(self) -> str:
        return f"restart-{_label_of(self.name)}"

    def _begin(
        self,
        session: Session,
        prefix: str,
        has_moved: bool,
        is_due: Callable[[], bool] | None,
        already_read: Collection[int] | None = None,
    ) -> None:
        """Takes the position to these files, if it was counted in others. The step's key has the `prefix`."""

        def planner(wanted: passes.Wanted, state: State) -> Plan | None:
            if not self._options.only_new:
                return passes.next_pass(wanted, state, has_moved, already_read)
            found, vouched = self._heritage(session, state), already_read
            # What `resume` has said holds for weights that came later, unless two records then compete.
            if vouched is None and found.token and not found.rival:
                vouched = self._vouched.get(session)
            return passes.next_new_pass(wanted, state, found, vouched)

        plan, state = self._plan(session, planner)
        if plan is None:
            return
        if plan.position is None:
            self._record(session, plan, state, f"{prefix}begin-{secrets.token_hex(4)}")
            return
        if plan.notice:
            warnings.warn(f"dataset {self.name!r} {plan.notice}", RuntimeWarning, stacklevel=1)
        self._follow(session, planner, prefix, is_due)

    def _needs_samples(self) -> bool:
        """Whether a loop is to take them. With `only_new`, files are sampled before they are read."""
        return not self._options.only_new and not self._options.files_expire

    def _sample(self, session: Session, prefix: str) -> int:
        """Records samples of the files that a loop is reading, if they lack them. Gives the step, or 0."""
        # Files that have gone, or a session that has taken over, are for the loop's next batch to report.
        with contextlib.suppress(StepFailed, InvalidRequest):
            plan, state = self._plan(session, passes.sampled)
            return self._record(session, plan, state, f"{prefix}begin-{secrets.token_hex(4)}")
        return 0

    def _plan(self, session: Session, planner: Callable[[passes.Wanted, State], _T]) -> tuple[_T, State]:
        """What to do, and the state that this follows from. It changes nothing."""
        state = self._state(session)
        try:
            if any(it in self._graph._warm_starts for it in self._model.used):
                for page, is_named in heritage.first_pages(session, self.name, self._model):
                    passes.check_meanings(self._survey, [(page, is_named and state.is_new())])
            return planner(self._wanted(), state), state
        except Refusal as refusal:
            raise InvalidRequest(f"{self!r} {refusal}") from None

    def _check_suits_model(self, session: Session) -> None:
        """Refuses columns that meant something else in the files that the model has been trained on."""
        pages = heritage.used_pages(session, self.name)
        try:
            passes.check_meanings(
                self._survey, pages or heritage.first_pages(session, self.name, self._model)
            )
        except Refusal as refusal:
            raise InvalidRequest(f"{self!r} {refusal}") from None

    def _state(self, session: Session) -> State:
        last, first_page = self._last_pass(session), session.read(self._first_pages[0])
        state = State(0, last, {"files0": first_page}, self.name).completed(session, self.name)
        return state._replace(position=int(session.read(self.position)))

    def _record(self, session: Session, plan: Plan | None, state: State, key: str) -> int:
        """Carries out a plan in one step, so that the ledger always agrees with the position. Gives that."""
        if plan is None:
            return 0
        values: dict[str, Any] = {f"{self.name}/order": np.array(plan.this)}
        for part, page in plan.ledger.encode().items():
            if part not in state.pages or (page != state.pages[part]).any():
                values[self._page(part, len(page)).name] = page
        values |= {} if plan.position is None else {self.position.name: plan.position}
        values |= {} if plan.chosen is None else {f"{self.name}/chosen": plan.chosen}
        variables = self._graph.variables
        updates: list[Any] = self._outside_blocks(lambda: [variables[it].assign(values[it]) for it in values])
        overtaken = f"another session has moved dataset {self.name!r} meanwhile, so nothing has changed"
        if self._options.only_new or plan.position is None:
            # Rule: a position is carried into a new plan only if no batch has been taken since it was read.
            updates.append(
                self._outside_blocks(
                    lambda: pure("check", self._is_at(state), self.position, message=overtaken)
                )
            )
        try:
            step = session.compile(updates=updates)
            step._declared = "Other" if plan.position is None else "Restart"
            return step.run(key=key).step
        except StepFailed as error:
            if error.operation != "check":
                raise
            raise InvalidRequest(overtaken) from None
        finally:
            session._notes.passes_recorded += 1

    def _is_at(self, state: State) -> Tensor:
        order = self._graph.variables[f"{self.name}/order"]
        is_same_pass = (order == np.array(state.last)).all()
        return (self.position == state.position) & is_same_pass if self._options.only_new else is_same_pass

    def _page(self, part: str, length: int, init: Any = 0) -> Variable:
        name = f"{self.name}/{part}"
        if name not in self._graph.variables:
            self._outside_blocks(lambda: self._declare(name, length, init))
        return self._graph.variables[name]

    def _declare(self, name: str, length: int, init: Any) -> Variable:
        self._graph._side_effects.add(name)
        with self._graph.place(near=self.position):
            return self._graph.variable(name, length, "int64", init, trainable=False)._used_as("State")

    def _is_read_by(self, built: BuiltStep) -> bool:
        return self._batch is not None and f"{self.name}/order" in built.native.read_variables()

    def _note_step(self, built: BuiltStep) -> None:
        """Learns which weights read it. That needs no session, so no fault can put it off."""
        if self._is_read_by(built):
            weights = {it for it, _ in built.native.outline()[0] if self._graph.variables[it].trainable}
            trained = weights.intersection(built.native.updated_variables())
            self._model = heritage.Model(self._model.used | weights, self._model.trained | trained)

    def _create_ledger(self, session: Session, built: BuiltStep, _answer: object) -> None:
        """No step reads the ledger, but it must be made with the position, to say which files that is in."""
        if self._is_read_by(built):
            session.compile(self._first_pages)

    def _check_knows_model(self, session: Session) -> None:
        """A source's record is not for new weights that train alone, and only a training step shows those."""
        graph = self._graph
        weights = (it for it in graph.variables if is_weight(graph, it))
        has_new = not all(map(graph._warm_starts.own_checkpoint, weights))
        if not self._model.trained and has_new and self._heritage(session, self._state(session)).state:
            raise InvalidRequest(f"{self!r} cannot be resumed until the step that trains has been compiled")

    def _heritage(self, session: Session, own: State) -> heritage.Heritage:
        return heritage.review(session, self.name, own, self._model)

    def _is_alike(self, last: Pass) -> bool:
        """Whether the position was counted in these very files."""
        return passes.is_alike(last, self._pass(), self._options.compare_data)

    def _is_lookalike(self, session: Session) -> bool:
        """Whether the position was counted in files that have the footers of these, and may be others."""
        last = self._last_pass(session)
        if last.order != self._pass().order:
            return False
        is_unplanned = self._options.only_new and not self._heritage(session, self._state(session)).is_plain()
        return is_unplanned or not self._is_alike(last)

    def _remaining(self, session: Session) -> int | None:
        """How many of its batches are left, or None if the position is another order's or they never end."""
        if self.steps is None:
            return None
        if (last := self._last_pass(session)).order != self._pass().order:
            return 0 if self._options.only_new and self._plan(session, passes.has_finished)[0] else None
        steps = last.steps if self._options.only_new else self.steps
        return max(0, steps - int(session.read(self.position)))

    def _is_old(self, session: Session) -> bool:
        """It may be asked before `batch` has declared the variable."""
        order = f"{self.name}/order"
        is_held = any(it.name == order for it in session.variables())
        return is_held and passes.is_old(Pass(*session.read(order).tolist()))

    def _last_pass(self, session: Session) -> Pass:
        return Pass(*session.read(self._graph.variables[f"{self.name}/order"]).tolist())

    def _outside_blocks(self, make: Callable[[], _T]) -> _T:
        """Makes something to which no enclosing `sw.replicate`, `sw.when` or `g.after` applies."""
        with self._graph._nodes.scoped(after=()):
            return contextvars.Context().run(make)

    def _read(self) -> dict[str, Tensor | Bag]:
        (batch_size, drop_remainder, window, seed, is_by_time), lanes = self._order, self._lanes or 1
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
            "sequence": {"time": seed} if is_by_time else "stretches" if seed is None else {"shuffled": seed},
        }
        first = self._first_plan()
        position, *chosen = self._address(first)
        self._first_pages[:0] = [
            self._page(part, len(page), page) for part, page in first.ledger.encode().items()
        ]
        # It is in every checkpoint of the dataset, so that a restore takes back a later warm start's.
        self._first_pages.append(self._page("origin", len(Origin._fields)))
        with self._graph.place(), self._graph.after(self._advance):
            self._taken = pure("identity", position)
        lane = self._graph.constant(0, "int64") if self._lanes is None else replicas.replica_index()
        outputs = iter(emit_all(spec("read_batch", dataset=dataset), [self._taken, lane, *chosen]))
        batch: dict[str, Tensor | Bag] = {
            name: Bag(next(outputs), next(outputs)) if kind.length == "any" else next(outputs)
            for name, kind in self.columns.items()
        }
        balance = self._options.balance
        return batch if balance is None or lanes == 1 else replicas.rebalance(batch, balance)

    def _first_plan(self) -> Plan:
        """What the variables are made with."""
        return passes.first_pass(self._wanted())

    def _index(self) -> Tensor:
        """Which batch a step reads. One that is fed this neither reads nor moves the position."""
        self._check_is_read()
        if self._options.only_new:
            raise self._error("with only_new or follow no file is read again, so it cannot be a held-out set")
        return self._taken

    def _address(self, first: Plan) -> list[Tensor]:
        """The position, and with `only_new` the bits that choose the files in which it is counted.

        A position means nothing in another order: examples would be repeated and missed in silence.
        """
        order = self._declare(f"{self.name}/order", len(Pass._fields), np.array(first.this))
        with self._graph.place():
            position = pure("check", order[:1] == first.this.order, self.position, message=self._changed())
            if self.steps is not None:
                ended = f"the dataset {self.name!r} has ended, after {self.epochs} epoch(s)"
                end = order[2:].sum() if self._options.only_new else self.steps
                position = pure("check", position < end, position, message=ended)
        if first.chosen is None:
            return [position]
        chosen = self._declare(f"{self.name}/chosen", len(first.chosen), first.chosen)
        with self._graph.place():
            used = chosen[: 1 + 2 * -(-len(self._files) // 64)]
            switch = used[:1].sum()
            is_first = position < switch
            return [where(is_first, position, position - switch), where(is_first, used[1::2], used[2::2])]

    def _changed(self) -> str:
        return (
            f"the files, batch size, replicas, window or seed of dataset {self.name!r} are not those that "
            "its position was counted in; `restart(session)` begins it afresh, as `sw.fit` does for new files"
        )

    def _pass(self) -> Pass:
        footers = [(file.name, file.rows, file.footer) for file in self._survey.files]
        mode = [self.epochs] if self._options.only_new else []
        return Pass(
            order=hash_of([footers, *self._layout(), *mode]),
            contents=passes.contents_of(footers, self._survey.files),
            steps=-1 if self.steps is None else self.steps,
        )

    def _layout(self) -> list[object]:
        """All but the files that decides which examples a position stands for."""
        return [self._order[: 4 + self._order.is_by_time], self._lanes or 1]

    def _wanted(self) -> passes.Wanted:
        return passes.Wanted(
            self._survey,
            self._pass(),
            hash_of(self._layout()),
            lambda rows: (self.epochs or 0) * self._batches_in(rows),
            self._options.only_new,
            self._options.files_expire,
            self._options.compare_data,
            self._sampler,
        )

    def _batches_in(self, rows: int) -> int:
        whole, rest = divmod(rows, self._order.batch_size)
        return whole + bool(rest and not self._order.drop_remainder)

    def _location(self) -> str:
        """A hash of the files together with their folder and times of modification."""
        return f"{hash_of([self._folder, self._files]) % 2**48:012x}"

    def _error(self, message: str) -> Exception:
        return graph_error(f"dataset {self.name!r}", message)
