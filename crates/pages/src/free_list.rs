//! Edits SQLite's free list outside SQLite, for a commit whose parts several connections write.
//!
//! Page 1 has the number of the first *trunk* page. A trunk has the number of the next one, and those of *leaves*,
//! whose contents mean nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tenure_protocol::page::{PAGE_SIZE, Page, PageNumber, ZERO_PAGE};
use tenure_protocol::{SqlError, SqlState};

use crate::header::HEADER_PAGE;
use crate::stamped_page::{StampedPage, copy_page};

const RESERVED_SIZE_OFFSET: usize = 20;
const PAGE_COUNT_OFFSET: usize = 28;
const FIRST_TRUNK_OFFSET: usize = 32;
const FREE_COUNT_OFFSET: usize = 36;
/// The field is zero unless the file has `auto_vacuum`.
const LARGEST_ROOT_OFFSET: usize = 52;
const NEXT_TRUNK_OFFSET: usize = 0;
const LEAF_COUNT_OFFSET: usize = 4;
const LEAVES_OFFSET: usize = 8;
/// SQLite adds no leaf to a trunk with this many, although it reads six more.
const MAX_LEAF_COUNT: usize = PAGE_SIZE / 4 - 8;
/// SQLite never uses the page that has the byte at 1 GiB.
const LOCK_PAGE: PageNumber = (1 << 30) / PAGE_SIZE as u32 + 1;

/// Returns a page of the version on which the list is based.
pub(crate) type ReadPage<'a> = &'a dyn Fn(PageNumber) -> Result<StampedPage, SqlError>;

/// After an error it must be dropped.
pub(crate) struct FreeList {
    header: Box<Page>,
    /// The changed trunks, and the new pages that are free.
    pages: BTreeMap<PageNumber, Box<Page>>,
    base_page_count: u32,
    page_count: u32,
}

fn read_field(page: &Page, offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| page[offset + index]))
}

fn write_field(page: &mut Page, offset: usize, value: u32) {
    page[offset..][..4].copy_from_slice(&value.to_be_bytes());
}

fn create_corruption_error(number: PageNumber) -> SqlError {
    let message = format!("the free list is invalid at page {number}");
    SqlError::new(SqlState::DATA_CORRUPTED, message)
}

/// Returns false for a file whose free list has further rules. Only an import can bring one.
pub(crate) fn has_plain_free_list(header: &Page) -> bool {
    header[RESERVED_SIZE_OFFSET] == 0 && read_field(header, LARGEST_ROOT_OFFSET) == 0
}

impl FreeList {
    pub fn open(page_count: u32, read_page: ReadPage<'_>) -> Result<Self, SqlError> {
        let header = read_page(HEADER_PAGE)?;
        if !has_plain_free_list(&header) || read_field(&header, PAGE_COUNT_OFFSET) != page_count {
            return Err(create_corruption_error(HEADER_PAGE));
        }
        Ok(Self {
            header: copy_page(&header),
            pages: BTreeMap::new(),
            base_page_count: page_count,
            page_count,
        })
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    pub fn count_used_pages(&self) -> u32 {
        self.page_count.saturating_sub(self.get_free_count())
    }

    fn get_free_count(&self) -> u32 {
        read_field(&self.header, FREE_COUNT_OFFSET)
    }

    fn check_number(&self, number: PageNumber) -> Result<PageNumber, SqlError> {
        let is_valid = (2..=self.page_count).contains(&number) && number != LOCK_PAGE;
        (is_valid.then_some(number)).ok_or_else(|| create_corruption_error(number))
    }

    /// Returns its number, its contents and its number of leaves, or `None` if no page is free.
    fn open_first_trunk(
        &mut self,
        read_page: ReadPage<'_>,
    ) -> Result<Option<(PageNumber, &mut Page, usize)>, SqlError> {
        if self.get_free_count() == 0 {
            return Ok(None);
        }
        let number = self.check_number(read_field(&self.header, FIRST_TRUNK_OFFSET))?;
        let trunk = match self.pages.entry(number) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(copy_page(&*read_page(number)?)),
        };
        match read_field(trunk, LEAF_COUNT_OFFSET) as usize {
            count if LEAVES_OFFSET + 4 * count > PAGE_SIZE => Err(create_corruption_error(number)),
            count => Ok(Some((number, trunk, count))),
        }
    }

    /// Like SQLite, it prefers the first trunk's leaf that is closest to `nearby_number`. The caller must write the
    /// returned page, or free it.
    pub fn allocate_page(
        &mut self,
        nearby_number: PageNumber,
        read_page: ReadPage<'_>,
    ) -> Result<PageNumber, SqlError> {
        let Some((mut number, trunk, leaf_count)) = self.open_first_trunk(read_page)? else {
            self.page_count += 1;
            if self.page_count == LOCK_PAGE {
                self.pages.insert(LOCK_PAGE, copy_page(&ZERO_PAGE));
                self.page_count += 1;
            }
            return Ok(self.page_count);
        };
        let offsets = (0..leaf_count).map(|index| LEAVES_OFFSET + 4 * index);
        match offsets.min_by_key(|it| read_field(trunk, *it).abs_diff(nearby_number)) {
            Some(offset) => {
                number = read_field(trunk, offset);
                let last_leaf = read_field(trunk, LEAVES_OFFSET + 4 * (leaf_count - 1));
                write_field(trunk, offset, last_leaf);
                write_field(trunk, LEAF_COUNT_OFFSET, leaf_count as u32 - 1);
            }
            None => {
                let next_trunk = read_field(trunk, NEXT_TRUNK_OFFSET);
                write_field(&mut self.header, FIRST_TRUNK_OFFSET, next_trunk);
            }
        }
        self.pages.remove(&number);
        let free_count = self.get_free_count() - 1;
        write_field(&mut self.header, FREE_COUNT_OFFSET, free_count);
        self.check_number(number)
    }

