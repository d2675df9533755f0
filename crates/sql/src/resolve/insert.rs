//! `INSERT` and its `ON CONFLICT` clauses.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;

use sqlparser::ast::{self, Expr, SetExpr};
use tenure_protocol::SqlState;
use tenure_sql_core::datetime::mark_zone_calls;
use tenure_sql_core::errors::{abbreviate_text, create_syntax_error};
use tenure_sql_core::lexer::{Lexer, Token};
use tenure_sql_core::quoting::unquote_text;
use tenure_sql_core::routines::calls::has_volatile_call;
use tenure_sql_core::sequence_calls::DEFAULT_VALUE_FUNCTION;
use tenure_sql_core::types::Type;

use super::assignments::{check_value_count, create_default, is_default};
use super::queries::check_row_lengths;
use super::scope::Clause;
use super::set_values::convert_set_values;
use super::{Resolver, Result, fail, refuse};
use crate::parse::{self, ConflictTarget, fold_identifier, strip_parentheses};
use crate::schema::definition::KeyOperand;
use crate::schema::{Generation, Relation, matches_name};
use crate::tree::{
    Action, Assignment, ColumnReference, Expression, ExpressionKind, Query, QueryBody, SourceId,
    Target, Upsert,
};

type Row = ast::Parens<Vec<Expr>>;

