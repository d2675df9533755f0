//! Support for what the first releases stored: columns that can hold one value in several encodings, and definitions in
//! SQLite's dialect. New features refuse such objects. Their SQL functions are in `tenure_sql_core::functions`.

pub(crate) mod column_reads;
pub(crate) mod definition_text;
pub(crate) mod dialect_differences;
pub(crate) mod encodings;
pub(crate) mod foreign_key_conversion;
pub(crate) mod key_writes;
pub(crate) mod time_literals;
pub(crate) mod unique_keys;
pub(crate) mod value_checks;
pub(crate) mod view_types;
