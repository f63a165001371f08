"""The steps that a program runs from inside a loop, in its callback or as it makes a batch.

A checkpoint may hold a batch and not these. So the loop keeps them, to run again in their places.
"""

from __future__ import annotations

import itertools
import math
import weakref
from collections import deque
from collections.abc import Iterable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from stepwise import _core
from stepwise._session.built import BuiltStep
from stepwise._session.cancellable import ends_within
from stepwise._session.records import Commit
from stepwise.errors import OutcomeUnknown, Overloaded, ResultExpired, StepFailed, StepsLost, Unavailable

if TYPE_CHECKING:
    from stepwise._graph.graph import Graph
    from stepwise._session.step import Variant

NEVER_AGAIN = -1
"""In place of a batch's index, for code that the loop does not call twice."""
MOST_KEPT_BYTES = 1 << 30
_OVERHEAD_BYTES = 10_000
"""About what the graph of one `session.write` takes."""
_TURNS = itertools.count()


def await_batches(batches: Iterable[Future]) -> bool:
    """Whether a step may follow these. It raises the error of the first that failed, if loops retry that."""
    for future in batches:
        if isinstance(error := future.exception(), Unavailable | Overloaded | OutcomeUnknown | StepsLost):
            raise error
        if error is not None and not isinstance(error, ResultExpired | StepFailed):
            return False
    return True


def has_failed_unseen(future: Future) -> bool:
    """Waits for a step. Whether it failed for the cluster's reasons, and the program has not looked."""
    ends_within(future, None)
    if future.cancelled() or getattr(future, "is_noticed", True):
        return False
    return isinstance(Future.exception(future), Unavailable | Overloaded | OutcomeUnknown)


class Recipe(NamedTuple):
    """What it takes to run a step again. It holds nothing on the cluster, since each write compiles anew."""

    variant: weakref.ref[Variant]
    built: BuiltStep
    placer: str
    feeds: _core.Feeds


@dataclass(slots=True)
class SideStep:
    """One of them."""

    key: str
    index: int
    """The batch for which the program was called."""
    place: int
    """How many of the loop's batches were submitted before it."""
    recipe: Recipe | None = None
    nbytes: int = 0
    """About what its recipe adds to the memory that is in use."""
    turn: float = field(default_factory=lambda: next(_TURNS))
    """Orders them as they were last submitted, which their answers do not. It is infinite while it is due."""
    stands: bool = False
    """Whether it has committed, and no review has left it to another call of the program."""
    changes_loop: bool = False
    """Whether it updates one of the loop's variables."""
    only_overwrites: bool = False
    """Whether it leaves those the same if it is run twice."""


