//! Recognizes the rows of files that have been read in other files, whatever their names, sizes and order of rows.
//!
//! A *sample* is a hash of each of a few rows, over a few columns. A file has one of its first rows, which show by their order, and one of its
//! rarest, which show in any order. The top half of a hash is that of the first column alone, so a search reads the others only where that one matches.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use stepwise_graph::ops::Column;
use twox_hash::XxHash3_64;

use crate::column::Values;
use crate::file::ParquetFile;
use crate::survey::for_each_file;
use crate::{Result, Roots};

/// The rows in a data file's sample.
const SAMPLE_ROWS: u64 = 8;
/// A data file's rarest rows are chosen among this many of its first.
const CANDIDATE_ROWS: u64 = 4096;
/// The most rows of a data file that are searched for samples at once.
const SEARCHED_ROWS: u64 = 1 << 20;
/// How many distinct rows are counted, to tell how often rows of new data files are equal by chance.
const COUNTED_ROWS: usize = 4096;
/// A data file's sample counts as found if unrelated rows would match it as well with at most this probability.
const COINCIDENCE: f64 = 1e-8;
/// The most samples of data files whose evidence is taken together.
const MOST_POOLED_SAMPLES: usize = 16;

/// The two samples of each file, end to end. They are empty if the file cannot be decoded, which the step that reads it will report.
pub fn sample(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: Arc<[Column]>,
) -> Result<Vec<Vec<u64>>> {
    for_each_file(roots, folder, names, move |roots, place, _| {
        let file = ParquetFile::new(roots.open(&place)?, place, |_| ())?;
        let mut commonness = vec![1.0; file.rows.min(CANDIDATE_ROWS) as usize];
        let rows = 0..commonness.len() as u64;
        let weigh = |column: &Column, values: &Values| weigh_rows(&mut commonness, column, values);
        let hashes = hash_rows(&file, &columns, rows, |_| true, weigh)?;
        let mut rows = Vec::from_iter(commonness.into_iter().zip(hashes));
        if let Some(later) = rows.get_mut(SAMPLE_ROWS as usize..) {
            later.sort_by(|a, b| a.0.total_cmp(&b.0));
        }
        Ok(rows.into_iter().map(|(_, hash)| hash).take(2 * SAMPLE_ROWS as usize).collect())
    })
}

/// Multiplies each row's figure by the number of rows that have its value in this column.
fn weigh_rows(commonness: &mut [f64], column: &Column, values: &Values) {
    let mut counts = HashMap::<_, f64>::new();
    (0..commonness.len()).for_each(|row| *counts.entry(values.row(column, row)).or_default() += 1.0);
    commonness.iter_mut().enumerate().for_each(|(row, it)| *it *= counts[values.row(column, row)]);
}

/// The name of a file that holds rows of one of the samples, if those are in the files by more than chance.
pub fn find_sampled(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: Arc<[Column]>,
    samples: Vec<Vec<u64>>,
) -> Result<Option<String>> {
    let keys: HashSet<u64> = samples.iter().flatten().map(|hash| hash >> 32).collect();
    let tally = Arc::new(Mutex::new(Tally::new(samples)));
    let shared = tally.clone();
    for_each_file(roots, folder, names, move |roots, place, name| {
        let file = ParquetFile::new(roots.open(&place)?, place, |_| ())?;
        for start in (0..file.rows).step_by(SEARCHED_ROWS as usize) {
            // The stretches overlap, so that each run of a sample's length lies whole in one of them.
            let rows = start..file.rows.min(start + SEARCHED_ROWS + SAMPLE_ROWS);
            let hashes = hash_rows(&file, &columns, rows, |key| keys.contains(&key), |_, _| ())?;
            if hashes.is_empty() {
                break;
            }
            let own = &hashes[..hashes.len().min(SEARCHED_ROWS as usize)];
            let hits = Vec::from_iter((0..own.len()).filter(|&row| keys.contains(&(own[row] >> 32))));
            let mut tally = shared.lock().expect("counting does not panic");
            tally.count(own);
            hits.into_iter().for_each(|row| tally.note_hit(&name, &hashes[row..]));
        }
        Ok(())
    })?;
    Ok(tally.lock().expect("counting does not panic").holder())
}

