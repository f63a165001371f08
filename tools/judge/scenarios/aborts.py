"""Steps that fail or are cancelled once their writes are staged, among others that build on those writes."""

import bisect
import contextlib
import itertools
import math
import random
import shutil
import threading
import time
from collections import defaultdict
from concurrent.futures import Future
from functools import partial

import numpy as np

import stepwise as sw
from harness import inject
from harness.threads import at_work
from judge.checks.course import COMMITTED, Course, check_course, line
from judge.checks.fault_log import FaultLog
from judge.checks.rules import Rules
from judge.record import SITE, Recorder, by_end, read
from judge.waiting import PATIENCE, hold, wait_until
from judge.workloads.job import digest

from .slow_stores import PASSING, insisting
from .stage import Stage, outcome

USER, WORKSPACE, TABLES, SHAPE, PRIME = "grace", "aborts", ("left", "right"), (6000, 32), 1_000_003
HOT = [0, SHAPE[0] // 2, SHAPE[0] - 1]
"""Every step writes these rows, of which each shard has one."""
WRITERS, ENDLESS = 5, 2**62


def ids_of(token: int) -> np.ndarray:
    return np.concatenate([HOT, np.random.default_rng(token).zipf(1.2, 13) % SHAPE[0]])


def first_values(name: str) -> np.ndarray:
    return np.random.default_rng(TABLES.index(name)).integers(0, PRIME, SHAPE)


def compile_step(session: sw.Session, source: str, target: str | None) -> sw.CompiledStep:
    """Its update does not wait for its loop, after which it may fail."""
    g = sw.Graph(copies=2)
    tables = {name: g.variable(name, SHAPE, "int64", first_values(name), shards=3) for name in TABLES}
    ids, token = g.input("ids", (16,), "int64"), g.input("token", (), "int64")
    turns, is_bad = g.input("turns", (), "int64"), g.input("is_bad", (), "int64")
    rows = tables[source][ids]
    spun = sw.while_loop(lambda it: it < turns, lambda it: it + 1, rows.sum() * 0)
    updates = [tables[target].scatter_add(ids, (rows * 31 + token) % PRIME)] if target else []
    return session.compile(sw.check(spun + is_bad <= turns, "a bad batch", rows), updates)


class Users:
    def __init__(self, site: Stage) -> None:
        self.site, self.tokens, self.path = site, itertools.count(1), site.folder / "aborts.jsonl"
        self.record, self.settled = Recorder(self.path), 0

    def work(self, number: int, stop: threading.Event) -> None:
        name = f"user-{number}"
        rng = random.Random(f"{self.site.seed} {name}")
        with self.site.life(name), self.site.cluster.session(WORKSPACE, name, USER) as session:
            kinds = list(itertools.product(TABLES, (*TABLES, None)))
            steps = {it: insisting(session, partial(compile_step, session, *it)) for it in kinds}
            while not stop.wait(rng.uniform(0, 0.02)):
                if number < WRITERS:
                    self.burst(name, steps, rng)
                elif number == WRITERS:
                    self.save(name, session)
                else:
                    call = self.record.begin("read", client=name, table=(table := rng.choice(TABLES)))
                    self.record.finish(
                        call, partial(session.read, table, HOT), lambda it: {"saw": digest(it)}
                    )

    def burst(self, name: str, steps: dict[tuple, sw.CompiledStep], rng: random.Random) -> None:
        plans = []
        for token in itertools.islice(self.tokens, rng.randint(1, 6)):
            is_cancelled = rng.random() < 0.15
            turns = rng.choice([0, 0, 0, 2000, 20_000] + [ENDLESS] * 3 * is_cancelled)
            feeds = {"token": token, "turns": turns, "is_bad": int(rng.random() < 0.1)}
            plans.append({"key": str(token), "kind": rng.choice([*steps]), "cancel": is_cancelled, **feeds})
        while plans:
            sent = [(it, *self.send(name, steps[it["kind"]], it)) for it in plans]
            for plan, _, future in rng.sample(sent, len(sent)):
                if plan["cancel"]:
                    time.sleep(rng.choice([0, 0.005, 0.05]))
                    future.cancel()
            ends = [(plan, self.record.finish(call, future.result, shown)) for plan, call, future in sent]
            plans = [plan for plan, end in ends if isinstance(end, PASSING)]
            self.settled += len(ends) - len(plans)

    def send(self, name: str, step: sw.CompiledStep, plan: dict) -> tuple[int, Future]:
        feeds = {it: plan[it] for it in ("token", "turns", "is_bad")} | {"ids": ids_of(plan["token"])}
        return self.record.begin("step", client=name, **plan), step.submit(feeds, plan["key"])

    def save(self, name: str, session: sw.Session) -> None:
        call, folder = self.record.begin("save", client=name), self.site.folder / name
        checkpoint = self.record.finish(call, session.start_save().result, lambda it: {"step": it.step})
        if isinstance(checkpoint, sw.Checkpoint):
            sw.serving.export(self.site.store.direct_url, WORKSPACE, folder, checkpoint, progress=False)
            values = sw.serving.load(folder)
            self.record.note("stored", step=checkpoint.step, saw=digest(*(values[it] for it in TABLES)))
            shutil.rmtree(folder)
        time.sleep(0.3)

    def go_on(self) -> None:
        least = self.settled + 150
        self.site.expect("work_resumes", wait_until(lambda: self.settled > least, 60, 0.02), "150 steps end")

    def check(self) -> None:
        site = self.site
        with site.cluster.session(WORKSPACE, "survey", USER) as session:
            self.save("survey", session)
            history = session.history()
        rules = Rules(site.options, read(self.path), FaultLog(site.options, read(site.folder / SITE)))
        rules.bounded(rules.calls)
        check_errors(rules)
        check_course(Course(line(history), rules.of("step"), rules.answered("save")), rules)
        check_values(rules, history)
        for rule, count in rules.cases.items():
            site.expect(rule, rule not in rules.violations, f"{count} cases: {rules.violations.get(rule)}")
        for error in ("StepFailed", "Cancelled"):
            site.expect("complete", rules.of("step", outcome=error), f"some step must get {error}")


def shown(result: sw.Result) -> dict:
    return {"step": result.step, "saw": digest(result.value)}


def check_errors(rules: Rules) -> None:
    for call in rules.calls:
        allowed = ["StepFailed" if call.get("is_bad") else "ok"] + ["Cancelled"] * call.get("cancel", False)
        if rules.faults.is_struck(call):
            allowed += ["Unavailable", "OutcomeUnknown", "SaveUnfinished", "ResultExpired"]
        rules.require("errors", call.get("outcome") in allowed, call)


def check_values(rules: Rules, history: list[sw.Commit]) -> None:
    """Holds each fetch, read and checkpoint to NumPy, which runs only the steps in the history."""
    plans, witnesses = {it["key"]: it for it in rules.of("step")}, defaultdict(list)
    for call in rules.answered("step", "stored"):
        witnesses[call["step"]].append(call)
    tables, replaced_by = {name: first_values(name) for name in TABLES}, dict[str, float]()
    for number, key in history:
        (source, target), ids = plans[key]["kind"], ids_of(int(key))
        rules.require("atomic", not plans[key]["is_bad"] and plans[key]["turns"] != ENDLESS, plans[key])
        rows = tables[source][ids]
        if target:
            replaced_by[digest(tables[target][HOT])] = number
            np.add.at(tables[target], ids, (rows * 31 + int(key)) % PRIME)
        for call in witnesses[number]:
            wanted = [rows] if call["op"] == "step" else tables.values()
            rules.require("serial" if call["op"] == "step" else "saved", call["saw"] == digest(*wanted), call)
    replaced_by |= {digest(it[HOT]): math.inf for it in tables.values()}
    confirmed = by_end(it for it in rules.of("step") if it.get("outcome") in COMMITTED)
    known = [0, *itertools.accumulate((it["step"] for it in confirmed), max)]
    for call in rules.answered("read"):
        newest = known[bisect.bisect_left(confirmed, call["start"], key=lambda it: it["end"])]
        rules.require("reads", replaced_by.get(call["saw"], 0) > newest, f"it follows step {newest}", call)


def spare_a_bystander(site: Stage, users: Users) -> None:
    """An abort ends the epoch only if no other step is running, so the epoch counts this one's restarts."""

    def epoch() -> int:
        return next(it["epoch"] for it in site.status()["workspaces"] if it["name"] == WORKSPACE)

    with site.cluster.session(WORKSPACE, "bystander", USER) as session:
        own = sw.Graph(copies=2).variable("own", (), "int64")
        spun = sw.while_loop(lambda it: it < ENDLESS, lambda it: it + 1, own + 0)
        endless = session.compile(updates=own.assign(spun)).submit()
        users.go_on()
        first = epoch()
        for _ in range(4):
            users.go_on()
        # A busy host can make a machine silent, which does end an epoch.
        site.expect("bystanders", (ended := epoch() - first) < 10, f"600 steps ended {ended} epochs")
        site.expect("bystanders", endless.cancel(), outcome(endless))


def aborts(site: Stage) -> None:
    """Nobody sees the writes of a step that came to nothing, and it restarts no bystander."""
    site.cluster = cluster = site.launch("cluster", [(1, 0), (1, 0), (1, 0), (0, 1), (0, 1)])
    cluster.credentials_of(USER)
    users, rng = Users(site), site.rng

    def move() -> None:
        with cluster.session(WORKSPACE, user=USER) as session, contextlib.suppress(*PASSING):
            session.move(rng.choice(TABLES), rng.randrange(3))

    def strike_a_task(harm: str) -> None:
        machine = rng.choice(cluster.machines)
        hold(getattr(inject, harm)(machine, rng.choice(machine.tasks())), rng.choice([0.2, 2]))

    faults = {
        "the leader is killed": lambda: hold(inject.kill([site.leader()]), 0.5),
        "the leader is frozen": lambda: hold(inject.freeze([site.leader()]), 1.5),
        "a machine is killed": lambda: hold(inject.kill([rng.choice(cluster.machines)]), 0.5),
        "a machine is frozen": lambda: hold(inject.freeze([rng.choice(cluster.machines)]), rng.uniform(0, 3)),
        "a task is killed": partial(strike_a_task, "kill_task"),
        "a task is frozen": partial(strike_a_task, "freeze_task"),
        "a machine joins": lambda: cluster.add_machine(1, 0),
        "a shard moves": move,
    }
    with at_work(range(WRITERS + 3), users.work, PATIENCE):
        users.go_on()
        spare_a_bystander(site, users)
        for kind in rng.sample([*faults] * 2, 2 * len(faults)):
            with site.phase(kind):
                faults[kind]()
                users.go_on()
    users.check()


SCENARIOS = [aborts]
