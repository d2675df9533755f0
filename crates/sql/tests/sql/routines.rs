//! Operators and functions where PostgreSQL is no reference: SQLite's own, those on legacy columns,
//! their plans, and their limits. `tests/postgres` covers the rest.

use proptest::prelude::*;
use rusqlite::Connection;
use tenure_sql::{AGGREGATES, COLLATIONS, FUNCTIONS, NoEnvironment, Value};

use crate::database::{Database, check_cases};

fn get_outcome(database: &Database, sql: &str) -> String {
    let result = database.run_script(sql);
    result.map_or_else(|error| error.state.to_string(), |result| result.rows)
}

#[test]
fn sqlites_functions_give_sqlites_values() {
    const SCHEMA: &str = r#"
        CREATE TABLE t (x, n integer, s text, at timestamp, j json);
        INSERT INTO t VALUES (7, 2, 'a@b', '2024-05-06 07:08:09', '{"a": [1, 2]}'),
            (2.5, NULL, '[3]', '2024-01-31 00:00:00', '[]'), ('12abc', -3, NULL, NULL, NULL)"#;
    const EXPRESSIONS: &str = r#"
        x + 1; x * n; x / 2; x / 2.0; -x; x & 3; x = 7; x > 'a'; x IN (7, 'a'); x || s; typeof(x)
        abs(x); sign(x); round(x) = 3; length(x); substr(x, 2); coalesce(x, n); nullif(x, 7)
        sum(x); avg(x) > 7; min(x); max(x); total(n) < 0; group_concat(x, '-'); group_concat(DISTINCT n)
        ifnull(n, 0); ifnull(n, s); ifnull(n, 'none'); iif(n, s, 0); iif(n > 0, 'yes', 'no'); iif(n > 0, n, '-')
        max(n, 1); min(x, n, 5); likely(n); likelihood(n, 0.5); hex(s); quote(x); unicode(s); char(97, 233)
        substr(s, instr(s, '@') + 1); printf('%05d|%.2f|%Q', n, 1.005, s); s GLOB 'a*'; glob('[[]*', s)
        hex(unhex('00 ff', ' ')); length(zeroblob(n)); soundex(concat(s, 'b'))
        datetime(at, '+1 month'); date(at, 'start of year'); time(at); strftime('%Y', at) = '2024'
        strftime('%s', at) - 60; unixepoch(at) % 60; julianday(at) > 2460400; timediff(at, '2024-01-01')
        at > datetime('2024-03-01', '-1 day'); datetime(1714979289, 'unixepoch'); date(2460000)
        json_extract(j, '$.a[1]') + 1; json_extract(j, '$.a', '$.b'); json_type(j); json_valid(s); json_quote(s)
        json_array_length(j, '$.a'); json_object('n', n, 'a', json(jsonb_array(s, 1.5))); json_object('a', json('[1]'))
        json_set(j, '$.b', n); json_remove(j, '$.a[0]'); json_patch(j, '{"a": null}'); json(jsonb_array(n)) = '[2]'
        json_object('a', n) ->> '$.a'; '{"a": [5]}' -> '$.a' ->> '$[0]'; length(json(jsonb_array(n))); json(jsonb_array(n)) LIKE '[-%'
        json_group_array(n); coalesce(json_group_object(x, n), '{}'); json(jsonb_array(n)); count(DISTINCT json(jsonb_array(n)))"#;
    let (database, reference) = (Database::new(SCHEMA), Connection::open_in_memory().unwrap());
    reference.execute_batch(SCHEMA).unwrap();
    let expressions = EXPRESSIONS
        .lines()
        .skip(1)
        .flat_map(|line| line.trim().split("; "));
    let queries = expressions.map(|expression| {
        let sql =
            format!("SELECT group_concat(quote(v), ' ') FROM (SELECT {expression} AS v FROM t) r");
        let expected: String = reference.query_row(&sql, [], |row| row.get(0)).expect(&sql);
        (sql, expected)
    });
    let queries = Vec::from_iter(queries);
    let cases = Vec::from_iter(queries.iter().map(|(sql, expected)| (&**sql, &**expected)));
    check_cases(&cases, |sql| get_outcome(&database, sql));
}

