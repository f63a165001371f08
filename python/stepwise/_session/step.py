"""A compiled step."""

from __future__ import annotations

import contextlib
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise import _core
from stepwise._graph.graph import IN_WORKSPACE, warn_of_unused_initializers
from stepwise._graph.lock import exclusive
from stepwise._graph.tables import KEYS
from stepwise._graph.tensor import Tensor
from stepwise._graph.update import flatten_effects
from stepwise._session import budgets, claims, evaluations, kinds, running, sources
from stepwise._session.built import BuiltStep, build_step
from stepwise._session.cancellable import wait_or_cancel
from stepwise._session.placers import Placer
from stepwise._session.records import Explanation, Form, Result, StepKind, Terms
from stepwise._stages.calls import Numbering, step_numbers
from stepwise.data import origins
from stepwise.errors import (
    Error,
    InvalidRequest,
    OutcomeUnknown,
    Overloaded,
    StepFailed,
    Unavailable,
)

if TYPE_CHECKING:
    from stepwise._session.base import Session
    from stepwise.data import Dataset

Feeds = Mapping[Any, Any]
Committed = tuple[int, list[np.ndarray]]
"""A step's number and its fetches."""


def failed(error: Error) -> Future:
    """A future that already has this error."""
    future: Future = Future()
    future.set_exception(error)
    return future


@contextlib.contextmanager
def after_making_variables() -> Iterator[None]:
    """For a check that follows a compile, which may have made variables. No error may deny that.

    Any refusal is left to the first step, which makes the check again.
    """
    try:
        yield
    except (Unavailable, Overloaded) as error:
        raise OutcomeUnknown(
            f"the call has made any variables that were missing, but then: {error}"
        ) from error
    except OutcomeUnknown:
        raise
    except Error:
        pass


@exclusive
def _row_state(built: BuiltStep) -> set[str]:
    """What its graph now keeps for each row of the tables by key that a step uses."""
    upkeeps = {} if built.graph is None else built.graph._upkeeps
    return {it.name for name in upkeeps.keys() & built.declared for it in upkeeps[name].state()}


class Variant:
    """A step pruned for one set of fed tensors, and the session's handle on it."""

    def __init__(
        self, session: Session, built: BuiltStep, placer: Placer, numbers: Sequence[Tensor] = ()
    ) -> None:
        self.numbers = numbers
        """What it is fed to seed its stages, if it does not train."""
        self.built = built
        # Any assignment to a metric but its reset may keep some of its counts.
        kept = {*built.native.read_variables(), *(built.graph._tallies if built.graph else ())}
        self.overwritten = (set(built.native.assigned_variables()) - kept) | built.resets
        self.updated = frozenset(built.native.updated_variables())
        datasets = built.graph._datasets if built.graph else []
        self._moved = [data.name for data in datasets if data.position.name in self.updated]
        for data in datasets:
            data._note_step(built)
        pinned = sources.pinned(session, built)
        sources.refuse_changed(session, built)
        sources.refuse_renamed(session, pinned)
        kinds.refuse_other_kinds(session, pinned)
        self._from_files = sources.FromFiles(session, pinned)
        self.handle, self.explanation = session._compile(origins.carry(session, pinned), placer)
        weakref.finalize(self, session._release, self.handle).atexit = False
        session._notes.row_state.update(_row_state(built).intersection(built.declared))
        self.unchecked: Explanation | None = self.explanation
        """The compile's answer, which says more than later ones, until the checks have passed."""
        with after_making_variables():
            self.check(session)

    def check(self, session: Session) -> None:
        """Makes the graph's own checks of the workspace, unless they have passed. No step runs before."""
        if (answer := self.unchecked) is None:
            return
        self._from_files.refuse_replaced(session)
        for check in () if self.built.graph is None else self.built.graph._compile_checks:
            check(session, self.built, answer)
        sources.refuse_mixed(session, self.built)
        sources.refuse_stale_twins(session, self.built)
        unused = [it for it in answer.unused_initializers if not self._expects(session, it)]
        self.unchecked = None
        if unused:
            warn_of_unused_initializers(unused, IN_WORKSPACE)

    def unless(self, session: Session) -> list[str]:
        """The keys that rule it out, which are the next claims on the datasets that it moves."""
        known = session._notes.claims
        return [
            claims.key_of(session.run, name, known[name].number + 1) for name in self._moved if name in known
        ]

    def _expects(self, session: Session, name: str) -> bool:
        """Whether it is no mistake of the user's that a variable began with another initializer."""
        graph = self.built.graph
        assert graph is not None, "a step that has variables is of a graph"
        is_older = graph._older_initializers.get(name)
        is_harmless = name in graph._side_effects or name in graph._warm_starts.unsteady
        is_harmless = is_harmless or graph._warm_starts.goes_on(name, session.workspace)
        return is_harmless or (is_older is not None and is_older(session, self.built))


