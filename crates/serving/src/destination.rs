//! The folder or the bucket that an export is written to.
//!
//! A folder is locked, so what is found there is left over and is deleted. A bucket cannot be, and a request may reach it at any later time.
//! A folder that has no locks is treated as a bucket.
//!
//! Rule: a name in a bucket is written once. The index is created last, which only one export can do, and only then are the files deleted that
//! it does not name. So an export that finds another's file under one of its names uses a different name.

use std::collections::HashSet;
use std::path::Path;

use bytes::Bytes;
use stepwise_checkpoint::Store;
use tokio::runtime::Runtime;

use crate::index::{self, Export, INDEX, Index};
use crate::lock::{LOCK, Lock};
use crate::{Error, Result};

pub(crate) struct Destination<'a> {
    store: Store,
    runtime: &'a Runtime,
    /// What is to be written, and for a delta its base.
    wanted: (&'a Export, Option<&'a Export>),
    folder: Option<&'a Path>,
    lock: Option<Lock>,
}

impl<'a> Destination<'a> {
    pub fn open(
        location: &'a str,
        runtime: &'a Runtime,
        wanted: (&'a Export, Option<&'a Export>),
    ) -> Result<Self> {
        let store = Store::open(location)?;
        check_escapes(store.location())?;
        let folder = (!location.starts_with("s3://"))
            .then(|| Path::new(location.strip_prefix("file://").unwrap_or(location)));
        if let Some(folder) = folder {
            std::fs::create_dir_all(folder).map_err(|error| Error::File(location.into(), error))?;
        }
        Ok(Self { store, runtime, wanted, folder, lock: None })
    }

    /// Gives the index, if this very export is there already.
    pub fn begin(&mut self) -> Result<Option<Index>> {
        self.lock = match self.folder.map(Lock::claim).transpose() {
            // An export that is finished may be read-only.
            Err(_) if self.index()?.is_some() => None,
            lock => lock?.flatten(),
        };
        let names = self.list()?;
        if let Some(index) = self.index()? {
            return self.accept(index, false).map(Some);
        }
        if let Some(other) = names.iter().find(|name| !index::is_leftover(name)) {
            return Err(Error::Refused(format!("{} is not empty: it has {other}", self.store.location())));
        }
        if self.lock.is_some() {
            self.runtime.block_on(self.store.delete(names))?;
        }
        Ok(None)
    }

    /// Gives the name that the file has got.
    pub fn write(&self, name: &str, bytes: Vec<u8>) -> Result<String> {
        let bytes = Bytes::from(bytes);
        if self.write_once(name, bytes.clone())? {
            return Ok(name.into());
        }
        let name = index::name_by_contents(name, &bytes);
        if self.write_once(&name, bytes)? {
            return Ok(name);
        }
        Err(Error::Damaged(format!(
            "{}/{name} is not what was written: empty that place",
            self.store.location()
        )))
    }

    /// Writes the index, if all the files were written, and gives the one that counts. Another export may have ended first.
    pub fn finish(&self, index: Result<Index>) -> Result<Index> {
        let written = index.and_then(|index| self.write_once(INDEX, index.encode().into()));
        match (self.index(), written) {
            (Ok(Some(winner)), _) => self.accept(winner, true),
            (_, Err(error)) | (Err(error), _) => Err(error),
            (Ok(None), Ok(_)) => Err(self.lack(INDEX)),
        }
    }

    fn write_once(&self, name: &str, bytes: Bytes) -> Result<bool> {
        Ok(match self.lock {
            Some(_) => self.runtime.block_on(self.store.replace(name, bytes, None)).map(|()| true)?,
            None => self.runtime.block_on(self.store.write_once(name, bytes))?,
        })
    }

    /// Makes sure that the index which is there has all its files and no others, and is of the export that is wanted.
    fn accept(&self, index: Index, has_written: bool) -> Result<Index> {
        let ((export, base), names) = (self.wanted, self.list()?);
        let is_wanted = index.export.essence() == export.essence()
            && index.delta.as_ref().map(|it| it.base.essence()) == base.map(Export::essence);
        // A locked folder was cleared before the export began, and another may be read-only.
        if self.lock.is_none() && (has_written || is_wanted && self.folder.is_none()) {
            let named: HashSet<_> = index.file_names().collect();
            let unnamed = names.iter().filter(|name| index::is_leftover(name) && !named.contains(name));
            self.runtime.block_on(self.store.delete(unnamed.cloned().collect()))?;
        }
        if !is_wanted {
            let place = self.store.location();
            return Err(Error::Refused(format!(
                "{place} has another export already: remove it, or choose another place"
            )));
        }
        if let Some(name) = index.file_names().find(|name| names.binary_search(name).is_err()) {
            return Err(self.lack(name));
        }
        Ok(index)
    }

    fn index(&self) -> Result<Option<Index>> {
        let bytes = self.runtime.block_on(self.store.get(INDEX))?;
        bytes.map(|bytes| Index::decode(&bytes, self.store.location())).transpose()
    }

    fn list(&self) -> Result<Vec<String>> {
        Ok(self
            .runtime
            .block_on(self.store.list_files(""))?
            .into_iter()
            .filter(|name| name != LOCK)
            .collect())
    }

    fn lack(&self, name: &str) -> Error {
        Error::Damaged(format!(
            "{}/{name} is missing: empty that place, and export again",
            self.store.location()
        ))
    }
}

/// A bucket's address is a URL, but other tools, and datasets, take the names in one as they stand. So an export is written only under
/// escapes that cannot be done without.
fn check_escapes(location: &str) -> Result<()> {
    let escapes = location.strip_prefix("s3://").into_iter().flat_map(|rest| rest.split('%').skip(1));
    let mut codes = escapes.filter_map(|rest| rest.get(..2));
    match codes.find(|code| u8::from_str_radix(code, 16).is_ok_and(|byte| !b"#%?".contains(&byte))) {
        Some(code) => Err(Error::Refused(format!(
            "{location} could mean two places. Write %25{code} if the name has '%{code}' in it, or else the character itself"
        ))),
        None => Ok(()),
    }
}
