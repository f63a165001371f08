"""A network of one's own, in which packets can be dropped between any two hosts.

This process enters a new network namespace and becomes its router. Each host is a further namespace, joined
to the router by a virtual cable. A cut is a routing rule that drops packets silently, as a real one does, so
it needs no help from the nodes. Nothing outside is touched, and it all ends with this process.
"""

from __future__ import annotations

import os
import secrets
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

UNSHARE = ["unshare", "--map-root-user", "--net"]
INSIDE = "STEPWISE_CHAOS_NETWORK"
FORWARD = "echo 1 > /proc/sys/net/ipv4/ip_forward"
Link = tuple[str, str]
"""From one host's address to another's."""


def enter_private_network() -> None:
    """Runs this program again in a namespace of its own. Returns if it is in one, or if none is to be had."""
    if os.environ.get(INSIDE) == str(os.getpid()):
        return
    trial = f"{FORWARD} && ip link add type veth && ip rule add from 10.0.0.2 blackhole && nsenter --version"
    try:
        subprocess.run([*UNSHARE, "sh", "-c", trial], check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError):
        return
    os.environ[INSIDE] = str(os.getpid())
    os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.orig_argv[1:]])


def open_network() -> Loopback | Routed:
    return Routed() if os.environ.get(INSIDE) == str(os.getpid()) else Loopback()


class Loopback:
    """What is left without namespaces: hosts are addresses on loopback, and nothing can be cut."""

    can_cut = False

    def __init__(self) -> None:
        self._prefix = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(64) * 4}"
        self._hosts = 0

    def add_host(self) -> str:
        self._hosts += 1
        first, second, third = self._prefix.split(".")
        return f"{first}.{second}.{int(third) + self._hosts // 250}.{1 + self._hosts % 250}"

    def wrap(self, host: str, command: list[str]) -> list[str]:
        return command


class Routed:
    """Hosts in namespaces of their own, round this process's."""

    can_cut = True

    def __init__(self) -> None:
        self._holders: dict[str, subprocess.Popen] = {}
        self._cuts: Counter[Link] = Counter()
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip(["link set lo up"])

    def add_host(self) -> str:
        """Gives its address."""
        number = len(self._holders) + 1
        host, router = (f"10.{number // 256}.{number % 256}.{end}" for end in (2, 1))
        # This keeps the namespace while its node is down, and ends when its input does.
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self._holders[host] = holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; read _"], **pipes
        )
        holder.stdout.readline()
        cable = f"host{number}"
        _ip([f"link add {cable} type veth peer name eth0 netns {holder.pid}", *_bring_up(cable, router)])
        inside = ["link set lo up", *_bring_up("eth0", host), f"route add default via {router}"]
        _ip(inside, self.wrap(host, []))
        return host

    def wrap(self, host: str, command: list[str]) -> list[str]:
        """The command that runs `command` on a host, as the same process."""
        return ["nsenter", f"--target={self._holders[host].pid}", "--net", *command]

    def cut(self, links: Iterable[Link]) -> None:
        """Drops what each link carries. Cuts may overlap: a link works once all of its own are mended."""
        self._change(self._cuts + Counter(links))

    def mend(self, links: Iterable[Link]) -> None:
        self._change(self._cuts - Counter(links))

    def _change(self, cuts: Counter[Link]) -> None:
        changes = {"add": cuts.keys() - self._cuts.keys(), "del": self._cuts.keys() - cuts.keys()}
        _ip(
            f"rule {verb} from {a} to {b} blackhole priority 100"
            for verb in changes
            for a, b in changes[verb]
        )
        self._cuts = cuts


def _bring_up(device: str, address: str) -> list[str]:
    return [f"address add {address}/24 dev {device}", f"link set {device} up"]


def _ip(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
