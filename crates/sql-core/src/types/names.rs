//! Which type a type name in SQL denotes.

use std::ops::RangeInclusive;

use tenure_protocol::{SqlError, SqlState};

use super::registry::{BUILTIN_TYPES, find_registered_type};
use super::{NumericModifier, Type, UNBOUNDED_BIT_NAME, find_column_type, find_type};
use crate::errors::{create_type_error, create_unsupported_error};

const MAX_STRING_LENGTH: i64 = 10 << 20;
const MAX_TIME_PRECISION: i64 = 6;

/// PostgreSQL's types that Tenure lacks, each with its alternative.
const UNSUPPORTED_TYPES: &[(&[&str], &str)] = &[
    (
        &["timetz", "time with time zone"],
        "Use time or timestamptz.",
    ),
    (
        &[
            "national char",
            "national character",
            "national char varying",
            "national character varying",
        ],
        "Use char or varchar.",
    ),
    (&["hstore", "ltree"], "Use jsonb or text."),
    (&["money"], "Use numeric."),
    (
        &["point", "box", "line", "lseg", "path", "polygon", "circle"],
        "Use a column for each coordinate, or an R*Tree virtual table.",
    ),
    (
        &[
            "int4range",
            "int8range",
            "numrange",
            "daterange",
            "tsrange",
            "tstzrange",
            "int4multirange",
            "int8multirange",
            "nummultirange",
            "datemultirange",
            "tsmultirange",
            "tstzmultirange",
        ],
        "Use a column for each bound.",
    ),
    (
        &["regclass", "regtype", "int2vector", "aclitem"],
        "Use text.",
    ),
    (&["macaddr8", "pg_lsn", "jsonpath", "xml"], "Use text."),
];

/// The words that, with those of a built-in type, make up the other type names in schemas for SQLite.
#[rustfmt::skip]
const SQLITE_TYPE_WORDS: [&str; 22] = [
    "big", "clob", "int1", "int3", "long", "longblob", "longtext", "mediumblob", "mediumint",
    "mediumtext", "native", "nclob", "ntext", "nvarchar", "signed", "tinyblob", "tinyint", "tinytext", "unsigned",
    "varchar2", "varying", "zerofill",
];

impl Type {
    /// Returns the registered type with `name`, which has the quotes that tell `"char"` from `char`.
    pub fn from_catalog_name(name: &str) -> Option<Self> {
        if let Some(element_name) = name.strip_suffix("[]") {
            return Self::from_catalog_name(element_name)?.to_array();
        }
        let definition = BUILTIN_TYPES
            .iter()
            .find(|definition| definition.display_name == name)?;
        find_registered_type(definition.oid).map(Self::Registered)
    }

