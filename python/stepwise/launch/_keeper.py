"""What runs in a slot, on the host that the manager chose. It uses only the standard library.

As a script it prints where it is, reads one command, and runs that until its own input closes. So a node ends
with its launcher, however that dies.
"""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import threading

# Below the ports that the kernel hands to outgoing connections.
PORTS = range(10_000, 32_000)


def claim_port() -> socket.socket:
    """Finds a free TCP port, and keeps other launches off it by holding the UDP port of the same number."""
    for port in random.SystemRandom().sample(PORTS, 1000):
        claim = socket.socket(type=socket.SOCK_DGRAM)
        try:
            claim.bind(("127.0.0.1", port))
            with socket.socket() as trial:
                trial.bind(("", port))
            return claim
        except OSError:
            claim.close()
    raise OSError("no port is free")


def start(command: list[str], log: str) -> subprocess.Popen:
    """Starts a node that the kernel will kill when the calling thread ends, which must be the main one.

    SIGTERM then no longer ends this process. It is passed on, as the node's notice.
    """
    with open(log, "a") as output:
        command = [*command, f"--die-with={os.getpid()}"]
        node = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
    signal.signal(signal.SIGTERM, lambda *_: node.terminate())
    return node


def main() -> int:
    claim = claim_port()
    host = os.environ.get("SLURMD_NODENAME") or socket.gethostname()
    print(json.dumps({"host": host, "port": claim.getsockname()[1]}), flush=True)
    if not (line := sys.stdin.readline()):
        return 0
    node = start(**json.loads(line))

    def end_with_input() -> None:
        while os.read(0, 4096):
            pass
        node.kill()

    threading.Thread(target=end_with_input, daemon=True).start()
    return max(node.wait(), 0)


if __name__ == "__main__":
    sys.exit(main())
