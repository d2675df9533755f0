//! The statements on PostgreSQL's triggers. [`crate::routines::trigger`] describes how they are stored.

use std::sync::Arc;

use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::lexer::Lexer;
use tenure_sql_core::quoting::quote_name;

use super::dependencies::list_own_triggers;
use super::drop::{accept_cascade, drop_object};
use super::names::{create_missing_error, get_relation};
use super::routine::RoutineName;
use super::script::Script;
use crate::compile::compile_trigger_condition;
use crate::routines::trigger::{STUB_PREFIX, TriggerStub, get_trigger_name};
use crate::routines::{FunctionTrigger, RoutineResult, TriggerOperation, TriggerTiming};
use crate::schema::definition::{Parser, QualifiedName};
use crate::schema::stored_catalog::{EntryKey, EntryKind};
use crate::schema::{
    Column, Generation, Namespace, ObjectKind, Relation, RelationKind, Schema, StoredObject,
};

struct TriggerSyntax<'a> {
    trigger: FunctionTrigger,
    table_name: QualifiedName,
    column_names: Vec<Identifier>,
    condition: Option<String>,
    function: RoutineName<'a>,
}

/// Returns whether the `CREATE` statement that `parser` is in defines one of PostgreSQL's triggers.
pub(super) fn is_at_function_trigger(parser: &Parser<'_>) -> bool {
    let mut lookahead = parser.clone();
    lookahead.accept_any(&["TRIGGER", "CONSTRAINT TRIGGER"])
        && lookahead.take_until(&["BEGIN", "EXECUTE"]).is_ok()
        && lookahead.is_at("EXECUTE")
}

fn parse_trigger<'a>(parser: &mut Parser<'a>) -> Result<TriggerSyntax<'a>, SqlError> {
    let is_constraint = parser.accept("CONSTRAINT");
    parser.expect("TRIGGER")?;
    let name = parser.take_new_name()?.text;
    let timing = TriggerTiming::ALL
        .into_iter()
        .find(|it| (!is_constraint || *it == TriggerTiming::After) && parser.accept(it.get_name()));
    let timing = timing.ok_or_else(|| parser.create_error())?;
    let (mut operations, mut column_names) = (Vec::new(), Vec::new());
    while operations.is_empty() || parser.accept("OR") {
        let operation = TriggerOperation::ALL
            .into_iter()
            .find(|it| !operations.contains(it) && parser.accept(it.get_name()));
        operations.push(operation.ok_or_else(|| parser.create_error())?);
        if operation == Some(TriggerOperation::Update) && parser.accept("OF") {
            column_names = parser.take_list(Parser::take_name)?;
        }
    }
    operations.sort_by_key(|it| *it as u8);
    parser.expect("ON")?;
    let table_name = parser.take_qualified_name()?;
    let (mut is_deferrable, mut is_initially_deferred) = (false, false);
    while is_constraint
        && let Ok(option) = parser.take_phrase(&[
            "DEFERRABLE",
            "NOT DEFERRABLE",
            "INITIALLY DEFERRED",
            "INITIALLY IMMEDIATE",
        ])
    {
        is_initially_deferred |= option == "INITIALLY DEFERRED";
        is_deferrable |= is_initially_deferred || option == "DEFERRABLE";
    }
    if parser.is_at("REFERENCING") {
        return Err(create_unsupported_error(
            "a trigger with transition tables",
            "Use a trigger FOR EACH ROW.",
        ));
    }
    let is_for_each_row = !parser.accept_any(&["FOR EACH STATEMENT", "FOR STATEMENT"])
        && parser.accept_any(&["FOR EACH ROW", "FOR ROW"]);
    if is_constraint && !is_for_each_row {
        return Err(parser.create_error());
    }
    let condition = parser
        .accept("WHEN")
        .then(|| parser.take_parenthesized_expression())
        .transpose()?
        .map(|it| it.sql);
    parser.take_phrase(&["EXECUTE FUNCTION", "EXECUTE PROCEDURE"])?;
    let function = RoutineName::parse_without_parameters(parser)?;
    let arguments = if parser.accept("( )") {
        Vec::new()
    } else {
        parser.take_parenthesized_list(|it| it.take_option_value())?
    };
    parser.expect_end()?;
    let trigger = FunctionTrigger {
        name,
        number: 0,
        timing,
        operations,
        is_for_each_row,
        function_oid: 0,
        arguments,
        firing_mode: 'O',
        is_constraint,
        is_deferrable,
        is_initially_deferred,
        condition: None,
    };
    Ok(TriggerSyntax {
        trigger,
        table_name,
        column_names,
        condition,
        function,
    })
}

