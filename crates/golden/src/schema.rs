//! Describes the encoding of types by recording what their `Deserialize` asks for.
//!
//! It needs no sample values, so it misses no field and no variant. A pass takes one variant of each
//! enum, and passes repeat until all have been taken. Recursive types are not supported.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, mem};

use serde::de::value::Error;
use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
    MapAccess, SeqAccess, VariantAccess, Visitor,
};
use tenure_protocol::version::with_message_version;
use tenure_protocol::{ClusterVersion, Service};

type Result<T> = std::result::Result<T, Error>;
type Names = &'static [&'static str];

/// Displays as one line for each struct and each variant.
pub struct Schema {
    version: ClusterVersion,
    lines: BTreeSet<String>,
    /// For each enum, the index of the first variant that is not fully described.
    next_variants: BTreeMap<&'static str, usize>,
    /// The type of the value that was read last.
    last_type: String,
    needs_another_pass: bool,
    /// The pass has ended at a variant that `version` lacks.
    has_skipped_variant: bool,
}

impl Schema {
    pub fn new(version: ClusterVersion) -> Self {
        Self {
            version,
            lines: BTreeSet::new(),
            next_variants: BTreeMap::new(),
            last_type: String::new(),
            needs_another_pass: false,
            has_skipped_variant: false,
        }
    }

    pub fn add_service<S: Service>(&mut self) {
        let name = format!("service {} {:?}", S::KIND as u8, S::KIND);
        self.add_type::<S::Request>(&format!("{name} request"));
        self.add_type::<S::Response>(&format!("{name} response"));
    }

    pub fn add_type<'de, T: Deserialize<'de>>(&mut self, label: &str) {
        loop {
            (self.needs_another_pass, self.has_skipped_variant) = (false, false);
            match with_message_version(self.version, || T::deserialize(&mut *self)) {
                Ok(_) if !self.needs_another_pass => break,
                Err(error) if !self.has_skipped_variant => {
                    panic!("cannot describe {label}: {error}")
                }
                _ => {}
            }
        }
        self.lines.insert(format!("{label}: {}", self.last_type));
    }

    /// Reads `count` values, and sets `last_type` to the list of their names and types.
    fn read_items<T>(
        &mut self,
        (count, names): (usize, Names),
        [opening, closing]: [&str; 2],
        visit: impl FnOnce(&mut Items) -> Result<T>,
    ) -> Result<T> {
        let mut items = Items {
            schema: self,
            indexes: 0..count,
            names,
            descriptions: Vec::new(),
        };
        let value = visit(&mut items)?;
        self.last_type = format!("{opening}{}{closing}", items.descriptions.join(", "));
        Ok(value)
    }

    /// Records `last_type` as the definition of `T`.
    fn define_type<T>(&mut self, value: T) -> T {
        let definition = mem::replace(&mut self.last_type, get_short_name::<T>());
        self.lines
            .insert(format!("{} {definition}", self.last_type));
        value
    }
}

impl fmt::Display for Schema {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (self.lines.iter()).try_for_each(|line| writeln!(formatter, "{line}"))
    }
}

/// Omits module paths, so that moving a type changes nothing.
fn get_short_name<T>() -> String {
    let parts = type_name::<T>().split_inclusive(['<', '(', '[', ' ']);
    parts.filter_map(|part| part.rsplit("::").next()).collect()
}

