# Releasing 0.3

## The time of `./check`

A fresh clone took 2,517 s on 32 cores, where 1,800 are allowed. Pytest took 846. Most of the rest was builds, one after another, that each left most cores idle.

| Option | Result |
|---|---|
| Build the package and run the linters beside Rust's tests, at low priority | Kept. Those tests mostly wait: one executable takes 42 s and uses 9 s of a core |
| A module for each instruction set in `tensor::kernels::isa` | Kept. One thread had compiled 1,068 copies of kernels. The crate's release build went from 112 s to 41, in one run each, and `./check` compiles it three times |
| Build the crates that the executable and the extension share only once | Not done. They differ in the features of 13 dependencies, and Cargo's option to unify those is unstable |
| Run pytest beside Rust's tests, or with more workers | Not tried, since fault tests have deadlines. Ten more files of fault tests start early, chosen by guess. `target/pytest.xml` has each test's time |

**The limit is met: a fresh clone of `a054268b` took 1,285 s,** in one run beside other work. Earlier, at a load of about 100, Rust's tests took 593 s to build and 456 s to run.

## The checks

All ran on an overloaded machine. `3010c2f5` raised the version. Changes to saves (`3486644a`) and to the health of links (`d09cea94`) came after it. Only the checks of `33bb0fa5`, the frozen code, have them.
The golden files of messages were written between those two, and the second changes no message.

| Check | Code | Result |
|---|---|---|
| A stopped cluster of `1ba85748` | `3010c2f5` | Its log and its store open whole |
| A stopped cluster of `6402de0` | `3010c2f5` | Its store opens whole, in a folder and in S3. Its log is refused, with the remedy. Both are now tests |
| `scripts/rehearse-upgrade` from `1ba85748` | `3010c2f5` | It lost none of 1,949 steps, and equals the serial run. The upgrade to a made-up next release was not run |
| The guides' programs of `1ba85748` | `3010c2f5` | All seven run |
| Its examples | `3010c2f5` | `movielens` and `nightly` run. **`dlrm` is refused,** since its ONNX file lacks the exporter's notes. The changelog says how to export it again |
| `./run demo` on a fresh clone, and the demo after `pip install git+file://...` | The clone was made just after `3010c2f5` | Both pass. The install reused the clone's compiled dependencies |
| `scripts/build-wheel`, which runs the demo outside the checkout | `e6f1f81f`, with the new version | Passes |
| The tests of `scripts/check-torch` | `3010c2f5` | 1223 passed, 12 warnings |
| `scripts/check-managers` | `3010c2f5` | 19 of 20 passed, and so did the last once its import path was mended |
| `scripts/remove-rules` | `e6f1f81f` | All 33 removals are caught, in 30 minutes. The rarest fail 1 seed in 600 and 2 in 900 |
| The same | Just after `3010c2f5` | The first 27 are caught. It was then stopped, to free the machine |
| `./run demo` in a fresh checkout | `33bb0fa5` | Passes |
| The demo outside any checkout, after `pip install git+file://...` into a clean environment | `33bb0fa5` | Passes. The install compiled everything itself |
| `scripts/build-wheel` in a fresh clone | `33bb0fa5` | Passes |
| The guides' programs of `1ba85748`, on that install | `33bb0fa5` | All seven run, with warnings as errors. Two import `pyarrow`, which had to be installed first |
| The tests of `scripts/check-torch` | `33bb0fa5` | 1258 passed, 39 warnings |
| `scripts/remove-rules` | `33bb0fa5` | 33 removals are caught. The rarest fail 1 seed in 600 and 2 in 900 |

Three tests were wrong, and no limit of theirs has changed:

- The test of a golden store in S3 waited for `stepwise store clean` to be advised, which only 0.2's files need. It still does for those, and a later release's store must have nothing to clean.
- The three pretend machines of the guide to plain machines shared one upload port, so two agents never started. Their error was only "Address already in use", and now names the port and its flag.
- The Slurm test's batch job could not import the tests' own modules.

## Files as people save them

We gave `stepwise convert` 72 variants of one CSV file, and `stepwise config` 25 of one TOML file. None was misread. The 19 and 4 that were refused are ambiguous or invalid.
Dates that a spreadsheet has turned into numbers stay numbers.

## What is not yet as planned

- Imports still run in circles in some crates. `tests/test_import_circles.py` lists them, and fails on a new one or on one that grows. It found one in `node` that earlier counts had missed.
  - `protocol` has none now. What its clients' messages share with other modules lies beside them, and no longer inside.
  - The graph's had 10 modules and has 3. A graph has operations, and the body of a branch or a loop is a graph, so moving code could only hide that.
  - The coordinator's had 12 and has 5. `cluster` is now plain state, and the methods that it added to the context are in `context`. The context still holds the state of `durability`, `health`, `parcels` and `sharing`, which add their methods to it.
    To part those too would put each subject in two folders and open its private fields. To nest them in `context` would only hide the circle from the count.
- `durability` has [one comparison of files and one collector](one-comparison-with-the-store.md), but hardly shrank: it has 4,507 lines. Three machines still decide when to compare.
- The judge has [one checker](one-checker.md), but is 350 lines longer for it. Three rules stand once for histories and once for lone writers, and `accounts` and `tickets` keep their own, stricter rules on the order of reads and on reports of losses.
- One kind of loss is still told by its text: `_fit/start.py` knows a stop of the whole cluster by how the reason begins. Losses are in the log and the store, so a field for that needs new formats.
  PyTorch's generated assertions are known by their text too, and S3's refusals by the code in their body. An operation's error now has its `reason` as a value.
- A search for runs of six lines that stand twice finds 287 pairs, 241 of them by shape alone. Twelve that are alike word for word in the product were read: they are signatures, imports, lists of fields and methods of one line.
- We found no code that is kept only for old programs. What names 0.2 reads or guards what it stored.
