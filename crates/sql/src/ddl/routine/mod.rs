//! `CREATE`, `ALTER`, `DROP` and `COMMENT ON` for functions and procedures.

mod bindings;
mod drop;
mod stored_results;
mod syntax;

use std::sync::Arc;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::{decode_string, quote_string, unquote_text};
use tenure_sql_core::routines::calls::{CHECK_FUNCTION, render_routine_id};
use tenure_sql_core::search_path::PUBLIC_SCHEMA;
use tenure_sql_core::types::Type;

pub(super) use self::bindings::add_binding_check;
pub(super) use self::drop::{
    check_no_stored_result, check_no_stored_row, drop_routines, drop_routines_of_relations,
    drop_routines_where,
};
use self::stored_results::update_stored_results;
pub(super) use self::syntax::RoutineName;
use self::syntax::{RoutineSyntax, take_option};
use super::names::{qualify_name, skip_owner};
use super::script::Script;
use super::trigger::rename_condition_calls;
use crate::bound_source::qualify_routine;
use crate::compile::compile_table_expression;
use crate::routines::definition::{FIRST_TEMP_ROUTINE_OID, create_time_literal_error};
use crate::routines::lookup::TEMP_ROUTINE_PREFIX;
use crate::routines::trigger::STUB_PREFIX;
use crate::routines::{
    Language, Parameter, ParameterMode, RoutineDefinition, RoutineResult, StoredRoutine,
};
use crate::schema::definition::{Marker, Parser, Placeholder};
use crate::schema::{Namespace, Schema, StoredObject, split_stored_name};

pub(super) const ROUTINE_KINDS: [&str; 3] = ["FUNCTION", "PROCEDURE", "ROUTINE"];

/// As in PostgreSQL.
const MAX_INPUT_COUNT: usize = 100;

fn create_definition_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INVALID_FUNCTION_DEFINITION, message)
}

pub(super) fn create_routine(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_replacement: bool,
) -> Result<(), SqlError> {
    let syntax = RoutineSyntax::parse(parser)?;
    let schema_name = match &syntax.schema_name {
        Some(name) => name.clone(),
        None => match script.session_schema.list_path_schemas()?.first() {
            Some(name) => (*name).to_owned(),
            None => {
                return Err(SqlError::new(
                    SqlState::INVALID_SCHEMA_NAME,
                    "no schema has been selected to create in",
                ));
            }
        },
    };
    let mut definition = resolve_definition(syntax, script.session_schema)?;
    let namespace = move_to_schema(&mut definition, &schema_name, script.schema)?;
    definition.check_temp_relations(script.schema)?;
    definition.qualify_names(script.schema)?;
    let json = encode_definition(&definition);
    // An invalid body is reported before anything calls it.
    (script.final_statements).push(format!("SELECT {CHECK_FUNCTION}({})", quote_string(&json)));
    let duplicate = find_duplicate(script.schema, &schema_name, &definition)?;
    if duplicate.is_none() {
        update_stored_results(script, None, &definition)?;
    }
    match duplicate {
        Some(old) if is_replacement => {
            // An earlier release has stored the text as it was written.
            let mut old = StoredRoutine::clone(&old);
            old.definition.qualify_names(script.schema)?;
            script.replaced_routine = Some(old.oid);
            definition.is_execute_revoked = old.definition.is_execute_revoked;
            check_same_domains(&old.definition, &definition)?;
            check_unrecorded_domains(&old.definition, &definition)?;
            check_replacement(script.schema, &old, &definition)?;
            replace_routine(script, &old, definition)?;
        }
        Some(old) => {
            check_same_domains(&old.definition, &definition)?;
            return Err(create_duplicate_error(&definition));
        }
        None if namespace == Namespace::Temp => {
            let last_oid = script
                .schema
                .list_temp_routines()?
                .iter()
                .map(|it| it.oid)
                .max();
            create_temp_routine(
                script,
                StoredRoutine {
                    oid: last_oid.map_or(FIRST_TEMP_ROUTINE_OID, |oid| oid + 1),
                    definition,
                },
            )?;
        }
        None => (definition
            .get_entry_key()
            .render_creation(&json)
            .into_iter())
        .for_each(|edit| script.edit_catalog(namespace, edit)),
    }
    Ok(())
}

