"""Disks for rows that fail when they are told to, beneath the real driver."""

import contextlib
import os
from unittest import mock

from store_commands import odd_system


@contextlib.contextmanager
def faulty_disks(folder):
    """Gives `spoil(pid, fault)`, a block in which that task's disk is full, broken, stalled or corrupt."""

    @contextlib.contextmanager
    def spoil(pid, fault):
        (folder / str(pid)).write_text(fault)
        try:
            yield
        finally:
            (folder / str(pid)).unlink()

    with odd_system("FAULTY_DISK"), mock.patch.dict(os.environ, DISK_FAULTS=str(folder)):
        yield spoil
