"""Zones, wrong clocks, and the runbook's procedures. An election shows what each has left behind."""

import http.client
import os
import re
import ssl
import subprocess
import time
from pathlib import Path

import stepwise as sw
from harness import inject
from harness.cluster import PORT, Cluster, Node
from judge.waiting import hold, wait_until
from judge.workloads.chains.meaning import FOR_A_FAULT
from stepwise._local import run_command

from .long_work import USER, counter
from .stage import BOTH, Stage, outcome, succeeded

WRONG_CLOCK = Path(__file__).parents[3] / "tests/cluster/wrong_clock.c"
OUTAGE_SECONDS = 240


def zones(site: Stage) -> None:
    """Each zone has a master, two parameter machines and a compute machine."""
    with site.training(machines=[(1, 0)] * 6 + [(0, 1)] * 3, zones=3) as cluster:

        def cut_off(nodes: list[Node]) -> inject.Heal:
            others = [it.host for it in cluster.nodes if it not in nodes]
            links = [(node.host, other) for node in nodes for other in others]
            return inject.cut(site.network, links + [link[::-1] for link in links])

        for harm in [inject.kill, inject.freeze, *[cut_off] * site.network.can_cut] * 2:
            zone = site.rng.randrange(3)
            nodes = [cluster.masters[zone], *(it for it in cluster.machines if it.zone == f"zone-{zone}")]
            with site.phase(f"{harm.__name__} zone {zone}", may_lose=[1] * (harm is inject.kill)):
                heal, since = harm(nodes), time.monotonic()
                goes_on = wait_until(lambda since=since: site.trainers[1].committed_since > since, 30)
                site.expect("goes_on", goes_on, "two copies do without a zone", start=since)
                hold(heal, site.rng.uniform(0, 6))
        site.elect()
        restart_by_the_status(site)
        site.elect()


def restart_by_the_status(site: Stage) -> None:
    """Restarts the agents in turn, as soon as the status shows each back and no copy missing."""
    with site.phase("agents restart in turn", may_lose=[1]):
        for machine in site.cluster.machines:
            inject.kill([machine])()
            pid = machine.process.pid
            is_back = wait_until(
                lambda pid=pid: any(it["pid"] == pid for it in site.status()["machines"]), 60
            )
            site.expect(
                "status", is_back and wait_until(site.is_whole, 60), f"{machine.name} is shown as back"
            )


def replace_master(site: Stage, old: Node) -> None:
    """The new master has the usual configuration, and `peers` and `join` change only for the next restart."""
    cluster, host = site.cluster, site.network.add_host()
    new = cluster._master(f"master-at-{host}", host)
    cluster.masters.append(new)
    done = site.command("masters", "replace", f"{old.host}:{PORT}", f"{host}:{PORT}")
    site.expect("procedures", done.returncode == 0, f"masters replace said {done.stderr}")
    old.kill()
    cluster.masters.remove(old)
    before, cluster.address = cluster.address, ",".join(f"{it.host}:{PORT}" for it in cluster.masters)
    for node in cluster.nodes:
        node.command = [word.replace(before, cluster.address) for word in node.command]


def replaced_masters(site: Stage) -> None:
    """All three are replaced with no election between, and then again with one after each."""
    with site.training() as cluster:
        with site.phase("replacing every master"):
            leader = site.leader()
            for old in sorted(cluster.masters, key=lambda it: it is leader):
                replace_master(site, old)
        site.elect()
        for old in site.rng.sample(cluster.masters, 3):
            with site.phase(f"replacing {old.name}"):
                replace_master(site, old)
            site.elect()
            with site.phase("most masters restart"):
                inject.kill(site.rng.sample(cluster.masters, 2))()
        with site.phase("all masters restart"):
            inject.kill(cluster.masters)()
        with site.phase("resuming without the others", may_lose=BOTH):
            inject.kill(cluster.masters)
            site.rng.choice(cluster.masters).start()
            resume = lambda: site.command("masters", "resume", "--others-are-stopped").returncode == 0  # noqa: E731
            site.expect("procedures", wait_until(resume, 30), "masters resume")
        site.elect()


def upgrade(site: Stage) -> None:
    """A drained machine holds nothing, so restarting it costs no step even with one copy."""
    with site.training() as cluster:
        for master in cluster.masters:
            with site.phase(f"restarting {master.name}"):
                inject.kill([master])()
        for machine in cluster.machines:
            with site.phase(f"draining and restarting {machine.name}"):
                site.expect("procedures", cluster.drain(machine.name, wait=60), f"{machine.name} is drained")
                if site.rng.random() < 0.5:
                    site.elect()
                inject.kill([machine])()
                site.settle()
                cluster.drain(machine.name, undo=True)
        site.elect()
        for flag in ("--new-authority", "--renew", "--retire-authority"):
            with site.phase(f"credentials {flag}", errors=()):
                run_command("credentials", cluster.node_credentials.parent, flag)
            site.elect()
        replace_frozen_machine(site, cluster)