fn encode_definition(definition: &RoutineDefinition) -> String {
    serde_json::to_string(definition).expect("a definition has no map")
}

fn move_to_schema(
    definition: &mut RoutineDefinition,
    schema_name: &str,
    schema: Schema<'_>,
) -> Result<Namespace, SqlError> {
    let namespace = Namespace::from_name(schema_name);
    definition.schema = namespace.is_none().then(|| schema_name.to_owned());
    schema.check_schema_exists(definition.schema.as_deref())?;
    Ok(namespace.unwrap_or(Namespace::Main))
}

fn find_duplicate(
    schema: Schema<'_>,
    schema_name: &str,
    definition: &RoutineDefinition,
) -> Result<Option<Arc<StoredRoutine>>, SqlError> {
    let mut overloads = schema
        .list_overloads(schema_name, &definition.name)?
        .into_iter();
    Ok(overloads.find(|it| it.definition.list_input_oids() == definition.list_input_oids()))
}

/// `old` and `new` have the same base types. A call could not choose between them, since not every value keeps its domain.
fn check_same_domains(old: &RoutineDefinition, new: &RoutineDefinition) -> Result<(), SqlError> {
    let mut input_pairs = old.iter_inputs().zip(new.iter_inputs());
    match old.records_domains && input_pairs.any(|(old, new)| old.domain_oid != new.domain_oid) {
        false => Ok(()),
        true => Err(create_unsupported_error(
            &format!(
                "an overload of \"{}\" that differs only in domains",
                new.name
            ),
            "Use another name, or drop the existing routine.",
        )),
    }
}

/// Before cluster version 6, `f(domain)` was stored like `f(base type)`. Only the same body shows that `new` is no overload.
fn check_unrecorded_domains(
    old: &RoutineDefinition,
    new: &RoutineDefinition,
) -> Result<(), SqlError> {
    let has_new_domain = !old.records_domains
        && new.records_domains
        && new.iter_inputs().any(|it| it.domain_oid.is_some());
    match has_new_domain && old.body.split_whitespace().ne(new.body.split_whitespace()) {
        false => Ok(()),
        true => Err(create_unsupported_error(
            &format!(
                "a new body with a domain parameter for \"{}\", whose domains an earlier release has not recorded,",
                new.name
            ),
            "First repeat its CREATE OR REPLACE with the present body and the declared types.",
        )),
    }
}

fn create_duplicate_error(definition: &RoutineDefinition) -> SqlError {
    SqlError::new(
        SqlState::DUPLICATE_FUNCTION,
        format!(
            "function \"{}\" already exists with same argument types",
            definition.name
        ),
    )
}

fn resolve_definition(
    syntax: RoutineSyntax<'_>,
    schema: Schema<'_>,
) -> Result<RoutineDefinition, SqlError> {
    let mut definition = syntax.definition;
    definition.creation_path = schema.search_path.clone();
    definition.parameters = syntax
        .parameters
        .iter()
        .map(|it| it.resolve(schema))
        .collect::<Result<_, _>>()?;
    check_parameters(&definition, schema)?;
    let mut result_domain_oid = None;
    let output_result = match Vec::from_iter(definition.iter_outputs())[..] {
        [] => definition.is_procedure.then_some(RoutineResult::Void),
        [output] if !definition.is_procedure => {
            result_domain_oid = output.domain_oid;
            Some(RoutineResult::Value(output.data_type))
        }
        _ => Some(RoutineResult::Value(Type::RECORD)),
    };
    let resolve_result = |text: &str| match text
        .to_ascii_lowercase()
        .trim_start_matches("pg_catalog.")
        .trim_matches('"')
    {
        "void" => Ok(RoutineResult::Void),
        "trigger" => Ok(RoutineResult::Trigger),
        "event_trigger" => Err(create_unsupported_error(
            "an event trigger",
            "Remove the function.",
        )),
        _ => (schema.resolve_signature_type(text)).map(|(data_type, domain_oid)| {
            result_domain_oid = result_domain_oid.or(domain_oid);
            RoutineResult::Value(data_type)
        }),
    };
    definition.result = match (
        syntax.result_type.map(resolve_result).transpose()?,
        output_result,
    ) {
        (Some(declared), Some(required)) if declared != required => {
            return Err(create_definition_error(format!(
                "function result type must be {} because of OUT parameters",
                required.get_type()
            )));
        }
        (Some(RoutineResult::Value(Type::RECORD)), None) => {
            return Err(create_unsupported_error(
                "a result of type record without OUT parameters",
                "Declare OUT parameters, or use RETURNS TABLE.",
            ));
        }
        (declared, required) => declared
            .or(required)
            .ok_or_else(|| create_definition_error("function result type must be specified"))?,
    };
    definition.result_domain_oid = result_domain_oid;
    definition.records_domains = true;
    match definition.result {
        RoutineResult::Trigger if definition.language == Language::Sql => Err(
            create_definition_error("SQL functions cannot return type trigger"),
        ),
        RoutineResult::Trigger if !definition.parameters.is_empty() => Err(
            create_definition_error("trigger functions cannot have declared arguments"),
        ),
        _ => Ok(definition),
    }
}

