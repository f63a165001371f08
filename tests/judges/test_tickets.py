"""A short record under faults keeps the promises, and the checker sees through doctored ones."""

import dataclasses
import json

import pytest
from judging import broken, model_of, record

from judge.checks.blame import errors_without_cause
from judge.checks.causes import Causes
from judge.checks.checker import check_workload
from judge.runner import check


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    flags = "--parameter-tasks 3 --compute-tasks 4 --clients 4 --seed 1 --seconds 25 --machines 3"
    return record("tickets", tmp_path_factory.mktemp("record"), flags)


@pytest.fixture(scope="module")
def truth(recorded):
    check_workload(model := model_of(recorded))
    return model


def test_the_promises_hold_under_faults(recorded):
    violations, summary = check(recorded)
    assert violations == {}
    assert summary["tickets"]["standing"] and summary["tickets"]["rollbacks"]


def test_a_hang_up_excuses_only_the_unknown_outcomes_of_its_own_steps_in_flight():
    step = {"client": "one", "op": "step", "start": 0, "end": 2, "outcome": "OutcomeUnknown"}
    others = [
        {**step, "id": 1},
        {**step, "id": 2, "outcome": "Unavailable"},
        {**step, "id": 3, "client": "another"},
    ]
    close = {**step, "id": 4, "op": "close", "start": 1, "outcome": "ok", "in_flight": [2, 3]}
    calls = [*others, {**step, "id": 3}, close]
    assert list(errors_without_cause(calls, Causes([], shard_grace=1))) == others


class Forger:
    """A copy of a record, and ways to spoil it. Each returns the rule that must then be broken."""

    def __init__(self, calls, truth):
        self.calls = json.loads(json.dumps(calls))
        once = [
            (call, seen["state"])
            for call, seen in zip(self.calls, truth.calls, strict=True)
            if call["op"] == "step" and "log" in call and len(truth.attempts[call["ticket"]]) == 1
        ]
        once.sort(key=lambda pair: pair[1].depth)
        self.standing = [call for call, state in once if truth.stands(state)]
        self.lost = [call for call, state in once if not truth.stands(state)]
        self.step = self.standing[len(self.standing) // 2]

    def add(self, like, **changes):
        self.calls.append({**like, "client": "forged", "run": "forged", **changes})

    def closing(self, field):
        return [call for call in self.calls if call["client"] == "closing" and field in call][-1]

    def wrong_integer(self):
        self.step["mix"] += 1
        return "serial"

    def wrong_float(self):
        self.step["loss"] = "0"
        return "serial"

    def torn_table(self):
        self.closing("digest")["digest"] = "0"
        return "atomic"

    def torn_log(self):
        self.add(self.step, op="read", log=[*self.step["log"][:-1], -1])
        return "atomic"

    def key_applied_twice(self):
        self.step["key"] = self.standing[0]["key"]
        return "once"

    def applied_though_refused(self):
        del self.step["log"]
        self.step["outcome"] = "Unavailable"
        return "not_applied"

    def overtaken(self):
        unsent = {**self.step, "ticket": -1, "key": "overtaken", "outcome": "Unavailable"}
        del unsent["log"]
        self.calls.insert(self.calls.index(self.step), unsent)
        return "session order"

    def stale_read(self):
        self.add(self.standing[-1], op="read", log=self.standing[0]["log"], start=1e12, end=1e12 + 1)
        return "real time"

    def number_reused(self):
        self.lost[0]["step"] = self.step["step"]
        return "numbers"

    def checkpoint_lost(self):
        save = {"op": "save", "outcome": "ok", "step": self.lost[0]["step"], "start": 1e12, "end": 1e12 + 1}
        self.add(save)
        return "saved"

    def checkpoint_lost_before_a_restore(self):
        restore = {
            "op": "restore",
            "outcome": "OutcomeUnknown",
            "target": 0,
            "start": 1e12 + 2,
            "end": 1e12 + 3,
        }
        self.add(restore)
        return self.checkpoint_lost()

    def error_in_a_calm(self):
        self.add({"op": "read", "outcome": "Unavailable", "start": 1e12, "end": 1e12 + 1})
        return "causes"

    def loss_in_a_calm(self):
        self.add(self.step, start=1e12, end=1e12 + 1)
        loss = {**self.closing("all")["all"][-1], "generation": 10**15}
        self.add({"op": "read", "outcome": "StepsLost", "losses": [loss], "start": 1e12 + 2, "end": 1e12 + 3})
        return "causes"

    def loss_not_told(self):
        # A client that had left before the loss was told nothing, so there would be nothing to hide from it.
        told = {call["client"] for call in self.calls if call.get("outcome") == "StepsLost"}
        # A step that was replayed is not among `lost`, so there may be none of theirs.
        victim = next((call["client"] for call in self.lost if call["client"] in told), min(told))
        for call in self.calls:
            if call.get("outcome") == "StepsLost" and call["client"] == victim:
                call.update(outcome="Unavailable", losses=[])
        return "told"

    def loss_told_to_no_one(self):
        for call in self.calls:
            if call.get("outcome") == "StepsLost":
                call.update(outcome="Unavailable", losses=[])
        return "told"

    def loss_forgotten(self):
        self.closing("all")["all"] = []
        return "losses"

    def standing_step_called_lost(self):
        self.closing("all")["all"][-1].update(steps=[self.step["step"]], keys=[self.step["key"]])
        return "losses"

    def history_out_of_order(self):
        self.closing("history")["history"].reverse()
        return "history"

    def late(self):
        self.step["start"] = self.step["end"] - 30.1
        return "bounded"

    def hung(self):
        self.add({"op": "save", "start": 0})
        return "bounded"

    def innocent_blamed(self):
        self.step["outcome"] = "StepFailed"
        return "errors"

    def stranger_let_in(self):
        next(call for call in self.calls if call["op"] == "intrude")["outcome"] = "ok"
        return "access"

    def stranger_stopped_only_by_the_owners_name(self):
        intrusion = next(call for call in self.calls if call["op"] == "intrude")
        intrusion.update(outcome="Denied", message="the workspace 'audit' belongs to the user 'ada'")
        return "access"

    def never_recovered(self):
        self.calls = [call for call in self.calls if call["client"] != "closing"]
        return "progress"


FORGERIES = [name for name in vars(Forger) if name[0] != "_" and name not in ("add", "closing")]


@pytest.mark.parametrize("forgery", FORGERIES)
def test_a_doctored_record_is_caught(recorded, truth, forgery):
    forger = Forger(recorded.calls["tickets"], truth)
    rule = getattr(forger, forgery)()
    assert rule in broken(dataclasses.replace(recorded, calls={"tickets": forger.calls}))
