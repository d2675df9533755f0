//! Answers the other nodes' calls to the leader.
//!
//! Raft, the network and the clock are behind [`Leader`], so the simulator runs this code too.

mod acceptor_disks;
mod awake_commits;
mod candidate_check;
mod credentials;
mod error;
mod object_store;
mod routes;
mod snapshots;
mod watchers;
mod writers;

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join};
use tenure_protocol::messages::controller::ScramVerifier;
use tenure_protocol::messages::controller::{
    ControllerError, ControllerRequest, ControllerResponse,
};
use tenure_protocol::{DatabaseId, NodeId, Peer, Revision};

pub use candidate_check::{ProvenLinks, check_new_candidate};
pub use error::RequestError;
pub(crate) use object_store::fetch_released_lsn;
pub use snapshots::{fetch_head_lsn, fetch_oldest_snapshot};
pub use watchers::Watchers;
pub(crate) use writers::{SessionIds, list_session_ids};
pub(crate) use writers::{call_all_gateways, list_sessions};

use crate::catalog::{Catalog, CatalogError, Command, Database, Effect};
use crate::planner::{Call, Reply};

/// Below `tenure_node::ATTEMPT_TIMEOUT`, after which a caller checks whether this controller is alive.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_LOGS_PER_RESPONSE: usize = 8192;

type Decision<T = ControllerResponse> = Result<T, RequestError>;

/// A controller that had a quorum when the request arrived.
pub trait Leader: Sized {
    /// Reads this controller's catalog, which may be outdated.
    fn read_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T;

    /// Like [`Self::read_catalog`], for a `reader` that may visit every entry.
    fn scan_catalog<T>(&self, reader: impl FnOnce(&Catalog) -> T) -> T {
        self.read_catalog(reader)
    }

    /// Returns once later reads see every command that had committed before this call.
    fn confirm_leadership(&self) -> impl Future<Output = Decision<()>>;

    /// Returns how long a confirmation or a commit may currently take.
    fn get_quorum_timeout(&self) -> Duration {
        Duration::ZERO
    }

    /// Commits `command`, and notifies the watchers of the entries that it may have changed.
    fn commit_command(&self, command: Command) -> impl Future<Output = Decision<Effect>>;

    /// Returns the command at `revision` of the current epoch and its Unix time, unless it is purged.
    fn find_command(&self, _revision: Revision) -> Option<(Command, u64)> {
        None
    }

    /// Returns the databases whose generations this controller has validated last, as before a trim.
    fn list_validated_ids(&self) -> Vec<DatabaseId> {
        Vec::new()
    }

    /// Returns `None` unless `user` is a current login for every database.
    fn find_operator_verifier(&self, _user: &str) -> Option<ScramVerifier> {
        None
    }

    fn get_watchers(&self) -> &Watchers;

    fn get_proven_links(&self) -> &ProvenLinks;

    /// Wakes database `id` for a client of `gateway`, or queues its wake. Either outcome notifies the database's watchers.
    fn request_wake(&self, id: DatabaseId, gateway: &NodeId) -> impl Future<Output = Decision<()>>;

    /// The writer of database `id` serves, so another wake may start.
    fn finish_wake(&self, id: DatabaseId);

    /// `gateway` gets no answer from the writer of database `id`.
    fn suspect_writer(&self, id: DatabaseId, gateway: NodeId);

    /// A client waits for database `id`, so its planning must not wait for that of others.
    fn expedite_database(&self, _id: DatabaseId) {}

    /// Lists the leases of database `id`, as the gateways have them at some time after this call.
    fn list_session_ids(&self, id: DatabaseId) -> impl Future<Output = Decision> {
        async move { Ok(list_session_ids(self, vec![id]).await?.build_response(id)) }
    }

    /// Probes `node` without waiting for the next round.
    fn request_probe(&self, node: NodeId);

    /// Returns `None` if `call` failed.
    fn call_node(&self, call: Call) -> impl Future<Output = Option<Reply>>;

    /// Makes `node` ping `peers`, and returns its response.
    fn check_links(
        &self,
        node: Peer,
        peers: Vec<Peer>,
    ) -> impl Future<Output = Option<Vec<Option<Duration>>>>;

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;
}

pub async fn answer_request(
    leader: &impl Leader,
    request: ControllerRequest,
) -> Result<ControllerResponse, ControllerError> {
    let timeout = leader.sleep(REQUEST_TIMEOUT.max(leader.get_quorum_timeout()));
    let decision = run_until(timeout, decide_request(leader, request)).await;
    Ok(decision.ok_or(RequestError::Timeout(
        "the catalog or the database's writer",
    ))??)
}

