//! The entry point of the pipeline that will replace the token rewriter.

use std::sync::LazyLock;

use tenure_protocol::statement::{Column, TypeOid};
use tenure_protocol::{SqlError, SqlState};

use crate::catalog::adapt_client_query;
use crate::cursor::Cursor;
use crate::ddl::translate_definition;
use crate::errors::create_unsupported_error;
use crate::infer::ResultShape;
use crate::parse::parse_data_statement;
use crate::resolve::Resolver;
use crate::schema::Schema;
use crate::split::split_statements;
use crate::translate::Translation;
use crate::tree::Statement;
use crate::types::Type;

const DATA_COMMANDS: &[&str] = &[
    "SELECT", "INSERT", "UPDATE", "DELETE", "WITH", "VALUES", "TABLE", "REPLACE", "(",
];

pub fn is_enabled() -> bool {
    static IS_ENABLED: LazyLock<bool> =
        LazyLock::new(|| std::env::var_os("TENURE_NEW_SQL").is_some());
    *IS_ENABLED
}

/// Translates a statement that [`crate::classify_statement`] assigns to the engine, or a `COPY`. The
/// result is valid until the schema changes.
pub fn translate(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let mut statements = split_statements(sql);
    let sql = adapt_client_query(statements.next().unwrap_or_default());
    if statements.next().is_some() {
        let message = "cannot insert multiple commands into a prepared statement";
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    let mut cursor = Cursor::new(&sql);
    let (statements, result_shape) = match cursor.advance() {
        None => Default::default(),
        Some(command) if command.is_any(DATA_COMMANDS) => {
            return translate_data_statement(&sql, declared_types, schema);
        }
        Some(command) => match command.fold_case(&mut [0; 24]) {
            b"explain" => {
                return translate_explain(&sql[command.get_end_offset()..], declared_types, schema);
            }
            b"copy" => {
                let (sql, copy_target) = crate::copy::build_statement(&sql, schema)?;
                let translation = translate_data_statement(&sql, &[], schema)?;
                return Ok(Translation {
                    parameter_source: match copy_target {
                        Some(_) => crate::ParameterSource::CopyRows,
                        None => crate::ParameterSource::Client,
                    },
                    copy_target,
                    ..translation
                });
            }
            b"pragma" => (vec![sql.to_string()], ResultShape::Pragma),
            _ => (translate_definition(&sql, schema)?, ResultShape::default()),
        },
    };
    Ok(Translation {
        statements,
        parameter_types: declared_types.to_vec(),
        result_shape,
        ..Translation::default()
    })
}

/// `sql` is what follows `EXPLAIN`. The result is SQLite's.
fn translate_explain(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let mut cursor = Cursor::new(sql);
    let prefix = if cursor.accept("QUERY PLAN") {
        "EXPLAIN QUERY PLAN "
    } else {
        "EXPLAIN "
    };
    if cursor.is_at("(")
        || cursor
            .peek()
            .is_some_and(|command| !command.is_any(DATA_COMMANDS))
    {
        let hint = "Use EXPLAIN QUERY PLAN on a query, INSERT, UPDATE or DELETE.";
        return Err(create_unsupported_error("this form of EXPLAIN", hint));
    }
    let mut translation =
        translate_data_statement(&sql[cursor.get_consumed_end()..], declared_types, schema)?;
    translation.statements[0].insert_str(0, prefix);
    Ok(Translation {
        statements: translation.statements,
        parameter_types: translation.parameter_types,
        ..Translation::default()
    })
}

fn translate_data_statement(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let mut resolver = Resolver::new(schema, None, sql.len());
    for &type_oid in declared_types {
        resolver
            .parameter_types
            .push(Type::from_oid(type_oid).ok_or_else(|| {
                let feature = format!("a parameter of the type with OID {}", type_oid.0);
                create_unsupported_error(&feature, "Send the value as text.")
            })?);
    }
    let statement = resolver.resolve_statement(&parse_data_statement(sql)?)?;
    let sql = resolver.generate_sql(|generator| generator.render_statement(&statement))?;
    resolver.parameter_casts.sort_by_key(|cast| cast.index);
    let columns = match statement {
        Statement::Query(query) => query.columns,
        Statement::Change(change) => change.columns,
    };
    let columns = columns.into_iter().map(|column| Column {
        name: column.name,
        type_oid: find_static_oid(column.data_type),
    });
    Ok(Translation {
        statements: vec![sql],
        parameter_types: resolver
            .parameter_types
            .into_iter()
            .map(find_static_oid)
            .collect(),
        parameter_casts: resolver.parameter_casts,
        needs_write_lock: !resolver.row_access.locking_clauses.is_empty(),
        row_access: resolver.row_access,
        result_shape: ResultShape::Inferred(columns.collect()),
        ..Translation::default()
    })
}

/// Returns [`TypeOid::UNSPECIFIED`] if only the values have types.
fn find_static_oid(data_type: Type) -> TypeOid {
    match data_type {
        Type::Any | Type::Unknown => TypeOid::UNSPECIFIED,
        _ => data_type.get_oid(),
    }
}
