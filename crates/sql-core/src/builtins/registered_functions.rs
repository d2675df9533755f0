//! The functions and operators on `inet`, `cidr`, `citext` and `tid`.

use super::signature::patterns::*;
use super::signature::{Pattern, Signature, define, define_refused};
use crate::types::Type;

const INET: Pattern = Exact(Type::INET);
const CITEXT: Pattern = Exact(Type::CITEXT);
const CITEXT_HINT: &str =
    "Cast the citext value to text, and convert its case if the match must ignore that.";

#[rustfmt::skip]
pub(super) static REGISTERED_FUNCTIONS: &[Signature] = &[
    define("<< <<= >> >>= &&", &[INET, INET], BOOL, "pg_network('{name}', {*})"),
    define("host", &[INET], TEXT, "pg_network('{name}', {0}, 0)"),
    define("masklen family", &[INET], INT4, "pg_network('{name}', {0}, 0)"),
    define("network", &[INET], Exact(Type::CIDR), "pg_network('{name}', {0}, 0)"),
    define("broadcast netmask hostmask", &[INET], INET, "pg_network('{name}', {0}, 0)"),
    define("set_masklen", &[INET, INT4], INET, "pg_network('{name}', {*})"),
    define("set_masklen", &[Exact(Type::CIDR), INT4], Exact(Type::CIDR), "pg_network('network', pg_network('{name}', {*}), 0)"),
    define("min max", &[INET], INET, "{name}({0!})").aggregate(),
    define("min max", &[Exact(Type::TID)], Exact(Type::TID), "{name}({0!})").aggregate(),

    define("min max", &[CITEXT], CITEXT, "{name}({0!})").aggregate(),
    define("~~", &[CITEXT, TEXT], BOOL, "(pg_lower({0}) GLOB pg_lower(pg_glob({1}, '\\')))"),
    define("~~", &[CITEXT, TEXT, TEXT], BOOL, "(pg_lower({0}) GLOB pg_lower(pg_glob({1}, {2})))"),
    define("~", &[CITEXT, TEXT], BOOL, "pg_iregexp({1}, {0})"),
    define("strpos", &[CITEXT, CITEXT], INT4, "instr(pg_lower({0}), pg_lower({1}))"),
    define("regexp_match regexp_split_to_array", &[CITEXT, CITEXT], TEXT_ARRAY, "pg_{name}({*}, 'i')"),
    define("regexp_match regexp_split_to_array", &[CITEXT, CITEXT, TEXT], TEXT_ARRAY, "pg_{name}({0}, {1}, 'i' || {2})"),
    define("regexp_replace", &[CITEXT, CITEXT, TEXT], TEXT, "pg_regexp_replace({0}, {1}, 'i', {2})"),
    define("regexp_replace", &[CITEXT, CITEXT, TEXT, TEXT], TEXT, "pg_regexp_replace({0}, {1}, 'i' || {3}, {2})"),
    define_refused("regexp_matches regexp_split_to_table", &[CITEXT, CITEXT, TEXT], CITEXT_HINT).variadic(),
    define_refused("replace", &[CITEXT, CITEXT, CITEXT], CITEXT_HINT),
    define_refused("translate", &[CITEXT, CITEXT, TEXT], CITEXT_HINT),
    define_refused("split_part", &[CITEXT, CITEXT, INT4], CITEXT_HINT),
];