pub(super) fn create_trigger(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_replacement: bool,
) -> Result<(), SqlError> {
    let TriggerSyntax {
        mut trigger,
        table_name,
        column_names,
        condition,
        function,
    } = parse_trigger(parser)?;
    let table = get_relation(script.schema, &table_name)?;
    table.check_not_materialized("get a trigger from")?;
    let translate_condition = |source: &String| {
        compile_trigger_condition(
            source,
            &table,
            table.namespace,
            &crate::resolve::RoutineScope::SearchPath,
            script.session_schema,
        )
    };
    let condition_sql = condition
        .as_ref()
        .map(translate_condition)
        .transpose()?
        .map(|it| it.sql);
    trigger.condition = condition.zip(condition_sql.clone());
    let get_column_name = |name: &Identifier| match table.find_column(name) {
        Some(index) => Ok(table.columns[index].name.clone()),
        None => Err(create_missing_error(
            SqlState::UNDEFINED_COLUMN,
            "column",
            name,
        )),
    };
    let column_names = column_names
        .iter()
        .map(get_column_name)
        .collect::<Result<_, _>>()?;
    let mut stub = TriggerStub {
        trigger,
        is_on_view: table.kind != RelationKind::Table,
        column_names,
        condition_sql,
    };
    check_trigger(&stub, &table)?;
    stub.trigger.function_oid = get_function_oid(&function, &table, script.session_schema)?;
    let stubs = script.schema.list_objects_in(
        table.namespace,
        "type = 'trigger' AND instr(name, ?1) = 1",
        &[STUB_PREFIX],
    )?;
    stub.trigger.number = stubs
        .iter()
        .filter_map(TriggerStub::parse_stored)
        .map(|it| it.trigger.number + 1)
        .max()
        .unwrap_or(0);
    match find_trigger(script.schema, &table, &stub.trigger.name)? {
        Some(old) if is_replacement => drop_object(script, &old)?,
        Some(old) => return Err(create_duplicate_error(&old)),
        None => {}
    }
    add_stub(script, &stub, table.namespace, &table.name)
}

fn get_function_oid(
    function: &RoutineName<'_>,
    table: &Relation,
    schema: Schema<'_>,
) -> Result<u32, SqlError> {
    if let Some(function_oid) = function.find_search_trigger_oid(schema)? {
        return Ok(function_oid);
    }
    let function = function.get_routine("FUNCTION", schema)?;
    if function.definition.result != RoutineResult::Trigger {
        return Err(SqlError::new(
            SqlState::INVALID_OBJECT_DEFINITION,
            format!(
                "function {} must return type trigger",
                function.definition.name
            ),
        ));
    } else if (function.get_namespace(), table.namespace) == (Namespace::Temp, Namespace::Main) {
        return Err(create_unsupported_error(
            "a temp function in a trigger of a permanent table",
            "Create the function in a schema.",
        ));
    }
    Ok(function.oid)
}

fn add_stub(
    script: &mut Script<'_>,
    stub: &TriggerStub,
    namespace: Namespace,
    table_name: &str,
) -> Result<(), SqlError> {
    if stub.trigger.fires_before_inserted_row() {
        script
            .pending
            .record_insert_function(namespace, table_name, true);
    }
    script.add_statement(stub.render_creation(namespace, table_name))
}

