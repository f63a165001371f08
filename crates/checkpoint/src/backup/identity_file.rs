//! A command's view of a store's `identity`, which it changes only if nobody else has since it looked.

use crate::identity::{self, Shown};
use crate::{Result, Store, StoreError};

pub(super) struct IdentityFile<'a> {
    pub store: &'a Store,
    /// What this command last read or wrote there.
    contents: Option<Vec<u8>>,
}

impl<'a> IdentityFile<'a> {
    pub async fn read(store: &'a Store) -> Result<Self> {
        match store.read_record(identity::NAME).await {
            Err(StoreError::Unavailable { is_away: true, .. }) => Ok(Self { store, contents: None }),
            contents => Ok(Self { store, contents: contents? }),
        }
    }

    pub fn shown(&self) -> Shown {
        Shown::of(self.contents.as_deref())
    }

    pub async fn require_unchanged(&self) -> Result<()> {
        self.require(self.store.read_record(identity::NAME).await? == self.contents)
    }

    /// Writes a line that the file has never had.
    pub async fn write(&mut self, line: Vec<u8>) -> Result<()> {
        self.require(self.store.swap_identity(self.contents.as_deref(), &line).await?)?;
        self.contents = Some(line);
        Ok(())
    }

    /// Writes a line that it may have had before. One more empty line keeps the swaps that were meant for that time from succeeding.
    pub async fn revise(&mut self, line: &[u8]) -> Result<()> {
        let ends = self.contents.iter().flatten().filter(|&&byte| byte == b'\n').count();
        self.write([line.trim_ascii(), &b"\n".repeat(ends + 1)].concat()).await
    }

    /// Makes every other command fail that has read the file by now. Its meaning stays.
    pub async fn fence_others_out(&mut self) -> Result<()> {
        self.revise(&self.contents.clone().unwrap_or(identity::VACANT.into())).await
    }

    fn require(&self, is_ours: bool) -> Result<()> {
        if is_ours { Ok(()) } else { Err(self.overtaken()) }
    }

    pub fn overtaken(&self) -> StoreError {
        StoreError::Invalid(format!(
            "another command or a cluster has changed {} since this command began, so this one leaves it as it is",
            self.store.place(identity::NAME)
        ))
    }
}
