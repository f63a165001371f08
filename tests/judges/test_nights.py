"""The judge of nights passes a short run, and each of its rules sees through a doctored record."""

import pytest
from judging import broken, made_up, record

from judge.runner import check
from judge.workloads.nights.meaning import FACTOR

MONDAY, TUESDAY = [7, 100, 100], [8, 250, 250]
LOSS = {"generation": 1, "reason": "a shard"}
OF_THE_SITE = ("life", "nodes", "procedure", "copied_by_hand", "fault", "erasure", "harm", "schedule")
WEIGHTS = {"items": 1, "items/keys": 2}


def sound_record() -> dict[str, dict]:
    """Monday is named before a backup is taken, and Tuesday after, so only Monday outlasts its return."""
    calls = {
        "life": {"op": "life"},
        "monday": {"op": "named_save", "name": "monday", "asked": MONDAY[:2]},
        "refused": {"op": "named_save", "name": "never", "outcome": "Unavailable", "maybe": False},
        "names": {"op": "names", "names": ["monday"]},
        "export": {"op": "export", "name": "monday", "mark": MONDAY},
        "fork": {"op": "fork", "name": "monday", "variables": ["chain", "table", "total"]},
        "forked": {"op": "forked", "name": "monday", "mark": MONDAY, "token": 1, "digest": 5},
        "delta": {"op": "delta", "name": "monday", "since": "monday", "rows": 0, "rows_that_differ": 0},
        "evaluate": {"op": "evaluate", "name": "monday", "mark": MONDAY, "rows": 9, "examples": 9},
        "night": {"op": "night", "trained": [[1], 0], "keys": [3, 3], "got": WEIGHTS, "serial": WEIGHTS},
        "grow": {"op": "grow", "outcome": "Unavailable", "maybe": False},
        "sizes": {"op": "sizes", "old": 48, "rows": [48, 48]},
        "grown": {"op": "grown", "lookups": [5, 5]},
        "warm": {"op": "warm", "got": WEIGHTS, "source": WEIGHTS},
        "loop": {"op": "meddled_loop", "number": 2, "steps": 40, "before": [40, 1, 0], "after": [80, 2, 0]},
        "told": {
            "op": "step",
            "outcome": "StepsLost",
            "maybe": False,
            "losses": [LOSS | {"workspace": "prod"}],
        },
        "procedure": {"op": "procedure", "is_done": True},
        "by_hand": {"op": "copied_by_hand", "changed": []},
        "tuesday": {"op": "named_save", "name": "tuesday", "asked": TUESDAY[:2]},
        "pause": {"op": "open"},
        "erased": {"op": "export", "name": "tuesday", "outcome": "CheckpointError", "maybe": False},
        "survivor": {"op": "export", "name": "monday", "mark": MONDAY},
        "leftovers": {"op": "leftovers", "workspaces": []},
        "nodes": {"op": "nodes", "panics": []},
    }
    calls["forked"]["then"] = [7 * FACTOR + 1, 105, 105]
    calls["delta"]["files_that_differ"] = []
    calls["loop"] |= {"own_write": "InvalidRequest", "is_written": True, "last": "a", "ends": ["a"]}
    for at, call in enumerate(calls.values()):
        call |= {"client": "keeper", "workspace": "prod", "copies": 1, "start": at, "end": at + 0.5}
    fault = {"op": "fault", "resumed": True}
    return calls | {
        "fault": fault | {"kind": "kill_holder", "may_lose": [1], "start": 1.9, "end": 17.8},
        "put_back": fault | {"kind": "put_back", "may_lose": [], "start": 17.8, "end": 19.9},
        "schedule": {"op": "schedule", "left_out": [], "start": 0, "end": 0},
        "harm": {"op": "harm", "kind": "death", "nodes": ["machine-0"], "spares_shards": False}
        | {"start": 1.9, "end": 3},
        "erasure": {"op": "erasure", "is_stopped": False, "start": 17.9, "end": 19},
    }


def judged(entries: dict[str, dict]) -> list[str]:
    calls, site = [], []
    for entry in entries.values():
        (site if entry["op"] in OF_THE_SITE else calls).append({"outcome": "ok"} | entry)
    return list(broken(made_up("nights", calls, site)))


def test_a_sound_record_passes():
    assert judged(sound_record()) == []


