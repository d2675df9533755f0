//! PostgreSQL syntax either does what its author meant or fails with a hint.

use tenure_sql::{bind_arguments, oid};

use crate::database::{Database, check_cases};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'Ann'), (2, 'bob')";

fn get_rows(script: &str) -> String {
    Database::new(SCHEMA)
        .run_script(script)
        .map_or_else(|error| error.to_string(), |result| result.rows)
}

#[test]
fn casts_convert_as_in_postgresql() {
    let cases = [
        (
            "SELECT '12'::int + 1, 1.7::int, -2::text::int, (1 + 2)::float8 / 2",
            "13|2|-2|1.5",
        ),
        (
            "SELECT count(*)::numeric / 4, 2.345::numeric(5, 1), 'abcdef'::varchar(3) FROM t",
            "0.50000000000000000000|2.3|abc",
        ),
        (
            "SELECT CASE WHEN 1 THEN '5' END::int, t.id::text || 'x' FROM t LIMIT 1",
            "5|1x",
        ),
        (
            "SELECT sum(id) FILTER (WHERE id > 1)::text, count(*) OVER ()::int FROM t",
            "2|1",
        ),
        (
            "SELECT '2024-05-06'::timestamp, CAST('2024-05-06 10:00+02' AS timestamp with time zone)",
            "2024-05-06 00:00:00|2024-05-06 08:00:00+00",
        ),
        (
            "SELECT now()::date, now()::time, date '2024-02-29'",
            "2024-05-06|07:08:09.5|2024-02-29",
        ),
        (
            "SELECT 'yes'::boolean, true::text, CAST('f' AS boolean), true::int, NULL::uuid",
            "t|true|f|1|NULL",
        ),
        (
            "SELECT '\\x01ff'::bytea, CAST('a' AS bytea), CAST('a' AS BLOB)",
            "\\x01ff|\\x61|\\x61",
        ),
        (
            "SELECT CAST(1.7 AS INTEGER), CAST('1.5' AS REAL), CAST(5 AS TEXT), CAST('3' AS UNSIGNED BIG INT)",
            "2|1.5|5|3",
        ),
        (
            "SELECT CAST('abc' AS INTEGER)",
            "22P02: invalid input syntax for type integer: \"abc\"",
        ),
        (
            "SELECT 'abc'::integer",
            "22P02: invalid input syntax for type integer: \"abc\"",
        ),
        ("SELECT 70000::smallint", "22003: smallint out of range"),
        (
            "SELECT '{'::jsonb",
            "22P02: invalid input syntax for type json: \"{\"",
        ),
        ("SELECT 1::money", "0A000: the type money is not supported"),
        (
            "SELECT CAST(1 AS nothing)",
            "42704: type \"nothing\" does not exist",
        ),
    ];
    check_cases(&cases, get_rows);
}

#[test]
fn translates_queries() {
    let cases = [
        (
            r"SELECT E'a\'b\n\u00e9\x41', $$it's; $1$$, $tag$a$$b$tag$",
            "a'b\n\u{e9}A|it's; $1|a$$b",
        ),
        ("SELECT '$1::int', 1 /* $2 :: */ + 1 -- ::", "$1::int|2"),
        (
            "SELECT name FROM public.t WHERE public.t.id = 1 FOR UPDATE OF t NOWAIT",
            "Ann",
        ),
        (
            "CREATE TEMP TABLE t (id); SELECT count(*) FROM public.t",
            "2",
        ),
        (
            "CREATE TABLE public (id); INSERT INTO public VALUES (3); SELECT public.id FROM public",
            "3",
        ),
        (
            "SELECT name FROM t WHERE name ILIKE 'a%' AND name NOT ILIKE 'b%'",
            "Ann",
        ),
        (
            "SELECT name ~ '^a', name ~* '^a', name !~ 'n$', ~id FROM t LIMIT 1",
            "f|t|f|-2",
        ),
        (
            "SELECT id FROM t WHERE id = ANY('{2,3}') AND id = ANY(ARRAY[1, 2]) AND id <> ALL(SELECT 1)",
            "2",
        ),
        ("SELECT id FROM t ORDER BY id OFFSET 1", "2"),
        ("SELECT id FROM t ORDER BY id LIMIT ALL OFFSET 1", "2"),
        ("TABLE t", "1|Ann; 2|bob"),
        ("SELECT count(*) > '1', 1 -'-1' FROM t", "t|2"),
        ("SELECT n FROM generate_series(5, 1, -2) AS n", "5; 3; 1"),
        (
            "SELECT sum(g.i), count(value) FROM generate_series(1, 4) g(i), generate_series(1, 2)",
            "20|8",
        ),
        ("SELECT count(*) FROM generate_series(1, 0)", "0"),
        (
            "SELECT b FROM (VALUES (1, 'x'), (2, 'y')) AS v(a, b) WHERE a = 2",
            "y",
        ),
        (
            "SELECT EXTRACT(year FROM now()), extract(epoch from timestamp '1970-01-02')",
            "2024|86400.000000",
        ),
        (
            "SELECT floor(-1.5), ceil(3), sqrt('16'), pow(2, 10), log(100), mod(7, 4)",
            "-2|3|4|1024|2|3",
        ),
        ("SELECT pow(NULL, 0)", "NULL"),
        (
            "SELECT 't'::regclass, to_regclass('public.t')::text, to_regclass('u'), 'int4'::regtype",
            "t|t|NULL|integer",
        ),
        (
            "SELECT current_schema, pg_catalog.current_schema(), gen_random_uuid()",
            "public|public|11111111-1111-4111-9111-111111111111",
        ),
        (
            "SELECT [name], `id` FROM t WHERE name IS DISTINCT FROM 'bob'",
            "Ann|1",
        ),
        ("\u{feff}SELECT\r\n1\r\n", "1"),
    ];
    check_cases(&cases, get_rows);
}

