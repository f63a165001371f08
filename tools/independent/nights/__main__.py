"""PYTHONPATH=tools python -m independent.nights {run,check} FOLDER"""

import argparse
import contextlib
import warnings
from pathlib import Path

from harness import inject
from harness.cluster import Cluster
from harness.network import enter_private_network, open_network
from harness.report import conclude, exit_at_once
from harness.threads import at_work

from .checker import check
from .faults import KINDS, SETTLE_SECONDS, Faults
from .keepers import Evaluator, Keeper
from .loops import Meddler, Nightly
from .record import USER, Client, Record, load
from .stores import Bucket, Folder

CALLS = "calls.jsonl"
MACHINES = [(1, 0), (1, 0), (1, 0), (0, 1), (0, 1)]


def record(folder: Path, seed: int, seconds: float, kinds: list[str], is_s3: bool) -> None:
    (files := folder / "files").mkdir(parents=True)
    calls = Record(folder / CALLS)
    with contextlib.ExitStack() as stack:
        store = Bucket(folder / "s3", stack) if is_s3 else Folder(folder / "cluster" / "store")
        cluster = Cluster(folder / "cluster", open_network(), 3, None, store.url)
        stack.callback(cluster.close)
        for index, counts in enumerate(MACHINES):
            cluster.agent_flags = [f"--read-root={files}", f"--ready-file={folder}/machine-{index}.ready"]
            cluster.add_machine(*counts)
        cluster.credentials_of(USER)
        cluster.wait_until_up()

        def pair(kind: type, stem: str) -> list:
            return [kind(cluster, calls, files, seed, f"{stem}{copies}", copies) for copies in (1, 2)]

        keepers, evaluators = pair(Keeper, "prod"), pair(Evaluator, "prod")
        for keeper, evaluator in zip(keepers, evaluators, strict=True):
            keeper.store, evaluator.keeper = store.direct_url, keeper
        faults = Faults(cluster, store, calls, folder, seed)
        faults.clients = [*keepers, *pair(Nightly, "month"), *pair(Meddler, "meddled")]
        with at_work([*faults.clients, *evaluators], Client.work, patience=SETTLE_SECONDS):
            faults.run(seconds, kinds)
        names = [it["name"] for it in faults.status()["workspaces"]]
        calls.note("leftovers", workspaces=[it for it in names if it.startswith("evaluation-")])
        with calls.call("fault", kind="the store alone", may_lose=(1, 2), resumed=True) as entry:
            heal = inject.kill(cluster.nodes)
            inject.swap_disks(dict.fromkeys(cluster.masters))
            heal()
            entry["resumed"] = all(keeper.insist(keeper.survey) for keeper in keepers)
        calls.note("end", panics=cluster.panics())


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m independent.nights")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record it under faults, and check")
    judge = commands.add_parser("check", help="hold a record to the promises")
    for command in (run, judge):
        command.add_argument("folder", type=Path)
    run.add_argument("--seconds", type=float, default=300)
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--s3", action="store_true", help="use SeaweedFS, and so cut no links")
    run.add_argument("--faults", nargs="+", choices=KINDS, default=list(KINDS), help="only these kinds")
    args = parser.parse_args()
    if args.command == "run":
        if not args.s3:
            enter_private_network()
        warnings.simplefilter("ignore")
        record(args.folder.resolve(), args.seed, args.seconds, args.faults, args.s3)
    return conclude(*check(load(args.folder / CALLS)))


if __name__ == "__main__":
    exit_at_once(main())
