//! The side of a replacement that starts a successor and passes everything on to it.

use std::convert::Infallible;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tenure_node::SUPERVISOR_PID_VARIABLE;
use tenure_protocol::messages::gateway_control::{GatewayResponse, Replacement};
use tokio::process::{Child, Command};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::channel::IncomingCalls;
use super::messages::TRANSFER_VERSION;
use super::{Channel, ReplacementError, Request, Response, Result};
use crate::process::{Origin, Process};

const PREPARE_TIMEOUT: Duration = Duration::from_secs(15);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
const REPORT_INTERVAL: Duration = Duration::from_millis(20);
/// The operator gets the result once no session has moved for this long, or after the maximum.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_RESULT_DELAY: Duration = Duration::from_secs(10);
/// How long a process without connections goes on, so that its last messages are sent.
const EXIT_DELAY: Duration = Duration::from_secs(1);

pub(crate) type ResultSender = oneshot::Sender<GatewayResponse>;

/// Returns once a successor has all connections.
pub(crate) async fn serve_replacements(
    process: &Arc<Process>,
    requests: &mut mpsc::Receiver<ResultSender>,
) -> Result<()> {
    let mut generation = process.generation;
    loop {
        let result_sender = requests.recv().await;
        generation += 1;
        process.node.set_being_replaced(true);
        let mut attempt = Attempt {
            process,
            generation,
            result_sender,
        };
        let refuse_requests = async {
            while let Some(sender) = requests.recv().await {
                report_failure(sender, "another replacement is in progress".into());
            }
        };
        let outcome = tokio::select! {
            outcome = attempt.run() => outcome?,
            () = refuse_requests => unreachable!("the process holds a sender"),
        };
        let Outcome::Failed(reason) = outcome else {
            return Ok(());
        };
        process.node.set_being_replaced(false);
        tracing::error!("the replacement failed, and this process serves on: {reason}");
        if let Some(sender) = attempt.result_sender {
            report_failure(sender, reason);
        }
    }
}

fn report_failure(sender: ResultSender, reason: String) {
    let _ = sender.send(GatewayResponse::Replaced(Err(reason)));
}

enum Outcome {
    Completed,
    Failed(String),
}

struct Attempt<'a> {
    process: &'a Arc<Process>,
    generation: u32,
    /// `None` once the operator has the result.
    result_sender: Option<ResultSender>,
}

