//! `WITH`. Each common table gets a unique name, because SQLite lets any of them refer to any other.

use std::ops::Range;

use sqlparser::ast;
use tenure_protocol::SqlState;

use super::coercion::choose_default_type;
use super::from::rename_columns;
use super::names::fold_alias;
use super::{Resolver, Result, fail, refuse};
use crate::identifier::Identifier;
use crate::schema::{Column, matches_name};
use crate::tree::{CommonTable, Expression};
use crate::types::Type;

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
                let message = format!("WITH query name \"{name}\" specified more than once");
                return fail(SqlState::DUPLICATE_ALIAS, message);
            }
            self.common_table_count += 1;
            self.common_tables.push(CommonTableEntry {
                alias: definition.alias.clone(),
                unique_name: format!("tenure_{}_{name}", self.common_table_count),
                name,
                columns: None,
                is_visible: with.recursive,
                use_count: 0,
                read_range: 0..0,
            });
        }
        (with.cte_tables.iter().zip(start..))
            .map(|(definition, index)| self.define_common_table(definition, index))
            .collect()
    }

    fn define_common_table(&mut self, definition: &ast::Cte, index: usize) -> Result<CommonTable> {
        let read_start = self.read_relations.len();
        let query = self.resolve_untyped_query(&definition.query, Some(index))?;
        let query = self.apply_default_types(query)?;
        let entry = &mut self.common_tables[index];
        entry.columns = Some(rename_columns(query.columns.clone(), Some(&entry.alias))?);
        entry.is_visible = true;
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
        let is_match = |entry: &&mut CommonTableEntry| {
            entry.is_visible == is_visible
                && matches_name(&entry.name, entry.name.ignores_case, name)
        };
        let Some(entry) = self.common_tables.iter_mut().rfind(is_match) else {
            return Ok(None);
        };
        let columns = match entry.columns.clone() {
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
        entry.use_count += 1;
        self.common_table_use_count += 1;
        let (unique_name, read_range) = (entry.unique_name.clone(), entry.read_range.clone());
        self.charge_work(read_range.len())?;
        self.read_relations.extend_from_within(read_range);
        Ok(Some((unique_name, columns)))
    }
}
