//! Starts a shard's tasks, and gives each incoming connection to its service.

use std::rc::Rc;
use std::time::Duration;

use tenure_engine::DatabaseConfig;
use tenure_node::Node;
use tenure_protocol::ServiceKind;
use tenure_rpc::Incoming;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::spawn_local;

use crate::activity::{poll_page_servers, sweep_idle_writers};
use crate::context::ShardContext;
use crate::control::serve_controller;
use crate::handoff::serve_predecessor;
use crate::offload::{OffloadMode, OffloadPolicy};
use crate::shard::Shard;
use crate::size::Resources;

pub async fn run_shard(
    node: Node,
    resources: Resources,
    engine_config: DatabaseConfig,
    feed_runtime: Handle,
    wakeup_interval: Duration,
    offload_mode: OffloadMode,
    mut connections: mpsc::Receiver<Incoming>,
) {
    let mut registration = node.watch_incarnation();
    if registration.wait_for(Option::is_some).await.is_err() {
        return;
    }
    let shard = Rc::new(Shard::new(ShardContext::new(
        node,
        resources,
        engine_config,
        feed_runtime,
    )));
    spawn_local(run_turns(Rc::clone(&shard), wakeup_interval, offload_mode));
    spawn_local(run_timers(Rc::clone(&shard)));
    spawn_local(poll_page_servers(Rc::clone(&shard)));
    spawn_local(sweep_idle_writers(Rc::clone(&shard)));
    spawn_local(reclaim_memory(Rc::clone(&shard)));
    spawn_local(probe_delay(Rc::clone(&shard)));
    while let Some(incoming) = connections.recv().await {
        spawn_local(serve_connection(Rc::clone(&shard), incoming));
    }
}

async fn run_turns(shard: Rc<Shard>, wakeup_interval: Duration, offload_mode: OffloadMode) {
    let scheduler = &shard.context.scheduler;
    scheduler
        .run_turns(
            wakeup_interval,
            OffloadPolicy::new(offload_mode),
            |id| shard.prepare_turn(id),
            |id| shard.send_appends(id),
            |id| shard.run_turn(id),
        )
        .await
}

async fn run_timers(shard: Rc<Shard>) {
    let scheduler = &shard.context.scheduler;
    scheduler.run_timers(|id| shard.handle_timer(id)).await
}

async fn reclaim_memory(shard: Rc<Shard>) {
    shard.lender.reclaim_memory(&shard.context).await
}

async fn probe_delay(shard: Rc<Shard>) {
    shard.thread_meter.probe_delay().await
}

async fn serve_connection(shard: Rc<Shard>, incoming: Incoming) {
    let context = &shard.context;
    match incoming.get_service() {
        ServiceKind::Session => {
            context
                .gateways
                .serve_gateway(&context.directory, context.node.get_links(), incoming)
                .await
        }
        ServiceKind::ComputeControl => serve_controller(&shard, incoming).await,
        ServiceKind::Handoff => {
            let find_candidate = |id| Some(Rc::clone(&shard.get_writer(id)?.candidacy));
            serve_predecessor(incoming, &shard.context.feed_runtime, find_candidate).await
        }
        service => tracing::debug!(?service, "a compute node does not offer this service"),
    }
}
