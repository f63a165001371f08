"""What the calls of nights mean, and the rules for names, forks, loops and growth."""

from collections import defaultdict
from collections.abc import Iterator

from judge.checks.fault_log import FaultLog, overlap
from judge.checks.model import Model, Outcomes, freely
from judge.options import Options
from judge.record import is_ok

LOOPS_KEPT = 7
PRIME, FACTOR = 2**31 - 1, 48_271
BOUNDED = ("step", "save", "named_save", "keep", "release", "names", "restore", "acknowledge", "sizes")
LOADING = ("restore", "restored", "fork", "forked", "export", "delta", "evaluate", "keep")
READS = ("names", "sizes", "night", "export", "delta")
LOOPS = ("fit", "refit", "meddled_loop")
SAVES = ("save", "named_save", "keep", "grow", "evaluate", "evaluate_in_loop", *LOOPS)
ABSENT, ANY = "absent", "any"
"""What a name may stand for, beside a state: nothing that loads, or whatever a step in doubt left."""


def is_refused(call: dict) -> bool:
    return not is_ok(call) and not call["maybe"]


def is_about_a_name(call: dict) -> bool:
    """Whether it failed to load a named checkpoint. An export calls one that it cannot find a bad request."""
    errors = ["CheckpointError"] + ["InvalidRequest"] * (call["op"] in ("export", "delta"))
    return call["op"] in LOADING and bool(call["name"]) and call["outcome"] in errors


def is_asked_for(reason: str) -> bool:
    return reason.endswith("was restored")


def is_whole(mark: list) -> bool:
    """Each step adds as much to the table as to the total."""
    return len(mark) == 3 and mark[1] == mark[2]


