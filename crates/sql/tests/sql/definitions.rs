//! Definitions in SQLite's own syntax, legacy objects, and the plans that keys and indexes allow.
//!
//! The root suite `postgres` compares the definitions that PostgreSQL also has with PostgreSQL itself.

use crate::database::{Database, check_cases};

/// Runs the statements in order. Each expects its rows, or a SQLSTATE.
#[track_caller]
pub fn check_steps(legacy_schema: &str, steps: &[(&str, &str)]) {
    let database = Database::new("");
    database.connection.execute_batch(legacy_schema).unwrap();
    check_cases(steps, |sql| get_outcome(&database, sql));
    assert_eq!(get_outcome(&database, "PRAGMA integrity_check"), "ok");
}

pub fn get_outcome(database: &Database, sql: &str) -> String {
    let result = database
        .run_script(sql)
        .inspect_err(|error| println!("{sql}: {error}"));
    result.map_or_else(|error| error.state.to_string(), |result| result.rows)
}

/// Later releases must read this text.
#[test]
fn the_stored_text_has_markers() {
    let expected = r#"CREATE TABLE "t" /*tenure {}*/ (
  "id" /*tenure {"type":"bigint","identity":"serial","sequence":{"name":"t_id_seq"}}*/ INTEGER NOT NULL CONSTRAINT tenure_type CHECK (pg_check("id", 20, -1)),
  "price" /*tenure {"type":"numeric(5,2)"}*/ numeric TEXT(5, 2) COLLATE decimal DEFAULT /*tenure {"source":"1"}*/ '1.00' CONSTRAINT tenure_type CHECK (pg_check("price", 1700, 327686)),
  CONSTRAINT "t_pkey" PRIMARY KEY ("id" AUTOINCREMENT)
); CREATE UNIQUE INDEX "t_price_key" /*tenure {"constraint":"unique"}*/ ON "t" ("price")"#;
    check_steps(
        "",
        &[
            (
                "CREATE TABLE t (id bigserial PRIMARY KEY, price numeric(5, 2) DEFAULT 1); ALTER TABLE t ADD UNIQUE (price)",
                "",
            ),
            (
                "SELECT sql FROM sqlite_schema WHERE tbl_name = 't'",
                expected,
            ),
            (
                r#"CREATE TABLE u (a /*tenure {"type":"text"}*/ int); INSERT INTO u VALUES ('x')"#,
                "22P02",
            ),
        ],
    );
}

#[test]
fn keys_and_indexes_serve_lookups_and_ordered_scans() {
    let database = Database::new(
        "CREATE TABLE t (id bigint PRIMARY KEY, owner int, at timestamp, price numeric, email text, active boolean);
         CREATE INDEX by_time ON t (at);
         CREATE INDEX by_owner ON t (owner, at DESC);
         CREATE INDEX by_price ON t (price);
         CREATE INDEX by_double ON t ((price * 2));
         CREATE UNIQUE INDEX by_email ON t (lower(email)) WHERE active = 't'",
    );
    let cases = [
        ("WHERE id = 1", "SEARCH USING INTEGER PRIMARY KEY (rowid=?)"),
        (
            "WHERE id > $1 ORDER BY id DESC",
            "SEARCH USING INTEGER PRIMARY KEY (rowid>?)",
        ),
        ("ORDER BY at LIMIT 1", "SCAN USING INDEX by_time"),
        ("ORDER BY at DESC LIMIT 1", "SCAN USING INDEX by_time"),
        (
            "ORDER BY at DESC, id DESC LIMIT 1",
            "SCAN USING INDEX by_time",
        ),
        (
            "WHERE owner = 1 ORDER BY at DESC",
            "SEARCH USING INDEX by_owner (owner=?)",
        ),
        (
            "WHERE owner = 1 ORDER BY at",
            "SEARCH USING INDEX by_owner (owner=?)",
        ),
        (
            "WHERE price > 9 ORDER BY price",
            "SEARCH USING INDEX by_price (price>?)",
        ),
        (
            "WHERE price * 2 = 9",
            "SEARCH USING INDEX by_double (<expr>=?)",
        ),
        (
            "WHERE lower(email) = $1 AND active = true",
            "SEARCH USING INDEX by_email (<expr>=?)",
        ),
    ];
    check_cases(&cases, |clauses| {
        let plan = get_outcome(
            &database,
            &format!("EXPLAIN QUERY PLAN SELECT * FROM t {clauses}"),
        );
        // A step's second word is the table's alias.
        let steps = plan.split("; ").map(|row| {
            let words = Vec::from_iter(row.rsplit('|').next().unwrap().splitn(3, ' '));
            format!("{} {}", words[0], words[words.len() - 1])
        });
        Vec::from_iter(steps).join("; ")
    });
}

