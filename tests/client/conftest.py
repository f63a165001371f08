"""Sessions of both kinds, so that one test holds the cluster and the serial session to the same behaviour."""

import pytest

import stepwise as sw


@pytest.fixture(scope="module")
def cluster():
    with sw.local(parameter_tasks=2, compute_tasks=2, machines=2) as cluster:
        yield cluster


@pytest.fixture(params=["serial", "cluster"])
def session(request):
    if request.param == "serial":
        opened = sw.serial()
    else:
        opened = request.getfixturevalue("cluster").session(request.node.originalname)
    with opened:
        yield opened
