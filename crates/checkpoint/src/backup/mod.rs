//! Checks backups of a store, and copies from them. A backup is any copy of a store's files.

mod admission;
mod clean;
mod copy;
mod identity_file;
mod put_back;

use std::collections::{BTreeMap, BTreeSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use safetensors::SafeTensors;
use stepwise_ledger::format::{self, Decoded, Flaw};
use stepwise_ledger::manifest::{
    self, ALLOWANCES, FENCES, MANIFESTS, ManifestName, Marks, RANGE_TOMBSTONES, WORKSPACES, is_draft,
};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::client::Checkpoint;
use stepwise_protocol::{Part, StoreIdentity};

use self::clean::Successors;
use self::identity_file::IdentityFile;
pub use self::put_back::PutBack;
use crate::identity::{self, Shown};
use crate::{Result, Store, StoreError, manifests};

/// How many files of a backup are copied at once.
const COPIES_AT_ONCE: usize = 8;

/// What is wrong with a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// Each of these keeps a workspace's last save, a named checkpoint, the end of a loop or the allowances from being recovered.
    pub flaws: Vec<String>,
    /// These concern only older checkpoints that the next few saves would retire.
    pub notes: Vec<String>,
    /// These tell of files that no workspace of the store needs.
    pub remarks: Vec<String>,
}

/// A copy of a store, and what putting it back would take from it.
pub struct Backup {
    source: Store,
    identity: StoreIdentity,
    /// Those of its workspaces, each with what it must hold, if that is known.
    files: BTreeMap<String, Option<Need>>,
    fences: Vec<String>,
    manifests: Vec<(ManifestName, Vec<u8>)>,
    /// For each workspace, the one of them that a cluster may fall back on.
    marked: Vec<ManifestName>,
    /// Those that it has itself.
    marks: Marks,
    findings: Findings,
    /// A manifest that went after it was listed, as in a store that is in use. Its workspace is then left out.
    vanished: Option<String>,
    /// These count as missing.
    damaged: Damaged,
    /// Whether it is the store itself, whose cluster may have a save's parts there and have yet to write its manifest.
    is_in_use: bool,
}

/// The files that have been found damaged, each with what is wrong with it.
type Damaged = BTreeMap<String, String>;

/// The files that have been found sound and copied, each with the part that it is, if it is one.
type Copied = BTreeMap<String, Option<Part>>;

struct Need {
    workspace: String,
    /// There is none for a file of history.
    part: Option<Part>,
    /// Whether the last save, a named one or the end of a loop needs it.
    is_vital: bool,
}

impl Store {
    /// Like [`Self::as_shown`], for a store that may be a backup. It is refused if a later life has replaced the one that it shows.
    pub async fn as_borne_out(&self) -> Result<Self> {
        let store = self.as_shown().await?;
        let Some(identity) = store.identity() else { return Ok(store) };
        store.why_outdated(identity).await?.map_or(Ok(store), |why| Err(StoreError::Invalid(why)))
    }

    async fn why_outdated(&self, shown: StoreIdentity) -> Result<Option<String>> {
        let (store, place) = (self.in_life(None), self.place(identity::NAME));
        let later = Successors::find(&IdentityFile::read(&store).await?, shown.store).await?.used;
        Ok(later.map(|later| {
            format!(
                "{place} names a life that has been replaced, and a cluster has written in the later one. If that file was not \
                 copied afresh, write '{later}' there. If the older life is the one to keep, put the store back onto itself"
            )
        }))
    }
}

impl Backup {
    /// Lists a backup, and reads its manifests.
    pub async fn open(store: &Store) -> Result<Self> {
        Self::open_stems(store, None, Damaged::new(), false).await
    }

    /// The same for just one of its workspaces.
    pub async fn open_workspace(store: &Store, workspace: &str) -> Result<Self> {
        let backup =
            Self::open_stems(store, Some(&manifest::stem_of_name(workspace)), Damaged::new(), false).await?;
        backup.require(&backup.findings, false)?;
        if backup.manifests.last().is_none_or(|(newest, _)| newest.is_tombstone) {
            return Err(StoreError::Invalid(format!("{} has no workspace '{workspace}'", store.location())));
        }
        Ok(backup)
    }

