"""PYTHONPATH=tools python -m judge.workloads.lossless {files,whole} FOLDER

These help whoever makes the faults of a run with `--connect`.
"""

import argparse
import json
import sys
from pathlib import Path

from harness.cluster import Access
from judge.record import OPTIONS, read
from judge.workloads.job import Size

from .sights import MENDING_SECONDS, await_whole
from .workload import write_files


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m judge.workloads.lossless")
    commands = parser.add_subparsers(dest="command", required=True)
    files = commands.add_parser("files", help="write the Parquet files for --files")
    whole = commands.add_parser("whole", help="during a run, wait until it may lose another machine")
    for command in (files, whole):
        command.add_argument("folder", type=Path)
    files.add_argument("--compute-tasks", type=int, default=4, help="the replicas in each write")
    whole.add_argument("--wait", type=float, default=MENDING_SECONDS, metavar="SECONDS")
    args = parser.parse_args()
    if args.command == "files":
        write_files(args.folder, Size(shards=1, replicas=args.compute_tasks, clients=0))
        return 0
    options = json.loads((args.folder / OPTIONS).read_text())
    (source,) = (it for it in read(args.folder / "lossless/inspector.jsonl") if it["op"] == "source")
    cluster = Access(options["connect"], Path(options["authority"]), options["store"])
    with cluster.session(source["workspace"], user="ada") as session:
        print(json.dumps(seen := await_whole(session, args.wait)))
    return 0 if seen["whole"] else 1


if __name__ == "__main__":
    sys.exit(main())
