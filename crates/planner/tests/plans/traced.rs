//! Values of a type that between them show every variant and field in it, for golden files.
//!
//! A value is made by a deserializer that invents its input. At each choice (which variant; empty or not) it follows a script, and
//! after that takes the first way. Each way that it has not taken becomes the script of a later value.

use std::any::type_name;
use std::collections::{BTreeSet, VecDeque};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

/// A position among the fields of a struct, a tuple or a variant.
type Place = (&'static str, usize);

/// One way to go at a choice.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Way {
    /// An enum's variants are the same wherever it is, so it has no place.
    place: Option<Place>,
    of: &'static str,
    index: usize,
}

/// They are the same for as long as the type is. A value that its type's own checks refuse is left out.
pub fn samples<T: DeserializeOwned>() -> Vec<T> {
    let (mut found, mut shown, mut tried) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    let mut scripts = VecDeque::from([(Vec::new(), None)]);
    while let Some((script, way)) = scripts.pop_front() {
        if way.is_some_and(|way| shown.contains(&way)) {
            continue;
        }
        for number in [1, 0] {
            let (script, taken, passed) = (script.clone(), Vec::new(), Vec::new());
            let mut inventor = Inventor { script, number, place: ("", 0), taken, passed };
            let value = T::deserialize(&mut inventor); if let Err(e)=&value { if number==0 { eprintln!("REFUSED {e} {:?}", inventor.taken.iter().map(|w| (w.of.rsplit("::").next().unwrap(), w.index)).filter(|w| w.1>0).collect::<Vec<_>>()); } }
            let untried = inventor.passed.into_iter().filter(|(_, way, place)| tried.insert((way.clone(), *place)));
            scripts.extend(untried.map(|(script, way, _)| (script, Some(way))));
            if let Ok(value) = value {
                shown.extend(inventor.taken);
                found.push(value);
                break;
            }
        }
    }
    found
}

struct Inventor {
    script: Vec<usize>,
    /// What every number is.
    number: u8,
    place: Place,
    taken: Vec<Way>,
    /// The ways that were not taken after the script ended, each with the script that takes it, and where it was met.
    passed: Vec<(Vec<usize>, Way, Place)>,
}

impl Inventor {
    fn choose<T>(&mut self, place: Option<Place>, ways: usize) -> usize {
        let way = |index| Way { place, of: type_name::<T>(), index };
        let index = self.script.get(self.taken.len()).copied().unwrap_or_else(|| {
            let script = |last| self.taken.iter().map(|way| way.index).chain([last]).collect();
            self.passed.extend((1..ways).map(|index| (script(index), way(index), self.place)));
            0
        });
        self.taken.push(way(index));
        index
    }

    /// The elements of a list or a map: none, or one.
    fn elements<T>(&mut self) -> Items<'_> {
        let count = self.choose::<T>(Some(self.place), 2);
        Items { inventor: self, owner: None, next: 0, count }
    }

    fn fields(&mut self, owner: &'static str, count: usize) -> Items<'_> {
        Items { inventor: self, owner: Some(owner), next: 0, count }
    }
}

macro_rules! numbers {
    ($($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("{}", stringify!($method).replace("deserialize_","")));
            visitor.visit_u8(self.number)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Inventor {
    type Error = Error;

    numbers!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 deserialize_f32);
    numbers!(deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128 deserialize_f64);
    serde::forward_to_deserialize_any!(char str string identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("text"));
        visitor.visit_borrowed_str("a")
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("bool"));
        visitor.visit_bool(self.number == 1)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("bytes"));
        visitor.visit_borrowed_bytes(&[1])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("unit"));
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("unit"));
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("option"));
        match self.choose::<V::Value>(Some(self.place), 2) {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("list"));
        visitor.visit_seq(self.elements::<V::Value>())
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("map"));
        visitor.visit_map(self.elements::<V::Value>())
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("tuple|{count}"));
        visitor.visit_seq(self.fields(type_name::<V::Value>(), count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, name: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("struct|{name}|{}|{}", type_name::<V::Value>(), fields.join(",")));
 visitor.visit_seq(self.fields(type_name::<V::Value>(), fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.choose::<V::Value>(None, variants.len());
        let _g = G::new(format!("enum|{}|{}|{index}", type_name::<V::Value>(), variants.join(","))); self.place = (variants[index], 0);
        visitor.visit_enum(Variant { inventor: self, name: variants[index], index })
    }
}

struct Items<'a> {
    inventor: &'a mut Inventor,
    /// What they are the fields of. The elements of a list keep the list's place.
    owner: Option<&'static str>,
    next: usize,
    count: usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.next == self.count {
            return Ok(None);
        }
        self.inventor.place = self.owner.map_or(self.inventor.place, |owner| (owner, self.next));
        self.next += 1;
        seed.deserialize(&mut *self.inventor).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.inventor)
    }
}

struct Variant<'a> {
    inventor: &'a mut Inventor,
    name: &'static str,
    index: usize,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
let _g = G::new(format!("none"));
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.inventor)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
let _g = G::new(format!("tuple|{count}"));
        visitor.visit_seq(self.inventor.fields(self.name, count))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        let _g = G::new(format!("fields|{}", fields.join(","))); visitor.visit_seq(self.inventor.fields(self.name, fields.len()))
    }
}
struct G; impl G { fn new(s: String) -> G { println!("@({s}"); G } } impl Drop for G { fn drop(&mut self) { println!("@)"); } }
