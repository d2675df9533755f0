//! The fields from which an application learns which constraint a row has violated.

use crate::support::*;

/// Returns the schema, table and constraint of each statement's error.
async fn list_violations(setup: &str, statements: &[&str]) -> Vec<String> {
    let ([mut client], mut violations) = (Fixture::create(setup).await.connect(), Vec::new());
    for sql in statements {
        let error = client.try_query(sql).await.unwrap_err();
        assert!(error.state.as_str().starts_with("23"), "{sql}: {error}");
        let fields = &error.diagnostics;
        let names = [&fields.schema, &fields.table, &fields.constraint];
        violations.push(names.map(|it| it.as_deref().unwrap_or("-")).join(" "));
    }
    violations
}

/// PostgreSQL tests indexes in the order of their creation, and checks in that of their names.
#[tokio::test]
async fn row_with_several_violations_reports_the_first() {
    let setup = "CREATE TABLE t (a text PRIMARY KEY, b text UNIQUE, c text UNIQUE, n int,
        CONSTRAINT second CHECK (n > 0), CONSTRAINT first CHECK (n > 1));; INSERT INTO t VALUES ('x', 'x', 'x')";
    let statements = [
        "INSERT INTO t VALUES ('x', 'x', 'x')",
        "INSERT INTO t VALUES ('y', 'x', 'x')",
        "INSERT INTO t VALUES ('y', 'y', 'y', 0)",
    ];
    let expected = ["public t t_pkey", "public t t_b_key", "public t first"];
    assert_outcomes_equal(&list_violations(setup, &statements).await, &expected);
}

#[tokio::test]
async fn violation_of_a_copy_a_domain_or_a_new_constraint_has_its_fields() {
    let setup = "CREATE DOMAIN positive AS int CHECK (VALUE > 0);; CREATE TABLE parent (id int PRIMARY KEY);;
        CREATE TABLE t (n positive, id int REFERENCES parent);; INSERT INTO t VALUES (1), (1)";
    let (statements, expected): (Vec<_>, Vec<_>) = [
        ("COPY t(id) FROM STDIN 1", "public t t_id_fkey"),
        ("INSERT INTO t VALUES (0)", "public - positive_check"),
        ("CREATE UNIQUE INDEX ON t (n)", "public t t_n_idx"),
        ("ALTER TABLE t ADD CHECK (n > 1)", "public t t_n_check"),
        (
            "ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES parent",
            "public t t_n_fkey",
        ),
    ]
    .into_iter()
    .unzip();
    assert_outcomes_equal(&list_violations(setup, &statements).await, &expected);
}

#[tokio::test]
async fn every_kind_of_write_reports_the_oldest_violated_index() {
    let setup = "CREATE TABLE t (a text UNIQUE, b text PRIMARY KEY, c text, d text, e text);;
        CREATE UNIQUE INDEX older ON t (d);; ALTER TABLE t ADD UNIQUE (c);; CREATE UNIQUE INDEX newer ON t (e);;
        INSERT INTO t VALUES ('x', 'x', 'x', 'x', 'x'), ('y', 'y', 'y', 'y', 'y')";
    let (statements, expected): (Vec<_>, Vec<_>) = [
        ("INSERT INTO t SELECT * FROM t", "public t t_pkey"),
        ("UPDATE t SET a = 'x', c = 'x'", "public t t_a_key"),
        ("UPDATE t SET c = 'x', d = 'x', e = 'x'", "public t older"),
        (
            "INSERT INTO t VALUES ('z', 'z', 'x', 'z', 'x') ON CONFLICT (a) DO NOTHING",
            "public t t_c_key",
        ),
    ]
    .into_iter()
    .unzip();
    assert_outcomes_equal(&list_violations(setup, &statements).await, &expected);
}

#[tokio::test]
async fn deferred_key_and_new_not_null_have_their_fields() {
    let setup = "CREATE SCHEMA shop;; CREATE DOMAIN shop.code AS text NOT NULL;;
        CREATE TABLE shop.t (id int PRIMARY KEY, parent_id int REFERENCES shop.t INITIALLY DEFERRED);; INSERT INTO shop.t VALUES (1)";
    let (statements, expected): (Vec<_>, Vec<_>) = [
        (
            "INSERT INTO shop.t VALUES (2, 3)",
            "shop t t_parent_id_fkey",
        ),
        (
            "ALTER TABLE shop.t ALTER parent_id SET NOT NULL",
            "shop t -",
        ),
        ("SELECT NULL::shop.code", "shop - -"),
    ]
    .into_iter()
    .unzip();
    assert_outcomes_equal(&list_violations(setup, &statements).await, &expected);
}

#[tokio::test]
async fn changed_domain_or_type_reports_the_table() {
    let setup = "CREATE DOMAIN amount AS int;; CREATE TABLE t (n amount, code text UNIQUE);; INSERT INTO t VALUES (0, '1'), (NULL, '01')";
    let (statements, expected): (Vec<_>, Vec<_>) = [
        (
            "ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
            "public t amount_check",
        ),
        ("ALTER DOMAIN amount SET NOT NULL", "public t -"),
        (
            "ALTER TABLE t ALTER code TYPE int USING code::int",
            "public t t_code_key",
        ),
    ]
    .into_iter()
    .unzip();
    assert_outcomes_equal(&list_violations(setup, &statements).await, &expected);
}

#[tokio::test]
async fn violation_of_a_domain_names_its_data_type() {
    let setup =
        "CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0);; CREATE TABLE t (n positive)";
    let [mut client] = Fixture::create(setup).await.connect();
    for sql in [
        "INSERT INTO t VALUES (0)",
        "INSERT INTO t VALUES (NULL)",
        "SELECT 0::positive",
    ] {
        let error = client.try_query(sql).await.unwrap_err();
        assert_eq!(
            error.diagnostics.data_type.as_deref(),
            Some("positive"),
            "{sql}"
        );
    }
}
