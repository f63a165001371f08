"""Mixed work keeps every promise under faults, and each rule sees through a doctored record."""

import json

import pytest

from harness.causes import read_causes
from independent.mixed.checker import check
from independent.mixed.record import record
from independent.record import load


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("mixed") / "record"
    kinds = ["blink", "kill_zone", "flip_bits"]
    record(folder, seed=1, seconds=10, copies=1, placer="flat", kinds=kinds, until_loss=True)
    return folder


def spoil(rule: str, calls: list[dict]) -> None:
    def succeeded(op: str) -> list[dict]:
        return [call for call in calls if call["op"] == op and call["outcome"] == "ok"]

    history = succeeded("history")[-1]["history"]
    standing = dict(history)
    steps = [call for call in succeeded("step") if call["step"] in standing and "train" in call["key"]]
    match rule:
        case "bounded":
            succeeded("save")[-1]["end"] += 31
        case "errors":
            steps[-1]["outcome"] = "StepFailed"
        case "access":
            next(call for call in calls if call.get("intrudes"))["outcome"] = "ok"
        case "progress":
            calls.remove(succeeded("losses")[-1])
        case "losses":
            history.remove([steps[-1]["step"], steps[-1]["key"]])
            for loss in succeeded("losses")[-1]["all"]:
                loss["exact"] = True
        case "once":
            for call in calls:
                if call.get("key") == steps[0]["key"]:
                    call["outcome"] = "Unavailable"
        case "order":
            steps[0]["start"] = steps[0]["end"] = steps[-1]["end"] + 1
        case "saved":
            succeeded("export")[-1]["variables"]["table"] = "0"
        case "lossless":
            succeeded("begin")[0]["copies"] = 2
        case "serial":
            steps[-1]["fetched"]["losses"] = "0"
        case "memory":
            peak = succeeded("memory")[0]["peaks"][0]
            peak["mib"] = peak["ceiling_mib"] + 1
        case "causes":
            succeeded("save")[-1].update(outcome="Unavailable", start=0, end=1)
        case "warm":
            calls.append({**succeeded("export")[-1], "op": "heir_read", "heir": "0"})


# One test, so that parallel workers do not each make a record.
def test_the_promises_are_kept_and_a_doctored_record_is_caught(folder):
    calls, causes = load(folder)[1], read_causes(folder)
    violations, summary = check(calls, causes=causes)
    assert violations == {}
    assert (
        summary["plans_with_owners"].get(True) and summary["rollbacks"] and summary["notes"]["equal export"]
    )
    rules = ["bounded", "errors", "access", "progress", "losses", "once", "order", "saved", "lossless"]
    for rule in [*rules, "serial", "warm", "memory", "causes"]:
        doctored = json.loads(json.dumps(calls))
        spoil(rule, doctored)
        assert rule in check(doctored, replay=rule in ("saved", "serial", "warm"), causes=causes)[0]
    doctored = json.loads(json.dumps(calls))
    intrusion = next(call for call in doctored if call.get("intrudes"))
    intrusion.update(outcome="Denied", message="the workspace 'mixed' does not belong to the user 'local'")
    assert "access" in check(doctored, replay=False, causes=causes)[0]
    spared = causes._replace(harms=[harm for harm in causes.harms if harm.kind == "store"])
    assert any("generation" in it for it in check(calls, replay=False, causes=spared)[0]["causes"])
