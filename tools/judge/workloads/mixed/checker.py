"""Holds a record to the promises. It needs no cluster. journal/mixed-check.md lists the rules."""

import bisect
import itertools
import math
from collections import Counter, defaultdict

import stepwise as sw
from judge.checks.blame import Blame
from judge.checks.fault_log import FaultLog
from judge.checks.rules import Rules, passed_the_list
from judge.options import Options
from judge.record import timeline
from judge.workloads.job import digest

from . import workload
from .shapes import SHAPES
from .workload import Work, digests

TRANSIENT = {"ok", "Unavailable", "Overloaded", "OutcomeUnknown", "StepsLost"}
ALSO = {
    "step": {"ResultExpired"},
    "save": {"SaveUnfinished"},
    "heir_save": {"SaveUnfinished"},
    # The checkpoint may have been retired or undone since it was listed.
    "warm_start": {"GraphError", "CheckpointError"},
    "heir_drop": {"InvalidRequest"},
}
MAY_HAVE_APPLIED = {"ok", "ResultExpired", "OutcomeUnknown", "StepsLost", None}


def overlaps(start: float, end: float, calls: list[dict]) -> bool:
    return any(call["start"] < end and start < call.get("end", math.inf) for call in calls)


class Checker(Rules):
    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        super().__init__(options, calls, faults)
        self.blame, self.shape = Blame(calls), SHAPES[options.shape]
        self.notes: Counter = Counter()
        self.committed = [c for c in self.of("step") + self.of("write") if "step" in c]
        self.away = [it for it in faults.away if it["is_total"]]
        self.tampering = faults.away + self.of("damage")
        self.losses: list[dict] = []
        self.keys: dict[int, str] = {}
        self.parents: dict[int, int] = {}
        self.standing: set[int] = {0}
        # Steps that a loss which is not exact took. Others that nobody heard of may have come between them.
        self.uncertain: set[int] = set()

    def run(self) -> None:
        self.bounded(it for it in self.calls if it["op"] != "damage" or "end" not in it)
        self.answers()
        self.access()
        self.have_causes()
        if self.of("give_up") or not self.answered("losses"):
            self.flag("progress", "the workspace did not recover", *self.of("give_up"))
        if self.answered("losses"):
            self.build_tree()
            self.once()
            self.order()
            self.saved()
            self.lossless()
            self.replay()

    def answers(self) -> None:
        for call in self.calls:
            op, outcome = call["op"], call.get("outcome")
            if outcome is None or op == "abuse":
                continue
            allowed = TRANSIENT | ALSO.get(op, set())
            if op == "step" and Work.from_key(call["key"]).poison:
                allowed = TRANSIENT - {"ok"} | {"StepFailed"}
            # A hostile user may take the room that a new variable needs, but none that is in use.
            if op == "warm_start" and self.options.hostile:
                allowed |= {"PlacementError"}
            if call.get("cancel"):
                allowed |= {"Cancelled"}
            if overlaps(call.get("born", call.get("saved_at", call["start"])), call["end"], self.tampering):
                allowed |= {"CheckpointError"} if op != "step" else set()
            if "born" in call and self.lost_store_and_log(call["born"], call["end"]):
                allowed |= {"InvalidRequest"}
            if op != "export" and outcome not in allowed:
                self.flag("errors", "an error that nothing called for", call)

    def have_causes(self) -> None:
        # `answers` says when a checkpoint may be missing. A move may be refused for where it would go.
        judged = [
            it
            for it in self.calls
            if it["op"] not in ("abuse", "move") and it.get("outcome") != "CheckpointError"
        ]
        self.errors_have_harms(judged)
        self.losses_have_harms(self.blame)

    def access(self) -> None:
        revoked = {call["user"]: call["end"] for call in self.answered("revoke")}
        for call in self.answered("abuse"):
            since = revoked.get(call.get("user"), math.inf)
            if call.get("intrudes") or call["start"] > since:
                self.flag("access", "a stranger or a revoked user got in", call)
        for call in self.of("abuse", outcome="Denied"):
            if call.get("intrudes") and passed_the_list(call):
                self.flag("access", "only the owner's name kept a stranger out", call)

    def lost_store_and_log(self, start: float, end: float) -> bool:
        """Whether the store was put back from a backup, and the log was lost after that."""
        put_back = [call for call in self.of("damage") if call["kind"] == "put_back"]
        spoiled = [it for it in self.faults.of("harm") if it["kind"] == "disk" and len(it["nodes"]) > 1]
        return any(
            overlaps(start, end, [call]) and overlaps(call["start"], end, spoiled) for call in put_back
        )

    def build_tree(self) -> None:
        """Gives each step its predecessor, from the history and the losses. Rollbacks make the branches."""
        history, self.losses = self.answered("history")[-1]["history"], self.answered("losses")[-1]["all"]
        lines = [(0, dict(history), True)]
        lines += [
            (loss["restored_step"], dict(zip(loss["steps"], loss["keys"], strict=True)), loss["exact"])
            for loss in self.losses
        ]
        listed = {number for _, line, _ in lines for number in line}
        for call in self.committed:
            if call["step"] in listed:
                continue
            for loss, (restored, line, exact) in zip(self.losses, lines[1:], strict=True):
                if not exact and loss["generation"] > call["generation"] and call["step"] > restored:
                    line[call["step"]] = call["key"]
                    break
            else:
                self.flag("losses", "it is gone, and no loss accounts for it", call)
        for root, line, exact in lines:
            for parent, number in itertools.pairwise([root, *sorted(line)]):
                if number in self.keys or number <= parent:
                    self.flag("losses", f"step {number} is listed twice, or before its rollback's step")
                    continue
                self.keys[number], self.parents[number] = line[number], parent
            self.uncertain |= set() if exact else set(line)
        self.standing |= set(dict(history))
        self.name_writes()

    def name_writes(self) -> None:
        """A write with no answer is the same as the next that had one, since the writer repeats it."""
        writes = sorted((call["step"], call["key"]) for call in self.answered("write"))
        doubts = Counter(c["key"] for c in self.of("write") if c.get("outcome") in MAY_HAVE_APPLIED)
        for number, key in sorted(self.keys.items()):
            place = bisect.bisect_left(writes, (number, ""))
            if not Work.from_key(key) and place < len(writes):
                self.keys[number] = key = writes[place][1]
                doubts[key] -= 1
                if doubts[key] < 0:
                    self.flag("once", f"step {number} is a write that was refused or never made")

    def once(self) -> None:
        attempts = defaultdict(list)
        for call in self.of("step"):
            attempts[call["key"]].append(call)
        for call in self.committed:
            if self.keys.get(call["step"], call["key"]) != call["key"]:
                self.flag("once", f"its number belongs to {self.keys[call['step']]}", call)
        standing = Counter(self.keys[number] for number in self.standing - {0})
        for key in set(self.keys.values()) & attempts.keys():
            # A step may commit and be lost before its answer is sent.
            allowed = MAY_HAVE_APPLIED - ({"StepsLost"} if standing[key] else set())
            if standing[key] > 1 or not any(call.get("outcome") in allowed for call in attempts[key]):
                self.flag("once", "it was applied twice, or though it was refused", *attempts[key])
        for call in self.of("acknowledge"):
            if any(attempts[key] and attempts[key][0]["client"] != call["client"] for key in call["redo"]):
                self.flag("losses", "it was told to redo another run's key", call)

    def order(self) -> None:
        """A first attempt comes after all that was answered before it, and after its session's others."""
        firsts = {}
        for call in self.of("step") + self.of("write"):
            firsts.setdefault(call["key"], call)
        newest, previous = {"step": 0}, {}
        for ended, call in timeline(self.committed):
            if ended:
                newest = max(newest, call, key=lambda it: it["step"])
            elif firsts[call["key"]] is call:
                for before in (newest, previous.get(call["client"], newest)):
                    if call["step"] <= before["step"]:
                        self.flag("order", "the second is numbered before the first", before, call)
                previous[call["client"]] = call

    def saved(self) -> None:
        restores = self.answered("restore") + self.of("restore", outcome="OutcomeUnknown")
        for call in self.answered("save"):
            if call["step"] not in self.standing and not self.blame.was_given_up(call):
                self.flag("saved", "an acknowledged checkpoint was lost", call)
            if any(f["start"] + 1 < call["start"] and call["end"] < f["end"] - 1 for f in self.away):
                self.flag("saved", "a save was acknowledged while the store was away", call)
        for save, export in itertools.pairwise(self.calls):
            if export["op"] == "export" and export.get("outcome") != "ok":
                excuses = self.tampering + [r for r in restores if r["target"] < save["step"]]
                if not overlaps(save["start"], export.get("end", math.inf), excuses):
                    self.flag("saved", "an acknowledged checkpoint cannot be read", save, export)
        for call in self.answered("restore"):
            if call["losses"][0]["restored_step"] != call["target"]:
                self.flag("saved", "it went back to another step than the checkpoint's", call)

    def lossless(self) -> None:
        if self.options.copies == 2:
            for loss in self.losses:
                if loss["generation"] not in self.blame.deliberate:
                    self.flag("lossless", f"generation {loss['generation']}: {loss['reason']}")

    def replay(self) -> None:
        """Runs every branch in the serial interpreter, and compares all that anyone saw."""
        children, witnesses = defaultdict(list), defaultdict(list)
        for number, parent in self.parents.items():
            children[parent].append(number)
        for call in self.calls:
            if {"fetched", "variables", "heir"} & call.keys():
                witnesses[call.get("step", max(self.standing))].append(call)
        session = sw.serial()
        steps = {kind: session.compile(*step) for kind, step in workload.build(self.shape, copies=1).items()}
        stack = [(0, None)]
        while stack:
            number, state = stack.pop()
            for name, values in (state or {}).items():
                session.write(name, values)
            fetched, work = {}, number and Work.from_key(self.keys[number])
            if work is None or (work and work.poison):
                self.flag("once", f"step {number}, {self.keys[number]}, should never have committed")
                continue
            if work and work.kind == "write":
                work.write(session, self.shape)
            elif work:
                fetched = digests(steps[work.kind].run(work.feeds(self.shape)))
            if not all(self.agrees(call, number, fetched, session) for call in witnesses[number]):
                continue
            witnesses.pop(number)
            state = workload.read_all(session) if len(children[number]) > 1 else None
            stack += [(child, state) for child in children[number]]
        self.notes["unchecked"] = sum(map(len, witnesses.values()))

    def agrees(self, call: dict, number: int, fetched: dict, session: sw.Session) -> bool:
        if "fetched" in call:
            rule, is_equal = "serial", call["fetched"] == fetched
        elif "heir" in call:
            rule, is_equal = (
                "warm",
                call["heir"] == digest(workload.inherited(self.shape, session.read("table"))),
            )
        else:
            rule = "saved" if call["op"] == "export" else "serial"
            is_equal = call["variables"] == digests(workload.read_all(session))
        self.notes[f"equal {call['op']}"] += is_equal
        if not is_equal and number not in self.uncertain:
            self.flag(rule, f"it differs from the serial replay at step {number}", call)
        return is_equal

    def summary(self) -> dict:
        return {
            "steps": len(self.keys),
            "kinds": dict(Counter(key.split(":")[1] for key in self.keys.values() if Work.from_key(key))),
            "rollbacks": len(self.losses),
            "restores": len(self.answered("restore")),
            "revoked": len(self.answered("revoke")),
            "plans_with_owners": dict(Counter(call["owners"] for call in self.answered("explain"))),
            **super().summary(),
            "notes": dict(self.notes),
        }
