"""A client's machine vanishes with answers on their way to it. Its runaway loop must not long outlast it."""

import subprocess
import sys
import time

import pytest

import stepwise as sw
from harness.network import UNSHARE

FOREVER = 2**62
# The kernel's own retransmissions would go on for a quarter of an hour.
PATIENCE = 180


def counter(session: sw.Session) -> sw.CompiledStep:
    g = sw.Graph()
    n, total = g.input("n", (), "int64"), g.variable("total", (), "int64")
    count = sw.while_loop(lambda i: i < n, lambda i: i + 1, 0)
    return session.compile(count, total.add(count))


def shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def runaway(address: str) -> None:
    session = sw.connect(address, "shared")
    counter(session).submit({"n": FOREVER})
    session.status()
    print(flush=True)
    sys.stdin.read()


def vanish() -> None:
    """Runs in a network of its own, where rules come before the route to loopback."""
    shell("ip link set lo up && ip rule add priority 1000 lookup local && ip rule del priority 0")
    with sw.local(1, 1) as cluster, cluster.session("shared") as heir:
        step, pipes = counter(heir), {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen([sys.executable, __file__, cluster.address], **pipes) as client:
            try:
                client.stdout.readline()
                sockets = [
                    line.split() for line in shell("ss -Htnp").splitlines() if f"={client.pid}," in line
                ]
                ports = [fields[3].rpartition(":")[2] for fields in sockets]
                for port in ports:
                    shell(f"ip rule add priority 10 dport {port} blackhole")
                # Its pings still arrive, so there will be an answer that it has not acknowledged.
                senders = " or ".join(f"dport = :{port}" for port in ports)
                while all(line.split()[2] == "0" for line in shell(f"ss -Htn {senders}").splitlines()):
                    time.sleep(0.01)
                for port in ports:
                    shell(f"ip rule add priority 10 sport {port} blackhole")
            finally:
                client.kill()
        began = time.monotonic()
        assert step.run({"n": 3}, timeout=PATIENCE).value == heir.read("total") == 3
        print(f"freed after {time.monotonic() - began:.0f} s")


def test_its_loop_ends():
    if subprocess.run(
        [*UNSHARE, "sh", "-c", "ss && ip rule add dport 1 blackhole"], capture_output=True
    ).returncode:
        pytest.skip("there are no network namespaces here")
    subprocess.run([*UNSHARE, sys.executable, __file__], check=True)


if __name__ == "__main__":
    runaway(sys.argv[1]) if sys.argv[1:] else vanish()
