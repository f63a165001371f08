"""Holds a record to the promises. It needs no cluster. journal/independent-check.md lists the rules."""

import itertools
import math
from collections import Counter, defaultdict

from judge.checks.blame import Blame
from judge.checks.fault_log import FaultLog
from judge.checks.rules import Rules, passed_the_list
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


class Checker(Rules):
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

    def run(self) -> None:
        self.bounded(self.calls)
        self.answers()
        self.generations()
        self.errors_have_harms(self.calls)
        self.losses_have_harms(Blame(self.calls))
        self.serial()
        if self.find_tip():
            self.numbers()
            self.history()
            self.reads()
            self.applied_only_if_allowed()
            self.session_order()
            self.saved()
            self.real_time()
            self.told_of_losses()
            self.losses_are_true()
        self.aware_of_losses()

    def answers(self) -> None:
        """Every call is answered with something that the documents allow."""
        for call in self.calls:
            outcome = call.get("outcome")
            if call["op"] == "intrude" and (outcome in ("ok", "StepsLost") or passed_the_list(call)):
                self.flag("access", "a stranger got in", call)
            elif outcome and outcome not in ANY_CALL | ALSO.get(call["op"], set()):
                self.flag("errors", "an error that nothing called for", call)
            elif outcome == "StepFailed" and not call["poison"]:
                self.flag("errors", "an innocent step was blamed", call)
            elif outcome == "KeyConflict" and not call["probe"]:
                self.flag("errors", "a conflict over a key that was never used for other work", call)
            elif outcome in ("ok", "ResultExpired") and call.get("poison"):
                self.flag("errors", "a bad step succeeded", call)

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
                first = self.losses.setdefault(loss["generation"], loss)
                if first["restored_step"] != loss["restored_step"]:
                    self.flag("losses", f"two stories of generation {loss['generation']}", call)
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

    def serial(self) -> None:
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
        self.tree.replay(Oracle(self.size), self.keys, self.flag)
        for call in witnesses:
            if "state" not in call:
                self.flag("atomic", "no order of steps leads to the state that it saw", call)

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
        """A number names one step for good, a step has one number, and numbers rise along the order."""
        self.number_of: dict[State, int] = {}
        for call in self.answered("step"):
            if state := call.get("state"):
                if self.numbered.setdefault(call["step"], state) is not state:
                    self.flag("numbers", "its number was given to another step too", call)
                if self.number_of.setdefault(state, call["step"]) != call["step"]:
                    self.flag("numbers", "a retry got another number", call)
        for state, number in self.number_of.items():
            if number <= self.number_of.get(state.parent, 0):
                self.flag("numbers", "its number is not above its predecessor's", state.witnesses[0])

    def history(self) -> None:
        call = self.answered("history")[-1]
        line = self.tip.lineage()
        for (number, key), state in zip(call["history"], line, strict=False):
            if key != self.keys.get(state.ticket) or self.number_of.setdefault(state, number) != number:
                self.flag("history", f"({number}, {key}) is not what was applied at depth {state.depth}")
                return
            self.numbered.setdefault(number, state)
        call["state"] = [self.tree.root, *line][min(len(call["history"]), len(line))]
        for call in self.of("step", outcome="ResultExpired"):
            if state := self.numbered.get(call["step"]):
                call["state"] = state
                if state.ticket != call["ticket"]:
                    self.flag("once", "it was told that it is a step which it is not", call)
            elif not self.covered(call["step"]):
                self.flag("once", "it was told that it committed, but did not", call)

    def reads(self) -> None:
        for call, after in itertools.pairwise(self.calls):
            if "digest" not in call:
                continue
            states = self.tree.by_digest.get((call["variable"], call["digest"]), [])
            if len(states) > 1 and after["client"] == call["client"] and "state" in after:
                states = [state for state in states if state.leads_to(after["state"])] or states[:1]
            if len(states) == 1:
                call["state"] = states[0]
            elif not states and (after.get("outcome") == "ok" and after["client"] == call["client"]):
                self.flag("atomic", f"{call['variable']} was never like this after any step", call)
            else:
                self.notes["reads that could not be placed"] += 1

    def applied_only_if_allowed(self) -> None:
        """Each application needs an attempt that was not told "not applied"."""
        for state in self.tree.states:
            if not state.parent or state.entered is None:
                continue
            attempts = self.attempts.get(state.ticket, [])
            # A step may commit and be lost before its answer is sent.
            refusals = NOT_APPLIED | ({"StepsLost"} if self.stands(state) else set())
            seen = min((call["end"] for call in state.witnesses), default=math.inf)
            if not any(
                call.get("outcome") not in refusals and call.get("state", state) is state
                for call in attempts
                if call["start"] < seen and not call["poison"]
            ):
                self.flag("not applied", f"ticket {state.ticket} was applied all the same", *attempts)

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

    def saved(self) -> None:
        """What was acknowledged as saved stands at the end, unless someone went back past it on purpose."""
        blame = Blame(self.calls)
        for call in self.answered("save"):
            if state := self.numbered.get(call["step"]):
                call["state"] = state
            if not (state and self.stands(state)) and not blame.was_given_up(call):
                self.flag("saved", "an acknowledged checkpoint was lost", call)
        for call in self.answered("restore"):
            if call["losses"][0]["restored_step"] != call["target"]:
                self.flag("saved", "it went back to another step than the checkpoint's", call)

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

    def covered(self, number: int) -> bool:
        return any(
            number in loss["steps"] if loss["exact"] else number > loss["restored_step"]
            for loss in self.losses.values()
        )

    def losses_are_true(self) -> None:
        """The list at the end has every loss, names every lost step, and names none that stands."""
        last = [call for call in self.answered("losses") if call["client"] == "closing"][-1]["all"]
        for generation in self.losses.keys() - {loss["generation"] for loss in last}:
            self.flag("losses", f"generation {generation} is no longer on record")
        named = set()
        for loss in last:
            named |= set(loss["steps"])
            for number, key in zip(loss["steps"], loss["keys"], strict=False):
                state = self.numbered.get(number)
                if state and (self.stands(state) or self.keys.get(state.ticket) != key):
                    self.flag("losses", f"generation {loss['generation']} wrongly names ({number}, {key})")
        vague = [loss for loss in last if not loss["exact"]]
        for call in self.answered("step"):
            if "state" not in call or self.stands(call["state"]) or call["step"] in named:
                continue
            later = [loss for loss in vague if loss["generation"] > call["generation"]]
            if not any(call["step"] > loss["restored_step"] for loss in later):
                self.flag("losses", "it is gone, and no loss accounts for it", call)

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
