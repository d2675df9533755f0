//! `PRAGMA import_mode`: its sessions fire no triggers, and no others write while an import is unfinished.
//!
//! Both are decided when a statement is compiled. A plan belongs to one schema and one set of PRAGMAs, so no execution
//! needs a check.

use rusqlite::config::DbConfig;
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::session_state::IMPORT_TABLE_NAME;

use super::{Connection, Plan};

impl Connection {
    pub(super) fn set_triggers_enabled(&self, is_enabled: bool) -> Result<(), SqlError> {
        let option = DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
        (self.handle)
            .run_trusted(|connection| connection.set_db_config(option, is_enabled).map(drop))
    }

    pub(super) fn check_not_importing(&self, plan: &Plan) -> Result<(), SqlError> {
        let is_change = !plan.is_read_only && plan.effects.writes_main_database
            || plan.effects.changes_sequence
            || plan.translation.is_definition;
        if !is_change
            || self.pragmas.is_import_mode()
            || self.handle.find_table_tree(IMPORT_TABLE_NAME).is_none()
        {
            return Ok(());
        }
        let message = "the database is read-only until its import has finished";
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message)
            .with_hint("Run its `tenure db import` command to the end."))
    }
}
