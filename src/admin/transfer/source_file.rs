//! Opens the user's SQLite file without changing it, and converts it if the engine needs that.

use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use reqwest::Url;
use rusqlite::types::FromSql;
use rusqlite::{Connection, OpenFlags, ffi};
use serde_json::json;
use tenure_engine::{keeps_stored_forms, write_form_record};
use tenure_protocol::page::PAGE_SIZE;
use tenure_sql::schema::{FormRecord, STORED_FORMS_STAMP};
use tenure_sql_portable::{TYPE_DEFINITION_QUERY, needs_version_7};

use super::imported_indexes::list_routine_tables;
use super::imported_schema::{Conversion, Scope};
use super::schema_edit::{declare_unknown_names, list_objects};
use super::{EXPORT_STAMP, EXPORT_STAMP_OFFSET};

const HEADER_SIZE: usize = 100;
/// The header's write and read versions: 1 for a rollback journal, 2 for WAL.
const FORMAT_VERSIONS: std::ops::Range<usize> = 18..20;
const CHANGE_COUNTER_OFFSET: u64 = 24;
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const CORRUPTION_PREFIX: &str = "it is corrupt: ";
const QUICK_CHECK: &str = "PRAGMA quick_check(1)";

/// A file in a read transaction, which lasts until it is dropped.
pub struct SourceFile {
    path: PathBuf,
    connection: Connection,
    pages: PageReader,
    has_wal: bool,
    /// No SQLite library has written to the file since Tenure exported it, or this is a copy of such a file.
    pub is_unchanged_export: bool,
}

/// Reads the main file. Closing any descriptor of a file ends the process's locks on it, so clones
/// share one.
#[derive(Clone)]
pub struct PageReader {
    file: Arc<File>,
    /// Set for an immutable connection, which takes no lock.
    unlocked_metadata: Option<Metadata>,
    pub page_count: u32,
    has_only_stored_forms: bool,
}

