"""What every schedule builds on. It records each fault and each harm, in the terms of `checks.fault_log`."""

import contextlib
import os
import random
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, ClassVar, NamedTuple

import stepwise as sw
from harness import inject
from harness.cluster import Cluster, Node
from harness.inject import Heal
from harness.network import Link
from judge.checks.causes import HarmKind
from judge.needs import Need
from judge.report import say
from judge.site import Site
from judge.stores import Folder
from judge.waiting import wait_until
from judge.workload import Workload

ONE_COPY, ANY_COPIES = (1,), (1, 2)


class Kind(NamedTuple):
    may_lose: tuple[int, ...] = ()
    """The numbers of copies with which a workspace may lose steps to it, as its schedule times it."""
    needs: Need = Need.NOTHING


def hold_no_shards(nodes: Iterable[Node]) -> bool:
    return not any(node.parameter_tasks or node.data for node in nodes)


class Driver:
    KINDS: ClassVar[dict[str, Kind]] = {}

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        self.site, self.workloads, self.options, self.record = site, workloads, site.options, site.record
        self.rng = random.Random(site.seed)
        self._harms: list[tuple[HarmKind, int]] = []
        self.kinds = self._possible() if self.KINDS else []

    def run(self) -> None:
        """Strikes until the run's time is up, and leaves everything healed."""
        raise NotImplementedError

    def usual_kinds(self) -> list[str]:
        return list(self.KINDS)

    def can(self, need: Need) -> bool:
        site = self.site
        facts = {
            Need.FOLDER: isinstance(site.store, Folder),
            Need.CUTS: site.network.can_cut,
            Need.IMPAIRMENTS: site.network.can_impair,
            Need.ZONES: any(machine.zone for machine in self.cluster.machines),
        }
        return all(facts.get(it, all(it in each.allows for each in self.workloads)) for it in need)

    def _possible(self) -> list[str]:
        def is_possible(kind: Kind) -> bool:
            return self.can(kind.needs) and (2 not in kind.may_lose or self.can(Need.ROLLBACKS))

        wanted = self.options.only or self.usual_kinds()
        kinds = [it for it in wanted if is_possible(self.kind(it))]
        if left_out := sorted(set(wanted) - set(kinds)):
            say(f"this store, this network or these workloads cannot have {', '.join(left_out)}")
        if not kinds:
            raise sw.LaunchError("none of the faults asked for can be made here")
        self.record.note("schedule", left_out=left_out)
        return kinds

    def kind(self, name: str) -> Kind:
        return self.KINDS[name]

    @property
    def cluster(self) -> Cluster:
        return self.site.cluster

    @property
    def holders(self) -> list[Node]:
        return [it for it in self.cluster.machines if it.parameter_tasks]

    @property
    def workers(self) -> list[Node]:
        return [it for it in self.cluster.machines if not it.parameter_tasks]

    def begin_fault(self, kind: str, **facts: Any) -> int:
        say(kind)
        facts = {"may_lose": self.kind(kind).may_lose} | facts if kind in self.KINDS else facts
        return self.record.begin("fault", kind=kind, load=round(os.getloadavg()[0]), **facts)

    @contextlib.contextmanager
    def fault(self, kind: str, **facts: Any) -> Iterator[dict]:
        """Records the block as one fault, with what it adds to the entry."""
        call, found = self.begin_fault(kind, **facts), {}
        yield found
        self.record.end(call, died=[it.name for it in self.cluster.nodes if it.has_died()], **found)

    def note(self, kind: HarmKind, nodes: Iterable[Node] = (), spares_shards: bool = False) -> None:
        """Records a harm, before it is done."""
        names = [node.name for node in nodes]
        call = self.record.begin("harm", kind=kind, nodes=names, spares_shards=spares_shards)
        self._harms.append((kind, call))

    def note_store_away(self, is_total: bool) -> None:
        self.note("store")
        self._harms.append(("store", self.record.begin("away", is_total=is_total)))

    def note_healed(self, *kinds: HarmKind) -> None:
        """Ends the harms of these kinds, or of all."""
        for harm in [it for it in self._harms if it[0] in kinds or not kinds]:
            self.record.end(harm[1])
            self._harms.remove(harm)

    def kill(self, nodes: Sequence[Node]) -> Heal:
        self.note("death", nodes, hold_no_shards(nodes))
        return inject.kill(nodes)

    def freeze(self, nodes: Sequence[Node]) -> Heal:
        self.note("silence", nodes, hold_no_shards(nodes))
        return inject.freeze(nodes)

    def swap_disks(self, backups: Mapping[Node, Path | None]) -> Heal:
        self.note("disk", backups)
        self.kill(list(backups))
        return inject.swap_disks(backups)

    def cut(self, links: Sequence[Link]) -> Heal:
        self.note("silence", [it for it in self.cluster.nodes if any(it.host in link for link in links)])
        return inject.cut(self.site.network, links)

    def order_drain(self, machine: str, must_empty: bool = False, **how: Any) -> bool | None:
        """Whether the machine is empty, or nothing if the call failed."""
        call = self.record.call("drain", machine=machine, must_empty=must_empty, **how)
        with contextlib.suppress(sw.Error), call as entry:
            is_empty = self.cluster.drain(machine, **how)
            entry["emptied"] = is_empty and not (must_empty and machine in self.machines_in_use())
            return is_empty
        return None

    def undo_drain(self, machine: str, seconds: float) -> None:
        with self.record.call("procedure", what=f"undoing the drain of {machine}") as entry:
            entry["is_done"] = wait_until(lambda: self.order_drain(machine, undo=True) is not None, seconds)

    def machines_in_use(self) -> list[str]:
        return sorted({task.rsplit("-", 2)[0] for it in self.workloads for task in it.holders()})

    def is_whole(self) -> bool:
        return all(it.is_whole() for it in self.workloads)

    def has_worked_since(self, since: float) -> bool:
        return all(it.has_worked_since(since) for it in self.workloads)

    def settle(self, seconds: float, pause: float = 0.2) -> bool:
        """Waits until every client has got on again and all copies are whole, and says whether they did."""
        since = time.monotonic()
        return wait_until(lambda: self.has_worked_since(since) and self.is_whole(), seconds, pause)

    def start_from_store(self) -> None:
        """Stops every node, and starts them again with nothing but the store."""
        self.note("death", self.cluster.nodes)
        self.note("disk", self.cluster.masters)
        inject.stop_and_lose_log(self.cluster)()

    def survey(self) -> None:
        last = [it for it in self.workloads if it.is_surveyed_from_the_store]
        for workload in (it for it in self.workloads if it not in last):
            workload.survey()
        if last:
            with self.fault("the store alone", may_lose=ANY_COPIES) as found:
                self.start_from_store()
                self.note_healed()
                found["healed"] = time.monotonic()
                for workload in last:
                    workload.survey()
