"""Callbacks, signals, other threads and forks neither hang a session nor apply a step twice."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import sys
import threading

import numpy as np
import pytest
from waiting import PATIENCE_SECONDS, eventually

import stepwise as sw

ENDLESS = {"n": 2**62}


def counting(session):
    """A step that counts to its feed, and adds that to `total`."""
    g = sw.Graph()
    total, n = g.variable("total", (), "int64"), g.input("n", (), "int64")
    count = sw.while_loop(lambda i: i < n, lambda i: i + 1, sw.asarray(np.int64(0)))
    return session.compile(count, total.add(count))


def guarded(work):
    """Does the work on another thread, so that a hang fails the test."""
    future = concurrent.futures.Future()

    def run():
        try:
            future.set_result(work())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future.result(PATIENCE_SECONDS)


CALLS = {
    "save": lambda step: step.session.save(),
    "read": lambda step: step.session.read("total"),
    "run": lambda step: step.run({"n": 1}, timeout=PATIENCE_SECONDS),
    "submit": lambda step: step.submit({"n": 1}).result(),
    "close": lambda step: step.session.close(),
}
IN_CALLBACKS = {
    **CALLS,
    "wait": lambda step: concurrent.futures.wait([step.submit({"n": 1})]),
    "exit": lambda _: sys.exit(1),
}


@pytest.mark.parametrize("call", IN_CALLBACKS)
def test_a_callback_may_make_any_call(cluster, call):
    with cluster.session(f"callback-{call}") as session:
        step, ended = counting(session), threading.Event()
        future = step.submit(ENDLESS)
        future.add_done_callback(lambda _: IN_CALLBACKS[call](step))
        future.add_done_callback(lambda _: ended.set())
        assert future.cancel() and ended.wait(PATIENCE_SECONDS)
        assert call == "close" or step.submit({"n": 2}).result(PATIENCE_SECONDS).value == 2


@pytest.mark.parametrize("call", CALLS)
def test_a_signals_handler_may_make_calls_while_the_program_holds_a_futures_lock(cluster, call):
    with cluster.session(f"handler-{call}") as session:
        step = counting(session)
        future = step.submit(ENDLESS)

        def interrupted():
            with future._condition:
                future._ask_to_stop()
                CALLS[call](step)

        guarded(interrupted)
        assert isinstance(future.exception(PATIENCE_SECONDS), sw.Cancelled)


def test_a_signals_handler_may_wait_for_a_save_with_the_standard_library(cluster):
    with cluster.session("handler-wait") as session:
        future = counting(session).submit(ENDLESS)
        with future._condition:
            future._ask_to_stop()
            assert concurrent.futures.wait([session.start_save()], PATIENCE_SECONDS).done
        assert isinstance(future.exception(PATIENCE_SECONDS), sw.Cancelled)


@contextlib.contextmanager
def as_a_step_returns(handler):
    """Calls `handler` where Python would call that of a signal which came while a serial step computed."""

    def watch(_frame, event, function):
        if event == "c_return" and function.__qualname__ == "Interpreter.run":
            sys.setprofile(None)
            handler()

    sys.setprofile(watch)
    try:
        yield
    finally:
        sys.setprofile(None)


def serial_counter():
    return sw.serial().compile(updates=sw.Graph().variable("count", (), "int64").add(1))


def test_ctrl_c_leaves_a_serial_step_with_its_key():
    step = serial_counter()
    with pytest.raises(KeyboardInterrupt), as_a_step_returns(lambda: signal.raise_signal(signal.SIGINT)):
        step.run(key="once")
    assert step.session.history() == [(1, "once")]
    assert step.run(key="once").step == 1 and step.session.read("count") == 1


def test_a_signals_handler_may_save_in_the_middle_of_a_serial_step():
    step, seen = serial_counter(), []

    def handler():
        seen.extend([step.session.save().step, step.session.read("count")])
        with pytest.raises(sw.InvalidRequest, match="signal's handler"):
            step.run()

    def train():
        with as_a_step_returns(handler):
            step.run()

    guarded(train)
    assert seen == [1, 1]


def test_closing_waits_for_a_step_that_another_thread_is_running(cluster):
    with (
        cluster.session("closing") as other,
        cluster.session("closing") as session,
        concurrent.futures.ThreadPoolExecutor(2) as threads,
    ):
        step, blocker = counting(session), counting(other).submit(ENDLESS)
        eventually(lambda: steps_under_way(cluster, "closing") == 1)
        running = threads.submit(step.run, {"n": 3})
        eventually(lambda: steps_under_way(cluster, "closing") == 2)
        closing = threads.submit(session.close)
        # Nothing should happen in this time.
        concurrent.futures.wait([closing], 1)
        blocker.cancel()
        assert running.result().value == 3


def steps_under_way(cluster, workspace):
    status = next(it for it in cluster.status()["workspaces"] if it["name"] == workspace)
    return status["pending"]


FORKING = """
import os, sys, numpy as np, stepwise as sw
session, g = sw.connect(sys.argv[1], "forked", credentials=sys.argv[2]), sw.Graph()
count = sw.while_loop(lambda i: i >= 0, lambda i: i + 1, sw.asarray(np.int64(0)))
step = session.compile(updates=g.variable("total", (), "int64").add(count))
if os.fork():
    step.submit()
    sys.stdin.readline()
    session.close(wait=False)
else:
    os.read(int(sys.argv[3]), 1)
    os._exit(0)
sys.stdin.read()
"""


@pytest.mark.parametrize("end", ["close", "kill"])
def test_a_forked_child_does_not_keep_its_parents_step_running(end):
    held, holder = os.pipe()
    with sw.local(1, 1, tls=True) as cluster, cluster.session("forked") as session, open(holder, "w"):
        command = [sys.executable, "-c", FORKING, cluster.address, cluster.credentials, str(held)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0, pass_fds=[held]) as parent:
            os.close(held)
            eventually(lambda: steps_under_way(cluster, "forked") == 1)
            parent.kill() if end == "kill" else parent.stdin.write(b"\n")
            assert counting(session).run({"n": 1}, timeout=PATIENCE_SECONDS).value == 1


FORKING_IN_SERIAL = """
import os, signal, sys, numpy as np, stepwise as sw
idle, busy, total = sw.serial(), sw.serial(), sw.Graph().variable("total", (), "int64")
count = sw.while_loop(lambda i: i >= 0, lambda i: i + 1, sw.asarray(np.int64(0)))
steps = [session.compile(total) for session in (idle, busy)]
busy.compile(updates=total.add(count)).submit()
if child := os.fork():
    os.waitpid(child, 0)
else:
    signal.alarm(int(sys.argv[1]))
    for step in steps:
        print(step.submit().exception())
    print(sw.serial().compile(total).run().value)
busy.close(wait=not child)
print("closed")
"""


def test_a_forked_child_is_refused_its_parents_serial_sessions():
    command = [sys.executable, "-c", FORKING_IN_SERIAL, str(int(PATIENCE_SECONDS))]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout.splitlines()
    assert lines == [
        *["the session was made before this process was forked: make another"] * 2,
        "0",
        "closed",
        "closed",
    ]