#[test]
fn legacy_columns_keep_their_stored_forms() {
    let database = Database::new("");
    let schema = r#"
        CREATE TABLE t (price numeric UNIQUE, j jsonb TEXT UNIQUE, n integer, at timestamp, hour timestamp);
        INSERT INTO t VALUES (0.3, '{"b":1,"a":2}', 'abc', 1714979289, '2024-05-06T07')"#;
    database.connection.execute_batch(schema).unwrap();
    #[rustfmt::skip]
    let cases = [
        ("UPDATE t SET price = price - 0.10 WHERE price = 0.30 RETURNING price, typeof(price)", "0.2|real"),
        ("UPDATE t SET price = 5.00 RETURNING price, typeof(price), price / 2", "5|integer|2.5000000000000000"),
        ("SELECT price < 10, price IN (5.0, 6), sum(price), coalesce(price, 1.5) FROM t GROUP BY price", "t|t|5|5"),
        (r#"SELECT j, j = '{"a": 2, "b": 1.0}', j ->> 'a' FROM t"#, r#"{"b":1,"a":2}|t|2"#),
        (r#"INSERT INTO t (j) VALUES ('{"b":1,"a":2}')"#, "23505"),
        ("SELECT hour FROM t", "2024-05-06 07:00:00"),
        ("SELECT n FROM t", "42804"),
        ("SELECT at FROM t", "42804"),
        ("SELECT CAST(n AS TEXT), CAST(at AS TEXT) FROM t", "abc|1714979289"),
    ];
    check_cases(&cases, |sql| get_outcome(&database, sql));
    let result =
        database.run_statement("INSERT INTO t (j) VALUES ($1)", &[], &[r#"{"b":1,"a":2}"#]);
    assert_eq!(result.unwrap_err().state.as_str(), "23505");
}

#[test]
fn comparisons_across_types_use_the_columns_index() {
    let database = Database::new(
        "CREATE TABLE t (i int UNIQUE, n numeric(10, 2) UNIQUE, f real UNIQUE, v varchar(5) UNIQUE,
            c char(5) UNIQUE, j jsonb UNIQUE, d date UNIQUE, at timestamp UNIQUE, tz timestamptz UNIQUE)",
    );
    let legacy_schema = "CREATE TABLE old (n numeric UNIQUE, other)";
    database.connection.execute_batch(legacy_schema).unwrap();
    for source in [
        "t WHERE i = 5::int8",
        "t WHERE n = 5",
        "t WHERE n BETWEEN 1.5 AND $1",
        "t WHERE n IN (1, 2.5)",
        "t WHERE n = ANY($1)",
        "t WHERE f > 0.5",
        "t WHERE v = $1::text",
        "t WHERE c = 'a'",
        "t WHERE j = $1",
        "t WHERE d >= timestamp '2024-05-06 07:08'",
        "t WHERE now() > d",
        "t WHERE at > now()",
        "t WHERE at BETWEEN $1::timestamptz AND $2::timestamptz",
        "t WHERE at >= CURRENT_DATE",
        "t WHERE at > datetime('now', '-1 day')",
        "t WHERE tz > '2024-05-06'",
        "old WHERE n = 1.5",
        "old WHERE n > $1",
        "old WHERE n IN (1, 2.5)",
    ] {
        let plan = get_outcome(
            &database,
            &format!("EXPLAIN QUERY PLAN SELECT * FROM {source}"),
        );
        assert!(
            plan.contains("SEARCH") && plan.contains("USING INDEX"),
            "{source}: {plan}"
        );
    }
}

#[test]
fn a_short_statement_has_a_small_plan_and_bounded_values() {
    let database = Database::new("");
    for constant in [
        "'a'::char(10000000)",
        "'1e1999'::numeric",
        "'[1e1999]'::jsonb",
        "0::numeric(1000, 999)",
    ] {
        let translation = database
            .translate(&format!("SELECT {constant}"), &[])
            .unwrap();
        assert!(translation.statements[0].len() < 200, "{constant}");
    }
    #[rustfmt::skip]
    let cases = [
        ("SELECT length('1e1999'::numeric::text)", "2000"),
        ("SELECT '1e1999'::numeric * 10", "22003"),
        ("SELECT '1e-2001'::numeric", "22003"),
        ("SELECT 1e1999", "0A000"),
        ("SELECT power(1 + 1e-30, 1e40)", "22003"),
        ("SELECT exp(2000.0)", "0A000"),
        ("SELECT ('[' || replace(hex(zeroblob(20000)), '0', '1e1999,') || '1]')::jsonb", "54000"),
        ("SELECT (printf('%.1001c', '[') || printf('%.1001c', ']'))::jsonb", "54000"),
    ];
    check_cases(&cases, |sql| get_outcome(&database, sql));
}

/// Values of every storage class, including the type codes and operators that functions dispatch on.
fn generate_value() -> impl Strategy<Value = Value<'static>> {
    const INTEGERS: &[i64] = &[
        i64::MIN,
        -2000,
        -1,
        0,
        1,
        2,
        6,
        16,
        17,
        20,
        23,
        25,
        700,
        1009,
        1042,
        1082,
        1083,
        1114,
        1184,
        1231,
        1700,
        2950,
        3802,
        i64::MAX,
    ];
    const WORDS: &[&str] = &[
        "+",
        "/",
        "%",
        "^",
        "log",
        "sqrt",
        "exp",
        "ln",
        "epoch",
        "week",
        "second",
        "now",
        "infinity",
        "0001-01-01",
        "9999-12-31 23:59:59.999999",
        "24:00",
        "Pacific/Kiritimati",
        "1e1999",
        "-1e-1999",
    ];
    prop_oneof![
        1 => Just(Value::Null),
        8 => prop::sample::select(INTEGERS).prop_map(Value::Integer),
        2 => any::<f64>().prop_map(Value::Real),
        4 => prop::sample::select(WORDS).prop_map(Value::from),
        4 => generate_text().prop_map(Value::from),
        1 => any::<Vec<u8>>().prop_map(|blob| Value::Blob(blob.into())),
    ]
}

fn generate_text() -> impl Strategy<Value = String> {
    prop_oneof![
        r"-?[019]{0,3}(\.[019]{0,3})?",
        r"-?(1|24|30) (hours|days|mons)",
        r"2024-01-0[12]([ T]00:[01]0(:00Z?)?)?",
        r#"\[((-?1(\.[05])?|"a{0,2}"|\[1?\]),){1,2}(true|2)\]"#,
        r#"(\[(1|1\.0|"a"|null|\[\])?\]|\{"[ab]": ?(2|true|\{\})\}|null|"é")"#,
        r#"[-a1é%_\\^$(){}\[\]?*,:" ]{0,6}"#,
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    /// An imported schema can call any function with any arguments.
    #[test]
    fn no_arguments_make_a_function_panic(arguments in prop::array::uniform7(generate_value())) {
        for function in FUNCTIONS.iter() {
            let counts = usize::try_from(function.argument_count).map_or(0..=5, |count| count..=count);
            counts.for_each(|count| drop((function.call)(&arguments[..count], &NoEnvironment)));
        }
        for aggregate in AGGREGATES {
            let mut accumulator = (aggregate.create_accumulator)();
            let mut rows = arguments.windows(aggregate.argument_count as usize);
            if rows.clone().all(|row| accumulator.add_row(row, &NoEnvironment).is_ok()) {
                let _ = rows.try_for_each(|row| accumulator.remove_row(row, &NoEnvironment).and(accumulator.get_result().map(drop)));
            }
        }
    }

    /// An index is corrupt unless its collation is a total order on all text.
    #[test]
    fn collations_are_total_orders(mut texts in prop::collection::vec(generate_text(), 6)) {
        for collation in COLLATIONS {
            let compare = |left: &String, right: &String| (collation.compare)(left, right, &NoEnvironment);
            texts.sort_by(compare);
            for (index, left) in texts.iter().enumerate() {
                for right in &texts[index..] {
                    prop_assert!(compare(left, right).is_le(), "{left} > {right}");
                    prop_assert_eq!(compare(left, right), compare(right, left).reverse());
                    let [left_key, right_key] = [left, right].map(|text| (collation.create_sort_key)(text));
                    prop_assert_eq!(left_key.cmp(&right_key), compare(left, right), "{} and {}", left, right);
                }
            }
        }
    }
}
