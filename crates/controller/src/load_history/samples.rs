//! One database's load over time, at a resolution that falls as the memory runs out.

use std::time::Duration;

use tenure_protocol::Size;
use tenure_protocol::messages::compute_control::WriterLoad;

/// Reports are summed in samples of this length.
const RESOLUTION_S: u32 = 10;

/// What a request spends its time in the writer on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Cpu,
    Queue,
    Locks,
    Pages,
    Log,
}

impl Cause {
    pub const ALL: [Self; 5] = [Self::Cpu, Self::Queue, Self::Locks, Self::Pages, Self::Log];

    pub fn get_time(self, load: &WriterLoad) -> Duration {
        match self {
            Self::Cpu => load.cpu_time,
            Self::Queue => load.waits.queue,
            Self::Locks => load.waits.locks,
            Self::Pages => load.waits.pages,
            Self::Log => load.waits.log,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sample {
    /// In Unix time.
    pub start_s: u32,
    pub duration_s: u16,
    /// The largest of the writer's nodes.
    pub size: Size,
    pub request_count: u32,
    /// The sum over its requests, for each of [`Cause::ALL`].
    pub times_s: [f32; 5],
}

impl Sample {
    fn get_end_s(&self) -> u32 {
        self.start_s + u32::from(self.duration_s)
    }

    fn get_latency_s(&self) -> f32 {
        self.times_s.iter().sum::<f32>() / self.request_count.max(1) as f32
    }

    fn absorb_sample(&mut self, later: &Self) {
        self.duration_s = (later.get_end_s().max(self.get_end_s()) - self.start_s) as u16;
        self.size = self.size.max(later.size);
        self.request_count = self.request_count.saturating_add(later.request_count);
        (self.times_s.iter_mut().zip(later.times_s)).for_each(|(sum, time)| *sum += time);
    }
}

/// The oldest first. A time without a request has none.
#[derive(Debug, Default)]
pub struct Samples(pub Vec<Sample>);

impl Samples {
    pub fn record_load(&mut self, load: &WriterLoad, size: Size, now_s: u32, max_count: usize) {
        let sample = Sample {
            start_s: now_s - now_s % RESOLUTION_S,
            duration_s: RESOLUTION_S as u16,
            size,
            request_count: load.started_request_count.try_into().unwrap_or(u32::MAX),
            times_s: Cause::ALL.map(|cause| cause.get_time(load).as_secs_f32()),
        };
        // After a step back of the clock, the last sample takes the load.
        match self.0.last_mut().filter(|last| now_s < last.get_end_s()) {
            Some(last) => last.absorb_sample(&sample),
            None => {
                self.limit_count(max_count - 1);
                // Doubling would nearly double the memory of a full history.
                if self.0.len() == self.0.capacity() {
                    self.0.reserve_exact(1 + self.0.len() / 8);
                }
                self.0.push(sample);
            }
        }
    }

    /// Merges the neighbours that are shortest and fastest together, so a slow period keeps its detail longest.
    fn limit_count(&mut self, max_count: usize) {
        let get_cost = |pair: &[Sample]| {
            let latency_s = pair[0].get_latency_s().max(pair[1].get_latency_s());
            (pair[1].get_end_s() - pair[0].start_s) as f32 * latency_s.max(1e-3)
        };
        while self.0.len() > max_count
            && let Some((index, _)) = (self.0.windows(2).map(get_cost).enumerate())
                .min_by(|left, right| left.1.total_cmp(&right.1))
        {
            let later = self.0.remove(index + 1);
            self.0[index].absorb_sample(&later);
        }
    }

    pub fn prune_samples(&mut self, min_end_s: u32, max_count: usize) {
        self.0.retain(|sample| sample.get_end_s() >= min_end_s);
        self.limit_count(max_count);
        self.0.shrink_to(self.0.len() + 1 + self.0.len() / 8);
    }
}
