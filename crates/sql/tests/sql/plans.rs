//! Generated text lets SQLite use the same indexes as text that was written for it.

use tenure_sql::{Comparison, Operand, Value, oid};

use crate::database::{Database, check_cases};

const SCHEMA: &str = "
    CREATE TABLE t (id bigint PRIMARY KEY, n int NOT NULL, name varchar(20), price numeric(8, 2), at timestamptz,
        day date, token uuid, code char(3), j jsonb, ok boolean, other int);
    CREATE INDEX by_n_at ON t (n, at); CREATE INDEX by_name ON t (name); CREATE INDEX by_lower ON t (lower(name));
    CREATE INDEX by_price ON t (price); CREATE INDEX by_day ON t (day); CREATE INDEX by_token ON t (token);
    CREATE INDEX by_code ON t (code); CREATE INDEX by_key ON t ((j ->> 'k')); CREATE INDEX by_other ON t (other) WHERE ok = 't';
    CREATE TABLE u (a int, b text, t_id int, PRIMARY KEY (a, b));
    CREATE VIEW v AS SELECT id, price FROM t";

#[test]
fn lookups_ranges_and_ordered_scans_use_indexes() {
    const BY_ID: &str = "SEARCH t USING INTEGER PRIMARY KEY (rowid=?)";
    let database = Database::new(SCHEMA);
    #[rustfmt::skip]
    let cases = [
        ("SELECT * FROM t WHERE id = 5", BY_ID),
        ("SELECT * FROM t WHERE id = $1::int", BY_ID),
        ("SELECT * FROM t WHERE id IN ($1, 2, '3')", BY_ID),
        ("UPDATE t SET other = other + 1 WHERE id = $1", BY_ID),
        ("DELETE FROM t WHERE id = $1 RETURNING n", BY_ID),
        ("SELECT * FROM t WHERE id = ANY($1)", BY_ID),
        ("SELECT * FROM t WHERE id BETWEEN $1 AND $1 + 9 ORDER BY id DESC", "SEARCH t USING INTEGER PRIMARY KEY (rowid>? AND rowid<?)"),
        ("SELECT * FROM t ORDER BY id LIMIT $1", "SCAN t"),
        ("SELECT max(id) FROM t", "SEARCH t"),
        ("SELECT max(price) FROM t", "SEARCH t by_price"),
        ("SELECT * FROM t WHERE name = $1", "SEARCH t by_name (name=?)"),
        ("SELECT * FROM t WHERE name = ANY($1)", "SEARCH t by_name (name=?)"),
        ("SELECT * FROM t WHERE name IS NULL", "SEARCH t by_name (name=?)"),
        ("SELECT * FROM t WHERE name LIKE $1 || '%'", "SEARCH t by_name (name>? AND name<?)"),
        ("SELECT * FROM t WHERE lower(name) = lower($1)", "SEARCH t by_lower (<expr>=?)"),
        ("SELECT * FROM t ORDER BY name", "SCAN t by_name"),
        ("SELECT * FROM t WHERE price > 5 ORDER BY price", "SEARCH t by_price (price>?)"),
        ("SELECT * FROM t WHERE price IN (1, 2.5)", "SEARCH t by_price (price=?)"),
        ("SELECT * FROM t ORDER BY price DESC", "SCAN t by_price"),
        ("SELECT * FROM v WHERE price = $1", "SEARCH t by_price (price=?)"),
        ("SELECT * FROM t WHERE n = $1 ORDER BY at DESC LIMIT 5", "SEARCH t by_n_at (n=?)"),
        ("SELECT * FROM t WHERE n = 1 AND at < now()", "SEARCH t by_n_at (n=? AND at<?)"),
        ("SELECT * FROM t WHERE n = 1 ORDER BY at, id", "SEARCH t by_n_at (n=?)"),
        ("SELECT * FROM t WHERE day >= now()", "SEARCH t by_day (day>?)"),
        ("SELECT * FROM t WHERE token = $1", "SEARCH t by_token (token=?)"),
        ("SELECT * FROM t WHERE code = 'a'", "SEARCH t by_code (code=?)"),
        ("SELECT * FROM t WHERE j ->> 'k' = $1", "SEARCH t by_key (<expr>=?)"),
        ("SELECT * FROM t WHERE other = $1 AND ok = true", "SEARCH t by_other (other=?)"),
        ("SELECT * FROM u WHERE (a, b) > ($1, $2) ORDER BY a, b", "SEARCH u sqlite_autoindex_u_1 ((a,b)>(?,?))"),
        ("SELECT * FROM u WHERE (a, b) = ($1, $2)", "SEARCH u sqlite_autoindex_u_1 (a=? AND b=?)"),
        ("SELECT * FROM u JOIN t ON t.id = t_id", &format!("SCAN u; {BY_ID}")),
        ("SELECT (SELECT n FROM t WHERE id = t_id) FROM u", &format!("SCAN u; {BY_ID}")),
        ("DELETE FROM t USING u WHERE t.id = t_id AND a = 1", &format!("{BY_ID}; SEARCH u sqlite_autoindex_u_1 (a=?); {BY_ID}")),
    ];
    check_cases(&cases, |sql| {
        let plan = database
            .run_script(&format!("EXPLAIN QUERY PLAN {sql}"))
            .unwrap()
            .rows;
        let steps = plan.split("; ").filter_map(|row| row.rsplit('|').next());
        let is_access = |step: &&str| {
            ["SEARCH", "SCAN", "USE"]
                .iter()
                .any(|word| step.starts_with(word))
                && !step.contains("json_each")
        };
        let summary = Vec::from_iter(steps.filter(is_access)).join("; ");
        summary
            .replace("COVERING ", "")
            .replace("USING INDEX ", "")
            .replace("main.", "")
    });
}

