"""A task whose main thread is stuck counts as frozen, though its other threads run."""

import contextlib
import ctypes
import os
from collections.abc import Iterator

import pytest
from probes import pids, task_status
from waiting import eventually

import stepwise as sw

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


@contextlib.contextmanager
def main_thread_stopped(pid: int) -> Iterator[None]:
    """A signal would stop every thread. A debugger can stop one, as a hung disk or a deadlock does."""
    ptrace = ctypes.CDLL(None, use_errno=True).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    if ptrace(PTRACE_SEIZE, pid, 0, 0) != 0:
        pytest.skip(f"this machine allows no debugger: {os.strerror(ctypes.get_errno())}")
    try:
        ptrace(PTRACE_INTERRUPT, pid, 0, 0)
        os.waitpid(pid, 0)
        yield
    finally:
        ptrace(PTRACE_DETACH, pid, 0, 0)


def counting(session: sw.Session, copies: int) -> sw.CompiledStep:
    count = sw.Graph(copies=copies).variable("count", (), "int64")
    step = session.compile(count + 0, count.add(1))
    assert step.run().value == 0
    return step


def test_steps_go_on_with_the_other_copy():
    with sw.local(2, 1, machines=3) as cluster, cluster.session("two copies") as session:
        step = counting(session, copies=2)
        (home,) = session.variables()[0].homes
        with main_thread_stopped(pids(cluster)[home]):
            assert step.submit().result(60).value == 1


def test_with_one_copy_the_step_fails_and_nothing_is_lost_if_the_task_goes_on():
    with sw.local(1, 1, machines=2, shard_grace=600) as cluster, cluster.session("one copy") as session:
        step = counting(session, copies=1)
        (home,) = session.variables()[0].homes
        with main_thread_stopped(pids(cluster)[home]):
            assert isinstance(step.submit(key="held").exception(60), sw.Unavailable | sw.OutcomeUnknown)
            assert not task_status(cluster, home)["up"]
        eventually(lambda: task_status(cluster, home)["up"])
        assert step.run(key="held").value == 1
