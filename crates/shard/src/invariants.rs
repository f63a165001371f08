//! What must be true of a shard between any two calls.

use super::Shard;

impl Shard {
    /// Panics unless the writes that it keeps lead, one after another, to its newest version.
    pub fn assert_invariants(&self) {
        let whole = self.writes.len() - usize::from(self.is_partly_written);
        let afters = self.writes.iter().take(whole).map(|write| write.after);
        let befores = self.writes.iter().skip(1).map(|write| write.before).chain([self.head]);
        assert!(afters.zip(befores).all(|(after, next)| after == next), "a shard's undo log has a gap");
        self.value.assert_invariants();
    }
}