impl SourceFile {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let path = path.canonicalize()?;
        ensure!(path.is_file(), "it is not a regular file");
        let file = File::open(&path)?;
        let metadata = file.metadata()?;
        let mut header = [0; HEADER_SIZE];
        ensure!(
            file.read_exact_at(&mut header, 0).is_ok() && header.starts_with(b"SQLite format 3\0"),
            "it is not a SQLite database, or it is encrypted"
        );
        let mut wal_path = path.clone().into_os_string();
        wal_path.push("-wal");
        let has_wal = PathBuf::from(wal_path).exists();
        let mut url = Url::from_file_path(&path).map_err(|()| anyhow!("its path is invalid"))?;
        // No process has such a file open, and a reader would leave -wal and -shm files beside it.
        let is_immutable = header[FORMAT_VERSIONS] == [2, 2] && !has_wal;
        if is_immutable {
            url.set_query(Some("immutable=1"));
        }
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        let connection = Connection::open_with_flags(url.as_str(), flags)?;
        connection.busy_timeout(LOCK_TIMEOUT)?;
        tenure_engine::register_dialect_functions(&connection)?;
        let sql = "PRAGMA trusted_schema = OFF; PRAGMA ignore_check_constraints = ON; \
                   BEGIN; SELECT 1 FROM sqlite_schema WHERE 0";
        connection.execute_batch(sql).map_err(explain_error)?;
        let encoding: String = read_pragma(&connection, "encoding")?;
        ensure!(
            encoding == "UTF-8",
            "its text is encoded in {encoding}, and Tenure needs UTF-8; convert it with \
             `sqlite3 OLD .dump | sqlite3 NEW`"
        );
        let pages = PageReader {
            file: file.into(),
            has_only_stored_forms: false,
            unlocked_metadata: is_immutable.then_some(metadata),
            page_count: read_pragma(&connection, "page_count")?,
        };
        Ok(Self {
            path,
            connection,
            pages,
            has_wal,
            is_unchanged_export: header[EXPORT_STAMP_OFFSET..] == *EXPORT_STAMP,
        })
    }

    /// Returns whether the schema has a marker or function of Tenure, or the substitute of 0.1.0 for `now()`.
    pub fn may_be_earlier_export(&self) -> anyhow::Result<bool> {
        let mut change_counter = [0; 4];
        self.pages
            .file
            .read_exact_at(&mut change_counter, CHANGE_COUNTER_OFFSET)?;
        let sql = "SELECT 1 FROM sqlite_schema, (VALUES ('/*tenure'), ('tenure_cast('), ('now()'), ('((CURRENT_TIMESTAMP))')) \
                   WHERE instr(sql, column1)";
        // The engine leaves the counter at 1, and a portable export raises it once.
        Ok(u32::from_be_bytes(change_counter) <= 2 && self.connection.prepare(sql)?.exists([])?)
    }

    /// Returns the cluster version that the file needs, and describes an object that an earlier one would misread.
    pub fn find_required_version(&self) -> anyhow::Result<Option<(u16, String)>> {
        if let Some(object) = (list_objects(&self.connection)?.iter())
            .find(|it| it.sql.contains("/*tenure") && needs_version_7(&it.sql))
        {
            return Ok(Some((7, object.to_string())));
        }
        if let Ok(mut statement) = self.connection.prepare(TYPE_DEFINITION_QUERY) {
            for row in statement.query_map([], |row| <(String, String)>::try_from(row))? {
                let (name, definition) = row?;
                if needs_version_7(&definition) {
                    return Ok(Some((7, format!("type \"{name}\""))));
                }
            }
        }
        Ok(None)
    }

    pub fn needs_conversion(&self) -> anyhow::Result<bool> {
        let page_size: u32 = read_pragma(&self.connection, "page_size")?;
        let auto_vacuum: u32 = read_pragma(&self.connection, "auto_vacuum")?;
        Ok(self.has_wal || page_size as usize != PAGE_SIZE || auto_vacuum != 0)
    }

    /// Writes a consistent copy that needs no conversion, and opens it.
    pub fn write_converted_copy(self, output_path: &Path) -> anyhow::Result<Self> {
        self.check_structure()?;
        declare_unknown_names(&self.connection)?;
        let sql = format!("COMMIT; PRAGMA page_size = {PAGE_SIZE}; PRAGMA auto_vacuum = NONE");
        self.connection.execute_batch(&sql)?;
        let parameters = [output_path.to_str().context("TMPDIR is not UTF-8")?];
        self.connection
            .execute("VACUUM INTO ?1", parameters)
            .with_context(|| {
                format!("cannot write a converted copy to {}", output_path.display())
            })?;
        self.pages.check_unchanged()?;
        // The copy of an immutable connection keeps its page size, so it may need a second pass.
        if self.pages.unlocked_metadata.is_some() && Self::open(output_path)?.needs_conversion()? {
            let copy = Self::open(output_path)?
                .write_converted_copy(&output_path.with_added_extension("2"));
            std::fs::remove_file(output_path)?;
            return copy;
        }
        Ok(Self {
            is_unchanged_export: self.is_unchanged_export,
            ..Self::open(output_path)?
        })
    }

    pub fn plan_conversion(&self, scope: Scope) -> anyhow::Result<Conversion> {
        // Corruption would explain any other failure.
        Conversion::plan(&self.connection, scope, self.is_unchanged_export)
            .or_else(|error| self.check_structure().and(Err(error)))
    }

    /// Changes the file, which must be a temporary copy.
    pub fn convert_in_place(self, scope: Scope) -> anyhow::Result<Self> {
        let (path, is_unchanged_export) = (self.path.clone(), self.is_unchanged_export);
        let conversion = self.plan_conversion(scope)?;
        drop(self);
        conversion.apply_to(&path)?;
        Ok(Self {
            is_unchanged_export,
            ..Self::open(&path)?
        })
    }

    /// Fails unless the engine can open the file, and its indexes match its tables.
    pub fn check_usability(&self) -> anyhow::Result<()> {
        tenure_engine::load_schema_with_limits(&self.connection)
            .map_err(|error| anyhow!("its schema exceeds Tenure's limits: {error}"))?;
        // The plan has compared the indexes of an export.
        if self.is_unchanged_export {
            return self.check_structure();
        }
        let skipped_names = list_routine_tables(&self.connection, true)?;
        if skipped_names.is_empty() {
            return self.check_integrity("PRAGMA integrity_check(1)");
        }
        self.check_structure()?;
        self.check_tables("pragma_integrity_check", &skipped_names)
    }

    /// Checks the pages and the rows, but compares no index.
    fn check_structure(&self) -> anyhow::Result<()> {
        let result = self.check_integrity(QUICK_CHECK);
        // SQLite has checked all pages before it computes a virtual column.
        if result
            .as_ref()
            .is_err_and(|error| !error.to_string().starts_with(CORRUPTION_PREFIX))
            && let Ok(skipped_names) = list_routine_tables(&self.connection, false)
            && !skipped_names.is_empty()
        {
            return self.check_tables("pragma_quick_check", &skipped_names);
        }
        result
    }

    fn check_tables(&self, function: &str, skipped_names: &BTreeSet<String>) -> anyhow::Result<()> {
        let names = json!(skipped_names).to_string().replace('\'', "''");
        self.check_integrity(&format!(
            "SELECT ifnull(max(nullif((SELECT * FROM {function}(t.name)), 'ok')), 'ok') \
             FROM sqlite_schema t WHERE type = 'table' AND name NOT IN (SELECT value FROM json_each('{names}'))"
        ))
    }

    /// `sql` returns the first problem, or `ok`.
    fn check_integrity(&self, sql: &str) -> anyhow::Result<()> {
        let result = self.connection.query_row(sql, [], |row| row.get(0));
        let problem: String = result.map_err(explain_error)?;
        // Damaged pages are reported before a value that contradicts its column.
        ensure!(
            problem == "ok" || self.is_unchanged_export && problem.contains(" value in "),
            "{CORRUPTION_PREFIX}{}",
            problem.replace(char::is_control, " ")
        );
        Ok(())
    }

    /// Call this if every value has its stored form. Writers then need not scan the legacy columns.
    pub fn record_complete_conversion(&mut self) {
        self.pages.has_only_stored_forms = keeps_stored_forms(&self.connection);
    }

    pub fn get_page_reader(&self) -> PageReader {
        self.pages.clone()
    }
}

