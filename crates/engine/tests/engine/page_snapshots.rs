//! A statement has the same snapshot with a write buffer, in a transaction that writes pages, and on temp tables.

use tenure_engine::Limits;
use tenure_protocol::SqlState;

use crate::support::*;

/// The rows fill many pages, and some of them overflow.
const SCHEMA: &str = "
    CREATE {temp} TABLE orders (id int PRIMARY KEY, note text);;
    CREATE {temp} TABLE lines (id int PRIMARY KEY REFERENCES orders ON DELETE CASCADE, amount int, note text);;
    CREATE INDEX ON lines (amount);;
    CREATE {temp} TABLE tasks (id int PRIMARY KEY, result bigint);;
    CREATE {temp} TABLE hooked (id int PRIMARY KEY, result bigint);;
    CREATE {temp} VIEW sized AS SELECT id, amount, length(note) AS size FROM lines;;
    INSERT INTO orders SELECT n, '' FROM generate_series(1, 80) n;;
    INSERT INTO lines SELECT n, n % 7, repeat('x', CASE n % 9 WHEN 0 THEN 9000 ELSE 500 END) FROM generate_series(1, 40) n;;
    INSERT INTO tasks SELECT n, 0 FROM generate_series(1, 12) n;;
    INSERT INTO hooked SELECT n, 0 FROM generate_series(1, 12) n;;
    CREATE FUNCTION change(k int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN {change}; RETURN k; END $$;;
    CREATE FUNCTION sum_sizes(k int) RETURNS bigint STABLE LANGUAGE plpgsql AS
        $$ BEGIN RETURN sum(size + amount) FROM sized WHERE id >= k; END $$;;
    CREATE FUNCTION list_sizes(k int) RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT size FROM sized WHERE id >= k';;
    CREATE FUNCTION change_and_count(k int) RETURNS bigint LANGUAGE sql AS
        'SELECT change(k) + (SELECT count(*) + sum(size) FROM sized)';;
    CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM change(coalesce(NEW.id, OLD.id, 1)); RETURN coalesce(NEW, OLD); END $$;;
    CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON hooked FOR EACH ROW EXECUTE FUNCTION fire();;
    CREATE TRIGGER b BEFORE INSERT OR UPDATE OR DELETE ON hooked FOR EACH STATEMENT EXECUTE FUNCTION fire()";

/// The bodies of `change(k)`.
const CHANGES: &[&str] = &[
    "DELETE FROM lines WHERE id IN (k, k + 1, 41 - k)",
    "DELETE FROM lines",
    "DELETE FROM orders WHERE id BETWEEN k * 3 AND k * 3 + 2",
    "UPDATE lines SET amount = amount + 3, note = repeat('y', k * 40) WHERE id % 5 = k % 5",
    "INSERT INTO lines VALUES (40 + k % 40 + 1, k % 7, repeat('z', 3000)) ON CONFLICT DO NOTHING",
    // The second write reuses the pages that the first has freed.
    "DELETE FROM lines WHERE id <= k * 4; UPDATE orders SET note = repeat('o', 9000) WHERE id = k",
    "BEGIN DELETE FROM lines WHERE id > k; PERFORM 1 / (k % 2); EXCEPTION WHEN division_by_zero THEN NULL; END",
];

/// Each reads `lines` for the number `{k}`.
const READS: &[&str] = &[
    "(SELECT size FROM sized WHERE id = {k} + 1)",
    "(SELECT sum(id) FROM lines WHERE amount = {k} % 7)",
    "(SELECT count(*) FROM lines)",
    "sum_sizes({k})",
    "(SELECT sum(size) FROM list_sizes({k}) size)",
];

/// `{read}` is one of [`READS`] for `t.id`.
const STATEMENTS: &[&str] = &[
    "SELECT change(t.id), {read} FROM tasks t",
    "SELECT t.id, {read} FROM lines t WHERE change(t.id % 12 + 1) > 0",
    "SELECT t.id, {read} FROM lines t WHERE t.amount > 1 AND change(t.id % 12 + 1) > 0 ORDER BY t.amount DESC, t.id DESC",
    "SELECT t.id, {read} FROM lines t WHERE t.amount BETWEEN 1 AND (SELECT change(3))",
    "SELECT t.id, {read} FROM tasks t WHERE change_and_count(t.id) % 2 = 0",
    "SELECT change(id) FROM tasks UNION ALL SELECT {read} FROM tasks t",
    "UPDATE tasks t SET result = change(t.id) + {read} RETURNING *",
    "UPDATE tasks t SET result = change_and_count(t.id) + {read} RETURNING *",
    "UPDATE hooked t SET result = {read} RETURNING *",
    "DELETE FROM hooked t WHERE {read} % 2 = 0 RETURNING id",
    "INSERT INTO hooked SELECT id + 20, {read} FROM tasks t RETURNING *",
    "WITH a AS (DELETE FROM hooked RETURNING id) SELECT t.id, {read} FROM a t",
    "WITH a AS (DELETE FROM lines RETURNING id) INSERT INTO tasks SELECT id + 20, {read} FROM a t RETURNING *",
    "WITH a AS (UPDATE tasks SET result = change(id) RETURNING id) UPDATE orders t SET note = {read}::text WHERE id - 60 IN (TABLE a)",
];

const STATE_QUERY: &str = "
    SELECT 1, id, amount, length(note) FROM lines UNION ALL SELECT 2, id, 0, length(note) FROM orders
    UNION ALL SELECT 3, id, result, 0 FROM tasks UNION ALL SELECT 4, id, result, 0 FROM hooked ORDER BY 1, 2";

/// Returns the rows of `sql` and then those of all tables. `preamble` precedes it in a transaction that is undone.
async fn run_and_undo(
    client: &mut Client,
    preamble: &str,
    sql: &str,
) -> Result<Vec<String>, SqlState> {
    client.query(&format!("BEGIN;; {preamble}")).await;
    let mut result = client.try_query(sql).await.map_err(|it| it.state);
    if let Ok(rows) = &mut result {
        rows.extend(client.query(STATE_QUERY).await);
    }
    client.query("ROLLBACK").await;
    result
}

#[tokio::test]
async fn reads_after_nested_writes_are_the_same_in_every_write_mode() {
    for change in CHANGES {
        let format_schema = |temp| SCHEMA.replace("{temp}", temp).replace("{change}", change);
        let fixture = Fixture::create(&format_schema("")).await;
        let temp_fixture = Fixture::create("SELECT 1").await;
        let ([mut client], [mut temp_client]) = (fixture.connect(), temp_fixture.connect());
        temp_client.query(&format_schema("TEMP")).await;
        for (statement, read) in STATEMENTS
            .iter()
            .flat_map(|it| READS.iter().map(move |read| (it, read)))
        {
            let sql = statement.replace("{read}", &read.replace("{k}", "t.id"));
            let expected = run_and_undo(&mut client, "SELECT 1", &sql).await;
            assert!(expected.is_ok(), "{sql} with {change}: {expected:?}");
            let actual = run_and_undo(&mut client, "CREATE TABLE marker (id int)", &sql).await;
            assert_eq!(
                actual, expected,
                "after a schema change: {sql} with {change}"
            );
            let actual = run_and_undo(&mut temp_client, "SELECT 1", &sql).await;
            assert_eq!(actual, expected, "on temp tables: {sql} with {change}");
        }
    }
}

const MOVE_SCHEMA: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, price int, note text);;
    CREATE TABLE archive (id int PRIMARY KEY, total int);;
    CREATE VIEW totals AS SELECT id, price * 2 AS total FROM orders;;
    INSERT INTO orders SELECT n, n, repeat('x', 1000) FROM generate_series(1, 10000) n";
