"""Every public call of a session, each in a workspace of its own, so that all can meet one fault together."""

import contextlib
import functools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from troubles import Line, adder, error_of

import stepwise as sw

LARGE = (40_000, 8)
"""A variable of this shape is written by an upload, and read in parcels."""


class Program:
    """Its workspace has the checkpoint "kept", in which the total is 1, and one later step."""

    def __init__(self, stack, masters, leader, name, folder):
        self.masters, self.line = masters, stack.enter_context(Line(leader))
        self.path = folder / f"{name}.safetensors"
        session, g = self._open(stack, name), sw.Graph()
        session.read(g.variable("large", LARGE, shards=2), [0])
        session.read(g.variable("table", (8, 2)))
        self.delayed.run()
        self.add.run()
        session.save(keep="kept")
        self.add.run()
        self.home = self.info("table").homes[0]
        while not self._is_on_line():
            self.line.target = int(self.session.status()["leader"].rpartition(":")[2])
            self.session.close()
            self._open(stack, name)

    def _open(self, stack, name):
        self.session = session = sw.connect(self.line.address, name, "run")
        stack.callback(session.close, wait=False)
        g = sw.Graph()
        total, weight = g.variable("total", (), "int64"), g.variable("weight", (4,), init=1.0)
        self.add = session.compile(total, total.add(1))
        self.delayed = session.compile(updates=sw.optim.SGD(0.25).minimize(weight.sum(), delay=2))
        self.score = session.compile({"logits": weight, "labels": g.constant([0.0, 1.0, 0.0, 1.0])})
        return session

    def _is_on_line(self):
        """A session that hears nothing for 0.6 s may go to the leader's own address, and miss its fault."""
        while True:
            sent, began = [], time.monotonic()
            self.line.before_request = functools.partial(sent.append, True)
            self.session.losses()
            self.line.before_request = lambda: None
            if time.monotonic() - began < 0.5:
                return bool(sent)

    def info(self, name):
        return next((it for it in self.session.variables() if it.name == name), None)

    def total(self):
        return self.session.read("total")

    def names(self):
        return {name for it in self.session.checkpoints() for name in it.names}

    def connect(self, workspace, **more):
        sw.connect(self.line.address, workspace, **more).close()

    def workspaces(self):
        return {it["name"] for it in self.session.status()["workspaces"]}


class Call(NamedTuple):
    make: Callable[[Program], object]
    """If the call changes nothing, this says whether its answer is right."""
    has_happened: Callable[[Program], object] | None = None
    needs_store: bool = False


def _saved(p):
    return p.session.checkpoints()[-1].step > p.session.checkpoints()[0].step


def _export(p):
    p.session.export(p.path)
    return p.path.stat().st_size > 4 * np.prod(LARGE)


def _acknowledge(p):
    loss = p.session.restore("kept")
    p.session.acknowledge(loss)


def _evaluate(p):
    return sw.evaluate(p.score, [{}] * 3, [sw.metrics.AUC()]).examples == 12


def _trace(p):
    traced = p.session.trace(1)
    while not traced.done():
        p.score.run()
    return traced.result()


def _run_has_ended(p):
    return isinstance(error_of(sw.connect, p.masters, p.session.workspace, "run"), sw.InvalidRequest)