    /// `name` is in lower case with single spaces, and ends in `[]` for an array.
    pub fn from_name(name: &str, modifiers: &[i64]) -> Result<Self, SqlError> {
        if let Some(element_name) = name.strip_suffix("[]") {
            let element = Self::from_name(element_name, modifiers)?;
            // As in PostgreSQL, the type does not limit the dimensions.
            return Ok(element.to_array().unwrap_or(element));
        }
        if matches!(name, "nchar" | "nchar varying") {
            return Self::from_name(&name[1..], modifiers);
        }
        // Neither this precision nor fields that end with seconds change a value.
        if name.starts_with("interval")
            && (name == "interval" || name.ends_with(" second") && !name.contains("minute"))
            && matches!(modifiers, [] | [MAX_TIME_PRECISION])
        {
            return Ok(Self::Interval);
        } else if name.starts_with("interval ") || (name == "interval" && !modifiers.is_empty()) {
            let feature = "an interval type with fields or a precision";
            return Err(create_unsupported_error(feature, "Use plain interval."));
        }
        let known_type = match name {
            UNBOUNDED_BIT_NAME => Some(Self::BIT),
            "bit varying" => Some(Self::VARBIT),
            _ => find_type(name).and_then(Self::from_oid),
        };
        let base_type = known_type.or_else(|| {
            // An array type's own name is that of its elements after an underscore.
            let definition = BUILTIN_TYPES
                .iter()
                .find(|it| it.name == name.strip_prefix('_').unwrap_or(name))?;
            let element = Self::from_oid(definition.oid)
                .filter(|it| it.is_storable_registered() || find_type(definition.name).is_some())?;
            if name.starts_with('_') {
                element.to_array()
            } else {
                Some(element)
            }
        });
        let base_type = base_type.ok_or_else(|| create_missing_type_error(name))?;
        let check = |quantity: &str, value: i64, range: RangeInclusive<i64>| {
            range.contains(&value).then_some(value).ok_or_else(|| {
                let (minimum, maximum) = range.into_inner();
                let message = format!(
                    "{quantity} {value} for type {name} must be between {minimum} and {maximum}"
                );
                SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
            })
        };
        Ok(match (base_type, modifiers) {
            (Self::Char(_), []) if name != "bpchar" => Self::Char(Some(1)),
            (Self::BIT, []) if name == "bit" => base_type.with_modifier(1),
            (_, []) => base_type,
            (Self::BIT | Self::VARBIT, &[length]) => {
                base_type.with_modifier(check("length", length, 1..=MAX_STRING_LENGTH)? as i32)
            }
            (Self::Float8, &[bits]) if name == "float" => match check("precision", bits, 1..=53)? {
                ..=24 => Self::Float4,
                _ => Self::Float8,
            },
            (Self::Numeric(_), &[precision] | &[precision, _]) => {
                let scale = modifiers.get(1).copied().unwrap_or(0);
                Self::Numeric(Some(NumericModifier {
                    precision: check("precision", precision, 1..=1000)? as u16,
                    scale: check("scale", scale, -1000..=1000)? as i16,
                }))
            }
            (Self::Varchar(_) | Self::Char(_), &[length]) => {
                base_type.with_modifier(check("length", length, 1..=MAX_STRING_LENGTH)? as i32 + 4)
            }
            (Self::Time(_) | Self::Timestamp(_) | Self::Timestamptz(_), &[precision]) => {
                let precision = precision.min(MAX_TIME_PRECISION);
                let precision = check("precision", precision, 0..=MAX_TIME_PRECISION)?;
                base_type.with_modifier(precision as i32)
            }
            _ => {
                let message = format!("invalid type modifier for type \"{name}\"");
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
            }
        })
    }

    /// Returns the type of a new column or cast whose lowercase `name` PostgreSQL lacks. SQLite derives one from a
    /// part of any name, which would turn a misspelled type, or one outside the `search_path`, into another.
    pub fn from_sqlite_name(name: &str) -> Option<Self> {
        let is_known = |word: &str| SQLITE_TYPE_WORDS.contains(&word) || find_type(word).is_some();
        let has_known_words = name
            .replace("double precision", "double")
            .split(' ')
            .all(is_known);
        match name {
            "" | "any" => Some(Self::Any),
            _ => Some(Self::from_legacy_declaration(name))
                .filter(|it| has_known_words && *it != Self::Any),
        }
    }

    /// Returns the type of an unmarked table's column that was declared as `declared_type`.
    pub fn from_legacy_declaration(declared_type: &str) -> Self {
        match find_column_type(declared_type).and_then(Self::from_oid) {
            Some(Self::Numeric(_)) => Self::LegacyNumeric,
            // Firebird's `BLOB SUB_TYPE TEXT` has text affinity.
            Some(Self::Bytea) if declared_type.to_ascii_lowercase().contains("text") => Self::Text,
            found => found.unwrap_or(Self::Any),
        }
    }
}

fn create_missing_type_error(name: &str) -> SqlError {
    let mut unsupported_types = UNSUPPORTED_TYPES.iter();
    match unsupported_types.find(|(names, _)| names.contains(&name)) {
        Some((_, hint)) => create_unsupported_error(&format!("the type {name}"), hint),
        None => create_type_error(name),
    }
}
