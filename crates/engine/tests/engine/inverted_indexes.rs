//! `gin` indexes: each search must return the rows of a scan.

use std::pin::pin;

use rand::prelude::*;
use rand::rngs::StdRng;
use tenure_engine::{DatabaseConfig, Limits};
use tenure_protocol::ClusterVersion;
use tenure_protocol::messages::compute_control::IndexPhase;
use tenure_protocol::statement::Settings;

use crate::index_changes::{run_until_phase, write_during_load};
use crate::moves::hand_off;
use crate::support::*;

const TABLES: &str = "CREATE EXTENSION pg_trgm;; CREATE TABLE owner (id int PRIMARY KEY);; \
    INSERT INTO owner SELECT generate_series(0, 9);; \
    CREATE TABLE t (id int UNIQUE, owner int REFERENCES owner ON DELETE CASCADE, document jsonb, tags text[], numbers numeric[], title text, \
    words tsvector GENERATED ALWAYS AS (to_tsvector('english', title)) STORED)";
const INDEXES: [&str; 7] = [
    "(document)",
    "((document -> 'a') jsonb_path_ops)",
    "(tags, numbers)",
    "(title gin_trgm_ops)",
    "(lower(title) gin_trgm_ops) WHERE owner < 5",
    "(words)",
    "(to_tsvector('simple', title))",
];
const WORDS: [&str; 12] = [
    "cat",
    "Cats",
    "catalog",
    "the",
    "running",
    "run",
    "ÉCOLE",
    "école",
    "a",
    "x_y",
    "50%",
    "İstanbul",
];
const NUMBERS: [&str; 6] = ["0", "1", "1.0", "1.50", "1.5", "-2e3"];

struct Generator(StdRng);

