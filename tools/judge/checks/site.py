"""The rules that hold in every run, whatever its workloads."""

import math
from collections import Counter

from judge.checks.blame import errors_without_cause
from judge.checks.rules import Rules
from judge.record import is_ok

PASSING = ("Unavailable", "OutcomeUnknown")


class SiteRules(Rules):
    """Its calls are those of all the workloads."""

    def run(self) -> None:
        log = self.faults
        self.complete()
        for it in log.of("fault", "nodes"):
            self.require("nodes_live", not it.get("died") and not it.get("panics"), it)
        for it in log.of("fault", "calm"):
            self.require("work_resumes", it.get("resumed", True), it)
            self.require("copies_leave_compute_tasks", not it.get("misplaced"), it)
        for it in log.of("peak"):
            self.require("memory", it["mib"] <= it["ceiling"], it)
        for it in log.of("procedure"):
            self.require("procedures_work", it.get("is_done"), it)
        for it in log.of("copied_by_hand"):
            saves = self.answered("save", "named_save")
            inside = [call for call in saves if it["start"] < call["start"] and call["end"] < it["end"]]
            self.require("copy_by_hand_is_left_alone", not it["changed"] and not inside, it)
        for it in log.of("expect"):
            self.require(it["rule"], it["holds"], it)
        self.drains(log.of("drain"))

    def complete(self) -> None:
        """The run came to its end, and no client and no fault crashed or was still going on then."""
        ends = self.faults.of("end")
        self.require("complete", ends, "the run did not end")
        for it in self.faults.of("life", "fault"):
            is_over = it["op"] == "fault" or it["end"] <= (ends[0]["end"] if ends else math.inf)
            self.require("complete", is_ok(it) and is_over, it)

    def drains(self, calls: list[dict]) -> None:
        """One that `must_empty` its machine may take as long as that needs."""
        self.bounded(it for it in calls if not it["must_empty"])
        for it in errors_without_cause(calls, self.faults.causes) if self.faults.causes else ():
            self.flag("causes", "no fault accounts for its error", it)
        for it in calls:
            is_done = is_ok(it) and (it["emptied"] or not it["must_empty"])
            self.require("drains", is_done or it.get("outcome") in PASSING, it)

    def summary(self) -> dict:
        log = self.faults
        return {
            "faults": len(log.faults),
            "faults_by_kind": Counter(it["kind"] for it in log.faults),
            "left_out": [kind for it in log.of("schedule") for kind in it["left_out"]],
            "peak_mib": {it["role"]: it["mib"] for it in sorted(log.of("peak"), key=lambda it: it["mib"])},
            "probes": sum((Counter(it.get("probes")) for it in log.of("nodes")), Counter()),
            "balancings": sum(it.get("balancings", 0) for it in log.of("nodes")),
            "attacks": [it["outcomes"] for it in log.of("attacks")],
        }
