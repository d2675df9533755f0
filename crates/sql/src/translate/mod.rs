//! Translates one statement into SQLite's dialect, and types its parameters and result columns.
//!
//! [`crate::parse`] builds its syntax tree, [`crate::resolve`] binds every name and type, and
//! [`crate::generate`] writes SQLite's text. A definition goes through [`crate::ddl`], which does the
//! same for the expressions and queries inside it.

mod channels;
mod copy;
mod explain;
mod normalization;

use tenure_protocol::statement::{Column, ColumnOrigin, TypeOid};
use tenure_protocol::{ClusterVersion, SqlError, SqlState};
use tenure_sql_core::advisory::AdvisoryCall;
use tenure_sql_core::datetime::ClockLiteral;
use tenure_sql_core::directives::{BOUND_NAMES_DIRECTIVE, SYNTAX_CHECK_DIRECTIVE, check_grammar};
use tenure_sql_core::errors::is_source_error;
use tenure_sql_core::functions::may_use_search;
use tenure_sql_core::split::split_statements;
use tenure_sql_core::token_stream::TokenCursor;
use tenure_sql_core::types::{Type, VOID, oid, split_user_oid};
use tenure_sql_core::with_statement::WithStatement;

use self::channels::translate_channel_command;
use self::copy::{CopyTarget, build_statement};
pub use self::explain::ExplainOptions;
use self::explain::translate_explain;
pub use self::normalization::NormalizedStatement;
use crate::ddl::{self, check_temp_triggers, translate_definition};
use crate::locking::{RequestedLocks, TableLocks};
use crate::parse::{parse_data_statement, parse_expression};
use crate::pragma::find_pragma_column_type;
use crate::resolve::{ParameterCast, Resolver};
use crate::routines::nested::translate_block;
use crate::routines::steps::{check_data_syntax, translate_steps};
use crate::routines::{CallTiming, FetchedCalls, NestedUse, Step, may_call_stored_routine};
use crate::schema::{self, ConstraintMode, Namespace, Schema};
use crate::template::Literals;
use crate::tree::{Action, Statement};

pub(crate) const DATA_COMMANDS: &[&str] = &[
    "SELECT", "INSERT", "UPDATE", "DELETE", "WITH", "VALUES", "TABLE", "REPLACE", "(",
];

/// The estimates from which SQLite's planner has chosen a plan, in ascending order of the hashes of its questions.
pub type PlanEstimates = std::sync::Arc<[(u64, i16)]>;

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

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum ResultShape {
    /// SQLite names the columns, and only their values have types.
    #[default]
    Untyped,
    /// The columns depend on the PRAGMA, and their names tell their types.
    Pragma,
    Resolved(Vec<Column>),
}

