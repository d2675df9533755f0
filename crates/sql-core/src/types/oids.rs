//! The OIDs of the types that [`Type`](super::Type) has a variant for, and their spellings in both dialects.

use tenure_protocol::statement::TypeOid;

use super::registry::find_array_type;

macro_rules! define_types {
    ($($constant:ident = $oid:literal, $names:expr;)*) => {
        /// The OIDs of the types that the codec supports.
        pub mod oid {
            use super::TypeOid;
            $(pub const $constant: TypeOid = TypeOid($oid);)*
        }

        static SPELLINGS: &[(TypeOid, &[&str])] = &[$((oid::$constant, &$names),)*];
    };
}

define_types! {
    INT8 = 20, ["int8", "bigint"];
    INT4 = 23, ["int4", "integer", "int"];
    TEXT = 25, ["text"];
    BOOL = 16, ["bool", "boolean"];
    BYTEA = 17, ["bytea", "bytea", "blob"];
    NAME = 19, ["name"];
    INT2 = 21, ["int2", "smallint"];
    OID = 26, ["oid"];
    JSON = 114, ["json"];
    FLOAT4 = 700, ["float4", "real"];
    FLOAT8 = 701, ["float8", "double precision", "double", "float"];
    BPCHAR = 1042, ["bpchar", "character", "char"];
    VARCHAR = 1043, ["varchar", "character varying", "char varying"];
    DATE = 1082, ["date"];
    TIME = 1083, ["time", "time without time zone"];
    TIMESTAMP = 1114, ["timestamp", "timestamp without time zone", "datetime"];
    TIMESTAMPTZ = 1184, ["timestamptz", "timestamp with time zone"];
    INTERVAL = 1186, ["interval"];
    NUMERIC = 1700, ["numeric", "numeric", "decimal", "dec"];
    UUID = 2950, ["uuid"];
    JSONB = 3802, ["jsonb"];
}

/// PostgreSQL's `unknown`, which some drivers declare in place of [`TypeOid::UNSPECIFIED`].
pub const UNKNOWN: TypeOid = TypeOid(705);
/// The result of a function that returns nothing. Its one value is empty.
pub const VOID: TypeOid = TypeOid(2278);

pub const RECORD: TypeOid = TypeOid(2249);

/// As in PostgreSQL, whose clients take a smaller OID for a built-in object.
pub const FIRST_USER_OID: u32 = 16384;
/// From the OID of a table, a view or a type's catalog entry, which is a multiple of 3 above [`FIRST_USER_OID`].
pub const ARRAY_TYPE_OFFSET: u32 = 1;
pub const ROW_TYPE_OFFSET: u32 = 2;

pub fn find_type(name: &str) -> Option<TypeOid> {
    let is_match = |names: &[&str]| names.iter().any(|known| known.eq_ignore_ascii_case(name));
    SPELLINGS
        .iter()
        .find(|(_, names)| is_match(names))
        .map(|(type_oid, _)| *type_oid)
}

/// Like [`find_type`], but also accepts `name[]`.
pub(crate) fn find_type_or_array(name: &str) -> Option<TypeOid> {
    match name.strip_suffix("[]") {
        Some(element_name) => find_array_type(find_type(element_name)?),
        None => find_type(name),
    }
}

/// Returns the type in which SQLite stores and computes values of `type_oid`.
pub(crate) fn widen_type(type_oid: TypeOid) -> TypeOid {
    match type_oid {
        oid::INT2 | oid::INT4 | oid::OID => oid::INT8,
        oid::FLOAT4 => oid::FLOAT8,
        oid::NAME | oid::BPCHAR | oid::VARCHAR => oid::TEXT,
        other => other,
    }
}

/// Returns the type of a column that was declared as `declared_type`, or `None` if the column is
/// meant to hold values of any type.
pub(crate) fn find_column_type(declared_type: &str) -> Option<TypeOid> {
    let contains = |part: &str| {
        let mut windows = declared_type.as_bytes().windows(part.len());
        windows.any(|window| window.eq_ignore_ascii_case(part.as_bytes()))
    };
    let first_word = declared_type
        .split(|character: char| !character.is_ascii_alphanumeric())
        .next()?;
    match find_type(first_word) {
        Some(oid::TIMESTAMP) if contains("with time") => Some(oid::TIMESTAMPTZ),
        Some(oid::TIME) if contains("with time") => Some(oid::TEXT),
        // Release 0.1.0 stored any value in such a column.
        Some(oid::INTERVAL) => None,
        Some(type_oid) => Some(widen_type(type_oid)),
        // These contain "INT" but hold no integers.
        None if contains("interval") || contains("point") => None,
        // SQLite's affinity rules, in their order.
        None if contains("int") => Some(oid::INT8),
        None if contains("char") || contains("clob") || contains("text") => Some(oid::TEXT),
        None if contains("blob") => Some(oid::BYTEA),
        None if contains("real") || contains("floa") || contains("doub") => Some(oid::FLOAT8),
        None => None,
    }
}
