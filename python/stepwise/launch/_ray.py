"""Ray: each node is the child of one actor."""

from __future__ import annotations

from pathlib import Path
from typing import Any

from stepwise.errors import LaunchError
from stepwise.launch import _keeper
from stepwise.launch._manager import Manager, Place, Request, Slot
from stepwise.launch._plan import Plan


def _ray() -> Any:
    try:
        import ray
    except ImportError:
        raise LaunchError("launching on Ray needs the extra: pip install 'stepwise[ray]'") from None
    return ray


class Keeper:
    """The actor. Ray ends it with the process that made it, and the kernel ends its node with it."""

    def place(self) -> Place:
        ray, self._claim = _ray(), _keeper.claim_port()
        host = ray.get_runtime_context().get_node_id()
        return Place(host, ray.util.get_node_ip_address(), self._claim.getsockname()[1])

    def run(self, command: list[str], log: str) -> int:
        return _keeper.start(command, log).wait()


class Ray(Manager):
    """Actors hold their CPUs, so Ray's other work and its autoscaler take the cluster into account."""

    def __init__(self, plan: Plan) -> None:
        ray = _ray()
        self._connected_here = not ray.is_initialized()
        if self._connected_here:
            try:
                ray.init(plan.ray_address, logging_level="warning")
            except ConnectionError as error:
                raise LaunchError(f"cannot reach Ray at {plan.ray_address!r}: {error}") from error
        self._actor = ray.remote(Keeper)

    def request(self, request: Request) -> Slot:
        options: dict[str, Any] = {"num_cpus": request.cpus, "scheduling_strategy": "SPREAD"}
        if host := request.on or (request.avoid and _host_other_than(request)):
            affinity = _ray().util.scheduling_strategies.NodeAffinitySchedulingStrategy
            options["scheduling_strategy"] = affinity(host, soft=False)
        return ActorSlot(self._actor.options(**options).remote(), request.log)

    def close(self) -> None:
        if self._connected_here:
            _ray().shutdown()


def _host_other_than(request: Request) -> str:
    for node in _ray().nodes():
        has_room = node["Alive"] and node["Resources"].get("CPU", 0) >= request.cpus
        if has_room and node["NodeID"] not in request.avoid:
            return node["NodeID"]
    raise LaunchError(f"{request.name} needs a Ray node of its own, and there are only {len(request.avoid)}")


class ActorSlot(Slot):
    def __init__(self, actor: Any, log: Path) -> None:
        self._actor, self._log = actor, log
        self._placed, self._ran = actor.place.remote(), None
        self._failed = False

    def place(self) -> Place | None:
        return self._peek(self._placed)

    def run(self, command: list[str], log: Path) -> None:
        self._ran = self._actor.run.remote(command, str(log))

    def has_ended(self) -> bool:
        return (self._ran is not None and self._peek(self._ran) is not None) or self._failed

    def cancel(self) -> None:
        if _ray().is_initialized():
            _ray().kill(self._actor)

    def wait(self) -> None:
        if self._ran is not None and _ray().is_initialized():
            _ray().wait([self._ran], timeout=30)

    def _peek(self, call: Any) -> Any:
        ray = _ray()
        try:
            return ray.get(call) if not self._failed and ray.wait([call], timeout=0)[0] else None
        except ray.exceptions.RayError as error:
            self._failed = True
            with self._log.open("a") as log:
                print(f"Ray: {error}", file=log)
            return None
