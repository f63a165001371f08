//! Packs floats for a slow link, without losing a bit.
//!
//! Neighbouring weights, sums and gradients have nearly the same exponent. So a block of them gives its greatest once, and each
//! element's distance from that in four bits. That saves an eighth of float32 and a quarter of bfloat16. A block of zeroes takes one
//! byte, and any block that does not suit goes as it is.

use stepwise_tensor::{DType, Tensor};

/// So many floats share their greatest exponent.
const BLOCK: usize = 64;
/// The first byte of a block is its greatest exponent, or this if its elements follow as they are.
const VERBATIM: u8 = 0;
/// The one byte of a block of zeroes.
const ZEROES: u8 = u8::MAX;
/// The distance that stands for the exponent of zero.
const NO_EXPONENT: u8 = 15;

/// The packed bytes of a vector. There are none unless it has floats with exponents of eight bits, and there is memory for them.
pub(crate) fn pack(vector: &Tensor) -> Option<Tensor> {
    let pack_all = match vector.dtype() {
        DType::F32 => pack_all::<4>,
        DType::BF16 => pack_all::<2>,
        _ => return None,
    };
    let mut packed = Tensor::scratch(DType::Bool, &[vector.bytes().len() + vector.len() / BLOCK]).ok()?;
    let bytes = pack_all(vector.bytes(), packed.bytes_mut());
    Some(packed.slice_rows(0..bytes))
}

/// Fills in the elements of some type that a vector stands for. It has been packed if its own type is another.
pub(crate) fn unpack(vector: &Tensor, dtype: DType, elements: &mut [u8]) {
    match dtype {
        _ if dtype == vector.dtype() => elements.copy_from_slice(vector.bytes()),
        DType::F32 => unpack_all::<4>(vector.bytes(), elements),
        DType::BF16 => unpack_all::<2>(vector.bytes(), elements),
        _ => unreachable!("{dtype:?} is never packed"),
    }
}

/// The bytes of a packed block after its first: the distances, each sign with seven bits of mantissa, and any further mantissas.
const fn body_bytes(size: usize) -> usize {
    BLOCK / 2 + (size - 1) * BLOCK
}

/// An element's high half, which is all of a bfloat16, and its low half.
#[inline(always)]
fn halves<const SIZE: usize>(element: [u8; SIZE]) -> (u16, u16) {
    let mut word = [0; 4];
    word[4 - SIZE..].copy_from_slice(&element);
    let word = u32::from_le_bytes(word);
    ((word >> 16) as u16, word as u16)
}

fn pack_all<const SIZE: usize>(elements: &[u8], packed: &mut [u8]) -> usize {
    let ((blocks, rest), mut end) = (elements.as_chunks::<SIZE>().0.as_chunks::<BLOCK>(), 0);
    for block in blocks {
        let (first, body) = packed[end..].split_first_mut().expect("there is room for every block as it is");
        let (mut exponents, mut signs, mut lows) = ([0u8; BLOCK], [0u8; BLOCK], [[0u8; 2]; BLOCK]);
        for at in 0..BLOCK {
            let (high, low) = halves(block[at]);
            exponents[at] = (high >> 7) as u8;
            signs[at] = (high & 0x7f | high >> 8 & 0x80) as u8;
            lows[at] = low.to_le_bytes();
        }
        let greatest = exponents.iter().fold(0, |most, &it| it.max(most));
        // Less one, so that the exponent of zero is never the least.
        let below_least = exponents.iter().fold(u8::MAX, |least, it| it.wrapping_sub(1).min(least));
        let bytes = if greatest == 0 && block.as_flattened().iter().fold(0, |all, it| all | it) == 0 {
            *first = ZEROES;
            0
        } else if greatest == VERBATIM || greatest == ZEROES || greatest - below_least > NO_EXPONENT {
            *first = VERBATIM;
            body[..SIZE * BLOCK].copy_from_slice(block.as_flattened());
            SIZE * BLOCK
        } else {
            *first = greatest;
            let body = &mut body[..body_bytes(SIZE)];
            let distance = |at: usize| {
                if exponents[at] == 0 { NO_EXPONENT } else { greatest.wrapping_sub(exponents[at]) }
            };
            for (at, pair) in body[..BLOCK / 2].iter_mut().enumerate() {
                *pair = distance(at) | distance(at + BLOCK / 2) << 4;
            }
            body[BLOCK / 2..][..BLOCK].copy_from_slice(&signs);
            body[BLOCK / 2 + BLOCK..].copy_from_slice(&lows.as_flattened()[..(SIZE - 2) * BLOCK]);
            body.len()
        };
        end += 1 + bytes;
    }
    packed[end..][..SIZE * rest.len()].copy_from_slice(rest.as_flattened());
    end + SIZE * rest.len()
}

