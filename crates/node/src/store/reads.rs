//! Reads parts, each in its turn and once for all who want it.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use stepwise_checkpoint::{Spill, Store};
use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{Part, Piece};
use stepwise_tensor::account::{self, Account};
use stepwise_worker::PartId;

use super::{Outcome, READING, StoreThreads};
use crate::intake::{Request, Turn};

/// A read of a part, by the first that asked for it.
pub(super) struct Read {
    id: PartId,
    part: Part,
    /// Who pays if it has to go to the task's disk, and its room there once it does.
    payer: Option<Arc<dyn Account>>,
    spill: Option<Spill>,
}

impl Request for Read {
    fn path(&self) -> &str {
        &self.part.path
    }

    fn bytes(&self) -> u64 {
        self.part.bytes
    }

    fn spill(&mut self) -> bool {
        self.spill = Spill::reserve(self.part.bytes, self.payer.clone());
        self.spill.is_some()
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
        self.intake.push(Read { id, part, payer: account::current(), spill: None }, Instant::now());
        self.begin_reads()
    }

    /// Drops the reads that have not begun, and whose chores or steps have all ended.
    pub(crate) fn keep_reading_only(&mut self, is_awaited: impl Fn(PartId) -> bool) {
        let is_begun = |part: &Part| self.reading.iter().any(|(id, other)| is_upload(id) && other == part);
        self.upload_readers
            .retain(|part, readers| readers.iter().copied().any(&is_awaited) || is_begun(part));
        self.intake.keep_only(|Read { id, part, .. }| {
            if is_upload(id) { self.upload_readers.contains_key(part) } else { is_awaited(*id) }
        });
    }

    fn settle_read(&mut self, (id, part): (PartId, Part), outcome: &Result<Piece, ChoreError>) {
        let readers = is_upload(&id).then(|| self.upload_readers.remove(&part)).flatten().unwrap_or(vec![id]);
        self.settled.extend(readers.into_iter().map(|id| Outcome::Read(id, outcome.clone())));
    }

    pub(super) fn begin_reads(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some((request, turn)) = self.intake.admit(now, |folder| self.shares.admits(folder, now)) {
            let Read { id, part, spill, .. } = request;
            self.reading.push((id, part.clone()));
            let store =
                self.store().map(|store| spill.map_or_else(|| Store::clone(&store), |it| store.spilling(it)));
            let read = async move {
                Ok(match id {
                    PartId::Verification { .. } => store?.verify_part(&part).await?,
                    _ => store?.read_part(&part).await?,
                })
            };
            self.spawn(READING, Some(turn), async move { Outcome::Read(id, read.await) })?;
        }
        Ok(())
    }

    pub(super) fn read_ended(
        &mut self,
        turn: &Turn,
        id: &PartId,
        piece: &Result<Piece, ChoreError>,
    ) -> io::Result<()> {
        let position = self.reading.iter().position(|(other, ..)| other == id).expect("it had begun");
        let read = self.reading.swap_remove(position);
        self.intake.ended(turn, Instant::now());
        self.settle_read(read, piece);
        if matches!(piece, Err(ChoreError::Store(_))) {
            self.intake
                .give_up(turn, Instant::now())
                .into_iter()
                .for_each(|read| self.settle_read((read.id, read.part), piece));
        }
        self.begin_reads()
    }
}

fn is_upload(id: &PartId) -> bool {
    matches!(id, PartId::Upload { .. })
}
