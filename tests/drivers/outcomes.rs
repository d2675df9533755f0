//! What stock drivers tell the application about a transaction that was lost with its writer.
//!
//! Each client inserts an order and opens a cursor or a savepoint. After the fault it cleans up, which
//! drivers do without checking for an error, and commits. An external client prints `ready`, waits for a
//! line of input, and prints `committed` or the SQLSTATE.

use std::process::Stdio;

use sqlx_core::connection::Connection;
use sqlx_core::executor::Executor;
use sqlx_postgres::PgConnection;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::ChildStdout;

use crate::start_shop;
use crate::support::{TIMEOUT, TestCluster, TestDatabase, get_sqlstate, query_integer};

const INSERT: &str = "INSERT INTO orders VALUES (1)";
const EXTERNAL_CLIENTS: [&str; 7] = [
    "python clients.py django_cursor",
    "python clients.py django_savepoint",
    "python clients.py psycopg_savepoint",
    "python clients.py sqlalchemy_cursor",
    "python clients.py sqlalchemy_savepoint",
    "node client.js",
    "ruby client.rb",
];

async fn start_orders() -> (TestCluster, TestDatabase) {
    let (cluster, database) = start_shop().await;
    let client = cluster.connect(&database).await;
    client
        .batch_execute("CREATE TABLE orders (n int)")
        .await
        .unwrap();
    (cluster, database)
}

async fn read_line(lines: &mut Lines<BufReader<ChildStdout>>) -> String {
    let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await;
    line.unwrap().unwrap().expect("the client has exited")
}

async fn kill_writer(cluster: &TestCluster) {
    (cluster.kill_node(&cluster.get_writer_node("shop").await)).await;
}

async fn assert_no_order(cluster: &TestCluster, database: &TestDatabase) {
    let client = cluster.connect(database).await;
    let order_count = query_integer(&client, "SELECT count(*) FROM orders").await;
    assert_eq!(order_count.unwrap(), 0);
}

#[tokio::test]
async fn python_node_and_ruby_clients_report_a_lost_transaction() {
    let (cluster, database) = start_orders().await;
    // The first clients are idle for as long as the others take to start.
    let uri = format!(
        "{}?options=-cidle_in_transaction_session_timeout%3D0",
        database.uri
    );
    let mut clients = EXTERNAL_CLIENTS.map(|script| {
        let mut child = (cluster.create_shell_command(&format!("exec {script}")))
            .current_dir("tests/drivers/outcomes")
            .env("DATABASE_URL", &uri)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        (script, child, lines)
    });
    for (script, _, lines) in &mut clients {
        assert_eq!(read_line(lines).await, "ready", "{script}");
    }
    kill_writer(&cluster).await;
    let mut outcomes = Vec::new();
    for (script, child, lines) in &mut clients {
        child
            .stdin
            .as_mut()
            .unwrap()
            .write_all(b"\n")
            .await
            .unwrap();
        outcomes.push((*script, read_line(lines).await));
    }
    assert_eq!(
        outcomes,
        EXTERNAL_CLIENTS.map(|script| (script, "40001".to_owned()))
    );
    assert_no_order(&cluster, &database).await;
}

#[tokio::test]
async fn tokio_postgres_and_sqlx_report_a_transaction_that_was_lost_before_a_drop() {
    let (cluster, database) = start_orders().await;
    let mut portal_client = cluster.connect(&database).await;
    let portal_transaction = portal_client.transaction().await.unwrap();
    portal_transaction.batch_execute(INSERT).await.unwrap();
    let portal = (portal_transaction
        .bind("SELECT * FROM generate_series(1, 1000)", &[])
        .await)
        .unwrap();
    portal_transaction.query_portal(&portal, 10).await.unwrap();

    let mut savepoint_client = cluster.connect(&database).await;
    let mut savepoint_transaction = savepoint_client.transaction().await.unwrap();
    savepoint_transaction.batch_execute(INSERT).await.unwrap();
    let savepoint = savepoint_transaction.transaction().await.unwrap();

    let mut sqlx_connection = PgConnection::connect(&database.uri).await.unwrap();
    let mut sqlx_transaction = sqlx_connection.begin().await.unwrap();
    sqlx_transaction.execute(INSERT).await.unwrap();
    let sqlx_savepoint = sqlx_transaction.begin().await.unwrap();

    kill_writer(&cluster).await;
    drop((portal, savepoint, sqlx_savepoint));
    let sqlx_state = crate::sqlx::get_sqlstate(sqlx_transaction.commit().await);
    assert_eq!(
        [
            get_sqlstate(&portal_transaction.commit().await),
            get_sqlstate(&savepoint_transaction.commit().await),
            sqlx_state.as_deref()
        ],
        [Some("40001"); 3]
    );
    assert_no_order(&cluster, &database).await;
}
