# Putting a busy store back onto itself failed

**How it showed.** With eight workspaces saving about ten times a second, `stepwise store put-back STORE --store STORE` failed 45 times of 46. Nothing was lost.

**Cause.** A manifest that was superseded between the listing and its read was fatal, even in the first pass, which for the store itself only copies ahead.

**Fix.** A listing notes such a manifest, and whatever judges the backup then refuses. The store itself is judged only by the second listing, after its saves have stopped,
and that is repeated while deletions still land.

**Test.** The fault `put_back_onto_itself` of the judge of nights.
