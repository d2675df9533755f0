//! Translates one statement into SQLite's dialect and types its parameters and result columns.
//!
//! There are two passes. [`rewrite_sql`] replaces PostgreSQL's syntax token by token, which leaves
//! text that SQLite's grammar accepts. [`infer_types`] then parses that text and infers the types.

use tenure_protocol::SqlError;
use tenure_protocol::statement::{Column, TypeOid};

use crate::infer::{ResultShape, find_pragma_column_type, infer_types};
use crate::rewrite::old_schema::Schema;
use crate::rewrite::{declare_derived_table, rewrite_sql};
use crate::types::{UNKNOWN, find_column_type, oid};

/// Where an execution has the values of a translation's parameters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ParameterSource {
    #[default]
    Client,
    /// In its text, whose [`Template`](crate::Template) was translated.
    Literals,
    /// In the rows that [`pack_row`](crate::pack_row) wrote. The statement runs once for each.
    CopyRows,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Translation {
    /// Usually one statement. Several run atomically, each prepared after the previous one has run,
    /// and only the last has parameters or rows.
    pub statements: Vec<String>,
    /// [`TypeOid::UNSPECIFIED`] where the type is unknown.
    pub parameter_types: Vec<TypeOid>,
    /// The statement locks rows, as `SELECT ... FOR UPDATE` does.
    pub needs_write_lock: bool,
    pub row_access: crate::RowAccess,
    pub parameter_source: ParameterSource,
    /// In the order of the parameters.
    pub(crate) parameter_casts: Vec<crate::resolve::ParameterCast>,
    pub(crate) copy_target: Option<Box<crate::copy::CopyTarget>>,
    pub(crate) result_shape: ResultShape,
}

impl Translation {
    /// Returns the parameter types to tell the client, with `text` for the unknown ones.
    pub fn describe_parameters(&self) -> Vec<TypeOid> {
        let describe = |type_oid: &TypeOid| match *type_oid {
            TypeOid::UNSPECIFIED => oid::TEXT,
            known => known,
        };
        match self.parameter_source {
            ParameterSource::Literals => Vec::new(),
            _ => self.parameter_types.iter().map(describe).collect(),
        }
    }

    /// Returns the result columns, given the name and declared type that SQLite reports for each.
    /// An unknown type is [`TypeOid::UNSPECIFIED`]; any value can be sent as `text`.
    pub fn describe_columns(&self, prepared_columns: &[(&str, Option<&str>)]) -> Vec<Column> {
        if let ResultShape::Inferred(columns) = &self.result_shape
            && columns.len() == prepared_columns.len()
        {
            return columns.clone();
        }
        let describe = |&(name, declared_type): &(&str, Option<&str>)| {
            let type_oid = match self.result_shape {
                ResultShape::Pragma => find_pragma_column_type(name),
                _ => declared_type.and_then(find_column_type),
            };
            Column {
                name: name.to_owned(),
                type_oid: type_oid.unwrap_or(TypeOid::UNSPECIFIED),
            }
        };
        prepared_columns.iter().map(describe).collect()
    }
}

/// Translates a statement that [`crate::classify_statement`] assigns to the engine, or a `COPY`.
///
/// Unknown names and most syntax errors are left for SQLite to report. The result is valid until the
/// schema changes.
pub fn translate(
    sql: &str,
    declared_types: &[TypeOid],
    schema: &dyn Schema,
) -> Result<Translation, SqlError> {
    let mut rewritten = rewrite_sql(sql, schema)?;
    let mut parameter_types: Vec<TypeOid> = declared_types
        .iter()
        .map(|declared| {
            if *declared == UNKNOWN {
                TypeOid::UNSPECIFIED
            } else {
                *declared
            }
        })
        .collect();
    parameter_types.resize(
        rewritten.parameter_count.max(declared_types.len()),
        TypeOid::UNSPECIFIED,
    );
    let result_shape = match rewritten.statements.last_mut() {
        Some(statement) => infer_types(statement, &mut parameter_types, schema)?,
        None => ResultShape::Unknown,
    };
    if let (ResultShape::Inferred(columns), [statement]) =
        (&result_shape, &rewritten.statements[..])
        && let Some(statements) = declare_derived_table(statement, columns, schema)
    {
        rewritten.statements = statements;
    }
    Ok(Translation {
        statements: rewritten.statements,
        parameter_types,
        needs_write_lock: rewritten.needs_write_lock,
        row_access: Default::default(),
        parameter_casts: Vec::new(),
        copy_target: None,
        parameter_source: rewritten.parameter_source,
        result_shape,
    })
}
