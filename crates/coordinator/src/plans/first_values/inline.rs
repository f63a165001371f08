//! Puts the large arrays that a graph carries in the store, so that the log stays small and each shard fetches only its rows.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use stepwise_graph::Variable;
use stepwise_ledger::manifest::initializers_of;
use stepwise_protocol::{Part, Piece, Rows, WorkspaceId};
use stepwise_tensor::Tensor;

use crate::context::Context;
use crate::durability::STORE_RETRY;
use crate::io::StoreCallId;
use crate::planner::Fingerprint;
use crate::store_jobs::{StoreCall, StoreOutput};
use crate::wait::Wait;

/// The largest first value that goes in the log, and so in every manifest.
pub const LOGGED_BYTES: usize = 64 << 10;
/// A first value that came with its graph, and is too large for the log, goes to the store in parts of this size.
const PART_BYTES: usize = 16 << 20;

/// A variable, by its position in a step.
type Key = (Fingerprint, usize);

#[derive(Debug, Default)]
pub struct InlineValues {
    values: BTreeMap<Key, Writing>,
    calls: BTreeMap<StoreCallId, Key>,
}

/// Written a part at a time.
#[derive(Debug, Default)]
struct Writing {
    /// The name of its variable.
    name: String,
    /// The size of the whole value.
    bytes: u64,
    parts: Vec<Part>,
    /// The path of the part that is on its way.
    next_path: Option<String>,
    failed_at: Option<Duration>,
}

impl InlineValues {
    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn heard(&mut self, call: StoreCallId, outcome: Result<StoreOutput, String>, now: Duration) {
        let Some(writing) = self.calls.remove(&call).and_then(|key| self.values.get_mut(&key)) else {
            return;
        };
        writing.next_path = None;
        match outcome {
            Ok(StoreOutput::Written(part)) => writing.parts.push(part),
            _ => writing.failed_at = Some(now),
        }
    }

    pub fn bytes_under_way(&self) -> u64 {
        self.values.values().filter(|writing| writing.next_path.is_some()).map(|writing| writing.bytes).sum()
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.values.values().map(|writing| writing.bytes).sum()
    }

    /// What a variable may yet be created from.
    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.values
            .values()
            .flat_map(|writing| writing.parts.iter().map(|part| &part.path).chain(&writing.next_path))
    }

    /// Says whether it forgot any.
    pub fn keep_only(&mut self, is_wanted: impl Fn(Fingerprint) -> bool) -> bool {
        let before = self.values.len();
        self.values
            .retain(|(fingerprint, _), writing| writing.next_path.is_some() || is_wanted(*fingerprint));
        self.values.len() < before
    }

    /// Whether these are still the parts of a value. Those that have been forgotten may have been swept.
    pub fn holds(&self, key: Key, parts: &[Part]) -> bool {
        self.values.get(&key).is_some_and(|writing| writing.parts == parts)
    }

    /// Forgets the values of the variables that `step` creates. If one is dropped and made again, its value is written
    /// again, since the store may have lost it meanwhile. Says whether any had been written in vain, for another step.
    pub fn forget_created(&mut self, step: Fingerprint, is_created: impl Fn(&String) -> bool) -> bool {
        let mut has_garbage = false;
        self.values.retain(|&(fingerprint, _), writing| {
            let is_kept = writing.next_path.is_some() || !is_created(&writing.name);
            has_garbage |= !is_kept && fingerprint != step;
            is_kept
        });
        has_garbage
    }

    /// Gives the value's parts, once they are all durable.
    pub fn write(
        &mut self,
        cx: &mut Context,
        workspace: WorkspaceId,
        key: Key,
        variable: &Variable,
        value: &Tensor,
    ) -> Result<Vec<Part>, Wait> {
        let writing = match self.values.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let bytes = value.bytes().len() as u64;
                cx.claim_store_bytes(workspace, bytes).map_err(|error| Wait::Hopeless(error.into()))?;
                entry.insert(Writing { name: variable.name.clone(), bytes, ..Writing::default() })
            }
        };
        let start = writing.parts.last().map_or(0, |part| part.span.end);
        if start >= value.rows() {
            return Ok(writing.parts.clone());
        }
        cx.check_store_has_not_gone_back().map_err(Wait::Hopeless)?;
        if let Some(failed_at) = writing.failed_at.filter(|&at| cx.now - at < STORE_RETRY) {
            return Err(Wait::Trouble(failed_at, cx.store_trouble()));
        }
        if writing.next_path.is_none() {
            let sharding = variable.sharding().uncut();
            let shard_end = sharding.range(sharding.shard_of(start)).end;
            let rows = start..shard_end.min(start + (PART_BYTES / value.row_bytes()).max(1));
            // The fingerprint covers the value, so whoever else writes this name writes the same bytes.
            // The serial number keeps it from any sweep that has been settled already.
            let ((Fingerprint(step), index), metadata) = (key, cx.metadata(workspace));
            let path = format!(
                "{}{}/{step:032x}-{index}-{start}",
                initializers_of(&metadata.folder),
                metadata.serial
            );
            writing.next_path = Some(path.clone());
            let piece = Piece { values: value.slice_rows(rows.clone()), rows: Rows::Range(rows) };
            self.calls.insert(cx.store(Some(workspace), StoreCall::WritePart(path, piece)), key);
        }
        Err(Wait::Busy)
    }
}
