//! A step that waits for a lock has the same outcome with a handoff as without one.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::maybe_done;
use tenure_engine::{DatabaseConfig, Limits};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, timeout};

use crate::cursor_snapshots::{create_opening, declare_cursor};
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE account(id int PRIMARY KEY, value int);;\
                      INSERT INTO account VALUES (1, 10), (2, 20);;\
                      CREATE INDEX account_value ON account(value);;\
                      CREATE TABLE event(id serial PRIMARY KEY, body text UNIQUE)";
/// On a paused clock. It exceeds every timeout of the engine's own.
const SETTLING_TIME: Duration = Duration::from_secs(5);

struct Cluster {
    fixture: Fixture,
    config: DatabaseConfig,
    router: Rc<Router>,
}

impl Cluster {
    async fn create(limits: Limits, sql: &str) -> Self {
        let config = DatabaseConfig {
            limits,
            ..DatabaseConfig::default()
        };
        let fixture = Fixture::create_with_config(config, sql).await;
        let router = Rc::new(Router::new(fixture.database.clone()));
        Self {
            fixture,
            config,
            router,
        }
    }

    fn connect(&self, sequence: u64) -> Client {
        Client::with_router(&self.router, sequence)
    }

    /// Returns once the suspended steps wait again.
    async fn hand_off(&self) {
        assert!(self.router.try_freeze().await);
        let candidate = Fixture::open(self.fixture.storage.clone(), self.config).database;
        (self.router).switch_to(candidate, &mut self.router.get_writer().create_exporter());
        sleep(SETTLING_TIME).await;
    }

