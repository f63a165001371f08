//! The index of an export or a delta, and how an export's variables are divided among its files.
//!
//! These structs are the format. To change it, raise [`VERSION`] and go on reading the earlier ones, which `tests/golden` has.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_ledger::manifest::is_draft;
use twox_hash::XxHash3_64;

use crate::checksum::Checksum;
use crate::{Error, Result};

/// The index's name. It is written last, so a folder that has one is whole.
pub(crate) const INDEX: &str = "index.json";
/// How every other file's name ends.
pub(crate) const ENDING: &str = ".safetensors";
/// The version of the format of exports. Version 1 has only the first half of each digest, and no file named by its contents.
const VERSION: u32 = 3;
/// An export with no listed variable is written in this version, which more readers know.
const VERSION_WITHOUT_LISTS: u32 = 2;
/// How many hexadecimal digits a hash has in an export's index.
const HASH_DIGITS: usize = 16;
/// A row counts as at least so many bytes towards a file's size, since a delta takes memory for each row's id.
pub(crate) const LEAST_ROW_BYTES: usize = 16;
/// A variable that takes no more than a file's size divided by this shares a file with others.
const SHARING_DIVISOR: usize = 16;

/// What `index.json` holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Index {
    stepwise_export: u32,
    /// The export, or the one that the delta leads to.
    pub(crate) export: Export,
    /// A delta's own fields.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) delta: Option<Delta>,
    /// In a full export, the checksum of each slice of each file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) checksums: Vec<Vec<Checksum>>,
    /// A hash of the fields above.
    index_checksum: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Export {
    pub workspace: String,
    pub checkpoint: String,
    pub step: u64,
    /// The checkpoint's [digest](stepwise_ledger::catalog::Digest), which tells it from any other of the same id.
    pub digest: String,
    pub variables: BTreeMap<String, Exported>,
    pub files: Vec<File>,
    /// The files of its listed variables, which are read after the others. Since version 3.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<List>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Exported {
    pub dtype: Type,
    pub shape: Vec<usize>,
    /// Whether only the rows that have been written are exported, in lists. Since version 3.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub listed: bool,
    /// The bytes, in hexadecimal, of each element of a row that is not listed, unless they are zeroes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fill: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Type {
    Bool,
    Int32,
    Int64,
    Float16,
    Bfloat16,
    Float32,
    Float64,
}

/// A file of an export. Its name is a hash of its layout, so two exports' files of one name differ only in values. In a bucket where
/// that name was taken, it is [a hash of its contents](name_by_contents).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct File {
    pub name: String,
    /// In the order of their bytes. Each is the tensor of its variable's name.
    pub slices: Vec<Slice>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Slice {
    pub variable: String,
    pub rows: Range<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Delta {
    /// The one export that it applies to.
    pub base: Export,
    /// The base's variables that the new export lacks.
    pub dropped: Vec<String>,
    pub files: Vec<Patch>,
    /// The changes to lists, which are read after the other files. Since version 3.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<List>,
}

/// A file of a delta, with the changes to one file of the new export. A slice's are `NAME.ids` and `NAME.rows`. With no ids, those
/// are all its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Patch {
    pub name: String,
    /// The position of that file among the new export's.
    pub target: usize,
    pub rows: u64,
    pub bytes: u64,
    pub checksum: String,
    /// What it does to each slice that it changes, by the variable's name.
    pub replacements: BTreeMap<String, Replacement>,
}

/// A file of an export, or of a delta, with listed rows. None is empty, but a delta's may have only rows that have gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct List {
    pub name: String,
    pub slice: Slice,
    pub rows: u64,
    pub bytes: u64,
    pub checksum: String,
    /// In a delta, whether it has all the slice's rows. Otherwise it has those that are new or have changed, and the ids of
    /// those that have gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replaces: bool,
}

