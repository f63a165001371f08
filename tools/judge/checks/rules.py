"""Stating rules over calls, and keeping what breaks them."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from judge.checks.fault_log import FaultLog
from judge.options import Options

BOUND_SECONDS = 30
SHOWN_CHARACTERS = 300


def passed_the_list(call: dict) -> bool:
    """Whether a user was refused only for not naming the owner, which comes after the list of users."""
    return call.get("outcome") == "Denied" and "to the user '" in call.get("message", "")


class Rules:
    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        self.options, self.calls, self.faults = options, calls, faults
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.cases = Counter[str]()
        """How often each rule that is stated with `require` was put to the test."""
        self.longest_wait = 0.0

    def run(self) -> None:
        raise NotImplementedError

    def summary(self) -> dict:
        return {"outcomes": Counter(sorted(f"{it['op']} {it.get('outcome')}" for it in self.calls))}

    def of(self, *ops: str, **fields: object) -> list[dict]:
        return [it for it in self.calls if it["op"] in ops and fields.items() <= it.items()]

    def answered(self, *ops: str, **fields: object) -> list[dict]:
        return self.of(*ops, outcome="ok", **fields)

    def flag(self, rule: str, *evidence: object) -> None:
        self.violations[rule].append(" ".join(map(self._show, evidence)))

    def require(self, rule: str, holds: object, *evidence: object) -> None:
        self.cases[rule] += 1
        if not holds:
            self.flag(rule, *evidence)

    def bounded(self, calls: Iterable[dict]) -> None:
        for call in calls:
            self.require("bounded", call.get("end", math.inf) - call["start"] < BOUND_SECONDS, call)
            self.longest_wait = max(self.longest_wait, call.get("end", 0) - call["start"])

    def _show(self, call: object) -> str:
        if not isinstance(call, dict) or "start" not in call:
            return str(call)
        shown = {
            name: str(it)[:SHOWN_CHARACTERS] for name, it in call.items() if name not in ("start", "end")
        }
        return (
            f"in {[it['kind'] for it in self.faults.during(call)]}, at {call['start']:.1f} for "
            f"{call.get('end', math.inf) - call['start']:.1f} s "
            f"({self.faults.starved_seconds(call):.1f} s starved): {shown}"
        )
