"""Decides what a followed dataset goes on from, at the start of a loop and after each failure.

That may be its own log, a warm start's, or the ledger of the nights before it was followed. Segments that no
batch has read are put back if their files have changed, so a bad file needs only to be mended or deleted.
"""

from __future__ import annotations

import contextlib
import fnmatch
import warnings
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

from stepwise import _core
from stepwise.data import commits, listing, passes, survey
from stepwise.data.heritage import Heritage
from stepwise.data.known import Known, Terms, Whole, survey_each
from stepwise.data.ledger import LOCATION, Ledger, Status
from stepwise.data.listing import BadFiles
from stepwise.data.passes import FOLLOWED, SAY_WHAT_WAS_READ, Refusal
from stepwise.data.samples import Sampler
from stepwise.data.state import Pass, State
from stepwise.data.survey import File
from stepwise.data.taken import Log, Record
from stepwise.errors import InvalidRequest, Unavailable

if TYPE_CHECKING:
    from stepwise._session.base import Session


@contextlib.contextmanager
def explained(dataset: object) -> Iterator[None]:
    """Gives what is wrong with a dataset's files as one of a session's errors."""
    try:
        yield
    except TimeoutError as error:
        raise Unavailable(str(error)) from None
    except (OSError, BadFiles) as error:
        raise InvalidRequest(f"{dataset!r} cannot go on: {error}") from None
    except Refusal as refusal:
        raise InvalidRequest(f"{dataset!r} {refusal}") from None


class Standing(NamedTuple):
    """What a dataset's variables hold."""

    position: int
    last: Pass
    followed: int
    """As in a `Ledger`."""
    log: Log
    state: State

    @staticmethod
    def read(session: Session, folder: str, state: State, known: Log | None) -> Standing:
        followed = Ledger.followed_in(state.pages["files0"])
        return Standing(state.position, state.last, followed, Log.read(session, folder, known), state)


