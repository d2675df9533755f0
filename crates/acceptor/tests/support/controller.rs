//! The part of the controller that acceptors call: registration and the list of logs.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use tenure_protocol::messages::acceptor_control::CatalogLog;
use tenure_protocol::messages::controller::{
    ControllerRequest, ControllerResponse, ControllerService, IncarnationStatus,
};
use tenure_protocol::{
    CatalogId, ClusterVersion, DatabaseId, Epoch, Membership, Peer, Revision, Seal, Term, TermGrant,
};
use tenure_rpc::Listener;

const PAGE_LIMIT: usize = 1000;

#[derive(Default)]
struct Catalog {
    cluster_id: u64,
    revision: Revision,
    /// Answers the next registration, as empty controllers that have just started would.
    other_cluster_id: Option<u64>,
    registration_count: usize,
    nodes: BTreeMap<String, Peer>,
    logs: BTreeMap<DatabaseId, (Term, Option<Seal>)>,
}

impl Catalog {
    fn handle_request(&mut self, request: ControllerRequest) -> ControllerResponse {
        match request {
            ControllerRequest::Register(registration) => {
                self.revision = self.revision.next();
                self.registration_count += 1;
                self.nodes
                    .insert(registration.peer.id.to_string(), registration.peer);
                ControllerResponse::Registered {
                    incarnation: self.revision,
                    cluster_id: self.other_cluster_id.take().unwrap_or(self.cluster_id),
                }
            }
            ControllerRequest::GetCatalogId => ControllerResponse::CatalogId(CatalogId {
                cluster_id: self.cluster_id,
                epoch: self.revision.get_epoch(),
            }),
            ControllerRequest::ListLogs { after, .. } => {
                let logs = self
                    .logs
                    .range(after.map_or(DatabaseId::ZERO, DatabaseId::next)..);
                let page = logs
                    .take(PAGE_LIMIT)
                    .map(|(database, _)| self.describe_log(*database));
                ControllerResponse::Logs {
                    revision: self.revision,
                    logs: page.collect(),
                }
            }
            ControllerRequest::CheckIncarnation(_) => {
                ControllerResponse::IncarnationStatus(IncarnationStatus::Current)
            }
            ControllerRequest::FindObsoleteLogs(logs) => {
                let databases = logs.into_iter().map(|(database, _)| database);
                let deleted = databases.filter(|database| !self.logs.contains_key(database));
                ControllerResponse::ObsoleteLogs(deleted.collect())
            }
            ControllerRequest::RecordAcceptorDisk(_) => ControllerResponse::Done,
            request => panic!("an acceptor sent {request:?}"),
        }
    }

    fn describe_log(&self, database: DatabaseId) -> CatalogLog {
        let (newest_term, seal) = self.logs[&database];
        CatalogLog {
            database,
            revision: self.revision,
            newest_term,
            seal,
        }
    }
}

pub struct MockController {
    address: SocketAddr,
    catalog: Arc<Mutex<Catalog>>,
}

impl MockController {
    pub async fn start() -> Self {
        let secret = super::get_secret();
        secret.raise_cluster_version(ClusterVersion::NEWEST);
        let mut listener = Listener::bind("127.0.0.1:0", secret).await.unwrap();
        let controller = Self {
            address: listener.get_local_address().unwrap(),
            catalog: Arc::default(),
        };
        let catalog = controller.catalog.clone();
        tokio::spawn(async move {
            loop {
                let catalog = catalog.clone();
                let handler = move |(_, request)| {
                    std::future::ready(Ok(catalog.lock().unwrap().handle_request(request)))
                };
                tokio::spawn(
                    listener
                        .accept()
                        .await
                        .serve_calls::<ControllerService, _>(handler),
                );
            }
        });
        controller
    }

    pub fn get_address(&self) -> String {
        self.address.to_string()
    }

    pub fn find_node(&self, id: &str) -> Option<Peer> {
        self.catalog.lock().unwrap().nodes.get(id).cloned()
    }

    pub fn remove_node(&self, id: &str) {
        self.catalog.lock().unwrap().nodes.remove(id);
    }

    /// Creates the database if it is unknown.
    pub fn issue_term(&self, database: DatabaseId, membership: Membership) -> TermGrant {
        let catalog = &mut *self.catalog.lock().unwrap();
        catalog.revision = catalog.revision.next();
        let created = (Term::ZERO, Some(Seal::default()));
        let (term, seal) = catalog.logs.entry(database).or_insert(created);
        *term = term.next();
        TermGrant {
            term: *term,
            issued_at: catalog.revision,
            acceptor_incarnations: Default::default(),
            membership,
            consumed_seal: seal.take().map(|seal| tenure_protocol::ConsumedSeal {
                seal,
                consumed_at: catalog.revision,
            }),
        }
    }

    pub fn seal_log(&self, database: DatabaseId, seal: Seal) -> CatalogLog {
        let catalog = &mut *self.catalog.lock().unwrap();
        catalog.revision = catalog.revision.next();
        catalog.logs.insert(database, (seal.term, Some(seal)));
        catalog.describe_log(database)
    }

    pub fn answer_next_registration_as(&self, cluster_id: u64) {
        self.catalog.lock().unwrap().other_cluster_id = Some(cluster_id);
    }

    /// The controllers restart with another catalog.
    pub fn set_cluster_id(&self, cluster_id: u64) {
        self.catalog.lock().unwrap().cluster_id = cluster_id;
    }

    pub fn count_registrations(&self) -> usize {
        self.catalog.lock().unwrap().registration_count
    }

    pub fn begin_epoch(&self, epoch: Epoch) {
        let revision = &mut self.catalog.lock().unwrap().revision;
        *revision = epoch.build_revision(revision.get_index());
    }

    pub fn delete_log(&self, database: DatabaseId) {
        let catalog = &mut *self.catalog.lock().unwrap();
        catalog.revision = catalog.revision.next();
        catalog.logs.remove(&database);
    }
}
