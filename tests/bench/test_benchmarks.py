"""Small runs of each benchmark, the data that they train on, and that --verify can fail."""

import contextlib
import dataclasses
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from waiting import eventually

import stepwise as sw
from stepwise._local import executable
from stepwise.bench import BENCHMARKS, Options, churn, harness
from stepwise.bench.__main__ import main
from stepwise.bench.clicks import FEATURES, Clicks, GraphDraws, NumpyDraws, zipf_ranks
from stepwise.bench.figures import Meter, backups
from stepwise.bench.night import pauses
from stepwise.bench.site import open_site

SMALL = ["--shard-mb=0.5", "--steps=200", "--save-every=0.1", "--verify", "--json"]
FULL_SIZE = Clicks(shards=80, shard_rows=390_625)
KEYS = [
    *("steps_per_minute", "p50_ms", "p99_ms", "longest_pause_s", "lost_steps", "seconds_to_first_step"),
    *("operations", "operations_as_written", "tasks", "machines", "in_flight", "memory_gib"),
    *("busiest_machine_bytes_per_step", "predicted_step_ms", "verified"),
]


@pytest.fixture(scope="module")
def cluster():
    with sw.local(4, 16, machines=4) as cluster:
        yield cluster


def bench(capsys, cluster, *arguments: str) -> tuple[int, dict]:
    status = main([*SMALL, f"--connect={cluster.address}", *arguments])
    return status, json.loads(capsys.readouterr().out.splitlines()[-1])


def test_backups_are_reported_as_shares_of_steps_and_of_results():
    keys = "machine", "steps", "repeated", "transfers", "from_backups"
    counts = [("a", 100, 40, 1000, 250), ("b", 60, 0, 600, 0), ("c", 0, 0, 0, 0)]
    found = backups([dict(zip(keys, count, strict=True)) for count in counts])
    assert found == {"work_repeated": 0.25, "finished_itself": {"a": 0.75, "b": 1.0}}
    assert backups([]) == {}


def test_a_run_that_a_time_limit_ends_prints_its_figures_and_drops_its_workspace(cluster):
    command = [Path(sys.executable).with_name("stepwise"), "bench", "larkspur", "--shard-mb=0.5", "--json"]
    with subprocess.Popen([*command, f"--connect={cluster.address}"], stdout=subprocess.PIPE) as run:
        eventually(lambda: any(it["step"] > 50 for it in cluster.status()["workspaces"]))
        run.terminate()
        found = json.loads(run.communicate()[0].splitlines()[-1])
    assert run.returncode == 130 and cluster.status()["workspaces"] == []
    assert found["cut_short"] and found["steps"] > 30 and found["steps_per_minute"] > 0


def test_the_command_starts_its_own_cluster_and_reports_every_figure():
    command = [Path(sys.executable).with_name("stepwise"), "bench", "larkspur", *SMALL]
    output = subprocess.check_output([*command, "--parameter-tasks=4", "--compute-tasks=20"], text=True)
    found = json.loads(output.splitlines()[-1])
    assert all(found[key] is not None for key in KEYS)
    assert found["verified"] is True and found["loss_fell"]
    assert sum(found["core_ms_by_role"].values()) == pytest.approx(found["core_ms_per_step"], abs=0.1)
    assert found["core_ms_by_role"]["compute task"] > 0 and found["core_ms_by_role"]["master"] > 0
    assert [found[key] for key in ("tasks", "tasks_per_step", "machines", "masters")] == [24, 24, 3, 3]
    assert (
        found["operations"] > found["operations_as_written"] and found["busiest_machine_bytes_per_step"] > 0
    )


@pytest.mark.parametrize(
    "arguments",
    [
        "larkspur --input=feed",
        "larkspur --hot=key --placer=greedy",
        "larkspur --hot=shard --placer=round_robin",
        "heavy",
        "heavy --input=feed",
        "gangs",
        "solo --shard-mb=0.05",
        "gangs --input=feed",
        "null --in-flight=1",
        "heavy --delay=2 --delay-after=20",
        "gangs --delay=1",
        "larkspur --delay=3 --keyed=2 --copies=2",
    ],
)
def test_a_small_run_equals_the_serial_one(capsys, cluster, arguments):
    status, found = bench(capsys, cluster, *arguments.split())
    assert (status, found.get("differences")) == (0, []), found
    assert (found["steps"], found["lost_steps"], found.get("loss_fell", True)) == (200, 0, True)
    assert cluster.status()["workspaces"] == []


