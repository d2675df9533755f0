//! Shows each source with the meaning that its definition has, or else so that no server accepts it.

use std::sync::{Mutex, PoisonError};

use tenure_protocol::SqlError;
use tenure_sql_core::environment::Environment;
use tenure_sql_core::quoting::format_name;
use tenure_sql_core::search_path::{PUBLIC_SCHEMA, SearchPath};
use tenure_sql_core::types::Type;

use super::builtins::TEMP_SCHEMA_OID;
use super::names::Names;
use super::objects::{RelationEntry, RoutineEntry};
use super::view_text::ViewText;
use crate::bound_source::{
    BindingFailure, BoundSource, Form, adapt_legacy_text, find_current_condition,
    fold_ambiguous_names, may_depend_on_session,
};
use crate::ddl::create_value_relation;
use crate::routines::trigger::TriggerStub;
use crate::schema::definition::{Expression, ViewDefinition, join_items};
use crate::schema::{
    FormRecord, Namespace, Row, STORED_FORMS_STAMP, Schema, SchemaCache, SchemaSource,
    split_stored_name,
};

/// Makes a text a syntax error, so that a restore fails instead of creating another object.
const UNRESTORABLE_PREFIX: &str = "NOT RESTORABLE AS SHOWN: ";

/// Keeps the relations that the catalog's texts have needed. It is empty while a statement uses it.
#[derive(Default)]
pub(super) struct SharedSchemaCache(Mutex<Option<SchemaCache>>);

/// What the names in an expression can denote.
#[derive(Clone, Copy)]
pub(super) enum ExpressionScope<'a> {
    Empty,
    Table(&'a RelationEntry),
    /// `VALUE` has this type.
    Domain(Type),
}

/// Reads the schema of the running statement.
struct StatementSource<'a> {
    environment: &'a dyn Environment,
    has_temp_database: bool,
}

impl SchemaSource for StatementSource<'_> {
    fn query_rows(&self, sql: &str, parameters: &[&str]) -> Result<Vec<Row>, SqlError> {
        self.environment.query_rows(sql, parameters)
    }

    /// The translations are only compared with each other, so they need no scan of a legacy table.
    fn read_form_record(&self) -> Result<FormRecord, SqlError> {
        Ok(FormRecord {
            tag: STORED_FORMS_STAMP,
            ..FormRecord::default()
        })
    }

    fn record_work(&self, cost: usize) -> Result<(), SqlError> {
        self.environment.record_work(cost)
    }

    fn get_environment(&self) -> &dyn Environment {
        self.environment
    }

    fn has_temp_database(&self) -> bool {
        self.has_temp_database
    }
}

fn mark_unrestorable(text: &str) -> String {
    [UNRESTORABLE_PREFIX, text].concat()
}

/// Returns a query whose columns have `names`.
pub(super) fn rename_result_columns<'n>(
    query: &str,
    names: impl Iterator<Item = &'n str>,
) -> String {
    let names = join_items(names.map(format_name));
    format!("SELECT {names} FROM ({query}) AS query ({names})")
}

