//! A fixed series of prepared kernels, over tensors of fixed forms.
//!
//! What passes between them is never a tensor: it has a place, chosen beforehand, in one block of scratch memory.
#![allow(unsafe_code)]

mod builder;

use smallvec::SmallVec;

pub use self::builder::{Builder, Register};
use crate::kernels::prepared::Kernel;
use crate::rows::prefetch_far;
use crate::{DType, Form, Result, Tensor};

/// Some bytes of one area. The areas are the constants, the scratch, the tensors made, and then the inputs.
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
/// The number of the area of the first tensor that a fused kernel makes.
const FIRST_MADE: u32 = 2;

/// Its places lie inside their areas. Its output is in the scratch or a tensor made, and overlaps no input.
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
    made: Vec<Form>,
    calls: Vec<Call>,
    /// Each is a whole tensor made or input, by its position among both, under a form of its own.
    outputs: Vec<(usize, Form)>,
}

impl FusedKernel {
    /// Whether it was prepared for these.
    pub fn takes(&self, inputs: &[Tensor]) -> bool {
        inputs.len() == self.inputs.len() && self.inputs.iter().zip(inputs).all(|(form, x)| form.fits(x))
    }

    /// Its outputs, or `None` if it does not take these inputs, or a kernel refuses them. They are left as they were.
    pub fn run(&self, inputs: &[Tensor]) -> Option<Vec<Tensor>> {
        self.calls.iter().for_each(|call| prefetch_far(&raw const *call.kernel as *const u8));
        self.takes(inputs).then(|| self.call_all(inputs).ok()).flatten()
    }

    fn call_all(&self, inputs: &[Tensor]) -> Result<Vec<Tensor>> {
        let mut scratch = Tensor::scratch(DType::Bool, &[self.scratch_bytes])?;
        let mut made = Vec::with_capacity(self.made.len());
        for form in &self.made {
            made.push(Tensor::scratch(form.dtype, &form.shape)?);
        }
        let mut areas = Vec::with_capacity(FIRST_MADE as usize + made.len() + inputs.len());
        areas.extend([self.constants.as_ptr().cast_mut().cast(), scratch.bytes_mut().as_mut_ptr()]);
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
        Ok(self.outputs.iter().map(|(position, form)| tensor(*position).view(&form.shape)).collect())
    }
}
