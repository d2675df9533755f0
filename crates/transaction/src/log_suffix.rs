//! A part of a log, as it is sent to a copy that has the entries before it.

use serde::{Deserialize, Serialize};

/// The entries from `first_index` on. They replace any that the copy has from there.
#[derive(Serialize, Deserialize)]
pub struct LogSuffix<T> {
    pub first_index: usize,
    pub entries: Vec<T>,
}

impl<T: Clone> LogSuffix<T> {
    /// Takes entries while `remaining_size` is positive, and subtracts their sizes from it.
    pub fn new(
        log: &[T],
        first_index: usize,
        remaining_size: &mut usize,
        get_size: impl Fn(&T) -> usize,
    ) -> Self {
        let entries = log[first_index..].iter().take_while(|entry| {
            std::mem::replace(
                remaining_size,
                remaining_size.saturating_sub(get_size(entry)),
            ) > 0
        });
        Self {
            first_index,
            entries: entries.cloned().collect(),
        }
    }

    pub fn get_end_index(&self) -> usize {
        self.first_index + self.entries.len()
    }

    /// Fails if a copy of `length` entries would have a gap before the suffix.
    pub fn check_continuity(&self, length: usize) -> Result<(), String> {
        match self.first_index {
            index if index <= length => Ok(()),
            index => Err(format!(
                "a log of {length} entries continues at index {index}"
            )),
        }
    }
}
