//! The early checks of foreign keys: their cost, their exemptions, and actions whose order matters.

use crate::database::Database;
use crate::definitions::check_steps;

const BLOGS: &str = "CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE blogs (id int PRIMARY KEY REFERENCES users ON DELETE CASCADE);
    CREATE TABLE posts (id int PRIMARY KEY REFERENCES blogs ON DELETE CASCADE);
    INSERT INTO users VALUES (1); INSERT INTO blogs VALUES (1); INSERT INTO posts VALUES (1)";

#[test]
fn deleting_a_tenant_visits_no_row_through_every_path() {
    let count_steps = |reference: &str| {
        let database = Database::new(&format!("CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants VALUES (1);
            CREATE TABLE t (id int PRIMARY KEY, tenant int REFERENCES tenants ON DELETE CASCADE, up int REFERENCES t ON DELETE CASCADE, link int UNIQUE {reference});
            CREATE INDEX ON t (up); INSERT INTO t SELECT n, 1, greatest(n - 1, 1) FROM generate_series(1, 60) n"));
        let sql = database
            .translate("DELETE FROM tenants", &[])
            .unwrap()
            .statements
            .concat();
        let mut statement = database.connection.prepare(&sql).unwrap();
        assert_eq!(statement.execute([]), Ok(1));
        statement.get_status(rusqlite::StatementStatus::VmStep)
    };
    assert!(count_steps("REFERENCES t") < 2 * count_steps(""));
    assert!(count_steps("REFERENCES t ON DELETE RESTRICT") < 10 * count_steps(""));
}

#[test]
fn a_trigger_can_remove_a_child_indirectly() {
    for body in ["DELETE FROM posts", "INSERT INTO log VALUES (1)"] {
        let sql = format!("{BLOGS}; CREATE TABLE notes (post int REFERENCES posts ON DELETE CASCADE, author int REFERENCES users);
            CREATE TABLE log (n int); CREATE TRIGGER h AFTER INSERT ON log BEGIN DELETE FROM notes; END;
            CREATE TRIGGER g BEFORE DELETE ON users BEGIN {body}; END; INSERT INTO notes VALUES (1, 1); DELETE FROM users");
        check_steps("", &[(&sql, "")]);
    }
}

#[test]
fn two_actions_on_a_shared_column_of_one_row_are_refused() {
    let sql = "CREATE TABLE users (org int, id int, PRIMARY KEY (org, id)); CREATE TABLE tasks (org int, author int, assignee int,
        FOREIGN KEY (org, assignee) REFERENCES users ON DELETE SET NULL, FOREIGN KEY (org, author) REFERENCES users ON DELETE CASCADE);
        INSERT INTO users VALUES (1, 1), (1, 2); INSERT INTO tasks VALUES (1, 1, 1), (1, 1, 2), (1, 2, 1)";
    check_steps(
        "",
        &[
            (sql, ""),
            ("DELETE FROM users WHERE id = 1", "0A000"),
            (
                "DELETE FROM users WHERE id = 2; TABLE tasks",
                "1|1|1; NULL|1|NULL",
            ),
        ],
    );
}

#[test]
#[should_panic(expected = "expected: 23503")]
fn known_issue_no_action_on_a_cascaded_parent_applies_before_a_later_cascade() {
    let sql = format!("{BLOGS}; CREATE TABLE notes (blog int REFERENCES blogs, post int REFERENCES posts ON DELETE CASCADE);
        INSERT INTO notes VALUES (1, 1); DELETE FROM users");
    check_steps("", &[(&sql, "23503")]);
}

#[test]
fn a_checked_deletion_tells_rows_apart_as_their_key_does() {
    let schema = "CREATE TABLE files (name text COLLATE NOCASE, id int UNIQUE, PRIMARY KEY (name COLLATE BINARY)) WITHOUT ROWID;
        CREATE TABLE c (a int REFERENCES files (id) ON DELETE RESTRICT, b int REFERENCES files (id) ON DELETE CASCADE);
        INSERT INTO files VALUES ('readme', 1), ('README', 2)";
    check_steps(
        schema,
        &[("DELETE FROM files WHERE id = 1; TABLE files", "README|2")],
    );
}

#[test]
fn a_checked_update_draws_a_value_for_each_row() {
    let sql = "CREATE TABLE p (id float8 PRIMARY KEY); INSERT INTO p VALUES (2), (3);
        CREATE TABLE c (id float8 REFERENCES p ON UPDATE RESTRICT REFERENCES p ON UPDATE CASCADE); UPDATE p SET id = random()";
    check_steps("", &[(sql, "")]);
}
