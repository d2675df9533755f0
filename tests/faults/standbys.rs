//! A failover to a standby starts with the lost writer's pages, and each of them is the committed one.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use serde_json::{Value, json};
use tenure_bench::Impairment::Cut;
use tokio_postgres::Client;

use crate::cluster::{Fault, FaultCluster};
use crate::outcomes::has_committed;
use crate::promises::Faults;
use crate::run::Run;
use crate::support::{TestDatabase, wait_for_value, wait_until};

const NAME: &str = "bank";
const PATH: &str = "/v1/databases/bank";
const ROW_COUNT: usize = 6000;
const PADDING_SIZE: usize = 900;
const CACHED_BYTES: &str = "tenure_compute_standby_cached_bytes";
const RECEIVED_RECORDS: &str = "tenure_compute_standby_records_total";
const USED_PROMOTIONS: &str = "tenure_compute_standby_promotions_total{outcome=\"used\"}";
const FETCHES: &str = "tenure_compute_page_fetch_seconds_count";

/// A database with a standby, and the balance that each of its accounts must have.
struct Bank<'a> {
    cluster: &'a FaultCluster,
    database: TestDatabase,
    client: Client,
    balances: RefCell<Vec<i64>>,
    update_count: Cell<usize>,
}

impl<'a> Bank<'a> {
    /// The standby is off, and the writer has every page.
    async fn create(cluster: &'a FaultCluster) -> Self {
        let settings = json!({ "standby": "off", "autoscale": false, "session_state": "migrate" });
        let database = cluster.create_database(NAME, settings).await;
        let client = cluster.connect(&database).await;
        let schema = format!(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, padding text);
             CREATE INDEX ON accounts (balance);
             INSERT INTO accounts SELECT i, 0, repeat('0', {PADDING_SIZE})
             FROM generate_series(0, {ROW_COUNT} - 1) AS i"
        );
        client.batch_execute(&schema).await.unwrap();
        Self {
            cluster,
            database,
            client,
            balances: RefCell::new(vec![0; ROW_COUNT]),
            update_count: Cell::new(0),
        }
    }

    async fn create_with_standby(cluster: &'a FaultCluster) -> (Self, String) {
        let bank = Self::create(cluster).await;
        bank.set_policy("on").await;
        let standby = bank.wait_for_warm_standby().await;
        (bank, standby)
    }

    async fn set_policy(&self, policy: &str) {
        let response = self.cluster.patch(PATH, json!({ "standby": policy })).await;
        assert_eq!(response.expect_status(200)["standby"], policy);
    }

    async fn wait_for_standby(&self) -> String {
        wait_for_value("the database has a standby", async || {
            let status = self.cluster.get_database(NAME).await;
            let node = status["standby_node"].as_str().map(str::to_owned);
            node.filter(|node| status["node"] != *node)
        })
        .await
    }

    /// Returns its node, once it has as much as the whole database.
    async fn wait_for_warm_standby(&self) -> String {
        self.check_rows(&self.client).await;
        let node = self.wait_for_standby().await;
        let sql = "SELECT (page_count - freelist_count) * 4096 FROM pragma_page_count(), pragma_freelist_count()";
        let size: i64 = self.client.query_one(sql, &[]).await.unwrap().get(0);
        let is_warm = async || self.cluster.fetch_metric(&node, CACHED_BYTES).await >= size as f64;
        wait_until(&format!("{node} has cached {size} bytes"), is_warm).await;
        node
    }

    /// Adds 1 to every `step`-th balance from `first_id` on. The outcome must be definite.
    async fn update_rows(&self, first_id: usize, step: usize) {
        let condition = match step {
            ROW_COUNT => format!("id = {first_id}"),
            _ => format!("id % {step} = {first_id}"),
        };
        let sql = format!(
            "UPDATE accounts SET balance = balance + 1,
             padding = repeat(((balance + 1) % 10)::text, {PADDING_SIZE}) WHERE {condition}"
        );
        let result = self.client.batch_execute(&sql).await;
        if result.as_ref().err().is_none_or(has_committed) {
            let mut balances = self.balances.borrow_mut();
            (balances[first_id..].iter_mut().step_by(step)).for_each(|balance| *balance += 1);
        }
    }

    async fn update_one_row(&self) {
        let count = self.update_count.replace(self.update_count.get() + 1);
        self.update_rows(count * 997 % ROW_COUNT, ROW_COUNT).await;
    }

    async fn run_under_load<T>(&self, work: impl Future<Output = T>) -> T {
        let is_finished = Cell::new(false);
        let write_rows = async {
            while !is_finished.get() {
                self.update_one_row().await;
            }
        };
        let run_work = async {
            let result = work.await;
            is_finished.set(true);
            result
        };
        tokio::join!(write_rows, run_work).1
    }

    async fn wait_for_updates(&self) {
        let count = self.update_count.get() + 100;
        wait_until("rows are updated", async || self.update_count.get() > count).await;
    }

    /// Returns the lost writer's node, once another writer has replaced it.
    async fn lose_writer(&self, fault: Fault) -> String {
        let node = self.cluster.get_writer_node(NAME).await;
        self.cluster.inject_fault(fault, &node).await;
        self.wait_for_other_writer(&node).await;
        node
    }

    async fn wait_for_other_writer(&self, node: &str) {
        wait_until("another writer serves", async || {
            let status = self.cluster.get(PATH).await.body;
            status["state"] == "running" && status["node"] != node
        })
        .await;
    }

    /// Reads every page of the table and of its indexes.
    async fn check_rows(&self, client: &Client) {
        let sql = format!(
            "SELECT balance FROM accounts
             WHERE padding = repeat((balance % 10)::text, {PADDING_SIZE}) ORDER BY id"
        );
        let rows = client.query_typed(&sql, &[]).await.unwrap();
        let balances = Vec::from_iter(rows.iter().map(|row| row.get::<_, i64>(0)));
        assert!(balances == *self.balances.borrow(), "the balances differ");
        let rows = client.query_typed("PRAGMA integrity_check", &[]).await;
        assert_eq!(rows.unwrap()[0].get::<_, &str>(0), "ok");
    }

    /// Checks that the writer has taken over the standby on `node`, and returns how often a full read missed.
    async fn check_promotion(&self, node: &str) -> f64 {
        let fetch_count = self.cluster.fetch_metric(node, FETCHES).await;
        self.check_rows(&self.cluster.connect(&self.database).await)
            .await;
        assert_eq!(self.cluster.get_writer_node(NAME).await, node);
        assert!(self.cluster.fetch_metric(node, USED_PROMOTIONS).await > 0.0);
        self.cluster.fetch_metric(node, FETCHES).await - fetch_count
    }

    /// Checks that the page servers have the same rows.
    async fn check_stored_rows(mut self) {
        drop(self.client);
        self.cluster.stop_writer(NAME).await;
        self.client = self.cluster.connect(&self.database).await;
        self.check_rows(&self.client).await;
    }

    /// Ends a test with a failover to `standby`, which must lack no page.
    async fn check_warm_failover(self, standby: &str) {
        self.lose_writer(Fault::Kill).await;
        assert_eq!(self.check_promotion(standby).await, 0.0);
        self.check_stored_rows().await;
    }

    async fn list_acceptor_logs(&self) -> Vec<Value> {
        let log = self.cluster.get(&format!("{PATH}/log")).await;
        log.expect_status(200)["acceptors"]
            .as_array()
            .unwrap()
            .clone()
    }
}