@dataclass
class SideSteps:
    """Those of one loop that do more than evaluate."""

    variables: set[str] = field(default_factory=set)
    """Those that the loop uses."""
    index: int = NEVER_AGAIN
    """The batch for which the loop is calling the program."""
    place: int = 0
    ahead: Iterable[Future] = ()
    """The batches that were in flight when this call began."""
    begun: list[SideStep] = field(default_factory=list)
    """Those that this call has submitted."""
    unawaited: list[tuple[SideStep, Future]] = field(default_factory=list)
    """Those for which this call has been given a future, and that update one of the loop's variables."""
    steps: list[SideStep] = field(default_factory=list)
    """Those that have committed, or that a rollback has refused."""
    due: deque[SideStep] = field(default_factory=deque)
    """Those that have been undone, and are still to be run again."""
    acknowledged: int = 0
    """What the session had acknowledged when the loop last held them against the history."""
    _forgotten: dict[str, SideStep] = field(default_factory=dict)
    """By key, those that were undone and left to another call of the program."""
    _submitted: deque[tuple[SideStep, Future]] = field(default_factory=deque)
    _kept: deque[SideStep] = field(default_factory=deque)
    _kept_bytes: int = 0
    _counted: weakref.WeakKeyDictionary[Graph, int] = field(default_factory=weakref.WeakKeyDictionary)

    def counts(self, built: BuiltStep) -> bool:
        """An evaluation does not. It updates at most such things as metrics, and none of the loop's."""
        return not set(built.native.updated_variables()) <= self._incidental(built)

    def begin(self, key: str, recipe: Recipe | None, variant: Variant) -> SideStep:
        """Takes a step that is being submitted. Its caller adds it to `steps` once it has committed."""
        step = SideStep(key, self.index, self.place)
        changed = self._changed_by(variant.built)
        step.changes_loop, step.only_overwrites = bool(changed), changed <= variant.overwritten
        self.begun.append(step)
        # Evaluations are not run again, so neither can a step be that goes by what they have counted.
        if recipe and self._incidental(recipe.built).isdisjoint(recipe.built.native.read_variables()):
            step.recipe = recipe
            self._kept.append(step)
            step.nbytes = recipe.feeds.nbytes + self._count_constants(recipe.built.graph) + _OVERHEAD_BYTES
            self._kept_bytes += step.nbytes
            self.let_go(before=0)
        return step

    def exempt(self, graph: Graph | None) -> None:
        """No step is charged with the arrays that this graph has so far, since the loop keeps it anyway."""
        self._count_constants(graph)

    def let_go(self, before: int) -> None:
        """Of the recipes of those that came before this batch, which a checkpoint holds, or are too many."""
        while self._kept and (self._kept[0].place < before or self._kept_bytes > MOST_KEPT_BYTES):
            self._drop_recipe(self._kept.popleft())

    def let_go_of_this_call(self) -> None:
        """For a call that accepts a loss. It may mean to undo its own steps, or may make up for them."""
        while self._kept and (self._kept[-1].index, self._kept[-1].place) == (self.index, self.place):
            self._drop_recipe(self._kept.pop())

    def note_repeated(self) -> None:
        """The first of those that were due has been run again."""
        self.due.popleft().turn = next(_TURNS)

    def follow(self, key: str, future: Future, built: BuiltStep) -> None:
        """Takes a step for which the program may never wait. If its future fails, it is not run again."""
        self._collect()
        self._submitted.append((SideStep(key, self.index, self.place), future))
        if self._changed_by(built):
            self.unawaited.append(self._submitted[-1])

    def await_ahead(self) -> None:
        """For a loop in this call, whose retries must not overtake them. It raises their failure once."""
        ahead, self.ahead = self.ahead, ()
        await_batches(ahead)

    def all_stand(self, steps: list[SideStep]) -> bool:
        """Whether each has committed, and no review has found it undone."""
        self.wait()
        return all(step.stands for step in steps)

    def find_revived(self, history: list[Commit], recalled: range) -> SideStep | None:
        """One that a restore has brought back, though the program has been or will be called for it again.

        The `recalled` batches stand, but a loss that came just before has listed them.
        """
        known = {step.key for step in self.steps}
        revived = {key: step for key, step in self._forgotten.items() if key not in known}
        revived |= {it.key: it for it in self.steps if it.index in recalled and it.index < it.place}
        return next((revived[key] for _, key in history if key in revived), None)

    def review(
        self, history: list[Commit], again_from: int, open_from: float, end: float | None = None
    ) -> SideStep | None:
        """Finds which are due, leaving out those of batches for which the program is called again.

        Returns the first that this history lacks and that cannot be run again in its place, if there is one.
        Places before `open_from` have been passed. If the batches ran out at `end`, nobody asks for it again.
        """
        standing = {key for _, key in history}
        wanted = []
        for step in self.steps:
            if step.key in standing and step.turn == math.inf:
                # It has been run again, and the answer was lost.
                step.turn = next(_TURNS)
            if step.key in standing or step.index < again_from or step.index == end:
                wanted.append(step)
            else:
                step.stands = False
                self._forgotten[step.key] = SideStep(step.key, step.index, step.place)
        self.steps[:] = sorted(wanted, key=lambda step: step.turn)
        first = next((n for n, step in enumerate(self.steps) if step.key not in standing), len(self.steps))
        rest = self.steps[first:]
        if not all(it.recipe and it.place >= open_from and it.key not in standing for it in rest):
            return rest[0]
        for step in rest:
            step.turn = math.inf
        self.due = deque(rest)
        return None

    def has_callbacks(self) -> bool:
        """Whether any came after its batch, and so from the callback."""
        return any(NEVER_AGAIN < step.index < step.place for step in self.steps)

    def forget_undone(self, history: list[Commit]) -> None:
        """For losses that the program has accepted by itself."""
        self.review(history, NEVER_AGAIN, open_from=0)
        self._forgotten.clear()

    def wait(self) -> None:
        """Lets those that are in flight end, so that a history which is read next has them if they stand."""
        for _, future in self._submitted:
            ends_within(future, None)
        self._collect()

    def _drop_recipe(self, step: SideStep) -> None:
        self._kept_bytes -= step.nbytes
        step.recipe = None

    def _count_constants(self, graph: Graph | None) -> int:
        """The size of those that no earlier step has been charged with. A recipe keeps its graph alive."""
        if graph is None:
            return 0
        before, self._counted[graph] = self._counted.get(graph, 0), graph._nodes.constant_bytes
        return self._counted[graph] - before

    def _changed_by(self, built: BuiltStep) -> set[str]:
        return self.variables.intersection(built.native.updated_variables())

    def _incidental(self, built: BuiltStep) -> set[str]:
        graph = built.graph
        return set() if graph is None else (graph._tallies | graph._side_effects) - self.variables

    def _collect(self) -> None:
        while self._submitted and self._submitted[0][1].done():
            step, future = self._submitted.popleft()
            # The future's own method would count as the program's look at the failure.
            if not future.cancelled() and isinstance(Future.exception(future), StepsLost):
                self.steps.append(step)
