//! A fixed series of prepared kernels, over tensors of fixed forms.
//!
//! What passes between them is never a tensor: it has a place, chosen beforehand, in one block of scratch memory.
#![allow(unsafe_code)]

mod builder;

use smallvec::SmallVec;

pub use self::builder::{Builder, Output, Register};
use crate::kernels::prepared::Kernel;
use crate::rows::{prefetch_all, prefetch_near};
use crate::{DType, Form, Result, Tensor};

/// Some bytes of one area. The areas are the constants, the scratch, the buffers made, and then the inputs.
#[derive(Clone, Copy)]
struct Place {
    area: u32,
    start: u32,
    bytes: u32,
}

/// The number of the area that holds a fused kernel's constants.
const CONSTANTS: u32 = 0;
/// The number of the area that holds a fused kernel's intermediate values.
const SCRATCH: u32 = 1;
/// The number of the area of the first buffer that a fused kernel makes.
const FIRST_MADE: u32 = 2;

/// Its places lie inside their areas. Its output is in the scratch or a buffer made, and overlaps no input.
struct Call {
    kernel: Kernel,
    output: Place,
    inputs: SmallVec<[Place; 2]>,
}

/// Kernels that run one after another, for inputs of just the forms that they were prepared for.
pub struct FusedKernel {
    inputs: Vec<Form>,
    constants: Vec<u64>,
    scratch_bytes: usize,
    /// The size of each buffer that it makes.
    made: Vec<usize>,
    calls: Vec<Call>,
    /// Each lies in a buffer made or an input.
    outputs: Vec<(Place, Form)>,
}

/// The memory for what passes between kernels. All of a thread's fused kernels use the same, so that it stays in the cache.
#[derive(Default)]
pub struct Scratch(Option<Tensor>);

impl Scratch {
    fn at_least(&mut self, bytes: usize) -> Result<&mut [u8]> {
        self.0.take_if(|held| held.bytes().len() < bytes);
        Ok(match &mut self.0 {
            Some(held) => held.bytes_mut(),
            none => none.insert(Tensor::scratch(DType::Bool, &[bytes])?).bytes_mut(),
        })
    }
}

impl FusedKernel {
    /// Whether it was prepared for these.
    pub fn takes(&self, inputs: &[Tensor]) -> bool {
        inputs.len() == self.inputs.len() && self.inputs.iter().zip(inputs).all(|(form, x)| form.fits(x))
    }

    /// Its outputs, or `None` if it does not take these inputs, or a kernel refuses them. They are left as they were.
    pub fn run(&self, inputs: &[Tensor], scratch: &mut Scratch) -> Option<Vec<Tensor>> {
        prefetch_all(&self.inputs);
        prefetch_all(&self.calls);
        prefetch_all(&self.constants);
        inputs.iter().for_each(|input| prefetch_all(input.bytes()));
        self.calls.iter().for_each(|call| prefetch_near(&raw const *call.kernel as *const u8));
        prefetch_all(&self.outputs);
        self.takes(inputs).then(|| self.call_all(inputs, scratch).ok()).flatten()
    }

    fn call_all(&self, inputs: &[Tensor], scratch: &mut Scratch) -> Result<Vec<Tensor>> {
        let (scratch, mut made) = (scratch.at_least(self.scratch_bytes)?, SmallVec::<[Tensor; 4]>::new());
        for &bytes in &self.made {
            made.push(Tensor::scratch(DType::Bool, &[bytes])?);
        }
        let mut areas = SmallVec::<[*mut u8; 32]>::from_slice(&[
            self.constants.as_ptr().cast_mut().cast(),
            scratch.as_mut_ptr(),
        ]);
        areas.extend(made.iter_mut().map(|tensor| tensor.bytes_mut().as_mut_ptr()));
        areas.extend(inputs.iter().map(|tensor| tensor.bytes().as_ptr().cast_mut()));
        let bytes = |place: &Place| {
            let start = areas[place.area as usize].wrapping_add(place.start as usize);
            std::ptr::slice_from_raw_parts_mut(start, place.bytes as usize)
        };
        for Call { kernel, output, inputs } in &self.calls {
            // SAFETY: every area has the size that the builder assumed, so all is as `Call` says.
            unsafe {
                match &inputs[..] {
                    [x] => kernel(&mut *bytes(output), &[&*bytes(x)]),
                    [a, b] => kernel(&mut *bytes(output), &[&*bytes(a), &*bytes(b)]),
                    all => kernel(&mut *bytes(output), &Vec::from_iter(all.iter().map(|x| &*bytes(x)))),
                }?;
            }
        }
        let tensor = |position: usize| made.get(position).unwrap_or_else(|| &inputs[position - made.len()]);
        let output = |(place, form): &(Place, Form)| {
            tensor((place.area - FIRST_MADE) as usize).part(place.start as usize, form.dtype, &form.shape)
        };
        Ok(self.outputs.iter().map(output).collect())
    }
}
