"""Times a restore from a real S3 server behind one narrow link, and counts what crossed it.

It needs iproute2, and a network of its own to narrow.

Usage: unshare --map-root-user --net scripts/uv run python scripts/measure_restore.py [--kill-leader S]
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import stepwise as sw

sys.path.append(str(Path(__file__).parents[1] / "tools"))
from harness.seaweed import Seaweed

WIDTH = 16


def narrow(port: int, mbit: float, queue_ms: float) -> None:
    """All that the server sends shares one queue, which drops what it has no room for."""
    commands = f"""qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit burst 1m cburst 1m quantum 60000
        qdisc add dev lo parent 1:1 handle 2: bfifo limit {int(mbit * 125 * queue_ms)}
        filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1\n"""
    subprocess.run(["tc", "-batch", "-"], input=commands, text=True, check=True)


def link_counts() -> dict:
    queues = json.loads(subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "lo"]))
    return next(queue for queue in queues if queue["handle"] == "2:")


def changing_step(session: sw.Session, shards: int, rows: int) -> sw.CompiledStep:
    """Each run changes a twentieth of a table and of its twin."""
    g = sw.Graph(copies=1)
    counter = g.variable("counter", (), "int64")
    ids = sw.random.integers((rows // 20,), 0, rows, seed=1, counter=counter)
    tables = [g.variable(name, (rows, WIDTH), init=0.0, shards=shards) for name in ("table", "twin")]
    ones = sw.random.uniform((rows // 20, WIDTH), seed=2, counter=counter)
    return session.compile(counter + 1, [counter.add(1), *(table.scatter_add(ids, ones) for table in tables)])


def restore(session: sw.Session, checkpoint: sw.Checkpoint, rows: int) -> dict:
    """Reads from every shard until that works, and notes how each call ended."""
    began, calls = time.monotonic(), []
    session.restore(checkpoint, progress=False)
    for name in ("table", "twin"):
        while True:
            try:
                session.read(name, np.linspace(0, rows - 1, 4096).astype(np.int64))
                break
            except sw.Unavailable:
                calls.append(round(time.monotonic() - began, 1))
    return {"seconds": round(time.monotonic() - began, 1), "calls_failed_at": calls}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=80)
    parser.add_argument("--shard-mb", type=float, default=50)
    parser.add_argument("--increments", type=int, default=4)
    parser.add_argument("--mbit", type=float, default=1000)
    parser.add_argument("--queue-ms", type=float, default=20)
    parser.add_argument("--kill-leader", type=float, metavar="S", help="this long into the restore")
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    rows = int(options.tasks * options.shard_mb * 1e6 / (4 * WIDTH))
    with tempfile.TemporaryDirectory() as folder:
        server = Seaweed(Path(folder, "s3"), volumes=1024)
        try:
            server.start()
            with sw.local(
                options.tasks, 2, 11, masters=3, data=Path(folder, "data"), store=server.url("run")
            ) as cluster:
                session = cluster.session()
                step, saves = changing_step(session, options.tasks, rows), []
                for _ in range(options.increments + 1):
                    step.run()
                    saves.append(session.save(full=not saves))
                # Shards go back to the newest checkpoint from memory, so another must come after this one.
                step.run()
                session.save()
                narrow(server.ports["s3.port"], options.mbit, options.queue_ms)
                if options.kill_leader:
                    threading.Timer(
                        options.kill_leader, os.kill, [cluster.leader().pid, signal.SIGKILL]
                    ).start()
                figures, link = restore(session, saves[-1], rows), link_counts()
            for log in Path(folder, "data/logs").glob("master-*"):
                sys.stderr.writelines(line for line in log.open() if "WARN" in line)
        finally:
            server.stop()
    # At most: compaction has replaced a few of the earliest parts.
    needed = sum(save.bytes for save in saves)
    figures |= {"least_seconds": round(needed / options.mbit / 125e3, 1), "needed_gb": round(needed / 1e9, 2)}
    print(json.dumps(figures | {"sent_gb": round(link["bytes"] / 1e9, 2), "packets_dropped": link["drops"]}))


if __name__ == "__main__":
    main()
