//! Slows a writer in proportion to how far its page servers have fallen behind.
//!
//! Pressure is the larger of two ratios: the age of the oldest commit that no page server has
//! ingested, and the size of the log that is not in the object store, each over its allowance.
//! Above 1, the permitted write rate falls with the cube of the pressure, so a short outage is
//! barely felt and a long one adds little to the acceptors' backlog. That backlog has a hard limit,
//! which includes what earlier writers left.

use std::collections::VecDeque;
use std::time::Duration;

use tenure_consensus::log::Backlog;
use tenure_consensus::writer::Timestamp;
use tenure_protocol::Lsn;
use tenure_protocol::messages::page_server::Progress;

const INGEST_LAG_ALLOWANCE: Duration = Duration::from_secs(2);
const UPLOAD_BACKLOG_ALLOWANCE: f64 = (512 << 20) as f64;
/// Writes wait while the upload backlog is at least this multiple of its allowance.
const MAX_UPLOAD_PRESSURE: f64 = 4.0;
/// The permitted bytes per second as the pressure passes 1.
const MAX_PACED_RATE: f64 = (64 << 20) as f64;
/// The longest pause after one record, so that a writer recovers soon after its page servers do.
const MAX_DELAY: Duration = Duration::from_secs(1);
const MAX_SAMPLE_COUNT: usize = 256;
/// An inherited backlog shrinks in this many steps as it is uploaded.
const INHERITED_SAMPLE_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug)]
struct Sample {
    time: Timestamp,
    commit_lsn: Lsn,
    appended_size: u64,
}

#[derive(Debug, Default)]
pub struct Pacer {
    has_inherited_backlog: bool,
    /// The size of the inherited backlog and of all records appended since.
    appended_size: u64,
    /// Past commit positions that are not yet known to be uploaded, oldest first.
    samples: VecDeque<Sample>,
    uploaded_size: u64,
    progress: Progress,
    /// Bytes per second, or `None` for no limit.
    permitted_rate: Option<f64>,
    next_write_at: Timestamp,
}

impl Pacer {
    /// Counts the records of earlier writers, assuming that they are of equal size. It must precede
    /// the first append, and only the first call has an effect.
    pub fn inherit_backlog(&mut self, backlog: Backlog, get_time: impl FnOnce() -> Timestamp) {
        if std::mem::replace(&mut self.has_inherited_backlog, true) {
            return;
        }
        let Backlog {
            after_lsn,
            end_lsn,
            size,
        } = backlog;
        let time = get_time();
        self.samples
            .extend((1..=INHERITED_SAMPLE_COUNT).map(|step| {
                let scale =
                    |total: u64| total.saturating_mul(step).div_ceil(INHERITED_SAMPLE_COUNT);
                Sample {
                    time,
                    commit_lsn: Lsn(after_lsn.0 + scale(end_lsn.0 - after_lsn.0)),
                    appended_size: scale(size),
                }
            }));
        self.appended_size = self.samples.back().map_or(0, |sample| sample.appended_size);
        self.update_rate(end_lsn, time);
    }

    pub fn record_append(&mut self, size: usize, get_time: impl FnOnce() -> Timestamp) {
        self.appended_size += size as u64;
        if let Some(rate) = self.permitted_rate {
            let delay = Duration::from_secs_f64((size as f64 / rate).min(MAX_DELAY.as_secs_f64()));
            // A timer fires late, so a writer may make up for the last few milliseconds.
            let earliest = get_time().saturating_sub(Duration::from_millis(5));
            self.next_write_at = self.next_write_at.max(earliest) + delay;
        }
    }

    pub fn record_progress(&mut self, progress: Progress) {
        self.progress.ingested_lsn = self.progress.ingested_lsn.max(progress.ingested_lsn);
        self.progress.uploaded_lsn = self.progress.uploaded_lsn.max(progress.uploaded_lsn);
    }

    /// Recomputes the permitted rate. Returns whether the page servers' progress is of interest.
    pub fn update_rate(&mut self, commit_lsn: Lsn, now: Timestamp) -> bool {
        let Progress {
            ingested_lsn,
            uploaded_lsn,
        } = self.progress;
        while let Some(sample) = self
            .samples
            .pop_front_if(|sample| sample.commit_lsn <= uploaded_lsn)
        {
            self.uploaded_size = sample.appended_size;
        }
        if commit_lsn
            > self
                .samples
                .back()
                .map_or(uploaded_lsn, |sample| sample.commit_lsn)
        {
            if self.samples.len() == MAX_SAMPLE_COUNT {
                self.samples = self.samples.iter().step_by(2).copied().collect();
            }
            self.samples.push_back(Sample {
                time: now,
                commit_lsn,
                appended_size: self.appended_size,
            });
        }
        let oldest_missing = self
            .samples
            .iter()
            .find(|sample| sample.commit_lsn > ingested_lsn);
        let ingest_lag =
            oldest_missing.map_or(Duration::ZERO, |sample| now.saturating_sub(sample.time));
        let pressure = ingest_lag
            .div_duration_f64(INGEST_LAG_ALLOWANCE)
            .max(self.get_upload_pressure());
        self.permitted_rate = (pressure > 1.0).then(|| MAX_PACED_RATE / pressure.powi(3));
        if self.is_backlog_full() {
            // The next update comes sooner, and extends the wait.
            self.next_write_at = self.next_write_at.max(now + MAX_DELAY);
        }
        self.needs_progress()
    }

