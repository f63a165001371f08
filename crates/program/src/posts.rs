//! Parts that belong to no machine, so that a step need not wait for a late owner either.
//!
//! What a machine does for the other machines' replicas, as an owner or a relay, is planned as a part of its own: its *post*. The machine's
//! own part is then a leaf like any other. A post runs only as a guest. Its first [backup](crate::Backup) is on that machine, its *home*, and
//! the next is its *spare*. A host that has run a step sends the others the registers that the step kept, so that any can run the next.

use crate::{Action, EdgeId, Instruction, MachineId, Place, Program};

/// No machine's id has this bit.
const POST: u32 = 1 << 31;

impl MachineId {
    /// The part that this machine is the home of.
    pub fn post(self) -> Self {
        Self(self.0 | POST)
    }

    /// Whether it names a post, and no machine.
    #[inline]
    pub fn is_post(self) -> bool {
        self.0 & POST != 0
    }

    /// The machine that runs this part unless it is late.
    #[inline]
    pub fn home(self) -> Self {
        Self(self.0 & !POST)
    }
}

impl Program {
    /// Has a post send itself all that a step keeps, in the order of its program, by [`EdgeId::REGISTERS`].
    ///
    /// That follows at once on the last of those, and so precedes the signal that a commit waits for.
    pub fn sharing_registers(mut self, post: MachineId) -> Self {
        let (instructions, to) = (&mut self.instructions, Place::Agent(post));
        let (action, is_keep) = (Action::Send { to, edge: EdgeId::REGISTERS }, |it: &Instruction| {
            matches!(it.action, Action::Keep(_))
        });
        let Some(last) = instructions.iter().rposition(is_keep) else { return self };
        let inputs = instructions.iter().filter(|it| is_keep(it)).map(|it| it.inputs[0]).collect();
        let (after, outputs, node) = (Vec::new(), Vec::new(), instructions[last].node);
        instructions.insert(last + 1, Instruction { action, inputs, after, outputs, node });
        self
    }
}
