"""Causes each failure in docs/runbook.md, and follows its section: every block in order, and all of them.

Another job trains meanwhile, and afterwards the leader is killed.
"""

import contextlib
import json
import math
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import Future
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import signals
from pages import ROOT, blocks
from waiting import eventually

import stepwise as sw
from harness import folders, inject
from stepwise._local import executable

SECTIONS = dict(part.split("\n", 1) for part in (ROOT / "docs/runbook.md").read_text().split("\n## ")[1:])
DRILLS = {}


def drill(heading, **settings):
    return lambda function: DRILLS.setdefault(heading, (function, settings))[0]


class Training:
    """A job in a workspace of its own, which trains until it is finished."""

    def __init__(self, cluster, copies):
        self.session, g = cluster.session("bystander"), sw.Graph(copies=copies)
        counts = g.variable("counts", (4,), "int64", shards=2)
        self._step = self.session.compile(counts.max(), counts.add(1))
        self.session.save()
        self._begun, self._ended, self._end, self._is_finishing = 0, 0, math.inf, False
        self._report = Future()
        threading.Thread(target=self._train, daemon=True).start()
        self.goes_on()

    def goes_on(self):
        goal = self._begun + 2
        eventually(lambda: self._report.done() or self._ended >= goal)
        if self._report.done():
            self._report.result()

    def finish(self):
        if not self._is_finishing:
            self.goes_on()
            self._is_finishing = True
            eventually(self._report.done)
            self._report.result()
            assert self.session.read("counts").tolist() == [self._end] * 4

    def _train(self):
        try:
            self._report.set_result(sw.fit(self._step, self._batch, 2, 3.0, on_result=self._check))
        except BaseException as error:
            self._report.set_exception(error)

    def _batch(self, index):
        if self._is_finishing:
            self._end = min(self._end, self._begun)
        if index >= self._end:
            return None
        self._begun = max(self._begun, index + 1)
        return {}

    def _check(self, index, result):
        assert result.value == index
        self._ended = index + 1
        time.sleep(0.01)


class Site:
    """Five steps are saved, and three more are not. Machines 0 and 1 hold shards, and 2 and 3 compute."""

    def __init__(self, cluster, section, folder, copies, stack):
        self.cluster, self.blocks, self.folder = cluster, blocks(section), folder
        self.session, g = cluster.session("ranker"), sw.Graph(copies=copies)
        counts, ids = g.variable("counts", (4,), "int64", shards=2), g.input("ids", (4,), "int64")
        ones = sw.replicate(lambda ids: counts[ids] * 0 + 1, 2)(ids)
        self.step, self.batch = self.session.compile(updates=[counts.add(ones)]), {"ids": np.arange(4)}
        self.names = {"os": os, "sw": sw, "session": self.session, "step": self.step, "batch": self.batch}
        self.train(5)
        self.session.save()
        self.train(3)
        self.stack, self.newcomers = stack, {}
        self.training = Training(cluster, copies)

    def train(self, steps):
        return sw.fit(self.step, [self.batch] * steps, final_save=False)

    def goes_on_from(self, count):
        self.train(2)
        assert self.session.read("counts").tolist() == [count + 2] * 4

    def shell(self, code, **variables):
        done = subprocess.run(
            ["bash", "-ec", code], cwd=self.folder, env=os.environ | variables, stdout=subprocess.PIPE
        )
        assert done.returncode == 0
        return done.stdout.decode()

    def follow(self, until="", **variables):
        """Runs the next block; and again, as an operator would, `until` its output shows this."""
        language, code = self.blocks.pop(0)
        if language == "python":
            return exec(code, self.names)
        eventually(lambda: re.search(until, self.shell(code, **variables)))

    def send(self, name, how=signal.SIGKILL):
        def node():
            nodes = self.cluster.nodes("master" if name.startswith("master") else "agent")
            return next(it for it in nodes if it.name == name)

        signals.send(node().pid, how)
        eventually(lambda: how != signal.SIGKILL or node().pid is None)
        return node()

    def masters(self):
        return [master.name for master in self.cluster.nodes("master")]

    def restart_without_logs(self, names):
        for master in [self.send(name) for name in names]:
            shutil.rmtree(master.data)
        for name in names:
            self.cluster.restart(name)

    def roles(self):
        return {
            it["address"]: it["role"] for it in json.loads(self.shell("stepwise masters --json"))["masters"]
        }

    def outlasts_an_election(self):
        members = self.roles()
        for master in self.cluster.nodes("master"):
            if master.pid is None and master.address in members:
                self.cluster.restart(master)
        well = ["follower", "follower", "leader"]
        roles = eventually(lambda: sorted((now := self.roles()).values()) == well and now)
        self.training.goes_on()
        sessions, count = (self.session, self.training.session), self.session.read("counts")[0]
        losses = [len(session.losses()) for session in sessions]
        pids = {master.address: master.pid for master in self.cluster.nodes("master")} | self.newcomers
        os.kill(next(pids[address] for address in roles if roles[address] == "leader"), signal.SIGKILL)
        self.goes_on_from(count)
        self.training.finish()
        assert [len(session.losses()) for session in sessions] == losses

    def is_told_of_a_loss(self):
        with pytest.raises(sw.StepsLost) as lost:
            retrying(lambda: self.step.run(self.batch, key="after"))
        assert not lost.value.exact
        self.session.acknowledge(lost.value)


