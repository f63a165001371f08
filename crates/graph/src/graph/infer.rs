//! The type and the replicas of a new node's outputs.

use stepwise_tensor::{DType, Tensor};

use crate::limits::{MAX_NAME_BYTES, MAX_REPLICAS};
use crate::{Dim, Graph, Op, TensorType, UpdateKind, Value, Variable};

type Result<T> = std::result::Result<T, String>;

impl Graph {
    /// Output types, with [`Dim::Unknown`] for each new length, and replicas. The inputs must exist.
    pub(crate) fn infer(&self, op: &Op, inputs: &[Value]) -> Result<(Vec<TensorType>, Option<u32>)> {
        if op.variable().is_some_and(|variable| variable.index() >= self.variables().len()) {
            return Err("the graph declares no such variable".into());
        }
        let replicas = self.infer_replicas(op, inputs)?;
        let outputs = self.infer_types(op, inputs)?;
        if outputs.len() > usize::from(u16::MAX) {
            return Err(format!("{} outputs are too many", outputs.len()));
        }
        outputs.iter().try_for_each(check_size)?;
        Ok((outputs, replicas))
    }

    fn infer_replicas(&self, op: &Op, inputs: &[Value]) -> Result<Option<u32>> {
        let mut counts = inputs.iter().filter_map(|&input| self.replicas_of(input));
        let common = counts.next();
        if let Some((one, other)) = common.zip(counts.find(|&count| Some(count) != common)) {
            return Err(format!("it mixes tensors of {one} replicas and of {other}"));
        }
        let replicated =
            |position: usize| inputs.get(position).is_some_and(|&x| self.replicas_of(x).is_some());
        match *op {
            Op::Pure(_) | Op::Input { .. } | Op::Read(_) | Op::Lookup(_) | Op::FindKeys(_) => Ok(common),
            Op::Update(..) | Op::ListRows(_) if common.is_some() => {
                Err("each replica would give it a different value".into())
            }
            Op::Split { .. } | Op::SplitBy if replicated(0) => {
                Err("the tensor is already inside a replica".into())
            }
            Op::ReplicaIndex { replicas } | Op::Split { replicas } => match replicas {
                1..=MAX_REPLICAS => Ok(Some(replicas)),
                _ => Err(format!("there can be 1 to {MAX_REPLICAS} replicas, not {replicas}")),
            },
            Op::SplitBy | Op::Join | Op::ReplicaSum if common.is_none() => {
                Err("it needs a replicated tensor".into())
            }
            Op::SplitBy => Ok(common),
            Op::SumRows { .. } | Op::AbsentKeys(_) if replicated(0) != replicated(1) => {
                Err("ids and values must both be replicated, or neither".into())
            }
            Op::Update(..)
            | Op::Join
            | Op::ReplicaSum
            | Op::SumRows { .. }
            | Op::AbsentKeys(_)
            | Op::ListRows(_) => Ok(None),
        }
    }

    fn infer_types(&self, op: &Op, inputs: &[Value]) -> Result<Vec<TensorType>> {
        let types: Vec<&TensorType> = inputs.iter().map(|&input| self.type_of(input)).collect();
        let output = match (op, &types[..]) {
            (Op::Pure(pure), _) => {
                let lengths: Vec<Dim> = inputs.iter().map(|&input| self.as_length(input)).collect();
                return pure.infer_knowing(&types, &lengths).map_err(|error| with_types(error, &types));
            }
            (Op::Input { name, ty }, []) => input_type(name, ty)?,
            (Op::Read(variable), []) => self.variable(*variable).ty(),
            (Op::Lookup(variable), [ids]) => rows_type(table_of(self.variable(*variable)), ids)?,
            (Op::Update(variable, kind), _) => {
                return check_update(self.variable(*variable), *kind, &types).map(|()| Vec::new());
            }
            (Op::ReplicaIndex { .. }, []) => TensorType::fixed(DType::I64, &[]),
            (Op::Split { replicas }, [x]) => with_rows(x, self.share(first_dim(x)?, *replicas)),
            (Op::SplitBy, [x, length]) if **length == TensorType::fixed(DType::I64, &[]) => {
                first_dim(x).map(|_| with_rows(x, self.as_length(inputs[1])))?
            }
            (Op::SplitBy, [_, length]) => return Err(format!("a length is an int64 scalar, not {length}")),
            (Op::Join, [x]) => {
                let replicas = self.replicas_of(inputs[0]).expect("replicas are inferred first");
                with_rows(&self.outside_replicas(x), self.total(first_dim(x)?, replicas)?)
            }
            (Op::ReplicaSum, [x]) => check_summable(x.dtype.widened()).map(|()| self.outside_replicas(x))?,
            (Op::FindKeys(variable), [keys]) => {
                check_keys(self.variable(*variable), keys).map(|()| (*keys).clone())?
            }
            (Op::AbsentKeys(variable), [keys, counts]) => {
                check_keys(self.variable(*variable), keys)?;
                return check_rows((DType::I32, &[1]), keys, counts)
                    .map(|()| crate::ops::ListAbsent::outputs());
            }
            (Op::SumRows { variable }, [ids, values]) => {
                return sum_rows_types(self.variable(*variable), ids, values);
            }
            (Op::ListRows(variable), [] | [_, _, _]) => {
                return self.listed_types(self.variable(*variable), inputs);
            }
            _ => return Err(format!("it cannot take {} inputs", inputs.len())),
        };
        Ok(vec![output])
    }

