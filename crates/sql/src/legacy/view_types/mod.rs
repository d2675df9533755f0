//! The column types of a legacy view, which stores none.
//!
//! Its query keeps SQLite's meaning, so the resolver's rules do not describe it: `sum` of integers is an
//! integer, and no grouping or type error exists. These are the types that Tenure 0.1.0 reported, and
//! they are frozen. Whatever they do not cover has the dynamic type.

mod expressions;

use sqlparser::ast::{
    Cte, Expr, Ident, JoinConstraint, JoinOperator, ObjectName, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, TableFactor, TableWithJoins,
};
use tenure_protocol::SqlError;
use tenure_sql_core::errors::is_transient;
use tenure_sql_core::types::Type;

use self::expressions::unify_types;
use crate::parse::parse_query;
use crate::schema::{Column, Schema};

/// Bounds the stack, across the views that a view reads.
const MAX_DEPTH: usize = 64;
const MAX_COLUMN_COUNT: usize = 2000;
const MAX_SOURCE_COUNT: usize = 200;

/// Returns `None` if the query's columns are unknown.
pub(crate) fn infer_view_types(
    query_sql: &str,
    schema: Schema<'_>,
) -> Result<Option<Vec<Type>>, SqlError> {
    let mut inference = Inference {
        schema,
        common_tables: Vec::new(),
        sources: Vec::new(),
        failure: None,
    };
    let columns = (parse_query(query_sql).ok()).and_then(|query| inference.infer_query(&query));
    inference.failure.map_or(Ok(()), Err)?;
    let get_type = |column: Column| match column.data_type {
        Type::Unknown => Type::Any,
        data_type => data_type,
    };
    Ok(columns.map(|columns| columns.into_iter().map(get_type).collect()))
}

struct Inference<'a> {
    schema: Schema<'a>,
    common_tables: Vec<Source>,
    /// The tables of the enclosing queries, the innermost last.
    sources: Vec<Source>,
    /// An interrupt or a lack of resources, after which the result must not be cached.
    failure: Option<SqlError>,
}

struct Source {
    name: String,
    columns: Vec<Column>,
    /// The columns that a join has merged into an earlier table's.
    merged_names: Vec<String>,
}

impl Source {
    fn new(name: &str, columns: Vec<Column>) -> Self {
        Self {
            name: name.to_owned(),
            columns,
            merged_names: Vec::new(),
        }
    }
}

