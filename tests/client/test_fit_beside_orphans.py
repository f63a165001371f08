"""`sw.fit` acknowledges only a loss that it repairs, or of which the loser can still be told."""

import os
import signal
import subprocess
import sys
import threading

import pytest
from fit_programs import Crash
from signals import send
from test_fit_beside_others import script, striking, write_elsewhere
from test_fit_callbacks import adding, lose_the_log, lose_the_shard

import stepwise as sw
from stepwise._session import remote

pytestmark = pytest.mark.filterwarnings("ignore:a rollback also undid")

KILLED = """
import os, sys, stepwise as sw
session = sw.connect(sys.argv[1], "shared", sys.argv[2] or None)
step = session.compile(updates=sw.Graph().variable("total", (), "int64").add(100))
# A new variable is confirmed only after a manifest, which then tells of the loop too.
die = lambda: (session.read(sw.Graph().variable("spare", ())), os.kill(os.getpid(), 9))
sw.fit(step, 1000, 1, None, on_result=lambda index, _: index == 9 and die())
"""


@pytest.fixture
def cluster():
    with sw.local(1, 1, machines=2) as cluster:
        yield cluster


def train_and_die(cluster, run=""):
    assert subprocess.run([sys.executable, "-c", KILLED, cluster.address, run]).returncode == -9


def night(cluster, beside, fault):
    with cluster.session("shared", "night") as session:
        actions = {3: session.save, 4: beside, 7: striking(cluster, session, fault)}
        assert sw.fit(adding(session, 1), 10, 1, on_result=script(actions)).losses


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_it_raises_for_the_batches_of_a_killed_loop_that_nobody_can_resume(cluster, fault):
    with pytest.raises(sw.StepsLost, match="whose program has gone"):
        night(cluster, lambda: train_and_die(cluster), fault)


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_it_goes_on_if_those_were_saved_before_it_or_their_run_has_a_name(cluster, fault):
    train_and_die(cluster)
    night(cluster, lambda: train_and_die(cluster, "side"), fault)
    with cluster.session("shared", "side") as side, pytest.raises(sw.StepsLost):
        side.save()


def test_it_raises_for_any_write_of_a_program_that_has_gone(cluster):
    with pytest.raises(sw.StepsLost, match="whose program has gone"):
        night(cluster, lambda: write_elsewhere(cluster, "calibration"), lose_the_shard)


def test_a_loop_that_raises_waits_for_the_leader_to_hear_of_that(cluster, monkeypatch):
    monkeypatch.setattr(remote, "FAREWELL_SECONDS", 60, raising=False)
    leader, is_awake = cluster.leader().pid, threading.Event()

    def fail(*_):
        send(leader, signal.SIGSTOP)
        threading.Timer(0.3, lambda: (is_awake.set(), os.kill(leader, signal.SIGCONT))).start()
        raise Crash

    with pytest.raises(Crash), cluster.session("shared", "side") as side:
        sw.fit(adding(side, 1), 10, 1, on_result=fail)
    assert is_awake.is_set()
    assert cluster.session("shared")._known_loops().interrupted == ["side/fit0/"]
