"""How a machine's processes start, and that none can hold up its neighbours."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest
import signals
from probes import pids, state, task_status
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw
from stepwise._local import executable


def code_address(pid):
    return next(
        line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if " r-xp " in line
    ).split()[0]


def test_the_first_workers_share_one_random_layout_and_no_other_process_has_it():
    with sw.local(2, 2, machines=2) as cluster:
        (shared,) = {code_address(node.pid) for node in cluster.nodes() if node.role != "master"}
        before = pids(cluster)["compute-1"]
        signals.send(before, signal.SIGKILL)
        eventually(lambda: task_status(cluster, "compute-1")["pid"] not in (0, before))
        others = [cluster.nodes("master")[0].pid, task_status(cluster, "compute-1")["pid"]]
        assert len({shared, *map(code_address, others)}) == 3


def stop_and_restart(cluster, agent, how, **options):
    """Gives the agent's new process."""
    signals.send(agent.pid, how)
    eventually(lambda: all(node.pid != agent.pid for node in cluster.nodes("agent")))
    cluster.restart(agent, wait=True, **options)
    return next(node.pid for node in cluster.nodes("agent") if node.name == agent.name)


def test_drained_and_added_machines_have_the_first_workers_layout_and_crashed_ones_their_own():
    with sw.local(2, 2, machines=4) as cluster:
        *drained, killed, running = cluster.nodes("agent")
        shared = code_address(running.pid)
        later = [stop_and_restart(cluster, agent, signal.SIGTERM) for agent in drained]
        assert set(map(code_address, [*later, cluster.add_machine(0, 1).pid])) == {shared}
        stop_and_restart(cluster, killed, signal.SIGKILL)
        cluster.restart(running, wait=True)
        crashed = [node.pid for node in cluster.nodes("agent") if node.name in (killed.name, running.name)]
        assert len({shared, *map(code_address, crashed)}) == 3


def test_a_machine_is_added_though_the_waiting_fork_has_been_killed():
    with sw.local(1, 1, machines=2) as cluster:
        supervisor = cluster._supervisor._process.pid
        children = Path(f"/proc/{supervisor}/task/{supervisor}/children").read_text().split()
        (waiting,) = set(map(int, children)) - {node.pid for node in cluster.nodes()}
        signals.send(waiting, signal.SIGKILL)
        eventually(lambda: not Path(f"/proc/{waiting}").exists())
        assert cluster.add_machine(0, 1).pid


def test_a_node_comes_back_as_another_executable_and_stays_that(tmp_path):
    other = Path(shutil.copy(executable(), tmp_path))
    with sw.local(1, 1, machines=2) as cluster:
        agent = cluster.nodes("agent")[1]
        with pytest.raises(sw.LaunchError, match="is not an executable"):
            cluster.restart(agent, executable=tmp_path / "missing")
        assert cluster.nodes("agent")[1].pid == agent.pid
        for options in ({"executable": other}, {}):
            pid = stop_and_restart(cluster, cluster.nodes("agent")[1], signal.SIGTERM, **options)
            assert other.samefile(f"/proc/{pid}/exe")
    other.unlink()


def test_a_node_comes_back_as_a_release_that_makes_no_forks(tmp_path):
    earlier = tmp_path / "stepwise"
    earlier.write_text(f'#!/bin/sh\necho "$1" >> "$0.log"\n[ "$1" = agent ] && exec "{executable()}" "$@"\n')
    earlier.chmod(0o700)
    with sw.local(1, 1, machines=2) as cluster:
        stop_and_restart(cluster, cluster.nodes("agent")[1], signal.SIGTERM, executable=earlier)
    assert (tmp_path / "stepwise.log").read_text().split() == ["fork-workers", "agent"]


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_steps_go_on_when_one_of_the_tasks_that_wake_together_is_struck(harm):
    with sw.local(3, 3, machines=1) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        for turn, task in enumerate(["compute-0", "compute-1", "compute-2"]):
            pid = pids(cluster)[task]
            futures = trainer.submit(300 * turn, 300 * turn + 200)
            futures[20].result()
            signals.send(pid, harm)
            futures += trainer.submit(300 * turn + 200, 300 * turn + 300)
            assert futures[-1].result().step == 300 * turn + 300
        assert session.losses() == []
        assert state(session) == state_after(900)


def local_on_cores(count, *tasks, machines):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-count:])
    try:
        return sw.local(*tasks, machines=machines)
    finally:
        os.sched_setaffinity(0, cores)


def has_borrowed_a_core(pid):
    return any(thread_name(thread) == "helper" for thread in Path(f"/proc/{pid}/task").iterdir())


def thread_name(thread):
    with contextlib.suppress(OSError):
        return (thread / "comm").read_text().strip()