impl Inference<'_> {
    fn run_nested<T>(&mut self, infer: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let (source_count, table_count) = (self.sources.len(), self.common_tables.len());
        self.schema.inference_depth += 1;
        let result = (self.schema.inference_depth <= MAX_DEPTH).then(|| infer(self));
        self.schema.inference_depth -= 1;
        self.sources.truncate(source_count);
        self.common_tables.truncate(table_count);
        result?
    }

    fn infer_query(&mut self, query: &Query) -> Option<Vec<Column>> {
        self.run_nested(|inference| {
            let mut tables = query.with.iter().flat_map(|with| &with.cte_tables);
            tables.try_for_each(|table| inference.add_common_table(table))?;
            inference.infer_body(&query.body)
        })
    }

    /// The last term of a compound query may read the table itself.
    fn add_common_table(&mut self, table: &Cte) -> Option<()> {
        let (mut columns, last_term) = match (&table.query.with, &*table.query.body) {
            (None, SetExpr::SetOperation { left, right, .. }) => {
                (self.infer_body(left)?, Some(right))
            }
            _ => (self.infer_query(&table.query)?, None),
        };
        for (column, alias) in columns.iter_mut().zip(&table.alias.columns) {
            column.name.clone_from(&alias.name.value);
        }
        self.common_tables
            .push(Source::new(&table.alias.name.value, columns.clone()));
        if let Some(term) = last_term {
            self.common_tables.last_mut()?.columns = unify_rows(columns, self.infer_body(term)?);
        }
        (self.common_tables.len() <= MAX_SOURCE_COUNT).then_some(())
    }

    fn infer_body(&mut self, body: &SetExpr) -> Option<Vec<Column>> {
        self.run_nested(|inference| match body {
            SetExpr::Select(select) => inference.infer_select(select),
            SetExpr::SetOperation { left, right, .. } => Some(unify_rows(
                inference.infer_body(left)?,
                inference.infer_body(right)?,
            )),
            SetExpr::Values(values) => {
                let rows = values.rows.iter().map(|row| {
                    let types = row.iter().map(|value| inference.infer_expression(value));
                    Vec::from_iter(
                        (1..)
                            .zip(types)
                            .map(|(number, it)| Column::new(format!("column{number}"), it)),
                    )
                });
                rows.reduce(unify_rows)
            }
            _ => None,
        })
    }

    fn infer_select(&mut self, select: &Select) -> Option<Vec<Column>> {
        let start = self.sources.len();
        select
            .from
            .iter()
            .try_for_each(|tables| self.add_joined_sources(tables, start))?;
        let mut columns = Vec::new();
        for item in &select.projection {
            match item {
                SelectItem::ExprWithAlias { expr, alias } => {
                    columns.push(Column::new(&alias.value, self.infer_expression(expr)))
                }
                SelectItem::UnnamedExpr(expression) => {
                    let name = get_column_path(expression)
                        .last()
                        .map_or("", |name| &name.value);
                    columns.push(Column::new(name, self.infer_expression(expression)));
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    _,
                ) => {
                    let source = find_source(&self.sources[start..], get_last_name(name)?)?;
                    columns.extend(
                        source
                            .columns
                            .iter()
                            .filter(|column| !column.is_hidden)
                            .cloned(),
                    );
                }
                _ => {
                    for source in &self.sources[start..] {
                        let is_merged = |column: &Column| {
                            source
                                .merged_names
                                .iter()
                                .any(|it| it.eq_ignore_ascii_case(&column.name))
                        };
                        columns.extend(
                            source
                                .columns
                                .iter()
                                .filter(|it| !it.is_hidden && !is_merged(it))
                                .cloned(),
                        );
                    }
                }
            }
            // SQLite checks this limit only for the common tables that a query uses.
            (columns.len() <= MAX_COLUMN_COUNT).then_some(())?;
        }
        Some(columns)
    }

    /// `start` is the index of the query's first source.
    fn add_joined_sources(&mut self, tables: &TableWithJoins, start: usize) -> Option<()> {
        use JoinOperator::*;
        self.add_source(&tables.relation)?;
        for join in &tables.joins {
            let merged_names = match &join.join_operator {
                Join(it) | Inner(it) | CrossJoin(it) | Left(it) | LeftOuter(it) | Right(it)
                | RightOuter(it) | FullOuter(it) => match it {
                    JoinConstraint::Using(names) => names
                        .iter()
                        .filter_map(get_last_name)
                        .map(str::to_owned)
                        .collect(),
                    JoinConstraint::Natural => {
                        let columns = self.sources[start..]
                            .iter()
                            .flat_map(|source| &source.columns);
                        columns.map(|column| column.name.clone()).collect()
                    }
                    _ => Vec::new(),
                },
                _ => return None,
            };
            self.add_source(&join.relation)?;
            self.sources.last_mut()?.merged_names = merged_names;
        }
        Some(())
    }

    fn add_source(&mut self, factor: &TableFactor) -> Option<()> {
        let (name, alias, columns) = match factor {
            TableFactor::Table { name, alias, .. } => {
                let name = get_last_name(name)?;
                let columns = match find_source(&self.common_tables, name) {
                    Some(table) => table.columns.clone(),
                    None => {
                        let mut find_relation = |name: &str| {
                            self.schema
                                .find_relation(None, name)
                                .unwrap_or_else(|error| {
                                    if is_transient(&error) {
                                        self.failure = Some(error);
                                    }
                                    None
                                })
                        };
                        find_relation(name)
                            .or_else(|| find_relation(&name.to_ascii_lowercase()))?
                            .columns
                            .clone()
                    }
                };
                (name, alias, columns)
            }
            TableFactor::Derived {
                subquery, alias, ..
            } => ("", alias, self.infer_query(subquery)?),
            TableFactor::NestedJoin {
                table_with_joins, ..
            } => {
                return self.add_joined_sources(table_with_joins, self.sources.len());
            }
            _ => return None,
        };
        let name = alias.as_ref().map_or(name, |alias| &alias.name.value);
        self.sources.push(Source::new(name, columns));
        (self.sources.len() <= MAX_SOURCE_COUNT).then_some(())
    }

    fn find_column_type(&self, path: &[Ident]) -> Option<Type> {
        let (name, qualifiers) = path.split_last()?;
        let is_named = |source: &&Source| {
            qualifiers
                .last()
                .is_none_or(|it| it.value.eq_ignore_ascii_case(&source.name))
        };
        let mut columns = self
            .sources
            .iter()
            .rev()
            .filter(is_named)
            .flat_map(|source| &source.columns);
        match columns.find(|column| column.name.eq_ignore_ascii_case(&name.value)) {
            Some(column) => Some(column.data_type),
            None => matches!(
                &*name.value.to_ascii_lowercase(),
                "rowid" | "oid" | "_rowid_"
            )
            .then_some(Type::Int8),
        }
    }
}

fn find_source<'a>(sources: &'a [Source], name: &str) -> Option<&'a Source> {
    sources
        .iter()
        .rfind(|source| source.name.eq_ignore_ascii_case(name))
}

fn get_last_name(name: &ObjectName) -> Option<&str> {
    Some(&name.0.last()?.as_ident()?.value)
}

fn get_column_path(expression: &Expr) -> &[Ident] {
    match expression {
        Expr::Identifier(name) => std::slice::from_ref(name),
        Expr::CompoundIdentifier(path) => path,
        _ => &[],
    }
}

fn unify_rows(mut columns: Vec<Column>, other_columns: Vec<Column>) -> Vec<Column> {
    for (column, other) in columns.iter_mut().zip(other_columns) {
        column.data_type = unify_types(column.data_type, other.data_type);
    }
    columns
}
