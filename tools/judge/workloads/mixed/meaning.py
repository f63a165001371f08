"""What the calls mean. journal/mixed-check.md lists the rules."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import stepwise as sw
from judge.checks.blame import Blame
from judge.checks.course import Commit, Course, losses_after
from judge.checks.fault_log import FaultLog
from judge.checks.model import Model, Outcomes, freely
from judge.checks.rules import passed_the_list
from judge.options import Options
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


class Meaning(Model):
    # A move may be refused for where it would go.
    need_no_harm = ("abuse", "move")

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
        self.writes: set[int] = set()
        self.standing: set[int] = {0}
        # Steps that a loss which is not exact took. Others that nobody heard of may have come between them.
        self.uncertain: set[int] = set()

    def waits(self) -> list[dict]:
        return [it for it in self.calls if it["op"] != "damage" or "end" not in it]

    def outcomes(self, call: dict) -> Outcomes:
        op = call["op"]
        # `access` and `exports` judge those two.
        allowed = {call["outcome"]} if op in ("abuse", "export") else TRANSIENT | ALSO.get(op, set())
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
        return dict.fromkeys(allowed, self.has_a_harm) | freely(*allowed & {"CheckpointError"})

    def rollbacks(self) -> Blame:
        return self.blame

    def courses(self) -> Iterator[Course]:
        if not self.answered("losses"):
            return
        commits: dict[int, Commit] = {}
        for number, key in sorted(self.keys.items()):
            parent, is_write = commits.get(self.parents[number]), number in self.writes
            commits[number] = Commit(number, None if is_write else key, parent, number in self.standing)
        yield Course(
            list(commits.values()),
            self.of("step", "write"),
            self.answered("save"),
            self.answered("restore"),
            told=lambda step: losses_after(step, self.losses),
            was_given_up=self.blame.was_given_up,
        )

    def run(self) -> None:
        self.access()
        if self.of("give_up") or not self.answered("losses"):
            self.flag("progress", "the workspace did not recover", *self.of("give_up"))
        if self.answered("losses"):
            self.redone()
            self.exports()
            self.lossless()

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
                    self.writes |= {call["step"]} if call["op"] == "write" else set()
                    break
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
                self.writes.add(number)
                doubts[key] -= 1
                if doubts[key] < 0:
                    self.flag("once", f"step {number} is a write that was refused or never made")
        for call in (it for it in self.of("write") if "step" in it):
            self.require("numbers", self.keys.get(call["step"], call["key"]) == call["key"], call)

    def redone(self) -> None:
        senders = {call["key"]: call["client"] for call in reversed(self.of("step"))}
        for call in self.of("acknowledge"):
            if any(senders.get(key, call["client"]) != call["client"] for key in call["redo"]):
                self.flag("losses", "it was told to redo another run's key", call)

    def exports(self) -> None:
        """Each save is in the store, from which alone it is read back."""
        restores = self.answered("restore") + self.of("restore", outcome="OutcomeUnknown")
        for call in self.answered("save"):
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

    def replay(self) -> Iterator[tuple[dict, bool]]:
        if self.answered("losses"):
            self.build_tree()
            yield from self.run_branches()

    def run_branches(self) -> Iterator[tuple[dict, bool]]:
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
            verdicts = [(call, self.agrees(call, fetched, session)) for call in witnesses[number]]
            yield from () if number in self.uncertain else verdicts
            if not all(is_equal for _, is_equal in verdicts):
                continue
            witnesses.pop(number)
            state = workload.read_all(session) if len(children[number]) > 1 else None
            stack += [(child, state) for child in children[number]]
        self.notes["unchecked"] = sum(map(len, witnesses.values()))

    def agrees(self, call: dict, fetched: dict, session: sw.Session) -> bool:
        if "fetched" in call:
            is_equal = call["fetched"] == fetched
        elif "heir" in call:
            is_equal = call["heir"] == digest(workload.inherited(self.shape, session.read("table")))
        else:
            is_equal = call["variables"] == digests(workload.read_all(session))
        self.notes[f"equal {call['op']}"] += is_equal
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
