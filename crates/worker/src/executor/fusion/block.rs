//! The operations that one instruction stands for.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rustc_hash::FxHashMap;
use stepwise_graph::ops::Outputs;
use stepwise_program::{Action, Instruction, Slot};
use stepwise_protocol::step::Failure;
use stepwise_tensor::Tensor;
use stepwise_tensor::fused_kernel::{FusedKernel, Scratch};

use crate::executor::perform::contain_panic;

/// Its slots are those of the plain table.
pub(in crate::executor) struct Block {
    pub(super) fused_kernel: FusedKernel,
    /// In order, and with the constants that they read.
    pub(super) members: Vec<Instruction>,
    pub(super) inputs: Vec<Slot>,
    pub(super) outputs: Vec<Slot>,
}

impl Block {
    /// Gives just what the members would, unless they have to be run one by one.
    #[inline]
    pub fn run(&self, inputs: &[Tensor], scratch: &mut Scratch) -> Option<Outputs> {
        catch_unwind(AssertUnwindSafe(|| self.fused_kernel.run(inputs, scratch)))
            .ok()
            .flatten()
            .map(Outputs::from_vec)
    }

    #[cold]
    pub fn run_members(&self, inputs: &[Tensor]) -> Result<Outputs, Failure> {
        let mut slots: FxHashMap<Slot, Tensor> = self.inputs.iter().copied().zip(inputs.to_vec()).collect();
        let last_readers: FxHashMap<Slot, usize> = (self.members.iter().enumerate())
            .flat_map(|(position, member)| member.inputs.iter().map(move |&slot| (slot, position)))
            .collect();
        for (position, member) in self.members.iter().enumerate() {
            let Instruction { action: Action::Compute(pure), inputs, outputs, .. } = member else {
                unreachable!("only operations are fused")
            };
            let mut tensors: Vec<Tensor> = inputs.iter().map(|slot| slots[slot].clone()).collect();
            // The tensors may be far larger than those that were watched, so none is kept for longer than it must be.
            let is_spent = |slot: &&Slot| last_readers[slot] == position && !self.outputs.contains(slot);
            inputs.iter().filter(is_spent).for_each(|slot| drop(slots.remove(slot)));
            slots.extend(outputs.iter().copied().zip(contain_panic(member, || pure.eval(&mut tensors))?));
        }
        Ok(self.outputs.iter().map(|slot| slots[slot].clone()).collect())
    }
}
