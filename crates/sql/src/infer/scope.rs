//! Resolves table and column names as SQLite does.

use std::borrow::Cow;
use std::mem;
use std::rc::Rc;
use std::sync::Arc;

use sqlite3_parser::ast::{
    As, FromClause, JoinConstraint, JoinOperator, JoinType, QualifiedName, SelectTable, Stmt,
};
use tenure_protocol::statement::{Column, TypeOid};

use super::Analyzer;
use super::functions::find_pragma_column_type;
use super::lattice::Inferred;
use crate::rewrite::old_schema::{Relation, RelationColumn};
use crate::types::{find_column_type, oid};

/// SQLite's limit on the tables of a join.
const MAX_SOURCE_COUNT: usize = 64;

/// A column of a query's result.
#[derive(Clone)]
pub(super) struct Output<'a> {
    pub name: Cow<'a, str>,
    pub inferred: Inferred,
}

impl Output<'_> {
    pub fn into_column(self) -> Column {
        Column {
            name: self.name.into_owned(),
            type_oid: self.inferred.get_type().unwrap_or(TypeOid::UNSPECIFIED),
        }
    }
}

#[derive(Clone, Default)]
pub(super) enum Columns<'a> {
    Table(Arc<Relation>),
    /// A PRAGMA's table-valued function.
    Pragma(Arc<Relation>),
    Derived(Rc<[Output<'a>]>),
    /// Any name might resolve here.
    #[default]
    Unknown,
}

impl<'a> Columns<'a> {
    pub fn from_outputs(outputs: Option<Vec<Output<'a>>>) -> Self {
        outputs.map_or(Self::Unknown, |outputs| {
            let finalize = |output: Output<'a>| Output {
                inferred: output.inferred.finalize(),
                ..output
            };
            Self::Derived(outputs.into_iter().map(finalize).collect())
        })
    }

    fn get_column_type(&self, column: &RelationColumn) -> Inferred {
        match self {
            Self::Pragma(_) => find_pragma_column_type(&column.name).into(),
            _ => find_column_type(&column.declared_type).into(),
        }
    }

    pub fn get_count(&self) -> usize {
        match self {
            Self::Table(relation) | Self::Pragma(relation) => relation.columns.len(),
            Self::Derived(outputs) => outputs.len(),
            Self::Unknown => 0,
        }
    }

    /// Returns the declared spelling and the type of the column `name`.
    pub fn find_column(&self, name: &str) -> Option<(&str, Inferred)> {
        match self {
            Self::Table(relation) | Self::Pragma(relation) => {
                let column = relation
                    .columns
                    .iter()
                    .find(|column| column.name.eq_ignore_ascii_case(name))?;
                Some((&column.name, self.get_column_type(column)))
            }
            Self::Derived(outputs) => {
                let output = outputs
                    .iter()
                    .find(|output| output.name.eq_ignore_ascii_case(name))?;
                Some((&output.name, output.inferred))
            }
            Self::Unknown => None,
        }
    }

    /// Returns the columns of `*`, or with `is_insert` those of an INSERT without a column list.
    pub fn list_columns(&self, is_insert: bool) -> Option<Vec<Output<'a>>> {
        match self {
            Self::Table(relation) | Self::Pragma(relation) => {
                let is_listed = |column: &&RelationColumn| {
                    if is_insert {
                        column.is_insertable()
                    } else {
                        column.is_visible()
                    }
                };
                let convert = |column: &RelationColumn| Output {
                    name: column.name.clone().into(),
                    inferred: self.get_column_type(column),
                };
                Some(
                    relation
                        .columns
                        .iter()
                        .filter(is_listed)
                        .map(convert)
                        .collect(),
                )
            }
            Self::Derived(outputs) => Some(outputs.to_vec()),
            Self::Unknown => None,
        }
    }
}

/// A table of a FROM clause.
#[derive(Default)]
pub(super) struct Source<'a> {
    pub name: Cow<'a, str>,
    pub columns: Columns<'a>,
    /// The columns that USING or NATURAL merged with an earlier table's, and that `*` omits.
    pub merged_columns: Vec<Cow<'a, str>>,
}

impl<'a> Source<'a> {
    pub fn new(name: Cow<'a, str>, columns: Columns<'a>) -> Self {
        Self {
            name,
            columns,
            merged_columns: Vec::new(),
        }
    }

    pub fn has_name(&self, name: Option<&str>) -> bool {
        name.is_none_or(|name| self.name.eq_ignore_ascii_case(name))
    }
}

impl<'a> Analyzer<'a> {
    /// Returns the declared spelling and the type of a column, searching from the innermost query.
    pub(super) fn resolve_column(
        &self,
        table: Option<&str>,
        name: &str,
    ) -> Option<(&str, Inferred)> {
        let is_rowid = ["rowid", "oid", "_rowid_"]
            .iter()
            .any(|alias| alias.eq_ignore_ascii_case(name));
        for scope in self.scopes.iter().rev() {
            let mut sources = scope
                .iter()
                .filter(|source| source.has_name(table))
                .map(|source| &source.columns);
            self.charge_work(scope.len() + sources.clone().map(Columns::get_count).sum::<usize>())?;
            if let Some(column) = sources
                .clone()
                .find_map(|columns| columns.find_column(name))
            {
                return Some(column);
            }
            if is_rowid
                && sources
                    .clone()
                    .any(|columns| matches!(columns, Columns::Table(_)))
            {
                return Some(("rowid", Inferred::Known(oid::INT8)));
            }
            if sources.any(|columns| matches!(columns, Columns::Unknown)) {
                break;
            }
        }
        None
    }

