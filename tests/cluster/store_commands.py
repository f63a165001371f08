"""What the tests of the commands on stores and exports share."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
from waiting import eventually

import stepwise as sw
from stepwise._local import executable

SHAPE = (256, 4)


def start(*arguments):
    words = [executable(), *map(str, arguments)]
    return subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def outcome(process):
    """Whether it succeeds, and what it says."""
    said = process.communicate()[0]
    return process.returncode == 0, said


def stepwise(*arguments, succeeds=True):
    has_succeeded, said = outcome(start(*arguments))
    assert has_succeeded == succeeds, said
    return said


def save(session, value, name=None):
    session.write(sw.Graph().variable("t", SHAPE), value)
    return session.save(keep=name)


def save_alone(store, workspace, data=None, **values):
    """Saves each value under its name, on a cluster that then stops."""
    with sw.local(1, 1, store=store, data=data) as cluster, cluster.session(workspace) as session:
        for name, value in values.items():
            save(session, value, name)


def only_value(table):
    (value,) = np.unique(table)
    return value


def settled(session, call):
    """Makes a call until the cluster has followed its store, and acknowledges any loss."""

    def attempt():
        try:
            return [call()]
        except sw.StepsLost as loss:
            session.acknowledge(loss)
        except (sw.Unavailable, sw.CheckpointError, sw.OutcomeUnknown):
            pass

    return eventually(attempt)[0]


@contextlib.contextmanager
def odd_system(*oddities):
    """The processes that are started meanwhile have these oddities of `odd_system.c`."""
    with tempfile.TemporaryDirectory() as folder:
        source, library = Path(__file__).with_name("odd_system.c"), f"{folder}/odd_system.so"
        flags = [f"-D{it}" for it in oddities]
        subprocess.run(["cc", "-shared", "-fPIC", *flags, "-o", library, source], check=True)
        with mock.patch.dict(os.environ, LD_PRELOAD=library):
            yield