impl Resolver<'_> {
    pub(super) fn resolve_insert(
        &mut self,
        insert: &ast::Insert,
        upserts: &[parse::Upsert],
    ) -> Result<(Target, Action)> {
        let is_standard = insert.into
            && !insert.has_table_keyword
            && !insert.by_name
            && insert.partitioned.is_none()
            && insert.on.is_none();
        let (ast::TableObject::TableName(name), true) = (&insert.table, is_standard) else {
            return Err(create_syntax_error(Some("INSERT")));
        };
        if insert.overriding == Some(ast::InsertOverriding::User) {
            return refuse("OVERRIDING USER VALUE", "Omit the column.");
        }
        let alias = insert.table_alias.as_ref().map(|alias| &alias.alias);
        let target = self.resolve_target(name, alias, insert.or)?;
        let relation = self.sources[target.source].relation.clone();
        let start = self.get_scope().get_end();
        let (mut column_indexes, mut rows) =
            self.run_from_position(start, |resolver| resolver.resolve_rows(insert, &relation))?;
        for &index in &column_indexes {
            self.record_column(ColumnReference {
                source: target.source,
                index,
            });
        }
        if let Some(index) = find_required_column(&relation, &column_indexes, !upserts.is_empty()) {
            column_indexes.push(index);
            rows = self.append_default(rows, &relation, index)?;
        }
        for (index, column) in relation.columns.iter().enumerate() {
            if column.domain_oid.is_some()
                && !column_indexes.contains(&index)
                && self.resolve_view_default(&relation, column)?.is_some()
            {
                column_indexes.push(index);
                rows = self.append_default(rows, &relation, index)?;
            }
        }
        let has_several_rows = !self.has_at_most_one_row(&rows);
        if !upserts.is_empty() {
            if relation.name.eq_ignore_ascii_case("excluded")
                && upserts.iter().any(|upsert| !upsert.assignments.is_empty())
            {
                return refuse(
                    "DO UPDATE on a table that is named excluded",
                    "Rename the table.",
                );
            }
            self.add_pseudo_table(relation.clone(), "excluded");
        }
        let upserts: Vec<_> = (upserts.iter())
            .map(|upsert| self.resolve_upsert(upsert, target.source, alias, has_several_rows))
            .collect::<Result<_>>()?;
        // The search for duplicates would compute the default of an omitted key again.
        for (index, column) in relation.columns.iter().enumerate() {
            if (column.default_sql.as_deref()).is_some_and(has_side_effect)
                && !column_indexes.contains(&index)
                && upserts.iter().any(|it| searches_duplicates_by(it, index))
            {
                column_indexes.push(index);
                rows = self.append_default(rows, &relation, index)?;
            }
        }
        Ok((
            target,
            Action::Insert {
                column_indexes,
                rows: rows.into(),
                upserts,
            },
        ))
    }

    /// Returns the indexes of the columns that get a value, and those values.
    fn resolve_rows(
        &mut self,
        insert: &ast::Insert,
        relation: &Arc<Relation>,
    ) -> Result<(Vec<usize>, Query)> {
        let create_values = |rows| Query::new(QueryBody::Values(rows), Vec::new());
        let Some(source) = &insert.source else {
            return Ok((Vec::new(), create_values(vec![Vec::new()])));
        };
        let names = match &insert.columns[..] {
            [name]
                if name.0[0]
                    .as_ident()
                    .is_some_and(|it| it.value == parse::IMPLICIT_COLUMNS_MARKER) =>
            {
                &[]
            }
            names => names,
        };
        let mut indexes = self.find_target_columns(relation, names)?;
        if HashSet::<&usize>::from_iter(&indexes).len() < indexes.len() {
            return fail(
                SqlState::DUPLICATE_COLUMN,
                "a column is specified more than once",
            );
        }
        let overrides_identity = insert.overriding.is_some();
        let select = convert_set_values(source)?;
        let source = select.as_ref().unwrap_or(source);
        let Some(rows) = find_plain_rows(source) else {
            let query = self.resolve_untyped_query(source, None)?;
            if indexes.is_empty() {
                indexes = list_implicit_columns(relation, query.columns.len().max(1), |_| false);
            }
            let query =
                self.convert_query_for_columns(query, relation, &indexes, overrides_identity)?;
            return Ok((indexes, query));
        };
        let rows = &*self.expand_row_wildcards(rows)?;
        let value_count = check_row_lengths(rows.iter().map(|row| row.content.len()))?;
        let is_always_default =
            |position: usize| rows.iter().all(|row| is_default(&row.content[position]));
        if indexes.is_empty() {
            indexes = list_implicit_columns(relation, value_count, is_always_default);
        }
        check_value_count(indexes.len(), value_count)?;
        // SQLite accepts no value at all for a computed column.
        let mut columns = Vec::from_iter(indexes.into_iter().enumerate());
        columns.retain(|&(position, index)| {
            !(is_computed(relation, index) && is_always_default(position))
        });
        if columns.is_empty() && rows.len() > 1 {
            return refuse(
                "inserting several rows with only computed columns",
                "List another column.",
            );
        }
        self.set_clause(Clause::Scalar("VALUES"));
        let mut values = Vec::with_capacity(rows.len());
        for row in rows {
            let fields = columns.iter().map(|&(position, index)| {
                self.resolve_column_value(
                    &row.content[position],
                    relation,
                    index,
                    overrides_identity,
                )
            });
            values.push(fields.collect::<Result<_>>()?);
        }
        Ok((
            columns.into_iter().map(|(_, index)| index).collect(),
            create_values(values),
        ))
    }

    /// Replaces each `table.*` and `(record).*` in the rows of `VALUES` with its columns.
    pub(super) fn expand_row_wildcards<'r>(&mut self, rows: &'r [Row]) -> Result<Cow<'r, [Row]>> {
        let mut expanded = Cow::Borrowed(rows);
        for (row_index, row) in rows.iter().enumerate() {
            for (index, value) in row.content.iter().enumerate().rev() {
                if let Some(columns) = self.expand_wildcard_syntax(value)? {
                    expanded.to_mut()[row_index]
                        .content
                        .splice(index..=index, columns);
                }
            }
        }
        Ok(expanded)
    }

    fn append_default(
        &mut self,
        mut rows: Query,
        relation: &Relation,
        index: usize,
    ) -> Result<Query> {
        let column = &relation.columns[index];
        if !matches!(rows.body, QueryBody::Values(_)) {
            rows = self.wrap_query(rows)?;
        }
        let lists = match &mut rows.body {
            QueryBody::Values(rows) => &mut rows[..],
            QueryBody::Select(select) => std::slice::from_mut(&mut select.outputs),
            QueryBody::SetOperation(..) => &mut [],
        };
        for list in lists {
            let view_default = self.resolve_view_default(relation, column)?;
            list.push(view_default.unwrap_or_else(|| create_default(relation, column)));
        }
        rows.columns.push(column.clone());
        Ok(rows)
    }

    fn resolve_upsert(
        &mut self,
        source: &parse::Upsert,
        target: SourceId,
        alias: Option<&ast::Ident>,
        has_several_rows: bool,
    ) -> Result<Upsert> {
        let relation = self.sources[target].relation.clone();
        if relation.has_provisional_key() {
            let feature = "ON CONFLICT on a table whose identity column is not its primary key";
            return refuse(feature, "Add the primary key.");
        }
        let name = alias.map_or_else(|| relation.get_own_name(), fold_identifier);
        let (keys, predicate) = self.run_in_scope(|resolver| {
            let table = resolver.add_source(relation, None, false);
            resolver.expose_source(table, Some(name), alias.is_some())?;
            resolver.set_clause(Clause::Scalar("ON CONFLICT"));
            let (keys, predicate) =
                resolver.run_without_log(|it| it.resolve_conflict_target(&source.target, table))?;
            Ok((
                resolver.substitute_nulls(table, keys, predicate.is_some())?,
                predicate,
            ))
        })?;
        let read_start = self.read_relations.len();
        let assignments = self.resolve_assignments(target, &source.assignments)?;
        let filter = self.resolve_filter(source.filter.as_ref())?;
        if has_several_rows {
            self.refuse_changed_reads(target, read_start, "ON CONFLICT")?;
        }
        let refuses_duplicates = has_several_rows && !assignments.is_empty() && !keys.is_empty();
        if refuses_duplicates
            && keys
                .iter()
                .any(|key| self.can_key_change(key, &assignments))
        {
            return refuse(
                "an upsert of several rows whose key is computed or changed",
                "Send one row in each statement.",
            );
        }
        Ok(Upsert {
            refuses_duplicates,
            has_volatile_call: self.nested.has_volatile_call,
            keys,
            predicate,
            assignments,
            filter,
        })
    }

    /// Gives the conflict target `keys` the stored form of an index with `NULLS NOT DISTINCT`, if one has them.
    fn substitute_nulls(
        &self,
        table: SourceId,
        keys: Vec<Expression>,
        has_predicate: bool,
    ) -> Result<Vec<Expression>> {
        let relation = &self.sources[table].relation;
        let indexes = (relation.unique_keys.iter())
            .filter(|it| has_predicate || it.predicate_sql.is_none())
            .map(|it| &it.equal_null_keys);
        for operands in indexes.filter(|it| it.len() == keys.len()) {
            let mut stored_keys = Vec::new();
            for key in &keys {
                let sql = self.generate_sql(|it| it.render_unconverted(key))?;
                let is_match = |operand: &KeyOperand| match (operand, key.as_column()) {
                    (KeyOperand::Column(name), Some(column)) => relation.columns[column.index]
                        .get_stored_name()
                        .eq_ignore_ascii_case(name),
                    (KeyOperand::Expression(stored), _) => {
                        stored.sql == sql || stored.sql == key.data_type.collate(sql.clone())
                    }
                    (KeyOperand::Column(_), None) => false,
                };
                stored_keys.extend((operands.iter().find(|it| is_match(&it.0))).map(
                    |(_, substitute)| match substitute {
                        Some(it) => {
                            Expression::from_syntax(it.get_syntax(), [key.clone()], key.data_type)
                        }
                        None => key.clone(),
                    },
                ));
            }
            if stored_keys.len() == keys.len() {
                return Ok(stored_keys);
            }
        }
        Ok(keys)
    }

    /// Returns whether a stored row can have another `key` than the row that the statement supplied.
    fn can_key_change(&self, key: &Expression, assignments: &[Assignment]) -> bool {
        let is_replaced = |index: usize| {
            assignments.iter().any(|assignment| {
                assignment.column_indexes.contains(&index)
                    && assignment
                        .value
                        .as_column()
                        .is_none_or(|it| it.index != index)
            })
        };
        key.contains(|part| {
            part.as_column().is_some_and(|it| {
                is_computed(&self.sources[it.source].relation, it.index) || is_replaced(it.index)
            })
        })
    }

    /// SQLite finds an index by its text, and another release may have translated `source` to other text than `value`.
    fn adopt_index_text(
        &self,
        table: SourceId,
        source: &Expr,
        value: Expression,
    ) -> Result<Expression> {
        let sql = self.generate_sql(|it| it.render_unconverted(&value))?;
        let mut translations = self.sources[table]
            .relation
            .unique_keys
            .iter()
            .flat_map(|it| &it.translations);
        if translations
            .clone()
            .any(|(_, stored_sql)| *stored_sql == sql)
        {
            return Ok(value);
        }
        let has_same_source = |text: &str| {
            !self.has_local_time_literal
                && parse::parse_expression(text)
                    .is_ok_and(|it| strip_parentheses(&it) == strip_parentheses(source))
        };
        let marked_sql = mark_zone_calls(&sql);
        let translation =
            translations.find(|(text, sql)| *sql == marked_sql || has_same_source(text));
        Ok(match translation {
            // Two operands are not rendered. They tell which columns the text reads.
            Some((_, sql)) => {
                let (kind, data_type) =
                    (ExpressionKind::Stored(sql.as_str().into()), value.data_type);
                Expression::new(kind, vec![value; 2], data_type)
            }
            None => value,
        })
    }

    fn resolve_conflict_target(
        &mut self,
        source: &ConflictTarget,
        table: SourceId,
    ) -> Result<(Vec<Expression>, Option<Expression>)> {
        match source {
            ConflictTarget::AnyKey => Ok((Vec::new(), None)),
            // An index without a marker has SQLite's meaning, and SQLite finds it by its own text.
            ConflictTarget::Index { keys, predicate }
                if is_legacy_target(&self.sources[table].relation, keys, predicate.as_deref()) =>
            {
                let copy_text = |source: &Expr| {
                    Expression::new(
                        ExpressionKind::Stored(source.to_string().into()),
                        Vec::new(),
                        Type::Any,
                    )
                };
                Ok((
                    keys.iter().map(|key| copy_text(&key.expr)).collect(),
                    predicate.as_deref().map(copy_text),
                ))
            }
            ConflictTarget::Index { keys, predicate } => {
                let values = self.resolve_each(keys.iter().map(|key| &key.expr))?;
                let values = keys
                    .iter()
                    .zip(values)
                    .map(|(key, value)| self.adopt_index_text(table, &key.expr, value))
                    .collect::<Result<_>>()?;
                let condition = predicate.as_ref().map(|source| {
                    let value = self.resolve_condition(source, "WHERE")?;
                    self.adopt_index_text(table, source, value)
                });
                Ok((values, condition.transpose()?))
            }
            ConflictTarget::Constraint(name) => {
                let (name, relation) = (fold_identifier(name), &self.sources[table].relation);
                let key = relation.unique_keys.iter().find(|key| {
                    !key.column_indexes.is_empty()
                        && matches_name(&key.name, relation.ignores_case, &name)
                });
                let Some(key) = key else {
                    let name = abbreviate_text(&name);
                    let message = format!(
                        "constraint \"{name}\" for table \"{}\" does not exist",
                        relation.name
                    );
                    return fail(SqlState::UNDEFINED_OBJECT, message);
                };
                let keys = key
                    .column_indexes
                    .iter()
                    .map(|index| self.create_reference(table, *index));
                Ok((keys.collect(), None))
            }
        }
    }
}

