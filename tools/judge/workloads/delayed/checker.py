"""Holds every fetch and every read to the reference, also those that a rollback has undone."""

import copy
from collections import defaultdict

from judge.checks.rules import Rules
from judge.record import by_end, is_ok

from .model import Recipe, Reference

FOR_A_FAULT = ("Unavailable", "OutcomeUnknown", "SaveUnfinished", "ResultExpired")


class Checker(Rules):
    def run(self) -> None:
        self.bounded(self.of("step", "save", "restore", "acknowledge", "weights"))
        self.calls = by_end(self.calls)
        for call in self.calls:
            self.require("errors_have_causes", self.is_deserved(call), call)
        for call in self.of("fit"):
            self.require("loops_outlast_faults", is_ok(call), call)
        for call in self.of("batch"):
            self.require("each_batch_once", call["index"] == call["count"], call)
        for recipe in self.of("recipe"):
            own = [it for it in self.calls if it["client"] == recipe["client"]]
            self.require("complete", own[-1]["op"] == "weights" and is_ok(own[-1]), own[-1])
            self.counts(own)
            self.replay(Reference(Recipe(*recipe["recipe"])), list(filter(is_ok, own)))

    def is_deserved(self, call: dict) -> bool:
        outcome, faults = call["outcome"], self.faults
        if outcome in ("ok", "StepFailed"):
            return (outcome == "StepFailed") == call.get("is_bad", False)
        if outcome == "StepsLost":
            is_asked_for = all(it["reason"].endswith("was restored") for it in call["losses"])
            return is_asked_for or call["op"] == "move" or faults.may_lose(call, call["copies"])
        if outcome == "PlacementError":
            return faults.has_nowhere_to_go(call)
        if outcome == "CheckpointError":
            return faults.meets(call, faults.away)
        return outcome in FOR_A_FAULT and any(it["kind"] != "nothing" for it in faults.during(call))

    def counts(self, calls: list[dict]) -> None:
        """Follows the fewest and the most steps that can stand. A fork must have those of its checkpoint."""
        least = most = saved = 0
        forks: dict[str, tuple[int, int]] = {}
        for call in calls:
            op = call["op"]
            if op == "restore" or (call["outcome"] == "StepsLost" and "fork" not in call):
                least = saved
            elif not is_ok(call):
                most += op == "step" and (call["maybe"] or call["outcome"] == "ResultExpired")
            elif op == "fit":
                least = most = saved = call["until"]
            elif op == "save":
                saved = least
            elif op == "fork":
                forks[call["fork"]] = least, most
            elif op == "forked":
                self.require("forks", forks[call["fork"]][0] <= call["count"] <= forks[call["fork"]][1], call)
            elif op in ("step", "weights"):
                self.require("saved", saved <= call["count"], call)
                self.require("no_silent_loss", least <= call["count"], call)
                self.require("once", call["count"] <= most, call)
                least = call["count"] + (op == "step")
                most = least if op == "step" else most

    def replay(self, reference: Reference, calls: list[dict]) -> None:
        at, ends = defaultdict(list), {it["until"] for it in calls if it["op"] == "fit"}
        for call in (it for it in calls if "count" in it):
            at[call["count"]].append(call)
        for count in range(max(at, default=0) + 1):
            if count in ends:
                reference.apply_pending()
            for call in at[count]:
                if call["op"] == "weights":
                    self.require("delayed_weights", call["mark"] == reference.mark(), call)
                elif call["op"] == "applied":
                    (fork := copy.deepcopy(reference)).apply_pending()
                    self.require("pending_gradients", call["mark"] == fork.mark(), call)
            fetched = reference.step()
            for call in (it for it in at[count] if "fetched" in it):
                self.require("delayed_steps", call["fetched"] == fetched, call)
                if call["op"] == "forked":
                    self.require("pending_gradients", call["applied"] == [len(reference.pending), 0], call)
