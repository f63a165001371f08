# One fence in the store

> [A later entry](lineage-of-a-fence.md) adds the rules for a store that is put back from a backup, and a second read for each manifest.

## The problem

A manifest can reach the store long after its writer has gone, and the masters can return on old or empty disks that know nothing of
it. Serial numbers came from the log alone, so two histories could use the same ones, and a late manifest could outrank a later save.
Each seed that showed this had [got a rule of its own](what-old-disks-could-hide.md):

1. A recovery leapt to the next round thousand generations.
2. Serial numbers leapt by a million when a doubt ended.
3. The first manifest after a leap kept the lowest name, however often it was tried.
4. A disk with an unpublished leap was not believed if the store had anything newer than its last manifest.
5. A log in doubt deleted no part.
6. A file of history that was already there was read back and compared.
7. A folder with only a first manifest was dropped if another had its name.
8. Of two workspaces with one name, the one that had been used won.

Two ways to lose a save were still known, by reasoning: old disks twice while a manifest was on its way, and disks from an abandoned
history. The common cause is that nothing but the store outlives the log, and the store was never asked for a number.

## Options

**SlateDB's.** Its manifests have consecutive numbers and are created only if absent, so each is a compare-and-swap, and a writer
fences its predecessor by raising an epoch inside one. Deleting old manifests breaks that, since a stalled writer can create a deleted
number again. So it added a boundary file, advanced by compare-and-swap before any deletion and read after every write (its RFCs 1 and 26).

We could have had such a sequence for each workspace. It was not built, for three reasons. A write that times out may have taken the
next number, so each failure needs a read to learn whose contents won. A folder has create-if-absent (a hard link) but no
compare-and-swap for the boundary. And parts and history would need unique names from somewhere else anyway.

**A token for each leader.** This is what was built. It keeps SlateDB's two ideas, the conditional create and the check after each write,
but applies them to a sequence that grows only with elections. That sequence is never deleted from, so it needs no boundary.

1. A leader creates `fences/N+1` if absent, and only then lists the manifests.
2. A serial number is that token and a count, with one counter for the cluster. So the log is old exactly if any manifest's serial is
   above the ledger's: one comparison, where there were five.
3. A manifest counts only if `fences/N+2` is absent after it was written.
4. A leader deletes only names below a manifest of its own that counts.
5. After the masters restart, a workspace opens only once it has such a manifest.

Manifests are now filed under the workspace's name and not its folder, and a tombstone is just the last of them. So there are no
namesakes to choose between.

It costs one small object, a listing and a log record for each election, and one read for each manifest. Masters that restart must now be
able to write to the store before anything opens; before, reading it was enough. An ordinary election still needs no store.

## The model

`crates/protocol/tests/fence_model` was written first. Its leaders never die, so any request may arrive at any time, and each starts from
an empty log or from any state that any log ever had. After every action it asks what a recovery would find.

| Leaders | Manifests | States | In `./check` |
|---|---|---|---|
| 3 | 2 | 69,376 | Yes |
| 2 | 3 | 115,338 | Yes |
| 4 | 2 | 761,901 | With `--ignored` |
| 3 | 3 | 2,435,635 | With `--ignored` |
| 2 | 4 | 2,758,770 | With `--ignored` |

None breaks a promise. Each of ten rules, left out, does:

| Without | Actions | What happens |
|---|---|---|
| The conditional create | 13 | Two leaders share a token, and one overwrites the other's part |
| Claiming before listing | 14 | A save is acknowledged between the two, and outranked |
| Comparing the log with the store | 13 | An old disk outranks an acknowledged save |
| The token in names | 13 | A part is overwritten |
| The check after writing | 13 | A fenced cluster acknowledges a save |
| Publishing before serving | 10 | A late manifest brings back what clients saw to be absent |
| Publishing before deleting | 12 | A late manifest is the newest, and its parts are gone |
| Deleting only older names | 11 | A late deletion takes a later save's part |
| Keeping fences | 18 | A fenced leader finds the next fence gone, and acknowledges |
| Keeping tombstones | 11 | A late manifest brings back a dropped workspace |

The model has one workspace, and no witnesses or history. It describes the code and does not run it. The simulator does, and its
`late-writes` family holds creates back for up to a minute while the log is lost and rewound. Three rules were also switched off in
the code itself: the check after writing, the comparison, and publishing before serving. A scripted test failed for each. The simulator never
has two live clusters, so the first rests on the model, its scripted test, and `test_stores`, which runs two on a folder and on S3.

## Wrong guesses

- The first model failed with every rule in place, and so "caught" each removal with the same trace. It let a disk name a part that had
  not been written. A test that a rule is needed means nothing without the test that the same model is safe with it.
- The leap in generations looked as if it could simply go, since no session hears of a loss before a manifest has it. That is so unless the
  store is put back from a backup too. A session could then have acknowledged the very generation that the recovery takes. So a rollback
  that cannot know what it undoes starts at 1,000 times the token. No choice between manifests depends on it. It still fails if the backup
  is from just before another such rollback.
- "The newest allowances in the store are the truth" is false of a store that was put back from a backup. An outside check revoked a user, put the
  store back and later lost the log, and the user was let in again. The log now records which file the store has had, and the leader looks for it.
  [A later entry](a-store-that-goes-back.md) overtakes this point and the one before it.
- Two scripted tests made a manifest "late" by emptying the whole store, fences included. No real write can be late like that, so they now
  hold back everything else.

## A reader that left the history

A read-only step that is overtaken keeps its number, and may commit after a checkpoint has passed it. Its own answer already waited for the
next manifest, but `history()` listed it at once, and a lost log then took it out with no loss to cover it. Holding every reply for that manifest
would have been one rule fewer, but would let one slow reader stop all training while the store is away. So only the list waits. The
simulator now compares every list with the last, and its `listings` family has a client that keeps asking. With the fix switched off, that
judge fails 5 of the family's first 3,000 seeds.