    async fn open_stems(
        store: &Store,
        only: Option<&str>,
        damaged: Damaged,
        is_in_use: bool,
    ) -> Result<Self> {
        let store = &store.insisting();
        let (source, identity) = match store.shown().await? {
            Shown::Sound(identity) => (store.expecting(Some(identity)), identity),
            Shown::Unfinished(Some(identity)) => (store.assuming(identity), identity),
            _ => {
                let why =
                    format!("{} is no checkpoint store: it has no sound file 'identity'", store.location());
                return Err(StoreError::Invalid(why));
            }
        };
        // A manifest is written after all that it names, so a store that is in use has those files when they are listed.
        let mut by_stem = BTreeMap::<_, BTreeSet<_>>::new();
        let listed = source.list(MANIFESTS).await?;
        let marks = Marks::among(&listed);
        for name in listed.iter().filter_map(|path| ManifestName::parse(path)) {
            by_stem.entry(name.stem.clone()).or_default().insert(name);
        }
        let paths = source.list(&only.map_or(WORKSPACES.into(), manifest::namesakes_of)).await?;
        let fences = source.list(FENCES).await?.into_iter().filter(|path| !is_draft(path)).collect();
        let sound = paths.into_iter().filter(|path| !is_draft(path) && !damaged.contains_key(path));
        let files = sound.map(|path| (path, None)).collect();
        let (manifests, marked, findings) = Default::default();
        let mut backup = Self {
            source,
            identity,
            files,
            fences,
            manifests,
            marked,
            marks,
            findings,
            vanished: None,
            damaged,
            is_in_use,
        };
        let range_tombstone = backup.range_tombstone(by_stem.get(RANGE_TOMBSTONES)).await?;
        for (_, names) in by_stem.iter().filter(|(stem, _)| only.is_none_or(|only| only == *stem)) {
            backup.choose_manifests(names, range_tombstone.as_ref()).await?;
        }
        backup.find_orphans(&listed, &by_stem, range_tombstone.as_ref());
        Ok(backup)
    }

    /// Notes the folders that no manifest accounts for, given all that was `listed` beside the manifests.
    fn find_orphans(
        &mut self,
        listed: &[String],
        by_stem: &BTreeMap<String, BTreeSet<ManifestName>>,
        range_tombstone: Option<&manifest::RangeTombstone>,
    ) {
        let newest = |folder: &str| Some(by_stem.get(manifest::stem_of_folder(folder))?.last()?.serial);
        let unaccounted = self.files.keys().filter(|path| {
            manifest::origin_of(path)
                .is_some_and(|(folder, _)| manifest::is_made_after(folder, newest(folder)))
        });
        let was_dropped = |folder: &str, written| range_tombstone.is_some_and(|it| it.drops(folder, written));
        for folder in
            Vec::from_iter(manifest::orphans_among(unaccounted, was_dropped).into_iter().map(String::from))
        {
            // A copy that was refused or cut short excuses no other workspace of its name.
            let brings_it = |copy: &&ManifestName| {
                copy.stem == manifest::stem_of_folder(&folder) && listed.contains(&copy.folder_mark(&folder))
            };
            let (data, copy) = (manifest::data_of(&folder), self.marks.copies().filter(brings_it).max());
            // A cluster that has taken a copy in writes under later serial numbers.
            let mut origins = self.files.keys().filter_map(|path| manifest::origin_of(path));
            if copy
                .is_some_and(|copy| origins.all(|(other, written)| other != folder || written <= copy.serial))
            {
                self.files.retain(|path, _| !path.starts_with(&data));
                self.findings.remarks.push(format!(
                    "'{data}' is of a copy that has not ended, and is left out. Run `stepwise store copy` again to have it"
                ));
            } else if self.fences.is_empty() && by_stem.is_empty() {
                // An empty store has been given the identity of one that was lost, and saves that were waiting have written to it.
                self.findings
                    .remarks
                    .push(format!("'{data}' has no manifest, in a store that has no records"));
            } else {
                self.findings.flaws.push(format!("'{data}' has no manifest"));
            }
        }
    }

