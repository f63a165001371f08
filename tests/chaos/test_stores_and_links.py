"""Short runs of storms with a store that misbehaves, and with slow and lossy links."""

from runs import STORE_AND_LINK_FAULTS, chaos

FLAGS = "--seed 1 --least-faults 20 --longest-fault 6 --shard-grace 10 --workspaces 2 --clients 2"


def test_the_promises_hold_under_a_mix_of_all_faults():
    report = chaos(FLAGS)
    assert report["violations"] == 0 and report["faults"] >= 20 and report["steps"] > 0
    assert report["longest_wait_seconds"] < 30


def test_the_promises_hold_when_shards_are_loaded_from_a_store_that_misbehaves():
    store_faults = [kind for kind in STORE_AND_LINK_FAULTS if not kind.endswith("link")]
    report = chaos(f"{FLAGS} --only {','.join(store_faults)},kill_agent")
    assert report["violations"] == 0 and report["steps"] > 0
    assert set(store_faults) <= set(report["faults_by_kind"])


def test_the_promises_hold_when_owners_have_slow_and_lossy_links():
    flags = (
        "--seed 1 --least-faults 6 --longest-fault 4 --machines 7 --workspaces 1 --clients 4 --placer flat"
    )
    report = chaos(f"{flags} --only slow_link,lossy_link")
    assert report["violations"] == 0 and report["steps"] > 0
    assert {"slow_link", "lossy_link"} <= set(report["faults_by_kind"])
    assert {"KeptValueRecalled", "RowServedByItsOwner"} <= set(report["probes"])
