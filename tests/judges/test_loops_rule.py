"""A loop that raises is excused only for what the promises list: a log that was lost before it began."""

import pytest

from judge.checks.fault_log import FaultLog
from judge.checks.loops import loops_outlast_faults
from judge.checks.rules import Rules
from judge.runner import options_for

FINISHED = {"op": "fit", "client": "one", "start": 0, "end": 10, "outcome": "ok"}
RAISED = FINISHED | {"start": 12, "end": 20, "outcome": "StepsLost", "losses": [{"exact": False}]}
HARM = {"op": "harm", "kind": "disk", "nodes": ["master-0", "master-1"], "start": 11, "end": 15}


def is_excused(fit: dict, harm: dict) -> bool:
    options = options_for(["bulk"])
    faults = FaultLog(options, [HARM | {"spares_shards": False} | harm])
    loops_outlast_faults(rules := Rules(options, [FINISHED, RAISED | fit], faults))
    return not rules.violations


def test_a_loop_may_raise_for_a_log_that_was_lost_just_before_it():
    assert is_excused({}, {})


@pytest.mark.parametrize(
    ("fit", "harm"),
    [
        ({"outcome": "Unavailable"}, {}),
        ({"losses": [{"exact": True}]}, {}),
        ({}, {"start": 13}),
        ({}, {"start": 5, "end": 9}),
        ({}, {"kind": "silence"}),
        ({}, {"nodes": ["master-0", "machine-0"]}),
    ],
)
def test_a_loop_may_raise_for_nothing_else(fit, harm):
    assert not is_excused(fit, harm)


@pytest.mark.parametrize(("second", "is_together"), [(21, True), (50, False)])
def test_masters_must_have_been_down_together(second, is_together):
    options, death = options_for(["bulk"]), HARM | {"kind": "death", "spares_shards": False}
    harms = [death | {"nodes": [f"master-{at}"], "start": at, "end": at + 5} for at in (20, second)]
    calls = [FINISHED, RAISED | {"start": 60, "end": 61}]
    loops_outlast_faults(rules := Rules(options, calls, FaultLog(options, harms)))
    assert bool(rules.violations) != is_together
