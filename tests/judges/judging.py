"""Making records, and judging doctored copies of them."""

import pickle
import subprocess
import sys
from pathlib import Path

from judge.checks.fault_log import FaultLog
from judge.checks.model import Model
from judge.record import Record, load
from judge.runner import check, options_for
from judge.workloads import WORKLOADS

END = {"op": "end", "start": 1e15, "end": 1e15, "outcome": "ok"}


def record(workloads: str, folder: Path, flags: str) -> Record:
    command = [sys.executable, "-m", "judge", "record", workloads, folder, *flags.split()]
    subprocess.run(command, check=True)
    return load(folder)


def made_up(workload: str, calls: list[dict], site: list[dict], **options) -> Record:
    return Record(options_for([workload], **options), [*site, END], {workload: calls})


def copied(it: Record) -> Record:
    return pickle.loads(pickle.dumps(it))


def broken(it: Record) -> dict[str, list[str]]:
    return check(it)[0]


def model_of(it: Record) -> Model:
    """That of its only workload, which has yet to be checked."""
    ((name, calls),) = it.calls.items()
    return WORKLOADS[name].model(it.options, calls, FaultLog(it.options, it.site))


def pass_a_ceiling(it: Record) -> None:
    peak = next(entry for entry in it.site if entry["op"] == "peak")
    peak["mib"] = peak["ceiling"] + 1
