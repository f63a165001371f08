"""A scoring pipeline that has grown without a plan. Nothing is trained, so steps can overlap freely."""

from __future__ import annotations

import itertools
from typing import NamedTuple

import stepwise as sw
from stepwise.bench.irregular.kit import BATCH, Kit, width_of
from stepwise.bench.job import Client

FEATURES, SOURCES, STAGES = 570, 24, 24
NEAR, FAR_SHARE = 12, 0.08
SHARED_MODELS, SHARED_WIDTH = 6, 256


class Feature(NamedTuple):
    kind: str
    parents: list[int]
    width: int
    model: int
    """Which of the shared models it uses, if it is of that kind."""


def wired(kit: Kit) -> Client:
    """Each feature is made from a few others, mostly recent ones. Some use a shared, frozen model.

    By hand it is a pipeline: the features in the order written, cut into stages of equal work. A shared model
    lives with its first user.
    """
    features = _draw(kit)
    work = list(itertools.accumulate(_microseconds(feature, features) for feature in features))
    read = {parent for feature in features for parent in feature.parents}
    values: list[sw.Tensor] = []
    models: dict[int, sw.Variable] = {}
    scores = []
    for number, feature in enumerate(features):
        with kit.on(min(STAGES - 1, int(STAGES * work[number] / work[-1])), STAGES):
            values.append(_compute(kit, feature, [values[parent] for parent in feature.parents], models))
            if number not in read:
                scores.append(values[-1].mean(axis=1))
    return Client({"score": sw.stack(scores).mean(axis=0)}, [kit.counter.add(1)])


def _draw(kit: Kit) -> list[Feature]:
    rng = kit.rng
    features: list[Feature] = []
    for number in range(FEATURES):
        kind = rng.choice(
            ["source", "dense", "shared", "cross", "scale", "rank"], p=[0.03, 0.4, 0.12, 0.15, 0.25, 0.05]
        )
        kind = "source" if number < SOURCES else kind
        count = {"source": 0, "dense": int(rng.integers(1, 4)), "cross": 2}.get(kind, 1)
        back = [
            rng.integers(1, number + 1) if rng.random() < FAR_SHARE else rng.geometric(1 / NEAR)
            for _ in range(count)
        ]
        parents = [max(0, number - int(distance)) for distance in back]
        width = {"source": kit.width(32, 512), "dense": kit.width(32, 512), "shared": SHARED_WIDTH}.get(kind)
        width = width or min(features[parent].width for parent in parents)
        features.append(Feature(str(kind), parents, width, int(rng.integers(SHARED_MODELS))))
    return features


def _compute(
    kit: Kit, feature: Feature, inputs: list[sw.Tensor], models: dict[int, sw.Variable]
) -> sw.Tensor:
    match feature.kind, inputs:
        case "source", _:
            return kit.data(BATCH, feature.width)
        case "dense", _:
            return sw.tanh(
                kit.linear(sw.concatenate(inputs, axis=1) if inputs[1:] else inputs[0], feature.width)
            )
        case "shared", [x]:
            if feature.model not in models:
                models[feature.model] = kit.weight(SHARED_WIDTH, SHARED_WIDTH)
            missing = SHARED_WIDTH - width_of(x)
            x = sw.pad(x, [(0, 0), (0, missing)]) if missing > 0 else x[:, :SHARED_WIDTH]
            return sw.tanh(x @ models[feature.model])
        case "cross", [a, b]:
            return sw.tanh(a[:, : feature.width] * b[:, : feature.width] + kit.rng.random())
        case "scale", [x]:
            return (x - x.mean(axis=1, keepdims=True)) * (0.5 + kit.rng.random())
        case _:
            return sw.argsort(inputs[0], axis=1).astype("float32") * (kit.rng.random() / feature.width)


def _microseconds(feature: Feature, features: list[Feature]) -> float:
    """As worked out on paper: 40 multiply-adds, or one pass over two numbers, to a nanosecond."""
    depth = {"dense": sum(features[parent].width for parent in feature.parents), "shared": SHARED_WIDTH}
    passes = {"source": 4, "dense": 5, "shared": 4, "cross": 6, "scale": 3, "rank": 40}[feature.kind]
    return BATCH * feature.width * (depth.get(feature.kind, 0) / 40 + passes / 2) / 1000
