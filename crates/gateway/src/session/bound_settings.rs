//! PostgreSQL resolves a portal's names and reads its parameters at `Bind` or `DECLARE`. Here the writer does
//! that at the first execution, by when the session may have changed its settings.

use tenure_protocol::statement::{Format, Settings};
use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::settings::{TIME_ZONE, find_definition};
use tenure_sql_core::{BOUND_PATH_ENTRY, CommandTag, SEARCH_PATH_PARAMETER, Type};

use super::portals::Portal;

impl Portal {
    /// Returns the entries that are added to the session's `current` ones in the portal's first execution.
    pub fn get_setting_overrides(&self, current: &Settings) -> Result<Settings, SqlError> {
        if self.find_changed_value(TIME_ZONE, current).is_some()
            && self.has_text_parameter(|it| matches!(it, Type::Timestamptz(_)))
        {
            return Err(create_change_error(TIME_ZONE));
        }
        let Some(path) = self.find_changed_value(SEARCH_PATH_PARAMETER, current) else {
            return Ok(Settings::default());
        };
        let is_object_name = |it| [Type::REGCLASS, Type::REGTYPE, Type::REGPROCEDURE].contains(&it);
        let is_data_statement = (self.statement.engine_statement).is_some_and(|it| {
            [
                CommandTag::SELECT,
                CommandTag::INSERT,
                CommandTag::UPDATE,
                CommandTag::DELETE,
            ]
            .contains(&it.tag)
        });
        if !is_data_statement || self.has_text_parameter(is_object_name) {
            return Err(create_change_error(SEARCH_PATH_PARAMETER));
        }
        Ok(Settings::from_iter([(BOUND_PATH_ENTRY, path)]))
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

    fn has_text_parameter(&self, matches_type: impl Fn(Type) -> bool) -> bool {
        let mut types = self.statement.get_execution_types().into_iter().enumerate();
        types.any(|(index, oid)| {
            let value_type = Type::from_oid(oid).map(|it| it.get_element_type().unwrap_or(it));
            value_type.is_some_and(&matches_type)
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
