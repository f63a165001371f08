"""Holds a record of nights to the promises. It imports nothing of Stepwise."""

from collections import Counter, defaultdict

BOUND_SECONDS, LOOPS_KEPT = 30, 7
PRIME, FACTOR = 2**31 - 1, 48_271
BOUNDED = ("step", "save", "named_save", "keep", "release", "names", "restore", "acknowledge", "sizes")
LOADING = ("restore", "restored", "fork", "forked", "export", "delta", "evaluate", "keep")
FOR_A_FAULT = ("Unavailable", "Overloaded", "OutcomeUnknown", "SaveUnfinished", "StepsLost", "ResultExpired")
ABSENT, ANY = "absent", "any"
"""What a name may stand for, beside a state: nothing that loads, or whatever a step in doubt left."""


def overlap(first: dict, second: dict) -> bool:
    return first["start"] < second["end"] and second["start"] < first["end"]


def is_ok(call: dict) -> bool:
    return "error" not in call and not call.get("crashed")


def is_refused(call: dict) -> bool:
    return "error" in call and not call["maybe"]


def is_about_a_name(call: dict) -> bool:
    """Whether it failed to load a named checkpoint. An export calls one that it cannot find a bad request."""
    errors = ["CheckpointError"] + ["InvalidRequest"] * (call["op"] in ("export", "delta"))
    return call["op"] in LOADING and bool(call["name"]) and call.get("error") in errors


def is_asked_for(reason: str) -> bool:
    return reason.endswith("was restored")


