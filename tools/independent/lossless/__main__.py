"""PYTHONPATH=tools python -m independent.lossless {run,files,record,whole,check} ..."""

import argparse
import json
import sys
from pathlib import Path

import stepwise as sw
from harness.report import conclude

from ..record import new_job
from ..workload import Size
from . import outside
from .checker import check, narrow
from .packing import load, pack
from .record import KINDS, record
from .workload import write_files


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m independent.lossless")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record it under faults, and check")
    files = commands.add_parser("files", help="write the Parquet files for `record --files`")
    remote = commands.add_parser("record", help="only record, on a cluster whose faults come from outside")
    whole = commands.add_parser("whole", help="during a `record`, wait until it may lose another machine")
    judge = commands.add_parser("check", help="hold a record to the promises")
    for command in (run, files, remote, whole, judge):
        command.add_argument("folder", type=Path)
    for command in (run, files, remote):
        command.add_argument("--parameter-tasks", type=int, default=4, help="the shards of each table")
        command.add_argument("--compute-tasks", type=int, default=4, help="the replicas in each write")
    for command in (run, remote):
        command.add_argument("--seconds", type=float, default=120, help="the first tenth has no faults")
        command.add_argument("--seed", type=int, default=1)
    run.add_argument("--machines", type=int, default=8, help="at least four must hold shards")
    remote.add_argument("--connect", required=True, metavar="ADDRESSES")
    remote.add_argument("--credentials", required=True, metavar="DIR", help="a user's folder")
    remote.add_argument("--neighbour", required=True, metavar="DIR", help="another user's, who gets a quota")
    remote.add_argument("--operator", required=True, metavar="DIR", help="the nodes', for quotas and drains")
    remote.add_argument("--files", metavar="LOCATION", help="where every machine has what `files` wrote")
    remote.add_argument("--drain-every", type=float, default=40, metavar="SECONDS")
    whole.add_argument("--wait", type=float, default=outside.MENDING_SECONDS, metavar="SECONDS")
    judge.add_argument("--faults", type=Path, metavar="FILE", help="a line for each: START END, in Unix time")
    return parser.parse_args()


def record_outside(args: argparse.Namespace, size: Size) -> int:
    job = new_job(args.folder, args.connect, str(Path(args.credentials).resolve()), size, args.seed)
    place = {"addresses": job.addresses, "workspace": job.workspace, "credentials": job.credentials}
    (args.folder / "session.json").write_text(json.dumps(place))
    try:
        outside.record(job, args.neighbour, args.operator, args.files, args.seconds, args.drain_every)
    finally:
        pack(args.folder)
    outside.say("the record is complete")
    return 0


def await_whole(args: argparse.Namespace) -> int:
    with sw.connect(**json.loads((args.folder / "session.json").read_text())) as session:
        print(json.dumps(seen := outside.await_whole(session, args.wait)))
    return 0 if seen["whole"] else 1


def judge(folder: Path, faults: Path | None) -> int:
    size, calls = load(folder)
    if faults:
        lines = filter(None, map(str.split, faults.read_text().splitlines()))
        calls = narrow(calls, [(float(start), float(end)) for start, end, *_ in lines])
    return conclude(*check(size, calls))


def main() -> int:
    args = parse()
    if args.command == "check":
        return judge(args.folder, args.faults)
    if args.command == "whole":
        return await_whole(args)
    size = Size(args.parameter_tasks, args.compute_tasks, len(KINDS))
    if args.command == "files":
        write_files(args.folder, size)
        return 0
    if args.command == "record":
        return record_outside(args, size)
    record(args.folder.resolve(), size, args.seed, args.seconds, args.machines)
    return judge(args.folder, None)


if __name__ == "__main__":
    sys.exit(main())
