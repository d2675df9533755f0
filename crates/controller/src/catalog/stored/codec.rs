//! Encodes primitive values and collections as postcard does, and other types by their layout.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::num::NonZeroU32;
use std::time::Duration;

use smol_str::SmolStr;
use tenure_protocol::{DatabaseId, Epoch, HandoffId, Lsn, NodeId, Revision, Term, WriterId};

use super::FORMAT_VERSION;

#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("it has format version {0}, and this build reads versions 1 to {FORMAT_VERSION}")]
    UnknownVersion(u16),
    #[error("{type_name} has no variant with the tag {tag}")]
    UnknownVariant { type_name: &'static str, tag: u32 },
    #[error("{0} bytes follow the value")]
    TrailingBytes(usize),
    #[error(transparent)]
    Malformed(#[from] postcard::DeserializerError<postcard::UnexpectedEnd, Infallible>),
}

pub struct Decoder<'a> {
    /// The format version that wrote `input`.
    pub version: u16,
    pub(super) input: &'a [u8],
}

/// A type that has a stored form.
pub trait Stored: Sized {
    /// Appends the value in the layout of [`FORMAT_VERSION`].
    fn encode(&self, output: &mut Vec<u8>);

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError>;
}

macro_rules! store_primitives {
    ($($type:ty),*) => {$(
        impl Stored for $type {
            fn encode(&self, output: &mut Vec<u8>) {
                postcard::to_extend(self, output).expect("a primitive has a postcard encoding");
            }

            fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
                let (value, rest) = postcard::take_from_bytes(decoder.input)?;
                decoder.input = rest;
                Ok(value)
            }
        }
    )*};
}

store_primitives!(bool, u16, u32, u64, usize, NonZeroU32, Duration);
store_primitives!(String, SmolStr, NodeId, [u8; 16], [u8; 32]);
store_primitives!(DatabaseId, Epoch, HandoffId, Lsn, Revision, Term, WriterId);

impl<T: Stored> Stored for Box<T> {
    fn encode(&self, output: &mut Vec<u8>) {
        T::encode(self, output);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        T::decode(decoder).map(Self::new)
    }
}

impl<T: Stored> Stored for Option<T> {
    fn encode(&self, output: &mut Vec<u8>) {
        self.is_some().encode(output);
        self.iter().for_each(|value| value.encode(output));
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        let is_some = bool::decode(decoder)?;
        is_some.then(|| T::decode(decoder)).transpose()
    }
}

impl<A: Stored, B: Stored> Stored for (A, B) {
    fn encode(&self, output: &mut Vec<u8>) {
        self.0.encode(output);
        self.1.encode(output);
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        Ok((A::decode(decoder)?, B::decode(decoder)?))
    }
}

impl<T: Stored> Stored for Vec<T> {
    fn encode(&self, output: &mut Vec<u8>) {
        self.len().encode(output);
        self.iter().for_each(|item| item.encode(output));
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        decode_collection(decoder)
    }
}

impl<T: Stored + Ord> Stored for BTreeSet<T> {
    fn encode(&self, output: &mut Vec<u8>) {
        self.len().encode(output);
        self.iter().for_each(|item| item.encode(output));
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        decode_collection(decoder)
    }
}

impl<K: Stored + Ord, V: Stored> Stored for BTreeMap<K, V> {
    fn encode(&self, output: &mut Vec<u8>) {
        self.len().encode(output);
        for (key, value) in self {
            key.encode(output);
            value.encode(output);
        }
    }

    fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
        decode_collection(decoder)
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

/// Stores each struct as its fields, in the listed order.
macro_rules! store_structs {
    ($($type:ident { $($field:ident $(since $version:literal $(= $default:expr)?)?),* $(,)? })*) => {$(
        impl Stored for $type {
            fn encode(&self, output: &mut Vec<u8>) {
                $(Stored::encode(&self.$field, output);)*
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
        $tag:literal => $variant:ident
            $(($($item:ident),*))?
            $({ $($field:ident $(since $version:literal $(= $default:expr)?)?),* $(,)? })?
    ),* $(,)?})*) => {
        /// The type and name of every stored variant.
        #[cfg(test)]
        pub(super) const VARIANTS: &[(&str, &str)] =
            &[$($((stringify!($type), stringify!($variant))),*),*];

        $(impl Stored for $type {
            fn encode(&self, output: &mut Vec<u8>) {
                match self {$(
                    Self::$variant $(($($item),*))? $({ $($field),* })? => {
                        #[cfg(test)]
                        super::tests::record_variant(stringify!($type), stringify!($variant));
                        u32::encode(&$tag, output);
                        $($(Stored::encode($item, output);)*)?
                        $($(Stored::encode($field, output);)*)?
                    }
                )*}
            }

            #[deny(unreachable_patterns)]
            fn decode(decoder: &mut Decoder) -> Result<Self, DecodeError> {
                match u32::decode(decoder)? {
                    $($tag => Ok(Self::$variant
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

pub(super) use {decode_field, store_enums, store_structs};