    async fn range_tombstone(
        &mut self,
        names: Option<&BTreeSet<ManifestName>>,
    ) -> Result<Option<manifest::RangeTombstone>> {
        let Some(name) = names.and_then(BTreeSet::last) else { return Ok(None) };
        let spared = self.read(name).await?.and_then(|bytes| format::decode_range_tombstone(&bytes).ok());
        Ok(spared.map(|spared| manifest::RangeTombstone { serial: name.serial, spared }))
    }

    async fn read(&mut self, name: &ManifestName) -> Result<Option<Vec<u8>>> {
        let bytes = self.source.get(&name.path()).await?;
        if bytes.is_none() {
            self.vanished = Some(name.path());
        }
        Ok(bytes)
    }

    /// Takes the newest manifest of a stem. If that is not whole, it notes why, and takes the newest whole one too.
    async fn choose_manifests(
        &mut self,
        names: &BTreeSet<ManifestName>,
        range_tombstone: Option<&manifest::RangeTombstone>,
    ) -> Result<()> {
        let newest = names.last().expect("a stem has a manifest");
        let Some(bytes) = self.read(newest).await? else { return Ok(()) };
        let flaw = match newest.stem.as_str() {
            ALLOWANCES => format::decode_allowances(&bytes).err(),
            RANGE_TOMBSTONES => format::decode_range_tombstone(&bytes).err(),
            _ if newest.is_tombstone => {
                // One manifest beside it has the next leader finish the drop.
                if let Some(older) = names.iter().nth_back(1)
                    && let Some(bytes) = self.read(older).await?
                {
                    self.manifests.push((older.clone(), bytes));
                }
                // One that is alone drops its workspace by its name, and a leader can do without what it holds.
                format::decode_tombstone(&bytes).err().filter(|_| names.len() > 1)
            }
            _ => return self.choose_for_workspace(names, bytes, range_tombstone).await,
        };
        self.findings.flaws.extend(flaw.map(|flaw| self.describe_damage(newest, &flaw)));
        self.manifests.push((newest.clone(), bytes));
        Ok(())
    }

    async fn choose_for_workspace(
        &mut self,
        names: &BTreeSet<ManifestName>,
        newest_bytes: Vec<u8>,
        range_tombstone: Option<&manifest::RangeTombstone>,
    ) -> Result<()> {
        let newest = names.last().expect("a stem has a manifest");
        let mut usable = Vec::new();
        for name in names.iter().rev().take_while(|name| !name.is_tombstone) {
            let bytes = if name == newest { Some(newest_bytes.clone()) } else { self.read(name).await? };
            let Some(bytes) = bytes else { return Ok(()) };
            let (Decoded { metadata, lack }, indexes) = match manifests::decode(&self.source, &bytes).await? {
                Ok((it, _))
                    if range_tombstone.is_some_and(|range| {
                        range.drops_manifest(&it.metadata.folder, newest, &self.marks)
                    }) =>
                {
                    self.leave_out_files_of(newest);
                    return Ok(());
                }
                Ok(decoded) => decoded,
                Err(flaw) => {
                    self.findings.flaws.extend((name == newest).then(|| self.describe_damage(name, &flaw)));
                    continue;
                }
            };
            // In a store that is in use, a manifest's indexes go along with it.
            if lack.is_some() && self.read(name).await?.is_none() {
                return Ok(());
            }
            let missing = || metadata.vital_paths().find(|path| !self.files.contains_key(path));
            let lacking =
                lack.or_else(|| missing().map(|path| (path.clone(), self.why_absent(&path).into())));
            if let Some((path, flaw)) = lacking.as_ref().filter(|_| name == newest) {
                self.findings.flaws.push(format!(
                    "'{}' needs {}, and {flaw}",
                    metadata.name,
                    self.source.place(path)
                ));
            }
            if usable.is_empty() || lacking.is_none() {
                usable.push((name.clone(), bytes, (metadata, indexes)));
            }
            if lacking.is_none() {
                break;
            }
        }
        match usable.last() {
            Some((name, _, (metadata, indexes))) => {
                self.note_needs(metadata, indexes);
                self.leave_out_unknown_parts(&usable[0].2.0);
                self.marked.push(name.clone());
            }
            // The cluster then refuses the workspace, and says why, in place of starting it afresh.
            None => self.manifests.push((newest.clone(), newest_bytes)),
        }
        self.manifests.extend(usable.into_iter().rev().map(|(name, bytes, _)| (name, bytes)));
        Ok(())
    }

