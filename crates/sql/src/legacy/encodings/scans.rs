//! Finds the forms that the rows of a legacy column hold.

use tenure_protocol::SqlError;
use tenure_sql_core::functions::{CLASSIFY_FORM_FUNCTION, Forms};
use tenure_sql_core::quoting::quote_name;

use super::writers::Definitions;
use super::{FormRecord, STORED_FORMS_STAMP, ScanResult, StoredColumn};
use crate::schema::{Schema, SchemaSource, get_text};

/// The engine keeps the result of each part, so a statement that times out loses at most this many rows.
const ROWS_PER_PART: usize = 50_000;
const MAX_KEY_LITERAL_SIZE: usize = 1024;

/// Yields the root page and the definition of the table `?1`, whether its column `?2` leads a complete index
/// in byte order, and whether `_rowid_` is its rowid.
const TABLE_QUERY: &str = "SELECT rootpage, sql, \
    EXISTS (SELECT 1 FROM builtin.pragma_index_list(?1, 'main') i, builtin.pragma_index_xinfo(i.name, 'main') k \
        WHERE NOT i.partial AND k.seqno = 0 AND lower(k.name) = ?2 AND lower(k.coll) = 'binary'), \
    NOT EXISTS (SELECT 1 FROM builtin.pragma_table_xinfo(?1, 'main') WHERE lower(name) = '_rowid_') \
    FROM main.sqlite_schema WHERE type = 'table' AND lower(name) = ?1";

impl Schema<'_> {
    /// Returns whether no column needs a scan.
    pub(crate) fn has_only_stored_forms(&self) -> Result<bool, SqlError> {
        Ok(self.source.read_form_record()?.tag == STORED_FORMS_STAMP)
    }
}

fn render_form(column: &StoredColumn) -> String {
    let (name, code) = (quote_name(&column.name), column.data_type.get_code());
    format!("{CLASSIFY_FORM_FUNCTION}({name}, {code})")
}

/// Reads the rows of `root`, and of the columns that it copies.
pub(super) struct Scan<'a> {
    source: &'a dyn SchemaSource,
    definitions: &'a Definitions,
    root: &'a StoredColumn,
    record: FormRecord,
    /// The columns that had several parts, each with its forms if no definition can add any.
    large_columns: Vec<(StoredColumn, Option<Forms>)>,
}

impl<'a> Scan<'a> {
    pub fn new(
        source: &'a dyn SchemaSource,
        definitions: &'a Definitions,
        root: &'a StoredColumn,
    ) -> Result<Self, SqlError> {
        Ok(Self {
            source,
            definitions,
            root,
            record: source.read_form_record()?,
            large_columns: Vec::new(),
        })
    }

    /// The result includes the forms that `column` can get from definitions and other columns.
    pub fn find_recorded_forms(&self, column: &StoredColumn) -> Option<Forms> {
        let results = self.record.list_results(self.definitions.schema_checksum);
        let is_match = |it: &&ScanResult| {
            Some(it.column_number) == self.definitions.find_column_number(column)
        };
        Some(Forms::from_code(
            results.iter().find(is_match)?.is_listed.into(),
        ))
    }

    /// A short scan is not recorded, which leaves the record's few entries to the long ones.
    pub fn finish(self, root_forms: Forms) -> Result<(), SqlError> {
        let results = self.large_columns.iter().filter_map(|(column, forms)| {
            let (column, forms) = match forms {
                Some(forms) => (column, *forms),
                None if root_forms == Forms::Stored => (column, root_forms),
                None => (self.root, root_forms),
            };
            (forms != Forms::Arbitrary).then_some(ScanResult {
                schema_checksum: self.definitions.schema_checksum,
                column_number: self.definitions.find_column_number(column)?,
                is_listed: forms == Forms::Listed,
            })
        });
        self.source.finish_scan(self.root, results.collect())
    }

    /// With `is_permanent`, nothing can write another form to `column`, so the result outlasts the schema.
    pub fn scan_column(
        &mut self,
        column: &StoredColumn,
        is_permanent: bool,
    ) -> Result<Forms, SqlError> {
        let rows = self
            .source
            .query_rows(TABLE_QUERY, &[&column.relation_name, &column.name])?;
        let Some([root_page, sql, leads_index, has_rowid_name]) = rows.first().map(Vec::as_slice)
        else {
            return Ok(Forms::Arbitrary);
        };
        let name = quote_name(&column.name);
        let identity = format!(
            "{:x} {} {:x} {name}",
            self.definitions.table_names_checksum,
            root_page.get_integer()?,
            crc32fast::hash(get_text(sql).as_bytes())
        );
        if self.record.tag == STORED_FORMS_STAMP {
            return Ok(Forms::Stored);
        }
        let table = self
            .definitions
            .find_relation(column.namespace, &column.relation_name)
            .and_then(|(_, table)| table);
        let has_rowid = table.is_some_and(|it| it.has_rowid) && has_rowid_name.get_integer()? != 0;
        if is_permanent && let Some(code) = self.source.find_scan_result(&identity)? {
            return Ok(Forms::from_code(code));
        }
        let key = match leads_index.get_integer()? != 0 {
            true => Some(format!("{name} COLLATE BINARY")),
            false => has_rowid.then(|| "_rowid_".to_owned()),
        };
        let (code, is_large) = self.scan_in_parts(column, key)?;
        if is_large {
            self.large_columns
                .push((column.clone(), is_permanent.then(|| Forms::from_code(code))));
        }
        if is_permanent {
            self.source.save_scan_result(&identity, code)?;
        }
        Ok(Forms::from_code(code))
    }

    /// Reads `column` in the order of `key`, or without one in a single part. Returns the code of its forms, and
    /// whether it has [`ROWS_PER_PART`] rows.
    fn scan_in_parts(
        &self,
        column: &StoredColumn,
        key: Option<String>,
    ) -> Result<(i64, bool), SqlError> {
        let form = render_form(column);
        let table = format!("main.{}", quote_name(&column.relation_name));
        let (mut code, mut condition) = (
            0,
            key.as_ref()
                .map_or("1".to_owned(), |it| format!("{it} >= -9e999")),
        );
        let mut is_large = false;
        while let Some(key) = &key {
            let rows = self.source.scan_table(self.root, &format!(
                "SELECT ifnull(max(form), 0), count(*), iif(typeof(max(k)) = 'text', 'CAST(x''' || hex(max(k)) || ''' AS TEXT)', quote(max(k))) \
                 FROM (SELECT {form} AS form, {key} AS k FROM {table} WHERE {condition} ORDER BY 2 LIMIT {ROWS_PER_PART})"
            ))?;
            code = code.max(rows[0][0].get_integer()?);
            if rows[0][1].get_integer()? < ROWS_PER_PART as i64
                || Forms::from_code(code) == Forms::Arbitrary
            {
                return Ok((code, is_large));
            }
            is_large = true;
            match get_text(&rows[0][2]) {
                literal if literal.len() > MAX_KEY_LITERAL_SIZE => break,
                literal => condition = format!("{key} > +{literal}"),
            }
        }
        let rows = self.source.scan_table(
            self.root,
            &format!("SELECT ifnull(max({form}), 0), count(*) FROM {table} WHERE {condition}"),
        )?;
        is_large |= rows[0][1].get_integer()? >= ROWS_PER_PART as i64;
        Ok((code.max(rows[0][0].get_integer()?), is_large))
    }
}
