"""Runs the placers in turn on one cluster: `python -m stepwise.bench.irregular.compare`."""

from __future__ import annotations

import argparse
import contextlib
import dataclasses
import itertools

import stepwise as sw
from stepwise.bench import Options, run
from stepwise.bench.irregular import FAMILIES, unequal_tasks

PLACERS = ["cost", "hand", "greedy", "round_robin"]
WAIT_SECONDS = 20
"""How long to wait for a cluster that is still starting."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=list(FAMILIES))
    parser.add_argument("--placers", nargs="+", choices=PLACERS, default=PLACERS)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3], help="one round for each")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--parameter-tasks", type=int)
    parser.add_argument("--compute-tasks", type=int)
    parser.add_argument("--verify", action="store_true")
    parser.add_argument("--save-every", type=float, help="seconds, or 0 for never (default: twice in a run)")
    parser.add_argument("--connect", help="the masters of a running cluster, in place of one on this box")
    parser.add_argument("--credentials", help="a user's folder, for that cluster")
    settings = vars(parser.parse_args())
    rounds = itertools.product(*(settings.pop(name) for name in ("seeds", "families", "placers")))
    if settings["save_every"] is None:
        settings["save_every"] = settings["seconds"] / 2
    options = Options("irregular", progress=False, wait=WAIT_SECONDS, **settings)
    with contextlib.ExitStack() as stack:
        if options.connect is None:
            cluster = sw.local(*options.local_size, options.masters, tls=True, **unequal_tasks(options))
            stack.enter_context(cluster)
            options = dataclasses.replace(options, connect=cluster.address, credentials=cluster.credentials)
        # Otherwise whichever placer came first would pay for the cluster's first connections and first save.
        run(dataclasses.replace(options, seed=0, placer="greedy", verify=False))
        print(
            "seed family          placer      step_ms predicted modelled at_first tasks first_step_s verified"
        )
        for seed, family, placer in rounds:
            try:
                found = run(dataclasses.replace(options, seed=seed, family=family, placer=placer))
            except (sw.PlacementError, sw.StepFailed) as error:
                # A hand placement takes no account of memory.
                print(f"{seed:4} {family:15} {placer:11} failed: {error}", flush=True)
                continue
            print(
                f"{seed:4} {family:15} {placer:11} {found['step_ms']:7.2f} {found['predicted_step_ms']:9.2f}",
                f"{found['modelled_step_ms']:8.2f} {found['step_ms_predicted_at_first']:8.2f}",
                f"{found['tasks_per_step']:5} {found['seconds_to_first_step']:12.2f} {found['verified']}",
                flush=True,
            )


if __name__ == "__main__":
    main()
