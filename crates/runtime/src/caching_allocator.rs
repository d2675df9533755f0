//! The process's allocator: mimalloc behind a small stack of freed blocks for each size and thread.
//!
//! mimalloc hands out all free blocks of one of its pages before it reuses a freed one. A request's
//! short-lived blocks therefore cycle through megabytes, and each allocation misses the processor's
//! cache and evicts a database page from it. A stack returns the block that was freed last.
//!
//! A thread that frees what another allocates fills its stack, and the other empties its own. They exchange batches of
//! blocks through a shared depot. mimalloc would link each block into a list, at a cache miss on both threads.
//! `journal/decisions/engine/allocator.md` has the measurements.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{ptr, thread};

use mimalloc::MiMalloc;

use crate::locality::prefetch_line;

/// Half of mimalloc's own delay, so that no other thread finds a purge due.
const PURGE_INTERVAL: Duration = Duration::from_secs(2);
const ALIGNMENT: usize = 8;
/// Enough for a page of SQLite's cache with its header, and for the future of a request.
const MAX_BLOCK_SIZE: usize = 8192;
const CLASS_COUNT: usize = CLASS_SIZES.len();
/// These are sizes of mimalloc's own blocks, so rounding up to them wastes nothing more.
const CLASS_SIZES: [usize; 32] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024,
    1280, 1536, 1792, 2048, 2560, 3072, 3584, 4096, 5120, 6144, 7168, 8192,
];
/// The class of each size, in units of the smallest.
const CLASSES: [u8; MAX_BLOCK_SIZE / CLASS_SIZES[0] + 1] = {
    let (mut classes, mut index, mut class) = ([0; _], 0, 0);
    while index < classes.len() {
        class += (index * CLASS_SIZES[0] > CLASS_SIZES[class]) as usize;
        classes[index] = class as u8;
        index += 1;
    }
    classes
};
/// For each class, which bounds a thread's stacks to 2.8 MiB.
const MAX_STACK_BYTES: usize = 128 << 10;
/// Not a power of 2, so that the stacks use different sets of the processor's cache.
const MAX_STACK_LENGTH: usize = 264;
const STACK_CAPACITIES: [usize; CLASS_COUNT] = {
    let (mut capacities, mut class) = ([MAX_STACK_LENGTH; _], 0);
    while class < CLASS_COUNT {
        if MAX_STACK_BYTES / CLASS_SIZES[class] < MAX_STACK_LENGTH {
            capacities[class] = MAX_STACK_BYTES / CLASS_SIZES[class];
        }
        class += 1;
    }
    capacities
};
/// A depot holds this many batches, each a quarter of a full stack. That bounds all depots to 11 MiB.
const MAX_DEPOT_BATCH_COUNT: usize = 16;
const MAX_BATCH_LENGTH: usize = MAX_STACK_LENGTH / 4;

/// The unused blocks of one class that any thread may take. No thread waits for it.
#[repr(align(128))]
struct Depot {
    /// It changes only while `batches` is locked.
    batch_count: AtomicUsize,
    batches: Mutex<[Batch; MAX_DEPOT_BATCH_COUNT]>,
}

struct Batch([*mut u8; MAX_BATCH_LENGTH]);

// SAFETY: any thread may use or free an unused block.
unsafe impl Send for Batch {}

static DEPOTS: [Depot; CLASS_COUNT] = [const {
    Depot {
        batch_count: AtomicUsize::new(0),
        batches: Mutex::new([const { Batch([ptr::null_mut(); _]) }; _]),
    }
}; _];

/// It does not link the blocks through their first bytes, since those are often not in the processor's cache.
struct Stacks {
    lengths: [Cell<u16>; CLASS_COUNT],
    blocks: [[Cell<*mut u8>; MAX_STACK_LENGTH]; CLASS_COUNT],
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            lengths: [const { Cell::new(0) }; _],
            blocks: [const { [const { Cell::new(ptr::null_mut()) }; _] }; _],
        }
    };
}