impl Generator {
    fn pick(&mut self, items: &[&'static str]) -> &'static str {
        items.choose(&mut self.0).unwrap()
    }

    fn join_items(
        &mut self,
        separator: &str,
        mut generate: impl FnMut(&mut Self) -> String,
    ) -> String {
        Vec::from_iter((0..self.0.random_range(0..4)).map(|_| generate(self))).join(separator)
    }

    fn generate_json(&mut self, depth: u32) -> String {
        match self.0.random_range(if depth == 0 { 0..3 } else { 0..8 }) {
            0 => format!("\"{}\"", self.pick(&["a", "b", "1", "true", ""])),
            1 => self.pick(&NUMBERS).to_owned(),
            2 => self.pick(&["true", "false", "null"]).to_owned(),
            3 | 4 => format!(
                "[{}]",
                self.join_items(",", |it| it.generate_json(depth - 1))
            ),
            _ => {
                let generate_member = |it: &mut Self| {
                    format!(
                        "\"{}\": {}",
                        it.pick(&["a", "a", "b", "1"]),
                        it.generate_json(depth - 1)
                    )
                };
                format!("{{{}}}", self.join_items(",", generate_member))
            }
        }
    }

    fn generate_array(&mut self, items: &[&'static str]) -> String {
        let generate_item = |it: &mut Self| {
            if it.0.random_ratio(1, 12) {
                "NULL"
            } else {
                it.pick(items)
            }
            .to_owned()
        };
        format!("'{{{}}}'", self.join_items(",", generate_item))
    }

    fn generate_text(&mut self, separator: &str) -> String {
        self.join_items(separator, |it| it.pick(&WORDS).to_owned())
    }

    fn generate_values(&mut self) -> [String; 5] {
        [
            self.0.random_range(0..10).to_string(),
            format!("'{}'", self.generate_json(3)),
            self.generate_array(&WORDS),
            self.generate_array(&NUMBERS),
            format!("'{} {}'", self.generate_text(" "), self.generate_text("-")),
        ]
        .map(|value| {
            if self.0.random_ratio(1, 15) {
                "NULL".to_owned()
            } else {
                value
            }
        })
    }

    fn generate_write(&mut self) -> String {
        const COLUMNS: [&str; 5] = ["owner", "document", "tags", "numbers", "title"];
        let (id, values) = (self.0.random_range(0..150), self.generate_values());
        let (index, condition) = (
            self.0.random_range(0..COLUMNS.len()),
            self.generate_condition(0),
        );
        let (column, value) = (COLUMNS[index], &values[index]);
        let insert = format!(
            "INTO t (id, {}) VALUES ({id}, {})",
            COLUMNS.join(", "),
            values.join(", ")
        );
        match self.0.random_range(0..40) {
            0 => format!(
                "DELETE FROM owner WHERE id = {0};; INSERT INTO owner VALUES ({0})",
                id % 10
            ),
            1 => format!("DELETE FROM t WHERE id % 9 = {} AND {condition}", id % 9),
            2..6 => format!(
                "UPDATE t SET {column} = {value} WHERE id % 5 = {} AND {condition}",
                id % 5
            ),
            6 => format!("UPDATE t SET rowid = rowid + 1000000 * (1 + {id}) WHERE id = {id}"),
            7..11 => format!(
                "SAVEPOINT s;; UPDATE t SET {column} = {value} WHERE id < {id};; ROLLBACK TO s"
            ),
            11..16 => format!("INSERT OR REPLACE {insert}"),
            _ => format!(
                "INSERT {insert} ON CONFLICT (id) DO UPDATE SET {column} = excluded.{column}"
            ),
        }
    }

    fn generate_text_query(&mut self, depth: u32) -> String {
        if depth == 0 || self.0.random() {
            return format!(
                "{}{}{}",
                self.pick(&["", "", "", "!"]),
                self.pick(&WORDS[..8]),
                self.pick(&["", "", ":*", ":A", ":D"])
            );
        }
        let [left, right] = [(); 2].map(|()| self.generate_text_query(depth - 1));
        format!(
            "{}({left} {} {right})",
            self.pick(&["", "", "!"]),
            self.pick(&["&", "|", "<->", "<2>"])
        )
    }

    fn generate_condition(&mut self, depth: u32) -> String {
        match self.0.random_range(if depth == 0 { 0..13 } else { 0..17 }) {
            0 => format!("document @> '{}'", self.generate_json(2)),
            1 => format!("'{}' <@ (document -> 'a')", self.generate_json(2)),
            2 => format!("document ? '{}'", self.pick(&["a", "b", "1", "true", ""])),
            3 => format!(
                "document {} {}",
                self.pick(&["?|", "?&"]),
                self.generate_array(&["a", "b", "1"])
            ),
            4 => format!(
                "tags {} {}",
                self.pick(&["@>", "&&", "<@"]),
                self.generate_array(&WORDS)
            ),
            5 => format!(
                "numbers {} {}",
                self.pick(&["@>", "&&", "<@"]),
                self.generate_array(&NUMBERS)
            ),
            6 | 7 => {
                let separator = self.pick(&["%", "_", " ", "\\-"]);
                format!(
                    "title {} '{}{}%'",
                    self.pick(&["LIKE", "ILIKE"]),
                    self.pick(&["%", "%", "", " "]),
                    self.generate_text(separator)
                )
            }
            8 => format!(
                "(owner < 5 AND lower(title) LIKE '%{}%')",
                self.pick(&WORDS)
            ),
            9 => {
                let separator = self.pick(&["|", ".*", " ", "? ", "[ -]"]);
                format!(
                    "title {} '{}{}'",
                    self.pick(&["~", "~*"]),
                    self.pick(&WORDS),
                    self.generate_text(separator)
                )
            }
            10 => format!(
                "title {} '{}'",
                self.pick(&["%", "%>", "%>>"]),
                self.generate_text(" ")
            ),
            11 => format!(
                "words @@ to_tsquery('english', '{}')",
                self.generate_text_query(2)
            ),
            12 => format!(
                "to_tsvector('simple', title) @@ to_tsquery('simple', '{}')",
                self.generate_text_query(2)
            ),
            _ => format!(
                "({} {} {})",
                self.generate_condition(depth - 1),
                self.pick(&["AND", "OR", "AND NOT"]),
                self.generate_condition(depth - 1)
            ),
        }
    }
}

fn format_indexes() -> String {
    INDEXES
        .map(|it| format!("CREATE INDEX ON t USING gin {it}"))
        .join(";; ")
}

/// A gateway sends the session's parameters.
async fn run_query(client: &mut Client, sql: &str) -> Vec<String> {
    let settings = Settings::from_iter([("session_authorization", "test")]);
    client.query_with_settings(sql, &settings).await
}

async fn uses_index(client: &mut Client, sql: &str) -> bool {
    let plan = client.query(&format!("EXPLAIN QUERY PLAN {sql}")).await;
    plan.iter().any(|it| it.contains("INVERTED INDEX"))
}

/// Returns whether the plan of the search has an inverted index.
async fn compare_with_scan(client: &mut Client, condition: &str, order: &str) -> bool {
    let [search, scan] = ["", "NOT INDEXED"]
        .map(|it| format!("SELECT id FROM t {it} WHERE {condition} ORDER BY {order}"));
    assert_eq!(
        run_query(client, &search).await,
        run_query(client, &scan).await,
        "{search}"
    );
    uses_index(client, &search).await
}

async fn assert_integrity(fixture: &Fixture) {
    let [mut client] = fixture.reopen(1000).connect();
    assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
}

#[tokio::test]
async fn searches_equal_scans_under_random_writes() {
    const ROUND_COUNT: usize = 60;
    const SEARCH_COUNT: usize = 6;
    let seed_count = std::env::var("TENURE_SEED_COUNT").map_or(4, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let mut generator = Generator(StdRng::seed_from_u64(seed));
        let mut limits = Limits::default();
        if seed % 2 == 1 {
            limits.spill_threshold_bytes = 4096;
        }
        let fixture =
            Fixture::create_with_limits(limits, &format!("{TABLES};; {}", format_indexes())).await;
        let ([mut client], mut indexed_count) = (fixture.connect(), 0);
        for _ in 0..ROUND_COUNT {
            client
                .query(generator.pick(&["BEGIN", "BEGIN", "BEGIN IMMEDIATE"]))
                .await;
            for _ in 0..SEARCH_COUNT {
                run_query(&mut client, &generator.generate_write()).await;
                let order = generator.pick(&["id", "id", "rowid LIMIT 5", "rowid DESC LIMIT 5"]);
                indexed_count += usize::from(
                    compare_with_scan(&mut client, &generator.generate_condition(2), order).await,
                );
            }
            client
                .query(generator.pick(&["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"]))
                .await;
        }
        assert!(
            indexed_count > ROUND_COUNT * SEARCH_COUNT / 2,
            "indexed_count={indexed_count}"
        );
        assert_integrity(&fixture).await;
    }
}

const TAGGED_TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, tags text[]);; \
    INSERT INTO t SELECT i, ARRAY['all', 'tag' || i] FROM generate_series(1, 20000) i";
const TAG_INDEX: &str = "CREATE INDEX t_tags ON t USING gin (tags)";
const TAG_SEARCH: &str = "SELECT id FROM t WHERE tags @> '{all,tag777}'";

async fn assert_search_is_indexed(fixture: &Fixture, expected: &[&str]) {
    const MAX_PAGE_COUNT: usize = 60;
    let cold = fixture.reopen(1000);
    let [mut client] = cold.connect();
    assert_eq!(client.query(TAG_SEARCH).await, expected);
    assert!(uses_index(&mut client, TAG_SEARCH).await);
    let page_count: usize = cold.storage.fetches.borrow().iter().map(|it| it.0).sum();
    assert!(page_count <= MAX_PAGE_COUNT, "page_count={page_count}");
    assert_integrity(fixture).await;
}

#[tokio::test]
async fn cold_search_fetches_many_rows_at_once() {
    /// The 1,000 matches are on different pages.
    const MAX_FETCH_COUNT: usize = 100;
    let sql = "CREATE TABLE t (id int, tags int[], padding text);; CREATE INDEX ON t USING gin (tags);; \
        INSERT INTO t SELECT i, ARRAY[i % 5], repeat('x', 900) FROM generate_series(1, 5000) i";
    let fixture = Fixture::create(sql).await;
    for order in ["ASC", "DESC"] {
        let cold = fixture.reopen(4000);
        let [mut client] = cold.connect();
        let search = format!("SELECT id FROM t WHERE tags @> '{{0}}' ORDER BY rowid {order}");
        let rows = client.query(&search).await;
        let fetch_count = cold.storage.fetches.borrow().len();
        assert!(fetch_count <= MAX_FETCH_COUNT, "fetch_count={fetch_count}");
        assert!(uses_index(&mut client, &search).await);
        assert_eq!(
            rows,
            client
                .query(&search.replace(" WHERE", " NOT INDEXED WHERE"))
                .await
        );
    }
}

#[tokio::test]
async fn index_follows_schema_changes() {
    let fixture = Fixture::create(&format!("{TAGGED_TABLE};; {TAG_INDEX}")).await;
    for sql in [
        "ALTER TABLE t RENAME tags TO labels;; ALTER TABLE t RENAME labels TO tags",
        "ALTER TABLE t RENAME TO u;; ALTER INDEX t_tags RENAME TO other;; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t ADD extra uuid DEFAULT gen_random_uuid();; ALTER TABLE t DROP extra",
        "ALTER TABLE t ALTER tags TYPE varchar(20)[];; ALTER TABLE t ALTER tags TYPE text[]",
        "REINDEX TABLE t;; ANALYZE;; VACUUM",
        "TRUNCATE t;; INSERT INTO t VALUES (777, '{all,tag777}')",
    ] {
        for statement in sql.split(";;") {
            fixture.connect::<1>()[0].query(statement).await;
        }
        assert_search_is_indexed(&fixture, &["777"]).await;
    }
}

#[tokio::test]
async fn index_with_a_false_condition_serves_no_search() {
    for condition in ["false", "id > 0 AND false"] {
        let index = format!("CREATE INDEX ON t USING gin (tags) WHERE {condition}");
        let fixture = Fixture::create(&format!("{TAGGED_TABLE};; {index}")).await;
        let [mut client] = fixture.connect();
        assert!(!compare_with_scan(&mut client, "tags @> '{tag777}'", "id").await);
    }
}

#[tokio::test]
async fn index_is_built_beside_writes() {
    let mut config = DatabaseConfig::default();
    config.limits.spill_threshold_bytes = 1 << 20;
    config.time_slice = std::time::Duration::from_micros(100);
    let fixture = Fixture::create_with_config(config, TAGGED_TABLE).await;
    let [mut builder] = fixture.connect();
    let mut request = pin!(builder.query("CREATE INDEX CONCURRENTLY ON t USING gin (tags)"));
    let sql = "UPDATE t SET tags = tags || '{tag777}' WHERE id = 5;; DELETE FROM t WHERE id BETWEEN 700 AND 1700;; \
        INSERT INTO t VALUES (30000, '{tag777,all}')";
    write_during_load(&fixture, request.as_mut(), sql).await;
    run_until_phase(&fixture, request.as_mut(), IndexPhase::CatchingUp).await;
    request.await;
    assert_search_is_indexed(&fixture, &["5", "30000"]).await;
}

#[tokio::test(start_paused = true)]
async fn index_of_version_6_is_empty_until_it_is_built() {
    let fixture = Fixture::create(TAGGED_TABLE).await;
    let [mut client] = fixture.connect();
    fixture.storage.cluster_version.set(Some(ClusterVersion(6)));
    client.query(TAG_INDEX).await;
    for sql in [
        "CREATE TABLE u (words tsvector)",
        "CREATE VIEW v AS SELECT to_tsvector('a')::text",
        "CREATE INDEX ON t (length(to_tsvector('simple', tags[1])))",
    ] {
        assert_eq!(client.query_outcome(sql).await, "0A000", "{sql}");
    }
    for version in [Some(ClusterVersion(6)), None] {
        fixture.storage.cluster_version.set(version);
        assert!(!uses_index(&mut client, TAG_SEARCH).await);
        assert_eq!(client.query(TAG_SEARCH).await, ["777"]);
    }
    let migrations = fixture.storage.migrations.take();
    assert!(!migrations.is_empty());
    for migration in migrations {
        fixture.database.migrate(migration, || true).await.unwrap();
    }
    assert!(uses_index(&mut client, TAG_SEARCH).await);
    assert_search_is_indexed(&fixture, &["777"]).await;
}

#[tokio::test]
async fn uncommitted_entries_move_in_a_handoff() {
    let fixture = Fixture::create(&format!("{TAGGED_TABLE};; {TAG_INDEX}")).await;
    let [mut client] = fixture.connect();
    let mut rows = Vec::new();
    for sql in [
        "BEGIN;; UPDATE t SET tags = '{all,tag777}' WHERE id = 5;; SAVEPOINT s",
        "DELETE FROM t WHERE tags && '{tag777}'",
        TAG_SEARCH,
        "ROLLBACK TO s",
        TAG_SEARCH,
        "COMMIT",
    ] {
        rows.extend(client.query(sql).await);
        hand_off(&fixture, [&mut client]);
    }
    assert_eq!(rows, ["5", "777"]);
    assert_search_is_indexed(&fixture, &["5", "777"]).await;
}

const SMALL_TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, tags text[]);; CREATE INDEX ON t USING gin (tags);; \
    INSERT INTO t VALUES (1, '{all,b}'), (2, '{all,d}'), (3, '{all,f}')";

#[tokio::test(start_paused = true)]
async fn writers_of_different_rows_do_not_conflict() {
    let script = "
        a: BEGIN;; UPDATE t SET tags = '{new,b}' WHERE id = 1;; INSERT INTO t VALUES (10, '{all,new}')
        b: BEGIN;; UPDATE t SET tags = '{new,d}' WHERE id = 2;; INSERT INTO t VALUES (11, '{all,new}')
        c: DELETE FROM t WHERE id = 3
        b: COMMIT
        a: COMMIT
        c: SELECT id FROM t WHERE tags @> '{new}' ORDER BY id -> 1,2,10,11";
    run_schedule(SMALL_TABLE, script).await;
}

#[tokio::test(start_paused = true)]
async fn serializable_search_conflicts_with_a_new_match() {
    for condition in [
        "tags @> '{c}'",
        "tags @> '{all,c}'",
        "tags @> '{b,c}'",
        "tags && '{c,e}'",
    ] {
        let script = format!(
            "a: BEGIN;; SELECT count(*) FROM t WHERE {condition} -> 0
            b: BEGIN;; SELECT count(*) FROM t WHERE {condition} -> 0
            a: INSERT INTO t VALUES (10, '{{all,b,c}}');; COMMIT
            b: SELECT count(*) FROM t WHERE {condition} -> 1 / 0 / 0
            b: INSERT INTO t VALUES (11, '{{all,b,c}}');; COMMIT -> ok / ok / 40001"
        );
        run_schedule(SMALL_TABLE, &script).await;
    }
}

#[tokio::test(start_paused = true)]
async fn serializable_search_ignores_other_terms() {
    let script = "
        a: BEGIN;; SELECT id FROM t WHERE tags @> '{b}' -> 1
        b: BEGIN;; SELECT id FROM t WHERE tags @> '{f}' -> 3
        a: INSERT INTO t VALUES (10, '{b}')
        b: INSERT INTO t VALUES (11, '{f}')
        a: COMMIT
        b: COMMIT";
    run_schedule(SMALL_TABLE, script).await;
}

#[tokio::test(start_paused = true)]
async fn waiting_update_rechecks_the_row() {
    let script = "
        a: BEGIN;; UPDATE t SET tags = '{other}' WHERE id = 1
        b: UPDATE t SET tags = tags || '{seen}' WHERE tags @> '{all}' RETURNING id -> waits
        a: COMMIT
        b: -> 2,3
        c: SELECT id FROM t WHERE tags && '{seen,b}' -> 2,3";
    run_schedule(SMALL_TABLE, script).await;
}
