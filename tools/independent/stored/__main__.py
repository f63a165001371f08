"""PYTHONPATH=tools python -m independent.stored {run,check} FOLDER"""

import argparse
import sys
from pathlib import Path

from harness.report import conclude

from ..workload import Size
from .record import judge, record


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m independent.stored")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster and S3, record them under faults, and check")
    for command in (run, commands.add_parser("check", help="hold a record to the promises")):
        command.add_argument("folder", type=Path)
    run.add_argument("--seconds", type=float, default=180)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--clients", type=int, default=4, help="with 0, nothing else shows that a disk is old")
    run.add_argument("--parameter-tasks", type=int, default=4)
    run.add_argument("--compute-tasks", type=int, default=6)
    run.add_argument("--machines", type=int, default=4)
    return parser.parse_args()


def main() -> int:
    args = parse()
    if args.command == "run":
        size = Size(args.parameter_tasks, args.compute_tasks, args.clients)
        record(args.folder.resolve(), size, args.seed, args.seconds, args.machines)
    return conclude(*judge(args.folder))


if __name__ == "__main__":
    sys.exit(main())
