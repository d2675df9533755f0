//! The functions and operators on bit strings, and on single bits and bytes of a `bytea`.

use super::signature::patterns::*;
use super::signature::{Pattern, Signature, define};
use crate::types::Type;

const BIT: Pattern = Exact(Type::BIT);
const VARBIT: Pattern = Exact(Type::VARBIT);

#[rustfmt::skip]
pub(super) static BIT_FUNCTIONS: &[Signature] = &[
    define("& | #", &[BIT, BIT], BIT, "pg_bits('{name}', {*}, 0)"),
    define("<< >>", &[BIT, INT4], BIT, "pg_bits('{name}', {*}, 0)"),
    define("~", &[BIT], BIT, "pg_bits('{name}', {0}, 0, 0)"),
    define("||", &[VARBIT, VARBIT], VARBIT, "({0} || {1})"),
    define("length bit_length", &[BIT], INT4, "length({0})"),
    define("octet_length", &[BIT], INT4, "((length({0}) + 7) / 8)"),
    define("substring", &[BIT, INT4], BIT, "pg_substring({*})"),
    define("substring", &[BIT, INT4, INT4], BIT, "pg_substring({*})"),
    define("overlay", &[BIT, BIT, INT4], BIT, "pg_overlay({*})"),
    define("overlay", &[BIT, BIT, INT4, INT4], BIT, "pg_overlay({*})"),
    define("position", &[BIT, BIT], INT4, "pg_bits('{name}', {*}, 0)"),
    define("get_bit", &[BIT, INT4], INT4, "pg_bits('{name}', {*}, 0)"),
    define("set_bit", &[BIT, INT4, INT4], BIT, "pg_bits('{name}', {*})"),
    define("bit_count", &[BIT], INT8, "pg_bits('{name}', {0}, 0, 0)"),

    define("get_byte", &[BYTEA, INT4], INT4, "pg_bytes('{name}', {*}, 0)"),
    define("set_byte", &[BYTEA, INT4, INT4], BYTEA, "pg_bytes('{name}', {*})"),
    define("get_bit", &[BYTEA, INT8], INT4, "pg_bytes('{name}', {*}, 0)"),
    define("set_bit", &[BYTEA, INT8, INT4], BYTEA, "pg_bytes('{name}', {*})"),
    define("bit_count", &[BYTEA], INT8, "pg_bytes('{name}', {0}, 0, 0)"),
];
