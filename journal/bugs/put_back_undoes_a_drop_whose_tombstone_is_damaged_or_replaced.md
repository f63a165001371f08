# A put-back undoes a drop whose tombstone is damaged or replaced

**Found by** the test pass on the fixes to the store, at `bff728ca`. The second case was found while reading for the first.

**How it showed.** The log and the agents were lost, and later an older backup was put back. A dropped workspace came back if its tombstone was damaged, or if a namesake had been made and dropped after it.

**Cause.** The new log learns of old drops from the folders that tombstones name, and recovery matched a manifest by its folder. A damaged tombstone names none, and a namesake's names another.

**Fix.** A drop covers every older manifest of its name, as its tombstone does in the store. A copy is still matched by its folder. A damaged tombstone is remembered by its name, so it is still no flaw in `store check`.

**Test.** `a_drop_from_before_the_log_holds_though_its_tombstone_is_damaged_or_a_namesakes`, in the coordinator's `tests/backups.rs`.
