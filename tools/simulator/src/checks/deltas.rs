//! Applying a delta to its base gives the full export, byte for byte, whatever faults, restores and repairs lie between the two checkpoints.
//!
//! Exports are made from a store alone. So the simulated store's files are put in a real folder, and the code that ships reads that.

use std::collections::BTreeMap;
use std::error::Error;
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use stepwise_checkpoint::Store;
use stepwise_ledger::catalog::SavedState;
use stepwise_ledger::format::encode_manifest;
use stepwise_ledger::layers::Layer;
use stepwise_ledger::manifest::{ManifestName, stem_of_name};
use stepwise_ledger::workspace::Metadata;
use stepwise_protocol::Part;
use stepwise_protocol::coverage::Probe;
use stepwise_serving::{FILE_BYTES, Order, Precision, Progress, apply, export};

use super::{Verdict, Violation};
use crate::world::World;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// Checks the deltas between each workspace's oldest and newest whole checkpoints, both ways.
pub fn check(world: &World) -> Verdict {
    world.env.log.ledger().workspaces.values().try_for_each(|state| {
        let violation = |error| Violation::new("deltas", format!("{}: {error}", state.metadata.name));
        check_workspace(world, &state.metadata).map_err(violation)
    })
}

fn check_workspace(world: &World, metadata: &Metadata) -> Result<()> {
    let is_whole =
        |it: &&Arc<SavedState>| it.needed_parts().all(|(_, part)| world.env.store.read_part(part).is_ok());
    let [oldest, .., newest] = Vec::from_iter(metadata.checkpoints.iter().filter(is_whole))[..] else {
        return Ok(());
    };
    let folder = tempfile::tempdir()?;
    let place = |name: &str| format!("{}/{name}", folder.path().display());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(copy_out(world, metadata.clone(), [oldest, newest], Store::open(&place(""))?))?;
    let (ids, progress) = ([oldest.id(), newest.id()], Progress::default());
    let write = |checkpoint: &String, since: Option<&String>| {
        let order = Order {
            store: place(""),
            workspace: metadata.name.clone(),
            destination: place(&format!("{checkpoint}-{}", since.is_some())),
            checkpoint: Some(checkpoint.clone()),
            since: since.cloned(),
            selection: Default::default(),
            precision: Precision::Float32,
            file_bytes: FILE_BYTES,
        };
        export(&order, None, &progress).map(|_| order.destination)
    };
    let base = write(&ids[0], None)?;
    let wholes = [files_in(&base)?, files_in(&write(&ids[1], None)?)?];
    for (from, to) in [(0, 1), (1, 0)] {
        let delta = write(&ids[to], Some(&ids[from]))?;
        apply(Path::new(&base), &delta, &progress)?;
        if files_in(&base)? != wholes[to] {
            return Err(
                format!("the delta from {} does not give the export of {}", ids[from], ids[to]).into()
            );
        }
        Probe::DeltaChecked.hit_if(files_in(&delta)?.len() > 1);
    }
    Ok(())
}

/// Writes two checkpoints' parts, and a manifest that has their real sizes and checksums.
async fn copy_out(
    world: &World,
    mut metadata: Metadata,
    states: [&Arc<SavedState>; 2],
    store: Store,
) -> Result<()> {
    let mut written = BTreeMap::new();
    for (_, part) in states.iter().flat_map(|state| state.needed_parts()) {
        written.insert(&part.path, store.write_part(&part.path, &world.env.store.read_part(part)?).await?);
    }
    let real = |parts: &[Part]| {
        Vec::from_iter(parts.iter().map(|part| written.get(&part.path).unwrap_or(part).clone()))
    };
    for saved in metadata.checkpoints.iter_mut().flat_map(|state| Arc::make_mut(state).variables.values_mut())
    {
        let layers =
            saved.layers.iter().map(|layer| Layer { parts: real(&layer.parts), ..Layer::clone(layer) });
        saved.layers = layers.map(Arc::new).collect();
        Arc::make_mut(&mut saved.declaration)
            .first_value
            .iter_mut()
            .for_each(|parts| *parts = real(parts).into());
    }
    let name =
        ManifestName { stem: stem_of_name(&metadata.name), serial: metadata.serial, is_tombstone: false };
    Ok(store.create(&name.path(), encode_manifest(&metadata, metadata.committed)).await.map(drop)?)
}

fn files_in(folder: &str) -> std::io::Result<BTreeMap<OsString, Vec<u8>>> {
    fs::read_dir(folder)?
        .map(|entry| entry.and_then(|it| Ok((it.file_name(), fs::read(it.path())?))))
        .collect()
}
