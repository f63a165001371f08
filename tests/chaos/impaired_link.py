"""Counts the datagrams that cross a host's cable while it is sound, lossy, slow, and sound again."""

import socket
import subprocess
import sys

from private_network import CANNOT_CUT

from harness.network import Impairment, enter_private_network, open_network

SENT = 1024
SEND = f"""
import socket, sys
with socket.socket(type=socket.SOCK_DGRAM) as sender:
    sender.setblocking(False)
    sender.connect((sys.argv[1], 7000))
    for _ in range({SENT}):
        try:
            sender.send(bytes(500))
        except BlockingIOError:
            pass
        sys.stdout.write(".")
        sys.stdout.flush()
        sys.stdin.read(1)
"""


def arrivals(network, host: str) -> int:
    """How many of the datagrams that the host sends have arrived by the time that it has sent the last."""
    router, count = host.removesuffix(".2") + ".1", 0
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((router, 7000))
        receiver.setblocking(False)
        command = network.wrap(host, [sys.executable, "-c", SEND, router])
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen(command, **pipes) as sender:
            # The two take turns, so that the receiver's buffer never overflows.
            while sender.stdout.read(1):
                try:
                    while receiver.recv(1000):
                        count += 1
                except BlockingIOError:
                    sender.stdin.write(b".")
    return count


enter_private_network()
if not (network := open_network()).can_impair:
    sys.exit(CANNOT_CUT)
host = network.add_host()
lossy, slow = Impairment(loss=0.25), Impairment(rate_kbit=8)
assert arrivals(network, host) == SENT
network.impair(host, lossy)
assert abs(arrivals(network, host) - 0.75 * SENT) < 0.1 * SENT
network.impair(host, slow)
network.repair(host, lossy)
assert arrivals(network, host) < SENT / 4
network.repair(host, slow)
assert arrivals(network, host) == SENT
