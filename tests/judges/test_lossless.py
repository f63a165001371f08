"""A short record loses no step, and each rule sees through a doctored one."""

import pytest
from judging import broken, copied, model_of, pass_a_ceiling, record

from judge.workloads.lossless.meaning import RULES, Meaning

COMMON = ("bounded", "errors", "errors: overloaded", "serial", "not_applied", "order")


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    return record("lossless", tmp_path_factory.mktemp("record"), "--seed 1 --seconds 12")


def spoil(rule: str, it: Meaning) -> None:
    match rule:
        case "no_step_lost":
            it.answered("losses")[0]["all"] = [{"generation": 1}]
        case "serial":
            next(call for call in it.steps if call["kind"] == "look")["fetched"]["sum"] += 1
        case "not_applied":
            it.answered("history")[0]["history"].append([it.steps[-1]["step"] + 1, "cancelled"])
        case "order":
            it.steps[-1]["step"] = 0
        case "each_example_once":
            it.writes[1]["fetched"]["ids"][0] = it.writes[0]["fetched"]["ids"][0]
        case "errors: overloaded":
            it.steps[0]["outcome"] = "Overloaded"
        case "bounded":
            it.steps[0]["end"] += 31
        case "errors":
            it.of("visit")[0]["typed"] = False
        case "quota":
            it.of("exceed")[0]["outcome"] = "ok"
        case "resharding":
            it.answered("resharded")[0]["found"][1] += 1
        case "drains":
            it.calls.append({**it.steps[0], "op": "drain", "emptied": False})
        case "saved":
            it.answered("restored")[-1]["entries"] += 1
        case "carries_on":
            it.writes[-1]["end"] += 1000
        case "complete":
            it.answered("history")[0]["outcome"] = "Unavailable"


def test_no_step_is_lost_and_every_rule_can_fail(recorded):
    assert broken(recorded) == {}
    for rule in [*COMMON, *(rule.__name__ for rule in RULES)]:
        spoil(rule, model_of(doctored := copied(recorded)))
        assert rule.partition(":")[0] in broken(doctored)
    pass_a_ceiling(recorded)
    next(it for it in recorded.site if it["op"] == "drain" and it["must_empty"])["emptied"] = False
    assert set(broken(recorded)) == {"memory", "drains"}
