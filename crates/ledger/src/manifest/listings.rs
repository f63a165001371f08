//! What the names in a listing of the store are evidence of.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    BACKUP_SUFFIX, COPY_COUNT, COPY_SUFFIX, MANIFESTS, ManifestName, Serial, WORKSPACES, fence_token,
    stem_of_folder,
};

/// The manifests that a command has brought, and no leader of this life has written.
#[derive(Debug, Default)]
pub struct Marks {
    put_back: BTreeSet<ManifestName>,
    copied: BTreeSet<ManifestName>,
}

impl Marks {
    /// Reads a listing of manifests.
    pub fn among(paths: &[String]) -> Self {
        let marked = |suffix: &'static str| {
            paths.iter().filter_map(move |path| ManifestName::parse(path.strip_suffix(suffix)?))
        };
        let put_back: BTreeSet<_> = marked(BACKUP_SUFFIX).collect();
        // The put-back of an earlier release leaves a copy's own mark out.
        let unmarked = put_back.iter().filter(|name| name.serial.count == COPY_COUNT).cloned();
        Self { copied: marked(COPY_SUFFIX).chain(unmarked).collect(), put_back }
    }

    /// Rule: no leader of this store has taken a copy's serial number. So it is no late write, and no sign of an old log.
    pub fn is_copy(&self, name: &ManifestName) -> bool {
        self.copied.contains(name)
    }

    /// The names that the manifests of all copies have, or would have had.
    pub fn copies(&self) -> impl Iterator<Item = &ManifestName> {
        self.copied.iter()
    }

    /// The name that the manifest of the last copy with this stem has, or would have had.
    pub fn last_copy(&self, stem: &str) -> Option<&ManifestName> {
        self.copied.iter().rfind(|name| name.stem == stem)
    }

    /// Whether it was copied into the present life, and so after every drop of its folder. One that a backup has brought may be older.
    pub fn is_new_copy(&self, name: &ManifestName) -> bool {
        self.is_copy(name) && !self.put_back.contains(name)
    }
}

/// By stem, the manifests among these `paths` that a command has brought, and on which a cluster may therefore fall back.
pub fn backups_among(paths: &[String]) -> BTreeMap<String, ManifestName> {
    let (marks, names) = (Marks::among(paths), paths.iter().filter_map(|path| ManifestName::parse(path)));
    let marked = names.filter(|name| marks.put_back.contains(name) || marks.is_copy(name));
    marked.map(|name| (name.stem.clone(), name)).collect()
}

/// Whether this file is being written, or its writer has died.
pub fn is_draft(path: &str) -> bool {
    [super::PART_DRAFT, super::RECORD_DRAFT].iter().any(|ending| path.ends_with(ending))
}

/// The serial number with which the workspace of this folder was made.
pub fn creation_of(folder: &str) -> Option<Serial> {
    folder.strip_prefix(stem_of_folder(folder))?.strip_prefix('-')?.parse().ok()
}

/// Whether the workspace of this folder is later than the `newest` manifest or tombstone of its name, which then says nothing of it.
pub fn is_made_after(folder: &str, newest: Option<Serial>) -> bool {
    creation_of(folder) > newest
}

/// The folder of the workspace that this file is of, and the serial number under which it was written. Its name may have a life in it.
pub fn origin_of(path: &str) -> Option<(&str, Serial)> {
    let segments: Vec<_> = path.strip_prefix(WORKSPACES)?.splitn(3, '/').collect();
    let [folder, "history" | "initializers" | "parts", rest] = segments[..] else { return None };
    creation_of(folder).and(Some((folder, leading_serial(rest)?)))
}

/// Whether a cluster could have given a file this name.
pub fn is_store_path(path: &str) -> bool {
    let manifest = path.strip_prefix(MANIFESTS).and_then(|rest| leading_serial(rest.split_once('/')?.1));
    manifest.is_some() || origin_of(path).is_some() || path.split('.').next().and_then(fence_token).is_some()
}

fn leading_serial(text: &str) -> Option<Serial> {
    text.split(['/', '.', '_']).next()?.parse().ok()
}

/// Given the `paths` of files that no manifest accounts for, the folders of the workspaces that have lost theirs.
///
/// Rule: any file shows that there is a workspace, unless its folder `was_dropped` after the newest was written. Even that explains only
/// what may have landed late, and so never both history and parts.
pub fn orphans_among<'a>(
    paths: impl IntoIterator<Item = &'a String>,
    was_dropped: impl Fn(&str, Serial) -> bool,
) -> Vec<&'a str> {
    let mut folders = BTreeMap::<_, (Serial, BTreeSet<_>)>::new();
    // A draft that an earlier release left may have outlasted its workspace.
    for path in paths.into_iter().filter(|path| !is_draft(path)) {
        let Some((folder, serial)) = origin_of(path) else { continue };
        let (newest, kinds) = folders.entry(folder).or_default();
        *newest = serial.max(*newest);
        kinds.extend(path.split('/').nth(2));
    }
    folders.retain(|folder, (newest, kinds)| {
        kinds.contains("history") && kinds.contains("parts") || !was_dropped(folder, *newest)
    });
    folders.into_keys().collect()
}
