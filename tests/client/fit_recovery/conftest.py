"""`sw.fit` ends with the result of an undisturbed run or raises, whatever else the program does."""

import pytest

import stepwise as sw


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("allowed")


@pytest.fixture(scope="module")
def cluster(root):
    with sw.local(1, 1, read_roots=root) as cluster:
        yield cluster


@pytest.fixture
def folder(root, request):
    return root / request.node.name


@pytest.fixture(params=["serial", "cluster"])
def session(request, cluster):
    with sw.serial() if request.param == "serial" else cluster.session(request.node.name) as opened:
        yield opened
