//! Recognizes the rows of one file in others, whatever their names, sizes and order of rows.
//!
//! A file's *sample* has its *witnesses*, which are hashes of a few rare rows over all of a dataset's columns, and the sum of the hashes
//! of all its rows over the two leading columns. Neither depends on the order in which a copy has the rows. The top bits of a hash
//! are those of the leading columns alone, so a search reads the others only where those match.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use stepwise_graph::ops::Column;
use twox_hash::XxHash3_64;

use crate::column::Values;
use crate::file::ParquetFile;
use crate::survey::for_each_file;
use crate::{Result, Roots};

/// The most witnesses in a data file's sample.
const WITNESSES: usize = 32;
/// A data file's witnesses are chosen among this many of its first rows.
const CANDIDATE_ROWS: u64 = 4096;
/// The most rows of a data file that are searched for witnesses at once.
const SEARCHED_ROWS: u64 = 1 << 17;
/// How many distinct rows are counted, to tell how often rows of new data files are equal by chance.
const COUNTED_ROWS: usize = 4096;
/// A data file's sample counts as found if unrelated rows would match it as well with at most this probability.
const COINCIDENCE: f64 = 1e-8;
/// However common a row is, many unrelated rows hold it exactly once, or any given number of times, with at most this probability.
const MOST_CHANCE_OF_ONCE: f64 = 1.0 / std::f64::consts::E;
/// The top bits of a row's hash that its first column decides.
const FIRST_COLUMN_BITS: u32 = 28;
/// The top bits of a row's hash that its two leading columns decide.
const LEADING_BITS: u32 = 48;

/// What is kept of a file's rows: the sum of their hashes, or 0 if they have not all been read, and the witnesses.
pub type Sample = (u64, Vec<u64>);

/// The witnesses of each file. One that cannot be decoded has none, and the step that reads it will say why.
pub fn witnesses(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: Arc<[Column]>,
) -> Result<Vec<Vec<u64>>> {
    for_each_file(roots, folder, names, move |roots, place, _| {
        let file = ParquetFile::new(roots.open(&place)?, place, |_| ())?;
        unless_undecodable(rarest_rows(&file, &columns))
    })
}

fn unless_undecodable<T: Default>(outcome: Result<T>) -> Result<T> {
    outcome.or_else(|error| if error.is_transient() { Err(error) } else { Ok(T::default()) })
}

fn rarest_rows(file: &ParquetFile, columns: &[Column]) -> Result<Vec<u64>> {
    // Each row's hash, after the sum of the logarithms of how many rows have each of its values.
    let mut rows = vec![(0.0, 0); file.rows.min(CANDIDATE_ROWS) as usize];
    for (at, column) in columns.iter().enumerate() {
        let values = hash_values(file, column, 0..rows.len() as u64)?;
        let mut counts = HashMap::<u64, f64>::new();
        values.iter().for_each(|&value| *counts.entry(value).or_default() += 1.0);
        for (row, value) in rows.iter_mut().zip(values) {
            *row = (row.0 + counts[&value].ln(), with_column(row.1, at, value));
        }
    }
    rows.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    rows.dedup();
    Ok(rows.into_iter().map(|(_, hash)| hash).take(WITNESSES).collect())
}

fn hash_values(file: &ParquetFile, column: &Column, rows: Range<u64>) -> Result<Vec<u64>> {
    let (mut values, count) = ([Values::default()], rows.end - rows.start);
    match file.read_columns(rows.clone(), std::slice::from_ref(column), &mut values) {
        Ok(()) => {
            Ok((0..count as usize).map(|row| XxHash3_64::oneshot(values[0].row(column, row))).collect())
        }
        // So many long rows may only be too large to decode at once.
        Err(error) if !error.is_transient() && count > CANDIDATE_ROWS => {
            drop(values);
            let middle = rows.start + count / 2;
            Ok([hash_values(file, column, rows.start..middle)?, hash_values(file, column, middle..rows.end)?]
                .concat())
        }
        Err(error) => Err(error),
    }
}

/// A row's hash, once it has taken in the hash of its value in the column with this index.
fn with_column(hash: u64, at: usize, value: u64) -> u64 {
    let settled = [0, FIRST_COLUMN_BITS].get(at).copied().unwrap_or(LEADING_BITS);
    hash ^ XxHash3_64::oneshot_with_seed(hash, &value.to_le_bytes()) >> settled
}