class Checker:
    def __init__(self, record: list[dict]) -> None:
        self.record, self.cases, self.violations = record, Counter[str](), defaultdict(list)
        self.faults, self.erasures = self.of("fault"), self.of("erasure")

    def of(self, *ops: str, **fields: object) -> list[dict]:
        return [it for it in self.record if it["op"] in ops and fields.items() <= it.items()]

    def during(self, call: dict) -> list[dict]:
        return [fault for fault in self.faults if overlap(fault, call)]

    def require(self, rule: str, holds: object, call: dict) -> None:
        self.cases[rule] += 1
        if not holds:
            faults = [f"{it['kind']} at load {it.get('load')}" for it in self.during(call)]
            shown = {name: value for name, value in call.items() if name not in ("start", "end", "copies")}
            took = call["end"] - call["start"]
            self.violations[rule].append(f"in {faults}, at {call['start']:.1f} for {took:.1f} s: {shown}")

    def meets(self, call: dict, *ops: str) -> bool:
        """Whether the call ran during a fault that had such a part."""
        return any(overlap(fault, it) for it in self.of(*ops) for fault in self.during(call))

    def may_be_erased(self, call: dict, only_stopped: bool = False) -> bool:
        """Whether a backup that lacks some of this call's month, or of the call itself, was put back."""
        span = call | {"start": call.get("month") or call["start"]}
        erasures = [it for it in self.erasures if it["is_stopped"] or not only_stopped]
        return any(overlap(fault, it) for it in erasures for fault in self.during(span))

    def is_newer_than_a_backup(self, call: dict) -> bool:
        """Whether a backup went back that was taken before the first night of the call's month had ended."""
        first = self.of("night", workspace=call["workspace"])[0]
        return any(it["start"] < first["end"] and first["start"] < it["end"] + 30 for it in self.erasures)

    def cluster(self) -> None:
        for fault in self.faults:
            self.require("work_resumes", fault["resumed"], fault)
            self.require("nodes_live", not fault.get("died"), fault)
            self.require("copies_leave_compute_tasks", not fault.get("misplaced"), fault)
        for it in self.of("procedure"):
            self.require("procedures_work", it["is_done"], it)
        for it in self.of("copied_by_hand"):
            saves = [call for call in self.of("save", "named_save") if is_ok(call)]
            inside = [call for call in saves if it["start"] < call["start"] and call["end"] < it["end"]]
            self.require("copy_by_hand_is_left_alone", not it["changed"] and not inside, it)
        ended = {it["client"] for it in self.of("finish")}
        for it in self.of("begin"):
            self.require("calls_end", it["client"] in ended, it)
        for it in self.of("crash"):
            self.require("errors", False, it)
        for it in self.of("leftovers"):
            # A backup may bring one back.
            has_gone_back = any(erasure["end"] < it["end"] for erasure in self.erasures)
            self.require("evaluations_leave_nothing", not it["workspaces"] or has_gone_back, it)
        ends = self.of("end")
        self.require("nodes_live", ends and not ends[0]["panics"], self.record[-1])

    def calls(self) -> None:
        """Each ends in time, and each error and each rollback has a cause."""
        for call in self.of(*BOUNDED):
            self.require("bounded", call["end"] - call["start"] <= BOUND_SECONDS, call)
        heard = set()
        for call in (it for it in self.record if "client" in it and "error" in it):
            self.require("errors", self.has_cause(call), call)
            for workspace, generation, reason in call.get("losses", ()):
                is_news = call["client"].startswith("keeper") and (workspace, generation) not in heard
                if is_news and not is_asked_for(reason):
                    heard.add((workspace, generation))
                    may_lose = any(call["copies"] in it["may_lose"] for it in self.during(call))
                    self.require("losses_have_causes", may_lose, call)

    def has_cause(self, call: dict) -> bool:
        if call["error"] == "StepsLost":
            return all(it[0] in (call["workspace"], call.get("fork")) for it in call["losses"]) or (
                call["op"] == "warm"
            )
        if call["error"] in FOR_A_FAULT:
            return any(fault["kind"] != "nothing" for fault in self.during(call))
        if is_about_a_name(call):
            return True  # The rules for names judge it.
        if call["error"] == "CheckpointError":
            # A fault that holds up a named save or a growth may end it.
            is_held_up = call["op"] in ("named_save", "grow") and self.has_cause(
                call | {"error": "Unavailable"}
            )
            return is_held_up or self.meets(call, "away") or self.may_be_erased(call)
        return self.may_be_erased(call, only_stopped=True)

    def names(self, workspace: str) -> None:
        """Follows what each name may stand for, through the calls of the workspace's one keeper."""
        meanings: dict[str, set] = defaultdict(lambda: {ABSENT})
        for call in (it for it in self.record if it.get("workspace") == workspace):
            op, name = call["op"], call.get("name")
            if is_about_a_name(call):
                needed = [call["source"]] if op == "keep" else [name, call.get("since", name)]
                is_lacking = any(ABSENT in meanings[it] for it in needed)
                # Nothing can be loaded from a store that is away, or from a life that has been cleaned away.
                self.require(self.rule_for(call), is_lacking or self.meets(call, "away", "erasure"), call)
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
        for call in (it for it in self.record if "mark" in it):
            rule = "evaluations" if call["op"] == "evaluate" else "whole_states"
            self.require(rule, len(call["mark"]) == 3 and call["mark"][1] == call["mark"][2], call)
        for call in filter(is_ok, self.of("evaluate")):
            self.require("evaluations", call["examples"] == call["rows"], call)
        for call in filter(is_ok, self.of("evaluate_in_loop")):
            self.require("evaluations", len(call["ages"]) == 1, call)
        for call in filter(is_ok, self.of("fork")):
            self.require("forks", call["variables"] == ["chain", "table", "total"], call)
        for call in filter(is_ok, self.of("forked")):
            chain, total = (
                (call["mark"][0] * FACTOR + call["token"]) % PRIME,
                call["mark"][1] + call["digest"],
            )
            self.require("forks", call["then"] == [chain, total, total], call)
        for call in filter(is_ok, self.of("delta")):
            is_exact = call["rows"] == call["rows_that_differ"] and not call["files_that_differ"]
            self.require("deltas", is_exact, call)

    def loops(self) -> None:
        for call in filter(is_ok, self.of("night")):
            is_erased = self.may_be_erased(call, only_stopped=True)
            # A stop and a backup may take back a night that had ended, and nothing else may.
            fewest = [[0], [0, 1], [1]] if is_erased else [[1]]
            self.require("each_row_once", call["trained"][0] in fewest, call)
            self.require("each_row_once", is_erased or not call["trained"][1], call)
            self.require("keyed_tables", call["keys"][0] == call["keys"][1], call)
            if call["serial"] and not is_erased:
                self.require("keyed_tables", call["got"] == call["serial"], call)
        for call in self.of("abandoned"):
            self.require("work_resumes", self.may_be_erased(call), call)
        for call in filter(is_ok, self.of("warm")):
            if not self.may_be_erased(call, only_stopped=True):
                self.require("warm_starts", call["got"] == call["source"], call)
        for call in filter(is_ok, self.of("meddled_loop")):
            self.require("loops_refuse_changes", call.get("own_write") == "InvalidRequest", call)
            self.require("loops_refuse_changes", call["after"][2] == 0, call)
            self.require("each_batch_once", call["after"][0] == call["before"][0] + call["steps"], call)
            if call.get("is_written"):
                self.require("loops_tell_of_lost_writes", call["after"][1] == call["number"], call)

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


def check(record: list[dict]) -> tuple[dict[str, list[str]], dict]:
    checker = Checker(record)
    for rules in (checker.cluster, checker.calls, checker.states, checker.loops, checker.growth):
        rules()
    for workspace in {it["workspace"] for it in checker.of("named_save")}:
        checker.names(workspace)
    for workspace in {it["workspace"] for it in checker.of("meddled_loop")}:
        checker.ends_of_loops(workspace)
    outcomes = Counter(f"{it['op']} {it.get('error', '')}".strip() for it in record if "client" in it)
    longest = max((it["end"] - it["start"] for it in checker.of(*BOUNDED)), default=0)
    summary = {
        "cases": checker.cases,
        "outcomes": dict(sorted(outcomes.items())),
        "faults": len(checker.faults),
    }
    return dict(checker.violations), summary | {"longest_call_seconds": round(longest, 1)}
