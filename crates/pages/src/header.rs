//! The fields of SQLite's file header, at the start of page 1, that the engine interprets.

use std::ops::Range;

use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber};
use tenure_sql::schema::FormRecord;

pub const HEADER_PAGE: PageNumber = 1;

/// The change counter, the page count and the free list's head and length. SQLite reads exactly this
/// range at the start of a transaction, and keeps its own page cache if it is unchanged.
pub const COUNTERS: Range<usize> = 24..40;

/// Holds [`FormRecord::tag`] instead of SQLite's version number. Every commit of SQLite or of an earlier release
/// overwrites this field. That voids the record, as it must, since they can write other forms.
pub const STORED_FORMS_FIELD: Range<usize> = 96..100;
/// Reserved bytes, which SQLite ignores. They hold [`FormRecord::entries`].
const FORM_ENTRIES_FIELD: Range<usize> = 72..92;

/// The change counter, and the [`FormRecord`] around its copy. Both counters must be equal for SQLite to trust the
/// page count.
const PRESERVED_FIELDS: [Range<usize>; 2] =
    [24..28, FORM_ENTRIES_FIELD.start..STORED_FORMS_FIELD.end];

/// The file header is followed by that of a B-tree page, and that by a pointer to each cell.
const MAX_HEADERS_SIZE: usize = 100 + 12;
const CELL_COUNT_OFFSET: usize = 100 + 3;
const CONTENT_START_OFFSET: usize = 100 + 5;

/// Undoes the increment that SQLite makes at every commit, which would put page 1 in every record.
/// The VFS tells SQLite when its cache is stale, so nothing depends on the counter. Also keeps the [`FormRecord`].
pub fn restore_change_counter(previous: &Page, current: &mut Page) {
    for range in PRESERVED_FIELDS {
        current[range.clone()].copy_from_slice(&previous[range]);
    }
}

/// Marks a change counter that holds an OID floor. SQLite's own would take two billion commits to reach it.
const OID_FLOOR_FLAG: u32 = 1 << 31;
/// The change counter and its copy.
const OID_FLOOR_OFFSETS: [usize; 2] = [24, 92];

/// Returns the first OID that no transaction has shown to a client, or 0 if the schema has all those.
pub fn read_oid_floor(header: &Page) -> u32 {
    let counter = u32::from_be_bytes(std::array::from_fn(|it| header[OID_FLOOR_OFFSETS[0] + it]));
    counter.saturating_sub(OID_FLOOR_FLAG)
}

pub fn write_oid_floor(header: &mut Page, first_oid: u32) {
    for offset in OID_FLOOR_OFFSETS {
        header[offset..][..4].copy_from_slice(&(first_oid | OID_FLOOR_FLAG).to_be_bytes());
    }
}

pub fn read_form_record(header: &[u8]) -> FormRecord {
    let mut record = FormRecord::default();
    record.tag.copy_from_slice(&header[STORED_FORMS_FIELD]);
    record.entries.copy_from_slice(&header[FORM_ENTRIES_FIELD]);
    record
}

pub fn write_form_record(header: &mut [u8], record: FormRecord) {
    header[STORED_FORMS_FIELD].copy_from_slice(&record.tag);
    header[FORM_ENTRIES_FIELD].copy_from_slice(&record.entries);
}

/// Returns whether two versions of page 1 differ at most in [`PRESERVED_FIELDS`] and their unallocated
/// space. That is most of the page in a small schema, and would be 4 KiB of cold memory in each commit.
pub fn is_equivalent(previous: &Page, current: &Page) -> bool {
    let read_field = |offset| u16::from_be_bytes([current[offset], current[offset + 1]]);
    let pointers_end = MAX_HEADERS_SIZE + 2 * usize::from(read_field(CELL_COUNT_OFFSET));
    // A leaf has a shorter header, so the content of a full one starts before `pointers_end`.
    let content_start = usize::from(read_field(CONTENT_START_OFFSET)).max(pointers_end);
    let [counter, copy] = PRESERVED_FIELDS;
    let ranges = [
        0..counter.start,
        counter.end..copy.start,
        copy.end..pointers_end,
        content_start..PAGE_SIZE,
    ];
    (pointers_end..=PAGE_SIZE).contains(&content_start)
        && ranges
            .into_iter()
            .all(|range| previous[range.clone()] == current[range])
}

/// Returns whether two versions of page 1 differ in more than [`COUNTERS`]. Every schema change does,
/// since it increments the schema cookie.
pub fn has_schema_change(previous: &Page, current: &Page) -> bool {
    let [_, copy] = PRESERVED_FIELDS;
    [
        0..COUNTERS.start,
        COUNTERS.end..copy.start,
        copy.end..PAGE_SIZE,
    ]
    .into_iter()
    .any(|range| previous[range.clone()] != current[range])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_counter_of_a_full_leaf_is_ignored() {
        let mut page = [0; PAGE_SIZE];
        page[CELL_COUNT_OFFSET..][..2].copy_from_slice(&3_u16.to_be_bytes());
        page[CONTENT_START_OFFSET..][..2].copy_from_slice(&114_u16.to_be_bytes());
        for (offset, expected) in [(24, true), (114, false), (200, false)] {
            let mut changed_page = page;
            changed_page[offset] ^= 0xFF;
            assert_eq!(is_equivalent(&page, &changed_page), expected, "{offset}");
        }
    }

    #[test]
    fn only_change_counters_and_unallocated_bytes_are_ignored() {
        let mut page = [0; PAGE_SIZE];
        page[CELL_COUNT_OFFSET..][..2].copy_from_slice(&3_u16.to_be_bytes());
        page[CONTENT_START_OFFSET..][..2].copy_from_slice(&4000_u16.to_be_bytes());
        for offset in 0..PAGE_SIZE {
            let mut changed_page = page;
            changed_page[offset] ^= 0xFF;
            let expected = [24..28, 72..100, 118..4000]
                .iter()
                .any(|it| it.contains(&offset));
            assert_eq!(is_equivalent(&page, &changed_page), expected, "{offset}");
        }
    }
}
