//! A first-in, first-out list that stores each event in a few bytes.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct StoredEvent<'a> {
    pub handler: u32,
    /// The version of the child that the event checks, or 0 if no later write can supersede it.
    pub row_version: u64,
    pub record: &'a [u8],
}

/// Two buffers take turns, so the memory is that of the two largest levels of a cascade.
#[derive(Default)]
pub(super) struct EventList {
    front: Vec<u8>,
    current_offset: usize,
    next_offset: usize,
    back: Vec<u8>,
}

impl EventList {
    /// Returns by how many bytes the list's memory has grown.
    pub fn push(&mut self, event: StoredEvent<'_>) -> usize {
        append_encoded(&mut self.back, &event)
    }

    pub fn is_empty(&self) -> bool {
        self.next_offset == self.front.len() && self.back.is_empty()
    }

    /// Removes the first event, which becomes the current one.
    pub fn pop(&mut self) -> Option<StoredEvent<'_>> {
        if self.is_empty() {
            return None;
        } else if self.next_offset == self.front.len() {
            self.front.clear();
            std::mem::swap(&mut self.front, &mut self.back);
            self.next_offset = 0;
        }
        self.current_offset = self.next_offset;
        let (event, rest) = take_encoded(&self.front[self.current_offset..]);
        self.next_offset = self.front.len() - rest.len();
        Some(event)
    }

    /// Returns the events that have not been removed.
    pub fn iter_events(&self) -> impl Iterator<Item = StoredEvent<'_>> {
        [&self.front[self.next_offset..], &self.back]
            .into_iter()
            .flat_map(|mut rest| {
                std::iter::from_fn(move || {
                    let event;
                    (event, rest) = (!rest.is_empty()).then(|| take_encoded(rest))?;
                    Some(event)
                })
            })
    }

    /// Returns the last result of [`Self::pop`] again.
    pub fn get_current(&self) -> StoredEvent<'_> {
        take_encoded(&self.front[self.current_offset..]).0
    }
}

/// Returns by how many bytes the capacity of `buffer` has grown.
pub(super) fn append_encoded(buffer: &mut Vec<u8>, value: &impl Serialize) -> usize {
    let old_capacity = buffer.capacity();
    postcard::to_extend(value, buffer).expect("a vector can grow");
    buffer.capacity() - old_capacity
}

fn take_encoded(bytes: &[u8]) -> (StoredEvent<'_>, &[u8]) {
    postcard::take_from_bytes(bytes).expect("the list has encoded the event")
}
