use std::future::ready;

use tenure_rpc::Listener;

use super::*;

#[tokio::test]
async fn silent_page_server_is_asked_last_once_a_hedge_has_won() {
    let secret = ClusterSecret::new("the secret of this test");
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let server_secret = secret
        .clone()
        .with_caller((&NodeId::from("responsive")).into());
    let mut responsive = Listener::bind("127.0.0.1:0", server_secret).await.unwrap();
    let addresses = [
        ("silent", silent.local_addr().unwrap()),
        ("responsive", responsive.get_local_address().unwrap()),
    ];
    let peers = addresses.map(|(id, address)| Peer {
        id: id.into(),
        address: address.to_string().into(),
    });
    tokio::spawn(async move {
        let answer = |_| ready(Ok(PageServerResponse::Progress(Vec::new())));
        let incoming = responsive.accept().await;
        incoming.serve_calls::<PageServerService, _>(answer).await
    });

    let client = PageClient::new(
        &secret,
        Links::new(&secret),
        &OperatorChannel::default(),
        || None,
    );
    let request = PageServerRequest::GetProgress(Vec::new());
    client.read_hedged(peers.to_vec(), &request).await.unwrap();
    assert_eq!(
        Vec::from_iter(client.suspects.take()),
        [peers[0].id.clone()]
    );
}
