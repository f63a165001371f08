//! Operations made ready for inputs whose forms are known, so that they can be part of a fused kernel.

use stepwise_tensor::kernels::prepared::{self, Kernel};
use stepwise_tensor::{DType, Form, Tensor, ensure};

use super::{Binary, Cast, CheckFinite, Matmul, Pure, Reduce, Unary};

/// An operation without a prepared kernel of its own is given copies of its inputs, if they are this small.
const MOST_COPIED_BYTES: usize = 4 << 10;
/// More pieces than this are better moved by the operation's own loops.
const MOST_PIECES: usize = 256;

/// What is known of an input.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    /// Its type and shape.
    pub form: &'a Form,
    /// Its value, if that never changes.
    pub value: Option<&'a Tensor>,
}

/// How a fused kernel does an operation.
pub enum Prepared {
    /// The output has the very bytes of the first input.
    View,
    /// By a kernel.
    Call(Kernel),
}

impl Pure {
    /// How to do this for inputs of forms that it has accepted before, when it gave one `output`. `None` if it is
    /// better left to [`Self::eval`], which is also what words any error.
    pub fn prepare(&self, inputs: &[Known], output: &Form) -> Option<Prepared> {
        let forms: Vec<&Form> = inputs.iter().map(|input| input.form).collect();
        if output.elements() == 0 || forms.iter().any(|form| form.elements() == 0) {
            return None;
        }
        let kernel = match (self, &forms[..]) {
            (Self::Cond(_) | Self::While(_) | Self::Scan(_) | Self::Rehearsal(_), _) => return None,
            _ if !self.is_repeatable() => return None,
            (Self::Cast(Cast { dtype }), [x]) if x.dtype == *dtype => return Some(Prepared::View),
            (Self::Identity(_) | Self::StopGradient(_) | Self::NoGradient(_) | Self::Reshape(_), [_])
            | (Self::ExpandDims(_) | Self::Squeeze(_), [_]) => return Some(Prepared::View),
            (Self::Cast(Cast { dtype }), [x]) => prepared::cast(x, *dtype),
            (Self::CheckFinite(_), [x, ..]) => Some(CheckFinite::prepared(x.dtype)),
            (Self::Unary(Unary { op }), [x]) => prepared::unary(*op, x),
            (Self::Binary(Binary { op }), &[a, b]) => prepared::binary(*op, [a, b], output),
            (Self::SigmoidCrossEntropy(_), _) => prepared::sigmoid_cross_entropy(output),
            (Self::Reduce(Reduce { op, axes, .. }), [x]) => prepared::reduce(*op, x, axes),
            (Self::Matmul(Matmul { transpose_a, transpose_b }), &[a, b]) => {
                prepared::matmul([a, b], [*transpose_a, *transpose_b])
            }
            (Self::Concat(_), _) => self.moving(inputs, inputs.len()),
            (Self::Slice(_) | Self::Unslice(_) | Self::Pad(_) | Self::Transpose(_), _)
            | (Self::Gather(_) | Self::BroadcastTo(_), _) => self.moving(inputs, 1),
            _ => None,
        };
        kernel.or_else(|| self.on_copies(&forms, output)).map(Prepared::Call)
    }

    /// For an operation that only moves the elements of its first so many inputs, as the others direct. Where they go
    /// is found by running it once on their serial numbers.
    fn moving(&self, inputs: &[Known], moved: usize) -> Option<Kernel> {
        let (mut firsts, mut tensors, mut next) = (Vec::new(), Vec::new(), 1i32);
        for Known { form, .. } in &inputs[..moved] {
            let first = next;
            next = next.checked_add(form.elements().try_into().ok()?)?;
            firsts.push(first);
            tensors.push(Tensor::from_slice(&form.shape, &Vec::from_iter(first..next)).ok()?);
        }
        for Known { value, .. } in &inputs[moved..] {
            tensors.push((*value)?.clone());
        }
        let numbers = self.eval(&mut tensors).ok()?.pop().filter(|numbers| numbers.dtype() == DType::I32)?;
        let (size, input_of) = (inputs[0].form.dtype.size(), |n| firsts.partition_point(|&first| first <= n));
        let follows = |&a: &i32, &b: &i32| (a, b) == (0, 0) || (a + 1 == b && input_of(a) == input_of(b));
        let piece = |run: &[i32]| Piece {
            from: input_of(run[0])
                .checked_sub(1)
                .map(|input| (input, (run[0] - firsts[input]) as usize * size)),
            bytes: run.len() * size,
        };
        let pieces: Vec<Piece> =
            numbers.values().chunk_by(follows).take(MOST_PIECES + 1).map(piece).collect();
        // A single piece may be a range of rows, which `eval` does not even copy.
        let fewest = if pieces[0].bytes <= MOST_COPIED_BYTES { 1 } else { 2 };
        (fewest..=MOST_PIECES).contains(&pieces.len()).then_some(())?;
        Some(Box::new(move |mut output, inputs| {
            for Piece { from, bytes } in &pieces {
                let to = output.split_off_mut(..*bytes).expect("the pieces make up the output");
                match *from {
                    Some((input, start)) => to.copy_from_slice(&inputs[input][start..][..*bytes]),
                    None => to.fill(0),
                }
            }
            Ok(())
        }))
    }

    fn on_copies(&self, forms: &[&Form], output: &Form) -> Option<Kernel> {
        forms.iter().chain([&output]).all(|form| form.bytes() <= MOST_COPIED_BYTES).then_some(())?;
        let (pure, form) = (self.clone(), output.clone());
        let forms: Vec<Form> = forms.iter().copied().cloned().collect();
        Some(Box::new(move |output, inputs| {
            let copies =
                forms.iter().zip(inputs).map(|(form, x)| Tensor::from_bytes(form.dtype, &form.shape, x));
            let outputs = pure.eval(&mut copies.collect::<Result<Vec<_>, _>>()?)?;
            ensure!(form.fits(&outputs[0]), "the output has changed its shape");
            output.copy_from_slice(outputs[0].bytes());
            Ok(())
        }))
    }
}

/// The next bytes of an output: those of one input from some position on, or else zeroes.
struct Piece {
    from: Option<(usize, usize)>,
    bytes: usize,
}
