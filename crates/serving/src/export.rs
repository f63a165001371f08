//! Writes a checkpoint as an export, or as the delta from another.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::json;
use stepwise_checkpoint::{Selection, Store, read_manifest};
use stepwise_ledger::catalog::{SavedState, SavedVariable};
use stepwise_ledger::workspace::Metadata;

use crate::checksum::Checksum;
use crate::destination::Destination;
use crate::file::{NOTES, header};
use crate::index::{
    self, Delta, ENDING, Export, Exported, File, Index, List, Patch, Replacement, Summary, Type, hash,
};
use crate::lists::{self, Listed};
use crate::rows::{Early, Parts, Reader, Stack, Use};
use crate::shipped::{Renewal, Shipped};
use crate::work::{Progress, runtime};
use crate::{Error, Precision, Result, retired};

/// About the most that one file of an export takes, unless another size is asked for.
pub const FILE_BYTES: usize = 64 << 20;
/// The sizes that may be asked for. A file is made in memory, and read back whole.
const FILE_SIZES: std::ops::RangeInclusive<usize> = 1 << 10..=512 << 20;
/// A delta compares about so much of two checkpoints at a time, in buffers that it uses again.
const COMPARED_BYTES: usize = 2 << 20;
/// The most files that an export may have.
const MOST_FILES: usize = 1 << 20;

/// What to export. A delta and its base must have been ordered alike, but for their checkpoints.
#[derive(Clone, Debug)]
pub struct Order {
    /// The checkpoint store: a folder or an `s3://` URL.
    pub store: String,
    /// The workspace's name.
    pub workspace: String,
    /// A folder or an `s3://` URL, which must be new or empty.
    pub destination: String,
    /// An id or a name. With none, it is the checkpoint that was last saved or restored.
    pub checkpoint: Option<String>,
    /// If there is one, only the differences from this checkpoint are written.
    pub since: Option<String>,
    /// The variables.
    pub selection: Selection,
    /// What to make of float32 variables.
    pub precision: Precision,
    /// About the most that one file takes.
    pub file_bytes: usize,
}

/// A checkpoint, and what a full export of it is.
struct Side<'a> {
    state: &'a SavedState,
    export: Export,
}

/// One slice's rows in the new checkpoint, and in the old one if that has a variable of the same name, type and shape.
struct Comparison<'a> {
    new: Stack<'a>,
    old: Option<Stack<'a>>,
    /// Whether the two are one variable, and not only alike.
    is_same_variable: bool,
}

struct Writer<'a> {
    reader: Reader<'a>,
    destination: &'a Destination<'a>,
    precision: Precision,
    progress: &'a Progress,
    file_bytes: usize,
    shipped: Option<&'a Shipped>,
}

/// Writes an export or a delta. To repeat one that has been written does nothing.
pub fn export(order: &Order, mut shipped: Option<&mut Shipped>, progress: &Progress) -> Result<Summary> {
    let (runtime, store) = (runtime()?, Store::open(&order.store)?);
    if !order.store.contains("://") && !Path::new(&order.store).is_dir() {
        return Err(Error::Refused(format!("there is no store at {}", order.store)));
    }
    let store = runtime.block_on(store.as_borne_out())?;
    let metadata = runtime.block_on(read_manifest(&store, &order.workspace))?;
    let new = Side::new(&metadata, order.checkpoint.as_deref(), order)?;
    order.selection.check(new.state)?;
    if new.export.variables.contains_key(NOTES) {
        return Err(Error::Refused(format!("safetensors reserves the name '{NOTES}'")));
    }
    let old = order.since.as_deref().map(|since| Side::new(&metadata, Some(since), order)).transpose()?;

    let wanted = (&new.export, old.as_ref().map(|old| &old.export));
    let mut destination = Destination::open(&order.destination, &runtime, wanted)?;
    if let Some(written) = destination.begin()? {
        return Ok(written.summary());
    }
    shipped.iter_mut().for_each(|it| it.begin(&old.as_ref().unwrap_or(&new).export));
    let reader = Reader::new(&store, &runtime);
    let writer = Writer {
        reader,
        destination: &destination,
        precision: order.precision,
        progress,
        file_bytes: order.file_bytes,
        shipped: shipped.as_deref(),
    };
    let mut renewals = Vec::new();
    let index = match &old {
        Some(old) => writer.write_delta(old, &new, &mut renewals),
        None => writer.write_whole(&new),
    };
    let checkpoints = [new.state].into_iter().chain(old.as_ref().map(|old| old.state));
    let index =
        index.map_err(|error| retired::explain(error, (&store, &runtime), &order.workspace, checkpoints));
    let is_own = index.is_ok();
    let summary = destination.finish(index)?.summary();
    if let Some(shipped) = shipped.filter(|_| is_own) {
        shipped.advance(&new.export, renewals);
    }
    Ok(summary)
}