/// What a definition does with the rows of tables.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DefinitionEffects {
    /// It fills a table from a client's query.
    pub stores_query_result: bool,
    /// The tables of the main database whose rows it copies to a new tree.
    pub rebuilt_tables: Vec<String>,
    /// The table to which it adds a `NOT VALID` foreign key.
    pub unvalidated_child: Option<(Namespace, String)>,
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
    pub locks: RequestedLocks,
    pub advisory_call: Option<AdvisoryCall>,
    /// Present if the statement calls a stored routine or has a write inside `WITH`.
    pub nested_use: Option<Box<NestedUse>>,
    /// The body of a stored function is a part of the statement.
    pub has_inlined_call: bool,
    /// Present if a cursor can make the query's calls at each fetch.
    pub fetched_calls: Option<Box<FetchedCalls>>,
    pub call_timing: CallTiming,
    /// The target of an `INSERT`, `UPDATE` or `DELETE`.
    pub written_table: Option<(Namespace, String)>,
    /// The statement is an `INSERT` with `ON CONFLICT`.
    pub has_conflict_clause: bool,
    pub definition_effects: DefinitionEffects,
    /// The statement is DDL, even if it turns out to change nothing.
    pub is_definition: bool,
    /// It is an `ALTER TABLE` that only drops columns and constraints.
    pub is_removal: bool,
    /// It is a `CREATE TABLE AS` that checks a domain for each value, which PostgreSQL does not.
    pub copies_domain_values: bool,
    pub parameter_source: ParameterSource,
    /// For a template, the length of the text before each literal.
    pub(crate) gap_lengths: Vec<usize>,
    /// In the order of the parameters.
    pub(crate) parameter_casts: Vec<ParameterCast>,
    /// The indexes of the parameters that are described with a domain instead of its base type, and those domains.
    pub(crate) parameter_domains: Vec<(usize, TypeOid)>,
    pub(crate) has_local_time_literal: bool,
    pub clock_literal: Option<ClockLiteral>,
    /// The statement is `SET CONSTRAINTS`, and has nothing for SQLite to run.
    pub constraint_mode: Option<ConstraintMode>,
    /// If present, the planner uses them instead of the current statistics.
    pub estimates: Option<PlanEstimates>,
    /// Present if the result is the statement's plan.
    pub explain: Option<ExplainOptions>,
    /// Present for a client's query or row change.
    pub normalized: Option<NormalizedStatement>,
    pub(crate) copy_target: Option<Box<CopyTarget>>,
    pub(crate) result_shape: ResultShape,
}

impl Translation {
    pub fn get_steps(&self) -> &[Step] {
        self.nested_use.as_ref().map_or(&[], |it| &it.steps)
    }

    /// Returns the translation of [`FetchedCalls::input_sql`], which has the same parameters.
    pub fn create_input_translation(&self, calls: &FetchedCalls) -> Self {
        Self {
            statements: vec![calls.input_sql.clone()],
            fetched_calls: None,
            normalized: None,
            result_shape: ResultShape::Untyped,
            ..self.clone()
        }
    }

    /// Like [`Self::create_input_translation`], for [`FetchedCalls::output_sql`].
    pub fn create_output_translation(&self, calls: &FetchedCalls) -> Self {
        Self {
            statements: vec![calls.output_sql.clone()],
            needs_write_lock: false,
            locks: RequestedLocks::default(),
            ..self.clone()
        }
    }

    /// As in PostgreSQL, a `COPY` into a view counts each row, whatever its trigger returns.
    pub fn copies_into_view(&self) -> bool {
        self.copy_target.as_ref().is_some_and(|it| it.is_view)
    }

    /// Returns whether a literal of `sql`, which has this translation, depends on the session's time zone.
    pub fn has_local_time_literal(&self, sql: &[u8]) -> bool {
        self.has_local_time_literal
            || self.parameter_source == ParameterSource::Literals
                && Literals::read(sql, self)
                    .is_some_and(|literals| literals.has_local_time_literal(&self.parameter_types))
    }

    /// Returns the types of the parameters that the client supplies.
    pub fn describe_parameters(&self) -> Vec<TypeOid> {
        match self.parameter_source {
            ParameterSource::Literals => Vec::new(),
            _ => {
                let mut types = self.parameter_types.clone();
                (self.parameter_domains.iter()).for_each(|(index, oid)| types[*index] = *oid);
                types
            }
        }
    }

    /// Returns the result columns, given the name that SQLite reports for each.
    /// An unknown type is [`TypeOid::UNSPECIFIED`]; any value can be sent as `text`.
    pub fn describe_columns(&self, sqlite_names: &[&str]) -> Vec<Column> {
        let find_type = match &self.result_shape {
            ResultShape::Resolved(columns) => return columns.clone(),
            ResultShape::Pragma => find_pragma_column_type,
            ResultShape::Untyped => |_: &str| Type::Any,
        };
        let describe = |name: &&str| Column::new(*name, find_static_oid(find_type(name)));
        sqlite_names.iter().map(describe).collect()
    }
}