def retrying(call):
    for _ in range(3):
        with contextlib.suppress(sw.Unavailable, sw.OutcomeUnknown):
            return call()
    return call()


WELL = r"(?s)(.*(leader|follower)){3}"


@drill("An operation fails on bad input")
def bad_input(site):
    site.names["batch"] = {"ids": np.array([0, 1, 2, 99])}
    site.follow()
    site.step.run(site.batch, key="batch-17")
    site.goes_on_from(9)


@drill("A compute machine dies or freezes")
def compute_machine(site):
    site.send("machine-2")
    site.follow(until="machine-2 +DOWN")
    site.goes_on_from(8)
    site.cluster.restart("machine-2", wait=True)
    site.goes_on_from(10)


@drill("A shard is unreachable", shard_grace=600)
def unreachable(site):
    site.send("machine-0", signal.SIGSTOP)
    with pytest.raises(sw.Unavailable, match=r"shard \d of 'counts' is on parameter-0"):
        site.step.run(site.batch)
    site.follow(until="machine-0 +DOWN")
    site.send("machine-0", signal.SIGCONT)
    site.goes_on_from(8)


@drill("A shard is lost and has a copy", copies=2)
def with_copy(site):
    site.send("machine-0")
    site.goes_on_from(8)
    site.follow(until="(?s)^(?!.*missing copies).*machine-0 +DOWN")
    site.cluster.restart("machine-0", wait=True)
    eventually(lambda: site.cluster.status()["workspaces"][0]["missing_copies"] == 0)
    assert not site.session.losses()


@drill("A shard is lost and has no copy", rolls_back=True)
def without_copy(site):
    site.cluster.restart("machine-0", wait=True)
    eventually(lambda: site.cluster.status()["workspaces"][0]["lost_steps"] == 3)
    site.follow(until="ranker")
    site.follow()
    site.goes_on_from(5)


@drill("The leader dies")
def leader(site):
    dead = site.send(site.cluster.leader().name)
    site.goes_on_from(8)
    site.follow(until=f"{dead.address} +UNREACHABLE")


@drill("There is no quorum of masters")
def no_quorum(site):
    missing = [name for name in site.masters() if name != site.cluster.leader().name]
    for name in missing:
        site.send(name)
    with pytest.raises(sw.OutcomeUnknown) as unknown:
        site.step.run(site.batch)
    site.follow(until="(?s)(.*UNREACHABLE){2}")
    for name in missing:
        site.cluster.restart(name)
    site.names["error"] = unknown.value
    site.follow()
    site.goes_on_from(9)


@drill("A master returns on an old or empty disk")
def empty_disk(site):
    site.restart_without_logs(site.masters()[:1])
    site.follow(until=WELL)
    site.goes_on_from(8)


@drill("Most or all masters restart together")
def restart_together(site):
    for name in site.masters():
        site.send(name)
    for name in site.masters()[:2]:
        site.cluster.restart(name)
    eventually(lambda: subprocess.run([executable(), "masters"], capture_output=True).returncode == 0)
    site.follow(until="(?s)(.*waiting){2}.*That keeps the log")
    site.follow()
    site.goes_on_from(8)


@drill("The masters' log is gone or old", rolls_back=True)
def log_gone(site):
    site.restart_without_logs(site.masters())
    site.is_told_of_a_loss()
    site.follow(until="ranker")
    site.follow(STORE=site.cluster.store)
    assert safetensors.numpy.load_file(site.folder / "model.safetensors")["counts"].tolist() == [5] * 4
    site.goes_on_from(5)


@drill("The store is lost, or has gone back")
def store_gone_back(site):
    store, backup = Path(site.cluster.store), site.folder / "backup"

    def back_up():
        shutil.rmtree(backup, ignore_errors=True)
        return subprocess.run([executable(), "store", "check", folders.copy(store, backup)]).returncode == 0

    eventually(back_up)
    site.session.save()
    inject.exchange(store, shutil.copytree(backup, store.with_name("copy")))
    site.follow(until="stepwise store put-back")
    site.follow(BACKUP=str(backup), STORE=str(store))
    eventually(lambda: "put-back" not in site.shell("stepwise status"))
    site.session.save()
    site.follow(STORE=str(store))
    site.goes_on_from(8)


