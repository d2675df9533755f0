//! Encodes primitive values and collections as postcard does, and other types by their layout.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use imbl::{OrdMap, Vector};
use smol_str::SmolStr;
use tenure_protocol::{
    ClusterVersion, DatabaseId, Epoch, HandoffId, Lsn, NodeId, Revision, Term, WriterId,
};
use thin_vec::ThinVec;

use crate::catalog::DatabaseTable;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error(
        "it has format version {actual}, and this build reads versions 1 to {newest}; install a newer build"
    )]
    UnknownVersion { actual: u16, newest: ClusterVersion },
    #[error("{type_name} has no variant with the tag {tag}")]
    UnknownVariant { type_name: &'static str, tag: u32 },
    #[error("{0} bytes follow the value")]
    TrailingBytes(usize),
    #[error(transparent)]
    Malformed(#[from] postcard::DeserializerError<postcard::UnexpectedEnd, Infallible>),
}

/// A collection passes its encoding to the sink in parts of about this size.
const CHUNK_SIZE: usize = 256 << 10;

pub(super) type Sink<'a> = &'a mut dyn FnMut(&[u8]);

pub struct Encoder<'a> {
    /// The format version to write.
    pub version: u16,
    /// The newest version that added one of the variants in `output`.
    pub(super) required_version: u16,
    pub(super) output: Vec<u8>,
    pub(super) sink: Option<Sink<'a>>,
}

impl Encoder<'_> {
    fn encode_item(&mut self, item: &impl Stored) {
        item.encode(self);
        if self.output.len() >= CHUNK_SIZE
            && let Some(sink) = &mut self.sink
        {
            sink(&self.output);
            self.output.clear();
        }
    }
}

pub struct Decoder<'a> {
    /// The format version that wrote `input`.
    pub version: u16,
    pub(super) input: &'a [u8],
}

/// A type that has a stored form.
pub trait Stored: Sized {
    /// Appends the value in the layout of [`Encoder::version`].
    fn encode(&self, encoder: &mut Encoder);

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError>;
}

macro_rules! store_primitives {
    ($($type:ty),*) => {$(
        impl Stored for $type {
            fn encode(&self, encoder: &mut Encoder) {
                postcard::to_extend(self, &mut encoder.output).expect("a primitive has a postcard encoding");
            }

            fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
                let (value, rest) = postcard::take_from_bytes(decoder.input)?;
                decoder.input = rest;
                Ok(value)
            }
        }
    )*};
}

store_primitives!(
    bool,
    u16,
    u32,
    u64,
    usize,
    NonZeroU32,
    NonZeroU64,
    Duration,
    ClusterVersion
);
store_primitives!(String, SmolStr, NodeId, [u8; 16], [u8; 32]);
store_primitives!(DatabaseId, Epoch, HandoffId, Lsn, Revision, Term, WriterId);

impl<T: Stored> Stored for Box<T> {
    fn encode(&self, encoder: &mut Encoder) {
        T::encode(self, encoder);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        T::decode(decoder).map(Self::new)
    }
}

impl<T: Stored> Stored for Option<T> {
    fn encode(&self, encoder: &mut Encoder) {
        self.is_some().encode(encoder);
        self.iter().for_each(|value| value.encode(encoder));
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        let is_some = bool::decode(decoder)?;
        is_some.then(|| T::decode(decoder)).transpose()
    }
}

impl<A: Stored, B: Stored> Stored for (A, B) {
    fn encode(&self, encoder: &mut Encoder) {
        self.0.encode(encoder);
        self.1.encode(encoder);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        Ok((A::decode(decoder)?, B::decode(decoder)?))
    }
}

macro_rules! store_sequences {
    ($($type:ident<T $(: $bound:ident)?>),*) => {$(
        impl<T: Stored $(+ $bound)?> Stored for $type<T> {
            fn encode(&self, encoder: &mut Encoder) {
                self.len().encode(encoder);
                self.iter().for_each(|item| encoder.encode_item(item));
            }

            fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
                decode_collection(decoder)
            }
        }
    )*};
}

store_sequences!(Vec<T>, ThinVec<T>, Vector<T: Clone>, BTreeSet<T: Ord>);

