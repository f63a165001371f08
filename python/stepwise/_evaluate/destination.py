"""The folder that `sw.predict` fills, and the two files that say how far it has come.

`UNFINISHED.parquet` is there from before the first file until after the last. It is no Parquet file, so
every reader refuses the folder. It names the weights, so a later program goes on with the same ones.

Its first line is the job's *seal*: the hash of a token, which the workers must be shown before they write.
The token is the name of the job's checkpoint, so only those who may open the workspace can learn it.
"""

from __future__ import annotations

import contextlib
import hashlib
import json
import os
import re
from collections.abc import Iterator
from typing import Any, NamedTuple

from stepwise import _core
from stepwise.data import listing
from stepwise.errors import InvalidRequest, Unavailable

MARKER, SUCCESS = "UNFINISHED.parquet", "_SUCCESS"
_PART = re.compile(r"part-(\d{6,})-([0-9a-f]{16})\.parquet")
_DRAFT = re.compile(r"\..+\.[0-9a-f]+\.tmp")


def seal_of(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()


class Job(NamedTuple):
    """What both files hold."""

    seal: str
    work: str
    """A hash of the step, its columns' names, its files and their order."""
    batches_a_file: int
    checkpoint: str
    step: int
    variables: dict[str, int | None] | None
    """What told the step's variables from any others at that step, if that is known."""

    def encode(self) -> bytes:
        return f"{self.seal}\n{json.dumps({'format': 1, **self._asdict()})}\n".encode()


class Destination:
    """Each call may raise `Unavailable`, and be made again."""

    def __init__(self, location: str | os.PathLike[str]) -> None:
        with _explained():
            bucket, path, query = listing.split(location)
            self.folder, self._is_local = bucket + path, not bucket
            self._files = _core.Files([bucket + query] if bucket else [])
            _core.Files.remember([self.folder + query] if bucket else [])

    def job(self, name: str) -> Job | None:
        """That in the marker or in `_SUCCESS`, if that is there."""
        with _explained():
            text = self._files.get(self.folder, name) if name in self._names() else None
        try:
            fields: dict[str, Any] = {} if text is None else json.loads(text.partition(b"\n")[2])
            return Job(**fields) if text is not None and fields.pop("format") == 1 else None
        except (ValueError, TypeError, KeyError, AttributeError):
            return None

    def check_is_empty(self) -> None:
        if others := [it for it in self._names() if it not in ("", "/") and not _DRAFT.fullmatch(it)]:
            raise InvalidRequest(
                f"{self.folder} already has {min(others)}. Delete it, or choose a new folder"
            )

    def begin(self, job: Job) -> None:
        """Does nothing if another program has begun."""
        with _explained():
            if self._is_local:
                os.makedirs(self.folder, exist_ok=True)
            self._files.put(self.folder, MARKER, job.encode(), False)

    def parts(self, job: Job) -> dict[int, str]:
        matches = filter(None, map(_PART.fullmatch, self._names()))
        return {int(it[1]): it[0] for it in matches if job.seal.startswith(it[2])}

    def sweep(self, job: Job) -> None:
        """Deletes what the writers of a job that was here before have left, or could still make a file of.

        Drafts go first, since one may become a file until then.
        """
        for is_of_kind in _DRAFT.fullmatch, _PART.fullmatch:
            found = [_PART.search(it) for it in self._names() if is_of_kind(it)]
            if job not in (self.job(MARKER), self.job(SUCCESS)):
                raise InvalidRequest(f"{self.folder} is being changed by another program")
            with _explained():
                for name in (it.string for it in found if it and not job.seal.startswith(it[2])):
                    self._files.remove(self.folder, name)

    def rows(self, names: list[str]) -> int:
        with _explained():
            return sum(it["file"]["rows"] for it in json.loads(self._files.survey(self.folder, names, "[]")))

    def finish(self, job: Job) -> None:
        self.sweep(job)
        with _explained():
            self._files.put(self.folder, SUCCESS, job.encode(), True)
            for name in [MARKER, *filter(_DRAFT.fullmatch, self._names())]:
                self._files.remove(self.folder, name)

    def _names(self) -> list[str]:
        if self._is_local and not os.path.exists(self.folder):
            return []
        with _explained():
            if (names := self._files.list(self.folder, 2**62)) is None:
                raise InvalidRequest(f"{self.folder} is a file, and a prediction needs a folder")
        return names


@contextlib.contextmanager
def _explained() -> Iterator[None]:
    try:
        yield
    except TimeoutError as error:
        raise Unavailable(str(error)) from None
    except (OSError, listing.BadFiles) as error:
        raise InvalidRequest(str(error)) from None
