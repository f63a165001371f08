"""`stepwise demo`: the main job, on a cluster sized to this machine."""

from __future__ import annotations

import argparse
import os
import sys
from typing import Any

import stepwise as sw
from stepwise.bench import Options, run

TOWERS_PER_SHARD = 5
# A shard of 50 MB with its optimizer's state and its towers, and plenty of slack.
BYTES_PER_SHARD = 1 << 30


def shards_for_this_machine() -> int:
    """One for every two cores, up to the job's full 80."""
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(2, min(80, len(os.sched_getaffinity(0)) // 2, memory // BYTES_PER_SHARD))


def main() -> int:
    parser = argparse.ArgumentParser(
        "stepwise demo", description="Trains a ranking model on a local cluster."
    )
    parser.add_argument("--seconds", type=float, default=20, help="how long to train; default %(default)s")
    parser.add_argument("--data", metavar="FOLDER", help="a new folder to keep logs and checkpoints in")
    arguments = parser.parse_args()
    if not arguments.seconds > 0:
        parser.error("--seconds must be above 0")

    shards = shards_for_this_machine()
    size: dict[str, Any] = {
        "parameter_tasks": shards,
        "compute_tasks": shards * TOWERS_PER_SHARD,
        "machines": max(2, shards * 3 // 4),
    }
    options = Options(**size, **vars(arguments), save_every=10, final_save=True, progress=True)
    print(
        f"Starting {options.masters} masters, {shards} parameter tasks and {options.compute_tasks} compute"
        f" tasks, as {options.machines} machines.\nTraining a ranking model with a table of"
        f" {shards * options.shard_mb:.0f} MB for {options.seconds:g} s. Every step is a transaction.",
        flush=True,
    )
    try:
        found = run(options)
    except sw.Error as error:
        print(f"stepwise demo: {type(error).__name__}: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130
    print(
        f"Committed {found['steps_per_minute']:,.0f} steps a minute, "
        f"each of {found['operations']:,} operations.\n"
        f"The loss went from {found['first_losses'][0]:.4f} to {found['last_losses'][-1]:.4f}.\n"
        f"Saved a checkpoint at step {found['saved_step']:,}"
        + (f", in {options.data}." if options.data else ". Give --data to keep it.")
    )
    return 0


if __name__ == "__main__":
    sys.exit(main())
