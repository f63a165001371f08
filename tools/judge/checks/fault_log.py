"""What was done to the cluster, in the terms that every schedule records and every workload's rules read.

- A `fault` is one turn of a schedule. It says with how many copies a workspace `may_lose` steps to it.
- A `harm` is one thing that a fault did, to the nodes that it names or to the store.
- While the store is `away`, nothing can be loaded. If that `is_total`, nothing can be saved either.
- An `erasure` lasts from a backup until it is put back. Unless it `is_stopped`, the live shards outlast it.
"""

import dataclasses
import math
from collections.abc import Iterable

from harness.cluster import DEFAULT_SHARD_GRACE_SECONDS
from judge.checks.causes import AFTERMATH_SECONDS, Causes, Harm
from judge.options import Options
from judge.record import Record

LEAST_PATIENCE_SECONDS = 10
"""The leader fails no call until it has known for 12 s that a shard is out of reach."""
DECLARED_AWAY = {"empty_store": True, "swap_store": True, "hang_store": True, "restart_store": False}
"""Whether each is total. Nobody knows just when a server that is started again begins to serve."""


def overlap(first: dict, second: dict) -> bool:
    return first["start"] < second.get("end", math.inf) and second["start"] < first.get("end", math.inf)


class FaultLog:
    def __init__(self, options: Options, entries: list[dict]) -> None:
        self._entries = [{"end": math.inf, **it} for it in entries]
        self.faults, self.erasures, self.away = self.of("fault"), self.of("erasure"), self.of("away")
        fields = [field.name for field in dataclasses.fields(Harm)]
        self.harms = [Harm(*(it[name] for name in fields)) for it in self.of("harm")]
        grace = options.shard_grace or DEFAULT_SHARD_GRACE_SECONDS
        self.causes = Causes(self.harms, grace) if self.of("schedule") else None
        """Nothing for scenarios, and for faults from outside, which record no harms."""

    def of(self, *ops: str) -> list[dict]:
        return [it for it in self._entries if it["op"] in ops]

    def during(self, call: dict) -> list[dict]:
        """The faults that may have been felt while a call waited.

        One that is `unsettled` ended when it healed, and any other only once work had resumed.
        """
        late = {"start": call["start"] - AFTERMATH_SECONDS, "end": call.get("end", math.inf)}
        return [it for it in self.faults if overlap(it, late if "unsettled" in it else call)]

    def is_struck(self, call: dict) -> bool:
        """Whether one of those did anything."""
        return any(fault["kind"] != "nothing" for fault in self.during(call))

    def has_outlasted_patience(self, call: dict) -> bool:
        """Whether it had waited, or one of those had lasted, for long enough that a call may be given up."""
        since = min(it["start"] for it in [call, *self.during(call)])
        return call["end"] - since >= LEAST_PATIENCE_SECONDS

    def may_lose_small_fetches(self, call: dict) -> bool:
        """The masters keep those for as long as they have their log."""
        has_lost_log = any(it.kind == "disk" and it.start < call["end"] for it in self.harms)
        return self.is_struck(call) and (has_lost_log or not self.causes)

    def lacks_the_store(self, call: dict) -> bool:
        return self.meets(call, self.away)

    def may_lose(self, call: dict, copies: int) -> bool:
        return any(copies in fault["may_lose"] for fault in self.during(call))

    def meets(self, call: dict, parts: list[dict]) -> bool:
        """Whether the call ran during a fault that had one of these parts."""
        return any(overlap(fault, part) for fault in self.during(call) for part in parts)

    def has_nowhere_to_go(self, call: dict) -> bool:
        """Whether it moves one of two copies while `drain_holders` may have left no third machine."""
        kinds = [fault["kind"] for fault in self.during(call)]
        return call["op"] == "move" and call["copies"] == 2 and "drain_holders" in kinds

    def starved_seconds(self, call: dict) -> float:
        end = call.get("end", math.inf)
        return sum(max(0, min(it["end"], end) - max(it["start"], call["start"])) for it in self.of("starved"))


def declare(record: Record, faults: Iterable[tuple]) -> Record:
    """Gives a record from outside its real faults: each one's start and end in Unix time, and maybe its kind.

    Without them, all that follows its calm counts as one fault. Each lasts until all copies are next seen.
    """
    (clock,) = (it for it in record.site if it["op"] == "clock")
    ahead = clock["unix"] - clock["end"]
    sights = [it for calls in record.calls.values() for it in calls if "whole" in it]
    site = [it for it in record.site if it["op"] != "fault"]
    for start, end, *kind in faults:
        span = {"start": start - ahead, "end": end - ahead, "outcome": "ok"}
        mended = (it["end"] for it in sights if it["whole"] and it["start"] > span["end"])
        felt = {"end": min(mended, default=math.inf)} if sights else {"unsettled": True}
        site.append({"op": "fault", "kind": "declared", "may_lose": [1, 2], **span, **felt})
        site += [{"op": "away", "is_total": DECLARED_AWAY[it], **span} for it in kind if it in DECLARED_AWAY]
    return dataclasses.replace(record, site=site)
