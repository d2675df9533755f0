use std::future::ready;

use tenure_protocol::DatabaseId;
use tenure_protocol::messages::page_server::{LogSource, Progress};
use tenure_rpc::Listener;

use super::*;

const INGESTED_LSN: Lsn = Lsn(7);

/// Returns a client, and a page server that answers every call with its progress.
async fn start_responsive_server() -> (PageClient, Peer) {
    let secret = ClusterSecret::new("the secret of this test");
    let id = NodeId::from("responsive");
    let server_secret = secret.clone().with_caller((&id).into());
    let mut listener = Listener::bind("127.0.0.1:0", server_secret).await.unwrap();
    let address = listener.get_local_address().unwrap().to_string().into();
    tokio::spawn(async move {
        let progress = Progress {
            ingested_lsn: INGESTED_LSN,
            ..Progress::default()
        };
        let answer = |_| ready(Ok(PageServerResponse::Progress(vec![progress])));
        let incoming = listener.accept().await;
        incoming.serve_calls::<PageServerService, _>(answer).await
    });
    let client = PageClient::new(
        &secret,
        Links::new(&secret),
        &OperatorChannel::default(),
        || None,
    );
    (client, Peer { id, address })
}

#[tokio::test]
async fn silent_page_server_is_asked_last_once_a_hedge_has_won() {
    let (client, responsive) = start_responsive_server().await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent = Peer {
        id: "silent".into(),
        address: listener.local_addr().unwrap().to_string().into(),
    };
    let request = PageServerRequest::GetProgress(Vec::new());
    client
        .read_hedged(vec![silent.clone(), responsive], &request)
        .await
        .unwrap();
    assert_eq!(Vec::from_iter(client.suspects.take()), [silent.id]);
}

#[tokio::test]
async fn only_a_page_server_that_has_the_required_log_delays_the_hedge() {
    let (client, peer) = start_responsive_server().await;
    for (last_written_lsn, expected) in [(INGESTED_LSN, true), (INGESTED_LSN.next(), false)] {
        let request = PageServerRequest::GetPages {
            source: LogSource {
                database: DatabaseId(1),
                acceptors: Vec::new(),
            },
            lsn: Lsn(9),
            last_written_lsn,
            page_numbers: vec![1],
            class: ReadClass::Miss,
        };
        assert_eq!(client.has_required_log(&peer, &request).await, expected);
    }
}
