//! Many saves of one shard, each restored from its layers and compared with the shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::prelude::*;
use stepwise_ledger::compaction::Upkeep;
use stepwise_ledger::layers::{Layer, Layers};
use stepwise_ledger::manifest::Serial;
use stepwise_protocol::control::Compaction;
use stepwise_protocol::{Epoch, Part, Ticket};

use super::*;

/// A shard whose first value is zero, with its checkpoint and the store.
struct Saved {
    shard: Shard,
    rows: usize,
    width: usize,
    layers: Layers,
    /// Each part's rows, and the first element of each.
    store: BTreeMap<String, Vec<(usize, i64)>>,
}

impl Saved {
    fn new(rows: usize, width: usize) -> Self {
        let value = Tensor::zeros(DType::I64, &[rows, width]).unwrap();
        let written = Bitmap::new(rows, value.row_bytes());
        let shard = Shard::loaded(0, value.into(), Version::default(), written);
        Self { shard, rows, width, layers: Layers::default(), store: BTreeMap::new() }
    }

    /// Adds one to these rows and saves. Gives the bytes written.
    fn step_and_save(&mut self, ids: &[i64]) -> u64 {
        let since = self.shard.head();
        let version = Version { epoch: Epoch(1), ticket: Ticket(since.ticket.0 + 1) };
        let ones = Tensor::from_slice(&[ids.len(), self.width], &vec![1i64; ids.len() * self.width]).unwrap();
        let mut inputs = [Tensor::from_slice(&[ids.len()], ids).unwrap(), ones];
        self.shard.stage(version, &[UpdateKind::ScatterAdd], &mut inputs).unwrap();
        self.shard.fold(&Watermark { committed: version.ticket, ..Watermark::default() });

        let oldest_first =
            self.layers.composition(0..self.rows).ranges.into_iter().map(|(_, range)| range).collect();
        let stored =
            self.layers.iter().map(|layer| layer.bytes()).sum::<u64>().min(self.shard.value().size() as u64);
        let Upkeep { compacts, anchor, merges } = self.layers.upkeep(stored / 256, Version::default());
        let compaction = if compacts { Compaction::Always } else { Compaction::Deferred };
        let (folder, anchor) = (version.ticket.to_string(), anchor.unwrap_or(since));
        let order =
            SaveOrder { folder, since, oldest_first, compaction, anchor, merges, ..SaveOrder::default() };
        let selection = self.shard.begin_save(version, &order).unwrap();
        let mut parts = Vec::new();
        for run in selection.runs() {
            let rows: Vec<_> = match run.is_dense {
                true => run.rows.clone().collect(),
                false => selection.list(run.rows.start).take(run.count).collect(),
            };
            let bytes = (run.count * 8 * (self.width + usize::from(!run.is_dense))) as u64;
            let path = self.store.len().to_string();
            parts.push(Part {
                path: path.clone(),
                span: rows[0]..rows[rows.len() - 1] + 1,
                bytes,
                checksum: 0,
            });
            self.store.insert(path, rows.into_iter().map(|row| (row, self.live(row))).collect());
        }
        let bytes = parts.iter().map(|part| part.bytes).sum();
        let layer = Layer {
            serial: Serial::default(),
            rewritten: selection.rewritten().to_vec(),
            parts,
            since: Some(selection.since()),
        };
        assert!(layer.is_well_formed());
        self.layers = self.layers.under(&[Arc::new(layer)].into_iter().collect(), self.rows, false);
        bytes
    }

    fn live(&self, row: usize) -> i64 {
        self.shard.value().tensor().unwrap().values::<i64>()[row * self.width]
    }

    /// Checks that a restore gives the shard's value, and gives the bytes and the parts that it reads.
    fn restore(&self) -> (u64, usize) {
        let (composition, mut value) = (self.layers.composition(0..self.rows), vec![i64::MIN; self.rows]);
        composition.implicit().into_iter().for_each(|rows| value[rows].fill(0));
        composition
            .parts
            .iter()
            .flat_map(|part| &self.store[&part.path])
            .for_each(|&(row, saved)| value[row] = saved);
        assert!(value.into_iter().eq((0..self.rows).map(|row| self.live(row))));
        (composition.parts.iter().map(|part| part.bytes).sum(), composition.parts.len())
    }
}

#[test]
fn saves_are_even_and_restores_and_layers_are_bounded_however_much_each_save_changes() {
    const ROWS: usize = 4096;
    for (width, changed) in [(16, 1), (16, 20), (16, 200), (16, 1500), (1, 200), (1, 3000)] {
        let (mut saved, size) = (Saved::new(ROWS, width), (ROWS * width * 8) as u64);
        let mut scattered = (0u64..).map(|turn| (turn.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 52) as i64);
        for _ in 0..600 {
            let written = saved.step_and_save(&scattered.by_ref().take(changed).collect::<Vec<_>>());
            let change = (changed * (width + 1) * 8) as u64;
            assert!(written <= 5 * change / 2 + size / 100, "{width}, {changed}: wrote {written}");
            let (read, parts) = saved.restore();
            assert!(read <= size * 9 / 4, "{width}, {changed}: read {read} of {size}");
            assert!(saved.layers.len() <= 2 * COMPACTION_CYCLE && parts <= 4 * COMPACTION_CYCLE);
        }
    }
}

#[test]
fn what_small_saves_write_follows_their_changes_and_not_the_shard() {
    for rows in [20_000, 200_000] {
        let mut saved = Saved::new(rows, 8);
        saved.step_and_save(&Vec::from_iter(0..rows as i64));
        saved.step_and_save(&[0]);
        let written: u64 = (0..100).map(|turn| saved.step_and_save(&[turn * 199])).sum();
        assert!(written < 6 * 100 * 9 * 8, "{rows}: {written}");
        assert!(saved.restore().1 < 25);
    }
}

#[test]
fn rows_that_no_step_has_written_are_not_saved() {
    let mut saved = Saved::new(100_000, 16);
    let written: u64 = (0..200).map(|_| saved.step_and_save(&[5, 77_777])).sum();
    assert_eq!(written, 200 * 2 * 17 * 8);
    assert!(saved.restore().1 <= 2);
}

proptest! {
    #[test]
    fn any_history_of_saves_restores(
        width in 1..4usize,
        steps in prop::collection::vec(prop::collection::vec(0..150i64, 0..60), 1..40),
    ) {
        let mut saved = Saved::new(150, width * width);
        for ids in steps {
            saved.step_and_save(&ids);
            saved.restore();
        }
    }
}
