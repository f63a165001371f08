"""Storms, in which the store fails along with the nodes; and ambushes, just after a confirmation."""

import itertools
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any, ClassVar

from harness import inject
from judge.faults.driver import ANY_COPIES, Kind
from judge.faults.volleys import WEIGHTS, Volleys
from judge.needs import Need
from judge.site import Site
from judge.workload import Workload

OUTLASTING_THE_BOUND = 36
STORE_FAULTS = ("freeze_store", "shut_store", "mute_store")
AMBUSHES = ("rewind_all_masters", "wipe_all_masters", "full_stop_and_rewind", "full_stop_and_wipe")


class Ambushes(Volleys):
    """Old disks just after each kind of change, and volleys while the store fails too."""

    KINDS: ClassVar = Volleys.KINDS | {
        "full_stop_and_rewind": Kind(ANY_COPIES),
        **dict.fromkeys(STORE_FAULTS, Kind(needs=Need.OUTAGES)),
    }

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        super().__init__(site, workloads)
        self.heal_store: inject.Heal = inject.nothing

    def among(self, kinds: Iterable[str]) -> list[str]:
        return [kind for kind in kinds if kind in self.kinds] or self.kinds

    def run(self) -> None:
        """Each clerk is ambushed alone in its turn, since another's change could give the old disks away.

        With no other clients, nothing else shows that a disk is old, so then there are only ambushes.
        """
        self.prepare()
        deadline, storms = time.monotonic() + self.options.seconds, self.options.clients > 0
        clerks = [[clerk] for it in self.workloads for clerk in it.ambushed()] or [[]]
        turns = itertools.cycle(self.rng.sample(clerks, len(clerks)))
        holds = itertools.cycle([4, OUTLASTING_THE_BOUND, 1, 10, 1, 4, 10])
        if storms and "freeze_store" in self.kinds:
            self.outage()
        while time.monotonic() < deadline:
            self.ambush(next(turns), self.rng.choice(self.among(AMBUSHES)))
            if storms:
                self.storm(next(holds))

    def ambush(self, clerks: list[Any], kind: str) -> None:
        for clerk in clerks:
            clerk.insist(clerk.look)
        self.find_tasks()
        self.copy_disks()
        for clerk in clerks:
            clerk.insist(clerk.change)
        self.inflict(kind)
        self.heal()
        for clerk in clerks:
            clerk.insist(clerk.look)

    def outage(self) -> None:
        """The store alone is silent, so no other fault cuts a wait short."""
        time.sleep(2)
        self.inflict("freeze_store")
        time.sleep(OUTLASTING_THE_BOUND)
        self.heal()

    def storm(self, hold: float) -> None:
        time.sleep(self.rng.uniform(2, 5))
        self.find_tasks()
        usual = self.among(WEIGHTS)
        kinds = self.rng.choices(usual, [WEIGHTS.get(it, 1) for it in usual], k=self.rng.choice([1, 2]))
        kinds.insert(self.rng.randint(0, len(kinds)), self.rng.choice(self.among(STORE_FAULTS)))
        for kind in kinds:
            self.inflict(kind)
            time.sleep(self.rng.choice([0, 0.05, 0.5]))
        # The nodes mostly come back first, and must recover without the store.
        if self.rng.random() < 0.7:
            in_force, self.in_force = self.in_force, []
            super().heal()
            self.in_force = in_force
        time.sleep(hold)
        self.heal()

    def heal(self) -> None:
        self.heal_store()
        self.heal_store = inject.nothing
        self.note_healed("store")
        super().heal()

    def take_store(self, take: Callable[[], inject.Heal]) -> None:
        self.note_store_away(is_total=False)
        self.heal_store = inject.together([self.heal_store, take()])

    def freeze_store(self) -> None:
        self.take_store(self.site.store.freeze)

    def shut_store(self) -> None:
        self.take_store(lambda: self.site.store.go_away(is_silent=False))

    def mute_store(self) -> None:
        self.take_store(lambda: self.site.store.go_away(is_silent=True))

    def full_stop_and_rewind(self) -> None:
        self.full_stop()
        self.rewind_all_masters()
