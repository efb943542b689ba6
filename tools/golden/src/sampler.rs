//! Makes up a value of any type, and its bytes in postcard.
//!
//! Each option is `Some`, each list has one item, and each enum has its first variant unless a path
//! says otherwise. So a new variant changes no other sample.

use serde::Serialize;
use serde::de::{self, DeserializeSeed, Deserializer, IntoDeserializer, Visitor, value::Error};
use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};

/// Enums within each other, each with a variant.
pub type Path = Vec<(&'static str, usize)>;

/// What all samples have shown so far.
#[derive(Default)]
pub struct Found {
    /// By type and variant: its name with those of its fields, and its bytes.
    pub samples: BTreeMap<(&'static str, usize), (String, Vec<u8>)>,
    /// The variants of each enum.
    pub enums: BTreeMap<&'static str, &'static [&'static str]>,
    pub types: BTreeSet<&'static str>,
    /// To the variants that have no sample yet.
    pub paths: Vec<Path>,
}

pub struct Sampler<'a> {
    pub bytes: Vec<u8>,
    found: &'a mut Found,
    wanted: Path,
    within: Path,
    /// Of the variant that was last finished.
    fields: &'static [&'static str],
}

impl<'a> Sampler<'a> {
    pub fn new(found: &'a mut Found, wanted: Path) -> Self {
        Self { bytes: Vec::new(), found, wanted, within: Path::new(), fields: &[] }
    }

    fn put<T: Serialize>(&mut self, value: T) -> T {
        self.bytes.extend(postcard::to_stdvec(&value).expect("it is a primitive"));
        value
    }

    fn note<T>(&mut self, variant: usize, name: &str, fields: &[&str], start: usize) {
        let fields =
            if fields.is_empty() { String::new() } else { format!("{{{}}}", fields.join(",")) };
        let sample = || (format!("{name}{fields}"), self.bytes[start..].to_vec());
        self.found.samples.entry((type_name::<T>(), variant)).or_insert_with(sample);
    }

    fn part<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<T::Value, Error> {
        self.found.types.insert(type_name::<T::Value>());
        seed.deserialize(self)
    }
}

macro_rules! primitives {
    ($($method:ident $visit:ident $value:expr;)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.put($value))
        }
    )*};
}

impl Deserializer<'static> for &mut Sampler<'_> {
    type Error = Error;

    // Each width has other bytes. The values are such that every type which checks them agrees.
    primitives! {
        deserialize_bool visit_bool true;
        deserialize_u8 visit_u8 12_u8;
        deserialize_u16 visit_u16 16_u16;
        deserialize_u32 visit_u32 32_u32;
        deserialize_u64 visit_u64 64_u64;
        deserialize_u128 visit_u128 128_u128;
        deserialize_i8 visit_i8 -1_i8;
        deserialize_i16 visit_i16 -2_i16;
        deserialize_i32 visit_i32 -3_i32;
        deserialize_i64 visit_i64 -6_i64;
        deserialize_char visit_char 'c';
        deserialize_f32 visit_f32 0.5_f32;
        deserialize_f64 visit_f64 0.5_f64;
        deserialize_str visit_borrowed_str "a";
        deserialize_string visit_borrowed_str "a";
        deserialize_bytes visit_borrowed_bytes &[0xbb; 32][..];
        deserialize_byte_buf visit_borrowed_bytes &[0xbb; 32][..];
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom(format!("{} has no sample", type_name::<V::Value>())))
    }

    fn deserialize_identifier<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_any(visitor)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.put(true);
        visitor.visit_some(self)
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.put(1);
        visitor.visit_seq(Items(self, count))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = self.put(1);
        visitor.visit_map(Items(self, count))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, count))
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let start = self.bytes.len();
        visitor
            .visit_newtype_struct(&mut *self)
            .inspect(|_| self.note::<V::Value>(0, name, &[], start))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let start = self.bytes.len();
        self.deserialize_tuple(count, visitor)
            .inspect(|_| self.note::<V::Value>(0, name, &[], start))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let start = self.bytes.len();
        let value = self.deserialize_tuple(fields.len(), visitor);
        value.inspect(|_| self.note::<V::Value>(0, name, fields, start))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (kind, start) = (type_name::<V::Value>(), self.bytes.len());
        if self.found.enums.insert(kind, variants).is_none() {
            let paths = (1..variants.len()).map(|it| [&self.within[..], &[(kind, it)]].concat());
            self.found.paths.extend(paths);
        }
        let rest = self.wanted.strip_prefix(&self.within[..]).and_then(<[_]>::first);
        let variant = rest.filter(|(wanted, _)| *wanted == kind).map_or(0, |(_, variant)| *variant);
        self.within.push((kind, variant));
        let value = visitor.visit_enum(&mut *self)?;
        self.within.pop();
        let fields = std::mem::take(&mut self.fields);
        self.note::<V::Value>(variant, &format!("{name}::{}", variants[variant]), fields, start);
        Ok(value)
    }
}

impl de::EnumAccess<'static> for &mut Sampler<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        let variant = self.put(self.within[self.within.len() - 1].1 as u32);
        Ok((seed.deserialize(variant.into_deserializer())?, self))
    }
}

impl de::VariantAccess<'static> for &mut Sampler<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        self.part(seed)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor).inspect(|_| self.fields = fields)
    }
}

/// So many are left.
struct Items<'a, 'b>(&'a mut Sampler<'b>, usize);

impl de::SeqAccess<'static> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        self.0.part(seed).map(Some)
    }
}

impl de::MapAccess<'static> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<T::Value, Error> {
        self.0.part(seed)
    }
}
