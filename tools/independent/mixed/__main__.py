"""PYTHONPATH=tools python -m independent.mixed {run,check} FOLDER"""

import argparse
import sys
from pathlib import Path

from harness.report import conclude

from ..record import load
from .checker import check
from .record import record


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m independent.mixed")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record it under faults, and check")
    for command in (run, commands.add_parser("check", help="hold a record to the promises")):
        command.add_argument("folder", type=Path)
    run.add_argument("--seconds", type=float, default=180)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--copies", type=int, choices=[1, 2], default=1, help="with 2, no step may be lost")
    run.add_argument("--placer", choices=["flat", "nested", "direct", "cost"], default="flat")
    run.add_argument("--faults", nargs="+", help="only these kinds, as faults.py names them")
    return parser.parse_args()


def main() -> int:
    args = parse()
    if args.command == "run":
        record(args.folder.resolve(), args.seed, args.seconds, args.copies, args.placer, args.faults)
    return conclude(*check(load(args.folder)[1]))


if __name__ == "__main__":
    sys.exit(main())