#[test]
fn literals_take_the_stored_form_of_their_column() {
    let table = "CREATE TABLE v (at timestamptz, flag boolean, token uuid, data bytea, document json);
        INSERT INTO v VALUES ('2024-05-06T10:00:00+02:00', 't', 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', '\\x00ff', '1.10');";
    let cases = [
        (
            "SELECT * FROM v",
            "2024-05-06 08:00:00+00|t|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|\\x00ff|1.10",
        ),
        (
            "SELECT count(*) FROM v WHERE at = '2024-05-06 08:00Z' AND flag AND flag = 'true' AND length(data) = 2",
            "1",
        ),
        (
            "SELECT count(*) FROM v WHERE token IN ('A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11')",
            "1",
        ),
        (
            "SELECT count(*) FROM v WHERE at BETWEEN '2024-05-06T07:00' AND '2024-05-06T08:00'",
            "1",
        ),
        (
            "SELECT datetime(at, '+1 day') FROM v WHERE at::text LIKE '2024%'",
            "2024-05-07 08:00:00",
        ),
        (
            "UPDATE v SET at = '2024-05-06'; SELECT at = date '2024-05-06', at::date <> at FROM v",
            "t|f",
        ),
        (
            "CREATE TABLE p (n numeric(10, 2)); INSERT INTO p VALUES ('5.00'); SELECT n, n / 2 FROM p",
            "5.00|2.5000000000000000",
        ),
        (
            "UPDATE v SET at = 'someday'",
            "22007: invalid input syntax for type timestamp with time zone: \"someday\"",
        ),
    ];
    check_cases(&cases, |sql| get_rows(&format!("{table} {sql}")));
}

#[test]
fn translates_schema_statements() {
    let insert_twice =
        "INSERT INTO s (v) VALUES (1); DELETE FROM s; INSERT INTO s (v) VALUES (2) RETURNING id";
    for columns in [
        "id serial PRIMARY KEY, v int",
        "id BIGSERIAL NOT NULL, v int, CONSTRAINT s_key PRIMARY KEY (\"id\")",
        "id bigint NOT NULL PRIMARY KEY GENERATED BY DEFAULT AS IDENTITY, v int",
        "v int, id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY",
    ] {
        assert_eq!(
            get_rows(&format!("CREATE TABLE s ({columns}); {insert_twice}")),
            "2",
            "{columns}"
        );
    }
    let cases = [
        (
            "CREATE TABLE d (a timestamptz(3) DEFAULT now(), b timestamp(3) with time zone DEFAULT CURRENT_DATE NOT NULL,
               c boolean DEFAULT 'f', d jsonb DEFAULT '{}'::jsonb, e int DEFAULT -1, f int DEFAULT (1 + 1), g uuid DEFAULT gen_random_uuid(),
               h int DEFAULT NULL REFERENCES public.t (id) ON DELETE SET DEFAULT CHECK (h::text <> ''));
             INSERT INTO d DEFAULT VALUES RETURNING a, c, d, e, f, length(g::text)",
            "2024-05-06 07:08:09.5+00|f|{}|-1|2|36",
        ),
        ("ALTER TABLE t ADD c text DEFAULT 'x'::text, ADD COLUMN IF NOT EXISTS name text; SELECT * FROM t LIMIT 1", "1|Ann|x"),
        ("ALTER TABLE t DROP COLUMN IF EXISTS missing, DROP name CASCADE; SELECT * FROM t", "1; 2"),
        ("ALTER TABLE IF EXISTS missing ADD c int; ALTER TABLE t RENAME TO u; SELECT count(*) FROM u", "2"),
        ("ALTER TABLE ONLY public.t ADD CONSTRAINT u UNIQUE (name); INSERT INTO t VALUES (3, 'Ann')", "23505: duplicate key value violates unique constraint \"u\""),
        ("CREATE TABLE k (a int); ALTER TABLE k ADD PRIMARY KEY (a); INSERT INTO k VALUES (NULL)", "23502: null value in column \"a\" of relation \"k\" violates not-null constraint"),
        ("CREATE INDEX CONCURRENTLY ON public.t USING btree (name DESC); SELECT name FROM sqlite_schema WHERE type = 'index'", "t_name_idx"),
        ("CREATE VIEW v AS SELECT '' AS id; CREATE OR REPLACE VIEW v AS SELECT id::text FROM t; SELECT * FROM v", "1; 2"),
        ("CREATE TABLE u (a); DROP TABLE IF EXISTS t, missing, public.u CASCADE; SELECT count(*) FROM sqlite_schema", "0"),
        ("CREATE TABLE s (id serial PRIMARY KEY); INSERT INTO s DEFAULT VALUES; TRUNCATE s, t RESTART IDENTITY;
          INSERT INTO s DEFAULT VALUES; SELECT id, (SELECT count(*) FROM t) FROM s", "1|0"),
        ("CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW BEGIN UPDATE t SET name = CASE WHEN 1 THEN new.id::text END; SELECT 1; END;
          INSERT INTO t VALUES (3, 'c'); SELECT DISTINCT name FROM t", "3"),
        ("CREATE VIRTUAL TABLE f USING fts5(body); INSERT INTO f VALUES ('a b'); SELECT * FROM f WHERE f MATCH 'b'", "a b"),
        ("VACUUM; VACUUM t; VACUUM (ANALYZE) t; ANALYZE; SELECT 1", "1"),
        ("COPY (SELECT id::text FROM t) TO STDOUT", "1; 2"),
        ("CREATE TABLE u AS SELECT id > 1 AS b FROM t; CREATE TABLE IF NOT EXISTS u AS SELECT 1; TABLE u", "f; t"),
("CREATE TEMP TABLE t AS SELECT id FROM t; TABLE t", "1; 2"),
("CREATE TABLE u AS SELECT 1, 2 AS b; TABLE u", "1|2"),
("COPY public.t (name) TO STDOUT", "Ann; bob"),
    ];
    check_cases(&cases, get_rows);
}

#[test]
fn refuses_with_a_hint() {
    let database =
        Database::new("CREATE TABLE t (id int, at timestamp, tags text, d date, j jsonb)");
    for (sql, hint) in [
        ("SELECT tags[1] FROM t", "JSON"),
        ("SELECT * FROM t, LATERAL (SELECT datetime(t.at)) s", "Cast"),
        (
            "SELECT 1 FROM t a LEFT JOIN t b CROSS JOIN t c ON false",
            "Add",
        ),
        (
            "INSERT INTO t (id) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET id = 2",
            "one row",
        ),
        (
            "CREATE TABLE excluded (n int UNIQUE); INSERT INTO excluded AS e VALUES (1) ON CONFLICT (n) DO UPDATE SET n = 1",
            "Rename",
        ),
        ("SELECT 1 FROM t GROUP BY random()", "subquery"),
        ("SELECT 1 FROM t GROUP BY ROLLUP (id)", "UNION ALL"),
        ("SELECT 1 EXCEPT ALL SELECT 1", "row_number"),
        ("SELECT 'a' COLLATE \"de_DE\"", "NOCASE"),
        ("SELECT U&'a'", "E'"),
        ("SELECT 1 INTO u", "CREATE TABLE"),
        (
            "DELETE FROM t RETURNING (SELECT count(*) FROM t)",
            "separate",
        ),
        ("EXPLAIN CREATE TABLE u (a int)", "QUERY PLAN"),
        ("SELECT INTERVAL '1' DAY", "in the string"),
        ("SELECT :name", "$1"),
        ("SELECT array_agg(DISTINCT id::numeric) FROM t", "subquery"),
        (
            "SELECT substring(tags FROM 'a+' FOR '#') FROM t",
            "position",
        ),
        ("SELECT 1 FETCH FIRST 2 ROWS WITH TIES", "rank()"),
        ("VACUUM INTO 'copy.db'", "COPY"),
    ] {
        let error = database.run_script(sql).expect_err(sql);
        assert!(
            error.hint.as_ref().is_some_and(|text| text.contains(hint)),
            "{sql}: {error:?}"
        );
    }
}

#[test]
fn json_scalar_equals_its_text_and_uses_an_index() {
    let database = Database::new(
        r#"CREATE TABLE d (j jsonb); CREATE INDEX by_key ON d (j ->> 'k');
        INSERT INTO d VALUES ('{"k": 7}'), ('{"k": "7"}'), ('{"k": "07"}'), ('{"k": true}'), ('{}')"#,
    );
    for (value, expected) in [("7", "2|2"), ("07", "1|3"), ("true", "1|3"), ("x", "0|4")] {
        let literal = format!("'{value}'");
        for (operand, types, values) in [
            (&*literal, &[][..], &[][..]),
            ("$1", &[], &[value]),
            ("$1", &[oid::TEXT], &[value]),
        ] {
            let sql = format!(
                "SELECT sum((j ->> 'k' = {operand})::int), sum((j ->> 'k' <> {operand})::int) FROM d"
            );
            assert_eq!(
                database.run_statement(&sql, types, values).unwrap().rows,
                expected,
                "{sql}"
            );
        }
    }
    let sql = "EXPLAIN QUERY PLAN SELECT * FROM d WHERE j ->> 'k' = $1";
    let plan = database.run_statement(sql, &[], &["7"]).unwrap().rows;
    assert!(plan.contains("USING INDEX by_key"), "{plan}");
}

#[test]
fn upsert_finds_a_legacy_index_by_its_text() {
    let database = Database::new("");
    let schema =
        "CREATE TABLE Old (Email text, active boolean, n int); INSERT INTO old VALUES ('a', 1, 0);
        CREATE UNIQUE INDEX i ON old (LOWER(email)) WHERE active = true";
    database.connection.execute_batch(schema).unwrap();
    let upsert = "INSERT INTO old VALUES ('A', true, 5), ('b', true, 6)
        ON CONFLICT (lower(email)) WHERE active = true DO UPDATE SET n = excluded.n RETURNING email, n";
    assert_eq!(database.run_script(upsert).unwrap().rows, "a|5; b|6");
}

#[test]
fn legacy_integer_is_accepted_where_postgresql_takes_int4() {
    let database = Database::new("");
    let schema = "CREATE TABLE old (n integer); INSERT INTO old VALUES (2)";
    database.connection.execute_batch(schema).unwrap();
    let query = "SELECT substr('abc', n), left('abc', n - 1), date '2024-05-06' + n FROM old";
    assert_eq!(database.run_script(query).unwrap().rows, "bc|a|2024-05-08");
}

#[test]
fn legacy_interval_column_has_no_type() {
    let database = Database::new("");
    let schema = "CREATE TABLE old (d interval); INSERT INTO old VALUES (90), ('2 weeks')";
    database.connection.execute_batch(schema).unwrap();
    let script = "INSERT INTO old VALUES ('36 hours'); SELECT d, d + 1, d::interval FROM old";
    assert_eq!(
        database.run_script(script).unwrap().rows,
        "90|91|00:01:30; 2 weeks|3|14 days; 36 hours|37|36:00:00"
    );
}

#[test]
fn question_mark_is_an_operator_only_after_an_operand() {
    let query = "SELECT ?||?, CASE ? WHEN ? THEN j ? ? END, json(jsonb_set(j, '$.a', 2)) \
        FROM (SELECT '{\"a\": 1}'::jsonb AS j) LIMIT ?";
    let result = Database::new("").run_statement(query, &[], &["x", "y", "1", "1", "a", "1"]);
    assert_eq!(result.unwrap().rows, r#"xy|t|{"a":2}"#);
}

#[test]
fn binds_parameters_by_number() {
    let database = Database::new(SCHEMA);
    assert_eq!(
        database
            .run_statement("SELECT $2::int, $1, $2", &[], &["a", "5"])
            .unwrap()
            .rows,
        "5|a|5"
    );
    let result = database.run_statement(
        "SELECT name FROM t WHERE id = ANY($1::bigint[])",
        &[],
        &["{2, NULL}"],
    );
    assert_eq!(result.unwrap().rows, "bob");
}

#[test]
fn locking_clause_requests_the_write_lock() {
    let needs_lock = |sql| {
        Database::new(SCHEMA)
            .translate(sql, &[])
            .unwrap()
            .needs_write_lock
    };
    assert!(needs_lock("SELECT * FROM t FOR UPDATE"));
    assert!(!needs_lock("SELECT 'FOR UPDATE' FROM t"));
}

#[test]
fn execute_binds_literals_and_substitutes_expressions() {
    let database = Database::new(SCHEMA);
    let sql = "SELECT name, $2 FROM t WHERE id = $1".into();
    let execution = bind_arguments(&sql, &[oid::INT4], &["2", "E'a\\tb'"]).unwrap();
    assert_eq!(execution.sql, sql);
    assert_eq!(execution.parameter_types[0], oid::INT4);
    assert_eq!(
        execution.parameters,
        [Some("2".into()), Some("a\tb".into())]
    );

    let execution = bind_arguments(&sql, &[oid::INT4], &["0.4 + 1", "upper('x')"]).unwrap();
    assert_eq!(
        database
            .run_script(str::from_utf8(&execution.sql).unwrap())
            .unwrap()
            .rows,
        "Ann|X"
    );
    assert_eq!(
        bind_arguments(&sql, &[], &["1"])
            .unwrap_err()
            .state
            .as_str(),
        "42601"
    );
}

#[test]
fn runs_pgbench_initialization() {
    let script = "
        drop table if exists pgbench_accounts, pgbench_history;
        create table pgbench_history(tid int,delta int,mtime timestamp,filler char(22));
        create table pgbench_accounts(aid    int not null,bid int,abalance int,filler char(84)) with (fillfactor=100);
        truncate table pgbench_accounts, pgbench_history;
        insert into pgbench_accounts(aid,bid,abalance,filler) select aid, (aid - 1) / 10 + 1, 0, '' from generate_series(1, 20) as aid;
        vacuum analyze pgbench_accounts;
        alter table pgbench_accounts add primary key (aid);
        INSERT INTO pgbench_history (tid, delta, mtime) VALUES (1, -5, CURRENT_TIMESTAMP);
        SELECT count(*), max(bid) FROM pgbench_accounts";
    assert_eq!(get_rows(script), "20|2");
}

#[test]
fn truncate_changes_an_unlisted_table_only_with_cascade() {
    let database = Database::new(
        "CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id int REFERENCES Parent ON DELETE CASCADE);
        INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)");
    for (sql, state) in [("TRUNCATE parent", "0A000"), ("DROP TABLE parent", "2BP01")] {
        assert_eq!(database.run_script(sql).unwrap_err().state.as_str(), state);
        assert_eq!(database.run_script("TABLE child").unwrap().rows, "1");
    }
    let result = database.run_script("TRUNCATE parent CASCADE; TABLE child");
    assert_eq!(result.unwrap().rows, "");
}

#[test]
fn accepts_what_orms_generate() {
    let cases = [
        ("SELECT id FROM t ORDER BY id FETCH FIRST ROW ONLY", "1"),
        (
            "SELECT id FROM t ORDER BY id offset 1 rows fetch next 5 rows only",
            "2",
        ),
        (
            "SELECT (SELECT id FROM t ORDER BY id OFFSET 1::int LIMIT 1), 3",
            "2|3",
        ),
        (
            "SELECT offset, fetch FROM (SELECT 1 AS offset, 2 AS fetch)",
            "1|2",
        ),
        (
            "UPDATE t a SET name = 'x' WHERE a.id = 1; DELETE FROM public.t b WHERE b.id = 2; TABLE t",
            "1|x",
        ),
        (
            "SELECT substring('hello' FROM 2 FOR 2), substring('hello' FOR 1), substring('hello', 4)",
            "el|h|lo",
        ),
        (
            "SELECT position('l' IN 'hello'), trim(BOTH 'x' FROM 'xax'), trim(LEADING FROM ' a '), trim(' a')",
            "3|a|a |a",
        ),
        (
            "SELECT left('héllo', 2), left('héllo', -1), right('héllo', 4), right('héllo', -2), right('a', 0)",
            "hé|héll|éllo|llo|",
        ),
        (
            "SELECT split_part('a,b', ',', 2), split_part('a,b', ',', -2), split_part('a', ',', 3), left(NULL, 1)",
            "b|a||NULL",
        ),
        (
            "SELECT char_length('é'), starts_with('ab', 'a'), current_timestamp(3) > '2020-01-01'",
            "1|t|t",
        ),
        (
            "SELECT '{\"n\": 7}'::json ->> 'n' IN ('6', '7'), '{\"n\": 7}'::json ->> 'n' NOT IN ('7')",
            "t|f",
        ),
        (
            "CREATE INDEX i ON t (name DESC NULLS LAST) INCLUDE (id); SELECT name, \"desc\" FROM pragma_index_xinfo('i') WHERE key = 1",
            "name|1",
        ),
    ];
    check_cases(&cases, get_rows);
}

#[test]
fn json_calls_with_many_paths_keep_their_results_and_are_bounded() {
    let database = Database::new(SCHEMA);
    let join_paths =
        |suffix: &str| String::from_iter((0..9).map(|n| format!(", '$[{n}]'{suffix}")));
    let (paths, edits) = (join_paths(""), join_paths(", json('{}')"));
    for call in [
        format!("json_extract('[1, \"a\", [2]]'{paths})"),
        format!("json_remove('[1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12]'{paths})"),
        format!("json_set('[1]'{edits})"),
        format!("json(jsonb_insert('[1]'{edits}))"),
    ] {
        let sql = format!("SELECT {call}");
        let expected: String = (database.connection.query_row(&sql, [], |row| row.get(0))).unwrap();
        assert_ne!(database.translate(&sql, &[]).unwrap().statements, [&*sql]);
        assert_eq!(database.run_script(&sql).unwrap().rows, expected);
    }
    let sql = format!("SELECT json_extract(zeroblob(15000000){paths})");
    assert_eq!(
        database.run_script(&sql).unwrap_err().state.as_str(),
        "54000"
    );
}

#[test]
fn prefix_search_uses_an_index_and_finds_what_a_scan_finds() {
    let database = Database::new(
        r"CREATE TABLE w (word text); CREATE INDEX folded ON w (word COLLATE NOCASE); CREATE INDEX exact ON w (word);
        INSERT INTO w VALUES ('ab'), ('AB'), ('aBc'), ('ac'), ('a_c'), ('a%'), ('Z'), ('zz'), ('@x'), ('['), ('é'), ('Éa'),
            (''), (12), (char(1114111, 97)), (char(55295, 97)), (NULL)",
    );
    let patterns = [
        "ab%",
        "AB%",
        "a_c",
        "a!_%",
        "a!%",
        "%c",
        "",
        "z%",
        "Z%",
        "@%",
        "[%",
        "é%",
        "É%",
        "1%",
        "ab*",
        "a[bc]",
        "?B",
        "\u{10ffff}%",
        "\u{d7ff}%",
    ];
    for (condition, index) in [
        ("word LIKE $1", "folded"),
        ("word LIKE $1", "exact"),
        ("word LIKE $1 ESCAPE '!'", "exact"),
        ("w.word LIKE $1 || '%'", "folded"),
        ("word LIKE $1 ESCAPE '!'", "folded"),
        ("word LIKE 'aB%' AND $1 <> 'x'", "folded"),
        ("word GLOB $1", "exact"),
    ] {
        let run_query =
            |sql: String, pattern| database.run_statement(&sql, &[], &[pattern]).unwrap().rows;
        let scan = "SELECT group_concat(rowid ORDER BY rowid) FILTER (WHERE";
        let query =
            format!("SELECT group_concat(rowid ORDER BY rowid) FROM w INDEXED BY {index} WHERE");
        let plan = run_query(format!("EXPLAIN QUERY PLAN {query} {condition}"), "");
        assert!(
            plan.contains(&format!("INDEX {index} (word>? AND word<?)")),
            "{condition}: {plan}"
        );
        for pattern in patterns {
            let expected = run_query(format!("{scan} {condition}) FROM w"), pattern);
            assert_eq!(
                run_query(format!("{query} {condition}"), pattern),
                expected,
                "{condition}: {pattern}"
            );
        }
    }
}
