//! Detects sequential misses, and doubles the number of pages that each fetches.

use tenure_protocol::page::PageNumber;

/// A miss this close after the previous fetch is sequential. Tables interleave with their indexes.
const MAX_SEQUENTIAL_GAP: u32 = 8;
const MAX_READ_AHEAD_COUNT: u32 = 255;
/// Between two leaves a scan may miss interior pages elsewhere, which must not end its run.
const RUN_COUNT: usize = 4;

/// The last miss of each recent run and how many pages were read ahead of it, the newest first.
#[derive(Debug, Default)]
pub struct ReadAhead([(PageNumber, u32); RUN_COUNT]);

impl ReadAhead {
    /// Returns how many of the pages after `number` to fetch with it. `min_count` of them are known to be needed.
    pub fn record_miss(&mut self, number: PageNumber, min_count: u32) -> u32 {
        let is_continued = |&(last_number, last_count): &(PageNumber, u32)| {
            (last_number + 1..=last_number + last_count + MAX_SEQUENTIAL_GAP).contains(&number)
        };
        let (index, count) = match self.0.iter().position(is_continued) {
            Some(index) => (index, 2 * self.0[index].1 + 3),
            None => (RUN_COUNT - 1, 0),
        };
        let count = count.max(min_count).min(MAX_READ_AHEAD_COUNT);
        self.0[..=index].rotate_right(1);
        self.0[0] = (number, count);
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_survives_three_misses_elsewhere_but_not_four() {
        let mut read_ahead = ReadAhead::default();
        let numbers = [
            100, 101, 105, 900, 700, 500, 113, 2000, 1800, 1600, 1400, 129,
        ];
        let counts = numbers.map(|number| read_ahead.record_miss(number, 0));
        assert_eq!(counts, [0, 3, 9, 0, 0, 0, 21, 0, 0, 0, 0, 0]);
    }
}
