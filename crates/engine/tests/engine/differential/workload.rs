//! Random transactions. Every statement is deterministic, so a serial replay must reproduce it. None shows a
//! generated rowid, since those follow the order of the inserts and not of their commits.
//!
//! `tests/differential.rs` runs them on a whole cluster too.

use rand::RngExt;
use rand::rngs::SmallRng;

const TABLE_COUNT: u32 = 4;
const SERIES: &str = "(WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 200) SELECT i FROM s)";
/// The triggers make ordinary statements write to virtual tables, and sometimes fail there.
const VIRTUAL_SCHEMA: [&str; 4] = [
    "CREATE VIRTUAL TABLE area USING rtree_i32(id, low, high)",
    "CREATE VIRTUAL TABLE document USING fts5(body)",
    "CREATE TRIGGER add_area AFTER UPDATE OF value ON t2 BEGIN INSERT INTO area VALUES (new.value % 300, 0, new.id); END",
    "CREATE TRIGGER add_document AFTER DELETE ON t3 BEGIN REPLACE INTO document(rowid, body) VALUES (old.id, 'word' || (old.id % 5)); END",
];

pub fn create_schema() -> Vec<String> {
    let mut statements = vec![
        "CREATE TABLE audit(value INTEGER)".to_owned(),
        "CREATE TABLE bulk(id INTEGER PRIMARY KEY, body TEXT)".to_owned(),
    ];
    for table in 0..TABLE_COUNT {
        statements.push(format!("CREATE TABLE t{table}(id INTEGER PRIMARY KEY, value INTEGER CHECK (value < 1000000), body TEXT)"));
        statements.push(format!(
            "INSERT INTO t{table} SELECT 2 * i, i, printf('%.300c', 'x') FROM {SERIES}"
        ));
    }
    statements.push("CREATE TRIGGER log_delete AFTER DELETE ON t0 BEGIN INSERT INTO audit(value) VALUES (old.value); END".into());
    statements.extend(VIRTUAL_SCHEMA.map(String::from));
    statements
}

/// Returns an autocommit statement, or the statements from a `BEGIN` through its end.
pub fn create_transaction(random: &mut SmallRng) -> Vec<String> {
    let begin = match random.random_range(0..200) {
        0 => return vec!["VACUUM".into()],
        1..80 => return vec![create_statement(random, 0.6)],
        80..100 => "BEGIN READ ONLY",
        100..120 => "BEGIN IMMEDIATE",
        120..125 => return create_temp_transaction(random),
        125..165 => return create_contended_transaction(random),
        _ => "BEGIN",
    };
    let write_probability = if begin.ends_with("ONLY") { 0.0 } else { 0.5 };
    let mut statements = vec![begin.to_owned()];
    for _ in 0..random.random_range(1..8) {
        let name = random.random_range('a'..='b');
        statements.push(match random.random_range(0..20) {
            0..4 => format!("SAVEPOINT {name}"),
            4..6 if statements.contains(&format!("SAVEPOINT {name}")) => {
                format!("ROLLBACK TO {name}")
            }
            6 => format!("RELEASE {name}"),
            _ => create_statement(random, write_probability),
        });
    }
    statements.push(
        if random.random_bool(0.85) {
            "COMMIT"
        } else {
            "ROLLBACK"
        }
        .into(),
    );
    statements
}

/// Returns a transaction whose temp table and temp trigger end with it.
fn create_temp_transaction(random: &mut SmallRng) -> Vec<String> {
    let id = random.random_range(0..400);
    vec![
        "BEGIN".into(),
        "CREATE TEMP TABLE changed(id INTEGER PRIMARY KEY)".into(),
        "CREATE TEMP TRIGGER log_change AFTER UPDATE ON t2 BEGIN INSERT INTO changed VALUES (new.id); END".into(),
        format!("UPDATE t2 SET value = value + 1 WHERE id BETWEEN {id} AND {id} + 3"),
        create_virtual_table_statement(random, 0.5),
        "SELECT id FROM changed ORDER BY id".into(),
        "DROP TRIGGER log_change".into(),
        "DROP TABLE changed".into(),
        "COMMIT".into(),
    ]
}

/// Returns small statements on a few rows, which can stay optimistic and often meet each other.
fn create_contended_transaction(random: &mut SmallRng) -> Vec<String> {
    let mut statements = vec!["BEGIN".to_owned(), "SAVEPOINT a".to_owned()];
    let mut id = 2;
    for _ in 0..random.random_range(1..6) {
        if random.random_bool(0.5) {
            id = random.random_range(1..5);
        }
        let value = random.random_range(0..1000);
        let update = format!("UPDATE t1 SET value = (value * 3 + {value}) % 1000 WHERE id = {id}");
        let insert = format!("INSERT INTO audit(value) VALUES ({value})");
        statements.extend(match random.random_range(0..12) {
            0 => vec![format!("{update} RETURNING value")],
            1 => vec![
                format!("{update} AND value < 500"),
                "SELECT changes()".into(),
            ],
            2 => vec![
                insert,
                "SELECT value FROM audit WHERE rowid = last_insert_rowid()".into(),
            ],
            3 => vec![
                insert,
                "UPDATE audit SET value = value + 1 WHERE rowid = last_insert_rowid()".into(),
            ],
            4 => vec![format!("DELETE FROM t1 WHERE id = {id}")],
            5 => vec![format!("INSERT INTO t1(id, value) VALUES ({id}, {value})")],
            6 => vec!["ROLLBACK TO a".into()],
            7 | 8 => vec![format!("SELECT value FROM t1 WHERE id = {id}")],
            _ => vec![update],
        });
    }
    statements.push("COMMIT".into());
    statements
}