impl Stacks {
    #[inline]
    fn pop_block(&self, class: usize) -> Option<*mut u8> {
        if self.lengths[class].get() == 0 {
            self.take_batch(class)?;
        }
        self.pop_local_block(class)
    }

    #[inline]
    fn pop_local_block(&self, class: usize) -> Option<*mut u8> {
        let index = self.lengths[class].get().checked_sub(1)?;
        self.lengths[class].set(index);
        Some(self.blocks[class][usize::from(index)].get())
    }

    /// Returns false if the stack and the depot are full. `block` must be an unused block of `class`.
    #[inline]
    unsafe fn push_block(&self, class: usize, block: *mut u8) -> bool {
        let length = usize::from(self.lengths[class].get());
        let has_room = length < STACK_CAPACITIES[class] || self.give_batch(class).is_some();
        if has_room {
            self.blocks[class][usize::from(self.lengths[class].get())].set(block);
            self.lengths[class].update(|length| length + 1);
        }
        has_room
    }

    /// Fills the empty stack of `class` from its depot.
    #[inline(never)]
    fn take_batch(&self, class: usize) -> Option<()> {
        let (depot, length) = (&DEPOTS[class], STACK_CAPACITIES[class] / 4);
        depot.batch_count.load(Relaxed).checked_sub(1)?;
        let batches = depot.batches.try_lock().ok()?;
        let index = depot.batch_count.load(Relaxed).checked_sub(1)?;
        for (slot, block) in self.blocks[class].iter().zip(&batches[index].0[..length]) {
            slot.set(*block);
        }
        depot.batch_count.store(index, Relaxed);
        drop(batches);
        (self.blocks[class][..length].iter().rev()).for_each(|it| prefetch_line(it.get().cast()));
        self.lengths[class].set(length as u16);
        Some(())
    }