impl Names<'_> {
    /// The schema has the session's `search_path`.
    pub fn run_with_schema<T>(&self, action: impl FnOnce(Schema<'_>) -> T) -> T {
        let lock_cache =
            || (self.catalog.schema_cache.0.lock()).unwrap_or_else(PoisonError::into_inner);
        let source = StatementSource {
            environment: self.environment,
            has_temp_database: self.catalog.find_schema_name(TEMP_SCHEMA_OID).is_some(),
        };
        let path = SearchPath::from_settings(&self.environment.get_settings());
        let cache = lock_cache().take().unwrap_or_default();
        let result = action(Schema::new(&source, &cache).with_search_path(&path));
        *lock_cache() = Some(cache);
        result
    }

    /// `pg_dump` has an empty path.
    pub fn is_public_schema_searched(&self) -> bool {
        let path = SearchPath::from_settings(&self.environment.get_settings());
        path.iter_schemas().any(|it| it == PUBLIC_SCHEMA)
    }

    pub fn format_view(&self, relation: &RelationEntry) -> Result<Option<String>, SqlError> {
        let (Some(view), Some((namespace, stored_name))) = (&relation.view, &relation.storage)
        else {
            return Ok(None);
        };
        let query = match view.column_types {
            Some(_) => {
                self.run_with_schema(|it| format_query(view, *namespace, stored_name, it))?
            }
            None => {
                let (form, mut view) = (Form::Query(*namespace), ViewDefinition::clone(view));
                if !self.is_public_schema_searched()
                    && let Some(sql) = fold_ambiguous_names(&view.query.sql)
                {
                    view.query.sql = sql;
                    view.column_names =
                        Vec::from_iter(relation.columns.iter().map(|it| it.name.clone().into()));
                }
                Some(
                    match self.run_with_schema(|it| adapt_legacy_text(form, &view.query.sql, it))? {
                        Some(sql) => {
                            view.query.sql = sql;
                            self.qualify_view_text(&ViewText::new(&view, relation), *namespace)
                        }
                        None => mark_unrestorable(view.query.get_display_text()),
                    },
                )
            }
        };
        let query = query
            .unwrap_or_else(|| self.qualify_view_text(&ViewText::new(view, relation), *namespace));
        Ok(Some(format!(" {query};")))
    }

    /// Returns `expression` with a source that means in this session what its generated text does.
    pub fn bind_expression(
        &self,
        expression: &Expression,
        scope: ExpressionScope<'_>,
        target: Option<Type>,
    ) -> Result<Expression, SqlError> {
        let (sql, depends_on_session) = (&expression.sql, may_depend_on_session(&expression.sql));
        if sql.is_empty() || !depends_on_session && self.is_public_schema_searched() {
            return Ok(expression.clone());
        }
        self.run_with_schema(|schema| {
            let table = match scope {
                ExpressionScope::Table(RelationEntry {
                    storage: Some((namespace, name)),
                    ..
                }) => schema.find_relation(Some(*namespace), name)?,
                ExpressionScope::Domain(base_type) => Some(create_value_relation(base_type).into()),
                _ => None,
            };
            let table = table.as_deref();
            let own_schema = table.and_then(|it| split_stored_name(&it.name).0);
            let form = Form::Expression { table, target };
            let Some(source) = &expression.source else {
                return Ok(match adapt_legacy_text(form, sql, schema)? {
                    Some(sql) => Expression { sql, source: None },
                    None => Expression::from_source(mark_unrestorable(sql)),
                });
            };
            let source = match BoundSource::new(form, source, sql, own_schema, schema)? {
                Err(_) if !depends_on_session => source.clone(),
                result => format_result(result, source, schema)?,
            };
            Ok(Expression {
                sql: sql.clone(),
                source: Some(source),
            })
        })
    }

    /// Like [`Self::bind_expression`], for the condition of a trigger on `table`.
    pub fn bind_condition(
        &self,
        stub: &TriggerStub,
        table: &RelationEntry,
    ) -> Result<Option<Expression>, SqlError> {
        let (Some(source), Some(sql), Some((namespace, name))) = (
            find_current_condition(stub),
            &stub.condition_sql,
            &table.storage,
        ) else {
            return Ok(None);
        };
        let source =
            self.run_with_schema(
                |schema| match schema.find_relation(Some(*namespace), name)? {
                    Some(table) => format_result(
                        BoundSource::for_condition(&source, sql, &table, schema)?,
                        &source,
                        schema,
                    ),
                    None => Ok(mark_unrestorable(&source)),
                },
            )?;
        Ok(Some(Expression {
            sql: sql.clone(),
            source: Some(source),
        }))
    }

    /// Computes what [`RoutineEntry::get_displayed_definition`] returns.
    pub fn bind_routine(&self, entry: &RoutineEntry) -> Result<(), SqlError> {
        if entry.routine.definition.has_bound_text() && entry.bound_definition.get().is_none() {
            let mut definition = entry.routine.definition.clone();
            self.run_with_schema(|schema| definition.expand_names(false, schema))?;
            entry.bound_definition.get_or_init(|| definition.into());
        }
        Ok(())
    }
}

fn format_result(
    result: Result<BoundSource<'_>, BindingFailure>,
    source: &str,
    schema: Schema<'_>,
) -> Result<String, SqlError> {
    let text = match result {
        Ok(bound) => bound.format_shown_text(schema)?,
        Err(BindingFailure::Unsupported) => Some(source.to_owned()),
        Err(BindingFailure::Outdated) => None,
    };
    Ok(text.unwrap_or_else(|| mark_unrestorable(source)))
}

/// Returns `None` if this build cannot translate the view's source.
fn format_query(
    view: &ViewDefinition,
    namespace: Namespace,
    stored_name: &str,
    schema: Schema<'_>,
) -> Result<Option<String>, SqlError> {
    let (source, sql) = (view.query.get_display_text(), &view.query.sql);
    let own_schema = split_stored_name(stored_name).0;
    let bound = match BoundSource::new(Form::Query(namespace), source, sql, own_schema, schema)? {
        Err(BindingFailure::Unsupported) if view.query.source.is_some() => return Ok(None),
        result => result.ok().filter(|it| it.defines_view(view)),
    };
    let Some((bound, query)) = (bound.as_ref()).zip(
        bound
            .as_ref()
            .map(|it| it.format_shown_text(schema))
            .transpose()?
            .flatten(),
    ) else {
        return Ok(Some(mark_unrestorable(source)));
    };
    let names = view.column_names.iter().map(|it| &*it.text);
    Ok(Some(
        match bound
            .get_columns()
            .iter()
            .map(|it| &*it.name)
            .eq(names.clone())
        {
            true => query,
            false => rename_result_columns(&query, names),
        },
    ))
}
