"""`stepwise launch`, once the executable has made the plan. The arguments are that, and the command."""

import logging
import os
import shlex
import signal
import subprocess
import sys
import time

from stepwise.errors import LaunchError
from stepwise.launch import MANAGERS, LaunchedCluster
from stepwise.launch._plan import Plan

ECHO_SECONDS = 0.5
"""Signals this close together are one, sent both to the launcher and to its group."""


def wait_for(process: subprocess.Popen[bytes]) -> int:
    """Waits for the command, so that it can save after a first signal. A second ends it."""
    first_at: float | None = None

    def hear(number: int, _: object) -> None:
        nonlocal first_at
        if first_at is None:
            first_at = time.monotonic()
            # The terminal has sent Ctrl-C to the command too, and another would interrupt its save.
            if number != signal.SIGINT:
                process.send_signal(number)
            logging.warning("waiting for the command to end. Interrupt again to kill it")
        elif time.monotonic() - first_at > ECHO_SECONDS:
            process.kill()

    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, hear)
    return process.wait()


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
        with subprocess.Popen(command, env=os.environ | access) as process:
            try:
                status = wait_for(process)
            finally:
                process.kill()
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