impl PageReader {
    /// Reads `count` pages from the zero-based `page_index` on.
    pub fn read_pages(&self, page_index: u32, count: u32) -> anyhow::Result<Bytes> {
        let mut pages = vec![0; count as usize * PAGE_SIZE];
        let offset = u64::from(page_index) * PAGE_SIZE as u64;
        self.file
            .read_exact_at(&mut pages, offset)
            .context("it is truncated or unreadable")?;
        if page_index == 0 {
            // The engine has no WAL, and SQLite before 3.7 did not keep the size in the header.
            pages[FORMAT_VERSIONS].fill(1);
            pages[28..32].copy_from_slice(&self.page_count.to_be_bytes());
            pages.copy_within(24..28, 92);
            let mut record = FormRecord::default();
            if self.has_only_stored_forms {
                record.tag = STORED_FORMS_STAMP;
            }
            write_form_record(&mut pages, record);
        }
        Ok(pages.into())
    }

    /// Fails if another process has written the file, which no lock could prevent.
    pub fn check_unchanged(&self) -> anyhow::Result<()> {
        if let Some(initial) = &self.unlocked_metadata {
            let current = self.file.metadata()?;
            ensure!(
                (current.len(), current.modified()?) == (initial.len(), initial.modified()?),
                "another process changed it during the import"
            );
        }
        Ok(())
    }
}

fn read_pragma<T: FromSql>(connection: &Connection, name: &str) -> rusqlite::Result<T> {
    connection.pragma_query_value(None, name, |row| row.get(0))
}

fn explain_error(error: rusqlite::Error) -> anyhow::Error {
    match error
        .sqlite_error()
        .map(|failure| failure.extended_code.get())
    {
        Some(ffi::SQLITE_READONLY_ROLLBACK) => {
            anyhow!(
                "it has an interrupted transaction; open it with sqlite3 once to roll that back"
            )
        }
        Some(ffi::SQLITE_CORRUPT | ffi::SQLITE_NOTADB) => anyhow!("{CORRUPTION_PREFIX}{error}"),
        _ => anyhow!("{error}"),
    }
}
