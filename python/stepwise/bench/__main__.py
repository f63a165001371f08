"""`stepwise bench`."""

from __future__ import annotations

import argparse
import dataclasses
import json
import os
import signal
import sys
from collections.abc import Callable, Sequence
from typing import Any

import stepwise as sw
from stepwise.bench import BENCHMARKS, Options, run, verify_record
from stepwise.bench.harness import STUDIES
from stepwise.bench.hostile import ATTACKS
from stepwise.bench.irregular import FAMILIES


def _number(kind: type, allowed: Callable[[Any], bool], wanted: str) -> Callable[[str], Any]:
    def number(text: str) -> Any:
        if not allowed(value := kind(text)):
            raise argparse.ArgumentTypeError(f"{text} is not {wanted}")
        return value

    return number


def _executable(path: str) -> str:
    if not (os.path.isfile(path) and os.access(path, os.X_OK)):
        raise argparse.ArgumentTypeError(f"'{path}' is not an executable")
    return path


COUNT = _number(int, lambda n: n > 0, "1 or more")
WHOLE = _number(int, lambda n: 0 <= n < 2**48, "from 0 to 2**48")
POSITIVE = _number(float, lambda x: 0 < x < float("inf"), "above 0")
PERIOD = _number(float, lambda x: x >= 0, "0 or more")
SHARE = _number(float, lambda x: 0 <= x <= 1, "from 0 to 1")


