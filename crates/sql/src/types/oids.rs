//! The rows of `pg_type`: each type's OID, size and names.

use tenure_protocol::statement::TypeOid;

use super::catalog::CATALOG_TYPES;

pub(crate) struct TypeInfo {
    pub oid: TypeOid,
    /// The array type whose elements have this type.
    pub array_oid: TypeOid,
    /// `pg_type.typlen`.
    pub size: i16,
    /// The name in `pg_type`, then the name that messages show, then other spellings.
    pub(super) names: &'static [&'static str],
}

impl TypeInfo {
    pub fn get_catalog_name(&self) -> &'static str {
        self.names[0]
    }

    pub fn get_display_name(&self) -> &'static str {
        self.names.get(1).unwrap_or(&self.names[0])
    }
}

macro_rules! define_types {
    ($($constant:ident = $oid:literal, $array_oid:literal, $size:literal, $names:expr;)*) => {
        /// The OIDs of the types that the codec supports.
        pub mod oid {
            use super::TypeOid;
            $(pub const $constant: TypeOid = TypeOid($oid);)*
        }

        pub(crate) static TYPES: &[TypeInfo] = &[$(TypeInfo {
            oid: oid::$constant,
            array_oid: TypeOid($array_oid),
            size: $size,
            names: &$names,
        },)*];
    };
}

define_types! {
    INT8 = 20, 1016, 8, ["int8", "bigint"];
    INT4 = 23, 1007, 4, ["int4", "integer", "int"];
    TEXT = 25, 1009, -1, ["text"];
    BOOL = 16, 1000, 1, ["bool", "boolean"];
    BYTEA = 17, 1001, -1, ["bytea", "bytea", "blob"];
    NAME = 19, 1003, 64, ["name"];
    INT2 = 21, 1005, 2, ["int2", "smallint"];
    OID = 26, 1028, 4, ["oid"];
    JSON = 114, 199, -1, ["json"];
    FLOAT4 = 700, 1021, 4, ["float4", "real"];
    FLOAT8 = 701, 1022, 8, ["float8", "double precision", "double", "float"];
    BPCHAR = 1042, 1014, -1, ["bpchar", "character", "char"];
    VARCHAR = 1043, 1015, -1, ["varchar", "character varying", "char varying"];
    DATE = 1082, 1182, 4, ["date"];
    TIME = 1083, 1183, 8, ["time", "time without time zone"];
    TIMESTAMP = 1114, 1115, 8, ["timestamp", "timestamp without time zone", "datetime"];
    TIMESTAMPTZ = 1184, 1185, 8, ["timestamptz", "timestamp with time zone"];
    INTERVAL = 1186, 1187, 16, ["interval"];
    NUMERIC = 1700, 1231, -1, ["numeric", "numeric", "decimal", "dec"];
    UUID = 2950, 2951, 16, ["uuid"];
    JSONB = 3802, 3807, -1, ["jsonb"];
}

/// PostgreSQL's `unknown`, which some drivers declare in place of [`TypeOid::UNSPECIFIED`].
pub(crate) const UNKNOWN: TypeOid = TypeOid(705);
/// The result of a function that returns nothing. Its one value is empty.
pub const VOID: TypeOid = TypeOid(2278);

pub(crate) fn iter_type_infos() -> impl Iterator<Item = &'static TypeInfo> {
    TYPES
        .iter()
        .chain(CATALOG_TYPES.iter().map(|(_, info)| info))
}

pub(crate) fn find_type_info(type_oid: TypeOid) -> Option<&'static TypeInfo> {
    iter_type_infos().find(|info| info.oid == type_oid)
}

pub(crate) fn find_type(name: &str) -> Option<TypeOid> {
    let is_match = |info: &&TypeInfo| {
        info.names
            .iter()
            .any(|known| known.eq_ignore_ascii_case(name))
    };
    TYPES.iter().find(is_match).map(|info| info.oid)
}

/// Like [`find_type`], but also accepts `name[]`.
pub(crate) fn find_type_or_array(name: &str) -> Option<TypeOid> {
    match name.strip_suffix("[]") {
        Some(element_name) => find_array_type(find_type(element_name)?),
        None => find_type(name),
    }
}

pub(crate) fn find_array_type(element_type: TypeOid) -> Option<TypeOid> {
    find_type_info(element_type).map(|info| info.array_oid)
}

pub(crate) fn find_element_type(array_type: TypeOid) -> Option<TypeOid> {
    iter_type_infos()
        .find(|info| info.array_oid == array_type && array_type != TypeOid::UNSPECIFIED)
        .map(|info| info.oid)
}

pub(crate) fn get_type_name(type_oid: TypeOid) -> String {
    match (find_type_info(type_oid), find_element_type(type_oid)) {
        (Some(info), _) => info.get_display_name().to_owned(),
        (None, Some(element_type)) => format!("{}[]", get_type_name(element_type)),
        (None, None) => format!("with OID {}", type_oid.0),
    }
}

/// Returns the size that a `RowDescription` reports: -1 for a type of variable length.
pub fn get_type_size(type_oid: TypeOid) -> i16 {
    match type_oid {
        VOID => 4,
        _ => find_type_info(type_oid).map_or(-1, |info| info.size),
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
