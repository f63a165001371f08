"""Each kind of change outlasts old disks and a lost log, and each rule sees through a doctored record."""

import json

import pytest

from harness.causes import read_causes
from independent.record import load
from independent.stored.checker import RULES, check, did
from independent.stored.clerks import Saver
from independent.stored.record import site, working
from independent.workload import Size


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("record")
    with site(folder, Size(shards=3, replicas=4, clients=0), seed=1, machines=3) as it:
        clerks = it.hire("ambushed")
        for kind in ("rewind_all_masters", "full_stop_and_wipe"):
            it.faults.ambush(clerks, kind)
        with working(clerks + it.hire("busy", [Saver] * 4), seed=1):
            it.faults.outage()
            it.faults.storm(hold=4)
    return folder


@pytest.fixture(scope="module")
def calls(folder):
    return load(folder / "clerks")[1]


def test_what_was_confirmed_stands(folder, calls):
    assert check(calls, read_causes(folder))[0] == {}


def spoil(rule: str, calls: list[dict]) -> None:
    def last(op: str, outcome: str = "ok") -> dict:
        return [call for call in calls if call["op"] == op and call["outcome"] == outcome][-1]

    def first_keys(clerk: str) -> list[str]:
        return [call["key"] for call in calls if call["client"].endswith(clerk) and did(call, "step")]

    match rule:
        case "bounded":
            last("restore")["end"] += 31
        case "errors":
            last("step")["outcome"] = "StepFailed"
        case "serial":
            last("audit").update(is_still=True, keys=last("audit")["keys"][::-1])
        case "steps_stand":
            last("audit")["keys"].pop(0)
        case "restores_stand":
            last("audit")["keys"] += first_keys("restorer")
        case "quotas_stand":
            last("exceed", "PlacementError")["outcome"] = "ok"
        case "idle_runs_are_told":
            last("return", "StepsLost")["outcome"] = "ok"
        case "variables_stand":
            calls.append({**last("make"), "variable": "forgotten"})
            calls.append(last("shelf"))
        case "drops_stand":
            last("namesake")["keys"] = first_keys("dropper")
        case "guests_stay_out":
            next(call for call in calls if call["outcome"] == "Denied")["outcome"] = "ok"
        case "causes":
            last("step").update(outcome="Unavailable", start=0, end=1)
        case "complete":
            calls[:] = [call for call in calls if call["op"] != "knock"]


@pytest.mark.parametrize("rule", [*(rule.__name__ for rule in RULES), "causes", "complete"])
def test_a_doctored_record_is_caught(folder, calls, rule):
    doctored = json.loads(json.dumps(calls))
    spoil(rule, doctored)
    assert rule in check(doctored, read_causes(folder))[0]