/// The rows' hashes, which are of the first column alone unless one of those `is_sought`.
fn hash_rows(
    file: &ParquetFile,
    columns: &[Column],
    rows: Range<u64>,
    is_sought: impl Fn(u64) -> bool,
    mut visit: impl FnMut(&Column, &Values),
) -> Result<Vec<u64>> {
    let mut hashes = vec![0; (rows.end - rows.start) as usize];
    for (at, column) in columns.iter().enumerate() {
        let mut values = [Values::default()];
        match file.read_columns(rows.clone(), &columns[at..=at], &mut values) {
            Err(error) if error.is_transient() => return Err(error),
            Err(_) => return Ok(Vec::new()),
            Ok(()) => {}
        }
        visit(column, &values[0]);
        for (row, hash) in hashes.iter_mut().enumerate() {
            *hash ^= XxHash3_64::oneshot_with_seed(*hash, values[0].row(column, row))
                >> if at == 0 { 0 } else { 32 };
        }
        if at == 0 && !hashes.iter().any(|hash| is_sought(hash >> 32)) {
            break;
        }
    }
    Ok(hashes)
}

/// What a search has seen so far.
struct Tally {
    /// Each sample, and whether its rows have been seen together and in order.
    samples: BTreeMap<Vec<u64>, bool>,
    /// For each row of a sample, how often it has been seen, and the first by name of the files that it was seen in.
    hits: HashMap<u64, (u64, String)>,
    /// How often each of the least hashes has been seen. They are a uniform sample of the distinct rows.
    least: BTreeMap<u64, u64>,
    rows: u64,
}

impl Tally {
    fn new(samples: Vec<Vec<u64>>) -> Self {
        let hits = samples.iter().flatten().map(|&hash| (hash, Default::default())).collect();
        Self {
            samples: samples
                .iter()
                .flat_map(|it| it.chunks(SAMPLE_ROWS as usize))
                .map(|it| (it.to_vec(), false))
                .collect(),
            hits,
            least: BTreeMap::new(),
            rows: 0,
        }
    }

    fn count(&mut self, hashes: &[u64]) {
        self.rows += hashes.len() as u64;
        let mut bound = u64::MAX;
        for &hash in hashes {
            if hash < bound {
                *self.least.entry(hash).or_default() += 1;
                if self.least.len() > COUNTED_ROWS {
                    bound = self.least.pop_last().expect("it is not empty").0;
                }
            }
        }
    }

    /// Notes the first of these rows, which follow each other in the file.
    fn note_hit(&mut self, file: &str, hashes: &[u64]) {
        let Some((count, holder)) = self.hits.get_mut(&hashes[0]) else { return };
        if *count == 0 || file < holder.as_str() {
            *holder = file.into();
        }
        *count += 1;
        for length in 1..=hashes.len().min(SAMPLE_ROWS as usize) {
            if let Some(is_in_order) = self.samples.get_mut(&hashes[..length]) {
                *is_in_order = true;
            }
        }
    }

    fn holder(&self) -> Option<String> {
        // By Good and Turing's estimate, an unrelated row is seen exactly once as often as a row here has exactly one twin.
        let rows_seen = |times| self.least.values().filter(|&&it| it == times).sum::<u64>() as f64;
        let once = (rows_seen(2) + 2.0) / (rows_seen(1) + rows_seen(2) + 2.0);
        let rows = self.rows as f64;
        let mut nearly_whole = Vec::new();
        for (sample, &is_in_order) in &self.samples {
            let hits = sample.iter().map(|hash| &self.hits[hash]);
            let Some((_, holder)) = hits.filter(|(count, _)| *count > 0).min() else { continue };
            let in_order = rows * sample.iter().map(|hash| self.hits[hash].0 as f64 / rows).product::<f64>();
            let singles = sample.iter().filter(|hash| self.hits[hash].0 == 1).collect::<HashSet<_>>().len();
            let in_any_order = chance_of(singles, sample.len(), once);
            if in_any_order < COINCIDENCE || (is_in_order && in_order < COINCIDENCE) {
                return Some(holder.clone());
            }
            nearly_whole.extend((4 * singles as u64 >= 3 * SAMPLE_ROWS).then_some((in_any_order, holder)));
        }
        // Where rows often repeat, no one sample is proof. But a compaction holds several.
        nearly_whole.sort_by(|a, b| a.0.total_cmp(&b.0));
        let all = self.samples.len();
        let mut counted = (1..=MOST_POOLED_SAMPLES).zip(nearly_whole);
        let proof =
            counted.find(|&(count, (chance, _))| chance_of(count, all, chance) < COINCIDENCE * all as f64);
        proof.map(|(_, (_, holder))| holder.clone())
    }
}

/// A bound on the probability that at least so many of some tries succeed, if each does so with this chance.
fn chance_of(successes: usize, tries: usize, chance: f64) -> f64 {
    (0..successes).map(|at| chance * (tries - at) as f64 / (at + 1) as f64).product()
}
