"""Keeps one master or agent running."""

from __future__ import annotations

import contextlib
import ipaddress
import logging
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

from stepwise.launch._manager import Manager, Place, Request, Slot

LOG = logging.getLogger("stepwise.launch")
LONGEST_PAUSE_SECONDS = 60.0


def bracketed(address: str) -> str:
    """An address as it stands before a port."""
    return f"[{address}]" if ":" in address and not address.startswith("[") else address


def listen_host(address: str) -> str:
    """A name may mean loopback on its own host and the network elsewhere, so only a number is listened at."""
    with contextlib.suppress(ValueError):
        return bracketed(str(ipaddress.ip_address(address.strip("[]"))))
    with contextlib.suppress(socket.gaierror):
        if all(family == socket.AF_INET6 for family, *_ in socket.getaddrinfo(address, None)):
            return "[::]"
    return "0.0.0.0"


@dataclass
class Node:
    """One node, through all its lives. It comes back under the same name, so it takes up its old role."""

    manager: Manager
    request: Request
    command: Callable[[Place], list[str]]
    slot: Slot | None = None
    place: Place | None = None
    started: float | None = None
    pause: float = 0.0
    due: float = 0.0
    """When to ask for room again."""

    def locate(self) -> Place | None:
        """Asks for room if it has none, and gives its place once that is granted."""
        if self.slot is None and time.monotonic() >= self.due:
            self.slot = self.manager.request(self.request)
        if self.slot is not None and self.place is None:
            self.place = self.slot.place()
        return self.place

    def pin(self) -> Place:
        """Has it come back on the same host, since a master is known by its address. Gives its place."""
        assert self.place is not None, "only a node that has a place can be pinned"
        self.request = replace(self.request, on=self.place.host, avoid=())
        return self.place

    def advance(self) -> None:
        """Starts it, as soon as it has a place."""
        if (place := self.locate()) is not None and self.started is None:
            assert self.slot is not None, "a place comes from a slot"
            self.slot.run(self.command(place), self.request.log)
            self.started = time.monotonic()

    def has_ended(self) -> bool:
        return self.slot is not None and self.slot.has_ended()

    def replace(self, why: str) -> None:
        """Gives up its slot. One that keeps failing is asked for more and more rarely."""
        assert self.slot is not None, "only a node that has a slot can be replaced"
        now = time.monotonic()
        lasted = self.started is not None and now - self.started > LONGEST_PAUSE_SECONDS
        self.pause = 0.5 if lasted else min(2 * self.pause or 0.5, LONGEST_PAUSE_SECONDS)
        LOG.warning("%s %s, and is being replaced; see %s", self.request.name, why, self.request.log)
        self.slot.cancel()
        self.slot, self.place, self.started, self.due = None, None, None, now + self.pause

    def last_words(self) -> str:
        return "\n".join(self.request.log.read_text(errors="replace").splitlines()[-10:])
