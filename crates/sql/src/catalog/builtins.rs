//! The objects that every database has, with PostgreSQL's OIDs. `scripts/update-builtin-catalog` writes the files.

use std::sync::LazyLock;

use tenure_sql_core::tsv::parse_rows;
use tenure_sql_core::types::{Type, oid};

/// The one role, which owns every object.
pub(super) const OWNER_OID: u32 = 10;
pub(super) const DATABASE_OID: u32 = 16_383;
pub(super) const CATALOG_SCHEMA_OID: u32 = 11;
pub(super) const PUBLIC_SCHEMA_OID: u32 = 2200;
pub(super) const INFORMATION_SCHEMA_OID: u32 = 13_000;
pub(super) const TEMP_SCHEMA_OID: u32 = 13_001;
pub(super) const TEMP_SCHEMA_NAME: &str = "pg_temp_1";
pub(super) const HEAP_OID: u32 = 2;
pub(super) const DEFAULT_TABLESPACE_OID: u32 = 1663;
pub(super) const ASCII_COLLATION_OID: u32 = 950;
pub(super) const UTF8_ENCODING: i64 = 6;

pub(super) const COLLATIONS: [(u32, &str); 5] = [
    (100, "default"),
    (ASCII_COLLATION_OID, "C"),
    (951, "POSIX"),
    (12_901, "nocase"),
    (12_902, "rtrim"),
];
pub(super) const LANGUAGES: [(u32, &str); 4] = [
    (12, "internal"),
    (13, "c"),
    (14, "sql"),
    (13_002, "plpgsql"),
];
pub(super) const TABLESPACES: [(u32, &str); 2] =
    [(DEFAULT_TABLESPACE_OID, "pg_default"), (1664, "pg_global")];
/// Each with its handler function.
#[rustfmt::skip]
pub(super) const ACCESS_METHODS: [(u32, &str, u32); 7] = [
    (HEAP_OID, "heap", 3), (403, "btree", 330), (405, "hash", 331), (783, "gist", 332), (2742, "gin", 333),
    (4000, "spgist", 334), (3580, "brin", 335),
];

pub(super) struct BuiltinFunction {
    pub oid: u32,
    pub name: &'static str,
    pub result_type: u32,
    pub kind: &'static str,
    pub volatility: &'static str,
    pub returns_set: bool,
    pub is_strict: bool,
    pub argument_types: Vec<u32>,
}

/// Those with the name of one of Tenure's functions, and those that other rows of the catalog refer to.
pub(super) static FUNCTIONS: LazyLock<Vec<BuiltinFunction>> = LazyLock::new(|| {
    parse_rows(include_str!("builtin_functions.tsv"), |row| {
        BuiltinFunction {
            oid: row.take_number(),
            name: row.take_text(),
            result_type: row.take_number(),
            kind: row.take_text(),
            volatility: row.take_text(),
            returns_set: row.take_flag(),
            is_strict: row.take_flag(),
            argument_types: row.take_text().split(' ').flat_map(str::parse).collect(),
        }
    })
});

pub(super) fn find_function(oid: u32) -> Option<&'static BuiltinFunction> {
    Some(
        &FUNCTIONS[FUNCTIONS
            .binary_search_by_key(&oid, |function| function.oid)
            .ok()?],
    )
}

pub(crate) struct OperatorClass {
    pub oid: u32,
    pub method_oid: u32,
    pub name: &'static str,
    pub family_oid: u32,
    pub type_oid: u32,
    pub is_default: bool,
}

pub(super) static OPERATOR_CLASSES: LazyLock<Vec<OperatorClass>> = LazyLock::new(|| {
    parse_rows(include_str!("builtin_operator_classes.tsv"), |row| {
        OperatorClass {
            oid: row.take_number(),
            method_oid: row.take_number(),
            name: row.take_text(),
            family_oid: row.take_number(),
            type_oid: row.take_number(),
            is_default: row.take_flag(),
        }
    })
});

/// Returns the OID of the index method `name`.
pub(crate) fn find_access_method(name: &str) -> Option<u32> {
    ACCESS_METHODS[1..]
        .iter()
        .find(|method| method.1 == name)
        .map(|method| method.0)
}

/// Returns the class of the index method `method` that has `name`, or else the default one for `data_type`.
pub(crate) fn find_operator_class(
    method: &str,
    name: Option<&str>,
    data_type: Type,
) -> Option<&'static OperatorClass> {
    let (method_oid, type_oid) = (find_access_method(method)?, data_type.get_oid());
    let type_oid = if type_oid == oid::VARCHAR {
        oid::TEXT
    } else {
        type_oid
    };
    let name = name.or(match data_type {
        Type::Array(_) => Some("array_ops"),
        Type::Enum(_) => Some("enum_ops"),
        Type::Record(_) => Some("record_ops"),
        _ => None,
    });
    OPERATOR_CLASSES.iter().find(|class| {
        class.method_oid == method_oid
            && name.map_or(class.is_default && class.type_oid == type_oid.0, |it| {
                it == class.name
            })
    })
}

/// Returns the OID of SQLite's collation `name`, unless it compares bytes. PostgreSQL rejects a dump that has one.
pub(super) fn find_sqlite_collation(name: &str) -> Option<u32> {
    let collation = COLLATIONS[3..]
        .iter()
        .find(|it| it.1.eq_ignore_ascii_case(name));
    collation.map(|it| it.0)
}
