//! What one value of a file becomes in a tensor.

use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime};
use parquet::data_type::Int96;
use stepwise_graph::ops::{Column, IdForm, Reading};
use stepwise_tensor::DType;
use twox_hash::XxHash3_64;

/// The unit of a date.
pub(crate) const NANOSECONDS_A_DAY: i64 = 86_400_000_000_000;
/// The Julian day of 1 January 1970.
const JULIAN_1970: i64 = 2_440_588;

/// One value as the file has it.
#[derive(Clone, Copy)]
pub(crate) enum Raw<'a> {
    Integer(i64),
    /// An integer of 2**63 or more.
    Large(u64),
    /// With the binary digits of the type that it was written in.
    Float(f64, u32),
    Text(&'a [u8]),
    /// A count of units, and the nanoseconds in one.
    Time(i64, i64),
    /// Days since 1970, and nanoseconds since midnight.
    Instant(i64, i64),
}

impl<'a> Raw<'a> {
    pub fn unsigned(x: u64) -> Self {
        i64::try_from(x).map_or(Self::Large(x), Self::Integer)
    }

    /// The integer that the text spells, if it is the usual spelling. So `007` and `+7` stay text.
    pub fn spelled(text: &'a [u8]) -> Self {
        let integer = match text {
            b"0" | [b'1'..=b'9', ..] => {
                str::from_utf8(text).ok().and_then(|it| it.parse().ok()).map(Self::unsigned)
            }
            [b'-', b'1'..=b'9', ..] => {
                str::from_utf8(text).ok().and_then(|it| it.parse().ok()).map(Self::Integer)
            }
            _ => None,
        };
        integer.unwrap_or(Self::Text(text))
    }

    /// The value in a folder's name, which has no type of its own.
    pub fn of_folder(text: &'a str, reading: Reading) -> Self {
        match reading {
            Reading::Number if let Ok(x) = text.parse() => Self::Integer(x),
            Reading::Number if let Ok(x) = text.parse() => Self::Float(x, f64::MANTISSA_DIGITS),
            Reading::Number if let Ok(x) = text.to_lowercase().parse::<bool>() => Self::Integer(x.into()),
            _ => Self::spelled(text.as_bytes()),
        }
    }
}

/// A time as Spark, Hive and Impala write it.
pub(crate) fn instant(x: &Int96) -> Raw<'_> {
    let words = x.data();
    Raw::Instant(i64::from(words[2] as i32) - JULIAN_1970, i64::from(words[1]) << 32 | i64::from(words[0]))
}

/// The hash of a string's UTF-8 bytes, or of an integer's eight little-endian ones.
#[inline(always)]
pub fn hash_of(bytes: &[u8]) -> u64 {
    XxHash3_64::oneshot(bytes)
}

/// The key of some text: the integer that it spells, or else its hash.
pub fn key_of(text: &[u8]) -> i64 {
    match Raw::spelled(text) {
        Raw::Integer(x) => x,
        Raw::Large(x) => x as i64,
        _ => hash_of(text) as i64,
    }
}

/// A decimal with `scale` digits after the point. One with none is an integer, as many databases' ids are.
pub(crate) fn decimal(digits: i128, scale: i32) -> Raw<'static> {
    match (i64::try_from(digits), u64::try_from(digits)) {
        (Ok(integer), _) if scale == 0 => Raw::Integer(integer),
        (_, Ok(large)) if scale == 0 => Raw::Large(large),
        _ => Raw::Float(digits as f64 / power_of_ten(scale), f64::MANTISSA_DIGITS),
    }
}

/// A decimal whose digits are a big-endian integer in two's complement, of any length.
pub(crate) fn decimal_of_bytes(bytes: &[u8], scale: i32) -> Raw<'static> {
    let is_negative = bytes.first().is_some_and(|&first| first >= 0x80);
    let exact = bytes
        .iter()
        .try_fold(-i128::from(is_negative), |x, &byte| Some(x.checked_mul(256)? + i128::from(byte)));
    let Some(digits) = exact else {
        let digits = bytes.iter().fold(-f64::from(is_negative), |x, &byte| x * 256.0 + f64::from(byte));
        return Raw::Float(digits / power_of_ten(scale), f64::MANTISSA_DIGITS);
    };
    decimal(digits, scale)
}

/// By multiplication, since `powi` need not give the same bits on every machine.
fn power_of_ten(exponent: i32) -> f64 {
    (0..exponent.min(f64::MAX_10_EXP)).fold(1.0, |power, _| power * 10.0)
}

pub(crate) fn push_default(bytes: &mut Vec<u8>, column: &Column) -> Result<(), String> {
    let default = column.default.ok_or("holds a null, and the column was given no default")?;
    bytes.extend(&default.to_le_bytes()[..column.dtype.size()]);
    Ok(())
}

