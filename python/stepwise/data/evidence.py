"""Seeks the rows of taken files in new ones, at a cost that grows only with the logarithm of their number.

A compaction writes its file before it deletes the old ones, so nothing else would show it in time. It merges
files that landed together, and the older they are the more of them. So the samples thin out with age. They
are taken from the files themselves when they are first needed, and are not stored.
"""

from __future__ import annotations

from collections.abc import Mapping, Sequence

from stepwise.data.columns import Column
from stepwise.data.ledger import Sample
from stepwise.data.samples import Sampler
from stepwise.data.survey import File, Survey

SAMPLED_AT_EACH_AGE = 32
"""A followed dataset samples so many of its last files, of its last even ones, of every fourth and so on."""


def sampled_among(count: int) -> list[int]:
    """Which of so many files are. None that is left out is chosen again when there are more."""
    strides = (1 << it for it in range(count.bit_length()))
    return sorted({at for it in strides for at in range(0, count, it)[-SAMPLED_AT_EACH_AGE:]})


class Evidence:
    """The samples of one loop, by their files' digests."""

    def __init__(self, columns: Mapping[str, Column]) -> None:
        self._columns, self._chosen = columns, tuple[int, ...]()
        self._samples: dict[int | None, Sample] = {}

    def lacks(self, digest: int | None) -> bool:
        return digest not in self._samples

    def find_copy(
        self, new: Survey, group: Sequence[File], wanted: Sequence[int | None], unsampled: Sequence[File]
    ) -> tuple[File, int | None] | None:
        """One of the new files, and the digest of another whose rows it has.

        `wanted` are the known files to seek. Any that it lacks, and that is not `unsampled`, is given up.
        """
        sampler = Sampler(new._replace(files=[*group, *unsampled]), self._columns)
        columns = self._chosen = sampler.choose_columns(self._chosen)
        own, others = range(len(group)), range(len(group), len(group) + len(unsampled))
        self._samples.update(
            zip((it.digest for it in unsampled), sampler.sample(columns, others), strict=True)
        )
        self._samples = {it: self._samples.get(it, ()) for it in wanted}
        known = [it for it in wanted if self._samples[it]]
        copy = sampler.find_copy(columns, own, [self._samples[it] for it in known])
        digests = [it.digest for it in group]
        self._samples.update(zip(digests, sampler.sample(columns, own), strict=True))
        return None if copy is None else (group[copy[0]], [*digests, *known][copy[1]])