#[test]
fn sqlite_syntax_keeps_its_meaning() {
    check_steps(
        "",
        &[
            (
                "CREATE TABLE a (id INTEGER PRIMARY KEY AUTOINCREMENT, x, big UNSIGNED BIG INT, name NVARCHAR(2) COLLATE NOCASE UNIQUE ON CONFLICT REPLACE, n int NOT NULL ON CONFLICT IGNORE DEFAULT 0, twice AS (big * 2))",
                "",
            ),
            (
                "INSERT INTO a (x, big, name) VALUES (1, 1, 'abc'), ('x', 5000000000, 'ABC'); INSERT INTO a (n) VALUES (NULL)",
                "",
            ),
            (
                "ALTER TABLE a ALTER n TYPE smallint; INSERT INTO a (n) VALUES (NULL); SELECT * FROM a",
                "2|x|5000000000|ABC|0|10000000000",
            ),
            (
                "CREATE TABLE b (k text PRIMARY KEY, n integer, x any) STRICT, WITHOUT ROWID; INSERT INTO b VALUES ('k', '1', '1')",
                "",
            ),
            (
                "ALTER TABLE b ADD c int DEFAULT 1 + 1; SELECT typeof(x), c FROM b",
                "text|2",
            ),
            ("CREATE TABLE c (k text PRIMARY KEY AUTOINCREMENT)", "42000"),
            ("CREATE TABLE c (a int, \"A\" int)", "0A000"),
            ("CREATE TABLE \"A\" (a int)", "0A000"),
            ("CREATE TABLE c (a int UNIQUE DEFERRABLE)", "0A000"),
            (
                "CREATE VIRTUAL TABLE Docs USING fts5(Body); INSERT INTO docs VALUES ('a b'); SELECT body FROM docs WHERE docs MATCH 'b'",
                "a b",
            ),
            ("ALTER TABLE docs ADD c int", "42809"),
            (
                "ALTER TABLE docs RENAME TO pages; TRUNCATE pages; SELECT count(*) FROM pages",
                "0",
            ),
            (
                "DROP TABLE pages; REINDEX; REINDEX TABLE a; ANALYZE a, main.b; VACUUM",
                "",
            ),
        ],
    );
}

#[test]
fn analyze_changes_no_schema() {
    let database = Database::new("CREATE TABLE t (a int UNIQUE)");
    let version = get_outcome(&database, "PRAGMA schema_version");
    database.run_script("ANALYZE t; ANALYZE").unwrap();
    assert_eq!(get_outcome(&database, "PRAGMA schema_version"), version);
}

#[test]
fn sqlites_procedure_for_rebuilding_a_table_works() {
    check_steps(
        "",
        &[
            (
                "PRAGMA foreign_keys = OFF; CREATE TABLE c (p_id int REFERENCES p ON DELETE CASCADE); CREATE TABLE p (id int PRIMARY KEY)",
                "",
            ),
            (
                "INSERT INTO c VALUES (1); CREATE TABLE q (id bigint PRIMARY KEY); INSERT INTO q VALUES (1)",
                "",
            ),
            (
                "DROP TABLE p; ALTER TABLE q RENAME TO p; PRAGMA foreign_keys = ON; SELECT * FROM c",
                "1",
            ),
            ("DELETE FROM p; SELECT count(*) FROM c", "0"),
        ],
    );
}

