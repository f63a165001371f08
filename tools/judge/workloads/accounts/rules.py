"""The rules that are this workload's own. Most need the timeline."""

from __future__ import annotations

import bisect
import heapq
import math
from collections import defaultdict
from collections.abc import Iterator

from judge.checks.fault_log import FaultLog

from .evidence import Evidence, Violation
from .records import AUDITOR, Call
from .timeline import Moment, Timeline

CATCH_UP_SECONDS = 5

Violations = Iterator[Violation]


def losses_follow_their_causes(evidence: Evidence, _: Timeline) -> Violations:
    """A loss follows the start of every step that succeeded without knowing of it."""
    if not evidence.causes:
        return
    steps = [call for call in evidence.calls if call.what == "step" and call.succeeded]
    for loss in (it for it in evidence.losses if it.generation not in evidence.deliberate):
        since = max((it.start for it in steps if it.generation < loss.generation), default=-math.inf)
        if not evidence.causes.explain_loss(since, evidence.told[loss.generation], loss.exact):
            yield Violation("causes", f"no fault at that time accounts for {loss}")


def losses_have_causes(evidence: Evidence, _: Timeline) -> Violations:
    """Losing compute tasks, or masters whose disks come back, must lose no step."""
    if not evidence.causes:
        return
    for loss in evidence.losses:
        told, log = evidence.told[loss.generation], evidence.faults
        may_lose = any(evidence.shape.copies in it["may_lose"] for it in log.faults if it["start"] < told)
        if loss.generation not in evidence.deliberate and not may_lose:
            yield Violation("losses", f"no fault accounts for {loss}")
        # Masters that start again from their disks cannot know that those are whole.
        has_resumed = most_masters_down(log, told) >= evidence.masters / 2
        is_spoiled = any(harm.kind == "disk" and harm.start < told for harm in log.harms)
        if not loss.exact and not has_resumed and not is_spoiled:
            yield Violation("losses", f"no master lost its disk, and yet {loss}")


def most_masters_down(log: FaultLog, until: float) -> int:
    """The most that were killed in one storm, counting any that may still be catching up from the last."""
    deaths = [(it["start"], it) for it in log.of("harm") if it["kind"] == "death"]
    most, down = 0, []
    for at, event in sorted(deaths + [(it["end"], it) for it in log.of("calm")], key=lambda pair: pair[0]):
        if event["op"] == "calm":
            down = [it for it in down if it["end"] + CATCH_UP_SECONDS > at]
        elif at < until:
            down.append(event)
            most = max(most, sum(name.startswith("master") for it in down for name in it["nodes"]))
    return most


def calls_take_effect_in_order(evidence: Evidence, timeline: Timeline) -> Violations:
    """A call takes effect after every call that had ended, and in a generation that its run knew of."""
    ended: list[tuple[float, int]] = []
    floor, session_floors = 0, defaultdict(int)
    calls = [
        call for call in evidence.calls if call.succeeded and (call.key or call.what in ("read", "save"))
    ]
    for start, call in sorted(((_first_asked(call, evidence), call) for call in calls), key=lambda it: it[0]):
        while ended and ended[0][0] < start:
            floor = max(floor, heapq.heappop(ended)[1])
        session, is_first = (call.client, call.incarnation), start == call.start
        earliest = max(floor, session_floors[session] if is_first else 0)
        moments = _moments(call, timeline)
        moment = next(iter(moments[bisect.bisect_left(moments, (earliest,)) :]), None)
        if moment is None:
            if not (call.what == "read" and _may_see_unknown_step(call, evidence)):
                yield _out_of_order(call, moments)
            continue
        if moment.generation > call.generation:
            yield Violation("losses", f"{call} succeeded without being told of loss {moment.generation}")
        heapq.heappush(ended, (call.end, moment.position))
        if is_first and call.key:
            session_floors[session] = moment.position


def work_resumes(evidence: Evidence, _: Timeline) -> Violations:
    steps = [call for call in evidence.calls if call.what == "step" and call.succeeded]
    for calm in (it for it in evidence.faults.of("calm") if "awaits_a_step" in it):
        if not any(calm["start"] < call.start and call.end <= calm["end"] for call in steps):
            seconds = calm["end"] - calm["start"]
            yield Violation("progress", f"nothing committed in the {seconds:.0f} s after {calm['start']:.1f}")
    for client in evidence.unfinished:
        yield Violation("progress", f"{client} never finished")
    if evidence.audit is None or not steps:
        yield Violation("progress", "nothing committed, or the workspace could not be read at the end")


def _first_asked(call: Call, evidence: Evidence) -> float:
    """A retry may be given the outcome of any earlier attempt that was not refused."""
    attempts = evidence.attempts[call.key] if call.key else [call]
    return min(it.start for it in attempts if not it.refused and (not it.succeeded or it.step == call.step))


def _moments(call: Call, timeline: Timeline) -> list[Moment]:
    """When the call could have taken effect, going by its outcome."""
    if call.what == "read":
        return timeline.holding.get((call.variable, call.digest), [])
    return timeline.after_step.get(call.step, [])[: 1 if call.key else None]


def _may_see_unknown_step(call: Call, evidence: Evidence) -> bool:
    """Whether the masters' log was lost soon enough after a read to take along a step that only it saw."""
    following = (loss for loss in evidence.losses if loss.generation > call.generation)
    loss = next((loss for loss in following if loss.steps or not loss.exact), None)
    if loss is None or loss.exact or call.client == AUDITOR:
        return False
    unsettled = (it for it in evidence.calls if it.key and not it.succeeded and it.error != "StepFailed")
    return any(it.generation == call.generation and it.start < call.end for it in unsettled)


def _out_of_order(call: Call, moments: list[Moment]) -> Violation:
    if not moments:
        return Violation("atomic", f"{call} saw a state that no step left")
    rule = "order" if call.key else "saved" if call.what == "save" else "serial"
    return Violation(rule, f"{call} took effect before a call that came before it")


RULES = (
    losses_have_causes,
    losses_follow_their_causes,
    calls_take_effect_in_order,
    work_resumes,
)
