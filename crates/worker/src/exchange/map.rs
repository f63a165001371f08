//! Who asked for each distinct id of a route. It is kept as an int32 tensor, so that it can sit in a slot or be lent to a task.

use std::ops::Range;

use stepwise_tensor::{DType, Result, Shape, Tensor};

/// A map begins with the number of its sources, of the words of their shapes, of its targets and of its mentions.
const HEADER_WORDS: usize = 4;

/// A map's parts, in the order in which they follow its header.
#[derive(Clone, Copy)]
pub(super) struct Map<'a> {
    /// For each source, where its picks start; and then where they end.
    pub sources: &'a [u32],
    /// For each source, the rank and then the lengths of its ids. A length takes two words, the low one first.
    shapes: &'a [u32],
    /// For each target, where its distinct ids start; and then where they end. `NO_ROW` has a target of its own after the real ones.
    bases: &'a [u32],
    /// `[target, position]` for each id of each source in turn.
    pub picks: &'a [[u32; 2]],
    /// The other way round: `[source, position]`, in that order for each distinct id.
    pub mentions: &'a [[u32; 2]],
    /// For each distinct id, targets in turn, where its mentions start; and then where they end.
    pub starts: &'a [u32],
}

/// The parts of a new map that depend on the ids.
pub(super) struct Blanks<'a> {
    pub sources: &'a [u32],
    pub bases: &'a mut [u32],
    pub picks: &'a mut [[u32; 2]],
    pub mentions: &'a mut [[u32; 2]],
    pub starts: &'a mut [u32],
}

impl<'a> Map<'a> {
    /// A map for ids of these shapes, fewer than 2^31 in all, whose [`Blanks`] are yet to be filled.
    pub fn allocate(
        shapes: impl Iterator<Item = impl AsRef<[usize]>> + Clone,
        targets: u32,
    ) -> Result<Tensor> {
        let (mut count, mut words, mut total) = (0, 0, 0);
        for shape in shapes.clone() {
            count += 1;
            words += 1 + 2 * shape.as_ref().len();
            total += shape.as_ref().iter().product::<usize>();
        }
        let length = HEADER_WORDS + (count + 1) + words + (targets as usize + 2) + 4 * total + (total + 1);
        let mut map = Tensor::scratch(DType::I32, &[length])?;
        let (header, rest) = bytemuck::cast_slice_mut::<_, u32>(map.bytes_mut()).split_at_mut(HEADER_WORDS);
        header.copy_from_slice(&[count as u32, words as u32, targets, total as u32]);
        let (sources, rest) = rest.split_at_mut(count + 1);
        let mut words = rest.iter_mut();
        sources[0] = 0;
        for (source, shape) in shapes.enumerate() {
            let shape = shape.as_ref();
            sources[source + 1] = sources[source] + shape.iter().product::<usize>() as u32;
            // Ids of which there are none may still have an axis that is too long for one word.
            let lengths = shape.iter().flat_map(|&length| [length as u32, (length >> u32::BITS) as u32]);
            std::iter::once(shape.len() as u32)
                .chain(lengths)
                .zip(&mut words)
                .for_each(|(word, to)| *to = word);
        }
        Ok(map)
    }

    #[inline]
    pub fn from_tensor(tensor: &'a Tensor) -> Self {
        let (header, rest) = bytemuck::cast_slice::<_, u32>(tensor.bytes()).split_at(HEADER_WORDS);
        let [count, words, targets, total] = std::array::from_fn(|at| header[at] as usize);
        let (sources, rest) = rest.split_at(count + 1);
        let (shapes, rest) = rest.split_at(words);
        let (bases, rest) = rest.split_at(targets + 2);
        let (pairs, starts) = rest.split_at(4 * total);
        let (picks, mentions) = pairs.as_chunks().0.split_at(total);
        Self { sources, shapes, bases, picks, mentions, starts }
    }

    /// How many real targets it has.
    pub fn targets(&self) -> usize {
        self.bases.len() - 2
    }

    /// The positions of some targets' ids among all the distinct ids.
    pub fn ids_of(&self, targets: Range<usize>) -> Range<usize> {
        self.bases[targets.start] as usize..self.bases[targets.end] as usize
    }

    /// For each real target, how many distinct ids it has.
    pub fn counts(self) -> impl Iterator<Item = usize> {
        (0..self.targets()).map(move |target| self.ids_of(target..target + 1).len())
    }

    /// Whether any source has `NO_ROW` among its ids.
    pub fn has_no_row(&self) -> bool {
        !self.ids_of(self.targets()..self.targets() + 1).is_empty()
    }

    pub fn picks_of(&self, source: usize) -> &'a [[u32; 2]] {
        &self.picks[self.sources[source] as usize..self.sources[source + 1] as usize]
    }

    /// The shape of each source's ids.
    pub fn shapes(self) -> impl Iterator<Item = Shape> + Clone {
        let mut words = self.shapes;
        std::iter::from_fn(move || {
            let rank = *words.split_off_first()? as usize;
            let lengths = words.split_off(..2 * rank)?.as_chunks().0.iter();
            Some(lengths.map(|&[low, high]| (high as usize) << u32::BITS | low as usize).collect())
        })
    }
}

impl<'a> Blanks<'a> {
    pub fn of(map: &'a mut Tensor) -> Self {
        let (header, rest) = bytemuck::cast_slice_mut::<_, u32>(map.bytes_mut()).split_at_mut(HEADER_WORDS);
        let [count, words, targets, total] = std::array::from_fn(|at| header[at] as usize);
        let (sources, rest) = rest.split_at_mut(count + 1);
        let (bases, rest) = rest[words..].split_at_mut(targets + 2);
        let (pairs, starts) = rest.split_at_mut(4 * total);
        let (picks, mentions) = pairs.as_chunks_mut().0.split_at_mut(total);
        Self { sources, bases, picks, mentions, starts }
    }
}
