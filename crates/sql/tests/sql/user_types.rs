//! Enums and domains in stored definitions and derived values.

use crate::definitions::check_steps;

const TYPES: &str = "CREATE TYPE mood AS ENUM ('ok', 'sad'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE TABLE t (p positive, moods mood[] DEFAULT '{ok,sad}', label text DEFAULT 'ok'::mood::text)";

#[test]
fn a_renamed_label_is_quoted_in_an_array_literal() {
    check_steps(
        "",
        &[
            (TYPES, ""),
            (r#"ALTER TYPE mood RENAME VALUE 'ok' TO 'so, "so"'"#, ""),
            (
                r#"SELECT count(*) FROM information_schema.columns WHERE position('{"so, \"so\"",sad}' IN column_default) > 0"#,
                "1",
            ),
        ],
    );
}

#[test]
fn a_label_cast_to_text_follows_its_rename() {
    check_steps(
        "",
        &[
            (TYPES, ""),
            (
                "ALTER TYPE mood RENAME VALUE 'ok' TO 'fine'; INSERT INTO t DEFAULT VALUES RETURNING label",
                "fine",
            ),
        ],
    );
}

#[test]
fn a_derived_column_keeps_its_domain() {
    check_steps(
        "",
        &[
            (TYPES, ""),
            (
                "CREATE TABLE u AS SELECT p FROM t; INSERT INTO u VALUES (0) RETURNING p",
                "23514",
            ),
            (
                r#"SELECT p FROM json_to_record('{"p":0}') AS r(p positive)"#,
                "23514",
            ),
            (
                r#"SELECT p FROM json_populate_record(NULL::t, '{"p":0}')"#,
                "23514",
            ),
            ("SELECT ('(0,,)'::t).p", "23514"),
        ],
    );
}
