# What counts as headway at the store

## The problem

Calls failed on a store that answered every request: [overlapping saves](bugs/overlapping_saves_fail_on_a_store_that_answers.md), [queued small ones](bugs/small_saves_fail_on_a_store_that_only_straggles.md) and
[a scrub](bugs/scrub_of_a_small_workspace_makes_no_headway.md). Each had a clock that ran from when it was asked for, whatever the store did for the work that it waited for.

## The rule

A wait for the store begins afresh at each headway of the work that it waits for. That work must be finite, or a store that only trickles could hold a call for ever.

| The call | Its headway | Why it ends |
|---|---|---|
| A save that waits for its manifest | Each answer for a manifest or an inspection of its workspace | It waits for two of each. After 40 answers, or one failure, the clock runs from its start again |
| A save behind a plain one, if it is plain too or of the same session | The confirmation of that one | Queued saves share a checkpoint after 2 s |
| A scrub | Each file that is read back | A pass reads each file once |

## Options

| Option | Verdict |
|---|---|
| Count every answer of the store, for every call | Not built. Audits and sweeps are answered while a part is silent, and a small save that needs 25 s by itself must still fail |
| Share checkpoints sooner, or repeat more requests | [Done before](bugs/small_saves_crawl_on_a_slow_store.md). Two saves of 20 s each still take more than 25 s |
| Begin a queued save's wait afresh at each confirmation | Chosen. It had been [tried and undone](bugs/small_saves_crawl_on_a_slow_store.md), when it also took back the time for which a shard was frozen. Now it takes back only what the store was charged with, which has an account of its own |

At first any confirmation counted for every save. In `names` 1760025235 a full save of a tiny workspace then succeeded after 30.7 s, among outages, while other sessions' saves went between its stages.
The simulator's judge of time allows a fresh start only as in the table. The rule was narrowed to that, and the judge was left alone. So a small workspace's named or full save still has 25 s in all behind other sessions' saves.

A confirmation shows that the store was there, so a save still ends within 30 s of the store's falling silent.

## The judge's `slow_saves`

It gave every save a flat 30 s, and so failed with seeds 9101 and 9102 once this rule was in. Promise 5 lets a save wait behind others, and a store that has just confirmed one is not silent.
The simulator's judge has always allowed 25 s from such a confirmation. The scenario now has that rule, for saves only, and takes no confirmation from a time when a node was dead or frozen.

| Seed | Build | Saves | `OutcomeUnknown` | Longest |
|---|---|---|---|---|
| 9101 | `dd8ab6c7` | 364 | 33 | 25 s |
| 9102 | `dd8ab6c7` | 330 | 24 | 25 s |
| 9101 | With this rule | 340 | 15 | 32 s, which was 14 s after its own session's last confirmation |
| 9102 | With this rule | 304 | 21 | 32 s |

So `dd8ab6c7` met the flat bound by giving saves up. Both seeds pass the new check, in one run each, whose longest saves took 29 and 34 s.

## A warm start that ended after 33.8 s

[The seventh check](promise-check-7.md) saw one, on a store that was flaky for 6.8 s and then away. It had moved rows in that time, and its error came 27.0 s after the store went. That is this rule, and within the bound. Nothing was changed.
