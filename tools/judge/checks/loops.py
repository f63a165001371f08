"""The rule for clients that run one `sw.fit` after another, as the only writers of their workspaces."""

import math
from collections import defaultdict

from judge.checks.fault_log import FaultLog
from judge.checks.rules import Rules
from judge.record import is_ok


def loops_outlast_faults(rules: Rules) -> None:
    """A loop may raise only for a loss that is not exact, and that came before it began."""
    finished = defaultdict[str, float](lambda: -math.inf)
    for call in rules.of("fit"):
        is_vague = call["outcome"] == "StepsLost" and not all(it["exact"] for it in call["losses"])
        is_excused = is_vague and _may_lose_log(rules.faults, finished[call["client"]], call["start"])
        rules.require("loops_outlast_faults", is_ok(call) or is_excused, call)
        if is_ok(call):
            finished[call["client"]] = call["end"]


def _may_lose_log(faults: FaultLog, since: float, until: float) -> bool:
    """Whether several masters were down together, or lost their disks, at some time between those two."""
    harms = [
        it for it in faults.harms if it.kind in ("death", "disk") and it.start < until and since < it.end
    ]

    def masters_down(at: float) -> set[str]:
        return {name for it in harms if it.is_felt(at, at) for name in it.nodes if name.startswith("master")}

    return any(len(masters_down(it.start)) > 1 for it in harms)
