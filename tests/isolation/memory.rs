//! A tenant that asks for many times a node's memory is refused, and a neighbour keeps committing.
//!
//! The nodes run under the kernel's `RLIMIT_DATA`, past which an allocation ends the process. They
//! derive their `--memory-limit` from it, and their resident size must stay within that too.

use std::cell::Cell;

use futures::future::join_all;
use futures::{StreamExt, pin_mut};
use serde_json::Value;
use tokio_postgres::{Client, Error};

use crate::support::{TestCluster, get_sqlstate, read_peak_memory_mib, wait_until};
use crate::{COMPUTE_NODE, GATEWAY, Tenant, start_capped_cluster};

const KERNEL_LIMIT_MIB: usize = 1024;
const LIMIT_MIB: usize = KERNEL_LIMIT_MIB / 2;
const SESSION_COUNT: usize = 60;

struct Scenario {
    cluster: TestCluster,
    tenant: Tenant,
    neighbour: Tenant,
}

impl Scenario {
    async fn start() -> Self {
        Self::start_with_flags(&[]).await
    }

    async fn start_with_flags(flags: &[(&str, &str)]) -> Self {
        let cluster = start_capped_cluster(KERNEL_LIMIT_MIB, flags).await;
        Self {
            tenant: Tenant::create(&cluster, "shop").await,
            neighbour: Tenant::create(&cluster, "blog").await,
            cluster,
        }
    }

    /// Runs `use_memory` in many sessions at once. The sessions keep what they hold until all of
    /// them have finished.
    async fn run_sessions<T>(
        &mut self,
        session_count: usize,
        use_memory: impl AsyncFn(&Client) -> T,
    ) -> Vec<T> {
        let connect = |_| self.cluster.connect(&self.tenant.database);
        let sessions = join_all((0..session_count).map(connect)).await;
        let is_finished = Cell::new(false);
        let run_sessions = async {
            let results = join_all(sessions.iter().map(|session| use_memory(session))).await;
            is_finished.set(true);
            results
        };
        let run_neighbour = async {
            while !is_finished.get() {
                self.neighbour.commit_and_check().await;
            }
        };
        tokio::join!(run_sessions, run_neighbour).0
    }

    async fn exhaust_memory(&mut self, use_memory: impl AsyncFn(&Client) -> Result<(), Error>) {
        let results = self.run_sessions(SESSION_COUNT, use_memory).await;
        let errors: Vec<_> = results.iter().filter(|result| result.is_err()).collect();
        assert!(
            errors
                .iter()
                .any(|result| get_sqlstate(result) == Some("53200"))
        );
        for result in errors {
            // A driver that is still writing may see the connection close before it reads the error.
            assert!(
                matches!(get_sqlstate(result), Some("53200") | None),
                "{result:?}"
            );
        }
        self.check_recovery().await;
    }

    async fn check_recovery(&mut self) {
        wait_until("the memory is free again", async || {
            let session = self.cluster.connect(&self.tenant.database).await;
            let body = vec![0_u8; 10_000_000];
            session
                .query_one("SELECT $1::bytea", &[&body])
                .await
                .is_ok()
        })
        .await;
        self.tenant.commit_and_check().await;
        self.neighbour.commit_and_check().await;
        for id in [COMPUTE_NODE, GATEWAY] {
            let peak_mib = read_peak_memory_mib(self.cluster.get_node(id).pid);
            println!("{id} used {peak_mib} MiB");
            assert!(peak_mib <= LIMIT_MIB, "{id} used {peak_mib} MiB");
        }
    }
}

#[tokio::test]
async fn values_temp_tables_and_transactions_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let rows = "SELECT zeroblob(100000 + i % 2) FROM generate_series(1, 2000) AS s(i)";
    for sql in [
        "SELECT length(upper(hex(zeroblob(15000000))) || random())".to_owned(),
        format!("CREATE TEMP TABLE drafts AS {rows}"),
    ] {
        scenario
            .exhaust_memory(async |session| session.batch_execute(&sql).await)
            .await;
    }
    // These exceed the limit too, and spill instead of failing.
    for (session_count, row_count) in [(3, 2000), (SESSION_COUNT, 100)] {
        let sql = format!("INSERT INTO items (body) {rows} LIMIT {row_count}");
        let insert_rows = async |session: &Client| match session.execute(&sql, &[]).await {
            // The write buffers of the sessions that wait for their turn do not spill.
            result if session_count == SESSION_COUNT && get_sqlstate(&result) == Some("53200") => 0,
            result => result.unwrap() as i64,
        };
        let row_counts = scenario.run_sessions(session_count, insert_rows).await;
        assert!(row_counts.contains(&row_count));
        scenario.tenant.item_count += row_counts.iter().sum::<i64>();
        scenario.check_recovery().await;
    }
}

