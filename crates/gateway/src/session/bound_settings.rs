//! PostgreSQL resolves a portal's names and reads its parameters at `Bind` or `DECLARE`. Here the writer does
//! that at the first execution, by when the session may have changed its settings.

use tenure_protocol::statement::{Format, Settings};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql::procedural::may_call_stored_routine;
use tenure_sql::settings::{TIME_ZONE, find_definition};
use tenure_sql::{SEARCH_PATH_PARAMETER, Type};

use super::portals::Portal;

impl Portal {
    /// Returns the entries that override the session's `current` ones in the portal's first execution.
    pub fn get_setting_overrides(&self, current: &Settings) -> Result<Settings, SqlError> {
        if self.find_changed_value(TIME_ZONE, current).is_some() && self.has_zoned_parameter() {
            return Err(create_change_error(TIME_ZONE));
        }
        let Some(path) = self.find_changed_value(SEARCH_PATH_PARAMETER, current) else {
            return Ok(Settings::default());
        };
        if self.reads_search_path_at_run_time() {
            return Err(create_change_error(SEARCH_PATH_PARAMETER));
        }
        Ok(Settings::from_iter([(SEARCH_PATH_PARAMETER, path)]))
    }

    /// Fails if the portal needs other settings than `current`, since a session's image has only those.
    pub fn check_transferable(&self, current: &Settings) -> Result<(), SqlError> {
        match self.get_setting_overrides(current)?.0.is_empty() {
            true => Ok(()),
            false => Err(create_change_error(SEARCH_PATH_PARAMETER)),
        }
    }

    /// Returns the bound value of the parameter `name`, if it differs and the writer has yet to start the portal.
    fn find_changed_value<'a>(&'a self, name: &str, current: &'a Settings) -> Option<&'a str> {
        if self.bound_settings == *current
            || self.is_started()
            || self.statement.engine_statement.is_none()
        {
            return None;
        }
        let default = find_definition(name)?.default;
        let [bound_value, current_value] =
            [&self.bound_settings, current].map(|it| it.get(name).unwrap_or(default));
        (bound_value != current_value).then_some(bound_value)
    }

    /// In PostgreSQL, routines, triggers and these functions see the path of the execution.
    fn reads_search_path_at_run_time(&self) -> bool {
        let text = String::from_utf8_lossy(&self.statement.sql).to_ascii_lowercase();
        !self.is_query()
            || may_call_stored_routine(&self.statement.sql)
            || text.contains("current_schema")
            || text.contains(SEARCH_PATH_PARAMETER)
    }

    fn has_zoned_parameter(&self) -> bool {
        let mut types = self.statement.get_execution_types().into_iter().enumerate();
        types.any(|(index, oid)| {
            let value_type = Type::from_oid(oid).map(|it| it.get_element_type().unwrap_or(it));
            matches!(value_type, Some(Type::Timestamptz(_)))
                && Format::select(&self.arguments.formats, index) == Format::Text
        })
    }
}

fn create_change_error(name: &str) -> SqlError {
    let message = format!(
        "this cursor or portal cannot start, because {name} has changed since it was opened"
    );
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_hint("Set it before you open the cursor.")
}
