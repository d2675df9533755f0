//! Writes a growing file to its disk in small requests, since the syncs of an acceptor on that disk queue
//! behind them. The kernel would write gigabytes of dirty pages at once.

#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::AsRawFd;

/// A smaller file is usually deleted before the kernel writes it.
const MIN_WRITEBACK_OFFSET: u64 = 256 << 20;
const MAX_WRITEBACK_SIZE: u64 = 512 << 10;

/// Follows the append of `size` bytes at `offset`, and waits for earlier ones. It reports no error, so reads
/// must verify their data.
pub fn start_writeback(file: &File, offset: u64, size: usize) {
    if offset < MIN_WRITEBACK_OFFSET {
        return;
    }
    for (offset, flags) in [
        (
            offset - MAX_WRITEBACK_SIZE,
            libc::SYNC_FILE_RANGE_WAIT_BEFORE,
        ),
        (offset, libc::SYNC_FILE_RANGE_WRITE),
    ] {
        // SAFETY: the descriptor is open, and the call takes no pointer.
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, size as _, flags) };
    }
}
