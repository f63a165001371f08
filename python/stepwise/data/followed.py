"""A dataset that takes in files as they land."""

from __future__ import annotations

import dataclasses
import secrets
from collections.abc import Collection, Iterable
from typing import TYPE_CHECKING, Any

import numpy as np

from stepwise._graph.graph import Graph
from stepwise._graph.tensor import Tensor
from stepwise._ops.base import pure
from stepwise._ops.creation import arange
from stepwise._ops.layout import size
from stepwise.data import heritage, passes, survey, taken
from stepwise.data.columns import Column
from stepwise.data.commits import Commits, Source
from stepwise.data.dataset import Dataset, Options, Order
from stepwise.data.delta_table import DeltaTable
from stepwise.data.known import Known, Terms, Whole, survey_each
from stepwise.data.landings import Landings
from stepwise.data.ledger import Ledger, hash_of
from stepwise.data.listing import BadFiles, Place
from stepwise.data.outset import Outset, Standing, explained
from stepwise.data.passes import Plan, Refusal
from stepwise.data.state import Pass
from stepwise.data.survey import Survey
from stepwise.data.taken import QUEUE_WORDS, Head, Log
from stepwise.errors import InvalidRequest, StepFailed

if TYPE_CHECKING:
    from stepwise._session.base import Session
    from stepwise._session.step import CompiledStep

NO_BATCH = "has read all the files that it has taken. `sw.fit` takes more as they land"
OVERTAKEN = "another session has moved the dataset meanwhile, so nothing has changed"


@dataclasses.dataclass(frozen=True)
class Following:
    """What `sw.data.parquet` was told beside the other options."""

    place: Place = dataclasses.field(compare=False)
    pattern: tuple[str, ...]
    idle_seconds: float | None
    plain_files: bool
    table: DeltaTable | None = dataclasses.field(compare=False)


