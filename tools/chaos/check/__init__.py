"""Judges a folder of records. It needs no cluster.

`timeline` works out the one order that the records allow, and replays it. `rules` holds each call to that.
"""

from __future__ import annotations

from collections import Counter
from pathlib import Path
from typing import Any

from chaos import records
from chaos.check import rules
from chaos.check.evidence import Evidence, Violation
from chaos.check.timeline import Timeline

VIOLATIONS_SHOWN = 20


def check(folder: Path) -> dict[str, Any]:
    """The report on everything recorded there."""
    journal = folder / records.FAULTS
    events = records.read_events(journal) if journal.exists() else None
    faults = Counter(event["kind"] for event in events or () if event["event"] == "fault")
    deaths = [event for event in events or () if event["event"] == "death"]
    violations = [("", Violation("survival", f"{it['node']} died: {it['message']}")) for it in deaths]
    peaks = [peak for event in events or () if event["event"] == "memory" for peak in event["peaks"]]
    violations += [("", Violation("memory", str(it))) for it in peaks if it["mib"] > it["ceiling_mib"]]
    totals, errors, waits = Counter(), Counter(), [0.0]
    if not (workspaces := records.workspaces(folder)):
        violations.append(("", Violation("progress", f"{folder} holds no records")))
    for workspace in workspaces:
        evidence = Evidence(workspace, events)
        timeline = Timeline(evidence)
        found = [*evidence.violations, *timeline.violations]
        found += [violation for rule in rules.RULES for violation in rule(evidence, timeline)]
        violations += [(f"{workspace.name}: ", violation) for violation in found]
        totals.update(_totals(evidence, timeline))
        errors.update(call.error for call in evidence.calls if call.error)
        waits += map(evidence.wait, evidence.calls)
    return {
        "steps": totals.pop("steps", 0),
        "faults": faults.total(),
        "violations": len(violations),
        "longest_wait_seconds": round(max(waits), 2),
        **totals,
        "peak_mib": {it["role"]: it["mib"] for it in sorted(peaks, key=lambda it: it["mib"])},
        "errors": dict(errors),
        "faults_by_kind": dict(faults),
        "violations_by_rule": dict(Counter(violation.rule for _, violation in violations)),
        "first_violations": [
            f"{where}{it.rule}: {it.message}" for where, it in violations[:VIOLATIONS_SHOWN]
        ],
    }


def _totals(evidence: Evidence, timeline: Timeline) -> dict[str, int]:
    done = Counter(call.what for call in evidence.calls if call.succeeded)
    return {
        "steps": len(evidence.keys),
        "lost_steps": len(timeline.undone_by),
        "unreplayable_steps": timeline.unreplayable,
        "rollbacks": len(evidence.losses),
        "reads": done["read"],
        "saves": done["save"],
        "client_crashes": len({(call.client, call.incarnation) for call in evidence.calls if call.given_up}),
    }
