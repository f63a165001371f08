//! Calls to the store that go through all of a large workspace's parts. The driver does that on other threads than the coordinator's.

use std::sync::Arc;

use rustc_hash::FxHashSet;
use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::format::{Decoded, Flaw, Manifest, encode_index, is_manifest};
use stepwise_ledger::packed::Packed;
use stepwise_ledger::part_lists::PartList;
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::{Part, Piece, StoreId, StoreIdentity};
use twox_hash::XxHash3_128;

/// The coordinator's own thread decodes a manifest of up to this size, if that has no indexes.
const SMALL_MANIFEST_BYTES: usize = 1 << 20;
/// A save that looks for more files than this divides them among listings that can be made at the same time.
const NAMES_A_LISTING: usize = 8000;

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
    /// A listing that has been compared with a workspace.
    Compared(Arc<Comparison>),
    /// The paths that were looked for and are not there.
    Missing(Vec<String>),
}

/// The driver makes its [`Self::calls`], and answers with [`Self::finish`] or with the first failure.
#[derive(Clone, Debug, PartialEq)]
pub enum StoreJob {
    /// Creates an index at this path.
    WriteIndex(String, Vec<PartList>),
    /// Reads this manifest's indexes, and gives a [`StoreOutput::Manifest`].
    Decode(Vec<u8>),
    /// Looks for what a save needs, and gives a [`StoreOutput::Missing`].
    Find(Arc<Needs>),
    /// Lists a folder, and gives a [`StoreOutput::Compared`].
    Compare(String, Box<Metadata>),
}

/// How a folder's listing stands to a workspace's parts.
#[derive(Debug, PartialEq)]
pub struct Comparison {
    /// Hashes of the paths, which take no time to drop.
    listed: FxHashSet<u128>,
    /// The listed paths that no kept checkpoint needs.
    pub(crate) unneeded: Vec<String>,
    /// Whether none is missing of the parts in that folder which checkpoints need, or of the variables' first values.
    pub(crate) has_all: bool,
    /// The same for the base checkpoint alone.
    pub(crate) has_base: bool,
}

/// The files without which a save could not be restored.
#[derive(Debug, PartialEq)]
pub struct Needs {
    /// The checkpoint, with only its own layers.
    pub(crate) written: Arc<SavedState>,
    pub(crate) base: Option<Arc<SavedState>>,
    /// The paths of the history and the indexes.
    pub(crate) records: Vec<String>,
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
            Self::Find(needs) => needs.prefixes().into_iter().map(StoreCall::List).collect(),
            Self::Compare(folder, _) => vec![StoreCall::List(folder.clone())],
        }
    }

    /// Takes their answers, in order.
    pub fn finish(self, mut answers: Vec<StoreOutput>) -> StoreOutput {
        match (self, &mut answers[..]) {
            (Self::Decode(file), _) => {
                let found = |(path, answer)| {
                    if let StoreOutput::Got(Some(bytes)) = answer { Some((path, bytes)) } else { None }
                };
                let decoded = Manifest::parse(&file).and_then(|manifest| {
                    let indexes = manifest.index_paths().into_iter().zip(answers).filter_map(found);
                    manifest.decode(indexes.collect())
                });
                decoded.map_or_else(StoreOutput::Unreadable, |decoded| StoreOutput::Manifest(decoded.into()))
            }
            (Self::Find(needs), _) => {
                let paths = answers.into_iter().flat_map(|answer| match answer {
                    StoreOutput::Listed(paths) => paths,
                    other => unreachable!("a listing gave {other:?}"),
                });
                StoreOutput::Missing(needs.missing_from(&Vec::from_iter(paths)))
            }
            (Self::Compare(folder, metadata), [StoreOutput::Listed(paths)]) => {
                StoreOutput::Compared(Arc::new(Comparison::new(&folder, std::mem::take(paths), &metadata)))
            }
            _ => answers.pop().expect("it has made one call"),
        }
    }
}

impl Needs {
    fn paths(&self) -> Vec<String> {
        let whole = self.written.stacked_on(self.base.as_ref());
        let parts = whole.needed_parts().map(|(_, part)| &part.path);
        parts.chain(&self.records).cloned().collect()
    }

    /// What to list.
    fn prefixes(&self) -> Vec<String> {
        let paths = self.paths();
        let mut folders: Vec<_> = paths.iter().filter_map(|path| Some(&path[..=path.rfind('/')?])).collect();
        folders.sort();
        cover(&folders).into_iter().map(Into::into).collect()
    }

    pub(crate) fn missing_from(&self, listed: &[String]) -> Vec<String> {
        let (listed, mut paths) = (FxHashSet::from_iter(listed), self.paths());
        paths.retain(|path| !listed.contains(path));
        paths
    }
}

/// Given the folder of each file, in order, prefixes that cover them all. Each is of one folder, or of at most [`NAMES_A_LISTING`] files.
fn cover<'a>(folders: &[&'a str]) -> Vec<&'a str> {
    let (Some(first), Some(last)) = (folders.first(), folders.last()) else { return Vec::new() };
    let shared = first.bytes().zip(last.bytes()).take_while(|(one, other)| one == other).count();
    if folders.len() <= NAMES_A_LISTING || first == last {
        return vec![&first[..first.floor_char_boundary(shared)]];
    }
    folders
        .chunk_by(|one, other| one.as_bytes().get(shared) == other.as_bytes().get(shared))
        .flat_map(cover)
        .collect()
}

impl Comparison {
    fn new(folder: &str, mut paths: Vec<String>, metadata: &Metadata) -> Self {
        let listed: FxHashSet<_> = paths.iter().map(|path| hash(path)).collect();
        let has = |part: &Part| !part.path.starts_with(folder) || listed.contains(&hash(&part.path));
        let needed: Vec<_> = metadata.needed_parts().map(|(_, part)| part).collect();
        let first_values =
            metadata.catalog.values().flat_map(|entry| &entry.declaration.first_value).flatten();
        let has_all = needed.iter().copied().chain(first_values).all(has);
        let has_base =
            has_all || metadata.base().is_none_or(|base| base.needed_parts().all(|(_, part)| has(part)));
        let needed: FxHashSet<_> = needed.into_iter().map(|part| part.path.as_str()).collect();
        paths.retain(|path| !needed.contains(path.as_str()));
        Self { listed, unneeded: paths, has_all, has_base }
    }

    pub(crate) fn has(&self, path: &str) -> bool {
        self.listed.contains(&hash(path))
    }
}

fn hash(path: &str) -> u128 {
    XxHash3_128::oneshot(path.as_bytes())
}
