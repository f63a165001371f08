//! The `stepwise` executable: every node of a cluster, and the commands that people type.

use clap::Parser;

/// A distributed engine for stateful dataflow graphs, where every step is a transaction.
#[derive(Parser)]
#[command(name = "stepwise", version)]
struct Arguments {}

fn main() {
    Arguments::parse();
}