impl Attempt<'_> {
    /// An error means that the successor is lost and this process cannot take its place.
    async fn run(&mut self) -> Result<Outcome> {
        let process = self.process;
        let confirmation = timeout(RESPONSE_TIMEOUT, process.node.confirm_cluster_version());
        if !matches!(confirmation.await, Ok(Ok(()))) {
            let reason = "the controllers' leader has not confirmed the cluster version";
            return Ok(Outcome::Failed(reason.into()));
        }
        let (mut child, channel, mut calls) = match spawn_successor() {
            Ok(successor) => successor,
            Err(error) => return Ok(Outcome::Failed(error.to_string())),
        };
        let (pid, mut can_resume) = (child.id().unwrap_or_default(), true);
        let result = tokio::select! {
            biased;
            result = self.transfer_connections(&channel, pid) => result,
            Err(error) = answer_successor(process, &mut calls, &mut can_resume) => Err(error),
        };
        let Err(error) = result else {
            tracing::info!(pid, "the new process has every session");
            tokio::spawn(async move { child.wait().await });
            return Ok(Outcome::Completed);
        };
        if !can_resume {
            return Err(error);
        }
        // A session resumes here only when the successor is dead and its last response has been read.
        let _ = child.start_kill();
        let status = child.wait().await?;
        let _ = timeout(RESPONSE_TIMEOUT, async {
            while calls.receive().await.is_some() {}
        })
        .await;
        process.set_successor(None).await;
        Ok(Outcome::Failed(match error {
            ReplacementError::Closed => {
                format!("the new process ended ({status}); see the gateway's log")
            }
            error => error.to_string(),
        }))
    }

    async fn transfer_connections(&mut self, channel: &Channel, pid: u32) -> Result<()> {
        self.start_successor(channel).await?;
        tracing::info!(pid, "a new process accepts the connections");
        let (process, started_at) = (self.process, Instant::now());
        let (mut lowest_count, mut progressed_at) = (u32::MAX, started_at);
        loop {
            let is_empty = !process.has_connections();
            // A session that has moved releases its connection before it leaves the count.
            let remaining_session_count = match is_empty {
                true => 0,
                false => process.config.session_counter.get_count(),
            };
            let report = Request::ReportSessionCount(remaining_session_count);
            await_response(channel.call(&report, Vec::new()), RESPONSE_TIMEOUT).await?;
            if remaining_session_count < lowest_count {
                (lowest_count, progressed_at) = (remaining_session_count, Instant::now());
            }
            let is_result_due = remaining_session_count == 0
                || progressed_at.elapsed() > PROGRESS_TIMEOUT
                || started_at.elapsed() > MAX_RESULT_DELAY;
            if let Some(sender) = self.result_sender.take_if(|_| is_result_due) {
                let replacement = Replacement {
                    pid,
                    remaining_session_count,
                };
                let _ = sender.send(GatewayResponse::Replaced(Ok(replacement)));
            }
            if is_empty {
                sleep(EXIT_DELAY).await;
                return Ok(());
            }
            sleep(REPORT_INTERVAL).await;
        }
    }

    async fn start_successor(&self, channel: &Channel) -> Result<()> {
        let (process, config) = (self.process, &self.process.config);
        let check = Request::CheckVersion(TRANSFER_VERSION);
        await_response(channel.call(&check, Vec::new()), PREPARE_TIMEOUT).await?;
        let prepare = Request::Prepare {
            generation: self.generation,
            mock_salt_key: config.mock_salt_key,
            connection_count: config.limits.get_connection_count(),
        };
        let descriptors = process.sockets.duplicate_descriptors()?;
        await_response(channel.call(&prepare, descriptors), PREPARE_TIMEOUT).await?;

        if let Some(predecessor) = process.get_predecessor() {
            // The call fails only if the predecessor has finished.
            let _ = predecessor
                .call(&Request::ForbidResumption, Vec::new())
                .await;
        }
        let start = Request::Start {
            node: process.node.export_state(),
            accepted_count: process.accepted_count.load(Relaxed),
            session_count: config.session_counter.get_count(),
        };
        let response = channel.call(&start, Vec::new());
        process.set_successor(Some(channel.clone())).await;
        await_response(response, RESPONSE_TIMEOUT).await
    }
}

/// Runs the command line of this process, whose first word may name a new file by now.
fn spawn_successor() -> Result<(Child, Channel, IncomingCalls)> {
    const FLAG: &str = "--successor";
    let (socket, successor_socket) = UnixStream::pair()?;
    let (channel, calls) = Channel::open(socket)?;
    let mut arguments = std::env::args_os().filter(|argument| argument != FLAG);
    let program = arguments.next().unwrap_or_default();
    let child = Command::new(&program)
        .args(arguments)
        .arg(FLAG)
        .env_remove(SUPERVISOR_PID_VARIABLE)
        .stdin(OwnedFd::from(successor_socket))
        .spawn();
    let program = program.display().to_string();
    let child = child.map_err(|source| ReplacementError::Spawn { program, source })?;
    Ok((child, channel, calls))
}

/// Counts only intervals in which this process ran, so its own pause does not end the successor.
async fn await_response(
    response: impl Future<Output = Result<Response>>,
    limit: Duration,
) -> Result<()> {
    let mut response = pin!(response);
    for _ in 0..limit.as_millis() / REPORT_INTERVAL.as_millis() {
        if let Ok(result) = timeout(REPORT_INTERVAL, &mut response).await {
            return result.map(drop);
        }
    }
    Err(ReplacementError::Timeout(limit))
}

async fn answer_successor(
    process: &Arc<Process>,
    calls: &mut IncomingCalls,
    can_resume: &mut bool,
) -> Result<Infallible> {
    let mut tasks = JoinSet::new();
    while let Some((request, _, responder)) = calls.receive().await {
        while tasks.try_join_next().is_some() {}
        match request {
            Request::Control(request) => {
                tasks.spawn(
                    process
                        .clone()
                        .answer_call(request, Origin::Successor, responder),
                );
                continue;
            }
            Request::TerminateSessions(termination) => {
                process.terminate_sessions(termination).await
            }
            Request::ForbidResumption => *can_resume = false,
            _ => {
                drop(responder.refuse("the request is for a successor"));
                continue;
            }
        }
        drop(responder.respond(&Response::Done));
    }
    Err(ReplacementError::Closed)
}
