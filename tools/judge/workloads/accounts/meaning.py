"""What each workspace's calls mean."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from judge.checks.causes import NEED_A_FAULT
from judge.checks.course import Commit, Course
from judge.checks.fault_log import FaultLog
from judge.checks.model import Model, Outcomes
from judge.options import Options
from judge.record import is_ok

from . import rules
from .evidence import Evidence
from .timeline import Timeline
from .workload import must_fail

ANY_CALL_MAY_GET = ("ok", "Unavailable", "Overloaded", "StepsLost")
MAY_ALSO_GET = {
    "open": ("OutcomeUnknown",),
    "compile": ("OutcomeUnknown",),
    "step": ("OutcomeUnknown", "ResultExpired"),
    "repeat": ("OutcomeUnknown", "ResultExpired"),
    "save": ("CheckpointError", "SaveUnfinished", "OutcomeUnknown"),
    "restore": ("CheckpointError", "OutcomeUnknown"),
    "acknowledge": ("OutcomeUnknown",),
}


class Meaning(Model):
    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        super().__init__(options, calls, faults)
        self.entries, self.totals = defaultdict(list), Counter[str]()
        for entry in calls:
            self.entries[entry["client"].partition("/")[0]].append(entry)
        self.evidence = {name: Evidence(it, faults, options.masters) for name, it in self.entries.items()}
        self.timelines = {name: Timeline(it) for name, it in self.evidence.items()}

    def waits(self) -> Iterator[dict]:
        for evidence in self.evidence.values():
            for it in evidence.calls:
                yield {"call": it, "start": it.start, "end": it.start + evidence.wait(it)}

    def outcomes(self, call: dict) -> Outcomes:
        allowed = [*ANY_CALL_MAY_GET, *MAY_ALSO_GET.get(call["op"], ())]
        allowed += ["StepFailed"] * (
            call["outcome"] == "StepFailed" and "key" in call and must_fail(call["key"])
        )
        allowed += ["CheckpointError"] * self.met_flipped_bits(call)
        return dict.fromkeys(allowed, self.has_its_own_harm)

    def met_flipped_bits(self, call: dict) -> bool:
        """Whether it needed a shard that had to be loaded from a part while that was damaged."""
        if "checksum is wrong" not in (message := call.get("message", "")):
            return False
        flips = (fault for fault in self.faults.faults if fault["kind"] == "flip_bits")
        flips = (flip for flip in flips if any(part in message for part in flip["targets"]))
        spans = ((it["start"], it["start"] + it["seconds"] + rules.CATCH_UP_SECONDS) for it in flips)
        return any(start < call["end"] and call["start"] < end for start, end in spans)

    def has_its_own_harm(self, call: dict) -> bool:
        # A checkpoint may be retired between its save and its restore.
        is_retired = call["op"] == "restore" and call["outcome"] == "CheckpointError"
        if not self.faults.causes or call["outcome"] not in NEED_A_FAULT or is_retired:
            return True
        return self.faults.causes.explain_error(call["start"], call["end"], call.get("message", ""))

    def replay(self) -> Iterator[tuple[dict, bool]]:
        for timeline in self.timelines.values():
            yield from (({"op": it.what, "call": str(it)}, is_equal) for it, is_equal in timeline.fetches)

    def courses(self) -> Iterator[Course]:
        return (_course(it, self.evidence[name], self.timelines[name]) for name, it in self.entries.items())

    def run(self) -> None:
        self.require("progress", self.entries, "nothing was recorded")
        for name, evidence in self.evidence.items():
            timeline = self.timelines[name]
            found = [*evidence.violations, *timeline.violations]
            for violation in found + [it for rule in rules.RULES for it in rule(evidence, timeline)]:
                self.flag(violation.rule, f"{name}: {violation.message}")
            self.totals.update(_totals(evidence, timeline))

    def summary(self) -> dict:
        return {**self.totals, **super().summary()}


def _course(entries: list[dict], evidence: Evidence, timeline: Timeline) -> Course:
    def undone_by(call: dict) -> list[dict]:
        return [vars(loss)] if (loss := timeline.undone_by.get(call["step"])) else []

    def is_told_of_another_loss(attempt: dict, commit: Commit) -> bool:
        names_it = any(commit.number in it["steps"] for it in attempt.get("losses", ()))
        return attempt.get("outcome") == "StepsLost" and not names_it

    return Course(
        list(timeline.commits.values()),
        [it for it in entries if "key" in it],
        [it for it in entries if it["op"] == "save" and is_ok(it)],
        reports=[loss for it in entries for loss in it.get("losses", ())],
        told=undone_by,
        was_given_up=lambda save: any(it["generation"] in evidence.deliberate for it in undone_by(save)),
        rules_out=is_told_of_another_loss,
    )


def _totals(evidence: Evidence, timeline: Timeline) -> dict[str, int]:
    done = Counter(call.what for call in evidence.calls if call.succeeded)
    return {
        "steps": len(evidence.keys),
        "lost_steps": len(timeline.undone_by),
        "unreplayable_steps": timeline.unreplayable,
        "rollbacks": len(evidence.losses),
        "reads": done["read"],
        "saves": done["save"],
        "client_crashes": len({(call.client, call.incarnation) for call in evidence.calls if call.given_up}),
    }