/// The checksums of the rows that a delta has for one slice.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Replacement {
    /// As the base has them. There is none if the slice is sent whole.
    pub old: Option<Checksum>,
    pub new: Checksum,
}

/// What users are told of an export or a delta.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// The name of the workspace that it is from.
    pub workspace: String,
    /// The id of the checkpoint that it is of, or that it leads to.
    pub checkpoint: String,
    /// The last step in that.
    pub step: u64,
    /// For a delta, the id of the checkpoint that it starts from.
    pub since: Option<String>,
    /// Tells the values of that checkpoint from any others. Unlike the id, it differs between stores and outlasts a repair.
    pub digest: String,
    /// For a delta, the same for the checkpoint that it starts from.
    pub since_digest: Option<String>,
    /// How many files it has, beside its index.
    pub files: usize,
    /// How many rows those hold.
    pub rows: u64,
    /// What those take.
    pub bytes: u64,
}

pub(crate) fn hash(bytes: &[u8]) -> String {
    format!("{:016x}", XxHash3_64::oneshot(bytes))
}

impl Type {
    pub fn size(self) -> usize {
        match self {
            Self::Bool => 1,
            Self::Float16 | Self::Bfloat16 => 2,
            Self::Int32 | Self::Float32 => 4,
            Self::Int64 | Self::Float64 => 8,
        }
    }
}

impl Exported {
    /// A scalar counts as one.
    pub fn rows(&self) -> usize {
        self.shape.first().copied().unwrap_or(1)
    }

    pub fn row_bytes(&self) -> usize {
        self.shape.iter().skip(1).product::<usize>() * self.dtype.size()
    }

    /// The shape of so many of its rows.
    pub fn shape_of(&self, rows: usize) -> Vec<usize> {
        let mut shape = self.shape.clone();
        shape.iter_mut().take(1).for_each(|first| *first = rows);
        shape
    }
}

/// Divides variables among files of at most about `file_bytes`. A large one has files of its own, whatever the others are.
pub(crate) fn lay_out(variables: &BTreeMap<String, Exported>, file_bytes: usize) -> Vec<File> {
    let (mut files, mut shared, mut shared_bytes) = (Vec::new(), Vec::new(), 0);
    for (name, variable) in variables.iter().filter(|(_, it)| !it.listed) {
        let (rows, row_bytes) = (variable.rows(), variable.row_bytes().max(LEAST_ROW_BYTES));
        let slice = |rows| Slice { variable: name.clone(), rows };
        if rows * row_bytes > file_bytes / SHARING_DIVISOR {
            let stride = (file_bytes / row_bytes).max(1);
            let slices = (0..rows).step_by(stride).map(|start| slice(start..rows.min(start + stride)));
            files.extend(
                slices
                    .enumerate()
                    .map(|(at, slice)| file(&format!("{name:.48}-{at:05}"), vec![slice], variables)),
            );
            continue;
        }
        if shared_bytes + rows * row_bytes > file_bytes {
            files.push(file("small", std::mem::take(&mut shared), variables));
            shared_bytes = 0;
        }
        shared.push(slice(0..rows));
        shared_bytes += rows * row_bytes;
    }
    files.extend((!shared.is_empty()).then(|| file("small", shared, variables)));
    files
}

fn file(label: &str, mut slices: Vec<Slice>, variables: &BTreeMap<String, Exported>) -> File {
    // The format allows no gaps, so this is how every tensor comes to be aligned.
    slices.sort_by_key(|slice| std::cmp::Reverse(variables[&slice.variable].dtype.size()));
    let layout: Vec<_> = slices.iter().map(|slice| (slice, &variables[&slice.variable])).collect();
    let layout = hash(&serde_json::to_vec(&layout).expect("it is plain data"));
    File { name: name_of(label, &layout), slices }
}

/// That of a file with this hash.
pub(crate) fn name_of(label: &str, hash: &str) -> String {
    let label: String =
        label.chars().map(|it| if it.is_ascii_alphanumeric() || it == '-' { it } else { '_' }).collect();
    format!("{label}.{hash}{ENDING}")
}

