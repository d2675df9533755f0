use tenure_protocol::messages::compute_control::{WriterConfig, WriterSpec, WriterStart};
use tenure_protocol::{
    DatabaseSettings, Lsn, Membership, NodeId, Revision, SessionStatePolicy, Term, WriterId,
    WriterLocation,
};
use tenure_rpc::{CallerId, Listener};
use tokio::task::LocalSet;
use tokio::time::{sleep, timeout};

use super::*;
use crate::scheduler::Scheduler;

fn create_writer(id: u64, acceptor: &Peer) -> Rc<WriterHandle> {
    let settings = DatabaseSettings {
        idle_timeout_ms: 1000,
        session_state: SessionStatePolicy::Pin,
        max_sessions: 1,
        concurrency_control: Default::default(),
        default_isolation: Default::default(),
        idle_lease_timeout: Default::default(),
        limits: Default::default(),
    };
    let spec = WriterSpec {
        database: DatabaseId(id),
        database_name: String::new(),
        location: WriterLocation {
            id: WriterId(id),
            node: acceptor.clone(),
            shard: 0,
        },
        node_incarnation: Revision::ZERO,
        config: WriterConfig {
            is_autoscaled: false,
            revision: Revision::ZERO,
            settings,
            page_servers: Vec::new(),
        },
        start: WriterStart::Follow {
            predecessor: WriterId::ZERO,
            membership: Membership {
                members: vec![acceptor.clone()],
                new_members: None,
            },
        },
    };
    let writer = WriterHandle::new(spec, Rc::new(Scheduler::new()));
    writer.acceptors.replace(vec![acceptor.clone()]);
    Rc::new(writer)
}

#[tokio::test]
async fn candidate_with_an_outdated_address_does_not_redirect_another_writer() {
    let send_messages = async {
        let (secret, id) = (
            ClusterSecret::new("a test's secret"),
            NodeId::from("acceptor"),
        );
        let acceptor_secret = secret.clone().with_caller(CallerId::from(&id));
        let bind_listener = async || {
            let listener = Listener::bind("127.0.0.1:0", acceptor_secret.clone())
                .await
                .unwrap();
            let address = listener.get_local_address().unwrap().to_string().into();
            (
                listener,
                Peer {
                    id: id.clone(),
                    address,
                },
            )
        };
        let (mut listener, current) = bind_listener().await;
        let (_silent_listener, outdated) = bind_listener().await;
        let links = AcceptorLinks::new(secret, Rc::default());
        for (writer_id, peer) in (1..).zip([&outdated, &current, &outdated]) {
            links
                .directory
                .insert_writer(&create_writer(writer_id, peer));
            links.connect(peer);
        }
        // The second round follows the loss of the first connection.
        for term in [Term(1), Term(2)] {
            let stream = listener.accept().await.accept_stream::<AppendService>();
            let (_sender, mut receiver) = stream.await.unwrap();
            while !links.connect(&current) {
                sleep(Duration::from_millis(1)).await;
            }
            links.connect(&outdated);
            let message = ProposerMessage::Read {
                term,
                after_lsn: Lsn::ZERO,
            };
            links.send(&current, DatabaseId(2), message.clone());
            assert_eq!(receiver.receive().await.unwrap(), (DatabaseId(2), message));
        }
    };
    let result = LocalSet::new()
        .run_until(timeout(Duration::from_secs(30), send_messages))
        .await;
    result.expect("no message reached the current address");
}
