//! Random calls of every operation: mostly ones that fit, some with a flaw.

use proptest::prelude::Rng;
use proptest::test_runner::TestRng;
use stepwise_graph::ops::*;
use stepwise_tensor::{DType, Tensor, kernels};

pub const MOST_TENSOR_BYTES: usize = 64 << 20;

#[derive(Clone, Debug)]
pub struct Case {
    pub op: Pure,
    pub inputs: Vec<Tensor>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Values {
    /// With NaNs of every sign, infinities, extreme integers and booleans other than 0 and 1.
    Hostile,
    /// Distinct float64 values away from zero and from every integer, where finite differences work.
    Smooth,
}

pub struct Sampler {
    pub rng: TestRng,
    pub values: Values,
    pub lengths: &'static [usize],
}

impl Sampler {
    pub fn below(&mut self, bound: usize) -> usize {
        self.rng.next_u64() as usize % bound.max(1)
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())]
    }

    fn length(&mut self) -> usize {
        self.pick(self.lengths)
    }

    fn shape(&mut self) -> Vec<usize> {
        (0..self.below(4)).map(|_| self.length()).collect()
    }

    /// A shape that broadcasts to `shape`.
    fn within(&mut self, shape: &[usize]) -> Vec<usize> {
        let dropped = if self.one_in(2) { self.below(shape.len() + 1) } else { 0 };
        shape[dropped..].iter().map(|&length| if self.one_in(4) { 1 } else { length }).collect()
    }

    /// An attribute that is now and then absurd.
    fn usually(&mut self, sensible: usize) -> usize {
        if self.one_in(40) { self.pick(&[0, 5, 33, 1 << 40, 1 << 63, usize::MAX]) } else { sensible }
    }

    fn axes(&mut self, rank: usize, count: usize) -> Vec<usize> {
        let mut left: Vec<usize> = (0..rank).collect();
        let axes: Vec<_> = (0..count).map(|_| left.swap_remove(self.below(left.len()))).collect();
        axes.into_iter().map(|axis| self.usually(axis)).collect()
    }

    fn number(&mut self) -> f64 {
        let fraction = 0.05 + 0.9 * self.below(1 << 30) as f64 / f64::from(1 << 30);
        self.pick(&[-1.0, 0.0, 0.0, 1.0, 2.0]) + fraction
    }

    fn tensor(&mut self, dtype: DType, shape: &[usize]) -> Tensor {
        let count = shape.iter().product();
        // Several long axes may pass the limit on a tensor's size. The call then has a flaw.
        if count * size_of::<f64>() > MOST_TENSOR_BYTES {
            return self.tensor(dtype, &shape[1..]);
        }
        let numbers: Vec<f64> =
            (0..count).map(|_| self.number() * if dtype.is_float() { 1.0 } else { 3.0 }).collect();
        let mut tensor = kernels::cast(&Tensor::from_slice(shape, &numbers).unwrap(), dtype).unwrap();
        if self.values == Values::Hostile && self.one_in(2) {
            for element in tensor.bytes_mut().chunks_exact_mut(dtype.size()) {
                let (noise, top) = (self.rng.next_u64(), 1 << (8 * dtype.size() - 1));
                let infinity = if dtype == DType::F32 { 0xff << 23 } else { 0x7ff << 52 };
                if self.one_in(8) {
                    let bits = self.pick(&[
                        0,
                        1,
                        top,
                        top - 1,
                        u64::MAX,
                        infinity,
                        infinity | top,
                        infinity | noise,
                        noise,
                    ]);
                    element.copy_from_slice(&bits.to_le_bytes()[..dtype.size()]);
                }
            }
        }
        tensor
    }

    fn ids(&mut self, shape: &[usize], bound: usize) -> Tensor {
        let least = if self.one_in(4) { -(bound as i64) } else { 0 };
        let ids: Vec<i64> = (0..shape.iter().product()).map(|_| least + self.below(bound) as i64).collect();
        kernels::cast(&Tensor::from_slice(shape, &ids).unwrap(), self.pick(&[DType::I32, DType::I64]))
            .unwrap()
    }

    /// A shape attribute. Its run-time lengths join `inputs`.
    fn with_gaps(&mut self, shape: &[usize], inputs: &mut Vec<Tensor>) -> Vec<Option<usize>> {
        let attribute = |&length: &usize| {
            let length = self.usually(length);
            if self.one_in(3) {
                inputs.push(Tensor::scalar(length as i64));
                return None;
            }
            Some(length)
        };
        shape.iter().map(attribute).collect()
    }

    fn slice(&mut self, axis: usize) -> Slice {
        let bounds =
            [None, None, None, Some(0), Some(1), Some(2), Some(-1), Some(-3), Some(i64::MIN), Some(i64::MAX)];
        let step = self.pick(&[1, 1, 1, 1, 2, -1, -1, -2, 0, i64::MIN, i64::MAX]);
        Slice { axis, start: self.pick(&bounds), stop: self.pick(&bounds), step }
    }

    pub fn case(&mut self) -> Case {
        let dtype = if self.values == Values::Smooth { DType::F64 } else { self.pick(&DType::COMPUTED) };
        let (shape, mut inputs) = (self.shape(), Vec::new());
        inputs.push(self.tensor(dtype, &shape));
        let family = self.pick(&[
            Self::elementwise,
            Self::along_axes,
            Self::reshaping,
            Self::indexing,
            Self::products_and_fused,
        ]);
        let op = family(self, dtype, &shape, &mut inputs);
        if self.values == Values::Hostile && self.one_in(5) {
            self.spoil(&mut inputs);
        }
        Case { op, inputs }
    }

    fn spoil(&mut self, inputs: &mut Vec<Tensor>) {
        let (dtype, shape, position) = (self.pick(&DType::COMPUTED), self.shape(), self.below(inputs.len()));
        let flawed = match (self.below(5), inputs.get(position)) {
            (0, Some(input)) => self.tensor(dtype, input.shape()),
            (1, Some(input)) => self.tensor(input.dtype(), &shape),
            (2, Some(input)) => {
                let shape = self.pick(&[&[0, 1 << 50][..], &[1 << 50, 0], &[1 << 25, 0, 1 << 25], &[1; 16]]);
                Tensor::zeros(input.dtype(), shape).unwrap()
            }
            (3, Some(_)) => return drop(inputs.remove(position)),
            _ => return inputs.push(self.tensor(dtype, &shape)),
        };
        inputs[position] = flawed;
    }

    fn elementwise(&mut self, dtype: DType, shape: &[usize], inputs: &mut Vec<Tensor>) -> Pure {
        let mut operand = |sampler: &mut Self, dtype| {
            let shape = sampler.within(shape);
            inputs.insert(
                if dtype == DType::Bool { 0 } else { sampler.below(2) },
                sampler.tensor(dtype, &shape),
            );
        };
        match self.below(24) {
            0 => Cast {
                dtype: if self.values == Values::Smooth { dtype } else { self.pick(&DType::COMPUTED) },
            }
            .into(),
            1 if self.one_in(2) => Widen {}.into(),
            1 => Identity {}.into(),
            2 if self.values == Values::Hostile && self.one_in(2) => {
                NoGradient { message: "no".into() }.into()
            }
            2 if self.values == Values::Hostile => StopGradient {}.into(),
            3 if self.one_in(2) => {
                if self.one_in(2) {
                    inputs.push(self.tensor(DType::Bool, &[]));
                }
                CheckFinite { message: "not finite".into() }.into()
            }
            3 => {
                operand(self, DType::Bool);
                Check { message: "refused".into() }.into()
            }
            5 if self.one_in(2) => {
                inputs.splice(..0, [self.tensor(DType::Bool, &[]), self.tensor(dtype, shape)]);
                Choose {}.into()
            }
            4 | 5 => {
                operand(self, dtype);
                operand(self, DType::Bool);
                Select {}.into()
            }
            6 => {
                inputs.push(self.tensor(dtype, shape));
                SigmoidCrossEntropy {}.into()
            }
            7 => Pure::Constant(inputs.remove(0)),
            8..16 => self.pick(UnaryOp::ALL).into(),
            _ => {
                operand(self, dtype);
                self.pick(BinaryOp::ALL).into()
            }
        }
    }

    fn along_axes(&mut self, dtype: DType, shape: &[usize], inputs: &mut Vec<Tensor>) -> Pure {
        let (rank, flag) = (shape.len(), self.one_in(2));
        let (axis, count) = (self.below(rank), self.below(rank + 1));
        let resized =
            |length| [&shape[..axis], &[length], shape.get(axis + 1..).unwrap_or_default()].concat();
        let axis = self.usually(axis);
        match self.below(18) {
            0 => Argmax { axis }.into(),
            1 => Argmin { axis }.into(),
            2 if flag => TopK { axis, k: count, largest: count % 2 == 0 }.into(),
            2 => Argsort { axis }.into(),
            3 => Cumsum { axis, reverse: flag }.into(),
            4 => Softmax { axis }.into(),
            5 => LogSoftmax { axis }.into(),
            6 => Pure::Dim { axis },
            7 => Transpose { axes: self.axes(rank, rank) }.into(),
            8 | 9 => self.slice(axis).into(),
            10 => {
                let length = self.length();
                Unslice { slice: self.slice(axis), length: self.with_gaps(&[length], inputs)[0] }.into()
            }
            11 => {
                for _ in 0..self.below(3) {
                    let shape = resized(self.length());
                    inputs.push(self.tensor(dtype, &shape));
                }
                Concat { axis }.into()
            }
            12 => {
                Pad { widths: (0..rank).map(|axis| (self.below(3), self.usually(axis % 2))).collect() }.into()
            }
            _ => {
                Reduce { op: self.pick(ReduceOp::ALL), axes: self.axes(rank, count), keep_dims: flag }.into()
            }
        }
    }

    fn reshaping(&mut self, dtype: DType, shape: &[usize], inputs: &mut Vec<Tensor>) -> Pure {
        let (rank, smaller, count) = (shape.len(), self.within(shape), self.below(3));
        match self.below(7) {
            0 => ExpandDims { axes: self.axes(rank + count, count) }.into(),
            1 => Squeeze { axes: self.axes(rank, count.min(rank)) }.into(),
            2 => {
                inputs[0] = self.tensor(dtype, &smaller);
                BroadcastTo { shape: self.with_gaps(shape, inputs) }.into()
            }
            3 => SumTo { shape: self.with_gaps(&smaller, inputs) }.into(),
            4 | 5 => {
                let (outer, inner) = shape.split_at(self.below(rank + 1));
                let parts = [outer.iter().product(), inner.iter().product()];
                let given = &parts[usize::from(count == 0)..parts.len() - usize::from(count == 1)];
                let mut shape: Vec<_> =
                    self.with_gaps(given, inputs).iter().map(|n| n.map(|n| n as i64)).collect();
                if count < 2 {
                    shape.insert(count, Some(-1));
                }
                Reshape { shape }.into()
            }
            _ => self.generating(dtype, shape, inputs),
        }
    }

    fn generating(&mut self, dtype: DType, shape: &[usize], inputs: &mut Vec<Tensor>) -> Pure {
        inputs.clear();
        if self.one_in(4) {
            return Arange { length: self.with_gaps(&[shape.len()], inputs)[0] }.into();
        }
        let (seed, shape) = (self.rng.next_u64(), self.with_gaps(shape, inputs));
        inputs.extend((0..self.below(3)).map(|key| Tensor::scalar(key as i32)));
        let (low, high) = (self.pick(&[0, -7, i64::MIN]), self.pick(&[0, 9, i64::MAX, i64::MIN]));
        match self.below(3) {
            0 => RandomUniform { seed, dtype, shape }.into(),
            1 => RandomNormal { seed, dtype, shape }.into(),
            _ => RandomIntegers { seed, dtype, shape, low, high }.into(),
        }
    }

    fn indexing(&mut self, dtype: DType, shape: &[usize], inputs: &mut Vec<Tensor>) -> Pure {
        let (axis, length, mut ids) = (self.below(shape.len()), self.length(), self.shape());
        ids.truncate(2);
        let size = shape.get(axis).copied().unwrap_or(1);
        let spliced =
            |with: &[usize]| [&shape[..axis], with, shape.get(axis + 1..).unwrap_or_default()].concat();
        match self.below(9) {
            8 => self.keyed(inputs),
            0 => {
                inputs.push(self.ids(&ids, size));
                Gather { axis: self.usually(axis) }.into()
            }
            1 | 2 => {
                inputs.extend([self.ids(&ids, size), self.tensor(dtype, &spliced(&ids))]);
                Scatter { axis: self.usually(axis), add: self.one_in(2) }.into()
            }
            3 => {
                inputs.push(self.ids(&spliced(&[length]), size));
                TakeAlongAxis { axis: self.usually(axis) }.into()
            }
            4 => {
                inputs[0] = self.ids(shape, length);
                OneHot { depth: self.usually(length), dtype }.into()
            }
            5 => {
                inputs.push(self.ids(&shape[..axis], length));
                let segments = self.with_gaps(&[length], inputs)[0];
                if self.one_in(2) { SegmentSum { segments }.into() } else { SegmentMax { segments }.into() }
            }
            6 => {
                inputs.push(self.ids(&shape[..shape.len().min(1)], 3));
                Repeat {}.into()
            }
            _ if self.one_in(3) => {
                inputs[0] = self.tensor(DType::I64, &shape[..shape.len().min(1)]);
                Balance { parts: self.usually(length) }.into()
            }
            _ => Unique {}.into(),
        }
    }

    fn keyed(&mut self, inputs: &mut Vec<Tensor>) -> Pure {
        let (keys, buckets, ways, words) =
            (self.length(), self.length().max(3), self.length(), self.length());
        if self.one_in(4) {
            *inputs = [buckets * ways, keys].map(|rows| self.tensor(DType::F32, &[rows, words])).into();
            if self.one_in(2) {
                inputs.push(self.tensor(DType::I64, &[buckets, ways]));
            }
            return BestRows { k: self.length(), padding: Some(1) }.into();
        }
        let rows = Vec::from_iter((0..keys).map(|_| self.below(buckets) as i64));
        *inputs = vec![self.tensor(DType::I64, &[keys]), Tensor::from_slice(&[keys], &rows).unwrap()];
        if self.one_in(3) {
            inputs.push(self.tensor(DType::I64, &[keys, ways]));
            return FindKeys {}.into();
        }
        inputs[1] = self.tensor(DType::I32, &[keys]);
        if self.one_in(2) {
            let slots =
                Vec::from_iter(rows.iter().map(|&row| if row > 0 { stepwise_tensor::NO_ROW } else { row }));
            inputs.extend([rows, slots].map(|ids| Tensor::from_slice(&[keys], &ids).unwrap()));
            return ListAbsent {}.into();
        }
        inputs.extend([self.tensor(DType::I64, &[buckets]), self.tensor(DType::I64, &[buckets, ways])]);
        inputs.extend([ways, words].map(|width| self.tensor(DType::I32, &[buckets, width])));
        inputs.push(self.tensor(DType::I64, &[]));
        let [buckets, halve_every] = [buckets, 2].map(|sensible| self.usually(sensible) as i64);
        AdmitKeys { buckets, admit_after: self.below(3) as u32, evict_idle: 1, halve_every }.into()
    }

    fn products_and_fused(&mut self, dtype: DType, shape: &[usize], inputs: &mut Vec<Tensor>) -> Pure {
        let (rows, last) = shape.split_at(shape.len().saturating_sub(1));
        let (forward, backward): (Pure, Pure) = match self.below(10) {
            0 => {
                let op = Gelu { form: self.pick(kernels::GeluForm::ALL) };
                (op.clone().into(), GeluGradient(op).into())
            }
            // An empty row has a variance of NaN, and so has the gradient of epsilon.
            1 if self.values == Values::Hostile || last != [0] => {
                for shape in [[rows, &[1]].concat(), self.within(last), self.within(last)] {
                    inputs.push(self.tensor(dtype, &shape));
                }
                inputs.push(kernels::cast(&Tensor::scalar(0.1), dtype).unwrap());
                let op = LayerNorm(kernels::NormRules {
                    overflows_to_nan: self.one_in(2),
                    squares_by_product: self.one_in(2),
                });
                (op.clone().into(), LayerNormGradient(op).into())
            }
            2 | 3 => {
                let op = self.attention(dtype, rows, inputs);
                (op.clone().into(), AttentionGradient(op).into())
            }
            4 if shape.len() == 3 && self.one_in(2) => {
                let shape = [rows, &[self.length()]].concat();
                inputs.push(self.tensor(dtype, &shape));
                return SumOverStack {}.into();
            }
            4 => {
                inputs.push(self.tensor(dtype, shape));
                return SoftmaxGradient { axis: self.below(shape.len()) }.into();
            }
            _ => return self.matmul(dtype, shape, inputs),
        };
        let Some(Ok(outputs)) = self.one_in(2).then(|| forward.eval(&mut inputs.clone())) else {
            return forward;
        };
        inputs.push(self.tensor(dtype, outputs[0].shape()));
        backward
    }

    fn attention(&mut self, dtype: DType, stack: &[usize], inputs: &mut Vec<Tensor>) -> Attention {
        let stack = Vec::from_iter(stack.iter().map(|&length| if length > 7 { 2 } else { length }));
        let ([queries, keys, features, width], is_interleaved) =
            ([(); 4].map(|()| self.length()), self.one_in(3));
        inputs.clear();
        for [positions, features] in [[keys, width], [keys, features], [queries, features]] {
            let mut shape = if self.one_in(4) { self.within(&stack) } else { stack.clone() };
            shape.insert(shape.len().saturating_sub(is_interleaved.into()), positions);
            shape.push(features);
            inputs.push(self.tensor(dtype, &shape));
        }
        inputs.push(self.tensor(dtype, &[]));
        if let Some(dtype) = self.pick(&[None, Some(DType::Bool), Some(dtype)]) {
            let shape = self.within(&[&stack[..], &[queries, keys]].concat());
            let flags = Vec::from_iter((0..shape.iter().product()).map(|_| u8::from(!self.one_in(3))));
            inputs.push(if dtype == DType::Bool {
                Tensor::from_slice(&shape, &flags).unwrap()
            } else {
                self.tensor(dtype, &shape)
            });
        }
        Attention { is_interleaved }
    }

    fn matmul(&mut self, dtype: DType, shape: &[usize], inputs: &mut Vec<Tensor>) -> Pure {
        let (depth, [transpose_a, transpose_b]) = (self.length(), [self.one_in(2), self.one_in(2)]);
        let factor = |sums_last: bool| {
            let (stack, free) = (self.within(&shape[..shape.len().saturating_sub(1)]), self.length());
            let matrix = [stack, if sums_last { vec![free, depth] } else { vec![depth, free] }].concat();
            let shape = if self.one_in(4) { vec![depth] } else { matrix };
            self.tensor(dtype, &shape)
        };
        *inputs = [!transpose_a, transpose_b].map(factor).into();
        Matmul { transpose_a, transpose_b }.into()
    }
}