def parser() -> argparse.ArgumentParser:
    """Each flag sets the field of `Options` that has its name."""
    benchmarks = BENCHMARKS | STUDIES
    parser = argparse.ArgumentParser(
        "stepwise bench",
        description="Runs a benchmark, by default at full size on a cluster that it starts on this box.",
        epilog="benchmarks:\n" + "\n".join(f"  {name:15}{job.__doc__}" for name, job in benchmarks.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("name", choices=benchmarks)
    either = argparse.BooleanOptionalAction

    add = parser.add_argument_group("the cluster").add_argument
    add("--parameter-tasks", type=COUNT, metavar="P", help="default 80, or all those of --connect")
    add("--compute-tasks", type=COUNT, metavar="C", help="default 400, or all those of --connect")
    add("--machines", type=COUNT, metavar="M", help="default: one for every 8 tasks")
    add("--masters", type=COUNT, metavar="N", help="default %(default)s")
    add("--spares", type=WHOLE, metavar="N", help="machines held in reserve; default 0, or 2 with --faults")
    add("--tls", action=either, help="on by default")
    add("--data", metavar="FOLDER", help="for the nodes' data; by default a temporary one")
    add("--store", metavar="URL", help="a folder or s3://bucket/prefix for checkpoints")
    add(
        "--connect",
        metavar="ADDRESSES",
        help="use a running cluster, in a workspace that is dropped at the end",
    )
    add("--credentials", metavar="FOLDER", help="a user's, for --connect")
    add(
        "--wait",
        type=PERIOD,
        metavar="S",
        help="how long --connect may wait for a leader, and for P and C tasks",
    )

    add = parser.add_argument_group("the job").add_argument
    add("--shard-mb", type=POSITIVE, metavar="MB", help="the size of each shard of the table; default 50")
    add("--disk", metavar="FOLDER", help="where the parameter tasks of a local cluster may keep rows")
    add(
        "--memory-share",
        type=POSITIVE,
        metavar="SHARE",
        help="of larkspur's shards that their tasks have memory for; every row is written first",
    )
    add("--copies", type=int, choices=[1, 2], help="of each shard; default 1, or 2 with --faults or --churn")
    add(
        "--input",
        choices=["generated", "feed", "parquet"],
        help="made in the towers (default), fed by the client, or read by the towers from files",
    )
    add("--input-folder", metavar="FOLDER", help="where to write those files for the run; default: temporary")
    add("--write-input", action="store_true", help="only write the files of dlrm or tables in --input-folder")
    add("--keep-input", action="store_true", help="use the files that --write-input has put on every machine")
    add("--keyed", type=COUNT, metavar="N", help="use a table by key, which admits a key after N sightings")
    add("--delay", type=WHOLE, metavar="K", help="apply each gradient K steps late, which is another job")
    add("--delay-after", type=WHOLE, metavar="N", help="the steps before that delay begins; default 0")
    add("--ids", choices=["zipf", "drifting", "uniform"], help="how larkspur's are drawn; default zipf")
    add("--hot", choices=["key", "shard"], help="move most ids onto one row, or into one shard")
    add("--hot-share", type=SHARE, metavar="SHARE", help="of ids that --hot moves; default %(default)s")
    add("--most-rows", type=COUNT, metavar="N", help="in a table of dlrm or tables; default %(default)s")
    add("--tables", type=COUNT, metavar="N", help="how many the benchmark tables has; default %(default)s")
    add("--examples", type=COUNT, metavar="N", help="in a tower of dlrm or tables; default %(default)s")
    add("--parts", action="store_true", help="sum the bags of dlrm's five largest tables in parts")
    add("--transfer-dtype", choices=["float32", "bfloat16"], help="of dlrm or tables; default %(default)s")
    add("--family", choices=FAMILIES, help="of irregular; default %(default)s")
    add("--seed", type=WHOLE, help="of the data and the first weights; default %(default)s")
    add(
        "--placer",
        choices=["cost", "greedy", "round_robin", "hand", "direct", "striped", "flat", "nested"],
        help="default %(default)s; hand is for irregular",
    )
    add(
        "--fewer-machines",
        action="store_true",
        help="let the planner leave out machines that would slow larkspur or its variations",
    )
    add("--machines-used", type=COUNT, metavar="N", help="run replicas on at most so many machines")
    add("--owners", type=COUNT, metavar="N", help="of a flat or nested exchange")
    add("--owners-on", choices=["replicas", "idle"], help="the machines that those are")
    add("--cover", choices=["none", "pairs", "backups"], help="what repeats a late machine's replicas")
    add("--users", type=COUNT, metavar="N", help="in the crowd, or clients in the swarm; default %(default)s")
    add(
        "--old-files",
        type=COUNT,
        metavar="N",
        help="that online reads before it is timed; default %(default)s",
    )
    add("--rate", type=COUNT, metavar="N", help="examples that land for online a second; default %(default)s")
    add("--hostile", action="store_true", help="add users to the crowd who attack the cluster in nine ways")
    add("--attacks", nargs="+", choices=ATTACKS, metavar="NAME", help="only these of them: %(choices)s")

    the_run = parser.add_argument_group("the run")
    add, add_night = the_run.add_argument, the_run.add_mutually_exclusive_group().add_argument
    add(
        "--seconds", type=POSITIVE, metavar="S", help="how long to train; default 65, unless --steps is given"
    )
    add("--steps", type=COUNT, metavar="N", help="stop after this many")
    add("--in-flight", type=COUNT, metavar="N", help="steps under way at once; default %(default)s")
    add(
        "--save-every",
        type=PERIOD,
        metavar="S",
        help="seconds between checkpoints; default 30, and 0 for none",
    )
    add_night(
        "--faults",
        action="store_true",
        help="the bad night, of 300 s unless told: a compute machine goes at 20%%, a parameter machine at "
        "40%% and the leader at 60%%, and one is slow from 75%% to 90%%; with --connect, that is up to you",
    )
    add_night(
        "--churn",
        action="store_true",
        help="preemptible machines, for 300 s unless told: one is killed every 10 s and replaced 5 s later, "
        "and a fifth of the compute machines half way through; with --connect, that is up to you",
    )
    add_night(
        "--rolling",
        action="store_true",
        help="restart every machine and master in turn, with SIGTERM, over 300 s unless told; "
        "with --connect, that is up to you",
    )
    add(
        "--slow-share",
        type=SHARE,
        metavar="SHARE",
        help="of the compute machines, to hold to half speed from 20%% of the run on",
    )
    add("--upgrade-to", type=_executable, metavar="FILE", help="what the nodes of --rolling come back as")
    add("--final-save", action="store_true", help="save once more, after the timed run")
    add("--verify", action="store_true", help="replay serially, and compare every fetch and variable")
    add("--hash", action="store_true", help="give a hash of the final variables, as nights and --verify do")
    add("--record", metavar="FILE", help="write the order, and hashes of the fetches and variables")
    add(
        "--record-mb",
        type=POSITIVE,
        metavar="MB",
        help="--record hashes evenly spaced rows of a larger variable, and so do --verify and --hash if it "
        "is also over 4 GB; default 256",
    )
    add("--verify-record", metavar="FILE", help="run nothing, but check such a file against a serial replay")
    add("--trace", metavar="FILE", help="trace a few steps of the run, and show their critical path")
    add("--watch", action="store_true", help="meanwhile, load it as a dashboard and Prometheus would")
    add("--explain", action="store_true", help="show the plan")
    add("--progress", action=either, help="by default shown on a terminal")
    add("--json", action="store_true", help="print the figures as one object, on the last line")
    parser.set_defaults(**{field.name: field.default for field in dataclasses.fields(Options)})
    return parser


def main(arguments: Sequence[str] | None = None) -> int:
    """Returns 0 unless the run fails or differs from the serial one."""
    settings = vars(parser().parse_args(arguments))
    as_json, recorded = settings.pop("json"), settings.pop("verify_record")

    def show(found: dict[str, Any]) -> None:
        lines = [json.dumps(found)] if as_json else [f"{key:32}{value}" for key, value in found.items()]
        print(*lines, sep="\n", flush=True)

    try:
        found = verify_record(recorded, settings["progress"]) if recorded else run(Options(**settings), show)
    except (sw.Error, OSError) as error:
        print(f"stepwise bench: {type(error).__name__}: {error}", file=sys.stderr)
        if as_json:
            print(json.dumps({"error": type(error).__name__, "message": str(error)}))
        return 1
    except KeyboardInterrupt:
        return 130
    show(found)
    return 1 if found["verified"] is False else 0


if __name__ == "__main__":
    # A run that a time limit ends still prints its figures, and drops its workspace.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main())
