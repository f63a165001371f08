//! A frame is three 32-bit words (the head's length, its checksum, the body's checksum), a head (the message
//! and its tensors' types and shapes) and a body (the tensors' raw bytes). The length's top bit says that the head is tagged.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use smallvec::SmallVec;
use stepwise_tensor::{DType, Shape, Tensor};
use stepwise_transport::Encoding;

use crate::{Payload, load, malformed, unload};

/// The size of the three words that begin a frame: its head's length, and the checksums of its head and its body.
const PREFIX_BYTES: usize = 12;
/// The bit of a head's length that marks the head as tagged.
const TAGGED_FLAG: u32 = 1 << 31;
/// The room that a new buffer for frames' heads starts with.
const USUAL_HEAD_BYTES: usize = 128;
/// The longest head that a frame may have, once its sender has said who it is.
const MOST_HEAD_BYTES: usize = 64 << 20;
/// A tensor this small is copied next to its head, which saves an entry in the system call.
const MOST_INLINE_BYTES: usize = 1024;
/// A piece of a frame that is this large is sealed where it lies, since one more TLS record costs less than a copy.
const LEAST_UNCOPIED_BYTES: usize = 8 << 10;

/// The type and shape of each of a frame's tensors.
type Types<S = Shape> = SmallVec<[(DType, S); 2]>;

/// Frames waiting for a socket. Large tensors are held, not copied.
#[derive(Default)]
pub(super) struct Outbox {
    chunks: VecDeque<Chunk>,
    /// How much of the first chunk has gone.
    sent: usize,
    /// How much is left, in all.
    bytes: usize,
}

enum Chunk {
    Bytes(Vec<u8>),
    Tensor(Tensor),
}

impl Chunk {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Bytes(bytes) => bytes,
            Self::Tensor(tensor) => tensor.bytes(),
        }
    }
}

impl Outbox {
    /// Without `checksum` the body goes unchecked, which is right under TLS.
    pub(super) fn push(&mut self, mut message: impl Payload, encoding: Encoding, checksum: bool) {
        let tensors = unload(&mut message);
        let types: Types<_> = tensors.iter().map(|tensor| (tensor.dtype(), tensor.shape())).collect();
        let out = self.open_chunk();
        let start = out.len();
        out.extend([0; PREFIX_BYTES]);
        encoding.write(&(message, types), &mut *out).expect("writing to memory cannot fail");
        let (prefix, head) = out[start..].split_at_mut(PREFIX_BYTES);
        let length = head.len() as u32 | if encoding == Encoding::Tagged { TAGGED_FLAG } else { 0 };
        let words = [length, crc32fast::hash(head), if checksum { body_checksum(&tensors) } else { 0 }];
        prefix.copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
        self.bytes += out.len() - start;
        for tensor in tensors {
            self.bytes += tensor.bytes().len();
            match tensor.bytes() {
                [] => {}
                small if small.len() <= MOST_INLINE_BYTES => self.open_chunk().extend_from_slice(small),
                _ => self.chunks.push_back(Chunk::Tensor(tensor)),
            }
        }
    }

    /// The last chunk, to be added to.
    fn open_chunk(&mut self) -> &mut Vec<u8> {
        if !matches!(self.chunks.back(), Some(Chunk::Bytes(last)) if last.len() < 64 << 10) {
            self.chunks.push_back(Chunk::Bytes(Vec::with_capacity(USUAL_HEAD_BYTES)));
        }
        let Some(Chunk::Bytes(last)) = self.chunks.back_mut() else { unreachable!("just seen to") };
        last
    }

    /// Takes the frames of an outbox that has sent nothing.
    pub(super) fn extend(&mut self, unsent: Self) {
        self.chunks.extend(unsent.chunks);
        self.bytes += unsent.bytes;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let skips = std::iter::once(self.sent).chain(std::iter::repeat(0));
        self.chunks.iter().zip(skips).map(|(chunk, skip)| &chunk.bytes()[skip..])
    }

    /// The next bytes to send.
    pub(super) fn slices(&self) -> SmallVec<[IoSlice<'_>; 16]> {
        self.pieces().take(64).map(IoSlice::new).collect()
    }

    /// Some of the next bytes, and no more than `scratch` has room for. Only small pieces are put together there.
    pub(super) fn front<'a>(&'a self, scratch: &'a mut [u8]) -> &'a [u8] {
        if let Some(mut large) = self.pieces().next().filter(|first| first.len() >= LEAST_UNCOPIED_BYTES) {
            return take(&mut large, scratch.len());
        }
        let (mut pieces, mut end) = (self.pieces().take_while(|piece| piece.len() < LEAST_UNCOPIED_BYTES), 0);
        while end < scratch.len()
            && let Some(mut piece) = pieces.next()
        {
            let piece = take(&mut piece, scratch.len() - end);
            scratch[end..][..piece.len()].copy_from_slice(piece);
            end += piece.len();
        }
        &scratch[..end]
    }

    pub(super) fn consume(&mut self, bytes: usize) {
        (self.sent, self.bytes) = (self.sent + bytes, self.bytes - bytes);
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.bytes().len() <= self.sent) {
            self.sent -= chunk.bytes().len();
        }
    }
}

fn body_checksum(tensors: &[Tensor]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    tensors.iter().for_each(|tensor| hasher.update(tensor.bytes()));
    hasher.finalize()
}

/// Turns a stream's bytes back into messages, writing each tensor straight to where it will stay.
pub(super) struct Decoder<M> {
    checksum: bool,
    /// Whether tensors are welcome. Until a peer has said who it is, it gets no memory on its word.
    pub(super) trusting: bool,
    head: Vec<u8>,
    body: Option<Body<M>>,
}

