# The quick loop

**Problem.** A Python test ran only on the installed wheel, which is a release build with thin LTO of two programs. So every Rust edit cost both links, and `./check` took over 20 minutes.
A first install took 52 core-minutes, or 4 min 8 s on 32 cores, and its two programs were 340 and 124 MB.

| Change | By itself |
|---|---|
| `scripts/develop`: one incremental build of the dev profile, copied into `.venv` | From an edit of a constant in the planner's search to the verdict of a file of cluster tests: **15, 15 and 14 s,** on 32 cores at a load of 35. The release build's two links alone take 118 and 58 s on 10 cores |
| `Precedent` moved from the planner to `program` | The ledger no longer needs the planner, so an edit there rebuilds 4 crates and not 11. The extension module is not among them. Not timed alone |
| No line tables | The programs are **75 and 30 MB.** Panics still give their line, and profiles their functions |
| One set of features for the executable and the extension | `parquet`, `object_store`, `tokio`, `rustls` and every crate of ours that both use had been compiled twice. With no line tables as well, a cold build of both takes **35 core-minutes** |
| `./check --quick` | With nothing to build, **160 s** for 2,880 tests and every linter, at a load of 65 or more. It was not timed on a quiet box. Four test programs take 139 s of that, one after another |

**The install is not halved.** It is a third less, in one run each: on a quiet box of 32 cores, a first `uv sync` took 160 s against 256. It was not timed on four cores. The two thin links are the largest part of what is left.
No one crate dominates the 58 MB of code: 18 are the standard library's generics, and 5 are the kernels for three instruction sets. What LTO gains has never been measured, and that is the next thing to try.

**Options that lost.** An environment variable that picks the wheel's profile would have been one mechanism, but maturin then packs a wheel and runs Cargo a second time at each edit.
Cargo can give every `-p` the same features, but only on nightly, so the extension has a feature that depends on the executable's library instead.

**What costs time now.** An edit low in the graph, as in `protocol`, still rebuilds most crates: 2 to 5 minutes on a crowded box. `cargo test -p CRATE` picks other features than `scripts/develop`, and so has a build of its own.
The incremental caches of one checkout reach 4 GB.

`./check` now runs PyTorch's 1,400 tests too, which adds 4 minutes and a download of 6 GB.
