//! Which tables and columns a name can denote.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use sqlparser::ast;
use tenure_protocol::{ErrorOrigin, SqlError, SqlState};
use tenure_sql_core::errors::abbreviate_text;
use tenure_sql_core::identifier::{Identifier, join_path};
use tenure_sql_core::types::{DOMAIN_VALUE_NAME, Type};

use super::domains::get_element_domain;
use super::set_functions::SetCalls;
use super::system_columns::SYSTEM_COLUMN_NAMES;
use super::{Binding, NODE_WORK, Resolver, Result, fail};
use crate::parse::fold_identifier;
use crate::schema::{Column, Namespace, Relation, RelationKind, matches_name, split_stored_name};
use crate::tree::{
    ColumnReference, Expression, ExpressionKind, ROWID_INDEX, ROWID_NAMES, Source, SourceId, Window,
};

/// A result column with its value.
#[derive(Clone)]
pub(crate) struct Output {
    pub column: Column,
    pub value: Expression,
}

/// The names that one query level defines.
#[derive(Default)]
pub(crate) struct Scope {
    pub tables: Vec<ScopeTable>,
    /// What an unqualified name can denote, in the order of `*`.
    pub columns: Vec<ScopeColumn>,
    /// While `FROM` is resolved, the entries before this position are out of reach.
    pub visible_start: ScopePosition,
    pub clause: Clause,
    pub has_aggregate: bool,
    /// Of the first key of `GROUP BY`, if the resolver has a name log.
    pub group_key_span: Option<sqlparser::tokenizer::Span>,
    /// The subqueries so far, by their keyword and syntax. Only a query that groups its rows keeps them.
    pub subqueries: Option<HashMap<(&'static str, sqlparser::ast::Query), Rc<Expression>>>,
    pub windows: Vec<(String, Window)>,
    /// Present while the select list is resolved.
    pub set_calls: Option<SetCalls>,
    /// The select list, once it is resolved.
    pub outputs: Rc<Vec<Output>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ScopePosition {
    pub table_index: usize,
    pub column_index: usize,
}

pub(crate) struct ScopeTable {
    name: Identifier,
    has_alias: bool,
    pub source: SourceId,
}

#[derive(Clone)]
pub(crate) enum ScopeColumn {
    Source(ColumnReference),
    /// A column that `USING` or `NATURAL` has merged.
    Merged(Rc<Output>),
}

/// The part of a query that is being resolved.
#[derive(Clone, Copy, Default)]
pub(crate) enum Clause {
    /// The select list or `ORDER BY`.
    #[default]
    Output,
    /// The named clause, which allows aggregates but no window functions.
    Grouped(&'static str),
    /// The named clause, which allows neither.
    Scalar(&'static str),
}

impl Scope {
    pub fn get_end(&self) -> ScopePosition {
        ScopePosition {
            table_index: self.tables.len(),
            column_index: self.columns.len(),
        }
    }

    fn get_visible_tables(&self) -> &[ScopeTable] {
        &self.tables[self.visible_start.table_index..]
    }

    fn get_visible_columns(&self) -> &[ScopeColumn] {
        &self.columns[self.visible_start.column_index..]
    }
}

impl Resolver<'_> {
    pub(crate) fn get_level(&self) -> usize {
        self.scopes.len() - 1
    }

    pub(super) fn get_scope(&mut self) -> &mut Scope {
        let level = self.get_level();
        &mut self.scopes[level]
    }

    /// Returns the previous clause.
    pub(crate) fn set_clause(&mut self, clause: Clause) -> Clause {
        std::mem::replace(&mut self.get_scope().clause, clause)
    }

    pub(crate) fn run_in_scope<T>(
        &mut self,
        resolve: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.scopes.push(Scope::default());
        let result = resolve(self);
        self.scopes.pop();
        result
    }

    /// Runs `resolve` with only the current scope's entries from `start` onward in reach.
    pub(super) fn run_from_position<T>(
        &mut self,
        start: ScopePosition,
        resolve: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let previous = std::mem::replace(&mut self.get_scope().visible_start, start);
        let result = resolve(self);
        self.get_scope().visible_start = previous;
        result
    }

    /// The qualifier is `name` if that is still free, because query plans show it.
    pub(super) fn add_source(
        &mut self,
        relation: Arc<Relation>,
        name: Option<&str>,
        is_derived: bool,
    ) -> SourceId {
        let qualifier = name.map(|name| {
            let mut qualifier = name.to_owned();
            while !self.qualifiers.insert(qualifier.to_ascii_lowercase()) {
                qualifier = format!("{qualifier}_{}", self.sources.len());
            }
            qualifier
        });
        if !is_derived {
            self.record_binding(|| Binding::Relation(relation.name.clone()));
        }
        self.sources.push(Source {
            relation,
            qualifier,
            is_derived,
            level: self.get_level(),
            is_nullable: false,
            is_lateral: false,
        });
        self.sources.len() - 1
    }

    pub(crate) fn add_derived_source(
        &mut self,
        name: &str,
        columns: Vec<Column>,
    ) -> Result<SourceId> {
        self.charge_work(NODE_WORK * columns.len())?;
        let relation = Relation::new(Namespace::Main, name, RelationKind::Virtual, columns);
        Ok(self.add_source(relation.into(), Some(name), true))
    }

    /// Adds a row, such as `excluded`, whose columns must be qualified.
    pub(super) fn add_pseudo_table(&mut self, relation: Arc<Relation>, name: &str) {
        let source = self.add_source(relation, Some(name), false);
        self.sources[source].qualifier = Some(name.to_owned());
        // A BEFORE trigger sees a row whose constraints have not been checked.
        self.sources[source].is_nullable = true;
        self.get_scope().tables.push(ScopeTable {
            name: name.to_owned().into(),
            has_alias: true,
            source,
        });
    }

    /// Adds `source` and its columns to the current scope.
    pub(super) fn expose_source(
        &mut self,
        source: SourceId,
        name: Option<Identifier>,
        has_alias: bool,
    ) -> Result<()> {
        let relation = self.sources[source].relation.clone();
        self.charge_work(relation.columns.len())?;
        if let Some(mut name) = name {
            name.ignores_case |= relation.ignores_case && !has_alias;
            let conflicts = |table: &ScopeTable| {
                let other = &self.sources[table.source].relation;
                table.name.text == name.text
                    && (has_alias
                        || table.has_alias
                        || (other.namespace, &other.name) == (relation.namespace, &relation.name))
            };
            if self.scopes[self.get_level()].tables.iter().any(conflicts) {
                let message = format!("table name \"{name}\" specified more than once");
                return fail(SqlState::DUPLICATE_ALIAS, message);
            }
            self.get_scope().tables.push(ScopeTable {
                name,
                has_alias,
                source,
            });
        }
        let references = (0..relation.columns.len()).map(|index| ColumnReference { source, index });
        self.get_scope()
            .columns
            .extend(references.map(ScopeColumn::Source));
        Ok(())
    }

    /// Returns `None` for a bare rowid.
    pub(crate) fn find_definition(&self, reference: ColumnReference) -> Option<&Column> {
        self.sources[reference.source]
            .relation
            .columns
            .get(reference.index)
    }

    pub(super) fn get_definition<'s>(&'s self, column: &'s ScopeColumn) -> &'s Column {
        match column {
            ScopeColumn::Source(it) => &self.sources[it.source].relation.columns[it.index],
            ScopeColumn::Merged(output) => &output.column,
        }
    }

    pub(crate) fn create_reference(&self, source: SourceId, index: usize) -> Expression {
        let reference = ColumnReference { source, index };
        let definition = self.find_definition(reference);
        let data_type = definition.map_or(Type::Int8, |it| it.data_type);
        Expression::new(ExpressionKind::Column(reference), Vec::new(), data_type)
            .with_domain(definition.and_then(|it| it.get_domain_type()))
    }

    pub(crate) fn create_rowid_reference(&self, source: SourceId) -> Option<Expression> {
        let index = find_rowid_index(&self.sources[source].relation)?;
        Some(self.create_reference(source, index))
    }

    pub(super) fn read_column(&mut self, column: &ScopeColumn) -> Result<Output> {
        let value = match column {
            ScopeColumn::Source(it) => {
                self.record_column(*it);
                self.create_reference(it.source, it.index)
            }
            ScopeColumn::Merged(output) => self.copy_expression(&output.value)?,
        };
        self.has_domain_array |= get_element_domain(&value).is_some();
        let definition = self.get_definition(column);
        let mut output = self.create_output(&definition.name, value);
        output.column.is_legacy = definition.is_legacy;
        output.column.ignores_case = definition.ignores_case;
        Ok(output)
    }

    pub(super) fn create_output(&self, name: &str, value: Expression) -> Output {
        let mut column = Column::new(name, value.data_type);
        column.domain_oid = value.domain_oid;
        column.is_not_null = self.is_never_null(&value);
        column.has_ascii_collation = self.has_ascii_collation(&value);
        column.has_converted_address = self.has_converted_address(&value);
        column.collation = self.find_sqlite_collation(&value);
        column.is_constant = self.foldable_branch_types.is_some() && self.is_constant(&value);
        Output { column, value }
    }

    /// Returns whether `value` reads no column, other than the constants of a subquery.
    pub(super) fn is_constant(&self, value: &Expression) -> bool {
        !value.contains(|part| {
            (part.as_column())
                .is_some_and(|it| !self.find_definition(it).is_some_and(|it| it.is_constant))
        })
    }

    pub(crate) fn is_never_null(&self, expression: &Expression) -> bool {
        expression.as_column().is_some_and(|reference| {
            // Another session's `DROP NOT NULL` cannot edit a temp view or trigger.
            self.stored_in != Some(Namespace::Temp)
                && !self.sources[reference.source].is_nullable
                && self
                    .find_definition(reference)
                    .is_none_or(|column| column.is_not_null)
        })
    }

    /// Returns the index of the one element of `columns` that is named `name`.
    pub(super) fn search_columns(
        &self,
        columns: &[ScopeColumn],
        name: &Identifier,
    ) -> Result<Option<usize>> {
        let definitions = columns.iter().map(|column| self.get_definition(column));
        find_unique_column(definitions, name)
    }

    /// Searches the query at `level` for an unqualified name.
    pub(super) fn find_column_at(
        &mut self,
        level: usize,
        name: &Identifier,
    ) -> Result<Option<ScopeColumn>> {
        self.charge_work(self.scopes[level].columns.len())?;
        let columns = self.scopes[level].get_visible_columns();
        Ok(self
            .search_columns(columns, name)?
            .map(|index| columns[index].clone()))
    }

    /// Resolves `column`, `table.column` or `schema.table.column`.
    pub(super) fn resolve_column(&mut self, path: &[ast::Ident]) -> Result<Output> {
        let names = Vec::from_iter(path.iter().map(fold_identifier));
        if let [name] = &names[..]
            && name.text == DOMAIN_VALUE_NAME
            && let Some(value) = self.domain_value.clone()
        {
            let value = self.copy_expression(&value)?;
            return Ok(self.create_output(name, value));
        } else if let Some(output) = self.resolve_variable(&names)? {
            self.log_parameter(path, &output);
            return Ok(output);
        }
        let (name, qualifier) = names.split_last().expect("the parser yields no empty name");
        let output = match qualifier {
            [] => self.find_unqualified_column(name)?,
            _ => {
                let source = self.resolve_qualifier(qualifier)?;
                self.charge_work(self.sources[source].relation.columns.len())?;
                match find_unique_column(self.sources[source].relation.columns.iter(), name)? {
                    Some(index) => Some(
                        self.read_column(&ScopeColumn::Source(ColumnReference { source, index }))?,
                    ),
                    None => self
                        .find_rowid(source, name)
                        .or_else(|| self.find_system_column(source, name)),
                }
            }
        };
        output.iter().for_each(|it| self.log_column(path, it));
        output.ok_or_else(|| {
            let message = format!(
                "column \"{}\" does not exist",
                abbreviate_text(&join_path(&names))
            );
            let mut error = SqlError::new(SqlState::UNDEFINED_COLUMN, message);
            if SYSTEM_COLUMN_NAMES.contains(&&*name.text) {
                error = error.with_origin(ErrorOrigin::Unknown);
            }
            let columns = self.scopes.iter().flat_map(Scope::get_visible_columns);
            let mut names = columns.map(|column| &self.get_definition(column).name);
            match names.find(|other| **other != name.text && other.eq_ignore_ascii_case(name)) {
                Some(other) => {
                    error.with_hint(format!("Perhaps you meant \"{other}\", in double quotes."))
                }
                None => error,
            }
        })
    }

    /// Returns whether `path` denotes a column by PostgreSQL's rules.
    pub(super) fn has_column(&mut self, path: &[Identifier]) -> Result<bool> {
        let (name, qualifier) = path.split_last().expect("the parser yields no empty name");
        if !qualifier.is_empty() {
            let source = self.resolve_qualifier(qualifier);
            return Ok(source.is_ok_and(|it| self.sources[it].relation.find_column(name).is_some()));
        }
        for level in 0..self.scopes.len() {
            if self
                .find_column_at(level, name)?
                .is_some_and(|it| !self.get_definition(&it).is_hidden)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn find_unqualified_column(&mut self, name: &Identifier) -> Result<Option<Output>> {
        // SQLite's name for the column of `generate_series` yields to a column of an outer query.
        let mut series_column = None;
        for level in (0..self.scopes.len()).rev() {
            match self.find_column_at(level, name)? {
                Some(column @ ScopeColumn::Source(reference))
                    if self.sources[reference.source].is_derived
                        && self.get_definition(&column).is_hidden =>
                {
                    series_column.get_or_insert(column);
                }
                Some(column) => return self.read_column(&column).map(Some),
                None => {}
            }
        }
        if let Some(column) = series_column {
            return self.read_column(&column).map(Some);
        }
        if self.resolve_qualifier(std::slice::from_ref(name)).is_ok() {
            let row = self.resolve_whole_row(std::slice::from_ref(name))?;
            return Ok(Some(self.create_output(name, row)));
        }
        // SQLite also finds a rowid, and an alias of the select list.
        for level in (0..self.scopes.len()).rev() {
            let tables = self.scopes[level].get_visible_tables().iter();
            let sources = Vec::from_iter(
                tables
                    .filter(|it| it.name.text != "excluded")
                    .map(|it| it.source),
            );
            match sources[..] {
                [source] if let Some(output) = self.find_system_column(source, name) => {
                    return Ok(Some(output));
                }
                [_, ..] if name.text == "ctid" => {
                    return Err(create_ambiguity_error(name).with_origin(ErrorOrigin::Unknown));
                }
                _ => {}
            }
            let tables = self.scopes[level].get_visible_tables().iter();
            let mut rowids = tables.filter_map(|table| self.find_rowid(table.source, name));
            if let Some(rowid) = rowids.next() {
                return rowids
                    .next()
                    .map_or(Ok(Some(rowid)), |_| Err(create_ambiguity_error(name)));
            }
            let outputs = self.scopes[level].outputs.clone();
            self.charge_work(outputs.len())?;
            if let Some(output) = outputs.iter().find(|it| it.column.matches_name(name)) {
                let value = self.copy_output(&output.value, level)?;
                return Ok(Some(self.create_output(name, value)));
            }
        }
        Ok(None)
    }

    fn find_rowid(&self, source: SourceId, name: &str) -> Option<Output> {
        let rowid = is_rowid_name(name).then(|| self.create_rowid_reference(source))??;
        let definition = self.find_definition(rowid.as_column()?);
        Some(self.create_output(definition.map_or("rowid", |column| &column.name), rowid))
    }

    /// Returns the name by which the enclosing queries know `source`.
    pub(super) fn find_source_name(&self, source: SourceId) -> Option<&str> {
        let mut tables = self.scopes.iter().flat_map(|scope| &scope.tables);
        tables
            .find(|it| it.source == source)
            .map(|it| &*it.name.text)
    }

    /// Resolves `table` or `schema.table` in front of a column or a star.
    pub(super) fn resolve_qualifier(&self, qualifier: &[Identifier]) -> Result<SourceId> {
        let is_match = |table: &&ScopeTable| {
            let relation = &self.sources[table.source].relation;
            let ignores_case = table.name.ignores_case;
            match qualifier {
                [name] => matches_name(&table.name, ignores_case, name),
                [schema, name] => {
                    let is_in_schema = match Namespace::from_name(schema) {
                        _ if let Some(own_schema) = split_stored_name(&relation.name).0 => {
                            own_schema == schema.text
                        }
                        Some(namespace) => namespace == relation.namespace,
                        None => matches!(&**schema, "pg_catalog" | "information_schema"),
                    };
                    is_in_schema
                        && !table.has_alias
                        && matches_name(&table.name, ignores_case, name)
                }
                _ => false,
            }
        };
        for scope in self.scopes.iter().rev() {
            let mut tables = scope.get_visible_tables().iter().filter(is_match);
            match (tables.next(), tables.next()) {
                (Some(table), None) => return Ok(table.source),
                (Some(table), Some(_)) => {
                    let message = format!("table reference \"{}\" is ambiguous", table.name);
                    return fail(SqlState::AMBIGUOUS_ALIAS, message);
                }
                (None, _) => {}
            }
        }
        let name = join_path(qualifier);
        let message = format!(
            "missing FROM-clause entry for table \"{}\"",
            abbreviate_text(&name)
        );
        fail(SqlState::UNDEFINED_TABLE, message)
    }

    /// Expands `*`, or `qualifier.*`.
    pub(super) fn expand_star(&mut self, qualifier: &[Identifier]) -> Result<Vec<Output>> {
        if let Some(outputs) = self.expand_variable(qualifier) {
            for output in outputs.iter().flatten() {
                self.record_binding(|| Binding::from_field("", &output.column));
            }
            return outputs;
        }
        let mut columns = match qualifier {
            [] => self.get_scope().columns.clone(),
            _ => {
                let source = self.resolve_qualifier(qualifier)?;
                (0..self.sources[source].relation.columns.len())
                    .filter(|index| !self.is_unread_column(source, *index))
                    .map(|index| ScopeColumn::Source(ColumnReference { source, index }))
                    .collect()
            }
        };
        if columns.is_empty() {
            return fail(
                SqlState::SYNTAX_ERROR,
                "SELECT * with no tables specified is not valid",
            );
        }
        self.charge_work(NODE_WORK * columns.len())?;
        columns.retain(|column| !self.get_definition(column).is_hidden);
        columns
            .iter()
            .map(|column| self.read_column(column))
            .collect()
    }
}

fn find_unique_column<'c>(
    columns: impl Iterator<Item = &'c Column>,
    name: &Identifier,
) -> Result<Option<usize>> {
    let mut matches = columns
        .enumerate()
        .filter(|(_, column)| column.matches_name(name));
    let Some((mut index, mut column)) = matches.next() else {
        return Ok(None);
    };
    let mut is_ambiguous = false;
    // A hidden column, which PostgreSQL does not have, yields to any other.
    for (other_index, other) in matches {
        match (column.is_hidden, other.is_hidden) {
            (true, false) => (index, column, is_ambiguous) = (other_index, other, false),
            (false, true) => {}
            _ => is_ambiguous = true,
        }
    }
    match is_ambiguous {
        true => Err(create_ambiguity_error(name)),
        false => Ok(Some(index)),
    }
}

pub(super) fn is_rowid_name(name: &str) -> bool {
    ROWID_NAMES
        .iter()
        .any(|other| other.eq_ignore_ascii_case(name))
}

pub(super) fn find_rowid_index(relation: &Relation) -> Option<usize> {
    let alias_index = relation.columns.iter().position(|column| column.is_rowid);
    alias_index.or(relation.has_rowid.then_some(ROWID_INDEX))
}

pub(super) fn create_ambiguity_error(name: &str) -> SqlError {
    let message = format!("the reference \"{}\" is ambiguous", abbreviate_text(name));
    SqlError::new(SqlState::AMBIGUOUS_COLUMN, message)
}