impl<'a> Side<'a> {
    fn new(metadata: &'a Metadata, checkpoint: Option<&str>, order: &Order) -> Result<Self> {
        let state = metadata.choose_checkpoint(checkpoint);
        let state =
            state.map_err(|why| Error::Refused(format!("the workspace '{}' {why}", metadata.name)))?;
        let describe = |saved: &SavedVariable| {
            let variable = &saved.declaration.variable;
            (
                variable.name.clone(),
                Exported {
                    dtype: order.precision.type_of(variable.dtype),
                    shape: variable.shape.clone(),
                    listed: variable.is_elastic,
                    fill: lists::fill(variable, |bytes| _ = order.precision.round(variable.dtype, bytes, 0)),
                },
            )
        };
        let variables: BTreeMap<_, _> = order.selection.of(state).into_iter().map(describe).collect();
        let bytes: usize = variables.values().map(|it| it.rows() * it.row_bytes()).sum();
        if !FILE_SIZES.contains(&order.file_bytes) || bytes / order.file_bytes > MOST_FILES {
            return Err(Error::Refused(format!(
                "a file's size must be from {} to {} bytes and make at most {MOST_FILES} files, and {} does not",
                FILE_SIZES.start(),
                FILE_SIZES.end(),
                order.file_bytes
            )));
        }
        let export = Export {
            workspace: metadata.name.clone(),
            checkpoint: state.id(),
            step: state.step.0,
            digest: state.digest(&metadata.folder).to_string(),
            files: index::lay_out(&variables, order.file_bytes),
            variables,
            lists: Vec::new(),
        };
        Ok(Self { state, export })
    }

    fn compare(&self, old: &Self, file: &File, parts: &mut Parts) -> Vec<Comparison<'a>> {
        let comparison = |slice: &index::Slice| {
            let (name, new) = (&slice.variable, saved(self.state, &slice.variable));
            let before = old
                .state
                .variable(name)
                .filter(|it| it.declaration.variable.ty() == new.declaration.variable.ty());
            let before = before.filter(|_| old.export.variables.get(name).is_some_and(|it| !it.listed));
            Comparison {
                new: parts.stack(new, slice.rows.clone()),
                old: before.map(|before| parts.stack(before, slice.rows.clone())),
                is_same_variable: before
                    .is_some_and(|it| it.declaration.variable.init == new.declaration.variable.init),
            }
        };
        file.slices.iter().map(comparison).collect()
    }
}

fn saved<'a>(state: &'a SavedState, name: &str) -> &'a SavedVariable {
    state.variable(name).expect("it was selected from this checkpoint")
}

/// Those of a stack whose exported rows are these bytes.
fn terms_of(stack: &Stack, bytes: &[u8]) -> Vec<Checksum> {
    Checksum::terms(stack.rows.start, bytes.len() / stack.rows.len().max(1), bytes).collect()
}

