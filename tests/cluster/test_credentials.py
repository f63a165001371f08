"""Mistakes with credentials cost time, and no steps."""

from __future__ import annotations

import multiprocessing
import os
import resource
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from test_masters import Counter, await_three_voters, kill
from waiting import eventually

import stepwise as sw
from stepwise._local import cluster as local_cluster
from stepwise._local import executable, run_command


def test_agents_keep_their_shards_while_the_certificate_has_expired():
    with sw.local(2, 2, machines=2, masters=3, tls=True, shard_grace=600) as cluster:
        counter, secrets = Counter(cluster.session()), cluster.data / "credentials"
        counter.run(20)
        await_three_voters(cluster)
        leader, agents = cluster.leader(), cluster.nodes("agent")
        run_command("credentials", secrets, "--renew", f"--days={1.5 / 86_400}")
        eventually(lambda: "Masters and agents: expired" in run_command("credentials", secrets, "--list"))
        kill(cluster, leader.name)
        eventually(lambda: all("expired" in agent.log.read_text() for agent in agents))

        run_command("credentials", secrets, "--renew")
        assert [agent.pid for agent in cluster.nodes("agent")] == [agent.pid for agent in agents]
        counter.run(20)
        assert counter.session.losses() == []


def test_a_first_start_that_ends_while_it_makes_credentials_blocks_no_later_one(tmp_path):
    def allow_only_small_files():
        """The record of the cluster fits, and a certificate does not."""
        resource.setrlimit(resource.RLIMIT_FSIZE, (512, 512))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

    up = [executable(), "up", "--tls", f"--data={tmp_path}", "--parameter-tasks=1", "--compute-tasks=1"]
    done = subprocess.run(up, preexec_fn=allow_only_small_files, capture_output=True, timeout=120)
    assert done.returncode == -signal.SIGXFSZ
    assert any("credentials" in name for name in os.listdir(tmp_path))
    with sw.local(1, 1, data=tmp_path, tls=True) as cluster:
        assert cluster.session().variables() == []


def test_threads_may_open_a_new_users_first_sessions_together():
    with sw.local(1, 0, tls=True) as cluster, ThreadPoolExecutor(8) as pool:
        for user in ("ada", "bob", "cy", "dee"):
            for session in pool.map(partial(cluster.session, user=user), [f"{user}{n}" for n in range(8)]):
                session.close()


def test_a_fork_waits_for_the_credentials_that_its_parent_is_making(monkeypatch):
    with sw.local(1, 0, tls=True) as cluster:
        child = multiprocessing.get_context("fork").Process(target=cluster.credentials_of, args=["ada"])
        run_command = local_cluster.run_command

        def fork_and_run(*arguments):
            child.start()
            run_command(*arguments)

        monkeypatch.setattr(local_cluster, "run_command", fork_and_run)
        cluster.credentials_of("ada")
        child.join(60)
        child.kill()
        assert child.exitcode == 0
