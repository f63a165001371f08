"""Leaves out the second paths that symbolic links give to a followed folder's files, as a listing does."""

from __future__ import annotations

import collections
import os
from collections.abc import Callable

from stepwise.data import listing
from stepwise.data.known import Known
from stepwise.data.listing import Place
from stepwise.data.survey import File


class Links:
    def __init__(self, place: Place, known: Known) -> None:
        self._place, self._known = place, known
        self._real_folder = "" if place.bucket else os.path.realpath(place.folder or "/").rstrip("/")
        self._alike: dict[tuple[int, int], set[str]] | None = None
        """Names by their footers and stamps, once a link has been the only way to a file."""

    def is_second_path(self, file: File, give_up: Callable[[str], None]) -> bool:
        """Any worse path that has yet to be taken is given up. Raises `BadFiles`."""
        place, name = self._place, file.name
        real = "" if place.bucket else os.path.realpath(f"{place.folder}/{name}")
        own = real.removeprefix(f"{self._real_folder}/")
        if place.bucket or own == name:
            return False
        if own != real and listing.is_wanted(place, own) and self._chosen(name, own) == {own}:
            return True
        if self._alike is None:
            self._alike = collections.defaultdict(set)
            for it in self._known.files.values():
                self._alike[it.footer, it.stamp].add(it.name)
        others = self._alike[file.footer, file.stamp]
        for other in sorted(others - {name}):
            if len(chosen := self._chosen(name, other)) == 1:
                if other in chosen or self._known.is_expected(other):
                    return True
                give_up(other)
        others.add(name)
        return False

    def _chosen(self, *names: str) -> set[str]:
        folder = self._place.folder
        paths = listing.without_aliases(folder, {f"{folder}/{it}" for it in names})
        return {it[len(folder) + 1 :] for it in paths}
