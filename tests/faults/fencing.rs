//! P2: a deposed writer that nobody has told yet.

use std::time::Duration;

use tokio_postgres::SimpleQueryMessage;

use crate::cluster::{Fault, FaultCluster};
use crate::quiet_database::QuietDatabase;
use crate::support::{get_sqlstate, query_integer, wait_until};

/// Ample for a writer that would answer from its cache alone.
const ISOLATION_PERIOD: Duration = Duration::from_millis(500);

/// The pauses are too short to break the connection between the old writer and its gateway.
#[tokio::test]
async fn deposed_writer_that_reaches_only_its_gateway_answers_nothing() {
    let cluster = FaultCluster::start(&[]).await;
    let quiet = QuietDatabase::create(&cluster, "quiet").await;
    let (reader, updater) = (quiet.connect().await, quiet.connect().await);
    for client in [&reader, &updater] {
        quiet.check_and_insert(client).await;
    }
    let locker = quiet.connect().await;
    let old_node = cluster.get_writer_node("quiet").await;
    // The controller sends no route to a gateway that is down.
    for id in ["gateway-1", &old_node] {
        cluster.inject_fault(Fault::Pause, id).await;
        cluster.wait_for_node_state(id, "down").await;
    }
    let has_moved = async || cluster.get_writer_node("quiet").await != old_node;
    wait_until("the writer is replaced", has_moved).await;
    let current = cluster.try_connect(&quiet.database, 1).await.unwrap();
    quiet.check_and_insert(&current).await;

    let informed_ids = ["acceptor", "controller"]
        .map(|role| cluster.list_node_ids(role))
        .concat();
    informed_ids.iter().for_each(|id| cluster.pause_node(id));
    cluster.resume_node(&old_node);
    cluster.resume_node("gateway-1");
    // All statements concern the row that only the successor has. On the old writer the update
    // matches nothing, so it has no record whose refusal could reveal the newer term.
    let (read, update, locking_read, ()) = tokio::join!(
        query_integer(&reader, "SELECT count(*) FROM items WHERE id >= 4"),
        updater.query_typed("UPDATE items SET id = 5 WHERE id = 4 RETURNING id", &[]),
        async {
            let sql = "BEGIN; SELECT id FROM items WHERE id >= 4 FOR UPDATE";
            let result = locker.simple_query(sql).await;
            locker.batch_execute("ROLLBACK").await.unwrap();
            result
        },
        async {
            tokio::time::sleep(ISOLATION_PERIOD).await;
            informed_ids.iter().for_each(|id| cluster.resume_node(id));
        }
    );
    let updated_row_count = update.as_ref().ok().map(Vec::len);
    assert!(
        updated_row_count == Some(1) || get_sqlstate(&update) == Some("40001"),
        "{update:?}"
    );
    assert!(
        matches!(read, Ok(1)) || get_sqlstate(&read) == Some("40001"),
        "{read:?}"
    );
    let is_row = |message: &SimpleQueryMessage| matches!(message, SimpleQueryMessage::Row(_));
    assert!(
        locking_read.iter().flatten().any(is_row) || get_sqlstate(&locking_read) == Some("40001"),
        "{locking_read:?}"
    );
}