#[tokio::test]
async fn long_statements_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let sql = format!(
        "SELECT count(*) FROM items WHERE id IN (0{})",
        ",1".repeat(490_000)
    );
    scenario
        .exhaust_memory(async |session| session.batch_execute(&sql).await)
        .await;
}

#[tokio::test]
async fn messages_and_prepared_statements_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let body = vec![0_u8; 20_000_000];
    let send_body = async |session: &Client| {
        session
            .query_one("SELECT length($1::bytea)", &[&body])
            .await
            .map(drop)
    };
    scenario.exhaust_memory(send_body).await;

    let padding = "x".repeat(500_000);
    let prepare_statements = async |session: &Client| {
        for index in 0..100 {
            let sql = format!("PREPARE p{index} AS SELECT length('{padding}')");
            session.batch_execute(&sql).await?;
        }
        Ok(())
    };
    scenario.exhaust_memory(prepare_statements).await;
}

/// Each query's translation takes about a megabyte of its stack, on which it then runs.
#[tokio::test]
async fn stacks_of_deep_expressions_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let terms = ["g::text"; 900].join(" || ");
    let sql = format!(
        "SET statement_timeout = '15s'; SELECT count({terms}) FROM generate_series(1, 1000000000) g"
    );
    let mut sessions = Vec::new();
    for _ in 0..450 {
        sessions.push(scenario.cluster.connect(&scenario.tenant.database).await);
    }
    let results = join_all(sessions.iter().map(|session| session.batch_execute(&sql))).await;
    assert!(
        results
            .iter()
            .any(|result| get_sqlstate(result) == Some("57014"))
    );
    drop(sessions);
    scenario.check_recovery().await;
}

#[tokio::test]
async fn parameters_under_savepoints_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let value = "x".repeat(4096);
    let changes = String::from_iter((0..50).map(|index| format!("SET app.v{index} = '{value}';")));
    let change_parameters = async |session: &Client| {
        session.batch_execute("BEGIN").await?;
        for _ in 0..900 {
            session
                .batch_execute(&format!("SAVEPOINT s; {changes}"))
                .await?;
        }
        Ok(())
    };
    scenario.exhaust_memory(change_parameters).await;
}

#[tokio::test]
async fn session_statements_of_millions_of_tokens_are_refused_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let session = &scenario.tenant.session;
    session
        .batch_execute("PREPARE p AS SELECT $1")
        .await
        .unwrap();
    for (template, item) in [
        ("EXECUTE p(#1)", "1+"),
        ("EXECUTE p(#1); SELECT 1", "1,"),
        ("SET app.value = #a", "a,"),
        ("COPY items (#a) TO STDOUT", "a,"),
    ] {
        let sql = template.replace('#', &item.repeat(15_000_000));
        let result = session.batch_execute(&sql).await;
        assert_eq!(get_sqlstate(&result), Some("54000"), "{template}");
    }
    scenario.check_recovery().await;
}

#[tokio::test]
async fn unread_last_rows_errors_and_copy_data_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let null_string = "x".repeat(1_000_000);
    let mut stalled_clients = Vec::new();
    for sql in [
        "SELECT zeroblob(6000000)",
        "SELECT json_extract('{}', hex(zeroblob(6000000)))",
        &format!(
            "COPY (SELECT NULL FROM generate_series(1, 2000)) TO STDOUT (NULL '{null_string}')"
        ),
    ] {
        let config = (scenario.cluster).get_connection_config(&scenario.tenant.database, 0);
        for _ in 0..SESSION_COUNT {
            let (client, mut connection) = config.connect(tokio_postgres::NoTls).await.unwrap();
            // One poll of each sends the query, and reads nothing.
            let _ = futures::poll!(std::pin::pin!(client.batch_execute(sql)));
            let _ = futures::poll!(&mut connection);
            stalled_clients.push((client, connection));
            // The same query paces the loop, so that the writer has memory for each.
            let _ = (scenario.cluster.connect(&scenario.tenant.database).await)
                .batch_execute(sql)
                .await;
            scenario.neighbour.commit_and_check().await;
        }
        stalled_clients.clear();
        scenario.check_recovery().await;
    }
}

