"""A shard that is leaving a machine with notice, across a change of leader.

The test runs this file as a program, in a network of its own whose links can be given a speed.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from known_issues import expect_fixed, known_issue

import stepwise as sw
from harness.cluster import running
from harness.network import Impairment, enter_private_network

FEEDS = {"ids": [1, 2]}


@known_issue("change_of_leader_starts_a_rescue_again")
def test_a_rescue_goes_on_under_the_next_leader(tmp_path):
    command = [sys.executable, __file__, tmp_path]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    outcome = subprocess.check_output(command, env=environment, text=True, timeout=300).strip()
    if outcome == "no limits":
        pytest.skip("links cannot be given a speed here")
    assert outcome in ("kept", "lost")
    expect_fixed(outcome == "kept", "a confirmed step was lost")


def restart_the_leader_during_a_rescue(cluster):
    """The shard needs 16 s of the notice's 25, and the leader stops after 12."""
    if not cluster.network.can_impair:
        return "no limits"
    g = sw.Graph()
    table = g.variable("table", (20_000_000 // 256, 64), init=sw.init.normal(), shards=1)
    step = cluster.session("job").compile(updates=table.scatter_add(g.input("ids", (2,), "int64"), 1.0))
    step.run(FEEDS)
    leaver, leader = cluster.machines[0], cluster.leader(30)
    cluster.network.impair(leaver.host, Impairment(rate_kbit=10_000))
    leaver.signal(signal.SIGTERM)
    time.sleep(12)
    leader.signal(signal.SIGTERM)
    while not (leaver.has_died() and leader.has_died()):
        time.sleep(0.1)
    for node in (leaver, leader):
        node.kill()
        node.start()
    cluster.wait_until_up()
    try:
        step.run(FEEDS)
    except sw.StepsLost:
        return "lost"
    return "kept"


if __name__ == "__main__":
    enter_private_network()
    with running(Path(sys.argv[1]) / "cluster", [(1, 0), (0, 1)]) as cluster:
        print(restart_the_leader_during_a_rescue(cluster))
