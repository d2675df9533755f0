//! The side of a replacement that inherits the listeners, the incarnation and the sessions.

use std::convert::Infallible;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tenure_protocol::messages::controller::ControllerRequest;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub(crate) use super::channel::IncomingCalls;
use super::messages::TRANSFER_VERSION;
use super::{Channel, ReplacementError, Request, Response};
use crate::process::{Origin, Process, Queues, Sockets};
use crate::shard::ShardCommand;
use crate::{Error, Options};

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(10);
/// For the listeners and the connections to other nodes.
const EXTRA_DESCRIPTOR_COUNT: usize = 512;

/// Answers the predecessor on standard input until this process is ready to start.
pub(crate) async fn inherit_process(
    options: &Options,
) -> Result<(Process, Queues, IncomingCalls), Error> {
    let socket = std::io::stdin().as_fd().try_clone_to_owned()?;
    let (channel, mut calls) = Channel::open(socket.into())?;
    loop {
        let (request, descriptors, responder) =
            calls.receive().await.ok_or(ReplacementError::Closed)?;
        let result = answer_early_request(options, request, descriptors).await;
        match &result {
            Ok(_) => responder.respond(&Response::Done).await,
            Err(error) => responder.refuse(error).await,
        }
        if let Some((process, queues)) = result? {
            process.set_predecessor(Some(channel));
            return Ok((process, queues, calls));
        }
    }
}

async fn answer_early_request(
    options: &Options,
    request: Request,
    descriptors: Vec<OwnedFd>,
) -> Result<Option<(Process, Queues)>, Error> {
    match request {
        Request::CheckVersion(TRANSFER_VERSION) => Ok(None),
        Request::CheckVersion(version) => Err(ReplacementError::Version(version).into()),
        Request::Prepare {
            generation,
            mock_salt_key,
            connection_count,
        } => {
            let sockets = Sockets::from_descriptors(descriptors, options)
                .ok_or_else(|| ReplacementError::Malformed("a listener is missing".into()))?;
            grow_descriptor_table(&sockets.sql, connection_count + EXTRA_DESCRIPTOR_COUNT);
            let (process, queues) = Process::new(options, sockets, generation, mock_salt_key)?;
            check_controller(&process).await?;
            Ok(Some((process, queues)))
        }
        _ => Err(ReplacementError::Malformed("expected Prepare".into()).into()),
    }
}

/// Once a process has threads, each doubling of its descriptor table blocks it for milliseconds.
fn grow_descriptor_table(descriptor: impl AsFd, count: usize) {
    let _ = rustix::io::fcntl_dupfd_cloexec(descriptor, count.try_into().unwrap_or_default());
}

/// Any answer shows that this build and its secret are accepted by the cluster.
async fn check_controller(process: &Process) -> Result<(), ReplacementError> {
    let request = ControllerRequest::GetCredentials {
        user: String::new(),
        database_name: String::new(),
        gateway: None,
    };
    let client = process.node.create_controller_client();
    let response = timeout(CONTROLLER_TIMEOUT, client.call(&request)).await;
    response
        .map(drop)
        .map_err(|_| ReplacementError::NoController)
}

/// Returns only if the predecessor exits before it has started this process.
pub(crate) async fn answer_predecessor(
    process: &Arc<Process>,
    calls: Option<IncomingCalls>,
) -> Result<Infallible, ReplacementError> {
    if let Some(calls) = calls {
        let has_started = answer_calls(process, calls).await;
        process.config.session_counter.set_predecessor_count(0);
        process.set_predecessor(None);
        process.node.clear_predecessor_build();
        if !has_started {
            return Err(ReplacementError::Closed);
        }
    }
    std::future::pending().await
}

async fn answer_calls(process: &Arc<Process>, mut calls: IncomingCalls) -> bool {
    let (counter, shards) = (&process.config.session_counter, &process.shards);
    let (mut has_started, mut adopted_count, mut tasks) = (false, 0, JoinSet::new());
    while let Some((request, mut descriptors, responder)) = calls.receive().await {
        while tasks.try_join_next().is_some() {}
        match (request, descriptors.pop()) {
            (
                Request::Start {
                    node,
                    accepted_count,
                    session_count,
                },
                _,
            ) => {
                if let Err(error) = process.node.import_state(node) {
                    responder.refuse(error).await;
                    break;
                }
                process.accepted_count.store(accepted_count, Relaxed);
                counter.set_predecessor_count(session_count);
                let incarnation = process.node.get_incarnation();
                shards
                    .broadcast(|| ShardCommand::SetIncarnation(incarnation))
                    .await;
                process.is_accepting.send_replace(true);
                has_started = true;
            }
            (Request::AdoptSession(image), Some(socket)) => {
                adopted_count += 1;
                let shard = shards.select_shard(adopted_count);
                let mut slot = process.config.limits.adopt_connection();
                slot.shard_token = Some(shard.connection_token.clone());
                let command = ShardCommand::Adopt {
                    image,
                    socket,
                    slot,
                    responder,
                };
                let _ = shard.queue.send(command).await;
                continue;
            }
            (Request::ReportSessionCount(count), _) => {
                counter.set_predecessor_count(count);
                if count == 0 {
                    process.node.clear_predecessor_build();
                }
            }
            (Request::Control(request), _) => {
                tasks.spawn(
                    process
                        .clone()
                        .answer_call(request, Origin::Predecessor, responder),
                );
                continue;
            }
            _ => {
                drop(responder.refuse("the request is unexpected or lacks its descriptor"));
                continue;
            }
        }
        drop(responder.respond(&Response::Done));
    }
    has_started
}
