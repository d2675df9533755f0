//! The catalog queries of psql and of drivers, as those clients send them.

use std::collections::HashSet;

use crate::database::{Database, check_cases};

/// `parent` has OID 16384 and `child` 16393.
const SCHEMA: &str = "
    CREATE TABLE parent (id INTEGER PRIMARY KEY);
    CREATE TABLE child (id bigint, name text NOT NULL UNIQUE DEFAULT 'x', parent_id int REFERENCES parent (id) ON DELETE CASCADE,
                        PRIMARY KEY (id, name), CHECK (id > 0));
    CREATE INDEX child_lower ON child (lower(name)) WHERE id > 1;
    CREATE VIEW names AS SELECT name FROM child;
    CREATE TEMP TABLE scratch (a)";

fn get_rows(sql: &str) -> String {
    Database::new(SCHEMA)
        .run_script(sql)
        .map_or_else(|error| error.to_string(), |result| result.rows)
}

#[test]
fn answers_psql() {
    let cases = [
        (
            "SELECT n.nspname, c.relname FROM pg_catalog.pg_class c
             LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_catalog.pg_am am ON am.oid = c.relam
             WHERE c.relkind IN ('r','p','') AND n.nspname <> 'pg_catalog' AND pg_catalog.pg_table_is_visible(c.oid) ORDER BY 1,2",
            "pg_temp_1|scratch; public|child; public|parent",
        ),
        (
            "SELECT c.oid FROM pg_catalog.pg_class c WHERE c.relname OPERATOR(pg_catalog.~) '^(child)$' COLLATE pg_catalog.default",
            "16393",
        ),
        (
            "SELECT c.relchecks, c.relkind, c.relhasindex, c.relhasrules, c.relhastriggers,
             CASE WHEN c.reloftype = 0 THEN '' ELSE c.reloftype::pg_catalog.regtype::pg_catalog.text END
             FROM pg_catalog.pg_class c WHERE c.oid = '16393'",
            "1|r|t|f|t|",
        ),
        (
            "SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), (SELECT pg_catalog.pg_get_expr(d.adbin, d.adrelid, true)
             FROM pg_catalog.pg_attrdef d WHERE d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.atthasdef), a.attnotnull
             FROM pg_catalog.pg_attribute a WHERE a.attrelid = '16393' AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum",
            "id|bigint|NULL|t; name|text|'x'::text|t; parent_id|integer|NULL|f",
        ),
        (
            "SELECT c2.relname, i.indisprimary, i.indisunique, pg_catalog.pg_get_indexdef(i.indexrelid, 0, true), contype
             FROM pg_catalog.pg_class c, pg_catalog.pg_class c2, pg_catalog.pg_index i
             LEFT JOIN pg_catalog.pg_constraint con ON (conrelid = i.indrelid AND conindid = i.indexrelid AND contype IN ('p','u','x'))
             WHERE c.oid = '16393' AND c.oid = i.indrelid AND i.indexrelid = c2.oid ORDER BY i.indisprimary DESC, c2.relname",
            "child_pkey|t|t|CREATE UNIQUE INDEX child_pkey ON child USING btree (id, name)|p; \
             child_lower|f|f|CREATE INDEX child_lower ON child USING btree (lower(name)) WHERE id > 1|NULL; \
             child_name_key|f|t|CREATE UNIQUE INDEX child_name_key ON child USING btree (name)|u",
        ),
        (
            "SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) FROM pg_catalog.pg_constraint r
             WHERE r.conrelid = '16393' AND r.contype = 'c'",
            "child_id_check|CHECK (id > 0)",
        ),
        (
            "SELECT conname, conrelid::pg_catalog.regclass AS ontable, pg_catalog.pg_get_constraintdef(oid, true) AS condef
             FROM pg_catalog.pg_constraint c WHERE confrelid IN (SELECT pg_catalog.pg_partition_ancestors('16384')
             UNION ALL VALUES ('16384'::pg_catalog.regclass)) AND contype = 'f' AND conparentid = 0",
            "child_parent_id_fkey|child|FOREIGN KEY (parent_id) REFERENCES parent(id) ON DELETE CASCADE",
        ),
        ("SELECT pol.polname, pol.polpermissive, array(select 1) FROM pg_catalog.pg_policy pol", ""),
    ];
    check_cases(&cases, get_rows);
}

