"""The tree of states that clients saw. Rollbacks make its branches."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from judge.workloads.job import digest

from .workload import FACTOR, PRIME, TABLES, Oracle

INVERSE = pow(FACTOR, -1, PRIME)


@dataclass(eq=False, repr=False)
class State:
    depth: int
    ticket: int | None = None
    parent: "State | None" = None
    children: list["State"] = field(default_factory=list)
    witnesses: list[dict] = field(default_factory=list)
    # When a walk from the root came to it and left it. None if it hangs from nothing.
    entered: int | None = None
    left: int | None = None

    def leads_to(self, other: "State") -> bool:
        """Whether it is `other`, or one of the states before it."""
        return self.entered <= other.entered <= self.left

    def lineage(self) -> list["State"]:
        """The states from the first step's to this one."""
        line, state = [], self
        while state.parent:
            line.append(state)
            state = state.parent
        return line[::-1]


class Tree:
    def __init__(self) -> None:
        self.root = State(0)
        self.states = [self.root]
        self.current = {(0, 0): self.root}
        self.by_digest: dict[tuple[str, str], list[State]] = defaultdict(list)

    def at(self, depth: int, path: int) -> State:
        if (depth, path) not in self.current:
            self.current[depth, path] = State(depth)
            self.states.append(self.current[depth, path])
        return self.current[depth, path]

    def roll_back(self, depth: float) -> None:
        """A lost step that is run again in the same place gives the same values, but is another commit."""
        self.current = {name: state for name, state in self.current.items() if state.depth <= depth}

    def add(self, call: dict) -> None:
        """Places the state that a call saw, and those before it, by running the hash backwards."""
        depth, path, *tickets = call["log"]
        state = self.at(depth, path)
        state.witnesses.append(call)
        for ticket in tickets[: max(depth, 0)]:
            if state.parent:
                break
            depth, path = depth - 1, (path - ticket) * INVERSE % PRIME
            state.ticket, state.parent = ticket, self.at(depth, path)
            state.parent.children.append(state)
            state = state.parent

    def replay(self, oracle: Oracle, keys: dict[int, str], flag: Callable) -> None:
        """Runs every branch serially, compares what was seen, and gives each witness its `state`."""
        used: Counter = Counter()
        stack, clock = [(self.root, oracle.initial)], 0
        while stack:
            state, values = stack.pop()
            key = keys.get(state.ticket)
            if values is None:
                state.left = clock
                used[key] -= 1
                continue
            state.entered = clock = clock + 1
            used[key] += 1
            if state.parent:
                values = oracle.apply(values, state.ticket)
                if key and used[key] > 1:
                    flag("once", f"{key} is applied again at depth {state.depth}", *state.witnesses[:1])
            for name in TABLES:
                self.by_digest[name, digest(values[name])].append(state)
            for call in state.witnesses:
                call["state"] = state
                compare(call, state, values, flag)
            stack += [(state, None), *((child, values) for child in state.children)]


def compare(call: dict, state: State, values: dict, flag: Callable) -> None:
    if call["log"] != values["log"].tolist():
        flag("atomic", "the log mixes several states", call)
    if call["op"] != "step":
        return
    if call["ticket"] != state.ticket:
        flag("serial", "it got another step's answer", call)
    elif call["mix"] != values["mix"]:
        flag("serial", "its integers differ from the model's", call)
    elif call["loss"] != digest(values["loss"]):
        flag("serial", "its floats differ from the serial run's", call)
