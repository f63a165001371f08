"""Holds each workspace's calls to the promises."""

from collections import Counter, defaultdict

from judge.checks.rules import Rules

from . import rules
from .evidence import Evidence
from .timeline import Timeline


class Checker(Rules):
    def run(self) -> None:
        workspaces, self.totals = defaultdict(list), Counter[str]()
        for entry in self.calls:
            workspaces[entry["client"].partition("/")[0]].append(entry)
        self.require("progress", workspaces, "nothing was recorded")
        for name, entries in workspaces.items():
            evidence = Evidence(entries, self.faults, self.options.masters)
            timeline = Timeline(evidence)
            self.bounded(
                {"call": it, "start": it.start, "end": it.start + evidence.wait(it)} for it in evidence.calls
            )
            found = [*evidence.violations, *timeline.violations]
            for violation in found + [it for rule in rules.RULES for it in rule(evidence, timeline)]:
                self.flag(violation.rule, f"{name}: {violation.message}")
            self.totals.update(_totals(evidence, timeline))

    def summary(self) -> dict:
        return {**self.totals, **super().summary()}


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
