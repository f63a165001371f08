"""A copied workspace is held to its owner's quota and limits."""

import pytest
from store_commands import only_value, save, save_alone, settled, stepwise

import stepwise as sw
from harness.cluster import USER, running


def test_a_copy_waits_for_the_quota_that_its_owner_has_filled_since(tmp_path):
    """Each variable takes 4096 bytes."""
    source, store = tmp_path / "source", tmp_path / "store"
    save_alone(source, "w", a=7)
    with sw.local(1, 1, store=store) as cluster, cluster.session("second") as second:
        stepwise("allow", "--each-user", "--memory=6000", "--connect", cluster.address)
        stepwise("store", "copy", "w", "--from", source, "--store", store)
        save(second, 1)
        with pytest.raises(sw.Unavailable, match="quota"):
            (copied := cluster.session("w")).read("t")
        assert only_value(second.read("t")) == 1
        second.drop_workspace()
        assert only_value(settled(copied, lambda: copied.read("t"))) == 7


def test_a_copy_that_would_pass_a_limit_is_refused(tmp_path):
    """Each workspace keeps about 8 kB in the store."""
    with running(tmp_path / "other", [(1, 1)]) as other:
        save(other.session("w"), 7)
    with running(tmp_path / "cluster", [(1, 1)]) as cluster:
        copy = ("store", "copy", "w", "--from", other.store, "--store", cluster.store)
        save(cluster.session("own"), 1)
        for limit, most in ("workspaces", 1), ("store_bytes", 14_000):
            cluster.allow(user=USER, limits={limit: most})
            assert f"the limit '{limit}' is {most}" in stepwise(*copy, succeeds=False)
        cluster.allow(user=USER, limits={"workspaces": 2, "store_bytes": 20_000})
        stepwise(*copy)
        assert only_value(cluster.session("w").read("t")) == 7
