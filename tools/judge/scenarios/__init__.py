"""Scripted faults, with findings of their own: hostile users, zones, a second cluster, long work and more.

Each starts its own cluster. In most, `chains` and any other workloads of the run are at work all the while.
"""

from . import (
    aborts,
    busy_rows,
    catalog,
    cores,
    datasets,
    half_faults,
    handovers,
    hostile,
    hosts,
    imported,
    large_models,
    late_files,
    long_work,
    loops,
    meaning,
    notices,
    operations,
    outputs,
    own_code,
    room,
    slow_stores,
    stores,
    transfers,
)

MODULES = (
    aborts,
    busy_rows,
    catalog,
    cores,
    datasets,
    half_faults,
    handovers,
    hostile,
    hosts,
    imported,
    large_models,
    late_files,
    long_work,
    loops,
    meaning,
    notices,
    operations,
    outputs,
    own_code,
    room,
    slow_stores,
    stores,
    transfers,
)
SCENARIOS = {scenario.__name__: scenario for module in MODULES for scenario in module.SCENARIOS}
ON_S3 = {scenario.__name__ for scenario in slow_stores.SCENARIOS}
KINDS = {"notices": notices.KINDS}
"""The scenarios of which `--only` can choose some faults."""
