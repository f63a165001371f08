//! How large feeds, fetches and reads go between a client and an agent, without passing through the leader.
//!
//! Such tensors make up a *parcel*, which an agent keeps in its *depot*. The leader decides on every parcel, and tells the client
//! of it. The client then fills it or collects it, a piece at a time. If it cannot reach the agent, the leader forwards the same pieces.
//!
//! A parcel lasts only while both the client's and the agent's connections to the leader do.

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Tensor, TensorError, id};

use crate::{ChoreId, StepKey};

/// The most bytes of one step's feeds or fetches, or of one read, that pass through the leader.
pub const INLINE_BYTES: usize = 64 << 10;
/// The largest piece of a parcel.
pub const PIECE_BYTES: usize = 1 << 20;
/// Beside a parcel, the leader is still given the tensors of up to this many elements. It finds a sparse step's shards from those.
const MOST_INLINE_ELEMENTS: usize = 1024;

id! {
    /// A parcel. Its agent draws it at random, and it is a secret, since it is all that the agent asks for.
    ParcelId(u64)
}

/// A tensor's type and shape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The type of its elements.
    pub dtype: DType,
    /// The length of each axis.
    pub shape: Vec<usize>,
}

impl Layout {
    /// That of a tensor.
    pub fn of(tensor: &Tensor) -> Self {
        Self { dtype: tensor.dtype(), shape: tensor.shape().into() }
    }

    /// The size of such a tensor, or the largest number if there can be none.
    pub fn bytes(&self) -> usize {
        Tensor::bytes_for(self.dtype, &self.shape).unwrap_or(usize::MAX)
    }
}

/// The size of a parcel.
pub fn bytes_of(layouts: &[Layout]) -> usize {
    layouts.iter().map(Layout::bytes).fold(0, usize::saturating_add)
}

/// One of some tensors, of which the large ones are in a parcel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// It is here.
    Value(Tensor),
    /// It is the parcel's next.
    Absent(Layout),
}

impl Item {
    /// Its type and shape.
    pub fn layout(&self) -> (DType, &[usize]) {
        match self {
            Self::Value(tensor) => (tensor.dtype(), tensor.shape()),
            Self::Absent(layout) => (layout.dtype, &layout.shape),
        }
    }

    /// Its value, if that is here.
    pub fn value(&self) -> Option<&Tensor> {
        if let Self::Value(tensor) = self { Some(tensor) } else { None }
    }
}

/// What the parcel of these items holds.
pub fn absent_layouts(items: &[Item]) -> Vec<Layout> {
    items
        .iter()
        .filter_map(|item| if let Item::Absent(it) = item { Some(it.clone()) } else { None })
        .collect()
}

/// Divides tensors into items of at most `inline_bytes` and the contents of a parcel, unless they need none.
pub fn split(tensors: &[Tensor], inline_bytes: usize) -> Option<(Vec<Item>, Vec<Tensor>)> {
    if tensors.iter().map(|tensor| tensor.bytes().len()).sum::<usize>() <= inline_bytes {
        return None;
    }
    let (mut room, mut contents) = (inline_bytes, Vec::new());
    let items = tensors.iter().map(|tensor| match room.checked_sub(tensor.bytes().len()) {
        Some(left) if tensor.len() <= MOST_INLINE_ELEMENTS => {
            room = left;
            Item::Value(tensor.clone())
        }
        _ => {
            contents.push(tensor.clone());
            Item::Absent(Layout::of(tensor))
        }
    });
    Some((items.collect(), contents))
}

/// Undoes a [`split`].
pub fn join(items: Vec<Item>, contents: Vec<Tensor>) -> Vec<Tensor> {
    let mut contents = contents.into_iter();
    let tensor = |item| match item {
        Item::Value(tensor) => tensor,
        Item::Absent(_) => contents.next().expect("a parcel has all that its items lack"),
    };
    items.into_iter().map(tensor).collect()
}

/// What the leader is told of a step's feeds, when they need a parcel.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FeedOutline {
    /// One for each feed.
    pub items: Vec<Item>,
    /// See [`crate::work`].
    pub work: [u8; 16],
}

/// A step's feeds, as its launch has them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fed {
    /// All of them.
    Values(Vec<Tensor>),
    /// The large ones are in this parcel, which is full.
    Parcel(Vec<Item>, ParcelId),
}

/// What a parcel holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// The feeds that the leader has told the agent to expect, under this number.
    Feeds(u64),
    /// The fetches of this attempt, which is staged everywhere.
    Fetches(StepKey),
    /// The rows that this chore has read.
    Rows(ChoreId),
}

/// What a client is told of a parcel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// Its id.
    pub id: ParcelId,
    /// Where its agent listens for clients.
    pub address: String,
    /// What there is to collect. With none, the client is to fill it with the call's feeds.
    pub contents: Option<Vec<Layout>>,
}

