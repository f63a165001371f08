"""The rules on a workspace's commits, in the cases that no workload's doctored record has."""

import pytest

from judge.checks.course import Commit, Course, check_course, line
from judge.checks.fault_log import FaultLog
from judge.checks.rules import Rules
from judge.runner import options_for

LOSS = {"generation": 1, "restored_step": 1, "steps": [2], "exact": True}


def sound_course() -> Course:
    """The step `b` commits unanswered, is lost, and is run again."""
    commits = line([(1, "a"), (3, "b"), (4, "c")])
    calls = [
        {"key": "a", "step": 1},
        {"key": "b", "outcome": "OutcomeUnknown"},
        {"key": "b", "step": 3},
        {"key": "c", "step": 4},
        {"op": "save", "step": 4},
    ]
    common = {"op": "step", "client": "one", "outcome": "ok"}
    *steps, save = (common | {"start": at, "end": at + 0.5} | it for at, it in enumerate(calls))
    return Course([*commits, Commit(2, "b", commits[0], stands=False)], steps, [save], reports=[LOSS])


def judged(course: Course) -> list[str]:
    options = options_for(["chains"])
    check_course(course, rules := Rules(options, [], FaultLog(options, [])))
    return list(rules.violations)


def test_a_sound_course_passes():
    assert judged(sound_course()) == []


def repeat_in_a_lost_branch(it: Course) -> None:
    it.commits[-1].key = it.attempts[1]["key"] = "a"


@pytest.mark.parametrize(
    ("rule", "doctor"),
    [
        ("once", repeat_in_a_lost_branch),
        ("numbers", lambda it: setattr(it.commits[-1], "number", 0)),
        ("not_applied", lambda it: it.attempts[1].update(outcome="Unavailable")),
        ("not_applied", lambda it: it.attempts.pop(2)),
        ("not_applied", lambda it: it.attempts[3].update(outcome="StepsLost")),
        ("order", lambda it: it.attempts[3].update(start=-1)),
        ("order", lambda it: it.saves[0].update(start=2.6, end=2.7)),
        ("saved", lambda it: it.saves[0].update(step=3)),
        ("saved", lambda it: setattr(it, "restores", [{"target": 0, "losses": [LOSS]}])),
        ("no_silent_loss", lambda it: it.attempts[1].update(outcome="ResultExpired", step=2)),
        ("losses", lambda it: it.reports.append(LOSS | {"restored_step": 0})),
        ("losses", lambda it: it.reports.append(LOSS | {"steps": []})),
    ],
)
def test_a_doctored_course_breaks_its_rule_alone(rule, doctor):
    doctor(course := sound_course())
    assert judged(course) == [rule]
