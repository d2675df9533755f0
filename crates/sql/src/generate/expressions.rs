//! The text of expressions, sort keys and windows.

use tenure_sql_core::builtins::{Routine, render_parameter};
use tenure_sql_core::quoting::quote_name;

use super::{Generator, Naming, append_clause, join_list};
use crate::tree::{Aggregate, ColumnReference, Expression, ExpressionKind, SortKey, Window};

/// Precedes the direction of a sort key that has no `NULLS` clause because it is `NOT NULL`. With the clause,
/// SQLite uses an index only for the first key. This is a stored format.
pub(crate) const OMITTED_NULL_ORDER: &str = "/*tenure:not null*/";

/// SQLite counts each term of a chain as a level, so these chains are split. It refuses a longer one.
const GROUPED_TERM_COUNTS: std::ops::RangeInclusive<usize> = 501..=1000;
const TERMS_PER_GROUP: usize = 32;

impl Generator<'_> {
    pub fn render_expression(&self, expression: &Expression) -> String {
        if let Some(sql) = self.render_legacy_search(expression) {
            return self.charge_text(sql);
        }
        let operands = &expression.operands[..];
        self.charge_text(match &expression.kind {
            ExpressionKind::Constant(value) => value.to_sql_literal(),
            ExpressionKind::Parameter(index) => render_parameter(*index, expression.data_type),
            ExpressionKind::Argument => self.render_expression(&operands[0]),
            ExpressionKind::Column(reference) => {
                self.convert_legacy_column(expression, self.render_reference(*reference), false)
            }
            ExpressionKind::Syntax(["(", test @ (" IS NULL)" | " IS NOT NULL)")]) => {
                ["(", &self.render_unconverted(&operands[0]), test].concat()
            }
            ExpressionKind::Comparison("=" | "IS NOT DISTINCT FROM", routine)
                if operands.iter().any(|it| it.as_column().is_some())
                    && operands
                        .iter()
                        .all(|it| it.contains(|part| part.as_column().is_some())) =>
            {
                routine.render(&Vec::from_iter(
                    operands.iter().map(|it| self.render_join_operand(it)),
                ))
            }
            ExpressionKind::Output(index) => (index + 1).to_string(),
            ExpressionKind::Call(routine)
                if let Some(sql) = self.render_ordered_call(routine, operands) =>
            {
                sql
            }
            ExpressionKind::Call(routine) | ExpressionKind::Comparison(_, routine) => {
                routine.render(&self.render_each(operands))
            }
            ExpressionKind::Aggregate(aggregate) => self.render_aggregate(aggregate, operands),
            ExpressionKind::And => self.render_terms(operands, " AND "),
            ExpressionKind::Or => self.render_terms(operands, " OR "),
            ExpressionKind::InList => {
                let candidates = self.render_list(&operands[1..]);
                // SQLite would search the rows of a lone subquery.
                let is_lone = operands.len() == 2 && operands[1].has_subquery();
                let sign = if is_lone { "+" } else { "" };
                format!(
                    "({} IN ({sign}{candidates}))",
                    self.render_key(&operands[0])
                )
            }
            ExpressionKind::Record => format!("pg_record({})", self.render_list(operands)),
            ExpressionKind::Row => format!("({})", self.render_keys(operands)),
            ExpressionKind::Case { has_subject } => self.render_case(*has_subject, operands),
            ExpressionKind::Syntax(parts) => {
                let mut sql = parts[0].to_owned();
                for (operand, part) in operands.iter().zip(&parts[1..]) {
                    sql.extend([&self.render_expression(operand), *part]);
                }
                sql
            }
            ExpressionKind::Stored(sql) => match operands {
                [operand] => format!("({})", sql.replace("$1", &self.render_expression(operand))),
                _ => format!("({sql})"),
            },
            ExpressionKind::Subquery(query) => {
                format!("({})", self.render_query(query, Naming::Unnamed))
            }
        })
    }

    /// Returns `None` unless the plain text of the call would reorder the side effects of `operands`.
    fn render_ordered_call(&self, routine: &Routine, operands: &[Expression]) -> Option<String> {
        // Only `450-call-order.patch` has these functions, so no stored text may call them.
        if self.stored_in.is_some() || operands.len() < 2 {
            return None;
        }
        // A chain of operators nests in its first operand, which is therefore visited last.
        let last_index = operands[1..]
            .iter()
            .rposition(Expression::has_side_effect)?
            + 1;
        operands[..last_index]
            .iter()
            .rfind(|it| it.has_side_effect())?;
        let mut indexes = Vec::from_iter(0..operands.len());
        // PostgreSQL computes an array, which is the last operand, then its upper bounds, and then its lower bounds.
        let is_slice = routine.is_call_of("pg_array_slice");
        if is_slice || routine.is_call_of("pg_array_subscript") {
            indexes.sort_by_key(|it| (it + 1 < operands.len(), is_slice && it % 2 == 0));
        }
        let mut names = vec![String::new(); operands.len()];
        for (position, index) in indexes.iter().enumerate() {
            names[*index] = format!("tenure_operand({position})");
        }
        let body = routine.render(&names);
        let is_in_order = indexes
            .iter()
            .filter_map(|it| body.find(&names[*it]))
            .is_sorted()
            && !body.contains(" LIKE ")
            && !body.contains(" GLOB ");
        // SQLite would take a subquery of the body for a constant.
        (!is_in_order && !body.contains("SELECT ")).then(|| {
            format!(
                "tenure_bind({}, {body})",
                self.render_list(indexes.iter().map(|it| &operands[*it]))
            )
        })
    }

    pub(crate) fn render_reference(&self, reference: ColumnReference) -> String {
        let source = &self.sources[reference.source];
        if source.is_lateral {
            return self.render_lateral_column(reference);
        }
        let name = self.render_column_name(reference);
        match &source.qualifier {
            Some(qualifier) => [&quote_name(qualifier), ".", &name].concat(),
            None => name,
        }
    }

    pub(super) fn render_each(&self, expressions: &[Expression]) -> Vec<String> {
        Vec::from_iter(expressions.iter().map(|it| self.render_expression(it)))
    }

    pub(super) fn render_list<'e>(&self, list: impl IntoIterator<Item = &'e Expression>) -> String {
        join_list(list, |expression| self.render_expression(expression))
    }

    /// Renders a value that SQLite will compare, with the collation of its type.
    pub(super) fn render_key(&self, key: &Expression) -> String {
        let sql = self.render_expression(key);
        match key.kind {
            ExpressionKind::Output(_) => sql,
            _ => key.data_type.collate(sql),
        }
    }

    pub(super) fn render_keys(&self, keys: &[Expression]) -> String {
        join_list(keys, |key| self.render_key(key))
    }

    pub(super) fn render_order(&self, order: &[SortKey]) -> String {
        join_list(order, |term| {
            // SQLite's default is that NULL is the smallest value.
            let is_default = term.is_descending != term.are_nulls_first;
            let key = self.render_key(&term.key);
            let (direction, position) = if term.is_descending {
                ("DESC", "FIRST")
            } else {
                ("ASC", "LAST")
            };
            match (is_default, term.is_never_null) {
                (true, _) => format!("{key} {direction}"),
                (false, true) => format!("{key} {OMITTED_NULL_ORDER} {direction}"),
                (false, false) => format!("{key} {direction} NULLS {position}"),
            }
        })
    }

    fn render_terms(&self, terms: &[Expression], operator: &str) -> String {
        let mut texts = self.render_each(terms);
        if GROUPED_TERM_COUNTS.contains(&texts.len()) {
            texts = texts
                .chunks(TERMS_PER_GROUP)
                .map(|group| format!("({})", group.join(operator)))
                .collect();
        }
        format!("({})", texts.join(operator))
    }

    fn render_case(&self, has_subject: bool, operands: &[Expression]) -> String {
        let (subject, branches) = operands.split_at(has_subject.into());
        let mut sql = format!("CASE {}", self.render_keys(subject));
        sql.truncate(sql.trim_end().len());
        for branch in branches.chunks(2) {
            let result = self.render_expression(&branch[branch.len() - 1]);
            match branch {
                [test, _] => sql.extend([" WHEN ", &self.render_key(test), " THEN ", &result]),
                _ => sql.extend([" ELSE ", &result]),
            }
        }
        format!("({sql} END)")
    }

    fn render_aggregate(&self, aggregate: &Aggregate, operands: &[Expression]) -> String {
        let mut arguments = self.render_each(operands);
        if let Some(first) = arguments.first_mut().filter(|_| aggregate.is_distinct) {
            *first = operands[0].data_type.collate(std::mem::take(first));
        }
        let mut order = String::new();
        append_clause(&mut order, "ORDER BY", &self.render_order(&aggregate.order));
        let mut sql =
            (aggregate.routine).render_aggregate(&arguments, aggregate.is_distinct, &order);
        if let Some(filter) = &aggregate.filter {
            sql.extend([" FILTER (WHERE ", &self.render_expression(filter), ")"]);
        }
        if let Some(window) = &aggregate.window {
            sql.extend([" OVER (", self.render_window(window).trim_start(), ")"]);
        }
        sql
    }

    fn render_window(&self, window: &Window) -> String {
        let mut sql = String::new();
        append_clause(
            &mut sql,
            "PARTITION BY",
            &self.render_keys(&window.partition),
        );
        append_clause(&mut sql, "ORDER BY", &self.render_order(&window.order));
        if let Some(frame) = &window.frame {
            let [start, end] = (frame.bounds.each_ref())
                .map(|(offset, keywords)| format!("{} {keywords}", self.render_list(offset)));
            sql += &format!(" {} BETWEEN {start} AND {end}", frame.units);
            append_clause(
                &mut sql,
                "EXCLUDE",
                frame.exclusion.as_deref().unwrap_or_default(),
            );
        }
        sql
    }
}