impl<K: Stored + Ord, V: Stored> Stored for BTreeMap<K, V> {
    fn encode(&self, encoder: &mut Encoder) {
        encode_map(self.len(), self, encoder);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        decode_collection(decoder)
    }
}

impl Stored for OrdMap<SmolStr, DatabaseId> {
    fn encode(&self, encoder: &mut Encoder) {
        encode_map(self.len(), self, encoder);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        decode_collection::<(SmolStr, DatabaseId), _>(decoder)
    }
}

impl Stored for DatabaseTable {
    fn encode(&self, encoder: &mut Encoder) {
        let entries = self
            .iter_after(None)
            .map(|database| (&database.id, database));
        encode_map(self.len(), entries, encoder);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        decode_collection(decoder)
    }
}

fn encode_map<'a, K: Stored + 'a, V: Stored + 'a>(
    entry_count: usize,
    entries: impl IntoIterator<Item = (&'a K, &'a V)>,
    encoder: &mut Encoder,
) {
    entry_count.encode(encoder);
    for (key, value) in entries {
        key.encode(encoder);
        encoder.encode_item(value);
    }
}

fn decode_collection<T: Stored, C: FromIterator<T>>(
    decoder: &mut Decoder,
) -> Result<C, DecodeError> {
    let item_count = usize::decode(decoder)?;
    (0..item_count).map(|_| T::decode(decoder)).collect()
}

macro_rules! decode_field {
    ($decoder:ident, $field:ident) => {
        Stored::decode($decoder)?
    };
    ($decoder:ident, $field:ident since $version:literal) => {
        decode_field!($decoder, $field since $version = Default::default())
    };
    ($decoder:ident, $field:ident since $version:literal = $default:expr) => {
        match $decoder.version >= $version {
            true => Stored::decode($decoder)?,
            false => $default,
        }
    };
}

macro_rules! encode_field {
    ($encoder:ident, $value:expr) => {
        Stored::encode($value, $encoder)
    };
    ($encoder:ident, $value:expr, $version:literal) => {
        if $encoder.version >= $version {
            Stored::encode($value, $encoder)
        }
    };
}

/// Stores each struct as its fields, in the listed order.
macro_rules! store_structs {
    ($($type:ident { $($field:ident $(since $version:literal $(= $default:expr)?)?),* $(,)? })*) => {$(
        impl Stored for $type {
            fn encode(&self, encoder: &mut Encoder) {
                $(encode_field!(encoder, &self.$field $(, $version)?);)*
            }

            fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
                $(let $field = decode_field!(decoder, $field $(since $version $(= $default)?)?);)*
                Ok(Self { $($field),* })
            }
        }
    )*};
}

/// Stores each enum as the variant's tag, then its fields in the listed order.
macro_rules! store_enums {
    ($($type:ident {$(
        $tag:literal $(since $variant_version:literal)? => $variant:ident
            $(($($item:ident),*))?
            $({ $($field:ident $(since $version:literal $(= $default:expr)?)?),* $(,)? })?
    ),* $(,)?})*) => {
        /// The type and name of every stored variant.
        #[cfg(test)]
        pub(crate) const VARIANTS: &[(&str, &str)] =
            &[$($((stringify!($type), stringify!($variant))),*),*];

        $(impl Stored for $type {
            fn encode(&self, encoder: &mut Encoder) {
                match self {$(
                    Self::$variant $(($($item),*))? $({ $($field),* })? => {
                        #[cfg(test)]
                        super::tests::record_variant(stringify!($type), stringify!($variant));
                        $(encoder.required_version = encoder.required_version.max($variant_version);)?
                        u32::encode(&$tag, encoder);
                        $($(Stored::encode($item, encoder);)*)?
                        $($(encode_field!(encoder, $field $(, $version)?);)*)?
                    }
                )*}
            }

            #[deny(unreachable_patterns)]
            fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
                match u32::decode(decoder)? {
                    $($tag $(if decoder.version >= $variant_version)? => Ok(Self::$variant
                        $(($(decode_field!(decoder, $item)),*))?
                        $({$(
                            $field: decode_field!(decoder, $field $(since $version $(= $default)?)?)
                        ),*})?
                    ),)*
                    tag => Err(DecodeError::UnknownVariant { type_name: stringify!($type), tag }),
                }
            }
        })*
    };
}

pub(super) use {decode_field, encode_field, store_enums, store_structs};