#[inline(always)]
pub(crate) fn push(bytes: &mut Vec<u8>, column: &Column, raw: Raw) -> Result<(), String> {
    let raw = match (raw, column.reading) {
        (Raw::Integer(_) | Raw::Large(_), Reading::Number) => raw,
        (Raw::Float(..), Reading::Number) if matches!(column.dtype, DType::F32 | DType::F64) => raw,
        (Raw::Text(text), Reading::Hashed(count)) => Raw::Integer((hash_of(text) % count) as i64),
        (Raw::Integer(x), Reading::Hashed(count)) => Raw::Integer((hash_of(&x.to_le_bytes()) % count) as i64),
        (Raw::Integer(_), Reading::Key) => raw,
        (Raw::Time(count, _), Reading::Number) => Raw::Integer(count),
        // This is how pandas writes a missing integer.
        (Raw::Float(x, _), _) if x.is_nan() => return push_default(bytes, column),
        _ => Raw::Integer(integer(raw, column)?),
    };
    match (raw, column.dtype) {
        (Raw::Integer(x @ 0..=1), DType::Bool) => bytes.push(x as u8),
        (Raw::Integer(x), DType::I32) if let Ok(x) = i32::try_from(x) => bytes.extend(x.to_le_bytes()),
        (Raw::Integer(x), DType::I64) => bytes.extend(x.to_le_bytes()),
        (Raw::Integer(x), DType::F32) => bytes.extend((x as f32).to_le_bytes()),
        (Raw::Integer(x), DType::F64) => bytes.extend((x as f64).to_le_bytes()),
        (Raw::Large(x), DType::F32) => bytes.extend((x as f64 as f32).to_le_bytes()),
        (Raw::Large(x), DType::F64) => bytes.extend((x as f64).to_le_bytes()),
        (Raw::Float(x, _), DType::F32) => bytes.extend((x as f32).to_le_bytes()),
        (Raw::Float(x, _), DType::F64) => bytes.extend(x.to_le_bytes()),
        (Raw::Integer(x), dtype) => return Err(format!("holds {x}, which does not fit {dtype}")),
        (Raw::Large(x), _) => {
            return Err(format!("holds {x}, which is too large; read it as `sw.data.hashed` or `key`"));
        }
        _ => unreachable!("any other value has become an integer"),
    }
    Ok(())
}

/// The integer that a value stands for in this column.
#[inline]
fn integer(raw: Raw, column: &Column) -> Result<i64, String> {
    let raw = match (raw, column.reading) {
        (_, Reading::Time(unit)) => return in_units(raw, unit),
        (Raw::Time(count, _), _) => Raw::Integer(count),
        (Raw::Instant(..), _) => Raw::Integer(in_units(raw, 1)?),
        (Raw::Float(x, _), _) if x.fract() != 0.0 => {
            return Err(format!("holds a float, {x}, not an integer"));
        }
        (Raw::Float(x, digits), _) if x.abs() >= (1u64 << digits) as f64 => {
            return Err(format!("holds a float, {x}, so large that it may have lost digits; write integers"));
        }
        (Raw::Float(x, _), _) => Raw::Integer(x as i64),
        _ => raw,
    };
    match (raw, column.reading) {
        (_, Reading::Hashed(count)) => Ok((hash_as(raw, None) % count) as i64),
        (_, Reading::Ids { first, count, form }) => Ok((first + hash_as(raw, form) % count) as i64),
        (Raw::Integer(x), _) => Ok(x),
        (Raw::Large(x), Reading::Key) => Ok(x as i64),
        (Raw::Text(text), Reading::Key) => Ok(key_of(text)),
        _ => Err(format!("holds a string, not {}; read it as `sw.data.hashed` or `key`", column.dtype)),
    }
}

#[inline]
fn hash_as(raw: Raw, form: Option<IdForm>) -> u64 {
    match (raw, form) {
        (Raw::Text(text), Some(IdForm::Integer)) => hash_as(Raw::spelled(text), None),
        (Raw::Text(text), _) => hash_of(text),
        (Raw::Integer(x), Some(IdForm::Text)) => hash_of(x.to_string().as_bytes()),
        (Raw::Large(x), Some(IdForm::Text)) => hash_of(x.to_string().as_bytes()),
        (Raw::Integer(x), _) => hash_of(&x.to_le_bytes()),
        (Raw::Large(x), _) => hash_of(&x.to_le_bytes()),
        _ => unreachable!("any other value has become an integer"),
    }
}

/// A time in units of so many nanoseconds, rounded down.
fn in_units(raw: Raw, unit: u64) -> Result<i64, String> {
    let nanoseconds = match raw {
        Raw::Time(count, own) => i128::from(count) * i128::from(own),
        Raw::Instant(days, rest) => i128::from(days) * i128::from(NANOSECONDS_A_DAY) + i128::from(rest),
        Raw::Text(text) => {
            let text = String::from_utf8_lossy(text);
            let time = parse_time(&text)
                .ok_or_else(|| format!("holds {text:.80}, which is no time like 2024-03-01 12:00:00"))?;
            i128::from(time.and_utc().timestamp()) * 1_000_000_000
                + i128::from(time.and_utc().timestamp_subsec_nanos())
        }
        _ => return Err("holds a plain number, which has no unit of time; read it as int64".into()),
    };
    let count = nanoseconds.div_euclid(unit.into());
    count
        .try_into()
        .map_err(|_| "holds a time that does not fit int64; read it as `sw.data.time(\"us\")`".into())
}

/// A date or a time as in ISO 8601, with a year of four digits. One with no zone is taken to be in UTC.
fn parse_time(text: &str) -> Option<NaiveDateTime> {
    text.find('-').filter(|&at| at == 4)?;
    let zoned = text.parse::<DateTime<chrono::FixedOffset>>().map(|time| time.naive_utc());
    let plain = zoned.or_else(|_| text.replacen(' ', "T", 1).parse());
    plain.or_else(|_| text.parse::<NaiveDate>().map(|date| date.and_time(NaiveTime::MIN))).ok()
}
