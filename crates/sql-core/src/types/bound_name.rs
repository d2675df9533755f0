//! The spelling of a user's type in a stored definition, which neither a rename nor the `search_path` affects.
//!
//! The OID takes the position of the schema, as in `tenure_type_16386.mood`. This is a stored format.

use tenure_protocol::statement::TypeOid;

use super::UNBOUNDED_BIT_NAME;
use super::{FIRST_USER_OID, RecordType, Type};

const PREFIX: &str = "tenure_type_";

/// Returns the text before the name, with its dot.
pub fn format_bound_qualifier(type_oid: TypeOid) -> String {
    format!("{PREFIX}{}.", type_oid.0)
}

/// The dot is optional.
pub fn parse_bound_qualifier(qualifier: &str) -> Option<TypeOid> {
    qualifier
        .trim_end_matches('.')
        .strip_prefix(PREFIX)?
        .parse()
        .ok()
        .filter(|oid| *oid >= FIRST_USER_OID)
        .map(TypeOid)
}

/// Returns the user's types whose bound qualifier or code the stored `text` has.
pub fn iter_used_types(text: &str) -> impl Iterator<Item = TypeOid> {
    let named_types =
        (text.split(PREFIX).skip(1)).filter_map(|rest| rest.split_once('.')?.0.parse().ok());
    let coded_types = text
        .split(|it: char| !it.is_ascii_digit())
        .filter_map(|number| number.parse().ok())
        .filter_map(|code| Type::from_user_code(code).filter(|it| it.get_code() == code));
    named_types
        .map(TypeOid)
        .chain(coded_types.map(Type::get_element_oid))
}

impl Type {
    /// Returns `None` unless this is a user's type. Its kind stands for its name.
    pub fn format_bound_name(self) -> Option<String> {
        match self {
            Self::Enum(type_oid) => Some(format_bound_qualifier(type_oid) + "enum"),
            Self::Record(RecordType::Named(type_oid)) => {
                Some(format_bound_qualifier(type_oid) + "record")
            }
            _ => None,
        }
    }

    /// Returns how a stored definition spells this type in a cast.
    pub fn format_cast_target(self) -> String {
        match self {
            Self::Char(None) => "bpchar".to_owned(),
            Self::BIT => UNBOUNDED_BIT_NAME.to_owned(),
            Self::Any => Self::Text.to_string(),
            Self::Array(element) => element.get_type().format_cast_target() + "[]",
            _ => (self.format_bound_name()).unwrap_or_else(|| self.to_string()),
        }
    }

    /// The inverse of [`Self::format_bound_name`].
    pub fn from_bound_name(name: &str) -> Option<Self> {
        match name.split_once('.')? {
            (qualifier, "enum") => parse_bound_qualifier(qualifier).map(Self::Enum),
            (qualifier, _) => parse_bound_qualifier(qualifier)
                .map(RecordType::Named)
                .map(Self::Record),
        }
    }
}
