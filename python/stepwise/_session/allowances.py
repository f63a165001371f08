"""Quotas and priorities."""

from __future__ import annotations

from typing import Literal

from stepwise._session.connection import Addresses, Connection, Folder

Priority = Literal["low", "normal", "high"]


def allow(
    addresses: Addresses,
    *,
    user: str | None = None,
    workspace: str | None = None,
    memory: int | None = None,
    priority: Priority | None = None,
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
        credentials: The `node` folder from `stepwise credentials`.
    """
    if user is not None and workspace is not None:
        raise ValueError("give a user or a workspace, not both")
    named = {kind: name for kind, name in [("user", user), ("workspace", workspace)] if name is not None}
    connection = Connection(addresses, None, credentials)
    try:
        connection.call({"Allow": [named or "each_user", {"memory_bytes": memory, "priority": priority}]})
    finally:
        connection.close(wait=False)
