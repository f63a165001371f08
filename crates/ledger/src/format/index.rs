//! Indexes: files that hold lists of parts, so that each manifest need not repeat them. Since version 6.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_protocol::Part;

use super::parts::{StoredLayer, StoredPlace};
use super::{Flaw, decode, encode};
use crate::layers::Layer;
use crate::manifest::Serial;
use crate::metadata::Metadata;
use crate::part_lists::{ListKey, PartList, key_of};

/// The lists that are in indexes, and where.
#[derive(Debug, Default)]
pub struct Indexes(BTreeMap<ListKey, (Serial, usize)>);

/// An index of these lists. A first value has the form of a layer.
pub fn encode_index(lists: &[PartList]) -> Vec<u8> {
    let store = |list: &PartList| match list {
        PartList::FirstValue(_) => StoredLayer::new(Serial::default(), &[], list.parts()),
        PartList::Layer(layer) => StoredLayer::new(layer.serial, &layer.rewritten, &layer.parts),
    };
    encode("index", &Vec::from_iter(lists.iter().map(store)))
}

impl Indexes {
    /// Forgets the lists that a workspace no longer has, and gives those that are in no index.
    pub fn follow(&mut self, metadata: &Metadata) -> Vec<PartList> {
        let (known, mut rest) = (std::mem::take(&mut self.0), Vec::new());
        for list in metadata.part_lists() {
            let key = key_of(list.parts());
            match known.get(&key) {
                Some(&place) => _ = self.0.insert(key, place),
                None => rest.push(list),
            }
        }
        rest
    }

    /// Takes in an index that is durable.
    pub fn add(&mut self, serial: Serial, lists: &[PartList]) {
        self.0.extend(
            lists.iter().enumerate().map(|(position, list)| (key_of(list.parts()), (serial, position))),
        );
    }

    /// Those of the indexes.
    pub fn serials(&self) -> BTreeSet<Serial> {
        self.0.values().map(|&(serial, _)| serial).collect()
    }

    pub(super) fn place_of(&self, parts: &[Part]) -> Option<StoredPlace> {
        self.0.get(&key_of(parts)).map(|(serial, position)| StoredPlace(serial.to_string(), *position))
    }
}

/// Finds the lists that a manifest refers to.
pub(super) struct Resolver {
    folder: String,
    indexes: BTreeMap<String, Result<Vec<StoredLayer>, Flaw>>,
    /// The path of an index that will not do, and why.
    pub lack: Option<(String, Flaw)>,
}

impl Resolver {
    pub fn new(folder: &str, files: BTreeMap<String, Vec<u8>>) -> Self {
        let indexes = files.into_iter().map(|(path, bytes)| (path, decode("index", &bytes))).collect();
        Self { folder: folder.into(), indexes, lack: None }
    }

    pub fn layer(&mut self, stored: &StoredLayer) -> Result<Arc<Layer>, Flaw> {
        let layer = stored.index.as_ref().map_or_else(|| stored.load(), |place| self.resolve(place))?;
        layer.is_well_formed().then(|| Arc::new(layer)).ok_or("the ranges of a layer overlap".into())
    }

    /// An empty list stands in for one whose index is lacking.
    pub fn resolve(&mut self, place: &StoredPlace) -> Result<Layer, Flaw> {
        let path = place.path(&self.folder)?;
        let flaw = match self.indexes.get(&path) {
            Some(Ok(lists)) => return lists.get(place.1).ok_or("a list is not in its index")?.load(),
            Some(Err(flaw)) => flaw.clone(),
            None => "it is missing".into(),
        };
        self.lack.get_or_insert((path, flaw));
        StoredLayer::new(Serial::default(), &[], &[]).load()
    }
}
