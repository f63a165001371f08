"""PYTHONPATH=tools python -m independent.mixed {run,record,check} FOLDER"""

import argparse
import sys
import time
from pathlib import Path

from harness.causes import read_causes
from harness.cluster import Access
from harness.network import enter_private_network
from harness.report import conclude

from ..record import load
from .checker import check
from .clients import Site
from .record import record, working
from .shapes import SHAPES


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m independent.mixed")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record it under faults, and check")
    remote = commands.add_parser("record", help="only record, on a cluster whose faults come from outside")
    judge = commands.add_parser("check", help="hold a record to the promises")
    for command in (run, remote, judge):
        command.add_argument("folder", type=Path)
    for command in (run, remote):
        command.add_argument("--seconds", type=float, default=180)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument(
            "--copies", type=int, choices=[1, 2], default=1, help="with 2, no step may be lost"
        )
        command.add_argument("--placer", choices=["flat", "nested", "direct", "cost"], default="flat")
        command.add_argument("--shape", choices=list(SHAPES), default="small", help="see shapes.py")
        command.add_argument("--hostile", action="store_true", help="other users attack in nine more ways")
    run.add_argument("--faults", nargs="+", help="only these kinds, as faults.py names them")
    run.add_argument("--links", action="store_true", help="use network namespaces, and cut links too")
    remote.add_argument("--connect", required=True, metavar="ADDRESSES")
    remote.add_argument("--authority", required=True, type=Path, metavar="DIR", help="to make users from")
    remote.add_argument("--store", required=True, help="the cluster's, to read checkpoints back from")
    judge.add_argument(
        "--faults", type=Path, metavar="FILE", help="a line for each: START END KIND, in Unix time"
    )
    return parser.parse_args()


def record_outside(args: argparse.Namespace) -> None:
    args.folder.mkdir(parents=True)
    cluster = Access(args.connect, args.authority, args.store)
    site = Site(cluster, args.folder, args.seed, args.copies, args.placer, SHAPES[args.shape])
    with working(site, args.shape, args.hostile):
        print(f"{time.time():.1f} faults may begin", flush=True)
        time.sleep(args.seconds)


def outside_faults(file: Path, calls: list[dict]) -> list[dict]:
    """The faults in a file, as if a client had recorded them."""
    (offset,) = (call["start"] - call["unix"] for call in calls if call["op"] == "begin")
    lines = map(str.split, file.read_text().strip().splitlines())
    return [
        {
            "op": "fault",
            "kind": kind,
            "outcome": "ok",
            "start": float(start) + offset,
            "end": float(end) + offset,
        }
        for start, end, kind in lines
    ]


def main() -> int:
    args = parse()
    if args.command == "record":
        record_outside(args)
        return 0
    if args.command == "run":
        if args.links:
            enter_private_network()
        work = (args.seed, args.seconds, args.copies, args.placer, args.faults)
        record(args.folder.resolve(), *work, shape=args.shape, hostile=args.hostile)
    calls = load(args.folder)[1]
    if args.command == "check" and args.faults:
        calls += outside_faults(args.faults, calls)
    return conclude(*check(calls, causes=read_causes(args.folder)))


if __name__ == "__main__":
    sys.exit(main())