fn check_parameters(definition: &RoutineDefinition, schema: Schema<'_>) -> Result<(), SqlError> {
    if definition.iter_inputs().count() > MAX_INPUT_COUNT {
        return Err(SqlError::new(
            SqlState::TOO_MANY_ARGUMENTS,
            format!("functions cannot have more than {MAX_INPUT_COUNT} arguments"),
        ));
    }
    for (
        index,
        Parameter {
            name,
            mode,
            data_type,
            default,
            ..
        },
    ) in definition.parameters.iter().enumerate()
    {
        let earlier = definition.parameters[..index].iter();
        let shares_direction = |it: &Parameter| {
            it.mode.is_input() && mode.is_input()
                || it.mode.is_output() && mode.is_output()
                || definition.language == Language::Plpgsql
        };
        let problem = if !name.is_empty()
            && earlier
                .clone()
                .any(|it| it.name == *name && shares_direction(it))
        {
            &format!("parameter name \"{name}\" used more than once")
        } else if *mode == ParameterMode::Variadic && data_type.get_element_type().is_none() {
            "VARIADIC parameter must be an array"
        } else if mode.is_input() && earlier.clone().any(|it| it.mode == ParameterMode::Variadic) {
            "VARIADIC parameter must be the last input parameter"
        } else if default.is_some() && !mode.is_input() {
            "only input parameters can have default values"
        } else if default.is_none()
            && mode.is_input()
            && earlier.clone().any(|it| it.default.is_some())
        {
            "input parameters after one with a default value must also have defaults"
        } else if *data_type == Type::RECORD && mode.is_output() {
            return Err(create_unsupported_error(
                "an output parameter of type record",
                "Use a composite type.",
            ));
        } else {
            if let Some(source) = default
                && compile_table_expression(source, None, Some(*data_type), schema)?
                    .has_local_time_literal
            {
                return Err(create_time_literal_error());
            }
            continue;
        };
        return Err(create_definition_error(problem));
    }
    Ok(())
}

/// The stored calls of `old` must stay valid.
fn check_replacement(
    schema: Schema<'_>,
    old: &StoredRoutine,
    new: &RoutineDefinition,
) -> Result<(), SqlError> {
    // An earlier release has stored a domain without its modifier.
    let describe_result = |definition: &RoutineDefinition| {
        let shape = definition.load_result_shape(|type_oid| schema.get_user_type(type_oid))?;
        let fields = shape.iter().flat_map(|it| &it.fields);
        let fields =
            Vec::from_iter(fields.map(|it| (it.name.clone(), it.data_type.without_modifier())));
        let result = match definition.result {
            RoutineResult::Value(data_type) => RoutineResult::Value(data_type.without_modifier()),
            result => result,
        };
        Ok::<_, SqlError>((result, definition.returns_set, fields))
    };
    let mut input_pairs = old.definition.iter_inputs().zip(new.iter_inputs());
    if old.definition.is_procedure != new.is_procedure {
        Err(SqlError::new(
            SqlState::WRONG_OBJECT_TYPE,
            "cannot change routine kind",
        ))
    } else if describe_result(&old.definition)? != describe_result(new)? {
        Err(create_definition_error(
            "cannot change return type of existing function",
        ))
    } else if let Some((parameter, _)) = input_pairs
        .clone()
        .find(|(old, new)| !old.name.is_empty() && old.name != new.name)
    {
        Err(create_definition_error(format!(
            "cannot change name of input parameter \"{}\"",
            parameter.name
        )))
    } else if input_pairs.any(|(old, new)| old.default.is_some() && new.default.is_none()) {
        Err(create_definition_error(
            "cannot remove parameter defaults from existing function",
        ))
    } else if old.definition.body != new.body
        && let Some(index) = schema
            .list_objects(
                "type = 'index' AND instr(sql, ?1)",
                &[&render_routine_id(old.oid)],
            )?
            .first()
    {
        // SQLite could no longer find the entries of existing rows.
        Err(create_unsupported_error(
            &format!("changing the body of a function that {index} uses"),
            "Drop the index, and create it again afterwards.",
        ))
    } else {
        Ok(())
    }
}

