//! The shapes of wide fan-out and fan-in, as the cost model chooses them.

use std::ops::Range;

use crate::Costs;

/// How a tensor spreads to many machines, or is summed from them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Fan {
    /// How many others each machine of a tree serves.
    pub radix: usize,
    /// Into how many ranges of rows a large tensor is divided, each with a tree of its own.
    pub stripes: usize,
}

impl Fan {
    /// The most copies of a tensor that its source's machine sends.
    const SOURCE_COPIES: usize = 4;
    /// Whether to stripe is decided as if for this many machines, whatever their number, so that what a source
    /// sends cannot grow with its readers.
    const NOMINAL_MACHINES: f64 = 64.0;
    /// A further stripe costs every machine a frame in, a frame out and a wake-up, all of which also hold up
    /// the rest of the step. In frames.
    const STRIPE_PENALTY: f64 = 6.0;

    /// Each level of a tree is as slow as the slowest of its many hops. Between hosts that is about this many
    /// ordinary ones.
    const SLOWEST_HOP: f64 = 2.0;
    /// Between hosts any frame may be lost and hold the step up, so the finest stripes are only for large tensors.
    const LEAST_FINE_STRIPE_BYTES: u64 = 32 << 10;

    /// The quickest shape for tensors that travel together, of `bytes` in all.
    pub fn choose(bytes: u64, machines: usize, costs: &Costs) -> Self {
        let best = |stripes: &[usize], radices: &[usize], machines: f64| {
            let shapes =
                stripes.iter().flat_map(|&stripes| radices.iter().map(move |&radix| Self { radix, stripes }));
            let seconds = |shape: &Self| shape.seconds(bytes, machines, costs);
            shapes.min_by(|a, b| seconds(a).total_cmp(&seconds(b))).expect("there are shapes")
        };
        let mut shape = best(&[1, 2, 4, 8, 16], &[8, 4, 2], Self::NOMINAL_MACHINES);
        if shape.stripes > 1 && costs.has_slower_wire() {
            // The source sends one copy whatever the stripes and their trees, so these can suit the real number.
            let stripes: &[usize] =
                if bytes / 16 < Self::LEAST_FINE_STRIPE_BYTES { &[2, 4, 8] } else { &[2, 4, 8, 16] };
            shape = best(stripes, &[2, 4, 8, 16, 32], machines as f64);
        }
        Self { stripes: if machines < 3 { 1 } else { shape.stripes.min(machines) }, ..shape }
    }

    fn seconds(self, bytes: u64, machines: f64, costs: &Costs) -> f64 {
        let hop = costs.frame_latency_seconds * if costs.has_slower_wire() { Self::SLOWEST_HOP } else { 1.0 };
        let level = |copies: usize| hop + copies as f64 * costs.frame(bytes / self.stripes as u64);
        let dealing = if self.stripes > 1 { level(self.stripes) } else { 0.0 };
        let penalty = Self::STRIPE_PENALTY * self.stripes as f64 * costs.frame_seconds;
        // When machines share their cores, every machine's frames and joining of stripes holds up all the rest.
        let joining = if self.stripes > 1 { costs.touch(bytes) } else { 0.0 };
        let work = machines * (4.0 * self.stripes as f64 * costs.frame_seconds + 2.0 * joining);
        let penalty = penalty + costs.shared_cores.map_or(0.0, |cores| work / f64::from(cores));
        dealing + machines.log(self.radix as f64).max(1.0) * level(self.radix) + penalty
    }

    /// The whole copies of a tensor that its source sends.
    pub fn source_copies(self) -> usize {
        if self.stripes > 1 { 1 } else { self.radix.min(Self::SOURCE_COPIES) }
    }

    /// Whether one of the tensors that travel together is worth dividing. The rest go with the first stripe.
    pub fn divides(self, bytes: u64, rows: usize, together_bytes: u64) -> bool {
        self.stripes > 1 && rows >= self.stripes && bytes >= together_bytes / (4 * self.stripes as u64)
    }
}

/// Divides replicas into the largest aligned subtrees that each lie in one place, given the machine or the task of each.
pub(crate) fn local_subtrees(places: &[impl PartialEq]) -> Vec<Range<usize>> {
    let mut subtrees = Vec::new();
    let mut start = 0;
    for run in places.chunk_by(|a, b| a == b) {
        let end = start + run.len();
        while start < end {
            let mut span =
                if start == 0 { places.len().next_power_of_two() } else { 1 << start.trailing_zeros() };
            while (start + span).min(places.len()) > end {
                span /= 2;
            }
            subtrees.push(start..(start + span).min(end));
            start = (start + span).min(end);
        }
    }
    subtrees
}

/// Groups subtrees, given by their first replicas, into larger aligned subtrees of about `radix` each.
pub(crate) fn aligned_groups(leaves: &[u32], radix: usize) -> Vec<Range<usize>> {
    aligned_parts(leaves, leaves.len().div_ceil(radix))
}

/// The same, into as many as there can be up to `most`.
pub(crate) fn aligned_parts(leaves: &[u32], most: usize) -> Vec<Range<usize>> {
    let groups = |shift: u32| leaves.chunk_by(move |&a, &b| u64::from(a) >> shift == u64::from(b) >> shift);
    let shift = (0..=u32::BITS).find(|&shift| groups(shift).count() <= most);
    ranges(groups(shift.expect("one group holds them all")).map(<[u32]>::len))
}

/// Consecutive ranges of these lengths, from zero.
pub(crate) fn ranges(lengths: impl IntoIterator<Item = usize>) -> Vec<Range<usize>> {
    let mut end = 0;
    let next = |length| {
        end += length;
        end - length..end
    };
    lengths.into_iter().map(next).collect()
}

/// Divides items into at most `parts` runs that differ in length by one at most.
pub(crate) fn even_parts<T>(items: &[T], parts: usize) -> impl Iterator<Item = &[T]> {
    even_ranges(0..items.len(), parts).map(|part| &items[part])
}

/// The same for a range.
pub(crate) fn even_ranges(whole: Range<usize>, parts: usize) -> impl Iterator<Item = Range<usize>> {
    let parts = parts.min(whole.len());
    let bound = move |part: usize| whole.start + part * whole.len() / parts;
    (0..parts).map(move |part| bound(part)..bound(part + 1))
}

#[cfg(test)]
mod tests {
    use stepwise_program::MachineId;

    use super::*;

    #[test]
    fn subtrees_are_aligned_and_only_the_last_is_cut_short() {
        let machines = [0, 0, 0, 1, 1, 1, 1, 1, 2, 2, 2].map(MachineId);
        assert_eq!(local_subtrees(&machines), [0..2, 2..3, 3..4, 4..8, 8..11]);
    }

    #[test]
    fn distant_machines_get_shallow_trees() {
        let costs =
            Costs { network_bytes_per_second: 250e6, frame_latency_seconds: 1e-3, ..Costs::default() };
        let levels = |machines: usize| (machines - 1).ilog(Fan::choose(225_000, machines, &costs).radix) + 1;
        assert_eq!([8, 16, 50, 500].map(levels), [1, 2, 2, 3]);
    }

    #[test]
    fn groups_never_straddle_a_subtree() {
        assert_eq!(aligned_groups(&[0, 2, 3, 4, 8], 2), [0..3, 3..4, 4..5]);
    }
}
