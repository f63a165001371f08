"""What the calls mean: the reference has every fetch and read, also those that a rollback has undone."""

import copy
from collections import defaultdict
from collections.abc import Iterator

from judge.checks.diary import Entry
from judge.checks.loops import loops_outlast_faults
from judge.checks.model import Model, Outcomes, freely
from judge.record import is_ok

from .model import Recipe, Reference

BOUNDED = ("step", "save", "restore", "acknowledge", "weights")


def first(count: int) -> int:
    """The set of so many steps."""
    return (1 << count) - 1


def may_have_applied(call: dict) -> bool:
    return call["op"] == "step" and not is_ok(call) and (call["maybe"] or call["outcome"] == "ResultExpired")


def goes_back(call: dict) -> bool:
    return call["op"] == "restore" or (call["outcome"] == "StepsLost" and "fork" not in call)


def diary(calls: list[dict]) -> Iterator[Entry]:
    """Its steps are told apart only by the count that each finds."""
    most = 0
    for call in calls:
        op = call["op"] if is_ok(call) else None
        if goes_back(call):
            yield Entry("lost", call)
        elif may_have_applied(call):
            yield Entry("sent", call, first(most := most + 1))
        elif op in ("step", "weights"):
            yield Entry("saw", call, first(call["count"]))
            yield Entry("confirmed", call, first(call["count"]))
        if op in ("step", "fit"):
            most = call["until"] if op == "fit" else call["count"] + 1
            yield Entry("all", call, first(most))
            yield Entry("confirmed", call, first(most))
        if op in ("save", "fit"):
            yield Entry("saved", call)
        elif op == "fork":
            yield Entry("forked", call)
        elif op == "forked":
            yield Entry("saw in fork", call, first(call["count"]) if call["count"] >= 0 else -1)


class Meaning(Model):
    reads_by_end = True

    def waits(self) -> list[dict]:
        return [it for it in self.sent if it["op"] in BOUNDED]

    def outcomes(self, call: dict) -> Outcomes:
        return {
            **freely("StepFailed" if call.get("is_bad") else "ok", "StepsLost"),
            **self.passing_errors(changes=True, saves=call["op"] != "step", is_patient=False),
            "ResultExpired": self.faults.may_lose_small_fetches,
            "PlacementError": self.faults.has_nowhere_to_go,
            "CheckpointError": self.faults.lacks_the_store,
        }

    def rollbacks(self) -> list[dict]:
        told = (it for it in self.calls if it["outcome"] == "StepsLost" and it["op"] != "move")
        return [
            it for it in told if not all(loss["reason"].endswith("was restored") for loss in it["losses"])
        ]

    def calls_for(self, recipe: dict) -> list[dict]:
        return [it for it in self.calls if it["client"] == recipe["client"]]

    def replay(self) -> Iterator[tuple[dict, bool]]:
        for it in self.of("recipe"):
            yield from self.compare(Reference(Recipe(*it["recipe"])), list(filter(is_ok, self.calls_for(it))))

    def diaries(self) -> Iterator[Iterator[Entry]]:
        return (diary(self.calls_for(it)) for it in self.of("recipe"))

    def run(self) -> None:
        loops_outlast_faults(self)
        for call in self.of("batch"):
            self.require("each_batch_once", call["index"] == call["count"], call)
        for *_, last in map(self.calls_for, self.of("recipe")):
            self.require("complete", last["op"] == "weights" and is_ok(last), last)

    def compare(self, reference: Reference, calls: list[dict]) -> Iterator[tuple[dict, bool]]:
        at, ends = defaultdict(list), {it["until"] for it in calls if it["op"] == "fit"}
        for call in (it for it in calls if "count" in it):
            at[call["count"]].append(call)
        for count in range(max(at, default=0) + 1):
            if count in ends:
                reference.apply_pending()
            for call in at[count]:
                if call["op"] == "weights":
                    yield call, call["mark"] == reference.mark()
                elif call["op"] == "applied":
                    (fork := copy.deepcopy(reference)).apply_pending()
                    self.require("pending_gradients", call["mark"] == fork.mark(), call)
            fetched = reference.step()
            for call in (it for it in at[count] if "fetched" in it):
                yield call, call["fetched"] == fetched
                if call["op"] == "forked":
                    self.require("pending_gradients", call["applied"] == [len(reference.pending), 0], call)