#[tokio::test]
async fn writer_that_is_killed_or_paused_under_load_is_replaced_without_a_miss() {
    let cluster = FaultCluster::start(&[]).await;
    let (bank, mut standby) = Bank::create_with_standby(&cluster).await;
    for fault in [Fault::Kill, Fault::Pause] {
        let lose_writer = async {
            bank.wait_for_updates().await;
            let node = bank.lose_writer(fault).await;
            bank.wait_for_updates().await;
            node
        };
        let fetch_count = cluster.fetch_metric(&standby, FETCHES).await;
        let node = bank.run_under_load(lose_writer).await;
        bank.check_promotion(&standby).await;
        assert_eq!(cluster.fetch_metric(&standby, FETCHES).await, fetch_count);
        cluster.heal_fault(fault, &node).await;
        standby = bank.wait_for_warm_standby().await;
    }
    bank.check_stored_rows().await;
}

#[tokio::test]
async fn new_leader_fails_over_to_the_standby() {
    let cluster = FaultCluster::start(&[]).await;
    let (bank, standby) = Bank::create_with_standby(&cluster).await;
    let lost_nodes = [
        cluster.find_leader().await,
        cluster.get_writer_node(NAME).await,
    ];
    cluster.kill_nodes(&lost_nodes).await;
    bank.update_one_row().await;
    cluster.start_nodes(&lost_nodes).await;
    assert_eq!(bank.check_promotion(&standby).await, 0.0);
}