def replace_frozen_machine(site: Stage, cluster: Cluster) -> None:
    old = site.holder_of(site.trainers[1].session, "chain")
    with site.phase("a frozen machine is replaced", may_lose=[1]):
        wake = inject.freeze([old])
        site.stack.callback(old.kill)
        down = lambda: any(it["name"] == old.name and not it["up"] for it in site.status()["machines"])  # noqa: E731
        site.expect("status", wait_until(down, 30), "a frozen machine is shown as down")
        flags = [
            f"--name={old.name}",
            f"--join={cluster.address}",
            "--parameter-tasks=1",
            *cluster.agent_flags,
        ]
        cluster.machines.remove(old)
        cluster.machines.append(cluster._start(old.name, site.network.add_host(), ["agent", *flags]))
    with site.phase("the old one wakes", errors=()):
        site.trainers[0].session.move("chain", to=f"{old.name}-parameter-0")
        wake()
        time.sleep(3)
    for _ in range(4):
        site.elect()


def wrong_clocks(site: Stage) -> None:
    """Each node's time of day jumps ahead, and back to the truth. Certificates forbid the past."""
    library = site.folder / "wrong_clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, WRONG_CLOCK], check=True)

    def set_clock(node: Node) -> None:
        os.symlink(str(site.rng.choice([0, 50, 3600, 30 * 86_400])), site.folder / "draft")
        os.replace(site.folder / "draft", site.folder / f"{node.name}.offset")

    with site.training() as cluster:
        with site.phase("restarting with clocks that can be set", may_lose=BOTH):
            for node in cluster.nodes:
                offset = site.folder / f"{node.name}.offset"
                node.command = ["env", f"LD_PRELOAD={library}", f"CLOCK_OFFSET={offset}", *node.command]
            inject.kill(cluster.nodes)()
        for turn in range(6):
            with site.phase("clocks jump", errors=()):
                for node in cluster.nodes:
                    set_clock(node)
                time.sleep(2)
            if turn % 3 < 2:
                site.elect()
            else:
                site.start_from_store()


def expect_metric(site: Stage, name: str) -> None:
    """It must rise above zero on the leader."""
    tls, credentials = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), site.cluster.node_credentials
    tls.check_hostname = False
    tls.load_verify_locations(credentials / "ca.pem")
    tls.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")

    def is_shown() -> bool:
        scraper = http.client.HTTPSConnection(site.leader().host, PORT, timeout=10, context=tls)
        scraper.request("GET", "/metrics")
        values = re.findall(
            rf"^stepwise_{re.escape(name)} (\S+)", scraper.getresponse().read().decode(), re.M
        )
        return any(map(float, values))

    site.expect("metrics", wait_until(is_shown, 40), name)


def expiry(site: Stage) -> None:
    """An expired certificate lets its user into no session, old or new, under this leader or the next."""
    with site.training() as cluster:
        run_command("credentials", cluster.node_credentials.parent, "--user=brief", f"--days={20 / 86_400}")
        step = counter(cluster.session("brief", user="brief"), "count")
        step.run()
        with site.phase("it expires", errors=()):
            time.sleep(25)
        for _ in range(2):
            for attempt in (step.run, lambda: cluster.session("brief", user="brief").read("count")):
                future = site.ask(attempt)
                site.expect("expired", not succeeded(future), outcome(future))
            site.elect()


def long_outage(site: Stage) -> None:
    """A save that nobody repeats outlives minutes without a store, and a change of leader."""
    with site.training() as cluster, cluster.session("patient", "night", USER) as session:
        last = [counter(session, "count").run().step for _ in range(3)][-1]
        with site.phase("the store is away", errors=(*FOR_A_FAULT, "CheckpointError")):
            heal = site.rng.choice([inject.hang_store, inject.unmount_store])(cluster.store)
            save = site.ask(lambda: session.save(progress=False), 30)
            site.expect("saved", not succeeded(save), f"with no store, a save gave {outcome(save)}")
            expect_metric(site, "store_failing")
            time.sleep(OUTAGE_SECONDS / 2)
            inject.kill([site.leader()])()
            hold(heal, OUTAGE_SECONDS / 2)
        is_saved = wait_until(lambda: any(it.step == last for it in session.checkpoints()), 60)
        site.expect("save_outlives", is_saved, f"step {last} among {session.checkpoints()}")


def status_tells(site: Stage) -> None:
    """With two parameter machines, the loss of one leaves copies missing."""
    with site.training(machines=[(1, 0), (1, 0)]) as cluster:

        def shows(workspace: str, figure: str) -> None:
            def is_shown() -> bool:
                return any(it[figure] for it in site.status()["workspaces"] if it["name"] == workspace)

            site.expect("status", wait_until(is_shown, 30), f"{figure} of {workspace}")

        with site.phase("a machine is lost", may_lose=[1]):
            site.trainers[0].next_save = float("inf")
            time.sleep(5)
            heal = inject.kill(cluster.machines[:1])
            shows("two", "missing_copies")
            expect_metric(site, 'missing_copies{workspace="two"}')
            heal()
            shows("one", "lost_steps")
            expect_metric(site, 'steps_lost_total{workspace="one"}')
        slow: list[sw.SlowStep] = site.trainers[1].session.slow_steps()
        site.expect("status", any(it.causes for it in slow), f"the slow steps are {slow}")


SCENARIOS = [zones, replaced_masters, upgrade, wrong_clocks, expiry, long_outage, status_tells]
