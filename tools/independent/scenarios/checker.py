"""Holds a scenario's record to the promises. It knows what a step means from `advance` alone."""

from collections import Counter, defaultdict

ROWS, FACTOR, PRIME = 6, 31, 1_000_003
BOUND_SECONDS = 30
CALLS = ("open", "step", "save", "acknowledge", "survey")
FOR_A_FAULT = ("Unavailable", "OutcomeUnknown", "SaveUnfinished", "StepsLost")


def advance(chain: list[int], ticket: int) -> list[int]:
    return [(value * FACTOR + ticket + row) % PRIME for row, value in enumerate(reversed(chain))]


def overlap(first: dict, second: dict) -> float:
    return min(first["end"], second["end"]) - max(first["start"], second["start"])


class Checker:
    def __init__(self, record: list[dict]) -> None:
        self.record, self.cases, self.violations = record, Counter[str](), defaultdict(list)
        self.phases = self.of("phase")

    def of(self, *ops: str, workspace: str | None = None) -> list[dict]:
        return [it for it in self.record if it["op"] in ops and workspace in (None, it.get("workspace"))]

    def during(self, entry: dict) -> list[dict]:
        return [phase for phase in self.phases if overlap(phase, entry) >= 0]

    def require(self, rule: str, holds: object, entry: dict) -> None:
        self.cases[rule] += 1
        if not holds:
            starved = sum(max(0, overlap(it, entry)) for it in self.of("starved"))
            shown = {name: str(value)[:300] for name, value in entry.items() if name not in ("start", "end")}
            self.violations[rule].append(
                f"in {[phase['name'] for phase in self.during(entry)]}, at {entry['start']:.0f} for "
                f"{entry['end'] - entry['start']:.1f} s ({starved:.1f} s starved): {shown}"
            )

    def calls(self) -> None:
        """Each ends in time, and each error and each rollback has a cause."""
        for call in self.of(*CALLS):
            self.require("bounded", call["end"] - call["start"] <= BOUND_SECONDS, call)
            allowed = [error for phase in self.during(call) for error in phase["errors"]]
            self.require("errors_have_causes", "error" not in call or call["error"] in allowed, call)
            may_lose = any(call["workspace"] in phase["may_lose"] for phase in self.during(call))
            self.require("losses_have_causes", may_lose or "losses" not in call, call)

    def workspace(self, survey: dict) -> None:
        chain, stood = [0] * ROWS, {}
        for step, key in survey["history"]:
            ticket = int(key.removeprefix("ticket-"))
            self.require("once", ticket not in stood, {**survey, "twice": key})
            stood[ticket], chain = (step, chain), advance(chain, ticket)
        self.require("serial", chain == survey["chain"], survey)
        self.require("order", list(stood) == sorted(stood), survey)
        calls = [it for it in self.of(*CALLS, workspace=survey["workspace"]) if it["end"] <= survey["end"]]
        self.steps(calls, stood)
        numbers = {step for step, _ in stood.values()}
        for save in (it for it in calls if it["op"] == "save" and "error" not in it):
            self.require("saved", save["step"] in numbers, save)

    def steps(self, calls: list[dict], stood: dict[int, tuple[int, list[int]]]) -> None:
        told = [(call["end"], loss) for call in calls for loss in call.get("losses", ())]
        last_attempts = {call["ticket"]: call for call in calls if call["op"] == "step"}
        for ticket, call in last_attempts.items():
            if "error" in call:
                may_stand = call["maybe"] or call["error"] == "ResultExpired"
                self.require("not_applied", may_stand or ticket not in stood, call)
            elif ticket in stood:
                self.require("serial", stood[ticket] == (call["step"], call["fetched"]), call)
            else:
                is_told = any(when > call["end"] and undoes(loss, call["step"]) for when, loss in told)
                self.require("no_silent_loss", is_told, call)


def undoes(loss: dict, step: int) -> bool:
    return step in loss["steps"] if loss["exact"] else step > loss["restored_step"]


def check(record: list[dict]) -> tuple[dict[str, list[str]], dict]:
    checker = Checker(record)
    checker.calls()
    for survey in checker.of("survey"):
        if "error" not in survey:
            checker.workspace(survey)
    for expectation in checker.of("expect"):
        checker.require(expectation["rule"], expectation["holds"], expectation)
    ends = checker.of("end")
    checker.require("complete", ends, record[-1])
    longest = max((it["end"] - it["start"] for it in checker.of(*CALLS)), default=0)
    summary = {"cases": checker.cases, "longest_call_seconds": round(longest, 1)}
    return dict(checker.violations), {**summary, "peak_mib": ends[0]["peak_mib"] if ends else None}
