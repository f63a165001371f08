//! The names of what the masters keep in the store, which is enough to recover when all their disks are gone.
//!
//! ```text
//! fences/TOKEN                                   one for each leader, never deleted
//! fences/TOKEN.backup                            says that one of an earlier release was put back, so nobody holds it here
//! manifests/STEM/SERIAL                          the newest describes the workspace with that name,
//! manifests/STEM/SERIAL.dropped                  or is a tombstone, which says that there is none
//! manifests/STEM/SERIAL.backup                   says that one was put back, and stands in until a later one is whole
//! manifests/STEM/SERIAL.copying                  says that one is of a copy, which no cluster has taken in yet
//! manifests/STEM/SERIAL.CREATION.brings          says which folder that copy writes
//! manifests/tombstones/SERIAL                    the newest drops every older workspace that it does not name
//! manifests/allowances/SERIAL                    the newest has every quota and priority
//! workspaces/FOLDER/history/SERIAL.FIRST-LAST    steps and their keys
//! workspaces/FOLDER/history/SERIAL.index         lists of parts that manifests refer to
//! workspaces/FOLDER/initializers/SERIAL/...      first values too large for the log
//! workspaces/FOLDER/parts/SERIAL/...             what one save wrote
//! ```
//!
//! A `STEM` is made from a workspace's name, and a `FOLDER` from that and the serial number of its creation. Every
//! name contains a fencing token, so none is ever used for two different things. [`super::format`] says what is in
//! the objects. The drivers add the store's [life](stepwise_protocol::store_identity) to the name of each file.

mod listings;

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use stepwise_protocol::StepNumber;
use twox_hash::XxHash3_64;

pub use self::listings::{
    Marks, backups_among, creation_of, is_draft, is_made_after, is_store_path, origin_of, orphans_among,
};

/// The folder of the objects by which leaders claim their fencing tokens.
pub const FENCES: &str = "fences/";
/// The folder of all workspaces' manifests and tombstones.
pub const MANIFESTS: &str = "manifests/";
/// The folder of all workspaces' other files.
pub const WORKSPACES: &str = "workspaces/";
/// Takes the place of a stem. It cannot be one, since it has no hash.
pub const ALLOWANCES: &str = "allowances";
/// Takes the place of a stem for range tombstones, each of which stands for all the tombstones before it.
pub const RANGE_TOMBSTONES: &str = "tombstones";
/// Ends the name of a part that is being written to a folder, or whose writer died.
pub const PART_DRAFT: &str = ".unfinished";
/// The same for a record.
pub const RECORD_DRAFT: &str = ".unpublished";
const TOMBSTONE_SUFFIX: &str = ".dropped";
const BACKUP_SUFFIX: &str = ".backup";
const COPY_SUFFIX: &str = ".copying";
const FOLDER_SUFFIX: &str = ".brings";
/// The count in a copy's serial number, which is the highest that a name has digits for. No leader gets that far.
pub const COPY_COUNT: u64 = 9_999_999_999;
/// The step numbers that a manifest reserves. More are asked for when half are left, so even at 10,000 steps
/// a second the store can be away for minutes before a step waits for it.
pub const RESERVED_STEPS: u64 = 10_000_000;

stepwise_tensor::id! {
    /// A fencing token. The store gives each to one leader, and each is higher than all that it gave before.
    Token(u32)
}

/// Orders everything that is written to the store, across leaders, old disks and lost logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Serial {
    /// The fencing token of the leader that took it.
    pub token: Token,
    /// How many that leader had taken by then.
    pub count: u64,
}

/// A file of history. It starts after the last step of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// It names the file, and no other.
    pub serial: Serial,
    /// The last step that it holds.
    pub last: StepNumber,
}

/// The name of an object under [`MANIFESTS`]. Of those with one stem, the greatest is the newest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ManifestName {
    /// The stem of its workspace's name.
    pub stem: String,
    /// Of all with the same stem, the one with the highest serial number is the truth.
    pub serial: Serial,
    /// Whether it says that the workspace has been dropped.
    pub is_tombstone: bool,
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:010}-{:010}", self.token.0, self.count)
    }
}

impl FromStr for Serial {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(token, count): (&str, &str)| {
            Some(Self { token: Token(token.parse().ok()?), count: count.parse().ok()? })
        };
        text.split_once('-').and_then(parse).ok_or_else(|| format!("'{text}' is no serial number"))
    }
}

impl Serial {
    /// The serial number that names the file or folder directly under `folder` on the way to `path`.
    pub fn under(folder: &str, path: &str) -> Option<Self> {
        path.strip_prefix(folder)?.split(['/', '.']).next()?.parse().ok()
    }
}

impl ManifestName {
    /// That of the allowances with this serial number.
    pub fn of_allowances(serial: Serial) -> Self {
        Self { stem: ALLOWANCES.into(), serial, is_tombstone: false }
    }

    /// Reads a path that [`Self::path`] gave. Any other gives none.
    pub fn parse(path: &str) -> Option<Self> {
        let (stem, file) = path.strip_prefix(MANIFESTS)?.split_once('/')?;
        let serial = file.trim_end_matches(TOMBSTONE_SUFFIX).parse().ok()?;
        let name = Self { stem: stem.into(), serial, is_tombstone: file.ends_with(TOMBSTONE_SUFFIX) };
        (name.path() == path).then_some(name)
    }