async fn decide_request(leader: &impl Leader, request: ControllerRequest) -> Decision {
    match request {
        ControllerRequest::Register(registration) => {
            let node = registration.peer.id.clone();
            let command = Command::Register(registration);
            let effect = leader.commit_command(command).await?;
            if let Effect::Registered(incarnation) = effect {
                tracing::info!(%node, %incarnation, "a node registered");
            }
            convert_effect(leader, effect)
        }
        ControllerRequest::GetCatalogId => {
            let id = object_store::read_catalog_id(leader).await?;
            Ok(ControllerResponse::CatalogId(id))
        }
        ControllerRequest::CheckObjectStore(status) => {
            let acceptance = object_store::check_object_store(leader, &status);
            let (response, ()) = try_join(
                acceptance,
                awake_commits::check_awake_commits(leader, &status),
            )
            .await?;
            Ok(response)
        }
        ControllerRequest::ListReleasedLsns((after, verified_revision)) => {
            object_store::list_released_lsns(leader, after, verified_revision).await
        }
        // During a restore, this makes a node that the backup lacks register.
        ControllerRequest::CheckIncarnation(check) => {
            leader.confirm_leadership().await?;
            let status = leader
                .read_catalog(|it| it.get_incarnation_status(&check.peer.id, check.incarnation));
            Ok(ControllerResponse::IncarnationStatus(status))
        }
        _ if leader.read_catalog(Catalog::is_restoring) => Err(CatalogError::Restoring.into()),
        ControllerRequest::ListLogs { acceptor, after } => {
            leader.confirm_leadership().await?;
            leader.scan_catalog(|catalog| match catalog.get_nodes().get(&acceptor) {
                _ if catalog.is_restoring() => Err(CatalogError::Restoring.into()),
                None => Err(CatalogError::UnknownNode(acceptor.clone()).into()),
                Some(_) => {
                    let logs = catalog.iter_logs(&acceptor, after);
                    Ok(ControllerResponse::Logs {
                        revision: catalog.get_revision(),
                        logs: logs.take(MAX_LOGS_PER_RESPONSE).collect(),
                    })
                }
            })
        }
        ControllerRequest::RecordAcceptorDisk((node, incarnation, disk)) => {
            acceptor_disks::record_disk(leader, node, incarnation, disk).await
        }
        ControllerRequest::FindObsoleteLogs(mut logs) => {
            leader.read_catalog(|it| logs.retain(|(id, term)| it.is_log_obsolete(*id, *term)));
            let databases = logs.into_iter().map(|(database, _)| database);
            Ok(ControllerResponse::ObsoleteLogs(databases.collect()))
        }
        ControllerRequest::GetCredentials {
            database_name,
            gateway,
            user,
        } => (credentials::get_credentials(leader, &database_name, &user, gateway).await)
            .map(ControllerResponse::Credentials),
        ControllerRequest::GetRoute {
            database,
            unreachable_term,
            gateway,
        } => {
            let route = routes::get_route(leader, database, unreachable_term, &gateway).await?;
            Ok(ControllerResponse::Route(route))
        }
        ControllerRequest::ValidateGenerations(generations) => {
            leader.confirm_leadership().await?;
            let validity = leader.read_catalog(|catalog| {
                let validate = |(id, generation)| {
                    let is_current = catalog.is_generation_current(id, generation);
                    is_current.then(|| catalog.get_pins(id))
                };
                generations.into_iter().map(validate).collect()
            });
            Ok(ControllerResponse::Validity(validity))
        }
        ControllerRequest::Writer {
            database,
            writer,
            request,
        } => match writers::decide_request(leader, database, writer, request).await {
            Err(RequestError::Catalog(CatalogError::UnknownDatabase)) => {
                Err(CatalogError::Deposed.into())
            }
            result => result,
        },
        ControllerRequest::ReportRefusal(_) => unreachable!("the driver records refusals"),
        ControllerRequest::ExchangeStoreWrites(_) => unreachable!("the driver records writes"),
        ControllerRequest::GetLeaderTime(()) => unreachable!("the server reads the clock"),
        ControllerRequest::ForwardAdminCall { .. } => {
            unreachable!("the server routes forwarded calls to the Admin API")
        }
    }
}

/// Returns `None` if database `id` does not exist, or `reader` does.
fn read_database<T>(
    leader: &impl Leader,
    id: DatabaseId,
    reader: impl FnOnce(&Catalog, &Database) -> Option<T>,
) -> Option<T> {
    leader.read_catalog(|catalog| reader(catalog, catalog.get_database(id)?))
}

/// Returns `None` if `timeout` completes before `future`.
async fn run_until<T>(timeout: impl Future, future: impl Future<Output = T>) -> Option<T> {
    match select(pin!(future), pin!(timeout)).await {
        Either::Left((value, _)) => Some(value),
        Either::Right(_) => None,
    }
}

fn convert_effect(leader: &impl Leader, effect: Effect) -> Decision {
    match effect {
        Effect::Done | Effect::PinsReleased(_) | Effect::PredecessorChanged(_) => {
            Ok(ControllerResponse::Done)
        }
        Effect::Registered(incarnation) => Ok(ControllerResponse::Registered {
            incarnation,
            cluster_id: leader
                .read_catalog(Catalog::get_cluster_id)
                .expect("a node has registered"),
        }),
        Effect::NotRegistered(incarnation) => Ok(ControllerResponse::NotRegistered { incarnation }),
        Effect::Granted(grant) => Ok(ControllerResponse::Granted(grant)),
        Effect::CandidateContested => Err(RequestError::Timeout("the candidate")),
    }
}
