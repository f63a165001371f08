"""Holds machines to half speed, without telling the engine."""

from __future__ import annotations

import contextlib
import select
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from stepwise.bench.night import busy_machines, processes, send_signal
from stepwise.bench.site import Site

SLOW_FROM = 0.2
"""The share of a run after which machines are held back."""
SPELL_SECONDS = 0.005
"""A machine that is held back runs for this long, and then stands still for as long."""


@contextlib.contextmanager
def slow_machines(site: Site, began: float) -> Iterator[None]:
    """Holds back the share of the compute machines that the options ask for, during the block."""
    cluster, share, seconds = site.cluster, site.options.slow_share, site.options.time_limit
    if not share or cluster is None or seconds is None:
        yield
        return
    over = threading.Event()

    def hold_back() -> None:
        if over.wait(began + SLOW_FROM * seconds - time.monotonic()):
            return
        machines = busy_machines(cluster, "compute")
        count = max(1, round(share * len(machines)))
        slow = (machines[at * len(machines) // count] for at in range(count))
        pids = [pid for machine in slow for pid in processes(machine)]
        # Its own process keeps time better than a thread, and wakes the machines if this one is killed.
        command = [sys.executable, "-c", f"from {__name__} import halve; halve({pids})"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True):
            over.wait()

    with ThreadPoolExecutor(1) as thread:
        holding = thread.submit(hold_back)
        try:
            yield
        finally:
            over.set()
        holding.result()


def halve(pids: Sequence[int]) -> None:
    """Holds these processes to half speed, until the standard input ends."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        while not select.select([sys.stdin], [], [], SPELL_SECONDS)[0]:
            send_signal(pids, signal.SIGSTOP)
            time.sleep(SPELL_SECONDS)
            send_signal(pids, signal.SIGCONT)
    finally:
        send_signal(pids, signal.SIGCONT)
