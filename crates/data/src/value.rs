//! What one value of a file becomes in a tensor.

use chrono::format::{Parsed, StrftimeItems, parse_and_remainder};
use chrono::{DateTime, FixedOffset};
use num_bigint::BigInt;
use parquet::data_type::Int96;
use stepwise_graph::ops::{Column, IdForm, Reading};
use stepwise_tensor::DType;
use twox_hash::XxHash3_64;

/// The unit of a date.
pub(crate) const NANOSECONDS_A_DAY: i64 = 86_400_000_000_000;
/// The Julian day of 1 January 1970.
const JULIAN_1970: i64 = 2_440_588;

/// A decimal with more binary digits is refused. No writer's has over 256, and the work grows with their square.
const MOST_DECIMAL_BITS: u64 = 1024;

/// One value as the file has it.
#[derive(Clone, Copy)]
pub(crate) enum Raw<'a> {
    Integer(i64),
    /// An integer of 2**63 or more.
    Large(u64),
    /// With the binary digits of the type that it was written in.
    Float(f64, u32),
    /// The nearest float to a decimal that is no integer of 64 bits.
    Inexact(f64),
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
            Reading::Time(_) => Self::Text(text.as_bytes()),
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

/// A decimal with `scale` digits after the point. It is an integer if those are all 0, as in many databases' ids.
pub(crate) fn decimal(digits: i128, scale: i32) -> Raw<'static> {
    let unit = u32::try_from(scale).ok().and_then(|scale| 10i128.checked_pow(scale));
    let whole = unit.map_or((digits == 0).then_some(0), |unit| (digits % unit == 0).then(|| digits / unit));
    let is_float = |x: i128| x.unsigned_abs() < 1 << f64::MANTISSA_DIGITS;
    match (whole, unit) {
        (Some(whole), _) if let Ok(x) = whole.try_into() => Raw::Integer(x),
        (Some(whole), _) if let Ok(x) = whole.try_into() => Raw::Large(x),
        // Only the division rounds.
        (_, Some(unit)) if is_float(digits) && is_float(unit) => Raw::Inexact(digits as f64 / unit as f64),
        _ => nearest_float(digits, scale),
    }
}

fn nearest_float(digits: impl std::fmt::Display, scale: i32) -> Raw<'static> {
    Raw::Inexact(format!("{digits}e{}", -i64::from(scale)).parse().expect("it spells a float"))
}

/// A decimal whose digits are a big-endian integer in two's complement, of any length.
pub(crate) fn decimal_of_bytes(bytes: &[u8], scale: i32) -> Raw<'static> {
    let is_negative = bytes.first().is_some_and(|&first| first >= 0x80);
    let exact = bytes
        .iter()
        .try_fold(-i128::from(is_negative), |x, &byte| Some(x.checked_mul(256)? + i128::from(byte)));
    if let Some(digits) = exact {
        return decimal(digits, scale);
    }
    let digits = BigInt::from_signed_bytes_be(bytes);
    let Some(places) = u8::try_from(scale).ok().filter(|_| digits.bits() <= MOST_DECIMAL_BITS) else {
        return Raw::Inexact(f64::INFINITY);
    };
    let unit = BigInt::from(10).pow(places.into());
    match i128::try_from(&digits / &unit) {
        Ok(whole) if whole * unit == digits => decimal(whole, 0),
        _ => nearest_float(digits, scale),
    }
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
        (Raw::Inexact(x), Reading::Number)
            if x.is_finite() && matches!(column.dtype, DType::F32 | DType::F64) =>
        {
            Raw::Float(x, f64::MANTISSA_DIGITS)
        }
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
        (Raw::Float(x, _), DType::F32) if x.is_finite() && (x as f32).is_infinite() => {
            return Err(format!("holds {x:e}, which does not fit float32"));
        }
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
        (Raw::Inexact(x), _) => {
            return Err(format!("holds a decimal of about {x}, not an integer of 64 bits"));
        }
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
            i128::from(time.timestamp()) * 1_000_000_000 + i128::from(time.timestamp_subsec_nanos())
        }
        _ => return Err("holds a plain number, which has no unit of time; read it as int64".into()),
    };
    let count = nanoseconds.div_euclid(unit.into());
    count
        .try_into()
        .map_err(|_| "holds a time that does not fit int64; read it as `sw.data.time(\"us\")`".into())
}

/// A date or a time as in ISO 8601, with a year of four digits. One with no zone is taken to be in UTC.
fn parse_time(text: &str) -> Option<DateTime<FixedOffset>> {
    let digits = text.bytes().take_while(u8::is_ascii_digit).count();
    let date = match (digits, text.as_bytes().get(digits)) {
        (4, Some(b'-')) => "%Y-%m-%d",
        (8, _) => "%Y%m%d",
        _ => return None,
    };
    text.parse().ok().or_else(|| parse_parts(text, date))
}

/// A date, and then perhaps a time of day and a zone, each in the first form that fits it.
fn parse_parts(mut text: &str, date: &str) -> Option<DateTime<FixedOffset>> {
    let mut parsed = Parsed::new();
    let mut take = |forms: &[&str]| {
        forms.iter().any(|form| {
            let mut more = parsed.clone();
            let outcome = parse_and_remainder(&mut more, text, StrftimeItems::new(form));
            outcome.map(|rest| (parsed, text) = (more, rest)).is_ok()
        })
    };
    take(&[date]).then_some(())?;
    // A bare hour takes no zone, since `12-30` is more likely half past twelve.
    if take(&["T%H:%M:%S%.f", " %H:%M:%S%.f", "T%H:%M", " %H:%M", "T%H%M%S%.f", "T%H%M"]) {
        take(&[" %#z"]);
    } else {
        if !take(&["T%H"]) {
            parsed.set_hour(0).ok()?;
        }
        parsed.set_minute(0).ok()?;
    }
    parsed.set_offset(parsed.offset().unwrap_or(0).into()).ok()?;
    parsed.to_datetime().ok().filter(|_| text.trim().is_empty())
}