#[test]
fn answers_drivers() {
    let cases = [
        ("SELECT substr(pg_catalog.version(), 1, 13)", "PostgreSQL 15"),
        (
            "select b.oid, b.typarray from pg_catalog.pg_type a left join pg_catalog.pg_type b on b.oid = a.typelem
             where a.typcategory = 'A' group by b.oid, b.typarray order by b.oid limit 2",
            "16|1000; 17|1001",
        ),
        ("SELECT typname, oid::regtype::text FROM pg_type t WHERE t.oid IN (to_regtype('hstore'), to_regtype('int4'))", "int4|integer"),
        (
            "SELECT pg_catalog.pg_class.relname FROM pg_catalog.pg_class JOIN pg_catalog.pg_namespace
             ON pg_catalog.pg_namespace.oid = pg_catalog.pg_class.relnamespace
             WHERE pg_catalog.pg_class.relname = 'names'::VARCHAR AND pg_catalog.pg_class.relkind = ANY (ARRAY['r'::VARCHAR, 'v'::VARCHAR])",
            "names",
        ),
        ("SELECT to_regclass('public.CHILD'), to_regclass('missing'), 'pg_class'::regclass", "child|NULL|pg_class"),
        ("WITH t AS (SELECT tablename FROM pg_tables WHERE schemaname = 'public') SELECT count(*) FROM t", "2"),
        ("SELECT table_type FROM information_schema.tables WHERE table_name = 'names'", "VIEW"),
        ("SELECT data_type, is_nullable FROM information_schema.columns WHERE table_name = 'parent'", "integer|NO"),
        ("SELECT * FROM pg_catalog.pg_stat_wal", "42P01: relation \"pg_catalog.pg_stat_wal\" does not exist"),
    ];
    check_cases(&cases, get_rows);
}

#[test]
fn lists_keys_and_indexes() {
    let cases = [
        (
            "SELECT constraint_type, column_name FROM information_schema.table_constraints
             JOIN information_schema.key_column_usage k USING (constraint_name)
             WHERE k.table_name = 'child' ORDER BY 1, ordinal_position",
            "FOREIGN KEY|parent_id; PRIMARY KEY|id; PRIMARY KEY|name; UNIQUE|name",
        ),
        (
            "SELECT indexdef FROM pg_indexes WHERE tablename = 'parent'",
            "CREATE UNIQUE INDEX parent_pkey ON public.parent USING btree (id)",
        ),
        (
            "SELECT indkey, pg_get_expr(indpred, indrelid) FROM pg_index WHERE indrelid = CAST('child' AS regclass) ORDER BY 1",
            "0|(id > 1); 1 2|NULL; 2|NULL",
        ),
    ];
    check_cases(&cases, get_rows);
}

