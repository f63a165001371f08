"""The checker passes true records, and catches each way of doctoring them."""

from __future__ import annotations

import json
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from judging import broken, made_up

import stepwise as sw
from judge.checks.fault_log import FaultLog
from judge.record import Record, read_all
from judge.runner import check, options_for
from judge.workloads.accounts import records
from judge.workloads.accounts.load import Load
from judge.workloads.accounts.rules import most_masters_down
from judge.workloads.accounts.workload import Shape, kind_of, must_fail


class Records:
    """One workspace's events, to be changed and written back."""

    def __init__(self, folder: Path) -> None:
        self.files = {
            incarnation: [json.loads(line) for line in incarnation.read_bytes().split(b"\n")[:-1]]
            for incarnation in records.incarnations(next(folder.glob("*/")))
        }
        (self.audit,) = (outcome for _, outcome in self.calls("audit"))
        self.standing = {step for step, _ in self.audit["history"]}
        self.loss = next(loss for loss in self.audit["losses"] if "no longer has" in loss["reason"])

    def calls(self, what: str) -> Iterator[tuple[dict, dict]]:
        """Each call of one kind, with its outcome."""
        for events in self.files.values():
            asked = {event["id"]: event for event in events if event.get("op") == what}
            yield from ((asked[it["id"]], it) for it in events if "outcome" in it and it["id"] in asked)

    def steps(self, kind: str) -> list[tuple[dict, dict]]:
        """Those that stand, and that were asked for only once."""
        keys = [event.get("key") for events in self.files.values() for event in events if "op" in event]
        standing = (pair for pair in self.calls("step") if pair[1].get("step") in self.standing)
        return [
            pair for pair in standing if kind_of(pair[0]["key"]) == kind and keys.count(pair[0]["key"]) == 1
        ]

    def reports_of_loss(self) -> Iterator[dict]:
        losses = (
            loss for events in self.files.values() for event in events for loss in event.get("losses", ())
        )
        return (loss for loss in losses if loss["generation"] == self.loss["generation"])

    def append_step(self, key: str) -> None:
        self.audit["history"].append([max(self.standing) + 10_000, key])

    def write(self) -> None:
        for incarnation, events in self.files.items():
            incarnation.write_text("".join(f"{json.dumps(event)}\n" for event in events))


@pytest.fixture(scope="module")
def recorded(tmp_path_factory) -> Path:
    """Two clients on a cluster that is not the load's own, with a shard lost on the way."""
    folder = tmp_path_factory.mktemp("records")
    with sw.local(2, 2, machines=2) as cluster:
        load = Load(cluster.address, None, folder, [Shape(2, 2)], clients_each=2, seed=0)
        (workspace,) = folder.glob("*/")

        def wait_for(what: str, count: int, client: str = "*") -> None:
            since = time.monotonic()
            while True:
                load.tend()
                calls = [
                    call
                    for incarnation in records.incarnations(workspace, client)
                    for call in records.read_calls(incarnation)
                ]
                if (
                    sum(call.what == what and call.succeeded and call.start > since for call in calls)
                    >= count
                ):
                    return
                time.sleep(0.1)

        with cluster.session(workspace.name) as session:
            wait_for("save", 1)
            while not any("no longer has" in it.reason and len(it.steps) > 1 for it in session.losses()):
                wait_for("step", 100)
                cluster.restart(cluster.nodes("parameter")[0].machine, wait=True)
                wait_for("step", 100)
        # Its run begins after the loss, so the cluster never tells it of that.
        load.start_client(workspace, "latecomer")
        wait_for("step", 10, "latecomer")
        wait_for("read", 5)
        wait_for("save", 1)
        load.finish()
        load.audit()
    return folder


DOCTORS: dict[str, tuple[Callable[[Records], None], str]] = {}


def caught_as(rule: str) -> Callable[[Callable[[Records], None]], None]:
    return lambda doctor: DOCTORS.update({doctor.__name__: (doctor, rule)})