fn top(hash: u64, bits: u32) -> u64 {
    hash >> (u64::BITS - bits)
}

/// Searches new files for the rows of other files. The first `samples` are those of the new files themselves, in order.
///
/// Gives each new file's sum, and if any holds another file's rows, its index and that of the other's sample.
pub fn find_copy(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: Arc<[Column]>,
    samples: Vec<Sample>,
) -> Result<(Vec<u64>, Option<[usize; 2]>)> {
    let search = Arc::new(Search::new(samples));
    let together = Arc::new(Mutex::new(Tally::default()));
    let indices: HashMap<_, _> = names.iter().cloned().zip(0..).collect();
    let shared = (search.clone(), together.clone());
    let searched = for_each_file(roots, folder, names, move |roots, place, name| {
        let ((search, together), at) = (&shared, indices[&name]);
        let file = ParquetFile::new(roots.open(&place)?, place, |_| ())?;
        let tally = unless_undecodable(search.tally(&file, at, &columns))?;
        let own: HashMap<_, _> = search.samples[at].1.iter().map(|&it| (it, tally.times(it))).collect();
        let touched: HashSet<_> = tally.hits.keys().flat_map(|it| &search.owners[it]).copied().collect();
        let chance = tally.chance_of_once();
        let held =
            touched.into_iter().filter(|&it| it != at && tally.holds(&search.samples[it], chance)).min();
        together.lock().expect("counting does not panic").add(&tally);
        Ok((tally.sum, own, held.map(|sample| [at, sample])))
    })?;
    // A file's rows may also have been dealt out among several.
    let together = together.lock().expect("counting does not panic");
    let chance = together.chance_of_once();
    let dealt = search.samples.iter().enumerate().find_map(|(at, sample)| {
        let is_held = searched.get(at).map_or_else(
            || together.holds(sample, chance),
            |(_, own, _)| is_proof(&sample.1, |it| together.times(it) == own[&it] + 1, MOST_CHANCE_OF_ONCE),
        );
        let holders = sample.1.iter().filter_map(|it| together.hits.get(it)).flat_map(|hit| hit.files);
        Some([holders.filter(|&file| is_held && file != at).min()?, at])
    });
    let copy = searched.iter().find_map(|it| it.2).or(dealt);
    Ok((searched.into_iter().map(|it| it.0).collect(), copy))
}

/// What is sought.
struct Search {
    samples: Vec<Sample>,
    /// The samples that have each witness.
    owners: HashMap<u64, Vec<usize>>,
    /// The top bits of the witnesses, for their first column and for their leading ones.
    firsts: HashSet<u64>,
    leads: HashSet<u64>,
}

impl Search {
    fn new(samples: Vec<Sample>) -> Self {
        let mut owners = HashMap::<u64, Vec<usize>>::new();
        for (at, (_, witnesses)) in samples.iter().enumerate() {
            witnesses.iter().for_each(|&witness| owners.entry(witness).or_default().push(at));
        }
        let tops = |bits| owners.keys().map(|&hash| top(hash, bits)).collect();
        Self { firsts: tops(FIRST_COLUMN_BITS), leads: tops(LEADING_BITS), samples, owners }
    }

    fn tally(&self, file: &ParquetFile, index: usize, columns: &[Column]) -> Result<Tally> {
        let take_in = |hashes: &mut [u64], start: u64, wanted: Range<usize>| -> Result<()> {
            for at in wanted.take_while(|&at| at < columns.len()) {
                let values = hash_values(file, &columns[at], start..start + hashes.len() as u64)?;
                hashes.iter_mut().zip(values).for_each(|(hash, value)| *hash = with_column(*hash, at, value));
            }
            Ok(())
        };
        let mut tally = Tally::default();
        for start in (0..file.rows).step_by(SEARCHED_ROWS as usize) {
            let mut hashes = vec![0; SEARCHED_ROWS.min(file.rows - start) as usize];
            take_in(&mut hashes, start, 0..2)?;
            let mut suspects = Vec::new();
            for (row, &hash) in hashes.iter().enumerate() {
                tally.sum = tally.sum.wrapping_add(hash);
                tally.count(hash, 1);
                if self.firsts.contains(&top(hash, FIRST_COLUMN_BITS)) {
                    tally.firsts.insert(top(hash, FIRST_COLUMN_BITS));
                    suspects.extend(self.leads.contains(&top(hash, LEADING_BITS)).then_some(row));
                }
            }
            let (Some(&first), Some(&last)) = (suspects.first(), suspects.last()) else { continue };
            take_in(&mut hashes[first..=last], start + first as u64, 2..columns.len())?;
            for hash in suspects.into_iter().map(|row| hashes[row]).filter(|it| self.owners.contains_key(it))
            {
                tally.note(hash, Hit { times: 1, files: [index; 2] });
            }
        }
        Ok(tally)
    }
}

