//! The table and the column that a `RowDescription` reports for each result column.

use std::collections::HashMap;

use tenure_protocol::statement::ColumnOrigin;

use super::{Resolver, Result};
use crate::schema::definition::get_column_number;
use crate::tree::{
    CommonTable, Expression, FromItem, Origin, Query, QueryBody, SourceId, Statement,
};

/// The origins of each common table's columns, by its unique name.
type CommonOrigins<'a> = HashMap<&'a str, Vec<ColumnOrigin>>;

impl Resolver<'_> {
    pub fn list_column_origins(&self, statement: &Statement) -> Result<Vec<ColumnOrigin>> {
        match statement {
            Statement::Query(query) => self.trace_query(query, &mut CommonOrigins::new()),
            Statement::Change(change) => self.trace_outputs(&change.returning, &HashMap::new()),
        }
    }

    /// As in PostgreSQL, a column is traced through subqueries and common tables, but not through views or set operations.
    fn trace_query<'q>(
        &self,
        query: &'q Query,
        common_origins: &mut CommonOrigins<'q>,
    ) -> Result<Vec<ColumnOrigin>> {
        let QueryBody::Select(select) = &query.body else {
            return Ok(vec![ColumnOrigin::default(); query.columns.len()]);
        };
        for CommonTable { name, query, .. } in &query.common_tables {
            let origins = self.trace_query(query, common_origins)?;
            common_origins.insert(name, origins);
        }
        let mut derived_origins = HashMap::new();
        for (source, origin) in select.from.iter().flat_map(FromItem::list_sources) {
            let origins = match origin {
                Origin::Subquery(query) => Some(self.trace_query(query, common_origins)?),
                Origin::CommonTable(name) => common_origins.get(&**name).cloned(),
                _ => None,
            };
            derived_origins.extend(origins.map(|origins| (source, origins)));
        }
        self.trace_outputs(&select.outputs, &derived_origins)
    }

    fn trace_outputs(
        &self,
        outputs: &[Expression],
        derived_origins: &HashMap<SourceId, Vec<ColumnOrigin>>,
    ) -> Result<Vec<ColumnOrigin>> {
        let trace_output = |output: &Expression| {
            let column = output.as_column().filter(|it| {
                self.find_definition(*it)
                    .is_some_and(|it| it.data_type == output.data_type)
            });
            let Some(column) = column else {
                return Ok(None);
            };
            let source = &self.sources[column.source];
            if source.is_derived {
                return Ok(derived_origins
                    .get(&column.source)
                    .and_then(|origins| origins.get(column.index).copied()));
            }
            let table_oid = self
                .schema
                .find_relation_oid(source.relation.namespace, &source.relation.name)?;
            Ok(table_oid.map(|table_oid| ColumnOrigin {
                table_oid,
                column_number: get_column_number(&source.relation.dropped_numbers, column.index)
                    as u16,
            }))
        };
        outputs
            .iter()
            .map(|output| trace_output(output).map(Option::unwrap_or_default))
            .collect()
    }
}