    fn listed_types(&self, variable: &Variable, given: &[Value]) -> Result<Vec<TensorType>> {
        if !variable.can_be_sparse() {
            return Err(format!("it needs rows of float32 or float64, not {}", variable.ty()));
        }
        if let &[ids, values, flag] = given {
            let are_distinct = match self.node(ids.node).op {
                Op::SumRows { variable: source } | Op::ListRows(source) => {
                    ids.output == 0 && self.variable(source).shape[0] == variable.shape[0]
                }
                _ => false,
            };
            if !are_distinct || *self.type_of(flag) != TensorType::fixed(DType::Bool, &[]) {
                return Err(
                    "it takes a gradient's own distinct ids, which cannot be fed, its values and a boolean scalar".into()
                );
            }
            check_rows(table_of(variable), self.type_of(ids), self.type_of(values))?;
        }
        let ids = TensorType { dtype: DType::I64, dims: vec![Dim::Unknown] };
        rows_type(table_of(variable), &ids).map(|values| vec![ids, values])
    }

    /// The length that a scalar is known to equal.
    pub(crate) fn as_length(&self, value: Value) -> Dim {
        let node = self.node(value.node);
        match (&node.op, &node.inputs[..]) {
            (Op::Pure(pure), &[source]) => pure.as_length(&[self.type_of(source)]),
            _ => Dim::Unknown,
        }
    }

    /// One replica's share of a length under [`Op::Split`], or [`Dim::Unknown`] if that has no name yet.
    pub(crate) fn share(&self, whole: Dim, replicas: u32) -> Dim {
        match whole {
            Dim::Known(length) if length.is_multiple_of(replicas as usize) => {
                Dim::Known(length / replicas as usize)
            }
            _ => self.shares.get(&(whole, replicas)).copied().unwrap_or(Dim::Unknown),
        }
    }

    /// The sum of a length over the replicas.
    fn total(&self, part: Dim, replicas: u32) -> Result<Dim> {
        match part {
            Dim::Known(length) => length
                .checked_mul(replicas as usize)
                .map(Dim::Known)
                .ok_or_else(|| "the result is too large".into()),
            Dim::Of(source, 0) if matches!(self.node(source.node).op, Op::Split { .. } | Op::SplitBy) => {
                Ok(self.type_of(self.node(source.node).inputs[0]).dims[0])
            }
            _ => Ok(Dim::Unknown),
        }
    }

    /// A length that is named after a replicated value means nothing outside the replica.
    fn outside_replicas(&self, ty: &TensorType) -> TensorType {
        let outside = |&dim| match dim {
            Dim::Of(source, _) if self.replicas_of(source).is_some() => Dim::Unknown,
            dim => dim,
        };
        TensorType { dtype: ty.dtype, dims: ty.dims.iter().map(outside).collect() }
    }
}

fn with_types(error: impl std::fmt::Display, types: &[&TensorType]) -> String {
    const SHOWN: usize = 8;
    let shown: Vec<String> = types.iter().take(SHOWN).map(ToString::to_string).collect();
    if shown.is_empty() { error.to_string() } else { format!("{error} (given {})", shown.join(", ")) }
}

