//! Batches of tensors as a Parquet file. A vector is a plain column, and a matrix a column of lists.

use std::sync::Arc;

use parquet::basic::{LogicalType, Repetition, Type as Physical};
use parquet::data_type::{BoolType, DataType, DoubleType, FloatType, Int32Type, Int64Type};
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::Type;
use stepwise_tensor::{DType, Tensor};

/// It has one row group, and is not compressed: scores and hashed ids would hardly shrink. There is at least one batch.
pub(crate) fn parquet_of(names: &[String], batches: &[&[Tensor]]) -> Result<Vec<u8>> {
    let fields = names.iter().zip(batches[0]).map(|(name, like)| field(name, like)).collect::<Result<_>>()?;
    let schema = Type::group_type_builder("schema").with_fields(fields).build()?;
    let properties = WriterProperties::builder().set_dictionary_enabled(false).build();
    let room: usize = batches.iter().copied().flatten().map(|it| it.bytes().len()).sum();
    let mut file =
        SerializedFileWriter::new(Vec::with_capacity(room + room / 16), schema.into(), properties.into())?;
    let mut group = file.next_row_group()?;
    for at in 0..names.len() {
        let mut column = group.next_column()?.expect("the schema has it");
        for it in batches.iter().map(|batch| &batch[at]) {
            match it.dtype() {
                DType::I32 => append::<Int32Type>(&mut column, it, it.values())?,
                DType::I64 => append::<Int64Type>(&mut column, it, it.values())?,
                DType::F32 => append::<FloatType>(&mut column, it, it.values())?,
                DType::F64 => append::<DoubleType>(&mut column, it, it.values())?,
                _ => append::<BoolType>(
                    &mut column,
                    it,
                    &Vec::from_iter(it.bytes().iter().map(|&it| it != 0)),
                )?,
            }
        }
        column.close()?;
    }
    group.close()?;
    file.into_inner()
}

fn field(name: &str, like: &Tensor) -> Result<Arc<Type>> {
    let physical = match like.dtype() {
        DType::I32 => Physical::INT32,
        DType::I64 => Physical::INT64,
        DType::F32 => Physical::FLOAT,
        DType::F64 => Physical::DOUBLE,
        _ => Physical::BOOLEAN,
    };
    let values =
        |name| Type::primitive_type_builder(name, physical).with_repetition(Repetition::REQUIRED).build();
    if like.shape().len() == 1 {
        return values(name).map(Arc::new);
    }
    let group = |name, repetition, inner: Type| {
        Type::group_type_builder(name).with_repetition(repetition).with_fields(vec![inner.into()])
    };
    let list = group("list", Repetition::REPEATED, values("element")?).build()?;
    group(name, Repetition::REQUIRED, list).with_logical_type(Some(LogicalType::List)).build().map(Arc::new)
}

fn append<T: DataType>(column: &mut SerializedColumnWriter, like: &Tensor, values: &[T::T]) -> Result<()> {
    let &[rows, width] = like.shape() else {
        return column.typed::<T>().write_batch(values, None, None).map(drop);
    };
    // An empty list takes one level too.
    let levels = width.max(1);
    let repeats = Vec::from_iter((0..levels).map(|at| i16::from(at > 0))).repeat(rows);
    let defined = vec![i16::from(width > 0); repeats.len()];
    column.typed::<T>().write_batch(values, Some(&defined), Some(&repeats)).map(drop)
}
