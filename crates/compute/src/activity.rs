//! A shard's periodic work: polls page servers for its active writers, and frees idle ones' memory.

use std::rc::Rc;
use std::time::Duration;

use tenure_engine::{Database, ReleasedMemory};

use crate::hosted_writer::HostedWriter;
use crate::shard::Shard;
use crate::storage::request_progress;

/// A writer without an event for this long frees all but its cached pages.
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub async fn poll_page_servers(shard: Rc<Shard>) {
    loop {
        tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
        let writers = shard.take_polled_writers();
        for writer in &writers {
            writer.storage.send_new_hints();
            writer.storage.warming.report_if_busy();
        }
        request_progress(&shard.context, writers.iter().map(|writer| &writer.storage));
        for writer in writers.iter().filter(|it| it.storage.needs_progress()) {
            shard.queue_poll(writer);
        }
    }
}

pub async fn sweep_idle_writers(shard: Rc<Shard>) {
    loop {
        tokio::time::sleep(IDLE_INTERVAL).await;
        if shard
            .context
            .engine_config
            .node_memory
            .is_cache_budget_exceeded()
        {
            let writers = shard.context.directory.list_writers();
            let engines = writers.iter().filter_map(|writer| writer.get_engine());
            engines.for_each(|engine| engine.trim_cache());
        }
        for writer in shard.list_active_writers() {
            if !writer.has_recent_event.replace(false) {
                release_writer(&shard, &writer).free_gradually().await;
                tokio::task::yield_now().await;
            }
        }
    }
}

fn release_writer(shard: &Shard, writer: &HostedWriter) -> ReleasedMemory {
    let engine = writer.handle.get_engine();
    // A candidate keeps the statements that it has prepared for the switch.
    let memory = (engine.as_ref())
        .filter(|_| !writer.candidacy.has_predecessor())
        .map(Database::release_memory);
    if engine.is_none_or(|engine| engine.count_running_requests() == 0)
        && !writer.storage.needs_progress()
    {
        writer.collect_usage();
        shard.deactivate_writer(writer.handle.id);
    }
    memory.unwrap_or_default()
}