class Outset(NamedTuple):
    terms: Terms
    this: Pass
    compare_times: bool
    already_read: list[str] | None
    """Patterns, if the program vouches that those files have been trained on and that the others are new."""

    def settle(self, session: Session, own: Standing, heritage: Heritage) -> Standing:
        """What the variables are to hold. Raises as `Landings` does."""
        is_doubtful = heritage.rival or heritage.is_cold or heritage.is_unknown or heritage.is_partial
        is_doubtful = is_doubtful or any(it.last.contents == FOLLOWED for it in heritage.renamed)
        if is_doubtful and self.already_read is None:
            raise Refusal(
                f"trains weights that came with no one whole record of their files. {SAY_WHAT_WAS_READ}"
            )
        state = heritage.state or own.state
        position, log = state.position, own.log
        if state.last.contents != FOLLOWED or heritage.renamed:
            log = self._after_nights(state, heritage, log)
        elif heritage.state:
            log = Log.read(session, state.folder)
        if not (log.records[0].first if log.records else 0) <= position <= log.end():
            raise Refusal(f"is at batch {position}, which none of its files has. Restore a checkpoint")
        log = self._checked(log, position, is_alike=state.last == self.this)
        folder = self.terms.place.folder
        if next((it.folder for it in reversed(log.records) if it.folder), None) != folder:
            log = log.with_tail(len(log.records), [Record(log.end(), folder=folder)])
        if (table := self.terms.table) and not any(it.files or it.source for it in log.records):
            source = commits.Source(*table.head(), is_whole=True)
            log = log.with_tail(len(log.records), [Record(log.end(), source=source)])
        if self.already_read is not None:
            records = self._vouched(log) if table is None else [commits.vouched(table, log, self._named)]
            log = log.with_tail(len(log.records), records)
        return Standing(position, self.this, heritage.token or own.followed, log, own.state)

    def _after_nights(self, state: State, heritage: Heritage, own: Log) -> Log:
        """A log that passes over the files which passes have finished."""
        is_followed, terms = state.last.contents == FOLLOWED, self.terms
        source = None if terms.table is None else commits.Source(*terms.table.head(), is_whole=True)
        if state.is_new() and not heritage.renamed:
            names = []
        else:
            names = sorted(terms.table.files(source.version) if terms.table and source else self._present())
        whole = [it for it in survey_each(terms.place, names, terms.columns) if isinstance(it, Whole)]
        found = survey.settle(terms.place, {it.file.name: it.surveyed for it in whole}, terms.columns)
        found = found._replace(present=frozenset(f"{found.folder}/{it}" for it in names))
        # A table's files go because they are merged, whatever else expires.
        flags = True, terms.files_expire and source is None, True
        wanted = passes.Wanted(found, self.this, 0, int, *flags, Sampler(found, terms.columns))
        read = None if self.already_read is None else self._matches(names)
        at = None if read is None else [at for at, it in enumerate(whole) if it.file.name in read]
        finished, elsewhere = passes.finished(wanted, None if is_followed else state, heritage, at)
        if is_followed:
            return own
        meanings = {} if state.is_new() else Ledger.meanings_in(state.pages["files0"])
        meanings.pop(LOCATION, None)
        files = tuple(whole[at].file for at in finished)
        nightly = tuple((it.footer, it.contents, it.status == Status.FINISHED) for it in elsewhere)
        record = Record(state.position, 0, files, (), tuple(meanings.items()), nightly=nightly)
        return Log().with_tail(0, [record._replace(folder=terms.place.folder, source=source or ())])

    def _checked(self, log: Log, position: int, is_alike: bool) -> Log:
        """With the segments that have batches left held to their files as they are now."""
        start = log.unread_from(position)
        tail = log.records[start:]
        names = [file.name for it in tail if it.batches for file in it.files]
        surveyed = survey_each(self.terms.place, names, {}) if names else []
        now = {it.file.name: it.file for it in surveyed if isinstance(it, Whole)}
        begun = (
            [self._under_way(tail.pop(0), position, now, is_alike)]
            if tail and tail[0].first < position
            else []
        )
        waiting = [file for it in tail if it.batches for file in it.files]
        is_sound = all(self._is_same(it, now.get(it.name)) for it in waiting)
        if is_alike and is_sound and self.already_read is None:
            return (
                log.with_tail(start, begun + tail)
                if begun != log.records[start : start + len(begun)]
                else log
            )
        for file in (it for it in waiting if it.name not in now):
            message = f"{self.terms.place.folder}/{file.name} has gone or been cut short before it was read"
            warnings.warn(message, RuntimeWarning, stacklevel=1)
        # A file that had been seen to move is put back with the others.
        end, back = begun[0].end if begun else position, {it.digest for it in waiting}
        kept = (it._replace(files=tuple(file for file in it.files if file.digest not in back)) for it in tail)
        return log.with_tail(start, [*begun, *(it._replace(first=end) for it in kept if not it.batches)])

    def _is_same(self, file: File, now: File | None) -> bool:
        return (
            now is not None
            and now.digest == file.digest
            and (now.stamp == file.stamp or not self.compare_times)
        )

    def _under_way(self, segment: Record, position: int, now: dict[str, File], is_alike: bool) -> Record:
        names, left = [it.name for it in segment.files], segment.end - position
        give_up = f"give up their other rows with its resume(session, already_read={names!r:.300})"
        if read := self._matches(names):
            if len(read) < len(names):
                raise Refusal(
                    f"has read a part of {min(read)} in one order with other files. Read on, or {give_up}"
                )
            return segment._replace(batches=position - segment.first)
        if not is_alike:
            raise Refusal(
                f"must first end the files that are under way, with the same batch size, replicas, window, "
                f"order and seed. Run {left} more batch(es) with those, or {give_up}"
            )
        for file in segment.files:
            found = now.get(file.name)
            is_mended = found is not None and self.already_read is not None and found.rows == file.rows
            if not is_mended and (found is None or found.digest != file.digest):
                raise Refusal(
                    f"has {left} batch(es) left of files of which {file.name} has changed or gone. Put it "
                    f"back; or mend it, with the same rows in order, and call its resume(session); "
                    f"or {give_up}"
                )
        return segment._replace(files=tuple(now[it] for it in names))

    def _vouched(self, log: Log) -> list[Record]:
        """A record that passes over what the program has named, and lets go of what has gone or changed."""
        known, present = Known(log.records), self._present()
        self._named([*present, *known.files])
        read = self._matches(list(present))
        same = {it for it, file in known.files.items() if present.get(it) == file.stamp} - known.excused
        names = sorted(it for it in present.keys() - same if it in read or known.is_expected(it))
        found = zip(names, survey_each(self.terms.place, names, {}), strict=True)
        now = {
            name: it.file if isinstance(it, Whole) else File(name, 0, 0, present[name], 0)
            for name, it in found
        }
        files = [it for it in now.values() if it.name in read or it.digest == known.files[it.name].digest]
        excused = sorted(filter(known.is_expected, known.files.keys() - same - {it.name for it in files}))
        # Even an empty one shows that the program has spoken.
        return (
            [Record(log.end(), 0, tuple(files), tuple(excused))]
            if files or excused or not log.records
            else []
        )

    def _named(self, names: list[str]) -> set[str]:
        """As `_matches`, but each pattern must have one."""
        for pattern in self.already_read or ():
            if not self._replace(already_read=[pattern])._matches(names):
                raise Refusal(
                    f"has no file that {pattern!r} matches, by its path from {self.terms.place.folder}"
                )
        return self._matches(names)

    def _matches(self, names: list[str]) -> set[str]:
        patterns, named = self.already_read or (), set(names)
        return {name for it in patterns for name in ([it] if it in named else fnmatch.filter(names, it))}

    def _present(self) -> dict[str, int]:
        place = self.terms.place
        changes, _ = _core.Watch(place.reader, place.folder).look()
        return {
            name: stamp for name, stamp in changes if stamp is not None and listing.is_wanted(place, name)
        }
