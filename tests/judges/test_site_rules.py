"""Each rule that holds in every run sees through a doctored record, and so does each rule of `chains`."""

import pytest
from judging import broken, made_up

from judge.record import load
from judge.runner import options_for
from judge.site import Site
from judge.workloads.chains.meaning import ROWS, advance

FIRST = [0] * ROWS
SECOND = advance(FIRST, 1)
LOSS = {"exact": True, "steps": [2], "restored_step": 1}


def judged(name: str = "life", change: dict | None = None, without: tuple = ()) -> list[str]:
    """The second step is lost to a fault, of which the third is told."""
    calls = {
        "first": {"op": "step", "ticket": 1, "step": 1, "fetched": FIRST},
        "save": {"op": "save", "step": 1},
        "lost": {"op": "step", "ticket": 2, "step": 2, "fetched": SECOND},
        "told": {"op": "step", "ticket": 3, "outcome": "StepsLost", "maybe": False, "losses": [LOSS]},
        "last": {"op": "step", "ticket": 4, "step": 3, "fetched": SECOND},
        "survey": {
            "op": "survey",
            "history": [[1, "ticket-1"], [3, "ticket-4"]],
            "chain": advance(SECOND, 4),
        },
    }
    site = {
        "life": {"op": "life", "name": "a client"},
        "nodes": {"op": "nodes", "died": [], "panics": []},
        "peak": {"op": "peak", "role": "task", "mib": 5, "ceiling": 5},
        "fault": {"op": "fault", "kind": "kill_holder", "may_lose": [1], "resumed": True, "died": []},
        "calm": {"op": "calm", "resumed": True},
        "procedure": {"op": "procedure", "is_done": True},
        "by_hand": {"op": "copied_by_hand", "changed": []},
        "expect": {"op": "expect", "rule": "fenced", "holds": True},
        "schedule": {"op": "schedule", "left_out": []},
        "drain": {"op": "drain", "must_empty": True, "emptied": True},
    }
    for entries in (calls, site):
        for at, (key, entry) in enumerate(entries.items()):
            common = {"client": "one", "workspace": "one", "copies": 1, "outcome": "ok"}
            entries[key] = common | {"start": at, "end": at + 0.5} | entry
    doctored = (calls | site)[name]
    doctored |= change or {}
    for field in without:
        del doctored[field]
    return list(broken(made_up("chains", list(calls.values()), list(site.values()))))


def test_a_sound_record_passes():
    assert judged() == []


@pytest.mark.parametrize(
    ("rule", "entry", "change"),
    [
        ("complete", "life", {"outcome": "KeyError"}),
        ("complete", "life", {"end": 1e16}),
        ("complete", "fault", {"outcome": "Stuck"}),
        ("nodes_live", "nodes", {"died": ["machine-0"]}),
        ("nodes_live", "nodes", {"panics": ["master-0"]}),
        ("nodes_live", "fault", {"died": ["machine-0"]}),
        ("memory", "peak", {"mib": 6}),
        ("work_resumes", "fault", {"resumed": False}),
        ("work_resumes", "calm", {"resumed": False}),
        ("copies_leave_compute_tasks", "fault", {"misplaced": ["machine-3-compute-0"]}),
        ("procedures_work", "procedure", {"is_done": False}),
        ("copy_by_hand_is_left_alone", "by_hand", {"changed": ["fences/7"]}),
        ("copy_by_hand_is_left_alone", "by_hand", {"start": 0}),
        ("fenced", "expect", {"holds": False}),
        ("drains", "drain", {"emptied": False}),
        ("drains", "drain", {"outcome": "InvalidRequest"}),
        ("causes", "drain", {"outcome": "Unavailable"}),
        ("bounded", "drain", {"must_empty": False, "start": -30}),
        ("bounded", "first", {"start": -30}),
        ("errors", "save", {"outcome": "Unavailable"}),
        ("causes", "save", {"outcome": "CheckpointError", "end": 3.2}),
        ("errors", "fault", {"errors": []}),
        ("causes", "fault", {"may_lose": []}),
        ("causes", "told", {"copies": 2}),
        ("once", "survey", {"history": [[1, "ticket-1"], [3, "ticket-4"], [4, "ticket-4"]]}),
        ("order", "survey", {"history": [[1, "ticket-4"], [3, "ticket-1"]]}),
        ("atomic", "survey", {"chain": SECOND}),
        ("serial", "last", {"fetched": FIRST}),
        ("saved", "save", {"step": 2}),
        ("not_applied", "last", {"outcome": "Unavailable", "maybe": False}),
        ("no_silent_loss", "told", {"losses": [LOSS | {"steps": []}]}),
    ],
)
def test_a_doctored_record_breaks_its_rule(rule, entry, change):
    assert rule in judged(entry, change)


@pytest.mark.parametrize(
    ("rule", "entry"), [("complete", "life"), ("complete", "fault"), ("bounded", "save")]
)
def test_what_never_ends_is_caught(rule, entry):
    assert judged(entry, without=("end", "outcome")) == [rule]


def test_a_run_that_was_cut_short_is_caught():
    record = made_up("chains", [], [])
    record.site.clear()
    assert list(broken(record)) == ["complete"]


def test_only_a_fault_that_did_not_wait_for_calm_is_felt_after_its_end():
    assert judged("fault", {"start": -13, "end": -11, "unsettled": True}) == []
    assert "causes" in judged("fault", {"start": -14, "end": -13, "unsettled": True})
    assert "causes" in judged("fault", {"start": 2, "end": 2.9})


def test_a_watch_on_memory_that_crashes_is_caught(tmp_path, monkeypatch):
    monkeypatch.setattr("judge.watch.peaks", lambda _: 1 / 0)
    with Site(tmp_path, options_for(["chains"])).running():
        pass
    assert list(broken(load(tmp_path))) == ["complete"]


def test_survivable_storms_have_two_copies_whatever_is_asked():
    assert options_for(["accounts"], survivable=True, copies=1).copies == 2
