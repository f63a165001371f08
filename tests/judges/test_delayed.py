"""Delayed training equals its reference under faults, and each rule sees through a doctored record."""

from judging import broken, copied, record

DOCTORINGS = [
    ("bounded", "step", {"start": 0}),
    ("errors", "step", {"outcome": "StepFailed", "maybe": False}),
    ("errors", "step", {"is_bad": True}),
    ("causes", "save", {"outcome": "StepsLost", "copies": 2, "losses": [{"reason": "a shard"}]}),
    ("causes", "save", {"outcome": "Unavailable", "start": 0, "end": 1}),
    ("causes", "move", {"outcome": "PlacementError", "copies": 2}),
    ("loops_outlast_faults", "fit", {"outcome": "Unavailable"}),
    ("each_batch_once", "batch", {"index": -1}),
    ("complete", "weights", {"outcome": "Unavailable"}),
    ("saved", "weights", {"count": 0}),
    ("no_silent_loss", "step", {"count": 0}),
    ("not_applied", "step", {"start": 0, "end": 1}),
    ("forks", "forked", {"count": -1}),
    ("serial", "step", {"fetched": "0"}),
    ("serial", "batch", {"fetched": "0"}),
    ("atomic", "weights", {"mark": "0"}),
    ("pending_gradients", "applied", {"mark": "0"}),
    ("pending_gradients", "forked", {"applied": [1, 1]}),
]


def test_a_run_passes_and_no_doctored_copy_of_its_record_does(tmp_path):
    recorded = record("delayed", tmp_path, "--seconds 0 --faults runbook --only kill_holder,kill_leader")
    assert broken(recorded) == {}
    for rule, op, change in DOCTORINGS:
        doctored = copied(recorded)
        [it for it in doctored.calls["delayed"] if it["op"] == op and it["outcome"] == "ok"][-1] |= change
        assert rule in broken(doctored), (op, change)
