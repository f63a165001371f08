"""`stepwise bench nightly` times the work between two nights."""

from stepwise.bench import Options, nightly, run


def test_it_times_each_feature_and_checks_its_deltas(monkeypatch):
    monkeypatch.setattr(nightly, "SAVES", 5)
    found = run(Options("nightly", shard_mb=1, masters=1))
    shipping = ["export", "delta", "bfloat16_delta", "backward_delta", "apply"]
    features = ["named_save", "restore", "fork", "warm_start", "admit", "grow", "only_new", "evaluate"]
    features += [*shipping, *(f"command_{name}" for name in [*shipping, "convert"])]
    assert all(len(found[f"{name}_s"]) == nightly.ROUNDS for name in features)
    assert found["verified"] is True and found["delta_mb"] > 0
