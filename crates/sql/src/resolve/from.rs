//! The tables, views, common tables and subqueries of a `FROM` clause.

use std::borrow::Cow;
use std::sync::Arc;

use sqlparser::ast::{self, TableAlias, TableFactor, TableIndexDirective};
use tenure_protocol::SqlState;
use tenure_sql_core::errors::create_relation_error;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::types::Type;

use super::calls::list_argument_values;
use super::names::{fold_alias, fold_builtin_name, fold_path};
use super::{Resolver, Result, fail, refuse};
use crate::parse::fold_identifier;
use crate::schema::{Column, Relation, split_stored_name};
use crate::tree::{Expression, FromItem, IndexHint, Origin};

impl Resolver<'_> {
    pub(super) fn resolve_table_factor(&mut self, factor: &TableFactor) -> Result<FromItem> {
        if let Some(item) = self.resolve_stored_source(factor)? {
            return Ok(item);
        }
        match factor {
            TableFactor::Table {
                name,
                alias,
                args: Some(ast::TableFunctionArgs { args, .. }),
                with_ordinality: true,
                ..
            }
            | TableFactor::Function {
                name,
                alias,
                args,
                with_ordinality: true,
                ..
            } => {
                let arguments = self.resolve_arguments(list_argument_values(args)?)?;
                self.resolve_set_function(&fold_builtin_name(name), arguments, true, alias.as_ref())
            }
            TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                with_ordinality: false,
                sample: None,
                index_directives,
                ..
            } if with_hints.is_empty() => {
                let arguments = args.as_ref().map(|list| &list.args[..]);
                self.resolve_named_source(
                    name,
                    arguments,
                    alias.as_ref(),
                    find_index_hint(index_directives),
                )
            }
            TableFactor::Function {
                name,
                args,
                with_ordinality: false,
                alias,
                ..
            } => self.resolve_named_source(name, Some(args), alias.as_ref(), None),
            TableFactor::Derived {
                lateral,
                subquery,
                alias,
                sample: None,
            } => {
                let start = match lateral {
                    true => self.get_scope().visible_start,
                    false => self.get_scope().get_end(),
                };
                let query = self.run_from_position(start, |resolver| {
                    resolver.run_for_inner_query(subquery, |it| it.resolve_query(subquery))
                })?;
                let is_lateral = *lateral
                    && query.has_expression(|expression| self.reads_current_level(expression));
                if is_lateral && query.list_types().contains(&Type::Any) {
                    return refuse("an untyped column in a LATERAL subquery", "Cast it.");
                }
                let columns = query.columns.clone();
                let item = self.add_derived_item(
                    Origin::Subquery(query.into()),
                    columns,
                    None,
                    alias.as_ref(),
                )?;
                if let FromItem::Source(source, _) = item {
                    self.sources[source].is_lateral = is_lateral;
                }
                Ok(item)
            }
            TableFactor::NestedJoin {
                table_with_joins,
                alias: None,
            } => self.resolve_joins(table_with_joins),
            TableFactor::NestedJoin { .. } => refuse("an alias for a join", "Use a subquery."),
            _ => refuse(
                "this kind of FROM item",
                "Use a table, a view, a subquery or a join.",
            ),
        }
    }

    pub(super) fn resolve_named_source(
        &mut self,
        name: &ast::ObjectName,
        arguments: Option<&[ast::FunctionArg]>,
        alias: Option<&TableAlias>,
        index_hint: Option<IndexHint>,
    ) -> Result<FromItem> {
        let path = fold_path(name);
        if let Some(arguments) = arguments {
            let arguments = self.resolve_arguments(list_argument_values(arguments)?)?;
            return self.resolve_table_function(&fold_builtin_name(name), &path, arguments, alias);
        }
        if let Some(item) = self.find_common_table(&path, alias, true)? {
            return Ok(item);
        }
        // SQLite renames columns only in a query.
        if alias.is_some_and(|alias| !alias.columns.is_empty()) {
            let query = self.run_in_scope(|resolver| {
                let from = resolver
                    .run_for_column_list(|it| it.resolve_named_source(name, None, None, None))?;
                match resolver.binds_object_names {
                    true => resolver.run_without_bindings(|it| it.select_all(from, &[])),
                    false => resolver.select_all(from, &[]),
                }
            })?;
            let columns = query.columns.clone();
            let origin = Origin::Subquery(query.into());
            let item = self.add_derived_item(origin, columns.clone(), None, alias)?;
            if let FromItem::Source(source, _) = item {
                let relation = self.find_relation(&path)?;
                relation.iter().for_each(|it| self.hide_unread_columns(it));
                self.renamed_sources.push((source, relation, columns));
            }
            return Ok(item);
        }
        if let Some(relation) = self.find_relation(&path)?
            && !self.schema.is_sequence(&relation)?
        {
            self.read_relations.push(relation.clone());
            self.log_relation(name, &relation, alias.is_some());
            if let Some(item) = self.expand_outdated_view(&relation, alias)? {
                return Ok(item);
            }
            let arguments = Vec::new();
            let origin = Origin::Relation {
                arguments,
                index_hint,
            };
            let item = self.add_relation_item(relation.clone(), origin, alias)?;
            self.hide_unread_columns(&relation);
            return Ok(item);
        }
        if let Some(item) = self.find_system_relation(&path, alias)? {
            return Ok(item);
        }
        self.find_common_table(&path, alias, false)?
            .ok_or_else(|| create_relation_error(&path))
    }

    fn find_common_table(
        &mut self,
        path: &[Identifier],
        alias: Option<&TableAlias>,
        is_visible: bool,
    ) -> Result<Option<FromItem>> {
        let [name] = path else {
            return Ok(None);
        };
        let Some((unique_name, columns)) = self.use_common_table(name, is_visible)? else {
            return Ok(None);
        };
        let origin = Origin::CommonTable(unique_name);
        self.add_derived_item(origin, columns, Some(name.clone().into_truncated()), alias)
            .map(Some)
    }

    pub(super) fn find_relation(&self, path: &[Identifier]) -> Result<Option<Arc<Relation>>> {
        match (self.get_stored_names()).and_then(|it| it.find_relation(path)) {
            Some(relation) => Ok(Some(relation)),
            None => self.schema.find_relation_by_path(path),
        }
    }

    pub(super) fn add_relation_item(
        &mut self,
        relation: Arc<Relation>,
        origin: Origin,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        let name = alias.map_or_else(|| relation.get_own_name(), |alias| fold_alias(&alias.name));
        // The translations before and after a rename must be comparable.
        let qualifier = match alias.is_none() && self.name_log.is_some() {
            true => Cow::Owned(split_stored_name(&relation.name).1.to_owned()),
            false => Cow::Borrowed(&*name.text),
        };
        let source = self.add_source(relation, Some(&qualifier), false);
        self.expose_source(source, Some(name), alias.is_some())?;
        Ok(FromItem::Source(source, origin.into()))
    }

    pub(super) fn add_derived_item(
        &mut self,
        origin: Origin,
        columns: Vec<Column>,
        own_name: Option<Identifier>,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        let name = alias.map(|alias| fold_alias(&alias.name)).or(own_name);
        if let Some(alias) = alias {
            self.record_renamed_columns(&columns, alias);
        }
        self.record_source_addresses(&origin, &columns);
        let columns = rename_columns(columns, alias)?;
        let source = self.add_derived_source(name.as_deref().unwrap_or("subquery"), columns)?;
        self.expose_source(source, name, true)?;
        Ok(FromItem::Source(source, origin.into()))
    }

    /// Returns whether `expression` reads a column of the current query's own tables.
    pub(super) fn reads_current_level(&self, expression: &Expression) -> bool {
        expression.contains(|part| {
            part.as_column()
                .is_some_and(|it| self.sources[it.source].level == self.get_level())
        })
    }
}

/// Applies the column list of `alias`, which may be shorter than `columns`.
pub(super) fn rename_columns(
    mut columns: Vec<Column>,
    alias: Option<&TableAlias>,
) -> Result<Vec<Column>> {
    let names = alias.map_or(&[][..], |alias| &alias.columns);
    if names.len() > columns.len() {
        let message = format!(
            "{} columns are available but {} are specified",
            columns.len(),
            names.len()
        );
        return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
    }
    for (column, definition) in columns.iter_mut().zip(names) {
        let name = fold_alias(&definition.name);
        (column.name, column.ignores_case) = (name.text, name.ignores_case);
        column.is_legacy = false;
    }
    Ok(columns)
}

pub(super) fn find_index_hint(directives: &[TableIndexDirective]) -> Option<IndexHint> {
    match directives.first()? {
        TableIndexDirective::IndexedBy(name) => {
            Some(IndexHint::IndexedBy(fold_identifier(name).text))
        }
        TableIndexDirective::NotIndexed => Some(IndexHint::NotIndexed),
        TableIndexDirective::MySql(_) => None,
    }
}