@pytest.mark.parametrize(
    ("rule", "call", "change"),
    [
        ("names", "names", {"names": []}),
        ("names", "export", {"mark": TUESDAY}),
        ("names", "export", {"outcome": "CheckpointError", "maybe": False}),
        ("no_other_names", "names", {"names": ["monday", "never"]}),
        ("names_outlast_backups", "survivor", {"outcome": "CheckpointError", "maybe": False}),
        ("names_outlast_backups", "survivor", {"mark": TUESDAY}),
        ("names_outlast_backups", "erasure", {"start": 18.6}),
        ("atomic", "export", {"mark": [7, 100, 99]}),
        ("forks", "fork", {"variables": ["chain", "total"]}),
        ("forks", "forked", {"mark": TUESDAY, "then": [8 * FACTOR + 1, 255, 255]}),
        ("forks", "forked", {"token": 2}),
        ("deltas", "delta", {"files_that_differ": ["0.safetensors"]}),
        ("deltas", "delta", {"rows": 1}),
        ("evaluations", "evaluate", {"mark": [7, 8, 100, 250, 180]}),
        ("evaluations", "evaluate", {"mark": TUESDAY}),
        ("evaluations", "evaluate", {"examples": 10}),
        ("evaluations_leave_nothing", "leftovers", {"workspaces": ["evaluation-1"], "start": 5, "end": 5}),
        ("each_row_once", "night", {"trained": [[1, 2], 0]}),
        ("each_row_once", "night", {"trained": [[0, 1], 0]}),
        ("each_row_once", "night", {"trained": [[1], 4]}),
        ("keyed_tables", "night", {"got": WEIGHTS | {"items/keys": 3}}),
        ("keyed_tables", "night", {"keys": [3, 2]}),
        ("growth", "grown", {"lookups": [5, 6]}),
        ("growth", "sizes", {"rows": [48, 96]}),
        ("growth", "sizes", {"rows": [0, 0], "old": 0}),
        ("refused_growth_changes_nothing", "sizes", {"rows": [96, 96]}),
        ("warm_starts", "warm", {"got": {"items": 1}}),
        ("loops_refuse_changes", "loop", {"own_write": "done"}),
        ("ends_of_loops_stay", "loop", {"ends": []}),
        ("each_batch_once", "loop", {"after": [81, 2, 0]}),
        ("loops_tell_of_lost_writes", "loop", {"after": [80, 1, 0]}),
        ("copies_leave_compute_tasks", "fault", {"misplaced": ["machine-3-compute-0"]}),
        ("copy_by_hand_is_left_alone", "by_hand", {"changed": ["fences/7"]}),
        ("procedures_work", "procedure", {"is_done": False}),
        ("causes", "fault", {"may_lose": []}),
        ("errors", "told", {"losses": [LOSS | {"workspace": "evaluation-1"}]}),
        ("errors", "pause", {"outcome": "KeyConflict", "maybe": False}),
        ("errors", "sizes", {"outcome": "OutcomeUnknown", "maybe": True}),
        ("errors", "told", {"outcome": "SaveUnfinished", "maybe": True}),
        ("causes", "told", {"outcome": "ResultExpired"}),
        ("causes", "refused", {"message": "machine-1 cannot be reached"}),
        ("work_resumes", "pause", {"op": "abandoned"}),
        ("bounded", "names", {"start": -28}),
        ("complete", "life", {"outcome": None}),
        ("work_resumes", "fault", {"resumed": False}),
        ("nodes_live", "nodes", {"panics": ["master-0"]}),
    ],
)
def test_a_doctored_record_breaks_its_rule(rule, call, change):
    entries = sound_record()
    entries[call] |= change
    assert judged(entries) == [rule]


def test_a_month_may_be_given_up_for_a_name_that_a_backup_took():
    entries = sound_record()
    entries["tuesday"] |= {"op": "undo", "outcome": "CheckpointError", "maybe": False}
    entries["pause"] |= {"op": "abandoned"}
    assert judged(entries) == []


def test_a_short_run_keeps_the_promises(tmp_path):
    flags = "--seconds 0 --only kill_holder,give_notice,put_back,put_back_onto_itself"
    violations, summary = check(record("nights", tmp_path, flags))
    assert violations == {}
    cases = summary["cases"]
    assert {"names", "names_outlast_backups", "forks", "deltas", "evaluations"} <= set(cases)
    assert {"each_row_once", "keyed_tables", "loops_tell_of_lost_writes"} <= set(cases)
