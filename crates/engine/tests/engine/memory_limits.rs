//! What a statement or a transaction holds is charged, and stops growing at the node's limit.

use std::pin::pin;

use tenure_engine::NodeMemory;
use tenure_protocol::SqlState;

use crate::neighbours::create_fixture;
use crate::support::*;

/// SQLite retries an allocation for a page cache, so that refusal does not fail the statement by itself.
#[tokio::test]
async fn statement_stops_at_its_first_refused_allocation() {
    const LIMIT_BYTES: usize = 16 << 20;
    static MEMORY: NodeMemory = NodeMemory::new(LIMIT_BYTES, usize::MAX);
    let rows = format!(
        "SELECT hex(zeroblob(200)) || i FROM {}",
        format_series(3000)
    );
    let setup = format!("CREATE TABLE t(x text);; INSERT INTO t {rows}");
    let fixture = create_fixture(&MEMORY, &setup).await;
    let [mut client] = fixture.connect();
    for term in [
        "count(DISTINCT x || '#')",
        "count(x IN (SELECT x || '#' FROM t))",
        "(SELECT count(*) FROM (SELECT x || '#' FROM t UNION SELECT '') u)",
        "(WITH c AS MATERIALIZED (SELECT x || '#' AS y FROM t) SELECT count(y) FROM c)",
    ] {
        let terms = Vec::from_iter((0..40).map(|index| term.replace('#', &index.to_string())));
        let sql = format!("SELECT count(*), {} FROM t", terms.join(", "));
        let mut query = pin!(client.expect_error(&sql, SqlState::OUT_OF_MEMORY));
        while futures::poll!(&mut query).is_pending() {
            let used_bytes = MEMORY.get_working_bytes();
            assert!(used_bytes < LIMIT_BYTES, "{term} took {used_bytes} bytes");
            tokio::task::yield_now().await;
        }
    }
    assert_eq!(client.query("SELECT count(*) FROM t").await, ["3000"]);
}