/// Another name for a file, which no export gives to other contents.
pub(crate) fn name_by_contents(name: &str, contents: &[u8]) -> String {
    let [label, layout, ending] = name.splitn(3, '.').collect::<Vec<_>>()[..] else {
        unreachable!("it is the name of an export's file")
    };
    format!("{label}.{}.{ending}", hash((hash(contents) + layout).as_bytes()))
}

/// Whether an export or a delta could have a file of this name.
fn is_own_name(name: &str) -> bool {
    let hash = name.strip_suffix(ENDING).and_then(|stem| stem.split('.').nth(1));
    !name.contains('/')
        && hash.is_some_and(|hash| hash.len() == HASH_DIGITS && hash.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// Whether an export that was cut short could have left this file.
pub(crate) fn is_leftover(name: &str) -> bool {
    let drafted = name.rsplitn(3, '.').last().filter(|_| is_draft(name));
    is_own_name(drafted.unwrap_or(name)) || drafted == Some(INDEX)
}

impl Export {
    /// All that decides its files' bytes. The checkpoint's id does not, and nor do the files' names.
    pub fn essence(&self) -> (&str, impl PartialEq) {
        let slices: Vec<_> = self.files.iter().map(|file| &file.slices).collect();
        (&self.digest, (&self.workspace, self.step, &self.variables, slices))
    }

    /// Whether they have the same essence, as far as that is known.
    pub fn matches(&self, other: &Self) -> bool {
        self.has_digest_of(other) && self.essence().1 == other.essence().1
    }

    /// An export of version 1 has only the first half of its digest, and so is known by its id too.
    pub fn has_digest_of(&self, other: &Self) -> bool {
        let [one, two] = [self, other].map(|it| it.digest.split_at_checked(HASH_DIGITS).unwrap_or_default());
        match one.1.is_empty() || two.1.is_empty() {
            true => one.0 == two.0 && self.checkpoint == other.checkpoint,
            false => one == two,
        }
    }

    /// The names of all its files.
    pub fn file_names(&self) -> impl Iterator<Item = &String> {
        self.files.iter().map(|file| &file.name).chain(self.lists.iter().map(|list| &list.name))
    }

    fn has_listed(&self) -> bool {
        self.variables.values().any(|it| it.listed)
    }

    fn could_have(&self, list: &List) -> bool {
        is_own_name(&list.name) && self.variables.get(&list.slice.variable).is_some_and(|it| it.listed)
    }

    /// Whether nothing in it could lead outside its folder or its variables.
    fn is_consistent(&self) -> bool {
        let has_size = |it: &Exported| {
            let bytes =
                it.shape.iter().try_fold(it.dtype.size(), |bytes, &length| bytes.checked_mul(length.max(1)));
            bytes.is_some_and(|bytes| bytes < 1 << 56)
        };
        let fits = |Slice { variable, rows }: &Slice| {
            self.variables.get(variable).is_some_and(|it| rows.start <= rows.end && rows.end <= it.rows())
        };
        self.variables.values().all(has_size)
            && self.lists.iter().all(|it| self.could_have(it))
            && self.files.iter().all(|it| is_own_name(&it.name) && it.slices.iter().all(fits))
    }
}

impl Index {
    pub(crate) fn of_export(export: Export, checksums: Vec<Vec<Checksum>>) -> Self {
        Self::new(export, None, checksums)
    }

    /// That of the export which this delta leads to, in the delta's own version of the format.
    pub(crate) fn applied(&self, checksums: Vec<Vec<Checksum>>) -> Self {
        let index = Self::of_export(self.export.clone(), checksums);
        Self { stepwise_export: self.stepwise_export.min(index.stepwise_export), ..index }
    }

    pub(crate) fn of_delta(export: Export, delta: Delta) -> Self {
        Self::new(export, Some(delta), Vec::new())
    }

    fn new(export: Export, delta: Option<Delta>, checksums: Vec<Vec<Checksum>>) -> Self {
        let has_listed = export.has_listed() || delta.as_ref().is_some_and(|it| it.base.has_listed());
        let stepwise_export = if has_listed { VERSION } else { VERSION_WITHOUT_LISTS };
        let index = Self { stepwise_export, export, delta, checksums, index_checksum: String::new() };
        Self { index_checksum: index.own_checksum(), ..index }
    }

    fn own_checksum(&self) -> String {
        hash(&serde_json::to_vec(&(&self.export, &self.delta, &self.checksums)).expect("it is plain data"))
    }

    /// The names of its other files, in order.
    pub(crate) fn file_names(&self) -> impl Iterator<Item = &String> {
        let patches = self.delta.iter().flat_map(|delta| &delta.files).map(|patch| &patch.name);
        let files = self.export.files.iter().filter(|_| self.delta.is_none()).map(|file| &file.name);
        patches.chain(files).chain(self.lists().iter().map(|list| &list.name))
    }

    /// The last of those files.
    pub(crate) fn lists(&self) -> &[List] {
        self.delta.as_ref().map_or(&self.export.lists, |delta| &delta.lists)
    }

    /// The contents of its file.
    pub fn encode(&self) -> Vec<u8> {
        [serde_json::to_vec(self).expect("it is plain data"), vec![b'\n']].concat()
    }

    pub(crate) fn decode(bytes: &[u8], place: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            stepwise_export: u32,
        }
        let damaged =
            |why: String| Error::Damaged(format!("{place}/{INDEX} is not the index of an export: {why}"));
        let Header { stepwise_export: version } =
            serde_json::from_slice(bytes).map_err(|it| damaged(it.to_string()))?;
        if !(1..=VERSION).contains(&version) {
            return Err(Error::Refused(format!(
                "{place} is in version {version} of the format, and this release reads 1 to {VERSION}"
            )));
        }
        let index: Self = serde_json::from_slice(bytes).map_err(|it| damaged(it.to_string()))?;
        let is_sound = |delta: &Delta| {
            delta.base.is_consistent()
                && delta.lists.iter().all(|it| index.export.could_have(it))
                && delta.files.iter().all(|it| is_own_name(&it.name) && it.target < index.export.files.len())
        };
        let has_checksums =
            || index.checksums.iter().map(Vec::len).eq(index.export.files.iter().map(|it| it.slices.len()));
        if !index.export.is_consistent() || !index.delta.as_ref().map_or_else(has_checksums, is_sound) {
            return Err(damaged("it contradicts itself".into()));
        }
        if index.index_checksum != index.own_checksum() {
            return Err(damaged("it is not what was written".into()));
        }
        Ok(index)
    }

    /// What users are told of it.
    pub fn summary(&self) -> Summary {
        let Export { workspace, checkpoint, step, files, .. } = &self.export;
        let rows = |file: &File| file.slices.iter().map(|slice| slice.rows.len() as u64).sum();
        let mut sizes: Vec<(u64, u64)> = match &self.delta {
            Some(delta) => delta.files.iter().map(|patch| (patch.rows, patch.bytes)).collect(),
            None => files.iter().map(|file| (rows(file), self.export.place(file).bytes)).collect(),
        };
        sizes.extend(self.lists().iter().map(|list| (list.rows, list.bytes)));
        Summary {
            workspace: workspace.clone(),
            checkpoint: checkpoint.clone(),
            step: *step,
            since: self.delta.as_ref().map(|delta| delta.base.checkpoint.clone()),
            digest: self.export.digest.clone(),
            since_digest: self.delta.as_ref().map(|delta| delta.base.digest.clone()),
            files: sizes.len(),
            rows: sizes.iter().map(|(rows, _)| rows).sum(),
            bytes: sizes.iter().map(|(_, bytes)| bytes).sum(),
        }
    }
}
