//! Avoids misses in the processor's cache on the path of each request.

#![allow(unsafe_code)]

use std::pin::Pin;

const CACHE_LINE_SIZE: usize = 64;

/// Starts to load `value` into the processor's cache, without waiting for it.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    iter_lines(std::ptr::from_ref(value).cast(), size_of_val(value)).for_each(prefetch_line);
}

/// Like [`prefetch_value`], and also takes `value` out of the caches of the other cores.
#[inline]
pub fn prefetch_for_write<T: ?Sized>(value: &T) {
    prefetch_range_for_write(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Like [`prefetch_for_write`]. `address` need not be valid.
#[inline]
pub fn prefetch_address_for_write<T>(address: *const T) {
    prefetch_range_for_write(address.cast(), size_of::<T>());
}

#[inline]
fn prefetch_range_for_write(start: *const i8, size: usize) {
    for address in iter_lines(start, size) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: The instruction faults at no address, and a processor that lacks it ignores it.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
        #[cfg(not(target_arch = "x86_64"))]
        prefetch_line(address);
    }
}

#[inline]
fn iter_lines(start: *const i8, size: usize) -> impl Iterator<Item = *const i8> {
    let first_line = start.map_addr(|address| address & !(CACHE_LINE_SIZE - 1));
    let size = start.addr() % CACHE_LINE_SIZE + size;
    ((0..size).step_by(CACHE_LINE_SIZE)).map(move |offset| first_line.wrapping_add(offset))
}

#[cfg(target_arch = "x86_64")]
#[inline]
pub(crate) fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: Every x86-64 processor has the instruction, and it faults at no address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
pub(crate) fn prefetch_line(_address: *const i8) {}

/// Like `Box::pin(create_future())`, which copies the whole future from the stack although it is mostly uninitialized.
#[inline]
pub fn pin_in_place<F: Future>(create_future: impl FnOnce() -> F) -> Pin<Box<F>> {
    let allocation = Box::new_uninit();
    Box::into_pin(Box::write(allocation, create_future()))
}
