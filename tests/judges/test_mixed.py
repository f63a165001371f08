"""Mixed work keeps every promise under faults, and each rule sees through a doctored record."""

import dataclasses

from judging import broken, copied, pass_a_ceiling, record

from judge.record import Record
from judge.runner import check
from judge.workloads.mixed.meaning import Meaning


def spoil(rule: str, it: Record) -> None:
    calls = it.calls["mixed"]

    def succeeded(op: str) -> list[dict]:
        return [call for call in calls if call["op"] == op and call["outcome"] == "ok"]

    history = succeeded("history")[-1]["history"]
    standing = dict(history)
    steps = [call for call in succeeded("step") if call["step"] in standing and "train" in call["key"]]
    match rule:
        case "bounded":
            succeeded("save")[-1]["end"] += 31
        case "errors":
            steps[-1]["outcome"] = "StepFailed"
        case "access":
            next(call for call in calls if call.get("intrudes"))["outcome"] = "ok"
        case "progress":
            calls.remove(succeeded("losses")[-1])
        case "no_silent_loss":
            history.remove([steps[-1]["step"], steps[-1]["key"]])
            for loss in succeeded("losses")[-1]["all"]:
                loss["exact"] = True
        case "not_applied":
            for call in calls:
                if call.get("key") == steps[0]["key"]:
                    call["outcome"] = "Unavailable"
        case "order":
            steps[0]["start"] = steps[0]["end"] = steps[-1]["end"] + 1
        case "atomic: an export":
            succeeded("export")[-1]["variables"]["table"] = "0"
        case "lossless":
            it.options = dataclasses.replace(it.options, copies=2)
        case "serial":
            steps[-1]["fetched"]["losses"] = "0"
        case "memory":
            pass_a_ceiling(it)
        case "causes":
            succeeded("save")[-1].update(outcome="Unavailable", start=0, end=1)
        case "atomic: a warm start":
            calls.append({**succeeded("export")[-1], "op": "heir_read", "heir": "0"})


# One test, so that parallel workers do not each make a record.
def test_the_promises_are_kept_and_a_doctored_record_is_caught(tmp_path, monkeypatch):
    recorded = record(
        "mixed", tmp_path, "--seed 1 --seconds 10 --only blink,kill_zone,flip_bits --until-loss"
    )
    violations, summary = check(recorded)
    assert violations == {}
    own = summary["mixed"]
    assert own["plans_with_owners"].get(True) and own["rollbacks"] and own["notes"]["equal export"]

    def is_caught(rule: str) -> bool:
        spoil(rule, doctored := copied(recorded))
        return rule.partition(":")[0] in broken(doctored)

    for rule in ("atomic: an export", "serial", "atomic: a warm start"):
        assert is_caught(rule), rule
    # The other rules need no replay, which takes most of the time.
    monkeypatch.setattr(Meaning, "run_branches", lambda _: ())
    rules = ["bounded", "errors", "access", "progress", "no_silent_loss", "not_applied", "order", "lossless"]
    for rule in [*rules, "memory", "causes"]:
        assert is_caught(rule), rule
    intrusion = next(call for call in recorded.calls["mixed"] if call.get("intrudes"))
    intrusion.update(outcome="Denied", message="the workspace 'mixed' does not belong to the user 'local'")
    assert "access" in broken(recorded)
    recorded.site = [it for it in recorded.site if it["op"] != "harm" or it["kind"] == "store"]
    assert any("accounts for generation" in it for it in broken(recorded)["causes"])
