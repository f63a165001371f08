"""`./run chaos`."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import shutil
import signal
import sys
import tempfile
import textwrap
import time
from pathlib import Path
from typing import Any

import stepwise as sw
from chaos import records
from chaos.check import check
from chaos.faults import FAULTS, MOVES, ON_NO_MACHINE, ON_ONE_MACHINE
from chaos.load import Load
from chaos.storms import Storms
from chaos.workload import HOT_WIDTH, Shape
from harness.cluster import Cluster, layout
from harness.memory import watching
from harness.network import enter_private_network, open_network
from stepwise._session.base import PLACERS
from stepwise.bench.hostile import TASK_BYTES, Attackers

PROBES = "probes.json"
EXAMPLES = """examples:
  ./run chaos --seed 7 --seconds 120
  ./run chaos --faults 100 --only kill_leader,cut_between_workers
  ./run chaos --survivable --width 50000   # failovers, rebuilds and moves, with no step lost
  ./run chaos --connect a:7400,b:7400,c:7400 --record night --seconds 600   # the faults are up to you
  ./run chaos --check night

faults:
""" + textwrap.fill(" ".join(FAULTS), 100, initial_indent="  ", subsequent_indent="  ")


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "./run chaos",
        description="Puts a cluster under load and faults, and checks what its clients saw.",
        epilog=EXAMPLES,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    for flag, kind, default, text in (
        ("--seed", int, 0, "chooses the faults and the work"),
        ("--seconds", float, None, "go on for at least this long [default: 60, unless --faults is given]"),
        ("--faults", int, 0, "go on for at least this many faults"),
        ("--longest-fault", float, 40, "the most seconds that a fault lasts"),
        ("--parameter-tasks", int, 4, "also the shards of the widest workspace"),
        ("--compute-tasks", int, 6, "also the replicas of the widest workspace"),
        ("--machines", int, 5, "how many machines to pose as"),
        ("--masters", int, 3, "3 or 5"),
        ("--shard-grace", float, 20, "the seconds before an unreachable shard causes a rollback"),
        ("--workspaces", int, 3, "each is narrower than the one before"),
        ("--width", int, 4, "the floats in a row; thousands make transfers and checkpoints large"),
        ("--clients", int, 3, "processes for each workspace"),
    ):
        suffix = "" if default is None else f" [default: {default}]"
        parser.add_argument(flag, type=kind, default=default, metavar="N", help=text + suffix)
    add = parser.add_argument
    add("--copies", type=int, choices=[1, 2], help="of each shard; with either, shards are also moved about")
    add("--survivable", action="store_true", help="2 copies, one machine harmed at a time, and no step lost")
    add("--hostile", action="store_true", help="meanwhile, other users attack the cluster in nine ways")
    add("--hot", action="store_true", help="train on wide rows of one shard, so that it is cut and spread")
    add("--placer", choices=PLACERS, default="cost", help="for training; flat and nested give rows owners")
    parser.add_argument("--only", type=lambda text: text.split(","), metavar="FAULTS", help="use just these")
    parser.add_argument("--connect", metavar="ADDRESSES", help="load a running cluster, and inject no faults")
    parser.add_argument("--record", type=Path, metavar="FOLDER", help="keep the records and logs here")
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check what was recorded there")
    parser.add_argument("--json", action="store_true", help="end with the report as one line of JSON")
    return parser


def parse() -> argparse.Namespace:
    options = (command := parser()).parse_args()
    tasks = (options.parameter_tasks, options.compute_tasks)
    if min(*tasks, options.machines, options.masters, options.workspaces, options.clients, options.width) < 1:
        command.error("every count must be 1 or more")
    if not options.connect and options.machines > sum(tasks):
        command.error(f"{sum(tasks)} tasks cannot make {options.machines} machines")
    if unknown := set(options.only or ()) - set(FAULTS):
        command.error(f"there is no fault named {', '.join(sorted(unknown))}")
    if options.record and options.record.exists() and any(options.record.iterdir()):
        command.error(f"{options.record} is not empty")
    if options.survivable:
        options.copies, options.only = 2, options.only or [*ON_ONE_MACHINE, *ON_NO_MACHINE]
        if beyond := set(options.only) - {*ON_ONE_MACHINE, *ON_NO_MACHINE}:
            command.error(f"copies cannot be sure to survive {', '.join(sorted(beyond))}")
    if options.hostile and options.connect:
        command.error("hostile users need credentials of their own, and so a cluster that is started here")
    if options.copies == 2 and options.machines < 2:
        command.error("two copies need two machines")
    options.only = options.only or [kind for kind in FAULTS if options.copies or kind not in MOVES]
    if options.seconds is None:
        options.seconds = 0 if options.faults else 60
    return options


def shapes(options: argparse.Namespace) -> list[Shape]:
    """The first workspace uses every task. Narrower ones go on while a shard that they lack is away."""
    return [
        Shape(
            -(-options.parameter_tasks // 2**index),
            -(-options.compute_tasks // 3**index),
            max(options.width, HOT_WIDTH) if options.hot else options.width,
            options.copies or 1,
            options.hot,
            options.placer,
        )
        for index in range(options.workspaces)
    ]


def load_running_cluster(options: argparse.Namespace, folder: Path) -> None:
    """Creating the file `stop` in the folder ends it early."""
    end = time.monotonic() + options.seconds
    with contextlib.closing(
        Load(options.connect, folder, shapes(options), options.clients, options.seed)
    ) as load:
        while time.monotonic() < end and not (folder / records.STOP).exists():
            load.tend()
            time.sleep(0.05)
        load.finish()


def storm_own_cluster(options: argparse.Namespace, folder: Path) -> None:
    network = open_network()
    kinds = [kind for kind in options.only if network.can_cut or not FAULTS[kind].cuts]
    if not network.can_cut:
        say("no links will be cut: that takes unshare, nsenter, ip and the right to make a network namespace")
    kinds = [kind for kind in kinds if network.can_impair or not FAULTS[kind].impairs]
    if not network.can_impair:
        say("no links will be slow or lossy: that also takes tc, and a kernel with HTB and u32 filters")
    if not kinds:
        raise sw.LaunchError("none of the faults asked for can be made here")
    with contextlib.ExitStack() as stack:
        cluster = Cluster(folder / "cluster", network, options.masters, options.shard_grace)
        stack.callback(cluster.close)
        if options.hostile:
            cluster.agent_flags = [f"--{kind}-memory={TASK_BYTES}" for kind in ("parameter", "compute")]
        for counts in layout(options.parameter_tasks, options.compute_tasks, options.machines):
            cluster.add_machine(*counts)
        cluster.wait_until_up()
        os.environ["STEPWISE_CREDENTIALS"] = str(cluster.credentials)

        def wrap(command: list[str]) -> list[str]:
            return network.wrap(cluster.client_host, command)

        load = Load(cluster.address, folder, shapes(options), options.clients, options.seed, wrap)
        stack.callback(load.close)
        recorder = records.Recorder(folder / records.FAULTS)
        if options.hostile:
            stack.enter_context(watching(cluster, lambda peaks: recorder.write("memory", peaks=peaks)))
            attackers = Attackers(cluster.address, cluster.credentials_of, wrap=wrap)
            stack.callback(lambda: say(f"the hostile users got {attackers.stop()}"))
        storms = Storms(
            cluster, load, recorder, options.seed, kinds, options.longest_fault, say, options.survivable
        )
        storms.run(options.seconds, options.faults)
        load.finish()
        if options.hot:
            say(f"hot shards were balanced {cluster.balancings()} times")
        (folder / PROBES).write_text(json.dumps(cluster.probes()))
        for node, line in cluster.panics():
            recorder.write("death", node=node, message=line)


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} ({time.monotonic():.1f}) {text}", file=sys.stderr)


def show(report: dict[str, Any]) -> None:
    print(*report["first_violations"], sep="\n", end="\n" if report["violations"] else "")
    print(
        f"{report['steps']} steps, {report['faults']} faults, {report['violations']} violations; "
        f"the longest wait was {report['longest_wait_seconds']} s"
    )


def main() -> int:
    options = parse()
    if not options.check and not options.connect:
        enter_private_network()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    folder = (options.check or options.record or Path(tempfile.mkdtemp(prefix="stepwise-chaos-"))).absolute()
    if not options.check:
        (load_running_cluster if options.connect else storm_own_cluster)(options, folder)
    report = check(folder)
    if (folder / PROBES).exists():
        report["probes"] = json.loads((folder / PROBES).read_text())
    if report["violations"]:
        say(f"the records are in {folder}")
    elif not options.check and not options.record:
        shutil.rmtree(folder)
    show(report)
    if options.json:
        print(json.dumps(report))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except sw.Error as error:
        sys.exit(f"./run chaos: {error}")