@pytest.mark.parametrize("machines", [1, 3])
@pytest.mark.parametrize(
    "arguments",
    [
        "dlrm --examples=32",
        "tables --tables=24",
        "dlrm --examples=32 --parts --transfer-dtype=bfloat16 --placer=flat",
    ],
)
def test_a_small_ranker_equals_the_serial_one(capsys, arguments, machines):
    sizes = f"--most-rows=2000 --parameter-tasks=3 --compute-tasks=6 --machines={machines} --masters=1"
    assert main(f"{arguments} {sizes} --steps=5 --verify --json".split()) == 0
    found = json.loads(capsys.readouterr().out.splitlines()[-1])
    assert found["verified"] and found["examples_per_second"] > 0


def test_a_rankers_files_are_the_same_wherever_they_are_written_and_can_be_kept(tmp_path):
    def files(folder):
        return {it.name: (it.read_bytes(), it.stat().st_mtime) for it in (tmp_path / folder).glob("*/*")}

    job = f"tables --tables=3 --parameter-tasks=1 --compute-tasks=2 --masters=1 --input-folder={tmp_path}"
    assert main(f"{job}/one --write-input".split()) == main(f"{job}/two --keep-input --steps=2".split()) == 0
    assert len(files("one")) == 16 and files("one") == files("two")


@pytest.mark.parametrize("seed_of_replay", [1, 2])
def test_verify_finds_one_wrong_bit_or_a_wrong_fetch(capsys, cluster, monkeypatch, seed_of_replay):
    differences = harness.verify.differences

    def against_another_job(session, _, record, given):
        options = Options(shard_mb=0.5, seed=seed_of_replay)
        tasks = harness.Tasks(["parameter"] * 4, ["compute"] * 16)
        (client,) = BENCHMARKS["larkspur"](options, tasks)
        # Nothing that is fetched depends on this row, which lies past the last feature's.
        state = client.fetch["loss"].graph.variables["table/adagrad"]
        nudge = state.scatter_assign([state.shape[0] - 1], np.nextafter(np.float32(0.1), np.float32(1)))
        return differences(
            session, [dataclasses.replace(client, updates=[*client.updates, nudge])], record, given
        )

    monkeypatch.setattr(harness.verify, "differences", against_another_job)
    status, found = bench(capsys, cluster, "larkspur")
    assert (status, found["verified"]) == (1, False)
    assert found["differences"][0].startswith("variable 'table/adagrad'" if seed_of_replay == 1 else "step ")


def test_variables_too_large_to_read_whole_are_checked_by_a_sample(capsys, cluster, monkeypatch):
    monkeypatch.setattr(harness.verify, "LARGEST_WHOLE_MB", 10)
    status, found = bench(capsys, cluster, "larkspur", "--shard-mb=20", "--record-mb=8", "--save-every=0")
    assert (status, found["differences"], found["share_of_rows_hashed"]) == (0, [], 0.1)