macro_rules! read_primitives {
    ($($method:ident: $name:literal => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.last_type = $name.into();
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Schema {
    type Error = Error;

    read_primitives! {
        deserialize_bool: "bool" => visit_bool(true),
        deserialize_i8: "i8" => visit_i8(1),
        deserialize_i16: "i16" => visit_i16(1),
        deserialize_i32: "i32" => visit_i32(1),
        deserialize_i64: "i64" => visit_i64(1),
        deserialize_u8: "u8" => visit_u8(1),
        deserialize_u16: "u16" => visit_u16(1),
        deserialize_u32: "u32" => visit_u32(1),
        deserialize_u64: "u64" => visit_u64(1),
        deserialize_u128: "u128" => visit_u128(1),
        deserialize_f32: "f32" => visit_f32(1.0),
        deserialize_f64: "f64" => visit_f64(1.0),
        deserialize_str: "string" => visit_borrowed_str(""),
        deserialize_string: "string" => visit_borrowed_str(""),
        deserialize_bytes: "bytes" => visit_borrowed_bytes(&[]),
        deserialize_byte_buf: "bytes" => visit_borrowed_bytes(&[]),
        deserialize_unit: "()" => visit_unit(),
    }

    serde::forward_to_deserialize_any!(i128 char unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::custom(format!(
            "{} is not supported",
            type_name::<V::Value>()
        )))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let value = visitor.visit_some(&mut *self)?;
        self.last_type.push('?');
        Ok(value)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.read_items((1, &[]), ["[", "]"], |items| visitor.visit_seq(items))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.read_items((2, &[]), ["[(", ")]"], |items| visitor.visit_map(items))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.read_items((length, &[]), ["(", ")"], |items| visitor.visit_seq(items))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple_struct(name, 1, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        let value = self.deserialize_tuple(length, visitor)?;
        Ok(self.define_type(value))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let value = self.struct_variant(fields, visitor)?;
        Ok(self.define_type(value))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let key = type_name::<V::Value>();
        let next_index = self.next_variants.get(key).copied().unwrap_or(0);
        let index = if next_index < variants.len() {
            next_index
        } else {
            0
        };
        let needed_another_pass = mem::take(&mut self.needs_another_pass);
        let value = visitor
            .visit_enum(Variant(self, index))
            .inspect_err(|error| {
                if error.to_string().contains("needs cluster version") && !self.has_skipped_variant
                {
                    self.has_skipped_variant = true;
                    self.next_variants.insert(key, next_index + 1);
                }
            })?;
        if !self.needs_another_pass {
            self.next_variants.insert(key, next_index + 1);
        }
        self.needs_another_pass |= needed_another_pass || next_index + 1 < variants.len();
        let fields = mem::replace(&mut self.last_type, get_short_name::<V::Value>());
        self.lines.insert(format!(
            "{} {index:02} {} {fields}",
            self.last_type, variants[index]
        ));
        Ok(value)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

/// The variant with this index.
struct Variant<'a>(&'a mut Schema, usize);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = &'a mut Schema;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant)> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self.0))
    }
}

impl<'de> VariantAccess<'de> for &mut Schema {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Deserialize::deserialize(self)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value> {
        self.read_items((fields.len(), fields), ["{ ", " }"], |items| {
            visitor.visit_seq(items)
        })
    }
}

struct Items<'a> {
    schema: &'a mut Schema,
    indexes: std::ops::Range<usize>,
    names: Names,
    descriptions: Vec<String>,
}

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(index) = self.indexes.next() else {
            return Ok(None);
        };
        self.schema.last_type.clear();
        let value = seed.deserialize(&mut *self.schema)?;
        match (self.names.get(index), self.schema.last_type.as_str()) {
            // The version lacks this field.
            (_, "") => {}
            (Some(name), item_type) => self.descriptions.push(format!("{name}: {item_type}")),
            (None, item_type) => self.descriptions.push(item_type.into()),
        }
        Ok(Some(value))
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        Ok(self
            .next_element_seed(seed)?
            .expect("a value follows its key"))
    }
}

#[cfg(test)]
#[allow(dead_code, reason = "the types are only described")]
mod tests {
    use tenure_protocol::version::{FieldSince, VariantSince};

    use super::*;

    #[derive(serde::Deserialize)]
    enum Message {
        Empty,
        #[serde(with = "VariantSince::<3>")]
        Added(u8),
        Batch {
            #[serde(with = "FieldSince::<3>")]
            count: u32,
            items: Vec<std::result::Result<bool, Option<String>>>,
        },
    }

    #[test]
    fn schema_has_the_nested_variants_and_only_what_its_version_has() {
        let [old, new] = [2, 3].map(|version| {
            let mut schema = Schema::new(ClusterVersion(version));
            schema.add_type::<Message>("root");
            schema.to_string()
        });
        let expected = "\
            Message 00 Empty ()\n\
            Message 01 Added u8\n\
            Message 02 Batch { count: u32, items: [Result<bool, Option<String>>] }\n\
            Result<bool, Option<String>> 00 Ok bool\n\
            Result<bool, Option<String>> 01 Err string?\n\
            root: Message\n";
        assert_eq!(new, expected);
        assert_eq!(
            old,
            expected
                .replace("Message 01 Added u8\n", "")
                .replace("count: u32, ", "")
        );
    }
}
