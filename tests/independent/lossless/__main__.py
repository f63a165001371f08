"""PYTHONPATH=tests python -m independent.lossless {run,check} FOLDER"""

import argparse
import json
import sys
from pathlib import Path

from ..record import load
from ..workload import Size
from .checker import check
from .record import KINDS, record


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m independent.lossless")
    parser.add_argument("command", choices=["run", "check"], help="record and check, or only check")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--parameter-tasks", type=int, default=4)
    parser.add_argument("--compute-tasks", type=int, default=4)
    parser.add_argument("--machines", type=int, default=8, help="at least four must hold shards")
    args = parser.parse_args()
    if args.command == "run":
        size = Size(args.parameter_tasks, args.compute_tasks, len(KINDS))
        record(args.folder.resolve(), size, args.seed, args.seconds, args.machines)
    violations, summary = check(*load(args.folder))
    for rule, found in violations.items():
        print(f"{rule}: {len(found)} violations", *(str(it)[:600] for it in found[:4]), sep="\n    ")
    print(json.dumps({**summary, "violations": sum(map(len, violations.values()))}))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
