"""PYTHONPATH=tools python -m independent.turnover {run,check} FOLDER"""

import argparse
import contextlib
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.report import conclude
from harness.threads import at_work

from .checker import BOUND_SECONDS, check
from .clients import Client, Record, cast, load
from .faults import KINDS, Faults

CALLS = "calls.jsonl"


def record(folder: Path, seed: int, seconds: float, kinds: list[str]) -> None:
    folder.mkdir(parents=True)
    with (
        contextlib.closing(Record(folder / CALLS)) as calls,
        contextlib.closing(Faults(folder, calls, seed)) as faults,
    ):
        faults.start_cluster()
        faults.clients = clients = cast(faults.cluster, calls, seed)
        with at_work(clients, Client.work, patience=3 * BOUND_SECONDS):
            faults.run(seconds, kinds)
        faults.strike("stop_and_lose_log")
        with ThreadPoolExecutor(len(clients)) as threads:
            list(threads.map(Client.survey, clients))
        calls.call("panics", lambda: None, found=[it for each in faults.clusters for it in each.panics()])


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m independent.turnover")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record it under faults, and check")
    judge = commands.add_parser("check", help="hold a record to the promises")
    for command in (run, judge):
        command.add_argument("folder", type=Path)
    run.add_argument("--seconds", type=float, default=180)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--faults", nargs="+", choices=KINDS, default=KINDS, help="only these kinds")
    args = parser.parse_args()
    if args.command == "run":
        record(args.folder.resolve(), args.seed, args.seconds, args.faults)
    return conclude(*check(load(args.folder / CALLS)))


if __name__ == "__main__":
    sys.exit(main())
