"""What the calls mean. A step's meaning is `advance` alone."""

from collections.abc import Iterator

from judge.checks.course import Course, line
from judge.checks.model import Model, Outcomes, freely
from judge.record import is_ok

ROWS, FACTOR, PRIME = 6, 31, 1_000_003
CALLS = ("open", "step", "save", "acknowledge", "survey")
FOR_A_FAULT = ("Unavailable", "OutcomeUnknown", "SaveUnfinished", "StepsLost")


def advance(chain: list[int], ticket: int) -> list[int]:
    return [(value * FACTOR + ticket + row) % PRIME for row, value in enumerate(reversed(chain))]


def ticket_of(key: str) -> int:
    return int(key.removeprefix("ticket-"))


class Meaning(Model):
    reads_by_end = True

    def outcomes(self, call: dict) -> Outcomes:
        """A scenario says which errors each of its faults may cause."""
        errors = [error for fault in self.faults.during(call) for error in fault.get("errors", FOR_A_FAULT)]
        return {"CheckpointError": self.faults.lacks_the_store} | freely("ok", *errors)

    def rollbacks(self) -> list[dict]:
        return [it for it in self.calls if "losses" in it]

    def before(self, survey: dict, *ops: str) -> list[dict]:
        return [it for it in self.of(*ops, workspace=survey["workspace"]) if it["end"] <= survey["end"]]

    def replay(self) -> Iterator[tuple[dict, bool]]:
        for survey in self.answered("survey"):
            chain, stood = [0] * ROWS, {}
            for step, key in survey["history"]:
                stood[ticket_of(key)], chain = (step, chain), advance(chain, ticket_of(key))
            yield survey, chain == survey["chain"]
            for call in filter(is_ok, self.before(survey, "step")):
                if call["ticket"] in stood:
                    yield call, stood[call["ticket"]] == (call["step"], call["fetched"])

    def courses(self) -> Iterator[Course]:
        return map(self.course, self.answered("survey"))

    def course(self, survey: dict) -> Course:
        """Its client goes on to the next ticket only once an attempt has settled the last."""
        attempts = [it | {"key": f"ticket-{it['ticket']}"} for it in self.before(survey, "step")]
        last = {it["key"]: it for it in attempts}
        told = [(it["end"], loss) for it in self.before(survey, *CALLS) for loss in it.get("losses", ())]
        by_ticket = sorted(survey["history"], key=lambda it: ticket_of(it[1]))
        return Course(
            line(survey["history"]),
            attempts,
            saves=list(filter(is_ok, self.before(survey, "save"))),
            sequences=[[{"op": "step", "step": step, "key": key} for step, key in by_ticket]],
            told=lambda step: (loss for when, loss in told if when > step["end"]),
            rules_out=lambda attempt, commit: attempt is not last[commit.key],
        )

    def run(self) -> None:
        for survey in self.answered("survey"):
            for save in filter(is_ok, self.before(survey, "save")):
                self.require("saved", save["step"] > 0, "it followed a step, and has none", save)
