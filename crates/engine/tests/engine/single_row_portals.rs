//! A portal that is fetched one row at a time, while its transaction moves to newer snapshots.

use tenure_protocol::statement::Step;
use tenure_protocol::{ConcurrencyControl, SqlState};

use crate::moves::hand_off;
use crate::private_pages::{FIRST_ROW, open_cursor};
use crate::support::*;

const ROW_COUNT: usize = 200;

/// Returns how many rows precede the end of the portal or a conflict. Another session runs `change`
/// before the portal's transaction runs `statement`.
async fn count_fetched_rows(
    (mode, begin): (ConcurrencyControl, &str),
    (change, statement): (&str, &str),
    has_handoff: bool,
) -> usize {
    let table = format_filled_table("t", ROW_COUNT as u64);
    let fixture =
        Fixture::create(&format!("{table};; CREATE TABLE u(x);; CREATE TABLE w(x)")).await;
    fixture.database.set_concurrency_control(mode);
    let [mut client, mut other] = fixture.connect();
    client.query(begin).await;
    open_cursor(&mut client, "SELECT id, value FROM t").await;
    other
        .query(&format!("INSERT INTO u VALUES (1);; {change}"))
        .await;
    client.query(statement).await;
    if has_handoff {
        hand_off(&fixture, [&mut client, &mut other]);
    }
    for row_count in 1..ROW_COUNT {
        let reply = client.send_steps(vec![Step::Fetch(FIRST_ROW)]).await.reply;
        if let Some(error) = reply.error {
            assert_eq!(error.state, SqlState::SERIALIZATION_FAILURE);
            return row_count;
        }
        let expected = format!("{}|0", row_count + 1);
        assert_eq!(
            decode_rows(&reply.outputs),
            [expected],
            "{mode:?}: {statement}"
        );
    }
    client.query("COMMIT").await;
    assert_eq!(client.database.get_oldest_snapshot_lsn(), None);
    ROW_COUNT
}

async fn assert_row_counts(change: &str, expected: std::ops::RangeInclusive<usize>) {
    for start in [
        (ConcurrencyControl::Hybrid, "BEGIN"),
        (ConcurrencyControl::Lock, "BEGIN"),
        (
            ConcurrencyControl::Optimistic,
            "BEGIN;; INSERT INTO w VALUES (1)",
        ),
    ] {
        for statement in [
            "UPDATE t SET value = 2 WHERE id = 100 RETURNING id;; SELECT x FROM u FOR UPDATE",
            "SELECT x FROM u FOR UPDATE",
            "CREATE TABLE v(x)",
        ] {
            for has_handoff in [false, true] {
                let row_count = count_fetched_rows(start, (change, statement), has_handoff).await;
                assert!(
                    expected.contains(&row_count),
                    "{start:?}, {statement}, {has_handoff}: {row_count} rows"
                );
            }
        }
    }
}

#[tokio::test]
async fn portal_returns_all_rows_if_none_has_changed() {
    assert_row_counts("UPDATE t SET padding = NULL", ROW_COUNT..=ROW_COUNT).await;
}

#[tokio::test]
async fn portal_fails_shortly_before_a_changed_row() {
    assert_row_counts("UPDATE t SET value = 1 WHERE id = 150", 130..=149).await;
}
