//! Keeps a checkpoint's parts in the store while another workspace copies from them, even if the checkpoint is retired
//! or its workspace dropped meanwhile. A lease ends with its leader, and so does the copy.

use stepwise_ledger::manifest::Serial;

/// The parts that are being read.
#[derive(Debug, Default)]
pub struct Leases(Vec<Lease>);

#[derive(Debug)]
struct Lease {
    /// That of the copy.
    holder: Serial,
    /// That of the workspace whose parts they are.
    folder: String,
    paths: Vec<String>,
}

impl Leases {
    /// The parts must be ones that a kept checkpoint needs now, so that no sweep under way has them as garbage.
    pub fn take(&mut self, holder: Serial, folder: String, paths: Vec<String>) {
        self.0.push(Lease { holder, folder, paths });
    }

    pub fn release(&mut self, holder: Serial) {
        self.0.retain(|lease| lease.holder != holder);
    }

    /// The leased parts of the workspace with this folder.
    pub(in crate::durability) fn paths_in(&self, folder: &str) -> impl Iterator<Item = &String> {
        self.0.iter().filter(move |lease| lease.folder == folder).flat_map(|lease| &lease.paths)
    }
}
