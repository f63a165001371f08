//! Puts large first values in the store, so that the log stays small and each shard fetches only its rows.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_graph::{Cuts, Initializer, Variable};
use stepwise_tensor::Tensor;

use super::compiled::{Compiled, Fingerprint};
use crate::coordinator::context::Context;
use crate::coordinator::durability::STORE_RETRY;
use crate::coordinator::io::{StoreCall, StoreCallId, StoreOutput};
use crate::coordinator::wait::Wait;
use crate::coordinator::workspace::Workspace;
use crate::ledger::catalog::Declaration;
use crate::ledger::manifest::initializers_of;
use crate::{Part, Piece, Rows};

/// The largest first value that goes in the log, and so in every manifest.
const INLINE_BYTES: usize = 64 << 10;
const PART_BYTES: usize = 16 << 20;

/// A variable, by its position in a step.
type Key = (Fingerprint, usize);

#[derive(Debug, Default)]
pub struct Uploads {
    uploads: BTreeMap<Key, Upload>,
    calls: BTreeMap<StoreCallId, Key>,
}

/// Written a part at a time.
#[derive(Debug, Default)]
struct Upload {
    parts: Vec<Part>,
    /// The path of the part that is on its way.
    writing: Option<String>,
    failed_at: Option<Duration>,
}

impl Uploads {
    pub fn awaits(&self, call: StoreCallId) -> bool {
        self.calls.contains_key(&call)
    }

    pub fn heard(&mut self, call: StoreCallId, outcome: Result<StoreOutput, String>, now: Duration) {
        let Some(upload) = self.calls.remove(&call).and_then(|key| self.uploads.get_mut(&key)) else {
            return;
        };
        upload.writing = None;
        match outcome {
            Ok(StoreOutput::Written(part)) => upload.parts.push(part),
            _ => upload.failed_at = Some(now),
        }
    }

    /// What a variable may yet be created from.
    pub fn paths(&self) -> impl Iterator<Item = &String> {
        self.uploads
            .values()
            .flat_map(|upload| upload.parts.iter().map(|part| &part.path).chain(&upload.writing))
    }

    /// Says whether it forgot any.
    pub fn keep_only(&mut self, is_wanted: impl Fn(Fingerprint) -> bool) -> bool {
        let before = self.uploads.len();
        self.uploads.retain(|(fingerprint, _), upload| upload.writing.is_some() || is_wanted(*fingerprint));
        self.uploads.len() < before
    }
}

impl Workspace {
    /// What to put in the catalog for one of a step's variables, once its first value is durable.
    pub(super) fn declare(
        &mut self,
        cx: &mut Context,
        compiled: &Compiled,
        index: usize,
        cuts: Cuts,
    ) -> Result<Declaration, Wait> {
        let mut variable = Variable { cuts, ..compiled.step.graph.variables()[index].clone() };
        // It names a node, which means nothing outside this step.
        variable.constraint.near = None;
        let first_value = match &variable.init {
            Initializer::Value(value) if value.bytes().len() > INLINE_BYTES => {
                let parts = self.upload(cx, (compiled.fingerprint, index), &variable, value)?;
                variable.init =
                    Initializer::Value(Tensor::zeros(variable.dtype, &[]).expect("a scalar fits"));
                Some(parts)
            }
            _ => None,
        };
        Ok(Declaration { variable, first_value })
    }

    fn upload(
        &mut self,
        cx: &mut Context,
        key: Key,
        variable: &Variable,
        value: &Tensor,
    ) -> Result<Vec<Part>, Wait> {
        let upload = self.uploads.uploads.entry(key).or_default();
        let start = upload.parts.last().map_or(0, |part| part.span.end);
        if start >= value.rows() {
            return Ok(upload.parts.clone());
        }
        if let Some(failed_at) = upload.failed_at.filter(|&at| cx.now - at < STORE_RETRY) {
            return Err(Wait::Trouble(failed_at, cx.store_trouble()));
        }
        if upload.writing.is_none() {
            let sharding = variable.sharding().uncut();
            let shard_end = sharding.range(sharding.shard_of(start)).end;
            let rows = start..shard_end.min(start + (PART_BYTES / value.row_bytes()).max(1));
            // The fingerprint covers the value, so whoever else writes this name writes the same bytes.
            // The serial number keeps it from any sweep that has been settled already.
            let ((Fingerprint(step), index), book) = (key, cx.book(self.id));
            let path =
                format!("{}{}/{step:032x}-{index}-{start}", initializers_of(&book.folder), book.serial);
            upload.writing = Some(path.clone());
            let piece = Piece { values: value.slice_rows(rows.clone()), rows: Rows::Range(rows) };
            self.uploads.calls.insert(cx.store(Some(self.id), StoreCall::WritePart(path, piece)), key);
        }
        Err(Wait::Busy)
    }
}
