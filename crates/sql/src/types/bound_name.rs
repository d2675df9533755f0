//! The spelling of a user's type in a stored definition, which neither a rename nor the `search_path` affects.
//!
//! The OID takes the position of the schema, as in `tenure_type_16386.mood`. This is a stored format.

use tenure_protocol::statement::TypeOid;

use super::{FIRST_USER_OID, RecordType, Type};

const PREFIX: &str = "tenure_type_";

/// Returns the text before the name, with its dot.
pub(crate) fn format_bound_qualifier(type_oid: TypeOid) -> String {
    format!("{PREFIX}{}.", type_oid.0)
}

pub(crate) fn parse_bound_qualifier(qualifier: &str) -> Option<TypeOid> {
    qualifier
        .strip_prefix(PREFIX)?
        .parse()
        .ok()
        .filter(|oid| *oid >= FIRST_USER_OID)
        .map(TypeOid)
}

impl Type {
    /// Returns `None` unless this is a user's type. Its kind stands for its name.
    pub(crate) fn format_bound_name(self) -> Option<String> {
        match self {
            Self::Enum(type_oid) => Some(format_bound_qualifier(type_oid) + "enum"),
            Self::Record(RecordType::Named(type_oid)) => {
                Some(format_bound_qualifier(type_oid) + "record")
            }
            _ => None,
        }
    }

    /// The inverse of [`Self::format_bound_name`].
    pub(crate) fn from_bound_name(name: &str) -> Option<Self> {
        match name.split_once('.')? {
            (qualifier, "enum") => parse_bound_qualifier(qualifier).map(Self::Enum),
            (qualifier, _) => parse_bound_qualifier(qualifier)
                .map(RecordType::Named)
                .map(Self::Record),
        }
    }
}