/// Translates a statement that [`crate::classify_statement`] assigns to the engine, or a `COPY`. The
/// result is valid until the schema changes.
pub fn translate(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    translate_command(sql, declared_types, schema).map_err(|error| schema.insert_type_names(error))
}

fn translate_command(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let is_syntax_check = sql.starts_with(SYNTAX_CHECK_DIRECTIVE);
    let mut schema = schema;
    schema.binds_object_names |= sql.starts_with(BOUND_NAMES_DIRECTIVE);
    let mut statements = split_statements(sql);
    let sql = statements.next().unwrap_or_default();
    if statements.next().is_some() {
        let message = "cannot insert multiple commands into a prepared statement";
        return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
    }
    let mut cursor = TokenCursor::new(sql);
    let is_definition = is_definition(sql);
    if is_syntax_check {
        return check_syntax(sql, schema).map(|()| Translation::default());
    }
    let mut is_removal = false;
    let mut copies_domain_values = false;
    let mut definition_effects = DefinitionEffects::default();
    let (statements, result_shape) = match cursor.advance() {
        None => Default::default(),
        Some(command) if command.is_any(DATA_COMMANDS) || command.matches_text("CALL") => {
            let mut translation = translate_data_statement(sql, declared_types, schema)?;
            translation.normalized = Some(NormalizedStatement::new(
                sql,
                translation.parameter_types.len(),
            ));
            return Ok(translation);
        }
        Some(command) => match command.fold_case(&mut [0; 24]) {
            b"explain" => {
                return translate_explain(&sql[command.get_end_offset()..], declared_types, schema);
            }
            b"copy" => {
                let (sql, copy_target) = build_statement(sql, schema)?;
                let translation = translate_data_statement(&sql, &[], schema)?;
                return Ok(Translation {
                    parameter_source: match copy_target {
                        Some(_) => ParameterSource::CopyRows,
                        None => ParameterSource::Client,
                    },
                    copy_target,
                    ..translation
                });
            }
            b"set" => {
                return Ok(Translation {
                    constraint_mode: Some(ConstraintMode::parse(sql, schema)?),
                    needs_write_lock: true,
                    ..Translation::default()
                });
            }
            b"lock" => {
                let tables = Some(TableLocks::parse(sql, schema)?);
                return Ok(Translation {
                    locks: RequestedLocks {
                        tables,
                        ..RequestedLocks::default()
                    },
                    ..Translation::default()
                });
            }
            b"listen" | b"unlisten" | b"notify" => return translate_channel_command(sql, schema),
            b"do" => return translate_block(&mut cursor),
            b"pragma" => (vec![sql.to_string()], ResultShape::Pragma),
            _ => {
                let script = translate_definition(sql, schema)?;
                is_removal = script.is_removal;
                copies_domain_values = script.copies_domain_values;
                definition_effects = script.effects.clone();
                let statements = script.into_statements()?;
                check_search_version(sql, &statements, schema)?;
                (statements, ResultShape::default())
            }
        },
    };
    Ok(Translation {
        statements,
        parameter_types: declared_types.to_vec(),
        result_shape,
        is_definition,
        is_removal,
        copies_domain_values,
        definition_effects,
        ..Translation::default()
    })
}

/// An earlier writer could not read what the definition `sql`, whose script is `statements`, would store.
fn check_search_version(
    sql: &str,
    statements: &[String],
    schema: Schema<'_>,
) -> Result<(), SqlError> {
    let mut texts = statements.iter().map(String::as_str).chain([sql]);
    (schema.require_version(ClusterVersion(7), "text search or pg_trgm in a definition")).or_else(
        |error| {
            if texts.any(may_use_search) {
                Err(error)
            } else {
                Ok(())
            }
        },
    )
}

/// Returns whether `sql` is DDL, which has neither parameters nor rows.
pub fn is_definition(sql: &str) -> bool {
    !sql.starts_with(SYNTAX_CHECK_DIRECTIVE)
        && TokenCursor::new(sql).accept_any(&[
            "CREATE", "ALTER", "DROP", "TRUNCATE", "COMMENT", "GRANT", "REVOKE", "REFRESH",
        ])
}

