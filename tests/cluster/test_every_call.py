"""Under each fault every call ends in time, fails only with cause, and has changed nothing if it says so."""

import contextlib
import functools
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
import signals
from every_call import CALLS, take_every_call_through
from scripted_bucket import ScriptedBucket
from troubles import adder, error_of

import stepwise as sw

NO_HANG = 120
"""The limit for a call that must succeed. Dozens share a cluster, so it only tells a wait from a hang."""


@pytest.fixture
def bucket():
    with ScriptedBucket() as bucket:
        yield bucket


@pytest.fixture
def cluster(bucket):
    with sw.local(2, 2, machines=4, masters=3, store=bucket.url("store")) as cluster:
        yield cluster


def check(fault, cluster, folder, seconds=NO_HANG, **more):
    take_every_call_through(fault, cluster.address, cluster.leader().address, folder, seconds=seconds, **more)


def first_requests(programs, then=lambda line: None):
    """Gives a function that waits until each program is sending a request."""
    sent = [threading.Event() for _ in programs]
    for program, event in zip(programs, sent, strict=True):
        program.line.before_request = lambda line=program.line, event=event: (then(line), event.set())
    return lambda: all(event.wait(NO_HANG) for event in sent) or pytest.fail("a call sent nothing")


def test_the_table_has_every_public_call_of_a_session():
    public = {it for it in dir(sw.RemoteSession) if not it.startswith("_")}
    assert public <= CALLS.keys()


def test_beside_a_session_that_commits_before_each_request(cluster, tmp_path):
    @contextlib.contextmanager
    def fault(programs):
        with contextlib.ExitStack() as stack:
            for program in programs:
                other = stack.enter_context(cluster.session(program.session.workspace))
                program.line.before_request = functools.partial(error_of, adder(other, "other").run)
            yield lambda: None

    check(fault, cluster, tmp_path)


def test_on_a_slow_store(cluster, bucket, tmp_path):
    @contextlib.contextmanager
    def fault(_):
        bucket.script = lambda request: time.sleep(0.3) or bucket.perform(request)
        yield lambda: None
        bucket.script = bucket.perform

    check(fault, cluster, tmp_path)


def test_on_a_silent_store(cluster, bucket, tmp_path):
    @contextlib.contextmanager
    def fault(_):
        is_back = threading.Event()
        bucket.script = lambda request: is_back.wait() and bucket.perform(request)
        try:
            yield lambda: None
        finally:
            is_back.set()

    check(fault, cluster, tmp_path, seconds=30, is_store_away=True)


@pytest.mark.parametrize("lost", [0, 1, 2])
def test_when_an_answer_is_lost_with_its_connection(cluster, tmp_path, lost):
    def lose_answer(line, count):
        if next(count) == lost:
            line.state = "mute"
            threading.Timer(0.3, line.reset).start()

    @contextlib.contextmanager
    def fault(programs):
        for line in (it.line for it in programs):
            line.before_request = functools.partial(lose_answer, line, itertools.count())
        yield lambda: None
        for program in programs:
            program.line.before_request = lambda: None

    check(fault, cluster, tmp_path)


def test_when_an_answer_is_lost_with_its_leader(cluster, tmp_path):
    @contextlib.contextmanager
    def fault(programs):
        await_requests, leader = (
            first_requests(programs, lambda line: setattr(line, "state", "mute")),
            cluster.leader(),
        )

        def replace_leader():
            await_requests()
            signals.send(leader.pid, signal.SIGKILL)
            # A program that is still connecting knows no other address.
            port = int(cluster.leader().address.rpartition(":")[2])
            for program in programs:
                program.line.target = port
                program.line.reset()

        yield replace_leader

    check(fault, cluster, tmp_path)


@contextlib.contextmanager
def own_pause(programs):
    may_send = threading.Event()
    await_requests = first_requests(programs)
    for line in (it.line for it in programs):
        line.before_request = lambda note=line.before_request: (note(), may_send.wait())

    def pause():
        await_requests()
        may_send.set()
        time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGSTOP)

    yield pause


def test_across_the_programs_own_pause(cluster, tmp_path):
    command = [sys.executable, __file__, cluster.address, cluster.leader().address, tmp_path]
    with subprocess.Popen(command, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}) as program:
        try:
            signals.await_stop(program.pid)
            time.sleep(35)
            program.send_signal(signal.SIGCONT)
            assert program.wait() == 0
        finally:
            program.kill()


if __name__ == "__main__":
    take_every_call_through(own_pause, sys.argv[1], sys.argv[2], Path(sys.argv[3]), seconds=NO_HANG)
