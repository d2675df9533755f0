//! The catalog's tables and views, and sequences, in a `FROM` clause.

use std::sync::Arc;

use sqlparser::ast::TableAlias;
use tenure_sql_core::identifier::Identifier;
use tenure_sql_core::search_path::SearchPath;

use super::names::fold_alias;
use super::{Resolver, Result};
use crate::catalog::{find_system_table, find_system_view};
use crate::parse::parse_query;
use crate::schema::{Column, Relation, RelationKind, Schema};
use crate::tree::{Expression, FromItem, Origin, Query};

impl<'a> Resolver<'a> {
    pub(super) fn find_system_relation(
        &mut self,
        path: &[Identifier],
        alias: Option<&TableAlias>,
    ) -> Result<Option<FromItem>> {
        let (schemas, name) = match path {
            [name] => (
                Vec::from_iter(self.schema.search_path.iter_schemas().chain(["pg_catalog"])),
                name,
            ),
            [schema, name] => (vec![&*schema.text], name),
            _ => return Ok(None),
        };
        let (origin, columns) = if let Some(table) =
            find_system_table(name).filter(|_| schemas.contains(&"pg_catalog"))
        {
            (
                Origin::Rows(vec![Expression::from_text(table.name)]),
                table.columns.clone(),
            )
        } else if let Some(view) = schemas
            .iter()
            .find_map(|schema| find_system_view(schema, name))
        {
            if self.stored_in.is_some() && view.reads_counters() {
                (self.schema)
                    .require_version(tenure_protocol::ClusterVersion(7), "a view on statistics")?;
            }
            static EMPTY_PATH: SearchPath = SearchPath::EMPTY;
            let query = self.resolve_view_query(
                view.query,
                self.schema.without_temp().with_search_path(&EMPTY_PATH),
            )?;
            (Origin::Subquery(query.clone().into()), query.columns)
        } else if let Some(query) = self.find_sequence_relation(path)? {
            (Origin::Subquery(query.clone().into()), query.columns)
        } else {
            return Ok(None);
        };
        self.add_named_item(origin, columns, name.clone(), alias)
            .map(Some)
    }

    /// The stored query of a view on the catalog that an earlier release created contains that release's catalog.
    /// This translates the view's source in its place.
    pub(super) fn expand_outdated_view(
        &mut self,
        view: &Arc<Relation>,
        alias: Option<&TableAlias>,
    ) -> Result<Option<FromItem>> {
        let is_outdated = matches!(&view.kind, RelationKind::View { query_sql, .. } if query_sql.contains("tenure_objects AS MATERIALIZED"));
        let Some(source) = is_outdated
            .then(|| self.schema.find_view_source(view))
            .transpose()?
            .flatten()
        else {
            return Ok(None);
        };
        let query =
            self.resolve_view_query(&source, self.schema.without_temp().with_default_path())?;
        let columns = query
            .columns
            .iter()
            .zip(&view.columns)
            .map(|(new, old)| Column::new(&old.name, new.data_type))
            .collect();
        self.add_named_item(
            Origin::Subquery(query.into()),
            columns,
            view.get_own_name(),
            alias,
        )
        .map(Some)
    }

    /// The query sees none of the statement's common tables.
    pub(super) fn resolve_view_query(&mut self, sql: &str, schema: Schema<'a>) -> Result<Query> {
        self.charge_work(super::NODE_WORK * sql.len())?;
        let outer = (
            std::mem::replace(&mut self.schema, schema),
            std::mem::take(&mut self.common_tables),
        );
        let query = parse_query(sql)
            .and_then(|source| self.run_without_log(|it| it.resolve_query(&source)));
        (self.schema, self.common_tables) = outer;
        query
    }

    /// Unlike a subquery, the item can be qualified with its schema.
    fn add_named_item(
        &mut self,
        origin: Origin,
        columns: Vec<Column>,
        name: Identifier,
        alias: Option<&TableAlias>,
    ) -> Result<FromItem> {
        let name = alias.map_or(name, |alias| fold_alias(&alias.name));
        let source = self.add_derived_source(&name, columns)?;
        self.expose_source(source, Some(name), alias.is_some())?;
        Ok(FromItem::Source(source, origin.into()))
    }
}