/// From a client to a depot. Positions count the bytes of all of a parcel's tensors, one after another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DepotRequest {
    /// Answered by [`DepotAnswer::Pong`].
    Ping,
    /// Asks for the [piece](piece_of) at this position, of at most this size.
    Get(ParcelId, usize, usize),
    /// Gives the piece at this position. It must leave no gap.
    Put(ParcelId, usize, Tensor),
}

/// From a depot to a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DepotAnswer {
    /// The depot is within reach.
    Pong,
    /// The piece at this position.
    Piece(ParcelId, usize, Tensor),
    /// The parcel is filled up to this position.
    Taken(ParcelId, usize),
    /// There is no such parcel, or no longer.
    Gone(ParcelId),
}

/// Which tensor has the byte at `start`, and how many of its bytes come before that.
fn locate(sizes: impl Iterator<Item = usize>, mut start: usize) -> Option<(usize, usize)> {
    for (index, size) in sizes.enumerate() {
        if start < size {
            return Some((index, start));
        }
        start -= size;
    }
    None
}

/// The size of the piece at `start`, if it may have `most` bytes, which must be whole elements. No piece spans two tensors.
pub fn piece_bytes(layouts: &[Layout], start: usize, most: usize) -> usize {
    locate(layouts.iter().map(Layout::bytes), start)
        .map_or(0, |(index, before)| most.min(layouts[index].bytes() - before))
}

/// That piece, as a vector that shares the tensor's memory.
pub fn piece_of(tensors: &[Tensor], start: usize, most: usize) -> Option<Tensor> {
    let (index, before) = locate(tensors.iter().map(|tensor| tensor.bytes().len()), start)?;
    let (tensor, size) = (&tensors[index], tensors[index].dtype().size());
    let first = before / size;
    let end = tensor.len().min(first + most.min(PIECE_BYTES) / size);
    Some(tensor.reshaped(&[tensor.len()]).ok()?.slice_rows(first..end))
}

/// A parcel of which some pieces have come.
#[derive(Debug)]
pub struct Filling {
    layouts: Vec<Layout>,
    /// Those that have begun. Memory is taken only for what arrives.
    tensors: Vec<Tensor>,
    filled: usize,
    bytes: usize,
}

impl Filling {
    /// An empty one.
    pub fn new(layouts: Vec<Layout>) -> Self {
        Self { bytes: bytes_of(&layouts), layouts, tensors: Vec::new(), filled: 0 }
    }

    /// Takes what is new in a piece.
    ///
    /// Rule: a parcel is full only once each of its bytes has been written, and none is written twice.
    pub fn add(&mut self, start: usize, piece: &Tensor) -> Result<(), TensorError> {
        let misfit = || TensorError::Mismatch("a piece does not fit its parcel".into());
        let (index, before) = locate(self.layouts.iter().map(Layout::bytes), start).ok_or_else(misfit)?;
        let (layout, bytes) = (&self.layouts[index], piece.bytes());
        if start > self.filled || piece.dtype() != layout.dtype || before + bytes.len() > layout.bytes() {
            return Err(misfit());
        }
        let known = self.filled - start;
        if known >= bytes.len() {
            return Ok(());
        }
        if known == 0 && bytes.len() == layout.bytes() {
            self.tensors.push(piece.reshaped(&layout.shape)?);
        } else {
            if index == self.tensors.len() {
                self.tensors.push(Tensor::scratch(layout.dtype, &layout.shape)?);
            }
            self.tensors[index].bytes_mut()[before + known..before + bytes.len()]
                .copy_from_slice(&bytes[known..]);
        }
        self.filled = start + bytes.len();
        Ok(())
    }

    /// Its tensors, once it is full.
    pub fn contents(&self) -> Option<&[Tensor]> {
        (self.filled == self.bytes).then_some(&self.tensors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tensors() -> Vec<Tensor> {
        let long = Tensor::from_slice(&[3, 1001], &Vec::from_iter(0..3003_i64)).unwrap();
        let flags = Tensor::from_slice(&[2001], &[1_u8; 2001]).unwrap();
        vec![Tensor::scalar(7_i32), flags, Tensor::zeros(DType::F32, &[0, 2]).unwrap(), long]
    }

    #[test]
    fn pieces_that_overlap_make_up_the_tensors_and_a_gap_is_refused() {
        let (items, contents) = split(&tensors(), 100).unwrap();
        let layouts = absent_layouts(&items);
        let (mut filling, mut start) = (Filling::new(layouts.clone()), 0);
        assert!(filling.add(8, &piece_of(&contents, 8, 800).unwrap()).is_err());
        while let Some(piece) = piece_of(&contents, start, 800) {
            assert!(filling.contents().is_none());
            assert_eq!(piece.bytes().len(), piece_bytes(&layouts, start, 800));
            filling.add(start, &piece_of(&contents, start, 80).unwrap()).unwrap();
            filling.add(start, &piece).unwrap();
            filling.add(start, &Tensor::zeros(piece.dtype(), piece.shape()).unwrap()).unwrap();
            start += piece.bytes().len();
        }
        assert_eq!(join(items, filling.contents().unwrap().into()), tensors());
    }
}