impl Writer<'_> {
    fn write_whole(&self, side @ Side { state, export }: &Side) -> Result<Index> {
        let mut parts = Parts::default();
        let mut stacks_of = |file: &File| {
            Vec::from_iter(
                file.slices.iter().map(|it| parts.stack(saved(state, &it.variable), it.rows.clone())),
            )
        };
        let jobs = export.files.iter().map(|file| (file, stacks_of(file))).collect();
        drop(parts);
        let write = |(file, stacks): (&File, Vec<Stack>)| {
            let header = export.place(file).header;
            let mut bytes = Vec::with_capacity(
                header.len() + stacks.iter().map(|it| it.rows.len() * it.row_bytes()).sum::<usize>(),
            );
            bytes.extend(header);
            for (slice, stack) in file.slices.iter().zip(stacks) {
                let start = bytes.len();
                self.append_rows(&stack, &mut bytes)?;
                if let Some(terms) = self.shipped.and_then(|it| it.terms(slice)) {
                    terms.get_or_init(|| terms_of(&stack, &bytes[start..]));
                }
            }
            let checksums = export.checksums_in(file, &bytes);
            Ok((File { name: self.destination.write(&file.name, bytes)?, ..file.clone() }, checksums))
        };
        let (files, checksums) = self.progress.run(jobs, write)?.into_iter().unzip();
        let (lists, _) = self.write_lists(None, side)?;
        Ok(Index::of_export(Export { files, lists, ..export.clone() }, checksums))
    }

    fn write_delta<'s>(&self, old: &Side<'s>, new: &Side<'s>, renewals: &mut Vec<Renewal>) -> Result<Index> {
        let mut parts = Parts::default();
        let jobs =
            Vec::from_iter(new.export.files.iter().map(|it| new.compare(old, it, &mut parts)).enumerate());
        drop(parts);
        let early =
            Early::of(jobs.iter().flat_map(|it| &it.1).filter_map(|it| Some((it.old.as_ref()?, &it.new))));
        let write = |(target, comparisons)| {
            let mut renewals = Vec::new();
            Ok((self.write_patch(&old.export, &new.export, target, comparisons, &mut renewals)?, renewals))
        };
        let written = std::thread::scope(|scope| {
            scope.spawn(|| self.reader.read_early(early));
            self.progress.run(jobs, write)
        });
        let (files, renewed): (Vec<_>, Vec<_>) = written?.into_iter().unzip();
        renewals.extend(renewed.into_iter().flatten());
        let files = files.into_iter().flatten().collect();
        let dropped = old.export.variables.keys().filter(|name| !new.export.variables.contains_key(*name));
        let (lists, changes) = self.write_lists(Some(old), new)?;
        let delta =
            Delta { dropped: dropped.cloned().collect(), base: old.export.clone(), files, lists: changes };
        Ok(Index::of_delta(Export { lists, ..new.export.clone() }, delta))
    }

    /// Gives the lists of the new export, and those of the delta to it. It writes the latter if there is an old one, and else the former.
    fn write_lists<'s>(&self, old: Option<&Side<'s>>, new: &Side<'s>) -> Result<(Vec<List>, Vec<List>)> {
        let (mut parts, mut jobs) = (Parts::default(), Vec::new());
        for (name, variable) in new.export.variables.iter().filter(|(_, it)| it.listed) {
            let old = old.filter(|old| old.export.variables.get(name) == Some(variable));
            for rows in lists::spans(variable, self.file_bytes) {
                let mut stack = |side: &Side<'s>| parts.stack(saved(side.state, name), rows.clone());
                jobs.push((variable, old.map(&mut stack), stack(new)));
            }
        }
        drop(parts);
        let store = |(list, bytes): (List, Vec<u8>)| -> Result<List> {
            Ok(List { name: self.destination.write(&list.name, bytes)?, ..list })
        };
        let write = |(variable, before, after): (&Exported, Option<Stack>, Stack)| {
            let slice = index::Slice { variable: after.variable.name.clone(), rows: after.rows.clone() };
            let rows = self.listed(&after)?;
            let whole = rows.encode(&slice, variable);
            if old.is_none() {
                return Ok((whole.map(store).transpose()?, None));
            }
            let list = whole.as_ref().map(|(list, _)| list.clone());
            let patch = match before {
                Some(before) => rows.changes_from(&self.listed(&before)?).encode(&slice, variable),
                None => whole.map(|(list, bytes)| (List { replaces: true, ..list }, bytes)),
            };
            Ok((list, patch.map(store).transpose()?))
        };
        let written = if jobs.is_empty() { Vec::new() } else { self.progress.run(jobs, write)? };
        let (lists, changes): (Vec<_>, Vec<_>) = written.into_iter().unzip();
        Ok((lists.into_iter().flatten().collect(), changes.into_iter().flatten().collect()))
    }

    fn listed(&self, stack: &Stack) -> Result<Listed> {
        let (ids, mut values) = (self.reader.written(stack)?, Vec::new());
        self.reader.gather(stack, &ids, Use::Shipping, &mut values)?;
        self.round(stack, &mut values, 0)?;
        Ok(Listed { ids, values, gone: Vec::new() })
    }

    /// Writes the changes to one file of the new export, if there are any.
    fn write_patch(
        &self,
        old: &Export,
        new: &Export,
        target: usize,
        comparisons: Vec<Comparison>,
        renewals: &mut Vec<Renewal>,
    ) -> Result<Option<Patch>> {
        let (mut id_tensors, mut row_tensors, mut all_ids, mut all_rows) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let (mut count, mut replacements) = (0, BTreeMap::new());
        for (slice, comparison) in new.files[target].slices.iter().zip(comparisons) {
            let (name, mut rows) = (&comparison.new.variable.name, comparison.new.rows.len());
            if let Some(before) = &comparison.old {
                let (changed, replacement) =
                    self.append_changes(slice, before, &comparison, &mut all_rows)?;
                if changed.is_empty() {
                    continue;
                }
                rows = changed.len();
                replacements.insert(name.clone(), replacement);
                id_tensors.push((format!("{name}.ids"), Type::Int64, vec![rows]));
                all_ids.extend(changed.iter().flat_map(|(id, _)| id.to_le_bytes()));
                if self.shipped.is_some_and(|it| it.terms(slice).is_some()) {
                    renewals.push((slice.clone(), Some(changed)));
                }
            } else {
                renewals.push((slice.clone(), None));
                let (start, width) = (all_rows.len(), new.variables[name].row_bytes());
                self.append_rows(&comparison.new, &mut all_rows)?;
                let checksum = Checksum::of(comparison.new.rows.start, width, &all_rows[start..]);
                replacements.insert(name.clone(), Replacement { old: None, new: checksum });
            }
            count += rows as u64;
            row_tensors.push((
                format!("{name}.rows"),
                new.variables[name].dtype,
                new.variables[name].shape_of(rows),
            ));
        }
        if row_tensors.is_empty() {
            return Ok(None);
        }
        let notes =
            json!({"checkpoint": new.checkpoint, "since": old.checkpoint, "workspace": new.workspace});
        let bytes = [header(id_tensors.into_iter().chain(row_tensors), notes), all_ids, all_rows].concat();
        let name = format!("{}.delta{ENDING}", new.files[target].name.trim_end_matches(ENDING));
        let (size, checksum) = (bytes.len() as u64, hash(&bytes));
        let name = self.destination.write(&name, bytes)?;
        Ok(Some(Patch { name, target, rows: count, bytes: size, checksum, replacements }))
    }

    /// Adds the rows whose exported bytes differ to `bytes`. Gives their ids and new terms, and their checksums before and after.
    fn append_changes(
        &self,
        slice: &index::Slice,
        old: &Stack,
        Comparison { new, is_same_variable, .. }: &Comparison,
        bytes: &mut Vec<u8>,
    ) -> Result<(Vec<(i64, Checksum)>, Replacement)> {
        let suspects = match is_same_variable {
            true => self.reader.suspects(old, new)?,
            false => new.rows.clone().map(|row| row as i64).collect(),
        };
        let terms = if suspects.is_empty() { None } else { self.remembered(slice, old)? };
        let (mut changed, mut before, mut after) = (Vec::new(), Vec::new(), Vec::new());
        let (mut old_sum, mut new_sum) = (Checksum::default(), Checksum::default());
        for ids in suspects.chunks(COMPARED_BYTES.div_ceil(new.row_bytes().max(1))) {
            self.reader.gather(new, ids, Use::Shipping, &mut after)?;
            self.round(new, &mut after, 0)?;
            let width = (after.len() / ids.len()).max(1);
            if terms.is_none() {
                self.gather_old(old, ids, (&after, width), &mut before)?;
            }
            for (at, (&id, row)) in ids.iter().zip(after.chunks_exact(width)).enumerate() {
                let old_term = match terms {
                    Some(terms) => terms[id as usize - slice.rows.start],
                    None if before[at * width..][..width] == *row => continue,
                    None => Checksum::term(id as usize, &before[at * width..][..width]),
                };
                let new_term = Checksum::term(id as usize, row);
                if terms.is_none() || new_term != old_term {
                    changed.push((id, new_term));
                    (old_sum, new_sum) = (old_sum.plus(old_term), new_sum.plus(new_term));
                    bytes.extend_from_slice(row);
                }
            }
        }
        Ok((changed, Replacement { old: Some(old_sum), new: new_sum }))
    }

    /// The terms of a slice's old rows, if they are to be remembered. The first delta of a series reads the slice for them.
    fn remembered(&self, slice: &index::Slice, old: &Stack) -> Result<Option<&[Checksum]>> {
        let Some(terms) = self.shipped.and_then(|it| it.terms(slice)) else { return Ok(None) };
        if terms.get().is_none() {
            let mut bytes = vec![0; old.rows.len() * old.row_bytes()];
            self.reader.fill(old, 0, &mut bytes)?;
            self.precision.round(old.variable.dtype, &mut bytes, 0);
            terms.get_or_init(|| terms_of(old, &bytes));
        }
        Ok(terms.get().map(Vec::as_slice))
    }

    /// Makes `before` the exported bytes of these rows in the old checkpoint. Those that differ from `after` may be unchecked: they
    /// are never shipped, and `apply` compares them with its base.
    ///
    /// Rule: a row is left out of a delta only on the evidence of parts whose checksums have been checked.
    fn gather_old(
        &self,
        old: &Stack,
        ids: &[i64],
        (after, width): (&[u8], usize),
        before: &mut Vec<u8>,
    ) -> Result<()> {
        let gather = |ids: &[i64], purpose, rows: &mut Vec<u8>| -> Result<bool> {
            let is_checked = self.reader.gather(old, ids, purpose, rows)?;
            self.precision.round(old.variable.dtype, rows, 0);
            Ok(is_checked)
        };
        if gather(ids, Use::Comparing, before)? {
            return Ok(());
        }
        let pairs = before.chunks_exact(width).zip(after.chunks_exact(width)).enumerate();
        let (same, mut checked) =
            (Vec::from_iter(pairs.filter(|(_, (a, b))| a == b).map(|it| it.0)), Vec::new());
        gather(&Vec::from_iter(same.iter().map(|&at| ids[at])), Use::Shipping, &mut checked)?;
        for (at, row) in same.into_iter().zip(checked.chunks_exact(width)) {
            before[at * width..][..width].copy_from_slice(row);
        }
        Ok(())
    }

    fn append_rows(&self, stack: &Stack, bytes: &mut Vec<u8>) -> Result<()> {
        let start = bytes.len();
        bytes.resize(start + stack.rows.len() * stack.row_bytes(), 0);
        self.reader.fill(stack, 0, &mut bytes[start..])?;
        self.round(stack, bytes, start)
    }

    fn round(&self, stack: &Stack, bytes: &mut Vec<u8>, start: usize) -> Result<()> {
        let Some(value) = self.precision.round(stack.variable.dtype, bytes, start) else { return Ok(()) };
        let name = &stack.variable.name;
        Err(Error::Refused(format!(
            "'{name}' has the value {value}, which is too large for float16: use bfloat16, or leave it out"
        )))
    }
}
