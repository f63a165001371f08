//! Exports of elastic variables, which have only the rows that have been written, with their ids.
//!
//! Such a variable is in *lists*: files with `NAME.ids` and `NAME.rows` for a range of ids. A list grows, so a delta does not change it in
//! place. It is named by its contents, and is made anew from its base and the rows that differ. A delta's list may also have
//! `NAME.gone`, the ids of rows that only its base has.

use std::ops::Range;

use safetensors::SafeTensors;
use serde_json::json;
use stepwise_graph::{Initializer, Variable};

use crate::file::header;
use crate::index::{Exported, LEAST_ROW_BYTES, List, Slice, Type, hash, name_of};

/// A list spans this many times the rows that a file has room for, since few of them have been written.
const SPARSENESS: usize = 16;

/// Rows of one size, whose ids ascend.
#[derive(Default)]
pub(crate) struct Listed {
    pub ids: Vec<i64>,
    pub values: Vec<u8>,
    /// Among changes, the ascending ids that have no row any more.
    pub gone: Vec<i64>,
}

/// The ranges of ids that a variable's lists are for.
pub(crate) fn spans(variable: &Exported, file_bytes: usize) -> impl Iterator<Item = Range<usize>> + use<> {
    let (rows, stride) = (variable.rows(), (file_bytes / variable.row_bytes().max(LEAST_ROW_BYTES)).max(1));
    (0..rows).step_by(stride * SPARSENESS).map(move |start| start..rows.min(start + stride * SPARSENESS))
}

/// See [`Exported::fill`]. A table with a random initializer has none, since no key finds a row that was never written.
pub(crate) fn fill(variable: &Variable, round: impl FnOnce(&mut Vec<u8>)) -> Option<String> {
    let Initializer::Value(value) = &variable.init else { return None };
    let mut bytes = (variable.is_elastic && value.shape().is_empty()).then(|| value.bytes().to_vec())?;
    round(&mut bytes);
    bytes.iter().any(|&byte| byte != 0).then(|| bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}

impl Listed {
    /// Its file and that file's entry, unless it has no ids.
    pub fn encode(&self, slice: &Slice, variable: &Exported) -> Option<(List, Vec<u8>)> {
        let (name, count) =
            (&slice.variable, Some(self.ids.len()).filter(|&count| count + self.gone.len() > 0)?);
        let gone =
            (!self.gone.is_empty()).then(|| (format!("{name}.gone"), Type::Int64, vec![self.gone.len()]));
        let tensors = [
            (format!("{name}.ids"), Type::Int64, vec![count]),
            (format!("{name}.rows"), variable.dtype, variable.shape_of(count)),
        ];
        let mut bytes = header(gone.into_iter().chain(tensors), json!({}));
        bytes.extend(self.gone.iter().chain(&self.ids).flat_map(|id| id.to_le_bytes()));
        bytes.extend_from_slice(&self.values);
        let checksum = hash(&bytes);
        let (name, slice) = (name_of(&format!("{name:.48}-listed"), &checksum), slice.clone());
        Some((
            List { name, slice, rows: count as u64, bytes: bytes.len() as u64, checksum, replaces: false },
            bytes,
        ))
    }

    /// None unless the bytes are those of this file.
    pub fn decode(list: &List, variable: &Exported, bytes: &[u8]) -> Option<Self> {
        let tensors = SafeTensors::deserialize(bytes).ok().filter(|_| hash(bytes) == list.checksum)?;
        let tensor =
            |kind| tensors.tensor(&format!("{}.{kind}", list.slice.variable)).ok().map(|it| it.data());
        let numbers =
            |bytes: &[u8]| Vec::from_iter(bytes.as_chunks().0.iter().map(|&id| i64::from_le_bytes(id)));
        let (ids, gone) = (numbers(tensor("ids")?), numbers(tensor("gone").unwrap_or_default()));
        let values = tensor("rows").filter(|it| it.len() == ids.len() * variable.row_bytes())?.to_vec();
        Some(Self { ids, values, gone })
    }

    fn rows(&self) -> impl Iterator<Item = (i64, &[u8])> {
        self.ids
            .iter()
            .copied()
            .zip(self.values.chunks_exact((self.values.len() / self.ids.len().max(1)).max(1)))
    }

    fn push(&mut self, (id, row): (i64, &[u8])) {
        self.ids.push(id);
        self.values.extend_from_slice(row);
    }

    /// Its rows that `old` lacks or differs in, and the ids that only `old` has.
    pub fn changes_from(&self, old: &Self) -> Self {
        let (mut old, mut changes) = (old.rows().peekable(), Self::default());
        for row in self.rows() {
            changes.gone.extend(std::iter::from_fn(|| old.next_if(|it| it.0 < row.0)).map(|it| it.0));
            if old.next_if(|it| it.0 == row.0) != Some(row) {
                changes.push(row);
            }
        }
        changes.gone.extend(old.map(|it| it.0));
        changes
    }

    /// Its rows, with these laid over them.
    pub fn under(&self, changes: &Self) -> Self {
        let (mut own, mut all) =
            (self.rows().filter(|it| changes.gone.binary_search(&it.0).is_err()).peekable(), Self::default());
        for row in changes.rows() {
            std::iter::from_fn(|| own.next_if(|it| it.0 < row.0)).for_each(|it| all.push(it));
            own.next_if(|it| it.0 == row.0);
            all.push(row);
        }
        own.for_each(|it| all.push(it));
        all
    }
}
