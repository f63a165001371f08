"""Open bugs in rescues. They are here because they need a network of their own."""

from known_issues import expect_fixed, known_issue
from runs import in_private_network


@known_issue("pending_gradients_cross_again_and_miss_a_notice")
def test_pending_gradients_that_do_not_change_cross_once(tmp_path):
    in_private_network("rescued_pending_gradients.py", tmp_path)
    crossings = float((tmp_path / "cluster/crossings").read_text())
    # One more pass over the pending gradients adds two thirds.
    expect_fixed(crossings < 1.4, f"{crossings:.2f} times the shards' size crossed")
