//! The rounds in which `CREATE INDEX` applies the rows that have changed during its build.

use std::pin::pin;
use std::time::Duration;

use tenure_protocol::messages::compute_control::IndexPhase;

use crate::index_changes::{
    CREATE_INDEX, assert_index_count, create_fixture, run_until_phase, write_during_load,
};

#[tokio::test]
async fn vacuum_between_the_read_and_the_commit_of_a_batch_restarts_the_build() {
    let fixture = create_fixture().await;
    let [mut builder, mut other] = fixture.connect();
    let mut request = pin!(builder.query(CREATE_INDEX));
    let sql = "UPDATE t SET label = label || 'x' WHERE id < 1000";
    write_during_load(&fixture, request.as_mut(), sql).await;
    // The build then yields while it reads the first batch.
    fixture.database.set_yields_always(true);
    run_until_phase(&fixture, request.as_mut(), IndexPhase::CatchingUp).await;
    fixture.database.set_yields_always(false);
    other.query("VACUUM").await;
    request.await;
    assert_index_count(&fixture, "1").await;
}

#[tokio::test(start_paused = true)]
async fn last_round_is_short_after_a_migration() {
    /// The last round may have 256 rows, which take a few commits. All rows take about 200.
    const MAX_COMMIT_COUNT: u64 = 20;
    for statement in ["SELECT 1", "CREATE TABLE extra (n int)"] {
        let fixture = create_fixture().await;
        let [mut builder, mut migration, mut writer] = fixture.connect();
        migration
            .query("BEGIN;; UPDATE t SET label = 'x' WHERE id = 1")
            .await;
        let mut request = pin!(builder.query(CREATE_INDEX));
        run_until_phase(&fixture, request.as_mut(), IndexPhase::WaitingForWriters).await;
        let count_awaited_commits = async {
            migration.query(statement).await;
            // The build makes its next attempt to exclude writers meanwhile.
            tokio::time::sleep(Duration::from_secs(5)).await;
            migration
                .query("UPDATE t SET label = label || 'x';; COMMIT")
                .await;
            let start_lsn = fixture.database.get_head_lsn();
            writer.query("INSERT INTO log VALUES ('x')").await;
            fixture.database.get_head_lsn().0 - start_lsn.0
        };
        let (_, commit_count) = tokio::join!(request, count_awaited_commits);
        assert_index_count(&fixture, "1").await;
        assert!(
            commit_count <= MAX_COMMIT_COUNT,
            "after {statement}, an insert has waited for {commit_count} commits"
        );
    }
}
