//! Views and triggers of this release, after the last one has written to their legacy tables.

use tenure_sql::schema::Schema;

use crate::database::Database;
use crate::definitions::{check_steps, get_outcome};

const DEFINITIONS: &str = "CREATE VIEW v AS SELECT count(*) FROM c x WHERE at = '2024-05-06';
    CREATE TRIGGER g AFTER INSERT ON log BEGIN UPDATE log SET n = (SELECT count(*) FROM c WHERE at = '2024-05-06'); END";

#[track_caller]
fn check_usable(database: &Database, names: &[&str], expected: bool) {
    for name in names {
        let result = Schema::new(database, &Default::default()).check_stored_query(name);
        assert_eq!(result.is_ok(), expected, "{name}");
    }
}

#[test]
fn a_definition_is_refused_once_its_column_has_more_forms() {
    // The second statement of each case is the last release's.
    #[rustfmt::skip]
    let cases = [
        ("", "INSERT INTO c VALUES ('2024-05-06')", ""),
        ("INSERT INTO c VALUES ('2024-05-07')", "INSERT INTO c VALUES ('2024-05-06 00:00')", ""),
        ("", r#"PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '/*tenure {"validated":true}*/', '');
            PRAGMA writable_schema = RESET"#, "INSERT INTO c VALUES ('2024-05-06')"),
    ];
    for (rows, earlier_write, later_write) in cases {
        let database = Database::new("CREATE TABLE log (n int)");
        let schema = format!(
            "CREATE TABLE p (at timestamp PRIMARY KEY); CREATE TABLE c (at timestamp UNIQUE);
            INSERT INTO p VALUES ('2024-05-06'), ('2024-05-06 00:00'), ('2024-05-07'); {rows}"
        );
        database.connection.execute_batch(&schema).unwrap();
        database
            .run_script(&format!(
                "ALTER TABLE c ADD FOREIGN KEY (at) REFERENCES p; {DEFINITIONS}; TABLE v"
            ))
            .unwrap();
        check_usable(&database, &["v", "g"], true);
        database.connection.execute_batch(earlier_write).unwrap();
        assert_eq!(
            get_outcome(&database, &format!("{later_write}; TABLE v")),
            "0"
        );
        check_usable(&database, &["v", "g"], false);
        // That translates the trigger again.
        for sql in [
            "ALTER TABLE c RENAME TO d; ALTER TABLE d RENAME at TO day",
            "ALTER TABLE d RENAME TO c; ALTER TABLE c RENAME day TO at",
        ] {
            database.run_script(sql).unwrap();
            check_usable(&database, &["v"], false);
        }
        let sql = format!(
            "DROP VIEW v; DROP TRIGGER g; {DEFINITIONS}; INSERT INTO log VALUES (0); SELECT * FROM v, log"
        );
        assert_eq!(get_outcome(&database, &sql), "1|1");
        check_usable(&database, &["v", "g"], true);
    }
}

#[test]
fn an_alias_of_two_tables_refuses_no_new_view() {
    check_steps(
        "CREATE TABLE p (at timestamp UNIQUE); CREATE TABLE c (at timestamp UNIQUE); INSERT INTO p VALUES ('2024-05-06')",
        &[(
            "CREATE VIEW v AS SELECT at FROM p x UNION SELECT at FROM c x; TABLE v",
            "2024-05-06 00:00:00",
        )],
    );
}
