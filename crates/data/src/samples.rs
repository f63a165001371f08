//! Recognizes the rows of one file in others, whatever their names, sizes and order of rows.
//!
//! A file's *sample* has its *witnesses*, which are hashes of a few rare rows over all of a dataset's columns, and the sum of the hashes
//! of all its rows over the two leading columns. Neither depends on the order in which a copy has the rows. The top bits of a hash
//! are those of the leading columns alone, so a search reads the others only where those match.
//!
//! Where all rows are common, none is a witness of anything. So a sample also has the file's *run*, a hash of its first rows in order.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use stepwise_graph::ops::Column;
use twox_hash::XxHash3_64;

use crate::column::Values;
use crate::file::ParquetFile;
use crate::survey::for_each_file;
use crate::{Result, Roots, pieces};

/// The most witnesses in a data file's sample.
const WITNESSES: usize = 32;
/// How many columns of a data file's first rows the client reads at once, to sample them.
const COLUMNS_AT_ONCE: usize = 8;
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

/// A data file's run is sought by the leading columns of this many rows.
const RUN_START_ROWS: usize = 64;
/// How many places in a data file are compared with runs in full. Rows that come round in a cycle could begin one anywhere.
const MOST_RUNS_COMPARED: usize = 64;
/// A row that is a witness of more files than this is evidence for no more of them, so common rows do not cost a search every sample.
const MOST_OWNERS: usize = 256;

/// What is kept of a file's rows: the sum of their hashes, or 0 if they have not all been read, and what `witnesses` gives.
pub type Sample = (u64, Vec<u64>);

/// Two words for each file's run, and then its witnesses. One that cannot be decoded has none, and the step that reads it will say why.
pub fn witnesses(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: Arc<[Column]>,
) -> Result<Vec<Vec<u64>>> {
    for_each_file(roots, folder, names, move |roots, place, _| {
        let file = ParquetFile::new(roots.open(&place)?, |_| ())?;
        unless_undecodable(rarest_rows(&file, &columns))
    })
}

fn unless_undecodable<T: Default>(outcome: Result<T>) -> Result<T> {
    outcome.or_else(|error| if error.is_transient() { Err(error) } else { Ok(T::default()) })
}

fn rarest_rows(file: &ParquetFile, columns: &[Column]) -> Result<Vec<u64>> {
    // Each row's hash, after the sum of the logarithms of how many rows have each of its values.
    let mut rows = vec![(0.0, 0); file.rows.min(CANDIDATE_ROWS) as usize];
    let hashes = columns.chunks(COLUMNS_AT_ONCE).map(|some| hash_columns(file, some, 0..rows.len() as u64));
    for (at, values) in hashes.collect::<Result<Vec<_>>>()?.into_iter().flatten().enumerate() {
        let mut counts = HashMap::<u64, f64>::new();
        values.iter().for_each(|&value| *counts.entry(value).or_default() += 1.0);
        for (row, value) in rows.iter_mut().zip(values) {
            *row = (row.0 + counts[&value].ln(), with_column(row.1, at, value));
        }
    }
    let hashes = Vec::from_iter(rows.iter().map(|row| row.1));
    let start = &hashes[..hashes.len().min(RUN_START_ROWS)];
    // Sorting makes stretches of equal rows, in unrelated files too.
    let changes = start.windows(2).filter(|it| top(it[0], LEADING_BITS) != top(it[1], LEADING_BITS)).count();
    let run = match 4 * changes >= RUN_START_ROWS && start.len() == RUN_START_ROWS {
        true => [start.iter().fold(0, |rolling, &hash| rolled(rolling, hash)), whole_run(&hashes)],
        false => [0; 2],
    };
    rows.sort_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    rows.dedup();
    Ok(run.into_iter().chain(rows.into_iter().map(|(_, hash)| hash).take(WITNESSES)).collect())
}