class Meaning(Model):
    reads_by_end = True

    def __init__(self, options: Options, calls: list[dict], faults: FaultLog) -> None:
        super().__init__(options, calls, faults)
        self.erasures = faults.erasures

    def waits(self) -> list[dict]:
        return [it for it in self.sent if it["op"] in BOUNDED]

    def replay(self) -> Iterator[tuple[dict, bool]]:
        return ((it, is_whole(it["mark"])) for it in self.calls if "mark" in it and it["op"] != "evaluate")

    def run(self) -> None:
        for rules in (self.leftovers, self.states, self.loops, self.growth):
            rules()
        for workspace in {it["workspace"] for it in self.of("named_save")}:
            self.names(workspace)
        for workspace in {it["workspace"] for it in self.of("meddled_loop")}:
            self.ends_of_loops(workspace)

    def may_be_erased(self, call: dict, only_stopped: bool = False) -> bool:
        """Whether a backup that lacks some of this call's month, or of the call itself, was put back."""
        span = call | {"start": call.get("month") or call["start"]}
        erasures = [it for it in self.erasures if it["is_stopped"] or not only_stopped]
        return self.faults.meets(span, erasures)

    def is_newer_than_a_backup(self, call: dict) -> bool:
        """Whether a backup went back that was taken before the first night of the call's month had ended."""
        first = self.of("night", workspace=call["workspace"])[0]
        return any(it["start"] < first["end"] and first["start"] < it["end"] + 30 for it in self.erasures)

    def leftovers(self) -> None:
        for it in self.of("leftovers"):
            # A backup may bring one back.
            has_gone_back = any(erasure["end"] < it["end"] for erasure in self.erasures)
            self.require("evaluations_leave_nothing", not it["workspaces"] or has_gone_back, it)

    def outcomes(self, call: dict) -> Outcomes:
        """A client's own crash is no error, and the rules for names judge the errors about those."""
        op, outcome = call["op"], call["outcome"]
        if outcome in ("ok", "Crash") or is_about_a_name(call):
            return freely(outcome)
        if outcome == "StepsLost":
            is_own = all(it["workspace"] in (call["workspace"], call.get("fork")) for it in call["losses"])
            return freely(outcome) if is_own or op == "warm" else {}
        return {
            **(freely(outcome) if self.may_be_erased(call, only_stopped=True) else {}),
            **self.passing_errors(op not in READS, op in SAVES, is_patient=False),
            **({} if op in READS else {"ResultExpired": self.faults.may_lose_small_fetches}),
            "Overloaded": self.faults.is_struck,
            "CheckpointError": self.may_lack_a_checkpoint,
        }

    def may_lack_a_checkpoint(self, call: dict) -> bool:
        # A fault that holds up a named save or a growth may end it.
        is_held_up = call["op"] in ("named_save", "grow") and self.faults.is_struck(call)
        return is_held_up or self.faults.lacks_the_store(call) or self.may_be_erased(call)

    def rollbacks(self) -> Iterator[dict]:
        """A keeper's first news of each loss that nobody asked for."""
        heard = set()
        for call in (it for it in self.calls if it["outcome"] not in ("ok", "Crash")):
            for loss in call.get("losses", ()):
                workspace, generation, reason = loss["workspace"], loss["generation"], loss["reason"]
                is_news = call["client"].startswith("keeper") and (workspace, generation) not in heard
                if is_news and not is_asked_for(reason):
                    heard.add((workspace, generation))
                    yield call

    def names(self, workspace: str) -> None:
        """Follows what each name may stand for, through the calls of the workspace's one keeper."""
        meanings: dict[str, set] = defaultdict(lambda: {ABSENT})
        for call in (it for it in self.calls if it.get("workspace") == workspace):
            op, name = call["op"], call.get("name")
            if is_about_a_name(call):
                needed = [call["source"]] if op == "keep" else [name, call.get("since", name)]
                is_lacking = any(ABSENT in meanings[it] for it in needed)
                # Nothing can be loaded from a store that is away, or from a life that has been cleaned away.
                self.require(
                    self.rule_for(call),
                    is_lacking or self.faults.meets(call, self.faults.away + self.erasures),
                    call,
                )
            if op in ("named_save", "keep", "release"):
                self.rename(call, meanings)
            elif op == "names" and is_ok(call):
                for name in {*meanings, *call["names"]}:
                    rule, is_listed = self.rule_for(call), name in call["names"]
                    holds = meanings[name] - {ABSENT} if is_listed else ABSENT in meanings[name]
                    self.require(rule if not is_listed else "no_other_names", holds, call | {"name": name})
            if name and "mark" in call:
                rule = {"forked": "forks", "evaluate": "evaluations"}.get(op, self.rule_for(call))
                self.require(rule, {tuple(call["mark"][:2]), ANY} & meanings[name], call)

    def rule_for(self, call: dict) -> str:
        return "names_outlast_backups" if any(it["end"] < call["end"] for it in self.erasures) else "names"

    def rename(self, call: dict, meanings: dict[str, set]) -> None:
        name = call["name"]
        if call["op"] == "named_save":
            new = {tuple(call["asked"]) if call.get("asked") else ANY}
        else:
            new = {ABSENT} if call["op"] == "release" else meanings[call["source"]]
        if not is_refused(call):
            is_erased = any(overlap(call, it) for it in self.erasures)
            old = meanings[name] if is_erased or not is_ok(call) else set()
            meanings[name] = new | old | ({ABSENT} if is_erased else set())

    def states(self) -> None:
        for call in (it for it in self.of("evaluate") if "mark" in it):
            self.require("evaluations", is_whole(call["mark"]), call)
        for call in self.answered("evaluate"):
            self.require("evaluations", call["examples"] == call["rows"], call)
        for call in self.answered("evaluate_in_loop"):
            self.require("evaluations", len(call["ages"]) == 1, call)
        for call in self.answered("fork"):
            self.require("forks", call["variables"] == ["chain", "table", "total"], call)
        for call in self.answered("forked"):
            chain, total = (
                (call["mark"][0] * FACTOR + call["token"]) % PRIME,
                call["mark"][1] + call["digest"],
            )
            self.require("forks", call["then"] == [chain, total, total], call)
        for call in self.answered("delta"):
            is_exact = call["rows"] == call["rows_that_differ"] and not call["files_that_differ"]
            self.require("deltas", is_exact, call)

    def loops(self) -> None:
        for call in self.answered("night"):
            is_erased = self.may_be_erased(call, only_stopped=True)
            # A stop and a backup may take back a night that had ended, and nothing else may.
            fewest = [[0], [0, 1], [1]] if is_erased else [[1]]
            self.require("each_row_once", call["trained"][0] in fewest, call)
            self.require("each_row_once", is_erased or not call["trained"][1], call)
            self.require("keyed_tables", call["keys"][0] == call["keys"][1], call)
            if call["serial"] and not is_erased:
                self.require("keyed_tables", call["got"] == call["serial"], call)
        for call in self.of("abandoned"):
            self.require("work_resumes", self.may_be_given_up(call), call)
        for call in self.answered("warm"):
            if not self.may_be_erased(call, only_stopped=True):
                self.require("warm_starts", call["got"] == call["source"], call)
        for call in self.answered("meddled_loop"):
            self.require("loops_refuse_changes", call.get("own_write") == "InvalidRequest", call)
            self.require("loops_refuse_changes", call["after"][2] == 0, call)
            self.require("each_batch_once", call["after"][0] == call["before"][0] + call["steps"], call)
            if call.get("is_written"):
                self.require("loops_tell_of_lost_writes", call["after"][1] == call["number"], call)

    def may_be_given_up(self, month: dict) -> bool:
        """Live shards outlast a backup, which then costs only later names, and saves until it is back."""
        last = [it for it in self.calls if it["client"] == month["client"] and it["end"] < month["end"]][-1]
        is_needed = last["op"] == "undo" or self.faults.meets(last, self.erasures)
        return self.may_be_erased(
            month, only_stopped=not (is_needed and last["outcome"] == "CheckpointError")
        )

    def ends_of_loops(self, workspace: str) -> None:
        loops = self.of("meddled_loop", workspace=workspace)
        for at, call in enumerate(loops):
            recent = loops[max(0, at + 1 - LOOPS_KEPT) : at + 1]
            if "ends" in call and not self.may_be_erased(call | {"start": recent[0]["start"]}):
                due = {it["last"] for it in recent if "last" in it}
                self.require("ends_of_loops_stay", due <= set(call["ends"]), call)

    def growth(self) -> None:
        last: dict[str, dict] = {}
        for call in self.of("grow", "sizes", "grown"):
            if call["op"] == "grown" and not self.may_be_erased(call, only_stopped=True):
                self.require("growth", len(set(call["lookups"])) == 1, call)
            elif call["op"] == "sizes" and is_ok(call):
                has_table = all(call["rows"]) or self.is_newer_than_a_backup(call)
                self.require("growth", has_table and len(set(call["rows"])) == 1, call)
                before = last.get(call["workspace"], {"op": None})
                if before["op"] == "grow" and is_refused(before):
                    self.require("refused_growth_changes_nothing", call["rows"][0] == call["old"], before)
            if call["op"] == "grow" or is_ok(call):
                last[call["workspace"]] = call
