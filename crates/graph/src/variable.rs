use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Tensor};

use crate::{Constraint, Origin};

stepwise_tensor::id! {
    /// A variable's position among those that one graph declares.
    VariableRef(u32)
}

/// A graph's declaration of a named, persistent tensor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Variable {
    /// Its name in the workspace.
    pub name: String,
    /// The type of its elements.
    pub dtype: DType,
    /// Its whole shape.
    pub shape: Vec<usize>,
    /// How many ranges of rows it is kept as. A scalar has one.
    pub shards: u32,
    /// Its first value.
    pub init: Initializer,
    /// Where its shards may live. `near` names a read of another variable.
    pub constraint: Constraint,
    /// The user's line.
    pub origin: Origin,
}

impl Variable {
    /// How its rows are divided. A scalar counts as one row.
    pub fn sharding(&self) -> Sharding {
        Sharding { rows: self.shape.first().copied().unwrap_or(1), shards: self.shards }
    }
}

/// A variable's first value. Each element depends only on its position in the whole variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Initializer {
    /// A scalar for every element, or the whole value.
    Value(Tensor),
    /// Uniform in `low..high`.
    Uniform {
        /// The least value.
        low: f64,
        /// The bound on values.
        high: f64,
        /// Selects the stream.
        seed: u64,
    },
    /// Normally distributed.
    Normal {
        /// The mean.
        mean: f64,
        /// The standard deviation.
        std: f64,
        /// Selects the stream.
        seed: u64,
    },
}

/// Rows divided into contiguous ranges, as `numpy.array_split` divides them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sharding {
    /// The rows in all.
    pub rows: usize,
    /// The number of ranges, at least one.
    pub shards: u32,
}

impl Sharding {
    /// The rows of one shard.
    pub fn range(self, shard: u32) -> Range<usize> {
        let (least, longer) = (self.rows / self.shards as usize, self.rows % self.shards as usize);
        let start = |shard: usize| shard * least + shard.min(longer);
        start(shard as usize)..start(shard as usize + 1)
    }

    /// The shard that holds a row, which must be in range.
    #[inline]
    pub fn shard_of(self, row: usize) -> u32 {
        let (least, longer) = (self.rows / self.shards as usize, self.rows % self.shards as usize);
        match row.checked_sub(longer * (least + 1)) {
            None => (row / (least + 1)) as u32,
            Some(rest) => (longer + rest / least) as u32,
        }
    }
}
