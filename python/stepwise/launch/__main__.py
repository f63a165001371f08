"""`stepwise launch`, once the executable has made the plan. The arguments are that, and the command."""

import logging
import os
import shlex
import signal
import sys

from stepwise.errors import LaunchError
from stepwise.launch import MANAGERS, LaunchedCluster
from stepwise.launch._command import run
from stepwise.launch._plan import Plan


def main(plan: Plan, command: list[str]) -> int:
    """Returns the command's exit status."""
    assert plan.manager is not None, "`stepwise launch` names the manager"
    with LaunchedCluster(plan, MANAGERS[plan.manager](plan)) as cluster:
        # Only now, since Ray sets a handler of its own when it connects.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        access = {"STEPWISE_ADDRESS": cluster.address, "STEPWISE_CREDENTIALS": str(cluster.credentials)}
        exports = " ".join(f"{name}={shlex.quote(value)}" for name, value in access.items())
        print(f"Stepwise is up. To use it:\n  export {exports}", file=sys.stderr, flush=True)
        while not command:
            signal.pause()
        status = run(command, os.environ | access)
        return status if status >= 0 else 128 - status


if __name__ == "__main__":
    logging.basicConfig(format="stepwise launch: %(message)s")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main(Plan.parse(sys.argv[1]), sys.argv[2:]))
    except (LaunchError, OSError) as error:
        sys.exit(f"stepwise launch: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
