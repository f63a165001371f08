"""The clients that train with a delay. Each is the only writer of its workspace."""

import contextlib
import itertools
import threading
import time
from typing import Any

import numpy as np
from safetensors.numpy import load_file

import stepwise as sw
from judge.record import failure
from judge.workloads.client import Client
from judge.workloads.job import digest

from . import model

OPTIMIZERS = {"adagrad": sw.optim.Adagrad, "momentum": lambda rate: sw.optim.SGD(rate, 0.5)}
PLACERS = ("cost", "flat", "nested", "striped", "direct")


class Learner(Client):
    is_fed = False
    """Whether a step is told its batch, or goes by the count of the steps before it."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        draw = self.rng.choice
        self.recipe = model.Recipe(
            draw(list(OPTIMIZERS)), draw([1, 2, 2, 5]), draw([0, 3, 70]), draw(["float32", "bfloat16"])
        )
        self.placer = draw(PLACERS)
        self.record.note("recipe", **self.who(), recipe=self.recipe, placer=self.placer)

    def prepare(self) -> None:
        self.step = self.compile(self.session)

    def compile(self, session: sw.Session) -> sw.CompiledStep:
        g, recipe = sw.Graph(copies=self.copies), self.recipe
        table = g.variable("table", (model.ROWS, model.WIDTH), init=model.FIRST["table"], shards=model.SHARDS)
        dense = g.variable("dense", (model.WIDTH,), init=model.FIRST["dense"])
        count, scale = g.variable("count", (), "int64"), g.input("scale", (), "float32")
        index = g.input("index", (), "int64") if self.is_fed else count + 0

        def tower(ids: sw.Tensor) -> tuple[sw.Tensor, sw.Tensor]:
            of_rows, of_dense = model.slopes_of(rows := table[ids], dense)
            return (rows * of_rows + dense * of_dense).sum(1), rows + dense

        losses, seen = sw.replicate(tower, model.REPLICAS, transfer_dtype=recipe.transfer_dtype)(
            model.ids_of(index)
        )
        optimizer = OPTIMIZERS[recipe.optimizer](model.rate_of(index))
        update = optimizer.minimize(losses.sum() * scale, delay=recipe.delay, after=recipe.after)
        return session.compile([count + 0, seen], [update, count.add(1)], placer=self.placer)

    def survey(self) -> None:
        self.look(self.session)

    def look(self, session: sw.Session, op: str = "weights", **facts: Any) -> None:
        with self.call(op, **facts) as entry:
            session.export(
                path := self.folder / "weights.safetensors", [*model.FIRST, "count"], progress=False
            )
            found = load_file(path)
            entry |= {"count": int(found["count"]), "mark": digest(*map(found.get, model.FIRST))}


def shown(result: sw.Result) -> dict:
    count, seen = result.value
    return {"count": int(count), "fetched": digest(seen)}


class Looper(Learner):
    """Runs one `sw.fit` after another. Some are shorter than the delay."""

    is_fed, done = True, 0

    def turn(self, stop: threading.Event) -> None:
        self.attempt(self.loop)

    def loop(self) -> None:
        def on_result(index: int, result: sw.Result) -> None:
            self.worked_since = time.monotonic() - result.seconds
            self.record.note("batch", **self.who(), index=self.done + index, **shown(result))

        def feeds(index: int) -> dict:
            return {"index": self.done + index, "scale": 1}

        steps, period = self.rng.choice([1, 3, 40, 200]), self.rng.choice([7, 0.5, 30.0])
        with self.call("fit", until=self.done + steps):
            sw.fit(self.step, feeds, save_every=period, steps=steps, on_result=on_result, progress=False)
        self.done += steps
        self.look(self.session)


class Stepper(Learner):
    """Runs a loop of its own, so gradients are pending whenever it saves, restores, forks or reads."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.numbers, self.fork_name = itertools.count(), None

    def turn(self, stop: threading.Event) -> None:
        chores = {lambda: self.look(self.session): 6, self.save: 3, self.restore: 1, self.fork: 1}
        if self.attempt(self.train):
            self.attempt(self.rng.choices(list(chores), list(chores.values()))[0])
        time.sleep(self.rng.uniform(0, 0.1))

    def survey(self) -> None:
        self.train()
        self.fork()
        super().survey()

    def train(self) -> None:
        """A gradient that is not finite must fail its own step and no other, and leave nothing pending."""
        bad = [self.rng.random() < 0.01 for _ in range(self.rng.randint(1, 16))]
        calls = [self.record.begin("step", **self.who(), is_bad=it) for it in bad]
        start, futures = time.monotonic(), [self.step.submit({"scale": np.nan if it else 1}) for it in bad]
        for call, future in zip(calls, futures, strict=True):
            self.record.end(
                call, **failure(error) if (error := future.exception()) else shown(future.result())
            )
        for future in futures:
            with contextlib.suppress(sw.StepFailed):
                future.result()
                self.worked_since = start

    def save(self, **options: Any) -> sw.Checkpoint:
        with self.call("save"):
            return self.session.save(full=self.rng.random() < 0.1, progress=False, **options)

    def restore(self) -> None:
        saved = self.save()
        self.train()
        with self.call("restore"):
            self.session.restore(saved, progress=False)

    def fork(self) -> None:
        """The last fork has met faults since it was made, and its source has let that checkpoint go."""
        if name := self.fork_name:
            self.fork_name = None
            with contextlib.suppress(sw.Error), self.connect(name) as fork:
                self.train_a_fork(fork)
                fork.drop_workspace()
        name = f"{self.workspace}-fork-{next(self.numbers)}"
        self.save(keep=name)
        with contextlib.suppress(sw.Error), self.call("fork", fork=name):
            with self.connect(name, fork=(self.workspace, name)) as fork:
                fork.save(progress=False)
            self.fork_name = name
        for kept in [it for checkpoint in self.session.checkpoints() for it in checkpoint.names]:
            self.session.release(kept)

    def train_a_fork(self, fork: sw.Session) -> None:
        with self.call("forked", fork=fork.workspace) as entry:
            step = self.compile(fork)
            entry |= shown(step.run({"scale": 1}))
            entry["applied"] = [fork.apply_pending(step), fork.apply_pending(step)]
        self.look(fork, "applied", fork=fork.workspace)


class Mover(Client):
    """Moves a learner's shards, whatever it is doing."""

    def turn(self, stop: threading.Event) -> None:
        self.attempt(self.move)
        time.sleep(self.rng.uniform(0, 3))

    def move(self) -> None:
        with self.call("move"):
            variable = self.rng.choice(self.session.variables())
            self.session.move(variable.name, self.rng.randrange(variable.shards))