/// How often a witness has been seen, and the first and the last file that it was seen in.
#[derive(Clone, Copy)]
struct Hit {
    times: u64,
    files: [usize; 2],
}

/// What a search has seen, in one file or in all.
#[derive(Default)]
struct Tally {
    sum: u64,
    hits: HashMap<u64, Hit>,
    /// The values of witnesses that the first column has had.
    firsts: HashSet<u64>,
    /// How often each of the least hashes has been seen. They are a uniform sample of the distinct rows.
    least: BTreeMap<u64, u64>,
}

impl Tally {
    fn count(&mut self, hash: u64, times: u64) {
        if self.least.len() < COUNTED_ROWS || self.least.last_key_value().is_some_and(|it| hash <= *it.0) {
            *self.least.entry(hash).or_default() += times;
            if self.least.len() > COUNTED_ROWS {
                self.least.pop_last();
            }
        }
    }

    fn note(&mut self, witness: u64, new: Hit) {
        let hit = self.hits.entry(witness).or_insert(Hit { times: 0, ..new });
        hit.times += new.times;
        hit.files = [hit.files[0].min(new.files[0]), hit.files[1].max(new.files[1])];
    }

    fn add(&mut self, other: &Self) {
        self.sum = self.sum.wrapping_add(other.sum);
        self.firsts.extend(&other.firsts);
        other.hits.iter().for_each(|(&witness, &hit)| self.note(witness, hit));
        other.least.iter().for_each(|(&hash, &times)| self.count(hash, times));
    }

    fn times(&self, witness: u64) -> u64 {
        self.hits.get(&witness).map_or(0, |hit| hit.times)
    }

    /// By Good and Turing's estimate, an unrelated row is seen exactly once as often as a row here has exactly one twin.
    fn chance_of_once(&self) -> f64 {
        let rows_seen = |times| self.least.values().filter(|&&it| it == times).sum::<u64>() as f64;
        ((rows_seen(2) + 2.0) / (rows_seen(1) + rows_seen(2) + 2.0)).min(MOST_CHANCE_OF_ONCE)
    }

    fn holds(&self, (sum, witnesses): &Sample, chance_of_once: f64) -> bool {
        // A copy may lack rows, but changes none. If an id is here with other values, ids come back, and so may whole rows.
        let is_changed = |&it: &u64| self.times(it) == 0 && self.firsts.contains(&top(it, FIRST_COLUMN_BITS));
        let chance = if witnesses.iter().any(is_changed) { MOST_CHANCE_OF_ONCE } else { chance_of_once };
        // A row that repeats is evidence if every row is here just as often, as the sum shows, or if all were copied several times.
        let mut times = Vec::from_iter(witnesses.iter().map(|&it| self.times(it)));
        times.sort_unstable();
        let copies = times.get(times.len() / 2).map_or(1, |&median| median.max(1));
        is_proof(witnesses, |it| self.times(it) == 1 || (self.times(it) > 1 && *sum == self.sum), chance)
            || is_proof(witnesses, |it| self.times(it) == copies, MOST_CHANCE_OF_ONCE)
    }
}

/// Whether most of the witnesses match, and more than would if each did so by this chance.
fn is_proof(witnesses: &[u64], matches: impl Fn(u64) -> bool, chance: f64) -> bool {
    let (tries, found) = (witnesses.len(), witnesses.iter().filter(|&&it| matches(it)).count());
    let bound: f64 = (0..found).map(|at| chance * (tries - at) as f64 / (at + 1) as f64).product();
    2 * found >= tries && bound < COINCIDENCE
}