@caught_as("serial")
def a_fetch_has_other_bits(it: Records) -> None:
    it.steps("train")[5][1]["digest"] = "0"


@caught_as("serial")
def a_read_is_stale(it: Records) -> None:
    reads = [out for call, out in it.calls("read") if call["variable"] == "table" and "digest" in out]
    _, outcome = next(pair for pair in it.calls("read") if pair[1] is max(reads, key=lambda out: out["end"]))
    earlier = min((pair for pair in it.calls("read") if "digest" in pair[1]), key=lambda pair: pair[1]["end"])
    outcome["variable"], outcome["digest"] = earlier[0]["variable"], earlier[1]["digest"]


@caught_as("atomic")
def a_read_sees_a_state_that_never_was(it: Records) -> None:
    next(outcome for _, outcome in it.calls("read") if "digest" in outcome)["digest"] = "0"


@caught_as("atomic")
def a_failing_step_commits(it: Records) -> None:
    it.append_step(next(call["key"] for call, _ in it.calls("step") if must_fail(call["key"])))


@caught_as("once")
def a_key_commits_twice(it: Records) -> None:
    it.append_step(it.steps("peek")[0][0]["key"])


@caught_as("order")
def two_steps_change_places(it: Records) -> None:
    (first, _), (second, _) = it.steps("move")[:2]
    swap = {first["key"]: second["key"], second["key"]: first["key"]}
    first["key"], second["key"] = second["key"], first["key"]
    it.audit["history"] = [[step, swap.get(key, key)] for step, key in it.audit["history"]]


@caught_as("order")
def a_step_takes_effect_before_it_was_asked_for(it: Records) -> None:
    call, outcome = it.steps("move")[0]
    call["start"] = outcome["end"] = it.audit["end"]


@caught_as("numbers")
def a_lost_steps_number_is_used_again(it: Records) -> None:
    it.steps("peek")[-1][1]["step"] = it.loss["steps"][0]


@caught_as("not_applied")
def a_refused_step_is_applied(it: Records) -> None:
    outcome = it.steps("move")[3][1]
    del outcome["step"], outcome["digest"]
    outcome["outcome"] = "Unavailable"


@caught_as("losses")
def a_committed_step_vanishes(it: Records) -> None:
    step = it.steps("peek")[0][1]["step"]
    it.audit["history"] = [pair for pair in it.audit["history"] if pair[0] != step]


@caught_as("losses")
def a_loss_leaves_a_step_out(it: Records) -> None:
    seen = {outcome.get("step") for _, outcome in it.calls("step")}
    at = next(at for at, step in enumerate(it.loss["steps"]) if step in seen)
    for loss in it.reports_of_loss():
        del loss["steps"][at], loss["keys"][at]


@caught_as("losses")
def a_client_is_not_told_of_a_loss(it: Records) -> None:
    it.steps("move")[-1][0]["generation"] = 0


@caught_as("saved")
def a_saved_step_is_lost(it: Records) -> None:
    next(outcome for _, outcome in it.calls("save") if "step" in outcome)["step"] = it.loss["steps"][0]


@caught_as("saved")
def a_save_lacks_earlier_steps(it: Records) -> None:
    saves = [outcome for _, outcome in it.calls("save") if "step" in outcome]
    max(saves, key=lambda outcome: outcome["end"])["step"] = min(it.standing)


@caught_as("bounded")
def an_answer_is_late(it: Records) -> None:
    it.steps("train")[0][1]["end"] += 30


@caught_as("errors")
def a_sound_step_is_blamed(it: Records) -> None:
    call, _ = next(pair for pair in it.calls("step") if pair[1].get("outcome") == "StepFailed")
    call["key"] = next(key for n in range(100) if not must_fail(key := f"other/{n}"))


@caught_as("progress")
def a_client_never_finishes(it: Records) -> None:
    next(events for events in it.files.values() if events and events[-1].get("op") == "finished").pop()


