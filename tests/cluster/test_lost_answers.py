"""What a program is told after a broken connection, a new leader or a pause of its own."""

import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import wait

import pytest
import signals
from known_issues import expect_fixed, known_issue
from troubles import FOR_EVER, Line, adder, counted, counting_step, in_background, session_by_line
from waiting import eventually

import stepwise as sw

PAUSING_PROGRAM = """
import os, signal, sys, stepwise as sw

session, total = sw.connect(sys.argv[1], "w", "run"), sw.Graph().variable("total", (), "int64")
fetches = [sw.arange(int(sys.argv[3])) + total + index for index in range(int(sys.argv[2]))]
step = session.compile(fetches, total.add(1))
outcome = step.submit(key="batch")
session.status()
os.kill(os.getpid(), signal.SIGSTOP)
while isinstance(error := outcome.exception(), sw.OutcomeUnknown | sw.StepsLost):
    if isinstance(error, sw.StepsLost):
        session.acknowledge(error)
    outcome = step.submit(key="batch")
print(repr(error))
"""


@pytest.fixture
def cluster():
    with sw.local(1, 2) as cluster:
        yield cluster


def error_of_paused_program(cluster, meanwhile, tensors=1, size=1, loses_answer=True):
    """A program's step commits while it is paused. It goes on after `meanwhile`, and asks for its fetches."""
    other, g = cluster.session("w"), sw.Graph()
    ahead = other.compile(updates=g.variable("total", (), "int64").add(counted(g))).submit(FOR_EVER)
    other.status()
    with Line(cluster.address) as line:
        command = [sys.executable, "-c", PAUSING_PROGRAM, line.address, str(tensors), str(size)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as program:
            try:
                signals.await_stop(program.pid)
                line.state = "mute" if loses_answer else "open"
                assert ahead.cancel()
                eventually(lambda: other.read("total") == 1)
                meanwhile(other)
                if loses_answer:
                    line.reset()
                program.send_signal(signal.SIGCONT)
                error = program.communicate()[0].strip()
            finally:
                program.kill()
    assert error
    return None if error == "None" else error


def test_a_step_whose_cancel_went_unanswered_is_not_called_unavailable(cluster):
    watcher = cluster.session("w")
    with session_by_line(cluster, "w", "run") as (session, line):
        add = adder(session)
        first, later = counting_step(session).submit(FOR_EVER), [add.submit() for _ in range(3)]
        session.status()  # The leader has read the steps by the time that it answers this.
        line.state = "mute"
        cancel = in_background(first.cancel)
        eventually(lambda: watcher.read("total") == 3)
        line.reset()
        assert not any(it.exception() for it in later)
        error = None if cancel.result() else first.exception()
    assert not isinstance(error, sw.Unavailable)


@pytest.mark.parametrize(("scalars", "evaluations"), [(300, 0), (1, 300)])
def test_small_fetches_outlast_a_broken_connection(cluster, scalars, evaluations):
    def evaluate(session):
        step = session.compile(sw.arange(7500) + sw.Graph().variable("total", (), "int64"))
        wait([step.submit() for _ in range(evaluations)])

    assert not error_of_paused_program(cluster, evaluate, tensors=scalars)


@known_issue("small_fetches_expire_with_the_masters_log")
def test_the_small_fetches_of_a_saved_step_outlast_the_masters_log(cluster):
    def save_and_lose_log(session):
        session.save()
        master = cluster.leader()
        signals.send(master.pid, signal.SIGKILL)
        signals.await_end(master.pid)
        shutil.rmtree(cluster.data / master.name)
        cluster.restart(master)

    error = error_of_paused_program(cluster, save_and_lose_log)
    expect_fixed(not error, error)


def test_a_paused_program_gets_the_fetches_of_a_step_that_committed_meanwhile(cluster):
    assert not error_of_paused_program(cluster, lambda _: time.sleep(35), size=16_000, loses_answer=False)
