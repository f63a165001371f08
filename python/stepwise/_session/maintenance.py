"""What an operator does to a running cluster."""

from __future__ import annotations

import time

from stepwise._session import control
from stepwise._session.budgets import note_change
from stepwise._session.connection import Addresses, Connection, Folder

POLL_SECONDS = 0.1


def drain(
    addresses: Addresses,
    machine: str,
    *,
    undo: bool = False,
    wait: float = 3600,
    credentials: Folder | None = None,
) -> bool:
    """Takes every shard and all work off a machine while steps go on, or with `undo` lets it have them again.

    Returns whether it was empty within `wait` seconds, and so can be stopped. It goes on draining either way.
    It stays in use if no other machine has room for its shards, or while a step is pinned to it. Under TLS,
    `credentials` must be the nodes'.
    """
    connection = Connection(addresses, None, credentials)
    try:
        with connection.budget():
            control.set_draining(connection, machine, not undo)
            note_change("the drain was accepted", covers_refusals=True)
            deadline = time.monotonic() + (0 if undo else wait)
            while any(
                it["name"] == machine and it["in_use"] for it in control.status(connection)["machines"]
            ):
                if time.monotonic() >= deadline:
                    return False
                time.sleep(POLL_SECONDS)
        return True
    finally:
        connection.close(wait=False)
