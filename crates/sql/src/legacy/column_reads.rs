//! Reads of a legacy column that may hold one value in several forms.
//!
//! Each read converts the value to its stored form, so no operator sees another form. That hides the column's
//! indexes. So a column that has [`Forms::Stored`] is read unchanged, and one that has [`Forms::Listed`] is
//! searched for each form of a value.

use tenure_sql_core::builtins::{render_conversion, render_stored_form};
use tenure_sql_core::functions::{CLASSIFY_FORM_FUNCTION, Forms, LEGACY_TIMESTAMP_COLLATION};
use tenure_sql_core::types::Type;

use crate::generate::{Generator, Naming, join_list};
use crate::schema::definition::{IndexDefinition, list_readable_names};
use crate::schema::{Column, RelationKind, render_assumption};
use crate::tree::{
    Expression, ExpressionKind, FromItem, IndexHint, Origin, Query, QueryBody, SourceId,
};

impl Generator<'_> {
    fn find_legacy_column(&self, value: &Expression) -> Option<&Column> {
        // SQLite's own functions and operators, such as `quote`, get the value as it is stored.
        let reference = value.as_column().filter(|_| value.data_type != Type::Any)?;
        let source = &self.sources[reference.source];
        (source.relation.columns.get(reference.index))
            .filter(|it| it.origin.is_some() && !source.is_derived)
    }

    /// May scan `column`. [`Self::generate_sql`] reports a failure.
    pub(super) fn find_forms(&self, column: &Column) -> Forms {
        let Some(origin) = column
            .origin
            .as_ref()
            .filter(|_| self.error.get().is_none())
        else {
            return Forms::Stored;
        };
        self.schema.find_forms(origin).unwrap_or_else(|error| {
            self.error.get_or_init(|| error);
            Forms::Stored
        })
    }

    /// Returns `hint`, unless it names a partial index whose condition misses the other forms of a column of `source`.
    /// No plan can use that index, so SQLite would reject the statement.
    pub(crate) fn find_usable_hint<'h>(
        &self,
        source: SourceId,
        hint: Option<&'h IndexHint>,
    ) -> Option<&'h IndexHint> {
        let relation = &self.sources[source].relation;
        let (Some(IndexHint::IndexedBy(name)), true) = (hint, relation.is_legacy) else {
            return hint;
        };
        let condition =
            "type = 'index' AND name = ?1 COLLATE NOCASE AND tbl_name = ?2 COLLATE NOCASE";
        let indexes =
            self.schema
                .list_objects_in(relation.namespace, condition, &[name, &relation.name]);
        let indexes = indexes
            .map_err(|error| self.error.get_or_init(|| error))
            .ok()?;
        let predicate = indexes
            .first()
            .and_then(|it| IndexDefinition::parse_stored(&it.sql).ok()?.predicate);
        let names = predicate
            .map(|it| list_readable_names(&it.sql))
            .unwrap_or_default();
        let has_other_forms = |column: &Column| {
            names.contains(&column.name.to_ascii_lowercase())
                && self.find_forms(column) != Forms::Stored
        };
        hint.filter(|_| !relation.columns.iter().any(has_other_forms))
    }

    /// Converts `sql`, which is the reference `value`. Unless `may_join`, a column without an index is converted
    /// without a scan.
    pub(crate) fn convert_legacy_column(
        &self,
        value: &Expression,
        sql: String,
        may_join: bool,
    ) -> String {
        let Some(column) = self.find_legacy_column(value) else {
            return sql;
        };
        if column.has_converting_index && self.find_forms(column) != Forms::Stored {
            return render_stored_form(&sql, column.data_type.without_modifier());
        }
        let needs_scan = column.is_indexed
            || self.stored_in.is_some()
            || may_join && column.data_type != Type::Bool
            || self.schema.has_only_stored_forms().is_ok_and(|it| it);
        match needs_scan && self.find_forms(column) == Forms::Stored {
            true => self.add_assumption(value, Forms::Stored, sql),
            false => self.render_converted_value(&sql, column.data_type),
        }
    }

    /// Records in a view or trigger that `sql`, which is the reference `value`, must have at most `forms`.
    fn add_assumption(&self, value: &Expression, forms: Forms, sql: String) -> String {
        let is_recorded = self.stored_in.is_some()
            && value
                .as_column()
                .is_some_and(|it| self.sources[it.source].qualifier.is_some())
            && self.schema.has_legacy_relation().is_ok_and(|it| it);
        match is_recorded {
            true => render_assumption(forms, &sql),
            false => sql,
        }
    }

    fn render_listed_column(&self, value: &Expression) -> String {
        self.add_assumption(value, Forms::Listed, self.render_unconverted(value))
    }

    /// Leaves a value that contradicts `data_type` as it is, except in a stored definition, which the previous release must run.
    pub(super) fn render_converted_value(&self, sql: &str, data_type: Type) -> String {
        let data_type = data_type.without_modifier();
        match self.stored_in.is_some() || data_type == Type::Bytea {
            true => render_stored_form(sql, data_type),
            false => format!(
                "iif({CLASSIFY_FORM_FUNCTION}({sql}, {}), {}, {sql})",
                data_type.get_code(),
                render_conversion(sql, data_type)
            ),
        }
    }

    /// Renders a value on which SQLite may build a temporary index.
    pub(crate) fn render_join_operand(&self, value: &Expression) -> String {
        self.convert_legacy_column(value, self.render_unconverted(value), true)
    }

    /// Renders a value whose consumer accepts every form.
    pub fn render_unconverted(&self, value: &Expression) -> String {
        match value.as_column() {
            Some(reference) => self.charge_text(self.render_reference(reference)),
            None => self.render_expression(value),
        }
    }

    /// Returns `None` unless `condition` compares a column that has [`Forms::Listed`], and an index can serve it.
    pub(crate) fn render_legacy_search(&self, condition: &Expression) -> Option<String> {
        if let Some(sql) = self.render_index_probes(condition, false) {
            return Some(sql);
        }
        let is_aggregate = |it: &Expression| matches!(it.kind, ExpressionKind::Aggregate(_));
        let is_listed = |value: &Expression, is_join: bool| {
            // A table's own expressions have no qualifier, and can have no subquery.
            value
                .as_column()
                .is_some_and(|it| self.sources[it.source].qualifier.is_some())
                && self.find_legacy_column(value).is_some_and(|it| {
                    (it.is_indexed || is_join)
                        && self.find_forms(it) == Forms::Listed
                        && !condition.contains(is_aggregate)
                })
        };
        let search = |subject: &Expression, query: &str| {
            render_form_search(
                &self.render_listed_column(subject),
                query,
                subject.data_type,
            )
        };
        match (&condition.kind, &condition.operands[..]) {
            (ExpressionKind::Syntax(["(NOT ", ")"]), [operand]) => {
                self.render_index_probes(operand, true)
            }
            (ExpressionKind::InList, [subject, candidates @ ..])
                if !candidates.is_empty() && is_listed(subject, false) =>
            {
                let rows = join_list(candidates, |it| format!("({})", self.render_expression(it)));
                Some(search(
                    subject,
                    &format!("(WITH tenure_unused AS (SELECT 1) VALUES {rows})"),
                ))
            }
            (ExpressionKind::Syntax(["(", " IN ", ")"]), [row, query])
                if row.kind == ExpressionKind::Row
                    && row.operands.len() == 1
                    && is_listed(&row.operands[0], false) =>
            {
                Some(search(&row.operands[0], &self.render_expression(query)))
            }
            (
                ExpressionKind::Comparison(operator @ ("=" | "<" | "<=" | ">" | ">="), routine),
                [left, right],
            ) if left.data_type.without_modifier() == right.data_type.without_modifier() => {
                let is_join =
                    *operator == "=" && left.as_column().is_some() && right.as_column().is_some();
                let mut terms = Vec::new();
                for (column, other, lower_operator) in [(left, right, '>'), (right, left, '<')] {
                    if !is_listed(column, is_join) || other.is_volatile() {
                        continue;
                    }
                    let (name, value) = (
                        self.render_listed_column(column),
                        self.render_expression(other),
                    );
                    terms.push(match *operator {
                        "=" => search(column, &format!("(SELECT {value})")),
                        _ if !column.data_type.is_temporal() => continue,
                        // Each listed form starts with its date.
                        _ if operator.starts_with(lower_operator) => {
                            format!("{name} >= substr({value}, 1, 10)")
                        }
                        _ => format!("{name} < substr({value}, 1, 10) || 'U'"),
                    });
                }
                terms.first()?;
                // SQLite builds a temporary index only for `=` on a column. The previous release lacks the collation.
                if is_join
                    && left.data_type.is_temporal()
                    && self.stored_in.is_none()
                    && [left, right]
                        .iter()
                        .filter_map(|it| self.find_legacy_column(it))
                        .all(|it| self.find_forms(it) <= Forms::Listed)
                {
                    let [left, right] = [left, right].map(|it| self.render_unconverted(it));
                    terms.push(format!(
                        "{left} = {right} COLLATE {LEGACY_TIMESTAMP_COLLATION}"
                    ));
                }
                terms.push(routine.render(&[left, right].map(|it| self.render_expression(it))));
                Some(format!("({})", terms.join(" AND ")))
            }
            _ => None,
        }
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
        let ExpressionKind::Subquery(query) = &query.kind else {
            return None;
        };
        let column = self.find_legacy_column(self.find_indexed_output(query)?)?;
        if self.find_forms(column) != Forms::Listed
            || subject.is_volatile()
            || subject.contains(|it| matches!(it.kind, ExpressionKind::Aggregate(_)))
            || (!is_negated && self.may_have_index(subject))
        {
            return None;
        }
        let query = self.render_query(query, Naming::Result);
        let probes = Vec::from_iter(
            list_forms("stored", subject.data_type)
                .iter()
                .map(|form| format!("({form}) IN ({query})")),
        );
        // `+` removes the affinity, which could rule out the index. With `OFFSET`, SQLite converts the value only once.
        Some(format!(
            "(SELECT {}({}) FROM (SELECT +({}) AS stored LIMIT -1 OFFSET 0))",
            if is_negated { "NOT " } else { "" },
            probes.join(" OR "),
            self.render_expression(subject)
        ))
    }

    /// Returns the output of `query` if it is `SELECT indexed_column FROM table` without other clauses.
    fn find_indexed_output<'a>(&self, query: &'a Query) -> Option<&'a Expression> {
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

    fn is_indexed(&self, value: &Expression) -> bool {
        value.as_column().is_some_and(|column| {
            let mut indexes = self.sources[column.source].relation.indexes.iter();
            indexes.any(|keys| keys.first().is_some_and(|key| key.index == column.index))
        })
    }
}

