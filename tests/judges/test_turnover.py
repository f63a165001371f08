"""Each rule of the turnover judge sees through a doctored record."""

import pytest
from judging import broken, made_up


def sound_record() -> list[dict]:
    """A workspace is saved and dropped, and its namesake loses an unsaved step."""
    answer = {"op": "step", "shards_agree": True, "most": 1}
    calls = [
        {"op": "open"},
        {**answer, "mark": 0, "step": 1, "seen": "0x0"},
        {"op": "save", "step": 1},
        {"op": "open"},
        {**answer, "mark": 1, "step": 2, "seen": "0x1"},
        {"op": "drop"},
        {"op": "open"},
        {**answer, "mark": 2, "step": 1, "seen": "0x0"},
        {**answer, "mark": 3, "step": 2, "seen": "0x4"},
        {"op": "step", "mark": 4, "outcome": "StepsLost"},
        {"op": "open"},
        {**answer, "mark": 5, "step": 3, "seen": "0x0"},
    ]
    common = {"subject": "ranker/marks", "outcome": "ok"}
    calls = [{**common, "id": at, "start": at, "end": at + 0.5, **call} for at, call in enumerate(calls)]
    fault = {"op": "fault", "kind": "lose_log", "unsettled": True, "outcome": "ok"}
    return [*calls, {**fault, "start": 8.6, "end": 8.9}]


def judged(entries: list[dict]) -> list[str]:
    calls, site = ([it for it in entries if ("subject" in it) == has] for has in (True, False))
    return list(broken(made_up("turnover", calls, site)))


def test_a_sound_record_passes():
    assert judged(sound_record()) == []


@pytest.mark.parametrize(
    ("rule", "at", "change"),
    [
        ("atomic", 4, {"shards_agree": False}),
        ("once", 4, {"most": 2}),
        ("saved", 4, {"seen": "0x0"}),
        ("order", 2, {"step": 0}),
        ("no_silent_loss", 8, {"seen": "0x0"}),
        ("dropped", 11, {"seen": "0x1"}),
        ("not_applied", 11, {"seen": "0x10"}),
        ("bounded", 5, {"end": 36}),
        ("errors", 9, {"outcome": "Denied"}),
        ("causes", 9, {"outcome": "CheckpointError"}),
        ("causes", 12, {"start": -30, "healed": -20}),
        ("causes", 12, {"start": 10, "end": 11}),
        ("causes", 12, {"start": -30, "end": -20}),
    ],
)
def test_a_doctored_record_breaks_its_rule(rule, at, change):
    calls = sound_record()
    calls[at] |= change
    assert judged(calls) == [rule]


@pytest.mark.parametrize(("backed_up_at", "rules"), [(1.9, []), (2.6, ["saved"])])
def test_a_backup_excuses_only_the_saves_that_followed_it(backed_up_at, rules):
    calls = sound_record()
    calls[4]["seen"] = "0x0"
    assert judged([*calls, {"op": "erasure", "is_stopped": True, "start": backed_up_at, "end": 2.9}]) == rules
    assert judged([*calls, {"op": "erasure", "is_stopped": False, "start": 1.9, "end": 2.9}]) == ["saved"]


def test_a_workspace_that_cannot_be_used_in_the_end_is_caught():
    calls = sound_record()
    del calls[11]
    assert judged(calls) == ["carries_on"]
