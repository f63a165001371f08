use serde::{Deserialize, Serialize};

/// The type of a tensor's elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DType {
    /// One byte: zero is false, anything else true.
    #[serde(rename = "bool")]
    Bool,
    /// 32-bit signed integers.
    #[serde(rename = "int32")]
    I32,
    /// 64-bit signed integers.
    #[serde(rename = "int64")]
    I64,
    /// Single precision.
    #[serde(rename = "float32")]
    F32,
    /// Double precision.
    #[serde(rename = "float64")]
    F64,
    /// IEEE half precision. Like the next, it only holds values: a graph casts them to compute.
    #[serde(rename = "float16")]
    F16,
    /// The upper half of a float32.
    #[serde(rename = "bfloat16")]
    BF16,
}

impl DType {
    /// Every type.
    pub const ALL: [Self; 7] =
        [Self::Bool, Self::I32, Self::I64, Self::F32, Self::F64, Self::F16, Self::BF16];
    /// Those that operations compute in.
    pub const COMPUTED: [Self; 5] = [Self::Bool, Self::I32, Self::I64, Self::F32, Self::F64];

    /// Bytes in one element.
    pub const fn size(self) -> usize {
        match self {
            Self::Bool => 1,
            Self::F16 | Self::BF16 => 2,
            Self::I32 | Self::F32 => 4,
            Self::I64 | Self::F64 => 8,
        }
    }

    /// NumPy's name for the type.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Bool => "bool",
            Self::I32 => "int32",
            Self::I64 => "int64",
            Self::F32 => "float32",
            Self::F64 => "float64",
            Self::F16 => "float16",
            Self::BF16 => "bfloat16",
        }
    }

    /// The type that its values are computed in, and that its gradients have.
    pub const fn widened(self) -> Self {
        if matches!(self, Self::F16 | Self::BF16) { Self::F32 } else { self }
    }

    /// Whether it is a float that operations compute in.
    pub const fn is_float(self) -> bool {
        matches!(self, Self::F32 | Self::F64)
    }

    /// Whether the type can index.
    pub const fn is_integer(self) -> bool {
        matches!(self, Self::I32 | Self::I64)
    }
}

impl std::fmt::Display for DType {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.name())
    }
}

/// The Rust type behind a [`DType`]. Booleans are `u8`, so that any bytes off the wire are valid.
pub trait Element: bytemuck::Pod + PartialOrd + Default + std::fmt::Debug + Send + Sync {
    /// The matching type tag.
    const DTYPE: DType;
}

macro_rules! elements {
    ($($type:ty => $dtype:ident),*) => {
        $(impl Element for $type { const DTYPE: DType = DType::$dtype; })*
    };
}
elements!(u8 => Bool, i32 => I32, i64 => I64, f32 => F32, f64 => F64, half::f16 => F16, half::bf16 => BF16);
