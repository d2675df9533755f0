//! Tells from a statement's text whether it may call a stored routine.
//!
//! A gateway has no schema, and must know that a `SELECT` can write before it repeats one on another writer. The
//! engine lets a query write only if this test is true.

use std::collections::HashSet;
use std::sync::LazyLock;

use crate::builtins::iter_function_names;
use crate::lexer::{Kind, Lexer, Token};
use crate::quoting::unquote_text;
use crate::types::BUILTIN_TYPES;

/// The keywords that a parenthesis can follow, and the functions that are in no table of signatures.
const OTHER_NAMES: &str = "all and any array as between by case cast char character conflict decimal distinct else except \
    exists extract filter float from generate_series group having if iif ilike in intersect is join json_each json_to_record \
    json_to_recordset json_tree jsonb_to_record jsonb_to_recordset lateral like limit materialized not nullif offset on \
    only operator or over overlaps overlay position row select some substring then to trim union using values when where zone";

/// Like a routine, it has an effect.
const NOTIFY_FUNCTION: &str = "pg_notify";

static BUILTIN_NAMES: LazyLock<HashSet<&[u8]>> = LazyLock::new(|| {
    let names = OTHER_NAMES
        .split(' ')
        .chain(iter_function_names())
        .chain(BUILTIN_TYPES.iter().map(|it| it.name));
    names.map(str::as_bytes).collect()
});

fn is_builtin_name(name: &[u8]) -> bool {
    let mut buffer = [0; 64];
    let Some(folded) = buffer.get_mut(..name.len()) else {
        return false;
    };
    folded.copy_from_slice(name);
    folded.make_ascii_lowercase();
    if folded == NOTIFY_FUNCTION.as_bytes() {
        return false;
    }
    folded.starts_with(b"pg_advisory_")
        || folded.starts_with(b"pg_try_advisory_")
        || folded.starts_with(b"pragma_")
        || BUILTIN_NAMES.contains(&*folded)
}

/// A routine with the name of a built-in function counts only if the call names its schema.
pub fn may_call_stored_routine(sql: &[u8]) -> bool {
    // Most statements need no tokens: each of their parentheses follows an operator or a built-in name.
    let is_settled = |offset: usize| {
        let before = sql[..offset].trim_ascii_end();
        let start = before
            .iter()
            .rposition(|it| it.is_ascii() && !it.is_ascii_alphanumeric() && !b"_$".contains(it))
            .map_or(0, |index| index + 1);
        let (before, word) = before.split_at(start);
        !before
            .trim_ascii_end()
            .last()
            .is_some_and(|it| b"./\"`]".contains(it) && (word.is_empty() || b"./".contains(it)))
            && (word.is_empty() || is_builtin_name(word))
    };
    let mut offsets = memchr::memchr_iter(b'(', sql).peekable();
    if offsets.peek().is_none()
        || offsets.all(is_settled) && memchr::memmem::find(sql, b"--").is_none()
    {
        return false;
    }
    str::from_utf8(sql).is_ok_and(has_unknown_call)
}

fn has_unknown_call(sql: &str) -> bool {
    let mut previous = [Token {
        kind: Kind::Symbol,
        text: "",
        start: 0,
    }; 3];
    Lexer::new(sql).any(|token| {
        let [schema, separator, name] = previous;
        previous = [separator, name, token];
        token.text == "("
            && name.is_name()
            && match separator.text {
                "." => {
                    !schema.is_any(&["pg_catalog", "information_schema"])
                        || unquote_text(name.text).eq_ignore_ascii_case(NOTIFY_FUNCTION)
                }
                // The names of columns follow an alias or a common table.
                _ => {
                    !separator.is_any(&["AS", "WITH", "RECURSIVE"])
                        && !is_builtin_name(name.text.as_bytes())
                }
            }
    })
}

#[cfg(test)]
mod tests {
    use super::may_call_stored_routine;

    #[test]
    fn only_a_call_of_an_unknown_name_counts() {
        for sql in [
            "SELECT f()",
            "SELECT DISTINCT ON (a) f(a) FROM t",
            "SELECT \"F\" (1)",
            "SELECT public.lower('a')",
            "SELECT f /* lower */ (1)",
            "SELECT f -- lower\n(1)",
            "SELECT * FROM t, é(1)",
            "SELECT s. /**/ abs(1)",
            "SELECT 1, pg_catalog.PG_NOTIFY('a', 'b')",
            "SELECT 1, pg_catalog.\"pg_notify\"('a', 'b')",
        ] {
            assert!(may_call_stored_routine(sql.as_bytes()), "{sql}");
        }
        for sql in [
            "SELECT 1",
            "SELECT COUNT(*) FROM t WHERE \"a\" IN (1) AND (b)",
            "SELECT 'f(1)'",
            "SELECT pg_catalog.lower('a')::varchar(3)",
            "WITH c(a) AS (SELECT 1) SELECT * FROM (VALUES (1)) AS v(a)",
        ] {
            assert!(!may_call_stored_routine(sql.as_bytes()), "{sql}");
        }
    }
}
