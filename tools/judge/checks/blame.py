"""The causes of the errors and the rollbacks in one workspace's calls."""

import math
from collections.abc import Iterator

from judge.checks.causes import NEED_A_FAULT, Causes, Restore, Rollback, asked_for


def errors_without_cause(calls: list[dict], causes: Causes) -> Iterator[dict]:
    """A step also fails with an earlier one of its client that was turned away.

    A client that hangs up cannot learn the outcomes of the steps that it had in flight, which it records.
    """
    overloads = [call for call in calls if call.get("outcome") == "Overloaded"]
    cut_short = {(call["client"], step) for call in calls for step in call.get("in_flight", ())}
    for call in calls:
        if call.get("outcome") == "OutcomeUnknown" and (call["client"], call.get("id")) in cut_short:
            continue
        if call.get("outcome") in NEED_A_FAULT:
            follows = any(
                it["client"] == call["client"] and it["start"] <= call["start"] <= it["end"]
                for it in overloads
            )
            if not follows and not causes.explain_error(call["start"], call["end"], call.get("message", "")):
                yield call


class Blame:
    """Each call must have the `generation` that its client knew of."""

    def __init__(self, calls: list[dict]) -> None:
        self.calls = calls
        self.losses: dict[int, dict] = {}
        self.told: dict[int, float] = {}
        for call in calls:
            for loss in call.get("losses", []) + call.get("all", []):
                generation = loss["generation"]
                self.losses.setdefault(generation, loss)
                self.told[generation] = min(self.told.get(generation, math.inf), call["end"])
        rollbacks = [Rollback(it, self.losses[it]["restored_step"], told) for it, told in self.told.items()]
        restores = [
            Restore(it["target"], it["start"], it["generation"], it.get("losses", [{}])[0].get("generation"))
            for it in calls
            if it["op"] == "restore" and it.get("outcome") in ("ok", "OutcomeUnknown", None)
        ]
        self.deliberate = asked_for(rollbacks, restores)

    def was_given_up(self, save: dict) -> bool:
        """Whether the first loss that went back past a checkpoint was one that somebody asked for."""
        later = (
            it for it in sorted(self.losses) if it > save["generation"] and self.told[it] >= save["start"]
        )
        first = next((it for it in later if self.losses[it]["restored_step"] < save["step"]), None)
        return first in self.deliberate

    def losses_without_cause(self, causes: Causes) -> Iterator[dict]:
        """A loss follows the start of every step that succeeded without knowing of it."""
        steps = [call for call in self.calls if call["op"] == "step" and call.get("outcome") == "ok"]
        for generation, loss in self.losses.items():
            told = self.told[generation]
            earlier = (it["start"] for it in steps if it["generation"] < generation and it["end"] <= told)
            if generation not in self.deliberate and not causes.explain_loss(
                max(earlier, default=-math.inf), told, loss["exact"]
            ):
                yield loss
