//! Relates commits to time, although a clock may have been wrong.
//!
//! A commit has its writer's timestamp. Its layer also has the time of the upload, by the store's clock.

use std::time::Duration;

use tenure_node::get_unix_time_us;
use tenure_protocol::Lsn;

use crate::layer::Layer;
use crate::snapshot::Snapshot;
use crate::storage::{ObjectId, Storage};
use crate::{Config, StorageError};

/// Two correct clocks may differ by this much.
const TOLERANCE_US: u64 = 5_000_000;
/// S3 refuses requests at a larger difference, so an upload time further in the future is wrong.
const MAX_STORE_SKEW_US: u64 = Duration::from_mins(15).as_micros() as u64;

/// Returns a time by which the last record of `layer` was committed, if either clock was right.
/// A time in the future is ignored, so that a clock far ahead does not keep history for ever.
pub async fn fetch_latest_commit_time_us(
    storage: &Storage,
    layer: Layer,
) -> Result<u64, StorageError> {
    let upload_us = match storage.fetch_write_time_us(layer.object).await {
        // A lost layer must not block collections, and the uploads that wait behind them.
        Err(error) if error.is_not_found() => 0,
        result => result?,
    };
    let now_us = get_unix_time_us();
    let commit_us = Some(layer.end_commit.timestamp_us).filter(|time_us| *time_us <= now_us);
    let upload_us = Some(upload_us.saturating_sub(TOLERANCE_US))
        .filter(|time_us| *time_us <= now_us + MAX_STORE_SKEW_US);
    Ok(commit_us.max(upload_us).unwrap_or(u64::MAX))
}

/// Returns `time_us`, which another node's clock showed when `object` was written, unless the store's clock
/// contradicts it. The nodes may share a wrong clock, so this one cannot rule out even a store that is far off.
pub async fn correct_time_us(
    storage: &Storage,
    object: ObjectId,
    time_us: u64,
) -> Result<u64, StorageError> {
    let store_us = storage.fetch_write_time_us(object).await?;
    Ok(if store_us.abs_diff(time_us) > TOLERANCE_US {
        store_us
    } else {
        time_us
    })
}

/// The timestamps of consecutive commits, of one layer or else in memory.
struct CommitTimes {
    object: Option<ObjectId>,
    first_lsn: Lsn,
    timestamps_us: Vec<u64>,
}

impl CommitTimes {
    fn iter_commits(&self) -> impl Iterator<Item = (Lsn, u64)> {
        ((self.first_lsn.0..).map(Lsn)).zip(self.timestamps_us.iter().copied())
    }
}

/// Where some commits lie in relation to one time.
#[derive(Default)]
struct Partition {
    last_earlier_lsn: Option<Lsn>,
    first_later_lsn: Option<Lsn>,
}

impl Partition {
    fn add_commits(&mut self, commits: impl Iterator<Item = (Lsn, u64)>, timestamp_us: u64) {
        for (lsn, commit_us) in commits {
            match commit_us <= timestamp_us {
                true => self.last_earlier_lsn = Some(lsn),
                false => _ = self.first_later_lsn.get_or_insert(lsn),
            }
        }
    }

    /// Returns a commit with a later timestamp, and one that follows it with an earlier timestamp.
    fn find_inversion(&self) -> Option<(Lsn, Lsn)> {
        (self.first_later_lsn.zip(self.last_earlier_lsn)).filter(|(later, earlier)| later < earlier)
    }
}