/// A hash of the leading columns of the last `RUN_START_ROWS` rows, since each shifts the earlier ones a bit further out.
fn rolled(rolling: u64, hash: u64) -> u64 {
    (rolling << 1).wrapping_add(top(hash, LEADING_BITS))
}

/// A hash of these rows in order, whose top 16 bits count them.
fn whole_run(hashes: &[u64]) -> u64 {
    let hash = hashes.iter().fold(0, |all, it| XxHash3_64::oneshot_with_seed(all, &it.to_le_bytes()));
    (hashes.len() as u64) << 48 | top(hash, 48)
}

/// For each column, the hash of each row's value.
fn hash_columns(file: &ParquetFile, columns: &[Column], rows: Range<u64>) -> Result<Vec<Vec<u64>>> {
    let (mut values, count) =
        (Vec::from_iter(columns.iter().map(|_| Values::default())), rows.end - rows.start);
    pieces::read(&[(file, rows)], columns, &mut values)?;
    let hashes = |(column, values): (_, Values)| {
        (0..count as usize).map(|row| XxHash3_64::oneshot(values.row(column, row))).collect()
    };
    Ok(columns.iter().zip(values).map(hashes).collect())
}

fn hash_values(file: &ParquetFile, column: &Column, rows: Range<u64>) -> Result<Vec<u64>> {
    let count = rows.end - rows.start;
    match hash_columns(file, std::slice::from_ref(column), rows.clone()) {
        Ok(mut hashes) => Ok(hashes.remove(0)),
        // So many long rows may only be too large to decode at once.
        Err(error) if !error.is_transient() && count > CANDIDATE_ROWS => {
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
/// The `known` ones count as following them all.
///
/// Gives each new file's sum, and if any holds another file's rows, its index and that of the other's sample.
pub fn find_copy(
    roots: &Arc<Roots>,
    folder: &str,
    names: &[String],
    columns: Arc<[Column]>,
    samples: Vec<Sample>,
    known: Arc<Samples>,
) -> Result<(Vec<u64>, Option<[usize; 2]>)> {
    let mut search = Search { given: Index::default(), known };
    search.given.add(samples);
    let search = Arc::new(search);
    let together = Arc::new(Mutex::new(Tally::default()));
    let indices: HashMap<_, _> = names.iter().cloned().zip(0..).collect();
    let shared = (search.clone(), together.clone());
    let searched = for_each_file(roots, folder, names, move |roots, place, name| {
        let ((search, together), at) = (&shared, indices[&name]);
        let file = ParquetFile::new(roots.open(&place)?, |_| ())?;
        let tally = unless_undecodable(search.tally(&file, at, &columns))?;
        let (sought, chance) = (search.sought(), tally.chance_of_once());
        let own: HashMap<_, _> = sought.sample(at).1.iter().map(|&it| (it, tally.times(it))).collect();
        let held = sought.touched(&tally).find(|&it| it != at && tally.holds(sought.sample(it), chance));
        together.lock().expect("counting does not panic").add(&tally);
        Ok((tally.sum, own, held.or(tally.runs.first().copied()).map(|sample| [at, sample])))
    })?;
    // A file's rows may also have been dealt out among several.
    let together = together.lock().expect("counting does not panic");
    let (sought, chance) = (search.sought(), together.chance_of_once());
    let dealt = sought.touched(&together).find_map(|at| {
        let sample = sought.sample(at);
        let is_held = searched.get(at).map_or_else(
            || together.holds(sample, chance),
            |(_, own, _)| {
                let is_elsewhere = |it| together.times(it) == own[&it] + 1;
                sample.1.iter().all(|&it| is_elsewhere(it))
                    && is_proof(&sample.1, is_elsewhere, MOST_CHANCE_OF_ONCE)
            },
        );
        let holders = sample.1.iter().filter_map(|it| together.hits.get(it)).flat_map(|hit| hit.files);
        Some([holders.filter(|&file| is_held && file != at).min()?, at])
    });
    let copy = searched.iter().find_map(|it| it.2).or(dealt);
    Ok((searched.into_iter().map(|it| it.0).collect(), copy))
}

/// Samples that are kept from one search to the next. A search takes hardly longer for their number.
#[derive(Default)]
pub struct Samples(RwLock<Index>);

impl Samples {
    /// They are numbered after those before.
    pub fn add(&self, samples: Vec<Sample>) {
        self.0.write().expect("indexing does not panic").add(samples);
    }
}

#[derive(Default)]
struct Index {
    samples: Vec<Sample>,
    /// Each witness, with a sample that has it.
    owners: BTreeSet<(u64, usize)>,
    /// The top bits of the witnesses, for their first column.
    firsts: HashSet<u32>,
    /// By how they start, the runs and their samples.
    runs: HashMap<u64, Vec<(u64, usize)>>,
}

impl Index {
    fn add(&mut self, samples: Vec<Sample>) {
        let mut owners = Vec::new();
        for (sum, mut words) in samples {
            let at = self.samples.len();
            if let [start, whole @ (1..)] = Vec::from_iter(words.drain(..words.len().min(2)))[..] {
                self.runs.entry(start).or_default().push((whole, at));
            }
            owners.extend(words.iter().map(|&witness| (witness, at)));
            self.samples.push((sum, words));
        }
        self.firsts.extend(owners.iter().map(|it| top(it.0, FIRST_COLUMN_BITS) as u32));
        // A loop's start adds millions, and to build a tree of them at once is several times as quick.
        match self.owners.is_empty() {
            true => self.owners = BTreeSet::from_iter(owners),
            false => self.owners.extend(owners),
        }
    }

    /// The samples that have a witness with these top bits of a hash.
    fn owners(&self, hash: u64, bits: u32) -> impl Iterator<Item = usize> {
        let rest = u64::MAX.checked_shr(bits).unwrap_or(0);
        self.owners.range((hash & !rest, 0)..=(hash | rest, usize::MAX)).map(|it| it.1).take(MOST_OWNERS)
    }
}

struct Search {
    given: Index,
    known: Arc<Samples>,
}

/// All the samples of a search. It is never held during a read, which may hang.
struct Sought<'a>(&'a Index, RwLockReadGuard<'a, Index>);

impl Sought<'_> {
    /// Each with the number of its first sample.
    fn indices(&self) -> impl Iterator<Item = (usize, &Index)> {
        [(0, self.0), (self.0.samples.len(), &*self.1)].into_iter()
    }

    fn sample(&self, at: usize) -> &Sample {
        self.0.samples.get(at).unwrap_or_else(|| &self.1.samples[at - self.0.samples.len()])
    }

    fn has_first(&self, hash: u64) -> bool {
        self.indices().any(|(_, it)| it.firsts.contains(&(top(hash, FIRST_COLUMN_BITS) as u32)))
    }

    fn owners(&self, hash: u64, bits: u32) -> impl Iterator<Item = usize> {
        self.indices().flat_map(move |(first, index)| index.owners(hash, bits).map(move |it| first + it))
    }

    fn runs(&self, start: u64) -> impl Iterator<Item = (u64, usize)> {
        self.indices().flat_map(move |(first, index)| {
            index.runs.get(&start).into_iter().flatten().map(move |&(whole, at)| (whole, first + at))
        })
    }

    /// The samples of which any witness has been seen. They ascend.
    fn touched(&self, tally: &Tally) -> impl Iterator<Item = usize> + use<> {
        BTreeSet::from_iter(tally.hits.keys().flat_map(|&it| self.owners(it, u64::BITS))).into_iter()
    }
}

impl Search {
    fn sought(&self) -> Sought<'_> {
        Sought(&self.given, self.known.0.read().expect("indexing does not panic"))
    }

    fn tally(&self, file: &ParquetFile, index: usize, columns: &[Column]) -> Result<Tally> {
        let take_in = |hashes: &mut [u64], start: u64, wanted: Range<usize>| -> Result<()> {
            for at in wanted.take_while(|&at| at < columns.len()) {
                let values = hash_values(file, &columns[at], start..start + hashes.len() as u64)?;
                hashes.iter_mut().zip(values).for_each(|(hash, value)| *hash = with_column(*hash, at, value));
            }
            Ok(())
        };
        let (mut tally, mut rolling, mut starts) = (Tally::default(), 0, Vec::new());
        for start in (0..file.rows).step_by(SEARCHED_ROWS as usize) {
            let mut hashes = vec![0; SEARCHED_ROWS.min(file.rows - start) as usize];
            take_in(&mut hashes, start, 0..2)?;
            let (sought, mut suspects) = (self.sought(), Vec::new());
            for (row, &hash) in hashes.iter().enumerate() {
                tally.sum = tally.sum.wrapping_add(hash);
                tally.count(hash, 1);
                rolling = rolled(rolling, hash);
                if starts.len() < MOST_RUNS_COMPARED && sought.runs(rolling).next().is_some() {
                    let runs = Vec::from_iter(sought.runs(rolling));
                    starts.push(((start + row as u64 + 1).saturating_sub(RUN_START_ROWS as u64), runs));
                }
                if sought.has_first(hash) {
                    *tally.firsts.entry(top(hash, FIRST_COLUMN_BITS)).or_default() += 1;
                    suspects.extend(sought.owners(hash, LEADING_BITS).next().map(|_| row));
                }
            }
            drop(sought);
            let (Some(&first), Some(&last)) = (suspects.first(), suspects.last()) else { continue };
            take_in(&mut hashes[first..=last], start + first as u64, 2..columns.len())?;
            let (sought, whole) = (self.sought(), suspects.into_iter().map(|row| hashes[row]));
            for hash in whole.filter(|&it| sought.owners(it, u64::BITS).next().is_some()) {
                tally.note(hash, Hit { times: 1, files: [index; 2] });
            }
        }
        for (start, runs) in starts.into_iter().filter(|(_, runs)| runs.iter().any(|it| it.1 != index)) {
            let mut hashes = vec![0; CANDIDATE_ROWS.min(file.rows - start) as usize];
            take_in(&mut hashes, start, 0..columns.len())?;
            let lengths: HashSet<_> = runs.iter().map(|it| top(it.0, 16) as usize).collect();
            let here: HashSet<_> =
                lengths.into_iter().filter_map(|it| hashes.get(..it)).map(whole_run).collect();
            tally.runs.extend(runs.iter().filter(|it| it.1 != index && here.contains(&it.0)).map(|it| it.1));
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
    /// The samples whose runs it has.
    runs: Vec<usize>,
    /// How often the first column has had each witness's value.
    firsts: HashMap<u64, u64>,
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
        other.firsts.iter().for_each(|(&value, times)| *self.firsts.entry(value).or_default() += times);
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
        let mut times = Vec::from_iter(witnesses.iter().map(|&it| self.times(it)));
        times.sort_unstable();
        let copies = times.get(times.len() / 2).map_or(1, |&median| median.max(1));
        // A copy may lack rows, but changes none. If an id is here with other values, ids come back, and so may whole rows.
        let rows_of_id = |it| self.firsts.get(&top(it, FIRST_COLUMN_BITS)).copied().unwrap_or(0);
        let is_changed = witnesses.iter().any(|&it| self.times(it) == 0 && rows_of_id(it) > 0);
        // Where an id has only one row, that cannot be another of its rows.
        if is_changed
            && 2 * witnesses.iter().filter(|&&it| rows_of_id(it) == copies).count() > witnesses.len()
        {
            return false;
        }
        let chance = if is_changed { MOST_CHANCE_OF_ONCE } else { chance_of_once };
        // A row that repeats is evidence if every row is here just as often, as the sum shows, or if all were copied several times.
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