fn create_duplicate_error(trigger: &StoredObject) -> SqlError {
    SqlError::new(
        SqlState::DUPLICATE_OBJECT,
        format!(
            "{trigger} for relation \"{}\" already exists",
            trigger.table_name
        ),
    )
}

fn check_trigger(
    TriggerStub {
        trigger,
        is_on_view,
        column_names,
        condition_sql,
    }: &TriggerStub,
    table: &Relation,
) -> Result<(), SqlError> {
    let has_operation = |operation| trigger.operations.contains(&operation);
    let tokens = Vec::from_iter(Lexer::for_stored(
        condition_sql.as_deref().unwrap_or_default(),
    ));
    let reads_row = |qualifier: &str| {
        tokens
            .array_windows()
            .any(|[name, next]| name.text == qualifier && next.text == ".")
    };
    let (is_instead, reads_old, reads_new) = (
        trigger.timing == TriggerTiming::InsteadOf,
        reads_row("\"old\""),
        reads_row("\"new\""),
    );
    let reads_new_generated_column = tokens.array_windows().any(|[qualifier, dot, name]| {
        let is_named = |column: &Column| {
            column.generation == Generation::Computed && name.text == quote_name(&column.name)
        };
        (qualifier.text, dot.text) == ("\"new\"", ".") && table.columns.iter().any(is_named)
    });
    let has_subquery = trigger
        .condition
        .as_ref()
        .is_some_and(|(source, _)| Lexer::new(source).any(|token| token.matches_text("SELECT")));
    let (state, message) = if table.kind == RelationKind::Virtual || is_instead && !is_on_view {
        (
            SqlState::WRONG_OBJECT_TYPE,
            "this kind of table cannot have this kind of trigger",
        )
    } else if *is_on_view
        && (trigger.is_for_each_row && !is_instead || has_operation(TriggerOperation::Truncate))
    {
        (
            SqlState::WRONG_OBJECT_TYPE,
            "views cannot have TRUNCATE triggers, or row-level BEFORE or AFTER triggers",
        )
    } else if trigger.is_for_each_row && has_operation(TriggerOperation::Truncate) {
        (
            SqlState::FEATURE_NOT_SUPPORTED,
            "TRUNCATE FOR EACH ROW triggers are not supported",
        )
    } else if is_instead
        && (!trigger.is_for_each_row || condition_sql.is_some() || !column_names.is_empty())
    {
        (
            SqlState::FEATURE_NOT_SUPPORTED,
            "INSTEAD OF triggers must be FOR EACH ROW, without a condition or a column list",
        )
    } else if has_subquery {
        (
            SqlState::FEATURE_NOT_SUPPORTED,
            "cannot use subquery in trigger WHEN condition",
        )
    } else if !trigger.is_for_each_row && (reads_old || reads_new) {
        (
            SqlState::INVALID_OBJECT_DEFINITION,
            "statement trigger's WHEN condition cannot reference column values",
        )
    } else if reads_old && has_operation(TriggerOperation::Insert) {
        (
            SqlState::INVALID_OBJECT_DEFINITION,
            "INSERT trigger's WHEN condition cannot reference OLD values",
        )
    } else if reads_new && has_operation(TriggerOperation::Delete) {
        (
            SqlState::INVALID_OBJECT_DEFINITION,
            "DELETE trigger's WHEN condition cannot reference NEW values",
        )
    } else if reads_new_generated_column && trigger.timing == TriggerTiming::Before {
        (
            SqlState::INVALID_OBJECT_DEFINITION,
            "BEFORE trigger's WHEN condition cannot reference NEW generated columns",
        )
    } else {
        return Ok(());
    };
    Err(SqlError::new(state, message).with_origin(ErrorOrigin::Program))
}

