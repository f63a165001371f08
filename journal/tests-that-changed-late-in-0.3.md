# The tests that changed late in 0.3

**Problem.** A test that is changed by the author of a fix can pass for the wrong reason. So someone who wrote none of these changes read each one, and asked whether it is as strict as what it replaced.
This is from reading the differences. Tests that were only added are left out.

Two are looser, both on purpose: the simulator's judge of time, and a bound on what a save lists. Neither can hide a loss or a wrong value.

| Change | As strict? |
|---|---|
| `49cc4c70`, the simulator's `bounded.rs` | Looser by one case, and sound. Work that overtook a step now also stops the clocks of that session's later calls, while the step is unanswered and all that they need is within reach. Time with a shard out of reach still counts, and so does time in which nothing is computed. But such a call can now pass after more than 30 s, as the pin of 38.5 s did |
| The same, `errors.rs` | It allows one more error, and is sound. The refusal was already allowed. To be unconfirmed it now needs both a reshard and a fault that explains a second sending |
| `3486644a`, `large_catalogs.rs` | Looser on cost: a save may list 62,000 names where it might list 500, since it now looks for all 60,000 parts. So no test holds a save's listing to the size of its changes. A second listing would still fail, and the bound on bytes stays. Stricter on safety, by a new test |
| The same, the simulator's `scenario.rs` | Yes. It loses only two settings that no longer exist |
| `430c6973`, `large_catalogs.rs` | Not at the time: the old bound held only with an allowance of 10 names a part, where the default was 2,000. The commit above has removed that setting |
| `58ab6cef`, `test_fit_across_a_backup.py` and `test_fit_curves.py` | Stricter. Both were expected to fail. The first must now raise for the right reason, and then ride through a later loss |
| The same, the coordinator's `loops.rs` | Yes. A function was split |
| `test_whole_tables.py` | Stricter. The same program is no longer expected to fail, and there are six more steps |
| The tensor's `kernels.rs` | Yes. Four shapes were put in before the drawn ones, so each of those now meets another second type. All still meet `f32` |
| `test_stopped_clusters.py` | Stricter. It compares the history and the checkpoints without the log too. Only the newly added archive is excused from opening its log, and it must be refused with the remedy. A store of 0.3 must leave nothing to clean |
| `test_plain_machines.py`, `test_peers.py` and `conftest.py` | Yes. Ports, a process and the order of files changed, and no assertion |
| The coordinator's `remedies.rs` and `world`, and `drop_large_packets` in the harness | Yes. Shared code became visible to other tests, a new field is zero unless set, and the new default class of traffic exists only in the new test |
| `f4b4a75f`, the ledger's fuzzer | Yes, and it reaches deeper, with the same seed, rounds and bounds. Its last assertion, that some input decoded, is now nearly free, so it no longer shows that mutations get anywhere. The other fuzzers get the inputs that they did |
| `6abbdc52`, `as_in_version_3` | Yes. With only the digit changed, the manifests had become damaged ones, and not the old ones that the tests are about |
| `039a8324`, the forgery `loss_not_told` | Yes. It picks the same victim wherever there was one, and the same rule must still catch it. A poor choice fails the test, and cannot pass it |
