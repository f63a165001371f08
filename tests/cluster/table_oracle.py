"""What the guides say that tables do, in plain NumPy. It shares no code with the package."""

from collections import Counter

import numpy as np

FIRST_VALUE = 1.0


def hashed(key):
    """SplitMix64, as a signed number."""
    x = (key + 0x9E3779B97F4A7C15) % 2**64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return ((x ^ x >> 31) + 2**63) % 2**64 - 2**63


def momentum(row, gradient):
    row["velocity"] = 0.5 * row.get("velocity", 0) + gradient
    row["value"] -= 0.25 * row["velocity"]


def adagrad(row, gradient):
    row["total"] = row.get("total", 0.1) + gradient**2
    row["value"] -= 0.5 * gradient / np.sqrt(row["total"])


class Table:
    """One whose loss is minus the sum of what is looked up. A row is a dict of its value and its state."""

    def __init__(self, capacity, delay):
        self.capacity, self.rows, self.pending = capacity, {}, [{} for _ in range(delay)]

    def values(self, keys):
        return [0 if (at := self.find(key)) is None else self.rows[at]["value"] for key in keys]

    def train(self, keys, optimizer, is_delayed):
        counts = Counter(at for at in map(self.find, keys) if at is not None)
        self.apply(counts, optimizer, is_delayed)

    def apply(self, counts, optimizer, is_delayed):
        if is_delayed:
            *self.pending, counts = [counts, *self.pending]
        for at, count in counts.items():
            optimizer(self.rows[at], -count)

    def forget_state(self):
        self.rows = {at: {"value": row["value"]} for at, row in self.rows.items()}
        self.pending = [{} for _ in self.pending]


class Hashed(Table):
    def find(self, key):
        self.rows.setdefault(at := hashed(key) % self.capacity, {"value": FIRST_VALUE})
        return at

    def double(self):
        self.rows |= {at + self.capacity: dict(row) for at, row in self.rows.items()}
        self.pending = [{**it, **{at + self.capacity: n for at, n in it.items()}} for it in self.pending]
        self.capacity *= 2


class Keyed(Table):
    def __init__(self, capacity, delay, rules):
        super().__init__(capacity, delay)
        self.rules, self.step, self.sightings, self.ways, self.evicted = rules, 0, Counter(), {}, 0

    def find(self, key):
        return key if key in self.rows else None

    def bucket(self, key):
        return hashed(key) % (self.capacity // 8)

    def train(self, keys, optimizer, is_delayed):
        super().train(keys, optimizer, is_delayed)
        if self.step % self.rules["halve_every"] == 0:
            self.sightings = Counter({key: count // 2 for key, count in self.sightings.items()})
        absent = [key for key in keys if key not in self.rows]
        self.sightings.update(absent)
        for key in self.rows.keys() & keys:
            self.rows[key]["used"] = self.step
        for key in sorted(set(absent), key=lambda key: (-self.sightings[key], key)):
            if self.sightings[key] >= self.rules["admit_after"] and (way := self.make_room(key)) is not None:
                self.rows[key], self.ways[key] = {"value": FIRST_VALUE, "used": self.step}, way
                del self.sightings[key]
        self.step += 1
        if self.rules["admit_after"] == 1:
            self.sightings.clear()

    def make_room(self, key):
        held = {self.ways[it]: it for it in self.rows if self.bucket(it) == self.bucket(key)}
        if len(held) < 8:
            return min(set(range(8)) - held.keys())
        used, way = min((self.rows[it].get("used", 0), way) for way, it in held.items())
        if self.rules["evict_idle"] is None or self.step - used <= self.rules["evict_idle"]:
            return None
        for holder in self.rows, *self.pending:
            holder.pop(held[way], None)
        self.evicted += 1
        return way

    def double(self):
        self.capacity *= 2

    def forget_state(self):
        super().forget_state()
        self.step, self.sightings = 0, Counter()