#[test]
fn a_limited_scan_reads_few_rows_of_a_large_tie() {
    let database = Database::new(
        "CREATE TABLE t (id int PRIMARY KEY, a int, b numeric, c text, d int); CREATE INDEX i ON t (a, b, c, d);
         INSERT INTO t SELECT i, i % 2, nullif(i % 3, 0), nullif(i % 5, 0), nullif(i % 7, 0) * i FROM generate_series(1, 30000) i",
    );
    for clauses in [
        "WHERE a = 1 ORDER BY b, c",
        "WHERE a = 1 ORDER BY b DESC, c DESC",
        "WHERE a = 1 ORDER BY b NULLS FIRST, c DESC NULLS LAST",
        "WHERE a = 1 ORDER BY a, b, c, d, id",
        "WHERE a = 1 AND b > 1 ORDER BY 3, 4",
        "WHERE a = 1 AND b IS NULL ORDER BY c, d",
        "WHERE a IN (0, 1) ORDER BY a, b",
        "WHERE a IS NOT NULL ORDER BY a, b",
        "ORDER BY a, b, c, d",
    ] {
        let sql = format!("SELECT * FROM t {clauses} LIMIT 5 OFFSET 2");
        let translation = database.translate(&sql, &[]).unwrap();
        let mut statement = database
            .connection
            .prepare(&translation.statements[0])
            .unwrap();
        assert_eq!(statement.query_map([], |_| Ok(())).unwrap().count(), 5);
        let step_count = statement.get_status(rusqlite::StatementStatus::VmStep);
        assert!(step_count < 3000, "{sql} took {step_count} instructions");
    }
}

#[test]
fn scans_report_the_key_conditions_of_each_table() {
    let sql = "SELECT 1 FROM u JOIN t ON t.id = u.a WHERE u.a = $1 AND n >= 5 AND price = 1 OFFSET 2 LIMIT 3 FOR SHARE OF t";
    let database = Database::new(SCHEMA);
    let access = database.translate(sql, &[oid::INT4]).unwrap().row_access;
    let summary = Vec::from_iter(access.scans.iter().map(|scan| {
        let conditions = scan
            .conditions
            .iter()
            .map(|it| (it.column_index, it.comparison.clone()));
        (&*scan.table, scan.is_unique, Vec::from_iter(conditions))
    }));
    let equality = (0, Comparison::OneOf(vec![Operand::Parameter(0)]));
    let range = (1, Comparison::AtLeast(Operand::Constant(Value::Integer(5))));
    assert_eq!(
        summary,
        [
            ("u", false, vec![equality.clone()]),
            ("t", true, vec![range, equality])
        ]
    );

    let fill = "INSERT INTO t (id, n, price) VALUES (9, 5, 1); INSERT INTO u SELECT 9, i FROM generate_series(1, 9) i";
    database.run_script(fill).unwrap();
    let clause = &access.locking_clauses[0];
    let mut query = database
        .connection
        .prepare(clause.rowid_query.as_ref().unwrap())
        .unwrap();
    let rowids = query.query_map([9], |row| row.get::<_, i64>(1)).unwrap();
    assert_eq!(Vec::from_iter(rowids.map(Result::unwrap)), [9; 5]);
    assert!(clause.tables == ["t"] && !clause.is_exclusive);
}
