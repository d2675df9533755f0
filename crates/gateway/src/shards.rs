//! A process's shard threads, and the choice of one for each connection.
//!
//! A writer sends one packet to each shard that has replies, so few connections stay together on few shards.

use std::sync::Arc;

use tokio::sync::mpsc;

use crate::shard::ShardCommand;

pub(crate) const MAX_SHARD_COUNT: u16 = 1024;
const MIN_SHARD_COUNT: usize = 2;
const MAX_DEFAULT_SHARD_COUNT: usize = 16;
/// A further shard is used when the others have this many each. Fewer connections can hardly keep a thread busy.
const CONNECTIONS_PER_SHARD: usize = 64;

pub(crate) fn compute_default_shard_count() -> u16 {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    core_count.clamp(MIN_SHARD_COUNT, MAX_DEFAULT_SHARD_COUNT) as u16
}

/// Dropping it ends the shards, once they relay no connection.
pub(crate) struct Shards(Vec<ShardHandle>);

pub(crate) struct ShardHandle {
    pub queue: mpsc::Sender<ShardCommand>,
    /// Each of the shard's connections holds a clone.
    pub connection_token: Arc<()>,
}

impl Shards {
    pub fn new(queues: Vec<mpsc::Sender<ShardCommand>>) -> Self {
        let create_handle = |queue| ShardHandle {
            queue,
            connection_token: Arc::default(),
        };
        Self(queues.into_iter().map(create_handle).collect())
    }

    pub fn get_count(&self) -> u16 {
        self.0.len() as u16
    }

    pub fn iter_queues(&self) -> impl Iterator<Item = &mpsc::Sender<ShardCommand>> {
        self.0.iter().map(|shard| &shard.queue)
    }

    /// Takes the least loaded of the shards in use, and equal ones in turn for consecutive values of `sequence`.
    pub fn select_shard(&self, sequence: u64) -> &ShardHandle {
        let count_connections = |it: &ShardHandle| Arc::strong_count(&it.connection_token) - 1;
        let connection_count: usize = self.0.iter().map(count_connections).sum();
        let shard_count = (connection_count / CONNECTIONS_PER_SHARD + 1)
            .max(MIN_SHARD_COUNT)
            .min(self.0.len());
        let shards = (0..shard_count).map(|step| &self.0[(sequence as usize + step) % shard_count]);
        (shards.min_by_key(|shard| count_connections(shard) / CONNECTIONS_PER_SHARD))
            .expect("a process has a shard")
    }

    pub async fn broadcast(&self, create_command: impl Fn() -> ShardCommand) {
        for queue in self.iter_queues() {
            // `wait_for_exit` reports a shard that has ended.
            let _ = queue.send(create_command()).await;
        }
    }

    pub async fn wait_for_exit(&self) {
        let exits = self.iter_queues().map(|queue| Box::pin(queue.closed()));
        futures::future::select_all(exits).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_fill_few_shards_first_and_all_evenly_later() {
        let shards = Shards::new((0..4).map(|_| mpsc::channel(1).0).collect());
        let mut tokens = Vec::new();
        for (total, expected) in [
            (10, [5, 5, 0, 0]),
            (150, [64, 64, 22, 0]),
            (1024, [256, 256, 256, 256]),
        ] {
            while tokens.len() < total {
                let shard = shards.select_shard(tokens.len() as u64);
                tokens.push(Arc::clone(&shard.connection_token));
            }
            let counts = (shards.0.iter()).map(|it| Arc::strong_count(&it.connection_token) - 1);
            assert_eq!(Vec::from_iter(counts), expected);
        }
    }
}
