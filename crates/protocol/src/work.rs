//! The hash that a step's key is bound to. Histories keep it, so it must be the same in every release.
//!
//! The leader works it out, unless the feeds go around the leader. Then the client does.

use std::io::{self, BufWriter, Write};

use serde::Serialize;
use stepwise_graph::{Op, Step};
use stepwise_tensor::Tensor;
use twox_hash::XxHash3_128;

/// A hash of what a step computes. It leaves out source lines, placement and initializers, since none changes a result and a
/// restarted job may well differ in them.
#[derive(Clone, Copy, Debug)]
pub struct Meaning(u128);

impl Meaning {
    /// That of a step.
    pub fn of(step: &Step) -> Self {
        let (nodes, variables) = (step.graph.nodes(), step.graph.variables());
        let bare =
            |op: &Op| if let Op::Pure(pure) = op { Op::Pure(pure.without_origins()) } else { op.clone() };
        let nodes: Vec<_> = nodes.iter().map(|node| (bare(&node.op), &node.inputs, &node.after)).collect();
        let variables: Vec<_> = variables.iter().map(|v| (&v.name, v.dtype, &v.shape)).collect();
        Self(hash(&(nodes, variables, &step.feeds, &step.fetches)).0)
    }

    /// A hash of running the step on these feeds.
    pub fn work(self, feeds: &[Tensor]) -> [u8; 16] {
        let mut hasher = XxHash3_128::new();
        hasher.write(&self.0.to_le_bytes());
        for feed in feeds {
            feed.shape().iter().for_each(|&length| hasher.write(&(length as u64).to_le_bytes()));
            hasher.write(feed.bytes());
        }
        hasher.finish_128().to_le_bytes()
    }
}

/// The hash and the size of the serialized form, which unlike `std::hash::Hash` is the same in every build. Large constants
/// are hashed where they lie, since this runs on the leader's thread.
pub fn hash(value: &impl Serialize) -> (u128, u64) {
    let mut sink = HashingSink { hasher: XxHash3_128::new(), bytes: 0 };
    let mut buffered = postcard::to_io(value, BufWriter::new(&mut sink)).expect("a graph always serializes");
    buffered.flush().expect("hashing cannot fail");
    drop(buffered);
    (sink.hasher.finish_128(), sink.bytes)
}

struct HashingSink {
    hasher: XxHash3_128,
    bytes: u64,
}

impl Write for HashingSink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.write(bytes);
        self.bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