pub(crate) fn translate_data_statement(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let mut translation = translate_with_types(sql, declared_types, schema)?;
    let inferred_types = translation.describe_parameters();
    // A client declares the inferred types at each execution, whose columns must have the modifiers of this description.
    if inferred_types != declared_types
        && let ResultShape::Resolved(columns) = &mut translation.result_shape
        && columns.iter().any(may_depend_on_inference)
        && let ResultShape::Resolved(declared_columns) =
            translate_with_types(sql, &inferred_types, schema)
                .or_else(|error| match is_source_error(&error) {
                    true => Ok(Translation::default()),
                    false => Err(error),
                })?
                .result_shape
    {
        for (column, declared) in columns.iter_mut().zip(declared_columns) {
            column.type_modifier = declared.type_modifier;
        }
    }
    Ok(translation)
}

/// An inferred parameter takes the modifier of its neighbor, as in `coalesce(code, $1)`, and a declared one has none.
fn may_depend_on_inference(column: &Column) -> bool {
    column.origin == ColumnOrigin::default() && column.type_modifier != -1
}

fn translate_with_types(
    sql: &str,
    declared_types: &[TypeOid],
    schema: Schema<'_>,
) -> Result<Translation, SqlError> {
    let mut resolver = Resolver::new(schema, None, sql.len());
    for &type_oid in declared_types {
        resolver.declare_parameter(type_oid)?;
    }
    translate_with_resolver(sql, &mut resolver).map(|(mut translation, _)| {
        if let Some(nested_use) = &mut translation.nested_use {
            nested_use.has_volatile_call &=
                may_call_stored_routine(sql.as_bytes()) || TokenCursor::new(sql).is_at("CALL");
        }
        translation
    })
}

/// Translates a query, `INSERT`, `UPDATE`, `DELETE` or `CALL`, and also returns its result columns.
pub(crate) fn translate_with_resolver(
    sql: &str,
    resolver: &mut Resolver<'_>,
) -> Result<(Translation, Vec<schema::Column>), SqlError> {
    match WithStatement::parse_with_write(sql) {
        Some(statement) => translate_steps(&statement, resolver),
        None => translate_single_statement(sql, resolver),
    }
}

/// Returns the tree of `sql`, which has no write inside `WITH`.
fn resolve_command(sql: &str, resolver: &mut Resolver<'_>) -> Result<Statement, SqlError> {
    let mut cursor = TokenCursor::new(sql);
    if cursor.accept("CALL") {
        let call = &sql[cursor.get_consumed_end()..];
        resolver.enter_source_part(call);
        let query = resolver.resolve_procedure_call(&parse_expression(call)?)?;
        return Ok(Statement::Query(query.into()));
    }
    resolver.enter_source_part(sql);
    let mut statement = resolver.resolve_statement(&parse_data_statement(sql)?)?;
    let common_tables = match &mut statement {
        Statement::Query(query) => &mut query.common_tables,
        Statement::Change(change) => &mut change.common_tables,
    };
    common_tables.splice(..0, resolver.take_read_step_tables());
    resolver.finish_statement(&mut statement)?;
    resolver.refusal.take().map_or(Ok(statement), Err)
}

fn describe_nested_use(resolver: &Resolver<'_>) -> Option<Box<NestedUse>> {
    let nested = Some(&resolver.nested).filter(|it| it.has_call || it.has_steps)?;
    Some(Box::new(NestedUse {
        has_volatile_call: nested.has_volatile_call,
        steps: Vec::new(),
    }))
}

