"""Holds a record to the promises. It knows what a step means from `advance` alone."""

from judge.checks.rules import Rules
from judge.record import by_end, is_ok

ROWS, FACTOR, PRIME = 6, 31, 1_000_003
CALLS = ("open", "step", "save", "acknowledge", "survey")
FOR_A_FAULT = ("Unavailable", "OutcomeUnknown", "SaveUnfinished", "StepsLost")


def advance(chain: list[int], ticket: int) -> list[int]:
    return [(value * FACTOR + ticket + row) % PRIME for row, value in enumerate(reversed(chain))]


class Checker(Rules):
    def run(self) -> None:
        self.bounded(self.calls)
        self.calls = by_end(self.calls)
        for call in self.calls:
            self.require("errors_have_causes", is_ok(call) or call["outcome"] in self.allowed(call), call)
            may_lose = "losses" not in call or self.faults.may_lose(call, call["copies"])
            self.require("losses_have_causes", may_lose, call)
        for survey in self.answered("survey"):
            self.workspace(survey)

    def allowed(self, call: dict) -> list[str]:
        """A scenario says which errors each of its faults may cause."""
        errors = [error for fault in self.faults.during(call) for error in fault.get("errors", FOR_A_FAULT)]
        return errors + ["CheckpointError"] * self.faults.meets(call, self.faults.away)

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
        for save in (it for it in calls if it["op"] == "save" and is_ok(it)):
            self.require("saved", save["step"] in numbers, save)

    def steps(self, calls: list[dict], stood: dict[int, tuple[int, list[int]]]) -> None:
        told = [(call["end"], loss) for call in calls for loss in call.get("losses", ())]
        last_attempts = {call["ticket"]: call for call in calls if call["op"] == "step"}
        for ticket, call in last_attempts.items():
            if not is_ok(call):
                may_stand = call["maybe"] or call["outcome"] == "ResultExpired"
                self.require("not_applied", may_stand or ticket not in stood, call)
            elif ticket in stood:
                self.require("serial", stood[ticket] == (call["step"], call["fetched"]), call)
            else:
                is_told = any(when > call["end"] and undoes(loss, call["step"]) for when, loss in told)
                self.require("no_silent_loss", is_told, call)


def undoes(loss: dict, step: int) -> bool:
    return step in loss["steps"] if loss["exact"] else step > loss["restored_step"]
