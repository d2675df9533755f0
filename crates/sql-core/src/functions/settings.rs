//! `current_setting`, `set_config` and the rows of `pg_settings`.

use tenure_protocol::SqlError;

use super::FunctionResult;
use crate::codec::format_value;
use crate::environment::Environment;
use crate::errors::create_unsupported_error;
use crate::settings::{
    DATE_STYLE, DEFINITIONS, READ_ONLY, SESSION_AUTHORIZATION, create_unknown_error,
    find_definition, get_canonical_name, normalize_value,
};
use crate::value::{Row, Value};

/// Returns `None` for an unknown parameter, and fails for one whose value only the gateway has.
fn find_setting(name: &str, environment: &dyn Environment) -> Result<Option<String>, SqlError> {
    let (name, settings) = (name.to_ascii_lowercase(), environment.get_settings());
    environment.record_setting_read();
    let definition = find_definition(&name);
    let value = match environment.get_isolation().get_parameter(&name) {
        Some(level) => Some(level),
        None if let Some(fixed) = definition.filter(|it| it.is_fixed() && it.name != READ_ONLY) => {
            Some(fixed.default)
        }
        // Before cluster version 5, a request has no settings.
        None if name == READ_ONLY
            || settings.get(SESSION_AUTHORIZATION).is_none()
                && !name.eq_ignore_ascii_case(DATE_STYLE) =>
        {
            return Err(create_unsupported_error(
                "current_setting of this parameter",
                "Use SHOW.",
            ));
        }
        None => settings
            .get(get_canonical_name(&name))
            .or(definition.map(|it| it.default)),
    };
    Ok(value.map(str::to_owned))
}

/// `pg_current_setting(name, whether an unknown parameter is NULL)`.
pub(super) fn get_current_setting(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let name = format_value(&arguments[0]);
    match find_setting(&name, environment)? {
        None if arguments[1] == Value::Integer(0) => Err(create_unknown_error(&name)),
        value => Ok(value.into()),
    }
}

/// The gateway holds the settings, so a call that it does not run itself can only keep the current value.
pub(super) fn confirm_setting(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let name = format_value(&arguments[0]);
    let value = normalize_value(&name, &format_value(&arguments[1]))?;
    // A custom parameter's last entry is the value that outlasts the transaction.
    let settings = environment.get_settings();
    let entries = settings
        .iter()
        .filter(|it| it.0.eq_ignore_ascii_case(&name));
    let changes_session = arguments[2] != Value::Integer(1)
        && find_definition(&name).is_none()
        && entries.last().is_some_and(|it| it.1 != value);
    let current =
        find_setting(&name, environment)?.filter(|current| *current == value && !changes_session);
    current.map(Value::from).ok_or_else(|| {
        create_unsupported_error(
            "changing a parameter in this statement",
            "Use SET, or start a SELECT without a table with set_config on literals or parameters.",
        )
    })
}

pub(super) fn list_settings(environment: &dyn Environment) -> Result<Vec<Row>, SqlError> {
    let settings = environment.get_settings();
    let rows = DEFINITIONS.iter().filter_map(|definition| {
        let (setting, unit) =
            definition.split_unit(find_setting(definition.name, environment).ok()??);
        let context = if definition.is_constant() {
            "internal"
        } else {
            "user"
        };
        let source = settings
            .get(definition.name)
            .map_or("default", |_| "session");
        Some(vec![
            definition.name.into(),
            setting.into(),
            unit.into(),
            context.into(),
            definition.get_type_name().into(),
            source.into(),
        ])
    });
    Ok(rows.collect())
}

pub(super) fn list_blocking_processes(
    arguments: &[Value<'_>],
    environment: &dyn Environment,
) -> FunctionResult {
    let process_ids = environment.list_blocking_processes(arguments[0].get_integer()?);
    Ok(serde_json::Value::from(process_ids).to_string().into())
}