    /// The caller must not write the page.
    pub fn free_page(
        &mut self,
        number: PageNumber,
        read_page: ReadPage<'_>,
    ) -> Result<(), SqlError> {
        self.check_number(number)?;
        match self.open_first_trunk(read_page)? {
            Some((_, trunk, leaf_count)) if leaf_count < MAX_LEAF_COUNT => {
                write_field(trunk, LEAVES_OFFSET + 4 * leaf_count, number);
                write_field(trunk, LEAF_COUNT_OFFSET, leaf_count as u32 + 1);
                if number > self.base_page_count {
                    self.pages.insert(number, copy_page(&ZERO_PAGE));
                }
            }
            first_trunk => {
                let mut trunk = copy_page(&ZERO_PAGE);
                write_field(
                    &mut trunk,
                    NEXT_TRUNK_OFFSET,
                    first_trunk.map_or(0, |it| it.0),
                );
                self.pages.insert(number, trunk);
                write_field(&mut self.header, FIRST_TRUNK_OFFSET, number);
            }
        }
        let free_count = self.get_free_count() + 1;
        write_field(&mut self.header, FREE_COUNT_OFFSET, free_count);
        Ok(())
    }

    /// Returns the pages that it may have changed, in ascending order.
    pub fn into_pages(mut self) -> impl Iterator<Item = (PageNumber, StampedPage)> {
        write_field(&mut self.header, PAGE_COUNT_OFFSET, self.page_count);
        (std::iter::once((HEADER_PAGE, self.header)).chain(self.pages))
            .map(|(number, page)| (number, StampedPage::new(page)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn create_file(page_count: u32) -> BTreeMap<PageNumber, StampedPage> {
        let mut header = copy_page(&ZERO_PAGE);
        write_field(&mut header, PAGE_COUNT_OFFSET, page_count);
        BTreeMap::from([(HEADER_PAGE, StampedPage::new(header))])
    }

    fn list_free_pages(file: &BTreeMap<PageNumber, StampedPage>) -> Vec<PageNumber> {
        let mut numbers = Vec::new();
        let mut number = read_field(&file[&HEADER_PAGE], FIRST_TRUNK_OFFSET);
        while let Some(trunk) = file.get(&number) {
            let leaf_count = read_field(trunk, LEAF_COUNT_OFFSET) as usize;
            numbers.extend((0..leaf_count).map(|it| read_field(trunk, LEAVES_OFFSET + 4 * it)));
            numbers.push(number);
            number = read_field(trunk, NEXT_TRUNK_OFFSET);
        }
        numbers.sort_unstable();
        numbers
    }

    #[test]
    fn each_page_is_used_or_free_across_trunks_and_the_lock_page() {
        let (random, first_count) = (&mut SmallRng::seed_from_u64(0), LOCK_PAGE - 100);
        let (mut file, mut page_count) = (create_file(first_count), first_count);
        let mut used_numbers = Vec::new();
        for _ in 0..60 {
            let read_page = |number| Ok(file[&number].clone());
            let mut list = FreeList::open(page_count, &read_page).unwrap();
            let mut written_numbers = BTreeSet::new();
            for _ in 0..random.random_range(0..2000) {
                let number = list.allocate_page(random.random(), &read_page).unwrap();
                written_numbers.insert(number);
                used_numbers.push(number);
            }
            for _ in 0..random.random_range(0..=used_numbers.len()) {
                let number = used_numbers.swap_remove(random.random_range(0..used_numbers.len()));
                written_numbers.remove(&number);
                list.free_page(number, &read_page).unwrap();
            }
            let new_numbers = page_count + 1..=list.get_page_count();
            page_count = list.get_page_count();
            for (number, page) in list.into_pages() {
                assert!(written_numbers.insert(number), "page {number}");
                file.insert(number, page);
            }
            assert!(
                new_numbers
                    .into_iter()
                    .all(|it| written_numbers.contains(&it))
            );
            let mut numbers = list_free_pages(&file);
            let free_count = read_field(&file[&HEADER_PAGE], FREE_COUNT_OFFSET);
            assert_eq!(numbers.len(), free_count as usize);
            numbers.extend(&used_numbers);
            numbers.sort_unstable();
            let expected = (first_count + 1..=page_count).filter(|it| *it != LOCK_PAGE);
            assert!(numbers.into_iter().eq(expected));
        }
        assert!(page_count > LOCK_PAGE + 2 * MAX_LEAF_COUNT as u32);
    }
}