/// Returns whether the column with `index` is part of the key that two rows of `upsert` must not share.
fn searches_duplicates_by(upsert: &Upsert, index: usize) -> bool {
    // The text of a legacy index does not tell its columns.
    let may_read_column = |part: &Expression| match part.kind {
        ExpressionKind::Column(column) => column.index == index,
        ExpressionKind::Stored(_) => part.operands.is_empty(),
        _ => false,
    };
    let mut parts = upsert.keys.iter().chain(&upsert.predicate);
    upsert.refuses_duplicates && parts.any(|it| it.contains(may_read_column))
}

/// `default_sql` is SQLite's text.
fn has_side_effect(default_sql: &str) -> bool {
    has_volatile_call(default_sql)
        || Lexer::for_stored(default_sql).any(|it| it.is_any(&[DEFAULT_VALUE_FUNCTION]))
}

/// Returns whether a partial or expression index of a legacy table is spelled like this conflict target.
fn is_legacy_target(
    relation: &Relation,
    keys: &[ast::OrderByExpr],
    predicate: Option<&Expr>,
) -> bool {
    fn list_words(sql: &str) -> Vec<String> {
        let normalize = |token: Token<'_>| match token.is_name() {
            true => unquote_text(token.text).to_ascii_lowercase(),
            false => token.text.to_owned(),
        };
        let tokens = Lexer::new(sql).filter(|token| !token.is_any(&["(", ")"]));
        tokens.map(normalize).collect()
    }
    let mut indexes = relation
        .unique_keys
        .iter()
        .filter(|key| key.column_indexes.is_empty())
        .peekable();
    if !relation.is_legacy || indexes.peek().is_none() {
        return false;
    }
    let keys = Vec::from_iter(keys.iter().map(ToString::to_string)).join(", ");
    let clause = predicate.map(|condition| format!(" WHERE {condition}"));
    let words = list_words(&format!("({keys}){}", clause.unwrap_or_default()));
    indexes.any(|index| list_words(&index.target_sql) == words)
}

