//! Moves the heap to huge pages in the background.
//!
//! In a virtual machine, the first access to a new 2 MiB page can take 6 to 18 ms. So the process faults
//! in only small pages. This thread has the kernel collapse each well-used region, which stalls only
//! the threads that use that region, once and for about a sixth as long.
//! `journal/huge-pages.md` has the measurements.

#![allow(unsafe_code)]

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;
use std::{fs, io, ptr, thread};

use nix::errno::Errno;
use nix::libc;
use nix::sys::prctl::set_thp_disable;

const HUGE_PAGE_SIZE: usize = 2 << 20;
const SMALL_PAGE_SIZE: usize = 4 << 10;
const SMALL_PAGE_COUNT: usize = HUGE_PAGE_SIZE / SMALL_PAGE_SIZE;
/// A region with fewer resident pages would grow too much.
const MIN_RESIDENT_PAGE_COUNT: usize = SMALL_PAGE_COUNT / 2;
/// Only mimalloc's arenas are this large.
const MIN_ARENA_SIZE: usize = 256 << 20;
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// An access to a region waits while the kernel copies it.
const COLLAPSE_INTERVAL: Duration = Duration::from_millis(20);
/// Not in `libc` for every target.
const MADV_COLLAPSE: libc::c_int = 25;

/// The process must have disabled huge pages. The thread ends if the system cannot collapse them.
pub fn start_huge_page_thread() -> io::Result<()> {
    let modes = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?;
    if modes.contains("[never]") || rustix::param::page_size() != SMALL_PAGE_SIZE {
        return Ok(());
    }
    let builder = thread::Builder::new().name("huge-pages".into());
    builder.spawn(collapse_periodically).map(drop)
}

fn collapse_periodically() -> io::Result<()> {
    let mut collapsed_regions = HashSet::new();
    loop {
        thread::sleep(SCAN_INTERVAL);
        let maps = fs::read_to_string("/proc/self/maps")?;
        let arenas = Vec::from_iter(maps.lines().filter_map(parse_arena));
        for arena in &arenas {
            // `collapse_region` enables huge pages for the process, which must not affect other faults.
            let _ = advise_kernel(arena, libc::MADV_NOHUGEPAGE);
        }
        for region in arenas.into_iter().flat_map(iter_regions) {
            if count_resident_pages(region) < MIN_RESIDENT_PAGE_COUNT {
                collapsed_regions.remove(&region);
            } else if !collapsed_regions.contains(&region) {
                match collapse_region(region) {
                    Ok(()) => drop(collapsed_regions.insert(region)),
                    Err(error)
                        if error.kind() == io::ErrorKind::InvalidInput
                            && collapsed_regions.is_empty() =>
                    {
                        return Err(error);
                    }
                    Err(error) if error.kind() == io::ErrorKind::OutOfMemory => break,
                    Err(_) => {}
                }
                thread::sleep(COLLAPSE_INTERVAL);
            }
        }
    }
}

/// Returns the addresses of a line of `/proc/self/maps`, if it describes an arena.
fn parse_arena(line: &str) -> Option<Range<usize>> {
    let [addresses, "rw-p", _, _, "0", ..] = line.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    let (start, end) = addresses.split_once('-')?;
    let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
    (range.len() >= MIN_ARENA_SIZE).then_some(range)
}

fn iter_regions(arena: Range<usize>) -> impl Iterator<Item = usize> {
    (arena.start.div_ceil(HUGE_PAGE_SIZE)..arena.end / HUGE_PAGE_SIZE)
        .map(|index| index * HUGE_PAGE_SIZE)
}

fn count_resident_pages(region: usize) -> usize {
    let mut flags = [0_u8; SMALL_PAGE_COUNT];
    // SAFETY: `flags` has a byte for each page. The call fails without effect for an unmapped region.
    unsafe {
        libc::mincore(
            ptr::without_provenance_mut(region),
            HUGE_PAGE_SIZE,
            flags.as_mut_ptr(),
        )
    };
    flags.iter().filter(|flag| *flag & 1 == 1).count()
}

fn collapse_region(start: usize) -> io::Result<()> {
    let region = start..start + HUGE_PAGE_SIZE;
    set_thp_disable(false)?;
    let result = advise_kernel(&region, libc::MADV_HUGEPAGE)
        .and_then(|()| advise_kernel(&region, MADV_COLLAPSE));
    set_thp_disable(true)?;
    result.and(advise_kernel(&region, libc::MADV_NOHUGEPAGE))
}

/// `advice` must be about huge pages.
fn advise_kernel(range: &Range<usize>, advice: libc::c_int) -> io::Result<()> {
    // SAFETY: such advice changes no contents, and fails for an unmapped range.
    let code = unsafe {
        libc::madvise(
            ptr::without_provenance_mut(range.start),
            range.len(),
            advice,
        )
    };
    Ok(Errno::result(code).map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_regions_of_large_anonymous_mappings_are_listed() {
        let list_regions =
            |line| Vec::from_iter(parse_arena(line).into_iter().flat_map(iter_regions));
        let regions = list_regions("40001000-80001000 rw-p 00000000 00:00 0    [anon:mimalloc]");
        assert_eq!((regions[0], regions.len()), (0x4020_0000, 511));
        for line in [
            "40000000-80000000 rw-p 00000000 fe:01 77    /data/file",
            "40000000-80000000 ---p 00000000 00:00 0",
            "40000000-42000000 rw-p 00000000 00:00 0",
        ] {
            assert!(list_regions(line).is_empty(), "{line}");
        }
    }
}
