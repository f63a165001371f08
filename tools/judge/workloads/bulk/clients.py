"""The clients. They use the public API alone, and write down each call with its outcome."""

import contextlib
import random
import threading
import time
import zlib
from collections.abc import Callable
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
from safetensors.numpy import load_file

import stepwise as sw
from judge.record import Recorder
from judge.site import Site
from stepwise._local import run_command

from . import model

IN_FLIGHT = 4


class Client:
    def __init__(self, site: Site, record: Recorder, workspace: str, name: str, copies: int) -> None:
        self.site, self.record, self.workspace, self.name, self.copies = site, record, workspace, name, copies
        self.session = site.cluster.session(workspace, name)
        self.random = random.Random(f"{site.seed}/{name}")
        self.succeeded = 0.0
        """When it began the last turn that met no error."""

    def call(self, op: str, **fields: Any) -> contextlib.AbstractContextManager[dict]:
        return self.record.call(op, workspace=self.workspace, client=self.name, copies=self.copies, **fields)

    def turn(self) -> None:
        raise NotImplementedError

    def work(self, stop: threading.Event) -> None:
        while not stop.wait(self.random.uniform(0, 0.2)):
            self.attempt(self.turn)

    def attempt(self, action: Callable[[], None]) -> None:
        began = time.monotonic()
        with contextlib.suppress(sw.Error):
            try:
                action()
                self.succeeded = began
            except sw.StepsLost as error:
                losses = [[it.restored_step, it.steps if it.exact else None] for it in error.losses]
                with self.call("acknowledge", accepted=losses):
                    self.session.acknowledge(error)


class Writer(Client):
    unsettled: tuple[int, ...] = ()

    @cached_property
    def step(self) -> sw.CompiledStep:
        g = sw.Graph(copies=self.copies)
        table = g.variable("table", (model.ROWS, model.WIDTH), "int64", shards=model.SHARDS)
        chain, trail = g.variable("chain", (), "int64", 1), g.variable("trail", (model.TRAIL,), "int64")
        ids, token = g.input("ids", (None,), "int64"), g.input("token", (), "int64")
        values = g.input("values", (None, model.WIDTH), "int64")
        updates = [
            table.scatter_add(ids, values + chain % 1000),
            chain.assign((chain * model.FACTOR + token) % model.PRIME),
            trail.assign(sw.concatenate([token.reshape((1,)), trail[:-1]])),
        ]
        rows = sw.replicate(lambda ids: table[ids], 4)(ids)
        with self.call("compile"):
            return self.session.compile([chain, trail, rows], updates)

    def turn(self) -> None:
        tokens = self.unsettled or tuple(self.random.randrange(1, 2**50) for _ in range(IN_FLIGHT))
        step, feeds, start = self.step, [model.feeds_of(it) for it in tokens], time.monotonic()
        futures = [step.submit(it, key=str(it["token"])) for it in feeds]
        errors: dict[int, sw.Error] = {}
        for token, future in zip(tokens, futures, strict=True):
            try:
                with contextlib.suppress(sw.ResultExpired), self.call("step", token=token, start=start) as it:
                    chain, trail, rows = (result := future.result()).value
                    it.update(step=result.step, chain=int(chain), trail=trail.tolist(), rows=model.mark(rows))
            except sw.Error as error:
                errors[token] = error
        self.unsettled = tuple(
            token
            for token, error in errors.items()
            if token in self.unsettled or isinstance(error, sw.OutcomeUnknown)
        )
        if errors:
            raise max(errors.values(), key=lambda it: isinstance(it, sw.StepsLost))


class Reader(Client):
    def turn(self) -> None:
        if self.random.random() < 0.1:
            return self.export("read")
        with self.call("read", seed=self.random.randrange(2**50)) as it:
            it["rows"] = model.mark(self.session.read("table", model.rows_of(it["seed"])))

    def export(self, op: str) -> None:
        path = self.site.folder / f"{self.name}.safetensors"
        with self.call(op) as it:
            self.session.export(path, ["table", "chain", "trail"], progress=False)
            it.update(state_in(path))

    def survey(self) -> None:
        self.export("last_state")
        with self.call("history") as it:
            it["commits"] = self.session.history()


class Mover(Client):
    def turn(self) -> None:
        with self.call("move"):
            self.session.move("table", self.random.randrange(model.SHARDS))
        time.sleep(self.random.uniform(0, 2))


class Saver(Client):
    def turn(self) -> None:
        with self.call("save") as it:
            it["step"] = self.session.save(progress=False).step
        path = self.site.folder / f"{self.name}.safetensors"
        with self.call("stored", step=it["step"]) as it:
            run_command("export", self.workspace, path, f"--store={self.site.store.direct_url}")
            it.update(state_in(path))
        time.sleep(self.random.uniform(0, 3))


class Trainer(Client):
    """Trains on bags from a 16-bit table and a keyed one, with large feeds, and repeats that serially."""

    batches = 0

    @cached_property
    def step(self) -> sw.CompiledStep:
        return self.compile(self.session, placer="striped" if self.workspace.endswith("two") else "cost")

    def compile(self, session: sw.Session, **options: Any) -> sw.CompiledStep:
        g, init = sw.Graph(copies=self.copies), sw.init.normal(std=0.1)
        wide = g.variable("wide", (20_000, 16), init=init, shards=4)
        half = g.variable("half", (5_000, 16), "bfloat16", init, shards=3)
        keyed = sw.nn.KeyedEmbedding(g, "keyed", 2048, 16, shards=3, init=init, admit_after=2, evict_idle=3)
        weights, ids = g.variable("weights", (16, 1), init=init), g.input("ids", (512, 20), "int64")

        def tower(ids: sw.Tensor) -> sw.Tensor:
            bags = sw.layers.embedding_bag(wide, ids % 20_000, mode="mean")
            return sw.square((bags + half[ids % 5_000].sum(1) + keyed(ids[:, 0])) @ weights - 1)

        loss = sw.replicate(tower, 8)(ids).mean()
        return session.compile(loss, sw.optim.Adagrad(0.05).minimize(loss), **options)

    def turn(self) -> None:
        with self.call("fit"):
            sw.fit(self.step, lambda index: batch(self.batches + index), steps=40, progress=False)
        self.batches += 40

    def survey(self) -> None:
        self.turn()
        with sw.serial() as serial, self.call("twin", batches=self.batches) as it:
            sw.fit(self.compile(serial), batch, steps=self.batches, progress=False)
            it["states"] = [
                {info.name: zlib.crc32(each.read(info.name).tobytes()) for info in each.variables()}
                for each in (self.session, serial)
            ]


def batch(index: int) -> dict:
    return {"ids": np.random.default_rng(index).zipf(1.2, (512, 20))}


def state_in(path: Path) -> dict:
    state = load_file(path)
    return {
        "chain": int(state["chain"]),
        "trail": state["trail"].tolist(),
        "rows": model.mark(state["table"]),
    }
