//! The leader's calls to the store. Whatever goes through all of a workspace's parts is a job, which the driver does on other threads.

use std::sync::Arc;

use stepwise_ledger::format::{Decoded, Flaw, Manifest, encode_index, is_manifest};
use stepwise_ledger::packed::Packed;
use stepwise_ledger::part_lists::PartList;
use stepwise_protocol::{Part, Piece, StoreId, StoreIdentity};

use crate::needs::{Comparison, Needs};

/// The coordinator's own thread decodes a manifest of up to this size, if that has no indexes.
const SMALL_MANIFEST_BYTES: usize = 1 << 20;

/// A call to the checkpoint store. Paths are relative to its root, with `/` between their parts.
#[derive(Clone, Debug, PartialEq)]
pub enum StoreCall {
    /// Asks for the store's identity, and gives it this one if it has none.
    Identify(StoreId),
    /// Only asks. Every call but these two means the files of [`Coordinator::store_identity`](crate::Coordinator::store_identity),
    /// and must fail unless the store shows that.
    ReadIdentity,
    /// Durably writes an object, only if there is none at the path.
    Create(String, Vec<u8>),
    /// Durably writes a part, replacing any at the path.
    WritePart(String, Piece),
    /// Durably writes a part again, only if the piece gives the very bytes that it had. Answered by [`StoreOutput::Created`].
    RewritePart(Part, Piece),
    /// Reads an object.
    Get(String),
    /// Reads a file of history, and packs it. That takes too long for the coordinator's thread. A file that is absent gives [`StoreOutput::Got`].
    GetHistory(String),
    /// Names every object whose path starts with this, at any depth.
    List(String),
    /// Names the folders directly under this one, each with its `/`. Some may be empty.
    ListFolders(String),
    /// Like [`Self::List`], for the files of every life and under their real names.
    ListAllLives(String),
    /// Removes objects. One that is absent is no error.
    Delete(Vec<String>),
    /// Other calls, with work before and after them that takes too long for the coordinator's thread.
    Job(StoreJob),
}

/// What a [`StoreCall`] gave.
#[derive(Clone, Debug, PartialEq)]
pub enum StoreOutput {
    /// The identity that the store has, if it has one.
    Identified(Option<StoreIdentity>),
    /// Whether the object was written: false if there was one already, or if the piece was not the part's.
    Created(bool),
    /// The part is durable.
    Written(Part),
    /// The object, if there is one.
    Got(Option<Vec<u8>>),
    /// The stretches in the file of history.
    History(Vec<Packed>),
    /// The object is there, but can never be read, for this reason.
    Unreadable(Flaw),
    /// Whole paths, in any order.
    Listed(Vec<String>),
    /// They are gone.
    Deleted,
    /// A manifest, with what its indexes hold.
    Manifest(Box<Decoded>),
    /// A listing that has been compared with what is needed.
    Compared(Arc<Comparison>),
}

/// The driver makes its [`Self::calls`], and answers with [`Self::finish`] or with the first failure.
#[derive(Clone, Debug, PartialEq)]
pub enum StoreJob {
    /// Creates an index at this path.
    WriteIndex(String, Vec<PartList>),
    /// Reads this manifest's indexes, and gives a [`StoreOutput::Manifest`].
    Decode(Vec<u8>),
    /// Looks for what is needed, and gives a [`StoreOutput::Compared`].
    Compare(Arc<Needs>),
    /// Gives a [`StoreOutput::Listed`] of only what is not needed.
    ListUnneeded(Arc<Needs>),
}

impl StoreJob {
    /// Whether this file is a manifest that takes a [`Self::Decode`].
    pub(crate) fn must_decode(file: &[u8]) -> bool {
        let has_indexes = || Manifest::parse(file).is_ok_and(|manifest| !manifest.index_paths().is_empty());
        is_manifest(file) && (file.len() > SMALL_MANIFEST_BYTES || has_indexes())
    }

    /// They may be made at the same time.
    pub fn calls(&self) -> Vec<StoreCall> {
        match self {
            Self::WriteIndex(path, lists) => vec![StoreCall::Create(path.clone(), encode_index(lists))],
            Self::Decode(file) => {
                Manifest::parse(file).iter().flat_map(Manifest::index_paths).map(StoreCall::Get).collect()
            }
            Self::Compare(needs) | Self::ListUnneeded(needs) => {
                needs.prefixes().into_iter().map(StoreCall::List).collect()
            }
        }
    }

    /// Takes their answers, in order.
    pub fn finish(self, mut answers: Vec<StoreOutput>) -> StoreOutput {
        match self {
            Self::Decode(file) => {
                let found = |(path, answer)| {
                    if let StoreOutput::Got(Some(bytes)) = answer { Some((path, bytes)) } else { None }
                };
                let decoded = Manifest::parse(&file).and_then(|manifest| {
                    let indexes = manifest.index_paths().into_iter().zip(answers).filter_map(found);
                    manifest.decode(indexes.collect())
                });
                decoded.map_or_else(StoreOutput::Unreadable, |decoded| StoreOutput::Manifest(decoded.into()))
            }
            Self::Compare(needs) => StoreOutput::Compared(Arc::new(needs.compare(paths_in(answers)))),
            Self::ListUnneeded(needs) => StoreOutput::Listed(needs.unneeded(paths_in(answers))),
            Self::WriteIndex(..) => answers.pop().expect("it has made one call"),
        }
    }
}

fn paths_in(listings: Vec<StoreOutput>) -> impl Iterator<Item = String> {
    listings.into_iter().flat_map(|listing| match listing {
        StoreOutput::Listed(paths) => paths,
        other => unreachable!("a listing gave {other:?}"),
    })
}