@drill("A frozen node wakes after being replaced", copies=2)
def zombie(site):
    site.send("machine-0", signal.SIGSTOP)
    site.goes_on_from(8)
    site.send("machine-0", signal.SIGCONT)
    site.follow(until="machine-0 +up")
    site.goes_on_from(10)

    # The same again, and this time another agent takes its name.
    def machine():
        return next(it for it in site.cluster.status()["machines"] if it["name"] == "machine-0")

    eventually(lambda: not any(it["missing_copies"] for it in site.cluster.status()["workspaces"]))
    frozen = site.send("machine-0", signal.SIGSTOP)
    words = Path(f"/proc/{frozen.pid}/cmdline").read_text().split("\0")[:-1]
    replacement = subprocess.Popen(
        [word for word in words if not word.startswith(("--die-with", "--listen"))]
    )
    site.stack.enter_context(replacement)
    site.stack.callback(replacement.kill)
    eventually(lambda: machine()["pid"] == replacement.pid)
    signals.send(frozen.pid, signal.SIGCONT)
    site.goes_on_from(12)

    def is_still_kept_out():
        assert eventually(lambda: machine()["up"] and machine()["pid"]) == replacement.pid

    return is_still_kept_out


@drill("Replacing a master")
def replace_master(site):
    cluster = site.cluster
    (config := site.folder / "stepwise.toml").write_text(
        f'[master]\npeers = "{cluster.address}"\nstore = "{cluster.store}"\n'
        f'credentials = "{os.environ["STEPWISE_CREDENTIALS"]}"\n'
    )
    with socket.create_server(("127.0.0.3", 0)) as probe:
        new = f"127.0.0.3:{probe.getsockname()[1]}"
    old = site.send(cluster.leader().name)
    start = f"exec 3>&1 >/dev/null\n{{ {site.blocks.pop(0)[1]} }} 3>&-; echo $! >&3"
    newcomer = site.newcomers[new] = int(site.shell(start, CONFIG=str(config), NEW=new, NEW_DATA="newcomer"))
    site.stack.callback(end, os.pidfd_open(newcomer))
    site.follow(OLD=old.address, NEW=new)
    # With another of the first three gone, every commit needs the newcomer.
    site.send(next(name for name in site.masters() if name != old.name))
    site.goes_on_from(8)


def end(pidfd):
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(pidfd, signal.SIGKILL)
    os.close(pidfd)


@drill("Upgrading")
def upgrade(site):
    site.follow()
    (drain, undrain, watch), stopping = site.blocks[:3], site.blocks[3:]
    for index in range(4):
        site.blocks, machine = [drain, undrain], f"machine-{index}"
        site.follow(MACHINE=machine)
        site.cluster.restart(machine, wait=True)
        site.follow(MACHINE=machine)
        site.goes_on_from(8 + 2 * index)
    for name in site.masters():
        site.blocks = [watch]
        site.cluster.restart(name)
        site.follow(until=WELL)
    site.training.finish()
    assert not site.session.losses() and not site.training.session.losses()

    site.blocks = stopping
    site.follow()
    for index in range(4):
        site.send(f"machine-{index}")
    for master in [site.send(name) for name in site.masters()]:
        site.cluster.restart(master)
    for index in range(4):
        site.cluster.restart(f"machine-{index}")
    site.follow(until="ranker")
    site.goes_on_from(16)


@pytest.mark.parametrize("heading", SECTIONS)
def test_the_runbook(heading, tmp_path, monkeypatch):
    function, settings = DRILLS[heading]
    grace = settings.get("shard_grace")
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(sw.local(2, 2, machines=4, masters=3, tls=True, shard_grace=grace))
        monkeypatch.setenv("PATH", str(executable().parent), prepend=os.pathsep)
        monkeypatch.setenv("STEPWISE_ADDRESS", cluster.address)
        monkeypatch.setenv("STEPWISE_CREDENTIALS", str(cluster.data / "credentials/node"))
        monkeypatch.setenv("WORKSPACE", "ranker")
        site = Site(cluster, SECTIONS[heading], tmp_path, settings.get("copies", 1), stack)
        check_afterwards = function(site)
        assert site.blocks == []
        site.outlasts_an_election()
        assert settings.get("rolls_back") or not site.training.session.losses()
        if check_afterwards:
            check_afterwards()
