"""What the calls mean, where no step may be lost. Each rule yields what breaks it."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

import numpy as np

from judge.checks.course import Course, line
from judge.checks.fault_log import FaultLog
from judge.checks.model import Model, Outcomes, freely
from judge.checks.rules import BOUND_SECONDS
from judge.options import Options
from judge.record import is_ok
from judge.workloads.job import Size, digest

from .workload import Oracle, diary_entry, diary_rows, examples

PASSING = ("Unavailable", "OutcomeUnknown")
SPANS = ("drain", "visit", "sight", "mended", "restore")
"""Not single calls, so no bound applies."""


class Meaning(Model):
    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        super().__init__(options, calls, faults)
        self.size = Size.of(options)
        for fetched in (call["fetched"] for call in calls if "gaps" in call.get("fetched", ())):
            fetched["ids"] = list(accumulate(fetched.pop("gaps")))
        self.steps = sorted(self.answered("step"), key=lambda call: call["step"])
        self.writes = [call for call in self.steps if call["kind"] == "write"]
        self.examples = examples(self.size, all(call["from_files"] for call in self.of("source")))

    def waits(self) -> list[dict]:
        return [it for it in self.calls if it["op"] not in SPANS or "end" not in it]

    def outcomes(self, call: dict) -> Outcomes:
        """The first user sees an error only for a step that it cancelled, or while a node is down."""
        if not call.get("typed", True):
            return {}
        if call["client"] == "neighbour":
            return freely(call["outcome"])
        own = ["StepsLost"] * (call["client"] == "keeper") + ["Cancelled"] * bool(call.get("cancel"))
        return freely("ok", *own) | dict.fromkeys(PASSING, self.faults.during)

    def replay(self) -> Iterator[tuple[dict, bool]]:
        """By `result.step`, with slow readers at their numbers, and nothing else applied."""
        oracle = Oracle(self.size)
        for call in self.steps:
            wanted = getattr(oracle, call["kind"])(call)
            yield call | {"wanted": wanted}, wanted == call["fetched"]
            if wanted != call["fetched"]:
                return
        yield from ((call, call["value"] == oracle.book.tolist()) for call in self.answered("read"))

    def courses(self) -> Iterator[Course]:
        """A client sends each step until it is answered or cancelled, and always in the same order."""
        sent = {call["key"]: call["start"] for call in reversed(self.of("step"))}
        saves, clients = self.answered("save"), defaultdict(list)
        for call in sorted(self.steps + saves, key=lambda it: sent.get(it.get("key"), it["start"])):
            clients[call["client"]].append(call)
        for call in self.answered("history"):
            yield Course(
                line(call["history"]),
                self.of("step"),
                saves,
                sequences=clients.values(),
                rules_out=lambda attempt, _: not is_ok(attempt),
            )

    def run(self) -> None:
        for rule in RULES:
            for evidence in rule(self):
                self.flag(rule.__name__, evidence)

    def no_step_lost(self) -> Iterator:
        for call in self.calls:
            is_loss = call.get("outcome") == "StepsLost" or call.get("all")
            if is_loss and call["client"] not in ("neighbour", "keeper"):
                yield call

    def each_example_once(self) -> Iterator:
        total = self.examples
        length = -(-total // (2 * self.size.replicas))
        for first in range(0, len(self.writes) - length + 1, length):
            ids = [it for call in self.writes[first : first + length] for it in call["fetched"]["ids"]]
            if sorted(ids) != list(range(total)):
                yield f"epoch {first // length}"

    def quota(self) -> Iterator:
        yield from (it for it in self.of("exceed") if it.get("outcome") not in ("PlacementError", *PASSING))

    def resharding(self) -> Iterator:
        yield from (call for call in self.answered("resharded") if call["found"] != call["wanted"])

    def drains(self) -> Iterator:
        yield from (call for call in self.answered("drain") if not call["emptied"])

    def saved(self) -> Iterator:
        """A checkpoint holds what was written before it, and nothing later."""
        diary, entries = np.zeros(diary_rows(self.size), np.int64), 0
        for call in self.answered("restored"):
            while entries < call["entries"]:
                entries += 1
                diary[diary_entry(self.size, entries)] = entries
            if call["digest"] != digest(diary):
                yield call

    def carries_on(self) -> Iterator:
        """Losing one machine is a pause: writes go on without it, and its copies are made again."""
        (working,) = [it for it in self.faults.of("life") if it["name"] == "faults"] or [{}]
        times = [working[edge] for edge in ("start", "end") if edge in working]
        for before, after in pairwise(sorted(times + [call["end"] for call in self.writes])):
            if after - before > BOUND_SECONDS:
                yield f"no write committed for {after - before:.1f} s from {before:.1f}"
        yield from (call for call in self.answered("mended") if not call["whole"])

    def complete(self) -> Iterator:
        """A record that lacks these would pass other rules for want of anything to judge."""
        for op in ("step", "history", "losses", "read", "reshard"):
            if not self.answered(op):
                yield f"no {op} was answered"

    def seen_from_outside(self) -> dict:
        sights = [call for call in self.answered("sight") if call["client"] == "watcher"]
        # To a new leader, every machine is down until it has called.
        steady = [(a, b) for a, b in pairwise(sights) if a["leader"] == b["leader"]]
        lost = [it for a, b in steady for it in a["holders"] if it in b["down"]]
        changes = len(sights) - 1 - len(steady)
        return {"holders_lost": lost, "leader_changes": changes} if sights else {}

    def summary(self) -> dict:
        """Enough to see that each rule had something to judge."""
        single = [call for call in self.calls if call["op"] not in SPANS and "end" in call]
        ends = sorted(call["end"] for call in self.writes)
        slow = [call for call in self.steps if call["kind"] != "write"]
        overtaken = Counter(
            call["kind"]
            for call in slow
            if sum(call["start"] < it["start"] and it["end"] < call["end"] for it in self.writes) > 2
        )
        return {
            "steps": Counter(call["kind"] for call in self.steps),
            "overtaken": overtaken,
            "epochs": sum(len(call["fetched"]["ids"]) for call in self.writes) // self.examples,
            "cancelled_too_late": sum(call["cancel"] for call in self.steps),
            **{op: len(self.answered(op)) for op in ("save", "restored", "drain", "resharded")},
            **self.seen_from_outside(),
            "errors": Counter(f"{it['op']} {it['outcome']}" for it in single if it["outcome"] != "ok"),
            "longest_pause": round(max((b - a for a, b in pairwise(ends)), default=0), 1),
        }


RULES = (
    Meaning.no_step_lost,
    Meaning.each_example_once,
    Meaning.quota,
    Meaning.resharding,
    Meaning.drains,
    Meaning.saved,
    Meaning.carries_on,
    Meaning.complete,
)
