//! Puts a fused kernel together, and finds a place for everything in it.

use super::{CONSTANTS, Call, FIRST_MADE, FusedKernel, Place, SCRATCH};
use crate::kernels::prepared::Kernel;
use crate::{Form, Tensor};

/// Places in the scratch start on a line of the cache.
const LINE: usize = 64;

/// A value inside a fused kernel. Views of it have the same register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Register(usize);

/// One result of a fused kernel.
pub struct Output {
    /// Its value.
    pub register: Register,
    /// A form with the register's own type and size.
    pub form: Form,
    /// Results that name the same bundle share one buffer.
    pub bundle: Option<usize>,
}

enum Source {
    Input(usize),
    /// Where it starts among the constants.
    Constant(usize),
    Call(Kernel, Vec<Register>),
}

/// A fused kernel in the making. No tensor in it may be as large as 4 GiB.
#[derive(Default)]
pub struct Builder {
    registers: Vec<(Source, Form)>,
    inputs: Vec<Form>,
    constants: Vec<u64>,
}

impl Builder {
    /// The next input.
    pub fn input(&mut self, form: &Form) -> Register {
        self.inputs.push(form.clone());
        self.add(Source::Input(self.inputs.len() - 1), form)
    }

    /// A copy of a small tensor, kept with the fused kernel.
    pub fn constant(&mut self, tensor: &Tensor) -> Register {
        let (start, bytes) = (size_of_val(&self.constants[..]), tensor.bytes());
        self.constants.resize((start + bytes.len()).div_ceil(size_of::<u64>()), 0);
        bytemuck::cast_slice_mut(&mut self.constants)[start..][..bytes.len()].copy_from_slice(bytes);
        self.add(Source::Constant(start), &Form::of(tensor))
    }

    /// The next kernel to run, and what it makes.
    pub fn call(&mut self, kernel: Kernel, inputs: Vec<Register>, output: &Form) -> Register {
        assert!(inputs.iter().all(|input| input.0 < self.registers.len()));
        self.add(Source::Call(kernel, inputs), output)
    }

    fn add(&mut self, source: Source, form: &Form) -> Register {
        self.registers.push((source, form.clone()));
        Register(self.registers.len() - 1)
    }

    /// The fused kernel that gives these results.
    pub fn finish(mut self, mut outputs: Vec<Output>) -> FusedKernel {
        // An output is a tensor, and the constants are not.
        for Output { register, form, .. } in &mut outputs {
            let (source, own) = &self.registers[register.0];
            assert_eq!((own.dtype, own.bytes()), (form.dtype, form.bytes()));
            if matches!(source, Source::Constant(_)) {
                *register = self.call(Box::new(copy), vec![*register], form);
            }
        }
        let (mut made, mut areas) = (Vec::new(), vec![None; self.registers.len()]);
        let mut bundles = Vec::new();
        for &Output { register: Register(register), bundle, .. } in &outputs {
            if let ((Source::Call(..), form), None) = (&self.registers[register], areas[register]) {
                let buffer = bundles
                    .iter()
                    .position(|&other| bundle.is_some() && other == bundle)
                    .unwrap_or_else(|| {
                        bundles.push(bundle);
                        made.push(0usize);
                        made.len() - 1
                    });
                let start = made[buffer].next_multiple_of(LINE);
                made[buffer] = start + form.bytes();
                areas[register] = Some((FIRST_MADE + narrow(buffer), start));
            }
        }
        let first_input = FIRST_MADE + narrow(made.len());
        let (last_readers, mut scratch) = (self.last_readers(), ScratchPlan::default());
        let (mut places, mut calls): (Vec<Place>, _) = Default::default();
        for (register, (source, form)) in self.registers.into_iter().enumerate() {
            let (area, start) = match (&source, areas[register]) {
                (Source::Input(position), _) => (first_input + narrow(*position), 0),
                (Source::Constant(start), _) => (CONSTANTS, *start),
                (Source::Call(..), Some(place)) => place,
                (Source::Call(..), None) => {
                    (SCRATCH, scratch.take(form.bytes(), register, last_readers[register]))
                }
            };
            places.push(Place { area, start: narrow(start), bytes: narrow(form.bytes()) });
            if let Source::Call(kernel, inputs) = source {
                let inputs = inputs.iter().map(|input| places[input.0]).collect();
                Vec::push(&mut calls, Call { kernel, output: places[register], inputs });
            }
        }
        let output = |Output { register, form, .. }| (places[register.0], form);
        let (inputs, constants, outputs) =
            (self.inputs, self.constants, outputs.into_iter().map(output).collect());
        FusedKernel { inputs, constants, scratch_bytes: scratch.bytes, made, calls, outputs }
    }

    fn last_readers(&self) -> Vec<usize> {
        let mut last: Vec<_> = (0..self.registers.len()).collect();
        for (reader, (source, _)) in self.registers.iter().enumerate() {
            if let Source::Call(_, inputs) = source {
                inputs.iter().for_each(|input| last[input.0] = reader);
            }
        }
        last
    }
}

fn copy(output: &mut [u8], inputs: &[&[u8]]) -> crate::Result<()> {
    output.copy_from_slice(inputs[0]);
    Ok(())
}

fn narrow(number: usize) -> u32 {
    number.try_into().expect("a fused kernel is for small tensors")
}

/// Gives out the lowest gap that fits, so that a fused kernel goes over the same few lines again and again.
#[derive(Default)]
struct ScratchPlan {
    /// The start, end and last reader of what is in use, in order of start.
    taken: Vec<(usize, usize, usize)>,
    bytes: usize,
}

impl ScratchPlan {
    fn take(&mut self, bytes: usize, writer: usize, last_reader: usize) -> usize {
        self.taken.retain(|&(_, _, reader)| reader >= writer);
        let (mut start, mut position) = (0, 0);
        while let Some(&(_, end, _)) = self.taken.get(position).filter(|(next, ..)| *next < start + bytes) {
            (start, position) = (end.next_multiple_of(LINE), position + 1);
        }
        self.taken.insert(position, (start, start + bytes, last_reader));
        self.bytes = self.bytes.max(start + bytes);
        start
    }
}
