"""The judge of bulk data passes a short run, and each of its rules sees through a doctored record."""

import pytest
from judging import broken, copied, made_up, record

from judge.record import by_end


def last(record, op, having="op", at=-1):
    return [it for it in by_end(record) if it["op"] == op and having in it and it["outcome"] == "ok"][at]


def first(record, op, having="op"):
    return last(record, op, having, at=0)


def flip_a_bit(call):
    call["rows"][1] ^= 1


def answer_late(record, call):
    now = last(record, "end")["end"]
    call.update(op="read", start=now, end=now)


def read_what_was_undone(record, is_told):
    """Makes the history's last step an undone one, which an export of the last state has then seen."""
    history = last(by_end(record.calls["bulk"]), "history")
    calls = [it for it in record.calls["bulk"] if it.get("workspace") == history["workspace"]]
    (_, key), state = history["commits"].pop(), last(calls, "last_state")
    state["op"], told = "read", state["start"] + (-0.001 if is_told else 0.001)
    loss = {"outcome": "StepsLost", "losses": [{"keys": [key]}], "start": told, "end": told}
    record.calls["bulk"].append(history | loss | {"op": "move"})


DOCTORINGS = [
    ("bounded", lambda it: first(it, "move").update(start=first(it, "move")["end"] - 31)),
    ("bounded", lambda it: first(it, "step").update(start=first(it, "step")["end"] - 31)),
    ("causes", lambda it: first(it, "read").update(outcome="Unavailable")),
    ("causes", lambda it: first(it, "read").update(outcome="StepsLost")),
    ("loops_outlast_faults", lambda it: last(it, "fit").update(outcome="Unavailable")),
    ("loops_are_serial", lambda it: last(it, "twin")["states"][0].update(half=0)),
    ("work_resumes", lambda it: last(it, "fault").update(resumed=False)),
    ("complete", lambda it: first(it, "life").pop("outcome")),
    ("complete", lambda it: last(it, "history").update(outcome="Unavailable")),
    ("once", lambda it: (commits := last(it, "history")["commits"]).append(commits[0])),
    ("not_applied", lambda it: first(it, "step").update(outcome="Unavailable")),
    ("order", lambda it: first(it, "step").update(step=3)),
    ("no_silent_loss", lambda it: last(it, "history")["commits"].pop()),
    ("saved", lambda it: first(it, "stored").update(step=10**9)),
    ("serial", lambda it: flip_a_bit(last(it, "step"))),
    ("atomic", lambda it: flip_a_bit(last(it, "read", "seed"))),
    ("atomic", lambda it: flip_a_bit(last(it, "stored"))),
    ("atomic", lambda it: answer_late(it, first(it, "read", "seed"))),
    ("fresh", lambda it: answer_late(it, first(it, "stored"))),
]


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    flags = "--seconds 0 --only kill_holder,kill_holder_agent,kill_holder_task"
    return record("bulk", tmp_path_factory.mktemp("bulk"), flags)


def test_a_run_passes_and_no_doctored_copy_of_its_record_does(recorded):
    assert broken(copied(recorded)) == {}
    for rule, doctor in DOCTORINGS:
        doctored = copied(recorded)
        doctor(doctored.calls["bulk"] + doctored.site)
        assert rule in broken(doctored)


@pytest.mark.parametrize("is_told", [False, True])
def test_no_read_may_see_a_state_that_was_known_to_be_undone(recorded, is_told):
    read_what_was_undone(doctored := copied(recorded), is_told)
    assert ("fresh" in broken(doctored)) == is_told


@pytest.mark.parametrize(
    ("op", "outcome", "change", "rules"),
    [
        ("read", "Unavailable", {}, set()),
        ("read", "Unavailable", {"end": 5}, {"causes"}),
        ("read", "Unavailable", {"message": "machine-1 cannot be reached"}, {"causes"}),
        ("move", "Unavailable", {"end": 5}, set()),
        ("read", "OutcomeUnknown", {}, {"errors"}),
        ("step", "SaveUnfinished", {}, {"errors"}),
        ("save", "SaveUnfinished", {}, set()),
        ("save", "ResultExpired", {}, {"errors"}),
        ("step", "ResultExpired", {}, set()),
        ("step", "ResultExpired", {"kind": "cut_holder_from_clients"}, {"causes"}),
    ],
)
def test_a_fault_excuses_only_the_errors_that_it_can_cause(op, outcome, change, rules):
    entry = {"start": 1, "end": 14, "outcome": "ok"}
    fault = entry | {"op": "fault", "kind": change.get("kind", "kill_holder"), "resumed": True}
    harm = entry | {"op": "harm", "kind": "death", "nodes": ["machine-0"], "spares_shards": False}
    call = entry | {"op": op, "outcome": outcome, "client": "one", "message": ""} | change
    site = [entry | {"op": "schedule", "left_out": []}, fault, harm]
    assert set(broken(made_up("bulk", [call], site))) & {"errors", "causes"} == rules