def outside(folder: Path, *site: dict) -> Record:
    return made_up("accounts", read_all(folder), [{"outcome": "ok", "start": 0, **it} for it in site])


def test_true_records_pass(recorded):
    violations, summary = check(outside(recorded))
    assert violations == {}
    own = summary["accounts"]
    assert own["lost_steps"] > 0 and own["saves"] > 0 and own["outcomes"]["step StepFailed"] > 0


@pytest.mark.parametrize("name", DOCTORS)
def test_doctored_records_are_caught(recorded, tmp_path, name):
    doctor, rule = DOCTORS[name]
    folder = Path(shutil.copytree(recorded, tmp_path / "doctored"))
    doctor(doctored := Records(folder))
    doctored.write()
    assert rule in broken(outside(folder))


def with_a_fault(folder: Path, *site: dict, **changes: object) -> Record:
    """The record, as if the machine had been restarted from here. The fault never heals, unless changed."""
    fault = {"op": "fault", "kind": "kill_machine", "may_lose": [1, 2], **changes}
    harm = {"op": "harm", "kind": "death", "nodes": ["machine-0"], "spares_shards": False, **changes}
    return outside(folder, {"op": "schedule", "left_out": []}, fault, harm, *site)


def test_a_fault_excuses_a_loss_only_at_its_own_time(recorded):
    assert broken(with_a_fault(recorded)) == {}
    assert "causes" in broken(with_a_fault(recorded, end=-100))


def test_a_fault_that_copies_must_survive_excuses_no_loss(recorded):
    assert list(broken(with_a_fault(recorded, may_lose=[]))) == ["losses"]


def test_a_calm_in_which_nothing_commits_is_caught(recorded):
    assert list(broken(with_a_fault(recorded, {"op": "calm", "awaits_a_step": True, "end": 1}))) == [
        "progress"
    ]


@pytest.mark.parametrize(("blamed", "is_excused"), [("machine-0", True), ("machine-1", False)])
def test_a_fault_excuses_an_error_only_if_it_struck_what_is_blamed(recorded, tmp_path, blamed, is_excused):
    doctored = Records(folder := Path(shutil.copytree(recorded, tmp_path / "doctored")))
    outcome = next(outcome for _, outcome in doctored.calls("read") if "digest" in outcome)
    outcome.update(outcome="Unavailable", message=f"{blamed}-parameter-0 is out of reach")
    doctored.write()
    assert ("causes" not in broken(with_a_fault(folder))) == is_excused


def test_a_process_that_passes_its_ceiling_is_caught(recorded):
    peak = {"op": "peak", "role": "task", "mib": 2, "ceiling": 1}
    assert list(broken(with_a_fault(recorded, peak))) == ["memory"]


@pytest.mark.parametrize(("waited", "is_late"), [(10, False), (31, True)])
def test_a_killed_client_waits_until_it_is_killed_and_no_longer(tmp_path, waited, is_late):
    (workspace := tmp_path / "workspace").mkdir()
    records.write_shape(workspace, Shape(2, 2))
    now = time.monotonic()
    for client, at in [("killed", now - waited), (records.AUDITOR, now + 60)]:
        call = {"id": 1, "op": "open", "start": at}
        records.next_incarnation(workspace, client).write_text(f'{json.dumps(call)}\n{{"op": "cut sh')
    records.note_killed(workspace, "killed")
    violations = broken(outside(tmp_path))
    assert ("bounded" in violations) == is_late
    assert any("killed never finished" in violation for violation in violations["progress"])


def test_masters_killed_in_different_storms_excuse_no_inexact_loss():
    death = {"op": "harm", "kind": "death", "nodes": ["master-0"], "spares_shards": False}
    first, second = ({**death, "start": at, "end": at + 1} for at in (0, 20))
    options = options_for(["accounts"])
    assert most_masters_down(FaultLog(options, [first, second]), 30) == 2
    assert most_masters_down(FaultLog(options, [first, {"op": "calm", "end": 15}, second]), 30) == 1