#[test]
fn the_catalogs_char_type_reads_an_octal_escape() {
    assert_eq!(
        get_rows(r#"SELECT '\101'::"char", '\000'::"char", '\10'::"char""#),
        r"A||\"
    );
}

#[test]
fn an_index_definition_has_its_order_of_nulls() {
    assert_eq!(
        get_rows(
            "CREATE INDEX i ON child (parent_id NULLS FIRST); SELECT pg_get_indexdef('i'::regclass)"
        ),
        "CREATE INDEX i ON public.child USING btree (parent_id NULLS FIRST)"
    );
}

#[test]
fn every_catalog_relation_can_be_read() {
    let database = Database::new(SCHEMA);
    let names = database
        .run_script("SELECT oid::regclass FROM pg_class WHERE oid < 16384")
        .unwrap()
        .rows;
    assert!(names.split("; ").count() > 90);
    for name in names.split("; ") {
        let columns = database
            .run_script(&format!("SELECT * FROM {name} LIMIT 0"))
            .expect(name)
            .columns;
        let counts = Vec::from_iter(
            columns
                .iter()
                .map(|column| format!("count(\"{}\")", column.name)),
        );
        database
            .run_script(&format!("SELECT {} FROM {name}", counts.join(", ")))
            .expect(name);
    }
}

#[test]
fn no_definition_changes_the_oid_of_another_object() {
    const LIST_OIDS: &str =
        "SELECT oid FROM pg_class WHERE relnamespace = 2200 UNION ALL SELECT oid FROM pg_constraint
        UNION ALL SELECT oid FROM pg_attrdef UNION ALL SELECT oid FROM pg_namespace";
    let database = Database::new(&format!("CREATE TABLE first (a int); {SCHEMA}"));
    let list_oids = || {
        Vec::from_iter(
            database
                .run_script(LIST_OIDS)
                .unwrap()
                .rows
                .split("; ")
                .map(str::to_owned),
        )
    };
    let mut seen_oids = HashSet::<_>::from_iter(list_oids());
    for (sql, added_count, dropped_count) in [
        ("CREATE TABLE later (id int PRIMARY KEY)", 3, 0),
        ("CREATE INDEX ON parent (id); CREATE SCHEMA app", 2, 0),
        ("VACUUM", 0, 0),
        ("DROP TABLE first", 0, 1),
        ("CREATE TABLE first (a int)", 1, 0),
        (
            "ALTER TABLE child RENAME TO renamed; CREATE TABLE child (a int)",
            1,
            0,
        ),
        ("ALTER TABLE renamed ALTER parent_id TYPE smallint", 0, 0),
        ("TRUNCATE parent CASCADE; VACUUM", 0, 0),
        (
            "CREATE OR REPLACE VIEW names AS SELECT name, id FROM renamed",
            0,
            0,
        ),
        (
            "ALTER TABLE later DROP CONSTRAINT later_pkey, ADD CHECK (id > 0)",
            1,
            2,
        ),
    ] {
        let old_oids = list_oids();
        database.run_script(sql).expect(sql);
        let new_oids = list_oids();
        assert_eq!(
            old_oids
                .iter()
                .filter(|oid| !new_oids.contains(oid))
                .count(),
            dropped_count,
            "{sql}"
        );
        assert_eq!(
            new_oids.len() + dropped_count,
            old_oids.len() + added_count,
            "{sql}"
        );
        assert_eq!(
            new_oids
                .into_iter()
                .filter(|oid| seen_oids.insert(oid.clone()))
                .count(),
            added_count,
            "{sql}"
        );
        let result = database
            .run_script("SELECT 'later'::regclass::oid, id FROM (SELECT) s LEFT JOIN later ON true")
            .unwrap();
        assert_eq!(
            result.rows,
            format!("{}|NULL", result.columns[1].origin.table_oid),
            "{sql}"
        );
    }
}

#[test]
fn exhausted_oids_are_assigned_again_and_keep_their_comments() {
    let database = Database::new("CREATE TABLE t (a int); COMMENT ON COLUMN t.a IS 'kept'");
    database
        .connection
        .execute_batch("UPDATE sqlite_tenure_catalog SET oid = oid + 1900000000")
        .unwrap();
    let sql =
        "ALTER TABLE t ADD b int; SELECT 't'::regclass::oid, col_description('t'::regclass, 1)";
    assert_eq!(database.run_script(sql).unwrap().rows, "16384|kept");
}

#[test]
fn a_client_cannot_reach_the_internal_tables() {
    let cases = [
        (
            "SELECT count(*) FROM sqlite_schema WHERE name LIKE '%tenure%'",
            "0",
        ),
        (
            "DELETE FROM sqlite_tenure_catalog",
            "42P01: relation \"sqlite_tenure_catalog\" does not exist",
        ),
        (
            "DROP TABLE sqlite_tenure_catalog",
            "42P01: table \"sqlite_tenure_catalog\" does not exist",
        ),
        (
            "TABLE sqlite_tenure_rows",
            "42P01: relation \"sqlite_tenure_rows\" does not exist",
        ),
    ];
    check_cases(&cases, |sql| get_rows(&format!("DROP VIEW names; {sql}")));
}

#[test]
fn extensions_and_schemas_have_comments() {
    let sql = r#"CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA public;
        CREATE EXTENSION pgcrypto; DROP EXTENSION pgcrypto; COMMENT ON EXTENSION "uuid-ossp" IS 'a';
        CREATE SCHEMA app; COMMENT ON SCHEMA app IS 'b'; COMMENT ON SCHEMA public IS 'c';
        SELECT extname, obj_description(oid), obj_description('app'::regnamespace), obj_description(2200) FROM pg_extension"#;
    assert_eq!(get_rows(sql), "uuid-ossp|a|b|c");
}

#[test]
fn a_name_never_changes_its_relation() {
    let cases = [
        (
            "CREATE TABLE a (n int); CREATE VIEW v AS SELECT 'a'::regclass::oid; ALTER TABLE a RENAME TO b",
            "2BP01: cannot drop or rename public.a because a regclass literal of view \"v\" names it",
        ),
        (
            "CREATE TABLE pg_class (n int)",
            "0A000: a relation with the name of pg_catalog.pg_class is not supported",
        ),
    ];
    check_cases(&cases, get_rows);
}