fn unpack_all<const SIZE: usize>(mut packed: &[u8], elements: &mut [u8]) {
    let mut take = |bytes: usize| packed.split_off(..bytes).expect("it has been packed from so many");
    let (blocks, rest) = elements.as_chunks_mut::<SIZE>().0.as_chunks_mut::<BLOCK>();
    for block in blocks {
        match take(1)[0] {
            ZEROES => block.fill([0; SIZE]),
            VERBATIM => block.as_flattened_mut().copy_from_slice(take(SIZE * BLOCK)),
            greatest => {
                let (distances, signs) = take(body_bytes(SIZE)).split_at(BLOCK / 2);
                let (mut exponents, mut lows) = ([0u8; BLOCK], [[0u8; 2]; BLOCK]);
                let exponent =
                    |distance: u8| if distance == NO_EXPONENT { 0 } else { greatest.wrapping_sub(distance) };
                for at in 0..BLOCK / 2 {
                    exponents[at] = exponent(distances[at] & 0xf);
                    exponents[at + BLOCK / 2] = exponent(distances[at] >> 4);
                }
                lows.as_flattened_mut()[..(SIZE - 2) * BLOCK].copy_from_slice(&signs[BLOCK..]);
                for at in 0..BLOCK {
                    let sign = u16::from(signs[at]);
                    let high = (sign & 0x80) << 8 | u16::from(exponents[at]) << 7 | sign & 0x7f;
                    let word = u32::from(high) << 16 | u32::from(u16::from_le_bytes(lows[at]));
                    block[at].copy_from_slice(&word.to_le_bytes()[4 - SIZE..]);
                }
            }
        }
    }
    let rest = rest.as_flattened_mut();
    rest.copy_from_slice(take(rest.len()));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks that words come back as float32, and their high halves as bfloat16. Gives the packed size of each.
    fn packed_bytes(words: &[u32]) -> [usize; 2] {
        [DType::F32, DType::BF16].map(|dtype| {
            let mut vector = Tensor::scratch(dtype, &[words.len()]).unwrap();
            let bytes = words.iter().flat_map(|word| word.to_le_bytes().into_iter().skip(4 - dtype.size()));
            vector.bytes_mut().copy_from_slice(&Vec::from_iter(bytes));
            let (packed, mut back) = (pack(&vector).unwrap(), vec![0xaa; vector.bytes().len()]);
            unpack(&packed, dtype, &mut back);
            assert_eq!(back, vector.bytes());
            packed.bytes().len()
        })
    }

    fn noise(at: u32) -> u32 {
        (at ^ at >> 7).wrapping_mul(0x9e37_79b9).rotate_left(13).wrapping_mul(0x85eb_ca6b)
    }

    #[test]
    fn every_pair_of_exponents_comes_back_whatever_the_signs_and_mantissas() {
        let word = |at: u32| {
            let exponent = if noise(at).is_multiple_of(3) { at >> 6 & 0xff } else { at >> 14 };
            noise(!at) & 0x807f_ffff | exponent << 23
        };
        packed_bytes(&Vec::from_iter((0..1 << 22).map(word)));
    }

    #[test]
    fn any_length_and_any_kind_of_zero_comes_back() {
        for length in 0..200 {
            packed_bytes(&Vec::from_iter((0..length).map(noise)));
            for odd in [1, 1 << 16, 1 << 31] {
                packed_bytes(&Vec::from_iter((0..length).map(|at| if at == 70 { odd } else { 0 })));
            }
        }
    }

    #[test]
    fn ordinary_floats_shrink_and_zeroes_nearly_vanish() {
        let uniform = |at| if at % 9 == 0 { 0 } else { (noise(at) as i32 as f32 * 1e-12).to_bits() };
        let [single, half] = packed_bytes(&Vec::from_iter((0..64_000).map(uniform)));
        assert!(single < 226_000 && half < 98_000, "{single} and {half}");
        assert_eq!(packed_bytes(&[0; 640]), [10, 10]);
    }
}
