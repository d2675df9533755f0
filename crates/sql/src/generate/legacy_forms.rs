//! Joins, `IN`, grouping and unique keys over a legacy column that may hold a value in several forms.
//!
//! Stored definitions are exempt, because the previous release and plain SQLite must be able to run them.

use tenure_protocol::SqlState;

use super::{Generator, join_list};
use crate::ddl::{render_conversion, render_error};
use crate::functions::LEGACY_TIMESTAMP_COLLATION;
use crate::quoting::quote_name;
use crate::routines::list_legacy_forms;
use crate::schema::{Column, RelationKind};
use crate::tree::{Expression, ExpressionKind, FromItem, Origin, QueryBody, SourceId};
use crate::types::Type;

const CONVERSION_ADVICE: &str = "convert the column with ALTER COLUMN ... TYPE";

impl Generator<'_> {
    fn find_legacy_column(&self, value: &Expression) -> Option<&Column> {
        let reference = value.as_column().filter(|_| self.stored_in.is_none())?;
        let column = self.sources[reference.source]
            .relation
            .columns
            .get(reference.index);
        column.filter(|it| has_legacy_forms(it))
    }

    /// Like [`Self::render_key`], with one form for each value.
    pub(super) fn render_group_key(&self, key: &Expression) -> String {
        self.convert_legacy_column(key, self.render_key(key))
    }

    /// `sql` is the text of `value`.
    pub(super) fn convert_legacy_column(&self, value: &Expression, sql: String) -> String {
        match self.find_legacy_column(value) {
            Some(column) => render_stored_form(&sql, column.data_type),
            None => sql,
        }
    }

    /// Returns `None` unless `condition` searches a legacy column for another column, a list or a query.
    pub(super) fn render_legacy_search(&self, condition: &Expression) -> Option<String> {
        if let Some(sql) = self.render_index_probes(condition, false) {
            return Some(sql);
        }
        let (subject, query) = match (&condition.kind, &condition.operands[..]) {
            (ExpressionKind::Syntax(["(NOT ", ")"]), [operand]) => {
                return self.render_index_probes(operand, true);
            }
            (ExpressionKind::Comparison(operator @ ("=" | "<>"), _), [left, right]) => {
                return self.render_legacy_join(operator, [left, right]);
            }
            (ExpressionKind::InList, [subject, candidates @ ..]) if !candidates.is_empty() => {
                self.find_legacy_column(subject)?;
                if condition.contains(|it| matches!(it.kind, ExpressionKind::Aggregate(_))) {
                    return None;
                }
                let rows = join_list(candidates, |it| format!("({})", self.render_expression(it)));
                (
                    subject,
                    format!("(WITH tenure_unused AS (SELECT 1) VALUES {rows})"),
                )
            }
            (ExpressionKind::Syntax(["(", " IN ", ")"]), [row, query])
                if row.kind == ExpressionKind::Row && row.operands.len() == 1 =>
            {
                let subject = &row.operands[0];
                let has_legacy_result = matches!(&query.kind, ExpressionKind::Subquery(it)
                    if self.stored_in.is_none() && it.columns.iter().any(has_legacy_forms));
                if !has_legacy_result {
                    self.find_legacy_column(subject)?;
                }
                (subject, self.render_expression(query))
            }
            _ => return None,
        };
        Some(render_form_search(
            &self.render_key(subject),
            &query,
            subject.data_type,
        ))
    }

    /// Renders `subject IN (SELECT indexed_column FROM table)` as an index search for each form of `subject`.
    ///
    /// Returns `None` for any other `condition`, and if an index of `subject` could serve it instead.
    fn render_index_probes(&self, condition: &Expression, is_negated: bool) -> Option<String> {
        let (ExpressionKind::Syntax(["(", " IN ", ")"]), [row, query]) =
            (&condition.kind, &condition.operands[..])
        else {
            return None;
        };
        let (ExpressionKind::Row, [subject]) = (&row.kind, &row.operands[..]) else {
            return None;
        };
        let output = self.find_indexed_output(query)?;
        self.find_legacy_column(output)
            .or(self.find_legacy_column(subject))?;
        if subject.is_volatile()
            || subject.contains(|it| matches!(it.kind, ExpressionKind::Aggregate(_)))
            || (!is_negated && self.may_have_index(subject))
        {
            return None;
        }
        let query = self.render_expression(query);
        let probes = Vec::from_iter(
            list_searched_forms(subject.data_type)
                .iter()
                .map(|form| format!("({form}) IN {query}")),
        );
        let original = self.render_expression(subject);
        // `+` removes the affinity, which could rule out the index. With `OFFSET`, SQLite converts the value only once.
        Some(format!(
            "(SELECT {}({}) FROM (SELECT +({original}) AS original, +({}) AS stored LIMIT -1 OFFSET 0))",
            if is_negated { "NOT " } else { "" },
            probes.join(" OR "),
            self.convert_legacy_column(subject, original.clone())
        ))
    }

    /// Returns the output of `query` if it is `SELECT indexed_column FROM table` without other clauses.
    fn find_indexed_output<'a>(&self, query: &'a Expression) -> Option<&'a Expression> {
        let ExpressionKind::Subquery(query) = &query.kind else {
            return None;
        };
        let QueryBody::Select(select) = &query.body else {
            return None;
        };
        let (Some(FromItem::Source(source, origin)), [output]) =
            (&select.from, &select.outputs[..])
        else {
            return None;
        };
        let is_whole_table = matches!(**origin, Origin::Relation { .. })
            && query.common_tables.is_empty()
            && query.order.is_empty()
            && query.limit.is_none()
            && query.offset.is_none()
            && !select.is_distinct
            && select.filter.is_none()
            && select.group_keys.is_none();
        (is_whole_table && output.as_column()?.source == *source && self.is_indexed(output))
            .then_some(output)
    }

    /// Returns whether `value` is any column of an index, or a column of a view or subquery, whose indexes are unknown.
    fn may_have_index(&self, value: &Expression) -> bool {
        value.as_column().is_some_and(|column| {
            let source = &self.sources[column.source];
            let mut keys = source.relation.indexes.iter().flatten();
            source.is_derived
                || matches!(source.relation.kind, RelationKind::View { .. })
                || keys.any(|key| key.index == column.index)
        })
    }

    /// Either column's index can serve the result.
    fn render_legacy_join(&self, operator: &str, operands: [&Expression; 2]) -> Option<String> {
        let data_type = operands
            .iter()
            .find_map(|it| self.find_legacy_column(it))?
            .data_type;
        let is_similar_column = |it: &&Expression| {
            it.as_column().is_some()
                && it.data_type.without_modifier() == data_type.without_modifier()
        };
        operands.iter().all(is_similar_column).then_some(())?;
        let [left_source, right_source] = operands.map(|it| it.as_column().map(|it| it.source));
        if operator == "<>" || left_source == right_source {
            let [left, right] = operands.map(|it| self.render_group_key(it));
            return Some(format!("({left} {operator} {right})"));
        }
        let [left, right] = operands.map(|it| self.render_expression(it));
        let pairs = [(&left, &right), (&right, &left)];
        if data_type != Type::Bytea {
            let searches = pairs.map(|(column, value)| {
                render_form_search(column, &format!("(SELECT {value})"), data_type)
            });
            // SQLite builds a temporary index only for `=`.
            return Some(format!(
                "({left} = {right} COLLATE {LEGACY_TIMESTAMP_COLLATION} AND {})",
                searches.join(" AND ")
            ));
        }
        let terms = if operands.iter().all(|it| self.is_indexed(it)) {
            pairs
                .map(|(column, value)| {
                    format!("{column} IN (CAST({value} AS BLOB), CAST({value} AS TEXT))")
                })
                .join(" AND ")
        } else {
            // No collation equates text with a blob, and a join without an index would take quadratic time.
            let message = format!("a joined legacy bytea column holds text; {CONVERSION_ADVICE}");
            let error = render_error(SqlState::DATATYPE_MISMATCH, &message);
            let terms = [operands, [operands[1], operands[0]]].map(|[column, value]| {
                let [column_test, value_test] = [column, value].map(|it| self.render_text_test(it));
                let index_test = if self.is_indexed(column) { &column_test } else { "0" };
                let [column, value] = [column, value].map(|it| self.render_expression(it));
                // An outer join that finds no match evaluates only the value that it searches for.
                format!("iif({column_test}, {error}, 1) AND {column} = iif({value_test} OR {index_test}, {error}, {value})")
            });
            terms.join(" AND ")
        };
        Some(format!("({terms})"))
    }

    /// Returns the condition that the `bytea` column `value` holds text. A search of its index would skip that.
    fn render_text_test(&self, value: &Expression) -> String {
        match value.as_column().filter(|_| self.is_indexed(value)) {
            Some(column) => {
                let (table, name) = (
                    self.render_relation_name(column.source),
                    self.render_column_name(column),
                );
                format!("EXISTS (SELECT 1 FROM {table} WHERE {name} >= '' AND {name} < x'')")
            }
            None => format!("typeof({}) = 'text'", self.render_expression(value)),
        }
    }

    fn is_indexed(&self, value: &Expression) -> bool {
        value.as_column().is_some_and(|column| {
            let mut indexes = self.sources[column.source].relation.indexes.iter();
            indexes.any(|keys| keys.first().is_some_and(|key| key.index == column.index))
        })
    }

    /// Returns conditions that fail if `target` has a key of `tenure_rows` in a form that its index misses.
    pub(super) fn render_legacy_key_checks(
        &self,
        target: SourceId,
        column_indexes: &[usize],
    ) -> Vec<String> {
        let relation = &self.sources[target].relation;
        let keys = relation.unique_keys.iter().filter(|key| {
            self.stored_in.is_none()
                && key
                    .column_indexes
                    .iter()
                    .any(|it| has_legacy_forms(&relation.columns[*it]))
                && key
                    .column_indexes
                    .iter()
                    .all(|it| column_indexes.contains(it))
        });
        Vec::from_iter(keys.map(|key| {
            let (mut searches, mut equalities) = (Vec::new(), Vec::new());
            for column in key.column_indexes.iter().map(|it| &relation.columns[*it]) {
                let name = quote_name(column.get_stored_name());
                let value = format!("tenure_rows.{name}");
                let mut forms = list_legacy_forms(&value, column.data_type);
                equalities.push(format!("tenure_stored.{name} = {value}"));
                forms.push(value);
                searches.push(format!("tenure_stored.{name} IN ({})", forms.join(", ")));
            }
            let message = format!(
                "duplicate key value violates unique constraint \"{}\", which has it in a legacy form; {CONVERSION_ADVICE}",
                key.name
            );
            // The index itself handles a key that is also stored in the same form.
            format!(
                "CASE (SELECT max({}) FROM {} AS tenure_stored WHERE {}) WHEN 0 THEN {} ELSE 1 END",
                equalities.join(" AND "),
                self.render_relation_name(target),
                searches.join(" AND "),
                render_error(SqlState::UNIQUE_VIOLATION, &message)
            )
        }))
    }
}

