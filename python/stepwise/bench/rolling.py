"""A rolling restart of every node, as an upgrade makes it."""

from __future__ import annotations

import signal
import threading
import time
from collections.abc import Callable, Iterator

import stepwise as sw
from stepwise.bench.night import send_signal

POLL_SECONDS = 0.1


def restart_in_turn(
    cluster: sw.LocalCluster, began: float, seconds: float, over: threading.Event, executable: str | None
) -> Iterator[str]:
    """Gives each node a like share of the time, and yields its kind as it is told to stop.

    A node stays away for a quarter of its share. The next waits until no shard lacks a copy.
    Each comes back as `executable`, if there is one.
    """

    def wait_until(is_so: Callable[[], bool]) -> None:
        while not is_so() and not over.wait(POLL_SECONDS):
            pass

    def has_stopped(node: sw.Node) -> Callable[[], bool]:
        return lambda: all(it.pid != node.pid for it in cluster.nodes(node.role))

    nodes = _in_order(cluster)
    share = seconds / (len(nodes) + 1)
    for turn, (kind, node) in enumerate(nodes, 1):
        if over.wait(began + turn * share - time.monotonic()):
            return
        assert node.pid is not None, "a node runs until its turn"
        yield kind
        send_signal([node.pid], signal.SIGTERM)
        wait_until(has_stopped(node))
        over.wait(share / 4)
        cluster.restart(node, wait=True, executable=executable)
        wait_until(lambda: _is_whole(cluster))


def _is_whole(cluster: sw.LocalCluster) -> bool:
    try:
        return not any(it["missing_copies"] for it in cluster.status()["workspaces"])
    except sw.Unavailable:  # A lone master lets nobody in until it has read the store.
        return False


def _in_order(cluster: sw.LocalCluster) -> list[tuple[str, sw.Node]]:
    """Each kind is spread over the whole run, so that a master has long caught up when the next one stops."""
    kinds = {machine["name"]: machine["tasks"][0]["kind"] for machine in cluster.status()["machines"]}
    by_kind = {"master": cluster.nodes("master")}
    for agent in cluster.nodes("agent"):
        by_kind.setdefault(kinds[agent.name], []).append(agent)
    places = [
        ((at + 0.5) / len(nodes), kind, node)
        for kind, nodes in by_kind.items()
        for at, node in enumerate(nodes)
    ]
    return [(kind, node) for _, kind, node in sorted(places)]