/// Each acceptor has its turn, since the standby follows any one of them.
#[tokio::test]
async fn record_that_only_one_acceptor_has_is_never_applied() {
    for index in 0..3 {
        let (cluster, proxies) = FaultCluster::start_behind_proxies().await;
        let (bank, standby) = Bank::create_with_standby(&cluster).await;
        let (writer, mut acceptors) = (
            cluster.get_writer_node(NAME).await,
            cluster.list_node_ids("acceptor"),
        );
        let minority = [acceptors.remove(index)];
        let commit_lsn = cluster.get_database(NAME).await["commit_lsn"].as_u64();
        proxies.impair_links(&[&writer], &acceptors, Cut);
        let replace_writer = async {
            wait_until("one acceptor has the record", async || {
                let logs = bank.list_acceptor_logs().await;
                logs.iter().any(|it| it["flush_lsn"].as_u64() > commit_lsn)
            })
            .await;
            // The feed has had several passes by then.
            tokio::time::sleep(Duration::from_millis(100)).await;
            let mut others = cluster.list_all_node_ids();
            others.retain(|id| *id != writer);
            proxies.impair_links(&cluster.list_node_ids("compute"), &minority, Cut);
            proxies.impair_links(&others, &[&writer], Cut);
            proxies.impair_links(&[&writer], &others, Cut);
        };
        tokio::join!(bank.update_rows(0, 100), replace_writer);
        assert_eq!(
            bank.balances.borrow()[0],
            0,
            "the election has found the record"
        );
        bank.update_rows(1, 100).await;
        assert_eq!(bank.check_promotion(&standby).await, 0.0);
        proxies.heal_links();
        bank.check_stored_rows().await;
    }
}

#[tokio::test]
async fn pages_that_are_written_during_their_fetch_are_cached_with_the_write() {
    let cluster = FaultCluster::start(&[]).await;
    let bank = Bank::create(&cluster).await;
    let failpoint = cluster.arm_failpoint("after-standby-fetch");
    bank.set_policy("on").await;
    failpoint.wait_until_reached().await;
    bank.update_rows(0, 3).await;
    drop(failpoint);
    let standby = bank.wait_for_warm_standby().await;
    bank.check_warm_failover(&standby).await;
}