    /// Moves the top of the full stack of `class` to its depot.
    #[inline(never)]
    fn give_batch(&self, class: usize) -> Option<()> {
        let (depot, capacity) = (&DEPOTS[class], STACK_CAPACITIES[class]);
        (depot.batch_count.load(Relaxed) < MAX_DEPOT_BATCH_COUNT).then_some(())?;
        let mut batches = depot.batches.try_lock().ok()?;
        let (index, remaining_length) = (depot.batch_count.load(Relaxed), capacity - capacity / 4);
        let blocks = &self.blocks[class][remaining_length..capacity];
        for (slot, block) in batches.get_mut(index)?.0.iter_mut().zip(blocks) {
            *slot = block.get();
        }
        depot.batch_count.store(index + 1, Relaxed);
        self.lengths[class].set(remaining_length as u16);
        Some(())
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in 0..CLASS_COUNT {
            while let Some(block) = self.pop_local_block(class) {
                // SAFETY: every block of a class was allocated with this layout.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
        }
    }
}

#[inline]
fn find_class(size: usize, alignment: usize) -> Option<usize> {
    (size <= MAX_BLOCK_SIZE && alignment <= ALIGNMENT)
        .then(|| CLASSES[size.div_ceil(CLASS_SIZES[0])].into())
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    Layout::from_size_align(CLASS_SIZES[class], ALIGNMENT).expect("the alignment is a power of 2")
}

pub struct CachingAllocator;

impl CachingAllocator {
    /// Starts a thread that returns freed memory to the operating system. mimalloc otherwise does that
    /// inside some thread's allocation or free, which takes over 100 ms for a gigabyte.
    pub fn start_purge_thread() -> std::io::Result<()> {
        let purge_periodically = || {
            loop {
                thread::sleep(PURGE_INTERVAL);
                mimalloc::collect(true);
            }
        };
        (thread::Builder::new()
            .name("purge".into())
            .spawn(purge_periodically))
        .map(drop)
    }
}

// SAFETY: a layout always maps to the same class, whose blocks are large and aligned enough for it.
// `thread_local!` never calls the global allocator, and is bypassed once the thread is exiting.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = find_class(layout.size(), layout.align()) else {
            return unsafe { MiMalloc.alloc(layout) };
        };
        match STACKS.try_with(|stacks| stacks.pop_block(class)) {
            Ok(Some(block)) => block,
            _ => unsafe { MiMalloc.alloc(get_class_layout(class)) },
        }
    }

    /// mimalloc knows which memory is zero already, and then does not touch it.
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout.size(), layout.align());
        unsafe { MiMalloc.alloc_zeroed(class.map_or(layout, get_class_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = find_class(layout.size(), layout.align()) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        if STACKS.try_with(|stacks| unsafe { stacks.push_block(class, block) }) != Ok(true) {
            unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let alignment = layout.align();
        match [layout.size(), size].map(|size| find_class(size, alignment)) {
            [None, None] => unsafe { MiMalloc.realloc(block, layout, size) },
            [old_class, new_class] if old_class == new_class => block,
            _ => unsafe {
                let new_block = self.alloc(Layout::from_size_align_unchecked(size, alignment));
                if !new_block.is_null() {
                    new_block.copy_from_nonoverlapping(block, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_size_gets_the_smallest_class_that_holds_it() {
        for size in 1..=MAX_BLOCK_SIZE + 1 {
            let expected = CLASS_SIZES.iter().position(|other| *other >= size);
            assert_eq!(find_class(size, ALIGNMENT), expected);
            assert_eq!(find_class(size, 2 * ALIGNMENT), None);
        }
    }

    #[test]
    fn last_freed_block_is_reused_and_the_stack_and_depot_are_bounded() {
        // No other test uses this class.
        let layout = Layout::new::<[u8; 7168]>();
        let blocks = [(); 100].map(|()| unsafe { CachingAllocator.alloc(layout) });
        for block in blocks {
            unsafe { CachingAllocator.dealloc(block, layout) };
        }
        let block = unsafe { CachingAllocator.alloc(layout) };
        assert_eq!(block, blocks[18 + MAX_DEPOT_BATCH_COUNT * 4 - 1]);
        unsafe { CachingAllocator.dealloc(block, layout) };
    }

    #[test]
    fn blocks_return_from_the_consumer_to_the_producer_and_have_one_user_at_a_time() {
        struct Block(*mut u64);
        unsafe impl Send for Block {}
        let layout = Layout::new::<[u64; 12]>();
        let (sender, blocks) = std::sync::mpsc::sync_channel::<Block>(100);
        let consumer = thread::spawn(move || {
            for (index, block) in blocks.iter().enumerate() {
                assert_eq!(unsafe { block.0.read() }, index as u64);
                unsafe { block.0.write(u64::MAX) };
                unsafe { CachingAllocator.dealloc(block.0.cast(), layout) };
            }
        });
        let mut returned_count = 0;
        for index in 0..100_000 {
            let class = find_class(layout.size(), layout.align()).unwrap();
            let returned = STACKS.with(|stacks| stacks.pop_block(class));
            let block = returned.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) });
            if returned.is_some() {
                assert_eq!(unsafe { block.cast::<u64>().read() }, u64::MAX);
                returned_count += 1;
            }
            unsafe { block.cast::<u64>().write(index) };
            sender.send(Block(block.cast())).unwrap();
        }
        drop(sender);
        consumer.join().unwrap();
        assert!(returned_count > 50_000, "{returned_count}");
    }

    #[test]
    fn resizing_keeps_the_contents() {
        let mut layout = Layout::new::<u8>();
        let mut block = unsafe { CachingAllocator.alloc_zeroed(layout) };
        let mut byte = 0;
        for size in [
            9,
            16,
            17,
            MAX_BLOCK_SIZE,
            MAX_BLOCK_SIZE + 1,
            100_000,
            4000,
            20,
            1,
        ] {
            block = unsafe { CachingAllocator.realloc(block, layout, size) };
            let kept = unsafe { std::slice::from_raw_parts(block, layout.size().min(size)) };
            assert!(kept.iter().all(|other| *other == byte));
            byte += 1;
            unsafe { block.write_bytes(byte, size) };
            layout = Layout::array::<u8>(size).unwrap();
        }
        unsafe { CachingAllocator.dealloc(block, layout) };
    }
}