const MOVE: &str = "WITH moved AS (DELETE FROM orders RETURNING id)
    INSERT INTO archive SELECT id, total FROM moved JOIN totals USING (id)";

#[tokio::test]
async fn a_move_that_outgrows_its_buffer_reads_saved_pages_from_disk() {
    let limits = Limits {
        spill_threshold_bytes: 1 << 20,
        max_temp_size_bytes: 4 << 20,
        ..Limits::default()
    };
    let fixture = Fixture::create_with_limits(limits, MOVE_SCHEMA).await;
    let [mut client] = fixture.connect();
    client.query(MOVE).await;
    let sql = "SELECT (SELECT count(*) FROM orders), count(*), sum(total) FROM archive";
    assert_eq!(client.query(sql).await, ["0|10000|100010000"]);
    assert_eq!(client.query("PRAGMA integrity_check").await, ["ok"]);
}

#[tokio::test]
async fn a_move_without_space_for_its_saved_pages_changes_nothing() {
    // This suffices for the statement's journal alone.
    let limits = Limits {
        max_temp_size_bytes: 9 << 20,
        ..Limits::default()
    };
    let fixture = Fixture::create_with_limits(limits, MOVE_SCHEMA).await;
    let [mut client] = fixture.connect();
    client.expect_error(MOVE, SqlState::DISK_FULL).await;
    let sql = "SELECT (SELECT count(*) FROM orders), count(*) FROM archive";
    assert_eq!(client.query(sql).await, ["10000|0"]);
}

