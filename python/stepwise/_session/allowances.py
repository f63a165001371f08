"""Quotas, priorities, limits and revocations."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, Literal

from stepwise._session.connection import Addresses, Connection, Folder

Priority = Literal["low", "normal", "high"]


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
    named = {kind: name for kind, name in [("user", user), ("workspace", workspace)] if name is not None}
    allowance = {"memory_bytes": memory, "priority": priority, "limits": dict(limits or {}), "owner": owner}
    _ask(addresses, {"Allow": [named or "each_user", allowance]}, credentials)


def revoke(addresses: Addresses, user: str, *, credentials: Folder | None = None) -> None:
    """Ends a user's access at once, and for good. It takes the nodes' `credentials`.

    The user's sessions end, with their running steps. The user's workspaces stay, for whoever they are shared
    with, until an operator drops them.
    """
    _ask(addresses, {"Revoke": user}, credentials)


def _ask(addresses: Addresses, request: Any, credentials: Folder | None) -> None:
    connection = Connection(addresses, None, credentials)
    try:
        connection.call(request)
    finally:
        connection.close(wait=False)
