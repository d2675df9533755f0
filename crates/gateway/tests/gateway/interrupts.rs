//! A cancel or a timeout ends every wait, and leaves each `Sync` and `Query` exactly one `ReadyForQuery`.

use std::time::Duration;

use bytes::BufMut;
use tenure_protocol::messages::session::Notice;

use crate::cluster::Cluster;
use crate::raw_client::RawClient;

pub async fn send_cancel(cluster: &Cluster, key: &[u8]) {
    let mut connection = RawClient::connect(cluster.address).await;
    connection.output.put_u32(16);
    connection.output.put_u32(80_877_102);
    connection.output.put_slice(key);
    assert_eq!(connection.read_until('Z').await, "EOF");
}

/// `E` stands for `Parse`, `Bind` and `Execute`, and any other character for the message of that type.
fn push_copy_messages(client: &mut RawClient, tags: &str) {
    for tag in tags.bytes() {
        match tag {
            b'Q' => client.push_query("COPY t FROM STDIN"),
            b'E' => client.push_statement("COPY t FROM STDIN"),
            b'd' => client.push_message(tag, &[b"1\n"]),
            b'f' => client.push_message(tag, &[b"reason\0"]),
            _ => client.push_message(tag, &[]),
        };
    }
}

#[tokio::test]
async fn copy_has_one_ready_for_query_after_a_cancel_at_any_message() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for prefix in ["", "BEGIN; UPDATE t"] {
        for tags in ["Qddc", "Qf", "EdcS", "EHdcS", "ESddcS", "EHSdcS", "ESHfS"] {
            for index in 1..=tags.len() {
                let context = format!("{prefix}: a cancel after {index} messages of {tags}");
                client.run_query(prefix).await;
                push_copy_messages(&mut client, &tags[..index]);
                let mut transcript = client.read_until('G').await;
                send_cancel(&cluster, &client.cancel_key).await;
                push_copy_messages(&mut client, &tags[index..]);
                // No cancel affects an empty query.
                transcript += &client.push_query("").read_until('I').await;
                assert_eq!(
                    transcript.matches('Z').count(),
                    1,
                    "{context}: {transcript}"
                );
                client.read_until('Z').await;
                let transcript = client.run_query("ROLLBACK").await;
                assert!(
                    transcript.ends_with("C(ROLLBACK) Z(I)"),
                    "{context}: {transcript}"
                );
            }
        }
    }
}

#[tokio::test]
async fn cancel_ends_a_copy_whose_client_sends_no_data() {
    let cluster = Cluster::start().await;
    let mut client = cluster.connect_raw().await;
    for (tags, final_tags) in [("Q", ""), ("ES", "S"), ("EHS", "S"), ("EHd", "S")] {
        push_copy_messages(&mut client, tags);
        client.read_until('G').await;
        send_cancel(&cluster, &client.cancel_key).await;
        assert_eq!(client.read_until('E').await, "E(57014)", "{tags}");
        push_copy_messages(&mut client, final_tags);
        assert_eq!(client.read_until('Z').await, "Z(I)", "{tags}");
    }
}

/// A request that no interrupt ends is held until its transaction is given up.
#[tokio::test]
async fn interrupt_ends_the_request_that_restarts_the_idle_timeout() {
    let cluster = Cluster::start().await;
    for statement_timeout_ms in [20, 0] {
        let mut client = cluster.connect_raw().await;
        let setup = format!(
            "SET idle_in_transaction_session_timeout = 16; BEGIN; UPDATE t; SET statement_timeout = {statement_timeout_ms}"
        );
        client.run_query(&setup).await;
        cluster.writer.announce_notice(Notice::Frozen);
        tokio::time::sleep(Duration::from_millis(5)).await;
        let key = client.cancel_key.clone();
        let repeat_cancel = async {
            loop {
                tokio::time::sleep(Duration::from_millis(20)).await;
                send_cancel(&cluster, &key).await;
            }
        };
        tokio::select! {
            transcript = client.run_query("") => assert_eq!(transcript, "I Z(T)"),
            () = repeat_cancel, if statement_timeout_ms == 0 => {}
        }
        cluster.writer.serve_term(1);
        // The writer has received all earlier messages once it answers. No late cancel affects these.
        let transcript = client.push_statement("SAVEPOINT a").run_sync().await;
        assert_eq!(transcript, "1 2 C(SAVEPOINT) Z(T)");
        assert_eq!(cluster.writer.lock_state().abort_count, 0);
    }
}
