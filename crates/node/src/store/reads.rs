//! Reads parts, each in its turn and once for all who want it.

use std::io;
use std::time::Instant;

use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{Part, Piece};
use stepwise_worker::PartId;

use super::{Outcome, READING, StoreThreads, shared_failure};
use crate::intake::Request;

/// A read of a part, by the first that asked for it.
pub(super) type Read = (PartId, Part);

impl Request for Read {
    fn path(&self) -> &str {
        &self.1.path
    }

    fn bytes(&self) -> u64 {
        self.1.bytes
    }
}

impl StoreThreads {
    pub(crate) fn read(&mut self, id: PartId, part: Part) -> io::Result<()> {
        if is_upload(&id) {
            let readers = self.upload_readers.entry(part.clone()).or_default();
            readers.push(id);
            if readers.len() > 1 {
                return Ok(());
            }
        }
        self.intake.push((id, part), Instant::now());
        self.begin_reads()
    }

    /// Drops the reads of uploads that have not begun, and whose steps have all ended.
    pub(crate) fn keep_reading_only(&mut self, is_awaited: impl Fn(PartId) -> bool) {
        let is_begun = |part: &Part| self.reading.iter().any(|(id, other)| is_upload(id) && other == part);
        self.upload_readers
            .retain(|part, readers| readers.iter().copied().any(&is_awaited) || is_begun(part));
        self.intake.keep_only(|(id, part)| !is_upload(id) || self.upload_readers.contains_key(part));
    }

    fn settle_read(&mut self, (id, part): Read, outcome: &Result<Piece, ChoreError>) {
        let readers = is_upload(&id).then(|| self.upload_readers.remove(&part)).flatten().unwrap_or(vec![id]);
        self.settled.extend(readers.into_iter().map(|id| Outcome::Read(id, outcome.clone())));
    }

    pub(super) fn begin_reads(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some(request) = self.intake.admit(now, |folder| self.shares.admits(folder, now)) {
            let (folder, (id, part)) = (request.folder().into(), request.clone());
            self.reading.push(request);
            let store = self.store();
            let read = async move {
                Ok(match id {
                    PartId::Verification { .. } => store?.verify_part(&part).await?,
                    _ => store?.read_part(&part).await?,
                })
            };
            self.spawn(READING, Some(folder), async move { Outcome::Read(id, read.await) })?;
        }
        while let Some(read) = self.intake.next_try(now, |folder| self.shares.admits(folder, now)) {
            let (folder, part) = (read.folder().into(), read.1.clone());
            let (store, tries, waker) = (self.store(), self.tries.0.clone(), self.waker.clone());
            let attempt = async move { Ok(store?.try_part(&part).await?) };
            self.runtime(READING)?.spawn(async move {
                // It fails only when the process is on its way out.
                let _ = tries.send((folder, now, attempt.await));
                waker.wake();
            });
            self.outstanding += 1;
        }
        Ok(())
    }

    pub(super) fn take_tries(&mut self) -> io::Result<()> {
        while let Some((folder, began, outcome)) =
            self.is_awaited().then(|| self.tries.1.try_recv().ok()).flatten()
        {
            self.outstanding -= 1;
            let failure = outcome.err();
            for read in self.intake.try_ended(&folder, failure.is_some(), began, Instant::now()) {
                self.settle_read(read, &Err(failure.clone().expect("only a failure fails reads")));
            }
            self.begin_reads()?;
        }
        Ok(())
    }

    pub(super) fn read_ended(
        &mut self,
        folder: &str,
        began: Instant,
        id: &PartId,
        piece: &Result<Piece, ChoreError>,
    ) -> io::Result<()> {
        let position = self.reading.iter().position(|(other, _)| other == id).expect("it had begun");
        let read = self.reading.swap_remove(position);
        self.intake.ended(folder, read.bytes(), began, Instant::now());
        self.settle_read(read, piece);
        if let Err(ChoreError::Store(why)) = piece {
            for read in self.intake.give_up(folder, began, Instant::now()) {
                let failure = shared_failure(folder, why, read.path());
                self.settle_read(read, &Err(failure));
            }
        }
        self.begin_reads()
    }
}

fn is_upload(id: &PartId) -> bool {
    matches!(id, PartId::Upload { .. })
}
