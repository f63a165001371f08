"""Keeps a loop from counting batches whose work has gone with a dropped variable.

A drop leaves the steps before it standing. So the history alone would have the loop pass over them, and leave
a variable with the first value that a compile has since given it.
"""

from __future__ import annotations

import re
from collections.abc import Callable

from stepwise._fit.keys import last_batch_in
from stepwise._session.outline import Outline
from stepwise._session.step import CompiledStep
from stepwise.errors import InvalidRequest


def check(step: CompiledStep, prefix: str, history: Outline, had_ended: Callable[[], bool]) -> None:
    """Refuses to go on, or to report success, if what the loop trained was dropped after its last batch."""
    session, notes = step.session, step.session._notes
    last_batch = last_batch_in(history, prefix)
    remade = [it for it in history.remade if 0 < last_batch <= it.dropped_after and _is_result(step, it.name)]
    remade = [it for it in remade if it[:2] not in notes.meant_drops]
    is_over, refused = bool(remade) and had_ended(), set()
    for name, after, is_unused in remade:
        if not is_over and name in notes.drops:
            # The program has dropped it between two calls of the loop.
            notes.meant_drops.add((name, after))
        elif is_over and _has_begun_a_loop(history, session.run, after):
            # The program dropped it between two loops, and is passing over the first to come to the second.
            notes.untrained.update({name: prefix} if is_unused else {})
        else:
            refused.add(name)
    if refused:
        raise InvalidRequest(
            f"{sorted(refused)!r:.300} had been trained by the loop '{prefix}' and then dropped, so the "
            "batches that it has run would be left out. Restore a checkpoint from before the drop; or to "
            "train afresh, give this loop, or its run, a new name"
        )


def _is_result(step: CompiledStep, name: str) -> bool:
    """Whether the step updates it for its own sake. An optimizer's state may be begun afresh at any time."""
    graph = step._plain.built.graph
    if graph is None or name not in step._plain.updated - step._evaluation_state():
        return False
    return graph.variables[name].trainable or graph._warm_starts.leader_of(name) is None


def _has_begun_a_loop(history: Outline, run: str, after: int) -> bool:
    first_batch = re.compile(rf"{re.escape(run)}/.+/0")
    return any(step > after and first_batch.fullmatch(key) for step, key in history.ends)
