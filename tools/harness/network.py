"""A network of one's own, in which packets can be dropped between any two hosts.

This process enters a new network namespace and becomes its router. Each host is a further namespace, joined
to the router by a virtual cable. A cut is a routing rule that drops packets silently, as a real one does, so
it needs no help from the nodes. A cable can also be made slow or lossy, with the kernel's traffic control.
Nothing outside is touched, and it all ends with this process.
"""

from __future__ import annotations

import contextlib
import os
import secrets
import socket
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

UNSHARE = ["unshare", "--map-root-user", "--net"]
INSIDE = "STEPWISE_CHAOS_NETWORK"
FORWARD = "echo 1 > /proc/sys/net/ipv4/ip_forward"
Link = tuple[str, str]
"""From one host's address to another's."""
FULL_RATE_KBIT = 10_000_000
MTU = 1500
DISCARD_PORT = 9


@contextlib.contextmanager
def reserved_port(host: str = "127.0.0.1") -> Iterator[int]:
    """A port that a server may listen on, and that the kernel gives to nobody else until the block ends."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind((host, 0))
        yield holder.getsockname()[1]


@dataclass(frozen=True)
class Impairment:
    """What is wrong with a host's cable, in both directions."""

    rate_kbit: int = FULL_RATE_KBIT
    loss: float = 0
    """The share of packets that are dropped. It is rounded down to a multiple of 1/256."""

    def commands(self, device: str) -> list[str]:
        """The `tc` commands that impair what a device sends.

        Many kernels lack `netem`, so this uses only HTB and a u32 filter. The filter draws its lots from the
        last byte of the IP header's checksum, which changes with every packet, even one that is sent again.
        """
        rate = f"rate {self.rate_kbit}kbit quantum {MTU}"
        commands = [
            f"qdisc add dev {device} root handle 1: htb default 1",
            f"class add dev {device} parent 1: classid 1:1 htb {rate}",
            f"qdisc add dev {device} parent 1:1 pfifo limit 200",
            f"class add dev {device} parent 1: classid 1:2 htb {rate}",
            f"qdisc add dev {device} parent 1:2 pfifo limit 0",
        ]
        # Consecutive packets have consecutive checksums, so the values that are dropped are spread out.
        dropped = (lot * 157 % 256 for lot in range(int(self.loss * 256)))
        match = f"filter add dev {device} parent 1: protocol ip prio 1 u32 match u8"
        return commands + [f"{match} {value} 0xff at 11 flowid 1:2" for value in dropped]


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
    can_impair = False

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
        self._cables: dict[str, str] = {}
        self._impairments: dict[str, list[Impairment]] = {}
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        _ip(["link set lo up"])
        self.can_impair = _can_impair()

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
        self._cables[host] = cable = f"host{number}"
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

    def impair(self, host: str, impairment: Impairment) -> None:
        """Makes a host's cable slow or lossy. Where impairments overlap, the worst of each kind holds."""
        self._set_impairments(host, [*self._impairments.get(host, []), impairment])

    def repair(self, host: str, impairment: Impairment) -> None:
        remaining = self._impairments[host].copy()
        remaining.remove(impairment)
        self._set_impairments(host, remaining)

    def throttle(self, links: Iterable[Link], rate_kbit: int) -> None:
        """Makes links slow for good, and no others on their cables. No two may end at one host."""
        for source, destination in links:
            device = self._cables[destination]
            match = f"filter add dev {device} parent 1: protocol ip prio 1 u32 match ip src {source}"
            _tc(
                [
                    f"qdisc add dev {device} root handle 1: htb",
                    f"class add dev {device} parent 1: classid 1:1 htb rate {rate_kbit}kbit quantum {MTU}",
                    f"{match} flowid 1:1",
                ]
            )

    def drop_large_packets(self, link: Link) -> None:
        """For good, a link drops packets of 256 bytes or more. No throttled link may end at the same host."""
        source, device = link[0], self._cables[link[1]]
        match = f"filter add dev {device} parent 1: protocol ip prio 1 u32 match ip src {source}"
        _tc(
            [
                f"qdisc add dev {device} root handle 1: htb default 2",
                f"class add dev {device} parent 1: classid 1:1 htb rate {FULL_RATE_KBIT}kbit quantum {MTU}",
                f"qdisc add dev {device} parent 1:1 pfifo limit 0",
                # The third byte of the IP header is the high byte of the packet's length.
                *(f"{match} match u8 {1 << bit} {1 << bit:#x} at 2 flowid 1:1" for bit in range(8)),
            ]
        )

    @contextlib.contextmanager
    def full_link(self, link: Link) -> Iterator[None]:
        """Other traffic keeps a long queue before the link's end, with no room for its large packets."""
        device, is_over = self._cables[link[1]], threading.Event()
        self.drop_large_packets(link)
        _tc([f"class add dev {device} parent 1: classid 1:2 htb rate 1000kbit quantum {MTU}"])

        def fill() -> None:
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                # It blocks while about this much is in the queue.
                sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16_000)
                while not is_over.is_set():
                    sender.sendto(bytes(1000), (link[1], DISCARD_PORT))

        with ThreadPoolExecutor() as threads:
            filling = threads.submit(fill)
            try:
                yield
            finally:
                is_over.set()
            filling.result()
        _tc([f"qdisc del dev {device} root"])

    def _set_impairments(self, host: str, impairments: list[Impairment]) -> None:
        for device, prefix in ((self._cables[host], []), ("eth0", self.wrap(host, []))):
            commands = [f"qdisc del dev {device} root"] if self._impairments.get(host) else []
            if impairments:
                rate_kbit = min(impairment.rate_kbit for impairment in impairments)
                loss = max(impairment.loss for impairment in impairments)
                commands += Impairment(rate_kbit, loss).commands(device)
            _tc(commands, prefix)
        self._impairments[host] = impairments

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


def _tc(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, "tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def _can_impair() -> bool:
    """Tries it on a cable that leads nowhere."""
    _ip(["link add trial type veth"])
    try:
        _tc(Impairment(loss=0.5).commands("trial"))
    except (OSError, subprocess.CalledProcessError):
        return False
    finally:
        _ip(["link del trial"])
    return True
