"""Printing progress and a verdict."""

import json
import os
import sys
import time
from collections.abc import Mapping, Sequence
from typing import NoReturn

SHOWN_VIOLATIONS = 8
SHOWN_CHARACTERS = 1500


def say(text: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} ({time.monotonic():.1f}) {text}", file=sys.stderr, flush=True)


def conclude(violations: Mapping[str, Sequence[object]], summary: Mapping[str, object]) -> int:
    """Prints the first violations of each rule, and the summary as a line of JSON. Returns the exit code."""
    for rule, found in violations.items():
        shown = (str(violation)[:SHOWN_CHARACTERS] for violation in found[:SHOWN_VIOLATIONS])
        print(f"{rule}: {len(found)} violations", *shown, sep="\n    ")
    print(json.dumps({**summary, "violations": sum(map(len, violations.values()))}))
    return 1 if violations else 0


def exit_at_once(status: int) -> NoReturn:
    """Waits for no thread, since a call that hangs must not keep the program from ending."""
    sys.stdout.flush()
    os._exit(status)
