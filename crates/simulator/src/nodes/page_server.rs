//! A stand-in page server. It follows committed logs, uploads them and lets acceptors trim. Its
//! startup image is the whole log.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_protocol::messages::controller::{ControllerRequest, ControllerResponse};
use tenure_protocol::messages::page_server::{LogSource, PageServerRequest, PageServerResponse};
use tenure_protocol::{DatabaseId, Lsn, Revision, Role};

use super::acceptor::{ReadFeed, TrimLog};
use super::controller::call_controller;
use crate::cluster::get_cluster;
use crate::network::{Backoff, Call, call_node};
use crate::runtime::random::{choose, draw_duration};
use crate::runtime::{NodeIndex, get_current_node, run_with_timeout, sleep, spawn};

const FEED_TIMEOUT: Duration = Duration::from_millis(200);
const INGEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct PageServer {
    logs: RefCell<BTreeMap<DatabaseId, Log>>,
}

#[derive(Default)]
struct Log {
    records: Vec<Bytes>,
    acceptors: BTreeSet<NodeIndex>,
    generation: Option<Revision>,
}

pub async fn run_page_server() {
    super::register_node(Role::PageServer).await;
    let server = Rc::new(PageServer::default());
    get_current_node().set_server(server.clone());
    loop {
        sleep(draw_duration(100_000, 4_000_000)).await;
        let databases: Vec<_> = server.logs.borrow().keys().copied().collect();
        for database in databases {
            if let Some(generation) = server.update_log(database, |log| log.generation) {
                server.ingest_batch(database).await;
                server.upload_log(database, generation).await;
            }
        }
    }
}

impl PageServer {
    fn update_log<T>(&self, database: DatabaseId, update: impl FnOnce(&mut Log) -> T) -> T {
        update(self.logs.borrow_mut().entry(database).or_default())
    }

    fn follow_log(&self, source: &LogSource, generation: Option<Revision>) {
        self.update_log(source.database, |log| {
            (log.acceptors).extend(source.acceptors.iter().map(|it| NodeIndex::from(&it.id)));
            log.generation = log.generation.max(generation);
        });
    }

    async fn ingest_batch(&self, database: DatabaseId) {
        let (acceptor, record_count) = self.update_log(database, |log| {
            if let Some(uploaded) = get_cluster().object_store.borrow().get(&database) {
                extend_log(&mut log.records, 0, uploaded);
            }
            (
                choose(&Vec::from_iter(log.acceptors.clone())),
                log.records.len(),
            )
        });
        let request = ReadFeed {
            database,
            after_lsn: Lsn(record_count as u64),
        };
        if let Some(records) = call_node(acceptor, request, FEED_TIMEOUT).await {
            self.update_log(database, |log| {
                extend_log(&mut log.records, record_count, &records);
            });
        }
    }

    async fn wait_for_ingest(&self, database: DatabaseId, lsn: Lsn) -> Option<()> {
        let mut backoff = Backoff::default();
        let is_behind = || self.update_log(database, |log| (log.records.len() as u64) < lsn.0);
        let ingest = async {
            while is_behind() {
                self.ingest_batch(database).await;
                if is_behind() {
                    backoff.wait().await;
                }
            }
        };
        run_with_timeout(INGEST_TIMEOUT, ingest).await
    }

    /// Returns `None` if `generation` is stale.
    async fn upload_log(&self, database: DatabaseId, generation: Revision) -> Option<()> {
        sleep(draw_duration(1_000, 500_000)).await;
        let (lsn, acceptors) = self.update_log(database, |log| {
            let cluster = get_cluster();
            let mut store = cluster.object_store.borrow_mut();
            extend_log(store.entry(database).or_default(), 0, &log.records);
            (Lsn(log.records.len() as u64), log.acceptors.clone())
        });
        let request = ControllerRequest::ValidateGenerations(vec![(database, generation)]);
        if call_controller(request).await
            != Ok(ControllerResponse::Validity(vec![Some(Default::default())]))
        {
            self.update_log(database, |log| {
                log.generation.take_if(|it| *it == generation)
            });
            return None;
        }
        for acceptor in acceptors {
            spawn(async move {
                sleep(get_cluster().scenario.trim_delay).await;
                call_node(acceptor, TrimLog(database, lsn), FEED_TIMEOUT).await;
            });
        }
        Some(())
    }
}

/// Adds those of `records`, which start at `start_index`, that `log` lacks.
fn extend_log(log: &mut Vec<Bytes>, start_index: usize, records: &[Bytes]) {
    log.extend(records.iter().skip(log.len() - start_index).cloned());
}

impl Call for PageServerRequest {
    type Server = PageServer;
    type Response = Option<PageServerResponse>;

    async fn handle(self, server: Rc<PageServer>, _: NodeIndex) -> Self::Response {
        match self {
            Self::Attach { source, generation } => server.follow_log(&source, Some(generation)),
            Self::Flush {
                source,
                generation,
                lsn,
                ..
            } => {
                server.follow_log(&source, Some(generation));
                server.wait_for_ingest(source.database, lsn).await?;
                server.upload_log(source.database, generation).await?;
            }
            Self::Detach { database, revision } => server.update_log(database, |log| {
                log.generation.take_if(|generation| *generation <= revision);
            }),
            // The simulated object store keeps the log, because the checks compare trims with it.
            Self::WriteTombstone { database, .. } | Self::Delete { database, .. } => {
                server.update_log(database, |log| log.generation = None)
            }
            Self::WriteAccessRecord(_) => {}
            request => unreachable!("the simulated controller never sends {request:?}"),
        }
        Some(PageServerResponse::Done)
    }
}

/// Returns the records through `lsn`, once they are ingested.
#[derive(Clone, Debug)]
pub struct LoadLog {
    pub source: LogSource,
    pub lsn: Lsn,
}

pub struct LoadedLog(pub Vec<Bytes>);

impl std::fmt::Debug for LoadedLog {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} records", self.0.len())
    }
}

impl Call for LoadLog {
    type Server = PageServer;
    type Response = Option<LoadedLog>;

    async fn handle(self, server: Rc<PageServer>, _: NodeIndex) -> Self::Response {
        let database = self.source.database;
        server.follow_log(&self.source, None);
        server.wait_for_ingest(database, self.lsn).await?;
        let read_log = |log: &mut Log| log.records[..self.lsn.0 as usize].to_vec();
        Some(LoadedLog(server.update_log(database, read_log)))
    }
}
