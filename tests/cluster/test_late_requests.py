"""Each request of a command loses its answer, is delivered again last, or is where the command is paused.

A paused command is run again, and work goes on, before it wakes. By default the writes that decide the
outcome are struck, and a seeded few of the other requests. With STEPWISE_EVERY_REQUEST=1, all are.
"""

import collections
import itertools
import os
import random
import re
import shutil
import signal
import threading

import pytest
import signals
from safetensors.numpy import load_file
from scripted_bucket import ScriptedBucket
from store_commands import only_value, outcome, save, save_alone, start, stepwise
from waiting import eventually

import stepwise as sw

SEED = 0
LEAST_STRUCK = 4


class Scenario:
    """A command, the work that follows it, and what must hold at the end. `store` has saved "a" and "b"."""

    wakes = True

    def __init__(self, bucket, folder):
        self.bucket, self.folder, self.url = bucket, folder, bucket.url

    def prepare(self):
        """Adds to the bucket, once."""

    def reset(self):
        """Puts back what is outside the bucket."""

    def rerun(self):
        stepwise(*self.command("second"))

    def go_on(self):
        """What is done once the command has succeeded."""

    def check_late_start(self, has_succeeded):
        """The command was paused before its first answer, and so is just like one that was begun last."""
        self.check(has_succeeded)

    def export(self, place, checkpoint, *flags, client="anyone"):
        how = ["--store", self.url("store", client), "--checkpoint", checkpoint, "--file-bytes", "1KiB"]
        return ["export", "w", place, *how, *flags]

    def saved(self, workspace, checkpoint):
        file = self.folder / "saved.safetensors"
        stepwise("export", workspace, file, "--store", self.url("store"), "--checkpoint", checkpoint)
        return only_value(load_file(file)["t"])


class Export(Scenario):
    """The destination has files of this export and of another, both cut short."""

    flags = ()

    def prepare(self):
        left = {}
        for position, checkpoint in enumerate("ab"):
            stepwise(*self.export(self.url("out"), checkpoint, *self.flags))
            files = {key: self.bucket.objects.pop(key) for key in sorted(self.bucket.under("out/"))}
            left |= [it for it in files.items() if it[0].startswith("out/t-")][position : position + 1]
        self.bucket.objects |= left

    def command(self, client):
        return self.export(self.url("out", client), "b", *self.flags, client=client)

    def check(self, _):
        self.require(2, self.command("anyone"))

    def base(self):
        """What a delta is read onto."""

    def require(self, value, repetition=None):
        """A write that comes after the end may leave a spare file, until the next run."""
        lots = [it.rows for it in sw.serving.read(self.url("out"), onto=self.base()) if it.name == "t"]
        assert only_value(lots) == value and sum(map(len, lots)) == 256
        if repetition:
            stepwise(*repetition)
        assert len(self.bucket.under("out/")) == sw.serving.describe(self.url("out")).files + 1


class Delta(Export):
    flags = ("--since", "a")

    def prepare(self):
        stepwise(*self.export(self.url("base"), "a"))
        super().prepare()

    def base(self):
        return self.url("base")


class RivalExport(Export):
    """The second run is of another checkpoint."""

    def reset(self):
        self.has_rival_won = False

    def rerun(self):
        self.has_rival_won = outcome(start(*self.export(self.url("out"), "a")))[0]

    def check(self, has_succeeded):
        assert has_succeeded != self.has_rival_won
        self.require(2 if has_succeeded else 1)


class Apply(Scenario):
    """A second run would wait for the first, so that is killed."""

    wakes = False

    def prepare(self):
        for checkpoint in "ab":
            stepwise(*self.export(self.folder / checkpoint, checkpoint))
        stepwise(*self.export(self.url("delta"), "b", "--since", "a"))

    def reset(self):
        shutil.rmtree(self.folder / "served", ignore_errors=True)
        shutil.copytree(self.folder / "a", self.folder / "served")

    def command(self, client):
        return ["apply", self.folder / "served", self.url("delta", client)]

    def check(self, _):
        served, whole = (
            {it.name: it.read_bytes() for it in (self.folder / at).iterdir()} for at in ("served", "b")
        )
        assert served == whole


class PutBack(Scenario):
    source = "backup"

    def command(self, client):
        return ["store", "put-back", self.url(self.source, client), "--store", self.url("store", client)]

    def go_on(self):
        save_alone(self.url("store"), "w", later=3)

    def check(self, _):
        stepwise("store", "clean", "--store", self.url("store"))
        assert "is whole" in stepwise("store", "check", self.url("store"))
        assert [self.saved("w", name) for name in ("a", "later")] == [1, 3]
        life = self.bucket.objects["store/identity"].split()[1].decode()
        assert [key for key in self.bucket.under("store/") if life not in key] == ["store/identity"]

    def check_late_start(self, has_succeeded):
        """It replaces the later save, as any put-back does. Until a cleaning, that can be had again."""
        lives = {key.partition("_")[2] for key in self.bucket.under("store/replaced")}
        present = self.bucket.objects["store/identity"].split()[:2]
        assert has_succeeded and self.saved("w", "b") == 2
        (earlier,) = lives - {present[1].decode()}
        self.bucket.objects["store/identity"] = b" ".join([present[0], earlier.encode()])
        stepwise("store", "put-back", self.url("store"), "--store", self.url("store"))
        self.check(has_succeeded)


