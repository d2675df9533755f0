//! `WITH`. Each common table gets a unique name, because SQLite lets any of them refer to any other.

use std::ops::Range;

use sqlparser::ast;
use tenure_protocol::SqlState;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::routines::calls::STEP_ROWS;
use tenure_sql_core::types::Type;

use super::casts::find_collation_syntax;
use super::coercion::choose_default_type;
use super::from::rename_columns;
use super::names::fold_alias;
use super::{Resolver, Result, fail, refuse};
use crate::schema::{Column, matches_name};
use crate::tree::{CommonTable, Expression, Origin, Query, QueryBody, Select};

pub(super) struct CommonTableEntry {
    alias: ast::TableAlias,
    name: Identifier,
    unique_name: String,
    /// `None` until its query, or the first term of its `UNION`, is resolved.
    columns: Option<Vec<Column>>,
    /// Without `RECURSIVE`, PostgreSQL sees a common table only after its definition. SQLite's
    /// reading applies before that, if nothing else has the name.
    is_visible: bool,
    use_count: usize,
    is_defined: bool,
    /// The part of [`Resolver::read_relations`] that its query reads.
    read_range: Range<usize>,
}

impl Resolver<'_> {
    /// Resolves the definitions and leaves them in scope.
    pub(super) fn define_common_tables(
        &mut self,
        with: Option<&ast::With>,
    ) -> Result<Vec<CommonTable>> {
        let Some(with) = with else {
            return Ok(Vec::new());
        };
        let start = self.common_tables.len();
        for definition in &with.cte_tables {
            let name = fold_alias(&definition.alias.name);
            self.charge_work(self.common_tables.len())?;
            if self.common_tables[start..]
                .iter()
                .any(|entry| entry.name.text == name.text)
            {
                return Err(create_duplicate_error(&name));
            }
            self.common_table_count += 1;
            self.common_tables.push(CommonTableEntry {
                alias: definition.alias.clone(),
                unique_name: format!("tenure_{}_{name}", self.common_table_count),
                name,
                columns: None,
                is_visible: with.recursive,
                use_count: 0,
                is_defined: false,
                read_range: 0..0,
            });
        }
        (with.cte_tables.iter().zip(start..))
            .map(|(definition, index)| self.define_common_table(definition, index))
            .collect()
    }

    fn define_common_table(&mut self, definition: &ast::Cte, index: usize) -> Result<CommonTable> {
        let read_start = self.read_relations.len();
        let query = self.run_for_inner_query(&definition.query, |it| {
            it.resolve_untyped_query(&definition.query, Some(index))
        })?;
        self.record_renamed_columns(&query.columns, &definition.alias);
        let query = self.apply_default_types(query)?;
        let entry = &mut self.common_tables[index];
        entry.columns = Some(rename_columns(query.columns.clone(), Some(&entry.alias))?);
        (entry.is_visible, entry.is_defined) = (true, true);
        entry.read_range = read_start..self.read_relations.len();
        let is_materialized = match &definition.materialized {
            // SQLite never merges a recursive query into its reader, which may stop it early.
            _ if entry.use_count > 0 => None,
            _ if query.has_expression(Expression::is_volatile) => Some(true),
            hint => hint.map(|hint| hint == ast::CteAsMaterialized::Materialized),
        };
        Ok(CommonTable {
            name: entry.unique_name.clone(),
            query,
            is_materialized,
        })
    }

    /// Returns whether the query that is being resolved belongs to a common table that has read itself.
    pub(crate) fn has_unfinished_recursion(&self) -> bool {
        self.nested.has_volatile_call
            && self
                .common_tables
                .iter()
                .any(|it| !it.is_defined && it.use_count > 0)
    }

    /// Makes the rows of the next step of a `WITH` clause visible as `name`. A write without `RETURNING` has no `columns`.
    pub fn add_step_table(
        &mut self,
        name: &Identifier,
        column_names: &[Identifier],
        columns: Vec<Column>,
    ) -> Result<()> {
        let (index, quote) = (self.common_tables.len(), |name: &Identifier| {
            ast::Ident::with_quote('"', &name.text)
        });
        self.charge_work(index)?;
        if self
            .common_tables
            .iter()
            .any(|entry| entry.name.text == name.text)
        {
            return Err(create_duplicate_error(name));
        }
        let definitions = column_names.iter().map(|it| ast::TableAliasColumnDef {
            name: quote(it),
            data_type: None,
        });
        let alias = ast::TableAlias {
            explicit: false,
            name: quote(name),
            columns: definitions.collect(),
            at: None,
        };
        let columns = rename_columns(columns, Some(&alias))?;
        let query = match columns.is_empty() {
            true => Query::from_select(Select::default(), Vec::new()),
            false => {
                self.run_with_own_addresses(|it| it.select_step_rows(index, columns.clone()))?
            }
        };
        let unique_name = format!("tenure_step_{index}");
        // SQLite can index a materialized table for a join.
        self.nested.step_tables.push(CommonTable {
            name: unique_name.clone(),
            query,
            is_materialized: Some(true),
        });
        self.common_tables.push(CommonTableEntry {
            alias,
            name: name.clone(),
            unique_name,
            columns: Some(columns),
            is_visible: true,
            use_count: 0,
            is_defined: true,
            read_range: 0..0,
        });
        Ok(())
    }

    /// Ends one of several statements. Returns the definitions of the steps that it reads.
    pub fn take_read_step_tables(&mut self) -> Vec<CommonTable> {
        self.common_tables.truncate(self.nested.step_tables.len());
        (self.common_tables.iter_mut()).for_each(|it| it.use_count = 0);
        self.nested
            .read_steps
            .iter()
            .map(|index| self.nested.step_tables[*index].clone())
            .collect()
    }

    /// Returns the query for the rows of the step at `index`.
    pub(crate) fn select_step_rows(&mut self, index: usize, columns: Vec<Column>) -> Result<Query> {
        let arguments = [
            Expression::from_text(STEP_ROWS),
            Expression::from_constant(columns.len().into(), Type::Int8),
            Expression::from_constant(index.into(), Type::Int8),
        ];
        let mut query = self.select_from_origin(Origin::Rows(arguments.into()), columns.clone())?;
        // The row source's columns have no collation.
        if let QueryBody::Select(select) = &mut query.body {
            for (output, column) in select.outputs.iter_mut().zip(&columns) {
                if let Some(syntax) = column.collation.as_deref().and_then(find_collation_syntax) {
                    *output = Expression::from_syntax(syntax, [output.clone()], output.data_type);
                }
            }
        }
        Ok(query)
    }

    /// Lets the second term of a definition's `UNION` read the `columns` of the first.
    pub(super) fn allow_recursion(&mut self, index: usize, columns: &[Column]) -> Result<()> {
        let entry = &mut self.common_tables[index];
        let mut columns = rename_columns(columns.to_vec(), Some(&entry.alias))?;
        for column in &mut columns {
            column.is_not_null = false;
            column.data_type = match column.data_type {
                Type::LegacyNumeric => Type::NUMERIC,
                other => choose_default_type(other),
            };
        }
        entry.columns = Some(columns);
        Ok(())
    }

    /// Returns the column types of a definition that has read itself.
    pub(super) fn find_recursive_types(&self, index: usize) -> Option<Vec<Type>> {
        let entry = &self.common_tables[index];
        let columns = entry.columns.as_ref().filter(|_| entry.use_count > 0)?;
        Some(columns.iter().map(|column| column.data_type).collect())
    }

    /// Returns the unique name and the columns of the innermost common table that is named `name`.
    pub(super) fn use_common_table(
        &mut self,
        name: &Identifier,
        is_visible: bool,
    ) -> Result<Option<(String, Vec<Column>)>> {
        self.charge_work(self.common_tables.len())?;
        let is_match = |(_, entry): &(usize, &mut CommonTableEntry)| {
            entry.is_visible == is_visible
                && matches_name(&entry.name, entry.name.ignores_case, name)
        };
        let Some((index, entry)) = self.common_tables.iter_mut().enumerate().rfind(is_match) else {
            return Ok(None);
        };
        let columns = match entry.columns.clone() {
            Some(columns) if columns.is_empty() && entry.unique_name.starts_with("tenure_step") => {
                return fail(
                    SqlState::FEATURE_NOT_SUPPORTED,
                    format!("WITH query \"{name}\" does not have a RETURNING clause"),
                );
            }
            Some(columns) => columns,
            None if !is_visible => return Ok(None),
            None => {
                let feature = format!("this reference to the WITH query \"{}\"", entry.name);
                return refuse(
                    &feature,
                    "Define it before its use, and recurse only after a UNION.",
                );
            }
        };
        if entry.use_count == 0 && index < self.nested.step_tables.len() {
            self.nested.read_steps.push(index);
        }
        entry.use_count += 1;
        self.common_table_use_count += 1;
        let (unique_name, read_range) = (entry.unique_name.clone(), entry.read_range.clone());
        self.charge_work(read_range.len())?;
        self.read_relations.extend_from_within(read_range);
        Ok(Some((unique_name, columns)))
    }
}

fn create_duplicate_error(name: &str) -> tenure_protocol::SqlError {
    tenure_protocol::SqlError::new(
        SqlState::DUPLICATE_ALIAS,
        format!("WITH query name \"{name}\" specified more than once"),
    )
}
