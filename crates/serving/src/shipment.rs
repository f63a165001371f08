//! An export or a delta that has been written.

use stepwise_checkpoint::Store;
use tokio::runtime::Runtime;

use crate::index::{INDEX, Index, hash};
use crate::work::runtime;
use crate::{Error, Result};

/// An export or a delta, in a folder or a bucket.
pub struct Shipment {
    store: Store,
    runtime: Runtime,
    index: Index,
}

impl Shipment {
    /// Reads its index.
    pub fn open(location: &str) -> Result<Self> {
        let (store, runtime) = (Store::open(location)?.insisting(), runtime()?);
        let place = store.location();
        let is_absent = !location.contains("://") && !std::path::Path::new(location).is_dir();
        let index = if is_absent { None } else { runtime.block_on(store.get(INDEX))? };
        let absent =
            || Error::Refused(format!("{place} has no {INDEX}, so it is no export, or an unfinished one"));
        let index = Index::decode(&index.ok_or_else(absent)?, place)?;
        Ok(Self { store, runtime, index })
    }

    /// Its index.
    pub fn index(&self) -> &Index {
        &self.index
    }

    /// Its location, without any credentials.
    pub fn location(&self) -> &str {
        self.store.location()
    }

    /// The file at this position in its list, once every byte of it has been checked.
    pub fn read(&self, position: usize) -> Result<Vec<u8>> {
        let Index { export, delta, checksums, .. } = &self.index;
        let name = self.index.file_names().nth(position).expect("it has so many files");
        let list = self.index.lists().iter().find(|list| list.name == *name);
        let damaged = |why| Error::Damaged(format!("{}/{name} {why}", self.location()));
        let bytes = self.runtime.block_on(self.store.get(name))?.ok_or_else(|| damaged("is missing"))?;
        let is_sound = match delta {
            _ if let Some(list) = list => hash(&bytes) == list.checksum,
            Some(delta) => hash(&bytes) == delta.files[position].checksum,
            None => {
                let (file, places) = (&export.files[position], export.place(&export.files[position]));
                bytes.len() as u64 == places.bytes
                    && bytes.starts_with(&places.header)
                    && export.checksums_in(file, &bytes) == checksums[position]
            }
        };
        if is_sound { Ok(bytes) } else { Err(damaged("is not what was written")) }
    }
}
