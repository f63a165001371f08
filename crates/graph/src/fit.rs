//! Where the elements of a warm start's source go, in a variable that may have another shape.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Tensor};

use crate::TensorType;

/// The most separate stretches of rows that a warm start may move or repeat. Each is copied by itself.
const MOST_ROW_RUNS: usize = 4096;
/// The most separate stretches that a warm start may move along any other axis.
const MOST_COLUMN_RUNS: usize = 1 << 16;

/// How a source is laid into a variable. The type and the number of axes are always the same.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fit {
    /// The shapes are the same.
    #[default]
    Exact,
    /// The variable may be longer along any axis. The source fills the corner where all indices are lowest.
    Corner,
    /// As [`Self::Corner`], but with the same rows, since ids are hashed to them.
    SameRows,
    /// The source's rows are repeated a whole number of times.
    Repeat {
        /// How many rows at the start are not repeated.
        reserved: usize,
    },
    /// Positions along one axis are moved, dropped or added.
    Moved {
        /// The axis.
        axis: usize,
        /// Its length in the source.
        length: usize,
        /// Where they go. Their targets ascend.
        runs: Vec<Run>,
    },
}

/// Consecutive positions of a source, and where they go.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The first position in the source.
    pub from: usize,
    /// The positions in the variable.
    pub to: Range<usize>,
}

impl Run {
    /// The positions in the source.
    pub fn source(&self) -> Range<usize> {
        self.from..self.from + self.to.len()
    }

    /// The part that goes to these positions. It may be empty.
    pub fn within(&self, positions: &Range<usize>) -> Self {
        let start = positions.start.clamp(self.to.start, self.to.end);
        Self { from: self.from + (start - self.to.start), to: start..positions.end.clamp(start, self.to.end) }
    }
}

impl Fit {
    /// Refuses a source that does not fit in a variable. The message is worded to follow the source's name.
    pub fn check(&self, source: (DType, &[usize]), variable: (DType, &[usize])) -> Result<(), String> {
        let (from, to) = (source.1, variable.1);
        let is_same_but = |axis| (0..from.len()).all(|at| at == axis || from[at] == to[at]);
        let why = match *self {
            _ if source.0 != variable.0 || from.len() != to.len() => {
                "it must have the same type and number of axes".into()
            }
            Self::Moved { axis, length, .. } if from.get(axis) != Some(&length) || !is_same_but(axis) => {
                format!("the move is of {length} positions along axis {axis}, and no other axis may differ")
            }
            Self::Moved { .. } => return Ok(()),
            _ if from == to => return Ok(()),
            Self::Exact => "say where its values go, with sw.init.columns if a feature has come or gone, 'repeat' \
                            if a hashed table has grown, or a value for the rest if all that is new comes last"
                .into(),
            Self::SameRows if from[0] != to[0] => {
                "ids are hashed to its rows, so nearly all would get another's row. Grow it by a whole factor with \
                 'repeat', and have the hash's count equal its rows"
                    .into()
            }
            Self::Corner | Self::SameRows if from.iter().zip(to).all(|(a, b)| a <= b) => return Ok(()),
            Self::Corner | Self::SameRows => "it must be no longer along any axis".into(),
            Self::Repeat { reserved } => {
                let [once, all] = [from[0], to[0]].map(|rows| rows.saturating_sub(reserved));
                let times = all.checked_div(once).filter(|times| times * once == all);
                if is_same_but(0) && times.is_some_and(|times| (1..=MOST_ROW_RUNS).contains(&times)) {
                    return Ok(());
                }
                let beyond = if reserved > 0 { format!(" beyond the {reserved} reserved") } else { String::new() };
                format!("only the rows{beyond} may differ, by a whole factor of at most {MOST_ROW_RUNS}")
            }
        };
        let [source, variable] = [source, variable].map(|(dtype, shape)| TensorType::fixed(dtype, shape));
        Err(format!("is {source}, which does not fit in {variable}: {why}"))
    }

    /// Which of the source's rows go where. Their targets ascend. A scalar is one row.
    pub fn row_runs(&self, source_rows: usize, rows: usize) -> Vec<Run> {
        let whole = Run { from: 0, to: 0..source_rows.min(rows) };
        match *self {
            Self::Moved { axis: 0, ref runs, .. } => runs.clone(),
            Self::Repeat { reserved } if source_rows < rows => {
                let once = source_rows - reserved;
                let again =
                    (source_rows..rows).step_by(once).map(|at| Run { from: reserved, to: at..at + once });
                [whole].into_iter().chain(again).collect()
            }
            _ => vec![whole],
        }
    }

    /// Copies some rows of a source that [fits](Self::check) over as many of the variable's, which have this shape.
    pub fn overlay_rows(&self, source: &Tensor, target: &mut [u8], row_shape: &[usize]) {
        if source.is_empty() || target.is_empty() {
            return;
        }
        match self {
            Self::Moved { axis: axis @ 1.., length, runs } => {
                let unit = row_shape[*axis..].iter().product::<usize>() * source.dtype().size();
                let lines = source.bytes().chunks_exact(length * unit);
                for (from, to) in lines.zip(target.chunks_exact_mut(row_shape[axis - 1] * unit)) {
                    for run in runs {
                        to[run.to.start * unit..run.to.end * unit]
                            .copy_from_slice(&from[run.from * unit..][..run.to.len() * unit]);
                    }
                }
            }
            _ => copy_corner(source.bytes(), source.shape(), target, &[&[source.rows()], row_shape].concat()),
        }
    }

    /// Whether it makes sense for a variable of this shape, whatever the source.
    pub(crate) fn is_well_formed(&self, shape: &[usize]) -> bool {
        let Self::Moved { axis, length, runs } = self else { return true };
        let follow = |end, Run { from, to }: &Run| {
            (end <= to.start && !to.is_empty() && from.checked_add(to.len())? <= *length).then_some(to.end)
        };
        runs.len() <= if *axis == 0 { MOST_ROW_RUNS } else { MOST_COLUMN_RUNS }
            && runs.iter().try_fold(0, follow).is_some_and(|end| Some(&end) <= shape.get(*axis))
    }
}

/// No length in either shape is zero.
fn copy_corner(from: &[u8], from_shape: &[usize], to: &mut [u8], to_shape: &[usize]) {
    if from_shape.get(1..) == to_shape.get(1..) {
        return to[..from.len()].copy_from_slice(from);
    }
    let (from_row, to_row) = (from.len() / from_shape[0], to.len() / to_shape[0]);
    for (from, to) in from.chunks_exact(from_row).zip(to.chunks_exact_mut(to_row)) {
        copy_corner(from, &from_shape[1..], to, &to_shape[1..]);
    }
}