    pub fn is_backlog_full(&self) -> bool {
        self.get_upload_pressure() >= MAX_UPLOAD_PRESSURE
    }

    fn get_upload_pressure(&self) -> f64 {
        (self.appended_size - self.uploaded_size) as f64 / UPLOAD_BACKLOG_ALLOWANCE
    }

    /// Returns whether a sampled commit is not known to be ingested, or writes are being paced.
    pub fn needs_progress(&self) -> bool {
        let is_missing = |sample: &Sample| sample.commit_lsn > self.progress.ingested_lsn;
        self.samples.back().is_some_and(is_missing) || self.permitted_rate.is_some()
    }

    /// Returns the earliest time for the next write, or `None` if writes are not being paced.
    pub fn get_next_write_time(&self) -> Option<Timestamp> {
        self.permitted_rate.map(|_| self.next_write_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the pause that a 1 MiB record causes after `lag_s` seconds without ingest.
    fn measure_delay(pacer: &mut Pacer, lag_s: u64) -> Duration {
        let now = Duration::from_secs(lag_s);
        pacer.update_rate(Lsn(1), now);
        pacer.record_append(1 << 20, || now);
        pacer
            .get_next_write_time()
            .map_or(Duration::ZERO, |time| time.saturating_sub(now))
    }

    #[test]
    fn delay_grows_with_ingest_lag_and_ends_with_it() {
        let mut pacer = Pacer::default();
        let delays = [0, 2, 3, 6, 600].map(|lag_s| measure_delay(&mut pacer, lag_s));
        assert_eq!(delays[..2], [Duration::ZERO; 2]);
        assert!(
            delays[1..].is_sorted_by(|shorter, longer| shorter < longer),
            "{delays:?}"
        );
        assert!(delays[4] <= MAX_DELAY);

        pacer.record_progress(Progress {
            ingested_lsn: Lsn(1),
            uploaded_lsn: Lsn::ZERO,
        });
        assert_eq!(measure_delay(&mut pacer, 601), Duration::ZERO);
    }

    #[test]
    fn upload_backlog_stops_growing_during_an_outage() {
        let (mut pacer, mut commit_lsn) = (Pacer::default(), Lsn::ZERO);
        let mut write_for_an_hour = |pacer: &mut Pacer, hour: u64| {
            for tick in 0..4 * 3600 {
                let now = Duration::from_hours(hour) + Duration::from_millis(250 * tick);
                pacer.update_rate(commit_lsn, now);
                if pacer.get_next_write_time().is_none_or(|time| time <= now) {
                    pacer.record_append(16 << 20, || now);
                    commit_lsn = commit_lsn.next();
                }
            }
            commit_lsn
        };
        let lsn = write_for_an_hour(&mut pacer, 0);
        assert_eq!(pacer.appended_size, 2 << 30);
        pacer.record_progress(Progress {
            ingested_lsn: lsn,
            uploaded_lsn: lsn,
        });
        write_for_an_hour(&mut pacer, 1);
        assert_eq!(pacer.appended_size, 4 << 30);
    }

    #[test]
    fn backlog_limit_spans_successive_writers() {
        const RECORD_SIZE: u64 = 16 << 20;
        let (mut pacer, mut end_lsn, mut now) = (Pacer::default(), Lsn(1), Duration::ZERO);
        let can_write = |pacer: &Pacer, now| pacer.get_next_write_time() <= Some(now);
        // Each writer stays below the allowance by itself.
        for _ in 0..10 {
            pacer = Pacer::default();
            let backlog = Backlog {
                after_lsn: Lsn::ZERO,
                end_lsn,
                size: end_lsn.0 * RECORD_SIZE,
            };
            pacer.inherit_backlog(backlog, || now);
            for _ in 0..30 {
                if can_write(&pacer, now) {
                    pacer.record_append(RECORD_SIZE as usize, || now);
                    end_lsn = end_lsn.next();
                }
                now += MAX_DELAY;
                pacer.update_rate(end_lsn, now);
            }
        }
        assert_eq!(end_lsn.0 * RECORD_SIZE, 2 << 30);

        pacer.record_progress(Progress {
            ingested_lsn: end_lsn,
            uploaded_lsn: Lsn(2),
        });
        now += MAX_DELAY;
        pacer.update_rate(end_lsn, now);
        assert!(can_write(&pacer, now));
    }

    #[test]
    fn upload_backlog_paces_until_it_is_uploaded() {
        let mut pacer = Pacer::default();
        pacer.record_append(1 << 30, || Duration::ZERO);
        pacer.record_progress(Progress {
            ingested_lsn: Lsn(1),
            uploaded_lsn: Lsn::ZERO,
        });
        assert!(measure_delay(&mut pacer, 1) > Duration::ZERO);

        pacer.record_progress(Progress {
            ingested_lsn: Lsn(1),
            uploaded_lsn: Lsn(1),
        });
        assert_eq!(measure_delay(&mut pacer, 2), Duration::ZERO);
    }
}
