//! The views whose translation relied on a constraint that is being dropped.

use tenure_protocol::{SqlError, SqlState};
use tenure_sql_core::errors::create_unsupported_error;
use tenure_sql_core::lexer::Lexer;

use super::TableEditor;
use crate::compile::compile_stored_query;
use crate::ddl::dependencies::{create_dependency_error, list_dependents};
use crate::ddl::drop::{add_dependent_views, drop_object};
use crate::generate::OMITTED_NULL_ORDER;
use crate::schema::definition::ViewDefinition;
use crate::schema::{ObjectKind, SchemaCache};

impl TableEditor<'_, '_> {
    /// Adds the `NULLS` clauses that were omitted because a column was `NOT NULL`.
    pub(super) fn restore_null_orders(&mut self) -> Result<(), SqlError> {
        let views = list_dependents(self.script.schema, ObjectKind::View, &self.object)?;
        for view in self.script.pending.update_views(views) {
            let sql = add_null_orders(&view.sql);
            if sql != view.sql {
                self.script
                    .edit_definition(view.namespace, view.kind, &view.name, &sql)?;
                self.script.request_reload(view.namespace);
                self.script.pending.set_view_text(&view, sql);
            }
        }
        Ok(())
    }

    /// Drops the views that group by the former primary key and select another column. Without
    /// `cascades`, such a view is an error about `target`.
    pub(super) fn drop_grouping_views(
        &mut self,
        target: &str,
        cascades: bool,
    ) -> Result<(), SqlError> {
        let cache = SchemaCache::default();
        let schema = self.script.schema.with_cache(&cache);
        schema.replace_relation(self.build_relation())?;
        let mut views = list_dependents(schema, ObjectKind::View, &self.object)?;
        // A rename by an earlier release has removed the source that would tell whether the view relies on the key.
        if let Some(view) = views.iter().find(|view| {
            let query = ViewDefinition::parse_stored(&view.sql).map(|it| it.query);
            !view.is_legacy()
                && query.is_ok_and(|it| it.source.is_none() && it.sql.contains("GROUP BY"))
        }) {
            let feature = format!("dropping {target} under the GROUP BY of {view} after a rename");
            return Err(create_unsupported_error(
                &feature,
                "Create the view again first.",
            ));
        }
        views.retain(|view| {
            let source = ViewDefinition::parse_stored(&view.sql)
                .ok()
                .and_then(|it| it.query.source);
            source.is_some_and(|source| {
                compile_stored_query(&source, Some(view.namespace), schema)
                    .is_err_and(|error| error.state == SqlState::GROUPING_ERROR)
            })
        });
        if let (false, Some(view)) = (cascades, views.first()) {
            return Err(create_dependency_error(target, &view.to_string()));
        }
        add_dependent_views(schema, &mut views, true)?;
        views
            .iter()
            .try_for_each(|view| drop_object(self.script, view))
    }
}

pub(in crate::ddl) fn add_null_orders(sql: &str) -> String {
    let (mut output, mut copied_end) = (String::new(), 0);
    for token in Lexer::for_stored(sql) {
        let gap = &sql[copied_end..token.start];
        let clause = match (gap.contains(OMITTED_NULL_ORDER), token.text) {
            (true, "ASC") => " NULLS LAST",
            (true, "DESC") => " NULLS FIRST",
            _ => "",
        };
        output.extend([
            if clause.is_empty() { gap } else { " " },
            token.text,
            clause,
        ]);
        copied_end = token.get_end_offset();
    }
    output + &sql[copied_end..]
}
