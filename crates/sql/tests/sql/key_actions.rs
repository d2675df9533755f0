//! Foreign key actions and checks whose order matters, and their cost.

use crate::database::Database;
use crate::definitions::{check_steps, get_outcome};

const BLOGS: &str = "CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE blogs (id int PRIMARY KEY REFERENCES users ON DELETE CASCADE);
    CREATE TABLE posts (id int PRIMARY KEY REFERENCES blogs ON DELETE CASCADE);
    INSERT INTO users VALUES (1); INSERT INTO blogs VALUES (1); INSERT INTO posts VALUES (1)";

#[test]
fn deleting_a_tenant_visits_no_row_through_every_path() {
    let count_steps = |reference: &str| {
        let database = Database::new(&format!("CREATE TABLE tenants (id int PRIMARY KEY); INSERT INTO tenants VALUES (1);
            CREATE TABLE t (id int PRIMARY KEY, tenant int REFERENCES tenants ON DELETE CASCADE, up int REFERENCES t ON DELETE CASCADE, link int UNIQUE {reference});
            CREATE INDEX ON t (up); INSERT INTO t SELECT n, nullif(least(n, 2), 2), n % 60 + 1 FROM generate_series(1, 60) n"));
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
        let sql = format!("{BLOGS}; CREATE TABLE notes (post int REFERENCES posts ON DELETE CASCADE, author int REFERENCES users ON DELETE RESTRICT);
            CREATE TABLE log (n int); CREATE TRIGGER h AFTER INSERT ON log BEGIN DELETE FROM notes; END;
            CREATE TRIGGER g BEFORE DELETE ON users BEGIN {body}; END; INSERT INTO notes VALUES (1, 1); DELETE FROM users");
        check_steps("", &[(&sql, "")]);
    }
}

#[test]
fn the_older_of_two_actions_on_a_shared_column_runs_first() {
    let sql = "CREATE TABLE users (org int, id int, PRIMARY KEY (org, id)); CREATE TABLE tasks (org int, author int, assignee int,
        FOREIGN KEY (org, assignee) REFERENCES users ON DELETE SET NULL, FOREIGN KEY (org, author) REFERENCES users ON DELETE CASCADE);
        INSERT INTO users VALUES (1, 1), (1, 2); INSERT INTO tasks VALUES (1, 1, 1)";
    check_steps(
        "",
        &[
            (sql, ""),
            ("DELETE FROM users WHERE id = 1; TABLE tasks", "NULL|1|NULL"),
        ],
    );
}

#[test]
fn a_checked_deletion_tells_rows_apart_as_their_key_does() {
    let schema = "CREATE TABLE files (name text COLLATE NOCASE, id int UNIQUE, PRIMARY KEY (name COLLATE BINARY)) WITHOUT ROWID;
        CREATE TABLE c (a int REFERENCES files (id) ON DELETE RESTRICT, b int UNIQUE REFERENCES files (id) ON DELETE CASCADE, up int REFERENCES c (b) ON DELETE CASCADE);
        INSERT INTO files VALUES ('readme', 1), ('README', 2)";
    check_steps(
        schema,
        &[("DELETE FROM files WHERE id = 1; TABLE files", "README|2")],
    );
}

#[test]
fn a_checked_update_draws_a_value_for_each_row() {
    let sql = "CREATE TABLE p (id float8 PRIMARY KEY); INSERT INTO p VALUES (2), (3);
        CREATE TABLE q (id float8 PRIMARY KEY REFERENCES p ON UPDATE CASCADE);
        CREATE TABLE c (id float8 REFERENCES p ON UPDATE RESTRICT REFERENCES q ON UPDATE CASCADE); UPDATE p SET id = random()";
    check_steps("", &[(sql, "")]);
}

#[test]
fn a_deletion_can_remove_a_child_before_its_restricted_parent() {
    let sql = "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2);
        CREATE TABLE posts (author int REFERENCES users ON DELETE CASCADE, editor int REFERENCES users ON DELETE RESTRICT);
        INSERT INTO posts VALUES (1, 2); DELETE FROM users";
    check_steps("", &[(sql, "")]);
}

#[test]
fn an_older_cascade_precedes_restrict_at_the_same_depth() {
    let sql = "CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY REFERENCES orgs ON DELETE CASCADE);
        CREATE TABLE tasks (project int REFERENCES projects ON DELETE CASCADE, author int REFERENCES users ON DELETE RESTRICT);
        ALTER TABLE users ADD FOREIGN KEY (id) REFERENCES orgs ON DELETE CASCADE;
        INSERT INTO orgs VALUES (1); INSERT INTO users VALUES (1); INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1, 1); DELETE FROM orgs";
    check_steps("", &[(sql, "")]);
}

#[test]
fn two_actions_whose_order_changes_nothing_are_allowed() {
    let sql = "CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE users (org int REFERENCES orgs ON DELETE CASCADE, id int, PRIMARY KEY (org, id));
        CREATE TABLE tasks (org int REFERENCES orgs ON DELETE CASCADE, assignee int, FOREIGN KEY (org, assignee) REFERENCES users ON DELETE SET NULL);
        ALTER TABLE tasks ADD FOREIGN KEY (org, assignee) REFERENCES users ON DELETE SET NULL;
        INSERT INTO orgs VALUES (1); INSERT INTO users VALUES (1, 1), (1, 2); INSERT INTO tasks SELECT * FROM users;
        DELETE FROM users WHERE id = 1; DELETE FROM orgs; TABLE tasks";
    check_steps("", &[(sql, "NULL|NULL")]);
}

#[test]
fn an_ignored_row_is_not_restricted() {
    let sql = "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE q (id int PRIMARY KEY REFERENCES p ON UPDATE CASCADE);
        CREATE TABLE c (id int REFERENCES p ON UPDATE RESTRICT REFERENCES q ON UPDATE CASCADE);
        INSERT INTO p VALUES (1), (2); INSERT INTO q VALUES (1); INSERT INTO c VALUES (1); UPDATE OR IGNORE p SET id = 2";
    check_steps("", &[(sql, ""), ("UPDATE OR IGNORE p SET id = 3", "23503")]);
}

#[test]
fn restrict_allows_a_child_that_the_statement_deletes_too() {
    let sql = "CREATE TABLE c (id int PRIMARY KEY, root int REFERENCES c ON DELETE RESTRICT, up int REFERENCES c ON DELETE CASCADE);
        INSERT INTO c VALUES (1, NULL, NULL), (2, 1, 1); DELETE FROM c";
    check_steps("", &[(sql, "")]);
}

#[test]
fn the_older_of_two_keys_to_the_deleted_table_decides() {
    for (actions, expected) in [
        (["CASCADE", "RESTRICT"], ""),
        (["RESTRICT", "CASCADE"], "23503"),
    ] {
        let [a, b] = actions.map(|it| format!("int REFERENCES p ON DELETE {it}"));
        let database = Database::new(&format!(
            "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (a {a}, b {b});
            INSERT INTO p VALUES (1); INSERT INTO c VALUES (1, 1)"
        ));
        // Its intermediate results would limit the size of the deletion.
        let plan = get_outcome(&database, "EXPLAIN QUERY PLAN DELETE FROM p");
        assert!(!plan.contains("MATERIALIZE"), "{plan}");
        assert_eq!(get_outcome(&database, "DELETE FROM p"), expected);
    }
}

const TREE: &str = "CREATE TABLE tree (id int PRIMARY KEY, up int REFERENCES tree ON DELETE RESTRICT, version int);
    INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2), (4, 1)";

