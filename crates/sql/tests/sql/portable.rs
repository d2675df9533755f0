//! An exported definition gives the same values in plain SQLite, and converts back exactly.

use rusqlite::Connection;
use tenure_sql_portable::{convert_to_portable_sql, restore_exported_sql};

use crate::database::Database;

const TABLE: &str = "CREATE TABLE t (n int, x float8, price numeric(6, 2), s text, code char(4), b boolean, at timestamp, j jsonb, d interval)";
/// In stored form.
const ROWS: &str = r#"INSERT INTO t VALUES
    (7, 2.25, '10.50', '2024-05-06T23:00:00-05:00', 'ab  ', 1, '2021-01-03 23:59:10.5', '{"a": "x", "b": true}', '-1 years -2 mons +3 days -00:05:06.5'),
    (-3, -1.75, '9.10', '2024-12-30', 'c   ', 0, '2024-12-30 00:00:00', '{"0": 2, "a": 1, "e": [4, 5], "c.d": 3}', '2 mons'),
    (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"#;

/// A view's `numeric` column is text in Tenure and a number in plain SQLite.
fn read_values(connection: &Connection) -> rusqlite::Result<Vec<String>> {
    let mut statement = connection.prepare("SELECT quote(value) FROM v")?;
    let normalize = |literal: String| {
        literal
            .trim_matches('\'')
            .parse::<f64>()
            .map_or(literal.clone(), |number| number.to_string())
    };
    statement
        .query_map([], |row| row.get(0).map(normalize))?
        .collect()
}

#[test]
fn substitutes_have_the_values_of_tenures_functions() {
    #[rustfmt::skip]
    let expressions = [
        "n + 1", "-n", "n / 2", "n % 2", "x * n", "x / 2", "abs(x)", "x::int", "n::numeric", "n::text::int",
        "price + 0.21", "price > 9.5", "price BETWEEN 2 AND 10", "price IN (9.1, 2)", "round(price / 3, 2)",
        "(price * n)::numeric(8, 2)", "price::float8", "price::int", "CASE WHEN b THEN price ELSE 2 END < 3",
        "greatest(n, 0)", "least(price, 10)", "coalesce(price, 100) >= 10", "(sum(price) OVER ()) > 9",
        "left(s, n)", "right(s, n)", "substr(s, n, 6)", "upper(code)", "replace(s, '-', '')", "starts_with(s, '2024-1')",
        "s LIKE '%T2_:%'", "code ILIKE 'A%'", "s LIKE code || '%'", "s::varchar(4)", "n::char(3)", "b::text", "'$1' || s",
        "s::date", "at::date", "at::time", "at::date + n", "at::date - '2020-01-01'", "at::date::timestamp", "at > date '2022-01-01'",
        "extract(year FROM at)", "extract(week FROM at)", "date_part('epoch', at)", "date_part('quarter', at)",
        "at + d", "at - d", "at::date + interval '100:00'",
        "j ->> 'a'", "j ->> 'b'", "j -> 'a'", "j ->> 'c.d'", "j ->> '$.a'", "j ->> '0'", "j -> 'e' ->> (n / 3)", "s::bytea::text",
        "(SELECT n FROM t WHERE b)", "(SELECT string_agg(s, ',') FROM t)",
        "(SELECT n FROM t ORDER BY price LIMIT 1)", "(SELECT sum(x) FILTER (WHERE b) FROM t)",
    ];
    let mut differences = Vec::new();
    for expression in expressions {
        let database = Database::new(&format!(
            "{TABLE}; {ROWS}; CREATE VIEW v (value) AS SELECT {expression} FROM t"
        ));
        let plain = export_database(&database);
        let (expected, actual) = (
            read_values(&database.connection).unwrap(),
            read_values(&plain),
        );
        if actual.as_ref() != Ok(&expected) {
            differences.push(format!(
                "{expression}: expected {expected:?}, actual {actual:?}"
            ));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
}

/// Returns a plain SQLite database with the exported schema of `database`, and with [`ROWS`].
fn export_database(database: &Database) -> Connection {
    let plain = Connection::open_in_memory().unwrap();
    let mut statement = database
        .connection
        .prepare("SELECT sql FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'")
        .unwrap();
    for sql in statement
        .query_map([], |row| row.get::<_, String>(0))
        .unwrap()
        .map(Result::unwrap)
    {
        let portable = convert_to_portable_sql(&sql).sql;
        plain.execute(&portable, []).unwrap();
        assert_eq!(restore_exported_sql(&portable).unwrap(), sql);
    }
    plain.execute(ROWS, []).unwrap();
    plain
}

#[test]
fn exported_check_compares_intervals_by_length() {
    let check = "CHECK (d = '-417 days -306.5 s' OR d BETWEEN '9 days' AND '1440 hours')";
    let plain = export_database(&Database::new(&format!(
        "{TABLE}; ALTER TABLE t ADD {check}"
    )));
    let is_accepted = |text: &str| {
        plain
            .execute("INSERT INTO t (d) VALUES (?)", [text])
            .is_ok()
    };
    let texts = ["10 days", "216:00:00", "215:59:59.5", "1 year"];
    assert_eq!(texts.map(is_accepted), [true, true, false, false]);
}