impl Snapshot {
    /// Returns the last LSN through `max_lsn` that was committed at or before `timestamp_us`, or
    /// `None` if it is not retained. Where timestamps contradict each other, it ignores those that
    /// do not fit the time of their upload, and fails if that does not decide.
    pub async fn find_lsn(
        &self,
        storage: &Storage,
        config: &Config,
        timestamp_us: u64,
        max_lsn: Lsn,
    ) -> Result<Option<Lsn>, StorageError> {
        let samples = self.sample_commits(storage, timestamp_us, max_lsn).await?;
        let mut partition = Partition::default();
        partition.add_commits(
            samples.iter().flat_map(CommitTimes::iter_commits),
            timestamp_us,
        );
        let Some((first_lsn, last_lsn)) = partition.find_inversion() else {
            return Ok(partition.last_earlier_lsn);
        };
        let max_delay_us =
            (config.get_layer_interval() + config.upload_interval).as_micros() as u64;
        let mut partition = Partition::default();
        for sample in &samples {
            let is_disputed = |(lsn, _): &(Lsn, u64)| (first_lsn..=last_lsn).contains(lsn);
            let mut commits = Vec::from_iter(sample.iter_commits().filter(is_disputed));
            let upload_us = match sample.object {
                Some(object) if !commits.is_empty() => storage.fetch_write_time_us(object).await?,
                _ => get_unix_time_us(),
            };
            let min_us = upload_us.saturating_sub(max_delay_us + TOLERANCE_US);
            commits
                .retain(|(_, commit_us)| (min_us..=upload_us + TOLERANCE_US).contains(commit_us));
            partition.add_commits(commits.into_iter(), timestamp_us);
        }
        match (
            partition.find_inversion(),
            partition.last_earlier_lsn,
            partition.first_later_lsn,
        ) {
            (None, Some(lsn), _) => Ok(Some(lsn)),
            (None, None, Some(_)) => {
                Ok((first_lsn > self.index.oldest_lsn).then(|| Lsn(first_lsn.0 - 1)))
            }
            _ => Err(StorageError::UnorderedCommits(first_lsn, last_lsn)),
        }
    }

    /// Returns, in log order, the last commit of each retained layer, and all commits in memory and of
    /// the layers in which the time goes backwards, or in or just after which it crosses `timestamp_us`.
    async fn sample_commits(
        &self,
        storage: &Storage,
        timestamp_us: u64,
        max_lsn: Lsn,
    ) -> Result<Vec<CommitTimes>, StorageError> {
        let (all_layers, oldest_lsn) = (
            self.index.load_all_layers(storage).await?,
            self.index.oldest_lsn,
        );
        let mut layers = Vec::from_iter(
            all_layers
                .as_slice()
                .iter()
                .rfind(|it| it.end_lsn == oldest_lsn),
        );
        layers.extend(
            (all_layers.as_slice().iter()).filter(|it| it.is_history() && it.end_lsn > oldest_lsn),
        );
        // The time before the first layer, at the end of each, and after the last.
        let mut ends_us = vec![0];
        ends_us.extend(layers.iter().map(|layer| layer.end_commit.timestamp_us));
        ends_us.push(u64::MAX);
        let mut samples = Vec::new();
        if oldest_lsn == Lsn::ZERO {
            samples.push(CommitTimes {
                object: None,
                first_lsn: oldest_lsn,
                timestamps_us: vec![0],
            });
        }
        for (index, layer) in layers.into_iter().enumerate() {
            let [before, end, after] = [0, 1, 2].map(|offset| ends_us[index + offset]);
            let is_crossed = |other_us: u64| (other_us <= timestamp_us) != (end <= timestamp_us);
            let is_needed = end < before || is_crossed(before) || is_crossed(after);
            let (first_lsn, timestamps_us) = match is_needed && layer.end_lsn > oldest_lsn {
                true => (
                    layer.start_lsn.next(),
                    layer.read_timestamps_us(storage).await?,
                ),
                false => (layer.end_lsn, vec![end]),
            };
            samples.push(CommitTimes {
                object: Some(layer.object),
                first_lsn,
                timestamps_us,
            });
        }
        samples.push(CommitTimes {
            object: None,
            first_lsn: self.memory.get_start_lsn().next(),
            timestamps_us: self.memory.list_timestamps_us(),
        });
        for sample in &mut samples {
            (sample.timestamps_us)
                .truncate((max_lsn.0 + 1).saturating_sub(sample.first_lsn.0) as usize);
        }
        Ok(samples)
    }
}