fn check_size(ty: &TensorType) -> Result<()> {
    let least: Vec<usize> = ty.dims.iter().map(|dim| dim.known().unwrap_or(1)).collect();
    Tensor::bytes_for(ty.dtype, &least).map(drop).map_err(|error| format!("{ty} cannot exist: {error}"))
}

fn check_summable(dtype: DType) -> Result<()> {
    match dtype {
        DType::Bool => Err("booleans cannot be added".into()),
        DType::F16 | DType::BF16 => Err(format!("{dtype} values are added as float32")),
        _ => Ok(()),
    }
}

fn first_dim(ty: &TensorType) -> Result<Dim> {
    ty.dims.first().copied().ok_or_else(|| format!("{ty} has no first axis"))
}

fn with_rows(ty: &TensorType, rows: Dim) -> TensorType {
    let mut ty = ty.clone();
    ty.dims[0] = rows;
    ty
}

fn input_type(name: &str, ty: &TensorType) -> Result<TensorType> {
    if name.len() > MAX_NAME_BYTES {
        return Err(format!("a name has at most {MAX_NAME_BYTES} bytes"));
    }
    if ty.dims.iter().any(|dim| matches!(dim, Dim::Of(..))) {
        return Err("each length of an input is either known or free".into());
    }
    Ok(ty.clone())
}

/// All of a variable that its rows' type depends on. The rest of it may be large.
type Table<'a> = (DType, &'a [usize]);

fn table_of(variable: &Variable) -> Table<'_> {
    (variable.dtype, &variable.shape)
}

/// The type of a table's rows at some ids.
fn rows_type((dtype, shape): Table, ids: &TensorType) -> Result<TensorType> {
    let Some((_, row_shape)) = shape.split_first() else { return Err("a scalar has no rows".into()) };
    if !ids.dtype.is_integer() {
        return Err(format!("row ids must be integers, not {ids}"));
    }
    let row = row_shape.iter().map(|&length| Dim::Known(length));
    Ok(TensorType { dtype, dims: ids.dims.iter().copied().chain(row).collect() })
}

fn check_rows(table: Table, ids: &TensorType, values: &TensorType) -> Result<()> {
    let expected = rows_type(table, ids)?;
    if expected.may_equal(values) {
        Ok(())
    } else {
        Err(format!("ids {ids} need values {expected}, not {values}"))
    }
}

fn check_update(variable: &Variable, kind: UpdateKind, types: &[&TensorType]) -> Result<()> {
    if matches!(kind, UpdateKind::Add | UpdateKind::ScatterAdd) {
        check_summable(variable.dtype)?;
    }
    match (kind, types) {
        (UpdateKind::Assign | UpdateKind::Add, [x]) => {
            let fits = x.dtype == variable.dtype && (x.dims.is_empty() || x.may_equal(&variable.ty()));
            if fits {
                Ok(())
            } else {
                Err(format!("the variable is {}, but the value is {x}", variable.ty()))
            }
        }
        // A scalar is its own row 0, so that an assignment to one can depend on a condition.
        (UpdateKind::ScatterAssign, [ids, x]) if variable.shape.is_empty() => {
            check_rows((variable.dtype, &[1]), ids, x)
        }
        (UpdateKind::ScatterAssign | UpdateKind::ScatterAdd, [ids, x]) => {
            check_rows(table_of(variable), ids, x)
        }
        (UpdateKind::AssignUpload | UpdateKind::ScatterUpload, []) if variable.upload().is_some() => Ok(()),
        _ => Err(format!("it cannot take {} inputs", types.len())),
    }
}

fn check_keys(buckets: &Variable, keys: &TensorType) -> Result<()> {
    match (buckets.dtype, &buckets.shape[..], keys.dtype) {
        (DType::I64, [(1..), 1..=64], DType::I64) => Ok(()),
        _ => Err(format!(
            "it needs int64 keys and buckets of up to 64 of them, not {keys} and {}",
            buckets.ty()
        )),
    }
}

fn sum_rows_types(variable: &Variable, ids: &TensorType, values: &TensorType) -> Result<Vec<TensorType>> {
    let table = (variable.dtype.widened(), &variable.shape[..]);
    check_summable(table.0)?;
    check_rows(table, ids, values)?;
    let distinct = TensorType { dtype: DType::I64, dims: vec![Dim::Unknown] };
    let sums = rows_type(table, &distinct)?;
    Ok(vec![distinct, sums])
}