/// Returns the rows of a `VALUES` without other clauses, whose fields take their columns' types.
pub(super) fn find_plain_rows(query: &ast::Query) -> Option<&[Row]> {
    let ast::Query {
        with: None,
        order_by: None,
        limit_clause: None,
        fetch: None,
        body,
        ..
    } = query
    else {
        return None;
    };
    match &**body {
        SetExpr::Values(values) => Some(&values.rows),
        SetExpr::Query(inner) => find_plain_rows(inner),
        _ => None,
    }
}

fn is_computed(relation: &Relation, index: usize) -> bool {
    relation
        .columns
        .get(index)
        .is_some_and(|column| column.generation == Generation::Computed)
}

/// Returns the columns of an `INSERT` without a column list. PostgreSQL takes the first ones, and
/// requires `DEFAULT` for a computed one. Otherwise SQLite's rule applies, which skips those.
fn list_implicit_columns(
    relation: &Relation,
    value_count: usize,
    is_default: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let mut indexes = Vec::from_iter(
        (0..relation.columns.len()).filter(|index| !relation.columns[*index].is_hidden),
    );
    let mut leading = indexes.iter().take(value_count).enumerate();
    match leading.all(|(position, index)| !is_computed(relation, *index) || is_default(position)) {
        true => indexes.truncate(value_count),
        false => indexes.retain(|index| !is_computed(relation, *index)),
    }
    indexes
}

/// Returns an omitted column whose default must be written out: a key that SQLite would generate
/// although it has no default, or any column in place of `DEFAULT VALUES`, which SQLite's upsert lacks.
fn find_required_column(relation: &Relation, indexes: &[usize], has_upsert: bool) -> Option<usize> {
    let mut columns = relation.columns.iter();
    let key_index =
        (columns.clone()).position(|it| it.is_rowid && it.generation == Generation::None);
    match key_index.filter(|index| !indexes.contains(index)) {
        None if indexes.is_empty() && has_upsert => {
            columns.position(|it| it.generation != Generation::Computed)
        }
        key_index => key_index,
    }
}