CALLS = {
    "run": Call(lambda p: p.add.run(), lambda p: {2: False, 3: True}[int(p.total())]),
    "submit": Call(
        lambda p: [it.result() for it in [p.add.submit() for _ in range(5)]], lambda p: p.total() == 7
    ),
    "explain": Call(lambda p: p.add.explain() and p.add.placement()["variables"]),
    "compile": Call(lambda p: adder(p.session, "new"), lambda p: p.info("new"), True),
    "apply_pending": Call(
        lambda p: p.session.apply_pending(p.delayed), lambda p: p.session.read("weight")[0] == 0.75
    ),
    "read": Call(lambda p: p.total() == 2),
    "read-large": Call(lambda p: p.session.read("large").shape == LARGE),
    "write": Call(lambda p: p.session.write("total", 9), lambda p: p.total() == 9),
    "write-large": Call(
        lambda p: p.session.write("large", 1.0), lambda p: p.session.read("large").all(), True
    ),
    "write-new": Call(
        lambda p: p.session.write(sw.Graph().variable("new", ()), 1), lambda p: p.info("new"), True
    ),
    "save": Call(lambda p: p.session.save(), _saved, True),
    "start_save": Call(lambda p: p.session.start_save(full=True, keep="new").result(), _saved, True),
    "keep": Call(lambda p: p.session.keep("kept", "new"), lambda p: "new" in p.names(), True),
    "release": Call(lambda p: p.session.release("kept"), lambda p: not p.names(), True),
    "saved_variables": Call(lambda p: len(p.session.saved_variables("kept")) > 3),
    "scrub": Call(lambda p: p.session.scrub() == [], None, True),
    "restore": Call(lambda p: p.session.restore("kept"), lambda p: p.session.losses(), True),
    "acknowledge": Call(_acknowledge, lambda p: p.session.losses(), True),
    "reshard": Call(lambda p: p.session.reshard("table", 2), lambda p: p.info("table").shards == 2, True),
    "grow": Call(
        lambda p: p.session.grow("table", 2, reserve=0), lambda p: p.info("table").shape[0] == 16, True
    ),
    "move": Call(lambda p: p.session.move("table"), lambda p: p.info("table").homes[0] != p.home),
    "export": Call(_export),
    "drop": Call(lambda p: p.session.drop("table"), lambda p: not p.info("table"), True),
    "history": Call(lambda p: len(p.session.history()) >= 3),
    "losses": Call(lambda p: p.session.losses() == []),
    "checkpoints": Call(lambda p: p.names() == {"kept"}),
    "variables": Call(lambda p: p.info("large").shape == LARGE),
    "status": Call(lambda p: "status" in p.workspaces()),
    "slow_steps": Call(lambda p: isinstance(p.session.slow_steps(), list)),
    "trace": Call(_trace),
    "share": Call(lambda p: p.session.share(["bob"]) is None, None, True),
    "end_run": Call(lambda p: p.session.end_run(), _run_has_ended),
    "drop_workspace": Call(lambda p: p.session.drop_workspace(), lambda p: not p.session.variables(), True),
    "close": Call(lambda p: [p.add.submit(), p.session.close()][0].result(), lambda p: p.total() == 3),
    "connect": Call(lambda p: p.connect("new"), lambda p: "new" in p.workspaces(), True),
    "connect-fork": Call(
        lambda p: p.connect("fork", fork=("connect-fork", "kept")), lambda p: "fork" in p.workspaces(), True
    ),
    "fit": Call(
        lambda p: sw.fit(p.add, 5, save_every=None, final_save=False, on_result=lambda *_: None),
        lambda p: p.total() == 7,
    ),
    "evaluate": Call(_evaluate),
}


def take_every_call_through(fault, masters, leader, folder, *, seconds, is_store_away=False):
    """`fault(programs)` surrounds the calls. It gives a function that runs while they do."""
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(CALLS)) as threads:
        programs = list(threads.map(lambda name: Program(stack, masters, leader, name, folder), CALLS))
        with fault(programs) as meanwhile:
            outcomes = [threads.submit(_outcome, *it) for it in zip(CALLS.values(), programs, strict=True)]
            meanwhile()
            outcomes = [it.result(seconds + 30) for it in outcomes]
        flaws = {}
        for (name, call), program, (answer, took) in zip(CALLS.items(), programs, outcomes, strict=True):
            if took > seconds:
                flaws[name] = f"it took {took:.0f} s"
            elif isinstance(answer, sw.Error) and not (is_store_away and call.needs_store):
                flaws[name] = f"it failed with no cause: {answer!r}"
            elif not _is_true(answer, call, program):
                flaws[name] = f"its answer is untrue: {answer!r}"
        assert not flaws, flaws


def _outcome(call, program):
    began = time.monotonic()
    try:
        return call.make(program), time.monotonic() - began
    except sw.Error as error:
        return error, time.monotonic() - began


def _is_true(answer, call, program):
    if call.has_happened is None or isinstance(answer, sw.OutcomeUnknown):
        return bool(answer)
    with sw.connect(program.masters, program.session.workspace) as program.session:
        return bool(call.has_happened(program)) != isinstance(answer, sw.Error)