    /// Without this manifest, the files of its workspace and of older namesakes would pass for those of one that had lost its own.
    fn leave_out_files_of(&mut self, dropped: &ManifestName) {
        let is_dropped = |folder: &str| {
            manifest::stem_of_folder(folder) == dropped.stem
                && manifest::creation_of(folder) <= Some(dropped.serial)
        };
        self.files.retain(|path, _| !manifest::origin_of(path).is_some_and(|(folder, _)| is_dropped(folder)));
    }

    /// Rule: a save's part is copied only if it can be checked. A log that knows of a later save would trust it by its name.
    /// In the store itself that save may be under way, and named. So its parts stay there, unless they are cut short.
    fn leave_out_unknown_parts(&mut self, newest: &Metadata) {
        for (_, part) in newest.needed_parts() {
            if let Some(need @ None) = self.files.get_mut(&part.path) {
                *need =
                    Some(Need { workspace: newest.name.clone(), part: Some(part.clone()), is_vital: false });
            }
        }
        if self.is_in_use {
            return;
        }
        let parts = manifest::parts_of(&newest.folder);
        let unknown = self.files.range(parts.clone()..).take_while(|(path, _)| path.starts_with(&parts));
        for path in Vec::from_iter(unknown.filter(|(_, need)| need.is_none()).map(|(path, _)| path.clone())) {
            self.files.remove(&path);
        }
    }

    fn why_absent(&self, path: &str) -> &str {
        self.damaged.get(path).map_or("it is missing", String::as_str)
    }

    fn describe_damage(&self, name: &ManifestName, flaw: &Flaw) -> String {
        format!("{} is damaged: {flaw}", self.source.place(&name.path()))
    }

    fn note_needs(&mut self, metadata: &Metadata, indexes: &[String]) {
        let (workspace, mut vital) =
            (&metadata.name, BTreeSet::from_iter(metadata.vital_paths().chain(indexes.to_vec())));
        for state in &metadata.checkpoints {
            let Checkpoint { id, names, ends_loop, .. } = metadata.summary_of(state);
            let (is_lasting, name) = (ends_loop || !names.is_empty(), names.first().unwrap_or(&id));
            let paths: Vec<_> = state.needed_parts().map(|(_, part)| part.path.clone()).collect();
            if let Some(path) = paths.iter().find(|&path| !self.files.contains_key(path)) {
                let (place, why) = (self.source.place(path), self.why_absent(path));
                let line = format!("the checkpoint '{name}' of '{workspace}' needs {place}, and {why}");
                if is_lasting { &mut self.findings.flaws } else { &mut self.findings.notes }.push(line);
            }
            vital.extend(paths.into_iter().filter(|_| is_lasting));
        }
        let parts = metadata.needed_parts().chain(metadata.unsaved_parts());
        let parts = parts.map(|(_, part)| (part.path.clone(), Some(part.clone())));
        let history = metadata.history_paths().into_iter().chain(indexes.to_vec()).map(|path| (path, None));
        for (path, part) in parts.chain(history) {
            if let Some(need) = self.files.get_mut(&path) {
                *need = Some(Need { workspace: workspace.clone(), part, is_vital: vital.contains(&path) })
            }
        }
    }

    /// How many workspaces it has.
    pub fn workspaces(&self) -> usize {
        self.marked.len()
    }

    /// Reads every file that a manifest names, and says what is wrong. Nothing is written.
    pub async fn check(&self) -> Result<Findings> {
        self.require(&self.findings, false)?;
        let mut findings = self.copy_files(None, &mut Copied::new()).await?;
        findings.flaws.extend(self.flaw_of_identity().await?);
        Ok(findings)
    }

