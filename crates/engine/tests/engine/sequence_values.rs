//! The values of sequences and generated ids, compared with PostgreSQL's and with the order of commits.

use std::cell::Cell;

use tenure_protocol::ConcurrencyControl;
use tokio::task::yield_now;

use crate::support::*;

#[tokio::test]
async fn last_value_is_the_last_generated_id() {
    let setup = "CREATE TABLE event (id serial PRIMARY KEY);;
        INSERT INTO event VALUES (DEFAULT);; INSERT INTO event VALUES (DEFAULT);; INSERT INTO event VALUES (DEFAULT);; INSERT INTO event VALUES (DEFAULT)";
    let cases = [
        ("SELECT last_value = 4 FROM event_id_seq", "t"),
        ("SELECT last_value = 4 FROM pg_sequences", "t"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn sequence_refuses_a_bound_that_excludes_its_value() {
    let setup =
        "CREATE SEQUENCE low;; CREATE SEQUENCE high;; SELECT setval('low', 5), setval('high', 5)";
    let cases = [
        ("ALTER SEQUENCE low MINVALUE 10 START 10", "22023"),
        ("ALTER SEQUENCE high MAXVALUE 4 CYCLE", "22023"),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn alter_table_applies_options_to_a_column_with_a_sequence() {
    let setup =
        "CREATE TABLE ticket (number serial);; ALTER TABLE ticket ALTER number DROP NOT NULL;;
        CREATE TABLE job AS SELECT generate_series(1, 5) AS id;;
        ALTER TABLE job ADD shard int GENERATED ALWAYS AS IDENTITY (MAXVALUE 3 CYCLE)";
    let cases = [
        ("INSERT INTO ticket VALUES (NULL)", "ok"),
        ("SELECT max(shard) FROM job", "3"),
        ("INSERT INTO job VALUES (6) RETURNING shard", "3"),
        ("INSERT INTO job VALUES (7) RETURNING shard", "1"),
        ("ALTER TABLE ticket ADD note text UNIQUE;; INSERT INTO ticket DEFAULT VALUES RETURNING number", "1"),
        ("ALTER SEQUENCE ticket_number_seq OWNED BY NONE;; INSERT INTO ticket VALUES (NULL)", "ok"),
        ("ALTER TABLE job ALTER shard DROP NOT NULL", "42601"),
        ("ALTER TABLE job ADD rank int GENERATED ALWAYS AS IDENTITY (MAXVALUE 3)", "2200H"),
        (
            "ALTER TABLE job ADD step int GENERATED ALWAYS AS IDENTITY (INCREMENT -2 MINVALUE 0 MAXVALUE 5 START 2 CYCLE);;
            SELECT string_agg(step::text, '' ORDER BY id) FROM job WHERE id <= 5",
            "20531",
        ),
    ];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
#[should_panic(expected = "got <501>")]
async fn known_issue_explicit_id_does_not_advance_a_serial_key() {
    let setup = "CREATE TABLE tag (id serial PRIMARY KEY);; INSERT INTO tag VALUES (500)";
    let cases = [("INSERT INTO tag DEFAULT VALUES RETURNING id", "1")];
    assert_outcomes(setup, &cases).await;
}

#[tokio::test]
async fn lock_mode_commits_ids_in_order() {
    for (kind, begin, commit) in [
        ("transactional", "BEGIN;;", ";; COMMIT"),
        ("autocommit", "", ""),
    ] {
        let fixture = Fixture::create("CREATE TABLE event (id serial PRIMARY KEY, n int)").await;
        (fixture.database).set_concurrency_control(ConcurrencyControl::Lock);
        fixture.database.set_yields_always(true);
        let [mut loader, mut poller] = fixture.connect();
        let format_insert = |row_count| {
            format!("{begin} INSERT INTO event (n) SELECT generate_series(1, {row_count}) {commit}")
        };
        let (is_loaded, mut ids) = (Cell::new(false), Vec::new());
        let load_rows = async {
            loader.query(&format_insert(2000)).await;
            is_loaded.set(true);
        };
        let poll_rows = async {
            let mut is_last_poll = false;
            while !is_last_poll {
                is_last_poll = is_loaded.get();
                poller.query(&format_insert(1)).await;
                let last_id = ids.last().map_or("0", String::as_str);
                let sql = format!("SELECT id FROM event WHERE id > {last_id} ORDER BY id");
                ids.extend(poller.query(&sql).await);
                yield_now().await;
            }
        };
        tokio::join!(load_rows, poll_rows);
        let stored_ids = poller.query("SELECT id FROM event ORDER BY id").await;
        assert!(
            ids == stored_ids,
            "the poller has missed rows of {kind} inserts"
        );
    }
}

#[tokio::test]
async fn narrower_bound_is_checked_for_each_kind_of_sequence() {
    let setup = "CREATE SEQUENCE unused;; CREATE SEQUENCE descending INCREMENT -1;;
        CREATE TABLE job (id serial PRIMARY KEY, shard int GENERATED ALWAYS AS IDENTITY, size int);;
        INSERT INTO job (size) VALUES (1), (2), (3);; SELECT setval('descending', -3)";
    let cases = [
        ("ALTER SEQUENCE unused MINVALUE 2 START 2", "22023"),
        ("ALTER SEQUENCE unused MINVALUE 2 START 2 RESTART", "ok"),
        ("ALTER SEQUENCE descending MINVALUE -2", "22023"),
        ("ALTER SEQUENCE descending MINVALUE -3", "ok"),
        ("ALTER SEQUENCE job_id_seq MAXVALUE 2", "22023"),
        ("ALTER SEQUENCE job_id_seq MAXVALUE 3", "ok"),
        ("ALTER TABLE job ALTER shard SET MAXVALUE 2", "22023"),
        ("ALTER TABLE job ALTER shard SET MAXVALUE 3", "ok"),
    ];
    assert_outcomes(setup, &cases).await;
}