class PutBackOntoItself(PutBack):
    source = "store"
    check_late_start = Scenario.check_late_start


class PutBackIntoNothing(PutBack):
    def prepare(self):
        self.bucket.objects = self.bucket.under("backup/")


class Clean(PutBack):
    check_late_start = Scenario.check_late_start

    def prepare(self):
        stepwise(*super().command("anyone"))

    def command(self, client):
        return ["store", "clean", "--store", self.url("store", client)]

    def go_on(self):
        self.prepare()
        super().go_on()


class Copy(Scenario):
    def prepare(self):
        save_alone(self.url("other"), "copied", first=7)

    def command(self, client):
        return [
            "store",
            "copy",
            "copied",
            "--from",
            self.url("other", client),
            "--store",
            self.url("store", client),
        ]

    def rerun(self):
        has_succeeded, said = outcome(start(*self.command("second")))
        assert has_succeeded or "has or has had" in said, said

    def go_on(self):
        save_alone(self.url("store"), "copied", later=8)

    def check(self, _):
        assert "is whole" in stepwise("store", "check", self.url("store"))
        assert [self.saved("copied", name) for name in ("first", "later")] == [7, 8]


def strike(bucket, fault):
    """Has `fault(place, request)` answer the first command. Gives the list of its requests' places.

    Requests overlap, so a place is a kind of request and how many of that kind came before.
    """
    places, counts = [], collections.defaultdict(itertools.count)

    def script(request):
        if request.client != "first":
            return bucket.perform(request)
        kind = (request.method, *re.findall(r"identity|index\.json|copying|manifests/copied", request.key))
        places.append(place := (kind, next(counts[kind])))
        return fault(place, request)

    bucket.script = script
    return places


def lose_the_answer_and_deliver_again(scenario, struck):
    """The command must take its own first try for no rival, and a third that comes last must do no harm."""
    bucket, lost = scenario.bucket, []

    def lose(place, request):
        answer = bucket.perform(request)
        lost.extend([request] * (place == struck))
        return (500, b"", {}) if place == struck else answer

    strike(bucket, lose)
    stepwise(*scenario.command("first"))
    scenario.go_on()
    for request in lost:
        bucket.perform(request)
    scenario.check(True)
    return bool(lost)


def pause(scenario, struck):
    bucket, is_held, is_woken = scenario.bucket, threading.Event(), threading.Event()

    def hold(place, request):
        if place == struck or is_held.is_set():
            is_held.set()
            is_woken.wait()
        return bucket.perform(request)

    places = strike(bucket, hold)
    with start(*scenario.command("first")) as first:
        try:
            eventually(lambda: is_held.is_set() or signals.states(first.pid) <= {"Z"}, interval=0.002)
            signals.send(first.pid, signal.SIGSTOP if scenario.wakes else signal.SIGKILL)
            scenario.rerun()
            scenario.go_on()
        finally:
            is_woken.set()
            signals.send(first.pid, signal.SIGCONT)
        check = scenario.check_late_start if places[0] == struck else scenario.check
        check(outcome(first)[0])
    return is_held.is_set()


def choose(places):
    if os.environ.get("STEPWISE_EVERY_REQUEST"):
        return places
    draw, chosen = random.Random(SEED), []
    for kind in sorted({kind for kind, _ in places if kind[0] in ("PUT", "DELETE")}):
        alike = sorted(place for place in places if place[0] == kind)
        chosen += alike if kind[1:] else [draw.choice(alike)]
    return [*chosen, *draw.sample(sorted({*places} - {*chosen}), max(1, LEAST_STRUCK - len(chosen)))]


@pytest.fixture(scope="module")
def objects():
    with ScriptedBucket() as bucket:
        with sw.local(1, 1, store=bucket.url("store")) as cluster, cluster.session("w") as session:
            save(session, 1, "a")
            session.write(sw.Graph().variable("added", (4,)), 5)
            save(session, 2, "b")
        return bucket.objects | {
            key.replace("store", "backup", 1): it for key, it in bucket.under("").items()
        }


SCENARIOS = [Export, Delta, Apply, PutBack, PutBackOntoItself, PutBackIntoNothing, Clean, Copy]


@pytest.mark.parametrize(
    ("kind", "fault"),
    [*itertools.product(SCENARIOS, [lose_the_answer_and_deliver_again, pause]), (RivalExport, pause)],
)
def test_no_request_of_a_command_does_harm(objects, tmp_path, kind, fault):
    with ScriptedBucket() as bucket:
        bucket.objects = dict(objects)
        (scenario := kind(bucket, tmp_path)).prepare()
        scenario.reset()
        prepared, places = bucket.under(""), strike(bucket, lambda _, request: bucket.perform(request))
        stepwise(*scenario.command("first"))
    for place in choose(places):
        print(f"{place}, of {len(places)} requests")
        with ScriptedBucket() as bucket:
            bucket.objects = dict(prepared)
            (scenario := kind(bucket, tmp_path)).reset()
            # An export's threads race to try the server's conditions, so its count of requests varies.
            assert fault(scenario, place) or (issubclass(kind, Export) and len(place[0]) == 1)
