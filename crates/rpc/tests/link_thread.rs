use std::cell::Cell;

use tenure_protocol::{Service, ServiceKind};
use tenure_rpc::{
    ClusterSecret, Endpoint, Listener, OffloadReceiver, OffloadSender, Receiver, Sender, TlsPolicy,
    connect, use_link_thread,
};
use tokio::task::{LocalSet, yield_now};

type Message = (u32, Vec<u8>);
type Halves = (Sender<Message>, Receiver<Message>);

enum Echo {}

impl Service for Echo {
    const KIND: ServiceKind = ServiceKind::Probe;
    type Request = Message;
    type Response = Message;
}

async fn connect_pair(policy: TlsPolicy) -> (Halves, Halves) {
    let secret = ClusterSecret::new("the secret of this test").with_tls_policy(policy);
    let mut listener = Listener::bind("127.0.0.1:0", secret.clone()).await.unwrap();
    let endpoint = Endpoint::new(listener.get_local_address().unwrap().to_string(), 0);
    let accept = async { listener.accept().await.accept_stream::<Echo>().await };
    let (client, server) = tokio::join!(connect::<Echo>(&endpoint, &secret), accept);
    (client.unwrap(), server.unwrap())
}

/// The largest messages fill the socket.
fn create_message(index: u32) -> Message {
    let size = if index.is_multiple_of(499) {
        1 << 20
    } else {
        index % 97
    };
    (index, vec![index as u8; size as usize])
}

#[tokio::test]
async fn messages_stay_in_order_while_the_link_thread_comes_and_goes() {
    const MESSAGE_COUNT: u32 = 10_000;
    const WINDOW: u32 = 40;
    for policy in [TlsPolicy::Never, TlsPolicy::Always] {
        let ((client_sender, mut client_receiver), (sender, receiver)) = connect_pair(policy).await;
        let move_count = Cell::new(0);
        let echo = async {
            let (sender, mut receiver) =
                (OffloadSender::new(sender), OffloadReceiver::new(receiver));
            let mut was_offloaded = false;
            while let Ok(message) = receiver.receive().await {
                use_link_thread(message.0 % 301 < 150);
                sender.send((), message);
                let is_offloaded = receiver.is_offloaded();
                if std::mem::replace(&mut was_offloaded, is_offloaded) != is_offloaded {
                    move_count.update(|count| count + 1);
                }
            }
        };
        let client = async move {
            (0..WINDOW).for_each(|index| client_sender.send(&create_message(index)));
            for index in 0..MESSAGE_COUNT {
                let message = client_receiver.receive().await.unwrap();
                assert_eq!(message.0, index);
                assert!(message == create_message(index));
                client_sender.send(&create_message(index + WINDOW));
            }
        };
        (LocalSet::new().run_until(async { tokio::join!(echo, client) })).await;
        assert!(move_count.get() >= 2, "{} moves", move_count.get());
    }
}

#[tokio::test]
async fn either_end_closes_an_offloaded_connection() {
    use_link_thread(true);
    for policy in [TlsPolicy::Never, TlsPolicy::Always] {
        for is_closed_by_peer in [true, false] {
            let ((peer_sender, mut peer_receiver), (_, receiver)) = connect_pair(policy).await;
            let mut receiver = OffloadReceiver::new(receiver);
            while !receiver.is_offloaded() {
                peer_sender.send(&create_message(1));
                receiver.receive().await.unwrap();
            }
            if is_closed_by_peer {
                peer_sender.send(&create_message(2));
                yield_now().await;
                peer_sender.close();
                assert_eq!(receiver.receive().await.unwrap(), create_message(2));
                receiver.receive().await.unwrap_err();
            } else {
                drop(receiver);
                peer_receiver.receive().await.unwrap_err();
            }
        }
    }
}