def large_products(session):
    g = sw.Graph()
    weights = g.variable("weights", (512, 512), init=sw.init.uniform(-0.1, 0.1))
    counter = g.variable("counter", (), "int64")

    def tower():
        return sw.square(sw.nn.gelu(sw.random.uniform((300, 512), seed=1, counter=counter) @ weights) - 1)

    with g.place(task=["compute-0", "compute-1"]):
        losses = sw.replicate(tower, 2)()
    loss = losses.mean()
    return session.compile(loss, [sw.optim.Adagrad(0.01).minimize(loss), counter.add(1)])


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 6, reason="it needs idle cores")
@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_tasks_that_borrow_cores_keep_their_bits_when_one_is_struck(harm):
    with local_on_cores(6, 1, 2, machines=1) as cluster, cluster.session() as session:
        step, losses, tasks = large_products(session), [], pids(cluster)

        def borrower():
            losses.append(float(step.run().value))
            return next(filter(has_borrowed_a_core, [tasks["compute-0"], tasks["compute-1"]]), None)

        pid = eventually(borrower)
        futures = [step.submit() for _ in range(40)]
        futures[10].result()
        signals.send(pid, harm)
        futures += [step.submit() for _ in range(20)]
        losses += [float(future.result().value) for future in futures]
    with sw.serial() as session:
        step = large_products(session)
        assert losses == [float(step.run().value) for _ in losses]


@pytest.fixture
def crowded_cluster():
    """Its machines all share one core."""
    with local_on_cores(1, 3, 6, machines=3) as cluster:
        yield cluster


def lookups_on_six_tasks(session):
    g = sw.Graph()
    table = g.variable("table", (2000, 16), init=sw.init.uniform(-1, 1), shards=3)
    counter = g.variable("counter", (), "int64")

    def tower():
        return sw.square(table[sw.random.integers((64,), 0, 2000, seed=1, counter=counter)] - 1)

    with g.place(task=[f"compute-{number}" for number in range(6)]):
        losses = sw.replicate(tower, 6)()
    return session.compile({}, [sw.optim.Adagrad(0.1).minimize(losses.mean()), counter.add(1)])


def sleeps_on_some_links(agent):
    """An agent that hears them all sleeps in `epoll_wait` instead."""
    function = Path(f"/proc/{agent.pid}/wchan").read_text()
    return function.startswith(("do_sys_poll", "do_poll", "poll_schedule_timeout"))


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_steps_go_on_when_a_peer_of_an_agent_that_listens_to_few_is_struck(crowded_cluster, harm):
    with crowded_cluster.session() as session:
        step, futures = lookups_on_six_tasks(session), []
        holder, victim, _ = crowded_cluster.nodes("agent")

        def is_deaf_to_the_rest():
            if len(futures) < 100 or futures[-100].done():
                futures.extend(step.submit() for _ in range(100))
            return sleeps_on_some_links(holder)

        eventually(is_deaf_to_the_rest, interval=0.001)
        signals.send(victim.pid, harm)
        futures.extend(step.submit() for _ in range(100))
        assert futures[-1].result().step == len(futures)
        assert session.losses() == []
        with sw.serial() as serial:
            replay = lookups_on_six_tasks(serial)
            for _ in futures:
                replay.run()
            assert state(session) == state(serial)


def on_each(session, tasks):
    """A step that doubles its feed on each of these tasks."""
    g, doubles = sw.Graph(), []
    x = g.input("x", (), "int64")
    for offset, task in enumerate(tasks):
        with g.place(task=task):
            doubles.append((x + offset) * 2 - 2 * offset)
    return session.compile(doubles)


def test_a_task_frozen_among_those_that_wake_together_holds_up_no_other_workspace():
    tasks = [f"compute-{number}" for number in range(4)]
    with sw.local(1, 4, machines=1) as cluster, cluster.session("a") as first, cluster.session("b") as second:
        held, free = on_each(first, tasks), on_each(second, tasks[1:])
        assert (free.run({"x": 1}).value, held.run({"x": 1}).value) == ([2] * 3, [2] * 4)
        frozen = pids(cluster)[tasks[0]]
        signals.send(frozen, signal.SIGSTOP)
        waiting = held.submit({"x": 2})
        for x in range(20):
            assert free.run({"x": x}).value == [2 * x] * 3
        assert not waiting.done() and "T" in signals.states(frozen)
        signals.send(frozen, signal.SIGCONT)
        assert waiting.result().value == [4] * 4


def test_a_task_killed_during_a_message_longer_than_its_ring_wedges_nobody():
    with sw.local(1, 2, machines=1) as cluster, cluster.session("a") as first, cluster.session("b") as second:
        beside = on_each(second, ["compute-1"])
        for turn in range(3):
            # Small constants are copied into the program's message, which is then ten times the ring.
            g, terms = sw.Graph(), np.random.default_rng(turn).integers(1 << 40, size=(800, 60))
            total = g.input("x", (60,), "int64")
            with g.place(task="compute-0"):
                for term in terms:
                    total += term
            assert on_each(first, ["compute-0"]).run({"x": 1}).value == [2]
            victim = pids(cluster)["compute-0"]
            signals.send(victim, signal.SIGSTOP)
            waiting = first.compile(total).submit({"x": np.zeros(60, "int64")})
            for x in range(200):
                assert beside.run({"x": x}).value == [2 * x]
            # If those took seconds, the leader has had the frozen task killed already.
            assert not waiting.done() or pids(cluster)["compute-0"] != victim
            with contextlib.suppress(ProcessLookupError):
                os.kill(victim, signal.SIGKILL)
            assert np.array_equal(waiting.result().value, terms.sum(0))
            assert beside.run({"x": 1}).value == [2]
