//! SQLite's `CREATE TRIGGER`.

mod conditions;
mod refresh;
mod rename;
mod source;
mod temp;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::quoting::quote_name;

pub(super) use self::conditions::{edit_condition_source, rename_condition_calls, replace_stub};
pub(super) use self::refresh::{refresh_inserting_triggers, refresh_triggers, store_action};
pub(super) use self::rename::{record_rename, replace_conflicting_aliases};
pub(super) use self::source::{find_source_error, translate_stored_source};
pub(crate) use self::temp::check_temp_triggers;
use self::temp::find_table_rowid;
use super::names::{NewName, create_missing_error, get_relation, qualify_name};
use super::script::Script;
use crate::compile::{TriggerSql, compile_trigger_condition, compile_trigger_statement};
use crate::parse::{parse_data_statement, parse_expression};
use crate::resolve::RoutineScope;
use crate::schema::definition::{Parser, Rename, TriggerDefinition, join_names};
use crate::schema::{Namespace, Relation, Schema};

pub(super) fn create_trigger(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_temp: bool,
) -> Result<(), SqlError> {
    let mut new_name = NewName::parse_for_table_member(parser, is_temp)?;
    let timing = parser
        .take_phrase(&["BEFORE", "AFTER", "INSTEAD OF"])
        .unwrap_or("BEFORE");
    let mut event = parser
        .take_phrase(&["INSERT", "UPDATE", "DELETE"])?
        .to_owned();
    let column_names = parser
        .accept("OF")
        .then(|| parser.take_list(Parser::take_name));
    let column_names = column_names.transpose()?;
    parser.expect("ON")?;
    let mut table_name = parser.take_qualified_name()?;
    if new_name.namespace == Some(Namespace::Main) {
        table_name.namespace.get_or_insert(Namespace::Main);
    }
    let source = parser
        .capture_expression(|parser| take_action(parser).map(drop))?
        .sql;
    parser.expect_end()?;
    // A trigger is translated again when its tables change, and then has no session.
    if script
        .session_schema
        .list_path_schemas()?
        .iter()
        .any(|name| Namespace::from_name(name).is_none())
    {
        let feature = "CREATE TRIGGER under a search_path with a schema other than public";
        return Err(create_unsupported_error(
            feature,
            "Run RESET search_path, and qualify the names.",
        ));
    }
    let table = get_relation(script.schema, &table_name)?;
    table.check_not_materialized("get a trigger from")?;
    if table.namespace == Namespace::Temp {
        new_name.move_to_temp()?;
    }
    if let Some(names) = column_names {
        let get_stored_name = |name: &Identifier| match table.find_column(name) {
            Some(index) => Ok(&table.columns[index].name),
            None => Err(create_missing_error(
                SqlState::UNDEFINED_COLUMN,
                "column",
                name,
            )),
        };
        let names: Vec<_> = names
            .iter()
            .map(get_stored_name)
            .collect::<Result<_, _>>()?;
        event.extend([" OF ", &join_names(names)]);
    }
    let namespace = new_name.get_namespace();
    let action = translate_action(
        &source,
        &table,
        namespace,
        &RoutineScope::SearchPath,
        script.schema,
        None,
    )?;
    let mut renames: Vec<Rename> = Vec::new();
    for relation in &action.relations {
        if !renames
            .iter()
            .any(|it| it.is_of(relation.namespace, &relation.name))
            && let Some(stored) = script
                .schema
                .find_relation(Some(relation.namespace), &relation.name)?
        {
            renames.push(Rename::from_relation(&stored));
        }
    }
    let definition = TriggerDefinition {
        action: action.sql,
        source,
        renames,
        table_rowid: match namespace == table.namespace {
            true => None,
            false => find_table_rowid(script.schema, &table.name)?,
        },
    };
    let action = definition.render_action();
    let target = match namespace {
        // An export can be attached under another name.
        Namespace::Main => quote_name(&table.name),
        Namespace::Temp => qualify_name(table.namespace, &table.name),
    };
    script.add_statement(format!(
        "CREATE TRIGGER {}{} {timing} {event} ON {target} {action}",
        if new_name.is_optional {
            "IF NOT EXISTS "
        } else {
            ""
        },
        qualify_name(namespace, &new_name.name),
    ))
}

/// With `error`, the body raises it before its first statement.
fn translate_action(
    source: &str,
    table: &Relation,
    namespace: Namespace,
    scope: &RoutineScope,
    schema: Schema<'_>,
    error: Option<&SqlError>,
) -> Result<TriggerSql, SqlError> {
    let (condition, statements) = take_action(&mut Parser::for_client(source))?;
    let mut action = TriggerSql::default();
    let mut append = |prefix: &str, part: TriggerSql, suffix: &str| {
        action.sql.extend([prefix, &part.sql, suffix]);
        action.has_session_literal |= part.has_session_literal;
        action.relations.extend(part.relations);
    };
    if let Some(condition) = condition {
        append(
            "WHEN ",
            compile_trigger_condition(condition, table, namespace, scope, schema)?,
            " ",
        );
    }
    append("BEGIN", TriggerSql::default(), "\n");
    if let Some(error) = error {
        let call = tenure_sql_core::errors::render_error(error.state, &error.message);
        append(&format!("  SELECT {call}"), TriggerSql::default(), ";\n");
    }
    for statement in statements {
        append(
            "  ",
            compile_trigger_statement(statement, table, namespace, scope, schema)?,
            ";\n",
        );
    }
    action.sql.push_str("END");
    Ok(action)
}

/// Consumes the condition and the statements of the body.
fn take_action<'a>(parser: &mut Parser<'a>) -> Result<(Option<&'a str>, Vec<&'a str>), SqlError> {
    parser.accept("FOR EACH ROW");
    let condition = parser
        .accept("WHEN")
        .then(|| parser.take_until(&["BEGIN"]))
        .transpose()?;
    if let Some(condition) = condition {
        parser.check_embedded_syntax(parse_expression, condition)?;
    }
    parser.expect("BEGIN")?;
    let mut statements = Vec::new();
    while !parser.accept("END") {
        let statement = parser
            .take_until(&[";"])
            .and_then(|statement| parser.expect(";").map(|()| statement));
        let statement = statement.map_err(|error| {
            error.with_hint(
                "psql ends a statement at each semicolon; write \\; inside the body of a trigger.",
            )
        })?;
        parser.check_embedded_syntax(parse_data_statement, statement)?;
        statements.push(statement);
    }
    Ok((condition, statements))
}
