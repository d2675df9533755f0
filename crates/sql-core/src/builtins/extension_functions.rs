//! The functions of `pgcrypto`, `uuid-ossp`, `unaccent` and `fuzzystrmatch`, and PostgreSQL's own on UUIDs and normal forms.

use super::signature::patterns::*;
use super::signature::{Signature, define};

/// Each extension with its functions, which PostgreSQL has in `public`.
#[rustfmt::skip]
const EXTENSION_MEMBERS: &[(&str, &[&str])] = &[
    ("fuzzystrmatch", &["difference", "levenshtein", "levenshtein_less_equal", "soundex", "text_soundex"]),
    ("pg_trgm", &["set_limit", "show_limit", "show_trgm", "similarity", "strict_word_similarity", "word_similarity"]),
    ("pgcrypto", &["crypt", "digest", "gen_random_bytes", "gen_salt", "hmac"]),
    ("unaccent", &["unaccent"]),
    ("uuid-ossp", &[
        "uuid_generate_v1", "uuid_generate_v1mc", "uuid_generate_v3", "uuid_generate_v4", "uuid_generate_v5", "uuid_nil",
        "uuid_ns_dns", "uuid_ns_oid", "uuid_ns_url", "uuid_ns_x500",
    ]),
];
/// PostgreSQL 15 lacks these, so a schema may have its own.
const RECENT_FUNCTIONS: [&str; 4] = [
    "uuid_extract_timestamp",
    "uuid_extract_version",
    "uuidv4",
    "uuidv7",
];

/// Returns the extension that has the function `name`.
pub fn find_extension(name: &str) -> Option<&'static str> {
    (EXTENSION_MEMBERS.iter())
        .find(|it| it.1.contains(&name))
        .map(|it| it.0)
}

/// Returns whether a stored function hides the built-in function `name` with the same parameters.
pub(super) fn can_be_hidden(name: &str) -> bool {
    find_extension(name).is_some() || RECENT_FUNCTIONS.contains(&name)
}

#[rustfmt::skip]
pub(super) static EXTENSION_FUNCTIONS: &[Signature] = &[
    define("hmac", &[TEXT, TEXT, TEXT], BYTEA, "pg_hmac({*})"),
    define("hmac", &[BYTEA, BYTEA, TEXT], BYTEA, "pg_hmac({*})"),
    define("gen_random_bytes", &[INT4], BYTEA, "pg_random_bytes({0})").volatile(),
    define("crypt", &[TEXT, TEXT], TEXT, "pg_crypt({*})"),
    define("gen_salt", &[TEXT], TEXT, "pg_salt({0}, 0, randomblob(16))").volatile(),
    define("gen_salt", &[TEXT, INT4], TEXT, "pg_salt({*}, randomblob(16))").volatile(),

    define("uuidv4", &[], UUID, "gen_random_uuid()").volatile(),
    define("uuidv7", &[], UUID, "pg_time_uuid(7, clock_timestamp(), randomblob(10))").volatile(),
    define("uuidv7", &[INTERVAL], UUID, "pg_time_uuid(7, pg_add_interval_local(clock_timestamp(), '+', {0}), randomblob(10))").volatile(),
    define("uuid_generate_v1 uuid_generate_v1mc", &[], UUID, "pg_time_uuid(1, clock_timestamp(), randomblob(10))").volatile(),
    define("uuid_generate_v3 uuid_generate_v5", &[UUID, TEXT], UUID, "pg_uuid('{name}', {*})"),
    define("uuid_extract_version", &[UUID], INT2, "pg_uuid('{name}', {0}, '')"),
    define("uuid_extract_timestamp", &[UUID], TIMESTAMPTZ, "pg_uuid('{name}', {0}, '')"),
    define("uuid_send", &[UUID], BYTEA, "pg_uuid('{name}', {0}, '')"),
    define("uuid_nil", &[], UUID, "'00000000-0000-0000-0000-000000000000'"),
    define("uuid_ns_dns", &[], UUID, "'6ba7b810-9dad-11d1-80b4-00c04fd430c8'"),
    define("uuid_ns_url", &[], UUID, "'6ba7b811-9dad-11d1-80b4-00c04fd430c8'"),
    define("uuid_ns_oid", &[], UUID, "'6ba7b812-9dad-11d1-80b4-00c04fd430c8'"),
    define("uuid_ns_x500", &[], UUID, "'6ba7b814-9dad-11d1-80b4-00c04fd430c8'"),

    define("normalize", &[TEXT], TEXT, "pg_normalize({0}, 'NFC')"),
    define("normalize", &[TEXT, TEXT], TEXT, "pg_normalize({*})"),
    define("is_normalized", &[TEXT], BOOL, "pg_is_normalized({0}, 'NFC')"),
    define("is_normalized", &[TEXT, TEXT], BOOL, "pg_is_normalized({*})"),
    define("unaccent", &[TEXT], TEXT, "pg_unaccent({0})").stable(),

    define("levenshtein", &[TEXT, TEXT], INT4, "pg_levenshtein({*}, 1, 1, 1, -1)"),
    define("levenshtein", &[TEXT, TEXT, INT4, INT4, INT4], INT4, "pg_levenshtein({*}, -1)"),
    define("levenshtein_less_equal", &[TEXT, TEXT, INT4], INT4, "pg_levenshtein({0}, {1}, 1, 1, 1, {2})"),
    define("levenshtein_less_equal", &[TEXT, TEXT, INT4, INT4, INT4, INT4], INT4, "pg_levenshtein({*})"),
    define("soundex text_soundex", &[TEXT], TEXT, "pg_soundex({0})"),
    define("difference", &[TEXT, TEXT], INT4, "pg_soundex({*})"),
];
