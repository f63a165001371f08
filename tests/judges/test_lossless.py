"""A short record loses no step, and each rule sees through a doctored one."""

import json

import pytest

from independent.lossless.checker import RULES, Checker, check
from independent.lossless.record import KINDS, record
from independent.record import load
from independent.workload import Size


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("record")
    record(folder, Size(shards=4, replicas=4, clients=len(KINDS)), seed=1, seconds=12, machines=8)
    return load(folder)


def spoil(rule: str, it: Checker) -> None:
    match rule:
        case "no_step_lost":
            it.answered("losses")[0]["all"] = [{"generation": 1}]
        case "serial":
            next(call for call in it.steps if call["kind"] == "look")["fetched"]["sum"] += 1
        case "once":
            it.answered("history")[0]["history"].append([it.steps[-1]["step"] + 1, "cancelled"])
        case "order":
            it.steps[-1]["step"] = 0
        case "each_example_once":
            it.writes[1]["fetched"]["ids"][0] = it.writes[0]["fetched"]["ids"][0]
        case "blameless":
            it.steps[0]["outcome"] = "Overloaded"
        case "bounded":
            it.steps[0]["end"] += 31
        case "memory":
            peak = it.named("memory")[0]["peaks"][0]
            peak["mib"] = peak["ceiling_mib"] + 1
        case "quota":
            it.named("exceed")[0]["outcome"] = "ok"
        case "resharding":
            it.answered("resharded")[0]["found"][1] += 1
        case "drains":
            it.answered("drain")[0]["emptied"] = False
        case "saved":
            it.answered("restored")[-1]["entries"] += 1
        case "carries_on":
            it.writes[-1]["end"] += 1000
        case "complete":
            it.answered("history")[0]["outcome"] = "Unavailable"


def test_no_step_is_lost_and_every_rule_can_fail(recorded):
    size, calls = recorded
    assert check(size, calls)[0] == {}
    for rule in RULES:
        doctored = Checker(size, json.loads(json.dumps(calls)))
        spoil(rule.__name__, doctored)
        assert list(rule(doctored)), rule.__name__
