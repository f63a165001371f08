"""PYTHONPATH=tools python -m independent.bulk {run,check} FOLDER"""

import argparse
import json
import warnings
from pathlib import Path

from harness.cluster import running
from harness.network import enter_private_network
from harness.report import conclude, exit_at_once
from harness.threads import at_work

from . import faults, model
from .checker import check
from .clients import Client, Mover, Reader, Record, Saver, Trainer, Writer

MACHINES = [(1, 0), (1, 0), (1, 0), (2, 0), (0, 4), (0, 4)]
CLIENTS = (Writer, Writer, Reader, Reader, Mover, Saver, Trainer)


def run(folder: Path, seed: int, seconds: float, only: str) -> None:
    warnings.simplefilter("ignore")
    with running(folder / "cluster", MACHINES) as cluster:
        record = Record(folder)
        clients = [
            kind(cluster, record, "fit-" * (kind is Trainer) + name, f"{name}-{index}", seed)
            for name in model.COPIES
            for index, kind in enumerate(CLIENTS)
        ]
        for client in clients:
            client.turn()
        with at_work(clients, Client.work, faults.CALM_SECONDS):
            faults.strike(cluster, record, clients, seed, seconds, only)
        for client in {it.workspace: it for it in clients if isinstance(it, Reader | Trainer)}.values():
            client.attempt(client.survey)
        record.note("end", clients=len(clients), probes=cluster.probes())


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m independent.bulk")
    parser.add_argument("command", choices=["run", "check"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--only", default="", metavar="WORD", help="use the faults whose names have this")
    args = parser.parse_args()
    if args.command == "run":
        enter_private_network()
        run(args.folder.resolve(), args.seed, args.seconds, args.only)
    lines = (args.folder / "record.jsonl").read_text().splitlines()
    return conclude(*check([json.loads(line) for line in lines]))


if __name__ == "__main__":
    exit_at_once(main())