struct Body<M> {
    message: M,
    checksum: u32,
    /// The types and shapes still to come.
    coming: <Types as IntoIterator>::IntoIter,
    tensors: Vec<Tensor>,
    /// The bytes that the last of `tensors` still lacks.
    lacking: usize,
}

impl<M: Payload> Decoder<M> {
    pub(super) fn new(checksum: bool) -> Self {
        Self { checksum, trusting: false, head: Vec::new(), body: None }
    }

    /// Takes from `bytes` until a message is whole, or none are left.
    pub(super) fn next(&mut self, bytes: &mut &[u8]) -> io::Result<Option<M>> {
        if self.body.is_none() {
            self.body = self.read_head(bytes)?;
        }
        let Some(body) = &mut self.body else { return Ok(None) };
        loop {
            if let Some(tensor) = body.tensors.last_mut() {
                let (to, from) = (tensor.bytes_mut(), take(bytes, body.lacking));
                let start = to.len() - body.lacking;
                to[start..start + from.len()].copy_from_slice(from);
                body.lacking -= from.len();
            }
            if body.lacking > 0 {
                return Ok(None);
            }
            let Some((dtype, shape)) = body.coming.next() else { break };
            // Pages are only reserved here. They come into being as the bytes really arrive.
            let tensor = Tensor::scratch(dtype, &shape).map_err(malformed)?;
            body.lacking = tensor.bytes().len();
            body.tensors.push(tensor);
        }
        let Body { message, checksum, tensors, .. } = self.body.take().expect("checked above");
        if self.checksum && body_checksum(&tensors) != checksum {
            return Err(malformed("a frame's body is damaged"));
        }
        Ok(Some(load(message, tensors)))
    }

    fn read_head(&mut self, bytes: &mut &[u8]) -> io::Result<Option<Body<M>>> {
        self.head.extend_from_slice(take(bytes, PREFIX_BYTES.saturating_sub(self.head.len())));
        let Some(prefix) = self.head.get(..PREFIX_BYTES) else { return Ok(None) };
        let [length, head_checksum, checksum] =
            std::array::from_fn(|i| u32::from_le_bytes(prefix.as_chunks().0[i]));
        let encoding = if length & TAGGED_FLAG == 0 { Encoding::Compact } else { Encoding::Tagged };
        let length = length & !TAGGED_FLAG;
        if length as usize > if self.trusting { MOST_HEAD_BYTES } else { 1024 } {
            return Err(malformed("a frame's head is too long"));
        }
        let end = PREFIX_BYTES + length as usize;
        self.head.extend_from_slice(take(bytes, end - self.head.len()));
        let Some(head) = self.head.get(PREFIX_BYTES..end) else { return Ok(None) };
        if crc32fast::hash(head) != head_checksum {
            return Err(malformed("a frame's head is damaged"));
        }
        let (message, types): (M, Types) = encoding.read(head).map_err(malformed)?;
        if !self.trusting && !types.is_empty() {
            return Err(malformed("tensors came before the greeting"));
        }
        self.head.clear();
        Ok(Some(Body { message, checksum, coming: types.into_iter(), tensors: Vec::new(), lacking: 0 }))
    }
}

fn take<'a>(bytes: &mut &'a [u8], most: usize) -> &'a [u8] {
    bytes.split_off(..most.min(bytes.len())).expect("within the length")
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::Parcel;

    fn encode(lengths: &[Vec<usize>]) -> (Vec<Parcel>, Vec<u8>) {
        let sent: Vec<_> =
            (0..).zip(lengths).map(|(label, lengths)| Parcel::of_lengths(label, lengths)).collect();
        let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
        let encodings = [Encoding::Compact, Encoding::Tagged].into_iter().cycle();
        sent.iter().zip(encodings).for_each(|(parcel, encoding)| outbox.push(parcel.clone(), encoding, true));
        let bytes = outbox.bytes();
        while !outbox.is_empty() {
            let before = stream.len();
            stream.extend(outbox.slices().iter().flat_map(|slice| slice.iter()).take(777));
            outbox.consume(stream.len() - before);
        }
        assert_eq!((bytes, outbox.bytes()), (stream.len(), 0));
        (sent, stream)
    }

    /// Everything that arrives before the first error.
    fn decode(stream: &[u8], piece: usize) -> Vec<Parcel> {
        let (mut decoder, mut received) = (Decoder { trusting: true, ..Decoder::new(true) }, Vec::new());
        for mut bytes in stream.chunks(piece) {
            while let Some(parcel) = decoder.next(&mut bytes).transpose() {
                let Ok(parcel) = parcel else { return received };
                received.push(parcel);
            }
        }
        received
    }

    proptest! {
        #[test]
        fn frames_survive_any_division(lengths in vec(vec(0..600usize, 0..4), 1..5), piece in 1..3000usize) {
            let (sent, stream) = encode(&lengths);
            prop_assert_eq!(decode(&stream, piece), sent);
        }

        #[test]
        fn damage_is_never_delivered(lengths in vec(vec(0..9usize, 0..4), 1..5), at: usize, flip in 1..=255u8) {
            let (sent, mut stream) = encode(&lengths);
            let at = at % stream.len();
            stream[at] ^= flip;
            let received = decode(&stream, 50);
            prop_assert!(received.len() < sent.len() && sent.starts_with(&received));
        }

        #[test]
        fn any_head_is_safe(head in vec(any::<u8>(), 0..40), body in vec(any::<u8>(), 0..40)) {
            let prefix = [head.len() as u32, crc32fast::hash(&head), 0].map(u32::to_le_bytes);
            decode(&[prefix.as_flattened(), &head, &body].concat(), 7);
        }
    }
}
