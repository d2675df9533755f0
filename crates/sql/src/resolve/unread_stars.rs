//! Finds each `*` in a routine's body whose columns matter only where a name reads them, so that others can come and go.

use sqlparser::ast::{self, Expr, SelectItem};
use sqlparser::tokenizer::Span;
use tenure_sql_core::identifier::Identifier;

use super::scope::Output;
use super::{Binding, Resolver, Result};
use crate::parse::fold_identifier;
use crate::schema::Column;

/// The select list of a common table, a subquery in `FROM` or `EXISTS`.
pub(super) struct InnerSelectList {
    /// Identifies the list while its query is being resolved.
    address: usize,
    /// The keys that can denote an output column by its name.
    key_names: Vec<Identifier>,
}

impl InnerSelectList {
    /// Returns `None` if the rows of `query` can depend on all of its columns, or on their positions.
    fn from_query(query: &ast::Query) -> Option<Self> {
        let ast::SetExpr::Select(select) = &*query.body else {
            return None;
        };
        let ast::GroupByExpr::Expressions(group_keys, _) = &select.group_by else {
            return None;
        };
        let mut keys = Vec::from_iter(group_keys);
        match &select.distinct {
            Some(ast::Distinct::Distinct) => return None,
            Some(ast::Distinct::On(distinct_keys)) => keys.extend(distinct_keys),
            _ => {}
        }
        if let Some(order) = &query.order_by {
            let ast::OrderByKind::Expressions(order_keys) = &order.kind else {
                return None;
            };
            keys.extend(order_keys.iter().map(|it| &it.expr));
        }
        let mut key_names = Vec::new();
        for mut key in keys {
            while let Expr::Nested(inner) | Expr::Collate { expr: inner, .. } = key {
                key = inner;
            }
            match key {
                Expr::Value(it) if matches!(it.value, ast::Value::Placeholder(_)) => {}
                Expr::Value(_) | Expr::Tuple(_) => return None,
                Expr::Identifier(name) => key_names.push(fold_identifier(name)),
                _ => {}
            }
        }
        Some(Self {
            address: select.projection.as_ptr().addr(),
            key_names,
        })
    }
}

impl Resolver<'_> {
    /// `resolve` resolves `query`, whose readers record the columns that they use.
    pub(super) fn run_for_inner_query<T>(
        &mut self,
        query: &ast::Query,
        resolve: impl FnOnce(&mut Self) -> T,
    ) -> T {
        if !self.binds_object_names {
            return resolve(self);
        }
        let list = InnerSelectList::from_query(query);
        let outer_list = std::mem::replace(&mut self.inner_select_list, list);
        let result = resolve(self);
        self.inner_select_list = outer_list;
        result
    }

    /// Expands a `*` of the select list `items`.
    pub(super) fn expand_listed_star(
        &mut self,
        items: &[SelectItem],
        qualifier: &[Identifier],
        span: Span,
    ) -> Result<Vec<Output>> {
        let key_names = match &self.inner_select_list {
            Some(list) if list.address == items.as_ptr().addr() => list.key_names.clone(),
            _ => return self.expand_logged_star(qualifier, span),
        };
        self.has_unread_star = true;
        let outputs = self.run_without_bindings(|it| it.expand_star(qualifier))?;
        self.log_star(span, &outputs, true);
        for Output { column, .. } in &outputs {
            if key_names.iter().any(|name| column.matches_name(name)) {
                self.record_binding(|| Binding::from_field("*", column));
            }
        }
        Ok(outputs)
    }

    /// Records which of `columns` each name in the column list of `alias` denotes.
    pub(super) fn record_renamed_columns(&mut self, columns: &[Column], alias: &ast::TableAlias) {
        if !alias.columns.is_empty() && self.has_unread_star {
            self.log_positional_read();
        }
        for (column, new_name) in columns.iter().zip(&alias.columns) {
            self.record_binding(|| {
                let same_name_count = columns.iter().filter(|it| it.name == column.name).count();
                let owner = format!("{}.{} {same_name_count}", alias.name, new_name.name);
                Binding::from_field(&owner, column)
            });
        }
    }
}