#[tokio::test]
async fn standby_that_falls_behind_a_trim_delays_no_commit_and_starts_again() {
    let cluster = FaultCluster::start(&[]).await;
    for (role, flag) in [
        ("acceptor", "--trim-delay-ms=0"),
        ("page-server", "--upload-interval-ms=20"),
    ] {
        let ids = cluster.list_node_ids(role);
        cluster.kill_nodes(&ids).await;
        (cluster.start_nodes_with(&ids, |_, argv| argv.push(flag.into()))).await;
    }
    let bank = Bank::create(&cluster).await;
    let failpoint = cluster.arm_failpoint("after-standby-fetch");
    bank.set_policy("on").await;
    failpoint.wait_until_reached().await;
    // This exceeds what the sockets hold.
    for _ in 0..10 {
        bank.update_rows(0, 1).await;
    }
    let commit_lsn = cluster.get_database(NAME).await["commit_lsn"].as_u64();
    wait_until("the log is trimmed", async || {
        let logs = bank.list_acceptor_logs().await;
        logs.iter().all(|it| it["trim_lsn"].as_u64() >= commit_lsn)
    })
    .await;
    drop(failpoint);
    let standby = bank.wait_for_standby().await;
    let is_discarded = async || {
        cluster
            .read_log(&standby)
            .contains("discarding a standby's cache")
    };
    wait_until("the standby has started again", is_discarded).await;
    bank.wait_for_warm_standby().await;
    bank.check_warm_failover(&standby).await;
}

#[tokio::test]
async fn standby_leaves_an_acceptor_that_is_killed_paused_or_replaced() {
    let cluster = FaultCluster::start(&["--acceptors=4"]).await;
    let (bank, standby) = Bank::create_with_standby(&cluster).await;
    let wait_for_records = async || {
        let count = cluster.fetch_metric(&standby, RECEIVED_RECORDS).await + 500.0;
        let has_followed = async || cluster.fetch_metric(&standby, RECEIVED_RECORDS).await > count;
        wait_until("the standby has received records", has_followed).await;
    };
    let list_members = async || {
        let members = cluster.get_database(NAME).await["acceptors"].take();
        serde_json::from_value::<Vec<String>>(members).unwrap()
    };
    let inject_faults = async {
        for fault in [Fault::Kill, Fault::Pause] {
            for id in list_members().await {
                cluster.inject_fault(fault, &id).await;
                wait_for_records().await;
                cluster.heal_fault(fault, &id).await;
            }
        }
        for id in list_members().await {
            let path = format!("/v1/nodes/{id}/drain");
            cluster.post(&path, json!({})).await.expect_status(202);
            let has_left = async || !list_members().await.contains(&id);
            wait_until(&format!("{id} has left the log"), has_left).await;
            wait_for_records().await;
            cluster.delete(&path).await;
        }
    };
    bank.run_under_load(inject_faults).await;
    bank.check_warm_failover(&standby).await;
}

#[tokio::test]
async fn staged_commit_reaches_the_standby_only_with_its_commit_record() {
    let cluster = FaultCluster::start(&[]).await;
    let (bank, mut standby) = Bank::create_with_standby(&cluster).await;
    let sql = "BEGIN; UPDATE accounts SET balance = balance + 10;
               CREATE TABLE blobs AS SELECT randomblob(1 << 20) AS data FROM generate_series(1, 12); COMMIT";
    for (failpoint, is_committed) in [("before-commit-record", false), ("before-reply", true)] {
        let commit_lsn = cluster.get_database(NAME).await["commit_lsn"].as_u64();
        let failpoint = cluster.arm_failpoint(failpoint);
        let lose_writer = async {
            failpoint.wait_until_reached().await;
            wait_until("the acceptors have all records", async || {
                let logs = bank.list_acceptor_logs().await;
                (logs.iter()).all(|it| {
                    it["commit_lsn"] == it["flush_lsn"] && it["commit_lsn"].as_u64() > commit_lsn
                })
            })
            .await;
            let node = bank.lose_writer(Fault::Kill).await;
            drop(failpoint);
            node
        };
        let (result, node) = tokio::join!(bank.client.batch_execute(sql), lose_writer);
        assert_eq!(has_committed(&result.unwrap_err()), is_committed);
        bank.client.batch_execute("ROLLBACK").await.unwrap();
        (bank.balances.borrow_mut().iter_mut()).for_each(|it| *it += 10 * i64::from(is_committed));
        bank.check_promotion(&standby).await;
        cluster.heal_fault(Fault::Kill, &node).await;
        bank.update_one_row().await;
        standby = bank.wait_for_warm_standby().await;
    }
    bank.check_stored_rows().await;
}

