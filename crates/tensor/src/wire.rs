//! Tensors under serde: a type, a shape and raw bytes, checked against each other before allocating.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{DType, Shape, Tensor};

struct Raw<'a>(&'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for Tensor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.dtype(), self.shape(), Raw(self.bytes())).serialize(serializer)
    }
}

/// Needs a format that lends its bytes, such as postcard over a slice.
impl<'de> Deserialize<'de> for Tensor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // `Vec` distrusts the length that the input claims; `SmallVec` would reserve all of it.
        let (dtype, shape, bytes) = <(DType, Vec<usize>, &[u8])>::deserialize(deserializer)?;
        Self::from_bytes(dtype, &Shape::from_vec(shape), bytes).map_err(serde::de::Error::custom)
    }
}
