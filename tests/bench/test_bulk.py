"""`stepwise bench bulk` measures each way in which rows move."""

from stepwise.bench import Options, bulk, run


def test_it_gives_a_speed_for_each_operation(monkeypatch):
    monkeypatch.setattr(bulk, "SPELL_SECONDS", 0.2)
    found = run(Options("bulk", shard_mb=2, masters=1))
    operations = ["read", "export", "feed", "fetch", "move", "move_in_training", "second_copy"]
    operations += ["store_export", "recovery", "fork", "levelling"]
    assert {f"{name}_share" for name in operations} <= found.keys() and found["small_reads_per_second"] > 0