class Work(NamedTuple):
    """A step with its feeds checked and copied, ready to be run any number of times."""

    variant: Variant
    feeds: _core.Feeds


class CompiledStep:
    """A step that is planned once and run many times. Make one with `session.compile`."""

    def __init__(
        self, session: Session, fetch: Any, updates: Any, feed: Iterable[Any], placer: Placer
    ) -> None:
        self.session = session
        self._form: Form = "single"
        if fetch is None or isinstance(fetch, Mapping):
            self._form, fetch = "mapping", dict(fetch or {})
        elif isinstance(fetch, Sequence) and not isinstance(fetch, str):
            self._form, fetch = "sequence", list(fetch)
        # Variants are built later, and must not see what the user has since done to these.
        self._fetch, self._placer = fetch, placer
        self._updates = flatten_effects(updates, "compile")
        self._fed = (feed,) if isinstance(feed, (Tensor, str)) else tuple(feed)
        self._plain = self._compile(self._fed)
        self._variants: dict[tuple[Tensor, ...], Variant] = {}
        self._row_state_seen, self._numbering = 0, Numbering()
        self._kind = self._kind_of_key()
        self._evaluates = self._kind.startswith(evaluations.EVALUATION)
        self._declared: StepKind = "Other"
        """A dataset sets this for the steps that move it."""
        self._lookalikes = self._possible_lookalikes()
        self._lookalikes_as_of = session._notes.acknowledged, session._notes.passes_recorded
        with after_making_variables():
            self._review_lookalikes()

    def run(self, feeds: Feeds | None = None, key: str | None = None, timeout: float | None = None) -> Result:
        """Runs the step and waits for it to commit.

        `feeds` maps inputs, by name or as tensors, to arrays. Any other tensor may be fed too, and what only
        it needed is then not run. Running again under the same `key` never applies the updates twice.

        After `timeout` seconds the step is cancelled and raises `sw.Cancelled`, unless it commits first.
        Ctrl-C cancels it too, but does not wait to learn which happened.
        """
        # Any other step is one call to the cluster.
        has_checks = self._has_lookalikes() or self._plain.unchecked is not None
        if has_checks or (isinstance(feeds, Mapping) and self._plain.built.fed_intermediates(feeds)):
            with self.session._budget():
                return self._run(feeds, key, timeout)
        return self._run(feeds, key, timeout)

    def _run(self, feeds: Feeds | None, given: str | None, timeout: float | None) -> Result:
        key = self._key(given)
        work = self._prepare_for(feeds, given, key)
        if timeout is not None:
            result = wait_or_cancel(self._submit(work, key), timeout)
        else:
            finish, terms = self._finisher(work, key), self._terms(work, key)
            result = finish(self.session._run(work.variant.handle, key, work.feeds, terms))
        if work.variant.updated:
            budgets.note_change("one of the call's steps has committed")
        return result

    def submit(self, feeds: Feeds | None = None, key: str | None = None) -> Future[Result]:
        """Like `run`, but returns at once unless hundreds of the session's steps are already waiting.

        Steps commit in the order submitted. The arrays are copied, and may be reused straight away. If a step
        fails for the cluster's reasons, so do the session's later ones, until the program has looked at one
        of those failures; so retries keep their order. A `PlacementError` counts as such a failure.
        `future.cancel()` takes the step back.

        While `sw.fit` runs on the session, a step that does more than evaluate raises `InvalidRequest` here.
        """
        given, key = key, self._key(key)
        try:
            return self._submit(self._prepare_for(feeds, given, key), key)
        except Error as error:
            return self.session._refuse(key, error)

    __call__ = run

    def explain(self) -> str:
        """Where its operations run, what crosses between machines, and what it should cost.

        The cluster measures a step as it runs, and may plan it again. This and the figures below are of the
        present plan, or of the last one heard of if the cluster cannot say. Sizes that vary from step to step
        are marked as guesses until they have been measured.
        """
        return self._explanation().text

    def placement(self) -> dict[str, Any]:
        """Where the present plan has each variable and operation, as plain data.

        `"variables"` maps each name to the task of each of its shards. `"operations"` has a dict for each
        operation as written, in order, with its name as `"operation"`, the `"line"` that made it, and its
        `"tasks"`. An operation that only feeds, splits or joins tensors runs in agents, which are named as
        their machines are. One that the planner folded into another has no tasks.
        """
        with self.session._budget():
            found = self._present_placement()
        operations = [
            {"operation": name, "line": line, "tasks": list(found["sites"][site])}
            for name, line, site in found["operations"]
        ]
        return {"variables": dict(found["variables"]), "operations": operations}

    @property
    def operations(self) -> int:
        """Its operations as placed, without transfers."""
        return self._explanation().operations

    @property
    def operations_as_written(self) -> int:
        """Its operations before planning, counting a replicated one once."""
        return len(self._plain.built.native)

    @property
    def tasks(self) -> int:
        """How many tasks it uses."""
        return self._explanation().tasks

    @property
    def machines(self) -> int:
        """How many machines it uses."""
        return self._explanation().machines

    @property
    def predicted_seconds(self) -> float:
        """The time per step that the planner expects, with as many in flight as there have been lately.

        It is `modelled_seconds`, corrected by how far out that has been while the step ran.
        """
        return self._explanation().predicted_seconds

    @property
    def modelled_seconds(self) -> float:
        """The time per step that follows from the costs of the parts, with no whole step timed."""
        return self._explanation().modelled_seconds

    def __repr__(self) -> str:
        known = self._plain.explanation
        return f"<CompiledStep of {known.operations} operations on {known.tasks} tasks>"

    def _trains(self) -> bool:
        """Whether it updates any variable because it was asked to."""
        built = self._plain.built
        return built.graph is not None and not built.graph._side_effects.issuperset(
            built.native.updated_variables()
        )

    def _variables(self) -> set[str]:
        """Those that it reads or updates."""
        native = self._plain.built.native
        return {*native.read_variables(), *native.updated_variables()}

    def _datasets(self) -> list[Dataset]:
        """The datasets that it reads."""
        built = self._plain.built
        updated = set(built.native.updated_variables())
        return [
            data
            for data in (built.graph._datasets if built.graph else [])
            if data._batch and data.position.name in updated
        ]

    def _key(self, given: str | None) -> str:
        """The key for one of the program's steps, unless a loop that is running rules the step out."""
        key = self.session._key(given, self._kind)
        if given is not None and self._declared == "Other" and evaluations.misleads(key, self._kind):
            raise InvalidRequest(
                f"the key {key!r} has the form of those that are made up for other steps than this, by which "
                "a loop would misjudge its loss. Give it another"
            )
        if self.session._notes.untrained:
            self.session._notes.check_trained(self._plain.built.native.read_variables())
        running.check_not_handed_on(self.session, self._plain.updated, key)
        if (loop := running.loop_of(self.session)) is not None:
            loop.check_call()
            if not loop.owns(key):
                if changed := self._plain.updated - (self._evaluation_state() - loop.variables):
                    raise loop.refusal(f"{min(changed)!r} cannot be changed")
                if evaluations.labels_in(key, of_writes=False) is None:
                    loop.harmless.add(key)
        return key

    def _evaluation_state(self) -> set[str]:
        """Its graph's metrics and datasets. Other side effects, such as buffers, belong to a model."""
        if (graph := self._plain.built.graph) is None:
            return set()
        datasets = {data.name for data in graph._datasets}
        return graph._tallies | {name for name in graph._side_effects if name.rpartition("/")[0] in datasets}

    def _kind_of_key(self) -> str:
        """What its made-up keys say of it. A variant updates no more than the plain step does."""
        built, datasets = self._plain.built, self._datasets()
        updated = set(built.native.updated_variables())
        tallies = sorted(updated & built.graph._tallies) if built.graph else []
        if updated != {*tallies, *(data.position.name for data in datasets)}:
            return evaluations.kind_of_write(sorted(updated))
        if datasets and self._updates and not tallies:
            return ""
        return evaluations.kind_of([*(data.name for data in datasets), *tallies])

    def _possible_lookalikes(self) -> list[Dataset]:
        """The datasets whose position may have been counted in other files with the same footers."""
        read = set(self._plain.built.native.read_variables()) - self._plain.updated
        return [data for data in self._datasets() if f"{data.name}/order" in read]

    def _has_lookalikes(self) -> bool:
        """Whether any is still to be ruled out. A rollback or restart may take a position to other files."""
        notes = self.session._notes
        if (now := (notes.acknowledged, notes.passes_recorded)) != self._lookalikes_as_of:
            self._lookalikes, self._lookalikes_as_of = self._possible_lookalikes(), now
        return bool(self._lookalikes)

    def _review_lookalikes(self) -> None:
        self._lookalikes = [data for data in self._lookalikes if data._is_lookalike(self.session)]

    def _check_files(self) -> None:
        """The step's own check of its datasets' files sees only their footers."""
        if self._has_lookalikes():
            self._review_lookalikes()
        if self._lookalikes:
            raise StepFailed(self._lookalikes[0]._changed(), "check")

    def _present_placement(self) -> dict[str, Any]:
        try:
            return self.session._placement(self._plain.handle)
        except InvalidRequest:
            # A plan goes with its connection. It is made again, unless that would make a dropped variable.
            if not {it.name for it in self.session.variables()}.issuperset(self._plain.built.declared):
                raise
        again = self._compile_again(self._fed)
        return self.session._placement(again.handle)

    def _explanation(self) -> Explanation:
        self._plain.explanation = self.session._explain(self._plain.handle) or self._plain.explanation
        return self._plain.explanation

    def _compile(self, fed: Iterable[Any]) -> Variant:
        built = build_step(self._fetch, self._updates, fed)
        if numbers := step_numbers(built):
            built = build_step(self._fetch, self._updates, (*fed, *numbers))
        return Variant(self.session, built, self._placer, numbers)

    def _prepare_for(self, feeds: Feeds | None, given: str | None, key: str) -> Work:
        """Prepares one of the user's own steps. Its key may have committed in another session of the run."""
        try:
            self._check_files()
            return self._prepare(feeds, key)
        except (Unavailable, Overloaded, OutcomeUnknown) as error:
            if given is None or not self.session._is_named:
                raise
            message = f"the step could not be sent, so it is not known if {key!r} has committed: {error}"
            raise OutcomeUnknown(message, key) from error

    def _prepare(self, feeds: Feeds | None, key: str | None = None) -> Work:
        feeds = {} if feeds is None else feeds
        if not isinstance(feeds, Mapping):
            raise TypeError(f"feeds must be a dict from inputs to arrays, not {type(feeds).__name__}")
        self._follow_row_state()
        variant = self._variant(self._plain.built.fed_intermediates(feeds))
        variant.check(self.session)
        if variant.numbers:
            feeds = {**feeds, **dict.fromkeys(variant.numbers, self._numbering.of(key, self.session._token))}
        return Work(variant, _core.Feeds(variant.built.native, variant.built.order_feeds(feeds)))

    def _variant(self, intermediates: tuple[Tensor, ...]) -> Variant:
        declared = set(self._fed) if intermediates else ()
        extra = tuple(tensor for tensor in intermediates if tensor not in declared)
        if not extra:
            return self._plain
        if extra not in self._variants:
            self._variants[extra] = self._compile_again((*self._fed, *extra))
        return self._variants[extra]

    def _follow_row_state(self) -> None:
        """A step that admits keys must also reset the state that the session's later steps have added."""
        known, built = self.session._notes.row_state, self._plain.built
        if (count := len(known)) != self._row_state_seen and built.graph is not None:
            admitting = tuple(it.removesuffix("keys") for it in self._plain.updated if it.endswith(KEYS))
            if any(it.startswith(admitting) for it in (_row_state(built) & known).difference(built.declared)):
                self._plain, self._variants = self._compile_again(self._fed), {}
            self._row_state_seen = count

    def _compile_again(self, fed: Iterable[Any]) -> Variant:
        try:
            return self._compile(fed)
        except OutcomeUnknown as error:
            # It declares no variable that the session has not made, and the step has not been sent.
            raise Unavailable(f"the step could not be compiled for these feeds: {error}") from error

    def _submit(self, work: Work, key: str) -> Future[Result]:
        terms = self._terms(work, key)
        return self.session._submit(work.variant.handle, key, work.feeds, terms, self._finisher(work, key))

    def _terms(self, work: Work, key: str) -> Terms:
        """Under a key of the program's own, no later loop could tell an evaluation from any other step."""
        is_evaluation = self._evaluates and evaluations.kind_in(key) == self._kind
        return Terms(work.variant.unless(self.session), "Evaluation" if is_evaluation else self._declared)

    def _finisher(self, work: Work, key: str) -> Callable[[Committed], Result]:
        start, notes, variant = time.perf_counter(), self.session._notes, work.variant
        acknowledged = notes.acknowledged
        for name in variant.built.resets:
            notes.resets[name] = key

        def finish(committed: Committed) -> Result:
            for name in variant.overwritten:
                notes.assignments[name] = max(notes.assignments.get(name, 0), committed[0])
            notes.newest = max(notes.newest, (acknowledged, committed[0], key))
            fetches = dict(zip(variant.built.fetch_keys, committed[1], strict=True))
            return Result(committed[0], key, time.perf_counter() - start, fetches, self._form)

        return finish
