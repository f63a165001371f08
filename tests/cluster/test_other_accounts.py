"""Without TLS, a local cluster admits only the account that started it, and root."""

import os
import subprocess
import sys

import pytest

import stepwise as sw

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can pose as another account")

CALLER = """
import os, socket, sys, urllib.request, encodings.idna
import stepwise as sw

address, account = sys.argv[1], int(sys.argv[2])
with sw.connect(address, "w") as session:  # This imports all that is needed, while it can still be read.
    session.read("v")
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
os.seteuid(account)
try:
    print(opener.open(f"http://{address}/healthz").status)
except OSError:
    print("no page")
try:
    with sw.connect(address, "w") as session:
        print(session.read("v"))
except sw.Error as error:
    print(error)
"""


def call(cluster, account):
    command = [sys.executable, "-c", CALLER, cluster.address, str(account)]
    return subprocess.check_output(command, text=True).splitlines()


def test_another_account_gets_neither_a_session_nor_a_page():
    with sw.local(1, 1) as cluster, cluster.session("w") as session:
        session.compile(updates=sw.Graph().variable("v", (), "int64").add(7)).run()
        assert call(cluster, 0) == ["200", "7"]
        page, answer = call(cluster, 4321)
        assert page == "no page" and "belongs to another account" in answer