/// Like [`translate_with_resolver`], for a statement without a write inside `WITH`.
pub(crate) fn translate_single_statement(
    sql: &str,
    resolver: &mut Resolver<'_>,
) -> Result<(Translation, Vec<schema::Column>), SqlError> {
    let (schema, mut written_table) = (resolver.get_schema(), None);
    resolver.enable_optimizations();
    let mut statement = resolve_command(sql, resolver)?;
    let nested_use = describe_nested_use(resolver);
    let origins = resolver.list_column_origins(&statement)?;
    let optimizations = resolver.optimize_statement(&mut statement);
    let mut sql = resolver.generate_sql(|generator| generator.render_statement(&statement))?;
    optimizations.append_comment(&mut sql);
    resolver.parameter_casts.sort_by_key(|cast| cast.index);
    let (mut fetched_calls, mut call_timing) = (None, CallTiming::FirstRow);
    let result_columns = match statement {
        Statement::Query(query) => {
            // A query that is too complex to divide still runs as a whole.
            fetched_calls = resolver.split_fetched_calls(&query).unwrap_or(None);
            call_timing = CallTiming::for_query(&query);
            query.columns
        }
        Statement::Change(change) => {
            check_temp_triggers(schema, resolver.get_relation(change.target.source))?;
            if !matches!(change.action, Action::Delete { .. }) {
                schema.check_table_expressions(resolver.get_relation(change.target.source))?;
            }
            let target = resolver.get_relation(change.target.source);
            written_table = Some((target.namespace, target.name.clone()));
            change.columns
        }
    };
    let columns = result_columns
        .iter()
        .zip(origins)
        .map(|(column, origin)| Column {
            name: column.name.clone(),
            type_oid: match resolver.advisory_call {
                Some(call) if call.returns_boolean() => oid::BOOL,
                Some(_) => VOID,
                None => find_result_oid(column, schema),
            },
            type_modifier: column.data_type.get_modifier(),
            origin,
        });
    let translation = Translation {
        has_conflict_clause: written_table.is_some() && sql.contains(" ON CONFLICT"),
        statements: vec![sql],
        nested_use,
        has_inlined_call: resolver.nested.has_inlined_call,
        fetched_calls: fetched_calls.map(Box::new),
        call_timing,
        written_table,
        parameter_types: resolver
            .parameter_types
            .iter()
            .copied()
            .map(find_static_oid)
            .collect(),
        parameter_casts: resolver.parameter_casts.clone(),
        parameter_domains: resolver.parameter_domains.clone(),
        has_local_time_literal: resolver.has_local_time_literal,
        clock_literal: resolver.clock_literal,
        needs_write_lock: resolver.requested_locks.has_lock(),
        locks: std::mem::take(&mut resolver.requested_locks),
        advisory_call: resolver.advisory_call,
        result_shape: ResultShape::Resolved(columns.collect()),
        ..Translation::default()
    };
    Ok((translation, result_columns))
}

/// As in PostgreSQL, a domain is described by its base type, and an array of a domain by its own type.
fn find_result_oid(column: &schema::Column, schema: Schema<'_>) -> TypeOid {
    // A statement that an earlier writer has described would fail after a handoff.
    let is_described = || schema.get_source().get_cluster_version() >= ClusterVersion(7);
    (column.domain_oid)
        .filter(|it| matches!(split_user_oid(*it), Some((_, true))) && is_described())
        .unwrap_or_else(|| find_static_oid(column.data_type))
}

/// Returns [`TypeOid::UNSPECIFIED`] if only the values have types.
fn find_static_oid(data_type: Type) -> TypeOid {
    match data_type {
        Type::Any | Type::Unknown => TypeOid::UNSPECIFIED,
        _ => data_type.get_oid(),
    }
}

/// `schema` need not have the objects that `sql` names.
fn check_syntax(sql: &str, schema: Schema<'_>) -> Result<(), SqlError> {
    let mut cursor = TokenCursor::new(sql);
    if cursor.accept_any(DATA_COMMANDS) {
        check_data_syntax(sql)
    } else if cursor.accept_any(&ddl::COMMANDS) {
        ddl::check_definition_syntax(sql, schema)
    } else {
        check_grammar(translate(sql, &[], schema))
    }
}