#[tokio::test]
async fn schema_change_and_sequence_of_the_lost_writer_hold_on_the_standby() {
    let cluster = FaultCluster::start(&[]).await;
    let (bank, standby) = Bank::create_with_standby(&cluster).await;
    let sql = "CREATE TABLE notes (id serial PRIMARY KEY); INSERT INTO notes DEFAULT VALUES";
    bank.client.batch_execute(sql).await.unwrap();
    let (writer, failpoint) = (
        cluster.get_writer_node(NAME).await,
        cluster.arm_failpoint("before-reply"),
    );
    let kill_writer = async {
        failpoint.wait_until_reached().await;
        cluster.kill_node(&writer).await;
        drop(failpoint);
    };
    let sql = "ALTER TABLE notes ADD COLUMN body text UNIQUE";
    let (result, ()) = tokio::join!(bank.client.batch_execute(sql), kill_writer);
    if !has_committed(&result.unwrap_err()) {
        bank.client.batch_execute(sql).await.unwrap();
    }
    let sql = "INSERT INTO notes (body) VALUES ('new') RETURNING id";
    assert!(
        bank.client
            .query_one(sql, &[])
            .await
            .unwrap()
            .get::<_, i32>(0)
            > 1
    );
    assert_eq!(bank.check_promotion(&standby).await, 0.0);
    bank.check_stored_rows().await;
}

#[tokio::test]
async fn failover_is_correct_with_a_standby_that_is_lost_or_not_ready() {
    let cluster = FaultCluster::start(&[]).await;
    let (bank, standby) = Bank::create_with_standby(&cluster).await;
    let inject_faults = async {
        let lost_nodes = [standby, cluster.get_writer_node(NAME).await];
        cluster.kill_nodes(&lost_nodes).await;
        bank.wait_for_updates().await;
        let failpoint = cluster.arm_failpoint("after-standby-fetch");
        cluster.start_nodes(&lost_nodes).await;
        failpoint.wait_until_reached().await;
        bank.wait_for_updates().await;
        let node = bank.lose_writer(Fault::Kill).await;
        drop(failpoint);
        cluster.heal_fault(Fault::Kill, &node).await;

        bank.wait_for_standby().await;
        cluster.move_writer(NAME).await;
        bank.lose_writer(Fault::Kill).await;
        bank.wait_for_updates().await;
    };
    bank.run_under_load(inject_faults).await;
    bank.check_rows(&bank.client).await;
    bank.check_stored_rows().await;
}

#[tokio::test]
async fn standby_follows_a_handoff() {
    let cluster = FaultCluster::start(&[]).await;
    let (bank, standby) = Bank::create_with_standby(&cluster).await;
    let path = cluster
        .request_handoff(NAME, json!({ "node": standby }))
        .await;
    cluster.wait_for_handoff_state(&path, "completed").await;
    bank.update_rows(0, 7).await;
    let standby = bank.wait_for_warm_standby().await;
    bank.check_warm_failover(&standby).await;
}

