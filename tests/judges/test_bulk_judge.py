"""The judge of bulk data passes a short run, and each of its rules sees through a doctored record."""

import json
import os
import subprocess
import sys
from pathlib import Path

from independent.bulk.checker import check

TOOLS = Path(__file__).resolve().parents[2] / "tools"


def last(record, op, having="op"):
    return [it for it in record if it["op"] == op and having in it and "error" not in it][-1]


def first(record, op, having="op"):
    return last(record[::-1], op, having)


def flip_a_bit(call):
    call["rows"][1] ^= 1


def answer_late(record, call):
    record.insert(-1, call | {"op": "read", "start": record[-1]["start"], "end": record[-1]["end"]})


DOCTORINGS = [
    ("bounded", lambda it: first(it, "step").update(start=first(it, "step")["end"] - 31)),
    ("errors_have_causes", lambda it: first(it, "read").update(error="Unavailable")),
    ("losses_have_causes", lambda it: first(it, "read").update(error="StepsLost")),
    ("loops_outlast_faults", lambda it: last(it, "fit").update(error="Unavailable")),
    ("loops_are_serial", lambda it: last(it, "twin")["states"][0].update(half=0)),
    ("work_resumes", lambda it: last(it, "fault").update(is_calm=False)),
    ("complete", lambda it: it.remove(last(it, "stopped"))),
    ("once", lambda it: (commits := last(it, "history")["commits"]).append(commits[0])),
    ("not_applied", lambda it: first(it, "step").update(error="Unavailable")),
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
    command = [sys.executable, "-m", "independent.bulk", "run", tmp_path, "--seconds=0", "--only=kill_holder"]
    run = subprocess.run(command, env=os.environ | {"PYTHONPATH": str(TOOLS)}, capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    lines = (tmp_path / "record.jsonl").read_text().splitlines()
    for rule, doctor in DOCTORINGS:
        doctor(record := [json.loads(line) for line in lines])
        assert rule in check(record)[0]