#[test]
fn a_deletion_removes_a_restricted_tree_and_leaves_no_orphan() {
    for triggers in [
        "",
        "CREATE TABLE log (name text); CREATE TRIGGER g AFTER DELETE ON tree BEGIN INSERT INTO log VALUES ('tree'); END;
         CREATE TRIGGER h AFTER UPDATE ON tree BEGIN UPDATE tree SET version = version + 1 WHERE id = new.id; END",
    ] {
        check_steps(
            "",
            &[
                (&format!("{TREE}; {triggers}"), ""),
                ("DELETE FROM tree WHERE id < 4", "23503"),
                ("DELETE FROM tree WHERE id IN (2, 3) RETURNING id", "2; 3"),
                ("DELETE FROM tree; TABLE tree", ""),
            ],
        );
    }
}

#[test]
fn restrict_precedes_a_trigger_that_repairs_the_key() {
    for body in [
        "DELETE FROM tree WHERE up = old.id",
        "UPDATE tree SET up = NULL",
        "INSERT INTO tree (id) VALUES (old.id)",
    ] {
        let sql = format!("{TREE}; CREATE TRIGGER g AFTER DELETE ON tree BEGIN {body}; END");
        check_steps(
            "",
            &[(&sql, ""), ("DELETE FROM tree WHERE id = 2", "23503")],
        );
    }
}

