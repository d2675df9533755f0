//! Counts the heap's bytes for the process and for each thread, which Rust's allocator cannot limit.
//!
//! The counts give the size of a cached object, and stop a statement whose memory no reservation covers.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

/// A thread updates [`PROCESS_BYTES`] when its own count has changed by this much.
const PUBLICATION_STEP: usize = 256 << 10;

static PROCESS_BYTES: AtomicIsize = AtomicIsize::new(0);

struct ThreadCounts {
    /// What the thread has allocated, less what it has freed.
    bytes: Cell<isize>,
    published_bytes: Cell<isize>,
    peak_bytes: Cell<isize>,
    /// Zero except while the thread's [`ExitGuard`] lives.
    publication_step: Cell<usize>,
    has_grown: Cell<bool>,
}

/// Publishes the last change of a thread, which would otherwise stay in the process's count for ever.
struct ExitGuard;

thread_local! {
    static COUNTS: ThreadCounts = const {
        ThreadCounts {
            bytes: Cell::new(0),
            published_bytes: Cell::new(0),
            peak_bytes: Cell::new(0),
            publication_step: Cell::new(0),
            has_grown: Cell::new(false),
        }
    };
    static EXIT_GUARD: ExitGuard = const { ExitGuard };
}

impl ThreadCounts {
    #[cold]
    fn publish_change(&self) {
        let bytes = self.bytes.get();
        let change = bytes - self.published_bytes.replace(bytes);
        PROCESS_BYTES.fetch_add(change, Relaxed);
        self.peak_bytes.update(|peak| peak.max(bytes));
        self.has_grown.update(|has_grown| has_grown || change > 0);
        (self.publication_step).set(EXIT_GUARD.try_with(|_| PUBLICATION_STEP).unwrap_or(0));
    }
}

impl Drop for ExitGuard {
    fn drop(&mut self) {
        COUNTS.with(ThreadCounts::publish_change);
    }
}

#[inline]
fn count_change(old_size: usize, new_size: usize) {
    COUNTS.with(|counts| {
        let bytes = counts.bytes.get() + new_size.cast_signed() - old_size.cast_signed();
        counts.bytes.set(bytes);
        if bytes.abs_diff(counts.published_bytes.get()) >= counts.publication_step.get() {
            counts.publish_change();
        }
    });
}

pub fn get_process_heap_bytes() -> usize {
    PROCESS_BYTES.load(Relaxed).try_into().unwrap_or(0)
}

/// Only the difference of two results has a meaning.
#[inline]
pub fn get_thread_heap_bytes() -> isize {
    COUNTS.with(|counts| counts.bytes.get())
}

/// Returns whether the thread's count has risen by a step since the last call.
#[inline]
pub fn take_heap_growth() -> bool {
    COUNTS.with(|counts| counts.has_grown.take())
}

/// Returns the output of `future`, and the largest growth of the thread's count while it ran.
pub async fn measure_peak_memory<T>(future: impl Future<Output = T>) -> (T, usize) {
    let initial_bytes = get_thread_heap_bytes();
    COUNTS.with(|counts| counts.peak_bytes.set(initial_bytes));
    let output = future.await;
    let peak_bytes = COUNTS.with(|counts| counts.peak_bytes.get());
    (output, peak_bytes.abs_diff(initial_bytes))
}

/// Unless it is the global allocator, all counts are zero.
pub struct CountingAllocator<A>(pub A);

// SAFETY: each call goes to the inner allocator unchanged. `thread_local!` never calls the global allocator.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CountingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count_block(unsafe { self.0.alloc(layout) }, 0, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count_block(unsafe { self.0.alloc_zeroed(layout) }, 0, layout.size())
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count_change(layout.size(), 0);
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let block = unsafe { self.0.realloc(block, layout, size) };
        count_block(block, layout.size(), size)
    }
}

/// Returns `block`, which is null if the allocation has failed.
#[inline]
fn count_block(block: *mut u8, old_size: usize, new_size: usize) -> *mut u8 {
    if !block.is_null() {
        count_change(old_size, new_size);
    }
    block
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_of_threads_that_have_exited_stay_counted() {
        let initial_bytes = PROCESS_BYTES.load(Relaxed);
        for (old_size, new_size, expected_bytes) in [(0, 10, 1000), (10, 0, 0)] {
            let count_changes = move || (0..100).for_each(|_| count_change(old_size, new_size));
            std::thread::spawn(count_changes).join().unwrap();
            assert_eq!(PROCESS_BYTES.load(Relaxed) - initial_bytes, expected_bytes);
        }
    }
}
