"""The benchmarks behind `stepwise bench`, written against the public API alone.

A benchmark is a function from `Options` and the cluster's `Tasks` to a list of `Client`s, listed in
`harness.BENCHMARKS`. The harness finds a cluster (`site`), drives the clients (`training`), works out the
figures (`figures`), and may replay the whole run serially (`verify`), or leave that for later (`recording`).
"""

from stepwise.bench.harness import BENCHMARKS, run, verify_record
from stepwise.bench.job import Client, Tasks
from stepwise.bench.options import Options

__all__ = ["BENCHMARKS", "Client", "Options", "Tasks", "run", "verify_record"]