fn list_triggers(schema: Schema<'_>, table: &Relation) -> Result<Vec<StoredObject>, SqlError> {
    let name = table.name.clone();
    list_own_triggers(
        schema,
        &StoredObject {
            namespace: table.namespace,
            kind: ObjectKind::Table,
            table_name: name.clone(),
            name,
            sql: String::new(),
        },
    )
}

fn find_trigger(
    schema: Schema<'_>,
    table: &Relation,
    name: &str,
) -> Result<Option<StoredObject>, SqlError> {
    Ok(list_triggers(schema, table)?
        .into_iter()
        .find(|it| get_trigger_name(&it.name) == name))
}

fn get_trigger(
    schema: Schema<'_>,
    table: &Arc<Relation>,
    name: &str,
) -> Result<StoredObject, SqlError> {
    find_trigger(schema, table, name)?.ok_or_else(|| {
        SqlError::new(
            SqlState::UNDEFINED_OBJECT,
            format!(
                "trigger \"{name}\" for table \"{}\" does not exist",
                table.name
            ),
        )
    })
}

/// Consumes `name ON table`.
fn take_trigger_name(parser: &mut Parser<'_>) -> Result<(Identifier, QualifiedName), SqlError> {
    let name = parser.take_new_name()?;
    parser.expect("ON")?;
    Ok((name, parser.take_qualified_name()?))
}

/// Returns whether `TRIGGER name ON` comes next. SQLite's `DROP TRIGGER` names no table.
pub(super) fn is_at_trigger_with_table(parser: &Parser<'_>) -> bool {
    let mut lookahead = parser.clone();
    lookahead.accept_any(&["TRIGGER IF EXISTS", "TRIGGER"])
        && lookahead.take_name().is_ok()
        && lookahead.is_at("ON")
}

pub(super) fn drop_trigger(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let is_optional = parser.take_phrase(&["TRIGGER IF EXISTS", "TRIGGER"])? != "TRIGGER";
    let (name, table_name) = take_trigger_name(parser)?;
    accept_cascade(parser);
    parser.expect_end()?;
    match get_relation(script.schema, &table_name)
        .and_then(|table| get_trigger(script.schema, &table, &name))
    {
        Err(error)
            if is_optional
                && [SqlState::UNDEFINED_TABLE, SqlState::UNDEFINED_OBJECT]
                    .contains(&error.state) =>
        {
            Ok(())
        }
        trigger => drop_object(script, &trigger?),
    }
}

/// Stores the trigger again after `change`. Its entry in the stored catalog stays.
fn change_trigger(
    script: &mut Script<'_>,
    object: &StoredObject,
    change: impl FnOnce(&mut FunctionTrigger),
) -> Result<(), SqlError> {
    let mut stub = TriggerStub::parse_stored(object).ok_or_else(|| {
        create_unsupported_error(
            &format!("altering {object}, which has SQLite's syntax,"),
            "Drop it, and create it again.",
        )
    })?;
    change(&mut stub.trigger);
    drop_object(script, object)?;
    add_stub(script, &stub, object.namespace, &object.table_name)
}

/// `parser` is after `ALTER TRIGGER`.
pub(super) fn rename_trigger(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
) -> Result<(), SqlError> {
    let (name, table_name) = take_trigger_name(parser)?;
    parser.expect("RENAME TO")?;
    let new_name = parser.take_new_name()?.text;
    let table = get_relation(script.schema, &table_name)?;
    let object = get_trigger(script.schema, &table, &name)?;
    if let Some(other) = find_trigger(script.schema, &table, &new_name)? {
        return Err(create_duplicate_error(&other));
    }
    script.edit_catalog(
        table.namespace,
        EntryKey::new(EntryKind::Trigger, &table.name, &name).render_rename(&new_name),
    );
    change_trigger(script, &object, |trigger| trigger.name = new_name)
}

