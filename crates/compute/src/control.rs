//! Answers the calls of the controller and of standbys to one shard.

use std::future::ready;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Either;
use tenure_engine::Database;
use tenure_protocol::messages::compute_control::{
    ComputeControlService, ComputeRequest, ComputeResponse, ShardLoad, WriterCommand,
};
use tenure_rpc::Incoming;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::shard::Shard;
use crate::standby::list_cached_pages;
use crate::writer_handle::WriterHandle;

/// After this time a stop is refused, while its preparation goes on.
const STOP_PREPARATION_TIMEOUT: Duration = Duration::from_millis(500);
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub async fn serve_controller(shard: &Shard, incoming: Incoming) {
    let answer = |request| match prepare_stop(shard, &request) {
        None => Either::Left(ready(handle_request(shard, request))),
        Some(preparation) => {
            Either::Right(preparation.map(move |_| handle_request(shard, request)))
        }
    };
    incoming
        .serve_calls::<ComputeControlService, _>(answer)
        .await;
}

fn handle_request(shard: &Shard, request: ComputeRequest) -> ComputeResponse {
    match request {
        ComputeRequest::Start(spec) => match shard.ensure_writer(*spec) {
            Some(writer) => {
                writer.handle.queue_turn();
                ComputeResponse::Done
            }
            None => ComputeResponse::Unknown,
        },
        ComputeRequest::CreateWriters(specs) => {
            let writers = specs.into_iter().filter_map(|it| shard.ensure_writer(it));
            writers.for_each(|writer| writer.limit_pending_time());
            ComputeResponse::Done
        }
        ComputeRequest::TakeLoad => ComputeResponse::Load(take_shard_load(shard)),
        ComputeRequest::TakeThreadLoad(()) => ComputeResponse::ThreadLoad(shard.take_thread_load()),
        ComputeRequest::SetStandbys(specs) => {
            shard.standbys.set_standbys(&shard.context, specs);
            ComputeResponse::Done
        }
        ComputeRequest::ListCachedPages((id, range)) => (shard.context.directory.get_writer(id))
            .and_then(|writer| list_cached_pages(&writer, range))
            .map_or(ComputeResponse::Busy, ComputeResponse::CachedPages),
        ComputeRequest::GetUsage { recorded_id } => {
            let Some(incarnation) = shard.context.node.get_incarnation() else {
                return ComputeResponse::Busy;
            };
            for writer in shard.list_active_writers() {
                writer.collect_usage();
            }
            let mut usage = shard.context.usage.borrow_mut();
            ComputeResponse::Usage(usage.prepare_report(recorded_id, incarnation))
        }
        ComputeRequest::CountLateReaders => {
            let writers = shard.context.directory.list_writers().into_iter();
            let late_readers = writers.filter(|it| it.get_machine().has_late_reads());
            // A stop of this node would also fail the sessions that it relays.
            let is_relaying = shard.context.node.get_secret().is_relaying_sessions();
            ComputeResponse::LateReaderCount(late_readers.count() as u32 + u32::from(is_relaying))
        }
        ComputeRequest::GetOldestSnapshot(id) => (shard.context.directory.get_writer(id))
            .and_then(|writer| writer.update_oldest_snapshot())
            .map_or(ComputeResponse::Busy, ComputeResponse::OldestSnapshot),
        ComputeRequest::ListWriters => ComputeResponse::Writers(
            (shard.context.directory.list_writers())
                .iter()
                .map(|writer| (writer.database, writer.id))
                .collect(),
        ),
        ComputeRequest::Writer(id, command) => match shard.context.directory.get_writer(id) {
            Some(writer)
                if matches!(command, WriterCommand::Stop { .. })
                    && find_unprepared_engine(&writer).is_some() =>
            {
                ComputeResponse::Busy
            }
            Some(writer) => {
                let mut response =
                    writer.update(|machine, now| machine.handle_command(command, now));
                if let ComputeResponse::Status(status) = &mut response
                    && let Some(engine) = writer.get_engine()
                {
                    status.long_statements = engine.list_long_statements();
                }
                response
            }
            None => {
                if matches!(
                    command,
                    WriterCommand::Remove | WriterCommand::AbortCandidate
                ) {
                    shard.tombstones.borrow_mut().insert(id);
                }
                ComputeResponse::Unknown
            }
        },
    }
}

/// Returns the engine of a writer that could stop once it has logged the exact values of its sequences.
fn find_unprepared_engine(writer: &WriterHandle) -> Option<Database> {
    (writer.get_engine())
        .filter(|engine| writer.get_machine().is_unused() && engine.has_inexact_marks())
}

/// Starts to log those values, if `request` is a stop that needs it. The result waits for their commit.
fn prepare_stop(shard: &Shard, request: &ComputeRequest) -> Option<impl Future + use<>> {
    let ComputeRequest::Writer(id, WriterCommand::Stop { .. }) = request else {
        return None;
    };
    let writer = shard.context.directory.get_writer(*id)?;
    let (engine, database) = (find_unprepared_engine(&writer)?, writer.database);
    let task = spawn_local(async move {
        if let Err(error) = engine.log_exact_marks().await {
            tracing::warn!(%database, %error, "cannot log the exact values of sequences");
        }
        engine.get_head_lsn()
    });
    Some(timeout(STOP_PREPARATION_TIMEOUT, async move {
        let lsn = task.await.unwrap_or_default();
        while writer.get_machine().get_commit_lsn() < lsn {
            sleep(COMMIT_POLL_INTERVAL).await;
        }
    }))
}

/// Returns the load since the previous call.
fn take_shard_load(shard: &Shard) -> ShardLoad {
    let now = shard.context.scheduler.get_time();
    let interval = now - shard.load_reported_at.replace(now);
    let loads = shard
        .list_active_writers()
        .into_iter()
        .filter_map(|writer| {
            let load = writer.storage.load_meter.take_load(&writer.handle)?;
            (shard.lender).record_load(&shard.context, &writer.handle, &load, interval);
            Some(load)
        });
    ShardLoad {
        interval,
        writers: loads.collect(),
    }
}