pub(super) fn has_legacy_forms(column: &Column) -> bool {
    column.is_legacy
        && matches!(
            column.data_type,
            Type::Bytea | Type::Timestamp(_) | Type::Timestamptz(_)
        )
}

fn render_stored_form(sql: &str, data_type: Type) -> String {
    match data_type {
        Type::Bytea => format!("CAST({sql} AS BLOB)"),
        _ => format!(
            "iif(typeof({sql}) = 'text', {}, {sql})",
            render_conversion(sql, data_type.without_modifier())
        ),
    }
}

/// Returns the forms of a value, as expressions over the columns `original` and `stored`.
fn list_searched_forms(data_type: Type) -> Vec<String> {
    let mut forms = list_legacy_forms("stored", data_type);
    forms.extend(["stored", "original"].map(String::from));
    forms
}

/// Returns the condition that `subject` is some form of a value of `query`, which is in parentheses.
fn render_form_search(subject: &str, query: &str, data_type: Type) -> String {
    let forms = list_searched_forms(data_type);
    let branches = String::from_iter(
        forms
            .iter()
            .enumerate()
            .map(|(index, form)| format!(" WHEN {index} THEN {form}")),
    );
    // With `OFFSET`, SQLite converts each value only once.
    format!(
        "({subject} IN (WITH tenure_values(original) AS NOT MATERIALIZED {query} SELECT CASE column1{branches} END \
         FROM (SELECT original, {} AS stored FROM tenure_values LIMIT -1 OFFSET 0) CROSS JOIN (VALUES {})))",
        render_stored_form("original", data_type),
        join_list(0..forms.len(), |index| format!("({index})"))
    )
}
