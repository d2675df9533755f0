//! `CREATE TABLE` in its three forms.

use std::mem;

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::builtins::render_conversion;
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::identifier::Identifier;

use super::TableEditor;
use crate::ddl::expressions::{SourceKind, translate_named_query};
use crate::ddl::names::{NewName, qualify_name};
use crate::ddl::script::Script;
use crate::ddl::take_change;
use crate::ddl::types::check_row_type_name;
use crate::parse::parse_query;
use crate::schema::definition::{ColumnDefinition, Parser, TableDefinition, TypeName, join_items};
use crate::schema::materialized_views::Materialization;
use crate::schema::{Namespace, RelationKind};

enum TableBody {
    Columns(TableDefinition),
    Query(TableQuery),
}

pub(in crate::ddl) struct TableQuery {
    pub column_names: Vec<Identifier>,
    pub sql: String,
    pub has_data: bool,
    pub materialization: Option<Materialization>,
    pub is_dropped_at_commit: bool,
}

pub(in crate::ddl) fn create_table(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_temp: bool,
    is_unlogged: bool,
) -> Result<(), SqlError> {
    let new_name = NewName::parse(parser, is_temp)?;
    let body = take_change(parser, |parser| take_body(parser, &new_name.name))?;
    if !new_name.check_available(script.schema)? {
        return Ok(());
    }
    check_row_type_name(script.schema, new_name.get_namespace(), &new_name.name)?;
    let body = body?;
    let is_dropped_at_commit = match &body {
        TableBody::Columns(table) => table.is_dropped_at_commit,
        TableBody::Query(query) => query.is_dropped_at_commit,
    };
    if is_dropped_at_commit && new_name.get_namespace() != Namespace::Temp {
        let message = "ON COMMIT can only be used on temporary tables";
        return Err(SqlError::new(SqlState::INVALID_TABLE_DEFINITION, message));
    }
    let mut table = match body {
        TableBody::Columns(table) => TableDefinition {
            is_unlogged,
            ..table
        },
        TableBody::Query(query) => {
            return create_table_from_query(script, new_name, &query, is_unlogged);
        }
    };
    let (columns, constraints) = (
        mem::take(&mut table.columns),
        mem::take(&mut table.constraints),
    );
    let editor = TableEditor::create(script, new_name.get_namespace(), table);
    editor.finish_with_templates(columns, constraints, mem::take(&mut parser.like_clauses))
}

/// Returns whether they have `ON COMMIT DROP`.
fn take_table_options(parser: &mut Parser<'_>) -> Result<bool, SqlError> {
    parser.skip_storage_clause("WITH")?;
    let is_dropped_at_commit =
        !parser.accept("ON COMMIT PRESERVE ROWS") && parser.accept("ON COMMIT DROP");
    match parser.take_phrase(&["ON COMMIT DELETE ROWS", "PARTITION", "INHERITS"]) {
        Ok(clause) => Err(create_unsupported_error(
            &format!("{clause} in CREATE TABLE"),
            "Remove the clause.",
        )),
        Err(_) => Ok(is_dropped_at_commit),
    }
}

fn take_body(parser: &mut Parser<'_>, name: &Identifier) -> Result<TableBody, SqlError> {
    let mut lookahead = parser.clone();
    if let Ok(column_names) = lookahead.take_optional_names()
        && let is_dropped_at_commit = take_table_options(&mut lookahead)?
        && lookahead.accept("AS")
    {
        *parser = lookahead;
        let query = take_query(parser, column_names)?;
        return Ok(TableBody::Query(TableQuery {
            is_dropped_at_commit,
            ..query
        }));
    }
    let mut table = TableDefinition::new(name.clone());
    parser.take_table_body(&mut table)?;
    table.is_dropped_at_commit = take_table_options(parser)?;
    Ok(TableBody::Columns(table))
}

pub(in crate::ddl) fn take_query(
    parser: &mut Parser<'_>,
    column_names: Vec<Identifier>,
) -> Result<TableQuery, SqlError> {
    let is_at_end = |parser: &Parser<'_>| {
        let mut parser = parser.clone();
        parser.accept_any(&["WITH DATA", "WITH NO DATA"]);
        parser.peek().is_none_or(|token| token.matches_text(";"))
    };
    let source = parser.capture_expression(|parser| {
        while parser.advance().is_some() && !is_at_end(parser) {}
        Ok(())
    })?;
    let has_data = parser.accept("WITH DATA") || !parser.accept("WITH NO DATA");
    parser.check_embedded_syntax(parse_query, &source.sql)?;
    Ok(TableQuery {
        column_names,
        sql: source.sql,
        has_data,
        materialization: None,
        is_dropped_at_commit: false,
    })
}

pub(in crate::ddl) fn create_table_from_query(
    script: &mut Script<'_>,
    new_name: NewName,
    source: &TableQuery,
    is_unlogged: bool,
) -> Result<(), SqlError> {
    let query = translate_named_query(
        &source.sql,
        &source.column_names,
        None,
        script.session_schema,
    )?;
    let mut table = TableDefinition {
        is_unlogged,
        materialization: source.materialization,
        is_dropped_at_commit: source.is_dropped_at_commit,
        ..TableDefinition::new(new_name.name.clone())
    };
    let aliases = Vec::from_iter((0..query.columns.len()).map(|index| format!("value{index}")));
    let has_legacy_source = query
        .relations
        .iter()
        .any(|it| it.is_legacy || it.kind != RelationKind::Table);
    let mut values = Vec::new();
    for ((name, query_type), alias) in query.columns.into_iter().zip(&aliases) {
        let mut type_name = TypeName::from_type(query_type)?;
        let data_type = type_name.resolve_type()?;
        type_name.adjust_affinity(data_type);
        table.columns.push(ColumnDefinition {
            has_ascii_collation: query.ascii_columns.contains(&table.columns.len()),
            ..ColumnDefinition::new(name, type_name, data_type)
        });
        values.push(match has_legacy_source {
            true => render_conversion(alias, data_type),
            false => alias.clone(),
        });
    }
    script.copies_domain_values = !query.domain_oids.is_empty();
    let mut editor = TableEditor::create(script, new_name.get_namespace(), table);
    for (index, domain_oid) in query.domain_oids {
        editor.set_domain(index, Some(domain_oid))?;
        editor.translate_default(index, SourceKind::New)?;
    }
    editor.finish()?;
    if source.has_data {
        script.effects.stores_query_result = true;
        // The last statement gives the row count.
        script.final_statements.push(format!(
            "WITH tenure_rows ({}) AS ({}) INSERT INTO {} SELECT {} FROM tenure_rows",
            join_items(aliases),
            query.sql,
            qualify_name(new_name.get_namespace(), &new_name.name),
            join_items(values)
        ));
    }
    Ok(())
}

/// The arguments are in the module's own syntax.
pub(in crate::ddl) fn create_virtual_table(
    parser: &mut Parser<'_>,
    script: &mut Script<'_>,
    is_temp: bool,
) -> Result<(), SqlError> {
    let new_name = NewName::parse(parser, is_temp)?;
    parser.expect("USING")?;
    let module = parser.take_until(&[";"])?;
    if new_name.check_available(script.schema)? {
        let name = qualify_name(new_name.get_namespace(), &new_name.name);
        script.add_statement(format!("CREATE VIRTUAL TABLE {name} USING {module}"))?;
    }
    Ok(())
}
