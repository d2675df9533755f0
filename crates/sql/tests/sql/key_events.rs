//! The queue of foreign key events under what only SQLite has: its triggers, conflict clauses and kinds of tables.

use crate::database::Database;
use crate::definitions::{check_steps, get_outcome};

const POSTS: &str = "CREATE TABLE posts (id int PRIMARY KEY, position int UNIQUE); CREATE TABLE log (n int);
    CREATE TABLE links (id int PRIMARY KEY, post int REFERENCES posts ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE clicks (link int REFERENCES links ON DELETE CASCADE);
    INSERT INTO posts VALUES (1, 1), (2, 2), (3, 3); INSERT INTO links VALUES (1, 1), (3, 3); INSERT INTO clicks VALUES (1), (3)";

/// Runs each case on a new database with `schema`.
#[track_caller]
fn check_each_case(schema: &str, cases: &[(&str, &str)]) {
    for case in cases {
        check_steps("", &[(schema, ""), *case, ("PRAGMA foreign_key_check", "")]);
    }
}

#[test]
fn an_after_trigger_sees_the_result_of_its_rows_actions() {
    #[rustfmt::skip]
    check_each_case(POSTS, &[
        ("CREATE TRIGGER g AFTER DELETE ON posts BEGIN INSERT INTO log SELECT count(*) + 10 * old.position FROM clicks; END;
          DELETE FROM posts WHERE id = 3; TABLE log", "31"),
        ("CREATE TRIGGER g AFTER UPDATE ON posts BEGIN INSERT INTO log SELECT old.id + new.position FROM links WHERE post = new.id; END;
          UPDATE posts SET id = id + 10, position = position + 20; TABLE log", "22; 26"),
        ("CREATE TABLE events (n int); CREATE TRIGGER g AFTER DELETE ON posts BEGIN INSERT INTO events VALUES (old.id); END;
          CREATE TRIGGER h AFTER INSERT ON events BEGIN INSERT INTO log SELECT count(*) FROM links WHERE post = new.n; END;
          DELETE FROM posts WHERE id = 1; TABLE log", "0"),
        ("CREATE TRIGGER g AFTER DELETE ON posts BEGIN INSERT INTO posts VALUES (old.id); INSERT INTO links VALUES (9, old.id); END;
          DELETE FROM posts WHERE id = 1; TABLE links ORDER BY 1", "3|3; 9|1"),
    ]);
}

#[test]
fn an_after_trigger_that_no_action_affects_runs_after_each_row() {
    let sql = "CREATE TRIGGER g AFTER DELETE ON posts BEGIN UPDATE posts SET position = position - 1 WHERE position > old.position; END;
        DELETE FROM posts WHERE id < 3; TABLE posts";
    check_each_case(POSTS, &[(sql, "3|1")]);
}

#[test]
fn a_check_that_fails_in_a_trigger_waits_for_the_end_of_the_statement() {
    let schema = "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY, a int REFERENCES p, b int REFERENCES p ON DELETE CASCADE);
        CREATE TABLE e (n int); INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1, 1, NULL), (2, 1, NULL), (3, 2, 2)";
    #[rustfmt::skip]
    check_each_case(schema, &[
        ("CREATE TRIGGER g AFTER DELETE ON c BEGIN DELETE FROM p WHERE id = old.a; END; DELETE FROM c WHERE a = 1; TABLE p", "2"),
        ("CREATE TRIGGER g AFTER DELETE ON c BEGIN DELETE FROM p WHERE id = old.a; END; DELETE FROM c WHERE id = 1", "23503"),
        ("CREATE TRIGGER g AFTER DELETE ON p BEGIN DELETE FROM c WHERE a = old.id; END; DELETE FROM p WHERE id = 1; TABLE c", "3|2|2"),
        ("CREATE TRIGGER g BEFORE INSERT ON p BEGIN INSERT INTO c VALUES (4, new.id); END; INSERT INTO p VALUES (3)", ""),
        ("CREATE TRIGGER g BEFORE INSERT ON p BEGIN INSERT INTO c VALUES (4, 4); END; INSERT INTO p VALUES (3)", "23503"),
        // `NO ACTION` still protects a row from a later action.
        ("CREATE TRIGGER g AFTER INSERT ON e BEGIN DELETE FROM p WHERE id = 2; END; INSERT INTO e VALUES (1)", "23503"),
        ("CREATE TRIGGER g AFTER DELETE ON p BEGIN INSERT INTO e SELECT id FROM c; END; DELETE FROM p WHERE id = 2", "23503"),
    ]);
}

#[test]
fn a_trigger_cannot_make_a_row_escape_its_check() {
    for (id_type, options) in [("integer", ""), ("int", ""), ("text", "WITHOUT ROWID")] {
        let schema = format!("CREATE TABLE p (id int PRIMARY KEY, u int UNIQUE); CREATE TABLE e (n int); INSERT INTO p VALUES (1, 1), (2, 2);
            CREATE TABLE c (id {id_type} PRIMARY KEY, a int REFERENCES p (u) ON DELETE CASCADE ON UPDATE CASCADE) {options}; INSERT INTO c VALUES ('1', 1)");
        #[rustfmt::skip]
        check_each_case(&schema, &[
            ("CREATE TRIGGER g AFTER INSERT ON c BEGIN UPDATE c SET id = '9' WHERE id = new.id; END; INSERT INTO c VALUES ('2', 7)", "23503"),
            ("CREATE TRIGGER g BEFORE DELETE ON c BEGIN SELECT RAISE(IGNORE); END; DELETE FROM p", "23503"),
            ("CREATE TRIGGER g BEFORE DELETE ON p BEGIN UPDATE p SET u = u + 10 WHERE id = old.id; END; DELETE FROM p; TABLE c", ""),
            ("CREATE TRIGGER g BEFORE UPDATE ON c BEGIN UPDATE c SET a = 2; DELETE FROM p WHERE id = 1; END; UPDATE c SET a = 1", "23503"),
            ("CREATE TRIGGER g BEFORE UPDATE ON p BEGIN UPDATE p SET u = 5 WHERE id = 1; END; UPDATE p SET u = 6 WHERE id = 1; TABLE c", "1|6"),
            ("INSERT INTO c VALUES ('2', 7), ('3', 1) ON CONFLICT DO NOTHING", "23503"),
        ]);
    }
}

#[test]
fn the_events_of_a_statement_that_raise_ignore_ends_still_run() {
    let schema = "CREATE TABLE p (id integer PRIMARY KEY); CREATE TABLE c (a REFERENCES p ON UPDATE CASCADE); CREATE TABLE e (n);
        INSERT INTO p VALUES (1), (2); INSERT INTO c VALUES (1), (2);
        CREATE TRIGGER g AFTER INSERT ON e BEGIN UPDATE p SET id = CASE id WHEN 1 THEN 11 ELSE RAISE(IGNORE) END; END";
    check_steps(schema, &[("INSERT INTO e VALUES (1); TABLE c", "11; 2")]);
}

#[test]
fn the_actions_of_a_replaced_row_do_not_reach_new_children() {
    let schema = "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE notes (node int REFERENCES tree); INSERT INTO tree VALUES (1, NULL), (2, 1), (3, NULL); INSERT INTO notes VALUES (1)";
    #[rustfmt::skip]
    check_each_case(schema, &[
        ("INSERT OR REPLACE INTO tree VALUES (1, NULL), (4, 1); TABLE tree ORDER BY 1", "1|NULL; 3|NULL; 4|1"),
        ("ALTER TABLE tree ADD n int; UPDATE tree SET n = id; CREATE UNIQUE INDEX ON tree (n); INSERT INTO tree VALUES (4, NULL, 4);
          ALTER TABLE tree ADD link int REFERENCES tree ON DELETE SET NULL; UPDATE tree SET link = 4; UPDATE OR REPLACE tree SET n = 4 WHERE id = 3", "23503"),
        ("INSERT INTO notes VALUES (2); INSERT OR REPLACE INTO tree VALUES (1, NULL)", "23503"),
        ("INSERT INTO tree VALUES (4, 3); UPDATE OR REPLACE tree SET id = 1 WHERE id = 3; TABLE tree ORDER BY 1", "1|NULL; 4|1"),
    ]);
}

#[test]
fn or_fail_keeps_no_row_whose_action_has_not_run() {
    let steps = [
        (POSTS, ""),
        ("UPDATE OR FAIL posts SET id = 7", "23505"),
        ("SELECT id FROM posts ORDER BY 1", "1; 2; 3"),
        ("PRAGMA foreign_key_check", ""),
    ];
    check_steps("", &steps);
}

#[test]
fn a_trigger_under_a_cascade_advances_its_autoincrement_counter() {
    let schema = "CREATE TABLE p (id integer PRIMARY KEY); CREATE TABLE c (a REFERENCES p ON DELETE CASCADE);
        CREATE TABLE log (id integer PRIMARY KEY AUTOINCREMENT); INSERT INTO p VALUES (1); INSERT INTO c VALUES (1), (1);
        CREATE TRIGGER g AFTER DELETE ON c BEGIN INSERT INTO log VALUES (NULL); END";
    let sql = "DELETE FROM p; DELETE FROM log; INSERT INTO log DEFAULT VALUES RETURNING id";
    check_steps(schema, &[(sql, "3")]);
}

#[test]
fn a_cascade_has_no_limit_on_its_depth() {
    let list = "CREATE TABLE t (id int PRIMARY KEY, up int UNIQUE REFERENCES t ON DELETE CASCADE);
        INSERT INTO t SELECT n, n % 50000 + 1 FROM generate_series(1, 50000) n";
    check_each_case(list, &[("DELETE FROM t WHERE id = 1; TABLE t", "")]);

    let database = Database::new("CREATE TABLE t0 (id int PRIMARY KEY); INSERT INTO t0 VALUES (1)");
    for (parent, child) in (0..300).zip(1..) {
        let sql = format!(
            "CREATE TABLE t{child} (id int PRIMARY KEY REFERENCES t{parent} ON DELETE CASCADE ON UPDATE CASCADE); INSERT INTO t{child} VALUES (1)"
        );
        database.connection.execute_batch(&sql).unwrap();
    }
    assert_eq!(
        get_outcome(&database, "UPDATE t0 SET id = 2; TABLE t300"),
        "2"
    );
    assert_eq!(get_outcome(&database, "DELETE FROM t0; TABLE t300"), "");
}
