//! The tree along which long sums are taken (pairwise summation).
//!
//! A stretch that is longer than a leaf is cut in two, and the two results are combined. The tree depends only on the
//! number of terms. Rounding errors then grow with the logarithm of that number, and a task that holds only some of the
//! terms can work out the subtrees that lie wholly among them.

/// Cuts fall on multiples of this many terms, so that leaves fill whole vectors.
const ALIGNMENT: usize = 16;

/// One shape of tree.
#[derive(Clone, Copy, Debug)]
pub struct Pairwise {
    leaf: usize,
}

impl Pairwise {
    /// The tree over the elements of a line, and over the summed axis of a matrix product.
    pub const ELEMENTS: Self = Self { leaf: 1024 };
    /// The tree over whole rows.
    pub const ROWS: Self = Self { leaf: 64 };

    /// How many of so many terms are in the first subtree, or `None` if they are one leaf.
    #[inline(always)]
    pub fn split(self, terms: usize) -> Option<usize> {
        (terms > self.leaf).then(|| (terms / 2).next_multiple_of(ALIGNMENT))
    }

    /// Cuts a tree into subtrees that are leaves or have at `most` so many terms. Gives each one's terms, and how many of the latest
    /// unjoined results it then joins.
    pub(super) fn subtrees(self, terms: usize, most: usize) -> Vec<(usize, usize)> {
        let Some(first) = self.split(terms).filter(|_| terms > most) else { return vec![(terms, 0)] };
        let mut all = [self.subtrees(first, most), self.subtrees(terms - first, most)].concat();
        all.last_mut().expect("there are at least two").1 += 1;
        all
    }

    /// How many partial results must be kept at once, besides the one being made.
    pub(super) fn height(self, terms: usize) -> usize {
        self.split(terms).map_or(0, |first| 1 + self.height(first.max(terms - first)))
    }
}
