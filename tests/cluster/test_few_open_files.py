"""A master that may have few files open keeps enough of them for its store and for other users."""

import contextlib

import pytest

import stepwise as sw
from harness.cluster import Cluster
from harness.network import Loopback


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(Cluster(tmp_path, Loopback(), masters=1, shard_grace=12)) as cluster:
        [master] = cluster.masters
        master.kill()
        master.command = ["sh", "-c", 'ulimit -n 256 && exec "$@"', "sh", *master.command]
        master.start()
        cluster.add_machine(1, 1)
        cluster.wait_until_up()
        yield cluster


def test_one_users_sessions_leave_room_for_anothers_save(cluster):
    with contextlib.ExitStack() as held:
        with pytest.raises(sw.LimitExceeded) as refusal:
            for _ in range(256):
                held.enter_context(cluster.session("bob", user="bob"))
        assert refusal.value.limit == "connections"
        with cluster.session("ada", user="ada") as ada:
            ada.compile(updates=sw.Graph().variable("v", (4,)).add(1)).run()
            assert ada.save().step == 1


@pytest.mark.parametrize("order", [1, -1])
def test_a_users_share_does_not_depend_on_who_came_first(cluster, order):
    """After an election, sessions come back in any order."""
    with contextlib.ExitStack() as held:
        for user in (["ada"] * 85 + ["bob"] * 45)[::order]:
            assert not held.enter_context(cluster.session(user, user=user)).variables()
