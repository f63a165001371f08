"""Holds a record to the promises. It replays every state that a client saw, also those that were undone."""

from collections import Counter, defaultdict

import numpy as np

from judge.checks.rules import Rules
from judge.record import by_end, is_ok

from . import model

CALLS = ("step", "read", "save", "acknowledge", "compile")
FOR_A_FAULT = ("Unavailable", "OutcomeUnknown", "SaveUnfinished", "ResultExpired", "StepsLost")
FOR_THE_STORE = ("CheckpointError", "LaunchError")
"""The second is that of `stepwise export`."""
MAY_STAND = ("ok", "OutcomeUnknown", "ResultExpired")
FIRST = 1


class Checker(Rules):
    def run(self) -> None:
        self.bounded(self.of(*CALLS))
        self.calls = by_end(self.calls)
        for call in self.of(*CALLS, "move", "stored"):
            self.require("errors_have_causes", is_ok(call) or self.has_cause(call), call)
            is_loss = call["outcome"] == "StepsLost"
            self.require(
                "losses_have_causes", not is_loss or self.faults.may_lose(call, call["copies"]), call
            )
        for call in self.of("fit"):
            self.require("loops_outlast_faults", is_ok(call), call)
        for call in self.of("twin"):
            self.require(
                "loops_are_serial", "states" in call and call["states"][0] == call["states"][1], call
            )
        is_surveyed = len(self.of("twin")) == len(self.answered("history")) == len(model.COPIES)
        self.require("complete", is_surveyed, "a workspace could not be read at the end")
        for history in self.answered("history"):
            workspace = Workspace(self, history)
            workspace.order()
            workspace.values()

    def has_cause(self, call: dict) -> bool:
        if call["outcome"] == "PlacementError":
            return self.faults.has_nowhere_to_go(call)
        if call["outcome"] in FOR_THE_STORE:
            return self.faults.meets(call, self.faults.away)
        return call["outcome"] in FOR_A_FAULT and bool(self.faults.during(call))


class Workspace:
    """Its states make a tree, whose trunk is the history that stands."""

    def __init__(self, checker: Checker, history: dict) -> None:
        self.require, self.history = checker.require, history
        self.calls = [it for it in checker.calls if it.get("workspace") == history["workspace"]]
        self.parents: dict[int, tuple[int, int]] = {}
        self.trunk, self.last = {FIRST: 0}, FIRST
        """The step that made each state that stands."""
        for step, key in history["commits"]:
            self.last = self.link(self.last, int(key))
            self.trunk[self.last] = step
        for call in self.answered("step", "read", "stored"):
            if call["op"] == "step":
                call["made"] = self.link(call["chain"], call["token"])
            chain = call.get("chain")
            for token in filter(None, call.get("trail", ())):
                self.link(chain := model.before(chain, token), token)
        standing = [[it["end"], it["step"]] for it in self.answered("step") if it["made"] in self.trunk]
        self.standing = np.array(standing).reshape(-1, 2).T.copy()
        self.attempts = defaultdict(list)
        for call in (it for it in self.calls if it["op"] == "step"):
            self.attempts[call["token"]].append(call)

    def link(self, chain: int, token: int) -> int:
        self.parents[child := model.after(chain, token)] = chain, token
        return child

    def answered(self, *ops: str) -> list[dict]:
        return [it for it in self.calls if it["op"] in ops and is_ok(it)]

    def order(self) -> None:
        tokens = [int(key) for _, key in self.history["commits"]]
        self.require("once", len(set(tokens)) == len(tokens), self.history)
        for _, token in self.parents.values():
            calls = self.attempts[token]
            may_stand = any(it["outcome"] in MAY_STAND for it in calls)
            self.require("not_applied", may_stand, calls[-1] if calls else self.history)
        newest = Counter[str]()
        for call in self.answered("step"):
            self.require("order", call["step"] > newest[call["client"]], call)
            newest[call["client"]] = call["step"]
            if call["made"] in self.trunk:
                self.require("order", self.trunk[call["made"]] == call["step"], call)
            else:
                self.require("no_silent_loss", self.is_told_lost(call), call)
        for call in self.answered("stored"):
            self.require("saved", self.trunk.get(call["chain"], -1) >= call["step"], call)
        for call in self.answered("last_state"):
            self.require("serial", call["chain"] == self.last, call)

    def is_told_lost(self, call: dict) -> bool:
        return any(
            call["step"] > restored if steps is None else call["step"] in steps
            for it in self.calls
            if "accepted" in it and it["client"] == call["client"] and it["end"] > call["end"]
            for restored, steps in it["accepted"]
        )

    def replay(self) -> None:
        """Notes in each call the state whose very bytes it gave. A read of rows must not give a stale one."""
        children, named, unnamed = defaultdict(list), defaultdict(list), []
        for child, (parent, _) in self.parents.items():
            children[parent].append(child)
        for call in self.answered("step", "read", "stored", "last_state"):
            call["saw"] = []
            if "chain" in call:
                named[call["chain"]].append(call)
            else:
                unnamed.append((call, model.rows_of(call["seed"])))
        ends = np.array([call["end"] for call, _ in unnamed])
        least = np.array([self.confirmed_before(call) for call, _ in unnamed])
        table, sums = np.zeros((model.ROWS, model.WIDTH), "int64"), np.zeros(model.ROWS, "int64")
        todo = [(FIRST, 1)]
        while todo:
            chain, sign = todo.pop()
            born = 0.0
            if chain != FIRST:
                parent, token = self.parents[chain]
                feeds, born = (
                    model.feeds_of(token),
                    min((it["start"] for it in self.attempts[token]), default=0),
                )
                change = sign * (feeds["values"] + parent % 1000)
                cells = feeds["ids"][:, None] * model.WIDTH + np.arange(model.WIDTH)
                np.add.at(table.ravel(), cells.ravel(), change.ravel())
                np.add.at(sums, feeds["ids"], change.sum(1))
            if sign < 0:
                continue
            for call in named[chain]:
                rows = table[model.feeds_of(call["token"])["ids"]] if "token" in call else table
                call["saw"] += [chain] * (model.mark(rows) == call["rows"])
            for index in np.flatnonzero((born < ends) & (least <= self.last_that_stands(chain))):
                call, rows = unnamed[index]
                if not call["saw"] and sums[rows].sum() == call["rows"][0]:
                    call["saw"] += [chain] * (model.mark(table[rows]) == call["rows"])
            todo += [(chain, -1)] * (chain not in self.trunk)
            todo += [(it, 1) for it in sorted(children[chain], key=lambda it: it not in self.trunk)]

    def values(self) -> None:
        self.replay()
        for call in self.answered("step", "read", "stored", "last_state"):
            self.require("serial" if call["op"] == "step" else "atomic", call["saw"], call)
        for call in (it for it in self.answered("read") if "chain" in it and it["saw"]):
            self.require("fresh", self.last_that_stands(call["chain"]) >= self.confirmed_before(call), call)

    def confirmed_before(self, call: dict) -> int:
        ends, steps = self.standing
        return int(steps[ends < call["start"]].max(initial=0))

    def last_that_stands(self, chain: int) -> int:
        while chain not in self.trunk:
            chain = self.parents[chain][0]
        return self.trunk[chain]
