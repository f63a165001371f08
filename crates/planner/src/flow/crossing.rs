//! What a table's bags would send between machines, and which values cross in 16 bits.

use stepwise_graph::{NodeId, Op, Pure, Value, Variable};

use super::{Bagging, Flow};

/// The size of what says where a ragged bag ends.
pub(crate) const RUN_BYTES: u64 = size_of::<[i64; 2]>() as u64;

/// The bytes that one machine of replicas exchanges with a table in a step, in both directions.
#[derive(Clone, Copy)]
pub(crate) struct Crossing {
    /// If bags are summed beside the shards.
    pub pooled: u64,
    /// If the machine's distinct rows travel instead.
    pub distinct: u64,
}

impl Flow<'_> {
    /// For the bags of a lookup, or those of one section of a sum of rows, with so many replicas on the machine.
    pub fn crossing(&self, id: NodeId, section: usize, replicas: usize) -> Option<Crossing> {
        let (node, section) = (self.node(id), self.bags.section(id, section));
        let Bagging { pooled, segments, weights, .. } =
            section.map(|it| it.bagging).or(self.bags.of.get(&id).copied())?;
        let (ids, table) =
            (section.map_or(node.inputs[0], |it| it.ids), self.graph.variable(node.op.variable()?));
        let sums = match self.readers(pooled.node) {
            &[reader] if self.is_narrowing(reader) => reader.into(),
            _ => pooled,
        };
        let each: u64 = [ids, sums, sums].into_iter().chain(weights).map(|value| self.bytes(value)).sum();
        let each = each + segments.map_or(0, |_| RUN_BYTES * self.shape(pooled)[0] as u64);
        let rows = distinct_rows(self.elements(ids) as f64 * replicas as f64, table.sharding().rows as f64);
        let distinct = rows * (size_of::<i64>() as f64 + 2.0 * row_bytes(table) as f64);
        Some(Crossing { pooled: each.saturating_mul(replicas as u64), distinct: distinct as u64 })
    }

    /// Whether a node only rounds to 16 bits, and may run anywhere.
    pub fn is_narrowing(&self, id: NodeId) -> bool {
        self.converted_sizes(id) == Some([4, 2])
    }

    /// Whether a node only makes float32 of 16 bits, and may run anywhere.
    pub fn is_widening(&self, id: NodeId) -> bool {
        self.converted_sizes(id) == Some([2, 4])
    }

    fn converted_sizes(&self, id: NodeId) -> Option<[usize; 2]> {
        let size = |value: Value| self.type_of(value).dtype.size();
        (matches!(self.node(id).op, Op::Pure(Pure::Cast(_))) && self.is_free(id))
            .then(|| [self.node(id).inputs[0], id.into()].map(size))
    }
}

/// About how many of a table's rows so many ids name, if a row's share of them is inverse to its rank.
pub(crate) fn distinct_rows(ids: f64, rows: f64) -> f64 {
    // So many of the busiest rows are nearly sure to be named.
    let busy = (ids / (1.0 + rows.ln_1p())).max(f64::EPSILON);
    (busy * (rows / busy).ln_1p()).min(ids)
}

pub(crate) fn row_bytes(variable: &Variable) -> u64 {
    let lengths = variable.shape.iter().skip(1);
    lengths.fold(variable.dtype.size() as u64, |bytes, &length| bytes.saturating_mul(length as u64))
}