def test_the_main_job_at_its_true_size_replays_in_one_process():
    tasks = harness.Tasks(["parameter"] * 80, ["compute"] * 400)
    (client,) = BENCHMARKS["larkspur"](Options(shard_mb=7500), tasks)
    with sw.serial() as serial:
        step = serial.compile(fetch=client.fetch, updates=client.updates)
        losses = [float(step.run()["loss"]) for _ in range(10)]
        assert sum(np.prod(it.shape) * it.dtype.itemsize for it in serial.variables()) > 1.2e12
        assert losses[-1] < losses[0]
        # The most popular row of the last feature has been written, and its neighbour has not.
        first = 25 * (80 * 58_593_750 // FEATURES)
        written, untouched = serial.read("table/adagrad", [first, first + 1])
    assert (written > np.float32(0.1)).all() and (untouched == np.float32(0.1)).all()


def generated_ids(clicks: Clicks, steps: int) -> list[np.ndarray]:
    counter = sw.Graph().variable("counter", (), "int64")
    ids = sw.replicate(lambda: clicks.draw(GraphDraws(1, counter), 16)["ids"], 400)()
    step = sw.serial().compile(ids, counter.add(1))
    return [step.run().value for _ in range(steps)]


def test_a_full_size_step_touches_about_67_000_rows_and_new_ones_each_time():
    fed = [FULL_SIZE.feeds(6400, 1, 0, step)["ids"] for step in range(2)]
    for first, second in (generated_ids(FULL_SIZE, 2), fed):
        assert 66_000 < len(np.unique(first)) < 68_000
        assert len(np.union1d(first, second)) > 110_000
        assert (first // (FULL_SIZE.rows // FEATURES) == np.arange(FEATURES)).all()


def test_ranks_follow_zipfs_law():
    count = FULL_SIZE.rows // FEATURES
    weights = np.arange(1, count + 1) ** -1.1
    drawn = np.bincount(zipf_ranks(NumpyDraws(1), (2_000_000,), count), minlength=count)
    assert np.abs(np.cumsum(drawn) / drawn.sum() - np.cumsum(weights) / weights.sum()).max() < 0.003


@pytest.mark.parametrize(("hot", "rows"), [("key", 1), ("shard", FULL_SIZE.shard_rows)])
def test_skew_moves_nine_ids_in_ten(hot, rows):
    (ids,) = generated_ids(dataclasses.replace(FULL_SIZE, hot=hot), 1)
    assert 0.895 < (ids < rows).mean() < 0.91


def test_steps_that_were_rolled_back_are_reported_and_not_counted(monkeypatch):
    options = Options("larkspur", 2, 4, 3, shard_mb=0.5, steps=200, save_every=0, input="feed", verify=True)
    feeds = Clicks.feeds
    with open_site(options) as site:
        victims = {100: site.cluster.nodes("parameter")[0].pid}

        def feeds_that_kill(clicks, count, seed, client, index):
            if index in victims:
                os.kill(victims.pop(index), signal.SIGKILL)
            return feeds(clicks, count, seed, client, index)

        monkeypatch.setattr(Clicks, "feeds", feeds_that_kill)
        found = harness.measure(site, options)
    assert found["verified"] and found["steps"] == 200 and found["lost_steps"] > 50
    assert found["steps_per_minute"] == pytest.approx(60 * 200 / found["seconds"], rel=0.01)


def test_a_recorded_run_is_checked_afterwards_and_a_false_one_is_caught(capsys, cluster, tmp_path):
    path = tmp_path / "run.json"
    status, found = bench(capsys, cluster, "gangs", "--wait=60", f"--record={path}", "--record-mb=1")
    assert status == 0 and 0 < found["leader_cores"] < 4
    honest = path.read_text()

    def verdict(falsify) -> tuple[int, list[str]]:
        recording = json.loads(honest)
        falsify(recording)
        path.write_text(json.dumps(recording))
        status = main(["gangs", f"--verify-record={path}", "--json"])
        return status, json.loads(capsys.readouterr().out.splitlines()[-1])["differences"]

    assert verdict(lambda _: None) == (0, [])
    assert verdict(lambda it: it["variables"]["table"].update(sha256="")) == (1, ["variable 'table' differs"])
    assert verdict(lambda it: it["steps"].pop(100))[0] == 1


def test_a_delayed_run_has_a_name_of_its_own_and_can_be_recorded(capsys, cluster, tmp_path):
    status, found = bench(capsys, cluster, "larkspur", "--delay=2", f"--record={tmp_path / 'run.json'}")
    assert (status, found["benchmark"], found["delay"], found["steps"]) == (0, "larkspur --delay 2", 2, 200)
    assert main(["larkspur", f"--verify-record={tmp_path / 'run.json'}"]) == 0
    assert main(["null", "--delay=2"]) == 1 and "--delay is for" in capsys.readouterr().err


def test_the_crowd_comes_and_goes_and_every_job_equals_its_serial_run(capsys):
    size = ["--parameter-tasks=3", "--compute-tasks=6", "--machines=3", "--shard-mb=0.5", "--masters=1"]
    assert main(["crowd", *size, "--users=6", "--seconds=4", "--verify", "--json"]) == 0
    found = json.loads(capsys.readouterr().out.splitlines()[-1])
    assert (found["verified"], found["errors"], found["priority"]) == (True, [], "high")
    assert all(found[key] is not None for key in KEYS)
    assert found["visits"] >= 6 and found["small_fewest_steps"] > 1


def test_the_swarm_is_serial(capsys, cluster):
    status, found = bench(capsys, cluster, "swarm", "--users=6", "--seconds=1")
    assert (status, found["verified"]) == (0, True) and found["slowest_client_steps"] >= 16


def test_the_pauses_of_a_night_print_as_plain_numbers():
    assert set(map(repr, pauses(np.arange(0, 100, 0.5), 0, 100).values())) == {"0.5"}


def test_the_bad_night_loses_no_step_and_ends_with_the_bits_of_a_calm_run(capsys, monkeypatch):
    def run(*arguments: str) -> dict:
        size = ["--parameter-tasks=3", "--compute-tasks=3", "--machines=6", "--shard-mb=0.5"]
        assert main(["larkspur", *size, "--save-every=2", "--json", *arguments]) == 0
        return json.loads(capsys.readouterr().out.splitlines()[-1])

    def read_and_note_machines(meter, record):
        machines.extend(meter._site.session.status()["machines"])
        return read(meter, record)

    machines, signals, read, kill = [], [], Meter.read, os.kill
    with monkeypatch.context() as patch:
        patch.setattr(Meter, "read", read_and_note_machines)
        patch.setattr(os, "kill", lambda pid, number: (kill(pid, number), signals.append((pid, number))))
        night = run("--faults", "--seconds=20")
    assert night["lost_steps"] == 0 and sum(night["commits_per_second"]) == night["steps"]
    assert len(night["pauses_s"]) == 4 and all(pause > 0 for pause in night["pauses_s"].values())
    # Each fault really struck: two machines are gone, another master leads, and a survivor was held up.
    assert sorted(it["tasks"][0]["kind"] for it in machines if not it["up"]) == ["compute", "parameter"]
    assert night["leader_changed"]
    assert any(it["up"] and (it["pid"], signal.SIGSTOP) in signals for it in machines)
    assert run(f"--steps={night['steps']}", "--hash")["final_hash"] == night["final_hash"]
    assert run("--steps=1", "--hash")["final_hash"] != night["final_hash"]


def test_churn_takes_a_parameter_machine_every_fourth_time_and_the_leader_every_tenth():
    strikes = churn.schedule(210)
    times = {kind: [at for at, it in strikes if it == kind] for kind in ("parameter", "leader", "wave")}
    assert times == {"parameter": [40, 80, 120, 160], "leader": [100, 200], "wave": [105]}
    assert [at for at, kind in strikes if kind != "wave"] == list(range(10, 210, 10))


def test_a_rolling_restart_of_every_node_loses_no_step_and_equals_its_replay(capsys):
    size = ["--parameter-tasks=3", "--compute-tasks=2", "--machines=5", "--shard-mb=0.5"]
    assert main(["larkspur", *size, "--rolling", "--seconds=27", "--verify", "--json"]) == 0
    found = json.loads(capsys.readouterr().out.splitlines()[-1])
    assert (found["verified"], found["lost_steps"], found["copies"]) == (True, 0, 2)
    assert set(found["pauses_s"]) == {"master", "parameter", "compute"}


def test_a_rolling_upgrade_brings_every_node_back_as_the_other_executable(tmp_path):
    other = tmp_path / "stepwise"
    other.write_text(f'#!/bin/sh\nUPGRADED=1 exec "{executable()}" "$@"\n')
    other.chmod(0o700)
    options = Options("larkspur", 2, 1, 3, masters=1, rolling=True, upgrade_to=str(other), seconds=1)

    def is_upgraded(node):
        with contextlib.suppress(OSError):
            return b"UPGRADED=1" in Path(f"/proc/{node.pid}/environ").read_bytes()

    with open_site(options) as site, churn.churn(site, time.monotonic(), []):
        eventually(lambda: all(map(is_upgraded, site.cluster.nodes("master") + site.cluster.nodes("agent"))))


def test_an_upgrade_needs_an_executable_and_a_rolling_restart(capsys):
    with pytest.raises(SystemExit):
        main(["larkspur", "--rolling", "--upgrade-to="])
    assert "is not an executable" in capsys.readouterr().err
    assert main(["larkspur", f"--upgrade-to={executable()}"]) == 1
    assert "--upgrade-to is for --rolling" in capsys.readouterr().err


def test_churn_replaces_what_it_kills_loses_no_step_and_equals_its_replay(capsys, monkeypatch):
    def read_and_note_machines(meter, record):
        machines.extend(meter._site.session.status()["machines"])
        return read(meter, record)

    machines, read = [], Meter.read
    # One parameter machine goes, so however late its copies are made again, no step may be lost.
    strikes = [(1, "compute"), (3, "parameter"), (5, "wave"), (7, "leader")]
    monkeypatch.setattr(Meter, "read", read_and_note_machines)
    monkeypatch.setattr(churn, "schedule", lambda _: [churn.Strike(*strike) for strike in strikes])
    monkeypatch.setattr(churn, "REPLACED_AFTER_SECONDS", 1)
    size = ["--parameter-tasks=3", "--compute-tasks=4", "--machines=7", "--shard-mb=0.5"]
    assert main(["larkspur", *size, "--churn", "--seconds=20", "--save-every=2", "--verify", "--json"]) == 0
    found = json.loads(capsys.readouterr().out.splitlines()[-1])
    assert (found["verified"], found["lost_steps"], found["copies"]) == (True, 0, 2)
    assert [kind for _, kind in found["strikes"]] == list(found["pauses_s"]) == [it for _, it in strikes]
    assert found["leader_changed"]
    kinds = {up: sorted(it["tasks"][0]["kind"] for it in machines if it["up"] == up) for up in (False, True)}
    assert kinds == {False: ["compute"] * 2 + ["parameter"], True: ["compute"] * 4 + ["parameter"] * 3}
