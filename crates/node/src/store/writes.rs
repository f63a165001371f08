//! Writes parts: small ones at once, and large ones in their turns.

use std::io;
use std::time::Instant;

use stepwise_protocol::control::ChoreError;
use stepwise_protocol::{Part, Piece, Rows};
use stepwise_worker::PartId;

use super::{Outcome, READING, StoreThreads, WRITING};
use crate::intake::{Request, Turn};

/// Writes of fewer values are no load on the store or the link, and go at once unless their user's have piled up.
const LARGE_BYTES: usize = 1 << 20;

pub(super) type Write = (PartId, String, Piece);

impl Request for Write {
    fn path(&self) -> &str {
        &self.1
    }

    /// Its ids are held twice, since the file's head has a copy.
    fn bytes(&self) -> u64 {
        let id_bytes = if let Rows::Listed(ids) = &self.2.rows { ids.bytes().len() } else { 0 };
        let value_bytes = if self.2.values.is_spilled() { 0 } else { self.2.values.bytes().len() };
        (value_bytes + 2 * id_bytes) as u64
    }
}

impl StoreThreads {
    /// Rule: a chore that is given up frees its turn at once, so its pieces must not go on waiting beside the next one's.
    pub(crate) fn write(
        &mut self,
        write: Write,
        tenant_of: impl Fn(PartId) -> Option<u32>,
    ) -> io::Result<()> {
        let tenant = tenant_of(write.0);
        let held: u64 = self.small_writes.iter().filter(|it| it.1 == tenant).map(|it| it.2).sum();
        if write.2.values.bytes().len() < LARGE_BYTES && held + write.bytes() <= self.most_small_bytes {
            self.small_writes.push((write.0, tenant, write.bytes()));
            return self.begin_write(write, None);
        }
        self.large_writes.keep_only(|&(id, ..)| tenant_of(id).is_some());
        self.large_writes.push(write, Instant::now());
        self.begin_large_writes()
    }

    pub(super) fn begin_large_writes(&mut self) -> io::Result<()> {
        let now = Instant::now();
        while let Some((write, turn)) = self.large_writes.admit(now, |folder| self.shares.admits(folder, now))
        {
            self.begin_write(write, Some(turn))?;
        }
        Ok(())
    }

    fn begin_write(&mut self, (id, name, piece): Write, turn: Option<Turn>) -> io::Result<()> {
        let store = self.store().map(|store| store.paced(self.write_rate));
        let write = async move { Ok(store?.write_part(&name, &piece).await?) };
        self.spawn(WRITING, turn, async move { Outcome::Written(id, write.await) })
    }

    pub(crate) fn link(&mut self, id: PartId, name: String, part: Part) -> io::Result<()> {
        let store = self.store();
        let link = async move { Ok(store?.link_part(&name, &part).await?) };
        self.spawn(READING, None, async move { Outcome::Written(id, link.await) })
    }

    pub(super) fn write_ended(&mut self, turn: &Turn, part: &Result<Part, ChoreError>) -> io::Result<()> {
        self.large_writes.ended(turn, Instant::now());
        if matches!(part, Err(ChoreError::Store(_))) {
            let failed = self.large_writes.give_up(turn, Instant::now()).into_iter();
            self.settled.extend(failed.map(|(id, ..)| Outcome::Written(id, part.clone())));
        }
        self.begin_large_writes()
    }
}
