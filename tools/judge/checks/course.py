"""The steps that committed in one workspace, and the rules that tie them to what its clients were told."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise

from judge.checks.rules import Rules
from judge.record import timeline

COMMITTED = ("ok", "ResultExpired")
IN_DOUBT = ("OutcomeUnknown", None)


@dataclass(eq=False, repr=False)
class Commit:
    """Commits make a tree, whose branches are those that rollbacks undid."""

    number: int | None
    """Nothing, if it is known only from its effects."""
    key: str | None
    """Nothing for a write."""
    parent: Commit | None
    stands: bool
    work: Hashable = None
    """What tells it from other work that was sent under the same key."""

    def __repr__(self) -> str:
        return f"step {self.number} ({self.key})"


def line(history: Iterable[Sequence]) -> list[Commit]:
    commits: list[Commit] = []
    for number, key in history:
        commits.append(Commit(number, key, commits[-1] if commits else None, stands=True))
    return commits


@dataclass
class Course:
    commits: list[Commit]
    attempts: list[dict]
    """The steps and writes that were sent. Each has a `key`, and may name its `work` and its `commit`."""
    saves: Sequence[dict] = ()
    restores: Sequence[dict] = ()
    """Of both, those that succeeded."""
    reports: Sequence[dict] = ()
    """Every report of a loss."""
    sequences: Iterable[Sequence[dict]] = ()
    """Steps and saves which their clients saw to it were applied in this order, even across retries."""
    told: Callable[[dict], Iterable[dict]] = lambda step: ()
    """The losses that may account for a step that was confirmed."""
    was_given_up: Callable[[dict], object] = lambda save: False
    """Whether somebody went back past a save on purpose."""
    rules_out: Callable[[dict, Commit], object] = lambda attempt, commit: False
    """Whether the model knows that an attempt did not make a commit, even if its outcome allows that."""


def undoes(loss: dict, number: int) -> bool:
    return number in loss["steps"] if loss["exact"] else number > loss["restored_step"]


def losses_after(step: dict, losses: Iterable[dict]) -> list[dict]:
    """Those that name it, or that its run had yet to hear of."""
    return [it for it in losses if it["generation"] > step["generation"] or step["step"] in it["steps"]]


def check_course(course: Course, rules: Rules) -> None:
    check = _Check(course, rules)
    check.numbers()
    check.once()
    check.not_applied()
    check.order()
    check.saved()
    check.no_silent_loss()
    check.losses()


class _Check:
    def __init__(self, course: Course, rules: Rules) -> None:
        self.course, self.require = course, rules.require
        self.numbered = {it.number: it for it in course.commits if it.number is not None}
        self.confirmed = [it for it in course.attempts if it.get("outcome") in COMMITTED]
        self.attempts = defaultdict(list)
        for call in course.attempts:
            self.attempts[call["key"]].append(call)

    def commit_of(self, call: dict) -> Commit | None:
        return call.get("commit") or self.numbered.get(call["step"])

    def stands(self, call: dict) -> bool:
        return bool(commit := self.commit_of(call)) and commit.stands

    def numbers(self) -> None:
        """A number names one step for good, a step has one number, and numbers rise along the order."""
        for it in (it for it in self.course.commits if it.number is not None):
            self.require("numbers", self.numbered[it.number] is it, it, "shares its number")
            before = it.parent and it.parent.number
            self.require("numbers", it.number > (before or 0), it, "follows", it.parent)
        for call in self.confirmed:
            if commit := self.commit_of(call):
                told = call["step"], None if call["op"] == "write" else call["key"], call.get("work")
                self.require(
                    "numbers", told == (commit.number, commit.key, commit.work), "it is not", commit, call
                )

    def once(self) -> None:
        """No key is applied twice, even among steps that were later undone."""
        children = defaultdict(list)
        for commit in self.course.commits:
            children[commit.parent].append(commit)
        applied, stack = defaultdict(list), [(it, True) for it in children[None]]
        while stack:
            commit, is_entering = stack.pop()
            earlier = applied[commit.key]
            if is_entering:
                self.require("once", commit.key is None or not earlier, commit, "repeats", *earlier[-1:])
                earlier.append(commit)
                stack += [(commit, False), *((it, True) for it in children[commit])]
            else:
                earlier.pop()

    def not_applied(self) -> None:
        """Each commit needs an attempt that was not refused. One in doubt accounts for one commit at most."""
        spent: set[int] = set()
        for commit in (it for it in self.course.commits if (it.key, it.work) != (None, None)):
            sent = [it for it in self.attempts[commit.key] if it.get("work") == commit.work]
            able = [it for it in sent if not self.course.rules_out(it, commit)]
            doubts = [id(it) for it in able if it.get("outcome") in IN_DOUBT and id(it) not in spent]
            is_told = any(self.is_told_of(it, commit) for it in able)
            self.require("not_applied", is_told or doubts, commit, "was refused, or never sent", *sent)
            spent.update(() if is_told else doubts[:1])

    def is_told_of(self, call: dict, commit: Commit) -> bool:
        if call.get("outcome") in COMMITTED:
            return (own := self.commit_of(call)) is commit or (own is None and commit.number is None)
        # A step may commit and be lost before its answer is sent.
        return call.get("outcome") == "StepsLost" and not commit.stands

    def order(self) -> None:
        """A step follows all that was answered before it was sent, and all that its session sent before."""
        steps = [it | {"start": self.first_asked(it), "sent": it["start"]} for it in self.confirmed]
        newest, sessions = {"step": 0}, defaultdict(list)
        for has_ended, call in timeline([*steps, *self.course.saves]):
            if has_ended:
                newest = max(newest, call, key=lambda it: it["step"])
            elif call["op"] != "save":
                self.follows(newest, call)
                sessions[call["client"]] += [call] * (call["start"] == call["sent"])
        for sequence in (*sessions.values(), *self.course.sequences):
            for before, call in pairwise(sequence):
                self.follows(before, call)

    def first_asked(self, call: dict) -> float:
        """A retry may be given the outcome of any earlier attempt that was not refused."""
        return min(
            it["start"]
            for it in self.attempts[call["key"]]
            if it.get("outcome") in IN_DOUBT or (it["outcome"] in COMMITTED and it["step"] == call["step"])
        )

    def follows(self, before: dict, call: dict) -> None:
        least = before["step"] + (call["op"] != "save")
        self.require("order", call["step"] >= least, "the second is numbered before the first", before, call)

    def saved(self) -> None:
        """A save has the steps before it, and stands unless somebody went back past it on purpose."""
        newest = 0
        for has_ended, call in timeline([*filter(self.stands, self.confirmed), *self.course.saves]):
            if call["op"] != "save" and has_ended:
                newest = max(newest, call["step"])
            elif call["op"] == "save" and not has_ended:
                self.require("saved", call["step"] >= newest, f"it lacks step {newest}", call)
                is_kept = call["step"] == 0 or self.stands(call) or self.course.was_given_up(call)
                self.require("saved", is_kept, "an acknowledged checkpoint was lost", call)
        for call in self.course.restores:
            is_exact = call["losses"][0]["restored_step"] == call["target"]
            self.require("saved", is_exact, "it went back to another step than the checkpoint's", call)

    def no_silent_loss(self) -> None:
        for call in (it for it in self.confirmed if not self.stands(it)):
            is_told = any(undoes(loss, call["step"]) for loss in self.course.told(call))
            self.require("no_silent_loss", is_told, "it is gone, and no loss accounts for it", call)

    def losses(self) -> None:
        """Everyone is told the same of a loss."""
        firsts: dict[int, dict] = {}
        for loss in self.course.reports:
            first = firsts.setdefault(loss["generation"], loss)
            fields = ["restored_step"] + ["steps"] * (first["exact"] and loss["exact"])
            self.require("losses", all(first[it] == loss[it] for it in fields), "they differ:", first, loss)