#[tokio::test]
async fn no_standby_outlasts_its_setting_its_writer_or_a_restore() {
    let cluster = FaultCluster::start(&[]).await;
    let (mut bank, _) = Bank::create_with_standby(&cluster).await;
    let wait_until_freed = async || {
        for id in cluster.list_node_ids("compute") {
            let is_freed = async || cluster.fetch_metric(&id, CACHED_BYTES).await == 0.0;
            wait_until(&format!("{id} has no standby"), is_freed).await;
        }
    };
    bank.set_policy("off").await;
    wait_until_freed().await;
    bank.set_policy("on").await;
    bank.wait_for_warm_standby().await;

    let (lsn, balances) = (
        cluster.get_database(NAME).await["commit_lsn"].take(),
        bank.balances.clone(),
    );
    bank.update_rows(0, 2).await;
    drop(bank.client);
    cluster.stop_writer(NAME).await;
    wait_until_freed().await;
    bank.client = cluster.connect(&bank.database).await;
    bank.wait_for_warm_standby().await;

    let response = cluster
        .post(&format!("{PATH}/restore"), json!({ "lsn": lsn }))
        .await;
    response.expect_status(200);
    wait_until_freed().await;
    (bank.client, bank.balances) = (cluster.connect(&bank.database).await, balances);
    let standby = bank.wait_for_warm_standby().await;
    let node = bank.lose_writer(Fault::Kill).await;
    assert_eq!(bank.check_promotion(&standby).await, 0.0);
    cluster.heal_fault(Fault::Kill, &node).await;
    bank.wait_for_warm_standby().await;

    drop(bank);
    wait_until("the database is deleted", async || {
        cluster.delete(PATH).await.status == 204
    })
    .await;
    wait_until_freed().await;
}

#[tokio::test]
async fn standby_leaves_the_memory_to_a_writer_that_needs_it() {
    const BUDGET_BYTES: f64 = (64 << 20) as f64 * 3.0 / 8.0;
    let cluster = FaultCluster::start(&[]).await;
    let ids = cluster.list_node_ids("compute");
    cluster.kill_nodes(&ids).await;
    (cluster.start_nodes_with(&ids, |_, argv| argv.push("--memory-limit=64".into()))).await;
    let (bank, standby) = Bank::create_with_standby(&cluster).await;
    let neighbor = cluster
        .create_database("neighbor", json!({ "autoscale": false }))
        .await;
    let client = cluster.connect(&neighbor).await;
    if cluster.get_writer_node("neighbor").await != standby {
        let path = cluster
            .request_handoff("neighbor", json!({ "node": standby }))
            .await;
        cluster.wait_for_handoff_state(&path, "completed").await;
    }
    client
        .batch_execute("CREATE TABLE blobs (data bytea)")
        .await
        .unwrap();
    for _ in 0..100 {
        let sql = "INSERT INTO blobs VALUES (randomblob(256 << 10))";
        client.batch_execute(sql).await.unwrap();
    }
    let has_shrunk =
        async || cluster.fetch_metric(&standby, CACHED_BYTES).await < BUDGET_BYTES / 8.0;
    wait_until("the standby has shrunk", has_shrunk).await;
    bank.lose_writer(Fault::Kill).await;
    bank.check_promotion(&standby).await;
}

#[tokio::test]
async fn promises_hold_through_failovers_to_standbys() {
    let cluster = FaultCluster::start(&[]).await;
    let run = Run::start(&cluster).await;
    let path = format!("/v1/databases/{}", run.database.name);
    cluster
        .patch(&path, json!({ "standby": "on" }))
        .await
        .expect_status(200);
    for fault in [Fault::Pause, Fault::Kill, Fault::Kill] {
        let find_standby = async || {
            run.get_status().await["standby_node"]
                .as_str()
                .map(str::to_owned)
        };
        let standby = wait_for_value("the database has a standby", find_standby).await;
        let has_cache = async || cluster.fetch_metric(&standby, CACHED_BYTES).await > 0.0;
        wait_until("the standby has a cache", has_cache).await;
        run.wait_for_progress().await;
        let node = run.get_writer_node().await;
        let count = cluster.fetch_metric(&standby, USED_PROMOTIONS).await;
        cluster.inject_fault(fault, &node).await;
        let is_promoted = async || cluster.fetch_metric(&standby, USED_PROMOTIONS).await > count;
        wait_until("the standby is promoted", is_promoted).await;
        run.wait_for_progress().await;
        cluster.heal_fault(fault, &node).await;
    }
    run.check_promises(&Faults::lose_writer()).await;
}
