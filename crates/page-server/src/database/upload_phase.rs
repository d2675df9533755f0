//! Spreads the uploads of busy databases over time.
//!
//! Databases that start together and write at one rate would upload together for ever, and so would
//! all of them after an outage. Their bursts of CPU, disk writes and trims delay commits. So each
//! database uploads where its count of ingested bytes passes its own offset in the upload size.

use tenure_protocol::DatabaseId;

/// 2^64 divided by the golden ratio. Its consecutive multiples are spread evenly.
const PHASE_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Debug)]
pub struct UploadPhase {
    /// The fraction of the upload size since the last boundary, in units of 2^-64.
    position: u64,
    /// The bytes that `position` does not include yet.
    new_size: usize,
}

impl UploadPhase {
    pub fn new(database: DatabaseId) -> Self {
        Self {
            position: database.0.wrapping_mul(PHASE_MULTIPLIER),
            new_size: 0,
        }
    }

    pub fn record_ingest(&mut self, size: usize) {
        self.new_size += size;
    }

    /// Returns whether a boundary was passed since the last call.
    pub fn poll_boundary(&mut self, upload_size: usize) -> bool {
        let advance = ((std::mem::take(&mut self.new_size) as u128) << 64) / upload_size as u128;
        let position = u128::from(self.position) + advance;
        self.position = position as u64;
        position >> 64 > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn databases_with_one_rate_pass_one_boundary_in_each_upload_size_at_different_times() {
        let mut phases = Vec::from_iter((100..120).map(|id| UploadPhase::new(DatabaseId(id))));
        let count_boundaries = |_| {
            let boundaries = phases.iter_mut().map(|phase| {
                phase.record_ingest(1 << 10);
                usize::from(phase.poll_boundary(64 << 10))
            });
            boundaries.sum::<usize>()
        };
        let counts = Vec::from_iter((0..3 * 64).map(count_boundaries));
        assert_eq!(counts.iter().sum::<usize>(), 3 * 20);
        assert_eq!(counts.iter().max(), Some(&1));
    }
}
