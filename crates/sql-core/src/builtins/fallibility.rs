//! Which calls cannot fail. A rewrite may evaluate only those for rows that the query as written would not reach.

use super::Routine;
use crate::types::Type;

/// Functions and keywords of the generated text that accept all values of their argument types.
#[rustfmt::skip]
const INFALLIBLE_NAMES: &[&str] = &[
    "CAST", "coalesce", "ifnull", "iif", "instr", "json_each", "length", "lower", "ltrim", "nullif", "octet_length",
    "pg_greatest", "pg_jsonb_contains", "pg_jsonb_has_key", "pg_least",
    "pg_local_now", "pg_lower", "pg_now", "pg_replace", "pg_upper", "rtrim", "starts_with", "substr", "trim", "unhex",
    "upper",
];

/// Functions that accept all values in the operand with this index, but not in their other ones.
#[rustfmt::skip]
const SUBJECT_INDEXES: &[(&str, usize)] = &[
    ("left", 0), ("pg_glob", 0), ("pg_iregexp", 0), ("pg_regexp", 0), ("pg_split_part", 0), ("pg_substring", 0),
    ("right", 0),
];

pub fn is_infallible_function(name: &str) -> bool {
    INFALLIBLE_NAMES.contains(&name)
}

fn iter_called_names(sql: &str) -> impl Iterator<Item = &str> {
    let prefixes = sql.rsplit_once('(').into_iter();
    (prefixes.flat_map(|(text, _)| text.split('(')))
        .filter_map(|it| it.rsplit(|c: char| !c.is_alphanumeric() && c != '_').next())
        .filter(|name| !name.is_empty())
}

/// These operators of SQLite parse or compile an operand.
fn has_fallible_operator(sql: &str) -> bool {
    ["->", " REGEXP ", " MATCH "]
        .iter()
        .any(|it| sql.contains(it))
}

/// `sql` is a part of the generated text without a client's literal.
pub fn is_infallible_text(sql: &str) -> bool {
    !has_fallible_operator(sql) && iter_called_names(sql).all(is_infallible_function)
}

impl Routine {
    /// Returns whether a call can fail for some values of the operands with `varying_indexes` and not for others.
    pub fn can_fail_for(&self, varying_indexes: &[usize]) -> bool {
        // A comparison of two temporal types calls functions only to convert one operand.
        if let Some(range) = &self.index_range {
            return varying_indexes.contains(&range.cast_index);
        }
        let is_infallible = |name: &str| {
            let mut subjects = SUBJECT_INDEXES.iter();
            // Only a `json` document can have a string that is no text.
            let reads_member =
                name.starts_with("pg_json_get") && self.argument_types[0] == Type::Jsonb;
            is_infallible_function(name)
                || reads_member
                || subjects
                    .any(|(function, index)| *function == name && varying_indexes == [*index])
        };
        self.is_stored
            || !varying_indexes.is_empty()
                && (has_fallible_operator(&self.template)
                    || !iter_called_names(&self.template).all(is_infallible))
    }

    /// Returns whether this comparison converts neither operand.
    pub fn compares_stored_forms(&self) -> bool {
        self.index_range.is_none()
    }
}