    /// Returns the outcome of `sql`, which must wait at first.
    async fn start_waiting(&self, sequence: u64, sql: &'static str) -> JoinHandle<String> {
        let mut client = self.connect(sequence);
        let request = spawn_local(async move { client.query_outcome(sql).await });
        sleep(SETTLING_TIME).await;
        assert!(!request.is_finished(), "{sql}");
        request
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn waiting_schema_change_delays_only_the_writers_of_its_table() {
    for change in [
        "ALTER TABLE account ADD COLUMN note text",
        "TRUNCATE account",
        "DROP INDEX account_value",
        "CREATE INDEX other ON account(value, id)",
        "CREATE TABLE child(id int REFERENCES account)",
        "BEGIN;; ALTER TABLE account ADD COLUMN note text;; COMMIT",
        "BEGIN;; INSERT INTO event(body) VALUES ('own');; ALTER TABLE account DROP COLUMN value;; COMMIT",
    ] {
        let cluster = Cluster::create(Limits::default(), SCHEMA).await;
        let mut holder = cluster.connect(1);
        holder
            .query("BEGIN;; UPDATE account SET value = 11 WHERE id = 1")
            .await;
        let mut migrator = cluster.connect(2);
        let steps = change.split(";;");
        let migration = spawn_local(async move {
            for sql in steps {
                migrator.query(sql).await;
            }
        });
        sleep(SETTLING_TIME).await;
        for _ in 0..2 {
            cluster.hand_off().await;
            let mut other = cluster.connect(3);
            let insert = other.query("INSERT INTO event DEFAULT VALUES");
            assert!(timeout(SETTLING_TIME, insert).await.is_ok(), "{change}");
        }
        assert!(!migration.is_finished(), "{change}");
        holder.query("COMMIT").await;
        migration.await.unwrap();
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn large_update_keeps_its_position_in_the_queue() {
    let limits = Limits {
        max_transaction_size_bytes: 1 << 20,
        ..Limits::default()
    };
    let cluster = Cluster::create(
        limits,
        &format!("{SCHEMA};; {}", format_filled_table("item", 400)),
    )
    .await;
    let mut holder = cluster.connect(1);
    holder
        .query("BEGIN;; UPDATE account SET value = 11 WHERE id = 1")
        .await;
    let update = cluster.start_waiting(2, "UPDATE item SET value = 1").await;
    let mut second_holder = cluster.connect(3);
    (second_holder.query("BEGIN;; UPDATE item SET value = 0 WHERE id = 1")).await;
    let later =
        (cluster.start_waiting(4, "BEGIN IMMEDIATE;; SELECT sum(value) FROM item;; COMMIT")).await;
    // The queue delays new writers once the transactions from before its start have ended.
    holder.query("COMMIT").await;
    cluster.hand_off().await;
    second_holder.query("COMMIT").await;
    assert_eq!(update.await.unwrap(), "ok");
    assert_eq!(later.await.unwrap(), "400");
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn waiting_insert_keeps_its_ids() {
    let cluster = Cluster::create(Limits::default(), SCHEMA).await;
    let (mut holder, mut other) = (cluster.connect(1), cluster.connect(3));
    holder
        .query("BEGIN;; INSERT INTO event VALUES (-1, 'a')")
        .await;
    let insert = (cluster.start_waiting(
        2,
        "INSERT INTO event(body) VALUES ('a'), ('b') RETURNING id",
    ))
    .await;
    let insert_next = "INSERT INTO event DEFAULT VALUES RETURNING id";
    let mut ids = other.query(insert_next).await;
    cluster.hand_off().await;
    ids.extend(other.query(insert_next).await);
    cluster.hand_off().await;
    holder.query("ROLLBACK").await;
    ids.extend(
        insert
            .await
            .unwrap()
            .split(',')
            .map(|it| it.trim().to_owned()),
    );
    ids.sort();
    assert_eq!(ids, ["1", "2", "3", "4"]);
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn first_fetch_of_a_serializable_cursor_gets_the_row_for_which_it_has_waited() {
    for has_handoff in [false, true] {
        let cluster = Cluster::create(Limits::default(), SCHEMA).await;
        let (mut holder, mut client) = (cluster.connect(1), cluster.connect(2));
        holder
            .query("BEGIN;; UPDATE account SET value = 11 WHERE id = 1")
            .await;
        let query = "SELECT value FROM account ORDER BY id FOR UPDATE";
        client.query("BEGIN").await;
        declare_cursor(&mut client, 1, query).await.unwrap();
        let fetch = spawn_local(async move {
            client
                .send_steps(vec![create_opening(1, query, 1)])
                .await
                .reply
        });
        sleep(SETTLING_TIME).await;
        assert!(!fetch.is_finished());
        if has_handoff {
            cluster.hand_off().await;
        }
        holder.query("COMMIT").await;
        let reply = fetch.await.unwrap();
        assert_eq!(reply.error, None, "handoff: {has_handoff}");
        assert_eq!(decode_rows(&reply.outputs), ["11"]);
    }
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn plain_begin_does_not_inherit_the_lock_of_a_canceled_begin_immediate() {
    let fixture = Fixture::create(SCHEMA).await;
    let [mut holder, mut client, mut other] = fixture.connect();
    holder
        .query("BEGIN;; UPDATE account SET value = 11 WHERE id = 1")
        .await;
    {
        let mut begin = pin!(maybe_done(client.send_sql("BEGIN IMMEDIATE")));
        assert_blocked(begin.as_mut()).await;
        assert_eq!(fixture.database.try_freeze(), Ok(Vec::new()));
        begin.as_mut().await;
        assert_eq!(begin.take_output().unwrap().resume_step, Some(0));
    }
    // The gateway cancels the suspended step, and tells no writer.
    fixture.database.thaw();
    holder.query("ROLLBACK").await;
    client.query("BEGIN").await;
    let insert = other.query("INSERT INTO event DEFAULT VALUES");
    assert!(timeout(SETTLING_TIME, insert).await.is_ok());
}

#[tokio::test(flavor = "local", start_paused = true)]
async fn first_write_of_a_migration_that_has_waited_for_a_table_still_excludes_other_writers() {
    let cluster = Cluster::create(Limits::default(), SCHEMA).await;
    let mut holder = cluster.connect(1);
    holder
        .query("BEGIN;; LOCK TABLE account IN ACCESS SHARE MODE")
        .await;
    let mut migrator = cluster.connect(2);
    let migration = spawn_local(async move {
        let sql = "BEGIN;; INSERT INTO event(body) SELECT count(*) FROM event;; ALTER TABLE account ADD COLUMN note text;; COMMIT";
        migrator.query_outcome(sql).await
    });
    sleep(SETTLING_TIME).await;
    let mut other = cluster.connect(3);
    other
        .query("BEGIN;; INSERT INTO event(body) VALUES ('other')")
        .await;
    cluster.hand_off().await;
    holder.query("COMMIT").await;
    sleep(Duration::from_millis(100)).await;
    other.query("COMMIT").await;
    assert_eq!(migration.await.unwrap(), "ok");
    assert_eq!(
        other.query("SELECT body FROM event ORDER BY body").await,
        ["1", "other"]
    );
}
