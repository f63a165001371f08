"""After a real process has held steps up, the cluster names it."""

import json
import os
import signal
import subprocess
import time

import pytest
import signals
from waiting import eventually
from watched import command, compile_training, fetch, gateway

import stepwise as sw

# Long enough to stand out on a busy machine, and shorter than any silence that counts as a failure.
PAUSE_SECONDS = 1.5
# Steps go on without a compute task that is silent for longer.
BRIEF_SECONDS = 0.45


@pytest.fixture
def cluster():
    with sw.local(2, 4, machines=4, masters=3) as cluster:
        yield cluster


def blamed(
    session: sw.RemoteSession, kind: str, name: str, number: int, pause: float = PAUSE_SECONDS
) -> sw.SlowStep:
    """Waits until this is the first cause of that step.

    Only a busy disk under the log may come before it, and only if the step took long enough for both.
    """

    def is_blamed(step: sw.SlowStep) -> bool:
        unexplained = step.seconds
        for cause in step.causes:
            if cause.kind != "log":
                is_long = min(cause.seconds, unexplained) >= pause / 2
                return is_long and (cause.kind, cause.name) == (kind, name)
            unexplained -= cause.seconds
        return False

    def matching() -> list[sw.SlowStep]:
        return [step for step in session.slow_steps(100) if step.step == number and is_blamed(step)]

    try:
        return eventually(matching)[0]
    except AssertionError:
        pytest.fail("\n".join([f"{kind} {name} was not blamed:", *map(str, session.slow_steps(5))]))


def held_up(step: sw.CompiledStep, pid: int, then: int = signal.SIGCONT, pause: float = PAUSE_SECONDS) -> int:
    """The number of a step that waited for this process throughout a pause, with no other step before it."""
    step.run()
    signals.send(pid, signal.SIGSTOP)
    held = step.submit()
    time.sleep(pause)
    signals.send(pid, then)
    return held.result().step


def test_a_paused_task_and_a_paused_machine_are_named_everywhere(cluster):
    with cluster.session("night") as session, cluster.session("night") as asking, gateway(cluster) as url:
        train = compile_training(session)
        (home, _) = next(it for it in session.variables() if it.name == "table").homes
        task = next(node for node in cluster.nodes() if node.name == home)
        step = blamed(asking, "task", task.name, held_up(train, task.pid))
        assert step.seconds >= step.causes[0].seconds and task.machine in str(step)

        agent = next(node for node in cluster.nodes("agent") if node.name == task.machine)
        blamed(asking, "machine", task.machine, held_up(train, agent.pid))

        assert task.name in subprocess.check_output(command(cluster, "slow-steps", "night"), text=True)
        printed = json.loads(subprocess.check_output(command(cluster, "slow-steps", "--json")))["slow_steps"]
        served = json.loads(fetch(f"{url}api/slow-steps?workspace=night")[1])
        assert all(step.step in [it["step"] for it in listed] for listed in (printed, served))
        assert step.step not in [it.step for it in asking.slow_steps(100, seconds=1)]


@pytest.mark.parametrize("fate", ["died", "was given up"])
def test_a_task_that_froze_is_named(cluster, fate):
    with cluster.session("night") as session:
        victim, train = cluster.nodes("compute")[0], compile_training(session)
        if fate == "died":
            number = held_up(train, victim.pid, signal.SIGKILL, BRIEF_SECONDS)
        else:
            train.run()
            signals.send(victim.pid, signal.SIGSTOP)
            number = train.run().step
        blamed(session, "fault", victim.name, number, BRIEF_SECONDS)


@pytest.mark.filterwarnings("ignore:a rollback also undid")
def test_a_rollback_is_charged_to_the_first_step_after_it():
    with (
        sw.local(2, 4, machines=4, spares=1, shard_grace=PAUSE_SECONDS) as cluster,
        cluster.session("night") as session,
    ):
        train = compile_training(session)
        train.run()
        (home, _) = next(it for it in session.variables() if it.name == "table").homes
        machine = next(node.machine for node in cluster.nodes() if node.name == home)
        os.kill(next(node.pid for node in cluster.nodes("agent") if node.name == machine), signal.SIGKILL)
        with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
            sw.fit(train, 1, save_every=None)
        session.acknowledge(lost.value)
        blamed(session, "fault", machine, sw.fit(train, 1, final_save=False).last.step)
