//! Generated text lets SQLite use the same indexes as text that was written for it.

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
fn each_table_gets_the_strongest_of_its_locking_clauses() {
    use tenure_sql::{LockStrength::*, WaitPolicy::*};
    for (clauses, expected) in [
        ("FOR SHARE OF t", [None, Some((Share, Wait))]),
        (
            "FOR NO KEY UPDATE OF t, u NOWAIT",
            [Some((NoKeyUpdate, NoWait)); 2],
        ),
        (
            "FOR KEY SHARE FOR UPDATE OF u SKIP LOCKED",
            [Some((Update, SkipLocked)), Some((KeyShare, Wait))],
        ),
    ] {
        let sql = format!("SELECT 1 FROM u JOIN t ON t.id = u.a {clauses}");
        let locks = Database::new(SCHEMA).translate(&sql, &[]).unwrap().locks;
        let tables = locks.clauses[0].tables.iter();
        assert_eq!(
            Vec::from_iter(tables.map(|table| table.lock.map(|it| (it.strength, it.wait_policy)))),
            expected
        );
    }
}