    /// Where it is in the store.
    pub fn path(&self) -> String {
        let suffix = if self.is_tombstone { TOMBSTONE_SUFFIX } else { "" };
        format!("{}{}{suffix}", manifests_of(&self.stem), self.serial)
    }

    /// The empty object which says that this manifest is a backup's. Only putting that back writes it, so no late write brings it back.
    pub fn backup_mark(&self) -> String {
        self.path() + BACKUP_SUFFIX
    }

    /// The empty object which says that this manifest is a copy's. It comes before the workspace's files, and stays until a cluster has
    /// written a whole manifest of its own, so that nothing of the copy is taken for a drop's leftovers.
    pub fn copy_mark(&self) -> String {
        self.path() + COPY_SUFFIX
    }

    /// The empty object which says that the copy with this name writes this folder. It goes with the [`Self::copy_mark`].
    pub fn folder_mark(&self, folder: &str) -> String {
        format!("{}.{}{FOLDER_SUFFIX}", self.path(), creation_of(folder).unwrap_or_default())
    }
}

/// Whether this path under [`MANIFESTS`] is a [`ManifestName::copy_mark`].
pub fn is_copy_mark(path: &str) -> bool {
    path.ends_with(COPY_SUFFIX)
}

/// The newest range tombstone in a store.
#[derive(Debug)]
pub struct RangeTombstone {
    /// It drops only what is older.
    pub serial: Serial,
    /// The folders and stems that it does not drop.
    pub spared: BTreeSet<String>,
}

impl RangeTombstone {
    /// Whether it drops the workspace with this folder, whose newest manifest has this serial number.
    pub fn drops(&self, folder: &str, newest: Serial) -> bool {
        newest < self.serial && !self.spared.contains(folder) && !self.spared.contains(stem_of_folder(folder))
    }

    /// The same, given that manifest. If it is a copy's, only the leaders of later terms are sure to have seen it.
    pub fn drops_manifest(&self, folder: &str, newest: &ManifestName, marks: &Marks) -> bool {
        self.drops(folder, newest.serial)
            && (!marks.is_copy(newest) || newest.serial.token < self.serial.token)
    }
}

/// The object whose creation claims this token.
pub fn fence_path(token: Token) -> String {
    format!("{FENCES}{:010}", token.0)
}

/// The empty object which says that this token's fence came with a backup, so that its holder writes nothing in this life.
pub fn fence_mark(token: Token) -> String {
    fence_path(token) + BACKUP_SUFFIX
}

/// Reads a path that [`fence_path`] gave.
pub fn fence_token(path: &str) -> Option<Token> {
    path.strip_prefix(FENCES)?.parse().ok().map(Token)
}

/// A workspace's name, in a form that any store accepts.
pub fn stem_of_name(name: &str) -> String {
    let readable: String =
        name.chars().take(32).map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }).collect();
    format!("{readable}-{:016x}", XxHash3_64::oneshot(name.as_bytes()))
}

/// The folder of a new workspace. The serial number keeps it apart from any earlier one of the same name.
pub fn new_folder(name: &str, created: Serial) -> String {
    format!("{}-{created}", stem_of_name(name))
}

/// The part of a folder's name that comes from its workspace's name.
pub fn stem_of_folder(folder: &str) -> &str {
    folder.rsplitn(3, '-').last().unwrap_or(folder)
}

/// Where the manifests and tombstones of every workspace with this stem go.
pub fn manifests_of(stem: &str) -> String {
    format!("{MANIFESTS}{stem}/")
}

/// Where all of a workspace's files go, apart from its manifests.
pub fn data_of(folder: &str) -> String {
    format!("{WORKSPACES}{folder}/")
}

/// How the paths of those files start, for every workspace with this stem.
pub fn namesakes_of(stem: &str) -> String {
    format!("{WORKSPACES}{stem}-")
}

/// Where the parts of a workspace's checkpoints go.
pub fn parts_of(folder: &str) -> String {
    format!("{}parts/", data_of(folder))
}

/// Where the parts of the save with this serial number go.
pub fn parts_of_save(folder: &str, serial: Serial) -> String {
    format!("{}{serial}/", parts_of(folder))
}

/// Where the parts of a workspace's first values go.
pub fn initializers_of(folder: &str) -> String {
    format!("{}initializers/", data_of(folder))
}

/// Where a workspace's files of history go.
pub fn history_of(folder: &str) -> String {
    format!("{}history/", data_of(folder))
}

/// The path of the file of history that starts just after this step.
pub fn history_path(folder: &str, after: StepNumber, Archive { serial, last }: Archive) -> String {
    format!("{}{serial}.{:012}-{:012}", history_of(folder), after.0.saturating_add(1), last.0)
}

/// The path of an index. It is beside the history, and is checked and swept with that.
pub fn index_path(folder: &str, serial: Serial) -> String {
    format!("{}{serial}.index", history_of(folder))
}