    /// Rule: a backup's `identity` is believed only if its other files bear that out. It is the one file that changes, so a mirror may
    /// keep an old one.
    async fn flaw_of_identity(&self) -> Result<Option<String>> {
        let place = self.source.place(identity::NAME);
        let no_fence = || format!("{place} names a life that has no fence, so its files are missing");
        Ok(self.source.why_outdated(self.identity).await?.or(self.fences.is_empty().then(no_fence)))
    }

    fn require(&self, findings: &Findings, must_be_whole: bool) -> Result<()> {
        if let Some(path) = &self.vanished {
            let reason = "it has just been deleted, so a cluster is using the backup".into();
            return Err(StoreError::unavailable(self.source.place(path), reason));
        }
        if must_be_whole && !findings.flaws.is_empty() {
            return Err(StoreError::NotWhole {
                place: self.source.location().into(),
                flaws: findings.flaws.clone(),
            });
        }
        Ok(())
    }

    async fn copy_files(&self, target: Option<&Store>, copied: &mut Copied) -> Result<Findings> {
        self.copy_sound_files(target, copied, &mut Damaged::new()).await
    }

    /// A damaged file is left out, so that a cluster finds it missing at its first listing.
    async fn copy_sound_files(
        &self,
        target: Option<&Store>,
        copied: &mut Copied,
        damaged: &mut Damaged,
    ) -> Result<Findings> {
        let is_wanted = |(path, need): &(&String, &Option<Need>)| match need {
            Some(need) => copied.get(*path) != Some(&need.part),
            None => target.is_some(),
        };
        let wanted: Vec<_> = self.files.iter().filter(is_wanted).collect();
        let copies = stream::iter(wanted).map(|(path, need)| async move {
            Ok((path, need, self.copy_file(path, need.as_ref(), target).await?))
        });
        let (mut copies, mut findings) = (copies.buffered(COPIES_AT_ONCE), self.findings.clone());
        while let Some((path, need, flaw)) = copies.try_next().await? {
            let Some(Need { workspace, part, is_vital }) = need else { continue };
            let place = self.source.place(path);
            damaged.extend(flaw.clone().map(|flaw| (path.clone(), flaw)));
            match flaw {
                Some(flaw) if *is_vital => {
                    findings.flaws.push(format!("'{workspace}' needs {place}, and {flaw}"))
                }
                Some(flaw) => findings
                    .notes
                    .push(format!("an older checkpoint of '{workspace}' needs {place}, and {flaw}")),
                None => _ = copied.insert(path.clone(), part.clone()),
            }
        }
        Ok(findings)
    }

    /// Gives what is wrong with it, if anything.
    async fn copy_file(
        &self,
        path: &str,
        need: Option<&Need>,
        target: Option<&Store>,
    ) -> Result<Option<String>> {
        let bytes = match self.source.get(path).await {
            Ok(Some(bytes)) => bytes,
            Ok(None) => return Ok(Some("it is missing".into())),
            Err(StoreError::Damaged { reason, .. }) => return Ok(Some(reason)),
            Err(error) => return Err(error),
        };
        let flaw = match need.map(|need| &need.part) {
            Some(Some(part)) => {
                (crate::format::checksum(&[&bytes]) != part.checksum).then(|| "its checksum is wrong".into())
            }
            _ if manifest::origin_of(path).is_none() && need.is_none() => None,
            // A first value that no manifest has yet may have no other copy, and so is left out only if it is cut short.
            None if !path.contains("/history/") => {
                SafeTensors::deserialize(&bytes).err().map(|flaw| flaw.to_string())
            }
            _ => format::verify_history(&bytes).err().map(|flaw| flaw.to_string()),
        };
        match target.filter(|_| flaw.is_none()) {
            // Nobody else knows of a life that `identity` does not name yet.
            Some(target) if target.identity().is_none() => target.replace(path, bytes, None).await?,
            Some(target) => copy::add_file(target, path, bytes).await?,
            None => {}
        }
        Ok(flaw)
    }
}
