"""PYTHONPATH=tools python -m independent {run,record,check} FOLDER"""

import argparse
import sys
import time
from pathlib import Path

from harness.causes import read_causes
from harness.report import conclude

from .checker import check
from .faults import WEIGHTS
from .record import load, new_job, record, record_locally
from .workload import Size


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m independent")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record it under faults, and check")
    remote = commands.add_parser("record", help="only record, on a cluster whose faults come from outside")
    for command in (run, remote, commands.add_parser("check", help="hold a record to the promises")):
        command.add_argument("folder", type=Path)
    for command in (run, remote):
        command.add_argument("--seconds", type=float, default=120)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--clients", type=int, default=6)
        command.add_argument("--parameter-tasks", type=int, default=4, help="the shards of each variable")
        command.add_argument("--compute-tasks", type=int, default=6, help="the replicas in each step")
    run.add_argument("--machines", type=int, default=4)
    run.add_argument("--shard-grace", type=float, default=6, help="a long one brings out Unavailable")
    run.add_argument("--hold", type=float, default=0, help="the least seconds that each fault lasts")
    run.add_argument("--faults", nargs="+", choices=list(WEIGHTS), help="only these kinds")
    remote.add_argument("--connect", required=True, metavar="ADDRESSES")
    remote.add_argument("--credentials", metavar="DIR", help="a user's folder")
    remote.add_argument("--intruder", metavar="DIR", help="another user's folder, who must be kept out")
    return parser.parse_args()


def main() -> int:
    args = parse()
    if args.command != "check":
        size = Size(args.parameter_tasks, args.compute_tasks, args.clients)
    if args.command == "record":
        job = new_job(args.folder, args.connect, args.credentials, size, args.seed)
        record(job, lambda: time.sleep(args.seconds), args.intruder)
        return 0
    if args.command == "run":
        record_locally(
            args.folder,
            size,
            args.seed,
            args.seconds,
            args.machines,
            args.faults,
            args.shard_grace,
            args.hold,
        )
    return conclude(*check(*load(args.folder), read_causes(args.folder)))


if __name__ == "__main__":
    sys.exit(main())
