//! A coroutine's stack: much address space, of which only the touched pages take memory.
//!
//! It is mapped as a stack, so the kernel neither counts it against `RLIMIT_DATA` nor backs it with
//! huge pages.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::{io, ptr};

use corosensei::stack::{Stack, StackPointer};
use rustix::mm::{
    Advice, MapFlags, MprotectFlags, ProtFlags, madvise, mmap_anonymous, mprotect, munmap,
};

pub const STACK_SIZE: usize = 32 << 20;
/// A multiple of every page size.
const GUARD_SIZE: usize = 64 << 10;

pub struct CoroutineStack {
    mapping: *mut c_void,
}

impl CoroutineStack {
    pub fn allocate() -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::PRIVATE | MapFlags::STACK | MapFlags::GROWSDOWN;
        // SAFETY: the kernel chooses the address, and only the new mapping is protected.
        unsafe {
            let stack = Self {
                mapping: mmap_anonymous(ptr::null_mut(), STACK_SIZE, protection, flags)?,
            };
            mprotect(stack.mapping, GUARD_SIZE, MprotectFlags::empty())?;
            Ok(stack)
        }
    }
}

/// Frees the pages beyond `depth` of the stack at `base`.
///
/// # Safety
///
/// `base` is that of a live [`CoroutineStack`], on which no frame but this call's is deeper than `depth`.
pub unsafe fn release_pages(base: usize, depth: usize) {
    let kept_size = depth.next_multiple_of(GUARD_SIZE) + GUARD_SIZE;
    let start = ptr::with_exposed_provenance_mut(base - STACK_SIZE);
    let _ = unsafe {
        madvise(
            start,
            STACK_SIZE.saturating_sub(kept_size),
            Advice::LinuxDontNeed,
        )
    };
}

// SAFETY: both ends are aligned to a page, and the lowest pages are a guard.
unsafe impl Stack for CoroutineStack {
    fn base(&self) -> StackPointer {
        self.limit().saturating_add(STACK_SIZE)
    }

    fn limit(&self) -> StackPointer {
        StackPointer::new(self.mapping.expose_provenance()).expect("no mapping is at address 0")
    }
}

impl Drop for CoroutineStack {
    fn drop(&mut self) {
        // SAFETY: a coroutine owns its stack, so none is running on this one.
        let _ = unsafe { munmap(self.mapping, STACK_SIZE) };
    }
}
