//! What `pg_proc` and `pg_trigger` show of stored routines and their triggers.

use tenure_sql_core::builtins::Volatility;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::value::Value;

use super::create_array;
use crate::catalog::builtins::{LANGUAGES, OWNER_OID};
use crate::catalog::definitions::format_privileges;
use crate::catalog::objects::{RelationEntry, RoutineEntry};
use crate::routines::trigger::TriggerStub;
use crate::routines::{Language, ParameterMode};

pub(super) fn read_routine<'a>(
    entry: &'a RoutineEntry,
    name: &str,
    environment: &dyn Environment,
) -> Option<Value<'a>> {
    let definition = entry.get_displayed_definition();
    let parameters = definition.parameters.iter();
    let has_modes = parameters.clone().any(|it| it.mode != ParameterMode::In);
    Some(match name {
        "oid" => entry.routine.oid.into(),
        "proname" => definition.name.as_str().into(),
        "pronamespace" => entry.schema_oid.into(),
        "proowner" => OWNER_OID.into(),
        "prolang" => LANGUAGES[if definition.language == Language::Sql {
            2
        } else {
            3
        }]
        .0
        .into(),
        "procost" => Value::Real(definition.cost),
        "prorows" if definition.returns_set => Value::Real(definition.estimated_row_count),
        "provariadic" => parameters
            .filter(|it| it.mode == ParameterMode::Variadic)
            .find_map(|it| it.data_type.get_element_type())?
            .get_oid()
            .0
            .into(),
        "prokind" => if definition.is_procedure { "p" } else { "f" }.into(),
        "prosecdef" => definition.is_security_definer.into(),
        "proleakproof" => definition.is_leakproof.into(),
        "proisstrict" => definition.is_strict.into(),
        "proretset" => definition.returns_set.into(),
        "provolatile" => match definition.volatility {
            Volatility::Immutable => "i".into(),
            Volatility::Stable => "s".into(),
            Volatility::Volatile => "v".into(),
        },
        "proparallel" => definition.parallel_safety.to_string().into(),
        "pronargs" => entry.input_types.len().into(),
        "pronargdefaults" => parameters.filter(|it| it.default.is_some()).count().into(),
        "prorettype" => entry.get_result_oid().into(),
        "proargtypes" => create_array(0, entry.input_types.iter().copied()),
        "proallargtypes" if has_modes => {
            create_array(1, parameters.map(|it| it.get_declared_oid().0))
        }
        "proargmodes" if has_modes => create_array(1, parameters.map(|it| encode_mode(it.mode))),
        "proargnames" if parameters.clone().any(|it| !it.name.is_empty()) => {
            create_array(1, parameters.map(|it| it.name.clone()))
        }
        "proacl" if definition.is_execute_revoked => create_array(
            1,
            [format_privileges(&environment.get_user_name(), true, "X")],
        ),
        "prosrc" => definition.body.as_str().into(),
        "proconfig" => {
            let settings =
                Some(definition.list_displayed_settings()).filter(|it| !it.is_empty())?;
            create_array(
                1,
                settings
                    .iter()
                    .map(|(name, value)| format!("{name}={value}")),
            )
        }
        _ => return None,
    })
}

fn encode_mode(mode: ParameterMode) -> &'static str {
    match mode {
        ParameterMode::In => "i",
        ParameterMode::Out => "o",
        ParameterMode::InOut => "b",
        ParameterMode::Variadic => "v",
        ParameterMode::Table => "t",
    }
}

pub(super) fn read_function_trigger(
    TriggerStub {
        trigger,
        column_names,
        ..
    }: &TriggerStub,
    table: &RelationEntry,
    name: &str,
) -> Option<Value<'static>> {
    Some(match name {
        "tgfoid" => trigger.function_oid.into(),
        "tgtype" => trigger.get_type_bits().into(),
        "tgenabled" => trigger.firing_mode.to_string().into(),
        "tgdeferrable" => trigger.is_deferrable.into(),
        "tginitdeferred" => trigger.is_initially_deferred.into(),
        "tgnargs" => trigger.arguments.len().into(),
        "tgattr" => create_array(0, column_names.iter().map(|it| table.get_column_number(it))),
        "tgargs" => Value::Blob(
            trigger
                .arguments
                .iter()
                .flat_map(|it| it.bytes().chain([0]))
                .collect(),
        ),
        _ => return None,
    })
}
