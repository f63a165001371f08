"""Each kind of change outlasts old disks and a lost log, and each rule sees through a doctored record."""

import pytest
from judging import broken, copied

from judge.faults.ambushes import Ambushes
from judge.record import load
from judge.runner import options_for
from judge.site import Site
from judge.workloads.clerks import Clerks
from judge.workloads.clerks.clerks import Saver
from judge.workloads.clerks.meaning import RULES, did

COMMON = ("bounded", "errors", "causes", "atomic", "saved")


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    options = options_for(["clerks"], parameter_tasks=3, compute_tasks=4, clients=0, seed=1, machines=3)
    site = Site(tmp_path_factory.mktemp("record"), options)
    with site.running():
        site.open_cluster(Clerks.layout(options))
        faults = Ambushes(site, [workload := Clerks(site)])
        faults.prepare()
        clerks = workload.ambushed()
        for kind in ("rewind_all_masters", "full_stop_and_wipe"):
            faults.ambush(clerks, kind)
        with workload.busy(clerks + workload.hire("busy", [Saver] * 4)):
            faults.outage()
            faults.storm(hold=4)
    return load(site.folder)


def test_what_was_confirmed_stands(recorded):
    assert broken(recorded) == {}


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
        case "atomic":
            last("audit").update(is_still=True, keys=last("audit")["keys"][::-1])
        case "saved":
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


@pytest.mark.parametrize("rule", [*(rule.__name__ for rule in RULES), *COMMON, "complete"])
def test_a_doctored_record_is_caught(recorded, rule):
    doctored = copied(recorded)
    spoil(rule, doctored.calls["clerks"])
    assert rule in broken(doctored)
