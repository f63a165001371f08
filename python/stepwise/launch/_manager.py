"""What a launch needs from a cluster manager. To support another, implement these two classes."""

from __future__ import annotations

from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Request:
    """Room for one node."""

    name: str
    cpus: int
    log: Path
    """Where the manager's own complaints go."""
    on: str | None = None
    """The only host that will do, by the manager's name for it."""
    avoid: tuple[str, ...] = ()


@dataclass(frozen=True)
class Place:
    """Where a request was granted."""

    host: str
    """The manager's name for it."""
    address: str
    """The name or IP address at which other hosts reach it."""
    port: int
    """One that is free there."""


class Slot(ABC):
    """A request that has been made. No method may wait for the manager's queue."""

    @abstractmethod
    def place(self) -> Place | None:
        """Where it is, or None while it is queued."""

    @abstractmethod
    def run(self, command: list[str], log: Path) -> None:
        """Starts the node there. It must not outlive the slot, nor the slot this process."""

    @abstractmethod
    def has_ended(self) -> bool:
        """Whether the request was refused, the host was lost or the node has stopped."""

    @abstractmethod
    def cancel(self) -> None:
        """Begins to end it, whatever state it is in."""

    def wait(self) -> None:  # noqa: B027
        """After `cancel`, waits until the room has been given back."""


class Manager(ABC):
    """A cluster manager."""

    @abstractmethod
    def request(self, request: Request) -> Slot:
        """Asks for room, and returns at once."""

    def close(self) -> None:  # noqa: B027
        """Called once every slot has ended."""