    pub(super) fn add_source(&mut self, source: Source<'a>) {
        if let Some(scope) = self
            .scopes
            .last_mut()
            .filter(|scope| scope.len() <= MAX_SOURCE_COUNT)
        {
            scope.push(source);
        }
    }

    /// Adds the tables of `from` to the innermost scope.
    pub(super) fn analyze_from(&mut self, from: &'a FromClause<'a>) {
        if let Some(table) = from.select {
            self.add_table(table, None, false);
        }
        let joins = from.joins.as_deref().unwrap_or_default();
        for join in joins {
            let is_natural = matches!(join.operator, JoinOperator::TypedJoin(Some(kind)) if kind.contains(JoinType::NATURAL));
            self.add_table(&join.table, join.constraint.as_ref(), is_natural);
        }
        for join in joins {
            if let Some(JoinConstraint::On(condition)) = &join.constraint {
                self.analyze_condition(condition);
            }
        }
    }

    fn add_table(
        &mut self,
        table: &'a SelectTable<'a>,
        constraint: Option<&'a JoinConstraint<'a>>,
        is_natural: bool,
    ) {
        let (name, alias, columns) = match table {
            SelectTable::Table(name, alias, _) => (name.name.0, alias, self.resolve_table(name)),
            SelectTable::TableCall(name, arguments, alias) => {
                arguments
                    .unwrap_or_default()
                    .iter()
                    .for_each(|argument| _ = self.infer_expression(argument));
                (name.name.0, alias, self.resolve_table(name))
            }
            SelectTable::Select(select, alias) => {
                // A subquery sees the enclosing queries, but not the tables beside it.
                let scope = self.scopes.pop();
                let outputs = self.analyze_select(select, &[]);
                self.scopes.extend(scope);
                ("", alias, Columns::from_outputs(outputs))
            }
            SelectTable::Sub(from, None)
                if constraint
                    .is_none_or(|constraint| matches!(constraint, JoinConstraint::On(_)))
                    && !is_natural =>
            {
                return self.analyze_nested(|analyzer| analyzer.analyze_from(from));
            }
            SelectTable::Sub(_, alias) => ("", alias, Columns::Unknown),
        };
        let name = alias
            .as_ref()
            .map_or(name, |(As::As(alias) | As::Elided(alias))| alias.0);
        let merged_columns = match constraint {
            Some(JoinConstraint::Using(names)) => {
                names.iter().map(|name| self.get_name(name.0)).collect()
            }
            _ if is_natural => self.list_shared_columns(&columns).unwrap_or_default(),
            _ => Vec::new(),
        };
        self.add_source(Source {
            name: self.get_name(name),
            columns,
            merged_columns,
        });
    }

    /// Returns the names that `columns` shares with the earlier tables of the innermost scope.
    fn list_shared_columns(&self, columns: &Columns<'a>) -> Option<Vec<Cow<'a, str>>> {
        let earlier = self.scopes.last()?.iter().map(|source| &source.columns);
        self.charge_work(
            columns.get_count() * earlier.clone().map(Columns::get_count).sum::<usize>(),
        )?;
        let names = columns
            .list_columns(false)?
            .into_iter()
            .map(|output| output.name);
        Some(
            names
                .filter(|name| {
                    earlier
                        .clone()
                        .any(|columns| columns.find_column(name).is_some())
                })
                .collect(),
        )
    }

    fn resolve_table(&mut self, name: &QualifiedName<'a>) -> Columns<'a> {
        if self
            .charge_work(self.common_tables.len() + self.views.len())
            .is_none()
        {
            return Columns::Unknown;
        }
        let table = self.get_name(name.name.0);
        let common_table =
            find_named(&self.common_tables, &table).filter(|_| name.db_name.is_none());
        common_table.unwrap_or_else(|| self.resolve_relation(table))
    }

    /// Returns the columns of a table or view of the schema.
    pub(super) fn resolve_relation(&mut self, name: Cow<'a, str>) -> Columns<'a> {
        let Some(relation) = self.schema.find_relation(&name) else {
            return Columns::Unknown;
        };
        let Some(view_sql) = &relation.view_sql else {
            return if name.starts_with("pragma_") {
                Columns::Pragma(relation)
            } else {
                Columns::Table(relation)
            };
        };
        if let Some(columns) = find_named(&self.views, &name) {
            return columns;
        }
        // The placeholder stops a view that refers to itself.
        let index = self.views.len();
        self.views.push((name, Columns::Unknown));
        let columns = match self.analyze_view(self.arena.alloc_str(view_sql)) {
            Some(outputs) if outputs.len() == relation.columns.len() => {
                let rename = |(output, column): (Output<'a>, &RelationColumn)| Output {
                    name: column.name.clone().into(),
                    ..output
                };
                Columns::from_outputs(Some(
                    outputs
                        .into_iter()
                        .zip(&relation.columns)
                        .map(rename)
                        .collect(),
                ))
            }
            _ => Columns::Table(relation),
        };
        self.views[index].1 = columns.clone();
        columns
    }

    fn analyze_view(&mut self, sql: &'a str) -> Option<Vec<Output<'a>>> {
        let (Stmt::CreateView { select, .. }, _) = self.parse_statement(sql)? else {
            return None;
        };
        let outer = (
            mem::take(&mut self.scopes),
            mem::take(&mut self.common_tables),
            self.error.take(),
        );
        let outputs = self.analyze_select(select, &[]);
        (self.scopes, self.common_tables, self.error) = outer;
        outputs
    }
}

fn find_named<'a>(tables: &[(Cow<'a, str>, Columns<'a>)], name: &str) -> Option<Columns<'a>> {
    tables
        .iter()
        .rfind(|(candidate, _)| candidate.eq_ignore_ascii_case(name))
        .map(|(_, columns)| columns.clone())
}
