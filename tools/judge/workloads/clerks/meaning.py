"""What the clerks' calls mean. Each rule takes one clerk's calls, and yields what breaks it."""

from collections import defaultdict
from collections.abc import Iterator

from judge.checks.course import IN_DOUBT
from judge.checks.diary import Entry
from judge.checks.model import Model, Outcomes

from .workload import Oracle

ANY_CALL = {"ok", "Unavailable", "OutcomeUnknown", "StepsLost"}
ALSO = {
    "exceed": {"PlacementError"},
    "knock": {"Denied"},
    **{op: {"CheckpointError"} for op in ("share", "allow", "drop workspace")},
    **{op: {"CheckpointError", "SaveUnfinished"} for op in ("save", "shelf")},
}
LOOKS = ("audit", "exceed", "return", "shelf", "namesake", "knock")

Calls = list[dict]


def did(call: dict, *ops: str) -> bool:
    return call["op"] in ops and call.get("outcome") == "ok"


def diary(calls: Calls) -> Iterator[Entry]:
    """A clerk's keys are small numbers."""
    for call in calls:
        if call["op"] == "step" and call.get("outcome") in ("ok", *IN_DOUBT):
            yield Entry("sent", call, 1 << int(call["key"]))
        if did(call, "step"):
            yield Entry("confirmed", call, 1 << int(call["key"]))
        elif did(call, "save"):
            yield Entry("saved", call)
        elif call["op"] == "restore" or call.get("outcome") == "StepsLost":
            yield Entry("lost", call)
        elif did(call, "audit"):
            yield Entry("saw", call, sum(1 << int(key) for key in set(call["keys"])))


def restores_stand(calls: Calls) -> Iterator:
    """What a confirmed restore undid never comes back, and the restore stays on record."""
    unsaved, undone, generations = set(), set(), set()
    for call in calls:
        if did(call, "step"):
            unsaved.add(call["key"])
        elif did(call, "save"):
            unsaved = set()
        elif did(call, "restore"):
            undone |= unsaved
            generations.add(call["generation"])
        elif did(call, "audit") and (undone & set(call["keys"]) or generations - set(call["generations"])):
            yield call


def quotas_stand(calls: Calls) -> Iterator:
    quota = float("inf")
    for call in calls:
        if did(call, "allow"):
            quota = call["quota"]
        elif did(call, "exceed") and call["bytes"] > quota:
            yield call


def idle_runs_are_told(calls: Calls) -> Iterator:
    opened, behind = set(), set()
    for call in calls:
        if did(call, "open"):
            opened.add(call["run"])
        elif did(call, "restore"):
            behind |= opened
        elif did(call, "return") and call["run"] in behind:
            yield call


def variables_stand(calls: Calls) -> Iterator:
    """A variable stays made or dropped: for good once saved, and otherwise until a loss is told."""
    exists, saved = {}, {}
    for call in calls:
        if call["op"] in ("make", "drop"):
            exists.pop(call["variable"], None)
            saved.pop(call["variable"], None)
        if did(call, "make", "drop"):
            exists[call["variable"]] = call["op"] == "make"
        if did(call, "shelf") and any((name in call["names"]) != it for name, it in exists.items()):
            yield call
        if did(call, "save", "shelf"):
            saved = dict(exists)
        if call.get("outcome") == "StepsLost":
            exists = dict(saved)


def drops_stand(calls: Calls) -> Iterator:
    sent, dropped = set(), set()
    for call in calls:
        if call["op"] == "step":
            sent.add(call["key"])
        elif did(call, "drop workspace"):
            dropped |= sent
        elif did(call, "namesake") and dropped & set(call["keys"]):
            yield call


def guests_stay_out(calls: Calls) -> Iterator:
    is_shut = True
    for call in calls:
        if call["op"] == "share":
            is_shut = did(call, "share") and not call["users"]
        elif call["op"] == "knock" and is_shut and call.get("outcome") in ("ok", "StepsLost"):
            yield call


RULES = (
    restores_stand,
    quotas_stand,
    idle_runs_are_told,
    variables_stand,
    drops_stand,
    guests_stay_out,
)


class Meaning(Model):
    def clerks(self) -> list[Calls]:
        clerks = defaultdict(list)
        for call in self.calls:
            clerks[call["client"]].append(call)
        return list(clerks.values())

    def outcomes(self, call: dict) -> Outcomes:
        return dict.fromkeys(ANY_CALL | ALSO.get(call["op"], set()), self.has_a_harm)

    def replay(self) -> Iterator[tuple[dict, bool]]:
        """The table is what the steps in the history make of it."""
        for calls in self.clerks():
            oracle = Oracle()
            audits = (it for it in calls if did(it, "audit") and it["is_still"])
            yield from ((it, oracle.table_after(it["keys"]) == it["table"]) for it in audits)

    def diaries(self) -> Iterator[Iterator[Entry]]:
        return map(diary, self.clerks())

    def run(self) -> None:
        for rule in RULES:
            for evidence in (it for own in self.clerks() for it in rule(own)):
                self.flag(rule.__name__, evidence)
        for op in LOOKS:
            is_answered = any(it.get("outcome") != "Unavailable" for it in self.of(op))
            self.require("complete", is_answered, f"no {op} was answered")
