//! Runs many small operations as one instruction.
//!
//! A process that has just woken spends about a microsecond on each instruction, however little it computes, in
//! checking, choosing and allocating with cold caches. So the first few steps of a plan are watched, and operations
//! whose tensors kept their forms become the fused kernels of a second table. Nothing rests on that guess: a fused kernel checks
//! its inputs, and if they have changed, or it fails, its operations run one by one as they would have.

mod block;
mod grouping;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use stepwise_tensor::{Form, Tensor};

pub(super) use self::block::Block;
use super::table::{Table, as_constant};

/// How many steps are watched at first. It doubles with each wrong guess.
const WATCHED_STEPS: u32 = 3;
/// A program runs unfused for good once its shapes have been guessed wrongly this many times.
const MOST_WRONG_GUESSES: u32 = 5;

/// The form of each slot in a step, or in all of several. `None` where it varies.
pub(super) type Forms = Vec<Option<Form>>;

/// An installed program, in the form that suits the next step.
pub(super) struct Tables {
    plain: Arc<Table>,
    stage: Stage,
    wrong_guesses: u32,
}

enum Stage {
    Watching(u32, Option<Forms>),
    Settled(Arc<Table>),
}

/// What a step has to tell, once it has run.
pub(super) enum Observation {
    Nothing,
    Forms(Forms),
    WrongGuess,
}

impl Observation {
    /// Notes the forms of an instruction's outputs, if the step is being watched.
    #[inline]
    pub fn note(&mut self, table: &Table, instruction: u32, outputs: &[Tensor]) {
        if let Self::Forms(forms) = self {
            for (slot, output) in table.instructions[instruction as usize].outputs.iter().zip(outputs) {
                forms[slot.index()] = Some(Form::of(output));
            }
        }
    }
}

impl Tables {
    pub fn new(plain: Table) -> Self {
        Self { plain: Arc::new(plain), stage: Stage::Watching(0, None), wrong_guesses: 0 }
    }

    pub fn plain(&self) -> &Arc<Table> {
        &self.plain
    }

    /// The table for a step, and what the step starts out with to tell. A trace shows every operation.
    pub fn choose(&self, is_traced: bool) -> (&Arc<Table>, Observation) {
        match &self.stage {
            Stage::Watching(..) => (&self.plain, Observation::Forms(vec![None; self.plain.slots])),
            Stage::Settled(_) if is_traced => (&self.plain, Observation::Nothing),
            Stage::Settled(fused) => (fused, Observation::Nothing),
        }
    }

    /// Hears from a step that has run all of `table`.
    pub fn learn(&mut self, table: &Arc<Table>, observation: Observation) {
        match (&mut self.stage, observation) {
            (Stage::Watching(steps, steady), Observation::Forms(forms))
                if Arc::ptr_eq(table, &self.plain) =>
            {
                let steady = steady.get_or_insert_with(|| forms.clone());
                steady
                    .iter_mut()
                    .zip(forms)
                    .filter(|(kept, form)| *kept != form)
                    .for_each(|(kept, _)| *kept = None);
                *steps += 1;
                if *steps >= WATCHED_STEPS << self.wrong_guesses {
                    for (slot, constant) in self.plain.instructions.iter().filter_map(as_constant) {
                        steady[slot.index()] = Some(Form::of(constant));
                    }
                    let fused = grouping::fuse(&self.plain, steady);
                    self.stage = Stage::Settled(fused.map_or_else(|| self.plain.clone(), Arc::new));
                }
            }
            (Stage::Settled(fused), Observation::WrongGuess) if Arc::ptr_eq(table, fused) => {
                self.wrong_guesses += 1;
                self.stage = match self.wrong_guesses {
                    MOST_WRONG_GUESSES => Stage::Settled(self.plain.clone()),
                    _ => Stage::Watching(0, None),
                };
            }
            _ => {}
        }
    }
}
