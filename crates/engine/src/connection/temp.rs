//! A connection's temp database.
//!
//! The authorizer cannot tell reliably whether a statement creates a temp object, so the connection
//! looks in `sqlite_temp_schema` after each commit that changed the temp database.

use std::collections::BTreeSet;

use tenure_protocol::SqlError;
use tenure_protocol::page::PageImage;
use tenure_sql::iter_used_types;
use tenure_sql::schema::definition::DROPPED_AT_COMMIT_FIELD;

use super::Connection;
use crate::sqlite::TempCopy;
use crate::task::with_current_task;

/// The tables that SQLite creates for itself outlive the client's objects.
const IS_CLIENT_OBJECT: &str = "substr(name, 1, 7) <> 'sqlite_'";

/// The committed state of the temp database.
#[derive(Default)]
pub struct TempState {
    version: Option<u32>,
    pub has_objects: bool,
    pub page_count: u32,
    /// An unfinished copy of this state. SQLite updates it during writes, so only the connection's
    /// user may drop it.
    export: Option<TempCopy>,
    /// Cleared when the session gives the new state an id.
    pub is_changed: bool,
    /// The open transaction may have created an object.
    pub may_have_new_objects: bool,
    /// A transaction has created a table with `ON COMMIT DROP`, possibly an earlier one.
    has_used_commit_drop: bool,
}

impl Connection {
    pub(super) fn refresh_temp_state(&mut self) {
        self.commit_temp_types();
        let version = self.handle.get_temp_version();
        if version == self.temp.version {
            return;
        }
        let sql =
            format!("SELECT count(*) > 0, total({IS_CLIENT_OBJECT}) > 0 FROM sqlite_temp_schema");
        let result = self.handle.run_trusted(|connection| {
            let page_count =
                connection.query_row("PRAGMA temp.page_count", [], |row| row.get(0))?;
            connection
                .prepare_cached(&sql)?
                .query_row([], |row| Ok((row.get(0)?, row.get(1)?, page_count)))
        });
        // The commit has happened and cannot fail now. An unneeded pin is safe.
        let (has_any_object, has_objects, page_count) =
            result.unwrap_or((true, true, self.temp.page_count));
        self.is_shareable &= !has_any_object;
        self.temp = TempState {
            version,
            has_objects,
            page_count,
            export: None,
            is_changed: true,
            may_have_new_objects: self.temp.may_have_new_objects,
            has_used_commit_drop: self.temp.has_used_commit_drop,
        };
    }

    fn commit_temp_types(&self) {
        let types = &self.handle.temp_types;
        let mut uncommitted = types.uncommitted.take();
        if !uncommitted.is_empty() {
            // The union stays if the query fails, and applies while it is suspended.
            types.committed.borrow_mut().append(&mut uncommitted);
            if let Ok(type_oids) = self.read_temp_types() {
                types.committed.replace(type_oids);
            }
        }
    }

    /// Follows a schema change that may have altered a temp object.
    fn publish_temp_types(&self) -> Result<(), SqlError> {
        let (types, mut type_oids) = (&self.handle.temp_types, self.read_temp_types()?);
        // The commit then also notices a type that is no longer used.
        type_oids.extend(types.committed.borrow().iter());
        if !type_oids.is_empty() {
            types.uncommitted.borrow_mut().append(&mut type_oids);
            with_current_task(|task| task.context.temp_types.register_types(types));
        }
        Ok(())
    }

    fn read_temp_types(&self) -> Result<BTreeSet<u32>, SqlError> {
        self.handle.run_trusted(|connection| {
            let mut type_oids = BTreeSet::new();
            let mut statement =
                connection.prepare("SELECT sql FROM sqlite_temp_schema WHERE sql IS NOT NULL")?;
            for sql in statement.query_map([], |row| row.get::<_, String>(0))? {
                type_oids.extend(iter_used_types(&sql?).map(|it| it.0));
            }
            Ok(type_oids)
        })
    }

    /// Runs the schema change `change`, and notes whether it leaves a temp object. SQLite also opens the
    /// temp database for writing to alter a table of the main one.
    pub fn track_temp_objects<T>(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<T, SqlError>,
    ) -> Result<T, SqlError> {
        let had_objects = self.begin_temp_tracking();
        let output = change(self)?;
        self.finish_temp_tracking(had_objects).map(|()| output)
    }

    /// Returns the argument for [`Self::finish_temp_tracking`].
    pub fn begin_temp_tracking(&mut self) -> bool {
        std::mem::replace(&mut self.temp.may_have_new_objects, true)
    }

    pub fn finish_temp_tracking(&mut self, had_objects: bool) -> Result<(), SqlError> {
        let find_object = |connection: &rusqlite::Connection| {
            connection
                .prepare("SELECT 1 FROM sqlite_temp_schema")?
                .exists([])
        };
        self.temp.may_have_new_objects = had_objects
            || self.has_uncommitted_temp_writes()
                && self.handle.run_trusted(find_object).unwrap_or(true);
        if self.has_uncommitted_temp_writes() {
            self.temp.has_used_commit_drop |= self.render_commit_drop()?.is_some();
            self.publish_temp_types()?;
        }
        Ok(())
    }

    /// Returns whether the open transaction may have created a table with `ON COMMIT DROP`.
    pub fn may_have_transaction_tables(&self) -> bool {
        self.temp.has_used_commit_drop
            && self.temp.may_have_new_objects
            && self.has_uncommitted_temp_writes()
    }

    /// Returns the statement that drops the tables with `ON COMMIT DROP`, if there are any.
    pub fn render_commit_drop(&self) -> Result<Option<String>, SqlError> {
        let sql = "SELECT 'DROP TABLE ' || group_concat(format('pg_temp.\"%w\"', name)) || ' CASCADE' \
            FROM sqlite_temp_schema WHERE type = 'table' AND instr(sql, ?1)";
        (self.handle)
            .run_trusted(|it| it.query_row(sql, [DROPPED_AT_COMMIT_FIELD], |row| row.get(0)))
    }

    /// Drops the temp objects within the open transaction.
    pub fn drop_temp_objects(&mut self) -> Result<(), SqlError> {
        self.clear_plans();
        // A virtual table goes before its shadow tables, and a child table before its parent.
        let sql = format!(
            "SELECT format('DROP %s IF EXISTS temp.\"%w\"', type, name) FROM sqlite_temp_schema \
             WHERE {IS_CLIENT_OBJECT} ORDER BY rootpage > 0, rowid DESC"
        );
        self.handle.run_trusted(|connection| {
            let statements: Vec<String> = connection
                .prepare(&sql)?
                .query_map([], |row| row.get(0))?
                .collect::<Result<_, _>>()?;
            statements
                .iter()
                .try_for_each(|statement| connection.execute_batch(statement))
        })
    }

    /// Returns the next pages of a copy of the temp database, and whether they are the last.
    pub fn export_temp_pages(
        &mut self,
        is_first: bool,
        max_page_count: u32,
    ) -> Result<(Vec<PageImage>, bool), SqlError> {
        let mut copy = match self.temp.export.take() {
            Some(copy) if !is_first => copy,
            _ => TempCopy::start_export(&self.handle)?,
        };
        let is_complete = copy.copy_pages(max_page_count)?;
        let pages = copy.take_pages();
        self.temp.export = (!is_complete).then_some(copy);
        Ok((pages, is_complete))
    }

    pub fn finish_temp_import(&mut self, copy: TempCopy) {
        self.temp = TempState {
            version: self.handle.get_temp_version(),
            has_objects: true,
            page_count: copy.get_page_count(),
            ..TempState::default()
        };
        self.is_shareable = false;
    }
}