/// Consumes `ENABLE TRIGGER name` or one of its variants, if that comes next. Returns the value of `pg_trigger.tgenabled`,
/// and the name unless it is `ALL` or `USER`.
fn accept_firing_change(
    parser: &mut Parser<'_>,
) -> Option<Result<(char, Option<Identifier>), SqlError>> {
    const MODES: [(&str, char); 4] = [
        ("ENABLE TRIGGER", 'O'),
        ("DISABLE TRIGGER", 'D'),
        ("ENABLE REPLICA TRIGGER", 'R'),
        ("ENABLE ALWAYS TRIGGER", 'A'),
    ];
    let (_, mode) = MODES.into_iter().find(|it| parser.accept(it.0))?;
    let is_group = matches!(mode, 'O' | 'D') && parser.accept_any(&["ALL", "USER"]);
    Some(
        (!is_group)
            .then(|| parser.take_new_name())
            .transpose()
            .map(|name| (mode, name)),
    )
}

/// Runs the rest of an `ALTER TABLE` if that enables or disables triggers, and otherwise returns false.
pub(super) fn try_change_firing_modes(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    table_name: &QualifiedName,
    is_optional: bool,
) -> Result<bool, SqlError> {
    if accept_firing_change(&mut parser.clone()).is_none() {
        return Ok(false);
    }
    let mut disables_keys = false;
    let changes = parser.take_list(|parser| {
        disables_keys |= parser.is_at_phrase("DISABLE TRIGGER ALL");
        accept_firing_change(parser).unwrap_or_else(|| {
            Err(create_unsupported_error(
                "another action beside ENABLE or DISABLE TRIGGER",
                "Use two statements.",
            ))
        })
    })?;
    parser.expect_end()?;
    let table = match get_relation(script.schema, table_name) {
        Err(error) if is_optional && error.state == SqlState::UNDEFINED_TABLE => return Ok(true),
        table => table?,
    };
    if disables_keys {
        check_no_foreign_key(script.schema, &table)?;
    }
    changes
        .iter()
        .flat_map(|(_, name)| name)
        .try_for_each(|name| get_trigger(script.schema, &table, name).map(drop))?;
    for object in list_triggers(script.schema, &table)? {
        if let Some((mode, _)) = changes.iter().rfind(|(_, name)| {
            name.as_ref()
                .is_none_or(|it| it.text == get_trigger_name(&object.name))
        }) && *mode
            != TriggerStub::parse_stored(&object).map_or('O', |it| it.trigger.firing_mode)
        {
            change_trigger(script, &object, |trigger| trigger.firing_mode = *mode)?;
        }
    }
    Ok(true)
}

/// PostgreSQL enforces foreign keys with triggers, which only a superuser may disable.
fn check_no_foreign_key(schema: Schema<'_>, table: &Relation) -> Result<(), SqlError> {
    const QUERY: &str = "SELECT 1 FROM builtin.pragma_table_list t, builtin.pragma_foreign_key_list(t.name, ?2) k \
        WHERE t.schema = ?2 AND ?1 COLLATE NOCASE IN (t.name, k.\"table\") LIMIT 1";
    if schema
        .query_rows(QUERY, &[&table.name, table.namespace.get_sqlite_name()])?
        .is_empty()
    {
        return Ok(());
    }
    let message = format!(
        "permission denied: the foreign keys of \"{}\" cannot be disabled",
        table.name
    );
    Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
        .with_hint("Use DISABLE TRIGGER USER."))
}

/// Adds the calls of the `TRUNCATE` triggers of `tables` that have `timing`.
pub(super) fn fire_truncate_triggers(
    script: &mut Script<'_>,
    tables: &[StoredObject],
    timing: TriggerTiming,
) -> Result<(), SqlError> {
    if script.schema.source.is_import_mode() {
        return Ok(());
    }
    let tables = tables.iter().map(|it| (it.namespace, &*it.name));
    let calls =
        script
            .schema
            .render_statement_trigger_calls(tables, timing, TriggerOperation::Truncate)?;
    calls
        .into_iter()
        .try_for_each(|sql| script.add_statement(sql))
}
