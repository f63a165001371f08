"""Links that are cut, flap, or are slow or lossy, each in a network of its own."""

from runs import in_private_network


def test_a_link_cut_one_way_fails_the_steps_that_cross_it(tmp_path):
    in_private_network("one_way_cut.py", tmp_path)


def test_a_link_that_drops_large_packets_one_way_fails_a_step_that_keeps_the_other_way_busy(tmp_path):
    in_private_network("large_packets_dropped.py", tmp_path)


def test_a_link_that_other_traffic_fills_is_not_taken_for_cut(tmp_path):
    in_private_network("full_link.py", tmp_path)


def test_a_shard_fails_over_from_a_home_that_is_killed_frozen_or_cut_off(tmp_path):
    in_private_network("lost_holder.py", tmp_path)


def test_links_that_flap_are_avoided_and_a_machine_that_was_cut_off_is_used_again(tmp_path):
    in_private_network("flapping_link.py", tmp_path)


def test_an_impaired_link_really_is_slow_or_lossy_until_it_is_repaired(tmp_path):
    in_private_network("impaired_link.py", tmp_path)


def test_a_large_read_does_not_unseat_a_leader_whose_own_link_is_thin(tmp_path, monkeypatch):
    monkeypatch.setenv("STEPWISE_LOG", "info")
    in_private_network("thin_masters.py", tmp_path)
    assert (tmp_path / "cluster/leader").read_text() == "kept", "the masters elected another leader"


def test_a_rescue_goes_on_from_where_it_was_under_the_next_leader(tmp_path):
    in_private_network("interrupted_rescue.py", tmp_path)


def test_pending_gradients_that_do_not_change_cross_once(tmp_path):
    in_private_network("rescued_pending_gradients.py", tmp_path)
    # One more pass over the pending gradients adds two thirds.
    assert float((tmp_path / "cluster/crossings").read_text()) < 1.4
