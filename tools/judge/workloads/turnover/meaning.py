"""What the calls mean. A set of marks is a number, with one bit for each."""

import math
from collections import defaultdict
from collections.abc import Iterator

from judge.checks.causes import AFTERMATH_SECONDS
from judge.checks.diary import Entry, is_erased
from judge.checks.fault_log import FaultLog
from judge.checks.model import Model, Outcomes, freely
from judge.options import Options
from judge.record import is_ok

NOT_REFUSED = ("ok", "OutcomeUnknown", "SaveUnfinished", None)
FOR_A_FAULT = ("Unavailable", "StepsLost", "OutcomeUnknown", "SaveUnfinished")
FOR_THE_STORE = ("InvalidRequest", "CheckpointError")


class Meaning(Model):
    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        super().__init__(options, [dict(call) for call in calls], faults)
        self.subjects, opened = defaultdict(list), defaultdict(float)
        for call in self.calls:
            self.subjects[subject := call["subject"]].append(call)
            call["opened"] = opened[subject] = call["start"] if call["op"] == "open" else opened[subject]

    def outcomes(self, call: dict) -> Outcomes:
        return freely("ok") | dict.fromkeys(FOR_A_FAULT + FOR_THE_STORE, self.has_cause)

    def has_cause(self, call: dict) -> bool:
        """An error needs a fault during its session, and one that blames the store needs a fault of that."""
        faults, session = self.faults, {"start": call["opened"], "end": call["end"]}
        of_the_store = [it for it in faults.of("harm") if it["kind"] == "store"]
        healed = (it.get("healed", math.inf) for it in faults.during(session))
        is_felt = any(call["opened"] <= it + AFTERMATH_SECONDS for it in healed)
        return is_felt and (call["outcome"] not in FOR_THE_STORE or faults.meets(session, of_the_store))

    def replay(self) -> Iterator[tuple[dict, bool]]:
        """A step reads all the shards, to each of which every step adds the same."""
        return ((it | {"op": "read"}, it["shards_agree"]) for it in self.calls if "seen" in it)

    def diaries(self) -> Iterator[Iterator[Entry]]:
        return map(diary, self.subjects.values())

    def run(self) -> None:
        for calls in self.subjects.values():
            self.marks(calls)
            self.drops(calls)
            is_used = any(bit(it) and it.get("outcome") in NOT_REFUSED for it in calls)
            self.require("carries_on", "seen" in calls[-1] or not is_used, "it is the last", calls[-1])

    def marks(self, calls: list[dict]) -> None:
        """No history is read, so only a mark's count shows a repeat, and a session's numbers an order."""
        last = None
        for call in calls:
            if call["op"] == "open":
                last = None
            elif is_ok(call) and last and "step" in call:
                self.require("order", call["step"] >= last["step"] + (call["op"] == "step"), last, call)
            if "seen" in call:
                self.require("once", call["most"] <= 1, "a step was applied twice", call)
                last = call

    def drops(self, calls: list[dict]) -> None:
        """A confirmed drop holds, unless a backup from before it is put back and the log is lost."""
        drops, sent = [], 0
        for call in calls:
            if "seen" in call:
                state = after(call)
                undone = [it for it, marks in drops if marks & state and not is_erased(it, call, self)]
                self.require(
                    "dropped", not undone, "the second saw what the first dropped", *undone[:1], call
                )
                drops = [] if undone else drops
            sent |= bit(call)
            drops += [(call, sent)] * (call["op"] == "drop" and is_ok(call))


def diary(calls: list[dict]) -> Iterator[Entry]:
    """A session ends at its first error, so until then nothing may be lost."""
    for call in calls:
        if call["op"] == "open":
            yield Entry("lost", call)
        elif "seen" in call:
            yield Entry("saw", call, seen(call))
            yield Entry("confirmed", call, after(call))
        elif call["op"] == "save" and is_ok(call):
            yield Entry("saved", call)
        if call.get("outcome") in NOT_REFUSED:
            yield Entry("dropped" if call["op"] == "drop" else "sent", call, bit(call))


def bit(call: dict) -> int:
    return 0 if call.get("mark") is None else 1 << call["mark"]


def seen(step: dict) -> int:
    return int(step["seen"], 16)


def after(step: dict) -> int:
    return seen(step) | bit(step)
