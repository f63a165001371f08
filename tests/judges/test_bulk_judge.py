"""The judge of bulk data passes a short run, and each of its rules sees through a doctored record."""

from judging import broken, copied, record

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


DOCTORINGS = [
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


def test_a_run_passes_and_no_doctored_copy_of_its_record_does(tmp_path):
    recorded = record("bulk", tmp_path, "--seconds 0 --only kill_holder,kill_holder_agent,kill_holder_task")
    assert broken(copied(recorded)) == {}
    for rule, doctor in DOCTORINGS:
        doctored = copied(recorded)
        doctor(doctored.calls["bulk"] + doctored.site)
        assert rule in broken(doctored)
