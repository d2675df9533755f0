//! The catalog queries of psql and of drivers, as those clients send them.

use crate::database::{Database, check_cases};

/// `parent` has OID 16386 and `child` 16388.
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
            "SELECT n.nspname, c.relname, pg_catalog.pg_get_userbyid(c.relowner) FROM pg_catalog.pg_class c
             LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace LEFT JOIN pg_catalog.pg_am am ON am.oid = c.relam
             WHERE c.relkind IN ('r','p','') AND n.nspname !~ '^pg_toast' AND pg_catalog.pg_table_is_visible(c.oid) ORDER BY 1,2",
            "pg_temp|scratch|tenure; public|child|tenure; public|parent|tenure",
        ),
        (
            "SELECT c.oid FROM pg_catalog.pg_class c WHERE c.relname OPERATOR(pg_catalog.~) '^(child)$' COLLATE pg_catalog.default",
            "16388",
        ),
        (
            "SELECT c.relchecks, c.relkind, c.relhasindex, c.relhasrules, c.relhastriggers,
             CASE WHEN c.reloftype = 0 THEN '' ELSE c.reloftype::pg_catalog.regtype::pg_catalog.text END
             FROM pg_catalog.pg_class c WHERE c.oid = '16388'",
            "1|r|t|f|t|",
        ),
        (
            "SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), (SELECT pg_catalog.pg_get_expr(d.adbin, d.adrelid, true)
             FROM pg_catalog.pg_attrdef d WHERE d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.atthasdef), a.attnotnull
             FROM pg_catalog.pg_attribute a WHERE a.attrelid = '16388' AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum",
            "id|bigint|NULL|t; name|text|'x'::text|t; parent_id|integer|NULL|f",
        ),
        (
            "SELECT c2.relname, i.indisprimary, i.indisunique, pg_catalog.pg_get_indexdef(i.indexrelid, 0, true), contype
             FROM pg_catalog.pg_class c, pg_catalog.pg_class c2, pg_catalog.pg_index i
             LEFT JOIN pg_catalog.pg_constraint con ON (conrelid = i.indrelid AND conindid = i.indexrelid AND contype IN ('p','u','x'))
             WHERE c.oid = '16388' AND c.oid = i.indrelid AND i.indexrelid = c2.oid ORDER BY i.indisprimary DESC, c2.relname",
            "child_pkey|t|t|CREATE UNIQUE INDEX child_pkey ON child USING btree (id, name)|p; \
             child_lower|f|f|CREATE INDEX child_lower ON child USING btree (lower(name)) WHERE id > 1|NULL; \
             child_name_key|f|t|CREATE UNIQUE INDEX child_name_key ON child USING btree (name)|u",
        ),
        (
            "SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) FROM pg_catalog.pg_constraint r
             WHERE r.conrelid = '16388' AND r.contype = 'c'",
            "child_id_check|CHECK (id > 0)",
        ),
        (
            "SELECT conname, conrelid::pg_catalog.regclass AS ontable, pg_catalog.pg_get_constraintdef(oid, true) AS condef
             FROM pg_catalog.pg_constraint c WHERE confrelid IN (SELECT pg_catalog.pg_partition_ancestors('16386')
             UNION ALL VALUES ('16386'::pg_catalog.regclass)) AND contype = 'f' AND conparentid = 0",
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
        ("CREATE TABLE pg_class (a); SELECT count(*) FROM pg_class", "0"),
        ("SELECT * FROM pg_catalog.pg_proc", "42P01: relation \"pg_catalog.pg_proc\" does not exist"),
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
        // Django's queries, without the parts that are replaced.
        (
            "SELECT c.conname, array(SELECT attname FROM unnest(c.conkey) ... c.confkey[1])
             FROM pg_constraint AS c JOIN pg_class AS cl ON c.conrelid = cl.oid WHERE cl.relname = 'child' ORDER BY 1",
            "child_id_check|{id}|c|NULL; child_name_key|{name}|u|NULL; \
             child_parent_id_fkey|{parent_id}|f|parent.id; child_pkey|{id,name}|p|NULL",
        ),
        (
            "SELECT indexname, array_agg(attname ORDER BY arridx), ... attr.attnum = idx.key
             WHERE c2.relname = 'child_lower') s2 ... attoptions",
            "child_lower|{NULL}|f|f|{ASC}|btree|CREATE INDEX child_lower ON child USING btree (lower(name)) WHERE id > 1|NULL",
        ),
        (
            "SELECT a1.attname, c2.relname, a2.attname FROM pg_constraint con ... con.confkey[1] WHERE c1.relname = 'child'",
            "parent_id|parent|id",
        ),
        (
            "SELECT indexdef FROM pg_indexes WHERE tablename = 'parent'",
            "CREATE UNIQUE INDEX parent_pkey ON parent USING btree (id)",
        ),
        (
            "SELECT indkey, pg_get_expr(indpred, indrelid) FROM pg_index WHERE indrelid = CAST('child' AS regclass) ORDER BY 1",
            "0|id > 1; 1 2|NULL; 2|NULL",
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
#[should_panic(expected = "the definition omits the order of NULLs")]
fn known_issue_an_index_definition_has_its_order_of_nulls() {
    let sql =
        "CREATE INDEX i ON child (parent_id NULLS FIRST); SELECT pg_get_indexdef('i'::regclass)";
    let definition = Database::new(SCHEMA).run_script(sql).unwrap().rows;
    assert!(
        definition.contains("NULLS FIRST"),
        "the definition omits the order of NULLs"
    );
}