#[tokio::test]
async fn a_stable_function_reads_a_table_that_its_statement_has_redefined() {
    let fixture = Fixture::create(
        "CREATE TABLE t (id int PRIMARY KEY, v int);; INSERT INTO t VALUES (1, 1), (2, 1);;
         CREATE FUNCTION run(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 0; END';;
         CREATE FUNCTION count_ones() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM t WHERE v = 1'",
    )
    .await;
    let [mut client] = fixture.connect();
    let sql =
        "SELECT run('CREATE TABLE u (id int)'), run('DELETE FROM t WHERE id = 1'), count_ones()";
    assert_eq!(client.query(sql).await, ["0|0|2"]);
    let sql = "SELECT run('DELETE FROM t'), run('CREATE INDEX ON t (v)'), count_ones()";
    client
        .expect_error(sql, SqlState::FEATURE_NOT_SUPPORTED)
        .await;
    let sql = "SELECT run('CREATE INDEX ON t (v)'), count_ones()";
    assert_eq!(client.query(sql).await, ["0|1"]);
}

#[tokio::test]
async fn a_virtual_table_is_not_read_after_an_unbuffered_write_of_its_statement() {
    let fixture = Fixture::create(
        "CREATE VIRTUAL TABLE notes USING fts5(body);;
         CREATE FUNCTION add_note() RETURNS int LANGUAGE sql AS $$ INSERT INTO notes VALUES ('a'); SELECT 1 $$",
    )
    .await;
    let [mut client] = fixture.connect();
    client.query("BEGIN;; CREATE TABLE marker (id int)").await;
    let sql = "SELECT count(*) FROM notes UNION ALL SELECT add_note()";
    assert_eq!(client.query(sql).await, ["0", "1"]);
    let sql = "SELECT add_note() UNION ALL SELECT count(*) FROM notes";
    client
        .expect_error(sql, SqlState::FEATURE_NOT_SUPPORTED)
        .await;
}

#[tokio::test]
async fn a_stable_function_has_the_snapshot_of_a_statement_in_a_trigger() {
    let fixture = Fixture::create(
        "CREATE TABLE items (id int PRIMARY KEY, amount int);;
         CREATE TABLE totals (id int PRIMARY KEY, total bigint, previous bigint);;
         INSERT INTO totals VALUES (1, 0, 0), (2, 0, 0);;
         CREATE FUNCTION sum_items() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(amount) FROM items';;
         CREATE FUNCTION sum_totals(int) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(total) FROM totals';;
         CREATE TRIGGER update_totals AFTER INSERT ON items WHEN sum_items() > 5 BEGIN
             SELECT RAISE(IGNORE) WHERE sum_items() = 30;
             UPDATE totals SET total = sum_items(), previous = sum_totals(id);
         END",
    )
    .await;
    let [mut client] = fixture.connect();
    for preamble in ["SELECT 1", "CREATE TABLE marker (id int)"] {
        client.query(&format!("BEGIN;; {preamble}")).await;
        client
            .query("INSERT INTO items VALUES (1, 10), (2, 20), (3, 30)")
            .await;
        let actual = client.query("SELECT * FROM totals").await;
        assert_eq!(actual, ["1|60|20", "2|60|20"], "after {preamble}");
        client.query("ROLLBACK").await;
    }
}

#[tokio::test]
async fn connection_returns_to_the_pool_without_its_snapshot() {
    let fixture = Fixture::create(
        "CREATE TABLE items (id int PRIMARY KEY, amount int);; INSERT INTO items VALUES (1, 0);;
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;;
        CREATE TRIGGER keep_row BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION keep_row();;
        CREATE FUNCTION add_one() RETURNS int LANGUAGE plpgsql AS $$ BEGIN UPDATE items SET amount = amount + 1; RETURN 0; END $$",
    )
    .await;
    let mut clients: [Client; 2] = fixture.connect();
    let mut amount = 0;
    for client_index in [0, 1, 0] {
        for sql in [
            "UPDATE items SET amount = amount + 1 RETURNING amount - 1",
            "SELECT add_one() + (SELECT amount FROM items)",
            "WITH changed AS (UPDATE items SET amount = amount + 1 RETURNING id) SELECT amount FROM items, changed",
        ] {
            let client = &mut clients[client_index];
            assert_eq!(client.query(sql).await, [amount.to_string()], "{sql}");
            amount += 1;
            assert_ne!(fixture.database.count_connections(), 0, "{sql}");
            let failing_sql = "SELECT 1 / add_one() FROM items";
            assert!(client.try_query(failing_sql).await.is_err());
            let rows = client.query("SELECT amount FROM items").await;
            assert_eq!(rows, [amount.to_string()], "{sql}");
        }
    }
}

#[tokio::test]
async fn temp_database_that_opens_during_a_snapshot_saves_its_pages() {
    let fixture = Fixture::create(
        "CREATE FUNCTION add_row() RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO scratch VALUES (2); RETURN 0; END $$;;
        CREATE FUNCTION count_rows() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
            CREATE TEMP TABLE scratch (n int); INSERT INTO scratch VALUES (1);
            RETURN add_row() + (SELECT count(*) FROM scratch);
        END $$",
    )
    .await;
    let [mut client] = fixture.connect();
    assert_eq!(client.query("SELECT count_rows()").await, ["1"]);
    assert_eq!(client.query("SELECT count(*) FROM scratch").await, ["2"]);
}