/// Returns the expressions for [`Forms::Listed`] of `value`, which has the stored form of `data_type`.
fn list_forms(value: &str, data_type: Type) -> Vec<String> {
    if data_type == Type::Bytea {
        return vec![value.to_owned(), format!("CAST({value} AS TEXT)")];
    }
    if data_type == Type::Uuid {
        let digits = format!("replace({value}, '-', '')");
        return vec![
            value.to_owned(),
            format!("upper({value})"),
            format!("upper({digits})"),
            format!("unhex({digits})"),
            digits,
        ];
    }
    let [milliseconds, microseconds] = [23, 26].map(|length| {
        format!("iif(length({value}) BETWEEN 19 AND {length}, {value} || substr('.000000', length({value}) - 18, {length} - length({value})), {value})")
    });
    let mut forms = vec![format!(
        "iif({value} GLOB '* 00:00:00', substr({value}, 1, 10), {value})"
    )];
    for form in [value, &milliseconds, &microseconds] {
        let iso_form = format!("replace({form}, ' ', 'T')");
        forms.extend([form.to_owned(), format!("{iso_form} || 'Z'"), iso_form]);
    }
    forms
}

/// Returns the condition that `subject` is a listed form of a value of `query`, which is in parentheses.
pub(super) fn render_form_search(subject: &str, query: &str, data_type: Type) -> String {
    let forms = list_forms("stored", data_type);
    let branches = String::from_iter(
        forms
            .iter()
            .enumerate()
            .map(|(index, form)| format!(" WHEN {index} THEN {form}")),
    );
    // With `OFFSET`, SQLite converts each value only once. The empty term names the column, because a
    // correlated `WITH` in a view would fail every later rename.
    format!(
        "({subject} IN (SELECT CASE column1{branches} END FROM (SELECT {} AS stored \
         FROM (SELECT NULL AS original WHERE 0 UNION ALL SELECT * FROM {query}) LIMIT -1 OFFSET 0) CROSS JOIN (VALUES {})))",
        render_stored_form("original", data_type),
        join_list(0..forms.len(), |index| format!("({index})"))
    )
}
