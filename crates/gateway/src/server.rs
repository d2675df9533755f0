//! The life of a gateway's process, from binding or inheriting its listeners to its exit.

use std::net::SocketAddr;
use std::sync::Arc;

use tenure_node::NodeSockets;
use tokio::signal::unix::{SignalKind, signal};

use crate::cancel::serve_cancel_requests;
use crate::drain::run_drains;
use crate::listeners::{bind_client_listener, serve_listeners};
use crate::options::{HTTP_LISTEN_FLAG, SQL_LISTEN_FLAG};
use crate::process::{Origin, Process, Queues, Sockets};
use crate::replacement::main_process::MainProcessLink;
use crate::replacement::predecessor::serve_replacements;
use crate::replacement::successor::{IncomingCalls, answer_predecessor, inherit_process};
use crate::{Error, Options};

/// Runs a gateway until `SIGTERM` has closed its sessions, or it has no part left after a replacement.
pub fn run(options: Options) -> Result<(), Error> {
    tenure_node::build_runtime()?.block_on(async {
        let gateway = Gateway::bind(&options).await?;
        let (node, mut terminate) = (
            gateway.process.node.clone(),
            signal(SignalKind::terminate())?,
        );
        let successors = gateway.successors.clone();
        tokio::spawn(async move {
            terminate.recv().await;
            node.mark_stopping();
            successors.inspect(|link| link.request_stop());
        });
        gateway.serve().await
    })
}

/// A gateway whose ports are open. Dropping it, or its `serve` future, ends its shards.
pub struct Gateway {
    options: Options,
    sql_address: SocketAddr,
    process: Arc<Process>,
    queues: Queues,
    predecessor_calls: Option<IncomingCalls>,
    /// Only the main process has this end of the link.
    successors: Option<Arc<MainProcessLink>>,
}

impl Gateway {
    pub async fn bind(options: &Options) -> Result<Self, Error> {
        let (process, queues, predecessor_calls, successors) = if options.is_successor {
            let (process, queues, calls) = inherit_process(options).await?;
            (process, queues, Some(calls), None)
        } else {
            let (successors, main_process) = MainProcessLink::create_pair()?;
            let sockets = Sockets {
                main_process,
                sql: bind_client_listener(options, SQL_LISTEN_FLAG, &options.sql_listen).await?,
                http: match &options.http_listen {
                    Some(address) => {
                        Some(bind_client_listener(options, HTTP_LISTEN_FLAG, address).await?)
                    }
                    None => None,
                },
                node: NodeSockets::bind(&options.node).await?,
            };
            let (process, queues) = Process::new(options, sockets, 0, rand::random())?;
            (process, queues, None, Some(Arc::new(successors)))
        };
        Ok(Self {
            options: options.clone(),
            sql_address: process.sockets.sql.local_addr()?,
            process: Arc::new(process),
            queues,
            predecessor_calls,
            successors,
        })
    }

    pub fn get_sql_address(&self) -> SocketAddr {
        self.sql_address
    }

    pub async fn serve(self) -> Result<(), Error> {
        let (process, mut queues) = (self.process, self.queues);
        let node = process.node.clone();
        let ask_sessions = |request| process.clone().answer_request(request, Origin::Network);
        tokio::select! {
            result = serve_replacements(&process, &mut queues.replacement_requests) => result?,
            () = run_drains(&process, &self.options.drain) => {}
            Err(error) = serve_listeners(&process, &self.options) => return Err(error),
            Err(error) = answer_predecessor(&process, self.predecessor_calls) => return Err(error.into()),
            Err(error) = follow_main_process(&process) => return Err(error),
            () = serve_cancel_requests(&node, &mut queues.cancel_requests, ask_sessions) => return Err(Error::ShardEnded),
            () = process.shards.wait_for_exit() => return Err(Error::ShardEnded),
        }
        drop(process);
        // The shards go on relaying TLS connections to the successors.
        let Some(successors) = self.successors else {
            queues.shard_exits.recv().await;
            return Ok(());
        };
        // No stop request comes this way, and an unread one turns the exit into an error.
        let _ = successors.wait_for_stop_request().await;
        node.is_stopping()
            .then_some(())
            .ok_or(Error::SuccessorEnded)
    }
}

async fn follow_main_process(process: &Process) -> Result<(), Error> {
    if !process.sockets.main_process.wait_for_stop_request().await? {
        return Err(Error::MainProcessEnded);
    }
    process.node.mark_stopping();
    Ok(())
}
