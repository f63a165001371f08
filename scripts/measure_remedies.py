"""How steps go on through a frozen task, a slow machine or bad links, in network namespaces on this box.

    scripts/uv run scripts/measure_remedies.py slow-link

It prints one JSON object: the steps of each second, the longest pause, and what the leader did when.
The fault begins at zero.
"""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import os
import re
import signal
import sys
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

import stepwise as sw

sys.path.insert(0, str(Path(__file__).parent.parent / "tools"))
from harness.cluster import Cluster, Node
from harness.network import enter_private_network, open_network

CALM_SECONDS = 12
IN_FLIGHT = 8
DECISIONS = r"^(\S+) .*: ((?:suspecting|a \w+ is slow|going round|moving shards|steps did|changing shards).*)"


def both_ways(one: Node, others: list[Node]) -> list[tuple[str, str]]:
    return [(a.host, b.host) for other in others for a, b in ((one, other), (other, one))]


def freeze_task(machine: Node, over: threading.Event) -> None:
    os.kill(machine.tasks()[0], signal.SIGSTOP)


def slow_machine(machine: Node, over: threading.Event) -> None:
    while not over.is_set():
        for number, seconds in [(signal.SIGSTOP, 0.1), (signal.SIGCONT, 0.005)]:
            machine.signal(number)
            time.sleep(seconds)


def fail_links(cluster: Cluster, over: threading.Event) -> None:
    links = both_ways(cluster.machines[0], cluster.machines[1:])
    while not over.is_set():
        cluster.network.cut(links)
        time.sleep(1.2)
        cluster.network.mend(links)
        over.wait(2)


FAULTS: dict[str, Callable[[Cluster, threading.Event], None]] = {
    "none": lambda cluster, over: None,
    "frozen-parameter-task": lambda cluster, over: freeze_task(cluster.machines[0], over),
    "frozen-compute-task": lambda cluster, over: freeze_task(cluster.machines[-1], over),
    "slow-machine": lambda cluster, over: slow_machine(cluster.machines[0], over),
    "slow-link": lambda cluster, over: cluster.network.throttle(
        both_ways(cluster.machines[0], cluster.machines[-1:]), rate_kbit=1000
    ),
    "failing-links": fail_links,
}


def train(session: sw.RemoteSession, copies: int, commits: list[float], over: threading.Event) -> None:
    graph = sw.Graph(copies=copies)
    table = graph.variable("table", (100_000, 32), init=sw.init.uniform(-1, 1), shards=3)
    counter = graph.variable("counter", (), "int64")
    ids = sw.random.integers((768,), 0, 100_000, seed=1, counter=counter)
    loss = sw.replicate(lambda ids: sw.square(table[ids].sum(axis=1) - 1), 3)(ids).mean()
    step = session.compile(counter + 0, [sw.optim.Adagrad(0.1).minimize(loss), counter.add(1)])
    pending = deque(step.submit() for _ in range(IN_FLIGHT))
    while not over.is_set():
        assert pending.popleft().result().value == len(commits)
        commits.append(time.time())
        pending.append(step.submit())


def measure(cluster: Cluster, fault: str, copies: int, seconds: int) -> dict:
    for tasks in [(1, 0)] * 3 + [(0, 1)] * 3:
        cluster.add_machine(*tasks)
    cluster.wait_until_up()
    commits: list[float] = []
    over = threading.Event()
    with ThreadPoolExecutor(2) as threads, cluster.session("remedies") as session:
        training = threads.submit(train, session, copies, commits, over)
        time.sleep(CALM_SECONDS)
        began, striking = time.time(), threads.submit(FAULTS[fault], cluster, over)
        time.sleep(seconds)
        over.set()
        striking.result()
        training.result()
    times = [commit - began for commit in commits]
    decisions = re.findall(DECISIONS, cluster.masters[0].log.read_text(), re.MULTILINE)
    return {
        "steps_each_second": [sum(at <= it < at + 1 for it in times) for at in range(-3, seconds)],
        "longest_pause_s": round(max(b - a for a, b in itertools.pairwise(times) if b > 0), 2),
        "decisions": [f"{datetime.fromisoformat(at).timestamp() - began:.1f} {it}" for at, it in decisions],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--copies", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=15)
    options = parser.parse_args()
    enter_private_network()
    if not (network := open_network()).can_impair:
        sys.exit("This needs network namespaces and traffic control.")
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.closing(Cluster(Path(folder), network, masters=1, shard_grace=None)) as cluster,
    ):
        print(json.dumps(measure(cluster, **vars(options))))


if __name__ == "__main__":
    main()
