"""What a loop builds on: the steps before it, which it cannot run again, and its datasets' positions."""

from __future__ import annotations

import hashlib
import itertools
import math
import re
from collections.abc import Iterable
from concurrent.futures import Future

from stepwise._fit.keys import SKIPPED, indices_in, is_own, last_batch_in
from stepwise._fit.saves import Saver
from stepwise._session import claims, evaluations
from stepwise._session.outline import Outline
from stepwise._session.records import BegunLoop
from stepwise._session.step import CompiledStep
from stepwise.data import Dataset
from stepwise.errors import InvalidRequest, KeyConflict, Loss, StepsLost


class Displaced(InvalidRequest):
    """Another session of the run has moved a dataset from where the loop needs it."""


class Start:
    """The workspace as one call of `sw.fit` found it."""

    def __init__(self, step: CompiledStep, prefix: str, history: Outline, end: float) -> None:
        self._step, self._session, self._prefix = step, step.session, prefix
        self._last_batch = self._last_batch_in(history)
        notes = self._session._notes
        self._generation = history.last_loss
        self._was_interrupted = prefix in notes.interrupted
        self._has_returned = prefix in notes.loops and not self._was_interrupted
        # A program that is run again repeats what it did between its loops.
        self._is_rerun = self._last_batch > 0 and prefix not in notes.loops
        for name, claim in self._claims_in(history).items():
            notes.claims.setdefault(name, claim)
        idle = self._evaluations(key for _, key in history.ends)
        ends = [commit for commit in history.ends if not claims.is_claim(commit.key)]
        # The loop can do without these, but a drop that followed one would be undone with it.
        self._saved_too = {commit.step for commit in ends[-1:] if commit.key in idle}
        ends = [commit for commit in ends if commit.key not in idle]
        # The program may also have run steps since an earlier call of this loop.
        self._needed = {commit.step for commit in ends[-1:] if not is_own(commit.key, prefix)}
        if first := next((commit.step for commit in ends if is_own(commit.key, prefix)), 0):
            before = history.until(first).ends[:-1]
            idle |= self._evaluations(key for _, key in before)
            changes = [step for step, key in before if key not in idle and not claims.is_claim(key)]
            self._needed.update(changes[-1:])
        # The history lacks this step if a loss that the session has yet to hear of has undone it.
        acknowledged, newest, key = notes.newest
        if newest and acknowledged == notes.acknowledged and not is_own(key, prefix):
            self._needed.add(newest)
        digest = hashlib.sha256(prefix.encode()).digest()
        self._record = BegunLoop(
            int.from_bytes(digest[:8], "little"),
            max(self._needed, default=0),
            math.ceil(end) if 0 <= end < 2**63 else None,
        )
        self._recording: Future[object] | None = None
        self._claims: dict[str, claims.Claim] = {}
        self.has_undone_restart = False
        """Whether it has put back a position that this session's program had restarted."""

    def is_lost(self, history: Outline, losses: list[Loss], is_under_way: bool) -> bool:
        """Whether these losses, which left this history, undid a step from before the loop."""
        notes = self._session._notes
        if any(it not in history.steps for it in self._needed) or self._hides_steps(history, losses):
            notes.refused[self._prefix] = max(loss.generation for loss in losses)
            return True
        # An earlier call found so, and the program has not acknowledged that.
        if notes.refused.get(self._prefix, 0) > notes.acknowledged:
            return True
        # An earlier session of the run may have run steps that were gone before this call looked.
        has_begun = self._last_batch_in(history) > 0
        if not has_begun and any(map(self._undid_earlier_steps, losses)):
            return True
        # So may any other run. Once the loop is under way, other runs' new steps are not before it.
        if not has_begun and not is_under_way and any(self._undid_any_steps(it, history) for it in losses):
            return True
        return self._session._shares_run and not self._was_there() and self._is_unaccounted(history, losses)

    def earlier_end(self, losses: list[Loss]) -> int:
        """How far an earlier call of the loop may have come, if losses from before this call hide it."""
        if all(it.exact or it.generation > self._generation for it in losses):
            return 0
        if self._was_interrupted:
            return self._session._notes.interrupted[self._prefix]
        last = self._session._last_loop()
        return (last.end or 0) if last is not None and last.prefix == self._record.prefix else 0

    def _hides_steps(self, history: Outline, losses: list[Loss]) -> bool:
        """Whether a loss from before this call may have undone any run's steps, without listing them."""
        earlier = [it for it in losses if it.generation <= self._generation]
        if self._was_interrupted or all(it.exact or self._ends_evaluation(it) for it in earlier):
            return False
        return self._has_returned or self._is_unaccounted(history, earlier)

    def _was_there(self) -> bool:
        """Whether the session has seen all that the run's earlier ones did, before any loss undid it."""
        is_recorded = self._recording is not None and self._recording.exception() is None
        return is_recorded or self._session._notes.newest[1] > 0

    def _is_unaccounted(self, history: Outline, losses: list[Loss]) -> bool:
        """Whether the losses may have undone an earlier program's steps, going by the run's last loop."""
        is_vague, last = (
            not all(it.exact or self._ends_evaluation(it) for it in losses),
            self._session._last_loop(),
        )
        done = len(indices_in(history, self._prefix))
        if last is None or last.prefix != self._record.prefix:
            return is_vague and not done
        if last.after and last.after not in history.steps:
            return True
        # What was undone after a loop had stopped is not its own, and it is now to go on from there.
        goes_on = last.end is not None and last.end <= done < (self._record.end or math.inf)
        return goes_on and (is_vague or any(map(self._undid_earlier_steps, losses)))

    def _ends_evaluation(self, loss: Loss) -> bool:
        """Whether the cluster was stopped, and the masters' disks show only evaluations since the save."""
        keys = {key for key in loss.keys if not claims.is_claim(key)}
        return loss.after_stop and bool(keys) and keys == self._evaluations(keys)

    def record(self) -> None:
        """Tells the run's later programs that what follows is this loop's. It does not wait."""
        recording = self._recording
        if recording is None or (recording.done() and recording.exception()):
            self._recording = self._session._begin_loop(self._record)

    def _undid_earlier_steps(self, loss: Loss) -> bool:
        return not self._earlier_changes(loss).isdisjoint(loss.keys_to_redo)

    def _undid_any_steps(self, loss: Loss, history: Outline) -> bool:
        """Whether it undid an earlier step, of whichever run, that has not committed again."""
        return not all(map(history.has_key, self._earlier_changes(loss)))

    def _earlier_changes(self, loss: Loss) -> set[str]:
        # A drop that followed an evaluation is undone with it.
        idle = set() if loss.undone_drops else self._evaluations(loss.keys)
        return {key for key in self._earlier_keys(loss) if key not in idle and not claims.is_claim(key)}

    def _earlier_keys(self, loss: Loss) -> Iterable[str]:
        return itertools.takewhile(lambda key: not is_own(key, self._prefix), loss.keys)

    def accept(self, error: StepsLost) -> None:
        """Acknowledges losses. This loop can do without their evaluations, but a later one may not."""
        self._session.acknowledge(error)
        for loss in error.losses:
            idle = self._evaluations(loss.keys).intersection(self._earlier_keys(loss), loss.keys_to_redo)
            self._session._notes.waived.update(dict.fromkeys(evaluations.changed_by(idle), loss))

    def find_waived(self, history: Outline) -> tuple[str, Loss] | None:
        """A variable of a new loop's that is as a loss left it, if only another loop has accepted that."""
        waived = self._session._notes.waived
        # The order of a dataset matters only with its position.
        names = self._step._variables().difference(f"{data.name}/order" for data in self._step._datasets())
        for name in sorted(names) if waived and not self._last_batch else ():
            for label in evaluations.labels_of(name).intersection(waived):
                later = history.after(waived[label].restored_step)
                is_restarted = label in evaluations.changed_by(self._restarts(name, later))
                if not is_restarted and not self._is_set(name, later):
                    return name, waived[label]
        return None

    def _restarts(self, name: str, history: Outline) -> list[str]:
        """The keys of datasets' restarts, and that of a metric's last reset."""
        reset = self._session._notes.resets.get(name)
        restarts = [key for _, key in history.ends if "/restart-" in key]
        return [*restarts, reset] if reset is not None and history.has_key(reset) else restarts

    def _is_set(self, name: str, history: Outline) -> bool:
        """Whether a variable begins afresh: by one of these steps, a drop, or a dataset's new files."""
        session, notes = self._session, self._session._notes
        steps = notes.writes.get(name, 0), notes.assignments.get(name, 0)
        if name in notes.drops or any(it in history.steps for it in steps):
            return True
        datasets = (data for data in self._step._datasets() if data.name == name.rpartition("/")[0])
        return any(not data._is_alike(data._last_pass(session)) for data in datasets)

    def _evaluations(self, keys: Iterable[str]) -> set[str]:
        """Those whose steps only evaluated, and changed no variable that the loop uses."""
        return evaluations.among(keys, spared=self._step._variables())

    def secure(self, history: Outline, saver: Saver) -> None:
        """Saves the steps before the loop, so that no failure can undo them."""
        if steps := self._needed | {it for it in self._saved_too if it in history.steps}:
            saver.save_first(max(steps), history.steps)

    def check_writes(self, history: Outline) -> None:
        """Refuses, once, to carry on from variables that the program has set back by being run again."""
        if self._is_rerun and (names := self._take_replaced(history)):
            raise InvalidRequest(
                f"this session has replaced {', '.join(map(repr, names))} since the loop '{self._prefix}' "
                "trained on it, so carrying on would leave that training out. Restore a checkpoint, and "
                "write, assign or drop only when the run first starts. If the change is meant, call fit again"
            )

    def _take_replaced(self, history: Outline) -> list[str]:
        """The loop's variables that the session has set since the last batch. The session forgets that."""
        notes, built = self._session._notes, self._step._plain.built
        assert built.graph is not None, "the step trains"
        read, names = set(built.native.read_variables()), []
        for name in dict.fromkeys(built.native.updated_variables()):
            # A step that resets a counter or a metric before each loop leaves no training out.
            is_weight = name in read and built.graph.variables[name].trainable
            steps = {notes.writes.pop(name, 0), notes.assignments.pop(name, 0) if is_weight else 0}
            if name in notes.drops or any(it > self._last_batch and it in history.steps for it in steps):
                names.append(name)
        notes.meant_drops.update(
            it[:2] for it in history.remade if it.name in notes.drops.intersection(names)
        )
        notes.drops.difference_update(names)
        return names

    def check_files(self, history: Outline) -> None:
        """Refuses to carry on in files that were replaced by others of the same names and footers."""
        for dataset in self._step._datasets() if self._last_batch_in(history) else ():
            if dataset._is_lookalike(self._session):
                raise KeyConflict(
                    f"the loop '{self._prefix}' has read files like those of {dataset!r}, but with other "
                    "contents or times. If they are copies or have been mended, call its resume(session). If "
                    "they are new, give this loop, or its run, a name of its own",
                    f"{self._prefix}0",
                )

    def position_datasets(self, history: Outline) -> None:
        """Puts each dataset where the loop's next batch is. It is repeated after a rollback."""
        known, last_batch = self._session._notes.claims, self._last_batch_in(history)
        before, self._claims = dict(known), self._claims_in(history)
        known.update(self._claims)
        claimed = [data for data in self._step._datasets() if data.name in self._claims]
        displacing = {data.name: self._displacing(data, before[data.name], history) for data in claimed}
        try:
            if not last_batch:
                # If one of them took the position out of these files, they are not new.
                for data in (data for data in claimed if any(displacing[data.name])):
                    raise self._displaced(data)
                self._begin_datasets(history)
            elif self._is_rerun and last_batch <= self._last_batch:
                self._resume_datasets(last_batch, [key for step, key in history.ends if step > last_batch])
            for data in (data for data in claimed if known[data.name] == self._claims[data.name]):
                if displacing[data.name]:
                    raise self._displaced(data)
                self._follow_claim(data, known[data.name], history)
        except BaseException:
            # The next attempt, or call, must still find that the claims are another session's.
            known.update({name: before[name] for name in before if known[name] == self._claims.get(name)})
            raise
        self._claims = {name: known[name] for name in self._claims}

    def _displacing(self, dataset: Dataset, known: claims.Claim, history: Outline) -> list[bool]:
        """For each move under a claim after the `known`, whether it found the position in the loop's order.

        There are none if the last has put the dataset where the loop needs it.
        """
        if self._claims[dataset.name].step <= known.step:
            return []
        later = history.after(known.step).ends
        first = claims.first_step_in(later, self._session.run, dataset.name)
        moves = {it: found[1] for it in later if it.step > first and (found := dataset._moved_from(it.key))}
        last = max(moves, default=None)
        if last is None or is_own(last.key, self._prefix) or self._last_batch_in(history) > last.step:
            return []
        return list(moves.values())

    def _follow_claim(self, dataset: Dataset, last: claims.Claim, history: Outline) -> None:
        """Stops the move that the last claim was made for, if it is still to come."""

        def has_moved(history: Outline) -> bool:
            return any(step > last.step and dataset._moved_from(key) for step, key in history.ends)

        if last.number % 2 and not has_moved(history):
            # Its session may only be paused, and may move the dataset before the next claim has committed.
            dataset._claim(self._session, moves=False)
            if has_moved(self._session._outline()):
                raise self._displaced(dataset)

    def _displaced(self, dataset: Dataset) -> Displaced:
        self._session._notes.loops.discard(self._prefix)
        return Displaced(
            f"another session of the run has taken over {dataset!r} from the loop '{self._prefix}'. Stop "
            "this program, or stop the other and run this one again"
        )

    def is_overtaken(self, history: Outline) -> bool:
        """Whether a dataset has been claimed since the loop last put them in position."""
        known = self._claims
        return any(
            it.step > known[name].step for name, it in self._claims_in(history).items() if name in known
        )

    def _claims_in(self, history: Outline) -> dict[str, claims.Claim]:
        datasets = self._step._datasets() if self._session._shares_run else []
        return {data.name: claims.last_in(history.ends, self._session.run, data.name) for data in datasets}

    def _begin_datasets(self, history: Outline) -> None:
        """Restarts the datasets that have new files. Earlier loops' keys say where their files were."""
        # A loss may have put these off, and a pass is planned only for a step that has passed them.
        self._step._plain.check(self._session)
        prefixes = {key.removesuffix(SKIPPED).rpartition("/")[0] for _, key in history.ends}
        seen = {location for prefix in prefixes for location in re.findall(r"@([0-9a-f]{12})", prefix)}
        for dataset in self._step._datasets():
            has_moved = bool(seen) and dataset._location() in self._prefix and dataset._location() not in seen
            dataset._begin(self._session, self._prefix, has_moved, lambda: self._stands_at(0))

    def _resume_datasets(self, last_batch: int, later_keys: list[str]) -> None:
        """Where the run has moved a dataset since the loop's last batch, the first move says where it was."""
        for dataset in self._step._datasets():
            moves = {key: found for key in later_keys if (found := dataset._moved_from(key))}
            position, is_same_order = next(iter(moves.values()), (0, False))
            if is_same_order and any(key.startswith(f"{self._session.run}/") for key in moves):
                dataset._move(self._session, position, self._prefix, lambda: self._stands_at(last_batch))
                self.has_undone_restart |= self._session._notes.restarts[dataset.name] > 0

    def _stands_at(self, last_batch: int) -> bool:
        return self._last_batch_in(self._session._outline()) == last_batch

    def _last_batch_in(self, history: Outline) -> int:
        return last_batch_in(history, self._prefix)