#[test]
fn a_deferred_key_restricts_at_once() {
    let sql = TREE.replace("RESTRICT", "RESTRICT DEFERRABLE INITIALLY DEFERRED");
    let database = Database::new(&sql);
    database.connection.execute_batch("BEGIN").unwrap();
    assert_eq!(
        get_outcome(&database, "DELETE FROM tree WHERE id = 2"),
        "23503"
    );
}

#[test]
fn a_deferred_key_allows_deleting_a_restricted_tree() {
    let sql = TREE.replace("RESTRICT", "RESTRICT DEFERRABLE INITIALLY DEFERRED");
    check_steps("", &[(&format!("{sql}; DELETE FROM tree"), "")]);
}

#[test]
fn an_earlier_releases_cascade_precedes_restrict_at_the_same_depth() {
    let schema = "CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE projects (id int PRIMARY KEY REFERENCES orgs ON DELETE CASCADE);
        CREATE TABLE users (id int PRIMARY KEY REFERENCES orgs ON DELETE CASCADE);
        CREATE TABLE tasks (project int REFERENCES projects ON DELETE CASCADE, author int REFERENCES users ON DELETE RESTRICT);
        INSERT INTO orgs VALUES (1); INSERT INTO users VALUES (1); INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (1, 1)";
    check_steps(schema, &[("DELETE FROM orgs", "")]);
}

#[test]
fn the_nearer_of_two_actions_on_a_shared_column_runs_first() {
    let sql = "CREATE TABLE users (org int, id int, PRIMARY KEY (org, id));
        CREATE TABLE tasks (org int, board int, assignee int, FOREIGN KEY (org, assignee) REFERENCES users ON DELETE SET NULL);
        CREATE TABLE boards (org int, id int, PRIMARY KEY (org, id), FOREIGN KEY (org, id) REFERENCES users ON DELETE CASCADE);
        ALTER TABLE tasks ADD FOREIGN KEY (org, board) REFERENCES boards ON DELETE CASCADE;
        INSERT INTO users VALUES (1, 1); INSERT INTO boards VALUES (1, 1); INSERT INTO tasks VALUES (1, 1, 1)";
    check_steps(
        "",
        &[(sql, ""), ("DELETE FROM users; TABLE tasks", "NULL|1|NULL")],
    );
}

#[test]
fn a_trigger_can_move_a_child_through_an_update_action() {
    let sql = "CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE m (p int PRIMARY KEY REFERENCES p ON DELETE CASCADE);
        CREATE TABLE c (p int REFERENCES p ON DELETE RESTRICT REFERENCES m ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TRIGGER g BEFORE DELETE ON p BEGIN UPDATE m SET p = 2 WHERE p = old.id; END;
        INSERT INTO p VALUES (1), (2); INSERT INTO m VALUES (1); INSERT INTO c VALUES (1); DELETE FROM p WHERE id = 1; TABLE c";
    check_steps("", &[(sql, "2")]);
}

#[test]
fn a_postponed_check_leaves_the_cascade_between_the_same_tables() {
    let sql = "CREATE TABLE c (id int PRIMARY KEY, root int REFERENCES c ON DELETE RESTRICT, up int REFERENCES c ON DELETE CASCADE);
        INSERT INTO c VALUES (1, NULL, NULL), (2, NULL, 1); DELETE FROM c WHERE id = 1; TABLE c";
    check_steps("", &[(sql, "")]);
}
