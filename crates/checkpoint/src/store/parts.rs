//! Writes parts, and reads them back just as they were written.

use std::ops::Range;

use stepwise_protocol::{Part, Piece};
use stepwise_tensor::Tensor;

use super::{Backend, Store};
use crate::format::{self, Encoded};
use crate::object::Fetched;
use crate::{Result, StoreError};

impl Store {
    /// Writes a piece durably, in place of any part of that name.
    ///
    /// Values that start on a page, as those of a large [`Tensor::private`] do, reach a folder without a copy.
    pub async fn write_part(&self, name: &str, piece: &Piece) -> Result<Part> {
        let (part, encoded) = encode_part(name, piece).await?;
        self.put_part(name, encoded).await.map(|()| part)
    }

    /// Writes a part again, if this piece gives the very bytes that it had. Says whether it does.
    pub async fn rewrite_part(&self, part: &Part, piece: &Piece) -> Result<bool> {
        let (candidate, encoded) = encode_part(&part.path, piece).await?;
        if candidate != *part {
            return Ok(false);
        }
        self.put_part(&part.path, encoded).await.map(|()| true)
    }

    /// Gives a part a second name, durably and without passing its bytes through this process. Either name outlasts the other's deletion.
    pub async fn link_part(&self, name: &str, part: &Part) -> Result<Part> {
        let to = &self.file(name)?;
        self.prove_identity_before_writing().await?;
        let link = |layer: Self| async move {
            let (from, to) = (layer.file(&part.path)?, to.clone());
            let outcome = match &self.backend {
                Backend::Folder(folder) => {
                    self.holding(folder, name, move |held| held.link(from.as_ref(), to.as_ref())).await
                }
                Backend::Bucket(bucket) => bucket.copy(&from, &to).await,
            };
            outcome.map_err(|error| self.unavailable(name, error))
        };
        self.in_either_layer(&part.path, link).await?;
        self.prove_identity_after_writing(name).await.map(|()| Part { path: name.into(), ..part.clone() })
    }

    async fn put_part(&self, name: &str, Encoded { head, values }: Encoded) -> Result<()> {
        self.replace(name, head, Some(values)).await?;
        self.prove_identity_after_writing(name).await
    }

    /// Reads a part, and makes sure that it is exactly what was written.
    pub async fn read_part(&self, part: &Part) -> Result<Piece> {
        let mut is_last_look = !self.is_doubted();
        loop {
            let (fetched, proof) = self.fetch(&part.path, part.bytes..=part.bytes).await?;
            let is_missing = matches!(fetched, Fetched::Missing);
            let piece = match fetched {
                Fetched::Missing => Err("it is missing".into()),
                Fetched::WrongSize(size) => {
                    Err(format!("it has {size} bytes, but {} were written", part.bytes))
                }
                Fetched::Whole(file) => {
                    let expected = part.clone();
                    aside(part.bytes, move || verify(&expected, file)).await
                }
            };
            if piece.is_err() {
                self.prove_identity().await.and(proof)?;
            }
            if piece.is_ok() || std::mem::replace(&mut is_last_look, true) {
                return piece.map_err(|reason| StoreError::Damaged {
                    place: self.place(&part.path),
                    reason,
                    is_missing,
                });
            }
        }
    }

    /// These ranges of a part's bytes, one after another.
    pub(crate) async fn read_ranges(&self, name: &str, ranges: Vec<Range<u64>>) -> Result<Vec<u8>> {
        let ranges = &ranges;
        self.in_either_layer(name, |layer| async move { layer.read_file(name, ranges.clone()).await }).await
    }

    async fn read_file(&self, name: &str, ranges: Vec<Range<u64>>) -> Result<Vec<u8>> {
        let path = self.file(name)?;
        let outcome = match &self.backend {
            Backend::Folder(folder) => {
                self.holding(folder, name, move |held| held.read_ranges(path.as_ref(), &ranges)).await
            }
            Backend::Bucket(bucket) => self.read_from_bucket(|| bucket.read_ranges(&path, &ranges)).await,
        };
        outcome.map_err(|error| self.unavailable(name, error))
    }

    /// Like [`Self::read_part`], but a part also counts as damaged if the store fails to give it twice, and answers well
    /// otherwise. That is how a bad sector or a lost volume shows.
    pub async fn verify_part(&self, part: &Part) -> Result<Piece> {
        let mut is_second_try = false;
        loop {
            let (place, reason) = match self.read_part(part).await {
                Err(StoreError::Unavailable { place, reason, is_away: false }) if self.identity.is_some() => {
                    (place, reason)
                }
                outcome => return outcome,
            };
            self.prove_identity().await?;
            if std::mem::replace(&mut is_second_try, true) {
                return Err(StoreError::damaged(place, format!("it cannot be read: {reason}")));
            }
        }
    }
}

async fn encode_part(name: &str, piece: &Piece) -> Result<(Part, Encoded)> {
    let span =
        format::span(piece).map_err(|why| StoreError::Invalid(format!("cannot save {name}: {why}")))?;
    let encoded = format::encode(piece);
    let bytes = (encoded.head.len() + encoded.values.bytes().len()) as u64;
    let (checksum, encoded) =
        aside(bytes, move || (format::checksum(&[&encoded.head, encoded.values.bytes()]), encoded)).await;
    Ok((Part { path: name.into(), span, bytes, checksum }, encoded))
}

fn verify(part: &Part, file: Tensor) -> std::result::Result<Piece, String> {
    if format::checksum(&[file.bytes()]) != part.checksum {
        return Err("its checksum is wrong".into());
    }
    let piece = format::decode(file)?;
    let span = format::span(&piece)?;
    if span != part.span {
        return Err(format!("it covers rows {span:?}, not {:?}", part.span));
    }
    Ok(piece)
}

/// Passes over a large part on a thread of its own, so that several parts can be hashed at once.
async fn aside<T: Send + 'static>(bytes: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
    if bytes < 1 << 20 {
        return work();
    }
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(outcome) => outcome,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and takes this call with it.
        Err(Err(_)) => std::future::pending().await,
    }
}
