"""`./run judge`."""

import argparse
import dataclasses
import signal
import sys
import textwrap
import warnings
from pathlib import Path

from harness.network import enter_private_network
from judge.checks.fault_log import declare
from judge.faults import SCHEDULES
from judge.options import Options
from judge.record import load
from judge.report import conclude, exit_at_once
from judge.runner import check, options_for, run
from judge.scenarios import KINDS, SCENARIOS
from judge.workloads import WORKLOADS


def words(text: str) -> list[str]:
    return text.split(",")


def choices() -> str:
    def listed(names: object, indent: int) -> str:
        return textwrap.indent(textwrap.fill(" ".join(names), 96), " " * indent)

    lines = ["workloads, with their usual faults:"]
    lines += [f"  {name:11}{it.__doc__} ({it.defaults['faults']})" for name, it in WORKLOADS.items()]
    lines += ["", "schedules, with their kinds of fault:"]
    for name, schedule in SCHEDULES.items():
        lines += [f"  {name:11}{schedule.__doc__.splitlines()[0]}", listed(schedule.KINDS, 13)]
    parts = [f"kinds of fault in {name}:\n{listed(kinds, 2)}" for name, kinds in KINDS.items()]
    return "\n".join([*lines, "scenarios:", listed(SCENARIOS, 2), *parts])


def parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("./run judge", description="Checks the promises on real processes.")
    commands = parser.add_subparsers(dest="command", required=True)
    page = {"epilog": choices(), "formatter_class": argparse.RawDescriptionHelpFormatter}
    for name, text in (("run", "record workloads under faults, and check"), ("record", "only record")):
        add = commands.add_parser(name, help=text, argument_default=argparse.SUPPRESS, **page).add_argument
        add("workloads", type=words, help="with commas between; the first chooses the cluster and defaults")
        add("folder", type=Path, help="an empty one, for the record and the nodes' logs")
        for field in dataclasses.fields(Options)[1:]:
            kind = field.metadata["type"]
            how = {bool: {"action": argparse.BooleanOptionalAction}, list: {"type": words}}
            add(
                f"--{field.name.replace('_', '-')}",
                help=field.metadata["help"],
                **how.get(kind, {"type": kind}),
            )
    add = commands.add_parser("check", help="hold a record to the promises").add_argument
    add("folder", type=Path)
    add("--declared", type=Path, metavar="FILE", help="faults from outside: START END [KIND], in Unix time")
    return parser


def chosen(given: dict) -> Options:
    if unknown := set(given["workloads"]) - set(WORKLOADS):
        raise ValueError(f"there is no workload named {', '.join(sorted(unknown))}")
    options = options_for(**given)
    if options.faults not in SCHEDULES | SCENARIOS:
        raise ValueError(f"there is no schedule or scenario named {options.faults}")
    kinds = KINDS.get(options.faults) or getattr(SCHEDULES.get(options.faults), "KINDS", ())
    if unknown := set(options.only or ()) - set(kinds):
        raise ValueError(f"{options.faults} has no fault named {', '.join(sorted(unknown))}")
    if not 1 <= options.machines <= options.parameter_tasks + options.compute_tasks and not options.connect:
        raise ValueError(f"those tasks cannot make {options.machines} machines")
    if len({bool(options.connect), bool(options.authority), options.faults == "outside"}) > 1:
        raise ValueError("--connect, --authority and faults from outside go together")
    return options


def main() -> int:
    given = vars((command := parser()).parse_args())
    verb, folder = given.pop("command"), given.pop("folder").resolve()
    if verb != "check":
        try:
            options = chosen(given)
        except ValueError as error:
            command.error(str(error))
        if folder.exists() and any(folder.iterdir()):
            command.error(f"{folder} is not empty")
        if options.links and not options.s3:
            enter_private_network()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        warnings.simplefilter("ignore")
        run(folder, options)
    if verb == "record":
        return 0
    record = load(folder)
    if declared := given.get("declared"):
        lines = filter(None, map(str.split, declared.read_text().splitlines()))
        record = declare(record, [(float(start), float(end), *kind[:1]) for start, end, *kind in lines])
    return conclude(*check(record))


if __name__ == "__main__":
    exit_at_once(main())