fn create_virtual_table_statement(random: &mut SmallRng, write_probability: f64) -> String {
    let (id, word) = (random.random_range(0..100), random.random_range(0..5));
    if !random.random_bool(write_probability) {
        return match random.random_range(0..9) {
            0 => "PRAGMA integrity_check(document)".into(),
            1..5 => format!("SELECT id, high FROM area WHERE high < {id} ORDER BY id"),
            _ => format!("SELECT rowid FROM document WHERE body MATCH 'word{word}' ORDER BY rowid"),
        };
    }
    let resolution = ["", "", "OR ROLLBACK", "OR REPLACE", "OR IGNORE"][random.random_range(0..5)];
    // The second row collides with the first in half of these.
    let next_id = id + random.random_range(0..2);
    match random.random_range(0..8) {
        0 => format!("DELETE FROM area WHERE id BETWEEN {id} AND {id} + 20"),
        1 => format!("DELETE FROM document WHERE rowid = {id}"),
        2..4 => format!(
            "INSERT {resolution} INTO document(rowid, body) VALUES ({id}, 'word{word}'), ({next_id}, 'word0')"
        ),
        _ => {
            format!("INSERT {resolution} INTO area VALUES ({id}, 0, {word}), ({next_id}, 0, {id})")
        }
    }
}

fn create_statement(random: &mut SmallRng, write_probability: f64) -> String {
    if random.random_bool(0.15) {
        return create_virtual_table_statement(random, write_probability);
    }
    let table = format!("t{}", random.random_range(0..TABLE_COUNT));
    let (id, value) = (random.random_range(0..400), random.random_range(0..1000));
    let body = format!(
        "printf('%.{}c', '{}')",
        random.random_range(1..80_u32).pow(2),
        random.random_range('a'..='z')
    );
    if !random.random_bool(write_probability) {
        return match random.random_range(0..10) {
            0 => format!("SELECT count(*), sum(value), sum(length(body)) FROM {table}"),
            1 => format!("SELECT id FROM {table} WHERE value > {value} ORDER BY value, id LIMIT 3"),
            2 => "SELECT count(*), sum(value) FROM audit".into(),
            4 => "SELECT count(*), sum(id) FROM bulk".into(),
            3 => "SELECT name FROM sqlite_schema ORDER BY name".into(),
            _ => format!("SELECT * FROM {table} WHERE id BETWEEN {id} AND {id} + 2 ORDER BY id"),
        };
    }
    match random.random_range(0..40) {
        0 => format!("CREATE INDEX {table}_value ON {table}(value)"),
        1 => format!("DROP INDEX {table}_value"),
        2 => format!("ALTER TABLE {table} ADD COLUMN extra INTEGER DEFAULT {value}"),
        3 => format!("ALTER TABLE {table} DROP COLUMN extra"),
        // These change more pages than SQLite's own cache holds, and the second fails midway.
        4 => format!("UPDATE {table} SET body = printf('%.{}c', 'y')", value * 3),
        5 => format!(
            "UPDATE {table} SET body = printf('%.2500c', 'z'), value = value + iif(id > 350, 1000000, 0)"
        ),
        6 => format!(
            "INSERT OR ROLLBACK INTO {table}(id, value, body) VALUES ({id}, {value}, {body})"
        ),
        // These free whole pages, with and without a statement journal.
        7 => format!("DELETE FROM {table} WHERE id BETWEEN {id} AND {id} + 40"),
        27 => format!("DELETE FROM bulk WHERE id BETWEEN {id} AND {id} + 60"),
        28 => format!("REPLACE INTO bulk SELECT i + {id} / 2, printf('%.200c', 'b') FROM {SERIES}"),
        8..11 => format!("DELETE FROM {table} WHERE id BETWEEN {id} AND {id} + 3"),
        11..16 => format!("INSERT INTO {table}(id, value, body) VALUES ({id}, {value}, {body})"),
        16 => format!("REPLACE INTO {table}(id, value, body) VALUES ({id}, {value}, {body})"),
        17 => format!("INSERT OR IGNORE INTO {table}(id, value) VALUES ({id}, {value})"),
        18..24 => format!(
            "INSERT INTO {table}(id, value, body) VALUES ({id}, {value}, {body}) ON CONFLICT DO UPDATE SET body = excluded.body"
        ),
        24..27 => format!(
            "INSERT INTO audit(value) SELECT value FROM {table} WHERE id = {id} RETURNING value"
        ),
        _ => format!(
            "UPDATE {table} SET value = (value * 3 + {value}) % 1000 WHERE id = {id} RETURNING value"
        ),
    }
}
