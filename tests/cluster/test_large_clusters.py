"""What only a large plan or a large cluster does: patches, inherited plans, and relayed heartbeats."""

import os
import re
import signal
import time

import signals
from probes import state
from waiting import eventually

import stepwise as sw
from stepwise.bench import Options
from stepwise.bench.larkspur import Ranker

MOST_RELAYS = 128


def logged(data, pattern):
    logs = (data / "logs").glob("master*")
    return [found for log in logs for found in re.findall(pattern, log.read_text())]


def test_a_large_plan_is_patched_around_a_machine_and_then_outlives_its_leader(tmp_path):
    job = Ranker(Options(shard_mb=0.1), shards=4).client(towers=48)
    with sw.local(4, 48, 13, 3, tmp_path) as cluster, cluster.session() as session, sw.serial() as serial:
        step, reference = (
            side.compile(job.fetch, job.updates, placer="nested") for side in (session, serial)
        )

        def train_through(fault):
            pending = [step.submit() for _ in range(40)]
            pending[0].result()
            fault()
            pending += [step.submit() for _ in range(40)]
            assert [it.result()["loss"] for it in pending] == [reference.run()["loss"] for _ in pending]

        victim = cluster.nodes("compute")[-1].machine
        agent = next(node for node in cluster.nodes("agent") if node.name == victim)
        train_through(lambda: os.killpg(agent.pid, signal.SIGKILL))
        assert logged(tmp_path, f'patched a plan lost="{victim}"')
        train_through(lambda: os.kill(cluster.leader().pid, signal.SIGKILL))
        assert session.losses() == []
        assert state(session) == state(serial)


def test_a_large_plan_is_patched_around_a_machine_that_held_shards(tmp_path):
    job = Ranker(Options(shard_mb=0.1, copies=2), shards=12).client(towers=36)
    with sw.local(12, 36, 12, 1, tmp_path) as cluster, cluster.session() as session, sw.serial() as serial:
        step, reference = (
            side.compile(job.fetch, job.updates, placer="nested") for side in (session, serial)
        )
        victim = cluster.nodes("parameter")[0].machine
        agent = next(node for node in cluster.nodes("agent") if node.name == victim)
        pending = [step.submit() for _ in range(40)]
        pending[0].result()
        os.killpg(agent.pid, signal.SIGKILL)
        pending += [step.submit() for _ in range(40)]
        assert [it.result()["loss"] for it in pending] == [reference.run()["loss"] for _ in pending]
        assert logged(tmp_path, "patched a plan for its shards' new holders")
        assert session.losses() == []
        assert state(session) == state(serial)


def test_machines_are_not_given_up_with_the_relays_of_their_heartbeats(tmp_path):
    count = MOST_RELAYS + 12
    with sw.local(1, count - 1, count, 1, tmp_path) as cluster:
        # The first to join are the relays, and the first of those have the members.
        joined = logged(tmp_path, r'a machine joined machine="(\S+)"')
        agents = {node.name: node.pid for node in cluster.nodes("agent")}
        relays, frozen_member = joined[:6], joined[-1]
        time.sleep(2)
        for name in (*relays, frozen_member):
            signals.send_to_group(agents[name], signal.SIGSTOP)
        eventually(lambda: sum(machine["up"] for machine in cluster.status()["machines"]) == count - 7)
        time.sleep(4)
        assert sorted(logged(tmp_path, r'lost a machine machine="(\S+)"')) == sorted([*relays, frozen_member])
