"""Holds a record to the promises. A set of marks is a number, with one bit for each."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator

from judge.checks.causes import AFTERMATH_SECONDS
from judge.checks.fault_log import FaultLog
from judge.checks.rules import Rules

MAYBE = {"OutcomeUnknown", "SaveUnfinished", None}
ALLOWED = {"ok", "Unavailable", "StepsLost", "InvalidRequest", "CheckpointError", *MAYBE}
FOR_THE_STORE = {"InvalidRequest", "CheckpointError"}


class Checker(Rules):
    def run(self) -> None:
        self.bounded(self.calls)
        erased = [(it["start"], it["end"]) for it in self.faults.erasures if it["is_stopped"]]
        subjects = defaultdict(list)
        for call in self.calls:
            subjects[call["subject"]].append(call)
        for own in subjects.values():
            found = (*each_call(own), *causes(own, self.faults), *in_sessions(own), *lasting(own, erased))
            for rule, call, detail in found:
                self.flag(rule, f"{detail}:", call)


Found = Iterator[tuple[str, dict, str]]


def each_call(calls: list[dict]) -> Found:
    possible = 0
    for call in calls:
        outcome = call.get("outcome")
        if outcome not in ALLOWED:
            yield "errors", call, "nothing calls for this error"
        if "seen" in call:
            if not call["shards_agree"]:
                yield "atomic", call, "the shards differ"
            if call["most"] > 1:
                yield "once", call, "a step was applied twice"
            if stray := seen(call) & ~possible:
                yield "not_applied", call, f"steps {listed(stray)} were refused, and yet stand"
        if outcome == "ok" or outcome in MAYBE:
            possible |= bit(call)
    if not any("seen" in call for call in calls[-1:]) and possible:
        yield "carries_on", calls[-1], "the workspace could not be used in the end"


def causes(calls: list[dict], faults: FaultLog) -> Found:
    """An error needs a fault during its session, and one that blames the store needs a fault of that."""
    opened, of_the_store = 0.0, [it for it in faults.of("harm") if it["kind"] == "store"]
    for call in calls:
        opened = call["start"] if call["op"] == "open" else opened
        if (outcome := call.get("outcome")) in ALLOWED - {"ok", None}:
            session = {"start": opened, "end": call["end"]}
            felt = [
                it
                for it in faults.during(session)
                if opened <= it.get("healed", math.inf) + AFTERMATH_SECONDS
            ]
            if not felt or (outcome in FOR_THE_STORE and not faults.meets(session, of_the_store)):
                yield "causes", call, "no fault accounts for this error"


def in_sessions(calls: list[dict]) -> Found:
    """A session ends at its first error, so until then nothing may be lost."""
    last = None
    for call in calls:
        if call["op"] == "open":
            last = None
        elif call.get("outcome") == "ok" and last:
            if "seen" in call and (missing := after(last) & ~seen(call)):
                yield "told", call, f"steps {listed(missing)} were lost in silence"
            if "step" in call and call["step"] < last["step"] + (call["op"] == "step"):
                yield "order", call, f"it follows step {last['step']}"
        if "seen" in call:
            last = call


def lasting(calls: list[dict], erased: list[tuple[float, float]]) -> Found:
    """Confirmed saves and drops hold, unless a backup from before them is put back and the log is lost."""
    saves: list[tuple[dict, int]] = []
    drops: list[tuple[dict, int]] = []
    state = sent = 0

    def stands(confirmed: dict, call: dict) -> bool:
        return not any(
            start < confirmed["end"] and confirmed["start"] < end < call["end"] for start, end in erased
        )

    for call in calls:
        outcome = call.get("outcome")
        if "seen" in call:
            state = after(call)
            for save, marks in saves:
                if marks & ~state and stands(save, call):
                    yield "saved", call, f"steps {listed(marks & ~state)} were saved by call {save['id']}"
                    saves = []
                    break
            for drop, marks in drops:
                if marks & state and stands(drop, call):
                    yield "dropped", call, f"steps {listed(marks & state)} were dropped by call {drop['id']}"
                    drops = []
                    break
        sent |= bit(call)
        if call["op"] == "save" and outcome == "ok":
            saves.append((call, state))
        if call["op"] == "drop" and (outcome == "ok" or outcome in MAYBE):
            saves = []
            drops += [(call, sent)] if outcome == "ok" else []


def bit(call: dict) -> int:
    return 0 if call.get("mark") is None else 1 << call["mark"]


def seen(step: dict) -> int:
    return int(step["seen"], 16)


def after(step: dict) -> int:
    return seen(step) | bit(step)


def listed(marks: int) -> list[int]:
    return [mark for mark in range(marks.bit_length()) if marks >> mark & 1][-8:]
