"""What the calls mean. journal/independent-check.md lists the rules."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from judge.checks.blame import Blame
from judge.checks.course import Commit, Course, losses_after
from judge.checks.fault_log import FaultLog
from judge.checks.model import Model, Outcomes
from judge.checks.rules import passed_the_list
from judge.options import Options
from judge.record import timeline
from judge.workloads.job import Size

from .states import State, Tree
from .workload import Oracle

NOT_APPLIED = {"Unavailable", "Overloaded", "StepFailed", "KeyConflict"}
ANY_CALL = {"ok", "Unavailable", "Overloaded", "OutcomeUnknown", "StepsLost"}
ALSO = {
    "step": {"ResultExpired", "StepFailed", "KeyConflict"},
    "save": {"CheckpointError", "SaveUnfinished"},
    "restore": {"CheckpointError"},
    "intrude": {"Denied"},
}


class Meaning(Model):
    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        super().__init__(options, [dict(call) for call in calls], faults)
        self.size = Size.of(options)
        self.notes: Counter = Counter()
        self.tree = Tree()
        self.attempts: dict[int, list[dict]] = defaultdict(list)
        for call in self.of("step"):
            self.attempts[call["ticket"]].append(call)
        self.keys = {ticket: attempts[0]["key"] for ticket, attempts in self.attempts.items()}
        self.numbered: dict[int, State] = {0: self.tree.root}
        self.losses: dict[int, dict] = {}
        self.tip = self.tree.root
        self.has_tip = False
        self.generations()
        self.blame = Blame(self.calls)

    def outcomes(self, call: dict) -> Outcomes:
        allowed = ANY_CALL | ALSO.get(call["op"], set())
        allowed -= {"ok", "ResultExpired"} if call.get("poison") else {"StepFailed"}
        allowed -= set() if call.get("probe") else {"KeyConflict"}
        return dict.fromkeys(allowed, self.has_a_harm)

    def rollbacks(self) -> Blame:
        return self.blame

    def replay(self) -> Iterator[tuple[dict, bool]]:
        """It also gives each call the `state` that it saw or made, if that can be told."""
        yield from self.run_branches()
        self.has_tip = self.find_tip()
        if self.has_tip:
            self.numbers()
            self.history()
            yield from self.reads()

    def courses(self) -> Iterator[Course]:
        if not self.has_tip:
            return
        commits: dict[State, Commit] = {}
        placed = (it for it in self.tree.states if it.parent and it.entered is not None)
        for it in sorted(placed, key=lambda it: it.entered):
            number, key = self.number_of.get(it), self.keys.get(it.ticket)
            commits[it] = Commit(number, key, commits.get(it.parent), self.stands(it), it.ticket)
        seen = {commits[it]: min((call["end"] for call in it.witnesses), default=math.inf) for it in commits}
        losses = self.last_losses()
        yield Course(
            list(commits.values()),
            [it | {"work": it["ticket"], "commit": commits.get(it.get("state"))} for it in self.of("step")],
            self.answered("save"),
            self.answered("restore"),
            reports=[loss for it in self.calls for loss in it.get("losses", []) + it.get("all", [])],
            told=lambda step: losses_after(step, losses),
            was_given_up=self.blame.was_given_up,
            rules_out=lambda attempt, commit: attempt["poison"] or attempt["start"] >= seen[commit],
        )

    def run(self) -> None:
        for call in self.of("intrude"):
            is_in = call.get("outcome") in ("ok", "StepsLost") or passed_the_list(call)
            self.require("access", not is_in, "a stranger got in", call)
        if self.has_tip:
            self.session_order()
            self.real_time()
            self.told_of_losses()
            self.losses_are_true()
        self.aware_of_losses()

    def generations(self) -> None:
        """Marks each call with the newest loss that its run knew of, and with what it was `told` anew."""
        known: dict[str, set[int]] = defaultdict(set)
        begun = set()
        for call in self.calls:
            run = call["run"]
            call["generation"] = max(known[run], default=0)
            call["told"] = [loss for loss in call.get("losses", []) if loss["generation"] not in known[run]]
            known[run] |= {loss["generation"] for loss in call["told"]}
            if "all" in call and run not in begun:
                begun.add(run)
                known[run] |= {loss["generation"] for loss in call["all"]}
            for loss in call.get("losses", []) + call.get("all", []):
                self.losses.setdefault(loss["generation"], loss)
        # A burst is sent before any of its answers is looked at, and a loss is accepted after them all.
        for _, burst in itertools.groupby(self.of("step"), lambda call: (call["client"], call["burst"])):
            first, *rest = burst
            for earlier, call in itertools.pairwise([first, *rest]):
                call["generation"] = first["generation"]
                call["told"], earlier["told"] = earlier["told"] + call["told"], []

    def mark_eras(self, calls: list[dict]) -> None:
        """The generation that each call must have run in, even if its client was never told of it."""
        newest = 0
        for ended, call in timeline(calls):
            if ended:
                newest = max(newest, call["generation"])
            else:
                call["era"] = max(newest, call["generation"])

    def run_branches(self) -> Iterator[tuple[dict, bool]]:
        witnesses = [call for call in self.calls if "log" in call]
        depths = {call["step"]: call["log"][0] for call in self.answered("step")} | {0: 0}
        for call in self.answered("history")[-1:]:
            # It fills in the steps whose answers went missing, but only if it agrees with all the others.
            claimed = {number: depth for depth, (number, _) in enumerate(call["history"], 1)}
            if all(depths.get(number, depth) == depth for number, depth in claimed.items()):
                depths |= claimed
        self.mark_eras(witnesses)
        rollbacks = sorted(self.losses, reverse=True)
        # Shallowest first, since tracing a call's past stops at the first state that is already placed.
        for call in sorted(witnesses, key=lambda call: (call["era"], call["log"][0])):
            while rollbacks and rollbacks[-1] <= call["era"]:
                self.tree.roll_back(depths.get(self.losses[rollbacks.pop()]["restored_step"], math.inf))
            self.tree.add(call)
        yield from self.tree.replay(Oracle(self.size))
        yield from ((call, False) for call in witnesses if "state" not in call)

    def find_tip(self) -> bool:
        closing = [call for call in self.calls if call["client"] == "closing" and call["op"] != "close"]
        if not closing or closing[-1]["op"] != "step" or "state" not in closing[-1]:
            self.flag("progress", "no step could be placed after the faults had ended", *closing[-1:])
            return False
        self.tip = closing[-1]["state"]
        return True

    def stands(self, state: State) -> bool:
        return state.leads_to(self.tip)

    def numbers(self) -> None:
        self.number_of: dict[State, int] = {}
        for call in self.answered("step"):
            if state := call.get("state"):
                self.numbered.setdefault(call["step"], state)
                self.number_of.setdefault(state, call["step"])

    def history(self) -> None:
        call = self.answered("history")[-1]
        line = self.tip.lineage()
        for (number, key), state in zip(call["history"], line, strict=False):
            if key != self.keys.get(state.ticket) or self.number_of.setdefault(state, number) != number:
                self.flag("history", f"({number}, {key}) is not what was applied at depth {state.depth}")
                return
            self.numbered.setdefault(number, state)
        call["state"] = [self.tree.root, *line][min(len(call["history"]), len(line))]
        for call in self.of("step", outcome="ResultExpired") + self.answered("save"):
            if state := self.numbered.get(call["step"]):
                call["state"] = state

    def reads(self) -> Iterator[tuple[dict, bool]]:
        for call, after in itertools.pairwise(self.calls):
            if "digest" not in call:
                continue
            states = self.tree.by_digest.get((call["variable"], call["digest"]), [])
            if len(states) > 1 and after["client"] == call["client"] and "state" in after:
                states = [state for state in states if state.leads_to(after["state"])] or states[:1]
            if len(states) == 1:
                call["state"] = states[0]
            elif not states and (after.get("outcome") == "ok" and after["client"] == call["client"]):
                yield call, False
            else:
                self.notes["reads that could not be placed"] += 1

    def is_new(self, call: dict) -> bool:
        """Whether no earlier attempt can have applied it."""
        earlier = itertools.takewhile(lambda other: other is not call, self.attempts[call["ticket"]])
        return all(other.get("outcome") in NOT_APPLIED for other in earlier)

    def session_order(self) -> None:
        """A step commits only after those that its session sent before it, bad ones apart."""
        applied: dict[int, list[State]] = defaultdict(list)
        for state in self.tree.states:
            if state.entered is not None:
                applied[state.ticket].append(state)
        for _, burst in itertools.groupby(self.of("step"), lambda call: (call["client"], call["burst"])):
            steps = [call for call in burst if not call["probe"] and not call["poison"]]
            for first, second in itertools.combinations(steps, 2):
                if "state" not in second or first.get("outcome") == "StepFailed" or not self.is_new(second):
                    continue
                if not any(state.leads_to(second["state"]) for state in applied[first["ticket"]]):
                    self.flag("session order", "the second overtook the first", first, second)

    def real_time(self) -> None:
        """A call sees all that was answered before it began: all of its generation, and all that stands."""
        placed = [call for call in self.calls if "state" in call]
        deepest: dict[int | str, dict] = {}
        for ended, call in timeline(placed):
            state, generation = call["state"], call["generation"]
            if ended:
                for group in [generation, *(["stands"] if self.stands(state) else [])]:
                    if group not in deepest or deepest[group]["state"].depth < state.depth:
                        deepest[group] = call
                continue
            if call["op"] != "step" or self.is_new(call):
                for before in filter(None, [deepest.get(generation), deepest.get("stands")]):
                    if not before["state"].leads_to(state):
                        self.flag("real time", "the second misses what the first saw", before, call)
                        break

    def aware_of_losses(self) -> None:
        """No call succeeds in a generation that is over. It needs no tree, which untold losses may break."""
        newest = 0
        for ended, call in timeline([call for call in self.calls if "state" in call or "log" in call]):
            if ended:
                newest = max(newest, call["generation"])
            elif call["generation"] < newest and call["op"] != "history":
                self.flag("told", f"it succeeded unaware of generation {newest}", call)

    def told_of_losses(self) -> None:
        """A run's steps stay under all that it sees later, until it is told that they are lost."""
        standing: dict[str, list[dict]] = defaultdict(list)
        for call in self.calls:
            mine = standing[call["run"]]
            if (state := call.get("state")) and call["op"] != "history":
                if not mine or mine[-1]["state"].leads_to(state):
                    mine += [call] if call["op"] == "step" else []
                elif not state.leads_to(mine[-1]["state"]):
                    self.flag("told", "the first was dropped in silence", mine[-1], call)
                    mine.clear()
            for loss in call["told"]:
                named = dict(zip(loss["steps"], loss["keys"], strict=False))
                while mine and mine[-1]["step"] > loss["restored_step"]:
                    lost = mine.pop()
                    if self.stands(lost["state"]):
                        self.flag("losses", "it was reported lost, and stands", lost, call)
                    elif loss["exact"] and named.get(lost["step"]) != lost["key"]:
                        self.flag("losses", "an exact report leaves it out", lost, call)

    def last_losses(self) -> list[dict]:
        return [call for call in self.answered("losses") if call["client"] == "closing"][-1]["all"]

    def losses_are_true(self) -> None:
        """The list at the end has every loss, and names no step that stands."""
        last = self.last_losses()
        for generation in self.losses.keys() - {loss["generation"] for loss in last}:
            self.flag("losses", f"generation {generation} is no longer on record")
        for loss in last:
            for number, key in zip(loss["steps"], loss["keys"], strict=False):
                state = self.numbered.get(number)
                if state and (self.stands(state) or self.keys.get(state.ticket) != key):
                    self.flag("losses", f"generation {loss['generation']} wrongly names ({number}, {key})")

    def summary(self) -> dict:
        return {
            "calls": len(self.calls),
            "steps": len(self.tree.states) - 1,
            "standing": self.tip.depth,
            "rollbacks": len(self.losses),
            "inexact": sum(not loss["exact"] for loss in self.losses.values()),
            "saves": len(self.answered("save")),
            "restores": len(self.answered("restore")),
            **super().summary(),
            "notes": dict(self.notes),
        }