/// A stored call contains the defaults of `old`, and SQLite evaluates it as often as that one's volatility requires.
fn check_stored_calls(
    schema: Schema<'_>,
    old: &StoredRoutine,
    new: &RoutineDefinition,
) -> Result<(), SqlError> {
    let mut input_pairs = old.definition.iter_inputs().zip(new.iter_inputs());
    let change = if input_pairs
        .any(|(old, new)| old.default.is_some() && old.default != new.default)
    {
        "changing a parameter's default in"
    } else if new.volatility > old.definition.volatility && new.result != RoutineResult::Trigger {
        "raising the volatility of"
    } else {
        return Ok(());
    };
    match (schema.list_objects("instr(sql, ?1)", &[&render_routine_id(old.oid)])?).first() {
        Some(caller) => Err(create_unsupported_error(
            &format!("{change} a function that {caller} calls"),
            "Drop the caller, and create it again afterwards.",
        )),
        None => Ok(()),
    }
}

/// Fails if `script` renames or drops `relation`, or its `column`, and a body without quotes may name that.
pub(super) fn check_standard_bodies(
    script: &Script<'_>,
    relation: &StoredObject,
    column: Option<&str>,
) -> Result<(), SqlError> {
    if relation.namespace == Namespace::Temp {
        return Ok(());
    }
    let (schema_name, relation_name) = split_stored_name(&relation.name);
    let schema_name = schema_name.unwrap_or(PUBLIC_SCHEMA);
    for routine in script.schema.list_all_routines()? {
        let definition = &routine.definition;
        let has_name = |name: &str| {
            Lexer::new(&definition.body)
                .any(|it| it.is_name() && unquote_text(it.text).eq_ignore_ascii_case(name))
        };
        if definition.has_standard_body
            && !script.dropped_routines.contains(&routine.oid)
            && has_name(relation_name)
            && column.is_none_or(has_name)
            && (has_name(schema_name)
                || definition
                    .creation_path
                    .iter_schemas()
                    .any(|it| it == schema_name))
        {
            return Err(create_unsupported_error(
                &format!(
                    "renaming or dropping an object that the body of {} \"{}\" names",
                    definition.get_noun(),
                    definition.name
                ),
                "Drop the routine, and create it again afterwards.",
            ));
        }
    }
    Ok(())
}

fn format_temp_view_name(oid: u32) -> String {
    qualify_name(Namespace::Temp, &format!("{TEMP_ROUTINE_PREFIX}{oid}"))
}

fn create_temp_routine(script: &mut Script<'_>, routine: StoredRoutine) -> Result<(), SqlError> {
    let name = format_temp_view_name(routine.oid);
    let marker = Marker {
        placeholder: Some(Placeholder::Routine(routine.into())),
        ..Marker::default()
    };
    script.add_statement(format!(
        "CREATE VIEW {name} {marker} AS SELECT NULL WHERE NULL"
    ))
}

