//! What materialized views and imports store, and an earlier node would misread.

use tenure_protocol::{ClusterVersion, SqlState};

use crate::support::*;

#[tokio::test]
async fn materialized_views_and_import_mode_need_version_7() {
    let fixture = Fixture::create("CREATE TABLE t (day timestamp)").await;
    let [mut client] = fixture.connect();
    for sql in [
        "CREATE MATERIALIZED VIEW m AS TABLE t",
        "CREATE VIEW v AS SELECT generate_series(day, day, interval '1 day') FROM t",
        "PRAGMA import_mode = ON",
    ] {
        fixture.storage.cluster_version.set(Some(ClusterVersion(6)));
        client
            .expect_error(sql, SqlState::FEATURE_NOT_SUPPORTED)
            .await;
        fixture.storage.cluster_version.set(Some(ClusterVersion(7)));
        client.query(sql).await;
    }
}
