//! The results of long scans, which the engine keeps in the file header. This is a stored format.

/// The tag of a database in which no legacy column has or can get a value in another form.
pub const STORED_FORMS_STAMP: [u8; 4] = *b"TSF1";

/// Sets the tag of a list apart from [`STORED_FORMS_STAMP`] and from SQLite's version numbers.
const LIST_FLAG: u32 = 1 << 31;
/// An entry with this value only skips [`MAX_GAP`] columns.
const SKIP_ENTRY: u8 = 1;
const MAX_GAP: usize = 127;

/// The forms that one legacy column holds or can get.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScanResult {
    /// Covers the definitions of all legacy tables and triggers, and of the relations that those triggers read.
    pub(super) schema_checksum: u32,
    /// Counts from 1, over the legacy columns whose type has several forms, in schema order.
    pub(super) column_number: usize,
    /// The column has [`tenure_sql_core::functions::Forms::Listed`], and otherwise only stored forms.
    pub(super) is_listed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FormRecord {
    /// [`STORED_FORMS_STAMP`], or `LIST_FLAG` with the `schema_checksum` of the entries. Any other value voids them.
    pub tag: [u8; 4],
    /// Each has twice the gap from the previous entry's `column_number`, plus `is_listed`. Unused ones are zero.
    pub entries: [u8; 20],
}

impl FormRecord {
    /// Replaces the results of another schema. Does nothing if `result` does not fit.
    pub fn add_result(&mut self, result: ScanResult) {
        let mut results = self.list_results(result.schema_checksum);
        results.retain(|it| it.column_number != result.column_number);
        results.push(result);
        results.sort_by_key(|it| it.column_number);
        let (mut entries, mut number) = (Vec::new(), 0);
        for result in results {
            let skip_count = (result.column_number - number - 1) / MAX_GAP;
            let gap = result.column_number - number - skip_count * MAX_GAP;
            entries.extend(std::iter::repeat_n(SKIP_ENTRY, skip_count));
            entries.push(gap as u8 * 2 + u8::from(result.is_listed));
            number = result.column_number;
        }
        if entries.len() <= self.entries.len() {
            self.tag = create_tag(result.schema_checksum);
            self.entries = std::array::from_fn(|index| entries.get(index).copied().unwrap_or(0));
        }
    }

    pub(super) fn list_results(&self, schema_checksum: u32) -> Vec<ScanResult> {
        let (mut results, mut column_number) = (Vec::new(), 0);
        if self.tag == create_tag(schema_checksum) {
            for entry in self.entries.into_iter().take_while(|it| *it != 0) {
                if entry == SKIP_ENTRY {
                    column_number += MAX_GAP;
                } else {
                    column_number += usize::from(entry / 2);
                    results.push(ScanResult {
                        schema_checksum,
                        column_number,
                        is_listed: entry % 2 == 1,
                    });
                }
            }
        }
        results
    }
}

fn create_tag(schema_checksum: u32) -> [u8; 4] {
    (schema_checksum | LIST_FLAG).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_keeps_the_results_that_fit() {
        let create_result = |column_number| ScanResult {
            schema_checksum: 7,
            column_number,
            is_listed: column_number % 2 == 0,
        };
        let expected = Vec::from_iter(
            [1, 128, 256, 600]
                .into_iter()
                .chain(601..614)
                .map(create_result),
        );
        let mut record = FormRecord::default();
        expected
            .iter()
            .rev()
            .chain(&expected)
            .for_each(|it| record.add_result(*it));
        record.add_result(create_result(2));
        assert_eq!(record.list_results(7), expected);
        assert_eq!(record.list_results(8), []);
    }
}
