//! The writes of finished transactions, which an executor frees with the next batch of commits.
//!
//! Executors have allocated their records, so each would miss the cache of the writer's processor.

use std::cell::RefCell;
use std::sync::Arc;

use tenure_transaction::{RowWrite, WriteBuffer};

/// No account counts this memory.
const MAX_SIZE: usize = 1 << 20;

#[derive(Default)]
pub struct Garbage {
    buffers: Vec<WriteBuffer>,
    changes: Vec<Arc<Vec<RowWrite>>>,
    size: usize,
}

/// It is `None` until the first [`Self::take_garbage`], and again once no executor has come in time.
#[derive(Default)]
pub struct GarbageList(RefCell<Option<Garbage>>);

impl GarbageList {
    fn try_add(&self, size: usize, add: impl FnOnce(&mut Garbage)) {
        let mut state = self.0.borrow_mut();
        if let Some(garbage) = state.as_mut() {
            garbage.size += size;
            match garbage.size <= MAX_SIZE {
                true => add(garbage),
                false => *state = None,
            }
        }
    }

    /// It may leave `buffer` to the caller.
    pub fn try_take_buffer(&self, buffer: &mut WriteBuffer) {
        if !buffer.is_empty() {
            self.try_add(buffer.get_size(), |it| {
                it.buffers.push(std::mem::take(buffer))
            });
        }
    }

    /// `size` is that of their buffer.
    pub fn add_changes(&self, changes: Arc<Vec<RowWrite>>, size: usize) {
        self.try_add(size, |it| it.changes.push(changes));
    }

    pub fn take_garbage(&self) -> Option<Garbage> {
        self.0.replace(Some(Garbage::default()))
    }

    pub fn clear(&self) {
        self.0.take();
    }
}
