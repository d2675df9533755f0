//! The dialect's functions under the engine's replay, interrupts and limits.

use std::time::Duration;

use tenure_engine::{DatabaseConfig, NodeMemory};
use tenure_protocol::ConcurrencyControl;
use tenure_protocol::SqlState;
use tenure_protocol::statement::TimeZoneId;

use crate::support::*;

#[tokio::test]
async fn replay_repeats_each_steps_time_zone_and_the_transactions_time() {
    let config = DatabaseConfig {
        concurrency_control: ConcurrencyControl::Optimistic,
        ..DatabaseConfig::default()
    };
    let schema =
        "CREATE TABLE t (id int PRIMARY KEY, at timestamptz, created_at timestamptz DEFAULT now())";
    let fixture = Fixture::create_with_config(config, schema).await;
    let [mut client, mut other] = fixture.connect();
    client.query("BEGIN").await;
    for hours in [1, 2] {
        client.state.time_zone = TimeZoneId::OffsetSeconds(hours * 3600);
        client
            .query(&format!(
                "INSERT INTO t VALUES ({hours}, '2024-05-06 12:00')"
            ))
            .await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    other.query("INSERT INTO t (id) VALUES (3)").await;
    client.state.time_zone = TimeZoneId::default();
    let rows = client
        .query("COMMIT;; SELECT min(at), max(at), count(DISTINCT created_at) FROM t WHERE id < 3")
        .await;
    assert_eq!(rows, ["2024-05-06 10:00:00+00|2024-05-06 11:00:00+00|1"]);
    assert_eq!(
        client
            .query("SELECT created_at < now() FROM t WHERE id = 1")
            .await,
        ["t"]
    );
}

#[tokio::test]
async fn one_call_on_a_large_value_yields() {
    let config = DatabaseConfig {
        time_slice: Duration::from_nanos(1),
        ..DatabaseConfig::default()
    };
    let schema = r#"CREATE TABLE t (s text, j jsonb);;
        INSERT INTO t (s) VALUES ('[' || replace(hex(zeroblob(100000)), '0', '"é",') || '1]');;
        UPDATE t SET j = s::jsonb"#;
    let fixture = Fixture::create_with_config(config, schema).await;
    let [mut client] = fixture.connect();
    let mut count_yields = async |call: &str| {
        let sql = format!("SELECT typeof({call}) FROM t");
        let (mut query, mut yield_count) = (std::pin::pin!(client.query(&sql)), 0);
        while futures::poll!(&mut query).is_pending() {
            yield_count += 1;
        }
        yield_count
    };
    let baseline_count = count_yields("length(s)").await;
    for call in [
        "s::jsonb",
        "j -> -1",
        "j > '[1]'",
        "upper(s)",
        "replace(s, ',', '')",
        "split_part(s, ',', -1)",
    ] {
        assert!(count_yields(call).await > baseline_count + 10, "{call}");
    }
}

#[tokio::test]
async fn values_that_functions_build_count_against_the_limits() {
    static MEMORY: NodeMemory = NodeMemory::new(16 << 20, usize::MAX);
    let config = DatabaseConfig {
        node_memory: &MEMORY,
        ..DatabaseConfig::default()
    };
    let small_node = Fixture::create_with_config(config, "CREATE TABLE t(x)").await;
    let large_node = Fixture::create("CREATE TABLE t(x)").await;
    for (fixture, replacement_size, expected_state) in [
        (small_node, 200, SqlState::OUT_OF_MEMORY),
        (large_node, 400, SqlState::PROGRAM_LIMIT_EXCEEDED),
    ] {
        let [mut client] = fixture.connect();
        for source in [
            "string_agg(hex(zeroblob(5000)), '') IS NULL FROM generate_series(1, 1000000)",
            &format!(
                "replace(hex(zeroblob(50000)), '0', '{}') IS NULL",
                "a".repeat(replacement_size)
            ),
            "('[' || replace(hex(zeroblob(50000)), '0', '1e1999,') || '1]')::jsonb IS NULL",
        ] {
            client
                .expect_error(&format!("SELECT {source}"), expected_state)
                .await;
        }
        assert_eq!(
            client.query("SELECT length(randomblob(4000000))").await,
            ["4000000"]
        );
    }
}
