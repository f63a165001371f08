//! Fuzzes the decoding of every message: no input may panic, or allocate far more than its own size.
//!
//! No samples are kept by hand, so new messages are covered as they are added. Mostly small random bytes
//! decode surprisingly often; those that do are kept and mutated. `STEPWISE_FUZZ_ROUNDS` makes a longer run.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stepwise_ledger::{Ledger, Record};
use stepwise_protocol::client::{Error, Reply, Request};
use stepwise_protocol::control::{Chore, Command, Report};

/// Serde reserves up to 1 MiB for a sequence on the word of its length.
const LARGEST_ALLOCATION: usize = 4 << 20;

thread_local!(static LARGEST: Cell<usize> = const { Cell::new(0) });

struct Watched;

#[global_allocator]
static ALLOCATOR: Watched = Watched;

#[allow(unsafe_code)]
// SAFETY: every call goes to the system's allocator unchanged.
unsafe impl GlobalAlloc for Watched {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST.set(LARGEST.get().max(layout.size()));
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the pointer came from `System.alloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

struct Random(u64);

impl Random {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % limit
    }

    /// Usually small enough to be a tag or a length.
    fn byte(&mut self) -> u8 {
        let limit = [1, 1, 2, 2, 2, 4, 32, 256][self.below(8)];
        self.below(limit) as u8
    }

    fn mutate(&mut self, bytes: &mut Vec<u8>) {
        let at = self.below(bytes.len());
        match self.below(4) {
            0 => bytes[at] = self.byte(),
            1 => bytes[at] ^= 1 << self.below(8),
            2 => bytes.truncate(at + 1),
            _ => {
                let huge = std::iter::repeat_n(0xff, 1 + self.below(9)).chain([1]);
                bytes.splice(at..=at, huge).for_each(drop);
            }
        }
        bytes.extend((0..96).map(|_| self.byte()));
    }
}

/// Returns the first byte of each input that decoded. Until one has, inputs are a random byte and then `start`, mutated.
fn fuzz<T: Serialize + DeserializeOwned>(start: &[u8], inspect: impl Fn(T)) -> Vec<u8> {
    let rounds = std::env::var("STEPWISE_FUZZ_ROUNDS").map_or(200_000, |text| text.parse().unwrap());
    let mut random = Random(1);
    // By first byte and then by length, so that each variant gets its turn and deeper messages are kept.
    let mut corpus = BTreeMap::<u8, BTreeMap<usize, Vec<u8>>>::new();
    for _ in 0..rounds {
        let first = random.below(32) as u8;
        let mut bytes = match corpus.get(&first) {
            Some(kept) => kept.values().nth(random.below(kept.len())).unwrap().clone(),
            None => [&[first], start].concat(),
        };
        (0..=random.below(2)).for_each(|_| random.mutate(&mut bytes));
        LARGEST.set(0);
        if let Ok((message, rest)) = postcard::take_from_bytes::<T>(&bytes) {
            let again = postcard::to_stdvec(&message).unwrap();
            assert!(postcard::from_bytes::<T>(&again).is_ok(), "{bytes:?} does not survive a round trip");
            inspect(message);
            let used = &bytes[..bytes.len() - rest.len()];
            corpus.entry(used[0]).or_default().insert(used.len().min(400), used.to_vec());
        }
        assert!(LARGEST.get() <= LARGEST_ALLOCATION, "{bytes:?} allocated {} bytes", LARGEST.get());
    }
    corpus.into_keys().collect()
}

/// Also checks that the fuzzer got through every variant.
fn fuzz_enum<T: Serialize + DeserializeOwned>(inspect: impl Fn(T)) {
    let reached = fuzz(&[], inspect);
    let exists =
        |tag: &u8| !matches!(postcard::from_bytes::<T>(&[*tag]), Err(postcard::Error::SerdeDeCustom));
    let missed: Vec<u8> = (0..128).filter(exists).filter(|tag| !reached.contains(tag)).collect();
    assert!(missed.is_empty(), "no input decoded as variants {missed:?}");
}

#[test]
fn requests_and_the_graphs_in_them() {
    fuzz_enum(|request| {
        if let Request::Compile(_, step, _) = request {
            let _ = step.validate();
        }
    });
}

#[test]
fn replies() {
    fuzz_enum::<Reply>(drop);
    fuzz_enum::<Error>(drop);
}

#[test]
fn commands() {
    fuzz_enum::<Command>(drop);
    fuzz_enum::<Chore>(drop);
}

#[test]
fn reports() {
    fuzz_enum::<Report>(drop);
}

#[test]
fn the_parts_of_graphs_and_plans() {
    fuzz_enum::<stepwise_graph::Op>(drop);
    fuzz_enum::<stepwise_program::Action>(drop);
    assert!(!fuzz::<stepwise_tensor::Tensor>(&[], drop).is_empty());
}

#[test]
fn the_masters_log() {
    assert!(!fuzz::<Record>(&[], drop).is_empty());
    // A ledger has too many fields to decode by chance.
    let empty = postcard::to_stdvec(&Ledger::default()).unwrap();
    assert!(!fuzz::<Ledger>(&empty[1..], drop).is_empty());
}
