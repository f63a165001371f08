"""Applying the gradients that a delay has left pending."""

from __future__ import annotations

from typing import TYPE_CHECKING

from stepwise._graph.delays import RECORD, RECORD_SHAPE, Backlog, Training
from stepwise._graph.update import Update

if TYPE_CHECKING:
    from stepwise._session.snapshot import Snapshot
    from stepwise._session.step import CompiledStep


def trainings_of(step: CompiledStep) -> list[Training]:
    """What the step's optimizers do to each variable."""
    return list(step._plain.built.trainings)


def own_drain(step: CompiledStep) -> tuple[list[Update], int]:
    """The updates that apply whatever the step itself has left pending, and how often they must run."""
    delayed = [it for it in trainings_of(step) if it.delay]
    updates = [it.drain(Backlog(it.delay, frozenset([it.tag]))) for it in delayed]
    return updates, max((it.delay for it in delayed), default=0)


def backlogs(step: CompiledStep) -> list[tuple[Training, Backlog]]:
    """What is pending for the variables that the step trains, whichever step left it."""
    wanted, session = {it.variable.name + RECORD: it for it in trainings_of(step)}, step.session
    if not wanted or all(it.name not in wanted for it in session.variables()):
        return []

    def read(snapshot: Snapshot) -> list[tuple[Training, Backlog]]:
        records = [it for it in snapshot.variables if it.name in wanted and it.shape == RECORD_SHAPE]
        return [(wanted[it.name], Backlog.of(snapshot.read(it, range(it.shape[0])))) for it in records]

    return [it for it in session._with_snapshot(read) if it[1].stages]


def apply(step: CompiledStep) -> int:
    """See `Session.apply_pending`."""
    found = backlogs(step)
    count = max((backlog.stages for _, backlog in found), default=0)
    if count:
        drain = step.session.compile(updates=[training.drain(backlog) for training, backlog in found])
        for _ in range(count):
            drain.run()
    return count