#[test]
fn a_trigger_converts_and_checks_what_it_writes() {
    check_steps("", &[
        ("CREATE TABLE t (id int PRIMARY KEY, active boolean, note text, n int); CREATE TABLE log (price numeric(4, 2), at timestamp, note varchar(2))", ""),
        ("CREATE TEMP TABLE log (other text)", ""),
        ("CREATE TRIGGER g AFTER UPDATE OF note ON t FOR EACH ROW WHEN new.active = 't' BEGIN
            SELECT RAISE(ABORT, 'no') WHERE new.note LIKE 'X%';
            INSERT INTO log VALUES (new.id / 3.0, '2024-05-06', new.note);
          END; DROP TABLE log", ""),
        ("INSERT INTO t VALUES (1, true, '', 1); UPDATE t SET note = 'x'; SELECT * FROM log", "0.33|2024-05-06 00:00:00|x"),
        ("UPDATE t SET note = 'X'", "P0001"),
        ("UPDATE t SET note = 'long'", "22001"),
        ("ALTER TABLE t DROP active", "2BP01"),
        ("ALTER TABLE log ALTER price TYPE int", "0A000"),
        ("ALTER TABLE t ALTER n TYPE text; SELECT count(*) FROM log", "1"),
        ("UPDATE t SET note = 'y'; SELECT count(*) FROM log", "2"),
        ("CREATE VIEW v AS SELECT id FROM t; CREATE TRIGGER i INSTEAD OF INSERT ON v BEGIN INSERT INTO t (id) VALUES (new.id); END", ""),
        ("CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE id > 1; INSERT INTO v VALUES (1.5); SELECT * FROM v", "2"),
        ("CREATE TRIGGER h AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()", "42883"),
        ("DROP TRIGGER G; DROP TRIGGER g", "42704"),
    ]);
}

#[test]
fn a_legacy_trigger_cannot_store_a_value_that_does_not_fit() {
    let cases = [
        ("integer|'abc'", "22P02"),
        ("integer|3.3", "42804"),
        ("integer|'7'", "7"),
        ("smallint|40000", "22003"),
        ("boolean|2", "22P02"),
        ("varchar(2)|'abc'", "22001"),
        ("numeric(4, 2)|1.234", "42804"),
        ("timestamp|'2024-05-06'", "42804"),
        ("timestamp|datetime('2024-05-06')", "2024-05-06 00:00:00"),
        ("uuid|'x'", "22P02"),
        ("jsonb|'{'", "22P02"),
        ("bytea|'text'", "42804"),
    ];
    check_cases(&cases, |case| {
        let (type_name, value) = case.split_once('|').unwrap();
        let database = Database::new(&format!("CREATE TABLE target (c {type_name})"));
        let sql = format!(
            "CREATE TABLE t (a); CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO target VALUES ({value}); END"
        );
        database.connection.execute_batch(&sql).unwrap();
        get_outcome(&database, "INSERT INTO t VALUES (1); SELECT * FROM target")
    });
}

#[test]
fn an_altered_legacy_table_keeps_its_meaning() {
    const DESCRIPTION_QUERIES: [&str; 4] = [
        "SELECT name, \"notnull\", pk, hidden FROM pragma_table_xinfo('t')",
        "SELECT i.name, i.origin, k.name, k.coll, k.\"desc\" FROM pragma_index_list('t') i, pragma_index_xinfo(i.name) k ORDER BY 1, k.seqno",
        "SELECT * FROM pragma_foreign_key_list('t')",
        "SELECT * FROM t",
    ];
    for body in [
        "(a INTEGER PRIMARY KEY DESC DEFAULT 5, b DEFAULT abc, c DEFAULT \"x y\", d DEFAULT -1.5 NOT NULL, e DEFAULT x'00')",
        "('a' \"INTEGER\" CONSTRAINT k PRIMARY KEY ASC ON CONFLICT FAIL AUTOINCREMENT, [b c] VARYING CHARACTER(-1, +2) NULL DEFAULT (1 / 0))",
        "(`a` text UNIQUE COLLATE nocase DEFAULT 'x', b REFERENCES t (a) ON INSERT CASCADE MATCH FULL NOT DEFERRABLE, c AS (a || 1) STORED)",
        "(a DEFAULT 1, b DEFAULT 2, -- A\r comment.\n /* Not /* nested. */ UNIQUE (b COLLATE RTRIM DESC) PRIMARY KEY ('a', b) CHECK (a) ON CONFLICT FAIL) WITHOUT ROWID",
        "(key int DEFAULT true, like numeric(2) DEFAULT 1.234, exclude, end, CONSTRAINT unused)",
    ] {
        let database = Database::new("");
        let sql = format!("CREATE TABLE T {body}; INSERT INTO t DEFAULT VALUES");
        database.connection.execute_batch(&sql).unwrap();
        let describe_table =
            || DESCRIPTION_QUERIES.map(|sql| database.run_script(sql).unwrap().rows);
        let expected = describe_table();
        // The first edits the stored text, and the second rebuilds the table.
        for default in ["1", "abs(1)"] {
            let sql = format!(
                "ALTER TABLE t ADD z int DEFAULT {default}; ALTER TABLE t DROP z; PRAGMA integrity_check"
            );
            assert_eq!(get_outcome(&database, &sql), "ok", "{body}");
            assert_eq!(describe_table(), expected, "{body}");
        }
    }
}

#[test]
fn legacy_objects_have_dependencies_and_can_be_given_new_types() {
    let schema = "CREATE TABLE P (Id INTEGER NOT NULL, Price numeric, At datetime DEFAULT CURRENT_TIMESTAMP, N int CHECK (N / 2));
        CREATE UNIQUE INDEX P_pkey ON P (Id);
        CREATE TABLE C (p_id REFERENCES [p] (id) ON DELETE CASCADE);
        CREATE VIEW V AS SELECT n FROM c, `p`;
        INSERT INTO P VALUES (1, 0.1 + 0.2, '2024-05-06', 2)";
    check_steps(
        schema,
        &[
            ("DROP TABLE c", "2BP01"),
            ("DROP INDEX p_pkey", "2BP01"),
            ("ALTER TABLE p DROP n", "2BP01"),
            (
                "CREATE TABLE d (p_id int REFERENCES \"p\"); INSERT INTO d VALUES (1), (2)",
                "23503",
            ),
            (
                "ALTER TABLE p ALTER price TYPE numeric(4, 2), ALTER at TYPE timestamp, ALTER id TYPE integer",
                "",
            ),
            ("SELECT price FROM p WHERE at = '2024-05-06'", "0.30"),
            ("INSERT INTO p (id) VALUES (5000000000)", "22003"),
            ("DROP VIEW v; ALTER TABLE p ALTER n TYPE numeric", "0A000"),
            (
                "ALTER TABLE p DROP CONSTRAINT p_n_check, ALTER n TYPE numeric; DROP TABLE p",
                "2BP01",
            ),
        ],
    );
}

#[test]
fn a_legacy_table_outside_the_grammar_stays_usable() {
    check_steps(
        "CREATE TABLE t (a array[1], b int)",
        &[
            ("INSERT INTO t VALUES (1, '2'); SELECT * FROM t", "1|2"),
            (
                "SELECT column_name FROM information_schema.columns WHERE table_schema = 'public'",
                "a; b",
            ),
        ],
    );
}

#[test]
fn a_legacy_view_keeps_the_types_that_were_inferred_for_it() {
    let cases = [
        (
            "SELECT name, count(*), sum(n), avg(n), max(at), n / 2.0, n > 1 FROM t",
            "text int8 int8 float8 timestamp float8 bool",
        ),
        (
            "SELECT sum(price), coalesce(at, 'infinity'), CASE WHEN n THEN 1 END, name || 1, CAST(name AS INT) FROM t WHERE n",
            "numeric timestamp int8 text int8",
        ),
        (
            "SELECT tenure_cast(name, 'int4'), json_extract(name, '$'), iif(n, 1, 'x'), (SELECT min(price) FROM t), rowid FROM t",
            "int4 ? ? numeric int8",
        ),
        (
            "SELECT * FROM (SELECT n, -n AS m FROM t) JOIN (SELECT n, round(n) FROM t) USING (n)",
            "int8 int8 float8",
        ),
        (
            "WITH RECURSIVE r (x) AS (SELECT 1 UNION ALL SELECT x + 0.5 FROM r WHERE x < 2) SELECT r.* FROM r",
            "float8",
        ),
        (
            "SELECT length(NAME), substr(name, 2), trim(name), n IN (1), CURRENT_DATE FROM T",
            "int8 text text bool date",
        ),
    ];
    check_cases(&cases, |query| {
        let database = Database::new("");
        let sql = format!(
            "CREATE TABLE t (name varchar(9), n int, price numeric, at datetime); CREATE VIEW v AS {query}; CREATE VIEW w AS SELECT * FROM v"
        );
        database.connection.execute_batch(&sql).unwrap();
        let columns = database.run_script("SELECT * FROM w").unwrap().columns;
        database
            .get_type_names(columns.iter().map(|column| column.type_oid))
            .join(" ")
    });
}

#[test]
fn names_in_brackets_and_backticks_match_in_any_case() {
    #[rustfmt::skip]
    let steps = [
        ("CREATE TABLE Artist (ArtistId int PRIMARY KEY, \"Name\" text)", ""),
        ("CREATE TABLE [Album] ([AlbumId] INTEGER NOT NULL, `Title` NVARCHAR(160), [ArtistId] INTEGER,
          CONSTRAINT [PK_Album] PRIMARY KEY (albumid),
          CONSTRAINT [FK_Artist] FOREIGN KEY (ArtistId) REFERENCES [Artist] ([ArtistId]))", ""),
        ("CREATE INDEX [IFK_Artist] ON album (ARTISTID)", ""),
        ("INSERT INTO [Artist] ([ArtistId], `NAME`) VALUES (1, 'a')", ""),
        ("INSERT INTO Album (Title, ArtistId) VALUES ('t', 1) RETURNING Album.AlbumId", "1"),
        ("SELECT \"TITLE\" FROM \"album\" [A] JOIN artist USING ([ARTISTID]) WHERE a.albumid = 1", "t"),
        ("SELECT name FROM pragma_table_info('album')", "AlbumId; Title; ArtistId"),
        ("SELECT to_regclass('album')", "\"Album\""),
        ("WITH [C] ([X]) AS (SELECT 1) SELECT c.x AS [Total] FROM c ORDER BY total", "1"),
        ("CREATE VIEW [Titles] AS SELECT title, 1 AS [One], 2 AS \"Two\" FROM album", ""),
        ("SELECT title || one FROM titles", "t1"),
        ("SELECT two FROM titles", "42703"),
        ("SELECT name FROM artist", "42703"),
        // An inner column takes precedence over an outer one in any case.
        ("SELECT (SELECT title FROM album) FROM (SELECT 'outer' AS title) o", "t"),
        ("CREATE TABLE IF NOT EXISTS ALBUM (a int); CREATE TABLE IF NOT EXISTS [ARTIST] (a int)", ""),
        ("DROP VIEW titles; DROP INDEX ifk_artist; ALTER TABLE album DROP CONSTRAINT fk_artist", ""),
        ("ALTER TABLE album ALTER title TYPE char(1), DROP artistid; SELECT title FROM album", "t"),
        ("ALTER TABLE artist RENAME TO [Band]; ALTER TABLE band RENAME [name] TO [Label]", ""),
        ("SELECT label FROM band", "a"),
        ("ALTER TABLE band RENAME TO \"Group\"; SELECT * FROM \"group\"", "42P01"),
        ("DROP TABLE IF EXISTS album, [GROUP]; SELECT count(*) FROM sqlite_schema", "0"),
    ];
    check_steps("", &steps);
}

#[test]
fn a_definition_accepts_display_widths_and_a_quoted_default() {
    #[rustfmt::skip]
    let steps = [
        ("CREATE TABLE t (a int(11), b float(10, 2), c text(1) DEFAULT \"new\" NOT NULL)", ""),
        ("INSERT INTO t (a, b) VALUES (1, 0.125) RETURNING c || a + b", "new1.125"),
        ("CREATE TABLE u (a varchar(1, 2))", "42601"),
    ];
    check_steps("", &steps);
}

#[test]
fn truncate_runs_no_trigger() {
    #[rustfmt::skip]
    let steps = [
        ("CREATE TABLE t (a int); CREATE TABLE log (a int); INSERT INTO t VALUES (1)", ""),
        ("CREATE TRIGGER r AFTER DELETE ON t BEGIN INSERT INTO log VALUES (old.a); END", ""),
        ("CREATE TEMP TRIGGER s BEFORE DELETE ON t BEGIN INSERT INTO log VALUES (-old.a); END", ""),
        ("TRUNCATE t; SELECT count(*) FROM log", "0"),
        ("INSERT INTO t VALUES (2); DELETE FROM t; SELECT a FROM log ORDER BY a", "-2; 2"),
    ];
    check_steps("", &steps);
}

#[test]
fn new_objects_take_names_and_values_from_legacy_tables() {
    let legacy_schema = r#"CREATE TABLE Old (Name text, j jsonb, at timestamp);
        CREATE UNIQUE INDEX by_name ON Old (lower(Name));
        INSERT INTO Old VALUES ('a', '{"b":1,"a":2}', '2024-05-06T07:08:09')"#;
    #[rustfmt::skip]
    let steps = [
        ("CREATE VIEW v AS SELECT Name FROM Old; SELECT Name FROM v", "a"),
        ("CREATE TABLE c AS SELECT * FROM Old; SELECT Name FROM c", "a"),
        ("CREATE TABLE t (j jsonb, at timestamp); INSERT INTO t SELECT j, at FROM Old RETURNING j", r#"{"a": 2, "b": 1}"#),
        ("UPDATE t SET j = o.j, at = (SELECT at FROM Old) FROM Old o RETURNING t.at", "2024-05-06 07:08:09"),
        ("INSERT INTO Old VALUES ('A') ON CONFLICT ((lower(Name))) DO NOTHING; SELECT Name FROM Old", "a"),
    ];
    check_steps(legacy_schema, &steps);
}

#[test]
fn a_cascade_cannot_copy_padding_into_text() {
    #[rustfmt::skip]
    let steps = [
        ("CREATE TABLE p (code char(3) PRIMARY KEY)", ""),
        ("CREATE TABLE c (code text REFERENCES p ON UPDATE CASCADE)", ""),
        ("CREATE TABLE d (code char(3) REFERENCES p ON UPDATE CASCADE)", ""),
        ("INSERT INTO p VALUES ('abc'); INSERT INTO c VALUES ('abc'); INSERT INTO d VALUES ('abc')", ""),
        ("UPDATE p SET code = 'x'", "0A000"),
        ("DROP TABLE c; ALTER TABLE d ALTER code TYPE text", ""),
        ("UPDATE p SET code = 'x'", "0A000"),
        ("UPDATE p SET code = 'xyz'", ""),
    ];
    check_steps("", &steps);
}

#[test]
fn validate_constraint_finds_an_orphan() {
    #[rustfmt::skip]
    let steps = [
        ("CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (p int CONSTRAINT k REFERENCES p)", ""),
        ("PRAGMA foreign_keys = OFF", ""),
        ("INSERT INTO c VALUES (1)", ""),
        ("ALTER TABLE c VALIDATE CONSTRAINT k", "23503"),
    ];
    check_steps("", &steps);
}

#[test]
fn a_stored_query_sorts_by_an_index_until_not_null_is_dropped() {
    let database = Database::new(
        "CREATE TABLE t (id int PRIMARY KEY, a int NOT NULL, b int NOT NULL);
         CREATE INDEX i ON t (a, b);
         CREATE VIEW v AS SELECT id FROM t ORDER BY a, b, id;
         CREATE TABLE log (id int);
         CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO log SELECT id FROM t ORDER BY b DESC LIMIT 1; END",
    );
    let plan = get_outcome(&database, "EXPLAIN QUERY PLAN SELECT * FROM v");
    assert!(plan.contains("INDEX i") && !plan.contains("TEMP"), "{plan}");
    #[rustfmt::skip]
    let steps = [
        ("ALTER TABLE t ALTER b DROP NOT NULL, ADD c float8 DEFAULT random()", ""),
        ("ALTER TABLE t ALTER a DROP NOT NULL; INSERT INTO t VALUES (1, 1, 1), (2, 1, NULL)", ""),
        ("SELECT * FROM v", "1; 2"),
        ("SELECT * FROM log", "1; 2"),
    ];
    check_cases(&steps, |sql| get_outcome(&database, sql));
}

#[test]
fn the_type_of_an_extension_is_refused() {
    check_steps(
        "CREATE TABLE earlier (name citext)",
        &[
            ("CREATE TABLE t (name citext UNIQUE)", "42704"),
            ("ALTER TABLE earlier ADD tags hstore", "0A000"),
            (
                "ALTER TABLE earlier ADD n int; INSERT INTO earlier VALUES ('a', 1) RETURNING name",
                "a",
            ),
        ],
    );
}

#[test]
fn a_conflict_target_finds_an_index_that_another_release_translated() {
    let schema = r#"CREATE TABLE t (s text, n int); INSERT INTO t VALUES ('a', 1);
        CREATE UNIQUE INDEX "i" /*tenure {}*/ ON "t" (/*tenure {"source":"lower(s COLLATE \"C\")"}*/ pg_lower("s"))"#;
    check_steps(
        schema,
        &[
            (
                r#"INSERT INTO t VALUES ('A', 2), ('b', 3) ON CONFLICT (lower(s COLLATE "C")) DO UPDATE SET n = excluded.n; TABLE t"#,
                "a|2; b|3",
            ),
            (
                r#"INSERT INTO t VALUES ('A', 2) ON CONFLICT (upper(s COLLATE "C")) DO NOTHING"#,
                "42P10",
            ),
        ],
    );
}

#[test]
fn a_temp_table_hides_a_sequence_from_a_rename() {
    check_steps(
        "",
        &[(
            "CREATE TABLE s (id serial PRIMARY KEY); CREATE TEMP TABLE s_id_seq (a int);
        ALTER TABLE s_id_seq RENAME TO y; SELECT count(a) FROM y",
            "0",
        )],
    );
}

#[test]
fn the_catalog_keeps_the_modifier_of_a_cast_in_a_default() {
    check_steps(
        "",
        &[(
            "CREATE TABLE d (x numeric DEFAULT '1.26'::numeric(3,1));
        SELECT column_default FROM information_schema.columns WHERE table_name = 'd'",
            "'1.26'::numeric(3,1)",
        )],
    );
}

#[test]
fn a_subquery_can_be_named_pg_settings() {
    check_steps(
        "",
        &[
            (
                "WITH pg_settings AS (SELECT 7 AS a) SELECT a FROM pg_settings",
                "7",
            ),
            ("SELECT a FROM (SELECT 7 AS a) pg_settings", "7"),
            (
                "SELECT setting FROM pg_settings s WHERE name LIKE 'max_index%'",
                "32",
            ),
        ],
    );
}