class Followed(Dataset):
    """A dataset whose files are committed with the steps. `follow=True` makes one."""

    def __init__(
        self,
        graph: Graph,
        name: str,
        none: Survey,
        columns: dict[str, Column],
        order: Order,
        options: Options,
        following: Following,
    ) -> None:
        super().__init__(graph, name, none, columns, order, options)
        self._following = following
        self._inputs: dict[str, Tensor] = {}

    def __repr__(self) -> str:
        return f"<Dataset {self.name!r}: follows {self._folder}>"

    def taken(self, session: Session) -> list[list[str]]:
        """The files that the workspace has taken to train on, in their groups and in order."""
        self._check_is_read()
        session.read(self._graph.variables[f"{self.name}/taken"])
        return [
            [it.name for it in record.files]
            for record in Log.read(session, self.name).records
            if record.batches
        ]

    def take(self, session: Session, files: Iterable[str]) -> int:
        """Takes these files as one group, and says how many batches are now left for plain steps to read.

        `sw.fit` does this by itself. Given the groups of `taken` in turn, it replays a run bit for bit.
        """
        names = [files] if isinstance(files, str) else list(files)
        with session._budget(), explained(self):
            standing, terms = self._stand(session, f"{session.run}/"), self._terms(session)
            log, known, group = standing.log, Known(standing.log.records), list[Whole]()
            for name, found in zip(names, survey_each(terms.place, names, self.columns), strict=True):
                if not isinstance(found, Whole):
                    raise BadFiles(f"{self._folder}/{name}: {found or survey.NOT_PARQUET}")
                if known.is_expected(name) or names.count(name) > 1:
                    raise Refusal(f"would take {name} twice")
                group.append(found)
            if group:
                record = known.segment(terms, log.end(), group)[0]
                log = log.with_tail(
                    len(log.records), [record._replace(source=Source() if terms.table else ())]
                )
                self._move_to(session, standing, standing._replace(log=log), f"{session.run}/")
        return log.end() - standing.position

    def resume(self, session: Session, already_read: Iterable[str] | str = ()) -> None:
        """Says that the rows of these files or patterns have been trained on, and that all others are new.

        No later file will hold the rows of those that are missing now. If a file that is half read is named,
        the rest of it is given up. Otherwise it may have been mended, if it has as many rows as before.
        """
        patterns = [already_read] if isinstance(already_read, str) else list(already_read)
        with session._budget(), explained(self):
            self._check_knows_model(session)
            self._stand(session, f"{session.run}/", already_read=patterns)

    def _stand(
        self, session: Session, prefix: str, known: Log | None = None, already_read: list[str] | None = None
    ) -> Standing:
        """Makes the variables fit for these files to be followed, and says what they then hold."""
        self._check_is_read()
        session.compile(self._first_pages)
        own = self._state(session)
        outset = Outset(self._terms(session), self._pass(), self._options.compare_times, already_read)
        before = Standing.read(session, self.name, own, known)
        after = outset.settle(session, before, self._heritage(session, own))
        if after[:3] != before[:3] or after.log.heads[-1] != before.log.heads[-1]:
            self._move_to(session, before, after, prefix)
        return after

    def _move_to(self, session: Session, before: Standing, after: Standing, prefix: str) -> None:
        """In one step, which holds only if no batch has been taken since the variables were read."""
        log, old = after.log, before.log
        same = next(
            at
            for at in reversed(range(min(len(log.heads), len(old.heads))))
            if log.heads[at] == old.heads[at]
        )
        writes = self._additions(log, same, len(log.records), after.position)
        if writes is None:
            raise Refusal("has no room for more files, until those that it has taken are read")
        writes |= {"order": (0, np.array(after.last)), "position": (0, np.array([after.position]))}
        writes["files0"] = 0, first_page(after.followed, Known(log.records).meanings)
        feeds = self._feeds(writes, old.heads[-1], before.last, range(before.position, before.position + 1))
        try:
            self._writer(session, writes).run(feeds, key=f"{prefix}begin-{secrets.token_hex(4)}")
        except StepFailed as error:
            if error.reason != OVERTAKEN:
                raise
            raise Overtaken(OVERTAKEN) from None

    def _additions(self, log: Log, start: int, stop: int, position: int) -> Writes | None:
        """What commits these records once the position is this far. None if the queue has no room."""
        queue = log.queue(stop, position, self._options.compare_times)
        if len(queue) > QUEUE_WORDS:
            return None
        writes, words = {"queue": (0, queue), "taken": (0, np.array(log.heads[stop]))}, log.words(start, stop)
        for part, length, rows in taken.pages(log.heads[start].words, log.heads[stop].words):
            self._page(part, length)
            writes[part], words = (rows.start, words[: len(rows)]), words[len(rows) :]
        return writes

    def _writer(self, session: Session, parts: Collection[str]) -> CompiledStep:
        """The step that is fed words for these variables."""

        def updates() -> list[Any]:
            variables, seen = self._graph.variables, self._input("seen", 8)
            held = [variables[f"{self.name}/{it}"] for it in ("taken", "order")]
            is_as_seen = (held[0] == seen[:3]).all() & (held[1] == seen[3:6]).all()
            is_as_seen &= (self.position >= seen[6:7].sum()) & (self.position < seen[7:].sum())
            found: list[Any] = [pure("check", is_as_seen, self.position, message=OVERTAKEN)]
            for part in parts:
                variable, fed = variables[f"{self.name}/{part}"], self._input(part, None)
                if variable.ndim:
                    found.append(variable.scatter_assign(arange(size(fed) - 1) + fed[:1], fed[1:]))
                else:
                    found.append(variable.assign(fed[1:].sum()))
            return found

        with self._graph.place():
            return session.compile(updates=self._outside_blocks(updates))

    def _feeds(self, writes: Writes, head: Head, last: Pass, positions: range) -> dict[str, np.ndarray]:
        feeds = {part: np.concatenate([[at], words], dtype=np.int64) for part, (at, words) in writes.items()}
        feeds["seen"] = np.array([*head, *last, positions.start, positions.stop], np.int64)
        return {f"{self.name}/new-{part}": words for part, words in feeds.items()}

    def _input(self, part: str, length: int | None) -> Tensor:
        if part not in self._inputs:
            self._inputs[part] = self._graph.input(f"{self.name}/new-{part}", (length,), "int64")
        return self._inputs[part]

    def _terms(self, session: Session) -> Terms:
        is_warm = any(it in self._graph._warm_starts for it in self._model.used)
        sources = heritage.first_pages(session, self.name, self._model) if is_warm else []

        def check(found: Survey) -> None:
            passes.check_meanings(found, [(page, False) for page, _ in sources])
            for other in (data for data in self._graph._datasets if data is not self):
                survey.compare(found, other._survey, other.name)

        following, lanes, size = self._following, self._lanes or 1, self._order.batch_size
        window = max(self._order.window, size // lanes)
        flags = self._options.files_expire, self._options.compare_data, following.plain_files
        return Terms(following.place, self.columns, size, lanes, window, *flags, following.table, check)

    def _planner(self, session: Session, log: Log, patience: float) -> Landings | Commits:
        """What adds the records that are to follow these."""
        terms = self._terms(session)
        return Landings(terms, log, patience) if terms.table is None else Commits(terms, terms.table, log)

    def _first_plan(self) -> Plan:
        return Plan(0, self._pass(), _no_files(0, {})._replace(is_planned=False))

    def _address(self, first: Plan) -> list[Tensor]:
        """The position, and the segments that it may be in."""
        order = self._declare(f"{self.name}/order", len(Pass._fields), np.array(first.this))
        queue = self._declare(f"{self.name}/queue", QUEUE_WORDS, 0)
        self._first_pages.append(self._declare(f"{self.name}/taken", len(Head._fields), np.array(Head())))
        with self._graph.place():
            position = pure("check", order[:1] == first.this.order, self.position, message=self._changed())
            words = pure("identity", queue)
            ended = f"the dataset {self.name!r} {NO_BATCH}"
            position = pure("check", position < words[:1].sum(), position, message=ended)
            return [position, words[2:][arange(words[1:2].sum())]]

    def _changed(self) -> str:
        return f"dataset {self.name!r} was last read with other settings; `sw.fit` or its `take` changes them"

    def _pass(self) -> Pass:
        return Pass(hash_of(["follow", *self._layout()]), passes.FOLLOWED, -1)

    def _location(self) -> str:
        return f"{hash_of(['follow', self._folder]) % 2**48:012x}"

    def _begin(self, session: Session, prefix: str, *_: Any, **__: Any) -> None:
        """The loop's intake does that, at its start and after each failure."""

    def _is_lookalike(self, session: Session) -> bool:
        return False


Writes = dict[str, tuple[int, np.ndarray]]
"""Words for some of a dataset's variables and where they go, by the ends of the variables' names."""


class Overtaken(InvalidRequest):
    """Another session has taken files or batches since the variables were read."""


def first_page(followed: int, meanings: dict[int, int]) -> np.ndarray:
    return _no_files(followed, meanings).encode()["files0"]


def _no_files(followed: int, meanings: dict[int, int]) -> Ledger:
    """It agrees with no order, so a dataset that does not follow knows that it has no record of the files."""
    return Ledger(0, 0, 0, -1, meanings, [], is_partial=True, followed=followed)
