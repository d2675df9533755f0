//! Assembles a controller process.
//!
//! It has two runtimes. The *Raft runtime* does the work whose amount depends only on the number of
//! nodes: replication, pings and probes. The *request runtime* does the rest, so no backlog there
//! delays a heartbeat or a verdict.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use tenure_node::{Node, NodeError, NodeListener, read_secret_file};
use tenure_protocol::messages::controller::{ControllerRequest, ControllerService};
use tenure_protocol::{Role, ServiceKind};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

use crate::driver::Controller;
use crate::raft::{Replica, ReplicaConfig};
use crate::{Error, Options, admin, rejoin};

const MIN_THREAD_COUNT: usize = 2;
const MAX_REQUEST_THREAD_COUNT: usize = 4;

/// Runs a controller until it fails.
pub fn run(options: Options) -> Result<(), Error> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let request_thread_count = core_count.clamp(MIN_THREAD_COUNT, MAX_REQUEST_THREAD_COUNT);
    let request_runtime = build_runtime("requests", request_thread_count)?;
    build_runtime("raft", MIN_THREAD_COUNT)?
        .block_on(serve_controller(options, request_runtime.handle().clone()))
        .map(|never| match never {})
}

fn build_runtime(thread_name: &str, thread_count: usize) -> Result<Runtime, NodeError> {
    Builder::new_multi_thread()
        .thread_name(thread_name)
        .worker_threads(thread_count)
        .enable_all()
        .build()
        .map_err(NodeError::Runtime)
}

/// Runs a controller, with the current runtime as its Raft runtime. Both must be multi-threaded.
pub async fn serve_controller(
    options: Options,
    request_runtime: Handle,
) -> Result<Infallible, Error> {
    let admin_token = read_secret_file(&options.admin_token_file)?;
    let (node, listener) = Node::bind(&options.node, Role::Controller).await?;
    let convert_admin_error = |source| Error::ServeAdmin {
        address: options.admin_listen.clone(),
        source,
    };
    let tls_config = options.tls.load_config()?;
    let admin_listener = TcpListener::bind(&options.admin_listen).await;
    let admin_listener = (admin_listener.and_then(TcpListener::into_std))
        .and_then(|listener| {
            let _context = request_runtime.enter();
            TcpListener::from_std(listener)
        })
        .map_err(convert_admin_error)?;
    let admin_address = admin_listener.local_addr().map_err(convert_admin_error)?;
    options
        .tls
        .check_listener("--admin-listen", admin_address)?;

    let (members, address) = (&options.node.controllers, &node.get_peer().address);
    let member_index = members.iter().position(|member| member == address);
    let replica = Replica::open(ReplicaConfig {
        data_dir: options.data_dir.clone(),
        members: members.clone(),
        member_index: member_index.ok_or_else(|| Error::NotMember(address.to_string()))?,
        secret: node.get_secret().clone(),
    })
    .await?;
    let controller = Controller::new(replica, &node, &options, &admin_token, request_runtime);
    let controller = Arc::new(controller);
    let api = admin::build_api(&controller);
    let public_api = admin::protect_api(api.clone(), &controller, &admin_token);
    let mut admin_server = JoinSet::new();
    admin_server.spawn_on(
        admin::serve_api(admin_listener, tls_config, public_api),
        &controller.request_runtime,
    );
    // A process that Raft refuses must not take the member's id in the catalog.
    let maintain_registration = async {
        controller.replica.wait_until_running().await;
        node.maintain_registration(|| node.create_registration())
            .await
    };

    tokio::select! {
        Err(error) = maintain_registration => Err(error.into()),
        never = controller.run() => Ok(never),
        error = controller.follow_cluster_version() => Err(error.into()),
        never = rejoin::supervise_rejoin(&node, &controller.replica) => Ok(never),
        never = node.report_hung_syncs(controller.replica.get_sync_timer()) => Ok(never),
        never = serve_nodes(listener, &controller, api) => Ok(never),
        Some(Err(error)) = admin_server.join_next() => panic!("the admin server ended: {error}"),
        reason = controller.replica.wait_for_failure() => Err(Error::Storage(reason)),
    }
}

async fn serve_nodes(
    mut listener: NodeListener,
    controller: &Arc<Controller>,
    api: Router,
) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        let incoming = listener.accept().await;
        while connections.try_join_next().is_some() {}
        let request_runtime = &controller.request_runtime;
        let (controller, api) = (Arc::clone(controller), api.clone());
        if incoming.get_service() == ServiceKind::Raft {
            connections.spawn(async move { controller.replica.serve_peer(incoming).await });
            continue;
        }
        let caller_id = incoming.get_caller();
        let serve_calls = incoming.serve_calls::<ControllerService, _>(move |(caller, request)| {
            let (controller, api) = (Arc::clone(&controller), api.clone());
            async move {
                match request {
                    ControllerRequest::ForwardAdminCall {
                        method,
                        path_and_query,
                        body,
                        deadline,
                    } => {
                        let call =
                            admin::answer_forwarded_call(api, &method, &path_and_query, body);
                        controller.run_before_deadline(deadline, call).await
                    }
                    ControllerRequest::GetLeaderTime(()) => controller.answer_time_request().await,
                    ControllerRequest::GetCatalogId => {
                        let response = controller.answer_request(caller, request).await?;
                        admin::confirm_gateway_build(&controller, caller_id, caller).await?;
                        Ok(response)
                    }
                    request => controller.answer_request(caller, request).await,
                }
            }
        });
        connections.spawn_on(serve_calls, request_runtime);
    }
}