#[tokio::test]
async fn clients_that_stop_reading_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let sql = "SELECT zeroblob(5000000 + i % 2) FROM generate_series(1, 1000000) AS s(i)";
    let config = scenario
        .cluster
        .get_connection_config(&scenario.tenant.database, 0);
    let mut stalled_clients = Vec::new();
    for _ in 0..SESSION_COUNT {
        let (client, mut connection) = config.connect(tokio_postgres::NoTls).await.unwrap();
        let read_first_row = async {
            let rows = client
                .query_typed_raw(sql, [(0, tokio_postgres::types::Type::INT4); 0])
                .await?;
            pin_mut!(rows);
            rows.next().await.transpose()
        };
        // The driver reads its socket only while `connection` is polled.
        tokio::select! {
            _ = read_first_row => {}
            _ = &mut connection => {}
        }
        stalled_clients.push((client, connection));
        scenario.neighbour.commit_and_check().await;
    }
    let neighbour_rows = "SELECT zeroblob(1000) FROM generate_series(1, 5000)";
    let rows = scenario.neighbour.session.query(neighbour_rows, &[]).await;
    assert_eq!(rows.unwrap().len(), 5000);
    drop(stalled_clients);
    scenario.check_recovery().await;
}

/// Each request has the largest size, or its result does. Parsing or escaping would multiply it.
#[tokio::test]
async fn http_requests_and_results_stay_within_the_limit() {
    let mut scenario = Scenario::start().await;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = format!("{}/sql", scenario.cluster.manifest.http_urls[0]);
    let format_query = |count| {
        format!(
            r#"{{"query":"SELECT 1","params":[{}1]}}"#,
            "1,".repeat(count)
        )
    };
    let format_batch =
        |query: &str, count| format!(r#"{{"queries":[{}]}}"#, vec![query; count].join(","));
    let controls = "repeat(chr(1), 30000000)";
    for (body, expected_state) in [
        (format_query(16_000_000), "08P01"),
        (format_batch(&format_query(30_000), 500), "08P01"),
        (format_batch(r#"{"query":""}"#, 2_000_000), "54000"),
        (format!(r#"{{"query":"SELECT {controls}"}}"#), "54000"),
    ] {
        let send_request = async |_| {
            let request = client.post(&url).body(body.clone());
            let request = request.header("Neon-Connection-String", &scenario.tenant.database.uri);
            let response: Value = request.send().await.unwrap().json().await.unwrap();
            // The gateway may already have sent the query, which then has an unknown outcome.
            let states = [expected_state, "53200", "08007"];
            assert!(
                states.iter().any(|it| response["code"] == *it),
                "{response}"
            );
        };
        join_all((0..4).map(send_request)).await;
    }
    scenario.check_recovery().await;
}

/// Shows that the kernel's limit is in force, so that only a node's own accounting keeps it alive.
#[tokio::test]
async fn node_that_plans_for_more_memory_than_the_kernel_grants_dies() {
    let scenario = Scenario::start_with_flags(&[("--memory-limit", "65536")]).await;
    let padding = "x".repeat(10_000_000);
    let mut sessions = Vec::new();
    for _ in 0..KERNEL_LIMIT_MIB / 40 + 1 {
        let Ok(session) = scenario
            .cluster
            .try_connect(&scenario.tenant.database, 0)
            .await
        else {
            break;
        };
        for index in 0..5 {
            let _ = (session
                .batch_execute(&format!("PREPARE p{index} AS SELECT 1 /* {padding} */ + 1")))
            .await;
        }
        sessions.push(session);
    }
    let has_failed = async || {
        scenario
            .cluster
            .read_log(GATEWAY)
            .contains("memory allocation of")
    };
    wait_until("an allocation of the gateway has failed", has_failed).await;
}
