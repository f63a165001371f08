"""A launch on nodes that have IPv6 addresses. Two scripts stand in for Slurm."""

import os
import socket

import pytest

import stepwise as sw
from stepwise.launch._nodes import listen_host


@pytest.mark.parametrize("address", ["::1", "0:0:0:0:0:0:0:1"])
def test_a_launch_trains_and_saves(address, tmp_path, monkeypatch):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this system has no IPv6")
    scripts = {
        "srun": 'while [ "${1#--}" != "$1" ]; do shift; done\nSLURMD_NODENAME=node1 exec "$@"',
        "scontrol": f"echo NodeName=node1 NodeAddr={address}",
    }
    for name, script in scripts.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    with sw.launch.slurm(machines=2, parameter_tasks=1, compute_tasks=1, data=tmp_path / "data") as cluster:
        session, table = cluster.session("trial"), sw.Graph().variable("t", (100_000,), "int64")
        session.compile(updates=table.add(1)).run()
        assert session.save().step == 1 and session.read(table).sum() == 100_000


@pytest.mark.parametrize(
    ("families", "expected"), [([socket.AF_INET6], "[::]"), ([socket.AF_INET6, socket.AF_INET], "0.0.0.0")]
)
def test_a_named_host_listens_where_its_name_leads(families, expected, monkeypatch):
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: [(family,) for family in families])
    assert listen_host("node1") == expected
