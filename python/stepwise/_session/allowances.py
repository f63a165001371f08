"""Quotas, priorities, limits and revocations."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator, Mapping

from stepwise._session import control
from stepwise._session.connection import Addresses, Connection, Folder
from stepwise._session.control import Priority


def allow(
    addresses: Addresses,
    *,
    user: str | None = None,
    workspace: str | None = None,
    memory: int | None = None,
    priority: Priority | None = None,
    limits: Mapping[str, int] | None = None,
    owner: str | None = None,
    credentials: Folder | None = None,
) -> None:
    """Sets a quota and a priority for a user or a workspace, or with neither for each user.

    It replaces whatever was set for them before. Under TLS it takes the nodes' `credentials`.

    Args:
        addresses: One or more of the cluster's masters.
        user: For all the workspaces that this user owns, together.
        workspace: For one workspace, which need not exist yet. Its priority overrides its owner's.
        memory: The most bytes that variables may take. A step that would make more gets `PlacementError`.
        priority: Where steps compete, those of lower priority are slowed, but never stopped.
        limits: For users, those that differ from the defaults, by the names that errors give.
        owner: Reserves the workspace's name for this user. Otherwise whoever makes it first gets the rest.
        credentials: The `node` folder from `stepwise credentials`.
    """
    if user is not None and workspace is not None:
        raise ValueError("give a user or a workspace, not both")
    allowance = control.Allowance(memory, priority, dict(limits or {}), owner)
    with _connected(addresses, credentials) as connection:
        control.allow(connection, allowance, user=user, workspace=workspace)


def revoke(addresses: Addresses, user: str, *, credentials: Folder | None = None) -> None:
    """Ends a user's access at once, and for good. It takes the nodes' `credentials`.

    The user's sessions end, with their running steps. The user's workspaces stay, for whoever they are shared
    with, until an operator drops them.
    """
    with _connected(addresses, credentials) as connection:
        control.revoke(connection, user)


@contextlib.contextmanager
def _connected(addresses: Addresses, credentials: Folder | None) -> Iterator[Connection]:
    connection = Connection(addresses, None, credentials)
    try:
        yield connection
    finally:
        connection.close(wait=False)