/// Keeps the OID and the comment of `old`.
fn replace_routine(
    script: &mut Script<'_>,
    old: &StoredRoutine,
    definition: RoutineDefinition,
) -> Result<(), SqlError> {
    check_stored_calls(script.schema, old, &definition)?;
    if !old.definition.has_same_behavior(&definition) {
        update_stored_results(script, Some(old.oid), &definition)?;
    }
    if old.get_namespace() == Namespace::Temp {
        script.add_statement(format!("DROP VIEW {}", format_temp_view_name(old.oid)))?;
        return create_temp_routine(
            script,
            StoredRoutine {
                oid: old.oid,
                definition,
            },
        );
    }
    let key = old.definition.get_entry_key();
    script.edit_catalog(
        Namespace::Main,
        key.render_definition_change(&encode_definition(&definition)),
    );
    script.edit_catalog(
        Namespace::Main,
        key.render_rename(&definition.get_entry_key().name),
    );
    Ok(())
}

pub(super) fn set_execute_revoked(
    script: &mut Script<'_>,
    routine: &StoredRoutine,
    is_execute_revoked: bool,
) -> Result<(), SqlError> {
    if routine.definition.is_execute_revoked == is_execute_revoked
        || routine.get_namespace() == Namespace::Temp
    {
        return Ok(());
    }
    let definition = RoutineDefinition {
        is_execute_revoked,
        ..routine.definition.clone()
    };
    replace_routine(script, routine, definition)
}

pub(super) fn alter_routine(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let kind = parser.take_phrase(&ROUTINE_KINDS)?;
    let old = RoutineName::parse(parser)?.get_routine(kind, script.session_schema)?;
    let mut definition = old.definition.clone();
    if skip_owner(parser)? {
        return Ok(());
    } else if parser.accept("RENAME TO") {
        definition.name = parser.take_new_name()?.text;
    } else if parser.accept("SET SCHEMA") {
        if [
            old.get_namespace(),
            move_to_schema(&mut definition, &parser.take_name()?, script.schema)?,
        ]
        .contains(&Namespace::Temp)
        {
            return Err(SqlError::new(
                SqlState::FEATURE_NOT_SUPPORTED,
                "cannot move objects into or out of temporary schemas",
            ));
        }
    } else {
        take_option(parser, &mut definition)?;
        while parser.peek().is_some() && !parser.accept("RESTRICT") {
            take_option(parser, &mut definition)?;
        }
    }
    if definition.get_stored_name() != old.definition.get_stored_name()
        && let Some(caller) = script
            .schema
            .list_objects(
                "NOT (type = 'trigger' AND instr(name, ?2) = 1) AND instr(sql, ?1)",
                &[&render_routine_id(old.oid), STUB_PREFIX],
            )?
            .first()
            .map(ToString::to_string)
            .or(drop::find_calling_domain(script, old.oid)?)
    {
        // The catalog shows the text that the client wrote.
        return Err(create_unsupported_error(
            &format!("renaming a function that {caller} calls"),
            "Create a new function, and change the caller.",
        ));
    }
    let default_schema = if old.get_namespace() == Namespace::Temp {
        "pg_temp"
    } else {
        PUBLIC_SCHEMA
    };
    match find_duplicate(
        script.schema,
        definition.schema.as_deref().unwrap_or(default_schema),
        &definition,
    )? {
        Some(other) if other.oid != old.oid => Err(create_duplicate_error(&definition)),
        _ if definition.get_stored_name() == old.definition.get_stored_name() => {
            replace_routine(script, &old, definition)
        }
        _ => {
            let renamed = StoredRoutine {
                oid: old.oid,
                definition,
            };
            rename_condition_calls(script, old.oid, &qualify_routine(&renamed))?;
            replace_routine(script, &old, renamed.definition)
        }
    }
}

/// `parser` is after `COMMENT ON`.
pub(super) fn set_routine_comment(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let kind = parser.take_phrase(&ROUTINE_KINDS)?;
    let name = RoutineName::parse(parser)?;
    parser.expect("IS")?;
    let comment = (!parser.accept("NULL"))
        .then(|| decode_string(&parser.take_if(|token| token.is_string())?))
        .transpose()?;
    let routine = name.get_routine(kind, script.session_schema)?;
    if routine.get_namespace() == Namespace::Temp {
        return Err(create_unsupported_error(
            "COMMENT on a temp object",
            "Remove the statement.",
        ));
    }
    script.edit_catalog(
        Namespace::Main,
        routine
            .definition
            .get_entry_key()
            .render_comment_change(comment.as_deref().filter(|it| !it.is_empty())),
    );
    Ok(())
}
