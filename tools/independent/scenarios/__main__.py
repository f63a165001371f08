"""PYTHONPATH=tools python -m independent.scenarios {run,check} ..."""

import argparse
import json
from pathlib import Path

from harness.network import enter_private_network
from harness.report import conclude, exit_at_once

from . import catalog, half_faults, hostile, imported, long_work, loops, meaning, operations, room, stores
from .checker import check
from .site import Site

SCENARIOS = {
    scenario.__name__: scenario
    for module in (
        catalog,
        half_faults,
        hostile,
        imported,
        long_work,
        loops,
        meaning,
        operations,
        room,
        stores,
    )
    for scenario in module.SCENARIOS
}


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m independent.scenarios")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a cluster, record one scenario, and check")
    run.add_argument("scenario", choices=SCENARIOS)
    run.add_argument("--seed", type=int, default=1)
    for command in (run, commands.add_parser("check", help="hold a record to the promises")):
        command.add_argument("folder", type=Path)
    args = parser.parse_args()
    if args.command == "run":
        enter_private_network()
        Site(args.folder.resolve(), args.seed).play(SCENARIOS[args.scenario])
    lines = (args.folder / "record.jsonl").read_text().splitlines()
    return conclude(*check([json.loads(line) for line in lines]))


if __name__ == "__main__":
    exit_at_once(main())
