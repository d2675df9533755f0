//! A timeout during a handoff does not fail the statements whose errors drivers and poolers ignore.

use std::time::Duration;

use tenure_protocol::messages::session::Notice;

use crate::cluster::Cluster;
use crate::raw_client::RawClient;

const SET_TIMEOUT: &str = "SET statement_timeout = 20";
const FREEZE_TIME: Duration = Duration::from_millis(300);

async fn run_during_freeze(cluster: &Cluster, client: &mut RawClient, sql: &str) -> String {
    cluster.writer.announce_notice(Notice::Frozen);
    client.push_query(sql).send_messages().await;
    tokio::time::sleep(FREEZE_TIME).await;
    cluster.writer.serve_term(1);
    client.read_until('Z').await
}

#[tokio::test]
async fn timeout_of_held_savepoint_and_cursor_steps_keeps_the_transaction() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    client.run_query(SET_TIMEOUT).await;
    for (sql, tags) in [
        ("ROLLBACK TO b", "C(ROLLBACK)"),
        ("RELEASE b", "C(RELEASE)"),
        ("SAVEPOINT c", "C(SAVEPOINT)"),
        ("CLOSE rows", "C(CLOSE CURSOR)"),
    ] {
        for suffix in ["", "; UPDATE t"] {
            let setup = "BEGIN; UPDATE t; SAVEPOINT a; SAVEPOINT b";
            client.run_query(setup).await;
            if sql.starts_with("CLOSE") {
                client
                    .run_query("DECLARE rows CURSOR FOR SELECT 9; FETCH rows")
                    .await;
            }
            let sql = format!("{sql}{suffix}");
            let transcript = run_during_freeze(&cluster, &mut client, &sql).await;
            // A slow gateway may read the query only after the freeze.
            let endings = match suffix {
                "" => &[" Z(T)"][..],
                _ => &[" E(57014) Z(E)", " C(UPDATE 1) Z(T)"],
            };
            let ending = transcript.strip_prefix(tags);
            assert!(
                ending.is_some_and(|it| endings.contains(&it)),
                "{sql}: {transcript}"
            );
            let transcript = client.run_query("ROLLBACK TO a; COMMIT").await;
            assert_eq!(transcript, "C(ROLLBACK) C(COMMIT) Z(I)", "{sql}");
        }
    }
}

#[tokio::test]
async fn discard_all_outlasts_a_timeout() {
    let cluster = Cluster::start().await;
    let mut client = RawClient::connect(cluster.address).await;
    let parameters = [("user", "shop"), ("statement_timeout", "20")];
    client.log_in(&parameters, crate::cluster::PASSWORD).await;
    client.run_query("CREATE TEMP TABLE t (a)").await;
    cluster.writer.take_steps();
    let transcript = run_during_freeze(&cluster, &mut client, "DISCARD ALL").await;
    assert_eq!(transcript, "C(DISCARD ALL) Z(I)");
    assert_eq!(cluster.writer.take_steps(), "DiscardTempObjects");
}
